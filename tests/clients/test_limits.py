"""A tenant's limits, with stock clients at its owner and through another host.

A loaded machine can only make things slower, so no test asks for a least rate.
"""

import json
import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
import redis
from botocore.exceptions import ClientError
from connecting import connected
from fleet import Fleet, Tenant
from programs import Runner, python, shell
from raw import Raw
from s3 import BUCKET, MIB, NO_RETRIES, Store
from waiting import eventually

BOTH_WAYS = pytest.mark.parametrize("relayed", [False, True], ids=["at the owner", "relayed"])


def limit(fleet: Fleet, tenant: Tenant, *flags: str) -> dict[str, int | None]:
    return dict(json.loads(fleet.admin("tenant", "set-limits", tenant.name, "--json", *flags)))


def test_limits_are_set_one_by_one_shown_and_follow_their_tenant(fleet: Fleet) -> None:
    tenant = Tenant(**json.loads(fleet.admin("tenant", "create", "free", "--requests=100", "--json")))
    wanted = {"requests_per_second": 100, "traffic_bytes_per_second": 2 * MIB, "connections": 5}
    assert limit(fleet, tenant, "--traffic", "2MiB/s", "--connections", " 5") == wanted
    fleet.admin("tenant", "move", "free", "--to", next(it for it in fleet.hosts if it != tenant.host))
    fleet.admin("tenant", "clone", "free", "--as", "free-copy")
    shown = {it["name"]: it.get("limits") for it in json.loads(fleet.admin("status", "--json"))["tenants"]}
    assert (shown["free"], shown["free-copy"], shown["t00000"]) == (wanted, wanted, None)
    for command in ["tenant", "list"], ["tenant", "show", "free"], ["audit", "free"]:
        assert "100 requests/s, 2.0 MiB/s, 5 connections" in fleet.admin(*command)

    for bad in [], ["--requests=0"], ["--requests=-1"], ["--connections=1.5"], ["--traffic=9"]:
        with pytest.raises(subprocess.CalledProcessError):
            limit(fleet, tenant, *bad)
    assert limit(fleet, tenant, "--requests=None") == wanted | {"requests_per_second": None}


