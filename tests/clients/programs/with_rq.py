"""An RQ worker that waits for jobs, and is told to stop through a channel."""

import importlib
import os
import subprocess
import sys
import time

import redis

rq, commands = importlib.import_module("rq"), importlib.import_module("rq.command")
url = os.environ["REDIS_URL"]
client = redis.Redis.from_url(url)
queue = rq.Queue(connection=client)
command = [sys.executable, "-m", "rq.cli", "worker", "--name", "only", "--url", url]
with subprocess.Popen(command, stdout=sys.stderr) as worker:
    try:
        first = queue.enqueue("math.factorial", 5)
        jobs = [first, queue.enqueue("math.factorial", 6, depends_on=first), queue.enqueue("math.log", 0)]
        for job in jobs:
            while not job.latest_result(timeout=1):
                assert worker.poll() is None
        assert [job.return_value(refresh=True) for job in jobs] == [120, 720, None]
        assert queue.failed_job_registry.get_job_ids() == [jobs[2].id]
        commands.send_shutdown_command(client, "only")
        # Its exit can take a minute more, if a thread of its own reads the reply to `UNSUBSCRIBE` too soon.
        while rq.Worker.count(client):
            time.sleep(0.05)
    finally:
        worker.kill()
print("done")
