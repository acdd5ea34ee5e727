"""An ordinary server, for `keelbox run`. It keeps four logs in its working directory, and never syncs.

A request is a line with a log's name, and an id if that is to be added. The reply is the whole log.
Given a request as its arguments, it answers that one on standard output and ends.
"""

import mmap
import os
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
def mapping() -> tuple[mmap.mmap, list[str]]:
    with open("mapped", "a+b") as file:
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
    memory, ids = mapping()
    if name:
        start = len(ids) * SLOT
        memory[start : start + WIDTH] = name.encode()
        ids.append(name)
    return "".join(ids)


def answer(log: str, name: str = "") -> str:
    with lock:
        try:
            return {"appended": appended, "renamed": renamed, "sqlite": sqlite, "mapped": mapped}[log](name)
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
