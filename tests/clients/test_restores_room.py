"""A restore that fails gives back the room that it took."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from disks import MIB, Disk
from fleet import Tenant
from lab import Lab, Labs
from s3 import bytes_under
from test_operator_promises import back_up, consent
from waiting import eventually, within

SIZE = 70


def prepare(lab: Lab, tenant: Tenant) -> list[str]:
    """Gives the command that restores the tenant, with its consent."""
    for number in range(SIZE):
        lab.insist(tenant, "SET", number, os.urandom(MIB))
    restore = back_up(lab, tenant)
    return [*restore, "--authorisation", consent(lab, tenant, restore)]


@pytest.mark.bug("B81")
@pytest.mark.root
@pytest.mark.parametrize(("hosts", "short", "mib"), [(1, "host-0", 200), (2, "host-1", 120)])
def test_a_restore_that_runs_out_of_room_leaves_nothing(labs: Labs, hosts: int, short: str, mib: int) -> None:
    lab = labs.start(f"--copies={hosts}", hosts=hosts, disks={short: Disk("tmpfs", mib)})
    tenant = lab.tenants[0]
    restore = prepare(lab, tenant)
    # A consent is for one head, which a checkpoint would end.
    eventually("it fails for room", lambda: fails_for_room(lab, tenant, restore[:-2]))
    eventually("its copy goes", lambda: all(lab.held(it, tenant) < (SIZE + 10) * MIB for it in lab.hosts), 30)
    lab.insist(tenant, "SET", "new", os.urandom(MIB))


def fails_for_room(lab: Lab, tenant: Tenant, restore: list[str]) -> bool:
    said = lab.operate(*restore, "--authorisation", consent(lab, tenant, restore)).stderr
    return any(reason in said for reason in ["disk is full", "no space left", "could not store"])


@pytest.mark.bug("B81")
def test_a_restore_that_a_crash_cuts_short_leaves_nothing(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]
    restore = prepare(lab, tenant)
    with ThreadPoolExecutor() as pool:
        restored = pool.submit(lab.operate, *restore)
        assert within(60, lambda: bytes_under(lab.disk("host-0") / "restoring"), pause=0.001)
        lab.kill(*lab.replicas)
        eventually("the copy is made", lambda: lab.held("host-0", tenant) > 1.9 * SIZE * MIB)
        lab.kill("host-0")
        lab.start(*lab.nodes)
        assert restored.result().returncode != 0
    lab.settle()
    eventually("its copy goes", lambda: lab.held("host-0", tenant) < (SIZE + 10) * MIB, 30)


@pytest.mark.bug("B81")
@pytest.mark.parametrize("is_owner_back_first", [True, False])
def test_a_mirror_gives_up_what_a_failed_restore_has_sent_it(labs: Labs, is_owner_back_first: bool) -> None:
    lab = labs.start("--copies=2", hosts=2)
    tenant = lab.tenants[0]
    restore = prepare(lab, tenant)

    def has_one_copy(host: str) -> bool:
        return lab.held(host, tenant) < (SIZE + 10) * MIB

    with ThreadPoolExecutor() as pool:
        restored = pool.submit(lab.operate, *restore)
        assert within(60, lambda: bytes_under(lab.disk("host-0") / "restoring"), pause=0.001)
        # The restore cannot end without the ledger.
        lab.pause(*lab.replicas)
        eventually("the mirror has a part", lambda: not has_one_copy("host-1"))
        lab.kill(*lab.nodes)
        lab.start(*lab.replicas, *(["host-0"] if is_owner_back_first else lab.hosts))
        assert restored.result().returncode != 0
    assert len(lab.insist(tenant, "GET", 0)) == MIB
    if is_owner_back_first:
        lab.start("host-1")
    eventually("both copies go", lambda: all(map(has_one_copy, lab.hosts)))
    lab.settle()
    assert lab.insist(tenant, "DBSIZE") == SIZE


@pytest.mark.bug("B81")
def test_an_owner_that_does_not_boot_gives_up_a_failed_restore_at_its_next_write(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=2)
    tenant = lab.tenants[0]
    restore = prepare(lab, tenant)
    with ThreadPoolExecutor() as pool:
        restored = pool.submit(lab.operate, *restore, "--on", "host-1")
        assert within(60, lambda: bytes_under(lab.disk("host-1") / "restoring"), pause=0.001)
        lab.pause(*lab.replicas)
        eventually("the owner has a part", lambda: lab.held("host-0", tenant) > (SIZE + 20) * MIB)
        lab.kill("host-1", *lab.replicas)
        lab.start("host-1", *lab.replicas)
        assert restored.result().returncode != 0

    def is_clear() -> bool:
        return all(lab.held(host, tenant) < (SIZE + 10) * MIB for host in lab.hosts)

    # The tenant's own upkeep may get there first.
    eventually(
        "it is listed", lambda: "a restore has stored it" in lab.operate("status").stdout or is_clear()
    )
    eventually("both copies go", lambda: lab.insist(tenant, "INCR", "n") and is_clear())
    assert len(lab.insist(tenant, "GET", 0)) == MIB
