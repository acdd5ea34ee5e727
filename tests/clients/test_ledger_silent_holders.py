"""A ledger that goes back while every host that remembers is down."""

import time

import pytest
from fleet import Tenant
from lab import Lab, Labs, via
from operating import await_refusal, back_up, consent, create, ledger_going_back, restore, save_ledger
from waiting import eventually

COMMANDS = {"restore": "B46", "create": "B52", "rotate-secret": "B120"}


def command_on_the_old_ledger(lab: Lab, command: str, is_noticed: bool = False) -> tuple[Tenant, int]:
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
    # The other host hears how far the ledger has got.
    time.sleep(3 if is_noticed else 0)
    with ledger_going_back(lab):
        if not is_noticed:
            lab.stop("host-1")
            for file in lab.disk("host-1").glob("heads*"):
                file.unlink()
            lab.start("host-1")
    # Until then a host asks all that the new leader lists.
    time.sleep(6)
    if command == "restore":
        return tenant, restore(lab, tenant, backup, consent(lab, tenant, backup)[0], "--on", "host-1")[0]
    flags = ["--timeout=8s"] if is_noticed else []
    return tenant, lab.operate("tenant", command, tenant.name, *flags).returncode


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


@pytest.mark.bug("B1005")
def test_a_host_that_knows_of_the_rewind_makes_no_fence_without_the_holder(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, status = command_on_the_old_ledger(lab, "rotate-secret", is_noticed=True)
    assert status != 0
    lab.start("host-0")
    eventually("it is reinstated", lambda: lab.operate("reinstate", "--yes").returncode == 0)
    assert lab.insist(tenant, "GET", "k") == b"acknowledged"
