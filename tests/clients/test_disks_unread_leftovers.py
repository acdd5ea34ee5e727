"""Copies that nobody needs, on a disk that cannot read them to their end."""

import pytest
from lab import Labs, via
from operating import show
from test_ledger_unread import empty_the_log, start_with_a_bad_block
from waiting import eventually, within


@pytest.mark.parametrize(
    "has_a_bad_block", [False, pytest.param(True, marks=pytest.mark.bug("B1700", open="the copy stays"))]
)
def test_a_replaced_mirrors_copy_goes(labs: Labs, has_a_bad_block: bool) -> None:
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
        start_with_a_bad_block(lab, mirror, tenant)
    else:
        lab.start(mirror)
    assert within(30, lambda: not any(folder.glob("*.seg"))), "the copy stays"
