"""`keelbox connect` gives stock clients their tenant's records on loopback, and says what is wrong."""

import dataclasses
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import redis
from connecting import Connect, command, connected
from fleet import ROOT, Fleet, Tenant
from lab import Labs
from raw import encode
from test_upgrade import settled, started
from waiting import eventually

IOREDIS = """
const Redis = require("ioredis"), assert = require("assert");
(async () => {
  const [client, listener] = [new Redis(process.argv[1]), new Redis(process.argv[1])];
  await listener.subscribe("news");
  const heard = new Promise((resolve) => listener.on("message", (_, text) => resolve(text)));
  await client.watch("n");
  assert.deepEqual(await client.multi().incr("n").publish("news", "hi").exec(), [[null, 1], [null, 1]]);
  assert.equal(await heard, "hi");
  process.exit(0);
})();
"""


@pytest.fixture
def connect(fleet: Fleet, tenant: Tenant) -> Iterator[Connect]:
    with connected(fleet, tenant, [tenant.host]) as running:
        yield running


def failure(fleet: Fleet, tenant: Tenant, *flags: str) -> str:
    words = command(fleet, tenant, list(fleet.hosts), *(flags or ["--records=127.0.0.1:0"]))
    env = os.environ | {"KEELBOX_SECRET": tenant.secret}
    done = subprocess.run(words, env=env, capture_output=True, text=True, timeout=60)
    assert done.returncode != 0
    return done.stderr


@pytest.mark.parametrize("protocol", [2, 3])
def test_redis_py_has_every_kind_of_command(
    fleet: Fleet, tenant: Tenant, connect: Connect, protocol: int
) -> None:
    client: Any = redis.Redis(port=connect.port, db=3, protocol=protocol)
    elsewhere: Any = fleet.redis(tenant, db=3)
    value = os.urandom(1 << 20)
    assert client.set("large", value) and elsewhere.get("large") == client.get("large") == value
    assert client.register_script("return redis.call('incrby', KEYS[1], ARGV[1])")(["n"], [5]) == 5

    with client.pipeline() as transaction, pytest.raises(redis.WatchError):
        transaction.watch("n")
        elsewhere.incr("n")
        transaction.multi()
        transaction.incr("n").execute()
    assert client.pipeline().incr("n").get("n").execute() == [7, b"7"]

    listener = client.pubsub()
    listener.subscribe("news")
    assert listener.get_message(timeout=60)["type"] == "subscribe"
    assert client.publish("news", "hi") == 1
    assert listener.get_message(timeout=60)["data"] == b"hi"

    threading.Timer(0.2, elsewhere.rpush, ["jobs", "one"]).start()
    assert list(client.blpop("jobs")) == [b"jobs", b"one"]
    assert client.blpop("jobs", 0.05) is None


@pytest.mark.needs("node")
def test_ioredis_with_a_password_that_it_no_longer_needs(connect: Connect) -> None:
    env = os.environ | {"NODE_PATH": str(ROOT / ".tools/node_modules")}
    subprocess.run(["node", "-e", IOREDIS, f"redis://:old@127.0.0.1:{connect.port}"], env=env, check=True)


@pytest.mark.needs("valkey-cli")
def test_valkey_cli_loads_a_long_pipeline(connect: Connect) -> None:
    cli = ["valkey-cli", "-p", str(connect.port)]
    pipeline = b"".join(encode("SET", number, "v" * 100) for number in range(20_000))
    loaded = subprocess.run([*cli, "--pipe"], input=pipeline, capture_output=True, check=True)
    assert b"errors: 0, replies: 20000" in loaded.stdout
    assert subprocess.check_output([*cli, "-3", "DBSIZE"]) == b"20000\n"


@pytest.mark.parametrize("program", ["with_locks_and_limits.py", "with_rq.py"])
def test_a_program_runs_with_nothing_but_the_url(connect: Connect, program: str) -> None:
    words = [sys.executable, str(Path(__file__).parent / "programs" / program)]
    done = subprocess.run(words, env=os.environ | {"REDIS_URL": connect.url}, capture_output=True, text=True)
    assert (done.stdout, done.returncode) == ("done\n", 0), done.stderr


def test_a_login_is_checked_only_if_it_names_a_tenant(fleet: Fleet, tenant: Tenant, connect: Connect) -> None:
    client, reader = connect.client(), fleet.add_credential(tenant, "reader", "--read-only")
    for login in [("x",), ("default", "x"), (tenant.name, tenant.secret), ("y",)]:
        assert client.many([("AUTH", *login), ("SET", "k", "v")]) == ["OK", "OK"]
    assert b"proto" in client("HELLO", 3, "AUTH", "default", "x")
    assert client("AUTH", tenant.name, "wrong").startswith("WRONGPASS")
    assert client("AUTH", tenant.name, reader.secret) == "OK"
    assert client("SET", "k", "w").startswith("NOPERM")

    other = fleet.tenants[0]
    refused, write = connect.client().many([("AUTH", other.name, other.secret), ("SET", "k", "w")])
    assert "bound to" in refused and "other data" in write
    assert connect.client()("GET", "k") == b"v"


def test_a_read_only_secret_cannot_write(fleet: Fleet, tenant: Tenant) -> None:
    with connected(fleet, fleet.add_credential(tenant, "reader", "--read-only")) as connect:
        read, write = connect.client().many([("GET", "k"), ("SET", "k", "v")])
        assert read is None and write.startswith("NOPERM")


def test_neither_a_web_page_nor_a_run_gets_through_the_port(connect: Connect) -> None:
    client = connect.client()
    client.send(b"POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET k v\r\n")
    assert (client.reply(), client.reply()) == (b"-ERR Protocol error: this is not an HTTP server\r\n", b"")
    refused, read = connect.client().many([("KEELBOX.VOLUMES", 9), ("GET", "k")])
    assert "cannot open volumes" in refused and read is None


