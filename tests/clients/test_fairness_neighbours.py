"""Whatever one tenant or stranger sends, a quiet neighbour sees no error."""

import base64
import hashlib
import json
import os
import selectors
import socket
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest
from bucket import Bucket, answer
from disks import MIB, Disk
from fleet import Tenant
from lab import Lab, Labs, via
from raw import Resp, Word, encode
from waiting import Probe, eventually

pytestmark = [pytest.mark.timeout(300), pytest.mark.flood]
QUIET, STRANGE = "127.0.0.3", "127.0.0.9"


def on_first_host(lab: Lab) -> list[Tenant]:
    return [tenant for tenant in lab.tenants if tenant.host == "host-0"]


def mset(name: str, numbers: range) -> list[Word]:
    return ["MSET", *(word for number in numbers for word in (f"{name}{number:08}", "v"))]


def assert_served(lab: Lab, neighbour: Tenant) -> None:
    pool = [lab.connect(neighbour, source=QUIET) for _ in range(30)]
    assert pool[0]("SET", "key", bytes(MIB)) == "OK"


def prepare_flood(lab: Lab, seconds: int) -> Callable[[], None]:
    """Returns what starts it."""
    command = [
        sys.executable,
        str(Path(__file__).with_name("flood.py")),
        str(lab.address("host-0")[1]),
        str(seconds),
    ]
    floods = [lab.spawn(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) for _ in range(2)]
    for flood in floods:
        assert flood.stdout and flood.stdout.readline()

    def start() -> None:
        for flood in floods:
            assert flood.stdin and flood.stdin.write(b"\n")

    return start


def limit_writes(lab: Lab, host: str, rate: int) -> None:
    """Puts the host in a control group of its own, which may write so many bytes a second to its disk."""
    root, device = Path("/sys/fs/cgroup"), lab.disk(host).stat().st_dev
    is_first_version = (root / "blkio").is_dir()
    group = (root / "blkio" if is_first_version else root) / f"keelbox-test-{lab.nodes[host]['pid']}"
    group.mkdir()
    lab.ending.callback(group.rmdir)
    lab.ending.callback(lab.kill, host)
    file, limit = (
        ("blkio.throttle.write_bps_device", rate) if is_first_version else ("io.max", f"wbps={rate}")
    )
    (group / file).write_text(f"{os.major(device)}:{os.minor(device)} {limit}")
    (group / "cgroup.procs").write_text(str(lab.nodes[host]["pid"]))


@pytest.mark.bug("B65")
@pytest.mark.root
def test_one_tenants_upload_does_not_make_equal_disks_pass_for_slow(labs: Labs) -> None:
    lab = labs.start(tenants=9, rtt="30ms", disks={f"host-{n}": Disk("ext4", 1500) for n in range(3)})
    for host in lab.hosts:
        limit_writes(lab, host, 125 * MIB)
    busy, body = Bucket(lab, lab.tenants[0]), os.urandom(8 * MIB)

    def generations() -> list[int]:
        return [tenant["generation"] for tenant in lab.status()["tenants"]]

    def keep(upload: Callable[[], object]) -> None:
        lab.ending.callback(Probe(lambda: str(upload()), pause=0).stop)

    for tenant in lab.tenants[3:6]:
        keep(partial(Bucket(lab, tenant).put_slowly, "photo", 2 * MIB, MIB))
    time.sleep(5)
    before = generations()
    for part in range(10):
        keep(partial(busy.put, f"part-{part}", body))
    time.sleep(33)
    assert generations() == before


@pytest.mark.bug("B88")
def test_a_flood_does_not_starve_another_sources_old_connection(labs: Labs) -> None:
    lab = labs.start(tenants=6, rtt="30ms")
    bucket = Bucket(lab, on_first_host(lab)[0], source=QUIET, timeout=15)
    bucket.insist("key", b"v")
    link, start_flood = bucket.dial(), prepare_flood(lab, 25)

    def get(request: bytes) -> int:
        link.sendall(request)
        return answer(link).status

    assert {get(bucket.head("GET", "key")) for _ in range(20)} == {200}
    # A refusal makes it a stranger again.
    assert get(bucket.head("GET", "key").replace(b"/key", b"/other")) == 403
    start_flood()
    time.sleep(3)
    assert get(bucket.head("GET", "key")) == 200


