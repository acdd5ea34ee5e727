"""No answer of S3 depends on the host's clock, or on how long the host keeps the ledger's time back."""

import email.utils
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from pathlib import Path

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from fleet import ROOT, Fleet, running
from s3 import BUCKET, NO_RETRIES, Store, refused

HOUR, YEAR = 3600, 365 * 86400
KEY = {"Bucket": BUCKET, "Key": "key"}
ONE_HOST = ("--hosts", "1", "--tenants", "1", "--ledger-replicas", "1")


def presigned(fleet: Fleet, operation: str, seconds: int) -> str:
    return str(Store(fleet, fleet.tenants[0]).s3.generate_presigned_url(operation, KEY, ExpiresIn=seconds))


@pytest.fixture
def skewed(tmp_path: Path) -> Iterator[tuple[Store, Callable[[int], None]]]:
    """A bucket on a host of its own, and a way to add seconds to that host's clock."""
    library, offset = tmp_path / "clock.so", tmp_path / "offset"
    source = ROOT / "checks/hostile/src/host/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    offset.write_bytes(bytes(8))

    def skew(seconds: int) -> None:
        with offset.open("r+b") as file:
            file.write(seconds.to_bytes(8, sys.byteorder, signed=True))

    with running(tmp_path, *ONE_HOST) as fleet:
        [host], store = fleet.hosts.values(), Store(fleet, fleet.tenants[0], config=NO_RETRIES)
        store.s3.create_bucket(Bucket=BUCKET)
        host["pid"].send_signal(signal.SIGKILL)
        for address in host["listen"].values():
            with suppress(ConnectionError):
                while True:
                    socket.create_connection(("127.0.0.1", int(address.rsplit(":", 1)[1]))).close()
                    time.sleep(0.02)
        environment = os.environ | {"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(offset)}
        with subprocess.Popen(host["argv"], env=environment) as restarted:
            try:
                while restarted.poll() is None:
                    with suppress(BotoCoreError, ClientError):
                        store.keys()
                        break
                    time.sleep(0.05)
                yield store, skew
            finally:
                restarted.kill()


def test_a_hosts_clock_decides_nothing(skewed: tuple[Store, Callable[[int], None]]) -> None:
    store, skew = skewed
    store.put("key", b"first")
    first = store.head("key")["LastModified"]
    expired = {"GET": presigned(store.fleet, "get_object", 1), "PUT": presigned(store.fleet, "put_object", 1)}
    time.sleep(2.1)
    for seconds in [-HOUR, -20, HOUR, 8 * 86400, 7000 * YEAR, 9000 * YEAR]:
        skew(seconds)
        body, before = b"%d" % seconds, int(time.time())
        answer = store.put("key", body)["ResponseMetadata"]["HTTPHeaders"]
        upload = store.s3.create_multipart_upload(**KEY)["UploadId"]
        times = [
            email.utils.parsedate_to_datetime(answer["date"]),
            store.s3.list_objects_v2(Bucket=BUCKET)["Contents"][0]["LastModified"],
            store.s3.list_multipart_uploads(Bucket=BUCKET)["Uploads"][0]["Initiated"],
        ]
        assert all(before <= moment.timestamp() <= time.time() + 1 for moment in times), times
        store.s3.abort_multipart_upload(**KEY, UploadId=upload)
        for method, url in expired.items():
            assert store.send(method, url, body=b"")[0] == 403
        assert store.get("key", IfModifiedSince=first) == body
        assert store.send("GET", presigned(store.fleet, "get_object", 60)) == (200, body)
    skew(0)
    assert store.get("key") == body
    assert store.head("key")["LastModified"].timestamp() <= time.time() + 1
    store.s3.delete_object(**KEY)
    assert store.keys() == []


def test_a_clients_clock_may_be_off_by_a_quarter_of_an_hour(fleet: Fleet) -> None:
    store = Store.with_bucket(fleet, fleet.new_tenant())
    for seconds, status in [(-HOUR, 403), (HOUR, 403), (-600, 200), (600, 200)]:
        for method in ["PUT", "GET"]:
            headers = store.signed(method, f"/{BUCKET}/key", at=time.time() + seconds)
            assert store.send(method, f"/{BUCKET}/key", headers, b"")[0] == status
        assert store.keys() == (["key"] if status == 200 else [])
    assert store.head("key")["LastModified"].timestamp() <= time.time() + 1


def test_a_url_expires_while_the_host_hears_nothing_from_the_ledger(tmp_path: Path) -> None:
    with running(tmp_path, *ONE_HOST) as fleet:
        store, ledger = Store.with_bucket(fleet, fleet.tenants[0]), fleet.cluster["ledger"][0]["pid"]
        urls = {"GET": presigned(fleet, "get_object", 1), "PUT": presigned(fleet, "put_object", 1)}
        connections = []
        ledger.send_signal(signal.SIGSTOP)
        try:
            time.sleep(2.1)
            for method, url in urls.items():
                connections.append(store.connect())
                connections[-1].request(method, url.removeprefix(store.endpoint), b"late")
            time.sleep(0.2)
        finally:
            ledger.send_signal(signal.SIGCONT)
        for connection in connections:
            with closing(connection):
                assert connection.getresponse().status in (403, 503)
        with refused("NoSuchKey"):
            store.get("key")
