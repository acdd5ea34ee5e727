"""In a stall, no reply and no silence leads a stock client to send a write again."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from fleet import Fleet, Tenant
from lab import Labs, via
from programs import Runner, python
from raw import Error, Resp, Word, encode
from redis_clients import count, counts_allowed, stock
from waiting import eventually

# The time-out of redis-py and go-redis.
TIME_OUT = 5


@pytest.mark.bug("B5")
@pytest.mark.parametrize("is_relayed", [False, True])
def test_reads_that_trail_a_write_are_answered_in_time(labs: Labs, is_relayed: bool) -> None:
    lab = labs.start(rtt="2ms")
    [tenant] = lab.tenants
    link = lab.proxy(lab.address(lab.others(tenant)[0] if is_relayed else tenant.host), up=250_000)
    pipeline = stock("redis-py", lab, tenant, link.address)
    with ThreadPoolExecutor(1) as threads:
        replies = threads.submit(
            pipeline, [("INCR", "n"), *[("GET", f"user:{it:040}") for it in range(6000)]]
        )
        eventually("the write has run", lambda: count(lab, tenant, "n"))
        time.sleep(0.2)
        with lab.paused(*lab.replicas):
            time.sleep(7)
        assert (replies.result()[0], count(lab, tenant, "n"), link.connections) == (1, 1, 1)


@pytest.mark.bug("B6")
@pytest.mark.parametrize("is_relayed", [False, True])
def test_no_write_of_a_slow_pipeline_runs_behind_a_first_tryagain(labs: Labs, is_relayed: bool) -> None:
    lab = labs.start("--copies=2", hosts=2)
    [tenant], key = lab.tenants, "n" * 480
    client, prober = (
        lab.connect(via(tenant, lab.others(tenant)[0]) if is_relayed else tenant),
        lab.connect(tenant),
    )
    lab.pause(*lab.replicas)

    def is_refused_at_once() -> bool:
        began = time.monotonic()
        return str(prober("SET", "probe", 1)).startswith("TRYAGAIN") and time.monotonic() < began + 0.5

    eventually("writes are refused at once", is_refused_at_once)
    threading.Timer(0.2, lab.resume, lab.replicas).start()
    sent, until = 0, time.monotonic() + 3.5
    while time.monotonic() < until:
        client.send(encode("INCR", key) * 10)
        sent += 10
        time.sleep(0.004)
    replies = [client.value() for _ in range(sent)]
    stored = count(lab, tenant, key)
    assert stored in counts_allowed(replies)
    assert stored == 0 or not str(replies[0]).startswith("TRYAGAIN")


@pytest.mark.parametrize("is_relayed", [False, True])
@pytest.mark.parametrize(
    ("library", "start"),
    [
        pytest.param("redis-py", [("INCR", "n" * 100)] * 60, marks=pytest.mark.bug("B6"), id="deep"),
        pytest.param("go-redis", [("SET", "w", "x" * 1200)], marks=pytest.mark.bug("B6"), id="go-redis"),
        pytest.param("other", [("INCR", "n")], marks=pytest.mark.bug("B6"), id="short"),
    ],
)
def test_no_write_runs_behind_a_first_tryagain_however_long_its_pipeline_pauses(
    labs: Labs, is_relayed: bool, library: str, start: list[tuple[Word, ...]]
) -> None:
    lab = labs.start("--copies=2", hosts=2)
    [tenant] = lab.tenants
    client = lab.connect(via(tenant, lab.others(tenant)[0]) if is_relayed else tenant)
    prober = lab.connect(tenant)
    assert client("CLIENT", "SETINFO", "LIB-NAME", library) == "OK"
    with lab.paused(*lab.replicas):
        eventually("writes are refused", lambda: str(prober("SET", "probe", 1)).startswith("TRYAGAIN"))
        client.send(b"".join(encode(*command) for command in start))
        first = client.value()
    assert lab.insist(tenant, "SET", "probe", 1) == "OK"
    client.send(encode("INCR", "last"))
    *_, last = (client.value() for _ in start)
    if library == "other":
        # A pause within its first KiB ends a pipeline. So these are two, and each reply holds by itself.
        assert first.startswith("TRYAGAIN") and lab.insist(tenant, "GET", "n") is None
        assert lab.insist(tenant, "GET", "last") == (b"1" if last == 1 else None)
    else:
        assert isinstance(last, Error) or not first.startswith("TRYAGAIN")


@pytest.mark.bug("B6")
def test_a_relays_pause_is_not_taken_for_the_end_of_a_pipeline(labs: Labs) -> None:
    lab = labs.start(rtt="2ms")
    [tenant] = lab.tenants
    relay = lab.others(tenant)[0]
    client = lab.connect(via(tenant, relay))
    with lab.paused(*lab.replicas):
        time.sleep(0.1)
        client.send(encode("TIME") + encode("INCR", "a"))
        time.sleep(0.015)
        lab.pause(relay)
        client.send(encode("INCR", "b"))
        time.sleep(4.2)
    time.sleep(0.1)
    lab.resume(relay)
    first, a, b = (client.value() for _ in range(3))
    stored = count(lab, tenant, "a"), count(lab, tenant, "b")
    assert stored[0] in counts_allowed([a]) and stored[1] in counts_allowed([b])
    assert stored == (0, 0) or not str(first).startswith("TRYAGAIN")


@pytest.mark.bug("B13")
def test_a_write_behind_reads_is_answered_in_time(labs: Labs) -> None:
    lab = labs.start()
    [tenant], ttl = lab.tenants, ("TTL", "k")
    assert lab.insist(tenant, "SET", "k", "v", "EX", 1000) == "OK"
    lab.insist(tenant, *ttl)
    pipelines: list[list[tuple[Word, ...]]] = [
        [ttl, ("MULTI",), ("INCR", "n"), ("EXEC",)],
        [("EXPIRE", "k", 100), ("PING",), ttl],
        [*[ttl] * 128, ("SET", "x", 1)],
    ]
    hosts = [tenant.host, lab.others(tenant)[0]]
    cases = [(lab.connect(via(tenant, host)), commands) for host in hosts for commands in pipelines]
    with lab.paused(*lab.replicas):
        began = time.monotonic()
        for client, commands in cases:
            client.send(b"".join(encode(*command) for command in commands))
        for client, commands in cases:
            assert isinstance([client.value() for _ in commands][-1], Error)
        assert time.monotonic() - began < TIME_OUT


@pytest.mark.bug("B116")
@pytest.mark.parametrize("is_relayed", [False, True])
@pytest.mark.parametrize("names_itself", [False, True])
def test_go_redis_has_all_its_replies_within_its_one_time_out(
    labs: Labs, is_relayed: bool, names_itself: bool
) -> None:
    """The large replies fill the backlog, so the pipeline goes in steps and is still running at the stall."""
    lab = labs.start(rtt="100ms")
    [tenant], depth = lab.tenants, 1000
    assert lab.insist(tenant, "SET", "page", "x" * (512 << 10)) == "OK"
    client = Resp(lab.dial(lab.address(lab.others(tenant)[0] if is_relayed else tenant.host)))
    if names_itself:
        assert client("AUTH", tenant.name, tenant.secret) == "OK"
        assert client("CLIENT", "SETINFO", "LIB-NAME", "go-redis(,go1.24)") == "OK"
    else:
        assert isinstance(client("hello", 3, "auth", tenant.name, tenant.secret), list)
    client.send((encode("INCR", "n") + encode("GET", "page")) * depth)
    began, replies = time.monotonic(), []
    threading.Timer(1.5, lab.pause, lab.replicas).start()
    resuming = threading.Timer(5.4, lab.resume, lab.replicas)
    resuming.start()
    for _ in range(depth):
        replies.append(client.value())
        client.value()
    took = time.monotonic() - began
    resuming.join()
    assert took < TIME_OUT
    assert count(lab, tenant, "n") in counts_allowed(replies)


ASYNCIO_PIPELINE = """
import asyncio, redis.asyncio
pipeline = redis.asyncio.Redis(host="127.0.0.1").pipeline(transaction=False).incr("n")
for _ in range(60):
    pipeline.eval("local began = os.clock() while os.clock() < began + 0.1 do end", 0)
for _ in range(50):
    pipeline.exists("k" * 1000, *["k" * 1000] * 999)
print(asyncio.run(pipeline.execute())[0])
"""


@pytest.mark.bug("B1804")
def test_a_slow_owner_makes_no_asyncio_client_send_its_pipeline_again(runner: Runner) -> None:
    assert runner.output(python(ASYNCIO_PIPELINE), "--no-volume", "--records", "6379") == "1\n"


@pytest.mark.bug("B1930")
@pytest.mark.flood
def test_a_slow_owner_refuses_nothing_of_a_blocking_clients_long_pipeline(
    fleet: Fleet, tenant: Tenant
) -> None:
    pipeline = fleet.redis(tenant).pipeline(transaction=False)
    pipeline.incr("n")
    for _ in range(40):
        pipeline.eval("local began = os.clock() while os.clock() < began + 0.1 do end", 0)
    for _ in range(200):
        pipeline.set("k", bytes(1_000_000))
    assert pipeline.execute() == [1, *[None] * 40, *[True] * 200]
