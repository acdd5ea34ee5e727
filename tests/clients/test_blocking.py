"""Pops and reads that wait for another client."""

import random
import ssl
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from fleet import Fleet, Tenant
from lab import Lab, Labs, via
from raw import Error, Raw, Resp, Word, encode
from test_against_valkey import valkey as valkey

Command = tuple[Word, ...]


def words(text: str) -> list[Command]:
    return [tuple(command.split()) for command in text.split(";") if command.strip()]


def block(client: Raw, *command: Word) -> None:
    """Returns once the command is waiting: the owner runs it before the ledger confirms the read ahead."""
    client.send(encode("EXISTS", "") + encode(*command))
    assert client.reply() == b":0\r\n"


def block_surely(client: Raw, *command: Word) -> None:
    """For a ledger that is so near that it can confirm a read before a busy owner takes its next step.

    The owner takes a step for each part of a long reply that it sends.
    """
    assert client.call("SET", "long", bytes(1 << 19)) == b"+OK\r\n"
    client.send(encode("GET", "long") + encode(*command))
    assert len(client.reply()) > 1 << 19


def waiter(lab: Lab, host: str, *command: Word) -> Resp:
    client = lab.connect(via(lab.tenants[0], host))
    block(client, *command)
    return client


AT_ONCE = """
RPUSH l a b c d e f g; ZADD z 1 a 2.5 b 3 c 4 d 5 e; SET text 1; XADD s 1 f v; XGROUP CREATE s g 0;
BLPOP none l 0; BRPOP l none 0.5; BLMOVE l m LEFT RIGHT 0; BRPOPLPUSH l l 0; BLMPOP 0 2 none l RIGHT COUNT 2;
BZPOPMIN none z 0; BZPOPMAX z 0; BZMPOP 1 2 none z MIN COUNT 2; XREAD BLOCK 0 STREAMS none s $ 0;
XREAD BLOCK 0 STREAMS s +; XREADGROUP GROUP g c BLOCK 0 STREAMS s >; XREADGROUP GROUP g d BLOCK 0 STREAMS s 0;
BLPOP none none 0.001; BLMOVE none l LEFT LEFT .01; BRPOPLPUSH none l 1e-4; BLMPOP 0.01 1 none LEFT;
BZPOPMIN none 0.01; BZMPOP 0.01 1 none MAX; XREAD BLOCK 1 STREAMS s none $ +;
XREADGROUP GROUP g c BLOCK 1 STREAMS s >; BLPOP text l 0; BLPOP l text 0; BZPOPMAX l 0; BRPOPLPUSH l text 0;
BLPOP l -1; BLPOP l x; BLPOP l nan; BLPOP l 1e30; BLPOP l; BLMOVE l m UP LEFT 0; BLMPOP 0 0 l LEFT;
BLMPOP x 1 l LEFT; BZMPOP 0 1 z LEFT; BZMPOP 0 1 z MIN COUNT 0; XREAD BLOCK -1 STREAMS s 0;
XREAD BLOCK 1.5 STREAMS s 0; XREAD BLOCK 0 STREAMS text $; XREADGROUP GROUP no c BLOCK 0 STREAMS s >;
MULTI; BLPOP none 0; BLMOVE none l LEFT LEFT 0; BLMPOP 0 1 none LEFT; BZPOPMIN none 0; BZMPOP 0 1 none MIN;
XREAD BLOCK 0 STREAMS s $; XREADGROUP GROUP g c BLOCK 0 STREAMS s >; BRPOP m 0; EXEC; LRANGE l 0 -1
"""

