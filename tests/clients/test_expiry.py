"""Keys expire on the ledger's time: never early, for good, and without being read."""

import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
import redis
from fleet import Fleet, Tenant, running
from programs import eventually
from raw import Raw

OK = b"+OK\r\n"


def used_bytes(client: redis.Redis) -> int:
    """It looks at no key, so it does not cause what it measures."""
    memory: Any = client.info("memory")
    return int(memory["used_memory"])


@pytest.mark.parametrize("command", ["SET", "PEXPIRE", "GETEX", "PEXPIREAT", "hash"])
def test_a_key_lives_for_its_time_and_no_longer(fleet: Fleet, tenant: Tenant, command: str) -> None:
    client, lifetime = Raw.logged_in(fleet, tenant), 0.4
    client.call(*(("HSET", "key", "field", 1) if command == "hash" else ("SET", "key", 1)))
    sent = time.time()
    requests: dict[str, tuple[str | int, ...]] = {
        "SET": ("SET", "key", 1, "PX", 400),
        "GETEX": ("GETEX", "key", "PX", 400),
        "PEXPIREAT": ("PEXPIREAT", "key", int(sent * 1000) + 401),
    }
    assert not client.call(*requests.get(command, ("PEXPIRE", "key", 400))).startswith(b"-")
    acknowledged = time.time()
    while True:
        asked = time.time()
        if client.call("EXISTS", "key") == b":0\r\n":
            break
        assert asked < acknowledged + lifetime + 0.1
    assert time.time() >= sent + lifetime
    assert client.pipeline(("PERSIST", "key"), ("TTL", "key"), ("DBSIZE",)) == [
        b":0\r\n",
        b":-2\r\n",
        b":0\r\n",
    ]


def test_no_command_finds_or_revives_an_expired_key(fleet: Fleet, tenant: Tenant) -> None:
    client = Raw.logged_in(fleet, tenant)
    for command, reply in [
        (("EXPIRE", "key", 100), b":0\r\n"),
        (("SET", "key", 2, "XX"), b"$-1\r\n"),
        (("SET", "key", 2, "IFEQ", 7), b"$-1\r\n"),
        (("SET", "key", 2, "NX"), OK),
        (("INCR", "key"), b":1\r\n"),
        (("HSET", "key", "field", 1), b":1\r\n"),
        (("RENAME", "key", "other"), b"-ERR no such key\r\n"),
        (("DEL", "key"), b":0\r\n"),
        (("KEYS", "*"), b"*0\r\n"),
        (("RANDOMKEY",), b"$-1\r\n"),
        (("DBSIZE",), b":0\r\n"),
    ]:
        assert client.call("SET", "key", 7, "PX", 1) == OK
        time.sleep(0.05)
        assert client.call(*command) == reply, command
        assert client.call("TTL", "key") in (b":-1\r\n", b":-2\r\n")


def test_a_watched_key_that_expires_aborts_and_one_that_only_waits_does_not(
    fleet: Fleet, tenant: Tenant
) -> None:
    client = Raw.logged_in(fleet, tenant)
    for lifetime, reply in [(1000, b"*-1\r\n"), (1_000_000, b"*1\r\n+OK\r\n")]:
        client.pipeline(("SET", "key", 1, "PX", lifetime), ("WATCH", "key"))
        time.sleep(1.2)
        assert client.pipeline(("MULTI",), ("SET", "other", 1), ("EXEC",))[-1] == reply


@pytest.mark.parametrize("write", [("SET", "key", 1), ("HSET", "key", "field", 1)])
def test_a_key_that_expired_before_the_watch_does_not_abort(
    fleet: Fleet, tenant: Tenant, write: tuple[str | int, ...]
) -> None:
    client = Raw.logged_in(fleet, tenant)
    for _ in range(5):
        client.pipeline(write, ("PEXPIRE", "key", 20))
        time.sleep(0.1)
        replies = client.pipeline(("WATCH", "key"), ("MULTI",), ("SET", "other", 1), ("EXEC",))
        assert replies[-1] == b"*1\r\n+OK\r\n"


