"""What a connection remembers through a suspension, a move or a refusal, and what outlasts it."""

import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha1

import pytest
from fleet import Fleet, Tenant
from lab import Labs
from raw import Resp, encode
from test_blocking import words
from waiting import eventually


@pytest.mark.bug("B863")
def test_a_client_that_logged_in_during_a_suspension_is_served_after_it(fleet: Fleet, tenant: Tenant) -> None:
    fleet.admin("tenant", "suspend", tenant.name)
    early, *clients = (Resp.logged_in(fleet, tenant, relayed) for relayed in (False, False, True))
    assert all(reply.startswith("SUSPENDED") for reply in early.many(words("MULTI; INCR n")))
    fleet.admin("tenant", "resume", tenant.name)
    assert [client.many(words("MULTI; INCR n; EXEC"))[-1] for client in clients] == [[1], [2]]


@pytest.mark.bug("B914")
def test_a_read_only_clients_script_outlasts_moves(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    reader = lab.connect(lab.add_credential(tenant, "reader", "--read-only"))
    sha = reader("SCRIPT", "LOAD", "return 7")
    for host in lab.others(tenant):
        lab.move(tenant, host)
        assert reader.many([("EVALSHA_RO", sha, 0), ("EVALSHA", sha, 0)]) == [7, 7]
    assert reader("EVALSHA", "0" * 40, 0).startswith("NOSCRIPT")


@pytest.mark.bug("B3067")
def test_flushed_scripts_leave_a_connections_room_to_a_live_one(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    reader = lab.connect(lab.add_credential(tenant, "reader", "--read-only"))
    assert reader.many([("EVAL_RO", f"return {it}", 0) for it in range(300)]) == [*range(300)]
    assert lab.insist(tenant, "SCRIPT", "FLUSH") == "OK"
    sha = reader("SCRIPT", "LOAD", "return 'alive'")
    lab.move(tenant, lab.others(tenant)[0])
    assert reader("EVALSHA_RO", sha, 0) == b"alive"


@pytest.mark.bug("B914")
def test_a_script_whose_first_eval_was_refused_counts_as_loaded(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    client, script = Resp.logged_in(lab, tenant, relayed=True), b"return redis.call('incr', 'n')"
    lab.kill(tenant.host)
    assert client("EVAL", script, 0).startswith(("TRYAGAIN", "UNKNOWN", "FENCED"))
    lab.start(tenant.host)
    eventually("the tenant is back", lambda: client("GET", "n") is None)
    assert client.many([("MULTI",), ("EVALSHA", sha1(script).hexdigest(), 0), ("EXEC",)])[-1] == [1]


@pytest.mark.bug("B1491")
def test_idle_read_only_connections_leave_room_for_writes(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=1, rtt="0ms")
    [tenant] = lab.tenants
    reader = lab.add_credential(tenant, "reader", "--read-only")
    lab.kill("host-0")
    lab.start("host-0", flags=["--cache=16MiB", "--memory=400MiB"])
    eventually("the tenant is back", lambda: lab.ask(tenant, "SET", "k", 1) == "OK")
    writer, pool = lab.connect(tenant), [lab.connect(reader) for _ in range(70)]
    for client in pool:
        assert (reply := client("EVAL_RO", b"return 7" + b" " * 1_000_000, 0)) == 7 or "limit of 1 s" in reply
    assert writer("SET", "k", bytes(500_000)) == "OK"


@pytest.mark.bug("B914")
@pytest.mark.parametrize("is_loaded", [True, False])
@pytest.mark.parametrize(("size", "count"), [(40_000, 20), (8064, 20), (16, 5000)])
def test_32_kib_of_a_read_only_clients_scripts_outlast_a_move(
    labs: Labs, is_loaded: bool, size: int, count: int
) -> None:
    lab = labs.start()
    [tenant], kept = lab.tenants, (32 << 10) // (size + 128)
    reader = lab.connect(lab.add_credential(tenant, "reader", "--read-only"))
    scripts = [(b"return %d" % number).ljust(size) for number in range(count)]
    reader.many([("SCRIPT", "LOAD", it) if is_loaded else ("EVAL_RO", it, 0) for it in scripts])
    lab.move(tenant, lab.others(tenant)[0])
    replies = reader.many([("EVALSHA_RO", sha1(script).hexdigest(), 0) for script in scripts])
    assert replies[:kept] == list(range(kept))
    assert all(str(reply).startswith("NOSCRIPT") for reply in replies[kept:])
    assert reader("EVAL_RO", scripts[-1], 0) == count - 1


@pytest.mark.bug("B914")
@pytest.mark.parametrize("rights", [(), ("--read-only",)])
def test_scripts_that_are_sent_during_moves_count_as_loaded(labs: Labs, rights: tuple[str]) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    client, scripts = lab.connect(lab.add_credential(tenant, "other", *rights)), list[bytes]()
    with ThreadPoolExecutor(1) as pool:
        moves = [pool.submit(lab.move, tenant, host) for host in lab.others(tenant)]
        while not moves[-1].done() and len(scripts) < (200 if rights else 5000):
            # A read-only client's must fit what a connection keeps, and still meet the moves.
            time.sleep(0.01 if rights else 0)
            scripts.append(b"return %d" % len(scripts))
            client("SCRIPT", "LOAD", scripts[-1])
    assert [move.exception() for move in moves] == [None, None]
    replies = client.many([("EVALSHA_RO", sha1(script).hexdigest(), 0) for script in scripts])
    assert replies == list(range(len(scripts)))


@pytest.mark.bug("B914")
@pytest.mark.parametrize("relayed", [False, True])
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("WATCH w; SET w 1; MULTI", ""),
        ("SET w text; MULTI; INCR w", ""),
        ("MULTI; GET", ""),
        ("MULTI", "GET"),
    ],
)
def test_a_script_counts_as_loaded_though_its_transactions_do_not_run(
    fleet: Fleet, tenant: Tenant, before: str, after: str, relayed: bool
) -> None:
    client, script = Resp.logged_in(fleet, tenant, relayed), f"return 7 -- {before} {relayed}".encode()
    sha = sha1(script).hexdigest()
    for command in [("EVAL", script, 0), ("EVALSHA", sha.encode(), 0)]:
        assert not isinstance(client.many([*words(before), command, *words(after), ("EXEC",)])[-1], list)
    assert client("EVALSHA", sha, 0) == 7
    assert Resp.logged_in(fleet, tenant)("SCRIPT", "FLUSH") == "OK"
    assert client("EVALSHA", sha, 0).startswith("NOSCRIPT")


@pytest.mark.bug("B914")
def test_a_script_that_ran_while_nothing_could_be_stored_outlasts_a_move(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    client, mirrors = lab.connect(tenant), lab.others(tenant)
    lab.kill(*mirrors)
    eventually("writes are turned away", lambda: client("SET", "k", 1).startswith("TRYAGAIN"))
    eventually("the script runs", lambda: client("EVAL_RO", "return 7", 0) == 7)
    for mirror in mirrors:
        lab.start(mirror)
    lab.settle()
    lab.move(tenant, mirrors[0])
    assert client("EVALSHA", sha1(b"return 7").hexdigest(), 0) == 7


@pytest.mark.bug("B1322")
def test_a_move_brings_no_flushed_script_back(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    client = lab.connect(tenant)
    sha = client("SCRIPT", "LOAD", "return 7")
    assert lab.ask(tenant, "SCRIPT", "FLUSH") == "OK"
    lab.move(tenant, lab.others(tenant)[0])
    assert client("SCRIPT", "EXISTS", sha) == [0]
    assert str(client("EVALSHA", sha, 0)).startswith("NOSCRIPT")


@pytest.mark.bug("B1322")
@pytest.mark.parametrize("cause", ["write", "error", "move"])
def test_a_flush_reaches_the_scripts_of_a_transaction_that_did_not_run(labs: Labs, cause: str) -> None:
    """With one copy no owner awaits a mirror, which would leave the scripts unstored."""
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    client, scripts = lab.connect(tenant), [b"return 'stored'", b"return 'new'", b"not Lua"]
    client.many([("EVAL", scripts[0], 0), ("SET", "w", "text"), ("WATCH", "w")])
    if cause == "move":
        lab.move(tenant, lab.others(tenant)[0])
    elif cause == "write":
        client("SET", "w", 1)
    reply = client.many([("MULTI",), ("INCR", "w"), *[("EVAL", it, 0) for it in scripts], ("EXEC",)])[-1]
    assert reply.startswith("EXECABORT") if cause == "error" else reply is None
    assert lab.ask(tenant, "SCRIPT", "FLUSH") == "OK"
    for script in scripts:
        assert str(client("EVALSHA", sha1(script).hexdigest(), 0)).startswith("NOSCRIPT")


@pytest.mark.bug("B1322")
@pytest.mark.parametrize("relayed", [False, True])
@pytest.mark.parametrize("padding", [0, 200_000])
def test_a_doomed_transaction_stores_its_scripts_and_does_nothing_else(
    fleet: Fleet, tenant: Tenant, relayed: bool, padding: int
) -> None:
    client = Resp.logged_in(fleet, tenant, relayed)
    scripts = [b"return redis.call('incrby', 'doomed', %d)" % it + b" " * padding for it in (1, 2)]
    first, second = (sha1(script).hexdigest() for script in scripts)
    client.many([*words("DEL doomed; WATCH doomed; MULTI; INCR doomed"), ("EVAL", scripts[0], 0)])
    assert client.many([("GET",), ("EVAL", scripts[1], 0), ("EXEC",)])[-1].startswith("EXECABORT")
    assert client.many(words(f"INCR doomed; MULTI; EVALSHA {first} 0; EXEC"))[-1] == [2]
    assert Resp.logged_in(fleet, tenant)("SCRIPT", "FLUSH") == "OK"
    assert str(client("EVALSHA", second, 0)).startswith("NOSCRIPT"), "a flushed script has run"


@pytest.mark.bug("B1322")
@pytest.mark.parametrize("is_moved", [False, True])
def test_a_flush_reaches_a_read_only_clients_script(labs: Labs, is_moved: bool) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    reader = lab.connect(lab.add_credential(tenant, "reader", "--read-only"))
    for _ in range(2):
        sha = reader("SCRIPT", "LOAD", "return #ARGV")
        if is_moved:
            lab.move(tenant, lab.others(tenant)[0])
            is_moved = False
        assert reader.many([("EVALSHA", sha, 1, "k", 1), ("EVALSHA_RO", sha, 0)]) == [1, 0]
        assert lab.insist(tenant, "SCRIPT", "FLUSH") == "OK"
        # The first of these must not renew the count that the second bears.
        gone = reader.many([("EVAL", "return 1", 0), ("EVALSHA", sha, 0)])[-1], reader("EVALSHA_RO", sha, 0)
        assert all(str(it).startswith("NOSCRIPT") for it in gone), "a flushed script has run"
        assert reader("SCRIPT", "EXISTS", sha) == [0]


@pytest.mark.bug("B1322")
@pytest.mark.parametrize("relayed", [False, True])
def test_a_flush_reaches_a_script_that_the_quota_kept_out(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    fleet.redis(tenant).set("filler", bytes(2000))
    fleet.admin("tenant", "set-quota", tenant.name, "1KiB")
    client, other = Resp.logged_in(fleet, tenant, relayed), Resp.logged_in(fleet, tenant)
    use = ("EVALSHA", sha1(b"return 7").hexdigest(), 0)
    assert [client("EVAL", "return 7", 0), client(*use), other("SCRIPT", "FLUSH")] == [7, 7, "OK"]
    assert client.many([("MULTI",), use, ("GET",), ("EXEC",)])[-1].startswith("EXECABORT")
    assert str(client(*use)).startswith("NOSCRIPT"), "a flushed script has run"
    assert [other("EVAL", "return 7", 0), client(*use)] == [7, 7]


@pytest.mark.bug("B1322")
def test_a_flush_reaches_a_script_whose_request_no_owner_saw(fleet: Fleet, tenant: Tenant) -> None:
    client = Resp.logged_in(fleet, tenant)
    sha = client("SCRIPT", "LOAD", "return 7")
    assert client.many([("MULTI",), ("EVAL", "return 7", 0), ("GET",), ("EXEC",)])[-1].startswith("EXECABORT")
    assert Resp.logged_in(fleet, tenant)("SCRIPT", "FLUSH") == "OK"
    assert str(client("EVALSHA", sha, 0)).startswith("NOSCRIPT"), "a flushed script has run"


@pytest.mark.bug("B1321")
def test_a_refused_login_is_remembered_after_a_resumption(fleet: Fleet, tenant: Tenant) -> None:
    fleet.admin("tenant", "suspend", tenant.name)
    client = Resp.logged_in(fleet, tenant)
    refusal = client("AUTH", "another", "wrong")
    fleet.admin("tenant", "resume", tenant.name)
    assert refusal != "OK" and client("SET", "k", 1).startswith("ERR a login for another tenant")
    assert client.many([("AUTH", tenant.name, tenant.secret), ("GET", "k")]) == ["OK", None]


@pytest.mark.bug("B1047")
def test_a_lifetime_starts_though_its_client_has_gone(labs: Labs) -> None:
    lab = labs.start(hosts=1, rtt="200ms")
    reader, writer = lab.connect(lab.tenants[0]), lab.connect(lab.tenants[0])
    writer.send(encode("SET", "first", 1))
    time.sleep(0.08)
    writer.send(encode("SET", "second", 1))
    time.sleep(0.08)
    writer.send(encode("SET", "lock", 1, "PX", 100_000))
    writer.close()
    eventually("it is set", lambda: reader("GET", "lock") == b"1")
    time.sleep(2)
    assert reader("PTTL", "lock") < 99_000


@pytest.mark.bug("B1482")
@pytest.mark.parametrize("command", ["EVAL", "EVALSHA"])
def test_the_script_that_is_forgotten_is_the_one_least_recently_used(
    fleet: Fleet, tenant: Tenant, command: str
) -> None:
    client, scripts = Resp.logged_in(fleet, tenant), [b"return %d" % it for it in range(1201)]
    shas = [sha1(script).hexdigest() for script in scripts]
    client.many([("SCRIPT", "FLUSH"), ("EVAL", scripts[0], 0)])
    for first in range(1, 1201, 300):
        client.many([("EVAL", script, 0) for script in scripts[first : first + 300]])
        assert client("SCRIPT", "EXISTS", shas[0]) == [1]
        assert client(command, scripts[0] if command == "EVAL" else shas[0], 0) == 0
    assert client("SCRIPT", "EXISTS", *shas) == [1] + [0] * 701 + [1] * 499


@pytest.mark.bug("B1482")
def test_a_move_forgets_which_of_500_scripts_were_run(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    client = lab.connect(tenant)
    client.many([("EVAL", f"return {it}", 0) for it in [*range(500), 0]])
    lab.move(tenant, lab.others(tenant)[0])
    assert client("EVAL", "return 500", 0) == 500
    replies = client.many([("EVALSHA", sha1(b"return %d" % it).hexdigest(), 0) for it in range(501)])
    assert replies[0].startswith("NOSCRIPT") and replies[1:] == list(range(1, 501))
