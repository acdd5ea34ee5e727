"""Keeps 750 TLS handshakes from 127.0.0.9 queued at a port on loopback: flood.py PORT SECONDS.

It prints a line when it is ready, and begins at a line on its input.
"""

import selectors
import socket
import ssl
import struct
import sys
import time
from contextlib import suppress


def main(port: int, seconds: float) -> None:
    output = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(
            ssl.MemoryBIO(), output, server_hostname="localhost"
        ).do_handshake()
    hello, waiting = output.read(), selectors.DefaultSelector()
    print(flush=True)
    input()
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        while len(waiting.get_map()) < 750:
            link = socket.create_connection(("127.0.0.1", port), 10, ("127.0.0.9", 0))
            link.send(hello)
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            waiting.register(link, selectors.EVENT_READ, link)
        for key, _ in waiting.select(0.1):
            waiting.unregister(key.data)
            key.data.close()


if __name__ == "__main__":
    main(int(sys.argv[1]), float(sys.argv[2]))