def test_keys_that_expire_together_are_not_counted_while_they_are_swept(fleet: Fleet, tenant: Tenant) -> None:
    client, keys, end = Raw.logged_in(fleet, tenant), 40_000, time.time() + 6
    assert client.pipeline(("SET", "plain", 1), ("SET", "timed", 1, "EX", 1000)) == [OK, OK]
    for first in range(0, keys, 1000):
        client.pipeline(*(("SET", key, 1, "PXAT", int(end * 1000)) for key in range(first, first + 1000)))
    time.sleep(max(0, end + 0.05 - time.time()))
    assert client.call("DBSIZE") == b":2\r\n"
    # Each of these takes away a key that has been counted as expired.
    assert client.pipeline(("SET", 9998, 1), ("GET", 9999), ("DBSIZE",)) == [OK, b"$-1\r\n", b":3\r\n"]
    info: Any = fleet.redis(tenant).info("keyspace")
    assert info["db0"] == {"keys": 3, "expires": 1, "avg_ttl": 0}
    eventually(lambda: used_bytes(fleet.redis(tenant)) < 100)
    assert client.call("DBSIZE") == b":3\r\n"


def test_expired_keys_give_their_quota_back_unread(fleet: Fleet, tenant: Tenant) -> None:
    client = fleet.redis(tenant)
    client.set("kept", "value")
    before = used_bytes(client)
    pipeline, together = client.pipeline(transaction=False), int(time.time() + 3) * 1000
    for number in range(5000):
        pipeline.set(f"key{number}", os.urandom(200), px=500 + number // 10)
        pipeline.set(f"together{number}", 1, pxat=together)
    pipeline.hset("hash", mapping={str(number): number for number in range(5000)})
    pipeline.pexpire("hash", 700)
    pipeline.execute()
    counter_bytes = 8
    eventually(lambda: used_bytes(client) == before + counter_bytes)
    assert client.keys() == [b"kept"]


def test_a_crash_neither_shortens_a_lifetime_nor_stretches_it(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "1", "--tenants", "1") as fleet:
        (tenant,), host = fleet.tenants, fleet.hosts["host-0"]
        sent = time.time()
        writes = [("SET", "short", 1, "PX", 1500), ("SET", "long", 1, "EX", 1000)]
        assert Raw.logged_in(fleet, tenant).pipeline(*writes) == [OK, OK]
        acknowledged = time.time()
        host["pid"].kill()
        time.sleep(2)
        with subprocess.Popen(host["argv"], stderr=subprocess.DEVNULL) as restarted:
            try:
                client = fleet.redis(tenant)

                def is_swept() -> bool:
                    try:
                        return used_bytes(client) < 40
                    except redis.RedisError:
                        return False

                eventually(is_swept)
                deadline: Any = client.pexpiretime("long")
                assert sent + 1000 <= deadline / 1000 + 0.001 <= acknowledged + 1001
                assert client.keys() == [b"long"]
            finally:
                restarted.terminate()


def test_time_and_info_describe_the_ledger_and_this_tenant_alone(fleet: Fleet, tenant: Tenant) -> None:
    neighbour = fleet.redis(fleet.new_tenant())
    neighbour.mset({str(number): 1 for number in range(10)})
    client, before = fleet.redis(tenant), time.time()
    now: Any = client.time()
    assert before - 0.01 <= now[0] + now[1] / 1e6 <= time.time() + 0.1
    client.set("a", "12345")
    client.set("b", 1, ex=100)
    info: Any = client.info()
    assert info["db0"] == {"keys": 2, "expires": 1, "avg_ttl": 0}
    assert (info["connected_clients"], info["maxmemory"]) == (1, 16 << 30)
    assert 8 <= info["used_memory"] < 100 and info["uptime_in_seconds"] >= 0


def test_expired_keys_stop_no_read_while_both_mirrors_are_down(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts=3", "--tenants=1") as fleet:
        tenant = fleet.tenants[0]
        client, ends = Raw.logged_in(fleet, tenant), int(time.time() * 1000) + 4000
        client.pipeline(("SET", "kept", 1), ("SET", "key", 1, "PXAT", ends), ("HSET", "hash", "field", 1))
        assert client.call("PEXPIREAT", "hash", ends) == b":1\r\n"
        for name, host in fleet.hosts.items():
            if name != tenant.host:
                host["pid"].send_signal(signal.SIGKILL)
        time.sleep(max(2, ends / 1000 + 0.2 - time.time()))
        reads = [("GET", "key"), ("HLEN", "hash"), ("TTL", "key"), ("DBSIZE",), ("SCAN", 0)]
        found = [b"$-1\r\n", b":0\r\n", b":-2\r\n", b":1\r\n", b"*2\r\n$1\r\n0\r\n*1\r\n$4\r\nkept\r\n"]
        assert [client.call(*read) for read in reads] == found
        assert client.call("SET", "kept", 2).startswith(b"-TRYAGAIN")
