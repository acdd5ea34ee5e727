"""redis-py's Lock, the three strategies of `limits`, and a leaderboard."""

import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import limits
import pytest
import redis
from limits.strategies import STRATEGIES

URL = os.environ["REDIS_URL"]
client: Any = redis.Redis.from_url(URL)


def count_under_the_lock(_: int) -> None:
    with client.lock("lock", timeout=60) as lock:
        client.set("count", int(client.get("count") or 0) + 1)
        assert lock.extend(60) and lock.reacquire()


with ThreadPoolExecutor(8) as pool:
    list(pool.map(count_under_the_lock, range(16)))
    assert client.mget("count", "lock") == [b"16", None]

    brief, next_one = client.lock("lock", timeout=0.05), client.lock("lock")
    assert brief.acquire() and next_one.acquire()
    with pytest.raises(redis.exceptions.LockNotOwnedError):
        brief.release()

    limit, storage = limits.parse("10/day"), limits.storage.RedisStorage(URL)
    for name, strategy in STRATEGIES.items():
        limiter = strategy(storage)
        assert sum(pool.map(limiter.hit, [limit] * 30, [name] * 30)) == 10, name
        assert limiter.get_window_stats(limit, name).remaining == 0 and limiter.test(limit, "another")
        limiter.clear(limit, name)
        assert limiter.hit(limit, name, cost=4) and limiter.get_window_stats(limit, name).remaining == 6
    assert storage.reset() == len(STRATEGIES)

    # It keeps each player's best score and the best ten players, and gives the player's place.
    submit = client.register_script("""
        redis.call('zadd', KEYS[1], 'gt', ARGV[2], ARGV[1])
        redis.call('zremrangebyrank', KEYS[1], 0, -11)
        return redis.call('zrevrank', KEYS[1], ARGV[1])""")
    list(pool.map(lambda score: submit(["board"], [f"p{score % 25}", score]), range(100)))
    best = [(b"p%d" % (score % 25), score) for score in range(99, 89, -1)]
    assert [tuple(it) for it in client.zrevrange("board", 0, -1, withscores=True)] == best
    client.script_flush()
    with client.pipeline() as together:
        for score in (1, 97.5):
            submit(["board"], ["late", score], together)
        assert together.execute() == [None, 2]
print("done")
