"""A TCP proxy on loopback that can be slow, silent or broken."""

import contextlib
import select
import socket
import threading
import time


class Proxy:
    """`up` and `down` limit the bytes a second from and to each client. They can be changed at any time."""

    def __init__(self, target: tuple[str, int], up: int | None = None, down: int | None = None) -> None:
        self.target, self.up, self.down = target, up, down
        self.connections = 0
        self.flowing = threading.Event()
        self.flowing.set()
        self.replying = threading.Event()
        self.replying.set()
        self.asking = threading.Event()
        self.asking.set()
        self._ends: list[socket.socket] = []
        self._stranded: list[socket.socket] = []
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address: tuple[str, int] = self._listener.getsockname()
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self.connections += 1
                try:
                    server = socket.create_connection(self.target)
                except OSError:
                    client.close()
                    continue
                self._ends += [client, server]
                for source, sink in (client, server), (server, client):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(
                        target=self._pump, args=(source, sink, source is client), daemon=True
                    ).start()

    def _pump(self, source: socket.socket, sink: socket.socket, is_up: bool) -> None:
        try:
            while True:
                rate = self.up if is_up else self.down
                if not (data := source.recv(max(1400, rate // 200) if rate else 1 << 16)):
                    return None if sink in self._stranded else sink.shutdown(socket.SHUT_WR)
                self.flowing.wait()
                (self.asking if is_up else self.replying).wait()
                sink.sendall(data)
                if rate:
                    time.sleep(len(data) / rate)
        except OSError:
            _end(*(end for end in (source, sink) if end not in self._stranded))

    def break_connections(self) -> None:
        ends, self._ends = self._ends, []
        _end(*ends)

    def lose_clients(self) -> None:
        """Ends each connection for its client alone. The server hears nothing more, not even that."""
        self._stranded += self._ends[1::2]
        _end(*self._ends[::2])

    def close(self) -> None:
        _end(self._listener)
        self._listener.close()
        self.break_connections()
        self.flowing.set()
        self.replying.set()


class Withholder(Proxy):
    """Cuts off the first client that sends a long TLS record, and keeps that back. It must end a request."""

    LONG_BYTES, HEADER_BYTES, DATA = 4000, 5, 23

    def __init__(self, target: tuple[str, int]) -> None:
        self._held: tuple[socket.socket, bytes] | None = None
        self._is_answered = threading.Event()
        super().__init__(target)

    def _pump(self, source: socket.socket, sink: socket.socket, is_up: bool) -> None:
        if not is_up:
            super()._pump(source, sink, is_up)
            if self._held and self._held[0] is source:
                self._is_answered.set()
            return
        with contextlib.suppress(OSError):
            while header := source.recv(self.HEADER_BYTES, socket.MSG_WAITALL):
                record = header + source.recv(int.from_bytes(header[3:]), socket.MSG_WAITALL)
                if self._held is None and header[0] == self.DATA and len(record) > self.LONG_BYTES:
                    # What the client sends at once after it, such as a trailer, belongs to the request.
                    while select.select([source], [], [], 1)[0] and (more := source.recv(1 << 16)):
                        record += more
                    self._held = sink, record
                    self._stranded.append(sink)
                    return _end(source)
                sink.sendall(record)

    def let_go(self) -> None:
        """Delivers what it has kept, and waits for the server's answer."""
        assert self._held and not self._is_answered.is_set()
        self._held[0].sendall(self._held[1])
        assert self._is_answered.wait(60)


def _end(*ends: socket.socket) -> None:
    for end in ends:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)
