"""The load from which scripts/build-guided takes its profile. It times nothing.

The compiler makes code small and slow if it has not seen it run. So this uses every kind of client at once,
on a fleet of another shape than the timed cases have.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import Tenant
from local_fleet import Figures, Fleet, Options, fresh, shape
from places import Volume
from raw import Raw, Word
from volumes import BEGIN, PROGRAMS

RATE_LIMIT = """
    local count = redis.call('incr', KEYS[1])
    if count == 1 then redis.call('pexpire', KEYS[1], 500) end
    return count <= 10"""
DOCUMENT = """
    local document = cjson.decode(redis.call('get', KEYS[1]) or '{"items":[]}')
    local items, sum = {}, 0
    for i, item in ipairs(document.items) do
        if i > 1 or #document.items < 20 then table.insert(items, item) end
        sum = sum + #string.gsub(item.name, '%d+', '') + math.floor(item.price)
    end
    items[#items + 1] = {name = string.format('item %d', ARGV[1]), price = tonumber(ARGV[1]) / 7}
    table.sort(items, function(a, b) return a.price < b.price end)
    redis.call('set', KEYS[1], cjson.encode({items = items}))
    return {sum, cmsgpack.unpack(cmsgpack.pack(items))[1].name:upper()}"""
# Each is sent as one pipeline. In a key, # stands for a number. N, V and the scripts are whole words.
WORK = [
    "SET s# V; GET s#; STRLEN s#; MGET s# s# s#; EXISTS s#; APPEND s# V; GETRANGE s# 2 20; DEL s#",
    "SET e# V EX 100; SET e# V NX PX 300; GET e#; TTL e#; EXPIRE e# 5; GETEX e# EX 50; GETDEL e#",
    "INCR n#; INCRBY n# N; DECR n#; MSET s# V s# V; TYPE s#; SCAN 0 COUNT 20; PING",
    "HSET h# f# V f# V; HGET h# f#; HINCRBY h# n 1; HMGET h# f# f#; HDEL h# f#; HLEN h#; HGETALL h#",
    "RPUSH l# V V; LPUSH l# V; LRANGE l# 0 9; LPOP l#; RPOP l#; LMOVE l# l# LEFT RIGHT; LLEN l#",
    "RPUSH jobs V; BLPOP jobs 1; PUBLISH news V; LTRIM l# 0 50; LINDEX l# 3; LREM l# 1 V",
    "SADD t# N N N; SISMEMBER t# N; SCARD t#; SPOP t#; SREM t# N; SMEMBERS t#",
    "ZADD z# N m# N m#; ZINCRBY z# 1 m#; ZSCORE z# m#; ZRANK z# m#; ZRANGE z# 0 9 REV; ZPOPMIN z#",
    "ZRANGEBYSCORE z# 0 N LIMIT 0 5; ZREMRANGEBYSCORE z# 0 9; ZCARD z#; ZREM z# m#; UNLINK z#",
    "XADD x MAXLEN ~ 500 * f V; XREADGROUP GROUP g c COUNT 2 STREAMS x >; XREVRANGE x + - COUNT 3",
    "WATCH n#; MULTI; INCR n#; HSET h# f# V; SADD t# N; EXEC",
    "EVAL RATE_LIMIT 1 r#; EVAL RATE_LIMIT 1 r#; EVAL DOCUMENT 1 d# N",
]
FILES = """
    mkdir -p tree && seq 200000 | split -l 300 - tree/ && tar cf tree.tar tree && tar df tree.tar
    head -c 100M /dev/urandom >large && cp large copy && sync copy && cmp large copy && rm -r tree copy"""


def commands(fleet: Fleet, tenant: Tenant, is_relayed: bool, seconds: int) -> int:
    """Returns how many got no error. An instrumented fleet is slow, and may turn some away."""
    client, end, answered = Raw.logged_in(fleet, tenant, is_relayed), time.monotonic() + seconds, 0

    def fill(word: str) -> Word:
        if word == "V":
            return random.randbytes(int(random.lognormvariate(4, 1.5)) % 50_000)
        whole: dict[str, Word] = {"N": random.randrange(1000), "RATE_LIMIT": RATE_LIMIT, "DOCUMENT": DOCUMENT}
        return whole.get(word, word.replace("#", str(int(random.expovariate(0.02)))))

    client.call("XGROUP", "CREATE", "x", "g", "$", "MKSTREAM")
    assert client.call("EVAL", DOCUMENT, 1, "d", 1).startswith(b"*2"), "scripts do not run"
    while time.monotonic() < end:
        lines = ";".join(random.choices(WORK, k=random.choice([1, 4, 40]))).split(";")
        replies = client.pipeline(*(tuple(map(fill, line.split())) for line in lines))
        answered += sum(reply[:1] not in b"-" for reply in replies)
    return answered


def programs(fleet: Fleet, seconds: int) -> None:
    volume, python = Volume(fleet), f"{sys.executable} {PROGRAMS}"
    volume.run(f"{BEGIN}; {FILES}")
    volume.run(f"{python}/inserts.py WAL {seconds // 6}")
    volume.run(f"{python}/small_writes.py append 5000")
    volume.run(f"{BEGIN}; cksum large tree.tar")


def training(options: Options) -> Figures:
    with fresh(options, [*shape(4, 3, 240, rtt_ms=12), "--threads", "3"]) as fleet:
        # Its code is compiled apart, so it needs counts of its own.
        if (enclave := Path(options.keelbox).with_name("keelbox-enclave")).exists():
            argv = fleet.host["argv"]
            fleet.host["argv"] = [str(enclave), *argv[argv.index("enclave") + 1 :]]
        fleet.restart()
        mix = f"--duration {options.seconds}s --warmup 0s --timeout 60s --patience 60s --read-back 20".split()
        mix += "--rate 2000 --reads 0.4 --expiring 0.3 --deletes 0.05 --objects 0.03 --balancer".split()
        mix += "--connections 3 --preload 300MB --bulk 10MB --threads 3".split()
        load = fleet.start_load(*mix, tenants=fleet.cluster["tenants"][1:])
        with ThreadPoolExecutor(16) as pool:
            volumes = pool.submit(programs, fleet, options.seconds)
            clients = [
                pool.submit(commands, fleet, tenant, number % 3 == 0, options.seconds)
                for number, tenant in enumerate(fleet.tenants[1:9])
            ]
            report = load.report()
            volumes.result()
        return {"writes": report["writes"]["count"], "commands": sum(it.result() for it in clients)}
