"""What a signature covers, and the ways in which clients make one."""

import base64
import email.utils
import hashlib
import os
from contextlib import closing
from typing import Any

import pytest
from fleet import Fleet, Tenant
from s3 import BUCKET, MIB, Store

TARGET = f"/{BUCKET}/key"


@pytest.fixture
def store(fleet: Fleet, tenant: Tenant) -> Store:
    return Store.with_bucket(fleet, tenant)


def test_no_spelling_of_the_authorization_lets_an_unsigned_header_in(store: Store) -> None:
    store.put("private", b"private")
    signed = store.signed("PUT", TARGET)
    fields, decoy = (
        signed["Authorization"].split(" ", 1)[1],
        "SignedHeaders=host;x-amz-copy-source;x-amz-date",
    )
    for spelling in [f" {fields}", f",{decoy} {fields}", f" {decoy}, {fields}", f" {fields}, {decoy}"]:
        headers = {"Authorization": f"AWS4-HMAC-SHA256{spelling}", "x-amz-copy-source": f"{BUCKET}/private"}
        assert store.send("PUT", TARGET, signed | headers, b"")[0] in (400, 403)
    assert store.send("PUT", f"{TARGET}?x-amz-copy-source={BUCKET}/private", signed, b"")[0] == 403
    assert store.keys() == ["private"]


def test_an_escaped_slash_is_the_same_request_and_its_one_chunk_is_streamed(store: Store) -> None:
    body = os.urandom(20 * MIB)
    framing = {
        "X-Amz-Content-SHA256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "X-Amz-Decoded-Content-Length": str(len(body)),
    }
    signed = store.signed("PUT", TARGET, framing)
    assert (
        store.send("PUT", f"/{BUCKET}%2Fkey", signed, b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body))[0] == 200
    )
    assert store.get("key") == body
    # More than was declared is refused as it comes, and is never waited for.
    with closing(store.connect()) as connection:
        endless = store.signed("PUT", TARGET, framing | {"X-Amz-Decoded-Content-Length": "10"})
        connection.request(
            "PUT", f"/{BUCKET}%2Fkey", b"40000000\r\n" + bytes(11), endless | {"Content-Length": str(1 << 31)}
        )
        assert connection.getresponse().status == 400


def test_the_date_can_be_in_the_standard_header_and_the_region_can_be_any_word(store: Store) -> None:
    signed = store.signed("GET", "/", {"Date": email.utils.formatdate(usegmt=True)}, region="US")
    assert "X-Amz-Date" not in signed
    assert store.send("GET", "/", signed)[0] == 200


def test_presigned_urls_for_every_kind_of_operation(fleet: Fleet, tenant: Tenant) -> None:
    store = Store(fleet, tenant)

    def send(method: str, operation: str, body: bytes | None = None, **options: Any) -> tuple[int, bytes]:
        return store.send(method, presign(store, operation, **options), body=body)

    def listed(operation: str, **options: Any) -> bytes:
        status, body = send("GET", operation, **options)
        assert status == 200
        return body

    assert send("PUT", "create_bucket")[0] == send("HEAD", "head_bucket")[0] == 200
    assert send("PUT", "put_object", b"data", Key="a/b")[0] == 200
    for listing in ["list_objects", "list_objects_v2"]:
        assert b"<Key>a/b</Key>" in listed(listing)
    assert b"LocationConstraint" in send("GET", "get_bucket_location")[1]
    assert send("POST", "create_multipart_upload", Key="key")[0] == 200
    assert b"<Key>key</Key>" in listed("list_multipart_uploads")
    upload = store.s3.list_multipart_uploads(Bucket=BUCKET)["Uploads"][0]["UploadId"]
    assert send("PUT", "upload_part", b"part", Key="key", UploadId=upload, PartNumber=1)[0] == 200
    assert b"<Size>4</Size>" in listed("list_parts", Key="key", UploadId=upload)
    assert send("DELETE", "delete_object", Key="a/b")[0] == send("DELETE", "delete_bucket")[0] == 204


