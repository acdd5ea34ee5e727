"""An upload's bytes count from the first until they are removed, against a limit of the quota plus 64 MiB."""

import os
import random
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from lab import Labs
from s3 import BUCKET, MIB, NO_RETRIES, Store
from waiting import Probe, eventually

pytestmark = pytest.mark.bug("B60")
LIMIT = (32 + 64) * MIB
BLOCK = os.urandom(MIB)
SMALL = BLOCK[:100_000]
# What the commits and the tree of these few objects take, which is no upload's.
BOOKKEEPING = MIB // 2


class Uploader:
    def __init__(self, labs: Labs) -> None:
        self.lab = lab = labs.start()
        self.tenant = lab.tenants[0]
        lab.admin("tenant", "set-quota", self.tenant.name, "32MiB")
        Store.with_bucket(lab, self.tenant)
        self.store = Store(lab, self.tenant, config=NO_RETRIES)
        self.small_puts, self.peak = 0, 0
        labs.callback(Probe(self.measure, 0.01).stop)

    def measure(self) -> None:
        # Files come and go while they are counted, so a count can be too high by itself.
        held = min(self.lab.held(self.tenant.host, self.tenant) for _ in range(2))
        self.peak = max(self.peak, held - self.small_puts * len(SMALL))

    def begin(self, length: int) -> ssl.SSLSocket:
        target = f"/{BUCKET}/large"
        headers = self.store.signed("PUT", target) | {
            "Host": f"127.0.0.1:{self.store.port}",
            "Content-Length": str(length),
        }
        head = f"PUT {target} HTTP/1.1\r\n" + "".join(f"{name}: {it}\r\n" for name, it in headers.items())
        link = self.lab.dial(self.lab.address(self.tenant.host, "files"))
        link.sendall(head.encode() + b"\r\n")
        return self.lab.ending.enter_context(link)

    def put_small(self, key: str) -> None:
        self.small_puts += 1
        status, _ = self.store.send_signed("PUT", f"/{BUCKET}/{key}", body=SMALL)
        assert status in (200, 503)
        self.small_puts -= status == 503

    def await_all_hosts_within(self, allowed: int) -> None:
        def is_within() -> bool:
            return all(self.lab.held(host, self.tenant) <= allowed for host in self.lab.hosts)

        eventually(f"every copy is within {allowed} bytes", is_within)


def is_refused(link: ssl.SSLSocket) -> bool:
    link.settimeout(0.1)
    with suppress(TimeoutError):
        assert link.recv(12) == b"HTTP/1.1 503"
        return True
    return False


def test_open_uploads_keep_to_their_limit_while_small_ones_finish_beside_them(labs: Labs) -> None:
    uploader, links = Uploader(labs), []
    for _ in range(7):
        links.append(uploader.begin(30 * MIB))
        for block in range(29):
            links[-1].sendall(BLOCK)
            if block % 2 == 0:
                uploader.put_small("small")
    assert uploader.peak <= LIMIT + BOOKKEEPING
    assert 4 <= sum(map(is_refused, links)) < 7
    # The replaced objects go too, so nothing is allowed for them here.
    uploader.await_all_hosts_within(LIMIT + len(SMALL) + BOOKKEEPING)
    for link in links:
        link.close()
    uploader.await_all_hosts_within(len(SMALL) + BOOKKEEPING)


def test_broken_uploads_keep_to_the_limit_and_give_their_space_back(labs: Labs) -> None:
    uploader = Uploader(labs)

    def break_off(_: int) -> None:
        with suppress(OSError), uploader.begin(8 * MIB) as link:
            link.sendall(7 * BLOCK)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(break_off, range(100)))
    assert 0 < uploader.peak <= LIMIT + BOOKKEEPING
    uploader.await_all_hosts_within(BOOKKEEPING)
    uploader.store.put("large", 31 * BLOCK)


def test_random_uploads_that_stall_break_and_finish_keep_to_the_limit(labs: Labs) -> None:
    uploader, rng = Uploader(labs), random.Random(int(os.environ.get("KEELBOX_SEED", 60)))
    links: list[ssl.SSLSocket] = []
    for step in range(150):
        kind = rng.random()
        if kind < 0.45:
            links.append(uploader.begin(20 * MIB))
            links[-1].sendall(rng.choice([1, 2, 5, 19]) * BLOCK)
        elif kind < 0.6 and links:
            links.pop(rng.randrange(len(links))).close()
        elif kind < 0.7:
            wrong = {"Content-MD5": "A" * 22 + "=="}
            assert uploader.store.send_signed("PUT", f"/{BUCKET}/bad", wrong, BLOCK)[0] in (400, 503)
        else:
            uploader.put_small(f"small-{step}")
    assert LIMIT // 2 < uploader.peak <= LIMIT + BOOKKEEPING
    for link in links:
        link.close()
    eventually(
        "a whole upload fits",
        lambda: uploader.store.send_signed("PUT", f"/{BUCKET}/large", body=25 * BLOCK)[0] == 200,
    )
    assert all(uploader.store.get(key) == SMALL for key in uploader.store.keys() if key != "large")


def test_slow_uploads_are_not_charged_the_room_that_the_quota_has_left(labs: Labs) -> None:
    uploader = Uploader(labs)
    uploader.lab.admin("tenant", "set-quota", uploader.tenant.name, "300MiB")
    for _ in range(24):
        uploader.store.put("replaced", 6 * BLOCK)
        uploader.begin(2 * MIB).sendall(BLOCK + b"x")
        time.sleep(0.1)
    assert uploader.store.send_signed("PUT", f"/{BUCKET}/whole", body=275 * BLOCK)[0] == 200
