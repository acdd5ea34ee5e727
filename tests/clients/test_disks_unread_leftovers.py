"""Copies that nobody needs, on a disk that cannot read them to their end."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from lab import Labs, via
from operating import show
from test_ledger_unread import empty_the_log, start_with_a_bad_block
from waiting import eventually, within


@pytest.mark.parametrize(
    ("has_a_bad_block", "tail"),
    [
        (False, 0),
        pytest.param(True, 0, marks=pytest.mark.bug("B1700")),
        pytest.param(True, 100, marks=pytest.mark.bug("B1700", open="the copy stays")),
    ],
)
def test_a_replaced_mirrors_copy_goes(labs: Labs, has_a_bad_block: bool, tail: int) -> None:
    lab = labs.start(hosts=4, tenants=1)
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))

    def is_a_holder(host: str) -> bool:
        return any(it["host"] == host for it in show(lab, tenant.name)["holders"])

    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    mirror = next(it for it in lab.others(tenant) if is_a_holder(it))
    lab.kill(mirror)
    empty_the_log(lab, mirror)
    eventually("the mirror is replaced", lambda: not is_a_holder(mirror), 90)
    folder = lab.region(mirror, tenant)
    assert any(folder.glob("*.seg"))
    if has_a_bad_block:
        with next(folder.glob("*.seg")).open("ab") as segment:
            segment.write(b"x" * tail)
        start_with_a_bad_block(lab, mirror, tenant)
    else:
        lab.start(mirror)
    assert within(30, lambda: not any(folder.glob("*.seg"))), "the copy stays"


@pytest.mark.bug("B2280")
def test_a_host_that_returns_to_many_leftovers_warns_of_no_lost_writes(labs: Labs) -> None:
    # It examines eight folders at a time, and each takes trips to the ledger.
    lab = labs.start("--copies=2", tenants=120, rtt="300ms")

    def write_all(value: str) -> None:
        with ThreadPoolExecutor(40) as threads:
            assert set(threads.map(lambda it: lab.insist(it, "SET", "key", value), lab.tenants)) == {"OK"}

    write_all("old")
    lab.kill("host-0")
    write_all("new")
    lab.admin("--timeout=60s", "host", "drain", "host-0")
    lab.start("host-0")
    eventually("its copies go", lambda: not any(lab.held("host-0", tenant) for tenant in lab.tenants))
    assert "that the ledger has lost" not in lab.log("host-0")