def test_the_metadata_in_a_presigned_url_is_kept_and_cannot_be_changed(store: Store) -> None:
    url = store.signed_url("PUT", f"{TARGET}?x-amz-meta-colour=deep%20blue&content-type=text%2Fplain")
    for changed in [url.replace("blue", "red"), f"{url}&x-amz-meta-more=1", f"{url}&X-Amz-Copy-Source=a/b"]:
        assert store.send("PUT", changed, body=b"data")[0] == 403
    assert store.send("PUT", url, {"x-amz-meta-colour": "red"}, b"data")[0] == 403
    assert store.send("PUT", url, body=b"data")[0] == 200
    assert {"Metadata": {"colour": "deep blue"}, "ContentType": "text/plain"}.items() <= store.head(
        "key"
    ).items()


def presign(store: Store, operation: str, **options: Any) -> str:
    return str(store.s3.generate_presigned_url(operation, {"Bucket": BUCKET, **options}))


@pytest.mark.parametrize("listing", ["list_objects", "list_objects_v2", "list_multipart_uploads"])
def test_a_presigned_listing_works_only_if_its_limits_are_signed(store: Store, listing: str) -> None:
    for key in ["public/a", "private/b"]:
        store.put(key)
        store.s3.create_multipart_upload(Bucket=BUCKET, Key=key)
    signed = presign(store, listing, Prefix="public/")
    status, body = store.send("GET", signed)
    assert status == 200 and b"public/a" in body and b"private" not in body
    for url in [signed.replace("public", "private"), signed.replace("prefix=public%2F&", "")]:
        assert store.send("GET", url)[0] == 403


@pytest.mark.parametrize(
    ("option", "header", "value"),
    [("IfNoneMatch", "if-none-match", "*"), ("ContentDisposition", "content-disposition", "attachment")],
)
def test_a_presigned_write_works_only_if_its_headers_are_signed(
    store: Store, option: str, header: str, value: str
) -> None:
    signed = presign(store, "put_object", Key="key", **{option: value})
    status, answer = store.send("PUT", presign(store, "put_object", Key="key"), {header: value}, b"data")
    assert status == 403 and header.encode() in answer
    assert store.send("PUT", signed, body=b"data")[0] == 403
    assert store.keys() == []
    assert store.send("PUT", signed, {header: value}, b"data")[0] == 200


def test_a_browser_may_add_a_range_and_conditions_to_a_presigned_read(store: Store) -> None:
    etag, url = store.put("key", b"data")["ETag"], presign(store, "get_object", Key="key")
    assert store.send("GET", url, {"Range": "bytes=1-2"}) == (206, b"at")
    assert store.send("GET", url, {"If-None-Match": etag})[0] == 304


def test_a_presigned_batch_delete_works_only_if_its_keys_are_signed(store: Store) -> None:
    batches = {
        key: f"<Delete><Object><Key>{key}</Key></Object></Delete>".encode() for key in ["mine", "other"]
    }
    for key in batches:
        store.put(key)

    def signed_with(headers: dict[str, str]) -> str:
        return store.signed_url("POST", f"/{BUCKET}?delete", headers)

    def digest(key: str) -> dict[str, str]:
        return {"Content-MD5": base64.b64encode(hashlib.md5(batches[key]).digest()).decode()}

    for url, headers in [(signed_with({}), {}), (signed_with({}), digest("other"))]:
        status, answer = store.send("POST", url, headers, batches["other"])
        assert status == 403 and b"Content-MD5" in answer
    assert store.send("POST", signed_with(digest("mine")), digest("mine"), batches["other"])[0] == 400
    assert store.send("POST", signed_with(digest("mine")), digest("mine"), batches["mine"])[0] == 200
    assert store.keys() == ["other"]
