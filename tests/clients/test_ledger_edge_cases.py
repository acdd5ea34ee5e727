"""A ledger that goes back while those that remember are down."""

import pytest
from lab import Labs
from test_ledger_silent_holders import COMMANDS, command_on_the_old_ledger

UNASKED = "it changed the old ledger while the only holder was silent"


@pytest.mark.parametrize(
    "command", [pytest.param(it, marks=pytest.mark.bug(bug, open=UNASKED)) for it, bug in COMMANDS.items()]
)
def test_no_command_changes_an_old_ledger_unasked_while_a_holder_is_silent(labs: Labs, command: str) -> None:
    _, status = command_on_the_old_ledger(labs.start("--copies=1", hosts=2), command)
    assert status != 0, UNASKED
