"""A program for `keelbox run`, with one log in a file and one in its tenant's records.

Each line of input names a log, and an id if that is to be added. Each line of output is a reply in JSON.
"""

import errno
import json
import socket
import sys
from pathlib import Path


def file(name: str = "") -> dict[str, object]:
    path = Path("log")
    log = (path.read_text() if path.exists() else "") + name
    if not name:
        return {"log": log}
    Path("draft").write_text(log)
    Path("draft").rename(path)
    return {"length": len(log)}


def append(name: str = "") -> dict[str, object]:
    with socket.create_connection(("127.0.0.1", 6379)) as records, records.makefile() as replies:
        records.sendall(f"APPEND append {name}\r\n".encode() if name else b"GET append\r\n")
        head = replies.readline().strip() or "-UNKNOWN"
        if head.startswith("-"):
            return {"error": head[1:]}
        return {"length": int(head[1:])} if name else {"log": replies.readline().strip()}


for line in sys.stdin:
    log, *names = line.split()
    try:
        reply = {"file": file, "append": append}[log](*names)
    except OSError as error:
        reply = {"error": errno.errorcode[error.errno or 0]}
    print(json.dumps(reply), flush=True)
