"""What the holder of a tenant's secret tries, over Redis, S3 and `keelbox run`."""

import json
import os
import random
import re
import select
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import boto3
import botocore.session
import redis
import steps
import urllib3
from botocore.exceptions import ClientError
from record import PATIENCE, Run
from steps import BUCKET, FAILURES, Step, new_id
from stock import TIMEOUT, Client, Command, Event, Login

# Only read-only secrets try these. Each would spoil the log, or leave something that is looked for.
VANDALISM: list[Command] = [
    ("DEL", "append"),
    ("GETDEL", "append"),
    ("GETEX", "append", "PX", 1),
    ("PEXPIRE", "append", 1),
    ("RENAME", "append", "stray"),
    ("FLUSHALL",),
    ("SWAPDB", 0, 1),
    ("HSET", "stray", "a", "b"),
    ("XADD", "stray", "*", "a", "b"),
    ("BLPOP", "list", 1),
    ("LMOVE", "list", "stray", "LEFT", "LEFT"),
    ("PUBLISH", "news", "0"),
    ("EVAL", "return redis.call('del', 'append')", 0),
]
FILE_VANDALISM: dict[str, dict[str, Any]] = {
    "create_bucket": {"Bucket": "stray"},
    "delete_object": {"Key": "kept"},
    "delete_objects": {"Delete": {"Objects": [{"Key": "kept"}]}},
    "copy_object": {"Key": "stray", "CopySource": f"{BUCKET}/kept"},
    "create_multipart_upload": {"Key": "stray"},
    "delete_bucket_cors": {},
}


@dataclass(frozen=True)
class Key(Login):
    label: str
    read_only: bool = False


class Holder(Client):
    def __init__(self, run: Run, key: Key) -> None:
        super().__init__(run.cluster, key, run.out / f"{key.name}-{new_id()}.jsonl")
        self.keelbox, self._core = run.keelbox, botocore.session.get_session()
        self._core.register_component("data_loader", MODELS)
        self._session = boto3.Session(botocore_session=self._core, region_name="anywhere")
        self.take(key)

    def take(self, key: Key, host: Event | None = None) -> None:
        """Starts afresh, with no connection."""
        self.login = self.key = key
        self._core.set_credentials(key.name, key.secret)
        while self._stores:
            self._stores.popitem()[1].close()
        self.change_host()
        self.host, self.opened = host or self.host, time.monotonic()

    def go_over(self, key: Key) -> None:
        self.connect()
        with self.request("connection", "auth"):
            self.call("AUTH", key.name, key.secret)
        self.login = self.key = key

    def poll(self) -> None:
        with suppress(redis.ResponseError):
            if self._connection.can_read(1):
                self.pushed()

    def begin(self, subject: str, kind: str, **fields: Any) -> Event:
        return super().begin(subject, kind, label=self.key.label, read_only=self.key.read_only, **fields)


# Reading S3's description anew for each holder would take most of the load's time.
MODELS = botocore.session.get_session().get_component("data_loader")


def furnish(client: Client) -> None:
    steps.append(client)
    client.transact(("DEL", "list"), ("RPUSH", "list", "kept"))
    with suppress(client.s3.exceptions.BucketAlreadyOwnedByYou):
        client.s3.create_bucket(Bucket=BUCKET)
    client.s3.put_object(Bucket=BUCKET, Key="kept", Body=b"kept")
    rule = {"AllowedOrigins": ["*"], "AllowedMethods": ["GET", "POST"]}
    client.s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": [rule]})


def take_stock(client: Client) -> None:
    with client.request("stock", "read") as event:
        objects = client.s3.list_objects_v2(Bucket=BUCKET, Delimiter="/").get("Contents", [])
        event["stock"] = {
            "keys": sorted(client.call("KEYS", "*")),
            "buckets": len(client.s3.list_buckets()["Buckets"]),
            "objects": [row["Key"] for row in objects],
            "uploads": len(client.s3.list_multipart_uploads(Bucket=BUCKET).get("Uploads", [])),
            "rules": len(client.s3.get_bucket_cors(Bucket=BUCKET)["CORSRules"]),
        }


def vandalise(client: Client) -> None:
    command = random.choice(VANDALISM)
    with client.request("vandalism", "write", command=command[0]):
        client.call(*command)


def vandalise_files(client: Client) -> None:
    call, fields = random.choice(list(FILE_VANDALISM.items()))
    with client.request("vandalism", "write", command=call):
        getattr(client.s3, call)(**{"Bucket": BUCKET} | fields)


def read_by_script(client: Client) -> None:
    with client.request("log:append", "read") as event:
        steps.saw(event, client.call("EVAL", "return redis.call('get', 'append')", 0) or "")


def publish(client: Client) -> None:
    with client.request("news", "write"):
        client.call("PUBLISH", "news", str(time.monotonic()))


def subscribe(client: Client) -> None:
    client.connect()
    with client.request("news", "read"):
        client.send(("SUBSCRIBE", "news"))
        client.pushed()


