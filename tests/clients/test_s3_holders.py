"""What the holder of a URL, a date or a running download can and cannot get."""

import base64
import email.utils
import hashlib
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from urllib.parse import parse_qsl, quote, urlsplit

import pytest
from fleet import Fleet, Tenant
from lab import Labs
from s3 import BUCKET, MIB, Store

TARGET = f"/{BUCKET}/key"


@pytest.fixture
def store(fleet: Fleet, tenant: Tenant) -> Store:
    return Store.with_bucket(fleet, tenant)


@pytest.mark.bug("B836")
def test_a_urls_signature_is_no_good_in_a_header(store: Store) -> None:
    store.put("key", b"private")
    url = store.signed_url("GET", TARGET)
    fields = dict(parse_qsl(urlsplit(url).query))
    parts = ", ".join(f"{it}={fields['X-Amz-' + it]}" for it in ["Credential", "SignedHeaders", "Signature"])
    headers = {"Authorization": f"AWS4-HMAC-SHA256 {parts}", "Date": fields["X-Amz-Date"]}
    headers["x-amz-content-sha256"] = "UNSIGNED-PAYLOAD"
    assert store.send("GET", url) == (200, b"private")
    assert store.send("GET", url.split("&X-Amz-Signature=")[0], headers)[0] == 400


@pytest.mark.bug("B870")
def test_an_md5_in_a_url_is_checked(store: Store) -> None:
    digest = quote(base64.b64encode(hashlib.md5(b"right").digest()), safe="")
    url = store.signed_url("PUT", f"{TARGET}?content-md5={digest}")
    assert [store.send("PUT", url, body=body)[0] for body in (b"right", b"wrong")] == [200, 400]


@pytest.mark.bug("B821")
def test_a_plus_in_a_copys_source_is_a_space(store: Store) -> None:
    for key in "a b", "a+b":
        store.put(key, key.encode())
    for source, body in ("a+b", b"a b"), ("a%20b", b"a b"), ("a%2Bb", b"a+b"):
        assert store.send_signed("PUT", TARGET, {"x-amz-copy-source": f"{BUCKET}/{source}"})[0] == 200
        assert store.get("key") == body


@pytest.mark.bug("B822")
@pytest.mark.parametrize("read", [("GET", TARGET), ("HEAD", TARGET), ("GET", f"/{BUCKET}?prefix=k")])
def test_the_time_of_a_read_takes_no_later_version_for_the_one_that_it_saw(
    store: Store, read: tuple[str, str]
) -> None:
    store.put("key", b"old")
    time.sleep(3 - time.time() % 1)
    assert store.send_signed(*read)[0] == 200
    read_at = email.utils.formatdate(usegmt=True)
    store.put("key", b"new")
    time.sleep(2)
    assert store.send_signed("GET", TARGET, {"If-Modified-Since": read_at}) == (200, b"new")
    assert store.send_signed("HEAD", TARGET, {"If-Unmodified-Since": read_at})[0] == 412


@pytest.mark.bug("B869")
@pytest.mark.bug("B1103")
def test_no_write_can_depend_on_a_date(store: Store) -> None:
    store.put("key", b"old")
    upload = store.s3.create_multipart_upload(Bucket=BUCKET, Key="key")["UploadId"]
    since = {"If-Unmodified-Since": email.utils.formatdate(time.time() + 60, usegmt=True)}
    answers = [
        store.send_signed("PUT", TARGET, since, b"new"),
        store.send_signed("PUT", TARGET, since | {"x-amz-copy-source": f"{BUCKET}/other"}),
        store.send_signed("POST", f"{TARGET}?uploadId={upload}", since),
        store.send_signed("DELETE", TARGET, since),
    ]
    assert [(status, b"If-Match" in body) for status, body in answers] == [(501, True)] * 4
    assert store.get("key") == b"old"


@pytest.mark.bug("B871")
def test_an_upload_whose_key_starts_with_nul_is_listed(store: Store) -> None:
    upload = store.s3.create_multipart_upload(Bucket=BUCKET, Key="\0key")["UploadId"]
    assert upload.encode() in store.send_signed("GET", f"/{BUCKET}?uploads")[1]


@pytest.mark.bug("B1100")
def test_a_listing_with_its_bucket_in_the_hosts_name_does_not_look_empty(store: Store) -> None:
    for query in "list-type=2", "delimiter=x", "encoding-type=url":
        assert store.send_signed("GET", f"/?{query}")[0] == 501


