"""A bucket in memory for an archive. Each client gets an address, whose requests can be held up."""

import re
import threading
from collections.abc import Callable
from contextlib import suppress
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from archives import Archive
from lab import Lab, Labs

STAMPS = {"etag": '"1"', "last-modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
LISTED = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"


class Server(ThreadingHTTPServer):
    request_queue_size = 128


class MockBucket:
    def __init__(self, labs: Labs, lab: Lab) -> None:
        self.labs, self.lab, self.lock = labs, lab, threading.Lock()
        self.objects: dict[str, bytes] = {}
        # Each of these prefixes has its next `PUT` refused, as by a store that is busy with the object.
        self.busy: list[str] = []

    def client(self, before: Callable[[str], None] = lambda _: None) -> Archive:
        """`before` is given each request's method and path, before that request takes effect."""
        bucket = self

        class Handler(BaseHTTPRequestHandler):
            def respond(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                before(f"{self.command} {self.path}")
                with bucket.lock:
                    status, reply, headers = bucket.answer(self.command, self.path, self.headers, body)
                with suppress(OSError):
                    self.send_response_only(status)
                    for name, value in {"content-length": str(len(reply)), **STAMPS, **headers}.items():
                        self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(b"" if self.command == "HEAD" else reply)

        for method in "GET", "HEAD", "PUT", "POST":
            setattr(Handler, f"do_{method}", Handler.respond)
        server = self.labs.enter_context(Server(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.labs.callback(server.shutdown)
        variables = {"AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"}
        variables["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.server_port}"
        return Archive(self.lab, "s3://backups/fleet", variables)

    def answer(
        self, method: str, path: str, headers: Message, body: bytes
    ) -> tuple[int, bytes, dict[str, str]]:
        url = urlsplit(path)
        key = unquote(url.path).removeprefix("/backups").lstrip("/")
        if method == "PUT":
            if headers["if-none-match"] and key in self.objects:
                return 412, b"", {}
            if prefix := next(filter(key.startswith, self.busy), None):
                self.busy.remove(prefix)
                return 409, b"<Error><Code>OperationAborted</Code></Error>", {}
            self.objects[key] = body
            return 200, b"", {}
        if method == "POST":
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            self.objects = {it: data for it, data in self.objects.items() if it not in keys}
            deleted = "".join(f"<Deleted><Key>{it}</Key></Deleted>" for it in keys)
            return 200, f"<DeleteResult>{deleted}</DeleteResult>".encode(), {}
        if not key:
            keys = sorted(it for it in self.objects if it.startswith(parse_qs(url.query)["prefix"][0]))
            listed = "".join(LISTED.format(it, len(self.objects[it])) for it in keys)
            return 200, f"<ListBucketResult>{listed}</ListBucketResult>".encode(), {}
        if (data := self.objects.get(key)) is None:
            return 404, b"", {}
        if not headers["range"]:
            return 200, data, {}
        first, last = map(int, re.findall(r"\d+", headers["range"]))
        return 206, data[first : last + 1], {"content-range": f"bytes {first}-{last}/{len(data)}"}


class Delay:
    """Holds up the first request that matches `pattern`, until `over` is set."""

    def __init__(self, pattern: str) -> None:
        self.pattern, self.caught, self.over = pattern, threading.Event(), threading.Event()

    def __call__(self, request: str) -> None:
        if re.match(self.pattern, request) and not self.caught.is_set():
            self.caught.set()
            self.over.wait(120)
