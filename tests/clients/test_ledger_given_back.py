"""What a ledger that has lost records gets back from the hosts, and what commands make of it meanwhile."""

import json
import shutil
import subprocess
import time

import pytest
from lab import Lab, Labs
from operating import await_refusal, create, ledger_going_back, save_ledger
from test_ledger_power_cuts import empty, force, reinstate
from waiting import eventually


def lose_every_disk(lab: Lab) -> None:
    lab.kill(*lab.replicas)
    empty(lab, *lab.replicas)
    lab.start(*lab.replicas)
    force(lab)


def is_forced(lab: Lab) -> bool:
    groups = json.loads(lab.operate("status", "--json").stdout)["ledger"]
    return any(it and it["forcings"] for group in groups for _, it in group["replicas"])


@pytest.mark.bug("B3040")
def test_an_old_disk_brings_no_deleted_tenant_back_after_a_lost_ledger(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1, tenants=1)
    (tenant,), disk = lab.tenants, lab.disk("host-0")
    lab.insist(tenant, "SET", "k", "erased")
    with lab.paused("host-0"):
        shutil.copytree(disk, old := disk.with_suffix(".old"), ignore=shutil.ignore_patterns("*.sock"))
    lab.admin("tenant", "delete", tenant.name, "--yes")
    lose_every_disk(lab)
    reinstate(lab)
    lab.kill("host-0")
    shutil.rmtree(disk)
    old.rename(disk)
    lab.start("host-0")
    reinstate(lab)
    assert lab.ask(tenant, "GET", "k") != b"erased", "the deleted tenant is served"
    assert lab.status()["tenants"] == []


@pytest.mark.bug("B3044")
def test_no_bill_is_left_out_after_a_lost_ledger(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1, tenants=2)

    def billed(report: str) -> list[str]:
        return [it["name"] for it in json.loads(report)["tenants"]]

    for tenant in lab.tenants:
        lab.insist(tenant, "SET", "k", "v")
    lab.admin("tenant", "delete", lab.tenants[1].name, "--yes")
    assert len(before := billed(lab.admin("usage", "--json"))) == 2
    lose_every_disk(lab)
    refused = lab.operate("usage")
    assert refused.returncode and "keelbox reinstate" in refused.stderr, refused.stdout
    reinstate(lab)
    assert billed(lab.admin("usage", "--json")) == before


@pytest.mark.bug("B3034")
def test_a_revoked_holder_is_left_out_only_while_two_others_answer(labs: Labs) -> None:
    lab = labs.start("--ledger-groups=1", tenants=0)
    tenant = create(lab, "acme", "--host", "host-0")
    lab.insist(tenant, "SET", "k", "v")
    lab.settle()
    # The owner's word that its last anchor is durable reaches the log.
    time.sleep(2)
    save_ledger(lab)
    # The hosts hear how far the ledger has got.
    time.sleep(2)
    lab.kill("host-1", "host-2")
    with ledger_going_back(lab):
        pass
    eventually("the group is forced", lambda: is_forced(lab))
    lab.admin("host", "revoke", "host-2", "--yes", "--force")
    eventually("it waits", lambda: "every host must answer" in str(lab.ask(tenant, "GET", "k")))
    lab.start("host-1")
    eventually("it is served", lambda: lab.ask(tenant, "GET", "k") == b"v")


@pytest.mark.bug("B3032")
def test_a_command_takes_no_fence_of_the_newest_disks_for_its_own(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1, tenants=1)
    (tenant,) = lab.tenants
    lab.insist(tenant, "SET", "k", "v")
    save_ledger(lab)
    for order in "suspend", "resume":
        lab.admin("tenant", order, tenant.name)
    with lab.paused(*lab.replicas):
        for it in map(lab.disk, lab.replicas):
            shutil.copytree(it, it.with_suffix(".newest"))
    with ledger_going_back(lab):
        pass
    await_refusal(lab, tenant)
    for it in map(lab.disk, lab.replicas):
        it.with_suffix(".newest").rename(it.with_suffix(".old"))
    eventually("the group is forced", lambda: is_forced(lab))
    with lab.paused("host-0"):
        words = "--config", lab.cluster["admin_config"], "tenant", "suspend", tenant.name
        command = lab.spawn(lab.program, *words, stderr=subprocess.DEVNULL)
        # It reads the old ledger's head, and waits for the owner. If it is slower, it simply succeeds.
        time.sleep(1)
        with ledger_going_back(lab):
            pass
    if command.wait(120) == 0:
        eventually("it is suspended", lambda: "SUSPENDED" in str(lab.ask(tenant, "GET", "k")))
