"""What Keelbox adds to Valkey's lists, sets, sorted sets and streams: its limits, and its promises."""

import itertools
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

import pytest
import redis
from fleet import Fleet, Tenant
from lab import Labs, via
from operating import back_up, consent, restore
from raw import Error, Resp, Word
from s3 import Store, refused
from test_expiry import used_bytes
from waiting import Probe, eventually

# How each adds a member, takes one, counts them and reads them all.
KINDS = {
    "list": ("RPUSH {key} {}", "LPOP {key}", "LLEN {key}", "LRANGE {key} 0 -1"),
    "set": ("SADD {key} {}", "SPOP {key}", "SCARD {key}", "SMEMBERS {key}"),
    "zset": ("ZADD {key} 1 {}", "ZPOPMIN {key}", "ZCARD {key}", "ZRANGE {key} 0 -1"),
    "stream": ("XADD {key} * f {}", "XTRIM {key} MAXLEN ~ 0 LIMIT 1", "XLEN {key}", "XRANGE {key} - +"),
}
MIB = 1 << 20
each_kind = pytest.mark.parametrize("kind", KINDS)


class Collection:
    def __init__(self, kind: str, key: str = "key") -> None:
        self._add, self.take, self.count, self.read = (it.replace("{key}", key).split() for it in KINDS[kind])

    def add(self, member: Word) -> list[Word]:
        return [*self._add[:-1], member]

    def fill(self, client: Resp, count: int) -> Any:
        for first in range(0, count, 1000):
            client.many([self.add(number) for number in range(first, min(count, first + 1000))])
        assert len(members := client(*self.read)) == count
        return members


@each_kind
def test_a_large_one_is_copied_renamed_listed_and_deleted(fleet: Fleet, tenant: Tenant, kind: str) -> None:
    client, copy, renamed = (
        Resp.logged_in(fleet, tenant),
        Collection(kind, "copy"),
        Collection(kind, "renamed"),
    )
    members = Collection(kind).fill(client, 25_000)
    changes = [("COPY", "key", "copy"), ("RENAME", "key", "renamed"), ("SET", "text", "1")]
    assert client.many(changes) == [1, "OK", "OK"] and client(*renamed.take)
    assert (client(*copy.read), client(*renamed.count)) == (members, len(members) - 1)
    assert client("SCAN", 0, "TYPE", kind) == [b"0", [b"copy", b"renamed"]]
    # The new one must not meet the old one's members, which are still being deleted.
    assert len(client.many([("DEL", "copy"), copy.add("new"), copy.read])[-1]) == 1
    assert client.many([("COPY", "renamed", "key"), ("DEL", "renamed", "key")]) == [1, 2]
    eventually("their space is back", lambda: used_bytes(fleet.redis(tenant)) < 200)
    Collection(kind).fill(client, 25_000)
    assert client.many([("FLUSHDB",), ("DBSIZE",)]) == ["OK", 0]
    eventually("a large flush gives all its space back", lambda: used_bytes(fleet.redis(tenant)) == 0)


@each_kind
def test_a_lifetime_outlasts_changes_and_frees_every_member(fleet: Fleet, tenant: Tenant, kind: str) -> None:
    client, one = Resp.logged_in(fleet, tenant), Collection(kind)
    one.fill(client, 500)
    assert 900 < client.many([("EXPIRE", "key", 1000), one.add("more"), one.take, ("TTL", "key")])[-1] <= 1000
    assert client("PEXPIRE", "key", 50) == 1
    eventually("its space is back", lambda: used_bytes(fleet.redis(tenant)) == 8)
    assert client.many([one.add("new"), one.count, ("TTL", "key")])[1:] == [1, -1]


@each_kind
def test_changes_spoil_a_watch_and_are_undone_with_their_transaction(
    fleet: Fleet, tenant: Tenant, kind: str
) -> None:
    client, other, one = Resp.logged_in(fleet, tenant), Resp.logged_in(fleet, tenant, True), Collection(kind)
    members = one.fill(client, 200)
    failed = client.many([("MULTI",), one.add("new"), one.take, one.take, ("INCR", "key"), ("EXEC",)])[-1]
    assert failed.startswith("EXECABORT") and client(*one.read) == members
    in_place = {"list": "LSET key 7 new", "zset": "ZINCRBY key 1 7"}.get(kind, "DEL key").split()
    for request in (one.read, one.add("new"), one.take, in_place):
        client("WATCH", "key")
        other(*request)
        assert client.many([("MULTI",), ("PING",), ("EXEC",)])[-1] == (
            ["PONG"] if request is one.read else None
        )


