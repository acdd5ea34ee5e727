"""Dramatiq, with Keelbox as its broker and its store of results."""

import importlib
import os

dramatiq, brokers, results, backends = (
    importlib.import_module("dramatiq" + part)
    for part in ("", ".brokers.redis", ".results", ".results.backends")
)
url = os.environ["REDIS_URL"]
broker = brokers.RedisBroker(url=url)
broker.add_middleware(results.Results(backend=backends.RedisBackend(url=url)))
dramatiq.set_broker(broker)
double = dramatiq.actor(lambda number: 2 * number, actor_name="double", store_results=True)
worker = dramatiq.Worker(broker)
worker.start()
try:
    messages = [
        *(double.send(number) for number in range(20)),
        double.send_with_options(args=[20], delay=100),
    ]
    assert [it.get_result(block=True, timeout=60_000) for it in messages] == list(range(0, 42, 2))
    broker.join("default")
finally:
    worker.stop()
print("done")