@BOTH_WAYS
def test_a_pipeline_is_slowed_and_then_refused_with_no_effect(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    client = fleet.redis(tenant, relayed)
    assert client.ping()
    limit(fleet, tenant, "--requests=100")
    pipeline, began = client.pipeline(transaction=False), time.monotonic()
    for _ in range(20_000):
        pipeline.incr("count")
    replies = pipeline.execute(raise_on_error=False)
    counts = [it for it in replies if isinstance(it, int)]
    assert 100 < len(counts) <= 100 * (time.monotonic() - began + 1.1)
    errors = Counter(str(it).split(": ")[-1] for it in replies if not isinstance(it, int))
    assert all("over its limit on requests" in it for it in errors) and errors
    limit(fleet, tenant, "--requests=none")
    assert counts == list(range(1, int(client.get("count") or 0) + 1))


@BOTH_WAYS
def test_records_and_objects_share_one_rate_of_traffic(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    store, client, body = Store.with_bucket(fleet, tenant, relayed), fleet.redis(tenant), os.urandom(2 * MIB)
    limit(fleet, tenant, "--traffic=2MiB")
    began = time.monotonic()
    store.s3.put_object(Bucket=BUCKET, Key="key", Body=body)
    assert store.s3.get_object(Bucket=BUCKET, Key="key")["Body"].read() == body
    client.set("key", body[: MIB // 4])
    assert all(client.get("key") == body[: MIB // 4] for _ in range(12))
    # 7.25 MiB, of which two may go at once and the last reply is paid for afterwards.
    assert time.monotonic() - began > 2.4


@BOTH_WAYS
def test_s3_requests_past_the_rate_get_503_and_store_nothing(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    Store.with_bucket(fleet, tenant)
    s3 = Store(fleet, tenant, relayed, NO_RETRIES).s3
    limit(fleet, tenant, "--requests=1")

    def put(key: str) -> str | None:
        try:
            s3.put_object(Bucket=BUCKET, Key=key, Body=b"x")
        except ClientError as error:
            assert error.response["Error"]["Message"] == "TRYAGAIN the tenant is over its limit on requests"
            return None
        return key

    with ThreadPoolExecutor(20) as pool:
        stored = set(filter(None, pool.map(put, map(str, range(40)))))
    limit(fleet, tenant, "--requests=none")
    assert {it["Key"] for it in s3.list_objects_v2(Bucket=BUCKET)["Contents"]} == stored
    assert len(stored) < 40


def test_connections_are_counted_across_hosts_and_front_ends(fleet: Fleet, tenant: Tenant) -> None:
    limit(fleet, tenant, "--connections=3")
    with ExitStack() as opened:
        opened.callback(Store.with_bucket(fleet, tenant, relayed=True).s3.close)
        store = Store(fleet, tenant, config=NO_RETRIES)
        clients = [opened.enter_context(fleet.redis(tenant, relayed)) for relayed in (False, True)]
        assert all(client.set("key", 1) for client in clients)
        third = fleet.redis(tenant, retry=None)

        def is_let_in() -> bool:
            try:
                return bool(third.ping())
            except redis.RedisError as error:
                assert "its limit of 3 connections" in str(error)
                return False

        assert not is_let_in()
        for relayed in False, True:
            refusal = Raw.stranger(fleet, tenant, relayed).call("AUTH", tenant.name, tenant.secret)
            assert refusal == b"-LOADING TRYAGAIN the tenant has reached its limit of 3 connections\r\n"
        with pytest.raises(ClientError, match="its limit of 3 connections"):
            store.s3.list_buckets()
        assert Raw.stranger(fleet, tenant).call("AUTH", tenant.name, "wrong").startswith(b"-WRONGPASS")
        assert clients[1].auth(tenant.secret, tenant.name)
        clients[1].close()
        eventually("another gets its place", is_let_in)


def test_a_run_is_slowed_for_longer_than_it_waits_for_a_silent_owner(
    fleet: Fleet, tenant: Tenant, runner: Runner
) -> None:
    limit(fleet, tenant, "--traffic=120KiB")
    # One direct write is one change. Cached ones may be sent in two, and then neither waits long.
    write = "dd if=/dev/urandom of=file bs=1000K count=1 iflag=fullblock oflag=direct status=none"
    began = time.monotonic()
    status, digest, errors = runner.finish(shell(f"{write}; md5sum file"))
    assert status == 0 and time.monotonic() - began > 6.9
    assert "for 5 s: the tenant is over its limits" in errors
    limit(fleet, tenant, "--traffic=400KiB")
    began = time.monotonic()
    assert runner.output(shell("md5sum file")) == digest.decode() and time.monotonic() - began > 1.4


def test_a_runs_records_keep_to_the_rate(fleet: Fleet, tenant: Tenant, runner: Runner) -> None:
    limit(fleet, tenant, "--requests=50")
    program = "import redis; client = redis.Redis(); print(max(client.incr('count') for _ in range(150)))"
    began = time.monotonic()
    assert runner.output(python(program), "--records=6379", "--no-volume") == "150\n"
    assert time.monotonic() - began > 1.9


def test_the_clients_of_connect_keep_to_the_rate_and_are_listed(fleet: Fleet, tenant: Tenant) -> None:
    limit(fleet, tenant, "--requests=100")
    with connected(fleet, tenant) as connect, redis.Redis(port=connect.port, client_name="beside") as client:
        assert [it["name"] for it in client.client_list()] == ["beside"]
        pipeline, began = client.pipeline(transaction=False), time.monotonic()
        for _ in range(20_000):
            pipeline.incr("count")
        counts = [it for it in pipeline.execute(raise_on_error=False) if isinstance(it, int)]
        assert 50 < len(counts) <= 100 * (time.monotonic() - began + 1.1)
        limit(fleet, tenant, "--requests=none")
        assert counts == list(range(1, int(client.get("count") or 0) + 1))


@pytest.mark.bug("B3145")
def test_a_rate_in_bits_is_not_taken_for_bytes(fleet: Fleet, tenant: Tenant) -> None:
    with pytest.raises(subprocess.CalledProcessError):
        limit(fleet, tenant, "--traffic=100Mb/s")
    assert limit(fleet, tenant, "--traffic=12.5MB/s")["traffic_bytes_per_second"] == 12_500_000
