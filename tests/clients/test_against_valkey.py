"""Seeded random commands go to Keelbox and to a real Valkey, and the replies must be the same bytes."""

import os
import random
import re
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator

import forms
import pytest
from fleet import Fleet, Tenant
from programs import eventually
from raw import Raw, Word
from test_expiry import used_bytes

DATABASES = ["0", "1", "15"]
KEYS = [b"", b"a", b"b", b"n", b"\x00\xff\r\n", b"k" * 1024]
HASHES = [b"h", b"g\r\n", b"h" * 1024]
# These may hold either type, so any command on them can fail.
MIXED = [b"x", b"y", b"z"]
FIELDS = [b"", b"f", b"g", b"\xff\xff", b"f" * 1024]
FLOATS = "0.1 0.2 -0.3 1e3 5.0e-3 .5 5. 1e17 1e-17 4e-18 1e300 1e4932 1e5000 1e-5000".split()
FLOATS += "inf -inf nan 1e e1 . +2 x".split()
NUMBERS: list[Word] = [0, 1, -1, 41, 2**63 - 1, -(2**63), 2**63, "007", "+1", " 1", "1 ", "-0", "1.0", ""]
Command = tuple[Word, ...]
pytestmark = pytest.mark.needs("valkey-server")


@pytest.fixture
def valkey() -> Iterator[list[Raw]]:
    """Two connections to an empty Valkey."""
    with tempfile.TemporaryDirectory() as folder:
        path = f"{folder}/socket"
        command = ["valkey-server", "--port", "0", "--unixsocket", path, "--save", ""]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.DEVNULL) as server:
            try:
                connections = [socket.socket(socket.AF_UNIX) for _ in range(2)]
                for connection in connections:
                    while connection.connect_ex(path) != 0:
                        assert server.poll() is None
                        time.sleep(0.01)
                yield [Raw(connection) for connection in connections]
            finally:
                server.terminate()


def timing(rng: random.Random) -> tuple[str, int]:
    """An option of SET, and a time that has long passed or is too far off to pass during the test."""
    seconds = rng.randrange(1, 10**6) * 1000
    return rng.choice(
        [
            ("EX", seconds),
            ("px", seconds * 1000),
            ("EXAT", rng.choice([1000, 4 * 10**9 + seconds % 3000])),
            ("PXAT", rng.choice([1000, 4 * 10**12 + seconds % 3000])),
        ]
    )


def string_command(rng: random.Random, among: list[bytes]) -> Command:
    key, keys = rng.choice(among), rng.choices(among, k=rng.randint(1, 4))
    value = rng.choice([*NUMBERS, rng.randbytes(rng.choice([1, 100, 5000]))])
    condition: list[Word] = rng.choice([[], ["NX"], ["xx"], ["IFEQ", str(rng.choice(NUMBERS[:3]))]])
    lifetime: list[Word] = rng.choice([[], ["KEEPTTL"], [*timing(rng)]])
    commands: list[Command] = [
        ("SET", key, value, *condition, *rng.choice([[], ["Get"]]), *lifetime),
        ("set", key, rng.choice(NUMBERS[:3])),
        (rng.choice(["SETNX", "APPEND", "GETSET"]), key, value),
        (rng.choice(["SETEX", "PSETEX"]), key, rng.randrange(1, 10**6) * 10**6, value),
        ("GETEX", key, *rng.choice([(), ("PERSIST",), timing(rng)])),
        ("DELIFEQ", key, rng.choice(NUMBERS[:3])),
        (rng.choice(["GET", "GETDEL", "STRLEN", "ECHO", "PING"]), key),
        (rng.choice(["GETRANGE", "SUBSTR"]), key, *rng.choices([0, 1, 3, -1, -2, -200, 200, 2**62], k=2)),
        ("SETRANGE", key, rng.choice([0, 1, 30]), rng.choice(["", "1", "ab"])),
        (rng.choice(["MSET", "MSETNX"]), *(word for key in keys for word in (key, value))),
    ]
    return rng.choice(commands)


def hash_command(rng: random.Random, among: list[bytes]) -> Command:
    key, field, fields = rng.choice(among), rng.choice(FIELDS), rng.choices(FIELDS, k=rng.randint(1, 4))
    value = rng.choice([*NUMBERS, rng.randbytes(rng.choice([1, 100, 5000]))])
    commands: list[Command] = [
        (rng.choice(["HSET", "HSET", "HMSET"]), key, *(word for field in fields for word in (field, value))),
        ("HSET", key, *(word for number in range(rng.choice([1, 100])) for word in (number, number))),
        ("HSETNX", key, field, value),
        (rng.choice(["HGET", "HEXISTS", "HSTRLEN"]), key, field),
        (rng.choice(["HMGET", "HDEL"]), key, *fields),
        ("HGETDEL", key, "FIELDS", len(fields), *fields),
        ("HLEN", key),
    ]
    return rng.choice(commands)


