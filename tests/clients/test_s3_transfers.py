"""Uploads and downloads that take their time, and requests near a limit."""

import http.client
import os
import signal
import ssl
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pytest
from bucket import KIB, Bucket, answer, paced, read_slowly
from fleet import Fleet, Tenant
from lab import Lab, Labs, via
from raw import Resp
from s3 import BUCKET, MIB, NO_RETRIES, Store
from waiting import Probe


@pytest.mark.bug("B71")
@pytest.mark.parametrize("how", ["move", "stop"])
def test_a_download_outlasts_a_planned_change_of_owner(labs: Labs, how: str) -> None:
    lab = labs.start()
    tenant, body = lab.tenants[0], os.urandom(48 * MIB)
    bucket = Bucket(lab, tenant)
    bucket.insist("object", body)
    response = bucket.download("object")
    length = len(response.read(MIB))
    if how == "move":
        lab.move(tenant, lab.others(tenant)[0])
    else:
        lab.signal(signal.SIGTERM, tenant.host)
        time.sleep(1)
    assert length + read_slowly(response, MIB, 0) == len(body)


@pytest.mark.bug("B71")
def test_a_stop_cuts_a_long_download_visibly_and_another_host_serves_it(labs: Labs) -> None:
    lab = labs.start()
    tenant, length = lab.tenants[0], 48 * MIB
    bucket = Bucket(lab, tenant)
    bucket.insist("object", bytes(length))
    response = bucket.download("object")
    lab.signal(signal.SIGTERM, tenant.host)
    began = time.monotonic()
    received = read_slowly(response, MIB // 2, 25)
    assert time.monotonic() - began > 18 and received < length == int(response.headers["Content-Length"])
    lab.wait_for_end(tenant.host)
    assert len(Bucket(lab, via(tenant, lab.owner(tenant))).download("object").read()) == length


class SlowUploads:
    """Uploads of 4 MiB that each arrive at 16 KiB a second."""

    def __init__(self, lab: Lab) -> None:
        self.links: list[ssl.SSLSocket] = []
        self.trickle = Probe(self._send, pause=0.25)
        lab.ending.callback(self.end)

    def begin(self, bucket: Bucket, count: int) -> None:
        for _ in range(count):
            self.links.append(bucket.begin("PUT", f"upload{len(self.links)}", 4 * MIB))

    def _send(self) -> None:
        for link in list(self.links):
            with suppress(OSError):
                link.sendall(bytes(4 * KIB))

    def end(self) -> None:
        self.trickle.stop()
        for link in self.links:
            link.close()


@pytest.mark.bug("B92")
@pytest.mark.parametrize("uploads", [(0, 0, 100), (100, 30, 4)], ids=["its own", "its neighbours'"])
def test_slow_uploads_stop_no_small_request(labs: Labs, uploads: tuple[int, ...]) -> None:
    lab = labs.start(hosts=1, tenants=3)
    buckets, slow = [Bucket(lab, tenant) for tenant in lab.tenants], SlowUploads(lab)
    buckets[-1].insist("small", b"0123456789")
    for bucket, count in zip(buckets, uploads, strict=True):
        slow.begin(bucket, count)
        time.sleep(2)
    for _ in range(4):
        assert buckets[-1].call("GET", "small") == (200, b"0123456789")
        assert buckets[-1].put("small", b"0123456789") == (200, b"")
        time.sleep(1)


@pytest.mark.bug("B92")
def test_a_burst_of_uploads_cuts_no_download(labs: Labs) -> None:
    lab = labs.start()
    bucket, slow = Bucket(lab, lab.tenants[0], timeout=90), SlowUploads(lab)
    bucket.insist("object", os.urandom(64 * MIB))
    with ThreadPoolExecutor() as pool:
        downloads = [pool.submit(read_slowly, bucket.download("object"), 4 * MIB, 60) for _ in range(4)]
        time.sleep(1)
        for _ in range(34):
            slow.begin(bucket, 6)
            time.sleep(0.2)
        time.sleep(3)
        slow.end()
        assert [download.result() for download in downloads] == [64 * MIB] * 4


@pytest.mark.bug("B97")
def test_a_steady_slow_download_is_not_cut(labs: Labs) -> None:
    lab = labs.start()
    buckets = [Bucket(lab, via(lab.tenants[0], host)) for host in ["host-0", "host-1"]]
    buckets[0].insist("object", os.urandom(24 * MIB))
    with ThreadPoolExecutor() as pool:
        lengths = pool.map(lambda bucket: read_slowly(bucket.download("object"), 12 * KIB, 80), buckets)
        assert list(lengths) == [24 * MIB] * 2


@pytest.mark.bug("B97")
def test_cleaning_does_not_cut_the_download_of_a_live_object(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.admin("tenant", "set-quota", tenant.name, "64MiB")
    bucket, other = Bucket(lab, tenant), os.urandom(MIB)
    churn = Probe(lambda: str(bucket.put("other", other)), pause=0)
    stored = bucket.put_slowly("object", 30 * MIB, 4 * MIB)
    churn.stop()
    assert stored == (200, b"")
    assert read_slowly(bucket.download("object"), 600 * KIB, 60) == 30 * MIB


@pytest.mark.bug("B97")
@pytest.mark.parametrize(("quota", "status"), [("4MiB", 403), ("1GiB", 412)])
@pytest.mark.parametrize("relayed", [False, pytest.param(True, marks=pytest.mark.bug("B930"))])
def test_a_slow_upload_hears_its_refusal(labs: Labs, quota: str, status: int, relayed: bool) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.admin("tenant", "set-quota", tenant.name, quota)
    bucket = Bucket(lab, via(tenant, lab.others(tenant)[0]) if relayed else tenant)
    bucket.insist("key", b"first")
    headers = {"If-None-Match": "*"} if status == 412 else {}
    rate = 4 * MIB if relayed else MIB
    assert bucket.stream("PUT", "key", 16 * rate, paced(16 * rate, rate), headers).status == status


@pytest.mark.bug("B98")
def test_an_object_with_much_metadata_is_read_through_a_relay(
    fleet: Fleet, tenant: Tenant, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(http.client, "_MAXHEADERS", 2000)
    store = Store.with_bucket(fleet, tenant, relayed=True)
    metadata = {f"x-amz-meta-{number:x}": "v" for number in range(249)}
    assert store.send_signed("PUT", f"/{BUCKET}/key", metadata, b"x")[0] == 200
    assert store.send_signed("GET", f"/{BUCKET}/key") == (200, b"x")


@pytest.mark.bug("B99")
def test_a_transaction_of_many_small_appends_to_one_key(fleet: Fleet, tenant: Tenant) -> None:
    replies = Resp.logged_in(fleet, tenant).many(
        [("MULTI",), *[("APPEND", "log", "x" * 50)] * 3000, ("EXEC",)]
    )
    assert replies[-1] == list(range(50, 150_001, 50))


@pytest.mark.bug("B101")
def test_a_small_upload_gets_time_for_its_body(labs: Labs) -> None:
    lab = labs.start()
    bucket = Bucket(lab, lab.tenants[0])
    signer = Store(lab, lab.tenants[0]).s3
    url = urllib.parse.urlsplit(
        signer.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "key"}, 12)
    )
    with bucket.dial() as link:
        link.sendall(f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n".encode())
        link.sendall(b"Content-Length: %d\r\n\r\n" % (128 * KIB))
        for piece in paced(128 * KIB, 8700):
            link.sendall(piece)
        assert answer(link) == (200, b"")


@pytest.mark.bug("B171")
def test_requests_through_a_relay_that_knew_the_old_owner_reach_the_new_one(labs: Labs) -> None:
    lab = labs.start(hosts=3)
    tenant, hosts = lab.tenants[0], [*lab.hosts]
    Store.with_bucket(lab, tenant).put("key", b"first")
    stores = [Store(lab, via(tenant, host), config=NO_RETRIES) for host in hosts]
    for size in [None, 0, 10, 3 * MIB]:
        body = os.urandom(size or 0)
        for store in stores:
            store.head("key")
        lab.move(tenant, hosts[(hosts.index(lab.owner(tenant)) + 1) % len(hosts)])
        for store in stores:
            if size is not None:
                store.put("key", body)
            assert store.get("key") == (b"first" if size is None else body)


@pytest.mark.bug("B171")
def test_small_reads_get_no_error_while_their_tenant_moves(labs: Labs) -> None:
    lab = labs.start(hosts=4, rtt="30ms")
    tenant, hosts, is_over = lab.tenants[0], [*lab.hosts], Event()
    Store.with_bucket(lab, tenant).put("key", b"value")

    def read(store: Store) -> None:
        while not is_over.is_set():
            assert store.get("key") == b"value"

    with ThreadPoolExecutor(len(hosts)) as pool:
        readers = [pool.submit(read, Store(lab, via(tenant, host), config=NO_RETRIES)) for host in hosts]
        try:
            for host in hosts * 3:
                lab.move(tenant, host)
        finally:
            is_over.set()
    for reader in readers:
        reader.result()