@each_kind
def test_past_the_quota_members_are_taken_and_not_added(fleet: Fleet, tenant: Tenant, kind: str) -> None:
    client, one = Resp.logged_in(fleet, tenant), Collection(kind)
    one.fill(client, 2000)
    fleet.admin("tenant", "set-quota", tenant.name, "1KiB")
    *taken, refusal, count = client.many([*[one.take] * 1000, one.add("new"), one.count])
    assert not any(isinstance(it, Error) for it in taken) and refusal.startswith("OOM") and count == 1000


@pytest.mark.bug("B1806")
@pytest.mark.parametrize(("ending", "database"), [("DEL index", 0), ("DEL index", 1), ("PEXPIRE index 1", 0)])
def test_a_dead_collection_gives_no_oom(fleet: Fleet, tenant: Tenant, ending: str, database: int) -> None:
    fleet.admin("tenant", "set-quota", tenant.name, "6MiB")
    client, write = Resp.logged_in(fleet, tenant), ("MSET", *[w for it in range(5) for w in (it, bytes(MIB))])
    for _ in range(4):
        assert isinstance(client("RPUSH", "index", *["x" * 16] * 40_000), int)
    assert client(*write).startswith("OOM"), "it is alive"
    assert client(*ending.split()) == 1
    eventually("it has gone", lambda: client("EXISTS", "index") == 0)
    client("SELECT", database)
    while (reply := client(*write)) != "OK":
        assert reply.startswith("TRYAGAIN expired or deleted keys") and client("DBSIZE") == 0, reply
    assert client("MSET", "a", bytes(MIB), "b", bytes(MIB)).startswith("OOM"), "nothing is dead"


@pytest.mark.bug("B3062")
@pytest.mark.parametrize("ending", ["DEL index", "PEXPIRE index 1", "FLUSHDB"])
def test_a_dead_collection_refuses_no_upload(fleet: Fleet, tenant: Tenant, ending: str) -> None:
    fleet.admin("tenant", "set-quota", tenant.name, "12MiB")
    client, store = Resp.logged_in(fleet, tenant), Store.with_bucket(fleet, tenant)
    for _ in range(8):
        assert isinstance(client("RPUSH", "index", *["x" * 16] * 40_000), int)
    with refused("QuotaExceeded"):
        store.put("report", bytes(10 * MIB))
    assert not isinstance(client(*ending.split()), Error)
    eventually("it has gone", lambda: client("EXISTS", "index") == 0)
    store.put("report", bytes(10 * MIB))


@pytest.mark.bug("B3063")
@pytest.mark.parametrize("renewal", ["PEXPIRE {} 3600000", "SET brief:{} 1 PX 1"])
def test_a_full_cache_gets_oom_whatever_else_goes_on(labs: Labs, renewal: str) -> None:
    fleet = labs.start("--copies=1", hosts=1, rtt="30ms")
    [tenant] = fleet.tenants
    fleet.admin("tenant", "set-quota", tenant.name, "1MiB")
    client, is_over = Resp.logged_in(fleet, tenant), threading.Event()
    assert set(client.many([("SET", key, bytes(1000), "EX", 3600) for key in range(600)])) == {"OK"}

    def renew(first: int) -> None:
        renewer = Resp.logged_in(fleet, tenant)
        while not is_over.is_set():
            renewer.many([renewal.format(key).split() for key in range(first, first + 150)])

    with ThreadPoolExecutor() as pool, ExitStack() as ending:
        renewers = [pool.submit(renew, first) for first in range(0, 600, 150)]
        ending.callback(is_over.set)
        time.sleep(0.5)
        replies = [client("SET", "new", bytes(900_000)).split()[0] for _ in range(5)]
    # A busy machine can take over 2 s for one sweep.
    assert replies.count("OOM") >= 3 and not any(it.result() for it in renewers), replies


@pytest.mark.bug("B1806")
@pytest.mark.flood
def test_the_sweep_keeps_pace_with_those_who_make_its_work(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=1, rtt="0ms")
    [tenant], elements = lab.tenants, ["x" * 16] * 1000
    writers, rounds, lists = 8, 60, 8

    def churn(key: int) -> None:
        client = lab.connect(tenant)
        for _ in range(rounds):
            assert client.many([("RPUSH", key, *elements), ("DEL", key)] * lists) == [1000, 1] * lists

    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(churn, range(writers)))
    assert used_bytes(lab.redis(tenant)) < writers * rounds * lists * len(elements) * 32 / 4