@pytest.mark.bug("B88")
def test_a_stranger_who_knows_a_name_cannot_hold_that_tenants_lock(labs: Labs) -> None:
    lab = labs.start(tenants=6, rtt="30ms")
    tenant = on_first_host(lab)[0]
    client = lab.connect(tenant)
    for first in range(0, 1_000_000, 50_000):
        assert client(*mset("user:", range(first, first + 50_000))) == "OK"
    lab.probe(tenant, "KEYS", "*99999?", pause=0, timeout=30, source=QUIET)
    loads = lab.probe(tenant, *mset("item:", range(5000)), pause=0.2, timeout=30, source=QUIET)
    time.sleep(4)
    assert not loads.seen().errors
    # It needs a wrong login to be handed the lock just as the flood begins.
    for _ in range(6):
        strangers = [Resp(lab.dial(lab.address("host-0"), source=STRANGE)) for _ in range(100)]
        for stranger in strangers * 20:
            stranger("PING")
        start_flood = prepare_flood(lab, 20)
        for number, stranger in enumerate(strangers):
            stranger.send(encode("AUTH", tenant.name, "wrong"))
            time.sleep(0.005)
            if number == 20:
                start_flood()
        time.sleep(22)
        assert not loads.seen().errors
        for stranger in strangers:
            stranger.close()


@pytest.mark.bug("B202")
@pytest.mark.parametrize("source", [QUIET, STRANGE])
def test_only_a_client_at_a_floods_own_address_waits_for_its_handshakes(labs: Labs, source: str) -> None:
    lab, output = labs.start(hosts=1), ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        lab.tls.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1").do_handshake()
    hello, waiting = output.read(), labs.enter_context(selectors.DefaultSelector())
    with lab.paused("host-0"):
        for address in [*[STRANGE] * 1999, source]:
            last = labs.enter_context(socket.create_connection(lab.address("host-0"), 10, (address, 0)))
            last.sendall(hello)
            waiting.register(last, selectors.EVENT_READ)
    answered: list[object] = []
    while last not in answered:
        for key, _ in waiting.select():
            answered.append(waiting.unregister(key.fileobj).fileobj)
    assert last.recv(1) == b"\x16", "it gets a handshake, and is not closed"
    assert answered.index(last) < 1000 or source == STRANGE


@pytest.mark.bug("B89")
def test_unread_replies_do_not_lock_a_neighbour_out(labs: Labs) -> None:
    lab = labs.start(tenants=6, rtt="30ms")
    greedy, neighbour = on_first_host(lab)
    lab.insist(greedy, "SET", "v", b"x" * 3000)
    with ThreadPoolExecutor(40) as pool:
        clients = list(
            pool.map(lambda _: lab.connect(greedy, source=STRANGE, receive_buffer=4096), range(4000))
        )
    for client in clients:
        lab.ending.callback(client.close)
        client.send(encode("GET", "v") * 150)
    time.sleep(8)
    assert_served(lab, neighbour)


@pytest.mark.bug("B89")
def test_unread_answers_to_batch_deletes_do_not_lock_a_neighbour_out(labs: Labs) -> None:
    lab = labs.start(tenants=6, rtt="30ms")
    greedy, neighbour = on_first_host(lab)
    # The answer echoes the key, with six bytes for each quotation mark.
    body = b"<Delete><Object><Key>" + b'"' * 8_200_000 + b"</Key></Object></Delete>"
    bucket = Bucket(lab, greedy, receive_buffer=4096)
    digest = {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    links = [bucket.begin("POST", "?delete=", len(body), digest) for _ in range(7)]
    for piece in body[:-1], body[-1:]:
        for link in links:
            link.sendall(piece)
    time.sleep(10)
    assert_served(lab, neighbour)


def leave_replies_unread(lab: Lab, tenant: Tenant, first: bytes = b"") -> None:
    lab.insist(tenant, "SET", "large", bytes(MIB))
    with ThreadPoolExecutor(20) as pool:
        for idle in list(pool.map(lambda _: lab.connect(tenant, source=STRANGE), range(2000))):
            lab.ending.callback(idle.close)
    for client in [lab.connect(tenant, receive_buffer=4096) for _ in range(60)]:
        lab.ending.callback(client.close)
        client.send(first + encode("GET", "large") * 20)


def write_and_leave_replies_unread(lab: Lab, tenant: Tenant) -> None:
    leave_replies_unread(lab, tenant, encode("INCR", "n"))


def leave_requests_unfinished(lab: Lab, tenant: Tenant) -> None:
    for client in [lab.connect(tenant) for _ in range(100)]:
        lab.ending.callback(client.close)
        client.send(encode("MSET", "a", bytes(MIB), "b", bytes(MIB))[:-1000])


def leave_transactions_open(lab: Lab, tenant: Tenant) -> None:
    for client in [lab.connect(tenant) for _ in range(200)]:
        lab.ending.callback(client.close)
        client.many([("MULTI",), ("SET", "a", bytes(MIB))])


def stay_idle(lab: Lab, tenant: Tenant) -> None:
    def connect(_: int) -> None:
        with suppress(OSError):
            lab.ending.callback(lab.connect(tenant, source=STRANGE).close)

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(connect, range(3900)))


