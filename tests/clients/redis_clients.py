"""redis-py, ioredis and node-redis at their defaults, and the counts that their replies allow."""

import json
import os
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Protocol

import redis
from fleet import ROOT, Tenant
from lab import Lab
from proxy import Proxy
from raw import Error
from waiting import eventually

Command = Sequence[str]
Address = tuple[str, int]
LIBRARIES = ["redis-py", "ioredis", "node-redis"]


class Pipeline(Protocol):
    """Each command's reply is a value or an Error. An error for the whole is given for each."""

    def __call__(self, commands: Sequence[Command], is_transaction: bool = False) -> list[Any]: ...


def node(lab: Lab, tenant: Tenant, address: Address, *arguments: str | Path) -> "subprocess.Popen[str]":
    """Runs node with the tenant's URL as its last argument, until it has printed `ready`."""
    url = f"rediss://{tenant.name}:{tenant.secret}@localhost:{address[1]}"
    env = os.environ | {"NODE_EXTRA_CA_CERTS": lab.ca, "NODE_PATH": str(ROOT / ".tools/node_modules")}
    pipe = subprocess.PIPE
    process = lab.spawn("node", *arguments, url, env=env, stdin=pipe, stdout=pipe, text=True)
    assert process.stdout and process.stdout.readline() == "ready\n"
    return process


def stock(library: str, lab: Lab, tenant: Tenant, address: Address) -> Pipeline:
    if library == "redis-py":
        return _redis_py(lab, tenant, address)
    process = node(lab, tenant, address, Path(__file__).parent / "programs/pipelines.js", library)

    def run(commands: Sequence[Command], is_transaction: bool = False) -> list[Any]:
        assert process.stdin and process.stdout
        print(json.dumps([commands, is_transaction]), file=process.stdin, flush=True)
        replies = json.loads(process.stdout.readline())
        return [Error(reply["error"]) if isinstance(reply, dict) else reply for reply in replies]

    return run


def _redis_py(lab: Lab, tenant: Tenant, address: Address) -> Pipeline:
    client: Any = lab.redis(tenant)
    client.connection_pool.connection_kwargs["port"] = address[1]
    assert client.ping()

    def as_reply(reply: Any) -> Any:
        if not isinstance(reply, redis.RedisError):
            return reply
        return Error(f"{getattr(reply, 'status_code', None) or ''} {reply}".strip())

    def run(commands: Sequence[Command], is_transaction: bool = False) -> list[Any]:
        pipeline = client.pipeline(transaction=is_transaction)
        for command in commands:
            pipeline.execute_command(*command)
        try:
            return [as_reply(reply) for reply in pipeline.execute(raise_on_error=False)]
        except redis.RedisError as error:
            return [as_reply(error)] * len(commands)

    return run


def proxy_between(lab: Lab, relay: str, owner: str) -> Proxy:
    """Starts `relay` again, with its links to `owner` through a proxy."""
    ip, port = lab.address(owner, "peers")
    link = lab.proxy((ip, port))
    lab.stop(relay)
    lab.start(relay, flags=["--via", f"{ip}:{port}=127.0.0.1:{link.address[1]}"])
    eventually("it is up", lambda: lab.monitor(relay, "/health")[0] == 200)
    return link


def errors_in(replies: Sequence[Any]) -> set[str]:
    return {reply for reply in replies if isinstance(reply, Error)}


def counts_allowed(replies: Sequence[Any]) -> range:
    """What a key may hold whose INCRs got these replies. Only UNKNOWN leaves doubt."""
    done = sum(isinstance(reply, int) for reply in replies)
    in_doubt = sum(isinstance(reply, Error) and reply.startswith("UNKNOWN") for reply in replies)
    return range(done, done + in_doubt + 1)


def count(lab: Lab, tenant: Tenant, key: str) -> int:
    return int(lab.insist(tenant, "GET", key) or 0)
