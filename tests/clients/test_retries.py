"""No answer leads a client with its default settings to repeat a write, or to believe what is not so."""

import itertools
import json
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import redis
from botocore.exceptions import ClientError
from fleet import Fleet, Tenant, running
from lab import Labs, via
from raw import Raw
from retrying import LikeGoRedis, Restarts, balancer, ioredis, paused, redis_py, word_of
from s3 import BUCKET, NO_RETRIES, Store
from waiting import within


def write_through(outage: AbstractContextManager[None], fleet: Fleet) -> set[tuple[str, object]]:
    """Each kind of client adds 1 to its own key meanwhile. Gives their answers, with the keys' values."""
    tenant, calls = fleet.tenants[0], dict[str, Callable[[], str]]()

    def by_redis_py(client: Any, key: str, is_pipelined: bool) -> str:
        try:
            client.pipeline(transaction=False).get(key).incr(key).execute() if is_pipelined else client.incr(
                key
            )
        except redis.RedisError as error:
            return word_of(error)
        return "OK"

    def by_go_rules(client: LikeGoRedis, key: str, is_pipelined: bool) -> str:
        reply = client.pipeline(*[("GET", key)][:is_pipelined], ("INCR", key))[-1]
        return reply[1:].split()[0].decode() if reply.startswith(b"-") else "OK"

    for relayed, is_pipelined in itertools.product([False, True], repeat=2):
        port, name = fleet.port(tenant, relayed=relayed), f"{relayed=} {is_pipelined=}"
        python, go = redis_py(fleet, tenant, port), LikeGoRedis(fleet, tenant, port)
        assert python.ping() and go.pipeline(("PING",)) == [b"+PONG\r\n"]
        calls[f"py {name}"] = partial(by_redis_py, python, f"py {name}", is_pipelined)
        calls[f"go {name}"] = partial(by_go_rules, go, f"go {name}", is_pipelined)

    def timed(call: Callable[[], str]) -> str:
        began, word = time.monotonic(), call()
        assert time.monotonic() - began < 5, "the client's time-out has passed, so it has sent it again"
        return word

    # This write is the first to meet the pause in its tenant, so its anchor is sent.
    store = Store.with_bucket(fleet, fleet.tenants[1])
    store.s3.put_object(Bucket=BUCKET, Key="warm", Body=b"")
    with ThreadPoolExecutor(len(calls) + 1) as threads, outage:
        told = {key: threads.submit(timed, call) for key, call in calls.items()}
        put = threads.submit(store.s3.put_object, Bucket=BUCKET, Key="once", Body=b"x", IfNoneMatch="*")
        time.sleep(7)

    reader = fleet.redis(tenant)
    while not Raw.stranger(fleet, tenant).call("AUTH", tenant.name, tenant.secret).startswith(b"+"):
        time.sleep(0.1)
    outcomes = {key: (told[key].result(), reader.get(key)) for key in calls}
    allowed = {("OK", b"1"), ("UNKNOWN", b"1"), ("UNKNOWN", None), ("TRYAGAIN", None)}
    assert set(outcomes.values()) <= allowed, outcomes

    # The S3 page's rule: an error that came after a retry proves nothing.
    if isinstance(error := put.exception(), ClientError):
        listed = Store(fleet, fleet.tenants[1], config=NO_RETRIES).s3.list_objects_v2(Bucket=BUCKET)
        assert error.response["ResponseMetadata"]["RetryAttempts"] > 0 or listed["KeyCount"] == 1
    return set(outcomes.values())


def test_a_paused_ledger_makes_no_write_apply_twice(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "3", "--tenants", "2") as fleet:
        outcomes = write_through(paused(fleet.cluster["ledger"]), fleet)
    # It need not take effect, since a witness ignores what waits on a link that its host has closed.
    assert any(word == "UNKNOWN" for word, _ in outcomes), "no write was under way"


