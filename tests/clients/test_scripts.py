"""Lua scripts: Valkey's replies, one transaction each, and sandboxes that contain whatever a script does."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from hashlib import sha1
from pathlib import Path

import pytest
import random_lua
from fleet import Fleet, Tenant
from lab import Lab, Labs, via
from processes import Pid
from raw import Error, Raw, Resp, Word
from test_against_valkey import sound_command, valkey
from waiting import Probe, eventually

__all__ = ["valkey"]

SCRIPTS = [it for it in (Path(__file__).parent / "scripts.lua").read_text().splitlines() if it[:2] != "--"]
CALL = "return redis.pcall(unpack(ARGV))"
RAISE = "redis.call('incr', KEYS[1]) error('too late')"
OVER_MEMORY = "ERR the script is over its limit of 128 MiB of memory, or of 2 MiB of stack"
OVER_TIME = "ERR the script is over its limit of 1 s"
RUNAWAYS = [
    "while true do end",
    "while true do pcall(coroutine.wrap(function() while true do end end)) end",
    "string.find(string.rep('a', 9999), '.-.-.-.-b')",
    "string.rep('x', 2^28)",
    "local s = 'x' while true do s = s .. s end",
    "local t = {} for i = 1, 1e9 do t[i] = string.rep('x', 1e5) .. i end",
    "local t = {} t[1], t[2] = t, t return t",
    "local t = {} t[1] = t cjson.encode_max_depth(1e9) cjson.encode(t)",
    "return " + "KEYS+" * 200_000 + "1",
]


def sha(script: str) -> str:
    return sha1(script.encode()).hexdigest()


def sandboxes(lab: Lab, host: str) -> list[Pid]:
    threads = Path(f"/proc/{lab.process_status(host)['Pid']}/task").iterdir()
    children = []
    for thread in threads:
        # A thread for the disk may have ended.
        with suppress(FileNotFoundError, ProcessLookupError):
            children += (thread / "children").read_text().split()
    return [Pid(int(pid)) for pid in children]


@pytest.mark.bug("B1324")
@pytest.mark.bug("B1326")
@pytest.mark.needs("valkey-server")
@pytest.mark.parametrize("dialect", [2, 3])
def test_replies_are_valkeys(fleet: Fleet, tenant: Tenant, valkey: list[Raw], dialect: int) -> None:
    write = "return redis.call('incr', 'n')"
    first_lines = ["lua", "LUA flags=", "js", "lua x", "lua flags=x", "lua flags=allow-oom,no-writes"]
    requests: list[tuple[Word, ...]] = [
        *(("EVAL", script, 2, "k", "l", 1, "two") for script in SCRIPTS),
        *(("EVAL", f"#!{first}\n{write}", 0) for first in first_lines),
        *(
            ("EVAL", f"local function f()\n\n{it}\nend\nf()", 0)
            for it in ["f = #f", "redis.call('x')", "error({})"]
        ),
        *(("EVAL", write, count, "k") for count in (-1, 2, "x")),
        *((name, sha(write).upper(), 0) for name in ("EVALSHA", "EVALSHA_RO")),
        ("EVAL_RO", write, 0),
        *((name, sha(write).upper(), 0) for name in ("EVALSHA", "EVALSHA_RO")),
        ("EVAL_RO", CALL, 0, "GET", "k"),
        ("EVAL", "#!lua", 0),
        ("EVAL", "", 0),
        ("EVAL", write),
        ("EVALSHA", "short", 0),
        *(("SCRIPT", "LOAD", it) for it in (write, "return 'new'", "(")),
        ("SCRIPT", "EXISTS", sha(write), sha("return 'new'"), sha("("), sha("error('plain')"), "short"),
        *(("SCRIPT", "SHOW", it) for it in (sha(write), sha("("))),
        *(("SCRIPT", *it.split()) for it in ("", "LOAD", "EXISTS", "KILL", "FLUSH x", "FLUSH async")),
        ("EVALSHA", sha(write), 0),
    ]
    clients, differences = [Raw.logged_in(fleet, tenant, relayed=dialect == 3), valkey[0]], []
    for client in clients:
        client.call("HELLO", dialect)
    for request in requests:
        ours, theirs = (client.pipeline(("FLUSHDB",), request)[1] for client in clients)
        differences += [f"{request}\n  {ours!r}\n  {theirs!r}"] * (ours != theirs)
    assert not differences, "\n".join(differences)


@pytest.mark.needs("valkey-server")
@pytest.mark.parametrize("dialect", [2, 3])
def test_random_commands_do_in_a_script_what_they_do_in_valkeys(
    fleet: Fleet, tenant: Tenant, valkey: list[Raw], dialect: int
) -> None:
    rng, clients = random.Random(dialect), [Raw.logged_in(fleet, tenant), valkey[0]]
    for client in clients:
        client.call("HELLO", 3)
    for _ in range(60):
        commands = [sound_command(rng) for _ in range(20)]
        timeless = [it for it in commands if not str(it[0]).endswith(("TTL", "TIME"))]
        requests = [("EVAL", f"redis.setresp({dialect}) {CALL}", 0, *it) for it in timeless]
        assert clients[0].pipeline(*requests) == clients[1].pipeline(*requests), timeless


@pytest.mark.bug("B288")
@pytest.mark.needs("valkey-server")
def test_random_programs_compute_what_they_do_in_valkey(
    fleet: Fleet, tenant: Tenant, valkey: list[Raw]
) -> None:
    clients = [Raw.logged_in(fleet, tenant), valkey[0]]
    for first in range(0, 3000, 50):
        requests = [("EVAL", random_lua.program(seed), 0) for seed in range(first, first + 50)]
        for request, ours, theirs in zip(requests, *(it.pipeline(*requests) for it in clients), strict=True):
            # C's Lua takes the constants 0 and -0 for the same.
            assert ours.split(b"\n", 1)[1].replace(b"-0", b"0") == theirs.split(b"\n", 1)[1].replace(
                b"-0", b"0"
            ), request


def test_a_script_that_raises_is_undone_and_its_neighbours_are_not(fleet: Fleet, tenant: Tenant) -> None:
    client, incr = Resp.logged_in(fleet, tenant), ["INCR", "n"]
    unawaited = "redis.call('incr', 'n') redis.call('lpop', 'n') redis.call('incr', 'n')"
    returned = "redis.call('incr', 'n') return redis.error_reply('MINE and meant')"
    failing: list[list[Word]] = [
        ["EVAL", RAISE, 1, "n"],
        ["EVALSHA", sha(RAISE), 1, "n"],
        ["EVAL", unawaited, 0],
    ]
    replies = client.many([incr, *failing, incr, ["EVAL", returned, 0], incr])
    assert [str(it).split()[0] for it in replies] == ["1", "ERR", "ERR", "WRONGTYPE", "2", "MINE", "4"]
    *_, aborted, count = client.many([["MULTI"], incr, ["EVAL", CALL, 0, *incr], failing[0], ["EXEC"], incr])
    assert aborted.startswith("EXECABORT") and "too late" in aborted and count == 5
    assert client.many([["MULTI"], ["EVALSHA", sha(CALL), 0, *incr], incr, ["EXEC"]])[-1] == [6, 7]


def test_nobody_sees_a_script_half_done_however_long_it_runs(fleet: Fleet, tenant: Tenant) -> None:
    move = """local seen = redis.call('mget', 'a', 'b')
        redis.call('set', 'a', (seen[1] or 0) + 1) for _ = 1, ARGV[1] do end return redis.call('incr', 'b')"""

    def work(steps: int) -> list[int]:
        client, counts = Resp.logged_in(fleet, tenant, relayed=steps % 2 == 1), []
        for _ in range(15):
            count, (a, b) = client.many([["EVAL", move, 0, steps], ["MGET", "a", "b"]])
            assert a == b
            counts.append(count)
        return counts

    with ThreadPoolExecutor(6) as pool:
        counts = [it for some in pool.map(work, [0, 1, 20_000, 20_001, 500_000, 500_001]) for it in some]
    assert sorted(counts) == list(range(1, 91))


def test_a_script_spoils_a_watch_and_finds_no_key_past_its_lifetime(fleet: Fleet, tenant: Tenant) -> None:
    watcher, client = Resp.logged_in(fleet, tenant), Resp.logged_in(fleet, tenant)
    assert watcher("WATCH", "lock") == client("EVAL", CALL, 0, "SET", "lock", "mine", "PX", 50) == "OK"
    assert watcher.many([["MULTI"], ["EXEC"]])[1] is None
    eventually("it has expired", lambda: client("PTTL", "lock") == -2)
    assert client("EVAL", CALL, 0, "PERSIST", "lock") == 0


def test_a_script_selects_only_for_itself_and_is_loaded_for_all(fleet: Fleet, tenant: Tenant) -> None:
    client, script = Resp.logged_in(fleet, tenant), "redis.call('select', 2) return redis.call('incr', 'n')"
    assert client.many([["SELECT", 1], ["EVAL", script, 0], ["GET", "n"]]) == ["OK", 1, None]
    assert client.many([["SELECT", 2], ["GET", "n"], ["FLUSHALL"], ["EVALSHA", sha(script), 0]]) == [
        "OK",
        b"1",
        "OK",
        1,
    ]


def test_past_the_quota_a_new_script_may_read_and_delete(fleet: Fleet, tenant: Tenant) -> None:
    client = Resp.logged_in(fleet, tenant)
    client("MSET", "large", "x" * 9999, "small", "v")
    fleet.admin("tenant", "set-quota", tenant.name, "1KiB")
    calls = ["GET small", "SET new v", "DEL small"]
    got, refused, deleted = client.many([["EVAL", CALL, 0, *it.split()] for it in calls])
    assert (got, refused[:3], deleted, client("SCRIPT", "LOAD", CALL)[:3]) == (b"v", "OOM", 1, "OOM")


def test_only_the_last_500_scripts_of_eval_are_kept(fleet: Fleet, tenant: Tenant) -> None:
    client, scripts = Resp.logged_in(fleet, tenant), [f"return {number}" for number in range(503)]
    assert client("EVAL", scripts[0], 0) == 0 and client("SCRIPT", "LOAD", scripts[0])
    assert client.many([["EVAL", it, 0] for it in scripts]) == list(range(503))
    assert client("SCRIPT", "EXISTS", *map(sha, scripts)) == [1, 0, 0] + [1] * 500


def test_a_script_may_outgrow_a_small_sandbox(fleet: Fleet, tenant: Tenant) -> None:
    client, values = Resp.logged_in(fleet, tenant, relayed=True), [os.urandom(1 << 20) for _ in range(6)]
    assert client("EVAL", CALL, 0, "RPUSH", "list", *values) == 6
    assert client("EVAL", CALL, 0, "LRANGE", "list", 0, -1) == values


@pytest.mark.bug("B390")
def test_many_tenants_share_few_sandboxes_and_nothing_in_them(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=120)
    clients, host = [lab.connect(it) for it in lab.tenants], lab.owner(lab.tenants[0])
    # Together they take more than a sandbox keeps.
    script = (
        "local _ = {"
        + "function() end," * 300
        + "} return redis.call('append', 'k', ARGV[1]) and redis.call('get', 'k')"
    )
    started = set[int]()
    for number, client in enumerate(clients):
        assert client("EVALSHA", sha(script), 0, number).startswith("NOSCRIPT")
        assert client("EVAL", script, 0, number) == b"%d" % number
        started.update(sandboxes(lab, host))
    for number, client in enumerate(clients):
        assert client("EVALSHA", sha(script), 0, "!") == b"%d!" % number
        started.update(sandboxes(lab, host))
    assert sandboxes(lab, host) and len(started) <= 8


@pytest.mark.flood
def test_a_runaway_costs_only_its_own_request_an_error(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=2)
    client, neighbour = (lab.connect(it) for it in lab.tenants)
    counts: list[int] = []
    probe = Probe(lambda: counts.append(neighbour("EVAL", CALL, 0, "INCR", "n")), pause=0.005)
    try:
        for number, script in enumerate(RUNAWAYS):
            runaway: list[Word] = ["EVAL", f"redis.call('incr', 'n') {script}", 0]
            error, count = client.many([runaway, ["EVAL", CALL, 0, "INCR", "n"]])
            assert error in (OVER_TIME, OVER_MEMORY) and count == number + 1, script[:80]
    finally:
        probe.stop()
    assert len(counts) > len(RUNAWAYS) and counts == list(range(1, len(counts) + 1))


def test_a_sandbox_holds_nothing_of_the_enclaves_and_may_die_at_any_time(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    client, host = lab.connect(lab.tenants[0]), lab.owner(lab.tenants[0])
    for count, number in enumerate([signal.SIGKILL, signal.SIGSTOP] * 2):
        assert [client("EVAL", CALL, 0, "INCR", "n") for _ in range(2)] == [2 * count + 1, 2 * count + 2]
        for pid in sandboxes(lab, host):
            pid.send_signal(number)
    left = [Path(f"/proc/{pid}") for pid in sandboxes(lab, host)]
    assert "Seccomp:\t2" in (left[-1] / "status").read_text()
    if os.geteuid() == 0:
        held = {str(it.readlink()).split(":")[0] for it in (left[-1] / "fd").iterdir()}
        assert held == {"socket", "/memfd", "/dev/null"}
        assert (left[-1] / "environ").read_bytes().count(b"=") == 1
    lab.kill(host)
    eventually("they die with the enclave", lambda: not any((it / "cwd").exists() for it in left))


@pytest.mark.bug("B454")
def test_a_sandbox_starts_wherever_the_kernel_places_it(labs: Labs) -> None:
    """About one place in 200 leaves a small sandbox no memory."""
    lab = labs.start(hosts=1)
    client, host = lab.connect(lab.tenants[0]), lab.owner(lab.tenants[0])
    for number in range(600):
        # It is not the script that lost the last sandbox, which would get a large one.
        assert client("EVAL", f"return {number}", 0) == number
        for pid in sandboxes(lab, host):
            with suppress(ProcessLookupError):
                pid.send_signal(signal.SIGKILL)
        assert client("EVAL", "return 'again'", 0) == b"again"


def test_loaded_scripts_and_their_writes_outlast_moves_and_failovers(labs: Labs) -> None:
    lab = labs.start(rtt="10ms")
    tenant, both = lab.tenants[0], "redis.call('incr', 'a') return redis.call('incr', 'b')"
    assert lab.insist(tenant, "SCRIPT", "LOAD", both) and lab.insist(tenant, "EVAL", CALL, 0, "PING")
    replies: list[int | Error] = []

    def worker(host: str) -> Probe:
        kept: list[Resp] = []

        def step() -> None:
            client, reply = kept.pop() if kept else lab.connect(via(tenant, host)), Error("UNKNOWN")
            try:
                reply = client("EVALSHA", sha(both), 0)
            finally:
                replies.append(reply)
            kept.append(client)

        return Probe(step, pause=0.005)

    def counts() -> list[int]:
        return [it for it in replies if isinstance(it, int)]

    def work_on() -> None:
        goal = len(counts()) + 30
        eventually("they work on", lambda: len(counts()) > goal)

    workers = [worker(host) for host in lab.hosts]
    try:
        work_on()
        lab.move(tenant, lab.others(tenant)[0])
        work_on()
        lab.kill(owner := lab.owner(tenant))
        work_on()
        lab.start(owner)
        lab.settle()
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes)
        work_on()
    finally:
        for each in workers:
            each.stop()
    errors = [it.split()[0] for it in replies if isinstance(it, Error)]
    a, b = map(int, lab.insist(tenant, "EVALSHA", sha(CALL), 0, "MGET", "a", "b"))
    assert set(errors) <= {"UNKNOWN", "TRYAGAIN", "FENCED"} and len(set(counts())) == len(counts())
    assert a == b and max(counts()) <= b <= len(counts()) + errors.count("UNKNOWN")


def test_a_script_takes_one_round_trip_even_on_keys_that_expire(labs: Labs) -> None:
    lab = labs.start(hosts=1, rtt="200ms")
    client = lab.connect(lab.tenants[0])
    renew = "if redis.call('pexpire', 'lock', 60000) == 1 then return redis.call('incr', 'n') end"
    client("SET", "lock", "mine", "PX", 60_000)

    def round_trips() -> int:
        began = time.monotonic()
        assert client("EVAL", renew, 0) > 0
        return int((time.monotonic() - began) / 0.2)

    # A busy machine can only add to a wait.
    assert min(round_trips() for _ in range(6)) == 1
