"""One tenant's clients, whatever they do, use up only that tenant's share of a host."""

import contextlib
import os
import resource
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from fleet import Fleet, Tenant, running
from programs import Runner, eventually, shell
from raw import Raw, encode
from s3 import Store

pytestmark = pytest.mark.flood

MIB = 1 << 20
UNAUTHENTICATED_CONNECTIONS = 4096


def resident_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") // MIB


def test_clients_that_never_read_hold_bounded_memory(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "1", "--tenants", "2") as fleet:
        greedy, neighbour = fleet.tenants
        fleet.redis(greedy).set("big", os.urandom(MIB))
        pid = fleet.hosts[greedy.host]["pid"]
        before = resident_mib(pid)
        clients = [Raw.logged_in(fleet, greedy) for _ in range(12)]
        # Each asks for terabytes, and sends until the server takes no more, or has taken 100 MB.
        flood = encode("GET", "big") * 50_000
        for client in clients:
            client.socket.settimeout(0.3)
            with contextlib.suppress(TimeoutError):
                for _ in range(100):
                    client.send(flood)
        assert resident_mib(pid) - before < 500
        value = os.urandom(MIB)
        assert fleet.redis(neighbour).set("a", value)
        assert fleet.redis(neighbour).get("a") == value
        assert fleet.redis(greedy).set("small", 1)


def test_large_replies_asked_for_at_the_same_moment_share_one_budget(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "1", "--tenants", "2") as fleet:
        greedy, neighbour = fleet.tenants
        keys = [f"big{number}" for number in range(30)]
        fleet.redis(greedy).mset({key: os.urandom(MIB) for key in keys})
        clients = [Raw.logged_in(fleet, greedy) for _ in range(60)]
        for client in clients:
            client.send(encode("MGET", *keys))
        # Each takes the first byte of its reply, and leaves the rest with the server.
        kinds = [client.read(1) for client in clients]
        assert 0 < kinds.count(b"*") <= 24
        assert clients[kinds.index(b"-")].reply().startswith(b"TRYAGAIN ")
        assert fleet.redis(neighbour).set("a", os.urandom(MIB))


def test_a_flood_of_writes_fails_none_of_a_neighbours(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "2", "--tenants", "4") as fleet:
        greedy, neighbour = [tenant for tenant in fleet.tenants if tenant.host == "host-0"]
        pid, done = fleet.hosts[greedy.host]["pid"], threading.Event()
        before, most = resident_mib(pid), 0
        answers: set[bytes] = set()

        def flood() -> None:
            client, value = Raw.logged_in(fleet, greedy), os.urandom(MIB // 4)
            while not done.is_set():
                replies = client.pipeline(*[("SET", number, value) for number in range(16)])
                answers.update(reply.split()[0] for reply in replies)

        floods = [threading.Thread(target=flood) for _ in range(16)]
        for thread in floods:
            thread.start()
        try:
            client = Raw.logged_in(fleet, neighbour)
            count = 0
            while count < 100 or not answers:
                count += 1
                assert client.call("INCR", "count") == b":%d\r\n" % count
                most = max(most, resident_mib(pid))
        finally:
            done.set()
            for thread in floods:
                thread.join()
        assert b"+OK" in answers and answers <= {b"+OK", b"-TRYAGAIN"}
        assert most - before < 1000


@pytest.mark.parametrize("relayed", [False, True])
def test_a_connection_that_no_tenant_answers_for_makes_room(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    store = Store(fleet, tenant, relayed)
    forger = Store(fleet, Tenant(tenant.name, "wrong", tenant.host), relayed)
    kept, lapsed = store.connect(), store.connect()
    for connection, signer, status in [(kept, store, 200), (lapsed, store, 200), (lapsed, forger, 403)]:
        connection.request("GET", "/", headers=signer.signed("GET", "/"))
        response = connection.getresponse()
        assert (response.status, bool(response.read())) == (status, True)
    with contextlib.ExitStack() as strangers:
        for _ in range(UNAUTHENTICATED_CONNECTIONS + 1):
            strangers.enter_context(socket.create_connection(("127.0.0.1", store.port)))
        assert lapsed.sock.recv(1) == b""
        kept.request("GET", "/", headers=store.signed("GET", "/"))
        assert kept.getresponse().status == 200


def test_a_transaction_cannot_count_keys_for_ever(fleet: Fleet, tenant: Tenant) -> None:
    client, pairs = Raw.logged_in(fleet, tenant), 80_000
    queued = b"".join(encode("SET", f"{number:06}", "") + encode("DBSIZE") for number in range(pairs))
    client.send(encode("MULTI") + queued + encode("EXEC"))
    replies = [client.reply() for _ in range(2 * pairs + 2)]
    assert replies[-1].startswith(b"-ERR the transaction is over its limit of work")
    assert client.call("DBSIZE") == b":0\r\n"


def test_a_volume_takes_its_largest_writes_beside_a_tenant_that_fills_its_share(tmp_path: Path) -> None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with running(tmp_path, "--hosts", "1", "--tenants", "2") as fleet, ThreadPoolExecutor(16) as pool:
        greedy, neighbour = fleet.tenants
        fleet.redis(greedy).set("big", os.urandom(MIB))
        clients = list(pool.map(lambda _: Raw.logged_in(fleet, greedy), range(2060)))
        for client in clients[:60]:
            client.send(encode("GET", "big") * 50)
        eventually(lambda: clients[-1].call("MGET", *["big"] * 8).startswith(b"-TRYAGAIN"))
        write = shell("dd if=/dev/urandom of=file bs=1000k count=20 conv=fsync status=none; wc -c <file")
        assert Runner(fleet, neighbour).output(write, "--volume=main") == "20480000\n"
        assert clients[-1].call("MGET", *["big"] * 8).startswith(b"-TRYAGAIN"), "it did not wait for room"


def test_strangers_from_one_address_close_no_login_from_another(fleet: Fleet, tenant: Tenant) -> None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    slow, address = Raw.stranger(fleet, tenant), ("127.0.0.1", fleet.port(tenant))
    with contextlib.ExitStack() as strangers:
        crowd = [
            strangers.enter_context(socket.create_connection(address, source_address=("127.0.0.2", 0)))
            for _ in range(UNAUTHENTICATED_CONNECTIONS)
        ]
        assert crowd[0].recv(1) == b""
        assert slow.call("AUTH", tenant.name, tenant.secret) == b"+OK\r\n"
