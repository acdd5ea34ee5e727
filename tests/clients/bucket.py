"""S3 requests that are sent once, at a pace of the test's choosing."""

import http.client
import ssl
import time
from collections.abc import Iterable, Iterator, Mapping
from contextlib import closing
from typing import Any, NamedTuple

from fleet import Tenant
from lab import Lab
from s3 import BUCKET, Store
from waiting import eventually

KIB = 1 << 10


class Answer(NamedTuple):
    """A connection that breaks gives status 0."""

    status: int
    body: bytes


class Bucket:
    """The tenant's bucket, through its `host`. It is created if need be. `options` go to `Lab.dial`."""

    def __init__(self, lab: Lab, tenant: Tenant, **options: Any) -> None:
        self.lab, self.store, self.options = lab, Store(lab, tenant), options
        eventually("the bucket is made", lambda: self.call("PUT", "").status in (200, 409))

    def dial(self) -> ssl.SSLSocket:
        return self.lab.dial(("127.0.0.1", self.store.port), **self.options)

    def head(self, method: str, key: str, length: int = 0, headers: Mapping[str, str] = {}) -> bytes:
        """A signed request's line and headers. A `key` may have a query."""
        target = f"/{BUCKET}/{key}"
        signed = self.store.signed(method, target, dict(headers))
        fields = {"Host": f"127.0.0.1:{self.store.port}", "Content-Length": str(length), **signed}
        lines = [f"{method} {target} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())]
        return "\r\n".join([*lines, "", ""]).encode()

    def begin(self, method: str, key: str, length: int = 0, headers: Mapping[str, str] = {}) -> ssl.SSLSocket:
        link = self.dial()
        link.sendall(self.head(method, key, length, headers))
        return link

    def stream(
        self, method: str, key: str, length: int, pieces: Iterable[bytes], headers: Mapping[str, str] = {}
    ) -> Answer:
        try:
            with closing(self.begin(method, key, length, headers)) as link:
                for piece in pieces:
                    link.sendall(piece)
                return answer(link)
        except (OSError, http.client.HTTPException) as error:
            return Answer(0, repr(error).encode())

    def call(self, method: str, key: str, body: bytes = b"", headers: Mapping[str, str] = {}) -> Answer:
        return self.stream(method, key, len(body), [body], headers)

    def put(self, key: str, body: bytes) -> Answer:
        return self.call("PUT", key, body)

    def put_slowly(self, key: str, length: int, rate: int) -> Answer:
        return self.stream("PUT", key, length, paced(length, rate))

    def insist(self, key: str, body: bytes) -> None:
        eventually(f"{key} is stored", lambda: self.put(key, body).status == 200)

    def download(self, key: str) -> http.client.HTTPResponse:
        response = http.client.HTTPResponse(self.begin("GET", key))
        response.begin()
        assert response.status == 200
        return response


def answer(link: ssl.SSLSocket) -> Answer:
    response = http.client.HTTPResponse(link)
    response.begin()
    return Answer(response.status, response.read())


def paced(length: int, rate: int) -> Iterator[bytes]:
    """Zeros, at `rate` bytes a second."""
    for sent in range(0, length, rate // 4):
        yield bytes(min(rate // 4, length - sent))
        time.sleep(0.25)


def read_slowly(response: http.client.HTTPResponse, rate: int, seconds: float) -> int:
    """Reads at `rate` bytes a second for so long, and then at full speed. Returns the length."""
    length, hurry_at = 0, time.monotonic() + seconds
    while piece := response.read(rate // 4):
        length += len(piece)
        time.sleep(0.25 if time.monotonic() < hurry_at else 0)
    return length
