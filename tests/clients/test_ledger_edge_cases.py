"""A ledger that goes back while those that remember are down."""

import pytest
from lab import Labs
from test_ledger_silent_holders import command_on_the_old_ledger

UNASKED = "it changed the old ledger while the only holder was silent"


@pytest.mark.bug("B52", open=UNASKED)
def test_no_name_is_given_away_on_an_old_ledger_while_its_holder_is_silent(labs: Labs) -> None:
    _, status = command_on_the_old_ledger(labs.start("--copies=1", hosts=2), "create")
    assert status != 0, UNASKED
