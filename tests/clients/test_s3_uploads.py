"""Multipart uploads, checksums, and uploads that go wrong."""

import base64
import hashlib
import hmac
import io
import random
import time
import zlib
from pathlib import Path
from typing import Any

import pytest
from fleet import Fleet, Tenant
from s3 import BUCKET, MIB, Store, bytes_under, refused

KEY = {"Bucket": BUCKET, "Key": "key"}
TARGET = f"/{BUCKET}/key"


@pytest.fixture
def store(fleet: Fleet, tenant: Tenant) -> Store:
    return Store.with_bucket(fleet, tenant)


def b64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def crc32(data: bytes) -> str:
    return b64(zlib.crc32(data).to_bytes(4))


def upload_parts(store: Store, upload: str, bodies: list[bytes], **options: Any) -> list[dict[str, Any]]:
    parts = []
    for number, body in enumerate(bodies, 1):
        answer = store.s3.upload_part(**KEY, UploadId=upload, PartNumber=number, Body=body, **options)
        fields = {
            name: answer[name] for name in ("ETag", "ChecksumCRC32", "ChecksumSHA256") if name in answer
        }
        parts.append({"PartNumber": number, **fields})
    return parts


def complete(store: Store, upload: str, parts: list[dict[str, Any]], **options: Any) -> Any:
    return store.s3.complete_multipart_upload(
        **KEY, UploadId=upload, MultipartUpload={"Parts": parts}, **options
    )


