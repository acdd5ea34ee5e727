"""S3 requests that are addressed or signed in an unusual way, or that meet a stop, a move or a pause."""

import http.client
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

import boto3
import pytest
from authority import NAME, Authority
from fleet import Fleet, Tenant
from lab import Labs, via
from s3 import BUCKET, MIB, Store
from test_s3_half_close import send
from waiting import within

TARGET = f"/{BUCKET}/key"


@pytest.mark.bug("B1160")
@pytest.mark.parametrize("method", ["GET", "PUT", "DELETE"])
def test_a_request_with_its_bucket_in_the_hosts_name_reaches_no_other_bucket(
    fleet: Fleet, tenant: Tenant, method: str
) -> None:
    """The client means the key `bucket/key` in the bucket `photos`."""
    store = Store.with_bucket(fleet, tenant)
    store.s3.create_bucket(Bucket="photos")
    store.put("key", b"unrelated")
    _, body = store.send_signed(method, TARGET, {"Host": f"photos.localhost:{store.port}"})
    is_intact = store.keys() == ["key"] and store.get("key") == b"unrelated"
    assert is_intact and body != b"unrelated", "it reached another bucket"


@pytest.mark.bug("B1160")
@pytest.mark.parametrize("relayed", [False, True])
def test_a_listing_by_a_buckets_name_is_refused_and_other_names_are_served(labs: Labs, relayed: bool) -> None:
    lab = labs.start()
    Authority(labs.folder).install(lab, f"*.{NAME}", f"west.{NAME}", "*.wild.test")
    store = Store.with_bucket(lab, lab.tenants[0], relayed)
    for bucket in "photos", "west":
        store.s3.create_bucket(Bucket=bucket)

    def listing(name: str) -> tuple[int, bytes]:
        return store.send_signed("GET", "/", {"Host": f"{name}:{store.port}"})

    for name in (
        f"photos.{NAME}",
        f"my.photos.{NAME}.",
        "photos.wild.test",
        "photos.files.wild.test",
        "photos.127.0.0.1",
    ):
        status, body = listing(name)
        assert status == 400 and b"path-style" in body, name
    for name in NAME, f"west.{NAME}", f"east.{NAME}", "files.wild.test", "a.proxy.test":
        assert listing(name)[0] == 200, name


@pytest.mark.bug("B1161")
@pytest.mark.parametrize("region", ["keelbox", "us-east-1"])
@pytest.mark.parametrize(
    ("method", "limit"),
    [("GET", {"Range": "bytes=0-1"}), ("PUT", {"IfNoneMatch": "*"}), ("PUT", {"ContentLength": 1})],
    ids=["range", "condition", "length"],
)
def test_a_url_that_boto3_presigns_by_default_keeps_its_limit(
    fleet: Fleet, tenant: Tenant, method: str, limit: dict[str, object], region: str
) -> None:
    store = Store.with_bucket(fleet, tenant)
    store.put("key", b"original")
    login: dict[str, Any] = {"aws_access_key_id": tenant.name, "aws_secret_access_key": tenant.secret}
    url = boto3.client("s3", region, endpoint_url=store.endpoint, **login).generate_presigned_url(
        f"{method.lower()}_object", {"Bucket": BUCKET, "Key": "key", **limit}
    )
    status, body = store.send(method, url, body=b"replaced" if method == "PUT" else None)
    assert body != b"original" and store.get("key") == b"original", "the URL grants more than was asked for"
    assert status == 403 if region == "keelbox" else (status, b"signature_version" in body) == (400, True)


