"""Sign-ups through the API, each until its first acknowledged write, in a fleet that has many tenants.

The API's process is as far from the ledger as the hosts are. A new customer connects to any host.
"""

import itertools
import json
import random
import socket
import statistics
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from multiprocessing import get_context
from pathlib import Path

from api import Api, serving
from local_fleet import Case, Figures, Fleet, Options, cpu_seconds, fresh, shape
from raw import Resp

HOSTS = 3
ALONE = 30
# Longer than a host trusts its list of hosts, so that a sign-up finds nothing ready.
PAUSE_SECONDS = 0.2
# Several processes, since one Python cannot make enough TLS connections.
PROCESSES, THREADS, EACH = 4, 32, 12
# The forked processes inherit it.
under_test: list[tuple[Fleet, Api]] = []


def vias(fleet: Fleet) -> list[str]:
    return [flag for flag in fleet.host["argv"] if flag.startswith("--via=")]


def sign_up(link: HTTPSConnection, address: str) -> tuple[float, float]:
    """Gives the seconds until the tenant exists, and until its first write is acknowledged."""
    (fleet, api), name, began = under_test[-1], uuid.uuid4().hex, time.monotonic()
    reply = api.call("POST", "/v1/tenants", {"name": name}, {"Idempotency-Key": name}, link)
    created, (ip, port) = time.monotonic(), address.split(":")
    assert reply.status == 201, reply.body
    plain = socket.create_connection((ip, int(port)))
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with closing(Resp(fleet.tls.wrap_socket(plain, server_hostname=ip))) as client:
        answers = client("AUTH", name, reply.body["secret"]), client("SET", "greeting", "hello")
        assert answers == ("OK", "OK"), answers
        return created - began, time.monotonic() - began


def one_after_another(count: int, pause: float = 0) -> list[tuple[float, float]]:
    (fleet, api), waits = under_test[-1], []
    with closing(api.connect()) as link:
        for host in random.choices(list(fleet.hosts.values()), k=count):
            time.sleep(pause)
            waits.append(sign_up(link, host["listen"]["records"]))
    return waits


def side_by_side(threads: int) -> list[tuple[float, float]]:
    with ThreadPoolExecutor(threads) as pool:
        return list(itertools.chain(*pool.map(one_after_another, [EACH] * threads)))


def sign_ups(options: Options) -> Figures:
    with (
        fresh(options, shape(HOSTS, 3, HOSTS * options.tenants)) as fleet,
        serving(fleet.program, Path(fleet.cluster["admin_config"]), *vias(fleet)) as api,
    ):
        under_test.append((fleet, api))
        first, *alone = one_after_another(1 + ALONE, PAUSE_SECONDS)
        groups = {
            "API's": [api.process.pid],
            "hosts'": [it["pid"] for it in fleet.hosts.values()],
            "ledger's": [it["pid"] for it in fleet.cluster["ledger"]],
        }
        before, began = {name: sum(map(cpu_seconds, pids)) for name, pids in groups.items()}, time.monotonic()
        with ProcessPoolExecutor(PROCESSES, get_context("fork")) as pool:
            crowd = list(itertools.chain(*pool.map(side_by_side, [THREADS] * PROCESSES)))
        seconds = time.monotonic() - began
        used = {name: sum(map(cpu_seconds, pids)) - before[name] for name, pids in groups.items()}
        listed = json.loads(fleet.admin("tenant", "list", "--json"))
        assert len(listed) == len(fleet.tenants) + 1 + ALONE + len(crowd)
    return {
        "the process's first, to the write ms": 1e3 * first[1],
        "alone, to the reply, median ms": 1e3 * statistics.median(it[0] for it in alone),
        "alone, to the write, median ms": 1e3 * statistics.median(it[1] for it in alone),
        "alone, to the write, longest ms": 1e3 * max(it[1] for it in alone),
        f"{PROCESSES * THREADS} at once, sign-ups/s": len(crowd) / seconds,
        "at once, to the write, median ms": 1e3 * statistics.median(it[1] for it in crowd),
        "at once, to the write, p99 ms": 1e3 * statistics.quantiles([it[1] for it in crowd], n=100)[-1],
        **{f"{name} processor time for one ms": 1e3 * it / len(crowd) for name, it in used.items()},
    }


CASES: dict[str, Case] = {"sign-ups": sign_ups}
