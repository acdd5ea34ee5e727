"""Where Keelbox goes beyond Valkey: logging in, ordered scans, whole transactions, quotas and receipts."""

import json
import os
from pathlib import Path
from typing import Any

import pytest
from fleet import Fleet, Tenant, running
from raw import Raw, Word, encode
from waiting import eventually

OK = b"+OK\r\n"
both_ways = pytest.mark.parametrize("relayed", [False, True])


@both_ways
def test_only_the_right_secret_opens_a_connection(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    # A new fleet takes seconds to be sure that a name is unknown, and no write may wait for 4 s behind that.
    probe = Raw.stranger(fleet, tenant, relayed)
    eventually("names are denied", lambda: probe.call("AUTH", "nobody", "x").startswith(b"-WRONGPASS"))
    client, other = Raw.stranger(fleet, tenant, relayed), fleet.tenants[0]
    replies = client.pipeline(
        ("SET", "a", 1),
        ("HELLO", 3),
        ("AUTH", tenant.secret),
        ("AUTH", tenant.name, other.secret),
        ("HELLO", 3, "AUTH", tenant.name, ""),
        ("AUTH", "nobody", tenant.secret),
        ("AUTH", b"../\xff", tenant.secret),
        ("PING",),
        ("AUTH", tenant.name, tenant.secret),
        ("AUTH", other.name, other.secret),
        ("AUTH", tenant.name, tenant.secret),
        ("AUTH", tenant.name, "wrong"),
        ("SET", "b", "x" * 100_000),
        ("GET", "a"),
        ("QUIT",),
    )
    words = b" ".join(reply.split()[0] for reply in replies).decode()
    assert words == "-NOAUTH -NOAUTH " + "-WRONGPASS " * 5 + "-NOAUTH +OK -ERR +OK -WRONGPASS +OK $-1 +OK"
    assert client.reply() == b""
    assert fleet.redis(tenant).strlen("b") == 100_000


def test_a_scan_goes_in_key_order_across_connections_and_writes(fleet: Fleet, tenant: Tenant) -> None:
    clients: list[Any] = [fleet.redis(tenant, relayed) for relayed in (False, True)]
    keys = sorted({b"", *(b"long" * 200 + os.urandom(3) for _ in range(500))})
    clients[0].mset(dict.fromkeys(keys, 1))
    cursor, seen = 0, list[bytes]()
    while cursor != 0 or not seen:
        clients.reverse()
        cursor, page = clients[0].scan(cursor, count=37)
        assert cursor < 2**53
        clients[1].delete(*page[::2])
        seen += page
    assert seen == keys
    assert Raw.logged_in(fleet, tenant).call("SCAN", 12345).startswith(b"-ERR invalid cursor")


@pytest.mark.parametrize(
    "failure",
    [
        ("INCR", "text"),
        ("SET", "b", 1, "EX", 0),
        ("HSET", "text", "f", 1),
        ("nosuch",),
        ("SET", "b", b"x" * (2 << 20)),
        ("AUTH", "a", "b"),
        ("HELLO", 2),
    ],
    ids=lambda command: command[0],
)
def test_no_error_splits_a_transaction(fleet: Fleet, tenant: Tenant, failure: tuple[Word, ...]) -> None:
    replies = Raw.logged_in(fleet, tenant).pipeline(
        ("SET", "text", "x"),
        ("MULTI",),
        ("SET", "a", 1),
        failure,
        ("DEL", "text"),
        ("EXEC",),
        *[("AUTH", tenant.name, tenant.secret)] * (failure[0] == "AUTH"),
        ("MGET", "a", "text"),
    )
    assert replies[5].startswith(b"-EXECABORT ")
    assert replies[-1] == b"*2\r\n$-1\r\n$1\r\nx\r\n"


def test_reads_and_deletes_work_beside_writes_over_quota(fleet: Fleet, tenant: Tenant) -> None:
    fleet.admin("tenant", "set-quota", tenant.name, "1MiB")
    client = Raw.logged_in(fleet, tenant)
    assert client.call("SET", "a", b"x" * 1_048_000) == OK
    more = ("SET", "b", b"x" * 1000)
    replies = client.pipeline(("STRLEN", "a"), more, ("EXISTS", "b"), ("DEL", "a"), more)
    assert [reply.split()[0] for reply in replies] == [b":1048000", b"-OOM", b":0", b":1", b"+OK"]


@both_ways
def test_a_new_secret_closes_connections_after_their_replies(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    client = Raw.logged_in(fleet, tenant, relayed)
    client.send(encode("INCR", "n") * 1000)
    assert client.reply() == b":1\r\n"
    secret = json.loads(fleet.admin("tenant", "rotate-secret", tenant.name, "--json"))["secret"]
    counted = 1 + sum(reply.startswith(b":") for reply in iter(client.reply, b""))
    assert fleet.redis(Tenant(tenant.name, secret, tenant.host)).get("n") == b"%d" % counted


@both_ways
def test_a_receipt_moves_on_with_each_write(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    receipt, write = ("KEELBOX.RECEIPT",), ("INCR", "n")
    replies = Raw.logged_in(fleet, tenant, relayed).pipeline(receipt, write, receipt, write, receipt)
    assert len({bytes.fromhex(reply.split()[1].decode()) for reply in replies[::2]}) == 3


def test_a_long_read_is_not_confirmed_by_the_one_before_it(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts=1", "--tenants=1", "--ledger-replicas=1") as fleet:
        client, keys = Raw.logged_in(fleet, fleet.tenants[0]), range(100)
        assert client.call("MGET", *keys) == b"*100\r\n" + b"$-1\r\n" * 100
        (replica,) = fleet.cluster["ledger"]
        replica["pid"].kill()
        assert client.call("MGET", *keys).startswith(b"-TRYAGAIN")
