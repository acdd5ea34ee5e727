"""Corners of scripts and collections."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from fleet import Fleet, Tenant
from raw import Resp
from test_blocking import words


@pytest.fixture
def ask(fleet: Fleet, tenant: Tenant) -> Resp:
    return Resp.logged_in(fleet, tenant)


@pytest.mark.bug("B859")
@pytest.mark.parametrize(
    ("expression", "value"),
    [("string.format('%.5d', 42)", b"00042"), ("string.gsub('a.b', '%.', '%-')", b"a-b")],
)
def test_string_functions_are_those_of_lua(ask: Resp, expression: str, value: bytes) -> None:
    assert ask("EVAL", f"return ({expression})", 0) == value, "Lua 5.1 gives another value"


@pytest.mark.bug("B862")
def test_a_scan_outlasts_storing_its_set_again(ask: Resp) -> None:
    members = [b"user%d" % (n * 7919 % 2003) for n in range(2000)]
    assert [ask("SADD", "s", *members), ask("SADD", "more", "newcomer")] == [2000, 1]
    cursor, seen = ask("SSCAN", "s", 0, "COUNT", 1000)
    assert ask("SUNIONSTORE", "s", "s", "more") == 2001
    while cursor != b"0":
        cursor, page = ask("SSCAN", "s", cursor, "COUNT", 1000)
        seen += page
    assert not set(members) - set(seen), "the scan missed members"


@pytest.mark.bug("B866")
def test_a_lag_counts_only_what_can_be_read(ask: Resp) -> None:
    assert ask("XGROUP", "CREATE", "s", "g", 0, "MKSTREAM") == "OK"
    ask.many([("XADD", "s", n, "n", n) for n in range(1, 51)])
    ask("XREADGROUP", "GROUP", "g", "w", "COUNT", 1, "STREAMS", "s", ">")
    assert ask("XTRIM", "s", "MAXLEN", 3) == 47
    [group] = ask("XINFO", "GROUPS", "s")
    assert group[group.index(b"lag") + 1] in (None, 3), "the lag counts trimmed entries"


@pytest.mark.bug("B868")
def test_a_script_sorts_a_set_despite_nosort(ask: Resp) -> None:
    fruit = [b"pear", b"fig", b"quince", b"apple"]
    assert ask("SADD", "s", *fruit) == 4
    reply = ask("EVAL", "return redis.call('SORT', KEYS[1], 'BY', 'nosort')", 1, "s")
    assert reply == sorted(fruit), "the set is out of order"


@pytest.mark.bug("B934")
def test_a_time_out_may_be_hexadecimal(ask: Resp) -> None:
    assert ask("BLPOP", "none", "0x1") is None, "the time-out was refused"


@pytest.mark.bug("B862")
def test_a_scan_ends_though_its_set_is_replaced_at_every_page(ask: Resp) -> None:
    members = [b"user%d" % n * (n % 20 + 1) for n in range(500)]
    cursor, seen = b"0", []
    for turn in range(10):
        random.Random(turn).shuffle(members)
        ask.many([("SADD", "new", *members), ("RENAME", "new", "s")])
        cursor, page = ask("SSCAN", "s", cursor, "COUNT", 100)
        seen += page
        if cursor == b"0":
            break
    assert (cursor, set(seen)) == (b"0", set(members))


@pytest.mark.bug("B860")
@pytest.mark.bug("B861")
def test_time_rises_in_the_order_of_the_scripts(fleet: Fleet, tenant: Tenant, ask: Resp) -> None:
    script = "local t = redis.call('time') return redis.call('rpush', 'log', t[1] * 1000000 + t[2])"

    def log(_: int) -> None:
        client = Resp.logged_in(fleet, tenant)
        for _ in range(20):
            client.many([("EVAL", script, 0)] * 3)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(log, range(8)))
    times = [float(it) for it in ask("LRANGE", "log", 0, -1)]
    assert len(times) == 480 and times == sorted(set(times))


@pytest.mark.bug("B865")
@pytest.mark.parametrize("relayed", [False, True])
def test_a_scripts_own_tryagain_is_passed_on(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    script = "redis.call('incr', 'n') return redis.error_reply('TRYAGAIN the lock is held')"
    assert Resp.logged_in(fleet, tenant, relayed)("EVAL", script, 0) == "TRYAGAIN the lock is held"


@pytest.mark.bug("B1801")
@pytest.mark.parametrize("word", ["REFUSED", "UNKNOWN"])
def test_a_script_that_ends_like_djangos_keeps_its_own_error(fleet: Fleet, tenant: Tenant, word: str) -> None:
    script = f"""
    if redis.call('INCR', 'rejects') > 0 then return redis.error_reply('{word} over the limit') end
    return redis.call('INCRBY', KEYS[1], ARGV[1])
    """
    with pytest.raises(redis.ResponseError, match=f"^{word} over the limit$"):
        fleet.redis(tenant).eval(script, 1, "n", 1)
    assert fleet.redis(tenant).get("rejects") == b"1"


@pytest.mark.bug("B867")
def test_a_flush_spoils_no_watch_of_a_key_that_had_expired(fleet: Fleet, tenant: Tenant, ask: Resp) -> None:
    other = Resp.logged_in(fleet, tenant)

    def now() -> float:
        seconds, micros = map(int, ask("TIME"))
        return seconds + micros / 1e6

    for millis, reply in [*[(50, ["OK"])] * 10, (100_000, None)]:
        ask("SET", "k", 1, "PX", millis)
        end = now() + 0.06
        while now() < end:
            time.sleep(0.02)
        assert [ask("WATCH", "k"), other("FLUSHDB")] == ["OK", "OK"]
        assert ask.many([("MULTI",), ("SET", "done", 1), ("EXEC",)])[-1] == reply


@pytest.mark.bug("B917")
def test_a_transaction_may_have_several_large_scripts(ask: Resp) -> None:
    script = "local t = {} for i = 1, 24 do t[i] = string.rep(string.rep('x', 1000) .. i, 1000) end return "
    calls = [("EVAL", script + str(number), 0) for number in (1, 2, 1)]
    assert ask.many([("MULTI",), *calls, ("EXEC",)])[-1] == [1, 2, 1]


@pytest.mark.bug("B1043")
def test_a_union_adds_the_scores_of_its_smallest_sets_first(ask: Resp) -> None:
    ask.many(
        [
            ("ZADD", "a", "0.1", "m", 0, "x", 0, "y"),
            ("ZADD", "b", "0.2", "m", 0, "x"),
            ("ZADD", "c", "0.3", "m"),
        ]
    )
    assert [ask("ZUNIONSTORE", "sum", 3, "a", "b", "c"), ask("ZSCORE", "sum", "m")] == [3, b"0.6"]


@pytest.mark.bug("B1044")
@pytest.mark.bug("B1808")
def test_an_empty_bound_is_no_score(ask: Resp) -> None:
    """As in Valkey 9.2. The release before it reads that as 0."""
    ask("ZADD", "z", -1, "a", 0, "b", 1, "c")
    for bounds in [("", "+inf"), ("(", "+inf"), ("-inf", ""), ("-inf", "(")]:
        assert ask("ZREMRANGEBYSCORE", "z", *bounds) == "ERR min or max is not a float"
    assert ask("ZCARD", "z") == 3


GROUP_COMMANDS = {
    "XGROUP CREATE s new 0": True,
    "XGROUP CREATECONSUMER s g new": True,
    "XGROUP CREATECONSUMER s g c": False,
    "XGROUP DELCONSUMER s g c": True,
    "XGROUP DELCONSUMER s g none": False,
    "XGROUP SETID s g 0": True,
    "XGROUP DESTROY s g": True,
    "XREADGROUP GROUP g c STREAMS s >": True,
    "XREADGROUP GROUP g c STREAMS s 0": True,
    "XREADGROUP GROUP g c STREAMS s 5": False,
    "XREADGROUP GROUP g new STREAMS s 5": True,
    "XACK s g 1": True,
    "XACK s g 2": False,
    "XCLAIM s g c 0 1": True,
    "XCLAIM s g c 0 2": False,
    "XAUTOCLAIM s g c 0 0": True,
    "XAUTOCLAIM s g c 0 2": False,
    "XPENDING s g": False,
}


@pytest.mark.bug("B1808")
def test_a_change_to_a_streams_groups_breaks_a_watch(ask: Resp) -> None:
    """As in Valkey 9.1.5."""
    before = (
        "DEL s; XADD s 1 f v; XADD s 2 f v; XGROUP CREATE s g 0; XREADGROUP GROUP g c COUNT 1 STREAMS s >"
    )
    breaks = {
        it: ask.many(words(f"{before}; WATCH s; {it}; MULTI; EXEC"))[-1] is None for it in GROUP_COMMANDS
    }
    assert breaks == GROUP_COMMANDS


@pytest.mark.bug("B1045")
def test_a_range_of_names_takes_no_notice_of_a_removed_member(ask: Resp) -> None:
    ask("ZADD", "z", *[word for it in range(5000) for word in ("0", f"member:{it:04}")])
    ask.many([("ZADD", "z", -1, "top"), ("ZREM", "z", "top")])
    assert ask("ZLEXCOUNT", "z", "[member:0010", "(member:0013") == 3
    assert ask("ZREMRANGEBYLEX", "z", "[member:1000", "+") == 4000


@pytest.mark.bug("B862")
@pytest.mark.parametrize("emptying", [("FLUSHDB",), ("SWAPDB", "0", "1")])
def test_a_scan_outlasts_a_flush_that_stores_its_set_again(ask: Resp, emptying: tuple[str]) -> None:
    members = [b"user%d" % n for n in range(2000)]
    assert ask("SADD", "s", *members) == 2000
    cursor, seen = ask("SSCAN", "s", 0, "COUNT", 1000)
    assert ask.many([("MULTI",), emptying, ("SADD", "s", *members[::-1]), ("EXEC",)])[-1] == ["OK", 2000]
    while cursor != b"0":
        cursor, page = ask("SSCAN", "s", cursor, "COUNT", 1000)
        seen += page
    assert len(set(seen)) == 2000, "the scan missed members"


@pytest.mark.bug("B862")
@pytest.mark.parametrize("how", ["transaction", "script", "scan inside"])
def test_a_scan_finds_every_member_that_others_never_saw_gone(ask: Resp, how: str) -> None:
    names = [b"m%d" % n * (n % 7 * 9 + 1) for n in range(60)]
    script = "for i = 1, #ARGV, 3 do redis.call(unpack(ARGV, i, i + 2)) end"
    for seed in range(12):
        rng, members, cursor, seen = random.Random(seed), set(names[:50]), b"", set[bytes]()
        always = set(members)
        ask.many([("DEL", "s"), ("SADD", "s", *names[:50])])
        while cursor != b"0":
            gone = rng.sample(names, 12)
            back = rng.sample(gone[1:] + rng.sample(names, 2), 13)
            steps: list[tuple[str | bytes | int, ...]] = [("SREM", "s", it) for it in gone]
            steps += [("SADD", "s", it) for it in back]
            scan = ("SSCAN", "s", cursor or 0, "COUNT", 8)
            if how == "scan inside":
                cursor, page = ask.many([("MULTI",), *steps[:12], scan, *steps[12:], ("EXEC",)])[-1][12]
                always -= set(gone)
            elif how == "script":
                cursor, page = ask.many([("EVAL", script, 0, *itertools.chain(*steps)), scan])[-1]
            else:
                cursor, page = ask.many([("MULTI",), *steps, ("EXEC",), scan])[-1]
            members = members - set(gone) | set(back)
            always &= members
            seen |= set(page)
            assert sorted(ask("SMEMBERS", "s")) == sorted(members)
        assert always <= seen, "the scan missed members"


@pytest.mark.bug("B862")
def test_scans_that_run_amid_the_changes_of_transactions_miss_no_member(ask: Resp) -> None:
    """Three scans take turns. Each must find what was there at all its pages, and between transactions."""
    script = """local replies = {}
        for i = 1, #ARGV, 2 do
            local verb, word = ARGV[i], ARGV[i + 1]
            if verb == 'sscan' then
                local page = redis.call(verb, 's', redis.call('hget', 'cursors', word) or 0, 'count', 9)
                redis.call('hset', 'cursors', word, page[1])
                table.insert(replies, page)
            else
                table.insert(replies, redis.call(verb, 's', word))
            end
        end
        return replies"""
    names = [b"m%d" % n for n in range(45)]
    for seed in range(20):
        rng, members = random.Random(seed), set(names[:30])
        ask.many([("DEL", "s", "cursors"), ("SADD", "s", *names[:30])])
        unseen, ended = dict[bytes, set[bytes]](), 0
        while ended < 3:
            steps = [(verb, it) for verb in ["srem", "sadd"] * 2 for it in rng.sample(names, 6)]
            for _ in range(3):
                steps.insert(rng.randrange(len(steps) + 1), ("sscan", rng.choice([b"a", b"b", b"c"])))
            steps += [("sadd", it) for verb, it in steps if verb == "srem" and rng.random() < 0.8]
            replies = ask("EVAL", script, 0, *(it for verb, word in steps for it in (verb.encode(), word)))
            for (verb, word), reply in zip(steps, replies, strict=True):
                if verb != "sscan":
                    members = members | {word} if verb == "sadd" else members - {word}
                    continue
                assert set(reply[1]) <= members and len(reply[1]) <= 9
                unseen[word] = (unseen.get(word, members) & members) - set(reply[1])
                if reply[0] == b"0":
                    assert not unseen.pop(word), f"the scan missed members at seed {seed}"
                    ended += 1
            unseen = {scan: rest & members for scan, rest in unseen.items()}
            assert sorted(ask("SMEMBERS", "s")) == sorted(members)


@pytest.mark.bug("B1490")
def test_a_transaction_can_scan_a_set_while_it_drains_it(ask: Resp) -> None:
    members = [b"m%04d" % n for n in range(10_000)]
    pages = [members[n : n + 10] for n in range(0, 10_000, 10)]
    assert ask.many([("SADD", "s", *page) for page in pages]) == [10] * 1000
    ask("MULTI")
    for page in pages:
        ask.many([("SSCAN", "s", 0), ("SREM", "s", *page)])
    assert (replies := ask("EXEC"))[1::2] == [10] * 1000, replies


@pytest.mark.bug("B1490")
def test_a_removal_does_not_make_its_transactions_scan_start_again(ask: Resp) -> None:
    assert ask("SADD", "s", *[b"m%d" % n for n in range(500)]) == 500
    cursor, seen = ask("SSCAN", "s", 0, "COUNT", 400)
    replies = ask.many([("MULTI",), ("SREM", "s", "m3"), ("SSCAN", "s", cursor, "COUNT", 400), ("EXEC",)])
    cursor, page = replies[-1][1]
    assert (cursor, sorted(seen + page)) == (b"0", sorted(b"m%d" % n for n in range(500) if n != 3))


@pytest.mark.bug("B862")
@pytest.mark.parametrize("between", [("PING",), ("SSCAN", "s", "0")])
def test_a_scan_finds_members_that_one_transaction_removes_and_adds(ask: Resp, between: tuple[str]) -> None:
    members = [b"user%d" % n for n in range(2000)]
    assert ask("SADD", "s", *members) == 2000
    cursor, seen = ask("SSCAN", "s", 0, "COUNT", 1000)
    again = list(set(members) - set(seen))[:100]
    replies = ask.many([("MULTI",), ("SREM", "s", *again), between, ("SADD", "s", *again), ("EXEC",)])[-1]
    assert replies[::2] == [100, 100]
    while cursor != b"0":
        cursor, page = ask("SSCAN", "s", cursor, "COUNT", 1000)
        seen += page
    assert len(set(seen)) == 2000, "the scan missed members"
