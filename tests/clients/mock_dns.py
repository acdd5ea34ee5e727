"""A DNS server on loopback that knows only CAA records and aliases, and asks nobody else."""

import errno
import socket
import struct
import threading
from contextlib import suppress

NS, CNAME, CAA = 2, 5, 257
NO_ERROR, SERVER_FAILURE, NO_SUCH_NAME = 0, 2, 3


def encode(name: str) -> bytes:
    return b"".join(bytes([len(label)]) + label.encode() for label in name.split(".")) + b"\0"


def record(name: str, kind: int, data: bytes) -> bytes:
    return encode(name) + struct.pack(">HHIH", kind, 1, 0, len(data)) + data


def bind_both() -> tuple[socket.socket, socket.socket]:
    """TCP and UDP at one port. Linux picks a port that is free for TCP, whoever has it for UDP."""
    udp = socket.socket(type=socket.SOCK_DGRAM)
    while True:
        tcp = socket.socket()
        tcp.bind(("127.0.0.1", 0))
        try:
            udp.bind(tcp.getsockname())
            return tcp, udp
        except OSError as error:
            tcp.close()
            if error.errno != errno.EADDRINUSE:
                raise


class MockDns:
    def __init__(self) -> None:
        # For each name, its records as "tag value".
        self.records: dict[str, list[str]] = {}
        self.aliases: dict[str, str] = {}
        self.failing: set[str] = set()
        # For these it only names another server, as the server of a parent zone does.
        self.delegated: set[str] = set()
        # A client that falls back to TCP must meet no stranger at this port.
        self._tcp, self._udp = bind_both()
        self.address = "{}:{}".format(*self._udp.getsockname())
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        with suppress(OSError):
            while True:
                query, client = self._udp.recvfrom(4096)
                if query:
                    self._udp.sendto(self._answer(query), client)

    def _answer(self, query: bytes) -> bytes:
        labels, at = [], 12
        while length := query[at]:
            labels.append(query[at + 1 : at + 1 + length].decode().lower())
            at += 1 + length
        name = ".".join(labels)
        if name in self.delegated:
            head = query[:2] + struct.pack(">5H", 0x8100, 1, 0, 1, 0)
            return head + query[12 : at + 5] + record(name, NS, encode("elsewhere.test"))
        target = self.aliases.get(name, name)
        answers = [record(name, CNAME, encode(target))] if target != name else []
        for tag, value in (text.split(" ", 1) for text in self.records.get(target, [])):
            answers.append(record(target, CAA, bytes([0, len(tag)]) + (tag + value).encode()))
        code = SERVER_FAILURE if name in self.failing else NO_ERROR if answers else NO_SUCH_NAME
        head = query[:2] + struct.pack(">5H", 0x8180 | code, 1, len(answers), 0, 0)
        return head + query[12 : at + 5] + b"".join(answers)

    def close(self) -> None:
        self._tcp.close()
        self._udp.close()