@pytest.mark.parametrize("padding", [0, 1 << 20])
def test_a_write_that_is_sent_just_before_a_close_runs_ahead_of_the_next(
    connect: Connect, padding: int
) -> None:
    stayer = connect.client()
    for number in range(20):
        leaver = connect.client()
        assert leaver("PING") == "PONG"
        leaver.send(
            encode("SET", "padding", "v" * padding) * bool(padding) + encode("RPUSH", "list", 2 * number)
        )
        leaver.close()
        stayer("RPUSH", "list", 2 * number + 1)
    pushed = [int(it) for it in stayer("LRANGE", "list", 0, -1)]
    assert pushed == sorted(pushed) and (len(pushed) == 40 or padding)

    leaver = connect.client()
    leaver.send(encode("INCR", "n"))
    leaver.socket.shutdown(socket.SHUT_WR)
    assert (leaver.reply(), leaver.reply()) == (b":1\r\n", b"")


@pytest.mark.bug("B3401")
def test_only_the_end_of_a_long_request_waits_for_a_closed_connection(labs: Labs) -> None:
    """With the ledger away, the closed connection's write would be cut for whoever waited."""
    lab = labs.start(hosts=1)
    with connected(lab, lab.tenants[0]) as connect:
        stayer, leaver = connect.client(), connect.client()
        assert (stayer("SET", "n", 0), leaver("GET", "n")) == ("OK", b"0")
        request = encode("MSET", *("page", "x" * (1 << 20)) * 16)
        with lab.paused(*lab.replicas):
            leaver.send(encode("INCR", "n"))
            leaver.socket.shutdown(socket.SHUT_WR)
            stayer.send(request[:-1])
        assert leaver.reply() == b":1\r\n"
        stayer.send(request[-1:])
        assert stayer.value() == "OK"


def test_the_tenant_is_billed_for_what_goes_through_it(
    fleet: Fleet, tenant: Tenant, connect: Connect
) -> None:
    def usage() -> Any:
        return next(
            it for it in json.loads(fleet.admin("usage", "--json"))["tenants"] if it["name"] == tenant.name
        )

    assert connect.client().many([("SET", "k", "v" * 10_000), ("GET", "k")] * 10)[0] == "OK"
    eventually("it is billed", lambda: usage()["requests"] >= 20)
    assert 100_000 < usage()["received_bytes"] < 110_000 and 100_000 < usage()["sent_bytes"] < 110_000


def test_it_says_why_it_cannot_start(fleet: Fleet, tenant: Tenant, connect: Connect) -> None:
    assert "the secret is wrong" in failure(fleet, dataclasses.replace(tenant, secret="wrong"))
    assert "must be on loopback" in failure(fleet, tenant, "--records=0.0.0.0:6379")
    assert "cannot listen on" in failure(fleet, tenant, f"--records=localhost:{connect.port}")
    fleet.admin("tenant", "suspend", tenant.name)
    assert "the tenant is suspended" in failure(fleet, tenant)


def test_it_says_that_a_fleet_at_level_9_must_finish_its_upgrade(tmp_path: Path) -> None:
    shutil.unpack_archive(Path(__file__).parent / "upgrades/0.9.0.tar.xz", tmp_path)
    with started(tmp_path, None):
        fleet = settled(tmp_path, tenants=2)
        assert "the fleet is at level 9" in failure(fleet, fleet.tenants[0])


def test_it_waits_out_a_suspension_and_ends_with_its_secret(
    fleet: Fleet, tenant: Tenant, connect: Connect
) -> None:
    fleet.admin("tenant", "suspend", tenant.name)
    connect.says("the tenant is suspended")
    assert connect.client()("SET", "k", "v").startswith("SUSPENDED")
    fleet.admin("tenant", "resume", tenant.name)
    eventually("it is back", lambda: len(connect.ways()) == 2)
    assert connect.client()("GET", "k") is None

    fleet.admin("tenant", "rotate-secret", tenant.name)
    assert connect.process.wait(60) == 1
    connect.says("the secret is wrong or has been replaced")


@pytest.mark.bug("B3123")
def test_it_says_suspended_only_before_the_resumption(fleet: Fleet, tenant: Tenant, connect: Connect) -> None:
    for _ in range(3):
        fleet.admin("tenant", "suspend", tenant.name)
        eventually("it is refused", lambda: str(connect.client()("GET", "k")).startswith("SUSPENDED"))
        time.sleep(1)  # Its tries become rare.
        fleet.admin("tenant", "resume", tenant.name)
        assert not str(connect.client()("GET", "k")).startswith("SUSPENDED")


def test_it_takes_the_next_secret_from_its_file(fleet: Fleet, tenant: Tenant, tmp_path: Path) -> None:
    old, new = (fleet.add_credential(tenant, label) for label in ["old", "new"])
    (file := tmp_path / "secret").write_text(old.secret)
    with connected(fleet, tenant, [tenant.host], f"--secret-file={file}") as connect:
        client = connect.client()
        assert client("INCR", "n") == 1
        file.write_text(f"{new.secret}\r\n")
        fleet.admin("tenant", "credential", "revoke", tenant.name, "old")
        assert client("INCR", "n") == 2


def test_sigterm_answers_what_is_under_way(connect: Connect) -> None:
    client = connect.client()
    assert client("SET", "n", 0) == "OK"
    client.send(encode("INCR", "n") * 100)
    connect.process.terminate()
    assert [client.value() for _ in range(100)] == list(range(1, 101))
    client.close()
    assert connect.process.wait(60) == 0