@pytest.mark.bug("B844")
@pytest.mark.parametrize("kind", ["text/html", "image/svg+xml", "video/x+xml", "video/mp4; a, text/html"])
def test_a_page_gets_an_origin_of_its_own(store: Store, kind: str) -> None:
    store.put("key", b"<script></script>", ContentType=kind)
    headers = store.s3.get_object(Bucket=BUCKET, Key="key")["ResponseMetadata"]["HTTPHeaders"]
    policy = headers.get("content-security-policy", "")
    assert policy.startswith("sandbox ") and "allow-same-origin" not in policy


@pytest.mark.bug("B842")
def test_a_download_waits_while_the_ledger_cannot_vouch_for_its_secret(labs: Labs) -> None:
    lab, size, got = labs.start(hosts=1), 96 * MIB, 0
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("key", bytes(size))
    patient = store.s3.get_object(Bucket=BUCKET, Key="key")["Body"]
    with closing(store.connect()) as connection:
        connection.request("GET", TARGET, headers=store.signed("GET", TARGET))
        body = connection.getresponse()
        connection.sock.settimeout(2)
        with lab.paused(*lab.replicas), pytest.raises(TimeoutError):
            while piece := body.read(MIB):
                got += len(piece)
    assert got < size == len(patient.read())


@pytest.mark.bug("B928")
def test_a_url_carries_headers_in_capitals(store: Store) -> None:
    digest = quote(base64.b64encode(hashlib.md5(b"right").digest()), safe="")
    query = f"Cache-Control=no-cache&Content-MD5={digest}&Content-Type=image%2Fpng"
    url = store.signed_url("PUT", f"{TARGET}?{query}")
    assert [store.send("PUT", url, body=body)[0] for body in (b"right", b"wrong")] == [200, 400]
    assert {"ContentType": "image/png", "CacheControl": "no-cache"}.items() <= store.head("key").items()


@pytest.mark.bug("B1103")
@pytest.mark.parametrize("clock", ["host", "client"])
def test_a_reads_date_is_before_any_write_that_it_missed(labs: Labs, clock: str) -> None:
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("key", b"old")
    with ThreadPoolExecutor() as pool, lab.paused(*lab.replicas):
        read = pool.submit(store.s3.get_object, Bucket=BUCKET, Key="key")
        time.sleep(0.3)
        written = pool.submit(store.put, "key", b"new")
        time.sleep(1.2)
    written.result()
    date = read.result()["ResponseMetadata"]["HTTPHeaders"]["date"]
    if clock == "client":
        date = email.utils.formatdate(usegmt=True)
    status, _ = store.send_signed("HEAD", TARGET, {"If-Unmodified-Since": date})
    assert status == 412 or read.result()["Body"].read() == b"new", "a stale date has passed"


@pytest.mark.bug("B1103")
def test_no_kind_of_read_is_held_into_a_later_second_than_a_write_that_it_missed(labs: Labs) -> None:
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("key", b"old")
    unchanged = {"If-None-Match": store.head("key")["ETag"]}
    with ThreadPoolExecutor(5) as pool, lab.paused(*lab.replicas):
        head, listing = pool.submit(store.head, "key"), pool.submit(store.s3.list_objects_v2, Bucket=BUCKET)
        check = pool.submit(store.send_signed, "GET", TARGET, unchanged)
        time.sleep(0.3)
        written = pool.submit(store.put, "key", b"newer")
        time.sleep(1.2)
        date = email.utils.formatdate(usegmt=True)
    written.result()
    sizes = [head.result()["ContentLength"], listing.result()["Contents"][0]["Size"], len(check.result()[1])]
    status, _ = store.send_signed("HEAD", TARGET, {"If-Unmodified-Since": date})
    assert status == 412 or sizes == [5, 5, 5]


@pytest.mark.bug("B1302")
def test_a_date_from_a_pause_of_the_ledger_matches_no_later_upload(labs: Labs) -> None:
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("key", b"old")
    time.sleep(1 + (0.2 - time.time()) % 1)
    upload = {"Bucket": BUCKET, "Key": "key"}
    upload["UploadId"] = store.s3.create_multipart_upload(**upload)["UploadId"]
    part = {"PartNumber": 1, "ETag": store.s3.upload_part(**upload, PartNumber=1, Body=b"new")["ETag"]}
    with ThreadPoolExecutor() as pool, lab.paused(*lab.replicas):
        time.sleep(1.2)
        read = pool.submit(store.s3.get_object, Bucket=BUCKET, Key="key")
        time.sleep(0.3)
    date = read.result()["ResponseMetadata"]["HTTPHeaders"]["date"]
    store.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    assert store.send_signed("HEAD", TARGET, {"If-Unmodified-Since": date})[0] == 412
