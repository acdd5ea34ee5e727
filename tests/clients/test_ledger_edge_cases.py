"""States that a ledger which has lost records leaves, and that a harmless fault leaves too."""

import shutil
import time
from pathlib import Path

import pytest
from disks import run
from fleet import KEELBOX, Tenant
from lab import Lab, Labs, via
from operating import WENT_BACK, await_refusal, create, ledger_going_back, save_ledger
from test_ledger_power_cuts import empty, reinstate, start_with_read_errors
from waiting import eventually, within

UNASKED = "it changed the old ledger while the only holder was silent"


def lose_a_tenant_whose_keeper_is_down(labs: Labs) -> tuple[Lab, Tenant]:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=2, tenants=0)
    create(lab, "early", "--host", "host-1")
    save_ledger(lab)
    tenant = create(lab, "late", "--host", "host-0")
    lab.stop("host-0")
    # The other host hears how far the ledger has got.
    time.sleep(3)
    with ledger_going_back(lab):
        pass
    return lab, tenant


@pytest.mark.bug("B52")
def test_no_command_denies_a_name_while_a_host_is_unheard_after_a_known_rewind(labs: Labs) -> None:
    lab, tenant = lose_a_tenant_whose_keeper_is_down(labs)
    assert "no tenant named" not in lab.operate("tenant", "show", tenant.name).stderr, "the command denies it"


@pytest.mark.bug("B52")
@pytest.mark.parametrize("returns", [False, True])
def test_no_name_is_denied_or_given_away_until_every_host_is_heard_after_a_known_rewind(
    labs: Labs, returns: bool
) -> None:
    lab, tenant = lose_a_tenant_whose_keeper_is_down(labs)

    def says(text: str) -> bool:
        answer = str(lab.ask(via(tenant, "host-1"), "GET", "k"))
        assert "WRONGPASS" not in answer
        return text in answer

    eventually("it says why", lambda: says("host-0 may keep a tenant"))
    ran = lab.operate("tenant", "create", "late", "--timeout=2s")
    assert ran.returncode != 0, UNASKED
    if returns:
        lab.start("host-0")
        assert within(60, lambda: says(WENT_BACK), 0.001)
        reinstate(lab)
        create(lab, "next", "--host", "host-1")
        lab.stop("host-0")
    else:
        lab.admin("host", "revoke", "host-0", "--yes", "--force")
    # That is not forgotten in a restart and an election.
    lab.stop("host-1", *lab.replicas)
    lab.start("host-1", *lab.replicas)
    create(lab, "last", "--host", "host-1")


@pytest.mark.bug("B1515")
@pytest.mark.parametrize("is_twice", [False, True])
def test_a_clone_whose_host_is_killed_leaves_no_files(labs: Labs, is_twice: bool) -> None:
    lab = labs.start("--copies=2", hosts=2, tenants=0)
    lab.stop("host-1")
    start_with_read_errors(lab, "host-1", "/tenants/copy/")
    lab.insist(create(lab, "source", "--host", "host-0"), "SET", "k", "v")
    order = ["tenant", "clone", "source", "--as=copy", "--host=host-0"]
    cloning = lab.spawn(KEELBOX, "--config", lab.cluster["admin_config"], *order)

    def files() -> list[list[Path]]:
        return [list(lab.disk(host).glob("tenants/copy/*")) for host in lab.hosts]

    # The mirror's write waits.
    eventually("both have begun", lambda: all(files()))
    cloning.kill()
    lab.kill("host-0", "host-1")
    if is_twice:
        with lab.paused(*lab.replicas):
            lab.start("host-0")
            time.sleep(2)
            lab.kill("host-0")
    lab.start("host-0", "host-1")
    assert within(60, lambda: not any(files())), "the files stay"
    lab.admin(*order)


