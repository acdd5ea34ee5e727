"""Nothing unsigned widens a signed URL, and no option of a write is dropped."""

import base64
import hashlib
import re

import pytest
from fleet import Fleet, Tenant
from s3 import BUCKET, Store, refused

KEY = {"Bucket": BUCKET, "Key": "key"}
LONG_AGO, FAR_OFF = "Mon, 01 Jan 2001 00:00:00 GMT", "Wed, 01 Jan 2098 00:00:00 GMT"


@pytest.fixture
def store(fleet: Fleet, tenant: Tenant) -> Store:
    store = Store.with_bucket(fleet, tenant)
    store.put("key", b"public....SECRET", Metadata={"colour": "blue"})
    return store


@pytest.mark.bug("B20")
@pytest.mark.parametrize(
    ("name", "value", "status", "overruling"),
    [
        ("Range", "bytes=0-5", 206, {"If-Range": '"x"'}),
        ("If-Unmodified-Since", LONG_AGO, 412, {"If-Match": "*"}),
        ("If-Modified-Since", FAR_OFF, 304, {"If-None-Match": '"x"'}),
    ],
)
def test_no_unsigned_header_overrules_a_signed_one(
    store: Store, name: str, value: str, status: int, overruling: dict[str, str]
) -> None:
    url = store.s3.generate_presigned_url("get_object", KEY | {name.replace("-", ""): value})
    assert store.send("GET", url, {name: value})[0] == status
    assert store.send("GET", url, {name: value} | overruling)[0] == 403


@pytest.mark.bug("B21")
@pytest.mark.parametrize(
    "listing", ["list_objects", "list_objects_v2", "list_multipart_uploads", "list_buckets"]
)
def test_a_listing_url_lists_nothing_once_its_prefix_is_removed(store: Store, listing: str) -> None:
    options = {"Prefix": "public"} | ({} if listing == "list_buckets" else {"Bucket": BUCKET})
    url, removed = re.subn("prefix=public&", "", store.s3.generate_presigned_url(listing, options))
    assert (removed, store.send("GET", url)[0]) == (1, 403)


@pytest.mark.bug("B22")
def test_a_buckets_tags_are_refused(store: Store) -> None:
    region = {"LocationConstraint": "eu-west-1"}
    with refused("NotImplemented"):
        tags = {"Tags": [{"Key": "a", "Value": "b"}]}
        store.s3.create_bucket(Bucket="other", CreateBucketConfiguration=region | tags)
    store.s3.create_bucket(Bucket="other", CreateBucketConfiguration=region)


@pytest.mark.bug("B22")
@pytest.mark.parametrize("key", ["copy", "key"])
def test_a_copy_sets_a_redirect_and_keeps_the_other_metadata(store: Store, key: str) -> None:
    store.s3.copy_object(Bucket=BUCKET, Key=key, CopySource=KEY, WebsiteRedirectLocation="/x")
    assert {"WebsiteRedirectLocation": "/x", "Metadata": {"colour": "blue"}}.items() <= store.head(
        key
    ).items()


@pytest.mark.bug("B22")
def test_a_copy_with_a_condition_that_is_no_date_is_refused(store: Store) -> None:
    headers = {
        "x-amz-copy-source": f"{BUCKET}/key",
        "x-amz-copy-source-if-modified-since": "2098-01-01T00:00:00Z",
    }
    assert store.send_signed("PUT", f"/{BUCKET}/copy", headers)[0] == 400
    assert store.keys() == ["key"]


@pytest.mark.bug("B929")
def test_a_batch_delete_reads_any_character_reference(fleet: Fleet, tenant: Tenant) -> None:
    store = Store.with_bucket(fleet, tenant)
    codes = [0x26, 0xE9, 0x10000, 0x1F600, 0x10FFFD]
    for key in ["kept", *(f"a{chr(code)}" for code in codes)]:
        store.put(key)
    body = f"<Delete>{''.join(f'<Object><Key>a&#{code};</Key></Object>' for code in codes)}</Delete>".encode()
    digest = base64.b64encode(hashlib.md5(body).digest()).decode()
    assert store.send_signed("POST", f"/{BUCKET}?delete=", {"Content-MD5": digest}, body)[0] == 200
    assert store.keys() == ["kept"]
