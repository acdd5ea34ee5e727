"""Requests and orders that are under way as the ledger goes back, or as it is brought forward."""

import signal
import time
from contextlib import closing

import pytest
from fleet import KEELBOX, Tenant
from lab import Lab, Labs, via
from operating import WENT_BACK, await_refusal, create, ledger_going_back, save_ledger
from raw import Error
from test_ledger_power_cuts import reinstate, start_with_read_errors
from waiting import eventually, within


@pytest.mark.bug("B1402")
def test_a_write_in_doubt_forks_no_tenant(labs: Labs) -> None:
    lab = labs.start()
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "k", "before")
    lab.settle()
    with closing(lab.connect(tenant)) as client:
        save_ledger(lab)
        # The owner hears how far the ledger has got.
        time.sleep(3)
        with ledger_going_back(lab):
            assert isinstance(client("SET", "other", "in doubt"), Error)
            time.sleep(3)
    write_and_see_no_fork(lab, tenant)


@pytest.mark.bug("B1402")
def test_a_fence_that_is_on_its_way_as_the_ledger_goes_back_forks_no_tenant(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "before")
    with closing(lab.connect(tenant)) as client:
        save_ledger(lab)
        time.sleep(3)
        lab.pause(*lab.replicas)
        assert isinstance(client("SET", "other", "in doubt"), Error)
    lab.kill(*lab.nodes)
    for replica in lab.replicas:
        start_with_read_errors(lab, replica, "no-such-file")
    lab.admin("audit", tenant.name)
    # The ledger still answers reads, and cannot store the fence.
    for replica in lab.replicas:
        (lab.folder / f"{lab.nodes[replica]['pid']}.hangs").touch()
    lab.start(tenant.host)
    time.sleep(2)
    with ledger_going_back(lab):
        pass
    write_and_see_no_fork(lab, tenant)


def write_and_see_no_fork(lab: Lab, tenant: Tenant) -> None:
    def is_written() -> bool:
        answer = lab.ask(tenant, "SET", "k", "after")
        if WENT_BACK in str(answer):
            reinstate(lab)
        return bool(answer == "OK")

    eventually("it takes a write", is_written)
    assert not within(7, lambda: WENT_BACK in str(lab.ask(tenant, "GET", "k"))), "it has forked"
    assert lab.insist(tenant, "GET", "k") == b"after"


@pytest.mark.bug("B1403")
def test_a_deletion_does_not_take_an_earlier_namesakes_tombstone_for_its_own(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=3, tenants=0)
    first = create(lab, "reused", "--host", "host-0")
    save_ledger(lab)
    lab.admin("tenant", "delete", first.name, "--yes")
    create(lab, first.name, "--host", "host-1")
    witness = create(lab, "witness", "--host", "host-1")
    with ledger_going_back(lab):
        pass
    await_refusal(lab, first)
    # This has every host check its heads, so the next alarm reports both of host-1's tenants.
    lab.operate("reinstate")
    await_refusal(lab, via(witness, "host-2"))
    time.sleep(3)
    # So only the first tenant can be reinstated.
    lab.stop("host-1")
    with lab.paused("host-0"):
        deletion = lab.spawn(
            KEELBOX, "--config", lab.cluster["admin_config"], "tenant", "delete", first.name, "--yes"
        )
        time.sleep(1.5)
        deletion.send_signal(signal.SIGSTOP)
    try:
        eventually(
            "it is deleted again",
            lambda: "reinstated" in lab.operate("reinstate", "--yes", "--without=host-1").stdout.lower(),
        )
    finally:
        deletion.send_signal(signal.SIGCONT)
    assert deletion.wait(60) != 0
