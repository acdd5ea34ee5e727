"""Hashes and whole-tenant commands at sizes that one transaction does not cover."""

from collections import Counter
from typing import Any

import pytest
import redis
from fleet import Fleet, Tenant
from programs import eventually
from raw import Raw
from test_expiry import used_bytes

FIELDS = 30_000


def fill(client: redis.Redis, key: str) -> dict[bytes, bytes]:
    fields = {b"field:%d" % number: b"%d" % number for number in range(FIELDS)}
    assert client.hset(key, items=[word for pair in fields.items() for word in pair]) == FIELDS
    return fields


def test_a_large_hash_is_listed_copied_renamed_and_deleted(fleet: Fleet, tenant: Tenant) -> None:
    client: Any = fleet.redis(tenant)
    fields = fill(client, "hash")
    assert client.copy("hash", "copy") and client.rename("hash", "renamed")
    assert client.hset("renamed", "field:7", "changed") == 0
    assert list(client.hscan_iter("copy", count=1000)) == sorted(fields.items())
    assert client.hgetall("renamed") == {**fields, b"field:7": b"changed"}
    # The new hash must not meet the old one's fields, which are still being deleted.
    replies = client.pipeline().delete("copy").hset("copy", "new", 1).hgetall("copy").execute()
    assert replies == [1, 1, {b"new": b"1"}]
    assert client.set("renamed", "a string")
    eventually(lambda: used_bytes(client) < 100)
    assert client.hgetall("copy") == {b"new": b"1"}


def test_random_choices_come_from_all_over(fleet: Fleet, tenant: Tenant) -> None:
    client: Any = fleet.redis(tenant)
    fields = fill(client, "hash")
    chosen = {client.hrandfield("hash") for _ in range(60)}
    assert chosen <= fields.keys() and len({field[:7] for field in chosen}) >= 5
    assert len(set(client.hrandfield("hash", 1000))) == 1000
    client.hset("small", mapping={"a": 1, "b": 2})
    assert min(Counter(client.hrandfield("small", -1000))[field] for field in (b"a", b"b")) > 350
    assert {client.randomkey() for _ in range(40)} == {b"hash", b"small"}
    assert (
        Raw.logged_in(fleet, tenant)
        .call("HRANDFIELD", "small", -(2**62))
        .startswith(b"-ERR the reply is over")
    )


def test_a_large_flush_is_one_instant_to_every_client(fleet: Fleet, tenant: Tenant) -> None:
    client: Any = fleet.redis(tenant)
    fill(client, "hash")
    client.mset({f"key{number}": number for number in range(FIELDS)})
    raw = Raw.logged_in(fleet, tenant)
    refused = raw.pipeline(("MULTI",), ("FLUSHDB",), ("SET", "a", "x"), ("INCR", "a"), ("EXEC",))[-1]
    assert refused.startswith(b"-EXECABORT") and b"command 3 failed" in refused
    assert client.dbsize() == FIELDS + 1
    replies = raw.pipeline(("FLUSHALL",), ("SET", "z", 1), ("EXISTS", "key9999", "hash"), ("KEYS", "*"))
    assert replies == [b"+OK\r\n", b"+OK\r\n", b":0\r\n", b"*1\r\n$1\r\nz\r\n"]
    eventually(lambda: used_bytes(client) == 2)


def test_replacing_a_field_counts_as_a_change_to_a_watched_hash(fleet: Fleet, tenant: Tenant) -> None:
    watcher, writer = Raw.logged_in(fleet, tenant), Raw.logged_in(fleet, tenant)
    assert watcher.pipeline(("HSET", "hash", "field", "old"), ("WATCH", "hash")) == [b":1\r\n", b"+OK\r\n"]
    assert writer.call("HSET", "hash", "field", "new") == b":0\r\n"
    assert watcher.pipeline(("MULTI",), ("HSET", "hash", "field", "lost"), ("EXEC",))[2] == b"*-1\r\n"
    assert writer.call("HGET", "hash", "field") == b"$3\r\nnew\r\n"


@pytest.mark.bug("B233")
def test_a_reply_of_many_short_strings_is_judged_by_their_own_size(fleet: Fleet, tenant: Tenant) -> None:
    client = Raw.logged_in(fleet, tenant)
    assert client.call("HSET", "hash", "f", "v") == b":1\r\n"
    assert client.call("HRANDFIELD", "hash", -2_000_000) == b"*2000000\r\n" + b"$1\r\nf\r\n" * 2_000_000
    assert client.call("HRANDFIELD", "hash", -3_000_001).endswith(b"its limit of 3000000 strings\r\n")
