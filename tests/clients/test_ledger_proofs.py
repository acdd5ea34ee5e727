"""What hosts can tell of a ledger that has gone back, or has not, once its fences are gone."""

import json
import shutil
import time

import pytest
from fleet import Tenant
from installed import install
from lab import Lab, Labs
from operating import ledger_going_back, save_ledger
from waiting import eventually, within

pytestmark = pytest.mark.root


def start(labs: Labs, fence_retention: str) -> tuple[Lab, Tenant, str]:
    """A fleet, its tenant, and a mirror of that."""
    keys = {f"ledger-{number}": f'fence_retention = "{fence_retention}"' for number in range(3)}
    lab = install(labs, top="ledger_groups = 1", keys=keys)
    lab.insist(lab.tenants[0], "SET", "k", "old")
    return lab, lab.tenants[0], lab.others(lab.tenants[0])[0]


def add_more_fences_than_a_head_names(lab: Lab, tenant: Tenant, fences: int = 6) -> None:
    for gib in range(1, fences + 1):
        lab.admin("tenant", "set-quota", tenant.name, f"{gib}GiB")


# A holder remembers 128 generations.
@pytest.mark.parametrize(
    ("retention", "fences"),
    [
        ("1h", 6),
        pytest.param("3s", 6, marks=pytest.mark.bug("B55")),
        pytest.param("3s", 140, marks=pytest.mark.bug("B55")),
    ],
)
def test_a_holder_that_was_long_away_still_shows_what_the_ledger_has_lost(
    labs: Labs, retention: str, fences: int
) -> None:
    lab, tenant, away = start(labs, retention)
    forgetful = [host for host in lab.hosts if host != away]
    with lab.paused(*forgetful):
        save_ledger(lab)
        for host in forgetful:
            shutil.copytree(lab.disk(host), lab.disk(host).with_suffix(".old"))
    lab.insist(tenant, "SET", "k", "new")
    # A mirror saves what it has seen a moment later.
    time.sleep(3)
    lab.kill(*lab.hosts)
    with ledger_going_back(lab):
        for host in forgetful:
            shutil.rmtree(lab.disk(host))
            lab.disk(host).with_suffix(".old").rename(lab.disk(host))
    lab.start(*forgetful)
    lab.insist(tenant, "DBSIZE")
    add_more_fences_than_a_head_names(lab, tenant, fences)
    if retention == "3s":
        eventually(
            "they expire", lambda: json.loads(lab.admin("audit", tenant.name, "--json"))["fences"] == 1
        )
    lab.start(away)
    assert within(10, lambda: "REFUSED" in str(lab.ask(tenant, "GET", "k")))


@pytest.mark.bug("B55")
def test_a_host_stays_revoked_when_the_ledger_goes_back(labs: Labs) -> None:
    lab = labs.start(hosts=4)
    save_ledger(lab)
    lab.admin("host", "revoke", "host-3", "--yes")
    lab.wait_for_end("host-3")
    with ledger_going_back(lab):
        pass
    lab.operate("reinstate", "--yes")
    lab.start("host-3")
    assert within(10, lambda: lab.processes["host-3"].poll()) == 78


@pytest.mark.bug("B55")
def test_restarted_hosts_give_a_revocation_back_to_a_ledger_that_has_lost_it(labs: Labs) -> None:
    lab = labs.start(hosts=4)
    others = ["host-0", "host-1", "host-2"]
    save_ledger(lab)
    lab.kill("host-3")
    lab.admin("host", "revoke", "host-3", "--yes")
    eventually("it is saved", lambda: any((lab.disk(host) / "reports").exists() for host in others))
    with ledger_going_back(lab):
        lab.kill(*others)
    lab.start(*others)
    eventually("it is back", lambda: [it["name"] for it in lab.status()["hosts"] if it["revoked"]])
    lab.start("host-3")
    assert eventually("it exits", lambda: lab.processes["host-3"].poll()) == 78


@pytest.mark.bug("B86")
@pytest.mark.parametrize("is_alone", [False, True])
def test_a_lost_file_of_fences_refuses_a_tenant_only_until_another_holder_answers(
    labs: Labs, is_alone: bool
) -> None:
    # A volume closes at an eighth of this age.
    lab, tenant, away = start(labs, "64s")
    time.sleep(3)
    lab.kill(away)
    add_more_fences_than_a_head_names(lab, tenant)
    time.sleep(10)
    with lab.paused(*lab.replicas):
        for replica in lab.replicas:
            for file in lab.disk(replica).glob("group-0/fences-*"):
                file.unlink()
    others = [it for it in lab.hosts if is_alone and it != away]
    lab.kill(*others)
    lab.start(away)
    assert (
        bool(within(30 if is_alone else 10, lambda: "the ledger has gone back" in lab.admin("status")))
        == is_alone
    )
    lab.start(*others)
    lab.settle()
    assert lab.insist(tenant, "SET", "k", "v") == "OK"


@pytest.mark.bug("B883")
def test_a_ledger_that_goes_back_raises_the_alarm_though_no_tenant_stays_refused(labs: Labs) -> None:
    lab = labs.start()
    writes = lab.probe(lab.tenants[0], "INCR", "n", pause=0.01)
    eventually("it is busy", lambda: writes.seen().successes > 20)
    save_ledger(lab)
    time.sleep(3)

    def is_raised() -> bool:
        return any('{kind="ledger-went-back"} 1' in lab.monitor(it, "/metrics")[1] for it in lab.hosts)

    lab.kill(*lab.replicas)
    lab.start(*lab.replicas)
    lab.insist(lab.tenants[0], "SET", "k", "v")
    assert not within(2, is_raised)
    with ledger_going_back(lab):
        pass
    # By then a repair is over.
    time.sleep(6)
    eventually("the alarm is raised", is_raised, 20)
