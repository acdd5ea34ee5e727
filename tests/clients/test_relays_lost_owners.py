"""A relayed connection outlasts its owner, every reply is true, and no abandoned write lands later."""

import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from bucket import Bucket, answer
from fleet import ROOT
from lab import Lab, Labs, via
from raw import Error, encode
from redis_clients import count, counts_allowed, errors_in, proxy_between, stock
from waiting import eventually

SO_MAX_PACING_RATE = 47


@pytest.mark.bug("B3")
@pytest.mark.parametrize("depth", [2000, 40_000])
def test_a_failover_answers_every_request_of_a_deep_pipeline(labs: Labs, depth: int) -> None:
    lab = labs.start(rtt="30ms")
    [tenant] = lab.tenants
    relayed = via(tenant, lab.others(tenant)[0])
    client = lab.connect(relayed)
    lab.settle()
    with lab.paused(*lab.replicas):
        client.send(encode("INCR", "n") * depth)
        time.sleep(0.3)
        lab.kill(tenant.host)
    replies = [client.value() for _ in range(depth)]
    assert replies[:2000] == list(range(1, 2001))
    assert count(lab, relayed, "n") in counts_allowed(replies)
    assert eventually("the connection works", lambda: client("SET", "k", 1) == "OK")


@pytest.mark.bug("B3")
def test_a_failover_makes_redis_py_repeat_nothing(labs: Labs) -> None:
    lab = labs.start(rtt="400ms")
    [tenant] = lab.tenants
    relayed = via(tenant, lab.others(tenant)[0])
    link = lab.proxy(lab.address(relayed.host))
    pipeline = stock("redis-py", lab, tenant, link.address)
    lab.settle()
    with ThreadPoolExecutor(1) as threads:
        replies = threads.submit(pipeline, [("INCR", "n")] * 2000)
        time.sleep(0.35)
        lab.kill(tenant.host)
        assert count(lab, relayed, "n") in counts_allowed(replies.result())
    assert link.connections == 1


@pytest.mark.bug("B113", "B114")
def test_only_exec_says_that_a_transaction_is_in_doubt(labs: Labs) -> None:
    """node-redis reports a transaction's first error, and go-redis reads no further after one to MULTI."""
    lab = labs.start()
    [tenant] = lab.tenants
    client = lab.connect(via(tenant, lab.others(tenant)[0]))
    lab.settle()
    with lab.paused(tenant.host, *lab.replicas):
        *queued, verdict = client.many([("MULTI",), ("GET", "n"), ("INCR", "n"), ("EXEC",)])
        assert (queued, verdict.split()[0]) == (["OK", "QUEUED", "QUEUED"], "UNKNOWN")
        assert client("ECHO", "next") == b"next"


def overwrite_after_finding_nothing(lab: Lab, host: str, keys: list[str]) -> None:
    tenant = via(lab.tenants[0], host)
    assert lab.insist(tenant, "MGET", *keys) == [None] * len(keys)
    for key in keys:
        assert lab.insist(tenant, "SET", key, "new") == "OK"


@pytest.mark.bug("B4")
@pytest.mark.parametrize("is_owner", [False, True])
def test_a_host_that_wakes_runs_no_write_that_has_waited_for_it(labs: Labs, is_owner: bool) -> None:
    lab = labs.start()
    [tenant], keys = lab.tenants, [f"k{number}" for number in range(10)]
    relay, third = lab.others(tenant)
    host = tenant.host if is_owner else relay
    *leaving, patient, reader, idle = (lab.connect(via(tenant, host)) for _ in range(len(keys) + 2))
    lab.settle()
    with lab.paused(host):
        eventually("it has stopped", lambda: lab.process_status(host)["State"].startswith("T"))
        for client, key in zip([*leaving, patient], keys, strict=True):
            client.send(encode("SET", key, "old"))
        reader.send(encode("GET", keys[0]))
        time.sleep(5)
        for client in leaving:
            client.close()
        overwrite_after_finding_nothing(lab, third, keys)
    assert str(patient.value()).startswith("TRYAGAIN")
    assert reader.value() == b"new"
    time.sleep(2)
    assert lab.insist(via(tenant, third), "MGET", *keys) == [b"new"] * len(keys)
    assert idle("SET", "later", 1) == "OK"


