"""A ledger that goes back: what hosts remember, and the way out."""

import json
import re
import shutil
import subprocess
import time
from dataclasses import replace
from pathlib import Path

import pytest
from fleet import Tenant
from lab import Lab, Labs, via
from operating import (
    WENT_BACK,
    await_refusal,
    create,
    ledger_going_back,
    put_back_ledger,
    save_ledger,
    show,
    strangers,
)
from waiting import Probe, eventually


@pytest.mark.bug("B42")
def test_a_sync_that_hangs_keeps_no_head_off_the_disk(labs: Labs) -> None:
    lab, shim = labs.start(hosts=1), labs.folder / "bad_disk.so"
    tenant = lab.tenants[0]
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("bad_disk.c")], check=True)
    lab.stop("host-0")
    lab.start("host-0", env={"LD_PRELOAD": str(shim), "BAD_DISKS": str(labs.folder)})
    (labs.folder / f"{lab.nodes['host-0']['pid']}.hangs-on-heads").touch()
    lab.insist(tenant, "SET", "k", "old")
    # A sync of the heads is due within 2 s.
    time.sleep(2.5)
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "new")

    def saved() -> int:
        return sum(it.stat().st_size for it in lab.disk("host-0").glob("heads*"))

    before = saved()
    lab.insist(tenant, "SET", "k", "newer")
    eventually("a head is written", lambda: saved() > before, 10)
    with ledger_going_back(lab):
        lab.kill("host-0")
        lab.start("host-0")
    await_refusal(lab, tenant)


@pytest.mark.bug("B45")
def test_reinstate_exits_3_if_it_leaves_a_tenant_refused(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "old")
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "new")
    put_back_ledger(lab, tenant)
    lab.stop("host-0")
    shutil.rmtree(lab.region("host-0", tenant))
    lab.start("host-0")
    await_refusal(lab, tenant)
    # The second run finds nothing to reinstate.
    for _ in range(2):
        ran = lab.operate("reinstate", "--yes", "--timeout", "5s")
        assert ran.returncode == 3 and f"{tenant.name} is refused" in ran.stdout, ran.stdout + ran.stderr


def lose_a_tenant(lab: Lab) -> Tenant:
    """Creates one on host-0, which the saved ledger lacks."""
    save_ledger(lab)
    tenant = create(lab, "late", "--host", "host-0")
    lab.insist(tenant, "SET", "k", "v")
    return tenant


@pytest.mark.bug("B52")
@pytest.mark.parametrize("groups", [1, 4])
def test_no_host_denies_a_lost_tenant_as_the_old_ledger_starts(labs: Labs, groups: int) -> None:
    lab = labs.start("--copies=1", f"--ledger-groups={groups}", hosts=3)
    tenant = lose_a_tenant(lab)
    # By then the hosts no longer count as just started.
    time.sleep(6)
    with ledger_going_back(lab):
        answers = [lab.probe(via(tenant, host), "GET", "k", pause=0.005) for host in ["host-1", "host-2"]]
        time.sleep(1)
    eventually("both refuse", lambda: all(WENT_BACK in str(it.seen().errors) for it in answers))
    assert "WRONGPASS" not in str([it.seen().errors for it in answers])


@pytest.mark.bug("B52")
@pytest.mark.bug("B49")
def test_a_reported_loss_stands_while_its_keeper_is_down(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=3)
    tenant = lose_a_tenant(lab)
    tenant_id = show(lab, tenant.name)["id"]
    put_back_ledger(lab, tenant)
    for host in lab.hosts:
        await_refusal(lab, via(tenant, host))
    assert WENT_BACK in lab.operate("tenant", "show", tenant.name).stderr
    assert WENT_BACK in lab.operate("host", "revoke", "host-0", "--yes").stderr
    time.sleep(1.5)

    lab.stop("host-0")
    time.sleep(7)
    assert WENT_BACK in lab.ask(via(tenant, "host-1"), "GET", "k")
    for command in ["create"], ["show"], ["delete", "--yes"]:
        ran = lab.operate("tenant", *command, tenant.name)
        assert ran.returncode == 1 and WENT_BACK in ran.stderr, ran.stdout + ran.stderr
    assert WENT_BACK in lab.operate("host", "revoke", "host-0", "--yes").stderr
    create(lab, "another")
    assert "WRONGPASS" in lab.ask(Tenant("mistyped", tenant.secret, "host-1"), "GET", "k")

    lab.start("host-0")
    await_refusal(lab, tenant)
    lab.admin("tenant", "discard", tenant_id, "--yes")
    eventually("the report ends", lambda: "WRONGPASS" in lab.ask(via(tenant, "host-1"), "GET", "k"))
    create(lab, tenant.name)


