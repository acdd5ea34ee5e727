"""django-redis counts with two scripts, and falls back to a read and a write if they are refused."""

import importlib
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from typing import Any

import pytest
import redis
from fleet import Fleet, Tenant
from lab import Labs
from raw import Raw
from waiting import Probe, eventually

pytestmark = pytest.mark.bug("B9")
INCREMENT = "return redis.call('INCRBY', KEYS[1], ARGV[1])"


def new_cache(fleet: Fleet, tenant: Tenant, relayed: bool, query: str = "", **options: Any) -> Any:
    # Django ships no types.
    settings = importlib.import_module("django.conf").settings
    if not settings.configured:
        settings.configure()
    port = fleet.port(tenant, relayed=relayed)
    url = f"rediss://{tenant.name}:{tenant.secret}@127.0.0.1:{port}/0?ssl_ca_certs={fleet.ca}{query}"
    return importlib.import_module("django_redis.cache").RedisCache(url, {"OPTIONS": options})


@pytest.fixture(params=["direct", "relayed"])
def cache(fleet: Fleet, tenant: Tenant, request: pytest.FixtureRequest) -> Any:
    return new_cache(fleet, tenant, request.param == "relayed")


@pytest.mark.parametrize("ignore_key_check", [False, True])
def test_no_increment_is_lost(cache: Any, ignore_key_check: bool) -> None:
    if not ignore_key_check:
        cache.set("hits", 0, timeout=None)
    with ThreadPoolExecutor(8) as pool:
        told = list(pool.map(lambda _: cache.incr("hits", ignore_key_check=ignore_key_check), range(200)))
    assert (sorted(told), cache.decr("hits", 7)) == (list(range(1, 201)), 193)


def test_a_counter_expires_while_it_is_counted(cache: Any) -> None:
    def is_gone() -> bool:
        try:
            cache.incr("window")
        except ValueError:
            return True
        return False

    cache.set("window", 0, timeout=3)
    # A lifetime may end 8 s late.
    eventually("the counter expires", is_gone, 11)
    assert not cache.has_key("window")


def test_a_number_that_redis_cannot_hold_is_left_to_the_library(cache: Any) -> None:
    cache.set("large", 2**63 - 1)
    assert cache.incr("large") == 2**63


def test_its_script_runs_in_a_transaction_and_refuses_bad_arguments(fleet: Fleet, tenant: Tenant) -> None:
    client = Raw.logged_in(fleet, tenant)
    replies = client.pipeline(("MULTI",), ("eval", INCREMENT, 1, "n", 5), ("EXEC",))
    assert replies[-1] == b"*1\r\n:5\r\n"
    for words in [(INCREMENT, 0, "n", 1), (INCREMENT, 1, "n"), (INCREMENT, 3, "n", 1), ()]:
        assert client.call("EVAL", *words).startswith(b"-ERR"), words
    assert client.call("EVAL", INCREMENT, 1, "n" * 1025, 1).startswith(b"-ERR a key is over")
    assert client.call("EVAL", INCREMENT, 1, "n", "x").startswith(b"-ERR value is not an integer")
    assert client.call("GET", "n") == b"$1\r\n5\r\n"


@pytest.mark.bug("B9")
def test_no_acknowledged_increment_is_lost_in_a_failover(labs: Labs) -> None:
    """The library takes UNKNOWN and TRYAGAIN for an overflow too."""
    lab, told = labs.start(rtt="10ms"), list[int]()
    lab.settle()
    cache = new_cache(lab, lab.tenants[0], relayed=True)
    cache.set("hits", 0, timeout=None)

    def count() -> None:
        with suppress(redis.RedisError):
            told.append(cache.incr("hits"))

    counters = [Probe(count, pause=0.001 * number) for number in range(16)]
    try:
        eventually("they count", lambda: len(told) > 300)
        lab.kill(lab.tenants[0].host)
        before = len(told)
        eventually("they count on", lambda: len(told) > before + 300)
    finally:
        for counter in counters:
            counter.stop()
    assert len(set(told)) == len(told) <= cache.get("hits")


