"""Keys that are written once with a lifetime, looked at around its end, and sometimes renewed."""

import random
import time

from steps import Step, new_id
from stock import Client, Command

# Longer than any run. Only a wrong clock could end it.
DAY_MS = 86_400_000
# Each tenant has a process of its own, whose threads share these.
strings: list[str] = []
hashes: list[str] = []


def lease_any(client: Client) -> None:
    form = random.choice(["PX", "PX", "PXAT", "PEXPIRE", "hash"])
    lease(client, form, DAY_MS if random.random() < 0.1 else random.randrange(50, 4000))


def lease(client: Client, form: str, lifetime: int) -> None:
    name = f"lease:{new_id()}"
    (hashes if form == "hash" else strings).append(name)
    with client.request("expiry", "write", id=name, lifetime=lifetime / 1000, fixed=form == "PXAT") as event:
        if form == "PX":
            client.call("SET", name, name, "PX", lifetime)
        elif form == "PXAT":
            deadline = int(time.time() * 1000) + lifetime
            event["lifetime"] = deadline / 1000 - time.time() + time.monotonic() - event["sent"]
            client.call("SET", name, name, "PXAT", deadline)
        else:
            write = ("HSET", name, "name", name) if form == "hash" else ("SET", name, name)
            client.transact(write, ("PEXPIRE", name, lifetime))


def look(client: Client, names: list[str], kind: str = "read") -> None:
    with client.request("expiry", kind) as event:
        values = client.call("MGET", *names)
        event["found"] = {name: value is not None for name, value in zip(names, values, strict=True)}
        event["intact"] = all(value in (None, name) for name, value in zip(names, values, strict=True))


def look_at_newest(client: Client) -> None:
    look(client, strings[-24:] + random.sample(strings, min(8, len(strings))) or ["lease:none"])


def look_at_one(client: Client) -> None:
    """By the commands that take other paths than MGET. Those that renew the key must not revive it."""
    if not (names := strings[-24:] + hashes[-8:]):
        return
    name = random.choice(names)
    value = ("HGET", name, "name") if name in hashes else ("GET", name)
    looks: list[Command] = [value, ("EXISTS", name), ("PTTL", name)]
    if name not in hashes:
        looks.append(("SET", name, name, "XX", "KEEPTTL"))
    command = random.choice([*looks, *looks, ("PEXPIRE", name, DAY_MS), ("PERSIST", name)])
    with client.request("expiry", "read" if command in looks else "renew", id=name) as event:
        reply = client.call(*command)
        found = reply != -2 if command[0] == "PTTL" else bool(reply)
        # PERSIST also answers 0 for a key that was made to persist before.
        event["found"] = {name: found} if found or command[0] != "PERSIST" else {}


def lock(client: Client) -> None:
    """Nobody releases it, so each winner must have waited for the last one's lifetime."""
    lifetime = random.randrange(200, 1500)
    with client.request("lock", "write", lifetime=lifetime / 1000) as event:
        if not client.call("SET", "lock", new_id(), "NX", "PX", lifetime):
            event["outcome"] = "no"


def look_at_all(client: Client, kind: str) -> None:
    look(client, strings or ["lease:none"], kind)
    if hashes:
        with client.request("expiry", kind) as event:
            replies = client.transact(*[("HLEN", name) for name in hashes])
            event["found"] = {name: count == 1 for name, count in zip(hashes, replies, strict=True)}


STEPS: dict[Step, float] = {lease_any: 4, look_at_newest: 4, look_at_one: 4, lock: 3}
