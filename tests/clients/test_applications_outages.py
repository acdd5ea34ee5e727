"""Workers that are set up as the guide says live through an outage."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from importlib import import_module
from pathlib import Path

import pytest
from fleet import ROOT
from lab import Lab, Labs
from waiting import eventually, within

GUIDE = (ROOT / "docs/tenants.md").read_text().split("### Job queues")[1]
CELERY = """
import os, pathlib, celery
app = celery.Celery(broker=os.environ["REDIS_URL"] + "?ssl_cert_reqs=required")
@app.task(name="touch")
def touch(name):
    pathlib.Path(name).touch()
"""
# The result is stored between the two steps with which Celery recovers from a close.
CALLER = """
import threading
app.conf.result_backend = app.conf.broker_url
read = app.backend.client.mget
def read_and_finish(keys):
    found = read(keys)
    app.backend.store_result("job", 7, "SUCCESS")
    threading.Timer(3, os._exit, [3]).start()
    return found
app.backend.client.mget = read_and_finish
os._exit(app.AsyncResult("job").get(timeout=60))
"""
SHORT_JOB = """
@app.task(name="work")
def work():
    os.system("touch begun; sleep 0.01")
"""
DRAMATIQ = """
import os, dramatiq, dramatiq.brokers.redis
broker = dramatiq.brokers.redis.RedisBroker(url=os.environ["REDIS_URL"])
dramatiq.actor(lambda: os.mkdir("done"), actor_name="job", broker=broker).send()
# A login would fail in the outage.
pool = broker.client.connection_pool
for connection in [pool.get_connection() for _ in range(4)]:
    pool.release(connection)
