"""Sixteen databases, and flushes that finish in the background."""

import pytest
from fleet import Tenant
from lab import Lab, Labs, via
from raw import Resp
from waiting import eventually

# More than a flush deletes by itself.
MANY = 25_000


def fill(client: Resp, keys: int = MANY, value: str = "v") -> None:
    for first in range(0, keys, 1000):
        assert client("MSET", *(it for key in range(first, first + 1000) for it in (key, value))) == "OK"


def select(lab: Lab, tenant: Tenant, database: int) -> Resp:
    client = lab.connect(tenant)
    assert client("SELECT", database) == "OK"
    return client


def keyspace(lab: Lab, tenant: Tenant) -> dict[str, tuple[int, int]]:
    return {name: (it["keys"], it["expires"]) for name, it in lab.redis(tenant).info("keyspace").items()}


def used(lab: Lab, tenant: Tenant) -> int:
    return int(lab.redis(tenant).info("memory")["used_memory"])


def test_each_database_keeps_its_own_keys_through_moves_and_kills(labs: Labs) -> None:
    tenant = (lab := labs.start()).tenants[0]
    client = lab.connect(via(tenant, lab.others(tenant)[0]))
    for number in range(16):
        writes = [("SET", "key", number), ("RPUSH", f"list{number}", number), ("SET", "timed", 1, "EX", 999)]
        assert client.many([("SELECT", number), *writes]) == ["OK", "OK", 1, "OK"]
    for host in lab.others(tenant):
        lab.move(tenant, host)
        assert client("GET", "key") == b"15" and b" db=15 " in client("CLIENT", "INFO")
    fill(client)
    lab.kill(*lab.hosts)
    lab.start(*lab.hosts)
    lab.settle()
    assert keyspace(lab, tenant) == {f"db{it}": (3 + MANY * (it == 15), 1) for it in range(16)}
    for number in range(15):
        records = lab.redis(tenant, db=number)
        assert records.keys() == list(records.scan_iter(count=1)) == [b"key", b"list%d" % number, b"timed"]
        assert [records.get("key")] == records.lrange(f"list{number}", 0, -1) == [b"%d" % number]
    assert lab.ask(tenant, "FLUSHALL") == "OK" and keyspace(lab, tenant) == {}
    eventually("the space comes back", lambda: used(lab, tenant) == 0)


def test_keys_expire_unread_in_any_database_and_after_a_swap(labs: Labs) -> None:
    tenant = (lab := labs.start(hosts=1)).tenants[0]
    for number in 0, 3, 9:
        client = select(lab, tenant, number)
        assert set(client.many([("SET", key, "v", "PX", 300) for key in range(5000)])) == {"OK"}
        assert client.many([("SADD", "set", *range(500)), ("DEL", "set")]) == [500, 1]
    assert client("SWAPDB", 3, 4) == "OK"
    eventually("the space comes back", lambda: used(lab, tenant) < 100)
    assert keyspace(lab, tenant) == {}


def test_a_watch_stays_with_its_database(labs: Labs) -> None:
    tenant = (lab := labs.start(hosts=1)).tenants[0]
    watcher, other = select(lab, tenant, 1), select(lab, tenant, 2)
    changes: dict[str, object] = {
        "SET key v": [],
        "SWAPDB 0 3": [],
        "MOVE key 1": None,
        "FLUSHDB": [],
        "SWAPDB 1 2": None,
    }
    for change, outcome in changes.items():
        watcher.many([("SELECT", 1), ("WATCH", "key"), ("SELECT", 2)])
        assert other(*change.split()) in ("OK", 1)
        assert watcher.many([("MULTI",), ("EXEC",)])[1] == outcome, change


def test_a_transaction_that_changes_its_database_touches_nothing(labs: Labs) -> None:
    tenant = (lab := labs.start(hosts=1)).tenants[0]
    client = select(lab, tenant, 1)
    requests = "MULTI,SELECT 1,SET a 1,EXEC,MULTI,SELECT 2,SET b 1,EXEC,SET c 1,SELECT 2,SET d 1".split(",")
    replies = [str(reply).split()[0] for reply in client.many([it.split() for it in requests])]
    assert replies[4:] == "OK ERR ERR EXECABORT ERR OK OK".split()
    assert keyspace(lab, tenant) == {"db1": (1, 0), "db2": (1, 0)}


@pytest.mark.parametrize("database", [0, 7])
def test_writes_go_on_behind_large_flushes_and_a_crash_brings_nothing_back(labs: Labs, database: int) -> None:
    tenant = (lab := labs.start(hosts=1)).tenants[0]
    assert select(lab, tenant, 1)("SET", "other", "v") == "OK"
    for turn in range(3):
        fill(client := select(lab, tenant, database), 3 * MANY)
        flush = [("MULTI",), ("FLUSHDB",), ("INCR", 9999), ("DBSIZE",), ("INFO", "memory"), ("EXEC",)]
        *replies, memory = client.many(flush)[-1]
        assert replies == ["OK", 1, 1] and int(memory.split(b"used_memory:")[1].split()[0]) > MANY
        if turn:
            lab.kill(tenant.host)
            lab.start(tenant.host)
            lab.settle()
        assert select(lab, tenant, database)("KEYS", "*") == [b"9999"]
    eventually("the space comes back", lambda: used(lab, tenant) == len("otherv99991"))


def test_a_tenant_at_its_quota_can_fill_it_again_straight_after_a_flush(labs: Labs) -> None:
    tenant = (lab := labs.start(hosts=1)).tenants[0]
    lab.admin("tenant", "set-quota", tenant.name, "8MiB")
    fill(client := select(lab, tenant, 2), 3 * MANY, "v" * 100)
    large = ["MSET", *(it for key in range(7) for it in (f"large{key}", "v" * (1 << 20)))]
    assert client(*large).startswith("OOM")
    assert client.many([("FLUSHDB",), large]) == ["OK", "OK"]
