"""Lua's libraries give what Valkey's do, also on much data."""

import os
import re

import pytest
import random_lua_calls
from fleet import Fleet, Tenant
from raw import Raw, Resp
from test_against_valkey import valkey

__all__ = ["valkey"]

CALLS = int(os.environ.get("LUA_CALLS", 20_000))
# Both must fail, but in any words: which of two bad arguments is named, or how an odd byte is quoted.
LOOSELY_WORDED = re.compile(
    rb"to '(atan2|f?mod|pow|ldexp|band|bx?or)'|invalid (format )?option '[^%?]|table index is"
    rb"|offset of|Start offset|unexpected symbol|'(=|<eof>)' expected|attempt to concatenate"
)


def agree(ours: bytes, theirs: bytes) -> bool:
    return ours == theirs or all(LOOSELY_WORDED.search(it) for it in (ours, theirs))


@pytest.mark.bug("B859")
@pytest.mark.needs("valkey-server")
def test_random_calls_give_what_they_do_in_valkey(fleet: Fleet, tenant: Tenant, valkey: list[Raw]) -> None:
    clients, differences = [Raw.logged_in(fleet, tenant), valkey[0]], []
    for first in range(0, CALLS, 50):
        calls = [random_lua_calls.call(seed) for seed in range(first, first + 50)]
        replies = [client.call("EVAL", random_lua_calls.script(calls), 0) for client in clients]
        ours, theirs = (re.split(rb"\r\n\$\d+\r\n", it)[1:] for it in replies)
        assert len(ours) == len(theirs) == len(calls), replies
        differences += [it for it in zip(calls, ours, theirs, strict=True) if not agree(*it[1:])]
    assert not differences, "\n".join(f"{call}\n  {a!r}\n  {b!r}" for call, a, b in differences)


@pytest.mark.bug("B1140")
def test_a_resumed_coroutine_keeps_its_locals(fleet: Fleet, tenant: Tenant) -> None:
    script = """local object = setmetatable({}, {__index = function() return 0 end})
        local function pause() coroutine.yield() end
        local step = coroutine.wrap(function()
            pause() local a, b, c, d = 1, 2, 3, object.x return {a, b, c, d} end)
        step() return step()"""
    assert Resp.logged_in(fleet, tenant)("EVAL", script, 0) == [1, 2, 3, 0]


@pytest.mark.bug("B926")
@pytest.mark.parametrize(
    "garbage", ["page .. i", "page:sub(i)", "redis.call('getrange', 'page', i, -1)", "cjson.decode(list)"]
)
def test_garbage_is_collected_by_its_bytes(fleet: Fleet, tenant: Tenant, garbage: str) -> None:
    client = Resp.logged_in(fleet, tenant)
    client("SET", "page", os.urandom(100_000))
    script = f"""local page, list = redis.call('get', 'page'), '[' .. ('1,'):rep(5000) .. '1]'
        local weak, uncollected, most = setmetatable({{}}, {{__mode = 'v'}}), 0, 0
        for i = ARGV[1] + 1, ARGV[1] + 60 do
            if not weak[1] then weak[1], uncollected = {{}}, 0 end
            local _ = {garbage}
            uncollected = uncollected + 1 most = math.max(most, uncollected)
        end return most"""
    # A script may run for only 1 s, so the rounds are spread over four.
    replies = [client("EVAL", script, 0, done) for done in range(0, 240, 60)]
    assert all(isinstance(most, int) and most < 20 for most in replies), replies


@pytest.mark.bug("B927")
@pytest.mark.parametrize(
    "step",
    ["word()", "s:sub(i, i)", "s:find('7', i)", "s:match('%d', i)", "s:len()", "struct.unpack('B', s, i)"]
    + ["cmsgpack.unpack_one(s, i)"],
)
def test_a_step_along_a_string_does_not_copy_it(fleet: Fleet, tenant: Tenant, step: str) -> None:
    """Copies would come to 40 GB."""
    script = f"local s = ('7,'):rep(1e6) local word = s:gmatch('%d') for i = 1, 2e4 do {step} end return 1"
    assert Resp.logged_in(fleet, tenant)("EVAL", script, 0) == 1


@pytest.mark.parametrize(
    ("keep", "count"),
    [
        pytest.param("all[i] = job", 25_000, marks=pytest.mark.bug("B927")),
        pytest.param(
            "all[job] = " + "all[job] or " * 30 + "i", 10_000, marks=pytest.mark.bug("B1141"), id="keys"
        ),
    ],
)
def test_a_script_may_hold_many_similar_strings(fleet: Fleet, tenant: Tenant, keep: str, count: int) -> None:
    script = f"""local all, start = {{}}, ('x'):rep(250)
        for i = 1, {count} do local job = start .. 1e5 + i .. '!' {keep} end"""
    reply = Resp.logged_in(fleet, tenant)("EVAL", script, 0)
    assert reply is None, reply
