"""One tenant's scripts cost the others neither memory nor a thread for long."""

import pytest
from fleet import Fleet, Tenant
from lab import Labs
from raw import Resp
from test_scripts import OVER_MEMORY, sandboxes
from waiting import eventually


@pytest.mark.bug("B910")
def test_tenants_that_are_kept_apart_keep_few_sandboxes(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=21)
    (quiet, *others), host = [lab.connect(it) for it in lab.tenants], lab.owner(lab.tenants[0])
    assert quiet("SET", "page", "x" * 10**6) == "OK"
    for client in others:
        assert client("EVAL", "return #('x'):rep(1e7)", 0) == 10**7
        assert client("EVAL", "return 1", 0) == 1
    assert [client("EVAL", "return 2", 0) for client in others] == [2] * len(others)
    eventually("the host's six and three more are left", lambda: len(sandboxes(lab, host)) <= 9)
    assert len(quiet("MGET", *["page"] * 20)) == 20


@pytest.mark.bug("B911")
@pytest.mark.flood
def test_a_script_that_loops_over_a_read_gets_its_error_in_time(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    client = lab.connect(lab.tenants[0])
    client("ZADD", "board", *(word for it in range(20_000) for word in (f"{it}.1", it)))
    reply = client("EVAL", "while 1 do redis.call('zrange', 'board', 0, -1, 'withscores') end", 0)
    assert reply.startswith("ERR") and "over its limit" in reply, reply


@pytest.mark.bug("B1142")
def test_a_flat_script_is_told_that_it_lacks_memory(fleet: Fleet, tenant: Tenant) -> None:
    assert Resp.logged_in(fleet, tenant)("EVAL", "local x " + "x=1 " * 250_000, 0) == OVER_MEMORY
