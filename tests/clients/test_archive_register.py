"""The ledger knows each archive by its id, wherever it lies, until an operator retires it."""

import re
import shutil
import subprocess
import threading

import pytest
from archives import Archive, registered
from lab import Labs
from mock_bucket import Delay, MockBucket
from test_archive_drill import RELEASES, successor, unpack
from test_archive_recoveries import lose
from waiting import eventually


def copy_of(archive: Archive, name: str) -> Archive:
    shutil.copytree(archive.folder, copy := archive.folder.with_name(name))
    return Archive(archive.lab, str(copy))


def mount(copy: Archive, at: Archive) -> None:
    shutil.rmtree(at.folder)
    shutil.copytree(copy.folder, at.folder)


def write(archive: Archive) -> None:
    archive.lab.insist(archive.lab.tenants[0], "INCR", "n")
    archive.once()


def assert_is_not_current(archive: Archive, why: str = "put back") -> None:
    assert why in archive.failure("archive", "verify")
    assert why in archive.failure("tenant", "recover", archive.lab.tenants[0].name, "--as=stale")


@pytest.mark.bug("B1830")
def test_an_old_copy_is_not_current_at_any_url_and_a_moved_archive_is(labs: Labs) -> None:
    write(archive := Archive.beside(lab := labs.start(hosts=1)))
    old = copy_of(archive, "old")
    write(archive)
    assert_is_not_current(old)
    assert lab.insist(old.recover(lab.tenants[0].name, "older", "--at=now"), "GET", "n") == b"1"
    [known], moved = registered(lab), copy_of(archive, "moved")
    assert lab.insist(moved.recover(lab.tenants[0].name, "back"), "GET", "n") == b"2"
    write(moved)
    assert {name: it["url"] for name, it in registered(lab).items()} == {known: moved.url}


@pytest.mark.bug("B1950")
def test_forgetting_with_no_fleet_does_not_make_an_old_copy_current(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1, tenants=2))).once("--shards=1")
    write(archive)
    old = copy_of(archive, "old")
    write(archive)
    for copy in old, archive:
        forget = "archive", "forget", lab.tenants[1].name, "--yes", "--from", copy.url
        subprocess.run([lab.program, *forget], check=True)
    assert_is_not_current(old)
    archive.command("archive", "verify")
    write(archive)
    assert len(registered(lab)) == 1


@pytest.mark.bug("B1950")
def test_the_commits_of_killed_archivers_do_not_make_an_old_copy_current(labs: Labs) -> None:
    bucket = MockBucket(labs, lab := labs.start(hosts=1))
    (archive := bucket.client()).once("--shards=1")
    in_use = dict(bucket.objects)
    for _ in range(3):
        lab.insist(lab.tenants[0], "INCR", "n")
        points, made, held = len(archive.listed(lab.tenants[0].name)), threading.Event(), Delay("")

        def hold_after_the_commit(request: str, made: threading.Event = made, held: Delay = held) -> None:
            if made.is_set():
                held(request)
            elif re.match("PUT .*/manifests/", request):
                made.set()

        archiver = bucket.client(hold_after_the_commit).start()
        assert held.caught.wait(60)
        archiver.kill()
        archiver.wait()
        held.over.set()
        assert len(archive.listed(lab.tenants[0].name)) == points + 1
        archive.command("archive", "verify")
    unreported, bucket.objects = bucket.objects, in_use
    write(archive)
    bucket.objects = unreported
    assert_is_not_current(archive)


@pytest.mark.bug("B1648")
@pytest.mark.parametrize("day", [2, 3], ids=["an earlier day", "the last day"])
def test_a_second_put_back_to_a_later_copy_is_seen(labs: Labs, day: int) -> None:
    (archive := Archive.beside(labs.start(hosts=1))).once("--shards=1")
    first, days = copy_of(archive, "first"), []
    for number in range(4):
        write(archive)
        days.append(copy_of(archive, f"day-{number}"))
    mount(first, archive)
    write(archive)
    mount(days[day], archive)
    assert_is_not_current(archive)


