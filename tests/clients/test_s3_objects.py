"""Buckets, objects and listings, through boto3."""

import hashlib
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import timedelta
from typing import Any
from xml.etree import ElementTree

import pytest
from botocore.exceptions import ClientError
from fleet import Fleet, Tenant
from s3 import AWKWARD_NAMES, BUCKET, MIB, Store, refused


@pytest.fixture
def store(fleet: Fleet, tenant: Tenant) -> Store:
    return Store.with_bucket(fleet, tenant)


def test_buckets_belong_to_their_tenant(fleet: Fleet, store: Store) -> None:
    s3 = store.s3
    s3.create_bucket(Bucket="bucket-2", CreateBucketConfiguration={"LocationConstraint": "eu-west-1"})
    with refused("BucketAlreadyOwnedByYou"):
        s3.create_bucket(Bucket=BUCKET)
    assert [bucket["Name"] for bucket in s3.list_buckets()["Buckets"]] == [BUCKET, "bucket-2"]
    pages = s3.get_paginator("list_buckets").paginate(PaginationConfig={"PageSize": 1})
    assert [len(page["Buckets"]) for page in pages] == [1, 1]
    assert Store(fleet, fleet.new_tenant()).s3.list_buckets()["Buckets"] == []

    store.put("key")
    assert s3.list_objects_v2(Bucket="bucket-2")["KeyCount"] == 0
    with refused("BucketNotEmpty"):
        s3.delete_bucket(Bucket=BUCKET)
    s3.delete_object(Bucket=BUCKET, Key="key")
    s3.delete_bucket(Bucket=BUCKET)
    with refused("404"):
        s3.head_bucket(Bucket=BUCKET)
    for request in (store.keys, lambda: store.put("key", bytes(3 * MIB)), lambda: store.get("key")):
        with refused("NoSuchBucket"):
            request()


