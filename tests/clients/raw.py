"""A client that sends any bytes, and keeps each reply exactly as it came."""

import socket
import ssl
from collections.abc import Sequence
from typing import Any, Self

from fleet import Fleet, Tenant

Word = bytes | str | int


def encode(*words: Word) -> bytes:
    strings = [word if isinstance(word, bytes) else str(word).encode() for word in words]
    return b"*%d\r\n" % len(strings) + b"".join(b"$%d\r\n%s\r\n" % (len(s), s) for s in strings)


class Raw:
    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self.socket.settimeout(60)
        self._input = connection.makefile("rb")

    @classmethod
    def stranger(cls, fleet: Fleet, tenant: Tenant, relayed: bool = False) -> Self:
        """A TLS connection that has not logged in."""
        plain = socket.create_connection(("127.0.0.1", fleet.port(tenant, relayed=relayed)))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        context = ssl.create_default_context(cafile=fleet.ca)
        return cls(context.wrap_socket(plain, server_hostname="localhost"))

    @classmethod
    def logged_in(cls, fleet: Fleet, tenant: Tenant, relayed: bool = False) -> Self:
        client = cls.stranger(fleet, tenant, relayed)
        assert client.call("AUTH", tenant.name, tenant.secret) == b"+OK\r\n"
        return client

    def send(self, data: bytes) -> None:
        self.socket.sendall(data)

    def read(self, length: int) -> bytes:
        return self._input.read(length)

    def reply(self) -> bytes:
        """The next reply, or nothing once the server has closed the connection."""
        line = self._input.readline()
        kind = line[:1]
        if kind in (b"$", b"=") and int(line[1:]) >= 0:
            return line + self._input.read(int(line[1:]) + 2)
        if kind in (b"*", b"%", b"~", b">"):
            items = int(line[1:]) * (2 if kind == b"%" else 1)
            return line + b"".join(self.reply() for _ in range(items))
        return line

    def call(self, *words: Word) -> bytes:
        self.send(encode(*words))
        return self.reply()

    def pipeline(self, *commands: tuple[Word, ...]) -> list[bytes]:
        self.send(b"".join(encode(*command) for command in commands))
        return [self.reply() for _ in commands]


class Error(str):
    """An error reply, or the reason for which no reply came."""


class Resp(Raw):
    """Gives replies as values: str, Error, int, bytes, None or a list. A close raises ConnectionError."""

    def value(self) -> Any:
        line = self._input.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the server closed the connection")
        kind, rest = line[:1], line[1:-2]
        if kind in b"+-,":
            return (Error if kind == b"-" else str)(rest.decode(errors="replace"))
        if kind == b":":
            return int(rest)
        if kind == b"_" or int(rest) < 0:
            return None
        if kind in b"*%~>":
            return [self.value() for _ in range(int(rest) * (2 if kind == b"%" else 1))]
        if len(string := self.read(int(rest) + 2)) < int(rest) + 2:
            raise ConnectionError("the server closed the connection amid a reply")
        return string[:-2]

    def __call__(self, *words: Word) -> Any:
        self.send(encode(*words))
        return self.value()

    def many(self, commands: Sequence[Sequence[Word]]) -> list[Any]:
        self.send(b"".join(encode(*command) for command in commands))
        return [self.value() for _ in commands]

    def close(self) -> None:
        self._input.close()
        self.socket.close()
