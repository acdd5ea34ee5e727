"""Malformed and oversized traffic gets a clear answer."""

import contextlib
import os
import re
import socket
import time

import pytest
from fleet import Fleet, Tenant
from raw import Raw, encode

OK = b"+OK\r\n"
MIB = 1 << 20


def test_a_plain_text_client_gets_nothing(fleet: Fleet, tenant: Tenant) -> None:
    answer = b""
    with socket.create_connection(("127.0.0.1", fleet.port(tenant)), timeout=60) as plain:
        plain.sendall(encode("AUTH", tenant.name, tenant.secret) + encode("SET", "a", 1))
        with contextlib.suppress(ConnectionResetError):
            answer = plain.makefile("rb").read()
    tls_alert = b"\x15"
    assert answer[:1] in (b"", tls_alert) and len(answer) <= 7
    assert fleet.redis(tenant).dbsize() == 0


@pytest.mark.parametrize("is_logged_in", [False, True])
@pytest.mark.parametrize(
    "data",
    [b"*x\r\n", b"*1\r\n" * 100_000, b"*1\r\n$-5\r\n", b"*1\r\n$99999999999\r\n", b"*1\r\n$1\r\nabc\r\n"]
    + [b"a" * 100_000, b"*" + b"1" * 100_000, b'get "a\r\n'],
    ids=lambda data: repr(data[:12]),
)
def test_a_broken_stream_gets_an_error_and_is_closed(fleet: Fleet, data: bytes, is_logged_in: bool) -> None:
    client = (Raw.logged_in if is_logged_in else Raw.stranger)(fleet, fleet.tenants[0])
    client.send(data)
    assert client.reply().startswith(b"-ERR Protocol error: ")
    assert client.reply() == b""


@pytest.mark.parametrize("data", [b"*11\r\n", b"*2\r\n$4\r\nAUTH\r\n$5000\r\n"])
def test_limits_are_small_before_auth(fleet: Fleet, data: bytes) -> None:
    client = Raw.stranger(fleet, fleet.tenants[0])
    client.send(data)
    assert client.reply().startswith(b"-ERR Protocol error: before AUTH, ")
    assert client.reply() == b""


def test_writes_before_a_broken_request_are_answered(fleet: Fleet, tenant: Tenant) -> None:
    client = Raw.logged_in(fleet, tenant)
    client.send(b"set a 'b c'\r\n\r\nGET a\n*x\r\n" + encode("SET", "late", 1))
    assert [client.reply() for _ in range(2)] == [OK, b"$3\r\nb c\r\n"]
    assert client.reply().startswith(b"-ERR Protocol error")
    assert fleet.redis(tenant).exists("late") == 0


def test_oversized_requests_fail_and_the_connection_carries_on(fleet: Fleet, tenant: Tenant) -> None:
    client, full = Raw.logged_in(fleet, tenant), os.urandom(MIB)
    assert client.call("SET", "full", full) == OK
    for command in [
        ("SET", "k" * 1025, 1),
        ("MSET", "a", 1, "k" * 1025, 1),
        ("MSET", "a", 1, "b", full + b"!"),
        ("MSET", *("a", full) * 65),
        ("DEL", *["full"] * 200_001),
        ("APPEND", "full", "!"),
        ("MGET", *["full"] * 65),
    ]:
        assert re.match(rb"-ERR .* over its limit of \d+ ", client.call(*command)), command[0]
    assert client.pipeline(("DBSIZE",), ("STRLEN", "full")) == [b":1\r\n", b":%d\r\n" % MIB]


def test_the_largest_request_and_reply_fit_in_a_tenants_share(fleet: Fleet, tenant: Tenant) -> None:
    client, values = fleet.redis(tenant, retry=None), {str(number): os.urandom(MIB) for number in range(63)}
    assert client.mset(values)
    assert client.mget(list(values)) == list(values.values())


def test_a_request_sent_while_replies_are_blocked_is_answered(fleet: Fleet, tenant: Tenant) -> None:
    client = Raw.logged_in(fleet, tenant)
    assert client.call("SET", "big", os.urandom(MIB)) == OK
    client.send(encode("GET", "big") * 60)
    for _ in range(3):
        time.sleep(0.2)
        client.send(encode("PING"))
    assert [len(client.reply()) > MIB for _ in range(63)] == [True] * 60 + [False] * 3
