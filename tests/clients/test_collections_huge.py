"""Commands that remove or copy very many members are done, or are refused for good."""

import itertools
import re

import pytest
from lab import Labs
from raw import Resp
from waiting import eventually

pytestmark = pytest.mark.flood


def client_of_a_small_host(labs: Labs) -> Resp:
    lab = labs.start(hosts=1)
    lab.stop("host-0")
    lab.start("host-0", flags=["--cache=16MiB", "--memory=400MiB"])
    lab.insist(lab.tenants[0], "DBSIZE")
    return lab.connect(lab.tenants[0])


def repeat(client: Resp, count: int, call: str) -> None:
    script = f"for i = ARGV[1] + 1, ARGV[1] + 2000 do redis.call({call}) end"
    for first in range(0, count, 2000):
        assert client("EVAL", script, 0, first) is None


@pytest.mark.bug("B916")
@pytest.mark.parametrize(
    "trim", [("MAXLEN", 3), ("MINID", 299_998), ("MINID", "~", 400_000, "LIMIT", 299_997)]
)
def test_a_long_trim_needs_little_memory_and_keeps_the_groups(labs: Labs, trim: tuple[str | int]) -> None:
    client = client_of_a_small_host(labs)
    repeat(client, 300_000, "'xadd', 's', i, 'f', i")
    client.many([("XGROUP", "CREATE", "s", "g", 0), ("EXPIRE", "s", 1000)])
    client("XREADGROUP", "GROUP", "g", "c", "COUNT", 2, "STREAMS", "s", ">")
    assert client("XTRIM", "s", *trim) == 299_997
    kept = [[b"%d-0" % it, [b"f", b"%d" % it]] for it in range(299_998, 300_001)]
    assert client("XREVRANGE", "s", "+", "-") == kept[::-1]
    assert client("XREADGROUP", "GROUP", "g", "c", "STREAMS", "s", ">") == [[b"s", kept]]
    assert [client("XACK", "s", "g", 1, 2, 3), client("XLEN", "s"), client("PERSIST", "s")] == [2, 3, 1]
    client.many([("DEL", "s"), ("SCRIPT", "FLUSH")])
    # The counts of collections and of flushes stay.
    eventually("its space is back", lambda: b"used_memory:17\r" in client("INFO", "memory"))


@pytest.mark.bug("B916")
@pytest.mark.parametrize("consumers", [1, 1500])
def test_a_large_group_is_destroyed_with_little_memory_and_stays_out_of_a_copy(
    labs: Labs, consumers: int
) -> None:
    client = client_of_a_small_host(labs)
    repeat(client, 300_000, "'xadd', 's', i, 'f', i")
    client.many([("XGROUP", "CREATE", "s", name, 0) for name in ("before", "large", "after")])
    client("XREADGROUP", "GROUP", "before", "c", "COUNT", 2, "STREAMS", "s", ">")
    for turn in range(30):
        names = [(50 * turn + it) % consumers for it in range(50)]
        client.many([("XREADGROUP", "GROUP", "large", it, "COUNT", 200, "STREAMS", "s", ">") for it in names])
    client("XREADGROUP", "GROUP", "after", "c", "COUNT", 2, "STREAMS", "s", ">")
    assert [client("XPENDING", "s", "large")[0], client("XTRIM", "s", "MAXLEN", "~", 0, "LIMIT", 20_000)] == [
        300_000,
        20_000,
    ]
    while client("XLEN", "s"):
        assert client("XTRIM", "s", "MAXLEN", "~", 0, "LIMIT", 20_000) > 0
    destroy = [
        ("XGROUP", "DESTROY", "s", "large"),
        ("COPY", "s", "copy"),
        ("XGROUP", "CREATE", "s", "large", 0),
    ]
    assert client.many([("MULTI",), *destroy, ("EXEC",)])[-1] == [1, 1, "OK"]
    assert client("XPENDING", "s", "large", "-", "+", 9) == []
    eventually(
        "its space is back", lambda: re.search(rb"used_memory:\d{1,4}\r", client("INFO", "memory")), 120
    )
    for key, group in itertools.product(["s", "copy"], ["before", "after"]):
        assert [it[0] for it in client("XPENDING", key, group, "-", "+", 9, "c")] == [b"1-0", b"2-0"]
        assert client("XACK", key, group, 1, 2, 3) == 2


@pytest.mark.bug("B916")
@pytest.mark.parametrize("kept", [2000, 200_000])
def test_a_large_consumer_is_removed_with_little_memory(labs: Labs, kept: int) -> None:
    client = client_of_a_small_host(labs)
    repeat(client, 400_000 + kept, "'xadd', 's', i, 'f', i")
    client("XGROUP", "CREATE", "s", "g", 0)
    read = "redis.call('xreadgroup', 'group', 'g', ARGV[1], 'count', 1000, 'streams', 's', '>')"
    for name in ["large", "a", *["large"] * 399, *["z"] * (kept // 1000 - 1)]:
        assert client("EVAL", read, 0, name) is None
    reply = client("XGROUP", "DELCONSUMER", "s", "g", "large")
    if kept >= 400_000 // 2:
        assert reply.startswith("ERR the transaction") and client("XPENDING", "s", "g")[0] == 400_000 + kept
        for first in range(80_001, 400_001, 10_000):
            assert client("XACK", "s", "g", *range(first, first + 10_000)) == 10_000
        assert client("XGROUP", "DELCONSUMER", "s", "g", "large") == 80_000
    else:
        assert reply == 400_000
    owners = [[b"a", b"1000"], [b"z", b"%d" % (kept - 1000)]]
    assert client("XPENDING", "s", "g") == [kept, b"1001-0", b"%d-0" % (400_000 + kept), owners]
    assert client("XAUTOCLAIM", "s", "g", "large", 0, 0, "COUNT", 1, "JUSTID")[1] == [b"1001-0"]
    assert [it[0] for it in client("XPENDING", "s", "g", "-", "+", 9, "large")] == [b"1001-0"]
    assert client("XACK", "s", "g", 1, 1001, 1002, 2001) == 2
    assert [client("XGROUP", "DELCONSUMER", "s", "g", it) for it in "az"] == [998, kept - 1000]
    assert client("XTRIM", "s", "MAXLEN", 0) == 400_000 + kept
    eventually(
        "its space is back", lambda: re.search(rb"used_memory:\d{1,4}\r", client("INFO", "memory")), 120
    )


@pytest.mark.bug("B916")
def test_work_that_can_never_fit_is_not_told_to_try_again(labs: Labs) -> None:
    client = client_of_a_small_host(labs)
    repeat(client, 80_000, "'hset', 'h', string.rep('x', 900) .. i, 1")
    assert client("COPY", "h", "copy").startswith("ERR the transaction's memory")
