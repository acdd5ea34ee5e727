"""What a ledger that has lost records gets back from the hosts, and what commands make of it meanwhile."""

import json
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from archives import tenant_in
from fleet import KEELBOX, running
from lab import Lab, Labs, via
from operating import await_refusal, create, ledger_going_back, save_ledger
from programs import PATIENCE
from test_api import serve
from test_ledger_power_cuts import empty, force, reinstate
from waiting import eventually


def lose_every_disk(lab: Lab) -> None:
    lab.kill(*lab.replicas)
    empty(lab, *lab.replicas)
    lab.start(*lab.replicas)
    force(lab)


def is_forced(lab: Lab) -> bool:
    groups = json.loads(lab.operate("status", "--json").stdout)["ledger"]
    return any(it and it["forcings"] for group in groups for _, it in group["replicas"])


@pytest.mark.bug("B3040")
def test_an_old_disk_brings_no_deleted_tenant_back_after_a_lost_ledger(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1, tenants=1)
    (tenant,), disk = lab.tenants, lab.disk("host-0")
    lab.insist(tenant, "SET", "k", "erased")
    with lab.paused("host-0"):
        shutil.copytree(disk, old := disk.with_suffix(".old"), ignore=shutil.ignore_patterns("*.sock"))
    lab.admin("tenant", "delete", tenant.name, "--yes")
    lose_every_disk(lab)
    reinstate(lab)
    lab.kill("host-0")
    shutil.rmtree(disk)
    old.rename(disk)
    lab.start("host-0")
    reinstate(lab)
    assert lab.ask(tenant, "GET", "k") != b"erased", "the deleted tenant is served"
    assert lab.status()["tenants"] == []


@pytest.mark.bug("B3044")
@pytest.mark.parametrize("is_name_reused", [False, True])
def test_no_bill_is_left_out_after_a_lost_ledger(labs: Labs, is_name_reused: bool) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1, tenants=2)

    def billed(report: str) -> list[str]:
        return [it["name"] for it in json.loads(report)["tenants"]]

    for tenant in lab.tenants:
        lab.insist(tenant, "SET", "k", "v")
    lab.admin("tenant", "delete", lab.tenants[1].name, "--yes")
    assert len(before := billed(lab.admin("usage", "--json"))) == 2
    lose_every_disk(lab)
    refused = lab.operate("usage")
    assert refused.returncode and "keelbox reinstate" in refused.stderr, refused.stdout
    reused = [create(lab, lab.tenants[1].name).name] if is_name_reused else []
    reinstate(lab)
    assert billed(lab.admin("usage", "--json")) == before + reused


@pytest.mark.bug("B3034")
def test_a_revoked_holder_is_left_out_only_while_two_others_answer(labs: Labs) -> None:
    lab = labs.start("--ledger-groups=1", tenants=0)
    tenant = create(lab, "acme", "--host", "host-0")
    lab.insist(tenant, "SET", "k", "v")
    lab.settle()
    # The owner's word that its last anchor is durable reaches the log.
    time.sleep(2)
    save_ledger(lab)
    # The hosts hear how far the ledger has got.
    time.sleep(2)
    lab.kill("host-1", "host-2")
    with ledger_going_back(lab):
        pass
    eventually("the group is forced", lambda: is_forced(lab))
    lab.admin("host", "revoke", "host-2", "--yes", "--force")
    eventually("it waits", lambda: "every host must answer" in str(lab.ask(tenant, "GET", "k")))
    lab.start("host-1")
    eventually("it is served", lambda: lab.ask(tenant, "GET", "k") == b"v")


@pytest.mark.bug("B3032")
def test_a_command_takes_no_fence_of_the_newest_disks_for_its_own(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1, tenants=1)
    (tenant,) = lab.tenants
    lab.insist(tenant, "SET", "k", "v")
    save_ledger(lab)
    for order in "suspend", "resume":
        lab.admin("tenant", order, tenant.name)
    with lab.paused(*lab.replicas):
        for it in map(lab.disk, lab.replicas):
            shutil.copytree(it, it.with_suffix(".newest"))
    with ledger_going_back(lab):
        pass
    await_refusal(lab, tenant)
    for it in map(lab.disk, lab.replicas):
        it.with_suffix(".newest").rename(it.with_suffix(".old"))
    eventually("the group is forced", lambda: is_forced(lab))
    with lab.paused("host-0"):
        words = "--config", lab.cluster["admin_config"], "tenant", "suspend", tenant.name
        command = lab.spawn(lab.program, *words, stderr=subprocess.DEVNULL)
        # It reads the old ledger's head, and waits for the owner. If it is slower, it simply succeeds.
        time.sleep(1)
        with ledger_going_back(lab):
            pass
    if command.wait(120) == 0:
        eventually("it is suspended", lambda: "SUSPENDED" in str(lab.ask(tenant, "GET", "k")))


