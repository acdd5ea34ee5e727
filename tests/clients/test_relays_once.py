"""A killed or hung owner costs a relayed client a pause and no error, so job queues lose nothing."""

import os
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from connecting import connected
from lab import Lab, Labs, via
from programs import PATIENCE, Runner, python, read_line
from test_applications_outages import start
from test_run_early import CLIENT, RECORDS
from waiting import eventually, within

JOBS = 60
NOTE = """
import os
def note(number):
    with open("done", "a") as done:
        print(number, file=done)
"""
CELERY = """
import celery
url = os.environ["REDIS_URL"]
app = celery.Celery(broker=url + "?ssl_cert_reqs=required" * url.startswith("rediss"))
job = app.task(name="job")(note)
enqueue = job.delay
"""
RQ = """
import redis, rq
queue = rq.Queue(connection=redis.Redis.from_url(os.environ["REDIS_URL"]))
enqueue = lambda number: queue.enqueue("jobs.note", number)
"""
DRAMATIQ = """
import dramatiq, dramatiq.brokers.redis
dramatiq.set_broker(dramatiq.brokers.redis.RedisBroker(url=os.environ["REDIS_URL"]))
enqueue = dramatiq.actor(note).send
"""
BULLMQ = """
const { Queue, Worker } = require("bullmq"), connection = { url: process.env.REDIS_URL };
if (process.argv[2]) {
  const queue = new Queue("q", { connection });
  const jobs = [...Array(+process.argv[2]).keys()].map((data) => ({ name: "job", data: { data } }));
  queue.addBulk(jobs).then(() => process.exit());
} else {
  const work = async (job) => require("fs").appendFileSync("done", `${job.data.data}\\n`);
  new Worker("q", work, { connection });
}
"""
QUEUES = {
    "celery": (CELERY, "-m celery --app jobs worker --concurrency 2"),
    "rq": (RQ, "-m rq.cli worker"),
    "dramatiq": (DRAMATIQ, "-m dramatiq jobs --processes 1 --threads 2"),
}


def lose_owner(lab: Lab, fault: str) -> None:
    (lab.kill if fault == "killed" else lab.pause)(lab.tenants[0].host)


@pytest.mark.bug("B913")
@pytest.mark.parametrize("fault", ["killed", "hung"])
def test_each_relayed_write_runs_once_and_gets_its_own_reply(labs: Labs, fault: str) -> None:
    lab = labs.start(rtt="30ms")
    [tenant], is_over = lab.tenants, threading.Event()
    lab.settle()

    def count(number: int) -> tuple[int, float]:
        """Half of them are at the host that takes over."""
        client, depth = lab.connect(via(tenant, lab.others(tenant)[number % 2])), 1 + number // 2 * 20
        total, longest = 0, 0.0
        while not is_over.is_set():
            began = time.monotonic()
            replies = client.many([("INCR", f"n{number}"), ("GET", f"n{number}")] * depth)
            assert [int(it) for it in replies] == [total + 1 + at // 2 for at in range(2 * depth)]
            total, longest = total + depth, max(longest, time.monotonic() - began)
        return total, longest

    with ThreadPoolExecutor(6) as threads:
        counters = [threads.submit(count, number) for number in range(6)]
        try:
            heir, keys = via(tenant, lab.others(tenant)[0]), [f"n{number}" for number in range(6)]
            eventually("they all count", lambda: lab.ask(heir, "EXISTS", *keys) == len(keys))
            lose_owner(lab, fault)
            lab.insist(heir, "SET", "is", "back")
        finally:
            is_over.set()
        totals, waits = zip(*(counter.result() for counter in counters), strict=True)
    print(f"the longest wait was {max(waits):.3f} s")
    assert [int(lab.insist(heir, "GET", key)) for key in keys] == list(totals)


def test_a_programs_writes_run_once_when_the_host_that_relays_its_run_is_killed(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    [tenant], relay = lab.tenants, next(iter(lab.hosts))
    if tenant.host == relay:
        lab.move(tenant, lab.others(tenant)[0])
    lab.settle()
    script = f"""{CLIENT}import select, threading
def count(key):
    total = r.incr(key)
    while not select.select([sys.stdin], [], [], 0)[0]:
        assert r.incr(key) == total + 1
        total += 1
        if (key, total) == ("a", 20):
            print(flush=True)
for key in "abcd":
    threading.Thread(target=count, args=key).start()
"""
    with Runner(lab, tenant).start(python(script), *RECORDS, "--indirect") as run:
        read_line(run.stdout)
        lab.kill(relay)
        before = int(lab.insist(tenant, "GET", "a"))
        within(20, lambda: int(lab.insist(tenant, "GET", "a")) > before + 20)
        _, errors = run.communicate(b"stop\n", PATIENCE)
        assert (run.returncode, errors.decode()) == (0, "")
        assert int(lab.insist(tenant, "GET", "a")) > before + 20


@pytest.mark.bug("B913")
@pytest.mark.parametrize(
    ("library", "fault", "way"),
    [
        ("celery", "killed", "relay"),
        ("celery", "hung", "connect"),
        ("rq", "hung", "relay"),
        ("rq", "killed", "connect"),
        ("dramatiq", "killed", "relay"),
        pytest.param("bullmq", "hung", "relay", marks=pytest.mark.needs("node")),
    ],
)
def test_a_busy_worker_with_its_defaults_lives_on_and_loses_no_job(
    labs: Labs, tmp_path: Path, library: str, fault: str, way: str
) -> None:
    lab, done = labs.start(rtt="10ms"), tmp_path / "done"
    if library == "bullmq":
        (tmp_path / "jobs.js").write_text(BULLMQ)
        queuing, working = ["node", "jobs.js", str(JOBS)], ["node", "jobs.js"]
    else:
        (tmp_path / "jobs.py").write_text(NOTE + QUEUES[library][0])
        queuing = [sys.executable, "-c", f"import jobs\nfor number in range({JOBS}): jobs.enqueue(number)"]
        working = [sys.executable, *QUEUES[library][1].split()]
    assert start(lab, tmp_path, *queuing).wait(120) == 0
    lab.settle()
    heir = via(lab.tenants[0], lab.others(lab.tenants[0])[0])
    done.touch()
    url = lab.ending.enter_context(connected(lab, lab.tenants[0])).url if way == "connect" else ""
    worker = start(lab, tmp_path, *working, relayed=True, url=url)
    try:
        while len(done.read_text().split()) < 5:
            assert worker.poll() is None
            time.sleep(0.002)
        lose_owner(lab, fault)
        assert len(done.read_text().split()) < JOBS, "the fault came too late"
        within(60, lambda: worker.poll() is not None or len(set(done.read_text().split())) == JOBS)
        assert worker.poll() is None, "the worker has exited"
        runs = Counter(map(int, done.read_text().split()))
        assert sorted(runs) == list(range(JOBS)), "a job is lost"
        # Celery puts back what it has fetched when its subscription is closed.
        assert library == "celery" or max(runs.values()) == 1
        if filed := {"bullmq": "bull:q:completed", "rq": "rq:finished:default"}.get(library):
            eventually("all are filed", lambda: lab.ask(heir, "ZCARD", filed) == JOBS)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(worker.pid, signal.SIGKILL)