@pytest.mark.bug("B4")
def test_only_a_condition_stops_a_write_that_has_waited_for_a_host_frozen_with_its_clock(labs: Labs) -> None:
    library, offset = labs.folder / "frozen.so", labs.folder / "offset"
    source = (ROOT / "checks/hostile/src/host/clock.c").read_bytes().replace(b"REALTIME", b"MONOTONIC")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"], input=source, check=True)
    offset.write_bytes(bytes(8))
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay] = lab.others(tenant)
    lab.stop(relay)
    lab.start(relay, env={"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(offset)})
    eventually("it relays", lambda: lab.ask(via(tenant, relay), "PING") == "PONG")
    client = lab.connect(via(tenant, relay))
    with lab.paused(relay), offset.open("r+b") as file:
        began = time.monotonic()
        client.send(encode("SET", "plain", "old") + encode("SET", "guarded", "old", "NX"))
        time.sleep(5)
        overwrite_after_finding_nothing(lab, tenant.host, ["plain", "guarded"])
        file.write(int(began - time.monotonic()).to_bytes(8, sys.byteorder, signed=True))
    plain, guarded = client.value(), client.value()
    assert guarded != "OK"
    assert lab.insist(tenant, "MGET", "plain", "guarded") == [b"old" if plain == "OK" else b"new", b"new"]


def hold_up(lab: Lab, host: str) -> None:
    lab.pause(host)
    eventually("it has stopped", lambda: lab.process_status(host)["State"].startswith("T"))


@pytest.mark.bug("B157")
@pytest.mark.parametrize("is_owner", [False, True])
def test_a_host_that_wakes_runs_no_write_that_came_with_a_handshake(labs: Labs, is_owner: bool) -> None:
    lab = labs.start()
    [tenant], keys = lab.tenants, [f"k{number}" for number in range(16)]
    relay, third = lab.others(tenant)
    host, ends = tenant.host if is_owner else relay, []
    lab.settle()
    for key in keys:
        link = labs.enter_context(closing(socket.create_connection(lab.address(host), 30)))
        heard, said = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = lab.tls.wrap_bio(heard, said, server_hostname="127.0.0.1")
        while not tls.version():
            with suppress(ssl.SSLWantReadError):
                link.sendall(said.read())
                tls.do_handshake()
            if not tls.version() and not said.pending:
                heard.write(link.recv(1 << 16))
        tls.write(encode("AUTH", tenant.name, tenant.secret) + encode("SET", key, "old") + encode("QUIT"))
        ends.append((link, said.read()))
    hold_up(lab, host)
    for link, end in ends:
        link.sendall(end)
    time.sleep(5)
    overwrite_after_finding_nothing(lab, third, keys)
    lab.resume(host)
    for link, _ in ends:
        with suppress(ConnectionError):
            while link.recv(1 << 16):
                pass
    assert lab.insist(via(tenant, third), "MGET", *keys) == [b"new"] * len(keys)


@pytest.mark.bug("B159")
@pytest.mark.parametrize("is_owner", [False, True])
def test_a_host_that_wakes_runs_none_of_a_pipeline_that_it_has_backed_up(labs: Labs, is_owner: bool) -> None:
    lab = labs.start()
    [tenant], keys = lab.tenants, [f"k{number}" for number in range(100)]
    relay, third = lab.others(tenant)
    host = tenant.host if is_owner else relay
    client = lab.connect(via(tenant, host))
    client.socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 2_000_000)
    lab.settle()
    hold_up(lab, host)
    with ThreadPoolExecutor(1) as threads:
        replies = threads.submit(client.many, [("SET", key, "x" * 20_000) for key in keys])
        time.sleep(5)
        assert lab.insist(via(tenant, third), "MSET", *[it for key in keys for it in (key, "new")]) == "OK"
        lab.resume(host)
    assert all(isinstance(reply, Error) for reply in replies.result())
    assert lab.insist(via(tenant, third), "MGET", *keys) == [b"new"] * len(keys)
    eventually("it is believed again", lambda: client("SET", "later", 1) == "OK")


@pytest.mark.bug("B112")
def test_a_write_that_a_relay_has_given_up_is_not_run_when_it_arrives(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay] = lab.others(tenant)
    link = proxy_between(lab, relay, tenant.host)
    client = lab.connect(via(tenant, relay))
    link.flowing.clear()
    assert client("SET", "k", "old").startswith("UNKNOWN")
    overwrite_after_finding_nothing(lab, tenant.host, ["k"])
    link.flowing.set()
    time.sleep(2)
    assert lab.insist(tenant, "GET", "k") == b"new"
    assert eventually("the connection works", lambda: client("GET", "k") == b"new")


@pytest.mark.parametrize(
    "cut_after",
    [
        pytest.param(1.4, marks=pytest.mark.bug("B112")),
        pytest.param(4.0, marks=pytest.mark.bug("B112")),
    ],
)
def test_a_write_that_a_relay_has_given_up_is_not_run_after_a_wait_at_the_owner(
    labs: Labs, cut_after: float
) -> None:
    """It comes 1.2 s late, and then waits for the ledger's time. A cut hides the relay's reset."""
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay] = lab.others(tenant)
    link = proxy_between(lab, relay, tenant.host)
    client = lab.connect(via(tenant, relay))
    assert lab.insist(tenant, "SET", "k", "first", "EX", 1000) == "OK"
    lab.insist(tenant, "TTL", "k")
    link.flowing.clear()
    client.send(encode("EXPIRE", "k", 5000, "GT"))
    time.sleep(0.8)
    with lab.paused(*lab.replicas):
        time.sleep(0.4)
        link.flowing.set()
        time.sleep(cut_after - 1.2)
        link.flowing.clear()
        assert isinstance(client.value(), Error)
    time.sleep(1)
    assert 0 < lab.insist(tenant, "TTL", "k") <= 1000