@pytest.mark.bug("B3290")
def test_a_host_that_joined_after_the_copy_is_heard_before_anybody_is_served(labs: Labs) -> None:
    folder, flags = labs.new_folder(), ("--copies=1", "--ledger-groups=1", "--tenants=0", "--threads=2")
    with running(folder, *flags, "--hosts=1") as fleet:
        acme = tenant_in(fleet.admin("tenant", "create", "acme", "--json"))
        fleet.redis(acme, relayed=False).set("k", "old")
    for node in "ledger-0", "ledger-1", "ledger-2", "host-0":
        shutil.copytree(folder / node, folder / f"{node}.old", ignore=shutil.ignore_patterns("*.sock"))
    labs.enter_context(running(folder, *flags, "--hosts=2"))
    lab = labs.enter_context(closing(Lab(folder, labs, {}, KEELBOX)))
    lab.move(acme, "host-1")
    lab.insist(via(acme, "host-1"), "SET", "k", "new")
    lab.pause("host-1")
    lab.kill("host-0")
    shutil.rmtree(lab.disk("host-0"))
    lab.disk("host-0").with_suffix(".old").rename(lab.disk("host-0"))
    with ledger_going_back(lab):
        lab.start("host-0")
    # It reaches the group within the 3 s.
    (waking := threading.Timer(2.5, lab.resume, ["host-1"])).start()
    answers = []
    while waking.is_alive():
        answers.append(lab.ask(acme, "GET", "k"))
    assert b"old" not in answers, "the old value is served"


@pytest.mark.bug("B3291")
def test_a_repeated_deletion_spares_a_stranger_who_has_a_lost_tombstones_name(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=2, tenants=0)
    save_ledger(lab)
    lab.insist(create(lab, "acme", "--host=host-1"), "SET", "k", "first")
    earlier, repeat = lab.id_of("acme"), ("tenant", "delete", "acme", "--yes")
    lab.admin(*repeat)
    with ledger_going_back(lab):
        pass
    eventually("the group is forced", lambda: is_forced(lab))
    eventually("a stranger signs up", lambda: not lab.operate("tenant", "create", "acme").returncode)
    assert earlier in lab.operate(*repeat).stderr, "the repeat deletes the stranger"
    create(lab, "other", "--host=host-0")
    lab.admin("tenant", "delete", "other", "--yes")
    lab.admin("reinstate", "--yes")
    lab.kill("host-1")
    assert "host-1 does not say who has had the name" in lab.operate(*repeat).stderr
    lab.start("host-1")
    eventually("the host tells again", lambda: earlier in lab.operate(*repeat).stderr)
    lab.admin(*repeat, "--id", lab.id_of("acme"))


@pytest.mark.bug("B3292")
def test_a_host_that_misses_one_replica_is_heard_before_anybody_is_served(labs: Labs) -> None:
    """It shows only if that replica wins the election."""
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=3, tenants=0)
    lab.insist(acme := create(lab, "acme", "--host=host-0"), "SET", "k", "old")
    with lab.paused(*(rewound := ["host-0", "host-2", *lab.replicas])):
        for disk in map(lab.disk, rewound):
            shutil.copytree(disk, disk.with_suffix(".old"), ignore=shutil.ignore_patterns("*.sock"))
    lab.move(acme, "host-1")
    lab.insist(via(acme, "host-1"), "SET", "k", "new")
    lab.stop("host-1")
    lab.kill(*rewound)
    for disk in map(lab.disk, rewound):
        shutil.rmtree(disk)
        disk.with_suffix(".old").rename(disk)
    lab.start("host-1", flags=["--via=ledger-0=127.0.0.1:1"])
    lab.start(*rewound)
    answers = set()

    def is_decided() -> bool:
        answers.add(answer := lab.ask(acme, "GET", "k"))
        return isinstance(answer, bytes) or "REFUSED" in str(answer)

    eventually("it is served or refused", is_decided)
    assert b"old" not in answers, "the old value is served"


@pytest.mark.bug("B3621")
def test_no_tenant_is_denied_while_it_is_reinstated(labs: Labs) -> None:
    api, is_over = serve(lab := labs.start("--ledger-groups=1", hosts=1, tenants=6)), threading.Event()
    for tenant in lab.tenants:
        lab.insist(tenant, "SET", "key", "kept")
    lose_every_disk(lab)

    def statuses(name: str) -> set[int]:
        seen = set()
        with closing(api.connect()) as link:
            while 200 not in seen and not is_over.is_set():
                seen.add(api.call("GET", f"/v1/tenants/{name}/credentials", link=link).status)
        return seen

    with ThreadPoolExecutor(len(lab.tenants)) as pool:
        polls = [pool.submit(statuses, it.name) for it in lab.tenants]
        try:
            reinstate(lab)
            seen = [it.result(PATIENCE) for it in polls]
        finally:
            is_over.set()
    assert all(200 in it and 404 not in it for it in seen), seen