input("queued\\n")
dramatiq.Worker(broker).start()
input()
"""
BULLMQ = """
const connection = { url: process.env.REDIS_URL };
const queue = new Queue("q", { connection }).on("error", () => {});
const work = () => {
  console.log("begun");
  return new Promise((resolve) => process.stdin.once("data", () => resolve("paid")));
};
queue.add("pay", {}).then(() => new PatientWorker("q", work, { connection }).on("error", () => {}));
"""


def start(
    lab: Lab, folder: Path, *command: str, relayed: bool = False, url: str = ""
) -> "subprocess.Popen[bytes]":
    [tenant] = lab.tenants
    url = url or f"rediss://{tenant.name}:{tenant.secret}@localhost:{lab.port(tenant, relayed=relayed)}/0"
    trust = dict.fromkeys(["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"], lab.ca)
    env = {"REDIS_URL": url, "RQ_REDIS_URL": url, "NODE_PATH": str(ROOT / ".tools/node_modules"), **trust}
    return lab.spawn(
        *command,
        cwd=folder,
        env=os.environ | env,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        process_group=0,
    )


@pytest.mark.parametrize(
    "is_set_up",
    [
        pytest.param(True, marks=pytest.mark.bug("B913")),
        pytest.param(False, marks=pytest.mark.bug("B913", open="the worker has exited")),
    ],
)
def test_a_celery_worker_lives_on(labs: Labs, tmp_path: Path, is_set_up: bool) -> None:
    lab = labs.start(hosts=1)
    (tmp_path / "jobs.py").write_text(CELERY + GUIDE.split("Set `")[1].split("`")[0] * is_set_up)
    worker = start(lab, tmp_path, sys.executable, *"-m celery --app jobs worker --pool solo".split())

    def run_job(name: str) -> None:
        start(lab, tmp_path, sys.executable, "-c", f"import jobs; jobs.touch.delay({name!r})")
        eventually("the job has run", lambda: worker.poll() is not None or (tmp_path / name).exists())
        assert worker.poll() is None, "the worker has exited"

    run_job("before")
    with lab.paused(*lab.replicas):
        time.sleep(10)
    lab.insist(lab.tenants[0], "SET", "is", "back")
    run_job("after")


@pytest.mark.bug("B913", open="the worker has exited")
def test_a_busy_celery_worker_lives_on(labs: Labs, tmp_path: Path) -> None:
    lab = labs.start(hosts=1)
    (tmp_path / "jobs.py").write_text(CELERY + SHORT_JOB + GUIDE.split("Set `")[1].split("`")[0])
    queuing = "import jobs\nfor _ in range(200): jobs.work.delay()"
    assert start(lab, tmp_path, sys.executable, "-c", queuing).wait(120) == 0
    worker = start(lab, tmp_path, sys.executable, *"-m celery --app jobs worker --concurrency 6".split())
    try:
        eventually("it is busy", (tmp_path / "begun").exists)
        with lab.paused(*lab.replicas):
            assert not within(14, lambda: worker.poll() is not None), "the worker has exited"
    finally:
        with suppress(ProcessLookupError):
            os.killpg(worker.pid, signal.SIGKILL)


@pytest.mark.bug("B913", open="the job is stranded")
def test_dramatiq_runs_a_job_that_it_fetched_in_an_outage(labs: Labs, tmp_path: Path) -> None:
    lab = labs.start(hosts=1)
    worker = start(lab, tmp_path, sys.executable, "-u", "-c", DRAMATIQ)
    assert worker.stdin and worker.stdout and worker.stdout.readline() == b"queued\n"
    with lab.paused(*lab.replicas):
        worker.stdin.write(b"go\n")
        worker.stdin.flush()
        time.sleep(6)
    lab.insist(lab.tenants[0], "SET", "is", "back")
    assert worker.poll() is None
    assert within(6, (tmp_path / "done").exists), "the job is stranded"


@pytest.mark.bug("B913")
def test_a_pool_of_rq_workers_lives_on(labs: Labs, tmp_path: Path) -> None:
    lab = labs.start(hosts=1)
    queue = import_module("rq").Queue(connection=lab.redis(lab.tenants[0]))
    pool = start(lab, tmp_path, sys.executable, "-m", "rq.cli", "worker-pool")
    try:
        queue.enqueue("os.system", "touch begun; until [ -e go ]; do sleep 0.1; done")
        eventually("the job has begun", (tmp_path / "begun").exists)
        with lab.paused(*lab.replicas):
            (tmp_path / "go").touch()
            time.sleep(14)
        lab.insist(lab.tenants[0], "SET", "is", "back")
        queue.enqueue("os.mkdir", "after")
        eventually("the next job has run", (tmp_path / "after").exists)
    finally:
        os.killpg(pool.pid, signal.SIGKILL)


@pytest.mark.bug("B913")
@pytest.mark.needs("node")
def test_bullmq_files_a_finished_job_as_completed(labs: Labs, tmp_path: Path) -> None:
    lab = labs.start(hosts=1)
    program = (
        'const { Queue, Worker } = require("bullmq");' + GUIDE.split("```")[1].removeprefix("js") + BULLMQ
    )
    worker = start(lab, tmp_path, "node", "-e", program)
    assert worker.stdin and worker.stdout and worker.stdout.readline() == b"begun\n"
    with lab.paused(*lab.replicas):
        worker.stdin.write(b"go")
        worker.stdin.flush()
        time.sleep(6)
    lab.insist(lab.tenants[0], "SET", "is", "back")
    eventually("it is filed", lambda: lab.ask(lab.tenants[0], "HEXISTS", "bull:q:1", "finishedOn") == 1)
    assert lab.ask(lab.tenants[0], "HGET", "bull:q:1", "returnvalue") == b'"paid"'


@pytest.mark.bug("B851", open="the caller still waits")
def test_celery_gets_a_result_that_is_stored_as_it_connects_again(labs: Labs, tmp_path: Path) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    lab.settle()
    caller = start(lab, tmp_path, sys.executable, "-c", CELERY + CALLER, relayed=True)
    eventually("it waits", lambda: lab.ask(tenant, "PUBSUB", "CHANNELS") == [b"celery-task-meta-job"])
    lab.kill(tenant.host)
    assert caller.wait(90) != 3, "the caller still waits"
    assert caller.returncode == 7
