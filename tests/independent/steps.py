"""What the recorded clients do. Every write has its own id, so the end state names those that took effect.

A *log* is a value that only grows by ids. A *set* is a group of keys or objects that are each written once.
"""

import hashlib
import random
import secrets
from collections.abc import Callable
from itertools import groupby

import redis
from botocore.exceptions import ClientError
from stock import BROKEN, Client, Event

WIDTH = 12
BUCKET = "recorded"
MIB = 1 << 20
# The enclave shares a read of 48 values or more among threads.
WIDE = [f"wide:{index}" for index in range(64)]
LARGE = [f"large:{index}" for index in range(3)]


def new_id() -> str:
    return secrets.token_hex(WIDTH // 2)


def saw(event: Event, log: str) -> None:
    event |= {"length": len(log), "digest": hashlib.sha256(log.encode()).hexdigest()}
    if event["kind"] == "final":
        event["log"] = log


def append(client: Client) -> None:
    """After an `UNKNOWN` it goes on with the same connection, where nothing may pass that write."""
    if any(event.get("outcome") == "maybe" for event in append_in_pipeline(client)):
        read(client, "append")
        append_in_pipeline(client)


def append_in_pipeline(client: Client) -> list[Event]:
    """Each APPEND has its own verdict."""
    pipeline = new_id()
    events = [
        client.begin("log:append", "write", id=new_id(), pipeline=pipeline, place=place)
        for place in range(random.choice([1, 1, 2, 8]))
    ]
    sent = list(events)
    try:
        client.send(*[("APPEND", "append", event["id"]) for event in events])
        while events:
            try:
                events[0]["length"] = client.reply()
                client.end(events.pop(0))
            except redis.ResponseError as error:
                client.end(events.pop(0), error)
    except BROKEN as error:
        for event in events:
            client.end(event, error)
        raise
    return sent


def append_and_count(client: Client) -> None:
    with client.request("log:multi", "write", id=new_id()) as event:
        replies = client.transact(("APPEND", "multi", event["id"]), ("INCRBY", "multi-length", WIDTH))
        event["length"], event["twin"] = replies


def append_and_fail(client: Client) -> None:
    with client.request("log:multi", "write", id=new_id(), forbidden=True) as event:
        client.transact(("APPEND", "multi", event["id"]), ("SET", "text", "x"), ("INCR", "text"))


def read(client: Client, key: str, kind: str = "read") -> str:
    with client.request(f"log:{key}", kind) as event:
        log, twin = client.call("MGET", key, "multi-length")
        saw(event, log or "")
        if key == "multi":
            event["twin"] = int(twin or 0)
    return str(log or "")


def swap(client: Client) -> None:
    """IFEQ and WATCH compete for one value."""
    watch = random.random() < 0.5
    if watch:
        with client.request("connection", "watch"):
            client.call("WATCH", "swap")
    old = read(client, "swap")
    with client.request("log:swap", "write", id=new_id()) as event:
        command = ("SET", "swap", old + event["id"])
        done = (
            client.transact(command) if watch else client.call(*command, *(["IFEQ", old] if old else ["NX"]))
        )
        event |= {"length": len(old) + WIDTH} if done else {"outcome": "no"}


def wide_value(key: str, length: int) -> str:
    """It names its key and the length of the log `wide`. Sizes vary, since large values are stored apart."""
    return f"{length} {key} ".ljust([20, 20, 300, 5000][WIDE.index(key) % 4], ".")


def wide_length(key: str, value: str | None) -> int:
    length = int(value.split()[0]) if value else 0
    return length if value in (None, wide_value(key, length)) else -1


def write_wide(client: Client) -> None:
    with client.request("connection", "watch"):
        client.call("WATCH", "wide")
    length = len(read_wide(client)) + WIDTH
    pairs = [word for key in WIDE for word in (key, wide_value(key, length))]
    with client.request("log:wide", "write", id=new_id()) as event:
        replies = client.transact(("APPEND", "wide", event["id"]), ("MSET", *pairs))
        event |= {"length": replies[0], "twin": length} if replies else {"outcome": "no"}


def read_wide(client: Client, kind: str = "read") -> str:
    """One MGET, which must see every key at the same version."""
    keys = random.sample(WIDE, len(WIDE))
    with client.request("log:wide", kind) as event:
        log, *values = client.call("MGET", "wide", *keys)
        saw(event, log or "")
        event["lengths"] = sorted({*map(wide_length, keys, values)})
    return str(log or "")


def read_wide_in_pipeline(client: Client) -> None:
    """GETs may see later and later versions, and a takeover may fail some of them. The rest still count."""
    keys = random.sample(WIDE, len(WIDE))
    lengths: list[int] = []
    errors = []
    with client.request("log:wide", "pipeline", lengths=lengths) as event:
        client.send(*[("GET", key) for key in keys])
        for key in keys:
            try:
                lengths.append(wide_length(key, client.reply()))
            except redis.ResponseError as error:
                errors.append(error)
        if not lengths:
            raise errors[0]
        event["lengths"] = [length for length, _ in groupby(lengths)]
    if errors:
        with client.request("connection", "rest of a pipeline"):
            raise errors[0]


def large_values(log: str) -> list[str]:
    """Together they make a commit of over 1 MiB."""
    return [hashlib.shake_128((key + log).encode()).hexdigest(300_000) for key in LARGE]


def read_large(client: Client, kind: str = "read") -> str:
    with client.request("log:large", kind) as event:
        log, *values = client.call("MGET", "large", *LARGE)
        saw(event, log or "")
        event["intact"] = values == large_values(log) if log else not any(values)
    return str(log or "")


def write_large(client: Client) -> None:
    with client.request("connection", "watch"):
        client.call("WATCH", "large")
    old = read_large(client)
    with client.request("log:large", "write", id=new_id()) as event:
        pairs = [word for pair in zip(LARGE, large_values(old + event["id"]), strict=True) for word in pair]
        replies = client.transact(("APPEND", "large", event["id"]), ("MSET", *pairs))
        event |= {"length": replies[0]} if replies else {"outcome": "no"}


def increment(client: Client) -> None:
    with client.request("counter", "write") as event:
        event["value"] = client.call("INCR", "counter")


def read_counter(client: Client, kind: str = "read") -> None:
    with client.request("counter", kind) as event:
        event["value"] = int(client.call("GET", "counter") or 0)


def add_key(client: Client) -> None:
    with client.request("set:keys", "write", id=new_id()) as event:
        event["intact"] = client.call("SETNX", f"set:{event['id']}", client.login.name + event["id"]) == 1


def scan(client: Client, kind: str = "read") -> None:
    prefix = "" if kind == "final" else new_id()[:1]
    with client.request("set:keys", kind, prefix=prefix, ids=[], intact=True) as event:
        cursor = "0"
        while True:
            cursor, keys = client.call(
                "SCAN", cursor, "MATCH", f"set:{prefix}*", "COUNT", 50 if prefix else 999
            )
            ids = [key.removeprefix("set:") for key in keys]
            event["ids"] += ids
            event["intact"] &= not keys or client.call("MGET", *keys) == [client.login.name + i for i in ids]
            if cursor == "0":
                return


def take_receipt(client: Client) -> str:
    with client.request("receipt", "read") as event:
        event["receipt"] = client.call("KEELBOX.RECEIPT")
    return str(event["receipt"])


def read_object(client: Client, kind: str = "read") -> tuple[str, str]:
    with client.request("log:object", kind) as event:
        answer = client.s3.get_object(Bucket=BUCKET, Key="log")
        log = answer["Body"].read().decode()
        saw(event, log)
    return log, answer["ETag"]


def swap_object(client: Client) -> None:
    old, etag = read_object(client)
    with client.request("log:object", "write", id=new_id()) as event:
        client.s3.put_object(Bucket=BUCKET, Key="log", Body=old + event["id"], IfMatch=etag)
        event["length"] = len(old) + WIDTH


def bulk(log: str) -> bytes:
    return log.encode() + b"\n" + hashlib.shake_128(log.encode()).digest(2 * MIB)


def read_bulk(client: Client, kind: str = "read") -> tuple[str, str]:
    with client.request("log:bulk", kind) as event:
        answer = client.s3.get_object(Bucket=BUCKET, Key="bulk")
        content = answer["Body"].read()
        log = content.partition(b"\n")[0].decode(errors="replace")
        saw(event, log)
        event["intact"] = content == bulk(log)
    return log, answer["ETag"]


def swap_bulk(client: Client) -> None:
    """Replaces a large object, so that whole segments die and are removed."""
    old, etag = read_bulk(client)
    with client.request("log:bulk", "write", id=new_id()) as event:
        client.s3.put_object(Bucket=BUCKET, Key="bulk", Body=bulk(old + event["id"]), IfMatch=etag)
        event["length"] = len(old) + WIDTH


def body(client: Client, name: str) -> bytes:
    """One object in 256 is large enough for two parts."""
    size = 5 * MIB + 999 if name.endswith("00") else [1, 900, 4096, 70_000][int(name, 16) % 4]
    return hashlib.shake_128((client.login.name + name).encode()).digest(size)


def add_object(client: Client) -> None:
    name = new_id() if random.random() < 0.97 else new_id()[:-2] + "00"
    content, where = body(client, name), {"Bucket": BUCKET, "Key": f"set/{name}"}
    with client.request("set:objects", "write", id=name) as event:
        if len(content) > MIB:
            upload = where | {"UploadId": client.s3.create_multipart_upload(**where)["UploadId"]}
            parts = []
            for number, part in enumerate([content[: 5 * MIB], content[5 * MIB :]], 1):
                etag = client.s3.upload_part(**upload, PartNumber=number, Body=part)["ETag"]
                parts.append({"PartNumber": number, "ETag": etag})
                client.change_host()
                event["host"] = client.host["name"]
            client.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        elif random.random() < 0.3:
            client.s3.put_object(Bucket=BUCKET, Key=f"draft/{name}", Body=content)
            client.s3.copy_object(**where, CopySource=f"{BUCKET}/draft/{name}")
        else:
            client.s3.put_object(**where, Body=content, IfNoneMatch="*")
        event["intact"] = True
    client.change_host()
    fetch(client, name, random.randrange(len(content)))
    # The source of a copy goes, and the copy must stay.
    with client.request("draft", "delete"):
        client.s3.delete_object(Bucket=BUCKET, Key=f"draft/{name}")


def fetch(client: Client, name: str, start: int = 0) -> None:
    with client.request("set:objects", "fetch", id=name) as event:
        answer = client.s3.get_object(Bucket=BUCKET, Key=f"set/{name}", Range=f"bytes={start}-")
        event["intact"] = answer["Body"].read() == body(client, name)[start:]


def list_objects(client: Client, kind: str = "read") -> list[str]:
    prefix = "" if kind == "final" else new_id()[:1]
    ids: list[str] = []
    with client.request("set:objects", kind, prefix=prefix, ids=ids, intact=True):
        pages = client.s3.get_paginator("list_objects_v2").paginate(
            Bucket=BUCKET, Prefix=f"set/{prefix}", PaginationConfig={"PageSize": 10 if prefix else 1000}
        )
        ids += [row["Key"].removeprefix("set/") for page in pages for row in page.get("Contents", [])]
    return ids


def read_any(client: Client) -> None:
    read(client, random.choice(["append", "multi", "swap"]))


Step = Callable[[Client], object]
RECORD_STEPS: dict[Step, float] = {
    append: 6,
    append_and_count: 4,
    append_and_fail: 0.1,
    read_any: 5,
    swap: 3,
    increment: 3,
    read_counter: 2,
    add_key: 4,
    scan: 0.3,
    take_receipt: 0.3,
    write_wide: 1.5,
    write_large: 0.4,
    read_wide: 2,
    read_wide_in_pipeline: 2,
}
FILE_STEPS: dict[Step, float] = {
    swap_object: 3,
    read_object: 2,
    add_object: 3,
    list_objects: 1,
    swap_bulk: 0.5,
}
FAILURES = (redis.RedisError, ClientError, *BROKEN)
