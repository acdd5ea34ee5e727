"""Seeded random commands go to Keelbox and to a real Valkey, and the replies must be the same bytes."""

import os
import random
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator

import pytest
from fleet import Fleet, Tenant
from raw import Raw, Word

KEYS = [b"", b"a", b"b", b"n", b"\x00\xff\r\n", b"k" * 1024]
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


def sound_command(rng: random.Random) -> Command:
    """One that cannot fail as it runs."""
    key, keys = rng.choice(KEYS), rng.choices(KEYS, k=rng.randint(1, 4))
    value = rng.choice([*NUMBERS, rng.randbytes(rng.choice([1, 100, 5000]))])
    condition = rng.choice([[], ["NX"], ["xx"], ["IFEQ", str(rng.choice(NUMBERS[:3]))]])
    options: list[Word] = [*condition, *rng.choice([[], ["Get"]])]
    commands: list[Command] = [
        ("SET", key, value, *options),
        ("set", key, rng.choice(NUMBERS[:3])),
        (rng.choice(["SETNX", "APPEND"]), key, value),
        (rng.choice(["GET", "GETDEL", "STRLEN", "TYPE", "ECHO", "PING"]), key),
        (rng.choice(["DEL", "UNLINK", "EXISTS", "MGET"]), *keys),
        ("MSET", *(word for key in keys for word in (key, value))),
        (rng.choice(["DBSIZE", "PING", "UNWATCH"]),),
    ]
    return rng.choice(commands)


def doubtful_command(rng: random.Random) -> Command:
    key = rng.choice(KEYS)
    names = "GET SET MSET MGET DEL INCR INCRBY APPEND STRLEN DBSIZE PING ECHO EXEC DISCARD GETDEL nosuch"
    commands: list[Command] = [
        (rng.choice(["INCR", "DECR"]), key),
        (rng.choice(["INCRBY", "DECRBY"]), key, rng.choice(NUMBERS)),
        ("SET", key, 1, *rng.choices(["NX", "XX", "GET", "IFEQ", "1"], k=rng.randint(1, 4))),
        (rng.choice(names.split()), *rng.choices(["a", "n", "1", "x\r\ny", "z" * 100], k=rng.randint(0, 3))),
        ("SCAN", *rng.choice(["x", "0 COUNT 0", "0 COUNT x", "0 MATCH", "0 TYPE x"]).split()),
        ("CLIENT", *rng.choice([["GETNAME"], ["SETNAME", rng.choice(["", "a", "a b"])]])),
        ("SELECT", rng.choice(["0", "99", "x"])),
        ("HELLO", *rng.choice(["4", "x", "2 nosuch"]).split()),
    ]
    return rng.choice(commands)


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
                commands.append(("WATCH", *rng.choices(KEYS, k=2)))
            else:
                commands.append(sound_command(rng) if kind < 0.7 else doubtful_command(rng))
        side = rng.randrange(2)
        expected = list(zip(commands, valkey[side].pipeline(*commands), strict=True))
        for found, (command, reply) in zip(keelbox[side].pipeline(*commands), expected, strict=True):
            assert found == reply, command


def test_patterns_match_the_same_keys(fleet: Fleet, tenant: Tenant, valkey: list[Raw]) -> None:
    rng = random.Random(1)
    keys = {"".join(rng.choices("ab*]^-\\", k=rng.randint(1, 4))) for _ in range(300)}
    patterns = ["".join(rng.choices("aab**?[]^-\\", k=rng.randint(1, 6))) for _ in range(1000)]
    commands: list[Command] = [("MSET", *(word for key in keys for word in (key, 1)))]
    commands += [("SCAN", 0, "MATCH", pattern, "COUNT", 5000) for pattern in patterns]
    found, expected = Raw.logged_in(fleet, tenant).pipeline(*commands), valkey[0].pipeline(*commands)
    for command, ours, theirs in zip(commands, found, expected, strict=True):
        assert sorted(ours.split()) == sorted(theirs.split()), command