@pytest.mark.bug("B120")
def test_no_command_appends_to_a_ledger_that_has_gone_back(labs: Labs) -> None:
    lab = labs.start(hosts=6)
    tenant = lab.tenants[0]
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "new")
    put_back_ledger(lab, tenant)
    before = json.loads(lab.admin("audit", tenant.name, "--json"))
    stranger = strangers(lab, tenant)[0]
    for command, *rest in (
        ["rotate-secret"],
        ["set-quota", "1GiB"],
        ["move", "--to", stranger],
        ["delete", "--yes"],
    ):
        ran = lab.operate("tenant", command, tenant.name, *rest, "--timeout", "5s")
        assert ran.returncode == 1 and WENT_BACK in ran.stderr, ran.stdout + ran.stderr
    assert json.loads(lab.admin("audit", tenant.name, "--json")) == before
    lab.admin("reinstate", "--yes")
    assert lab.insist(tenant, "GET", "k") == b"new"


def start_clone(lab: Lab, disk: Path, advertise: str = "") -> None:
    """Of host-0, as the node "clone"."""
    node = lab.nodes["host-0"]
    changes = {address: address.replace("127.0.0.1", "127.0.0.2") for address in node["listen"].values()}
    clone = {**node, "listen": {port: changes[it] for port, it in node["listen"].items()}}
    clone["argv"] = [(changes | {node["disk"]: str(disk)}).get(word, word) for word in node["argv"]]
    lab.nodes["clone"] = clone
    lab.start("clone", flags=[f"--advertise={advertise}"] if advertise else [])


@pytest.mark.bug("B42")
def test_heads_are_saved_after_a_clone_has_shared_the_disk(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, heads = lab.tenants[0], lab.disk("host-0") / "heads"
    lab.insist(tenant, "SET", "k", "old")
    eventually("the host has its file", heads.exists)
    own = heads.stat().st_ino
    start_clone(lab, lab.disk("host-0"))
    eventually("the clone has its own", lambda: heads.stat().st_ino != own)
    lab.stop("clone")
    lab.move(tenant, "host-0")
    lab.insist(tenant, "SET", "k", "old")
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "new")
    lab.stop("host-0")
    with ledger_going_back(lab):
        lab.start("host-0")
    await_refusal(lab, tenant)


@pytest.mark.bug("B43")
@pytest.mark.parametrize("advertises", ["its own address", "the owner's"])
def test_a_clone_on_an_old_disk_waits_until_the_owner_is_gone(labs: Labs, advertises: str) -> None:
    lab = labs.start()
    tenant, old = lab.tenants[0], lab.folder / "old-disk"
    lab.insist(tenant, "SET", "k", "old")
    lab.stop("host-0")
    shutil.copytree(lab.disk("host-0"), old)
    lab.start("host-0")
    lab.settle()
    lab.move(tenant, "host-0")
    lab.insist(tenant, "SET", "k", "new")
    client = lab.connect(tenant)
    start_clone(
        lab, old, advertise=lab.nodes["host-0"]["listen"]["peers"] if advertises == "the owner's" else ""
    )

    def clones_answer() -> str:
        try:
            return str(lab.connect(via(tenant, "clone"))("GET", "k"))
        except OSError as error:
            return str(error)

    assert (
        "FENCED" in eventually("the clone decides", lambda: re.search("FENCED|new", clones_answer())).group()
    )
    time.sleep(3)
    assert client("SET", "k", "newer") == "OK"
    lab.kill("host-0")
    assert lab.insist(via(tenant, "host-1"), "GET", "k") == b"newer"