def refusal(cache: Any) -> redis.RedisError | None:
    """The error of an increment, unless the client's own time-out came first."""
    with pytest.raises(redis.RedisError) as raised:
        cache.incr("hits")
    return None if isinstance(raised.value, redis.TimeoutError) else raised.value


@pytest.mark.parametrize("relayed", [False, True])
@pytest.mark.parametrize("past", ["is connected", "has counted", "has counted in RESP2", "is new"])
def test_an_increment_that_fails_in_an_outage_is_not_taken_for_an_overflow(
    labs: Labs, relayed: bool, past: str
) -> None:
    lab = labs.start()
    cache = new_cache(lab, lab.tenants[0], relayed, "&protocol=2" * past.endswith("RESP2"))
    cache.set("hits", 0, timeout=None)
    if past.startswith("has counted"):
        assert cache.incr("hits") == 1
    if past != "is connected":
        cache.client.get_client().connection_pool.disconnect()
    with lab.paused(*lab.replicas):
        # The library falls back only on a ResponseError.
        error = eventually("it is refused", lambda: refusal(cache))
        is_in_doubt = isinstance(error, redis.InvalidResponse) and "UNKNOWN" in str(error)
        assert (is_in_doubt and past == "is connected") or isinstance(error, redis.ConnectionError)


@pytest.mark.bug("B189")
@pytest.mark.parametrize("relayed", [False, True])
def test_an_increment_in_doubt_is_not_sent_again(labs: Labs, relayed: bool) -> None:
    lab = labs.start()
    pool = {"retry_on_timeout": True, "socket_timeout": 30}
    cache = new_cache(lab, lab.tenants[0], relayed, CONNECTION_POOL_KWARGS=pool)
    cache.set("hits", 0, timeout=None)
    with ThreadPoolExecutor() as threads, lab.paused(*lab.replicas):
        counting = threads.submit(cache.incr, "hits")
        wait([counting], timeout=6)
    with pytest.raises(redis.InvalidResponse, match="UNKNOWN"):
        counting.result()
    assert lab.insist(lab.tenants[0], "GET", cache.make_key("hits")) == b"1"


@pytest.mark.bug("B690")
def test_an_increment_that_meets_a_suspension_is_not_taken_for_an_overflow(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    client = lab.connect(tenant)
    client("CLIENT", "SETINFO", "LIB-NAME", "redis-py")

    def count_until_suspended() -> str:
        while "SUSPENDED" not in (reply := str(client("EVAL", f"\n{INCREMENT}", 1, "hits", 1))):
            pass
        return reply

    with ThreadPoolExecutor() as threads:
        counting = threads.submit(count_until_suspended)
        lab.admin("tenant", "suspend", tenant.name)
    assert counting.result().startswith("LOADING SUSPENDED ")


@pytest.mark.bug("B690")
@pytest.mark.parametrize("relayed", [False, True])
def test_an_increment_that_logs_in_to_a_suspended_tenant_is_not_taken_for_an_overflow(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    fleet.admin("tenant", "suspend", tenant.name)
    for query in ["", "&protocol=2", "&db=3&client_name=web&health_check_interval=30"]:
        with pytest.raises(redis.BusyLoadingError, match="SUSPENDED"):
            new_cache(fleet, tenant, relayed, query).incr("hits")


@pytest.mark.bug("B694")
def test_an_increment_that_logs_in_to_a_refused_tenant_is_not_taken_for_an_overflow(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    lab.insist(tenant, "SET", "k", "v")
    lab.stop("host-0")
    for folder in lab.region("host-0", tenant), lab.disk("host-0") / "log":
        shutil.rmtree(folder, ignore_errors=True)
    lab.start("host-0")
    eventually("it is refused", lambda: "REFUSED" in str(lab.ask(tenant, "GET", "k")))
    with pytest.raises(redis.BusyLoadingError, match="REFUSED"):
        new_cache(lab, tenant, relayed=False).incr("hits")
