"""Clients of one tenant's bucket: boto3 with its default settings, and signed requests made by hand."""

import http.client
import os
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from unittest import mock

import boto3
import pytest
from botocore.auth import S3SigV4QueryAuth, SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from fleet import Fleet, Tenant

# No client may look for settings or credentials anywhere else.
for _name in [name for name in os.environ if name.startswith(("AWS_", "RCLONE_"))]:
    del os.environ[_name]
os.environ.update(
    AWS_EC2_METADATA_DISABLED="true",
    AWS_CONFIG_FILE=os.devnull,
    AWS_SHARED_CREDENTIALS_FILE=os.devnull,
    NO_PROXY="127.0.0.1",
)

BUCKET = "bucket"
MIB = 1 << 20
NO_RETRIES = Config(retries={"total_max_attempts": 1})
AWKWARD_NAMES = [
    "plain.txt",
    "with space.txt",
    " leading and trailing ",
    "a+b",
    "100%",
    "%20%2F",
    "q?x=1&y=2#z",
    "<tag>&amp;'\"",
    "~tilde*star(1)=;:@,$!",
    "résumé/日本語/файл/🙂",
    "back\\slash",
]


class Store:
    def __init__(
        self, fleet: Fleet, tenant: Tenant, relayed: bool = False, config: Config | None = None
    ) -> None:
        self.fleet, self.tenant, self.relayed = fleet, tenant, relayed
        self.port = fleet.port(tenant, "files", relayed)
        self.endpoint = f"https://127.0.0.1:{self.port}"
        self.s3: Any = boto3.client(
            "s3",
            endpoint_url=self.endpoint,
            aws_access_key_id=tenant.name,
            aws_secret_access_key=tenant.secret,
            region_name="keelbox",
            verify=fleet.ca,
            config=config,
        )

    @classmethod
    def with_bucket(cls, fleet: Fleet, tenant: Tenant, relayed: bool = False) -> "Store":
        store = cls(fleet, tenant, relayed)
        store.s3.create_bucket(Bucket=BUCKET)
        return store

    def put(self, key: str, body: bytes = b"", **options: Any) -> Any:
        return self.s3.put_object(Bucket=BUCKET, Key=key, Body=body, **options)

    def begin_upload(self, key: str, body: bytes = b"") -> Callable[[], object]:
        """Sends the one part of a multipart upload, and returns the call that completes it."""
        upload = {"Bucket": BUCKET, "Key": key}
        upload["UploadId"] = self.s3.create_multipart_upload(**upload)["UploadId"]
        part = {"PartNumber": 1, "ETag": self.s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
        return lambda: self.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})

    def get(self, key: str, **options: Any) -> bytes:
        return bytes(self.s3.get_object(Bucket=BUCKET, Key=key, **options)["Body"].read())

    def head(self, key: str, **options: Any) -> Any:
        return self.s3.head_object(Bucket=BUCKET, Key=key, **options)

    def keys(self) -> list[str]:
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def connect(self) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.fleet.ca)
        return http.client.HTTPSConnection("127.0.0.1", self.port, context=context, timeout=30)

    def signed(
        self,
        method: str,
        target: str,
        headers: dict[str, str] | None = None,
        region: str = "anywhere-1",
        at: float | None = None,
    ) -> dict[str, str]:
        """The headers of a signed request. `target` must need no escaping."""
        headers = {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD", **(headers or {})}
        request = AWSRequest(method, self.endpoint + target, headers=headers)
        clock = mock.patch("botocore.auth.get_current_datetime", lambda: datetime.fromtimestamp(at or 0, UTC))
        with clock if at else nullcontext():
            SigV4Auth(Credentials(self.tenant.name, self.tenant.secret), "s3", region).add_auth(request)
        return dict(request.headers.items())

    def signed_url(self, method: str, target: str, headers: dict[str, str] | None = None) -> str:
        """A presigned URL that boto3's client cannot make."""
        request = AWSRequest(method, self.endpoint + target, headers=headers)
        S3SigV4QueryAuth(Credentials(self.tenant.name, self.tenant.secret), "s3", "here-1").add_auth(request)
        return str(request.url)

    def send(
        self, method: str, target: str, headers: dict[str, str] | None = None, body: bytes | None = None
    ) -> tuple[int, bytes]:
        """Sends exactly these headers, and returns the status and the body."""
        connection = self.connect()
        try:
            connection.request(method, target.removeprefix(self.endpoint), body, headers or {})
            response = connection.getresponse()
            return response.status, response.read()
        finally:
            connection.close()

    def send_signed(
        self, method: str, target: str, headers: dict[str, str] | None = None, body: bytes | None = None
    ) -> tuple[int, bytes]:
        return self.send(method, target, self.signed(method, target, headers), body)


@contextmanager
def refused(code: str) -> Iterator[None]:
    with pytest.raises(ClientError) as caught:
        yield
    assert caught.value.response["Error"]["Code"] == code, caught.value


def bytes_under(folder: Path) -> int:
    total = 0
    for path in folder.glob("*"):
        try:
            total += path.stat().st_size
        except FileNotFoundError:
            continue
    return total