def sound_command(rng: random.Random) -> Command:
    """One that cannot fail as it runs."""
    every = KEYS + HASHES + MIXED
    key, (option, amount) = rng.choice(every), timing(rng)
    expire = {"EX": "EXPIRE", "px": "pexpire", "EXAT": "EXPIREAT", "PXAT": "PEXPIREAT"}[option]
    conditions = rng.choice(["", "", "NX", "xx", "GT", "LT", "XX LT"]).split()
    commands: list[Command] = [
        *(string_command(rng, KEYS) for _ in range(5)),
        *(hash_command(rng, HASHES) for _ in range(3)),
        (expire, key, rng.choice([amount] * 8 + [0, -1]), *conditions),
        (rng.choice(["TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME", "PERSIST", "TYPE"]), key),
        (rng.choice(["DEL", "UNLINK", "EXISTS", "MGET", "TOUCH"]), *rng.choices(every, k=rng.randint(1, 3))),
        ("COPY", *rng.sample(rng.choice([KEYS, HASHES, MIXED]), 2), *rng.choice([[], ["REPLACE"]])),
        (rng.choice(["DBSIZE", "PING", "UNWATCH"] * 10 + ["FLUSHDB"]),),
    ]
    return rng.choice(commands)


def doubtful_command(rng: random.Random) -> Command:
    key, hash_key, field = rng.choice(KEYS + MIXED), rng.choice(HASHES + MIXED), rng.choice(FIELDS)
    names = (
        "GET SET MSET MGET DEL INCR INCRBY APPEND STRLEN DBSIZE PING ECHO EXEC DISCARD GETDEL nosuch "
        "SETEX GETEX MSETNX GETRANGE SETRANGE DELIFEQ RENAME COPY EXPIRE PERSIST HSET HMSET HGET HDEL "
        "HINCRBY HGETDEL"
    )
    options = "NX XX GET IFEQ KEEPTTL PERSIST EX PX EXAT GT LT 0 -1 9000000000 9223372036854775807".split()
    commands: list[Command] = [
        string_command(rng, MIXED),
        hash_command(rng, MIXED),
        (rng.choice(["INCR", "DECR"]), key),
        (rng.choice(["INCRBY", "DECRBY"]), key, rng.choice(NUMBERS)),
        ("INCRBYFLOAT", key, rng.choice([*FLOATS, *NUMBERS, repr(rng.uniform(-100, 100))])),
        ("HINCRBY", hash_key, field, rng.choice(NUMBERS)),
        ("HINCRBYFLOAT", hash_key, field, rng.choice(FLOATS)),
        (rng.choice(["HGETALL", "HKEYS", "HVALS"]), hash_key),
        ("HRANDFIELD", hash_key, *rng.choice(["0", "x", "1000", "1000 WITHVALUES", "1 x", "1 x y"]).split()),
        (
            "HSCAN",
            hash_key,
            *rng.choice(["x", "0 COUNT 0", "0 COUNT 5000 NOVALUES", "0 COUNT 5000 MATCH 1*"]).split(),
        ),
        ("KEYS", rng.choice(["*", "?", "h*", "[a-h]"])),
        (rng.choice(["RENAME", "RENAMENX", "COPY"]), *rng.choices(rng.choice([KEYS, HASHES, MIXED]), k=2)),
        ("COPY", "x", "y", *rng.choice(["DB 0", "DB x", "DB", "DB 99", "x"]).split()),
        ("SET", key, 1, *rng.choices(options, k=rng.randint(1, 4))),
        (rng.choice(["GETEX", "EXPIRE", "PEXPIREAT"]), key, *rng.choices(options, k=rng.randint(1, 3))),
        (rng.choice(names.split()), *rng.choices(["x", "y", "-1", "x\r\ny", "z" * 100], k=rng.randint(0, 4))),
        ("SCAN", *rng.choice(["x", "0 COUNT 0", "0 COUNT x", "0 MATCH", "0 TYPE x", "0 NOVALUES"]).split()),
        ("SCAN", 0, "COUNT", 5000, "TYPE", rng.choice(["string", "hash", "set"])),
        ("CLIENT", *rng.choice([["GETNAME"], ["SETNAME", rng.choice(["", "a", "a b"])]])),
        ("CLIENT", "SETINFO", rng.choice(["lib-name", "x"]), rng.choice(["a", "a b"])),
        ("SELECT", rng.choice([*DATABASES, "99", "-1", "x"])),
        ("MOVE", rng.choice([key, hash_key]), rng.choice([*DATABASES, "16", "x"])),
        ("COPY", hash_key, hash_key, "DB", rng.choice(DATABASES), *rng.choice([[], ["REPLACE"]])),
        ("SWAPDB", *rng.choices([*DATABASES, "16", "x"], k=2)),
        ("HELLO", *rng.choice(["4", "x", "2 nosuch"]).split()),
        ("FLUSHDB", "x"),
    ]
    return rng.choice(commands)


