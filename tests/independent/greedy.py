"""A tenant that asks for far more than its share. Its own answers are not judged, only its neighbours'."""

import random
from contextlib import suppress

from steps import FAILURES, MIB
from stock import Client, Command


def feast(clients: list[Client]) -> None:
    """One connection gets a costly pipeline, whose replies stay unread until its next turn."""
    client = random.choice(clients)
    large: list[Command] = [("SET", "large", "x" * MIB), *[("MGET", *["large"] * 60)] * 4]
    many: list[Command] = [("MSET", *[word for key in range(5000) for word in (f"{'a' * 100}{key}", key)])]
    patterns: list[Command] = [("KEYS", "*a" * 50 + "b")] * 20
    small: list[Command] = [("SET", key, key, "PX", 500) for key in range(5000)]
    with suppress(*FAILURES):
        client.change_host()
        client.connect()
        with client.request("greed", "send"):
            client.send(*random.choice([large, many, patterns, small]))