@pytest.mark.bug("B1468")
def test_two_copies_at_one_url_become_two_archives(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--shards=2")
    [tenant], [known], original = lab.tenants, registered(lab), copy_of(archive, "original")
    write(archive)
    ahead = copy_of(archive, "ahead")
    mount(original, archive)
    assert_is_not_current(archive)
    assert f"keelbox archive retire {known}" in archive.attempt("archive", "run", "--once").stderr
    assert [it["url"] for it in registered(lab).values()] == [str(archive.folder)] * 2
    assert [name for name, it in registered(lab).items() if it["superseded"]] == [known]
    write(ahead)
    for copy in archive, ahead:
        copy.command("archive", "verify")
    delete = "tenant", "delete", tenant.name, "--yes", "--archive", archive.url
    assert lab.operate(*delete, "--timeout=3s").returncode == 1
    lab.admin(*delete, "--archive", ahead.url)
    for number, copy in enumerate([archive, ahead]):
        assert lab.insist(copy.recover(tenant.name, f"back{number}"), "GET", "n") == b"2"


@pytest.mark.bug("B1468")
def test_archivers_that_share_a_put_back_archive_agree_on_its_new_id(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1, tenants=8))).once("--shards=2")
    old = copy_of(archive, "old")
    for tenant in lab.tenants:
        lab.insist(tenant, "INCR", "n")
    archive.once()
    mount(old, archive)
    archivers = [archive.start(f"--share={number}/2", "--every=100ms") for number in (1, 1, 2, 2)]
    eventually("it is current", lambda: archive.attempt("archive", "verify").returncode == 0)
    assert len(registered(lab)) == 2 and not any(it.poll() for it in archivers)


@pytest.mark.bug("B1951")
def test_a_seventeenth_archive_is_refused_until_one_is_retired(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    first, *others, last = (Archive(lab, f"{labs.folder}/archive-{number}") for number in range(17))
    first.once("--shards=1")
    [known] = registered(lab)
    for archive in others:
        archive.once("--shards=1")
    lab.insist(lab.tenants[0], "INCR", "n")
    assert "archive retire" in last.failure("archive", "run", "--once", "--shards=1")
    assert lab.status()["hosts"][0]["archive_lag_seconds"] > 0, "it goes by a point that the ledger lacks"
    assert known in lab.operate("archive", "retire", "0" * 32).stderr
    assert lab.operate("archive", "retire", known, f"--config={lab.folder}/archiver/archiver.toml").returncode
    for _ in range(2):
        lab.admin("archive", "retire", known)
    last.once()
    assert_is_not_current(first, "retired")
    lab.admin("archive", "retire", next(iter(registered(lab))))
    first.once()
    first.command("archive", "verify")
    assert len(registered(lab)) == 16 and known not in registered(lab)


def test_a_new_fleet_says_that_it_cannot_judge_a_lost_ones_archive(labs: Labs) -> None:
    (archive := Archive.beside(labs.start(hosts=1))).once()
    assert "cannot tell" not in archive.attempt("archive", "verify").stderr
    ran = lose(labs, archive).attempt("archive", "recover", f"--out={labs.folder}/out")
    assert ran.returncode == 0 and "cannot tell whether it is an old copy" in ran.stderr


@pytest.mark.bug("B1468")
def test_two_archives_from_before_ids_get_one_each(labs: Labs) -> None:
    unpack(RELEASES / "0.7.0.tar.xz", labs.folder, "./authority.toml", "./archive")
    archive = Archive(lab := successor(labs, labs.folder), f"{labs.folder}/archive")
    twin, points = copy_of(archive, "twin"), archive.listed("busy")
    archive.once()
    mount(twin, archive)
    assert "put back" in archive.failure("archive", "verify")
    archive.once()
    archive.command("archive", "verify")
    assert len(registered(lab)) == 2 and archive.listed("busy")[-1] == points[-1]
