"""A server that acts on early answers, for `keelbox run --records 6379`.

The *back* has a volume, and keeps the logs of `program.py`. The *front* has none. It serves those through a
link, and the log `append` from the records. Both keep reading that log unasked, so they hear writes that may
yet be lost. A *sight* names a log as it was heard. Sights are printed, remembered, and stored in the records
and in a file.
"""

import hashlib
import socket
import socketserver
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

PORT, LINK = 8080, 8081
IS_BACK = sys.argv[1:] == ["back"]
records: Any = redis.Redis(
    "127.0.0.1", decode_responses=True, socket_timeout=None, retry=Retry(NoBackoff(), 0)
)
remembered: list[str] = []


def sight(name: str, log: str) -> str:
    return f"{name}:{len(log)}:{hashlib.sha256(log.encode()).hexdigest()}"


def watch() -> None:
    while True:
        time.sleep(0.03)
        with suppress(redis.RedisError):
            seen = sight("append", records.get("append") or "")
            remembered.append(seen)
            print(seen, flush=True)
            if IS_BACK:
                with open("sights", "a") as file:
                    # A crash may tear a write, so each has a mark at both ends.
                    file.write(f"<{seen}>")


def answer_at_the_back(log: str, name: str = "") -> str:
    # It opens a database in the working directory, which the front cannot write.
    import program

    return Path("sights").read_text() if log == "sights" else program.answer(log, name)


def answer_at_the_front(log: str, name: str = "") -> str:
    if log == "memory":
        return " ".join(remembered[-20:])
    if log == "append":
        length = records.append(log, name) if name else None
        try:
            return str(records.get(log) or "")[:length]
        except redis.ResponseError as error:
            return f"-UNKNOWN {error}" if name else f"-{error}"
    with socket.create_connection(("127.0.0.1", LINK)) as back, back.makefile() as replies:
        back.sendall(f"{log} {name}\n".encode())
        if not (reply := replies.readline()).endswith("\n"):
            raise ConnectionResetError
    if name:
        with suppress(redis.ResponseError):
            records.rpush("sights", sight(log, reply[:-1]))
    return reply[:-1]


class Handler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        answer = answer_at_the_back if IS_BACK else answer_at_the_front
        with suppress(OSError, redis.ConnectionError):
            for line in self.rfile:
                if line.endswith(b"\n"):
                    try:
                        reply = answer(*line.decode().split())
                    except redis.ResponseError as error:
                        reply = f"-{getattr(error, 'status_code', None) or ''} {error}"
                    self.wfile.write(f"{reply}\n".encode())


if __name__ == "__main__":
    server = socketserver.ThreadingTCPServer(("127.0.0.1", PORT), Handler)
    print("started", flush=True)
    threading.Thread(target=watch, daemon=True).start()
    server.serve_forever()
