"""Both Redis layers of Django Channels, between two of an application's processes."""

import asyncio
import importlib
import os


async def chat(module: str, name: str) -> None:
    layer = getattr(importlib.import_module(f"channels_redis.{module}"), name)
    here, there = (layer(hosts=[os.environ["REDIS_URL"]]) for _ in range(2))
    first, second = [await here.new_channel() for _ in range(2)]
    for channel in (first, second):
        await here.group_add("room", channel)
    heard = asyncio.gather(here.receive(first), here.receive(second))
    await there.group_send("room", {"type": "to.all"})
    assert list(await heard) == [{"type": "to.all"}] * 2
    await here.group_discard("room", first)
    await there.group_send("room", {"type": "to.the.rest"})
    await there.send(first, {"type": "to.one"})
    assert await here.receive(first) == {"type": "to.one"}
    assert await here.receive(second) == {"type": "to.the.rest"}
    await here.flush()
    await there.flush()


asyncio.run(chat("pubsub", "RedisPubSubChannelLayer"))
asyncio.run(chat("core", "RedisChannelLayer"))
print("done")
