"""Transfers outlast the generation in which they began, and end with their secret."""

import http.client
import os
import random
import time
from collections.abc import Iterator
from contextlib import suppress

import pytest
from bucket import Bucket
from disks import MIB
from lab import Labs, via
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
    lab = labs.start(hosts=1)
    tenant, body = lab.tenants[0], os.urandom(48 * MIB)
    bucket = Bucket(lab, tenant, timeout=60)
    bucket.insist("object", body)
    response = bucket.download("object")
    first = response.read(MIB)
    lab.admin("tenant", "set-quota", tenant.name, "1000MiB")
    assert bucket.call("DELETE", "object").status == 204
    eventually("its files are removed", lambda: lab.held(tenant.host, tenant) < 8 * MIB, 55)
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