def test_a_ledger_whose_answers_are_held_back_makes_no_write_apply_twice(labs: Labs) -> None:
    lab = labs.start(tenants=2)
    lab.kill(*lab.hosts)
    ways = lab.start_with_proxies_to_the_ledger(*lab.hosts)
    lab.settle()
    lab.tenants = [via(it, lab.owner(it)) for it in lab.tenants]

    @contextmanager
    def answers_held_back() -> Iterator[None]:
        for way in ways:
            way.replying.clear()
        yield
        for way in ways:
            way.replying.set()

    outcomes = write_through(answers_held_back(), lab)
    assert ("UNKNOWN", b"1") in outcomes, f"no write in doubt took effect, so none could repeat: {outcomes}"


@pytest.mark.needs("npm")
def test_a_failed_watch_makes_ioredis_report_an_error(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "1", "--tenants", "1") as fleet:
        tenant = fleet.tenants[0]
        script = """
            const line = () => new Promise(done => process.stdin.once('data', done));
            const cause = error => error.message.split(' ')[0];
            console.log('ready'); await line();
            await client.set('other', 1).catch(cause);
            let watch;
            while ((watch = await client.watch('key').catch(cause)) === 'OK') await client.unwatch();
            console.log(watch); await line();
            while (await client.get('key').catch(cause));
            const transact = () => client.multi().set('key', 1).exec().catch(cause);
            return [await transact(), await client.get('key'), await transact()];"""
        with ioredis(fleet, tenant, fleet.port(tenant), script) as node:
            assert node.stdin and node.stdout and node.stdout.readline() == "ready\n"
            with paused(fleet.cluster["ledger"]):
                print(file=node.stdin, flush=True)
                assert node.stdout.readline() == "TRYAGAIN\n"
            assert json.loads(node.communicate("\n")[0]) == ["EXECABORT", None, [[None, "OK"]]]


def test_a_watch_that_is_too_large_guards_its_transaction(fleet: Fleet, tenant: Tenant) -> None:
    client = Raw.logged_in(fleet, tenant)
    for key in (b"k" * 2000, b"k" * (2 << 20)):
        replies = client.pipeline(("WATCH", key), ("MULTI",), ("SET", "key", 1), ("EXEC",), ("GET", "key"))
        assert [reply.split()[0] for reply in replies] == [b"-ERR", b"+OK", b"+QUEUED", b"-EXECABORT", b"$-1"]


# Each adds one to its key, and returns the count.
def plainly(client: Any, key: str) -> int:
    return int(client.incr(key))


def in_a_transaction(client: Any, key: str) -> int:
    return int(client.pipeline().get(key).incr(key).execute()[1])


def with_a_large_value(client: Any, key: str) -> int:
    return int(client.pipeline(transaction=False).set(f"{key} large", b"v" * 100_000).incr(key).execute()[1])


def under_a_watch(client: Any, key: str) -> int:
    def add_one(pipeline: Any) -> int:
        count = int(pipeline.get(key) or 0) + 1
        pipeline.multi()
        pipeline.set(key, count)
        return count

    return int(client.transaction(add_one, key, value_from_callable=True))


