"""A deletion waits until every archive has the tenant's last writes."""

import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
import redis
from archives import Archive, registered
from lab import Labs
from proxy import Proxy
from test_api import checked, serve
from test_archive_outages import FullBucket
from waiting import eventually, within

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


@pytest.mark.parametrize("by_api", [False, pytest.param(True, marks=pytest.mark.bug("B1465"))])
def test_a_tenant_that_the_archiver_cannot_store_stays_unless_that_is_waived(
    labs: Labs, by_api: bool
) -> None:
    bucket = FullBucket(labs, lab := labs.start(hosts=1))
    (archive := bucket.client()).start()
    await_first_point(archive)
    bucket.is_full = True
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    ran = lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=3s")
    assert ran.returncode == 1 and "--skip-archive" in ran.stderr
    time.sleep(5)
    assert lab.insist(tenant, "SET", "key", "later") == "OK"
    if by_api:
        assert (
            checked(serve(lab), "DELETE", f"/v1/tenants/{tenant.name}", {"skip_archive": True}).status == 200
        )
    else:
        lab.admin("tenant", "delete", tenant.name, "--yes", "--skip-archive")


@pytest.mark.parametrize("way", ["url", "retire", "skip"])
def test_an_archive_with_no_archiver_stops_a_deletion_until_the_operator_chooses(
    labs: Labs, way: str
) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    lab.kill(*lab.nodes)
    lab.start(*lab.nodes)
    lab.insist(tenant, "GET", "key")
    ran = lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=2s")
    assert ran.returncode == 1, "it goes ahead"
    [known] = registered(lab)
    assert all(it in ran.stderr for it in [known, "--archive URL", "archive retire", "--skip-archive"])
    if way == "url":
        archive.delete(tenant.name)
        assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"
        return
    if way == "retire":
        lab.admin("archive", "retire", known)
    lab.admin("tenant", "delete", tenant.name, "--yes", *(["--skip-archive"] if way == "skip" else []))
    assert "lacks what it had" in archive.failure("tenant", "recover", tenant.name, "--as=back")
    assert lab.insist(archive.recover(tenant.name, "back", "--at=now"), "EXISTS", "key") == 0


def test_a_deletion_does_not_take_another_archives_word(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).start()
    await_first_point(archive)
    (other := Archive(lab, f"{labs.folder}/other")).once()
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    assert other.url in lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=3s").stderr
    other.delete(tenant.name)
    for number, source in enumerate([archive, other]):
        assert lab.insist(source.recover(tenant.name, f"back{number}"), "GET", "key") == b"last"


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
    assert (
        "no host serves it" in lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=12s").stderr
    )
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
        lab.admin("host", "revoke", tenant.host, "--yes", "--force")
    lab.admin("tenant", "delete", tenant.name, "--yes")


def test_a_deletion_does_not_go_by_a_point_that_the_archive_has_since_lost(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    shutil.copytree(archive.folder, earlier := labs.folder / "earlier")
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    archive.start()
    assert within(60, lambda: "has every write" in lab.admin("status"))
    [before] = registered(lab)
    archive.folder.rename(labs.folder / "later")
    earlier.rename(archive.folder)
    assert before in lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=4s").stderr
    eventually("it has a new id", lambda: len(registered(lab)) == 2)
    lab.admin("archive", "retire", before)
    lab.admin("tenant", "delete", tenant.name, "--yes")
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


class TwoLanes(Proxy):
    """The connections that are made once `later` is set obey that proxy's switches."""

    later: Proxy | None = None

    def _pump(self, source: socket.socket, sink: socket.socket, is_up: bool) -> None:
        Proxy._pump(self.later or self, source, sink, is_up)


@pytest.mark.bug("B1640")
def test_a_deletion_that_is_paused_past_its_hold_waits_for_the_later_writes(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    proxy = labs.enter_context(closing(TwoLanes(lab.address("host-0", "peers"))))
    lab.stop("host-0")
    lab.start("host-0", flags=[f"--advertise=127.0.0.1:{proxy.address[1]}"])
    lab.insist(tenant := lab.tenants[0], "SET", "key", "first")
    archiver, records = archive.start(), lab.redis(tenant, retry=None)
    await_first_point(archive)
    assert within(60, lambda: "has every write" in lab.admin("status"))
    archiver.send_signal(signal.SIGSTOP)
    proxy.later = later = lab.proxy(proxy.target)
    deletion = lab.spawn(
        lab.program, f"--config={lab.folder}", "tenant", "delete", tenant.name, "--yes", "--timeout=90s"
    )
    with pytest.raises(redis.ResponseError):
        while deletion.poll() is None:
            records.set("key", "held")
    # Each look is two questions, and the second is held back.
    for shut, opened in (
        (later.asking, later.replying),
        (later.replying, later.asking),
        (later.asking, later.replying),
    ):
        shut.clear()
        opened.set()
        time.sleep(0.4)
    deletion.send_signal(signal.SIGSTOP)
    archiver.send_signal(signal.SIGCONT)
    time.sleep(2)
    # The owner now says that the point is stored, and the command reads that late.
    later.asking.set()
    lab.insist(tenant, "SET", "key", "last")
    deletion.send_signal(signal.SIGCONT)
    assert deletion.wait(120) == 0
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"last"


@pytest.mark.bug("B1645")
@pytest.mark.parametrize("store", ["hangs", "fails"])
def test_a_deletion_waits_for_an_archiver_that_cannot_open_its_archive(labs: Labs, store: str) -> None:
    bucket = FullBucket(labs, lab := labs.start(hosts=1))
    (archive := bucket.client()).once()
    lab.insist(tenant := lab.tenants[0], "SET", "key", "last")
    if store == "hangs":
        silent = labs.enter_context(socket.create_server(("127.0.0.1", 0)))
        archive.variables["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{silent.getsockname()[1]}"
        archive.start()
        labs.enter_context(silent.accept()[0])
    else:
        bucket.is_full = True
        # As its unit would.
        assert [archive.start().wait(60) for _ in range(3)] == [1] * 3
    assert "--skip-archive" in lab.operate("tenant", "delete", tenant.name, "--yes", "--timeout=3s").stderr