def is_same(command: Command, ours: bytes, theirs: bytes) -> bool:
    """The same bytes, but for the order of a listing, and for the moments between the two servers' clocks."""
    name = str(command[0]).upper()
    if name in ("HGETALL", "HKEYS", "HVALS", "HRANDFIELD", "HSCAN", "KEYS", "SCAN"):
        return sorted(ours.split(b"\r\n")) == sorted(theirs.split(b"\r\n"))
    if name not in ("TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME", "EXEC"):
        return ours == theirs
    slack = 120 if name in ("TTL", "EXPIRETIME") else 120_000
    pieces = [re.split(rb"(?m)^:(\d{3,})\r$", reply) for reply in (ours, theirs)]
    times = zip(pieces[0][1::2], pieces[1][1::2], strict=False)
    return pieces[0][::2] == pieces[1][::2] and all(abs(int(a) - int(b)) <= slack for a, b in times)


def transaction(rng: random.Random) -> list[Command]:
    commands = [sound_command(rng) for _ in range(rng.randint(0, 4))]
    if rng.random() < 0.3:
        refused: list[Command] = [("nosuch",), ("GET",), ("MULTI",), ("WATCH", "a"), ("EXEC", "x")]
        commands.insert(rng.randint(0, len(commands)), rng.choice(refused))
    return [("MULTI",), *commands, (rng.choice(["EXEC", "EXEC", "DISCARD"]),)]


@pytest.mark.parametrize("protocol", [2, 3])
def test_replies_match(fleet: Fleet, tenant: Tenant, valkey: list[Raw], protocol: int) -> None:
    rng = random.Random(int(os.environ.get("KEELBOX_SEED", 0)) * 10 + protocol)
    keelbox = [Raw.logged_in(fleet, tenant, relayed) for relayed in (False, True)]
    for client in keelbox + valkey:
        assert not client.call("HELLO", protocol).startswith(b"-")
    for _ in range(500):
        commands: list[Command] = []
        for _ in range(rng.choice([1, 1, 3, 20, 150])):
            kind = rng.random()
            if kind < 0.1:
                commands += transaction(rng)
            elif kind < 0.15:
                commands.append(("WATCH", *rng.choices(KEYS + HASHES + MIXED, k=2)))
            else:
                commands.append(sound_command(rng) if kind < 0.7 else doubtful_command(rng))
                # Valkey carries on in its database after a refused SELECT, and Keelbox does not.
                if commands[-1][0] == "SELECT":
                    commands.append(("SELECT", rng.choice(DATABASES)))
                # In Valkey it spares a watched key that is in neither database.
                if commands[-1][0] == "SWAPDB":
                    commands.append(("UNWATCH",))
        side = rng.randrange(2)
        if any(command[0] == "SWAPDB" for command in commands):
            assert keelbox[1 - side].call("UNWATCH") == valkey[1 - side].call("UNWATCH")
        expected = list(zip(commands, valkey[side].pipeline(*commands), strict=True))
        for found, (command, reply) in zip(keelbox[side].pipeline(*commands), expected, strict=True):
            assert is_same(command, found, reply), (command, found, reply)


def without_trimmed_lag(reply: bytes, length: bytes) -> bytes:
    """Valkey 9.1.0 counts trimmed entries in a group's lag, which then passes the stream's length (B866)."""
    return re.sub(rb"(?<=\nlag\r\n:)\d+", lambda lag: b"%d" % min(int(lag[0]), int(length[1:])), reply)


def comparable(command: Command, reply: bytes) -> list[bytes]:
    """Without the order of a set, the times of deliveries, and the size of Valkey's tree."""
    name = str(command[0])
    if name == "XPENDING":
        reply = re.sub(rb":\d+(\r\n:\d+\r\n)", rb":idle\1", reply)
    elif name == "XINFO":
        reply = re.sub(rb"(radix-tree-\w+|idle|inactive)\r\n:\d+|:\d{13}", rb"\1", reply)
    lines = reply.split(b"\r\n")
    return sorted(lines) if name in "SMEMBERS SUNION SINTER SDIFF SRANDMEMBER SPOP".split() else lines


