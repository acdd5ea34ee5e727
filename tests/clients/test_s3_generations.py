"""Transfers outlast the generation in which they began, and end with their secret."""

import http.client
import os
import random
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
from bucket import Bucket, answer
from disks import MIB
from fleet import Tenant
from lab import Lab, Labs, via
from operating import back_up, consent, restore
from s3 import BUCKET
from test_disks_hung_folders import begin_fault, restart_with_bad_disk
from waiting import eventually


@pytest.mark.bug("B71")
@pytest.mark.parametrize("seed", range(3))
def test_an_upload_outlasts_boots_and_reaches_the_mirrors(labs: Labs, seed: int) -> None:
    lab, rng = labs.start(), random.Random(seed)
    tenant, pieces = lab.tenants[0], [rng.randbytes(rng.randrange(2 * MIB)) for _ in range(12)]
    bucket, body = Bucket(lab, tenant, timeout=60), b"".join(pieces)
    boots = rng.sample(range(1, len(pieces)), 3)

    def with_boots() -> Iterator[bytes]:
        for number, piece in enumerate(pieces):
            if number in boots:
                lab.admin("tenant", "set-quota", tenant.name, f"{1000 + number}MiB")
            yield piece

    assert bucket.stream("PUT", "object", len(body), with_boots()) == (200, b"")
    lab.kill(owner := lab.owner(tenant))
    heir = via(tenant, next(host for host in lab.hosts if host != owner))
    assert Bucket(lab, heir, timeout=60).call("GET", "object") == (200, body)


@pytest.mark.bug("B71")
def test_a_download_outlasts_the_removal_of_its_files(labs: Labs) -> None:
    """The object is gone before the new generation begins, so the download cannot hold its files there."""
    lab = labs.start(hosts=1)
    tenant, body = lab.tenants[0], os.urandom(48 * MIB)
    bucket = Bucket(lab, tenant, timeout=60)
    bucket.insist("object", body)
    response = bucket.download("object")
    first = response.read(MIB)
    assert bucket.call("DELETE", "object").status == 204
    lab.admin("tenant", "set-quota", tenant.name, "1000MiB")
    eventually("its files are removed", lambda: lab.held(tenant.host, tenant) < 8 * MIB, 55)
    assert first + response.read() == body


@pytest.mark.bug("B71")
@pytest.mark.bug("B1303")
@pytest.mark.parametrize("pause", [0, 1])
@pytest.mark.root
def test_an_object_that_a_new_generation_deletes_stays_only_until_its_download_ends(
    labs: Labs, pause: int
) -> None:
    """In the pause, the download finds its object in the new generation."""
    lab = labs.start(hosts=1)
    tenant, body = lab.tenants[0], os.urandom(48 * MIB)
    bucket = Bucket(lab, tenant, timeout=60)
    bucket.insist("object", body)
    response = bucket.download("object")
    first = response.read(MIB)
    lab.admin("tenant", "set-quota", tenant.name, "1000MiB")
    time.sleep(pause)
    assert bucket.call("DELETE", "object").status == 204
    time.sleep(1)
    assert first + response.read() == body
    eventually("its room is given back", lambda: taken_bytes(lab, tenant) < 8 * MIB, 55)


@pytest.mark.bug("B2740")
@pytest.mark.bug("B3064")
def test_a_download_outlasts_a_deletion_that_overtakes_its_keeping(labs: Labs) -> None:
    """The thread that opens the download's files is held back until after the deletion."""
    lab = labs.start(hosts=1)
    shim, flag = lab.folder / "stall_once.so", lab.folder / "stall"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("stall_once.c")], check=True
    )
    lab.stop("host-0")
    lab.start("host-0", env={"LD_PRELOAD": str(shim), "STALL": str(flag), "STALL_MS": "500"})
    lab.settle()
    tenant, body = lab.tenants[0], os.urandom(48 * MIB)
    bucket = Bucket(lab, tenant, timeout=60)
    bucket.insist("object", body)
    response = bucket.download("object")
    first = response.read(MIB)
    # The sockets fill, and the download opens no more files.
    time.sleep(0.5)
    flag.touch()
    lab.admin("tenant", "set-quota", tenant.name, "1000MiB")
    assert bucket.call("DELETE", "object").status == 204
    time.sleep(1)
    eventually("a thread has been held back", lambda: not flag.exists())
    assert first + response.read() == body