def upload_slowly(lab: Lab, tenant: Tenant, uploads: int = 800) -> None:
    bucket = Bucket(lab, tenant)
    links: list[ssl.SSLSocket] = []

    def trickle() -> None:
        for link in list(links):
            with suppress(OSError):
                link.sendall(bytes(1024))

    for number in range(uploads):
        links.append(lab.ending.enter_context(bucket.begin("PUT", f"upload{number}", 4 * MIB)))
        links[-1].sendall(bytes(1024))
    lab.ending.callback(Probe(trickle, pause=0.25).stop)


@pytest.mark.parametrize(
    ("hoard", "tenants"),
    [
        pytest.param(leave_replies_unread, 1, marks=pytest.mark.bug("B89")),
        pytest.param(leave_requests_unfinished, 2, marks=pytest.mark.bug("B89")),
        pytest.param(leave_transactions_open, 2, marks=pytest.mark.bug("B89")),
        pytest.param(write_and_leave_replies_unread, 1, marks=pytest.mark.bug("B89")),
        pytest.param(stay_idle, 2, marks=pytest.mark.bug("B89")),
        pytest.param(upload_slowly, 1, marks=pytest.mark.bug("B92")),
    ],
)
def test_slow_clients_of_larger_tenants_make_room_for_a_neighbours_large_requests(
    labs: Labs, hoard: Callable[[Lab, Tenant], None], tenants: int
) -> None:
    lab = labs.start(hosts=1, tenants=3)
    neighbour, *greedy = lab.tenants
    values = [os.urandom(MIB) for _ in range(8)]
    write = ["MSET", *(word for pair in enumerate(values) for word in pair)]
    client = lab.connect(neighbour, source=QUIET)
    lab.insist(neighbour, *write)
    for tenant in greedy[:tenants]:
        hoard(lab, tenant)
    eventually("a share is full", lambda: lab.metric("host-0", "keelbox_shares_bytes") > 180 * MIB)
    # A client is slow after a second.
    time.sleep(2)
    assert (client(*write), client("MGET", *range(8))) == ("OK", values)


@pytest.mark.bug("B92")
def test_slow_uploads_of_many_middling_tenants_make_room_for_a_neighbours_large_requests(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=9)
    neighbour, *others = lab.tenants
    write = ["MSET", *(word for number in range(8) for word in (number, bytes(MIB)))]
    client = lab.connect(neighbour, source=QUIET)
    lab.insist(neighbour, *write)
    for tenant in others:
        upload_slowly(lab, tenant, 120)
    eventually("the pool fills", lambda: lab.metric("host-0", "keelbox_shares_bytes") > 180 * MIB)
    # A client is slow after a second.
    time.sleep(2)
    assert (client(*write), len(client("MGET", *range(8)))) == ("OK", 8)


@pytest.mark.bug("B89")
@pytest.mark.parametrize("is_relayed", [False, True])
def test_what_is_shed_has_no_effect_and_its_connection_goes_on(labs: Labs, is_relayed: bool) -> None:
    lab = labs.start(tenants=9)
    neighbour, greedy, other = on_first_host(lab)
    entrance = via(greedy, "host-1") if is_relayed else greedy
    writing, queueing, watching = (lab.connect(entrance) for _ in range(3))
    request = encode("MSET", "written", bytes(MIB), "too", bytes(MIB))
    writing.send(request[:-1000])
    assert queueing.many([("MULTI",), ("SET", "queued", bytes(MIB))]) == ["OK", "QUEUED"]
    assert watching("WATCH", *(f"{number:0100}" for number in range(500))) == "OK"
    # They are the slowest, and so the first to go.
    time.sleep(2)
    for tenant in greedy, other:
        leave_transactions_open(lab, tenant)
    lab.insist(neighbour, "MSET", *(word for number in range(8) for word in (number, bytes(MIB))))
    assert queueing.many([("SET", "queued", 1), ("EXEC",)])[1].startswith("EXECABORT")
    assert watching.many([("MULTI",), ("SET", "watched", 1), ("EXEC",)]) == ["OK", "QUEUED", None]
    writing.send(request[-1000:])
    # A relay may have kept the request until it was whole.
    is_written = writing.value() == "OK"
    assert is_relayed or not is_written
    assert writing("EXISTS", "written", "queued", "watched") == is_written


