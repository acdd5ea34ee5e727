"""A log, a set and a counter that are kept in hashes."""

import random
from typing import Any

from steps import WIDTH, Step, new_id, saw
from stock import Client


def fields_of(log: str) -> dict[str, str]:
    """Each version has fields of its own, so one that is left from an older hash shows."""
    return {"log": log} | {f"{len(log)}:{index}": log[-WIDTH:] for index in range(20)} if log else {}


def as_dict(reply: Any) -> dict[str, str]:
    return reply if isinstance(reply, dict) else dict(zip(reply[::2], reply[1::2], strict=True))


def read_hash(client: Client, kind: str = "read") -> str:
    with client.request("log:hash", kind) as event:
        fields = as_dict(client.call("HGETALL", "hash"))
        log = fields.get("log", "")
        saw(event, log)
        event["intact"] = fields == fields_of(log)
    return log


def replace_hash(client: Client) -> None:
    with client.request("connection", "watch"):
        client.call("WATCH", "hash")
    old = read_hash(client)
    with client.request("log:hash", "write", id=new_id()) as event:
        fields = fields_of(old + event["id"])
        words = [word for pair in fields.items() for word in pair]
        in_place = [("DEL", "hash"), ("HSET", "hash", *words)]
        by_rename = [("HSET", "new-hash", *words), ("RENAME", "new-hash", "hash")]
        replies = client.transact(*random.choice([in_place, by_rename]), ("HLEN", "hash"))
        if replies:
            event |= {"length": len(old) + WIDTH, "intact": replies[-1] == len(fields)}
        else:
            event["outcome"] = "no"


def add_field(client: Client) -> None:
    with client.request("set:fields", "write", id=new_id()) as event:
        event["intact"] = client.call("HSETNX", "fields", event["id"], client.login.name + event["id"]) == 1


def scan_fields(client: Client, kind: str = "read") -> None:
    prefix = "" if kind == "final" else new_id()[:1]
    with client.request("set:fields", kind, prefix=prefix, ids=[], intact=True) as event:
        cursor = "0"
        while True:
            cursor, page = client.call("HSCAN", "fields", cursor, "MATCH", f"{prefix}*", "COUNT", 200)
            event["ids"] += page[::2]
            event["intact"] &= page[1::2] == [client.login.name + name for name in page[::2]]
            if cursor == "0":
                break
        if kind == "final":
            event["intact"] &= client.call("HLEN", "fields") == len(event["ids"])


def increment_field(client: Client) -> None:
    with client.request("counter:field", "write") as event:
        event["value"] = client.call("HINCRBY", "counters", "count", 1)


def read_field(client: Client, kind: str = "read") -> None:
    with client.request("counter:field", kind) as event:
        event["value"] = int(client.call("HGET", "counters", "count") or 0)


STEPS: dict[Step, float] = {
    replace_hash: 2,
    read_hash: 2,
    add_field: 2,
    scan_fields: 0.3,
    increment_field: 2,
    read_field: 1,
}
FINALS = (read_hash, scan_fields, read_field)
