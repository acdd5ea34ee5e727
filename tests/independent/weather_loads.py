"""Clients that never retry, straight at the hosts and through `keelbox connect`, and their record.

Every write of a tenant pushes its id on one list, so that list's last value is the order in which they ran.
"""

import json
import multiprocessing
import random
import secrets
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from pathlib import Path
from typing import Any

from botocore.exceptions import ClientError
from stock import BROKEN, TIMEOUT, Client, Event, Login
from weather_lab import FILES, RECORDS, Lab, Process, eventually

# It is in every value, so that the disks can be searched for plain text.
MARK = "plain-text-"
PAGE = 5000
PUSH = "return {redis.call('rpush', KEYS[1], ARGV[1]), string.rep('x', 100)}"
Words = tuple[str | int, ...]
Request = tuple[Event, list[Words]]


class Failure(str):
    """An error reply."""


class Wire:
    def __init__(self, address: tuple[str, int], tls: ssl.SSLContext | None) -> None:
        self.opened, self.name, self.places = time.monotonic(), secrets.token_hex(6), count()
        self.way = {"host": address[0]} if tls else {"connect": address[1]}
        self.socket = socket.create_connection(address, 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=address[0])
        self.socket.settimeout(TIMEOUT)
        self.input = self.socket.makefile("rb")

    def send(self, commands: list[Words]) -> None:
        parts = (f"*{len(it)}\r\n" + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in it) for it in commands)
        self.socket.sendall("".join(parts).encode())

    def reply(self) -> Any:
        if not (line := self.input.readline().decode()).endswith("\r\n"):
            raise ConnectionError
        kind, rest = line[0], line[1:-2]
        if kind in "+-":
            return rest if kind == "+" else Failure(rest.removeprefix("LOADING "))
        if kind == ":" or rest == "-1":
            return int(rest) if kind == ":" else None
        if kind == "*":
            return [self.reply() for _ in range(int(rest))]
        if len(data := self.input.read(int(rest) + 2)) < int(rest) + 2:
            raise ConnectionError
        return data[:-2].decode()

    def call(self, *words: str | int) -> Any:
        self.send([words])
        if isinstance(reply := self.reply(), Failure):
            raise ConnectionError(reply)
        return reply

    def close(self) -> None:
        self.input.close()
        self.socket.close()


