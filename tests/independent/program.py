"""An ordinary server, for `keelbox run`. It keeps five logs in its working directory, and never syncs.

A request is a line with a log's name, and an id if that is to be added. The reply is the whole log.
Given a request as its arguments, it answers that one on standard output and ends.
"""

import ctypes
import mmap
import os
import random
import socketserver
import sqlite3
import sys
import threading
from functools import cache
from pathlib import Path

WIDTH = 12
# An id takes this much of the mapped file, so that none crosses a page.
SLOT = 16
MAPPED_BYTES = 1 << 20
PUNCH_AND_KEEP_SIZE = 3
lock = threading.Lock()
database = sqlite3.connect("logs.db", isolation_level=None, check_same_thread=False)


def appended(name: str) -> str:
    with open("appended", "a+") as file:
        # As on any disk, a crash may tear a write that crosses a page.
        if torn := file.tell() % WIDTH:
            file.truncate(file.tell() - torn)
        file.write(name)
    return Path("appended").read_text()


def renamed(name: str) -> str:
    path = Path("renamed")
    log = (path.read_text() if path.exists() else "") + name
    if name:
        Path("draft").write_text(log)
        os.rename("draft", path)
    return log


def sqlite(name: str) -> str:
    database.execute("CREATE TABLE IF NOT EXISTS log (id)")
    if name:
        database.execute("INSERT INTO log VALUES (?)", (name,))
    elif database.execute("PRAGMA integrity_check").fetchall() != [("ok",)]:
        return "damaged"
    return "".join(row[0] for row in database.execute("SELECT id FROM log ORDER BY rowid"))


@cache
def mapping(path: str) -> tuple[mmap.mmap, list[str]]:
    with open(path, "a+b") as file:
        file.truncate(MAPPED_BYTES)
        memory = mmap.mmap(file.fileno(), MAPPED_BYTES)
    ids: list[str] = []
    while 0 not in (name := memory[len(ids) * SLOT : len(ids) * SLOT + WIDTH]):
        ids.append(name.decode())
    # Stores that no output followed may have survived in any order.
    end = len(ids) * SLOT
    stray = len(memory[end:].rstrip(bytes(1)))
    memory[end : end + stray] = bytes(stray)
    return memory, ids


def mapped(name: str) -> str:
    """Stores through a shared mapping, and makes no system call on the file after the first request."""
    memory, ids = mapping("mapped")
    if name:
        start = len(ids) * SLOT
        memory[start : start + WIDTH] = name.encode()
        ids.append(name)
    return "".join(ids)


def mixed(name: str) -> str:
    """Writes, stores and punches meet in one page. Reads and the mapping must both show what they left."""
    memory, ids = mapping("mixed")
    with open("mixed", "r+b", buffering=0) as file:

        def put(data: bytes, start: int) -> None:
            if random.random() < 0.5:
                os.pwrite(file.fileno(), data, start)
            else:
                memory[start : start + len(data)] = data

        if name:
            put(name.encode(), len(ids) * SLOT)
            ids.append(name)
            # Too short for an id, so that a crash before the punch leaves none.
            put(b"junk", len(ids) * SLOT)
            hole = map(ctypes.c_long, [len(ids) * SLOT, random.choice([SLOT, 3 * mmap.PAGESIZE])])
            if ctypes.CDLL(None).fallocate(file.fileno(), PUNCH_AND_KEEP_SIZE, *hole):
                return "failed to punch"
        expected = b"".join(it.encode().ljust(SLOT, bytes(1)) for it in [*ids, ""])
        if not expected == memory[: len(expected)] == os.pread(file.fileno(), len(expected), 0):
            return "damaged"
    return "".join(ids)


def answer(log: str, name: str = "") -> str:
    with lock:
        try:
            return {it.__name__: it for it in (appended, renamed, sqlite, mapped, mixed)}[log](name)
        except (OSError, ValueError, sqlite3.Error) as error:
            return f"failed: {error!r}"


class Handler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for line in self.rfile:
            if line.endswith(b"\n"):
                self.wfile.write(f"{answer(*line.decode().split())}\n".encode())


if __name__ == "__main__":
    if sys.argv[1:]:
        print(answer(*sys.argv[1:]))
    else:
        socketserver.ThreadingTCPServer(("127.0.0.1", 8080), Handler).serve_forever()