# What is there, the command that waits, and what another client then does.
WAKINGS = [
    ("", "BLPOP a b 0", "RPUSH b 1 2"),
    ("", "BRPOP a a 30", "MULTI; RPUSH a 1; DEL a; EXEC; MULTI; RPUSH a 2; RPUSH a 3; EXEC"),
    ("", "BLPOP a 0", "SET a text; GET a; DEL a; RPUSH b 1; RENAME b a"),
    ("", "BLPOP a 0", "SELECT 1; RPUSH a 1 2; LPOP a; MOVE a 0; SELECT 0"),
    ("SELECT 1; RPUSH a 1; SELECT 0", "BLPOP a 0", "SWAPDB 0 1"),
    ("", "BLPOP a 0", "EVAL redis.call('blpop','a',0)redis.call('rpush','a',1) 0"),
    ("RPUSH b 2 1", "BLMPOP 0 1 a LEFT COUNT 5", "SORT b STORE a"),
    ("RPUSH c 1", "BLMOVE a b RIGHT LEFT 0", "COPY c a"),
    ("SET b text", "BRPOPLPUSH a b 0", "LPUSH a 1"),
    ("", "BZPOPMIN a b 0", "FLUSHDB; ZADD b 2 x 1.5 y"),
    ("", "BZPOPMIN a b 0", "SET a text; ZADD b 1 x"),
    ("", "BLPOP a b 0", "SET b text; RPUSH a 1"),
    ("", "XREAD BLOCK 0 STREAMS a b 0 0", "SET b text; XADD a 1 f v"),
    ("ZADD b 1 x 2 y", "BZMPOP 0 1 a MAX COUNT 2", "ZUNIONSTORE a 1 b"),
    ("XADD a 1 f old; XADD b 5 f old", "XREAD BLOCK 0 STREAMS a b $ 9", "XADD b 6 f early; XADD a 2 f new"),
    ("", "XREAD COUNT 1 BLOCK 0 STREAMS a +", "SET a text; GET a; DEL a; XADD a 1 f v"),
    ("XGROUP CREATE a g $ MKSTREAM", "XREADGROUP GROUP g c BLOCK 0 STREAMS a >", "XADD a 1 f v"),
    ("XGROUP CREATE a g $ MKSTREAM", "XREADGROUP GROUP g c BLOCK 0 STREAMS a >", "XGROUP DESTROY a g"),
    ("XGROUP CREATE a g $ MKSTREAM", "XREADGROUP GROUP g c BLOCK 0 STREAMS a >", "DEL a"),
    ("XGROUP CREATE a g $ MKSTREAM", "XREADGROUP GROUP g c BLOCK 0 STREAMS a >", "SET a text"),
]


@pytest.mark.bug("B1325")
@pytest.mark.bug("B1327")
@pytest.mark.needs("valkey-server")
@pytest.mark.parametrize(("protocol", "relayed"), [(2, False), (2, True), (3, True)])
def test_replies_match(fleet: Fleet, tenant: Tenant, valkey: list[Raw], protocol: int, relayed: bool) -> None:
    sides = [[Raw.logged_in(fleet, tenant, relayed) for _ in range(2)], valkey]
    for client, _ in sides:
        client.call("HELLO", protocol)
    replies = [client.pipeline(*words(AT_ONCE)) for client, _ in sides]
    for command, ours, theirs in zip(words(AT_ONCE), *replies, strict=True):
        assert ours == theirs, command
    for before, waiting, then in WAKINGS:
        for client, other in sides:
            other.pipeline(("FLUSHDB",), *words(before))
            block_surely(client, *waiting.split())
            for command in words(then):
                other.call(*command)
        assert sides[0][0].reply() == sides[1][0].reply(), (waiting, then)


@pytest.mark.parametrize(
    ("waiting", "giving"),
    [
        ("BLPOP other q 0", "RPUSH q item{}"),
        ("BZPOPMIN q 0", "ZADD q {0} item{0}"),
        ("XREADGROUP GROUP g c COUNT 1 BLOCK 0 STREAMS s >", "XADD s * f item{}"),
    ],
)
def test_the_first_to_come_is_the_first_served(labs: Labs, waiting: str, giving: str) -> None:
    lab = labs.start(rtt="30ms")
    giver = lab.connect(lab.tenants[0])
    giver("XGROUP", "CREATE", "s", "g", "$", "MKSTREAM")
    clients = [waiter(lab, host, *waiting.split()) for host in [*lab.hosts] * 2]
    # The giver is the last in line, although it asks before any other has been woken.
    gifts = [giving.format(number).split() for number in range(7)]
    giver.send(b"".join(encode(*command) for command in [*gifts[:6], waiting.split()]))
    for number, client in enumerate(clients):
        assert b"item%d" % number in client.reply()
    clients[0](*gifts[6])
    assert b"item6" in [giver.reply() for _ in range(7)][-1]