@pytest.mark.bug("B180")
def test_a_second_rewind_does_not_bring_back_a_write_that_was_given_up(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "given up")
    with ledger_going_back(lab):
        save_ledger(lab)
    await_refusal(lab, tenant)
    lab.admin("reinstate", tenant.name, "--keep", "ledger", "--yes")
    assert lab.insist(tenant, "GET", "k") is None
    put_back_ledger(lab, tenant)
    ran = lab.operate("reinstate", "--yes")
    assert ran.returncode == 3 and "so choose with" in ran.stdout, ran.stdout + ran.stderr


@pytest.mark.bug("B181")
def test_a_quota_that_is_given_up_is_shown_and_can_still_be_kept(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]
    save_ledger(lab)
    lab.admin("tenant", "set-quota", tenant.name, "77MiB")
    put_back_ledger(lab, tenant)
    table = lab.admin("reinstate", tenant.name, "--keep", "ledger", "--yes")
    [head] = [line.split()[2] for line in table.splitlines() if line.endswith("GIVEN UP")]
    assert show(lab, tenant.name)["quota_bytes"] != 77 << 20
    lab.admin("reinstate", tenant.name, "--keep", head, "--yes")
    assert lab.insist(tenant, "DBSIZE") == 0 and show(lab, tenant.name)["quota_bytes"] == 77 << 20


def rotate(lab: Lab, tenant: Tenant) -> Tenant:
    secret = json.loads(lab.admin("tenant", "rotate-secret", tenant.name, "--json"))["secret"]
    return replace(tenant, secret=secret)


