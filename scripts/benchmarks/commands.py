"""Times expiry, collections and scripts on Keelbox, or on a peer."""

import csv
import hashlib
import os
import random
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from local_fleet import LEDGER_RTT_MS, ROOT, WARMUP_SECONDS, Figures, Options, fresh, shape
from raw import Raw, Word, encode
from records import (
    OK,
    REQUESTS_PER_SECOND,
    Exchange,
    Server,
    exchange,
    fresh_keelbox,
    fresh_server,
    keelbox,
    key,
    string,
)

FIELDS = 1_000_000
KEYS = 100_000
ONE, ZERO = b":1\r\n", b":0\r\n"
VALUE = os.urandom(100).hex().encode()
LARGE = os.urandom(1 << 20)
# A job's way through a queue. It uses half of its replies.
TEN_CALLS = """
    local id = redis.call('incr', 'ids')
    local job = KEYS[1] .. id
    if redis.call('exists', job) == 1 or redis.call('hexists', 'settings', 'paused') == 1 then return 0 end
    redis.call('hset', job, 'data', ARGV[1])
    redis.call('lpush', 'waiting', id)
    redis.call('hincrby', job, 'attempts', 1)
    redis.call('set', 'last', id)
    redis.call('incr', 'done')
    return #redis.call('hget', KEYS[1] .. redis.call('rpop', 'waiting'), 'data')"""
ONE_CALL = "return redis.call('set', KEYS[1], ARGV[1])"


def call(reply: bytes, *words: Word) -> Exchange:
    return encode(*words), [reply]


def hset(name: str, numbers: range, added: int) -> Exchange:
    return call(b":%d\r\n" % added, "HSET", name, *(word for n in numbers for word in (key(n), n)))


def hmget(numbers: list[int]) -> Exchange:
    reply = b"*%d\r\n" % len(numbers) + b"".join(string(b"%d" % n) for n in numbers)
    return call(reply, "HMGET", "large", *map(key, numbers))


def in_order(name: str, numbers: range) -> Exchange:
    fields = b"".join(string(key(n)) + string(b"%d" % n) for n in numbers)
    return call(b"*%d\r\n" % (2 * len(numbers)) + fields, "HGETALL", name)