@pytest.mark.bug("B1303")
@pytest.mark.parametrize("pause", [0, 1])
def test_an_object_that_a_new_generation_deletes_frees_its_quota_under_its_download(
    labs: Labs, pause: int
) -> None:
    lab = labs.start(hosts=1)
    tenant, body = lab.tenants[0], os.urandom(48 * MIB)
    bucket = Bucket(lab, tenant, timeout=60)
    bucket.insist("object", body)
    response = bucket.download("object")
    first = response.read(MIB)
    lab.admin("tenant", "set-quota", tenant.name, "64MiB")
    time.sleep(pause)
    assert bucket.call("DELETE", "object").status == 204
    bucket.insist("other", bytes(48 * MIB))
    assert first + response.read() == body


@pytest.mark.bug("B71")
def test_a_download_that_outlasts_a_move_ends_with_its_secret(labs: Labs) -> None:
    lab = labs.start()
    tenant, length = lab.tenants[0], 48 * MIB
    bucket = Bucket(lab, tenant)
    bucket.insist("object", bytes(length))
    response, read = bucket.download("object"), 0
    lab.move(tenant, lab.others(tenant)[0])
    lab.admin("tenant", "rotate-secret", tenant.name)
    with suppress(OSError, http.client.HTTPException):
        while piece := response.read(MIB // 2):
            read += len(piece)
            time.sleep(0.25)
    assert read < length


def taken_bytes(lab: Lab, tenant: Tenant) -> int:
    """The tenant's files on its first host, with those that are removed and still open. It needs root."""
    # In this order, so that a file which is removed meanwhile is not missed.
    named, removed = lab.held(tenant.host, tenant), {}
    for link in Path(f"/proc/{lab.nodes[tenant.host]['pid']}/fd").iterdir():
        with suppress(OSError):
            if str(link.readlink()).endswith(".seg (deleted)"):
                removed[link.stat().st_ino] = link.stat().st_size
    return named + sum(removed.values())


@pytest.mark.bug("B174")
@pytest.mark.root
def test_downloads_of_deleted_objects_keep_to_their_limit_across_fences(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, body = lab.tenants[0], os.urandom(60 * MIB)
    bucket, downloads = Bucket(lab, tenant), []
    for turn in range(5):
        bucket.insist("object", body)
        downloads.append(bucket.download("object"))
        lab.admin("tenant", "set-quota", tenant.name, f"{64 + turn}MiB")
        assert bucket.call("DELETE", "object").status == 204
    eventually("the disk is within its limit", lambda: taken_bytes(lab, tenant) <= (68 + 17 + 1) * MIB, 40)
    whole = 0
    for download in downloads:
        with suppress(OSError, http.client.HTTPException):
            whole += download.read() == body
    # The quota and a quarter has room for one, though each has let go of what its socket holds.
    assert whole <= 1


@pytest.mark.bug("B174")
@pytest.mark.parametrize("seed", range(2))
@pytest.mark.root
def test_downloads_keep_to_their_disk_through_random_boots_and_moves(labs: Labs, seed: int) -> None:
    lab, rng = labs.start(), random.Random(seed)
    tenant, live = lab.tenants[0], rng.randbytes(24 * MIB)
    lab.admin("tenant", "set-quota", tenant.name, "64MiB")
    bucket = Bucket(lab, tenant, timeout=60)
    bucket.insist("live", live)
    download, abandoned = bucket.download("live"), []

    def fence(turn: int) -> None:
        if rng.random() < 0.5:
            lab.admin("tenant", "set-quota", tenant.name, f"{64 * MIB + turn + 1}")
        else:
            lab.move(tenant, rng.choice(lab.others(tenant)))
            lab.move(tenant, tenant.host)

    for turn in range(7):
        bucket.insist("object", os.urandom(32 * MIB))
        abandoned.append(bucket.download("object"))
        if rng.random() < 0.5:
            eventually("it is deleted", lambda: bucket.call("DELETE", "object").status == 204)
        fence(turn)
    # The two objects, the quota and a quarter, and a little for the tree.
    allowed = (24 + 32 + 80 + 8) * MIB
    eventually("the disk is within its limit", lambda: taken_bytes(lab, tenant) <= allowed, 40)
    assert download.read() == live


@pytest.mark.bug("B174")
def test_a_segment_that_downloads_of_several_generations_hold_counts_once(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, body = lab.tenants[0], os.urandom(15 * MIB)
    bucket, downloads = Bucket(lab, tenant, timeout=60, receive_buffer=65536), []
    for turn in range(4):
        bucket.insist(f"object-{turn}", body)
    for turn in range(4):
        downloads.append(bucket.download(f"object-{turn}"))
        assert bucket.call("DELETE", f"object-{turn}").status == 204
        lab.admin("tenant", "set-quota", tenant.name, f"{50 * MIB + turn}")
    time.sleep(3)
    assert all(download.read() == body for download in downloads)


@pytest.mark.bug("B174")
def test_unfinished_uploads_keep_to_their_limit_across_fences(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, links = lab.tenants[0], []
    bucket = Bucket(lab, tenant, timeout=60)
    for turn in range(7):
        lab.admin("tenant", "set-quota", tenant.name, f"{32 * MIB + turn}")
        links.append(bucket.begin("PUT", "object", 30 * MIB))
        links[-1].sendall(bytes(30 * MIB - 1))
    statuses = []
    for link in links:
        link.sendall(b"x")
        statuses.append(answer(link).status)
    # The quota and 64 MiB have room for three, and what the sockets hold may be the end of a fourth.
    assert set(statuses) == {200, 503} and statuses.count(200) <= 4, statuses


@pytest.mark.bug("B174")
def test_an_upload_as_large_as_the_quota_outlasts_a_boot(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]
    link = Bucket(lab, tenant, timeout=60).begin("PUT", "object", 120 * MIB)
    link.sendall(bytes(119 * MIB))
    lab.admin("tenant", "set-quota", tenant.name, "128MiB")
    link.sendall(bytes(MIB))
    assert answer(link) == (200, b"")


@pytest.mark.bug("B174")
def test_a_download_never_goes_on_in_what_a_restore_has_put_in_its_place(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, body = lab.tenants[0], os.urandom(32 * MIB)
    bucket = Bucket(lab, tenant, timeout=60)
    backup = back_up(lab, tenant)
    bucket.insist("object", body)
    other = back_up(lab, tenant, "other")
    assert restore(lab, tenant, backup, consent(lab, tenant, backup)[0])[0] == 0
    # It gets the same id and revision as the object in the other backup.
    bucket.insist("object", later := os.urandom(len(body)))
    download = bucket.download("object")
    assert restore(lab, tenant, other, consent(lab, tenant, other)[0])[0] == 0
    assert bucket.call("GET", "object") == (200, body)
    time.sleep(1)
    try:
        read = download.read()
    except http.client.IncompleteRead as cut:
        read = cut.partial
    assert later.startswith(read)


@pytest.mark.bug("B231")
def test_a_copy_that_outlasts_a_restore_undoes_no_later_put(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, bucket = lab.tenants[0], Bucket(lab, lab.tenants[0], timeout=60)
    bucket.insist("object", b"first")
    backup = back_up(lab, tenant)
    bucket.insist("object", os.urandom(16 * MIB))
    restart_with_bad_disk(lab, "host-0")
    token, _ = consent(lab, tenant, backup)
    flag = begin_fault(lab, "host-0", "hangs-on-long-reads")
    headers = {"x-amz-copy-source": f"/{BUCKET}/object", "x-amz-checksum-algorithm": "SHA256"}
    with bucket.begin("PUT", "object", 0, headers) as copy:
        time.sleep(1)
        assert restore(lab, tenant, backup, token)[0] == 0
        # It gets the same id and revision as the object that is being copied.
        bucket.insist("object", b"later")
        flag.unlink()
        answer(copy)
    assert bucket.call("GET", "object").body[:10] == b"later"
