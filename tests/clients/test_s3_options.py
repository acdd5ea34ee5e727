"""Headers, parameters and names that S3 accepts, and what it says back."""

import email.header
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from typing import Any

import pytest
from botocore.exceptions import ClientError
from fleet import Fleet, Tenant
from s3 import BUCKET, MIB, Store, refused

KEY = {"Bucket": BUCKET, "Key": "key"}
TARGET = f"/{BUCKET}/key"


@pytest.fixture
def store(fleet: Fleet, tenant: Tenant) -> Store:
    return Store.with_bucket(fleet, tenant)


def test_options_that_change_nothing_are_accepted(store: Store) -> None:
    harmless = {
        "x-amz-api-version": "2006-03-01",
        "x-amz-metadata-directive": "REPLACE",
        "x-amz-request-payer": "requester",
        "x-amz-expected-bucket-owner": store.tenant.name,
        "x-amz-storage-class": "STANDARD_IA",
        "x-amz-acl": "bucket-owner-read",
        "x-amz-tagging": "",
        "x-amz-object-lock-legal-hold": "OFF",
        "x-amz-security-token": "left over",
        "If-Modified-Since": "not a date",
        "Expires": "0",
    }
    for method, target, status in [
        ("PUT", f"{TARGET}?x-id=PutObject", 200),
        ("GET", f"{TARGET}?_=123&versionId=null", 200),
        ("GET", f"/{BUCKET}?delimiter=&encoding-type=&list-type=2&max-keys=&prefix=", 200),
        ("GET", "/?bucket-region=anywhere-1", 200),
        ("POST", f"{TARGET}?uploads=", 200),
        ("DELETE", TARGET, 204),
    ]:
        found, body = store.send_signed(method, target, harmless, b"")
        assert found == status and b"Delimiter" not in body, body
    store.put("key", b"data", WebsiteRedirectLocation="/other")
    assert store.head("key")["WebsiteRedirectLocation"] == "/other"
    assert store.send_signed("GET", TARGET, {"Range": "bytes=0-0,2-3", "x-amz-new": "1"}) == (200, b"data")
    assert store.send_signed("PUT", TARGET, {"x-amz-new": "1"}, b"")[0] == 501
    assert store.s3.get_object_acl(**KEY)["Grants"][0]["Permission"] == "FULL_CONTROL"
    with refused("AccessDenied"):
        store.get("key", ExpectedBucketOwner="another")


def test_a_safeguard_that_is_sent_empty_stops_the_write(store: Store) -> None:
    store.put("key", b"kept")
    for header, code in [
        ("Content-MD5", b"InvalidDigest"),
        ("If-None-Match", b"InvalidArgument"),
        ("x-amz-checksum-crc32", b"InvalidArgument"),
        ("x-amz-sdk-checksum-algorithm", b"InvalidArgument"),
        ("x-amz-trailer", b"InvalidArgument"),
        ("x-amz-server-side-encryption-customer-key", b"InvalidArgument"),
        ("x-amz-expected-bucket-owner", b"AccessDenied"),
    ]:
        assert code in store.send_signed("PUT", TARGET, {header: ""}, b"other")[1], header
    batch = b"<Delete><Object><Key>key</Key></Object></Delete>"
    assert b"InvalidDigest" in store.send_signed("POST", f"/{BUCKET}?delete=", {"Content-MD5": ""}, batch)[1]
    assert store.send_signed("DELETE", f"{TARGET}?versionId=")[0] == 400
    assert store.send_signed("PUT", f"{TARGET}?partNumber=", body=b"part")[0] == 400
    assert store.get("key") == b"kept"


@pytest.mark.parametrize("relayed", [False, True])
def test_answers_have_an_id_and_say_how_objects_are_encrypted(
    fleet: Fleet, store: Store, relayed: bool
) -> None:
    store = Store(fleet, store.tenant, relayed)
    answers = [store.put("key", ServerSideEncryption="AES256"), store.head("key")]
    assert [answer["ServerSideEncryption"] for answer in answers] == ["AES256"] * 2
    with pytest.raises(ClientError) as caught:
        store.get("absent")
    metadata = [answer["ResponseMetadata"] for answer in [*answers, caught.value.response]]
    assert len({each["RequestId"] for each in metadata}) == 3
    assert not any("keelbox" in name for each in metadata for name in each["HTTPHeaders"])


