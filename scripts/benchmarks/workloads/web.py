"""A web server whose every request makes ten dependent SQLite reads, adds one to the same row, and commits.

Usage: web.py PORT JOURNAL_MODE. It parses as little as it can, so that the storage is what is measured.
"""

import asyncio
import sqlite3
import sys

ROWS = 10_000
db = sqlite3.connect("web.db")
db.executescript(
    f"PRAGMA journal_mode = {sys.argv[2]}; CREATE TABLE t (id INTEGER PRIMARY KEY, value, padding)"
)
with db:
    db.executemany("INSERT INTO t VALUES (?, ?, zeroblob(200))", [(n, n * 7919 % ROWS) for n in range(ROWS)])


def work(row: int) -> int:
    with db:
        db.execute("BEGIN")
        for _ in range(10):
            (row,) = db.execute("SELECT value FROM t WHERE id = ?", [max(row % ROWS, 1)]).fetchone()
        return int(db.execute("UPDATE t SET value = value + 1 WHERE id = 0 RETURNING value").fetchall()[0][0])


async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while request := await reader.readuntil(b"\r\n\r\n"):
            count = work(int(request.split()[1][1:]))
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\n%9d\n" % count)
    except asyncio.IncompleteReadError:
        writer.close()


async def main() -> None:
    await (await asyncio.start_server(serve, "127.0.0.1", int(sys.argv[1]), backlog=1000)).serve_forever()


asyncio.run(main())