@pytest.mark.bug("B652")
def test_keeping_an_older_head_revives_no_secret(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    first = lab.tenants[0]
    save_ledger(lab)
    second, newest = rotate(lab, first), rotate(lab, first)
    lab.insist(newest, "SET", "k", "given up")
    put_back_ledger(lab, newest)
    said = lab.admin("reinstate", first.name, "--keep", "ledger", "--yes")
    assert all("WRONGPASS" in str(lab.ask(it, "DBSIZE")) for it in (first, second))
    assert lab.insist(newest, "GET", "k") is None and "stays rotated" in said

    # Only the ledger's history shows that the lost head's secret is now the older one.
    [head] = [line.split()[2] for line in said.splitlines() if line.endswith("GIVEN UP")]
    later = rotate(lab, first)
    lab.admin("reinstate", first.name, "--keep", head, "--yes")
    assert all("WRONGPASS" in str(lab.ask(it, "DBSIZE")) for it in (first, second, newest))
    assert lab.insist(later, "GET", "k") == b"given up"


@pytest.mark.bug("B652")
def test_rotations_on_two_branches_end_each_other(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    first = lab.tenants[0]
    [stranger] = strangers(lab, first)
    # It must have heard nothing that the copy lacks.
    lab.stop(stranger)
    save_ledger(lab)
    lost = rotate(lab, first)
    lab.insist(lost, "SET", "k", "v")
    lab.stop(first.host)
    with ledger_going_back(lab):
        lab.start(stranger)
    rival = rotate(lab, first)
    lab.start(first.host)
    await_refusal(lab, rival)
    rows = [line for line in lab.operate("reinstate").stdout.splitlines() if line.endswith("undecided")]
    [head] = [row.split()[2] for row in rows if "the ledger" not in row]
    said = lab.admin("reinstate", first.name, "--keep", head, "--yes")
    assert all("WRONGPASS" in str(lab.ask(it, "DBSIZE")) for it in (first, lost, rival))
    assert lab.insist(rotate(lab, first), "GET", "k") == b"v" and "all of them end" in said


@pytest.mark.bug("B52")
@pytest.mark.parametrize("fate", ["all restart", "one is replaced"])
def test_a_reported_loss_outlasts_the_processes_that_heard_it(labs: Labs, fate: str) -> None:
    lab = labs.start("--copies=1", hosts=3)
    tenant = lose_a_tenant(lab)
    put_back_ledger(lab, tenant)
    for host in "host-1", "host-2":
        await_refusal(lab, via(tenant, host))
    # The keeper tells the ledger.
    time.sleep(1.5)
    lab.kill("host-0", "host-1")
    if fate == "all restart":
        lab.kill("host-2")
        lab.start("host-2")
    else:
        shutil.rmtree(lab.disk("host-1"))
    lab.start("host-1")
    eventually("it is up", lambda: lab.monitor("host-1", "/health")[0])
    # By then it no longer asks the others about an unknown name.
    time.sleep(7)
    await_refusal(lab, via(tenant, "host-1"))
    assert WENT_BACK in lab.operate("tenant", "create", tenant.name).stderr


@pytest.mark.bug("B192")
def test_a_lost_tenant_is_not_denied_as_it_is_reinstated(labs: Labs) -> None:
    lab = labs.start(hosts=5, rtt="30ms")
    save_ledger(lab)
    tenants, answers = [create(lab, f"lost{number}") for number in range(4)], set[str]()
    for tenant in tenants:
        lab.insist(tenant, "SET", "k", 1)
    put_back_ledger(lab, tenants[0])

    def log_in(login: Tenant) -> Probe:
        return Probe(lambda: answers.add(str(lab.ask(login, "GET", "k")).split()[0]), pause=0.001)

    clients = [log_in(via(tenant, host)) for tenant in tenants for host in lab.hosts]
    try:
        eventually("they are refused", lambda: "REFUSED" in answers)
        lab.admin("reinstate", "--yes")
        eventually("they are served", lambda: "b'1'" in answers)
    finally:
        for client in clients:
            client.stop()
    assert "WRONGPASS" not in answers


@pytest.mark.bug("B194")
@pytest.mark.parametrize("command", [["rotate-secret"], ["delete", "--yes"]], ids=["rotate", "delete"])
def test_a_host_remembers_a_fence_that_it_signs_for_another(labs: Labs, command: list[str]) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", 1)
    save_ledger(lab)
    lab.stop(tenant.host)
    lab.admin("tenant", command[0], tenant.name, *command[1:])
    with ledger_going_back(lab):
        pass
    lab.start(tenant.host)
    await_refusal(lab, tenant)


@pytest.mark.bug("B197")
def test_nobody_is_told_to_delete_a_tenant_for_the_sake_of_a_tombstone(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=4, tenants=0)
    save_ledger(lab)
    old = create(lab, "reused", "--host", "host-0")
    lab.insist(old, "SET", "k", "old")
    elsewhere = strangers(lab, old)
    (signer,) = {*lab.hosts} - {"host-0", *elsewhere}
    lab.stop("host-0")
    lab.admin("tenant", "delete", "reused", "--yes")
    # Else its tombstone would be put back before the name is taken.
    lab.stop(signer)
    new = create(lab, "reused", "--host", elsewhere[0])
    lab.insist(new, "SET", "k", "new")
    put_back_ledger(lab, new)
    lab.admin("reinstate", "--yes", "--without", f"host-0,{signer}")
    lab.start("host-0", signer)
    advice = eventually("it speaks", lambda: re.search("reused: .*", lab.operate("reinstate").stdout)).group()
    assert "delete that one" not in advice
    lab.admin(*re.findall("`keelbox (.*?)`", advice)[0].split(), "--yes")
    lab.admin("reinstate")
    assert lab.insist(new, "GET", "k") == b"new"


@pytest.mark.bug("B315")
@pytest.mark.parametrize("names", [[], ["t00000"]], ids=["all", "one"])
def test_reinstate_does_not_succeed_while_no_host_answers(labs: Labs, names: list[str]) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "acknowledged")
    lab.stop(*lab.hosts)
    with ledger_going_back(lab):
        pass
    ran = lab.operate("reinstate", *names, "--yes")
    assert ran.returncode == 3 and "Start host-0, host-1, host-2 and" in ran.stdout, ran
    assert lab.operate("reinstate", *names, "--yes", "--without", ",".join(lab.hosts)).returncode == 0
    lab.start(*lab.hosts)
    await_refusal(lab, tenant)
    eventually("all hosts are heard", lambda: lab.operate("reinstate", *names, "--yes").returncode == 0)
    assert lab.insist(tenant, "GET", "k") == b"acknowledged"