def test_a_client_that_has_gone_takes_nothing_and_runs_nothing(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    for host in lab.hosts:
        gone = waiter(lab, host, "BLPOP", "q", 0)
        gone.send(encode("SET", "behind", "x" * 200_000) + encode("QUIT"))
        assert isinstance(gone.socket, ssl.SSLSocket)
        gone.socket.unwrap()  # It returns once the server has closed its side too.
    last = waiter(lab, "host-0", "BLPOP", "q", 0)
    giver = lab.connect(lab.tenants[0])
    assert giver("RPUSH", "q", 1, 2) == 2
    assert last.value() == [b"q", b"1"]
    assert giver.many([("LRANGE", "q", 0, -1), ("GET", "behind")]) == [[b"2"], None]


def test_a_client_outlasts_moves_a_reboot_its_owners_death_and_the_limit_on_requests(labs: Labs) -> None:
    lab = labs.start(hosts=4, rtt="30ms")
    [tenant], began = lab.tenants, time.monotonic()
    second, third, doomed = lab.others(tenant)
    assert lab.ask(tenant, "XADD", "s", 1, "f", "old") == b"1-0"
    poppers = [waiter(lab, host, "BLPOP", "q", 0) for host in (tenant.host, second, third)]
    reader = waiter(lab, third, "XREAD", "BLOCK", 0, "STREAMS", "s", "$")
    poppers[0].send(encode("INCR", "behind"))
    lab.move(tenant, second)
    lab.move(tenant, doomed)
    time.sleep(max(1, began + 4.5 - time.monotonic()))
    lab.kill(doomed)
    lab.insist(tenant, "SET", "is", "back")
    lab.admin("tenant", "set-quota", tenant.name, "64MiB")
    giver = lab.connect(tenant)
    assert giver.many([("RPUSH", "q", 1, 2, 3), ("XADD", "s", 2, "f", "new")]) == [3, b"2-0"]
    assert sorted(popper.value()[1] for popper in poppers) == [b"1", b"2", b"3"]
    assert (poppers[0].value(), reader.value()) == (1, [[b"s", [[b"2-0", [b"f", b"new"]]]]])


def test_a_host_that_stops_lets_its_waiting_clients_go(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    [tenant] = lab.tenants
    alone, behind_write = waiter(lab, tenant.host, "BLPOP", "q", 0), lab.connect(tenant)
    behind_write.send(encode("INCR", "n") + encode("BLPOP", "q", 0))
    assert behind_write.value() == 1
    lab.stop(tenant.host)
    # After a close, the second would send its increment again.
    assert (alone.reply(), behind_write.reply()[:9]) == (b"", b"-TRYAGAIN")


def test_a_client_whose_secret_has_ended_takes_nothing(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    clients = [waiter(lab, host, "BLPOP", "q", 0) for host in lab.hosts]
    lab.admin("tenant", "rotate-secret", lab.tenants[0].name, "--json")
    assert [(client.reply()[:7], client.reply()) for client in clients] == [(b"-FENCED", b"")] * 3


def test_nothing_that_the_ledger_lacks_is_handed_out(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    clients = [waiter(lab, "host-1", *it) for it in words("BLPOP q 0; XREAD BLOCK 0 STREAMS s 0")]
    giver = lab.connect(lab.tenants[0])
    with ThreadPoolExecutor() as pool:
        with lab.paused(*lab.replicas):
            replies = [pool.submit(client.reply) for client in clients]
            giver.send(encode("RPUSH", "q", "item") + encode("XADD", "s", 1, "f", "item"))
            time.sleep(0.3)
            assert not any(reply.done() for reply in replies)
        assert all(b"item" in reply.result() for reply in replies)


def test_each_job_reaches_one_worker_through_moves_and_a_failover(labs: Labs) -> None:
    lab, rng = labs.start(hosts=4, rtt="10ms"), random.Random(1)
    [tenant], [*lasting, doomed] = lab.tenants, lab.hosts
    pushes: dict[bytes, Any] = {}
    pops: list[Any] = []
    is_over = False

    def produce(host: str) -> None:
        client = lab.connect(via(tenant, host))
        while not is_over:
            jobs = [f"{host} {len(pushes)} {number}".encode() for number in range(4)]
            pushes.update(zip(jobs, client.many([("RPUSH", "q", job) for job in jobs]), strict=True))

    def work(client: Resp, timeout: str) -> None:
        while (reply := client("BLPOP", "q", timeout)) != [b"q", b"end"]:
            pops.append(reply)

    clients = [lab.connect(via(tenant, host)) for host in lasting * 6]
    with ThreadPoolExecutor(32) as pool:
        workers = [pool.submit(work, client, rng.choice(["0", "0", "0.02"])) for client in clients]
        producers = [pool.submit(produce, host) for host in lasting]
        try:
            for host in [*lasting[::-1], *lasting[::-1], doomed]:
                lab.move(tenant, host)
            lab.settle()
            lab.kill(doomed)
            lab.insist(tenant, "SET", "is", "back")
        finally:
            is_over = True
        assert [producer.result() for producer in producers]
        lab.insist(tenant, "RPUSH", "q", *["end"] * len(workers))
        assert [worker.result() for worker in workers]
    popped = Counter(reply[1] for reply in pops if isinstance(reply, list))
    assert set(popped.values()) == {1}
    assert all(isinstance(pushes[job], int) or pushes[job].startswith("UNKNOWN") for job in popped)
    missing = {job for job, reply in pushes.items() if isinstance(reply, int)} - popped.keys()
    assert len(missing) <= sum(isinstance(reply, Error) and reply.startswith("UNKNOWN") for reply in pops)


@pytest.mark.bug("B858")
@pytest.mark.bug("B933")
@pytest.mark.parametrize(
    ("first", "fill", "late"),
    [
        (
            "XREADGROUP GROUP g a COUNT 1 BLOCK 0 STREAMS s >",
            "XADD s 1 f v; XADD s 2 f v; XADD s 3 f v",
            "XREADGROUP GROUP g b COUNT 2 BLOCK 1 STREAMS s >",
        ),
        ("BLPOP l 0", "RPUSH l a b c", "BLMPOP 0 1 l LEFT COUNT 10"),
        ("BZPOPMIN z 0", "ZADD z 1 a 2 b 3 c", "BZMPOP 0 1 z MIN COUNT 10"),
    ],
)
def test_a_late_client_gets_just_what_those_ahead_leave(labs: Labs, first: str, fill: str, late: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay], client = lab.others(tenant), lab.connect(tenant)
    client("XGROUP", "CREATE", "s", "g", 0, "MKSTREAM")
    ahead = waiter(lab, relay, *first.split())
    commands = words(f"MULTI; {fill}; EXEC; {late}")
    with lab.paused(relay):
        client.send(b"".join(encode(*command) for command in commands))
        time.sleep(0.03)
    reply = [client.value() for _ in commands][-1]
    assert len(reply[0][1] if late.startswith("X") else reply[1]) == 2
    assert ahead.value() is not None


@pytest.mark.bug("B1301")
@pytest.mark.parametrize(("pop", "push"), [("BLPOP", "RPUSH {} {}"), ("BZPOPMIN", "ZADD {} 1 {}")])
@pytest.mark.parametrize("last", ["low", "text"])
def test_a_late_client_skips_no_key_that_others_wait_for(labs: Labs, pop: str, push: str, last: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant], keys = lab.tenants, ["high", "mid", "low"]
    [relay], client = lab.others(tenant), lab.connect(tenant)
    ahead = waiter(lab, relay, pop, *keys, 0)
    pushes = "; ".join(map(push.format, [*keys, "low"], "abcd"))
    commands = words(f"MULTI; SET text 1; {pushes}; EXEC; {pop} high mid {last} 0")
    with lab.paused(relay):
        assert client.many(commands)[-1][0] == b"high"
    assert ahead.value()[0] == b"mid"


@pytest.mark.bug("B1301")
@pytest.mark.parametrize("target", ["high", "mid", "text"])
def test_a_late_client_passes_over_no_element_that_one_ahead_only_moves(labs: Labs, target: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay], client = lab.others(tenant), lab.connect(tenant)
    ahead = waiter(lab, relay, "BRPOPLPUSH", "high", target, 0)
    commands = words("MULTI; SET text 1; RPUSH high a; RPUSH low b; EXEC; BLPOP high mid low 0")
    with lab.paused(relay):
        assert client.many(commands)[-1] == [b"high", b"a"]
    client("RPUSH", "high", "c")
    assert ahead.value().startswith("WRONGTYPE" if target == "text" else b"c")


@pytest.mark.bug("B1301")
def test_a_late_client_passes_over_no_element_that_a_hung_one_leaves(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay], client = lab.others(tenant), lab.connect(tenant)
    # Each loses its turn after half a second, so some are still in line however slow the owner is.
    ahead = [waiter(lab, relay, "BLPOP", "high", 0) for _ in range(10)]
    with lab.paused(relay):
        popped = client.many(words("MULTI; RPUSH high a; RPUSH low b; EXEC; BLPOP high low 0"))[-1]
        assert popped == [b"high", b"a"], "it passed over an element"
    client("RPUSH", "high", *range(len(ahead)))
    assert all(it.value()[0] == b"high" for it in ahead)


@pytest.mark.bug("B1048")
def test_a_consumer_is_told_when_its_stream_expires(fleet: Fleet, tenant: Tenant) -> None:
    client = Resp.logged_in(fleet, tenant)
    commands = "XGROUP CREATE s g 0 MKSTREAM; PEXPIRE s 1000; XREADGROUP GROUP g c BLOCK 0 STREAMS s >"
    assert client.many(words(commands))[-1].startswith("NOGROUP")
