"""Dates and the conditions on them, under load, while the owner is paused and then killed."""

import email.utils
import http.client
import itertools
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field
from hashlib import md5
from pathlib import Path

from fleet import Fleet, running
from processes import Pid
from s3 import BUCKET, Store
from waiting import eventually

KEYS = ["a", "b", "c"]


@dataclass
class Answer:
    status: int
    date: str = ""
    body: bytes = b""


@dataclass
class Load:
    stores: list[Store]
    stop: threading.Event = field(default_factory=threading.Event)
    # For each key, when each version was sent, and the newest that has been acknowledged.
    sent: dict[str, list[float]] = field(default_factory=lambda: {key: [] for key in KEYS})
    acknowledged: dict[str, int] = field(default_factory=lambda: dict.fromkeys(KEYS, -1))

    def send(self, method: str, key: str, headers: dict[str, str], body: bytes | None = None) -> Answer:
        store, target = random.choice(self.stores), f"/{BUCKET}/{key}"
        try:
            with closing(store.connect()) as connection:
                connection.request(method, target, body, store.signed(method, target, headers))
                answer = connection.getresponse()
                return Answer(answer.status, answer.getheader("Last-Modified", ""), answer.read())
        except (OSError, http.client.HTTPException):
            return Answer(503)

    def write(self, key: str) -> None:
        for version in itertools.takewhile(lambda _: not self.stop.is_set(), itertools.count()):
            if version % 5 == 4:
                self.send("DELETE", key, {})
            self.sent[key].append(time.time())
            if self.send("PUT", key, {}, b"%d" % version).status == 200:
                self.acknowledged[key] = version

    def cache(self, key: str) -> None:
        """Keeps a copy of the object, and asks by its date whether it is still the newest."""
        kept = None
        while not self.stop.is_set():
            newest = self.acknowledged[key]
            answer = self.send("GET", key, {"If-Modified-Since": kept.date} if kept else {})
            assert answer.status in (200, 304, 404, 503)
            if kept and answer.status == 304:
                assert int(kept.body) >= newest
            elif answer.status == 200:
                date = seconds(answer.date)
                assert (seconds(kept.date) if kept else 0) <= date <= time.time()
                assert int(answer.body) != newest or date >= int(self.sent[key][newest])
                kept = answer

    def count(self, written: list[int]) -> None:
        """Adds the values that it has written to a counter, each on the condition that it had not changed."""
        while not self.stop.is_set():
            old = self.send("GET", "counter", {})
            if old.status == 200:
                new = int(old.body) + 1
                status = self.send(
                    "PUT", "counter", {"If-Match": md5(old.body).hexdigest()}, b"%d" % new
                ).status
                assert status in (200, 412, 503)
                written += [new] * (status == 200)

    def goes_on(self) -> None:
        before, deadline = dict(self.acknowledged), time.monotonic() + 60
        while any(self.acknowledged[key] < before[key] + 20 for key in KEYS):
            assert time.monotonic() < deadline
            time.sleep(0.05)


def seconds(date: str) -> float:
    return email.utils.parsedate_to_datetime(date).timestamp()


def owners_pid(fleet: Fleet) -> Pid:
    return Pid(fleet.hosts[json.loads(fleet.admin("tenant", "show", "t00000", "--json"))["host"]]["pid"])


def test_no_date_misleads_while_owners_are_paused_and_killed(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "3", "--tenants", "1", "--ledger-rtt", "30ms") as fleet:
        tenant = fleet.tenants[0]
        load = Load([Store.with_bucket(fleet, tenant), Store(fleet, tenant, relayed=True)])
        load.stores[0].put("counter", b"0")
        with ThreadPoolExecutor(16) as pool:
            others = [pool.submit(job, key) for job in (load.write, load.cache, load.cache) for key in KEYS]
            written: list[int] = []
            others += [pool.submit(load.count, written) for _ in range(4)]
            try:
                load.goes_on()
                paused = owners_pid(fleet)
                paused.send_signal(signal.SIGSTOP)
                time.sleep(2)
                paused.send_signal(signal.SIGCONT)
                load.goes_on()
                owners_pid(fleet).send_signal(signal.SIGKILL)
                load.goes_on()
                before = max(len(written), 1)
                eventually("the counter goes on", lambda: len(written) > before, 60)
            finally:
                load.stop.set()
        for job in others:
            job.result()
        assert len(set(written)) == len(written) > 1
