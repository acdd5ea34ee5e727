"""Times programs with early answers, with the ledger 30 ms away and three copies, and checks them."""

import http.client
import random
import socket
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from local_fleet import ROOT, Case, Figures, Fleet, Options, fresh, kill, shape
from places import Process, stopped
from volumes import PROGRAMS

TOOLS = ROOT / ".tools/venv/bin"
VALKEY = "valkey-server --port $REDIS_PORT --save '' --appendonly yes --appendfsync always >/dev/null"
POSTGRES = f"sh -e {PROGRAMS}/postgres.sh"
PAGE = f"{TOOLS}/python -m gunicorn -b 127.0.0.1:$PORT --preload --log-level critical --chdir {PROGRAMS} page"
PATIENCE_SECONDS = 120


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


@contextmanager
def run(fleet: Fleet, script: str, *flags: str, relayed: bool = False, **variables: str) -> Iterator[Process]:
    """Its first address is the tenant's owner, unless it is `relayed`."""
    hosts = sorted(fleet.hosts.values(), key=lambda host: (host is fleet.host) == relayed)
    argv = [str(fleet.program), "run", "--ca", fleet.ca, "--tenant", fleet.tenants[0].name, *flags]
    argv += [f"--address={host['listen']['records']}" for host in hosts]
    variables |= {"KEELBOX_SECRET": fleet.tenants[0].secret, "PGPORT": "5432", "REDIS_PORT": "6379"}
    with stopped([*argv, "--", "sh", "-ec", script], None, **variables) as process:
        yield process