@pytest.mark.parametrize("kind", forms.FORMS)
@pytest.mark.parametrize(("protocol", "spread", "pipelines"), [(2, 12, 300), (3, 12, 300), (3, 4000, 30)])
def test_replies_on_collections_match(
    fleet: Fleet, tenant: Tenant, valkey: list[Raw], kind: str, protocol: int, spread: int, pipelines: int
) -> None:
    rng = random.Random(f"{os.environ.get('KEELBOX_SEED', 0)} {kind} {protocol} {spread}")
    ours, theirs = Raw.logged_in(fleet, tenant, relayed=spread < 100), valkey[0]
    for client in (ours, theirs):
        client.call("HELLO", protocol)
    for _ in range(pipelines):
        commands: list[Command] = [("DEL", "plain"), ("SET", "text", 1), ("SADD", "plain", "m0", "m1", 3)]
        if kind == "stream" and rng.random() < 0.2:
            commands += [("DEL", "a", "b"), *(("XADD", "a", f"{n // 2}-*", "n", n) for n in range(spread))]
            commands.append(("XGROUP", "CREATE", "a", "g", 0))
        for command in [forms.command(rng, kind, spread) for _ in range(40)]:
            commands += [("XLEN", *command[2:3])] * (command[0] == "XINFO") + [command]
        replies = theirs.pipeline(*commands)
        for command, found, reply, before in zip(
            commands, ours.pipeline(*commands), replies, [b"", *replies[:-1]], strict=True
        ):
            if command[0] == "XINFO":
                reply = without_trimmed_lag(reply, before)
            assert comparable(command, found) == comparable(command, reply), (command, found, reply)
    # Every change has counted its bytes rightly, and has left nothing behind but the last number given out.
    ours.call("DEL", *fleet.redis(tenant).keys())
    eventually(lambda: used_bytes(fleet.redis(tenant)) == 8)


def test_scores_are_printed_alike(fleet: Fleet, tenant: Tenant, valkey: list[Raw]) -> None:
    scores = [f"{digits}e{exponent}" for digits in (1, -25, 123456789) for exponent in range(-25, 20)]
    commands: list[Command] = [("ZADD", "z", "INCR", score, score) for score in scores]
    assert Raw.logged_in(fleet, tenant).pipeline(*commands) == valkey[0].pipeline(*commands)


def test_patterns_match_the_same_keys(fleet: Fleet, tenant: Tenant, valkey: list[Raw]) -> None:
    rng = random.Random(1)
    keys = {"".join(rng.choices("ab*]^-\\", k=rng.randint(1, 4))) for _ in range(300)}
    patterns = ["".join(rng.choices("aab**?[]^-\\", k=rng.randint(1, 6))) for _ in range(1000)]
    commands: list[Command] = [("MSET", *(word for key in keys for word in (key, 1)))]
    commands += [("SCAN", 0, "MATCH", pattern, "COUNT", 5000) for pattern in patterns]
    found, expected = Raw.logged_in(fleet, tenant).pipeline(*commands), valkey[0].pipeline(*commands)
    for command, ours, theirs in zip(commands, found, expected, strict=True):
        assert sorted(ours.split()) == sorted(theirs.split()), command


@pytest.mark.bug("B14")
def test_ranges_past_ascii_match_the_same_keys(fleet: Fleet, tenant: Tenant, valkey: list[Raw]) -> None:
    ends = [b"\x00", b"b", b"\x7f", b"\x80", b"\xc3", b"\xff"]
    commands: list[Command] = [("MSET", *(word for key in ends for word in (key, 1)))]
    commands += [("KEYS", b"[%s%s-%s]" % (no, a, b)) for no in (b"", b"^") for a in ends for b in ends]
    found, expected = Raw.logged_in(fleet, tenant).pipeline(*commands), valkey[0].pipeline(*commands)
    for command, ours, theirs in zip(commands, found, expected, strict=True):
        assert is_same(command, ours, theirs), command


@pytest.mark.bug("B14")
def test_hexadecimal_floats_add_up_the_same(fleet: Fleet, tenant: Tenant, valkey: list[Raw]) -> None:
    rng, commands = random.Random(14), list[Command]()
    pieces = [
        "0",
        "1",
        "8",
        "f",
        "A",
        "e",
        ".",
        "p",
        "P",
        "-",
        "+",
        "x",
        "f" * 20,
        "0" * 40,
        "p-3",
        "p16383",
        "p-16445",
        "p99999999999",
    ]
    for _ in range(3000):
        text = rng.choice(["0x", "0X", "-0x", "+0x", "--0x"]) + "".join(
            rng.choices(pieces, k=rng.randint(0, 5))
        )
        commands += [("SET", "n", rng.choice(["0", "0x.8"])), ("INCRBYFLOAT", "n", text)]
    found, expected = Raw.logged_in(fleet, tenant).pipeline(*commands), valkey[0].pipeline(*commands)
    assert [it for it in zip(commands, found, expected, strict=True) if it[1] != it[2]] == []
