"""A deletion waits until a running archiver has the tenant's last writes."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import redis
from archives import Archive
from lab import Labs
from test_archive_outages import FullBucket
from waiting import within

pytestmark = pytest.mark.bug("B936")


def await_first_point(archive: Archive) -> None:
    assert within(60, lambda: archive.attempt("archive", "list", archive.lab.tenants[0].name).returncode == 0)


@pytest.mark.parametrize("fails_over", [False, True])
def test_a_deletion_leaves_its_last_writes_in_a_running_archive(labs: Labs, fails_over: bool) -> None:
    archive = Archive.beside(lab := labs.start(hosts=3 if fails_over else 1))
    archive.start()
    await_first_point(archive)
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    if fails_over:
        lab.kill(tenant.host)
    lab.admin("tenant", "delete", tenant.name, "--yes")
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


def test_a_tenant_that_is_deleted_while_it_writes_comes_back_with_every_write(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start())
    archive.start()
    await_first_point(archive)
    records, counts = lab.redis(tenant := lab.tenants[0], retry=None), [0]

    def write() -> None:
        with suppress(redis.ConnectionError, redis.TimeoutError):
            while not deleted.done():
                with suppress(redis.ResponseError):
                    counts.append(records.incr("n"))

    def delete() -> None:
        assert within(60, lambda: counts[-1] > 10)
        lab.admin("tenant", "delete", tenant.name, "--yes")

    with ThreadPoolExecutor() as pool:
        deleted = pool.submit(delete)
        write()
        deleted.result()
    assert int(lab.insist(archive.recover(tenant.name, "back"), "GET", "n") or 0) >= counts[-1]


def test_a_tenant_that_the_archiver_cannot_store_stays_unless_that_is_waived(labs: Labs) -> None:
    bucket = FullBucket(labs, lab := labs.start(hosts=1))
    (archive := bucket.client()).start()
    await_first_point(archive)
    bucket.is_full = True
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    ran = lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=3s")
    assert ran.returncode == 1 and "--skip-archive" in ran.stderr
    time.sleep(5)
    assert lab.insist(tenant, "SET", "key", "later") == "OK"
    lab.admin("tenant", "delete", tenant.name, "--yes", "--skip-archive")


def test_an_archiver_that_has_ended_stops_no_deletion(labs: Labs) -> None:
    archiver = (archive := Archive.beside(lab := labs.start(hosts=1))).start()
    await_first_point(archive)
    archiver.kill()
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    assert "Deleted" in lab.admin("tenant", "delete", tenant.name, "--yes")


def test_a_deletion_does_not_take_another_archives_word(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).start()
    await_first_point(archive)
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    Archive(lab, f"{labs.folder}/other").once()
    lab.admin("tenant", "delete", tenant.name, "--yes")
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


def test_a_deletion_lets_the_archiver_find_a_host_that_has_just_started(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).start()
    await_first_point(archive)
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    lab.kill(tenant.host)
    lab.start(tenant.host)
    lab.insist(tenant, "PING")
    lab.admin("tenant", "delete", tenant.name, "--yes")
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


def test_an_archiver_that_is_slow_to_find_a_restarted_host_is_waited_for(labs: Labs) -> None:
    archiver = (archive := Archive.beside(lab := labs.start(hosts=1))).start()
    await_first_point(archive)
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    archiver.send_signal(signal.SIGSTOP)
    try:
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes)
        lab.insist(tenant, "GET", "key")
        assert lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=4s").returncode == 1
    finally:
        archiver.send_signal(signal.SIGCONT)
    lab.admin("tenant", "delete", tenant.name, "--yes")
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


def test_a_tenant_whose_host_is_down_stays_until_its_last_writes_are_stored(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start("--copies=1", hosts=2))).start()
    await_first_point(archive)
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    lab.kill(tenant.host)
    assert "no host serves it" in lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=12s").stderr
    lab.start(tenant.host)
    lab.admin("tenant", "delete", tenant.name, "--yes")
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


@pytest.mark.parametrize("why", ["stored", "revoked"])
def test_one_that_can_give_the_archive_nothing_more_is_deleted_without_its_host(labs: Labs, why: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    lab.insist(tenant := lab.tenants[0], "SET", "key", "first")
    (archive := Archive.beside(lab)).start()
    await_first_point(archive)
    if why == "revoked":
        lab.insist(tenant, "SET", "key", "last")
    lab.kill(tenant.host)
    if why == "revoked":
        lab.admin("host", "revoke", tenant.host, "--yes")
    lab.admin("tenant", "delete", tenant.name, "--yes")
