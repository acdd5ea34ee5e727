"""redis-py and Valkey's own tools, with their default settings."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import redis
from fleet import Fleet, Tenant
from lab import Labs
from raw import encode


def tool(program: str, fleet: Fleet, tenant: Tenant, *arguments: str, stdin: bytes = b"") -> bytes:
    login = ["--tls", "--cacert", fleet.ca, "-p", str(fleet.port(tenant)), "--user", tenant.name]
    if program == "valkey-cli":
        login.append("--no-auth-warning")
    done = subprocess.run(
        [program, *login, "-a", tenant.secret, *arguments], input=stdin, capture_output=True
    )
    assert (done.returncode, done.stderr) == (0, b"")
    return done.stdout


@pytest.mark.parametrize("relayed", [False, True])
@pytest.mark.parametrize("options", [{}, {"protocol": 2}, {"protocol": 3, "client_name": "app"}])
def test_redis_py(fleet: Fleet, tenant: Tenant, relayed: bool, options: dict[str, Any]) -> None:
    client: Any = fleet.redis(tenant, relayed, **options)
    key, value = os.urandom(1024), os.urandom(1 << 20)
    assert client.set(key, value)
    assert client.get(key) == value
    assert client.mset({"": "", "naïve \r\n": 1})
    assert client.mget("", "naïve \r\n", "absent") == [b"", b"1", None]
    assert client.incr("naïve \r\n", 4) == 5
    assert client.set("", "x", ifeq="y") is None
    assert client.pipeline().set("a", 1).getdel("a").dbsize().execute() == [True, b"1", 3]
    assert client.info()["server_name"] == "keelbox"
    assert client.command()["mset"]["step_count"] == 2
    assert client.client_getname() in (options.get("client_name"), b"app")
    assert client.publish("a", 1) == 0
    with pytest.raises(redis.ResponseError, match="no functions.*keelbox run"):
        client.fcall("f", 0)
    assert client.client_info()["user"] == tenant.name
    with pytest.raises(redis.ResponseError, match="over its limit of 1048576 bytes"):
        client.set("a", value + b"!")
    assert client.exists("a") == 0


def test_tenants_do_not_share_keys(fleet: Fleet, tenant: Tenant) -> None:
    assert fleet.redis(tenant).set("mine", 1)
    assert [fleet.redis(other).get("mine") for other in fleet.tenants] == [None] * 3


def test_watch_makes_racing_updates_add_up(fleet: Fleet, tenant: Tenant) -> None:
    def add_one(pipeline: Any) -> None:
        total = int(pipeline.get("total") or 0)
        pipeline.multi()
        pipeline.set("total", total + 1)

    clients = [fleet.redis(tenant, relayed) for relayed in (False, True)]
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda turn: clients[turn % 2].transaction(add_one, "total"), range(60)))
    assert clients[0].get("total") == b"60"


@pytest.mark.parametrize("relayed", [False, True])
def test_a_pipeline_sent_whole_before_any_reply_is_read(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    """Requests and replies are each larger than the sockets' buffers and the server's backlog."""
    # A silent retry would hide a stall.
    client = fleet.redis(tenant, relayed, retry=None)
    key, value = b"k" * 1000, os.urandom(1500)
    client.set(key, value)
    pipeline = client.pipeline(transaction=False)
    for _ in range(40_000):
        pipeline.get(key)
    assert pipeline.execute() == [value] * 40_000


@pytest.mark.needs("valkey-cli")
def test_valkey_cli(fleet: Fleet, tenant: Tenant) -> None:
    assert tool("valkey-cli", fleet, tenant, "set", "a b", "1") == b"OK\n"
    assert tool("valkey-cli", fleet, tenant, "-3", "get", "a b") == b"1\n"
    assert tool("valkey-cli", fleet, tenant, stdin=b"multi\nincr n\nexec\n") == b"OK\nQUEUED\n1\n"
    keys = [f"key{number:05}" for number in range(20_000)]
    load = b"".join(encode("SET", key, "value") for key in keys)
    assert b"errors: 0, replies: 20000" in tool("valkey-cli", fleet, tenant, "--pipe", stdin=load)
    assert tool("valkey-cli", fleet, tenant, "--scan", "--pattern", "key00*").decode().split() == keys[:1000]


@pytest.mark.needs("valkey-cli")
def test_valkey_cli_finds_the_biggest_key(fleet: Fleet, tenant: Tenant) -> None:
    tool("valkey-cli", fleet, tenant, "mset", "small", "1", "large", "12345")
    assert b"'\"large\"' has 5 bytes" in tool("valkey-cli", fleet, tenant, "--bigkeys")


@pytest.mark.needs("valkey-benchmark")
def test_valkey_benchmark(fleet: Fleet, tenant: Tenant) -> None:
    flags = ["-n", "400", "-c", "10", "-P", "4", "-q", "-t", "ping,set,get,incr,mset"]
    assert tool("valkey-benchmark", fleet, tenant, *flags).count(b"requests per second") == 6
    assert fleet.redis(tenant).get("counter:__rand_int__") == b"400"


@pytest.mark.bug("B2440")
@pytest.mark.needs("valkey-cli")
def test_bulk_loads_that_fill_a_host_are_only_slowed(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    load = b"".join(encode("SET", number, "v" * 50) for number in range(60_000))
    with ThreadPoolExecutor(12) as pool:
        loads = [
            pool.submit(tool, "valkey-cli", lab, lab.tenants[0], "--pipe", stdin=load) for _ in range(12)
        ]
    assert all(b"errors: 0, replies: 60000" in it.result() for it in loads)
