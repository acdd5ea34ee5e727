"""Corners of scripts and collections."""

import pytest
from fleet import Fleet, Tenant
from raw import Resp


@pytest.fixture
def ask(fleet: Fleet, tenant: Tenant) -> Resp:
    return Resp.logged_in(fleet, tenant)


@pytest.mark.bug("B859", open="Lua 5.1 gives another value")
@pytest.mark.parametrize(
    ("expression", "value"),
    [("string.format('%.5d', 42)", b"00042"), ("string.gsub('a.b', '%.', '%-')", b"a-b")],
)
def test_string_functions_are_those_of_lua(ask: Resp, expression: str, value: bytes) -> None:
    assert ask("EVAL", f"return ({expression})", 0) == value, "Lua 5.1 gives another value"


@pytest.mark.bug("B862", open="the scan missed members")
def test_a_scan_outlasts_storing_its_set_again(ask: Resp) -> None:
    members = [b"user%d" % (n * 7919 % 2003) for n in range(2000)]
    assert [ask("SADD", "s", *members), ask("SADD", "more", "newcomer")] == [2000, 1]
    cursor, seen = ask("SSCAN", "s", 0, "COUNT", 1000)
    assert ask("SUNIONSTORE", "s", "s", "more") == 2001
    while cursor != b"0":
        cursor, page = ask("SSCAN", "s", cursor, "COUNT", 1000)
        seen += page
    assert not set(members) - set(seen), "the scan missed members"


@pytest.mark.bug("B866", open="the lag counts trimmed entries")
def test_a_lag_counts_only_what_can_be_read(ask: Resp) -> None:
    assert ask("XGROUP", "CREATE", "s", "g", 0, "MKSTREAM") == "OK"
    ask.many([("XADD", "s", n, "n", n) for n in range(1, 51)])
    ask("XREADGROUP", "GROUP", "g", "w", "COUNT", 1, "STREAMS", "s", ">")
    assert ask("XTRIM", "s", "MAXLEN", 3) == 47
    [group] = ask("XINFO", "GROUPS", "s")
    assert group[group.index(b"lag") + 1] in (None, 3), "the lag counts trimmed entries"


@pytest.mark.bug("B868", open="the set is out of order")
def test_a_script_sorts_a_set_despite_nosort(ask: Resp) -> None:
    fruit = [b"pear", b"fig", b"quince", b"apple"]
    assert ask("SADD", "s", *fruit) == 4
    reply = ask("EVAL", "return redis.call('SORT', KEYS[1], 'BY', 'nosort')", 1, "s")
    assert reply == sorted(fruit), "the set is out of order"


@pytest.mark.bug("B934", open="the time-out was refused")
def test_a_time_out_may_be_hexadecimal(ask: Resp) -> None:
    assert ask("BLPOP", "none", "0x1") is None, "the time-out was refused"
