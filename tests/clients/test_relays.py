"""Connections that one host relays to another."""

import json
import resource
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from bucket import Bucket, answer
from fleet import Fleet, Tenant, running
from lab import Labs, via
from raw import Resp, encode
from redis_clients import count, counts_allowed, proxy_between
from waiting import eventually


def log_in(fleet: Fleet, tenant: Tenant, context: ssl.SSLContext) -> ssl.SSLSocket:
    plain = socket.create_connection(("127.0.0.1", fleet.port(tenant, relayed=True)), 60)
    connection = context.wrap_socket(plain, server_hostname="localhost")
    connection.sendall(f"AUTH {tenant.name} {tenant.secret}\r\n".encode())
    assert connection.recv(200) == b"+OK\r\n"
    return connection


def links_to(port: int) -> int:
    rows = [row.split() for row in Path("/proc/net/tcp").read_text().splitlines()]
    return sum(row[2].endswith(f":{port:04X}") and row[3] == "01" for row in rows)


@pytest.mark.flood
def test_idle_relayed_connections_take_few_links_and_leave_room_for_the_hosts_own(tmp_path: Path) -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    flags = ["--hosts", "2", "--tenants", "4", "--copies", "1"]
    with running(tmp_path, *flags) as fleet, ExitStack() as connections:
        context = ssl.create_default_context(cafile=fleet.ca)
        far = [tenant for tenant in fleet.tenants if tenant.host == "host-0"]
        near = next(tenant for tenant in fleet.tenants if tenant.host == "host-1")
        idle = [connections.enter_context(log_in(fleet, far[number % 2], context)) for number in range(2000)]
        assert links_to(fleet.port(far[0], "peers")) < 10
        assert fleet.redis(near).set("key", bytes(1 << 20))
        for connection in idle:
            connection.sendall(b"PING\r\n")
        assert all(connection.recv(200) == b"+PONG\r\n" for connection in idle)


@pytest.mark.bug("B280")
@pytest.mark.parametrize("is_relayed", [False, True])
def test_a_client_cannot_say_what_relays_say_and_is_billed_for_trying(labs: Labs, is_relayed: bool) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    client = lab.connect(via(tenant, lab.others(tenant)[0]) if is_relayed else tenant)
    spellings = [
        b"KEELBOX.REFUSE other late\r\n",
        b'"\\x4bEELBOX.REFUSE" other overloaded\r\n',
        encode("KEELBOX.REFUSE", "other", "overloaded"),
    ]
    for request in spellings:
        client.send(request * 1000)
        assert {client.value()[:19] for _ in range(1000)} == {"ERR unknown command"}
    assert client("SET", "k", "v") == "OK"

    def billed() -> int:
        return int(json.loads(lab.admin("usage", "--json"))["tenants"][0]["received_bytes"])

    eventually("all is billed", lambda: billed() >= 1000 * sum(map(len, spellings)), 10)


@pytest.mark.bug("B322")
def test_what_a_relay_drops_is_billed(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    client = lab.connect(via(lab.tenants[0], "host-1"))
    dropped = b"\r\n*0\r\n" * 50_000 + encode("SET", "k", "x" * 2_000_000)
    client.send(dropped)
    assert "over its limit" in client.value()

    def billed() -> int:
        return int(json.loads(lab.admin("usage", "--json"))["tenants"][0]["received_bytes"])

    eventually("all is billed", lambda: billed() >= len(dropped))


@pytest.mark.bug("B112")
def test_an_upload_is_not_stored_after_a_relay_that_alone_lost_the_link_has_failed_it(labs: Labs) -> None:
    """It waits at the owner for the ledger's time."""
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay] = lab.others(tenant)
    link = proxy_between(lab, relay, tenant.host)
    direct, relayed = Bucket(lab, tenant), Bucket(lab, via(tenant, relay))
    direct.insist("k", b"first")
    with closing(relayed.begin("PUT", "k", 4)) as upload:
        time.sleep(0.3)
        with lab.paused(*lab.replicas):
            time.sleep(1.2)
            upload.sendall(b"late")
            time.sleep(0.2)
            link.lose_clients()
            assert answer(upload).status == 503
    time.sleep(1)
    eventually("it can be read", lambda: direct.call("GET", "k").status == 200)
    assert direct.call("GET", "k").body == b"first"


@pytest.mark.bug("B200")
def test_an_owners_last_replies_do_not_overflow_its_relay(labs: Labs) -> None:
    lab = labs.start()
    [tenant], page = lab.tenants, bytes(1 << 20)
    relay = lab.others(tenant)[0]
    lab.stop(relay)
    lab.start(relay, flags=["--memory=640MiB"])
    lab.settle()
    assert lab.insist(via(tenant, relay), "SET", "page", page) == "OK"
    clients = [lab.connect(via(tenant, relay), receive_buffer=65536) for _ in range(30)]
    for client in clients:
        client.send(encode("INCR", "n") + encode("MGET", *["page"] * 6))
    eventually("they have run", lambda: count(lab, tenant, "n") == len(clients))
    lab.signal(signal.SIGTERM, tenant.host)
    time.sleep(2)

    def hear(client: Resp) -> object:
        counted, pages = client.value(), client.value()
        assert pages == [page] * 6, pages[:99] if isinstance(pages, str) else "wrong bytes"
        return counted

    with ThreadPoolExecutor(len(clients)) as threads:
        counts = list(threads.map(hear, clients))
    assert list(counts_allowed(counts)) == [count(lab, via(tenant, relay), "n")]