@pytest.mark.bug("B1400")
def test_a_deletion_needs_no_waiver_after_a_plain_election(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = create(lab, "late", "--host", "host-0")
    lab.stop("host-0")
    for replica in lab.replicas:
        lab.admin("can-stop", replica, "--wait")
        lab.stop(replica)
        lab.start(replica)
    ran = lab.operate("tenant", "delete", tenant.name, "--yes")
    assert "--without" not in ran.stderr, "it needs --without"
    assert ran.returncode == 0, ran


@pytest.mark.bug("B1401")
def test_a_suspension_that_an_unnoticed_rewind_has_lost_holds_once_its_stand_in_is_back(labs: Labs) -> None:
    """A limit: until then the disks that run are as after a plain power cut."""
    lab = labs.start("--copies=1", hosts=2)
    tenant = create(lab, "late", "--host", "host-0")
    lab.insist(tenant, "SET", "k", "v")
    lab.stop("host-0")
    save_ledger(lab)
    lab.admin("tenant", "suspend", tenant.name)
    lab.stop("host-1")
    with ledger_going_back(lab):
        pass
    lab.start("host-0")
    assert lab.insist(tenant, "GET", "k") == b"v"
    lab.start("host-1")
    await_refusal(lab, tenant)
    reinstate(lab)
    eventually("the suspension holds", lambda: "SUSPENDED" in str(lab.ask(tenant, "GET", "k")))


@pytest.mark.bug("B1401")
@pytest.mark.parametrize("returns", [False, True])
def test_an_owner_that_knows_of_a_rewind_waits_for_its_stand_in(labs: Labs, returns: bool) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=2, tenants=0)
    tenant = create(lab, "late", "--host", "host-0")
    lab.insist(tenant, "SET", "k", "v")
    save_ledger(lab)
    # The owner hears how far the ledger has got.
    time.sleep(3)
    lab.stop("host-0")
    lab.admin("tenant", "suspend", tenant.name)
    lab.stop("host-1")
    with ledger_going_back(lab):
        pass
    lab.start("host-0")

    def says(text: str) -> bool:
        answer = lab.ask(tenant, "GET", "k")
        assert answer != b"v", "the suspended tenant was served"
        return text in str(answer)

    eventually("it says why", lambda: says("no answer from host-1"))
    if returns:
        lab.start("host-1")
        reinstate(lab)
        eventually("the suspension holds", lambda: says("SUSPENDED"))
    else:
        reinstate(lab, "--without", "host-1")
        assert lab.insist(tenant, "GET", "k") == b"v"


@pytest.mark.bug("B1602")
def test_an_only_copy_that_has_gone_on_without_a_dead_host_outlasts_a_restart(labs: Labs) -> None:
    lab, _ = lose_a_tenant_whose_keeper_is_down(labs)
    eventually("the ledger is forced", lambda: lab.status()["unheard_hosts"] == ["host-0"])
    reinstate(lab, "--without", "host-0")
    lab.stop("host-1")
    lab.start("host-1")
    eventually("it is served", lambda: [it["state"] for it in lab.status()["tenants"]] == ["serving"], 20)


@pytest.mark.bug("B741", open="it waits for the operator")
def test_a_new_group_outlasts_a_lost_disk_though_a_replica_has_stored_nothing_yet(labs: Labs) -> None:
    lab = labs.start("--ledger-groups=1", tenants=0)
    lab.kill(*lab.nodes)
    empty(lab, *lab.nodes)
    for replica in lab.replicas:
        argv = lab.nodes[replica]["argv"]
        flags = [it for flag in ("--bundle", "--platform-key") for it in argv[argv.index(flag) :][:2]]
        run(KEELBOX, "format-ledger", *flags, "--disk", lab.disk(replica))
    shim = lab.folder / "bad_disk.so"
    run("cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("bad_disk.c"))
    shutil.copytree(lab.disk("ledger-2"), lab.folder / "formatted")
    before = len(lab.log("ledger-2"))
    lab.start("ledger-2", env={"LD_PRELOAD": str(shim), "BAD_DISKS": str(lab.folder)})
    eventually("it has read its disk", lambda: "waiting" in lab.log("ledger-2")[before:])
    (lab.folder / f"{lab.nodes['ledger-2']['pid']}.hangs").touch()
    lab.start("ledger-0", "ledger-1", *lab.hosts)
    tenant = lab.new_tenant()
    lab.kill("ledger-0", "ledger-2")
    empty(lab, "ledger-0", "ledger-2")
    # It has synced nothing, so a power cut leaves this.
    shutil.copytree(lab.folder / "formatted", lab.disk("ledger-2"), dirs_exist_ok=True)
    lab.start("ledger-0", "ledger-2")

    def is_served() -> bool:
        assert "has lost most of its disks" not in lab.log("ledger-0"), "it waits for the operator"
        return bool(lab.ask(tenant, "SET", "k", 1) == "OK")

    eventually("it is served", is_served)


@pytest.mark.bug("B630")
def test_a_host_takes_an_idle_tenant_back_from_a_clone_that_ran_in_its_pause(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    node = lab.nodes["host-0"]

    def generation() -> int:
        return int(lab.status()["tenants"][0]["generation"])

    # A host reads its heads once more soon after its start.
    time.sleep(14)
    moved = {it: it.replace("127.0.0.1", "127.0.0.2") for it in node["listen"].values()}
    lab.nodes["clone"] = {**node, "argv": [moved.get(it, it) for it in node["argv"]]}
    first = generation()
    with lab.paused("host-0"):
        lab.start("clone")
        eventually("the clone has it", lambda: generation() > first)
        lab.kill("clone")
        time.sleep(1)
    # The takeover comes about 10 s after a pause. The next routine read is a minute or more after the last.
    assert within(30, lambda: generation() > first + 1), "it stays with the dead clone"
