"""A ledger that goes back while every host that remembers is down. Nothing can notice until one is back."""

import time

import pytest
from fleet import Tenant
from lab import Lab, Labs, via
from operating import await_refusal, back_up, consent, create, ledger_going_back, restore, save_ledger
from waiting import eventually

COMMANDS = {"restore": "B46", "create": "B52", "rotate-secret": "B120"}


def command_on_the_old_ledger(lab: Lab, command: str) -> tuple[Tenant, int]:
    """Returns a tenant whose write the ledger has lost, and the exit status of a command about it."""
    if command == "create":
        save_ledger(lab)
    tenant = create(lab, "late", "--host", "host-0")
    lab.insist(tenant, "SET", "k", "old")
    backup = back_up(lab, tenant)
    if command != "create":
        save_ledger(lab)
    lab.insist(tenant, "SET", "k", "acknowledged")
    lab.stop("host-0")
    with ledger_going_back(lab):
        pass
    # Until then a host asks all that the new leader lists.
    time.sleep(6)
    if command == "restore":
        return tenant, restore(lab, tenant, backup, consent(lab, tenant, backup)[0], "--on", "host-1")[0]
    return tenant, lab.operate("tenant", command, tenant.name).returncode


@pytest.mark.parametrize(
    "command", [pytest.param(it, marks=pytest.mark.bug(bug)) for it, bug in COMMANDS.items()]
)
def test_a_command_goes_through_and_the_operator_chooses_once_the_holder_is_back(
    labs: Labs, command: str
) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, status = command_on_the_old_ledger(lab, command)
    assert status == 0
    lab.start("host-0")
    eventually("status says so", lambda: "the ledger has gone back" in lab.admin("status"))
    if command == "restore":
        await_refusal(lab, via(tenant, "host-1"))
    ran = lab.operate("reinstate", "--yes")
    assert ran.returncode == 3 and "undecided" in ran.stdout, ran.stdout + ran.stderr