@contextmanager
def local(options: Options, *scripts: str, **variables: str) -> Iterator[dict[str, str]]:
    """Runs servers on the bare disk, and gives their variables."""
    variables |= {"PGPORT": str(free_port()), "REDIS_PORT": str(free_port())}
    with ExitStack() as ending:
        for script in scripts:
            folder = Path(ending.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
            ending.enter_context(stopped(["sh", "-ec", f"exec {script}"], folder, **variables))
        yield variables


def output(process: Process) -> list[str]:
    words = process.communicate()[0].split()
    assert process.returncode == 0
    return words


def with_records(options: Options, script: str, rate: Callable[[list[str]], float], unit: str) -> Figures:
    """The script's rate beside local Valkey, and in a run."""
    await_valkey = "until valkey-cli -p $REDIS_PORT ping >/dev/null 2>&1; do sleep 0.05; done"
    with (
        local(options, VALKEY.replace("always", "no")) as variables,
        stopped(["sh", "-ec", f"{await_valkey}; {script}"], None, **variables) as process,
    ):
        figures = {f"local Valkey with no sync, {unit}": rate(output(process))}
    for name, relayed in [("at the owner", False), ("relayed", True)]:
        with (
            fresh(options, shape(3, 3, 1)) as fleet,
            run(fleet, script, "--no-volume", "--records=6379", relayed=relayed) as process,
        ):
            figures[f"{name}, {unit}"] = rate(output(process))
    return figures


def counted(count: int) -> Callable[[list[str]], float]:
    """For a script that prints when its work began and ended, and how much it has done."""

    def rate(words: list[str]) -> float:
        assert int(words[2]) == count
        return count / (float(words[1]) - float(words[0]))

    return rate


def increments(options: Options) -> Figures:
    count = 2000 * options.seconds
    load = f"valkey-benchmark -p $REDIS_PORT -c 1 -n {count} -q incr n >/dev/null 2>&1"
    return with_records(
        options,
        f"date +%s.%N; {load}; date +%s.%N; valkey-cli -p $REDIS_PORT get n",
        counted(count),
        "INCRs/s",
    )


def rq(options: Options) -> Figures:
    count = 30 * options.seconds
    source = f"""
import os, time, redis, rq
connection = redis.Redis(port=int(os.environ['REDIS_PORT']))
queue = rq.Queue(connection=connection)
jobs = [queue.enqueue('math.isqrt', number * number) for number in range({count})]
began = time.time()
rq.Worker([queue], connection=connection).work(burst=True, logging_level='ERROR')
jobs[-1].refresh()
print(began, jobs[-1].ended_at.timestamp(), queue.finished_job_registry.count)
assert [job.return_value() for job in jobs[:3]] == [0, 1, 2]
"""
    return with_records(options, f'{TOOLS}/python -W ignore -c "{source}"', counted(count), "jobs/s")


def visit(port: int) -> int | None:
    """The page's number, if it is served."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE_SECONDS)
    with suppress(OSError, http.client.HTTPException):
        connection.request("GET", f"/{random.randrange(1000)}")
        response = connection.getresponse()
        return int(response.read()) if response.status == 200 else None
    return None


def await_page(port: int) -> None:
    end = time.monotonic() + PATIENCE_SECONDS
    while visit(port) is None:
        assert time.monotonic() < end
        time.sleep(0.01)


def browse(ports: list[int], seconds: float) -> float:
    """The median wait in ms of one client, which takes the instances in turn."""
    for port in ports * 10:
        await_page(port)
    waits: list[float] = []
    numbers, end = [], time.monotonic() + seconds
    while (sent := time.monotonic()) < end:
        numbers.append(visit(ports[len(waits) % len(ports)]) or 0)
        waits.append(1000 * (time.monotonic() - sent))
    assert numbers == list(range(numbers[0], numbers[0] + len(numbers)))
    return statistics.median(waits)


@contextmanager
def application(options: Options) -> Iterator[tuple[Fleet, list[int]]]:
    """PostgreSQL in a run of its own, and the ports of two instances of the page, of which one is relayed."""
    with ExitStack() as ending:
        fleet, ports = ending.enter_context(fresh(options, shape(3, 3, 1))), [free_port(), free_port()]
        ending.enter_context(run(fleet, f"exec {POSTGRES}", "--volume=db", "--serve=5432", "--restart"))
        for port, relayed in zip(ports, [False, True], strict=True):
            flags = ["--no-volume", "--restart", "--records=6379", "--link=5432=db:5432"]
            flags += [f"--publish=127.0.0.1:{port}=8000"]
            ending.enter_context(run(fleet, f"exec {PAGE}", *flags, relayed=relayed, PORT="8000"))
        yield fleet, ports


def page(options: Options) -> Figures:
    port, figures = free_port(), {}
    with local(options, VALKEY, POSTGRES, PAGE, PORT=str(port)):
        figures["on the bare disk: p50 ms"] = browse([port], options.seconds)
    together = f"mkdir queue db; (cd queue; {VALKEY}) & (cd db; {POSTGRES}) & exec {PAGE}"
    with (
        fresh(options, shape(3, 3, 1)) as fleet,
        run(fleet, together, f"--publish=127.0.0.1:{port}=8000", PORT="8000"),
    ):
        figures["all in one run: p50 ms"] = browse([port], options.seconds)
    with application(options) as (_, ports):
        figures["two instances, the database apart: p50 ms"] = browse(ports, options.seconds)
    return figures


def page_failover(options: Options) -> Figures:
    with application(options) as (fleet, ports), ThreadPoolExecutor(4) as clients:
        # A young fleet is slow to fail over, on purpose.
        browse(ports, 10)
        end = time.monotonic() + 1 + max(options.seconds, 10)

        def client(port: int) -> list[tuple[float, float, int]]:
            served = []
            while (sent := time.monotonic()) < end:
                if number := visit(port):
                    served.append((sent, time.monotonic(), number))
                else:
                    time.sleep(0.01)
            return served

        loads = clients.map(client, ports * 2)
        time.sleep(1)
        killed = time.monotonic()
        kill(fleet.host)
        each = list(loads)
    numbers = [number for served in each for *_, number in served]
    assert len(numbers) == len(set(numbers))
    again = [min((came for sent, came, _ in served if sent > killed), default=end) for served in each]
    return {"until every instance serves pages again, s": max(again) - killed}


def case(program: Callable[[Options], Figures]) -> Case:
    def measure(options: Options) -> Figures:
        seconds = max(1, options.seconds // 6)
        return program(Options(**vars(options) | {"seconds": seconds, "dir": options.dir or "/var/tmp"}))

    return measure


CASES = {f"early-{it.__name__.replace('_', '-')}": case(it) for it in [increments, rq, page, page_failover]}