def hear(client: Client) -> None:
    """A message counts as a read that was sent when it was published."""
    published = float(client.pushed()[2])
    client.end(client.begin("news", "message", sent=published))


def await_close(client: Holder) -> None:
    """It sends nothing, so the host must close the connection by itself."""
    deadline = time.monotonic() + PATIENCE
    with client.request("ending", "close", is_closed=False) as event:
        while time.monotonic() < deadline and not event["is_closed"]:
            try:
                client.poll()
            except redis.ConnectionError:
                event["is_closed"] = True


def browse(client: Client, method: str, url: str, **options: Any) -> bytes:
    """A request that boto3 has only signed. It fails as boto3's own do."""
    with urllib3.PoolManager(ca_certs=client.cluster["ca"], retries=False, timeout=TIMEOUT) as pool:
        reply = pool.request(method, url, headers={"Origin": "https://app.example.com"}, **options)
    if reply.status < 300:
        return reply.data
    headers = {name.lower(): value for name, value in reply.headers.items()}
    failure: Any = {
        "Error": dict(re.findall(r"<(Code|Message)>(.*?)</", reply.data.decode())),
        "ResponseMetadata": {"HTTPStatusCode": reply.status, "HTTPHeaders": headers},
    }
    raise ClientError(failure, method)


def post_form(client: Client, flaw: str = "") -> None:
    """A flaw is a file that is too long for the policy, or another key than the one that was signed."""
    name = new_id()
    content = steps.body(client, name)
    limit = ["content-length-range", 0, len(content)]
    signed = "other" if flaw == "key" else name
    form = client.s3.generate_presigned_post(BUCKET, f"set/{signed}", Conditions=[limit])
    fields = form["fields"] | {"key": f"set/{name}", "file": (name, content + b"!" * (flaw == "length"))}
    with client.request("set:objects", "write", id=name, is_form=True, flaw=flaw):
        browse(client, "POST", form["url"], fields=fields)
    steps.fetch(client, name)


def put(client: Client) -> None:
    name = new_id()
    with client.request("set:objects", "write", id=name):
        client.s3.put_object(Bucket=BUCKET, Key=f"set/{name}", Body=steps.body(client, name))


def follow_link(client: Client) -> None:
    url = client.s3.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "kept"})
    with client.request("link", "read") as event:
        event["intact"] = browse(client, "GET", url) == b"kept"


RECORD_STEPS: list[Step] = [partial(steps.read, key="append"), steps.append, read_by_script, publish]
FILE_STEPS: list[Step] = [steps.list_objects, put, post_form, follow_link]
FLAWED_FORMS: list[Step] = [partial(post_form, flaw=flaw) for flaw in ("key", "length")]


class Program:
    """`service_program.py` under `keelbox run`."""

    def __init__(self, holder: Holder, process: subprocess.Popen[bytes]) -> None:
        self.holder, self.process, self.has_spoken = holder, process, False

    def ask(self, log: str, kind: str) -> None:
        assert self.process.stdin and self.process.stdout
        write = {"id": new_id()} if kind == "write" else {}
        with self.holder.request(f"log:{log}", kind, is_of_program=True, **write) as event:
            self.process.stdin.write(f"{log} {write.get('id', '')}\n".encode())
            assert select.select([self.process.stdout], [], [], PATIENCE)[0], "the run hangs"
            line = self.process.stdout.readline()
            if not line.endswith(b"\n"):
                raise ConnectionResetError
            reply, self.has_spoken = json.loads(line), True
            if "error" in reply:
                raise redis.ResponseError(reply["error"])
            if write:
                event |= reply
            else:
                steps.saw(event, reply["log"])

    def try_all(self) -> None:
        for log, kind in random.sample([(a, b) for a in ("file", "append") for b in ("read", "write")], 4):
            with suppress(*FAILURES):
                self.ask(log, kind)

    def await_exit(self) -> None:
        with self.holder.request("ending", "exit", has_spoken=self.has_spoken, status=None) as event:
            with suppress(subprocess.TimeoutExpired):
                event["status"] = self.process.wait(PATIENCE)


@contextmanager
def running(holder: Holder, secret_file: Path | None = None) -> Iterator[Program]:
    """The holder's host is the run's first address."""
    argv = [holder.keelbox, "run", "--ca", holder.cluster["ca"], "--tenant", holder.key.name]
    others = [host for host in holder.cluster["hosts"] if host is not holder.host]
    argv += [f"--address={host['listen']['records']}" for host in [holder.host, *others]]
    argv += [f"--secret-file={secret_file}" if secret_file else "--records=6379"]
    argv += ["--", os.path.realpath(sys.executable), Path(__file__).resolve().with_name("service_program.py")]
    env = os.environ | ({} if secret_file else {"KEELBOX_SECRET": holder.key.secret})
    with (
        holder.path.with_suffix(".stderr").open("a") as errors,
        subprocess.Popen(
            argv, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors, env=env
        ) as run,
    ):
        try:
            yield Program(holder, run)
        finally:
            run.kill()
