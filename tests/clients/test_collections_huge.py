"""Commands that remove or copy very many members are done, or are refused for good."""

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
    eventually("its space is back", lambda: b"used_memory:8\r" in client("INFO", "memory"))


@pytest.mark.bug("B916")
def test_work_that_can_never_fit_is_not_told_to_try_again(labs: Labs) -> None:
    client = client_of_a_small_host(labs)
    repeat(client, 80_000, "'hset', 'h', string.rep('x', 900) .. i, 1")
    assert client("COPY", "h", "copy").startswith("ERR the transaction's memory")
