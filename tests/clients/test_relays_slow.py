"""Slow links, late replies, full sockets and a fleet's stop make no relayed client repeat or lose a write."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from bucket import Bucket
from lab import Labs, via
from raw import Error, encode
from redis_clients import count, counts_allowed, errors_in, node, proxy_between, stock
from waiting import Probe, eventually

MIB = 1 << 20


@pytest.mark.bug("B1")
def test_a_pipeline_of_large_reads_and_then_writes_is_served_whole(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    assert lab.insist(tenant, "SET", "page", "x" * MIB) == "OK"
    pipeline = stock("redis-py", lab, tenant, lab.address(lab.others(tenant)[0]))
    replies = pipeline([("INCR", "n"), *[("GET", "page")] * 300, *[("SET", "w", "y" * MIB)] * 30])
    assert (errors_in(replies), count(lab, tenant, "n")) == (set(), 1)


@pytest.mark.bug("B1")
@pytest.mark.parametrize("what", ["request", "reply"])
def test_a_long_message_may_take_its_time_between_hosts(labs: Labs, what: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay] = lab.others(tenant)
    trunk, link = proxy_between(lab, relay, tenant.host), lab.proxy(lab.address(relay), up=6_000_000)
    trunk.up = trunk.down = 6_000_000
    assert lab.insist(tenant, "SET", "page", "x" * MIB) == "OK"
    long = ["MSET", *["page", "y" * MIB] * 40] if what == "request" else ["MGET", *["page"] * 40]
    replies = stock("redis-py", lab, tenant, link.address)([("INCR", "n"), long])
    assert (errors_in(replies), count(lab, tenant, "n"), link.connections) == (set(), 1, 1)


@pytest.mark.bug("B4")
@pytest.mark.parametrize("is_owner", [False, True])
def test_a_host_that_wakes_runs_no_write_that_waited_behind_unread_replies(
    labs: Labs, is_owner: bool
) -> None:
    lab = labs.start()
    [tenant], keys = lab.tenants, [f"k{number}" for number in range(400)]
    relay, third = lab.others(tenant)
    host, elsewhere = tenant.host if is_owner else relay, via(tenant, third)
    assert lab.insist(tenant, "SET", "page", "x" * 130_000) == "OK"
    client = lab.connect(via(tenant, host))
    lab.settle()
    client.send(b"".join(encode("GET", "page") + encode("SET", key, "old") for key in keys))
    eventually("it has begun", lambda: lab.ask(elsewhere, "GET", keys[0]) == b"old")
    time.sleep(0.5)
    with lab.paused(host):
        time.sleep(6)
        absent = [key for key, it in zip(keys, lab.insist(elsewhere, "MGET", *keys), strict=True) if not it]
        assert lab.insist(elsewhere, "MSET", *[word for key in absent for word in (key, "new")]) == "OK"
    for _ in range(2 * len(keys)):
        client.value()
    assert set(lab.insist(elsewhere, "MGET", *absent)) == {b"new"}


@pytest.mark.bug("B4")
def test_an_owner_runs_no_write_that_it_has_kept_through_its_relays_pause(labs: Labs) -> None:
    """The writes wait for room behind unread replies. The relay's word that it has taken some comes late."""
    lab = labs.start("--copies=1", hosts=2)
    [tenant], keys = lab.tenants, [f"k{number}" for number in range(400)]
    [relay] = lab.others(tenant)
    trunk = proxy_between(lab, relay, tenant.host)
    assert lab.insist(tenant, "SET", "page", "x" * 130_000) == "OK"
    client = lab.connect(via(tenant, relay))
    client.send(b"".join(encode("GET", "page") + encode("SET", key, "old") for key in keys))
    eventually("it has begun", lambda: lab.ask(tenant, "GET", keys[100]) == b"old")
    time.sleep(1)
    trunk.flowing.clear()
    with ThreadPoolExecutor(1) as threads:
        replies = threads.submit(lambda: [client.value() for _ in range(2 * len(keys))][1::2])
        time.sleep(0.5)
        with lab.paused(relay):
            time.sleep(6)
            absent = [key for key, it in zip(keys, lab.insist(tenant, "MGET", *keys), strict=True) if not it]
            assert lab.insist(tenant, "MSET", *[word for key in absent for word in (key, "new")]) == "OK"
            trunk.flowing.set()
            time.sleep(1)
    assert set(lab.insist(tenant, "MGET", *absent)) == {b"new"}
    assert all(isinstance(reply, Error) for reply in replies.result()[-len(absent) :])


