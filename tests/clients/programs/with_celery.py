"""Celery, with Keelbox as its broker and its store of results."""

import importlib
import os
import subprocess
import sys
from pathlib import Path

# Celery ships no types, and wants to be told to check certificates.
celery = importlib.import_module("celery")
url = os.environ["REDIS_URL"] + "?ssl_cert_reqs=required"
app = celery.Celery(broker=url, backend=url)


def total(*numbers: int | list[int]) -> int:
    return sum(it if isinstance(it, int) else sum(it) for it in numbers)


add = app.task(total, name="add")

if __name__ == "__main__":
    command = [sys.executable, *"-m celery --app with_celery worker --concurrency 2".split()]
    with subprocess.Popen(command, cwd=Path(__file__).parent, stdout=sys.stderr) as worker:
        try:
            results = [add.delay(number, 1) for number in range(20)]
            assert [result.get(60) for result in results] == list(range(1, 21))
            assert (add.s(1, 2) | add.s(3)).apply_async(countdown=0.1).get(60) == 6
            assert celery.chord(add.s(number) for number in range(5))(add.s()).get(60) == 10
            assert len(app.control.ping(timeout=60, limit=1)) == 1
        finally:
            worker.terminate()
    print("done")