@pytest.mark.parametrize("sent_as", ["utf-8", "latin-1"])
def test_headers_beyond_ascii_come_back(store: Store, sent_as: str) -> None:
    disposition = 'attachment; filename="résumé.pdf"'
    signed = store.signed("PUT", TARGET, {"x-amz-meta-author": "José", "Content-Disposition": disposition})
    sent = {name: value.encode(sent_as).decode("latin-1") for name, value in signed.items()}
    assert store.send("PUT", TARGET, sent, b"")[0] == 200
    head = store.head("key")
    assert email.header.decode_header(head["Metadata"]["author"]) == [("José".encode(), "utf-8")]
    assert head["ContentDisposition"].encode("latin-1").decode() == disposition
    overridden = store.s3.get_object(**KEY, ResponseContentDisposition="inline; filename=日本")
    assert overridden["ContentDisposition"].encode("latin-1").decode() == "inline; filename=日本"
    with refused("InvalidArgument"):
        store.get("key", ResponseContentType="a\r\nSet-Cookie: b")


def test_keys_that_xml_cannot_carry(store: Store) -> None:
    keys = ["a\x01b", "a\x02b", "a\x02b", "ab"]
    uploads = [store.s3.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"] for key in keys]
    first = {"Bucket": BUCKET, "Key": keys[0], "UploadId": uploads[0]}
    etag = store.s3.upload_part(**first, PartNumber=1, Body=b"data")["ETag"]
    assert len(store.s3.list_parts(**first)["Parts"]) == 1
    store.s3.complete_multipart_upload(**first, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
    assert store.keys() == keys[:1]
    deleted = store.s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": keys[0]}]})
    assert (deleted["Deleted"], store.keys()) == ([{"Key": "a\ufffdb"}], [])

    def listed() -> list[Any]:
        paginator = store.s3.get_paginator("list_multipart_uploads")
        pages = paginator.paginate(Bucket=BUCKET, PaginationConfig={"PageSize": 1})
        return [upload for page in pages for upload in page.get("Uploads", [])]

    assert sorted(upload["UploadId"] for upload in listed()) == sorted(uploads[1:])
    for upload in listed():
        store.s3.abort_multipart_upload(Bucket=BUCKET, Key=upload["Key"], UploadId=upload["UploadId"])
    assert listed() == []


def test_documents_past_a_limit_are_refused_as_the_clients_fault(store: Store) -> None:
    for target, body, code in [
        (f"/{BUCKET}?delete=", bytes(9 * MIB), b"MaxMessageLengthExceeded"),
        (
            f"/{BUCKET}?delete=",
            b"<Delete>%b</Delete>" % (b"<Object><Key>a</Key></Object>" * 1001),
            b"MalformedXML",
        ),
        (f"/{BUCKET}?delete=", b"<a>" * MIB, b"MalformedXML"),
        (f"{TARGET}?uploadId={'0' * 32}", b"<CompleteMultipartUpload>" + b"<Part/>" * MIB, b"MalformedXML"),
    ]:
        status, answer = store.send_signed("POST", target, body=body)
        assert status == 400 and code in answer


def test_a_bucket_goes_with_however_many_uploads(store: Store) -> None:
    def begin(count: int) -> None:
        with closing(store.connect()) as connection:
            for _ in range(count):
                connection.request(
                    "POST", f"{TARGET}?uploads=", headers=store.signed("POST", f"{TARGET}?uploads=")
                )
                assert b"UploadId" in connection.getresponse().read()

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(begin, [131] * 16))
    store.s3.delete_bucket(Bucket=BUCKET)
    store.s3.create_bucket(Bucket=BUCKET)
    assert "Uploads" not in store.s3.list_multipart_uploads(Bucket=BUCKET)


def test_parts_are_read_by_number_and_get_their_uploads_checksum_unasked(store: Store) -> None:
    upload = store.s3.create_multipart_upload(**KEY, ChecksumAlgorithm="SHA1")["UploadId"]
    bodies = [os.urandom(5 * MIB), os.urandom(5 * MIB), b"last"]
    for number, body in enumerate(bodies, 1):
        assert (
            store.send_signed("PUT", f"{TARGET}?partNumber={number}&uploadId={upload}", body=body)[0] == 200
        )
    listed = store.s3.list_parts(**KEY, UploadId=upload)["Parts"]
    parts = [{name: part[name] for name in ("PartNumber", "ETag", "ChecksumSHA1")} for part in listed]
    store.s3.complete_multipart_upload(**KEY, UploadId=upload, MultipartUpload={"Parts": parts})
    assert [store.get("key", PartNumber=number) for number in (1, 2, 3)] == bodies
    assert store.head("key", PartNumber=1)["PartsCount"] == 3
    store.put("key", b"whole")
    assert store.get("key", PartNumber=1) == b"whole"
    with refused("InvalidPartNumber"):
        store.get("key", PartNumber=2)