# Each gets its turn's number, and is timed so many times.
SMALL: dict[str, tuple[Callable[[int], Exchange], int]] = {
    "SET": (lambda n: call(OK, "SET", f"plain{n}", VALUE), 200),
    "SET EX": (lambda n: call(OK, "SET", key(n), VALUE, "EX", 1000), 200),
    "GET of a key that expires": (lambda n: call(string(VALUE), "GET", key(n)), 200),
    "EXPIRE, the first": (lambda n: call(ONE, "EXPIRE", f"plain{n}", 1000), 200),
    "EXPIRE, again": (lambda n: call(ONE, "EXPIREAT", key(n), 4 * 10**9), 200),
    "EXPIRETIME": (lambda n: call(b":4000000000\r\n", "EXPIRETIME", key(n)), 200),
    "INCRBYFLOAT": (lambda n: call(string(b"%d.5" % n), "INCRBYFLOAT", "float", 1 if n else "0.5"), 200),
    "HSET of 10 fields": (lambda n: hset(f"small{n}", range(10), 10), 200),
    "RPUSH": (lambda n: call(b":%d\r\n" % (n + 1), "RPUSH", "list", VALUE), 200),
    "LPOP": (lambda _: call(string(VALUE), "LPOP", "list"), 200),
    "SADD": (lambda n: call(ONE, "SADD", "set", key(n)), 200),
    "ZADD": (lambda n: call(ONE, "ZADD", "zset", n, key(n)), 200),
    "XADD": (lambda n: call(string(b"1-%d" % n), "XADD", "stream", "1-*", "f", VALUE), 200),
    "EVAL of ten calls": (lambda _: call(b":%d\r\n" % len(VALUE), "EVAL", TEN_CALLS, 1, "job", VALUE), 200),
    "HGETALL of 10 fields": (lambda n: in_order(f"small{n}", range(10)), 200),
}
BULK: dict[str, tuple[Callable[[int], Exchange], int]] = {
    "HSET of 10,000 fields": (lambda n: hset("large", range(n * 10_000, (n + 1) * 10_000), 10_000), 100),
    "HSET of one in a million": (
        lambda _: hset("large", range(n := random.randrange(FIELDS), n + 1), 0),
        200,
    ),
    "HMGET of 100 in a million": (lambda _: hmget(random.sample(range(FIELDS), 100)), 100),
    "RENAME of a million fields": (lambda _: call(OK, "RENAME", "large", "renamed"), 1),
    "UNLINK of a million fields": (lambda _: call(ONE, "UNLINK", "renamed"), 1),
    "SET EX of 1 MiB": (lambda n: call(OK, "SET", f"big{n}", LARGE, "EX", 1000), 20),
    "GETRANGE in 1 MiB": (lambda n: call(string(LARGE[n : n + 100]), "GETRANGE", f"big{n}", n, n + 99), 20),
    "SETRANGE in 1 MiB": (lambda n: call(b":1048576\r\n", "SETRANGE", f"big{n}", n, "x"), 20),
    "COPY of 1 MiB": (lambda n: call(ONE, "COPY", f"big{n}", f"copy{n}"), 20),
}
# For valkey-benchmark, in an order in which each read finds what was written.
RATES = {
    "SET": "SET p:__rand_int__ VALUE",
    "SET EX": "SET e:__rand_int__ VALUE EX 1000",
    "GET of keys that expire": "GET e:__rand_int__",
    "SET beside keys that expire": "SET p:__rand_int__ VALUE",
    "HSET": "HSET h f:__rand_int__ VALUE",
    "HGET": "HGET h f:__rand_int__",
    "RPUSH": "RPUSH l VALUE",
    "LPOP": "LPOP l",
    "SADD": "SADD s __rand_int__:__rand_int__",
    "SPOP": "SPOP s",
    "ZADD": "ZADD z __rand_int__ __rand_int__:__rand_int__",
    "ZPOPMIN": "ZPOPMIN z",
    "XADD": "XADD x * f VALUE",
}
# These leave a collection at its size.
SIZED_RATES = {
    "RPOPLPUSH": "RPOPLPUSH list list",
    "LINDEX": "LINDEX list 500",
    "ZADD of a random score": "ZADD zset __rand_int__ m:__rand_int__",
    "ZRANK": "ZRANK zset m:__rand_int__",
    "ZREVRANGE of the top ten": "ZREVRANGE zset 0 9",
}
SIZES = (1000, 10_000_000)
AT_PEAK = {name: SMALL[name][0] for name in ("SET", "RPUSH", "LPOP", "ZADD", "XADD", "EVAL of ten calls")}
# Each turn's pop leaves the list empty.
AT_PEAK["RPUSH"] = lambda _: call(ONE, "RPUSH", "list", VALUE)


def waits(
    client: Raw, cases: dict[str, tuple[Callable[[int], Exchange], int]], most: int
) -> dict[str, float]:
    def median(make: Callable[[int], Exchange], times: int) -> float:
        return statistics.median(exchange(client, *make(turn)) for turn in range(min(times, most)))

    return {name: median(*case) for name, case in cases.items()}


def rate(server: Server, command: str, requests: int, keys: int = KEYS) -> float:
    flags = f"-r {keys} -c 200 -P 4 -n {requests} --threads 8 --csv".split()
    words = [VALUE.decode() if word == "VALUE" else word for word in command.split()]
    output = subprocess.check_output(["valkey-benchmark", *flags, *server.login(), *words], text=True)
    (row,) = csv.DictReader(output.splitlines())
    return float(row["rps"])


def command_waits(options: Options) -> Figures:
    """One client. With the ledger far away, a wait shows how many round trips its command takes."""
    with fresh_server(options) as server:
        figures = {f"{name}, ms": it for name, it in waits(server.connect(), SMALL | BULK, 200).items()}
    if not options.peer:
        with fresh_keelbox(options, rtt_ms=LEDGER_RTT_MS) as server:
            figures |= {f"{name}, far, ms": it for name, it in waits(server.connect(), SMALL, 20).items()}
    return figures


