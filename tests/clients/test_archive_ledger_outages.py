"""What the ledger keeps of archives stays true while it is down, or out of an archiver's reach."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from archives import Archive, registered
from fleet import Tenant
from lab import Lab, Labs
from test_archive_register import copy_of
from test_ledger_power_cuts import empty, force, reinstate
from waiting import eventually, within


def two_groups(labs: Labs) -> tuple[Lab, list[list[str]]]:
    """Also gives, for each group, two replicas that only it has."""
    lab = labs.start("--ledger-replicas=6", "--ledger-groups=2", hosts=1, tenants=8)
    first, second = ({name for name, _ in group["replicas"]} for group in lab.status()["ledger"])
    return lab, [sorted(first - second)[:2], sorted(second - first)[:2]]


def lose_the_ledger(lab: Lab) -> None:
    lab.kill(*lab.replicas)
    empty(lab, *lab.replicas)
    lab.start(*lab.replicas)
    force(lab)
    reinstate(lab)


def cut_off(archive: Archive, group: int) -> Archive:
    """Its commands cannot reach that group of the ledger."""
    lab, source = archive.lab, Path(__file__).with_name("refuse_ports.c")
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library := lab.folder / "refuse_ports.so", source, "-ldl"],
        check=True,
    )
    ports = " ".join(
        str(lab.address(name, "peers")[1]) for name, _ in lab.status()["ledger"][group]["replicas"]
    )
    return Archive(lab, archive.url, {"LD_PRELOAD": str(library), "REFUSED_PORTS": f" {ports} "})


@pytest.mark.bug("B936")
def test_one_groups_outage_holds_up_no_other_groups_deletion(labs: Labs) -> None:
    lab, (_, second) = two_groups(labs)
    (archive := Archive.beside(lab)).once("--shards=1")
    lab.kill(*second, "host-0")
    lab.start("host-0")

    def served() -> list[str]:
        return [it["name"] for it in lab.status()["tenants"] if it["state"] == "serving"]

    eventually("the first group's tenants are served", served)
    name = served()[0]
    tenant = next(it for it in lab.tenants if it.name == name)
    lab.insist(tenant, "SET", "key", "first")
    archive.start("--timeout=1h")
    eventually("it runs", lambda: len(archive.listed(name)) > 1)
    lab.insist(tenant, "SET", "key", "last")
    lab.admin("tenant", "delete", name, "--yes", "--timeout=60s")
    assert len(archive.listed(name)) > 2


@pytest.mark.bug("B1952")
def test_a_deletion_waits_for_a_running_archiver_that_a_forced_ledger_has_forgotten(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).start("--every=1h")
    eventually("it runs", lambda: "has every write" in lab.admin("status"))
    lose_the_ledger(lab)
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    assert not registered(lab)
    lab.admin("tenant", "delete", tenant.name, "--yes")
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


@pytest.mark.bug("B1952")
def test_a_deletion_waits_for_a_timers_archive_that_a_forced_ledger_has_forgotten(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1, tenants=2))).once()
    [kept], other = registered(lab), Archive(lab, f"{labs.folder}/other")
    Archive(lab, f"{labs.folder}/given up").once()
    [given_up] = registered(lab).keys() - {kept}
    lose_the_ledger(lab)
    lab.stop(*lab.hosts)
    lab.start(*lab.hosts)
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    other.once()
    delete = "tenant", "delete", tenant.name, "--yes", "--archive", other.url
    assert kept in lab.operate(*delete, "--timeout=3s").stderr
    lab.admin("archive", "retire", given_up)
    lab.admin(*delete, "--archive", archive.url)
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


@pytest.mark.bug("B1951")
def test_a_recovery_does_not_take_an_old_copy_while_the_group_that_knows_is_down(labs: Labs) -> None:
    lab, (_, second) = two_groups(labs)
    with lab.paused(*second):
        name, free, *_ = (it["name"] for it in lab.status()["tenants"] if not it["reason"])
    lab.settle()
    lab.admin("tenant", "delete", free, "--yes")
    (archive := Archive.beside(lab)).once("--shards=1")
    old = copy_of(archive, "old")
    for tenant in (it for it in lab.tenants if it.name != free):
        lab.insist(tenant, "SET", "key", "value")
    archiver = cut_off(archive, group=0).start()
    eventually("it has stored them", lambda: "has every write" in lab.admin("status"))
    archiver.kill()
    lab.kill(*second)
    assert "may know of later points" in old.failure("tenant", "recover", name, "--as", free)
    assert lab.insist(archive.recover(name, free), "GET", "key") == b"value"


@pytest.mark.bug("B894")
def test_one_run_does_not_make_a_slower_archiver_overdue(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--every=1h")
    archive.once("--every=1s")
    assert not within(12, lambda: "no archiver has read it" in lab.admin("status"))


@pytest.mark.bug("B894")
def test_a_number_that_waited_for_the_ledger_is_not_set_against_a_later_one(labs: Labs) -> None:
    lab, (first, _) = two_groups(labs)
    (archive := Archive.beside(lab)).once("--shards=1")
    before = archive.listed()
    for tenant in lab.tenants:
        lab.insist(tenant, "SET", "key", "value")
    lab.kill(*first)
    archiver = archive.start("--every=1s")
    eventually("it has read the shard", lambda: archive.listed() != before)
    archiver.send_signal(signal.SIGSTOP)
    lab.start(*first)
    archive.once()
    lab.admin("tenant", "delete", tenant.name, "--yes", "--skip-archive")
    archiver.send_signal(signal.SIGCONT)
    eventually("it has noted the deletion", lambda: any(it["deleted"] for it in archive.listed()))
    # The next round is the first in which the ledger answers.
    time.sleep(3)
    archive.command("archive", "verify")
    assert len(registered(lab)) == 1
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"value"


@pytest.mark.bug("B936")
def test_an_archiver_that_cannot_reach_a_tenants_group_is_waited_for(labs: Labs) -> None:
    lab, _ = two_groups(labs)
    cut_off(archive := Archive.beside(lab), group=1).start("--shards=1")
    eventually("it runs", lambda: "has every write" in lab.admin("status"))

    def write_and_delete(tenant: Tenant) -> int:
        lab.insist(tenant, "SET", "key", "last")
        lab.admin("tenant", "delete", tenant.name, "--yes", "--timeout=90s")
        return len(archive.listed(tenant.name))

    with ThreadPoolExecutor(len(lab.tenants)) as pool:
        assert min(pool.map(write_and_delete, lab.tenants)) > 1


@pytest.mark.bug("B1952")
def test_a_deletion_waits_for_an_archive_that_has_never_called_its_owner(labs: Labs) -> None:
    Archive.beside(lab := labs.start(hosts=1, tenants=0)).once()
    lab.admin("tenant", "create", "later")
    eventually("its owner has read the register", (lab.disk("host-0") / "archives").exists)
    lose_the_ledger(lab)
    assert lab.operate("tenant", "delete", "later", "--yes", "--timeout=5s").returncode, (
        "the archive is passed over"
    )


@pytest.mark.bug("B3422")
@pytest.mark.parametrize("is_away", [False, True])
def test_a_deletion_waits_for_an_archive_once_a_mirror_has_taken_over(labs: Labs, is_away: bool) -> None:
    lab = labs.start()
    owner, mirrors = lab.owner(tenant := lab.tenants[0]), lab.others(tenant)
    lab.insist(tenant, "SET", "key", "archived")
    away = mirrors if is_away else []
    lab.stop(*away)
    ran = Archive.beside(lab).attempt("archive", "run", "--once", "--every=1day", "--timeout=10s")
    lab.start(*away)
    # A `status` that the ledger answers late lists no archive.
    eventually(lambda: f"it is not registered: {ran.stderr}", lambda: registered(lab))
    lab.insist(tenant, "SET", "key", "last")
    lab.settle()
    lose_the_ledger(lab)
    if lab.owner(tenant) == owner:
        lab.admin("tenant", "move", tenant.name, "--to", mirrors[0])
    delete = "tenant", "delete", tenant.name, "--yes", "--id", lab.id_of(tenant.name), "--timeout=5s"
    assert lab.operate(*delete).returncode, "the archive is passed over"