@each_kind
def test_a_reply_over_its_limit_takes_nothing(fleet: Fleet, tenant: Tenant, kind: str) -> None:
    client, one = Resp.logged_in(fleet, tenant), Collection(kind)
    for number in range(66):
        assert not isinstance(client(*one.add(f"{number:{MIB - 9}}")), Error)
    client("XGROUP", "CREATE", "key", "group", 0)
    taking = [*one.take, "66"] if kind != "stream" else "XREADGROUP GROUP group me STREAMS key >".split()
    first, refused, second, count = client.many([("INCR", "n"), taking, ("INCR", "n"), one.count])
    assert (first, second, count) == (1, 2, 66) and refused.startswith("ERR the reply is over its limit")
    if kind == "stream":
        assert client("XINFO", "GROUPS", "key")[0][3:8:2] == [0, 0, b"0-0"]
    assert isinstance(client(*one.add("x" * MIB)), Error) == (kind in ("zset", "stream"))
    client("DEL", "key")


def test_a_trim_that_keeps_little_keeps_the_lifetime(fleet: Fleet, tenant: Tenant) -> None:
    client: Any = fleet.redis(tenant)
    client.rpush("list", *range(9000))
    client.zadd("zset", {f"{number:90}": number for number in range(9000)})
    assert client.expire("list", 1000) and client.expire("zset", 1000)
    assert client.ltrim("list", 4000, 4001) and client.zremrangebyrank("zset", 1, -2) == 8998
    assert client.lrange("list", 0, -1) == [b"4000", b"4001"]
    assert list(map(int, client.zrange("zset", 0, -1))) == [0, 8999]
    assert client.ttl("list") > 900 and client.ttl("zset") > 900
    eventually("their space is back", lambda: used_bytes(client) < 2000)


