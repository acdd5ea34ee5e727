"""Each script draws numbers of its own."""

import pytest
from fleet import Fleet, Tenant
from raw import Resp

DRAW = "return math.random(1e9) .. '-' .. math.random(1e9)"


@pytest.mark.bug("B817")
def test_scripts_that_arrive_together_draw_different_numbers(fleet: Fleet, tenant: Tenant) -> None:
    client = Resp.logged_in(fleet, tenant)
    assert len(set(client.many([("MULTI",), *[("EVAL", DRAW, 0)] * 100, ("EXEC",)])[-1])) == 100
    first, again, other = (client("EVAL", f"math.randomseed({seed}) {DRAW}", 0) for seed in (1, 1, 2))
    assert first == again != other
