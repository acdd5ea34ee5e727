"""Requests that last: deep pipelines that arrive slowly, with large values among them, and slow uploads."""

import io
import random
import time

import redis
import steps
from steps import BUCKET, new_id
from stock import BROKEN, Client, Command


def append_deeply(client: Client, key: str) -> None:
    """The whole pipeline is written before any reply is read, as stock clients do."""
    pipeline, depth = new_id(), random.choice([300, 1000, 3000])
    commands: list[Command] = []
    events = []
    for place in range(depth):
        if place % 100 == 99:
            commands.append(("SET", "padding", "x" * random.choice([20_000, 200_000])))
            events.append(client.begin("padding", "write"))
        name = new_id()
        commands.append(("APPEND", key, name))
        events.append(client.begin(f"log:{key}", "write", id=name, pipeline=pipeline, place=place))
    events.reverse()
    try:
        client.send_slowly(commands, at_once=random.choice([10, 100, depth]), pause=0.005)
        while events:
            try:
                events[-1]["length"] = client.reply()
                client.end(events.pop())
            except redis.ResponseError as error:
                client.end(events.pop(), error)
    except BROKEN as error:
        for event in events:
            client.end(event, error)
        raise


class SlowBody(io.BytesIO):
    def read(self, size: int | None = -1) -> bytes:
        piece = super().read(size)
        time.sleep(len(piece) / (2 * steps.MIB))
        return piece


def upload_slowly(client: Client) -> None:
    name = new_id()[:-2] + "00"
    with client.request("set:objects", "write", id=name):
        client.s3.put_object(Bucket=BUCKET, Key=f"set/{name}", Body=SlowBody(steps.body(client, name)))
    steps.fetch(client, name)