def value(name: str, size: int) -> str:
    return f"{MARK}{name}" * (1 + size // 23)


def writer_of(text: str | None) -> str | None:
    """The id in a value, unless it is torn."""
    name = text and text[len(MARK) : len(MARK) + 12]
    return name if not text or not text.replace(f"{MARK}{name}", "") else "torn"


def any_request(largest: int) -> Request:
    name, kind = secrets.token_hex(6), random.random()
    write: Event = {"kind": "write", "id": name}
    if kind < 0.35:
        return write, [("RPUSH", "log", name)]
    if kind < 0.45:
        return write, [("EVAL", PUSH, 1, "log", name)]
    if kind < 0.7:
        size = random.choices([30, 3000, largest], [30, 8, 1])[0]
        steps: list[Words] = [("RPUSH", "log", name), ("HSET", "values", name[:2], value(name, size))]
        steps.append(("PUBLISH", "news", name))
        return write | {"field": name[:2], "bytes": size}, [("MULTI",), *steps, ("EXEC",)]
    if kind < 0.9:
        return {"kind": "read"}, [("LLEN", "log")]
    return read_of(name[:2])


def read_of(name: str) -> Request:
    steps: list[Words] = [("LLEN", "log"), ("LINDEX", "log", -1), ("HGET", "values", name)]
    return {"kind": "read", "field": name}, [("MULTI",), *steps, ("EXEC",)]


def outcome(event: Event, reply: Any) -> Event:
    if isinstance(reply, Failure):
        return {"outcome": "maybe" if reply.startswith("UNKNOWN") else "no", "error": reply}
    if reply is None or event.get("is_pop"):
        return {"outcome": "ok" if reply else "no"}
    seen: Event = {"outcome": "ok", "length": reply[0] if isinstance(reply, list) else reply}
    if event["kind"] == "read" and "field" in event:
        seen |= {"last": reply[1], "writer": writer_of(reply[2]), "bytes": len(reply[2] or "")}
    return seen


class Balancer:
    """Passes connections to any host or clone. As a hostile host may, it can hold back what they carry."""

    def __init__(self, addresses: list[str]) -> None:
        self.addresses, self.listener = addresses, socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        # For requests and for replies: connections that were opened before this time are held.
        self.held = multiprocessing.RawArray("d", 2)
        multiprocessing.Process(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        while True:
            threading.Thread(target=self._join, args=self.listener.accept()[:1]).start()

    def _join(self, near: socket.socket) -> None:
        opened = time.monotonic()
        with near, suppress(OSError):
            with socket.create_connection((random.choice(self.addresses), RECORDS), 1) as far:
                far.settimeout(None)
                with ThreadPoolExecutor(1) as pool:
                    pool.submit(self._pass, far, near, 1, opened)
                    self._pass(near, far, 0, opened)

    def _pass(self, source: socket.socket, target: socket.socket, way: int, opened: float) -> None:
        is_open = True
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while is_open:
                data = b""
                with suppress(OSError):
                    data = source.recv(1 << 20)
                # A close is held too, so the owner does not learn that its client has gone.
                while opened < self.held[way]:
                    time.sleep(0.01)
                is_open = bool(data)
                with suppress(OSError):
                    target.sendall(data)
            target.shutdown(socket.SHUT_WR)


class Connect:
    """One `keelbox connect` after another. Each has a port of its own, by which the record knows it."""

    ports = count(10000)

    def __init__(self, lab: Lab, login: Login, flags: list[str]) -> None:
        self.lab, self.login, self.flags, self.port = lab, login, flags, multiprocessing.RawValue("i")
        self.start()

    def start(self) -> None:
        self.port.value = next(self.ports)
        argv = [self.lab.keelbox, "connect", *self.flags, f"--ca={self.lab.keys}/ca.pem"]
        argv += [f"--tenant={self.login.name}", f"--records=127.0.0.1:{self.port.value}"]
        log = self.lab.folder / "logs" / f"connect-{self.port.value}.log"
        self.process = Process(argv, log, {"KEELBOX_SECRET": self.login.secret})


@dataclass
class Tenant:
    lab: Lab
    login: Login
    # The longest rest between a client's pipelines, in seconds, and its largest value.
    rest: float = 0.2
    largest: int = 200_000
    connects: list[Connect] = field(default_factory=list)
    balanced: list[tuple[str, int]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.name, self.tls = self.login.name, ssl.create_default_context(cafile=self.lab.keys / "ca.pem")
        self.file = (self.lab.record / f"{self.name}.jsonl").open("ab", buffering=0)

    def note(self, event: Event) -> None:
        self.file.write(
            f"{json.dumps({'tenant': self.name, 'answered': time.monotonic(), **event})}\n".encode()
        )

    def dial(self, connect: Connect | None = None) -> Wire:
        if connect:
            return Wire(("127.0.0.1", connect.port.value), None)
        hosts = [(it.address, RECORDS) for it in [*self.lab.hosts, self.lab.spare]]
        wire = Wire(random.choice(hosts + self.balanced * 3), self.tls)
        wire.send([("AUTH", self.name, self.login.secret)])
        if isinstance(reply := wire.reply(), Failure):
            self.note({"kind": "login", "sent": wire.opened, "outcome": "no", "error": reply})
            raise ConnectionError(reply)
        return wire

    def exchange(self, wire: Wire, requests: list[Request], is_abandoned: bool = False) -> None:
        """Records one pipeline. The connection is closed unless all its replies are read."""
        sent = time.monotonic()
        way = {**wire.way, "connection": wire.name, "opened": wire.opened, "sent": sent}
        left = [(event | way | {"place": next(wire.places)}, len(words)) for event, words in requests]
        since, error = sent, "ABANDONED"
        try:
            wire.send([it for _, words in requests for it in words])
            if is_abandoned:
                time.sleep(random.choice([0, 0, 0.001, 0.02, 0.5]))
            while left and not is_abandoned:
                *queued, reply = (wire.reply() for _ in range(left[0][1]))
                if isinstance(reply, Failure) and reply.startswith("EXECABORT"):
                    reply = next((it for it in queued if isinstance(it, Failure)), reply)
                event = left.pop(0)[0]
                self.note(event | outcome(event, reply) | {"waited": time.monotonic() - since})
                since = time.monotonic()
        except OSError as failure:
            error = f"BROKEN {type(failure).__name__}"
        if left:
            waited = time.monotonic() - since
            wire.close()
            for event, _ in left:
                self.note(event | {"outcome": "maybe", "error": error, "waited": waited})

    def pipeline(self, wire: Wire, _: Wire) -> None:
        depth = random.choices([1, 3, 8, 150], [60, 25, 10, 0.3])[0]
        self.exchange(wire, [any_request(self.largest) for _ in range(depth)])

    def abandon(self, wire: Wire, other: Wire) -> None:
        self.exchange(wire, [any_request(self.largest) for _ in range(random.choice([1, 1, 3, 20]))], True)
        self.exchange(other, [any_request(30)])

    def swap(self, wire: Wire, _: Wire) -> None:
        """The write must come right after what was read, or not at all."""
        name = secrets.token_hex(6)
        wire.call("WATCH", "log")
        write = {"kind": "write", "id": name, "due": wire.call("LLEN", "log") + 1}
        self.exchange(wire, [(write, [("MULTI",), ("RPUSH", "log", name), ("EXEC",)])])

    def pop(self, wire: Wire, other: Wire) -> None:
        """A blocking move puts the id on the list. One whose client has left before the push must not."""
        name, leaves = secrets.token_hex(6), "connect" in wire.way and random.random() < 0.5
        write = {"kind": "write", "id": name, "is_pop": True} | ({"due": None} if leaves else {})
        move = partial(self.exchange, wire, [(write, [("BLMOVE", name, "log", "LEFT", "RIGHT", 1)])], leaves)
        with ThreadPoolExecutor(1) as pool:
            moved = pool.submit(move)
            moved.result() if leaves else time.sleep(random.uniform(0, 0.2))
            other.call("RPUSH", name, name)

    def talk(self, connect: Connect | None, is_over: Callable[[], bool]) -> None:
        """It keeps two connections, so that a request can follow a close at once."""
        wires, steps = list[Wire](), {self.pipeline: 88, self.abandon: 4, self.swap: 5, self.pop: 3}
        while not is_over():
            try:
                wires = [it for it in wires if not it.input.closed]
                while len(wires) < 2:
                    wires.append(self.dial(connect))
                random.choices(list(steps), list(steps.values()))[0](*random.sample(wires, 2))
                if random.random() < 0.01:
                    wires[0].close()
            except OSError:
                for wire in wires:
                    wire.close()
            time.sleep(random.uniform(0, self.rest))

    def listen(self, connect: Connect | None, is_over: Callable[[], bool]) -> None:
        while not is_over():
            heard, sent = list[str](), time.monotonic()
            with suppress(OSError), closing(self.dial(connect)) as wire:
                wire.call("SUBSCRIBE", "news")
                sent = time.monotonic()
                while not is_over() and len(heard) < 2000 and isinstance(message := wire.reply(), list):
                    heard.append(message[2])
            if heard:
                self.note({"kind": "heard", "sent": sent, "ids": heard})
            time.sleep(0.1)

    def crowd(self, size: int, is_over: Callable[[], bool]) -> None:
        """Notes how many connections worked both before and after one moment."""
        while not is_over():
            sent, wires = time.monotonic(), list[Wire]()
            with ExitStack() as stack:
                for _ in range(size):
                    with suppress(OSError):
                        wire = stack.enter_context(closing(self.dial()))
                        wire.call("LLEN", "log")
                        wires.append(wire)
                working = 0
                for wire in wires:
                    with suppress(OSError):
                        wire.call("LLEN", "log")
                        working += 1
            self.note({"kind": "crowd", "sent": sent, "working": working})
            time.sleep(1)

    def s3(self) -> Client:
        hosts = [{"name": it.name, "listen": {"files": f"{it.address}:{FILES}"}} for it in self.lab.hosts]
        cluster = {"ca": str(self.lab.keys / "ca.pem"), "hosts": hosts}
        return Client(cluster, self.login, self.lab.record / f"{self.name}-files.jsonl")

    def upload(self, is_over: Callable[[], bool]) -> None:
        client = self.s3()
        while not is_over():
            name, size = secrets.token_hex(6), random.choices([100, 40_000, 2_000_000], [20, 10, 0.3])[0]
            try:
                with client.request("files", "upload", id=name):
                    client.s3.put_object(Bucket="files", Key=name, Body=value(name, size))
            except (ClientError, *BROKEN):
                client.change_host()
            time.sleep(0.7)

    def jobs(self, is_over: Callable[[], bool]) -> Iterator[Callable[[], None]]:
        for way in [None, *self.connects]:
            yield from [partial(self.talk, way, is_over)] * (2 if self.connects else 1)

    def knock(self, wires: list[Wire]) -> None:
        """These connections' secret has ended, or their tenant is suspended."""
        for wire in wires:
            name = secrets.token_hex(6)
            with suppress(OSError):
                wire.call("LLEN", "log")
                self.note({"kind": "trespass", "sent": wire.opened})
            self.exchange(
                wire, [({"kind": "write", "id": name, "due": None}, [("RPUSH", "log", name)])], True
            )

    def insist(self, read: Callable[[Wire], Any]) -> Any:
        def attempt() -> list[Any] | None:
            with suppress(OSError), closing(self.dial()) as wire:
                return [read(wire)]
            return None

        return eventually(f"{self.name} could be read", attempt, 0.1)[0]

    def contents(self) -> Event:
        """Nobody may be writing."""

        def read(wire: Wire) -> Event:
            starts = range(0, wire.call("LLEN", "log"), PAGE)
            log = [it for start in starts for it in wire.call("LRANGE", "log", start, start + PAGE - 1)]
            pairs = wire.call("HGETALL", "values")
            return {"log": log, "writers": dict(zip(pairs[::2], map(writer_of, pairs[1::2]), strict=True))}

        return dict(self.insist(read))

    def objects(self) -> dict[str, str | None]:
        store = self.s3().s3
        pages = store.get_paginator("list_objects_v2").paginate(Bucket="files")
        names = [it["Key"] for page in pages for it in page.get("Contents", [])]

        def fetch(name: str) -> str | None:
            return writer_of(store.get_object(Bucket="files", Key=name)["Body"].read().decode())

        with ThreadPoolExecutor(8) as pool:
            return dict(zip(names, pool.map(fetch, names), strict=True))


def side_by_side(jobs: list[Callable[[], None]]) -> None:
    with ThreadPoolExecutor(len(jobs)) as pool:
        for job in [pool.submit(it) for it in jobs]:
            job.result()


def files_with(texts: list[str], folders: list[Path]) -> list[str]:
    paths = (it for folder in folders for it in folder.rglob("*") if it.is_file())
    words = [it.encode() for it in texts]
    return [str(it) for it in paths for data in [it.read_bytes()] if any(word in data for word in words)]
