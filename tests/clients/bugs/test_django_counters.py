"""django-redis counts with two scripts, and falls back to a read and a write if they are refused."""

import importlib
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from fleet import Fleet, Tenant
from raw import Raw
from waiting import eventually

pytestmark = pytest.mark.bug("B9")
INCREMENT = "return redis.call('INCRBY', KEYS[1], ARGV[1])"


@pytest.fixture(params=["direct", "relayed"])
def cache(fleet: Fleet, tenant: Tenant, request: pytest.FixtureRequest) -> Any:
    # Django ships no types.
    settings = importlib.import_module("django.conf").settings
    if not settings.configured:
        settings.configure()
    port = fleet.port(tenant, relayed=request.param == "relayed")
    url = f"rediss://{tenant.name}:{tenant.secret}@127.0.0.1:{port}/0?ssl_ca_certs={fleet.ca}"
    return importlib.import_module("django_redis.cache").RedisCache(url, {})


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


def test_no_other_script_is_taken_for_them(fleet: Fleet, tenant: Tenant) -> None:
    client = Raw.logged_in(fleet, tenant)
    replies = client.pipeline(("MULTI",), ("eval", INCREMENT, 1, "n", 5), ("EXEC",))
    assert replies[-1] == b"*1\r\n:5\r\n"
    others = [INCREMENT.replace("INCRBY", "DECRBY"), INCREMENT + " + 1", "-- " + INCREMENT, ""]
    for words in [*((it, 1, "n", 1) for it in others), (INCREMENT, 0, "n", 1), (INCREMENT, 1, "n"), ()]:
        assert b"no Lua" in client.call("EVAL", *words)
    assert client.call("EVAL", INCREMENT, 1, "n" * 1025, 1).startswith(b"-ERR a key is over")
    assert client.call("EVAL", INCREMENT, 1, "n", "x").startswith(b"-ERR value is not an integer")
    assert client.call("GET", "n") == b"$1\r\n5\r\n"