@pytest.mark.bug("B2")
def test_a_stopping_host_does_not_keep_back_a_reply_that_is_late_already(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay = lab.others(tenant)[0]
    link = lab.proxy(lab.address(relay))
    pipeline = stock("redis-py", lab, tenant, link.address)
    lab.settle()
    link.target = lab.address(tenant.host)
    lab.pause(*lab.replicas)
    threading.Timer(3.6, lab.signal, [signal.SIGTERM, relay]).start()
    threading.Timer(3.8, lab.resume, lab.replicas).start()
    pipeline([("APPEND", "log", "x" * 5000)])
    assert link.connections == 1 and lab.insist(tenant, "STRLEN", "log") <= 5000


@pytest.mark.bug("B2")
def test_hosts_that_all_stop_together_send_their_last_replies(labs: Labs) -> None:
    lab = labs.start(rtt="20ms")
    [tenant] = lab.tenants

    def keep_counting(host: str) -> list[Any]:
        client, replies = lab.connect(via(tenant, host)), []
        with pytest.raises(OSError):
            while True:
                replies += client.many([("INCR", host)] * 50)
        return replies

    with ThreadPoolExecutor(len(lab.hosts)) as threads:
        told = {host: threads.submit(keep_counting, host) for host in lab.hosts}
        eventually("all count", lambda: all(count(lab, tenant, host) for host in lab.hosts))
        lab.stop(*lab.hosts)
    lab.start(*lab.hosts)
    for host, replies in told.items():
        assert count(lab, tenant, host) in counts_allowed(replies.result())


@pytest.mark.bug("B11")
def test_a_pipeline_that_ends_in_quit_follows_its_tenant_home(labs: Labs) -> None:
    lab = labs.start(rtt="100ms")
    [tenant] = lab.tenants
    relay = lab.others(tenant)[0]
    with ThreadPoolExecutor(8) as threads:
        clients = list(threads.map(lambda _: lab.connect(via(tenant, relay)), range(150)))
        moving = threads.submit(lab.move, tenant, relay)
        for client in clients:
            client.send(encode("INCR", "n") + encode("QUIT"))
            time.sleep(0.02)
        moving.result()
    assert {client.value() for client in clients} == set(range(1, 151))


@pytest.mark.bug("B7")
@pytest.mark.needs("node")
def test_ifeq_guards_ioredis_in_resp2_which_loses_its_watch_to_its_hosts_stop(labs: Labs) -> None:
    program = """
        const client = new (require("ioredis"))(process.argv[1], {protocol: 2}).on("error", () => {});
        client.watch("balance").then(() => console.log("ready"));
        process.stdin.once("data", () => client.multi()
            .set("balance", 101, "IFEQ", 100).incr("unguarded").exec().finally(process.exit));"""
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    link = lab.proxy(lab.address(relay))
    process = node(lab, tenant, link.address, "-e", program)
    link.target = lab.address(third)
    lab.stop(relay)
    eventually("it connects again", lambda: link.connections > 1)
    assert lab.insist(tenant, "SET", "balance", 150) == "OK"
    process.communicate("\n")
    assert (count(lab, tenant, "balance"), count(lab, tenant, "unguarded")) == (150, 1)


@pytest.mark.needs("node")
@pytest.mark.parametrize("is_owner", [False, True])
@pytest.mark.parametrize("has_sent_exec", [False, True])
@pytest.mark.bug("B7")
def test_ioredis_loses_no_update_to_its_hosts_death(labs: Labs, is_owner: bool, has_sent_exec: bool) -> None:
    """It forgets its `WATCH` once it has written `EXEC`, so from then on only `IFEQ` guards the write."""
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    host, elsewhere = tenant.host if is_owner else relay, via(tenant, third)
    link = lab.proxy(lab.address(host))
    pipeline, transaction = stock("ioredis", lab, tenant, link.address), [("SET", "balance", "101")]
    assert errors_in(pipeline([("WATCH", "other"), ("UNWATCH",), ("WATCH", "balance")])) == set()
    lab.settle()
    assert lab.insist(elsewhere, "SET", "balance", 150) == "OK"
    link.target = lab.address(third)
    if has_sent_exec:
        lab.pause(host)
        threading.Timer(0.5, lab.signal, [signal.SIGKILL, host]).start()
        assert pipeline([("SET", "balance", "101", "IFEQ", "100")], is_transaction=True) != ["OK"]
    else:
        lab.kill(host)
        eventually("it connects again", lambda: link.connections > 1)
        assert pipeline(transaction, is_transaction=True) != ["OK"]
    assert count(lab, elsewhere, "balance") == 150
    eventually("the next one runs", lambda: pipeline(transaction, is_transaction=True) == ["OK"])


@pytest.mark.bug("B1")
def test_a_long_request_that_must_start_again_between_hosts_does_not_block_its_client(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay] = lab.others(tenant)
    trunk, link = proxy_between(lab, relay, tenant.host), lab.proxy(lab.address(relay))
    trunk.up = 4_000_000
    pipeline = stock("redis-py", lab, tenant, link.address)
    breaking = threading.Timer(8, trunk.break_connections)
    breaking.start()
    pipeline([("INCR", "n"), ["MSET", *["page", "y" * MIB] * 55]])
    breaking.cancel()
    assert (count(lab, tenant, "n"), link.connections) == (1, 1)


@pytest.mark.bug("B140")
def test_an_owners_stop_gives_no_error_to_a_client_that_reads_slowly(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    assert lab.insist(tenant, "SET", "page", "x" * 100_000) == "OK"
    client = lab.connect(via(tenant, lab.others(tenant)[0]))
    lab.settle()
    client.send((encode("INCR", "n") + encode("GET", "page")) * 280)
    eventually("it has begun", lambda: count(lab, tenant, "n"))
    lab.stop(tenant.host)
    assert errors_in([client.value() for _ in range(560)]) == set()


@pytest.mark.bug("B2")
def test_a_slow_pipeline_is_applied_once_through_the_restart_of_a_whole_fleet(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    link = lab.proxy(lab.address(lab.others(tenant)[0]), up=2_000_000)
    pipeline = stock("redis-py", lab, tenant, link.address)
    with ThreadPoolExecutor() as pool:
        pool.submit(pipeline, [("INCR", "n"), *[("SET", "w", "y" * 100_000)] * 100])
        eventually("it has begun", lambda: count(lab, tenant, "n"))
        lab.stop(*lab.hosts)
        lab.start(*lab.hosts)
    assert count(lab, tenant, "n") == 1


@pytest.mark.bug("B2")
@pytest.mark.parametrize(("rate", "pause"), [(500_000, 0), (2_000_000, 2.5)], ids=["endless", "paused"])
def test_a_stop_closes_on_a_pipeline_that_it_cannot_outwait(labs: Labs, rate: int, pause: float) -> None:
    """One takes 20 s to arrive. The other has a gap between two requests."""
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    link = lab.proxy(lab.address(relay), up=rate)
    client = lab.connect(tenant, link.address)
    client.send(encode("INCR", "n"))
    eventually("it has begun", lambda: count(lab, via(tenant, third), "n"))
    lab.signal(signal.SIGTERM, relay)
    time.sleep(pause)
    with pytest.raises(OSError):
        client.send(encode("SET", "w", "y" * 100_000) * 100)
        for _ in range(101):
            client.value()
    lab.wait_for_end(relay)
    assert lab.insist(via(tenant, third), "MGET", "n", "w") in ([b"1", None], [b"1", b"y" * 100_000])


@pytest.mark.bug("B141")
@pytest.mark.needs("npm")
@pytest.mark.parametrize("command", ["get", "incr"])
def test_a_client_that_never_pauses_does_not_hold_up_the_stop_of_a_whole_fleet(
    labs: Labs, command: str
) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    code = """const client = new (require("ioredis"))(process.argv[1]).on("error", () => {});
        client.ping().then(() => {
            console.log("ready");
            setInterval(() => client.COMMAND("k").catch(() => {}), 20);
        });"""
    node(lab, tenant, lab.address(tenant.host), "-e", code.replace("COMMAND", command))
    lab.signal(signal.SIGTERM, *lab.hosts)
    eventually("the hosts end", lambda: not any(map(lab.is_running, lab.hosts)), 12)


@pytest.mark.bug("B141")
def test_a_writer_that_never_waits_holds_up_the_stop_of_a_whole_fleet_only_so_long(
    labs: Labs,
) -> None:
    """A host waits 15 s for it, and the host's unit allows 30."""
    lab = labs.start()
    [tenant] = lab.tenants
    client = lab.connect(tenant)
    lab.ending.callback(Probe(lambda: client.send(encode("INCR", "n")), pause=0.02).stop)
    eventually("it has begun", lambda: count(lab, tenant, "n"))
    lab.signal(signal.SIGTERM, *lab.hosts)
    eventually("the hosts end", lambda: not any(map(lab.is_running, lab.hosts)), 30)


@pytest.mark.bug("B1")
@pytest.mark.parametrize("reads", [[("GET", "page")] * 30, [("MGET", *["page"] * 30)]], ids=["GET", "MGET"])
def test_a_move_cuts_no_tunnel_whose_replies_wait_for_the_client(labs: Labs, reads: list[Any]) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    assert lab.insist(tenant, "SET", "page", "x" * MIB) == "OK"
    pipeline = stock("redis-py", lab, tenant, lab.proxy(lab.address(relay), up=2_000_000).address)
    threading.Timer(1.2, lab.move, [tenant, third]).start()
    replies = pipeline([("INCR", "n"), *reads, *[("SET", "w", "y" * MIB)] * 12])
    assert (errors_in(replies), count(lab, tenant, "n")) == (set(), 1)


@pytest.mark.bug("B1")
def test_a_move_cuts_no_pipeline_for_the_sake_of_a_slow_upload_beside_it(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    assert lab.insist(tenant, "SET", "page", "x" * MIB) == "OK"
    bucket = Bucket(lab, via(tenant, relay))
    pipeline = stock("redis-py", lab, tenant, lab.proxy(lab.address(relay), up=2_000_000).address)
    threading.Thread(target=bucket.put_slowly, args=("object", 4 * MIB, MIB // 2), daemon=True).start()
    threading.Timer(1.2, lab.move, [tenant, third]).start()
    replies = pipeline([("INCR", "n"), ("MGET", *["page"] * 30), *[("SET", "w", "y" * MIB)] * 12])
    assert (errors_in(replies), count(lab, tenant, "n")) == (set(), 1)


@pytest.mark.bug("B232")
@pytest.mark.parametrize("pauses", [0, 1, 2], ids=["plain", "with a pause of the relay", "with two"])
def test_an_owner_does_not_cut_off_a_relayed_client_that_reads_slowly(labs: Labs, pauses: int) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    lab.insist(tenant, "SET", "page", bytes(MIB))
    [relay] = lab.others(tenant)
    client = lab.connect(via(tenant, relay), receive_buffer=4096)
    client.send(encode("MGET", *["page"] * 16))
    expected, heard, began = encode(*[bytes(MIB)] * 16), b"", time.monotonic()
    # An owner waits 60 s for a client that takes nothing.
    moments = [57, 117][:pauses]
    for _ in range(1200 if pauses == 2 else 630):
        heard += client.read(2000)
        time.sleep(0.1)
        if moments and time.monotonic() > began + moments[0]:
            with lab.paused(relay):
                time.sleep(4)
            del moments[0]
    heard += client.read(len(expected) - len(heard))
    assert len(heard) == len(expected) and client("PING") == "PONG"


@pytest.mark.bug("B531")
def test_an_owner_that_stops_waits_for_a_late_relay_to_take_its_last_replies(labs: Labs) -> None:
    lab = labs.start()
    # It fits in a tunnel's window, so the owner has sent it all at once.
    [tenant], page = lab.tenants, bytes(200_000)
    relay = lab.others(tenant)[-1]
    trunk = proxy_between(lab, relay, tenant.host)
    lab.insist(via(tenant, relay), "SET", "page", page)
    lab.settle()
    client = lab.connect(via(tenant, relay))
    trunk.down = 130_000
    client.send(encode("GETSET", "page", "new"))
    eventually("it has run", lambda: lab.ask(tenant, "STRLEN", "page") == 3)
    lab.signal(signal.SIGTERM, tenant.host)
    reply = client.value()
    assert len(reply) == len(page), reply