@pytest.mark.bug("B661")
@pytest.mark.parametrize("is_copy", [False, True])
def test_a_write_that_waits_is_given_up_though_a_request_follows_it(labs: Labs, is_copy: bool) -> None:
    lab = labs.start(hosts=1)
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("source")

    def copy_with_a_body() -> http.client.HTTPSConnection:
        connection, source = store.connect(), {"x-amz-copy-source": f"{BUCKET}/source"}
        connection.request(
            "PUT", TARGET, iter([b""]), store.signed("PUT", TARGET, source, at=time.time() + 60)
        )
        return connection

    with lab.paused(*lab.replicas):
        connection = copy_with_a_body() if is_copy else send(store, "PUT", b"old", at=time.time() + 60)
        labs.enter_context(closing(connection))
        with suppress(OSError):
            time.sleep(0.1)
            connection.sock.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n" * 1000)
            socket.socket.shutdown(connection.sock, socket.SHUT_WR)
        time.sleep(1.5)
    assert not within(2, lambda: "key" in store.keys()), "an abandoned write was stored"


@pytest.mark.bug("B661")
@pytest.mark.parametrize("relayed", [False, True])
def test_a_deep_pipeline_of_writes_is_stored_as_it_is_answered(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    """It follows a slow download, and is too long for most of its writes to see its end."""
    store, keys, requests = Store.with_bucket(fleet, tenant, relayed), [f"{n:03}" for n in range(200)], ""
    store.put("key", bytes(24 * MIB))
    headers = store.signed("GET", TARGET, {"Host": "localhost"})
    requests += (
        f"GET {TARGET} HTTP/1.1\r\n"
        + "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        + "\r\n"
    )
    for key in keys:
        last = {"Connection": "close"} if key == keys[-1] else {}
        headers = store.signed("PUT", f"/{BUCKET}/{key}", {"Host": "localhost", "Content-Length": "1"}) | last
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        requests += f"PUT /{BUCKET}/{key} HTTP/1.1\r\n{lines}\r\nx"
    with closing(store.connect()) as connection:
        connection.send(requests.encode())
        answers = bytearray()
        while piece := connection.sock.recv(1 << 14):
            answers += piece
            time.sleep(0.001)
    assert answers.count(b"HTTP/1.1 200") == 1 + len(keys) and store.keys() == [*keys, "key"]


@pytest.mark.bug("B1162")
def test_a_stopping_host_relays_each_read_that_it_answers(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    relay = next(host for host in lab.hosts if host != tenant.host)
    Store.with_bucket(lab, tenant).put("key")
    store, statuses = Store(lab, via(tenant, relay)), set()

    def keep_reading() -> None:
        with suppress(OSError, http.client.HTTPException):
            while lab.is_running(relay):
                statuses.add(store.send_signed("GET", TARGET)[0])

    with ThreadPoolExecutor(4) as pool:
        readers = [pool.submit(keep_reading) for _ in range(4)]
        within(5, lambda: statuses)
        lab.signal(signal.SIGTERM, relay)
    for reader in readers:
        reader.result()
    assert 503 not in statuses, "a stopping host failed a read"


@pytest.mark.parametrize(
    "event",
    [
        pytest.param("move", marks=pytest.mark.bug("B71", open="the upload failed")),
        pytest.param("pause", marks=pytest.mark.bug("B230", open="the upload failed")),
    ],
)
def test_a_relayed_upload_outlasts_a_move_or_its_relays_pause(labs: Labs, event: str) -> None:
    lab = labs.start()
    [tenant], status = lab.tenants, None
    relay, third = (host for host in lab.hosts if host != tenant.host)
    store = Store.with_bucket(lab, via(tenant, relay))
    with suppress(OSError, http.client.HTTPException), closing(store.connect()) as upload:
        upload.request("PUT", TARGET, headers=store.signed("PUT", TARGET, {"Content-Length": "2000000"}))
        upload.send(bytes(1_000_000))
        time.sleep(1)
        if event == "move":
            lab.operate("tenant", "move", tenant.name, "--to", third)
        else:
            with lab.paused(relay):
                time.sleep(3)
        upload.send(bytes(1_000_000))
        status = upload.getresponse().status
    assert status == 200, "the upload failed"
