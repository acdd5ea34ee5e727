"""What `status` says while nodes are down or starting."""

import re

import pytest
from installed import install
from lab import Labs
from waiting import eventually, within


@pytest.mark.bug("B109")
@pytest.mark.root
def test_the_giver_of_a_group_is_not_said_to_refuse_the_command(labs: Labs) -> None:
    keys = {f"ledger-{n + 3}": f'takes = {{ group = 1, from = "ledger-{n}" }}' for n in range(3)}
    lab = install(labs, replicas=6, top="ledger_groups = 2", keys=keys)
    lab.kill("ledger-3")
    assert not within(5, lambda: lab.status()["refusals"])


@pytest.mark.bug("B109")
@pytest.mark.root
def test_no_other_cells_are_shown_after_the_ledger_restarts(labs: Labs) -> None:
    lab = install(labs, hosts=6, keys={f"host-{n}": f'zone = "{"abc"[n // 2]}"' for n in range(6)})

    def cells() -> str:
        summary = lab.admin("status")
        return "".join(re.findall(r"^Cells +(\d.*)", summary, re.MULTILINE)) if "6 of 6 up" in summary else ""

    eventually("they have settled", lambda: re.fullmatch("2 in 3 zones; whole: [^;]*", cells()))
    for _ in range(3):
        lab.kill(*lab.replicas)
        lab.start(*lab.replicas)
        assert eventually("cells are shown", cells).startswith("2 in 3 zones")