def test_random_members_are_chosen_evenly(fleet: Fleet, tenant: Tenant) -> None:
    client: Any = fleet.redis(tenant)
    client.sadd("set", *range(4000))
    client.zadd("zset", {str(number): number for number in range(4000)})
    for drawn in (
        client.srandmember("set", -2000),
        client.zrandmember("zset", 2000),
        client.spop("set", 2000),
    ):
        quarters = Counter(int(member) // 1000 for member in drawn)
        assert len(drawn) == 2000 and all(quarters[quarter] > 350 for quarter in range(4))
    assert sorted(map(int, [*drawn, *client.smembers("set")])) == list(range(4000))
    with pytest.raises(redis.ResponseError, match="the reply is over"):
        client.srandmember("set", -(2**62))


@pytest.mark.parametrize("kind", ["set", "zset"])
def test_a_scan_finds_every_member_that_stays(fleet: Fleet, tenant: Tenant, kind: str) -> None:
    client, one, cursor, found = Resp.logged_in(fleet, tenant), Collection(kind), b"0", set[bytes]()
    members = [b"%*d" % (number % 120, number) for number in range(2000)]
    client.many([one.add(member) for member in members])
    for step in itertools.count():
        cursor, page = client(kind[0] + "scan", "key", cursor, "COUNT", 50, "MATCH", "*[1-9]")
        found.update(page[:: 2 if kind == "zset" else 1])
        if cursor == b"0":
            break
        client.many([(kind[0] + "rem", "key", *members[step % 50 * 2 :: 100]), one.add(f"new {step}0")])
    assert set(members[1::2]) <= found <= set(members) - set(members[::10])


def test_ids_and_idle_times_follow_the_ledgers_time(fleet: Fleet, tenant: Tenant) -> None:
    client: Any = fleet.redis(tenant)
    client.xgroup_create("stream", "group", mkstream=True)
    before, first, after = client.time()[0], client.xadd("stream", {"f": "v"}), client.time()[0]
    assert before - 1 <= int(first.split(b"-")[0]) // 1000 <= after
    client.xreadgroup("group", "slow", {"stream": ">"})
    assert client.xclaim("stream", "group", "quick", 600_000, [first]) == []
    time.sleep(0.03)
    assert client.xpending_range("stream", "group", "-", "+", 1)[0]["time_since_delivered"] >= 25
    assert client.xclaim("stream", "group", "quick", 25, [first]) == [(first, {b"f": b"v"})]


def test_a_backup_has_every_kind(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, client = lab.tenants[0], lab.connect(lab.tenants[0])
    members = [Collection(kind, kind).fill(client, 3000) for kind in KINDS]
    backup = back_up(lab, tenant)
    assert client("FLUSHDB") == "OK"
    # Cleaning voids a consent.
    eventually(
        "it is restored", lambda: restore(lab, tenant, backup, consent(lab, tenant, backup)[0])[0] == 0
    )
    assert [lab.insist(tenant, *Collection(kind, kind).read) for kind in KINDS] == members


class Queue:
    """Pushes numbers and pops them, and keeps what it is told."""

    def __init__(self, kind: str) -> None:
        self.kind, self.collection, self.numbers = kind, Collection(kind, kind), itertools.count()
        self.pop = (
            "XREADGROUP GROUP group me COUNT 1 STREAMS stream >".split()
            if kind == "stream"
            else self.collection.take
        )
        self.pushed, self.perhaps_pushed, self.popped, self.pops_in_doubt = (
            set[int](),
            set[int](),
            list[int](),
            list[str](),
        )

    def note_pop(self, reply: Any) -> None:
        if isinstance(reply, Error):
            self.pops_in_doubt += [reply] * reply.startswith("UNKNOWN")
        elif reply:
            self.popped.append(
                int(
                    reply[0][1][0][1][1]
                    if self.kind == "stream"
                    else reply[0]
                    if self.kind == "zset"
                    else reply
                )
            )

    def step(self, client: Resp) -> None:
        numbers, replies = [next(self.numbers) for _ in range(3)], [Error("UNKNOWN")] * 5
        try:
            replies = client.many([*map(self.collection.add, numbers), self.pop, self.pop])
        finally:
            for number, reply in zip(numbers, replies, strict=False):
                if not isinstance(reply, Error):
                    self.pushed.add(number)
                elif reply.startswith("UNKNOWN"):
                    self.perhaps_pushed.add(number)
            for reply in replies[3:]:
                self.note_pop(reply)


def test_through_failures_a_push_stays_until_it_is_popped_and_no_pop_comes_back(labs: Labs) -> None:
    lab = labs.start(rtt="10ms")
    tenant, queues = lab.tenants[0], [Queue(kind) for kind in KINDS]
    lab.insist(tenant, "XGROUP", "CREATE", "stream", "group", 0, "MKSTREAM")

    def worker(queue: Queue, host: str) -> Probe:
        kept: list[Resp] = []

        def step() -> None:
            client = kept.pop() if kept else lab.connect(via(tenant, host))
            queue.step(client)
            kept.append(client)

        return Probe(step, pause=0.02)

    def work_on() -> None:
        lab.settle()
        goals = [(queue, len(queue.popped) + 100) for queue in queues]
        eventually("they work on", lambda: all(len(queue.popped) > goal for queue, goal in goals))

    workers = [worker(queue, host) for queue in queues for host in lab.hosts]
    try:
        for fault in ("kill", "rewind", "move", "kill all"):
            work_on()
            owner = lab.owner(tenant)
            if fault == "move":
                lab.move(tenant, lab.others(tenant)[0])
                continue
            if fault == "rewind":
                with lab.paused(owner):
                    subprocess.run(["cp", "-a", lab.disk(owner), labs.folder / "old"], check=True)
                work_on()
            lab.kill(*(victims := list(lab.nodes) if fault == "kill all" else [owner]))
            if fault == "rewind":
                shutil.rmtree(lab.disk(owner))
                (labs.folder / "old").rename(lab.disk(owner))
            elif fault == "kill":
                lab.insist(tenant, "SET", "taken over", 1)
            lab.start(*victims)
        work_on()
    finally:
        for each in workers:
            each.stop()
    client = lab.connect(tenant)
    for queue in queues:
        while any(replies := client.many([queue.pop] * 500)):
            for reply in replies:
                queue.note_pop(reply)
        popped = set(queue.popped)
        assert len(popped) == len(queue.popped), f"a pop of the {queue.kind} came back"
        assert popped <= queue.pushed | queue.perhaps_pushed
        assert len(queue.pushed - popped) <= len(queue.pops_in_doubt), f"the {queue.kind} lost a push"
    # A stream keeps what it has delivered, so there no doubt excuses a loss.
    entries = client("XREADGROUP", "GROUP", "group", "me", "STREAMS", "stream", 0)[0][1]
    assert queues[-1].pushed <= {int(fields[1]) for _, fields in entries}


@pytest.mark.bug("B820")
def test_a_range_of_names_is_right_if_the_scores_rise_with_them(fleet: Fleet, tenant: Tenant) -> None:
    client = fleet.redis(tenant)
    client.zadd("months", {f"2026-{month:02}": month for month in range(1, 13)})
    assert client.zrangebylex("months", "[2026-03", "(2026-05") == [b"2026-03", b"2026-04"]
    assert client.zremrangebylex("months", "[2026-11", "+") == 2
    assert client.zremrangebylex("months", "-", "[2026-03") == 3
