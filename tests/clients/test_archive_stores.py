"""An archive keeps its points though its store is slow, is put back, or is mounted late."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from archives import Archive
from lab import Labs
from mock_bucket import Delay, MockBucket
from waiting import eventually, within


def value_of(key: str) -> bytes:
    return random.Random(key).randbytes(300_000)


def write(archive: Archive, key: str) -> None:
    assert archive.lab.insist(archive.lab.tenants[0], "SET", key, value_of(key)) == "OK"


def assert_recovers(archive: Archive, keys: str) -> None:
    archive.once()
    archive.command("archive", "verify")
    back = archive.recover(archive.lab.tenants[0].name, "back")
    assert archive.lab.insist(back, "MGET", *keys) == [value_of(key) for key in keys]


@pytest.mark.bug("B828")
def test_a_manifest_that_is_made_again_misleads_no_reader(labs: Labs) -> None:
    bucket = MockBucket(labs, lab := labs.start(hosts=1))
    archive, put, get = bucket.client(), Delay("PUT .*/manifests/"), Delay("GET .*/manifests/")
    after_put = Delay("")
    write(archive, "a")
    archive.once("--shards=1")
    write(archive, "b")
    late = bucket.client(lambda request: (after_put if put.over.is_set() else put)(request)).start()
    assert put.caught.wait(60)
    write(archive, "c")
    archive.once()
    with ThreadPoolExecutor() as pool:
        recovery = pool.submit(bucket.client(get).recover, lab.tenants[0].name, "early")
        assert get.caught.wait(60)
        write(archive, "d")
        archive.once()
        put.over.set()
        assert after_put.caught.wait(60)
        get.over.set()
        assert lab.insist(recovery.result(), "EXISTS", *"abc") == 3
    after_put.over.set()
    assert_recovers(archive, "abcd")
    assert late.poll() is None


@pytest.mark.bug("B829")
@pytest.mark.parametrize("since", ["", "b"], ids=["the newest state", "an older state"])
@pytest.mark.parametrize("request_", ["PUT .*/packs/", "PUT .*/manifests/"])
def test_an_archive_is_put_back_during_a_round(labs: Labs, request_: str, since: str) -> None:
    bucket = MockBucket(labs, labs.start(hosts=1))
    archive, delay = bucket.client(), Delay(request_)
    write(archive, "a")
    archive.once("--shards=1")
    snapshot = dict(bucket.objects)
    for key in since:
        write(archive, key)
        archive.once()
    write(archive, "c")
    with ThreadPoolExecutor() as pool:
        run = pool.submit(bucket.client(delay).once)
        assert delay.caught.wait(60)
        bucket.objects = snapshot
        delay.over.set()
        run.result()
    assert_recovers(archive, f"a{since}c")


@pytest.mark.bug("B1060")
@pytest.mark.parametrize("request_", ["PUT", "PUT .*/manifests/"])
def test_a_writer_that_outlasts_a_putting_back_hides_no_later_point(labs: Labs, request_: str) -> None:
    """What is left once a shard's only tenant is forgotten needs no older pack, as after a pruning."""
    bucket = MockBucket(labs, lab := labs.start(hosts=1, tenants=0))
    archive, delay = bucket.client(), Delay(request_)
    archive.once("--shards=1")
    snapshot = dict(bucket.objects)
    lab.admin("tenant", "create", "gone")
    archive.once()
    with ThreadPoolExecutor() as pool:
        late = pool.submit(bucket.client(delay).attempt, "archive", "forget", "gone", "--yes")
        assert delay.caught.wait(60)
        bucket.objects = snapshot
        lab.admin("tenant", "create", "kept")
        archive.once()
        points = archive.listed("kept")
        delay.over.set()
        late.result()
    assert archive.listed("kept") == points
    archive.command("archive", "verify")


@pytest.mark.bug("B830")
def test_an_archiver_ends_if_another_archive_appears_in_its_place(labs: Labs) -> None:
    """Its unit then starts it again."""
    bucket = MockBucket(labs, labs.start(hosts=1))
    write(archive := bucket.client(), "a")
    archive.once("--shards=32")
    real, bucket.objects = bucket.objects, {}
    archiver = archive.start("--every=100ms")
    eventually("it has made an archive", lambda: any("/packs/" in key for key in list(bucket.objects)))
    with bucket.lock:
        bucket.objects = real
    write(archive, "b")
    assert within(30, archiver.poll) == 1
    assert_recovers(archive, "ab")
