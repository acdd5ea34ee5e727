"""A ledger that goes back while every host that remembers is down."""

import json
import time

import pytest
from fleet import Tenant
from lab import Lab, Labs, via
from operating import await_refusal, back_up, consent, create, ledger_going_back, restore, save_ledger
from waiting import eventually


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
    return tenant, lab.operate("tenant", *command.split(), tenant.name, *flags).returncode


@pytest.mark.parametrize(
    "command",
    [
        pytest.param("restore", marks=pytest.mark.bug("B46")),
        pytest.param("delete --yes", marks=pytest.mark.bug("B120")),
    ],
)
def test_no_data_is_given_up_on_an_old_ledger_while_its_holder_is_silent(labs: Labs, command: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, status = command_on_the_old_ledger(lab, command)
    assert status != 0
    lab.start("host-0")
    eventually("it is reinstated", lambda: lab.operate("reinstate", "--yes").returncode == 0)
    assert lab.insist(tenant, "GET", "k") == b"acknowledged"


@pytest.mark.bug("B46")
def test_a_restore_without_the_holder_leaves_a_choice_once_that_is_back(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, _ = command_on_the_old_ledger(lab, "restore")
    token, told = consent(lab, tenant, lab.folder / "backup")
    assert "LOSES" in told
    status, said = restore(lab, tenant, lab.folder / "backup", token, "--on=host-1", "--without=host-0")
    assert status == 0, said
    lab.start("host-0")
    await_refusal(lab, via(tenant, "host-1"))
    ran = lab.operate("reinstate", "--yes")
    assert ran.returncode == 3 and "undecided" in ran.stdout, ran.stdout + ran.stderr


@pytest.mark.bug("B120")
@pytest.mark.parametrize(("command", "error"), [("rotate-secret", "WRONGPASS"), ("suspend", "SUSPENDED")])
def test_the_default_keeps_both_the_writes_and_what_was_withdrawn_meanwhile(
    labs: Labs, command: str, error: str
) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, status = command_on_the_old_ledger(lab, command)
    assert status == 0
    lab.start("host-0")
    eventually("it is reinstated", lambda: lab.operate("reinstate", "--yes").returncode == 0)
    eventually("the order holds", lambda: error in str(lab.ask(tenant, "GET", "k")))
    lab.admin("tenant", "resume", tenant.name)
    secret = json.loads(lab.admin("tenant", "rotate-secret", tenant.name, "--json"))["secret"]
    assert lab.insist(Tenant(tenant.name, secret, tenant.host), "GET", "k") == b"acknowledged"


@pytest.mark.bug("B52")
def test_a_lost_tenant_whose_name_was_given_away_loses_nothing(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, status = command_on_the_old_ledger(lab, "create")
    assert status == 0
    lab.start("host-0")
    eventually("status says so", lambda: "the ledger has gone back" in lab.operate("status").stdout)
    ran = lab.operate("reinstate", "--yes")
    assert ran.returncode == 3 and "undecided" in ran.stdout, ran.stdout + ran.stderr
    lab.admin("tenant", "delete", tenant.name, "--yes")
    eventually("it is reinstated", lambda: lab.operate("reinstate", "--yes").returncode == 0)
    eventually("it is served", lambda: lab.ask(tenant, "GET", "k") == b"acknowledged")


@pytest.mark.bug("B1005")
def test_a_host_that_knows_of_the_rewind_makes_no_fence_without_the_holder(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, status = command_on_the_old_ledger(lab, "rotate-secret", is_noticed=True)
    assert status != 0
    lab.start("host-0")
    eventually("it is reinstated", lambda: lab.operate("reinstate", "--yes").returncode == 0)
    assert lab.insist(tenant, "GET", "k") == b"acknowledged"
