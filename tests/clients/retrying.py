"""Clients with their default settings, which is to say that they retry, and a balancer to put before them."""

import contextlib
import json
import os
import random
import select
import signal
import socket
import socketserver
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import redis
from fleet import ROOT, Fleet, Tenant
from processes import Pid
from raw import Raw, Word


def redis_py(fleet: Fleet, tenant: Tenant, port: int) -> Any:
    client = fleet.redis(tenant)
    client.connection_pool.connection_kwargs["port"] = port
    return client


def ioredis(fleet: Fleet, tenant: Tenant, port: int, body: str) -> "subprocess.Popen[str]":
    """Runs the body of an async function that has a ready `client`, and prints its result as JSON."""
    login = {"host": "127.0.0.1", "port": port, "username": tenant.name, "password": tenant.secret}
    settings = json.dumps(login | {"tls": {"ca": Path(fleet.ca).read_text()}})
    script = f"""const client = new (require('ioredis'))({settings});
        client.once('ready', async () => {{
            console.log(JSON.stringify(await (async () => {{ {body} }})()));
            process.exit();
        }});"""
    pipe = subprocess.PIPE
    return subprocess.Popen(["node", "-e", script], cwd=ROOT / ".tools", stdin=pipe, stdout=pipe, text=True)


class LikeGoRedis:
    """Not go-redis, but its default rules: a pipeline is sent up to three more times if its replies take five
    seconds in all, if its connection ends, or if its first reply is TRYAGAIN."""

    def __init__(self, fleet: Fleet, tenant: Tenant, port: int) -> None:
        self.tls, self.tenant, self.port = ssl.create_default_context(cafile=fleet.ca), tenant, port
        self.link: Raw | None = None

    def pipeline(self, *commands: tuple[Word, ...]) -> list[bytes]:
        for attempt in range(4):
            time.sleep(attempt and random.uniform(0.008, 0.008 * 2**attempt))
            try:
                replies = self._attempt(commands)
            except OSError:
                self.link, replies = None, [b"-BROKEN"] * len(commands)
            if not replies[0].startswith((b"-TRYAGAIN ", b"-BROKEN")):
                break
        return replies

    def _attempt(self, commands: tuple[tuple[Word, ...], ...]) -> list[bytes]:
        if self.link is None:
            plain = socket.create_connection(("127.0.0.1", self.port), timeout=5)
            self.link = Raw(self.tls.wrap_socket(plain, server_hostname="localhost"))
            self.link.socket.settimeout(5)
            if (verdict := self.link.call("AUTH", self.tenant.name, self.tenant.secret)) != b"+OK\r\n":
                self.link = None
                return [verdict.replace(b"-LOADING ", b"-") or b"-BROKEN"] * len(commands)
        began, replies = time.monotonic(), self.link.pipeline(*commands)
        if b"" in replies or time.monotonic() - began > 5:
            raise ConnectionError
        return replies


def word_of(error: redis.RedisError) -> str:
    return str(getattr(error, "status_code", None) or "BROKEN")


@contextlib.contextmanager
def paused(processes: list[Any]) -> Iterator[None]:
    for process in processes:
        process["pid"].send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process["pid"].send_signal(signal.SIGCONT)


@contextlib.contextmanager
def balancer(fleet: Fleet) -> Iterator[int]:
    """A port that passes each connection to the next host that takes it."""
    ports = [int(host["listen"]["records"].rsplit(":", 1)[1]) for host in fleet.hosts.values()]

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            ports.append(ports.pop(0))
            for port in list(ports):
                with (
                    contextlib.suppress(ConnectionRefusedError),
                    socket.create_connection(("127.0.0.1", port)) as host,
                ):
                    return self.carry({host: self.request, self.request: host})

        def carry(self, other: dict[socket.socket, socket.socket]) -> None:
            with contextlib.suppress(OSError):
                for end in other:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                while data := (source := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                    other[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


class Restarts(contextlib.ExitStack):
    """Ends hosts and starts them again. Those that it has started end with it."""

    def __init__(self, fleet: Fleet) -> None:
        super().__init__()
        self.fleet = fleet
        self.started: dict[str, subprocess.Popen[bytes]] = {}

    def status(self) -> Any:
        return json.loads(self.fleet.admin("status", "--json"))["tenants"][0]

    def restart(self, name: str, fault: signal.Signals) -> None:
        """Returns once the first tenant is served with all its copies."""
        host = self.fleet.hosts[name]
        host["pid"].send_signal(fault)
        if name in self.started:
            self.started[name].wait()
        host["pid"].wait()
        env = os.environ | {"KEELBOX_STOP_WITH_STDIN": "1"}
        process = subprocess.Popen(host["argv"], env=env, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.started[name], host["pid"] = self.enter_context(process), Pid(process.pid)
        self.callback(process.kill)
        while (status := self.status())["state"] != "serving" or status["copies"] < len(self.fleet.hosts):
            time.sleep(0.05)