@pytest.mark.bug("B200")
@pytest.mark.parametrize("pages", [(40,), (60, 60)], ids=["one reply", "the largest tenant"])
def test_neighbours_that_fill_the_pool_close_no_pipeline_with_a_write(
    labs: Labs, pages: tuple[int, ...]
) -> None:
    lab = labs.start(hosts=1, tenants=70)
    tenant, *others = lab.tenants
    for each in lab.tenants:
        lab.insist(each, "SET", "page", bytes(MIB))
    clients = [lab.connect(tenant, receive_buffer=65536) for _ in pages]
    for client, count in zip(clients, pages, strict=True):
        client.send(encode("INCR", "n") + encode("MGET", *["page"] * count))
    eventually("it holds them", lambda: lab.metric("host-0", "keelbox_shares_bytes") > sum(pages) * MIB)
    for other in others[:10] * 12 + others[10:] * 2:
        # The last may find no room to log in.
        with suppress(OSError):
            lab.ending.callback((slow := lab.connect(other, receive_buffer=4096)).close)
            slow.send(encode("MGET", "page", "page"))
    eventually("the pool is full", lambda: lab.metric("host-0", "keelbox_shares_bytes") > 290 * MIB)
    time.sleep(2)
    lab.ask(others[-1], "MGET", *["page"] * 8)
    for client, count in zip(clients, pages, strict=True):
        assert client.value() in (1, 2) and client.value() == [bytes(MIB)] * count


@pytest.mark.bug("B200")
def test_neighbours_that_fill_a_relays_pool_close_no_pipeline_with_a_write(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2, tenants=120)
    lab.stop("host-1")
    lab.start("host-1", flags=["--memory=640MiB"])
    tenant, *others = (via(it, "host-1") for it in on_first_host(lab))
    for each in tenant, *others:
        lab.insist(each, "SET", "page", bytes(MIB))
    pipeline = encode("INCR", "n") + encode("MGET", *["page"] * 3)
    clients = [lab.connect(tenant, receive_buffer=4096) for _ in range(8)]
    crowd = [lab.connect(other, receive_buffer=4096) for other in others * 12]
    for slow in crowd:
        lab.ending.callback(slow.close)
        slow.send(encode("GET", "page") * 3)
    time.sleep(3)
    for client in clients:
        client.send(pipeline)
    time.sleep(2)
    for client in clients:
        # Any reply will do, but no close.
        assert len([client.value(), client.value()]) == 2


@pytest.mark.bug("B200")
def test_a_tenants_own_full_sockets_close_no_pipeline_with_a_write(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    lab.stop("host-0")
    lab.start("host-0", flags=["--memory=640MiB"])
    [tenant] = lab.tenants
    lab.insist(tenant, "SET", "v", bytes(3000))
    clients = [labs.enter_context(closing(lab.connect(tenant, receive_buffer=4096))) for _ in range(1200)]
    for client in clients:
        client.send(encode("INCR", "n") + encode("GET", "v") * 150)
    time.sleep(5)
    # They read in turns, since one that reads nothing for a minute is rightly closed.
    for _ in range(151):
        # Any reply will do, but no close.
        assert len([client.value() for client in clients]) == 1200


@pytest.mark.bug("B90")
@pytest.mark.parametrize("stay", [False, True], ids=["deleted", "idle"])
def test_the_cursors_of_many_tenants_do_not_fill_the_pool(labs: Labs, stay: bool) -> None:
    lab = labs.start(tenants=3, rtt="30ms")

    def visit(number: int) -> None:
        made = json.loads(lab.admin("tenant", "create", f"visitor-{number}", "--host=host-0", "--json"))
        with closing(lab.connect(Tenant(made["name"], made["secret"], "host-0"))) as client:
            assert client("MSET", "a" * 1000, 1, "b" * 1000, 2) == "OK"
            client.many([("SCAN", 0, "COUNT", 1, "TYPE", "hash")] * 4096)
        if not stay:
            lab.admin("tenant", "delete", made["name"], "--yes")

    with ThreadPoolExecutor(5) as pool:
        list(pool.map(visit, range(90)))
    time.sleep(0 if stay else 15)
    assert_served(lab, lab.tenants[0])


@pytest.mark.bug("B91")
def test_other_tenants_long_work_fails_no_write_of_a_neighbour(labs: Labs) -> None:
    lab = labs.start(tenants=12, rtt="30ms")
    neighbour, *greedy = on_first_host(lab)
    for tenant in greedy:
        for first in range(0, 4000, 500):
            lab.insist(tenant, *mset("a" * 1010, range(first, first + 500)))
    large = lab.probe(neighbour, *mset("user:", range(3000)), pause=0.5, timeout=60)
    small = lab.probe(neighbour, "INCR", "n")
    for tenant in greedy:
        lab.probe(tenant, "KEYS", b"*[" + b"b" * 2040 + b"]x", pause=0, timeout=120)
    time.sleep(30)
    assert not large.seen().errors + small.seen().errors
