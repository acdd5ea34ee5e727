"""redis-py as it comes, which sends a pipeline again after five seconds with no reply."""

import random
from threading import Event as Flag
from typing import Any

import redis
from steps import FAILURES, new_id
from stock import Client


def append_with_retries(client: Client, stop: Flag) -> None:
    """Only for faults that break no connection and hang no host. The log then has no id twice."""
    address, port = client.host["listen"]["records"].rsplit(":", 1)
    options: dict[str, Any] = {"username": client.login.name, "password": client.login.secret}
    with redis.Redis(address, int(port), ssl=True, ssl_ca_certs=client.cluster["ca"], **options) as records:
        while not stop.wait(0.05):
            pipeline, name = records.pipeline(transaction=False), new_id()
            events = [
                client.begin("log:append", "write", id=new_id(), pipeline=name, place=place)
                for place in range(random.choices([1, 3, 300], [10, 10, 1])[0])
            ]
            for event in events:
                pipeline.append("append", event["id"])
            try:
                replies = pipeline.execute(raise_on_error=False)
            except FAILURES as error:
                replies = [error] * len(events)
            for event, reply in zip(events, replies, strict=True):
                if isinstance(reply, Exception):
                    client.end(event, reply)
                else:
                    client.end(event | {"length": reply})