@pytest.mark.parametrize("relayed", [False, True])
def test_objects_of_every_size_come_back(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    store = Store.with_bucket(fleet, tenant, relayed)
    for size in [0, 0, 1, 4096, 65536, 65537, 131073, MIB - 1, MIB, MIB + 1, 9 * MIB + 5, 0, 7]:
        body = random.randbytes(size)
        etag = f'"{hashlib.md5(body).hexdigest()}"'
        assert store.put("key", body)["ETag"] == etag
        assert store.get("key") == body
        assert (store.head("key")["ContentLength"], store.head("key")["ETag"]) == (size, etag)
    with refused("NoSuchKey"):
        store.get("absent")


@pytest.mark.parametrize("relayed", [False, True])
def test_names_that_people_use(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    store = Store.with_bucket(fleet, tenant, relayed)
    names = [
        *AWKWARD_NAMES,
        "a",
        "a/",
        "a/b",
        "a//b",
        "/rooted",
        "./dot",
        "x/../y",
        "tab\tline\n",
        "k" * 1024,
    ]
    for name in names:
        store.put(name, name.encode())
        store.s3.copy_object(Bucket=BUCKET, Key="copy", CopySource={"Bucket": BUCKET, "Key": name})
        assert store.get(name) == store.get("copy") == name.encode()
    names = sorted([*names, "copy"], key=str.encode)
    assert store.keys() == names
    assert [entry["Key"] for entry in store.s3.list_objects(Bucket=BUCKET)["Contents"]] == names
    with refused("KeyTooLongError"):
        store.put("k" * 1025)
    deleted = store.s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": name} for name in names]})
    assert [entry["Key"] for entry in deleted["Deleted"]] == names
    assert store.keys() == []


def test_metadata_is_kept_copied_and_replaced(store: Store) -> None:
    options = {
        "Metadata": {"colour": "deep  blue", "mtime": "1700000000.5", "empty": ""},
        "ContentType": "text/plain; charset=utf-8",
        "ContentEncoding": "gzip",
        "ContentDisposition": 'attachment; filename="a b.txt"',
        "ContentLanguage": "fr",
        "CacheControl": "max-age=60",
    }
    store.put("first", b"data", **options)
    store.s3.copy_object(Bucket=BUCKET, Key="second", CopySource=f"{BUCKET}/first")
    store.s3.delete_object(Bucket=BUCKET, Key="first")
    assert {name: store.head("second")[name] for name in options} == options

    itself = {"Bucket": BUCKET, "Key": "second", "CopySource": f"{BUCKET}/second"}
    with refused("InvalidRequest"):
        store.s3.copy_object(**itself)
    store.s3.copy_object(**itself, MetadataDirective="REPLACE", Metadata={"new": "1"})
    found = store.s3.get_object(Bucket=BUCKET, Key="second", ResponseContentType="image/png")
    assert (found["Metadata"], found["ContentType"], found["Body"].read()) == (
        {"new": "1"},
        "image/png",
        b"data",
    )
    assert "ContentEncoding" not in found
    with refused("MetadataTooLarge"):
        store.put("key", Metadata={"large": "x" * 9000})


def test_a_copy_as_version_2_of_the_aws_cli_sends_it(store: Store) -> None:
    store.put("first", b"data")
    headers = {"x-amz-copy-source": f"{BUCKET}/first", "x-amz-object-annotation-directive": "EXCLUDE"}
    assert store.send_signed("PUT", f"/{BUCKET}/second", headers)[0] == 200
    assert store.get("second") == b"data"


def test_ranges(store: Store) -> None:
    body = random.randbytes(3 * MIB + 10)
    store.put("key", body)
    for first, last in [(0, 0), (5, MIB), (MIB - 1, 2 * MIB), (MIB, 2 * MIB - 1), (3 * MIB, 9 * MIB)]:
        found = store.s3.get_object(Bucket=BUCKET, Key="key", Range=f"bytes={first}-{last}")
        assert found["Body"].read() == body[first : last + 1]
        assert found["ContentRange"] == f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"
        assert found["ResponseMetadata"]["HTTPStatusCode"] == 206
    assert store.get("key", Range="bytes=-20") == body[-20:]
    assert store.get("key", Range=f"bytes={MIB}-") == body[MIB:]
    assert store.head("key", Range="bytes=1-10")["ContentLength"] == 10
    with refused("InvalidRange"):
        store.get("key", Range=f"bytes={len(body)}-")
    for etag, answer in [(store.head("key")["ETag"], (206, body[:2])), ('"other"', (200, body))]:
        assert store.send_signed("GET", f"/{BUCKET}/key", {"Range": "bytes=0-1", "If-Range": etag}) == answer


def test_conditions(store: Store) -> None:
    with refused("NoSuchKey"):
        store.put("key", IfMatch='"other"')
    etag = store.put("key", b"first", IfNoneMatch="*")["ETag"]
    modified, second = store.head("key")["LastModified"], timedelta(seconds=1)
    source = {"Bucket": BUCKET, "Key": "copy", "CopySource": f"{BUCKET}/key"}
    requests: list[Callable[[], object]] = [
        lambda: store.put("key", b"second", IfNoneMatch="*"),
        lambda: store.put("key", bytes(3 * MIB), IfMatch='"other"'),
        lambda: store.get("key", IfMatch='"other"'),
        lambda: store.get("key", IfUnmodifiedSince=modified - second),
        lambda: store.s3.delete_object(Bucket=BUCKET, Key="key", IfMatch='"other"'),
        lambda: store.s3.copy_object(**source, CopySourceIfMatch='"other"'),
        lambda: store.s3.copy_object(**source, CopySourceIfNoneMatch=etag),
    ]
    for request in requests:
        with refused("PreconditionFailed"):
            request()
    for unchanged in [{"IfNoneMatch": etag}, {"IfModifiedSince": modified}]:
        with refused("304"):
            store.get("key", **unchanged)
    assert store.get("key", IfMatch=etag, IfModifiedSince=modified - second) == b"first"
    result = store.s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": "key", "ETag": '"other"'}]})
    assert [error["Code"] for error in result["Errors"]] == ["PreconditionFailed"]
    store.s3.delete_object(Bucket=BUCKET, Key="key", IfMatch=etag)
    assert store.keys() == []


@pytest.mark.parametrize("size", [10, 2 * MIB])
def test_one_of_many_racing_conditional_writes_wins(fleet: Fleet, store: Store, size: int) -> None:
    stores = [store, Store(fleet, store.tenant, relayed=True)]
    condition: dict[str, Any] = {"IfNoneMatch": "*"}

    def race(number: int) -> bytes | None:
        body = random.randbytes(size)
        try:
            stores[number % 2].put("key", body, **condition)
        except ClientError as error:
            assert error.response["Error"]["Code"] == "PreconditionFailed"
            return None
        return body

    with ThreadPoolExecutor(12) as pool:
        for _ in range(4):
            assert [body for body in pool.map(race, range(12)) if body] == [store.get("key")]
            condition = {"IfMatch": store.head("key")["ETag"]}


def expected_listing(keys: list[str], prefix: str, delimiter: str, after: str) -> list[str]:
    def rolled_up(key: str) -> str:
        at = key.find(delimiter, len(prefix)) if delimiter else -1
        return key if at < 0 else key[: at + len(delimiter)]

    return sorted({entry for key in keys if key.startswith(prefix) and (entry := rolled_up(key)) > after})


def test_listings_agree_with_a_model(store: Store) -> None:
    rng = random.Random(1)

    def word(longest: int) -> str:
        return "".join(rng.choices("ab/ +é", k=rng.randint(0, longest)))

    keys = sorted({word(5) for _ in range(150)} - {""})
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(store.put, keys))
    for _ in range(40):
        prefix, delimiter, after = word(1), rng.choice(["", "/", "/", "a/", "é"]), rng.choice(["", word(3)])
        size = rng.choice([3, 20, 1000])
        for operation, marker in [("list_objects", "Marker"), ("list_objects_v2", "StartAfter")]:
            options = {"Prefix": prefix, "Delimiter": delimiter, marker: after}
            listed: list[str] = []
            paginator = store.s3.get_paginator(operation)
            for page in paginator.paginate(Bucket=BUCKET, PaginationConfig={"PageSize": size}, **options):
                entries = [entry["Key"] for entry in page.get("Contents", [])]
                entries += [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
                assert len(entries) == size or (len(entries) < size and not page["IsTruncated"])
                listed += sorted(entries)
            assert listed == expected_listing(keys, prefix, delimiter, after), options
    assert store.s3.list_objects_v2(Bucket=BUCKET, MaxKeys=0)["KeyCount"] == 0


def test_a_download_sees_one_version(store: Store) -> None:
    first = random.randbytes(40 * MIB)
    store.put("key", first)
    download = store.s3.get_object(Bucket=BUCKET, Key="key")["Body"]
    start = download.read(MIB)
    store.put("key", random.randbytes(40 * MIB))
    store.s3.delete_object(Bucket=BUCKET, Key="key")
    assert start + download.read() == first


def test_what_is_not_supported_says_so_and_changes_nothing(store: Store) -> None:
    store.put("key", b"first")
    unsupported: list[dict[str, Any]] = [
        {"ACL": "public-read"},
        {"Tagging": "a=b"},
        {"StorageClass": "GLACIER"},
        {"ServerSideEncryption": "aws:kms"},
        {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": "k" * 32},
        {"ObjectLockLegalHoldStatus": "ON"},
        {"WriteOffsetBytes": 5},
    ]
    for options in unsupported:
        with refused("NotImplemented"):
            store.put("key", b"second", **options)
    requests: list[Callable[[], object]] = [
        lambda: store.get("key", VersionId="3"),
        lambda: store.s3.delete_object(Bucket=BUCKET, Key="key", VersionId="3"),
        lambda: store.s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": "Enabled"}),
        lambda: store.s3.list_object_versions(Bucket=BUCKET),
        lambda: store.s3.put_object_tagging(Bucket=BUCKET, Key="key", Tagging={"TagSet": []}),
    ]
    for request in requests:
        with refused("NotImplemented"):
            request()
    assert store.send_signed("PUT", f"/{BUCKET}/key?newFeature=", body=b"")[0] == 501
    assert store.get("key") == b"first"


def test_a_key_in_a_cdata_section_deletes_no_other_key(store: Store) -> None:
    keys = ["report", "report&old"]
    for key in keys:
        store.put(key)
    deletion = b"<Delete><Object><Key>report<![CDATA[&old]]></Key></Object></Delete>"
    status, answer = store.send_signed("POST", f"/{BUCKET}?delete=", body=deletion)
    assert store.keys() == ["report"]
    assert status == 200 and b"<Key>report&amp;old</Key>" in answer


def test_more_buckets_than_a_page_must_be_listed_in_pages(store: Store) -> None:
    def create(names: list[str]) -> None:
        with closing(store.connect()) as connection:
            for name in names:
                connection.request("PUT", f"/{name}", headers=store.signed("PUT", f"/{name}"))
                response = connection.getresponse()
                assert (response.status, response.read()) == (200, b"")

    names = [BUCKET, *(f"more-{number:05}" for number in range(10_000))]
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(create, [names[first::32] for first in range(1, 33)]))
    with refused("InvalidRequest"):
        store.s3.list_buckets()
    pages = store.s3.get_paginator("list_buckets").paginate(PaginationConfig={"PageSize": 10_000})
    assert [bucket["Name"] for page in pages for bucket in page["Buckets"]] == names
    assert len(store.s3.list_buckets(Prefix="more-")["Buckets"]) == 10_000


def test_a_carriage_return_in_a_key_survives_a_listing_without_url_encoding(store: Store) -> None:
    store.put("Icon\r")
    listing = ElementTree.fromstring(store.send_signed("GET", f"/{BUCKET}")[1])
    assert [key.text for key in listing.iterfind(".//{*}Key")] == ["Icon\r"]