@pytest.mark.needs("npm")
def test_a_move_a_drain_and_sigterm_give_no_error(tmp_path: Path) -> None:
    flags = ["--hosts", "3", "--tenants", "1", "--ledger-rtt", "10ms"]
    with running(tmp_path, *flags) as fleet, balancer(fleet) as port, Restarts(fleet) as hosts:
        tenant, is_over = fleet.tenants[0], threading.Event()

        def count(add_one: Callable[[], int]) -> int:
            for expected in itertools.count(1):
                assert add_one() == expected
                if is_over.is_set():
                    break
            return expected

        def by_go_rules(client: LikeGoRedis, key: str) -> int:
            return int(client.pipeline(("GET", key), ("INCR", key))[1][1:])

        # Three of each kind, so that the balancer gives every host one.
        ways = [plainly, in_a_transaction, with_a_large_value, under_a_watch]
        adders: list[Callable[[], int]] = []
        for way, number in itertools.product(ways, range(3)):
            assert (client := redis_py(fleet, tenant, port)).ping()
            adders.append(partial(way, client, f"{way.__name__} {number}"))
        adders += [partial(by_go_rules, LikeGoRedis(fleet, tenant, port), f"go {it}") for it in range(3)]
        # Eight callers share each connection, so that it is never idle.
        script = """
            let isOver = false;
            process.stdin.once('data', () => isOver = true);
            const counts = async (_, caller) => {
                const key = `node ${process.pid} ${caller}`;
                for (let expected = 1; ; expected++) {
                    const transact = async () => (await client.multi().incr(key).exec())[0][1];
                    const found = await (caller % 2 ? client.incr(key) : transact());
                    if (found !== expected) throw new Error(`${found} for ${expected}`);
                    if (isOver) return expected;
                }
            };
            return Math.min(...await Promise.all(Array.from({length: 8}, counts)));"""
        nodes = [hosts.enter_context(ioredis(fleet, tenant, port, script)) for _ in range(3)]
        for node in nodes:
            hosts.callback(node.kill)
        with ThreadPoolExecutor(len(adders)) as threads:
            counts = [threads.submit(count, adder) for adder in adders]
            try:
                time.sleep(1)
                fleet.admin("tenant", "move", tenant.name, "--to", "host-1")
                fleet.admin("host", "drain", "host-1")
                fleet.admin("host", "resume", "host-1")
                hosts.restart(hosts.status()["host"], signal.SIGTERM)
                for name in fleet.hosts:
                    hosts.restart(name, signal.SIGTERM)
            finally:
                is_over.set()
        assert min(it.result() for it in counts) > 5
        assert min(int(node.communicate("\n")[0]) for node in nodes) > 5


@pytest.mark.needs("npm")
@pytest.mark.bug("B1420")
@pytest.mark.parametrize("command", ["incr", "exists"])
def test_a_stop_awaits_a_stalled_event_loop_only_if_it_has_ever_written(labs: Labs, command: str) -> None:
    """A read that comes long after a write does not show that the write's reply has been read."""
    script = f"""
        const stall = (millis) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, millis);
        client.on('error', () => {{}});
        const first = client.{command}('n');
        await new Promise((resolve) => setTimeout(resolve, 4500));
        client.get('n');
        stall(200);
        require('fs').writeSync(1, 'stalled\\n');
        require('fs').readSync(0, Buffer.alloc(1));
        return await first;"""
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    node = labs.enter_context(ioredis(lab, tenant, lab.port(tenant), script))
    labs.callback(node.kill)
    assert node.stdout and node.stdout.readline() == "stalled\n"
    lab.signal(signal.SIGTERM, tenant.host)
    # The client is given 15 s if it has written, and 2 s if not.
    has_ended = within(5 if command == "incr" else 12, lambda: not lab.is_running(tenant.host))
    assert has_ended == (command == "exists")


@pytest.mark.needs("npm")
@pytest.mark.bug("B1420")
@pytest.mark.parametrize("is_balanced", [False, True])
def test_a_stop_repeats_no_write_of_an_event_loop_that_is_busy(tmp_path: Path, is_balanced: bool) -> None:
    """Node.js drops its unread replies if a write fails, and ioredis then sends their requests again."""
    script = """
        const count = client.incr('n');
        require('fs').readSync(0, Buffer.alloc(1));
        client.get('draws a reset from a closed socket');
        await new Promise(setImmediate);
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 100);
        client.get('meets that reset');
        return await count;"""
    with running(tmp_path, "--hosts", "1", "--tenants", "1") as fleet, balancer(fleet) as balanced:
        [tenant], [host] = fleet.tenants, fleet.hosts
        port = balanced if is_balanced else fleet.port(tenant)
        with Restarts(fleet) as hosts, ThreadPoolExecutor(1) as threads:
            node = hosts.enter_context(ioredis(fleet, tenant, port, script))
            hosts.callback(node.kill)
            with fleet.redis(tenant) as reader:
                assert within(60, lambda: reader.get("n") == b"1")
            restart = threads.submit(hosts.restart, host, signal.SIGTERM)
            within(4, restart.done)
            assert node.communicate("\n", timeout=60)[0] == "1\n"
            restart.result()