def commands_at_peak(options: Options) -> Figures:
    """Clients go through the commands in turn, each in its own database, beside three hosts at the peak."""
    times: dict[str, list[float]] = {name: [] for name in AT_PEAK}

    def take_turns(server: Server, database: int) -> None:
        client, end, turn = server.connect(), time.monotonic() + options.seconds, 0
        assert client.call("SELECT", database) == OK
        while time.monotonic() < end:
            for name, make in AT_PEAK.items():
                # Or each command would come at the same point of the host's period.
                time.sleep(random.uniform(0, 0.01))
                times[name].append(exchange(client, *make(turn)))
            turn += 1

    with fresh(options, shape(3, 3)) as fleet, ThreadPoolExecutor(8) as pool:
        peak = f"--rate 1200 --threads 2 --reads 0.5 --warmup {WARMUP_SECONDS}s --duration {options.seconds}s"
        load = fleet.start_load(*peak.split())
        time.sleep(WARMUP_SECONDS)
        list(pool.map(take_turns, [keelbox(fleet)] * 8, range(1, 9)))
        assert load.report()["failed"] == 0
    return {f"{name}, ms": statistics.median(it) for name, it in times.items()}


def command_rates(options: Options) -> Figures:
    requests = options.seconds * REQUESTS_PER_SECOND // 5
    with fresh_server(options) as server:
        figures = {f"{name}/s": rate(server, command, requests) for name, command in RATES.items()}
        client = server.connect()
        assert client.call("HLEN", "h") != ZERO and int(client.call("TTL", "e:000000000001")[1:]) != -1
        assert client.call("LLEN", "l") == ZERO and int(client.call("XLEN", "x")[1:]) >= requests
    return figures


def collection_sizes(options: Options) -> Figures:
    requests, figures = options.seconds * REQUESTS_PER_SECOND // 20, dict[str, float]()
    for size in SIZES:
        with fresh_server(options) as server:
            client = server.connect()
            for first in range(0, size, 1000):
                scored = [word for n in range(first, first + 1000) for word in (str(n), f"m:{n:012}")]
                exchange(client, *call(b":1000\r\n", "ZADD", "zset", *scored))
                exchange(client, *call(b":%d\r\n" % (first + 1000), "RPUSH", "list", *scored[1::2]))
            for name, command in SIZED_RATES.items():
                figures[f"{name} in {size:,}/s"] = rate(server, command, requests, size)
            assert client.pipeline(("LLEN", "list"), ("ZCARD", "zset")) == [b":%d\r\n" % size] * 2
    return figures


def script_rates(options: Options) -> Figures:
    requests, figures = options.seconds * REQUESTS_PER_SECOND // 20, dict[str, float]()
    with fresh_server(options) as server:
        client = server.connect()
        for name, script in {"one call": ONE_CALL, "ten calls": TEN_CALLS}.items():
            sha = hashlib.sha1(script.encode()).hexdigest()
            assert client.call("SCRIPT", "LOAD", script) == string(sha.encode())
            figures[f"EVALSHA of {name}/s"] = rate(server, f"EVALSHA {sha} 1 k:__rand_int__: VALUE", requests)
        assert int(client.call("INCRBY", "done", 0)[1:]) >= requests
    return figures


def bullmq(options: Options) -> Figures:
    def jobs(server: Server, per_second: int) -> float:
        url = f"rediss://{server.user}:{server.secret}@localhost:{server.port}"
        modules = str(ROOT / ".tools/node_modules")
        settings = os.environ | {"REDIS_URL": url, "NODE_EXTRA_CA_CERTS": server.ca, "NODE_PATH": modules}
        command = ["node", str(ROOT / "scripts/benchmarks/bullmq.js"), str(per_second * options.seconds)]
        return float(subprocess.check_output(command, env=settings))

    with fresh_server(options) as server:
        figures = {"jobs/s": jobs(server, 4000)}
    if not options.peer:
        with fresh_keelbox(options, rtt_ms=LEDGER_RTT_MS) as server:
            figures["far, jobs/s"] = jobs(server, 1000)
    return figures
