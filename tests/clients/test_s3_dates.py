"""An object's date follows its request, and a condition on a date never takes one version for another."""

import email.utils
import os
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import pytest
from fleet import Fleet, Tenant, running
from s3 import BUCKET, Store

TARGET = f"/{BUCKET}/key"


@dataclass
class Version:
    body: bytes
    date: str

    @property
    def seconds(self) -> float:
        return email.utils.parsedate_to_datetime(self.date).timestamp()


@pytest.fixture
def store(fleet: Fleet, tenant: Tenant) -> Store:
    return Store.with_bucket(fleet, tenant)


def read(store: Store) -> Version:
    answer = store.s3.get_object(Bucket=BUCKET, Key="key")
    return Version(answer["Body"].read(), answer["ResponseMetadata"]["HTTPHeaders"]["last-modified"])


def put_if_unmodified(store: Store, since: Version, body: bytes) -> int:
    return store.send_signed("PUT", TARGET, {"If-Unmodified-Since": since.date}, body)[0]


def test_a_date_is_no_earlier_than_its_request_whatever_the_clients_clock(store: Store) -> None:
    dates, until = [], time.time() + 1.2
    while time.time() < until:
        for error in [2, 0, -30, 600]:
            sent = time.time()
            assert store.send("PUT", TARGET, store.signed("PUT", TARGET, at=sent + error), b"")[0] == 200
            dates.append(read(store).seconds)
            assert sent <= dates[-1] <= time.time() + 1
    assert dates == sorted(dates)


def test_sync_would_not_upload_a_new_file_twice(store: Store, tmp_path: Path) -> None:
    """`aws s3 sync` uploads a file whose exact time is later than the listed date."""
    (tmp_path / "file").touch()
    store.put("key")
    listed = store.s3.list_objects_v2(Bucket=BUCKET)["Contents"][0]["LastModified"]
    assert listed.timestamp() >= (tmp_path / "file").stat().st_mtime


def overwrite(store: Store, body: bytes) -> None:
    store.put("key", body)


def delete_and_put(store: Store, body: bytes) -> None:
    store.s3.delete_object(Bucket=BUCKET, Key="key")
    store.put("key", body)


def copy_over(store: Store, body: bytes) -> None:
    store.put("source", body)
    sent = time.time()
    answer = store.s3.copy_object(Bucket=BUCKET, Key="key", CopySource=f"{BUCKET}/source")
    assert sent <= answer["CopyObjectResult"]["LastModified"].timestamp() <= read(store).seconds


@pytest.mark.parametrize("replace", [overwrite, delete_and_put, copy_over])
def test_versions_of_one_second_are_told_apart(store: Store, replace: Callable[[Store, bytes], None]) -> None:
    store.put("key", b"first")
    for number in range(5):
        old, body = read(store), b"%d" % number
        replace(store, body)
        assert store.send_signed("GET", TARGET, {"If-Modified-Since": old.date}) == (200, body)
        assert put_if_unmodified(store, old, b"stale") == 412
        assert old.seconds <= read(store).seconds <= time.time() + 1
    # Once its second is over, the newest version has a date of its own.
    time.sleep(1.3)
    store.head("key")
    newest = read(store)
    assert store.send_signed("GET", TARGET, {"If-Modified-Since": newest.date})[0] == 304
    assert put_if_unmodified(store, newest, b"next") == 200


def test_writers_that_race_by_dates_lose_no_update_among_other_writes(fleet: Fleet, store: Store) -> None:
    store.put("key", b"0")
    until = time.time() + 3

    def count(number: int) -> int:
        own, wins = Store(fleet, store.tenant, relayed=number % 2 == 1), 0
        while time.time() < until or read(own).body == b"0":
            old = read(own)
            status = put_if_unmodified(own, old, b"%d" % (int(old.body) + 1))
            assert status in (200, 412)
            wins += status == 200
            own.put(f"other/{number}")
        return wins

    with ThreadPoolExecutor(8) as pool:
        assert sum(pool.map(count, range(8))) == int(read(store).body)


def is_stopped(pid: int) -> bool:
    """A process's threads run on for a while after the signal has been sent."""
    try:
        return all("\nState:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):
        return False


def test_a_paused_host_dates_a_write_after_the_pause_and_applies_none_that_expired(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "1", "--tenants", "1", "--ledger-replicas", "1") as fleet:
        [host], store = fleet.hosts.values(), Store.with_bucket(fleet, fleet.tenants[0])
        store.put("key", b"old")
        old, headers = read(store), store.signed("PUT", TARGET)
        url = store.s3.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "late"}, ExpiresIn=2)
        with closing(store.connect()) as timely, closing(store.connect()) as late:
            timely.connect()
            late.connect()
            os.kill(host["pid"], signal.SIGSTOP)
            try:
                while not is_stopped(host["pid"]):
                    time.sleep(0.001)
                late.request("PUT", url.removeprefix(store.endpoint), b"late")
                time.sleep(2.5)
                sent = time.time()
                timely.request("PUT", TARGET, b"new", headers)
            finally:
                os.kill(host["pid"], signal.SIGCONT)
            assert (timely.getresponse().status, late.getresponse().status) == (200, 403)
        assert sent <= read(store).seconds <= time.time() + 1
        assert store.send_signed("GET", TARGET, {"If-Modified-Since": old.date}) == (200, b"new")
        assert store.keys() == ["key"]


def test_a_small_write_whose_body_is_held_back_past_its_signature_is_refused(store: Store) -> None:
    url = store.s3.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "key"}, ExpiresIn=2)
    with closing(store.connect()) as connection:
        connection.request("PUT", url.removeprefix(store.endpoint), b"la", {"Content-Length": "4"})
        time.sleep(2.5)
        store.keys()
        connection.send(b"te")
        assert connection.getresponse().status == 403
    assert store.keys() == []
