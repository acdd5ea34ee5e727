"""A move or an orderly stop gives a client no error, and makes it repeat nothing."""

import itertools
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import pytest
from disks import Disk
from lab import Lab, Labs, via
from raw import Resp, Word, encode
from redis_clients import count, counts_allowed, errors_in, node, proxy_between, stock
from waiting import eventually

BLOB = "x" * 1_000_000


def amid_moves(lab: Lab, hosts: list[str], step: Callable[[], None]) -> None:
    """Repeats `step` while the tenant is moved to each of `hosts` in turn."""

    def move() -> None:
        for host in hosts:
            time.sleep(0.3)
            lab.move(lab.tenants[0], host)

    with ThreadPoolExecutor(1) as threads:
        moving = threads.submit(move)
        while not moving.done():
            step()
        moving.result()
    step()


@pytest.mark.bug("B1")
def test_a_move_keeps_a_relayed_pipeline_of_large_values(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    [tenant], keys = lab.tenants, map(str, itertools.count())
    relay, third = lab.others(tenant)
    link = lab.proxy(lab.address(relay))
    pipeline = stock("redis-py", lab, tenant, link.address)

    def step() -> None:
        replies = pipeline([("INCR", next(keys)), ("SET", "blob", BLOB)] * 12)
        assert (replies[::2], errors_in(replies), link.connections) == (list(range(1, 13)), set(), 1)

    amid_moves(lab, [third, tenant.host] * 3, step)


@pytest.mark.bug("B1")
@pytest.mark.root
def test_a_stalled_disk_makes_no_large_pipeline_apply_twice(labs: Labs) -> None:
    disk = Disk("ext4", 2048)
    lab = labs.start(rtt="30ms", disks={"host-0": disk})
    [tenant] = lab.tenants
    lab.move(tenant, "host-0")
    lab.settle()
    link = lab.proxy(lab.address("host-1"))
    pipeline, replies = stock("redis-py", lab, tenant, link.address), []
    disk.freeze()
    until = time.monotonic() + 6
    while time.monotonic() < until:
        replies += pipeline([("INCR", "n"), ("SET", "blob", BLOB)] * 12)[::2]
    disk.thaw()
    assert count(lab, tenant, "n") in counts_allowed(replies)
    assert link.connections == 1


@pytest.mark.bug("B1")
@pytest.mark.parametrize("is_relayed", [False, True])
def test_a_client_may_write_a_whole_pipeline_before_it_reads(labs: Labs, is_relayed: bool) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    client = lab.connect(via(tenant, relay) if is_relayed else tenant)
    assert client("SET", "blob", BLOB) == "OK"
    client.send(encode("GET", "blob") * 30)
    for number in range(90):
        client.send(encode("SET", "blob", BLOB, "NX") + encode("INCR", "n"))
        if number == 80:
            lab.move(tenant, third)
    assert all(client.value() == BLOB.encode() for _ in range(30))
    assert [client.value() for _ in range(180)][1::2] == list(range(1, 91))


@pytest.mark.bug("B1")
@pytest.mark.parametrize("is_relayed", [False, True])
def test_past_its_share_such_a_pipeline_is_refused_and_not_left_to_time_out(
    labs: Labs, is_relayed: bool
) -> None:
    lab = labs.start()
    [tenant], rounds = lab.tenants, 150
    client = lab.connect(via(tenant, lab.others(tenant)[0]) if is_relayed else tenant)
    assert client("SET", "blob", BLOB) == "OK"
    client.send(encode("GET", "blob") * 300)
    client.socket.settimeout(5)  # As redis-py does, for each write.
    transaction = encode("MULTI") + encode("INCR", "m") + encode("EXEC")
    for _ in range(rounds):
        client.send(encode("SET", "blob", BLOB, "NX") + encode("INCR", "n") + transaction)
    assert all(
        reply == BLOB.encode() or reply[:8] == "TRYAGAIN" for reply in (client.value() for _ in range(300))
    )
    replies = [client.value() for _ in range(5 * rounds)]
    # The refusals may end between an `INCR` and its `EXEC`, which then says that it has done nothing.
    aborted = [at for at in range(4, len(replies), 5) if str(replies[at]).startswith("EXECABORT")]
    assert all(replies[at - 1].startswith("TRYAGAIN") for at in aborted)
    others = [reply for at, reply in enumerate(replies) if at not in aborted]
    assert {error.split()[0] for error in errors_in(others)} == {"TRYAGAIN"}
    assert set(replies[2::5]) == {"OK"}
    committed = sum(isinstance(reply, list) for reply in replies[4::5])
    assert int(client("GET", "n") or 0) in counts_allowed(replies[1::5])
    assert int(client("GET", "m") or 0) == committed


@pytest.mark.bug("B2")
@pytest.mark.parametrize("is_owner", [False, True])
@pytest.mark.parametrize(("rate", "depth"), [(300_000, 3000), (30_000, 800)])
def test_sigterm_waits_for_a_pipeline_that_is_still_arriving(
    labs: Labs, is_owner: bool, rate: int, depth: int
) -> None:
    lab = labs.start(rtt="2ms")
    [tenant], key = lab.tenants, "n" * 100
    relay, third = lab.others(tenant)
    host = tenant.host if is_owner else relay
    link = lab.proxy(lab.address(host), up=rate)
    pipeline, watcher = stock("redis-py", lab, tenant, link.address), via(tenant, third)
    link.target = lab.address(third)
    with ThreadPoolExecutor(1) as threads:
        replies = threads.submit(pipeline, [("INCR", key)] * depth)
        eventually("the pipeline has begun", lambda: count(lab, watcher, key))
        lab.stop(host)
        assert replies.result() == list(range(1, depth + 1))
    assert pipeline([("INCR", key)]) == [depth + 1]


@pytest.mark.bug("B10")
def test_a_move_just_after_a_relayed_login_shifts_no_reply(labs: Labs) -> None:
    """The proxy keeps the owner's replies to some logins until its last word has joined them."""
    lab = labs.start("--copies=1", rtt="100ms")
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    link = proxy_between(lab, relay, tenant.host)
    assert lab.ask(via(tenant, relay), "PING") == "PONG"
    clients = [Resp(lab.dial(lab.address(relay))) for _ in range(30)]
    for client in clients:
        client.send(encode("AUTH", tenant.name, tenant.secret))
        time.sleep(0.01)
    link.flowing.clear()
    lab.move(tenant, third)
    link.flowing.set()
    # A login that the proxy has held up for too long is rightly refused.
    accepted = [client for client in clients if client.value() == "OK"]
    replies = [[client("INCR", key), client("ECHO", "next")] for key, client in enumerate(accepted)]
    assert accepted and replies == [[1, b"next"]] * len(accepted)


@pytest.mark.bug("B11")
@pytest.mark.parametrize("depth", [300, 20_000])
def test_a_move_fences_no_part_of_a_deep_pipeline(labs: Labs, depth: int) -> None:
    lab = labs.start(rtt="30ms")
    [tenant], keys = lab.tenants, itertools.count()
    relay, third = lab.others(tenant)
    client = lab.connect(via(tenant, relay))

    def step() -> None:
        assert client.many([("INCR", next(keys))] * depth) == list(range(1, depth + 1))

    amid_moves(lab, [third, tenant.host, relay, third], step)


PASTS: dict[str, list[tuple[Word, ...]]] = {
    "settings ahead of a deep pipeline": [("CLIENT", "SETINFO", "LIB-NAME", "x"), *[("GET", "k")] * 300],
    "many questions about itself": [("CLIENT", "ID")] * 250,
    "an oversize value": [("SET", "k", BLOB * 2), ("PING",)],
    "a malformed EXEC": [("EXEC", "now")],
}


@pytest.mark.bug("B11")
def test_a_connection_follows_its_tenant_whatever_it_has_sent(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    clients = {
        f"{past} at {host}": (lab.connect(via(tenant, host)), PASTS[past])
        for past, host in itertools.product(PASTS, [tenant.host, relay])
    }
    for client, commands in clients.values():
        client.many([("CLIENT", "SETNAME", "mine"), *commands])
    for number, host in enumerate([third, relay, tenant.host], 1):
        lab.move(tenant, host)
        for key, (client, _) in clients.items():
            assert client.many([("INCR", key), ("CLIENT", "GETNAME")]) == [number, b"mine"], key


@pytest.mark.bug("B11")
@pytest.mark.parametrize("is_relayed", [False, True])
def test_a_long_transaction_follows_its_tenant_away_and_home(labs: Labs, is_relayed: bool) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, third = lab.others(tenant)
    client, doomed = (lab.connect(via(tenant, relay) if is_relayed else tenant) for _ in range(2))
    assert client.many([("MULTI",), ("PING",)]) == ["OK", "QUEUED"]
    assert doomed.many([("MULTI",), ("NONSENSE",), ("INCR", "n")])[2] == "QUEUED"
    for host in third, relay, tenant.host:
        assert set(client.many([("INCR", "n")] * 8000)) == {"QUEUED"}
        lab.move(tenant, host)
    assert doomed("EXEC").startswith("EXECABORT")
    assert client("EXEC") == ["PONG", *range(1, 24_001)]


@pytest.mark.bug("B11")
def test_a_connection_that_has_given_an_owner_up_can_go_back_to_it(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    [tenant] = lab.tenants
    client = lab.connect(via(tenant, lab.others(tenant)[0]))
    assert client("INCR", "n") == 1
    lab.settle()
    with lab.paused(tenant.host):
        assert client("INCR", "n") == 2
    lab.settle()
    replies: list[Any] = []
    amid_moves(lab, [tenant.host], lambda: replies.append(client("INCR", "n")))
    assert replies == list(range(3, 3 + len(replies)))


@pytest.mark.bug("B11")
@pytest.mark.flood
def test_thousands_of_connections_follow_their_tenant_away_and_home(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    with ThreadPoolExecutor(8) as threads:
        clients: list[Resp] = list(threads.map(lambda _: lab.connect(tenant), range(4000)))
    for client in clients:
        labs.enter_context(closing(client))
    for host in lab.others(tenant)[0], tenant.host:
        lab.move(tenant, host)
        for client in clients:
            client.send(encode("INCR", host))
        assert {client.value() for client in clients} == set(range(1, 4001))


# Callers that each wait for their reply, or one that sends a command every millisecond whatever comes back.
COUNTERS = """
    const [style, url] = process.argv.slice(1), rejected = [], calls = [];
    require("redis").createClient({url}).on("error", () => {}).connect().then(async client => {
        let done = 0, isOver = false;
        const incr = () => client.incr("n").then(() => done++, error => rejected.push(error.message));
        process.stdin.once("data", () => isOver = true);
        console.log("ready");
        const caller = async () => { while (!isOver) await incr(); };
        if (style === "waiting") await Promise.all([...Array(20)].map(caller));
        while (!isOver) { calls.push(incr()); await new Promise(go => setTimeout(go, 1)); }
        await Promise.all(calls);
        console.log(done, rejected.length);
        process.exit();
    });"""


@pytest.mark.needs("node")
@pytest.mark.bug("B12")
@pytest.mark.parametrize("style", ["waiting", "streaming"])
def test_sigterm_makes_node_redis_reject_only_what_crosses_the_close(labs: Labs, style: str) -> None:
    lab = labs.start(rtt="30ms")
    [tenant] = lab.tenants
    link, other = lab.proxy(lab.address(tenant.host)), lab.others(tenant)[0]
    process = node(lab, tenant, link.address, "-e", COUNTERS, style)
    link.target = lab.address(other)
    eventually("it counts", lambda: count(lab, tenant, "n") > 100)
    lab.signal(signal.SIGTERM, tenant.host)
    eventually("it connects again", lambda: link.connections > 1)
    done, rejected = map(int, process.communicate("\n")[0].split())
    assert count(lab, via(tenant, other), "n") == done
    assert rejected == 0 or style == "streaming"