@pytest.mark.bug("B112")
def test_an_upload_that_a_relay_has_given_up_is_not_stored_after_a_wait_at_the_owner(labs: Labs) -> None:
    """It waits for the ledger's time."""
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
            link.flowing.clear()
            time.sleep(2.6)
            assert answer(upload).status == 503
    time.sleep(1)
    eventually("it can be read", lambda: direct.call("GET", "k").status == 200)
    assert direct.call("GET", "k").body == b"first"


@pytest.mark.bug("B7")
@pytest.mark.needs("node")
@pytest.mark.parametrize("fault", ["a killed owner", "its own host's restart"])
def test_ioredis_never_runs_a_transaction_without_its_watch(labs: Labs, fault: str) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    link = lab.proxy(lab.address(relay))
    pipeline = stock("ioredis", lab, tenant, link.address)
    assert errors_in(pipeline([("SET", "balance", "100"), ("WATCH", "balance")])) == set()
    lab.settle()
    if fault == "a killed owner":
        lab.kill(tenant.host)
    else:
        link.target = lab.address(third)
        lab.stop(relay)
        eventually("it connects again", lambda: link.connections > 1)
    assert lab.insist(via(tenant, third), "SET", "balance", 150) == "OK"
    [reply] = pipeline([("SET", "balance", "101")], is_transaction=True)
    assert reply is None or isinstance(reply, Error)
    assert count(lab, via(tenant, third), "balance") == 150


@pytest.mark.bug("B8")
@pytest.mark.parametrize("is_relayed", [False, True])
def test_a_watch_that_is_too_large_fails_its_transaction_at_any_owner(labs: Labs, is_relayed: bool) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    watches = [["k" * 1025], ["k" * (2 << 20)], ["k"] * 200_000]
    for target in None, third:
        clients = [lab.connect(via(tenant, relay) if is_relayed else tenant) for _ in watches]
        for client, keys in zip(clients, watches, strict=True):
            assert client("WATCH", "balance", *keys).startswith("ERR")
        if target:
            lab.move(tenant, target)
        for client in clients:
            verdict = client.many([("MULTI",), ("SET", "balance", 1), ("EXEC",)])[2]
            assert str(verdict).startswith("EXECABORT")
    assert lab.insist(tenant, "GET", "balance") is None
