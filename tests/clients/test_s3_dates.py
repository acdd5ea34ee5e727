"""An object's date follows its request, and a condition on a date never takes one version for another."""

import email.utils
import signal
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import pytest
from fleet import Fleet, Tenant, running
from lab import Labs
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


def listed(store: Store, key: str = "key") -> float:
    [entry] = store.s3.list_objects_v2(Bucket=BUCKET, Prefix=key)["Contents"]
    date = float(entry["LastModified"].timestamp())
    assert store.head(key)["LastModified"].timestamp() == int(date)
    return date


def get_if_unmodified(store: Store, since: Version) -> int:
    return store.send_signed("GET", TARGET, {"If-Unmodified-Since": since.date})[0]


def test_a_date_is_no_earlier_than_its_request_whatever_the_clients_clock(store: Store) -> None:
    dates, until = [], time.time() + 1.2
    while time.time() < until:
        for error in [2, 0, -30, 600]:
            sent = time.time()
            assert store.send("PUT", TARGET, store.signed("PUT", TARGET, at=sent + error), b"")[0] == 200
            answered = time.time()
            dates.append(listed(store))
            assert sent <= dates[-1] <= answered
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
    assert sent <= answer["CopyObjectResult"]["LastModified"].timestamp() == listed(store)


@pytest.mark.parametrize("replace", [overwrite, delete_and_put, copy_over])
def test_versions_of_one_second_are_told_apart(store: Store, replace: Callable[[Store, bytes], None]) -> None:
    store.put("key", b"first")
    for number in range(5):
        old, body = read(store), b"%d" % number
        replace(store, body)
        assert store.send_signed("GET", TARGET, {"If-Modified-Since": old.date}) == (200, body)
        assert get_if_unmodified(store, old) == 412
        assert old.seconds <= read(store).seconds <= time.time()
    # Any date after the newest version stands for it.
    newest = Version(body, email.utils.formatdate(time.time() + 1, usegmt=True))
    assert store.send_signed("GET", TARGET, {"If-Modified-Since": newest.date})[0] == 304
    assert get_if_unmodified(store, newest) == 200
    # A read counts for the next second too, if that is within 100 ms.
    time.sleep(0.15)
    time.sleep(1 - time.time() % 1)
    store.put("key", b"next")
    # So does its own, if it is the first of its second.
    newest = read(store)
    assert store.send_signed("GET", TARGET, {"If-Modified-Since": newest.date})[0] == 304
    assert get_if_unmodified(store, newest) == 200


def begin_put(store: Store, key: str, body: bytes) -> Callable[[], object]:
    """Sends a `PUT` up to its body, and returns the call that sends that."""
    connection, target = store.connect(), f"/{BUCKET}/{key}"
    headers = store.signed("PUT", target) | {"Content-Length": str(len(body)), "Expect": "100-continue"}
    connection.request("PUT", target, headers=headers)
    assert connection.sock.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"

    def finish() -> None:
        with closing(connection):
            connection.send(body)
            assert connection.getresponse().status == 200

    return finish


@pytest.mark.bug("B15")
@pytest.mark.parametrize("begin", [begin_put, Store.begin_upload])
def test_an_upload_is_dated_at_its_start_but_after_any_version_that_came_meanwhile(
    store: Store, begin: Callable[[Store, str, bytes], Callable[[], object]]
) -> None:
    sent = time.time()
    finishes = [begin(store, key, b"slow") for key in ("alone", "replaced", "deleted")]
    begun, meanwhile = time.time(), {}
    time.sleep(1.2)
    for key in "replaced", "deleted":
        store.put(key, b"quick")
        meanwhile[key] = listed(store, key)
    store.s3.delete_object(Bucket=BUCKET, Key="deleted")
    time.sleep(1.2)
    for finish in finishes:
        finish()
    # The date is ahead by as long as the last question took to reach the ledger.
    assert sent <= listed(store, "alone") <= begun + 0.3
    for key, date in meanwhile.items():
        assert date < listed(store, key) < date + 0.002
        header = email.utils.formatdate(date, usegmt=True)
        assert store.send_signed("GET", f"/{BUCKET}/{key}", {"If-Modified-Since": header}) == (200, b"slow")
        assert store.send_signed("HEAD", f"/{BUCKET}/{key}", {"If-Unmodified-Since": header})[0] == 412


@pytest.mark.bug("B15")
def test_a_multipart_upload_is_dated_alike_by_the_tenants_next_host(labs: Labs) -> None:
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0])
    finishes = [store.begin_upload(key) for key in ("alone", "deleted")]
    began = store.s3.list_multipart_uploads(Bucket=BUCKET)["Uploads"][0]["Initiated"].timestamp()
    sibling = {"Bucket": BUCKET, "Key": "alone"}
    store.s3.abort_multipart_upload(
        **sibling, UploadId=store.s3.create_multipart_upload(**sibling)["UploadId"]
    )
    store.put("deleted")
    meanwhile = listed(store, "deleted")
    store.s3.delete_object(Bucket=BUCKET, Key="deleted")
    lab.move(store.tenant, lab.others(store.tenant)[0])
    for finish in finishes:
        finish()
    assert listed(store, "alone") == began < meanwhile < listed(store, "deleted") < meanwhile + 0.002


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
            host["pid"].send_signal(signal.SIGSTOP)
            try:
                while not is_stopped(host["pid"]):
                    time.sleep(0.001)
                late.request("PUT", url.removeprefix(store.endpoint), b"late")
                time.sleep(2.5)
                sent = time.time()
                timely.request("PUT", TARGET, b"new", headers)
            finally:
                host["pid"].send_signal(signal.SIGCONT)
            assert (timely.getresponse().status, late.getresponse().status) == (200, 403)
        assert sent <= listed(store) <= time.time()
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