@pytest.mark.parametrize("relayed", [False, True])
def test_managed_transfers(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    store, body, back = (
        Store.with_bucket(fleet, tenant, relayed),
        random.randbytes(20 * MIB + 3),
        io.BytesIO(),
    )
    store.s3.upload_fileobj(io.BytesIO(body), BUCKET, "key", ExtraArgs={"Metadata": {"a": "b"}})
    md5s = b"".join(hashlib.md5(body[at : at + 8 * MIB]).digest() for at in range(0, len(body), 8 * MIB))
    assert store.head("key")["ETag"] == f'"{hashlib.md5(md5s).hexdigest()}-3"'
    assert store.head("key")["Metadata"] == {"a": "b"}
    store.s3.copy(KEY, BUCKET, "copy")
    store.s3.download_fileobj(BUCKET, "copy", back)
    assert back.getvalue() == body == store.get("key")
    assert "Uploads" not in store.s3.list_multipart_uploads(Bucket=BUCKET)


def test_completion_checks_its_parts_and_can_be_repeated(store: Store) -> None:
    upload = store.s3.create_multipart_upload(**KEY)["UploadId"]
    bodies = [random.randbytes(5 * MIB + 1), b"small", b"last"]
    parts = upload_parts(store, upload, bodies)
    pages = store.s3.get_paginator("list_parts").paginate(
        **KEY, UploadId=upload, PaginationConfig={"PageSize": 2}
    )
    assert [[part["Size"] for part in page["Parts"]] for page in pages] == [[5 * MIB + 1, 5], [4]]
    for code, listed in [
        ("EntityTooSmall", parts),
        ("InvalidPartOrder", [parts[2], parts[0]]),
        ("InvalidPart", [{**parts[0], "ETag": parts[1]["ETag"]}]),
        ("InvalidPart", [{**parts[0], "ChecksumCRC32": crc32(b"other")}]),
        ("InvalidPart", [{**parts[0], "PartNumber": 4}]),
    ]:
        with refused(code):
            complete(store, upload, listed)
    assert store.keys() == []
    store.put("key", b"in the way")
    with refused("PreconditionFailed"):
        complete(store, upload, parts[::2], IfNoneMatch="*")

    assert complete(store, upload, parts[::2])["ETag"] == complete(store, upload, parts[::2])["ETag"]
    assert store.get("key") == bodies[0] + bodies[2]
    with refused("NoSuchUpload"):
        upload_parts(store, upload, [b"late"])


def test_uploads_are_listed_and_aborting_frees_the_quota(fleet: Fleet, store: Store) -> None:
    fleet.admin("tenant", "set-quota", store.tenant.name, "8MiB")
    keys = ["dir/a", "dir/b", "key", "key", "key 2"]
    uploads = [(key, store.s3.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"]) for key in keys]
    paginator = store.s3.get_paginator("list_multipart_uploads")
    pages = paginator.paginate(Bucket=BUCKET, PaginationConfig={"PageSize": 1})
    assert [(entry["Key"], entry["UploadId"]) for page in pages for entry in page["Uploads"]] == sorted(
        uploads
    )
    rolled_up = store.s3.list_multipart_uploads(Bucket=BUCKET, Delimiter="/")
    assert (rolled_up["CommonPrefixes"], len(rolled_up["Uploads"])) == ([{"Prefix": "dir/"}], 3)

    upload_parts(store, uploads[2][1], [bytes(6 * MIB)])
    with refused("QuotaExceeded"):
        store.put("other", bytes(6 * MIB))
    store.s3.abort_multipart_upload(**KEY, UploadId=uploads[2][1])
    with refused("NoSuchUpload"):
        store.s3.abort_multipart_upload(**KEY, UploadId=uploads[2][1])
    for _ in range(2):
        store.put("other", bytes(6 * MIB))
    # Completing needs no room for a second copy.
    store.s3.delete_object(Bucket=BUCKET, Key="other")
    complete(store, uploads[3][1], upload_parts(store, uploads[3][1], [bytes(6 * MIB)]))


def test_checksums_of_multipart_uploads(store: Store) -> None:
    bodies = [random.randbytes(5 * MIB), random.randbytes(77)]
    upload = store.s3.create_multipart_upload(**KEY, ChecksumAlgorithm="CRC32", ChecksumType="FULL_OBJECT")
    parts = upload_parts(store, upload["UploadId"], bodies)
    with refused("BadDigest"):
        complete(store, upload["UploadId"], parts, ChecksumCRC32=crc32(b"other"))
    complete(store, upload["UploadId"], parts, ChecksumCRC32=crc32(b"".join(bodies)))
    assert store.head("key", ChecksumMode="ENABLED")["ChecksumCRC32"] == crc32(b"".join(bodies))

    upload = store.s3.create_multipart_upload(**KEY, ChecksumAlgorithm="SHA256")
    parts = upload_parts(store, upload["UploadId"], bodies, ChecksumAlgorithm="SHA256")
    of_parts = hashlib.sha256(b"".join(hashlib.sha256(body).digest() for body in bodies)).digest()
    assert complete(store, upload["UploadId"], parts)["ChecksumSHA256"] == b64(of_parts) + "-2"


# The published check values of each algorithm, for the nine digits.
CHECK_VALUES = {
    "crc32": bytes.fromhex("cbf43926"),
    "crc32c": bytes.fromhex("e3069283"),
    "crc64nvme": bytes.fromhex("ae8b14860a799888"),
    "sha1": hashlib.sha1(b"123456789").digest(),
    "sha256": hashlib.sha256(b"123456789").digest(),
}


def chunked(body: bytes, trailer: str, value: str | None, declared: int | None = None) -> tuple[Any, bytes]:
    """The headers and the body of an upload that is one `aws-chunked` chunk."""
    headers = {
        "X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "Content-Encoding": "aws-chunked",
        "X-Amz-Trailer": trailer,
        "X-Amz-Decoded-Content-Length": str(declared or len(body)),
    }
    ending = f"{trailer}:{value}\r\n" if value else ""
    return headers, b"%x\r\n%b\r\n0\r\n%b\r\n" % (len(body), body, ending.encode())


def test_checksums_are_verified_in_headers_and_in_trailers(store: Store) -> None:
    for algorithm, value in CHECK_VALUES.items():
        name = f"x-amz-checksum-{algorithm}"
        for body, status in [(b"123456789", 200), (b"123456780", 400)]:
            assert store.send_signed("PUT", TARGET, {name: b64(value)}, body)[0] == status
            assert store.send_signed("PUT", TARGET, *chunked(body, name, b64(value)))[0] == status
        assert store.head("key", ChecksumMode="ENABLED")[f"Checksum{algorithm.upper()}"] == b64(value)
    copied = store.s3.copy_object(**KEY, CopySource=KEY, ChecksumAlgorithm="CRC32")
    assert copied["CopyObjectResult"]["ChecksumCRC32"] == b64(CHECK_VALUES["crc32"])
    assert store.get("key") == b"123456789"


@pytest.mark.parametrize("size", [100, 3 * MIB])
def test_a_corrupt_upload_stores_nothing(store: Store, size: int) -> None:
    store.put("key", b"first")
    body, trailer = random.randbytes(size), "x-amz-checksum-crc32"
    headers, whole = chunked(body, trailer, crc32(body))
    for code, request in [
        ("BadDigest", ({"Content-MD5": b64(bytes(16))}, body)),
        ("InvalidDigest", ({"Content-MD5": "short"}, body)),
        ("XAmzContentSHA256Mismatch", ({"X-Amz-Content-SHA256": "0" * 64}, body)),
        ("BadDigest", chunked(body, trailer, crc32(b"other"))),
        ("InvalidRequest", chunked(body, trailer, None)),
        ("InvalidRequest", chunked(body, trailer, crc32(body), size - 1)),
        ("IncompleteBody", chunked(body, trailer, crc32(body), size + 1)),
        ("IncompleteBody", (headers, whole[: size // 2])),
        ("NotImplemented", chunked(body, "x-amz-checksum-xxhash64", "AAAAAAAAAAA=")),
    ]:
        assert f"<Code>{code}</Code>" in store.send_signed("PUT", TARGET, *request)[1].decode()
    deletion = b"<Delete><Object><Key>key</Key></Object></Delete>"
    assert b"BadDigest" in store.send_signed("POST", f"/{BUCKET}?delete=", {trailer: crc32(b"")}, deletion)[1]
    assert store.get("key") == b"first"
    assert store.send_signed("PUT", TARGET, headers, whole)[0] == 200
    assert store.get("key") == body


def test_signed_chunks(store: Store) -> None:
    pieces = [random.randbytes(65536), random.randbytes(200_000), b"end", b""]
    declared = {
        "X-Amz-Content-SHA256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD",
        "X-Amz-Decoded-Content-Length": str(sum(map(len, pieces))),
    }
    headers = store.signed("PUT", TARGET, declared)
    date, signature = headers["X-Amz-Date"], headers["Authorization"][-64:]
    scope, key, body = f"{date[:8]}/anywhere-1/s3/aws4_request", f"AWS4{store.tenant.secret}".encode(), b""
    for part in scope.split("/"):
        key = hmac.digest(key, part.encode(), "sha256")
    for piece in pieces:
        hashes = [hashlib.sha256(data).hexdigest() for data in (b"", piece)]
        text = "\n".join(["AWS4-HMAC-SHA256-PAYLOAD", date, scope, signature, *hashes])
        signature = hmac.digest(key, text.encode(), "sha256").hex()
        body += b"%x;chunk-signature=%b\r\n%b\r\n" % (len(piece), signature.encode(), piece)
    assert store.send("PUT", TARGET, headers, body.replace(b"\nend\r", b"\nEnd\r"))[0] == 403
    assert store.keys() == []
    assert store.send("PUT", TARGET, headers, body)[0] == 200
    assert store.get("key") == b"".join(pieces)


def test_a_cut_off_upload_stores_nothing_and_leaks_no_space(fleet: Fleet) -> None:
    def most_bytes(store: Store) -> int:
        return max(
            bytes_under(Path(host["disk"]) / "tenants" / store.tenant.name) for host in fleet.hosts.values()
        )

    stores = [Store.with_bucket(fleet, fleet.new_tenant(), relayed) for relayed in (False, True)]
    for store in stores:
        connection = store.connect()
        connection.request(
            "PUT", TARGET, None, store.signed("PUT", TARGET, {"Content-Length": str(64 * MIB)})
        )
        connection.send(random.randbytes(40 * MIB))
        while most_bytes(store) < 20 * MIB:
            time.sleep(0.05)
        connection.close()
    for store in stores:
        while most_bytes(store) > 4 * MIB:
            time.sleep(0.1)
        assert store.keys() == []
