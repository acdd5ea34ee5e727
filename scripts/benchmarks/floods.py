"""Overload that comes and goes: what it does to others, and how soon it ends."""

import resource
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from fleet import Tenant
from loads import QUIET_TENANTS
from local_fleet import WARMUP_SECONDS, Case, Figures, Fleet, Options, confine, fresh, shape, waits

CORES = 4
# Each sends all its load in 100 ms of every 2 s, and they take turns.
FLOODERS = 4
STORM_CLIENTS = 4500
STORM_GENERATORS = 6
PIPELINES = 12
PIPELINE_REQUESTS = 3000


def short_floods(options: Options, tenants: int, connections: int) -> Figures:
    """Beside quiet tenants, others offer 200,000 writes a second for 100 ms, twice a second."""
    with fresh(options, [*shape(1, 1), "--threads", str(CORES)]) as fleet:
        fleet.confine_hosts(CORES)
        quiet, loud = fleet.owned[:QUIET_TENANTS], fleet.owned[QUIET_TENANTS:][:tenants]
        flood = "--rate 10000 --burst 20 --tenant-skew 0 --threads 2 --value-size 100B --warmup 0s".split()
        flood += ["--connections", str(connections), "--read-back", "0", "--timeout", "30s"]
        flood += ["--duration", f"{options.seconds + 2 * WARMUP_SECONDS}s"]
        floods, began = [], time.monotonic()
        for number in range(FLOODERS):
            time.sleep(max(0, began + 2 * number / FLOODERS - time.monotonic()))
            floods.append(fleet.start_load(*flood, tenants=loud))
        times = ["--duration", f"{options.seconds}s", "--warmup", f"{WARMUP_SECONDS}s"]
        report = fleet.load(*times, "--burst", "1", "--read-back", "100", tenants=quiet)
        others = max((it.report()["writes"] for it in floods), key=lambda it: float(it["p99_ms"]))
    print(f"quiet {waits(report['writes'])}, {report['failed']} failed; others {waits(others)}", flush=True)
    return {"quiet p99 ms": report["writes"]["p99_ms"], "quiet failures": report["failed"]}


def log_in_as_redis_py(fleet: Fleet, tenant: Tenant, relayed: bool) -> socket.socket:
    plain = socket.create_connection(("127.0.0.1", fleet.port(tenant, relayed=relayed)))
    link = fleet.tls.wrap_socket(plain, server_hostname="127.0.0.1")
    link.sendall(f"AUTH {tenant.name} {tenant.secret}\r\nCLIENT SETINFO LIB-NAME redis-py\r\n".encode())
    with link.makefile("rb") as replies:
        assert [replies.readline(), replies.readline()] == 2 * [b"+OK\r\n"]
    return link


def send_pipelines(link: socket.socket, until: float) -> tuple[float, int]:
    """With no time-out. Returns its longest wait for any reply, and its count of UNKNOWN."""
    with link, link.makefile("rb") as replies:
        silence, doubts = 0.0, 0
        while time.monotonic() < until:
            link.sendall(PIPELINE_REQUESTS * b"INCR count\r\n")
            for _ in range(PIPELINE_REQUESTS):
                began = time.monotonic()
                doubts += replies.readline().startswith(b"-UNKNOWN")
                silence = max(silence, time.monotonic() - began)
    return silence, doubts


def flooded_pipelines(options: Options) -> Figures:
    """Two flooded hosts share two cores. Another tenant sends long pipelines, half of them relayed."""
    with fresh(options, [*shape(2, 2), "--threads", "2"]) as fleet, ThreadPoolExecutor(PIPELINES) as pool:
        tenant, shared, fleet.spare_cores = fleet.new_tenant(), fleet.spare_cores[:2], fleet.spare_cores[2:]
        for host in fleet.hosts.values():
            confine(host["pid"], shared)
        links = [log_in_as_redis_py(fleet, tenant, it % 2 == 1) for it in range(PIPELINES)]
        flood = "--rate 100000 --threads 3 --patience 2s --timeout 30s --warmup 0s --read-back 0".split()
        load = fleet.start_load(*flood, "--duration", f"{options.seconds}s")
        until = time.monotonic() + options.seconds
        clients = [pool.submit(send_pipelines, link, until) for link in links]
        silences, doubts = zip(*(it.result() for it in clients), strict=True)
        load.report()
    return {"longest silence s": max(silences), "UNKNOWN": sum(doubts)}


def flooded_tenants(options: Options) -> Figures:
    """Three hosts share three cores, and each is offered 100,000 writes a second by 1,500 like tenants."""
    with fresh(options, [*shape(3, 3, 4500), "--threads", str(CORES)]) as fleet:
        shared, fleet.spare_cores = fleet.spare_cores[:3], fleet.spare_cores[3:]
        for host in fleet.hosts.values():
            confine(host["pid"], shared)
        flood = "--rate 100000 --tenant-skew 0 --threads 3 --patience 2s --timeout 30s --warmup 0s".split()
        report = fleet.start_load(*flood, "--read-back", "1", "--duration", f"{options.seconds}s").report()
    print(f"waits {waits(report['writes'])}, failures {report['failures']}", flush=True)
    return {"acknowledged": report["writes"]["count"], "UNKNOWN": report["failures"].get("UNKNOWN", 0)}


def storm(options: Options, timeout_ms: int) -> float:
    """The seconds until all are in at a host of one core. They try again within 100 ms of a time-out."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with fresh(options, [*shape(1, 1), "--threads", "2"]) as fleet:
        crowd, logins = fleet.folder / "crowd", fleet.folder / "logins"
        source = Path(__file__).with_name("crowd.c")
        subprocess.run(["cc", "-O2", "-o", crowd, source, "-lssl", "-lcrypto"], check=True)
        logins.write_text("".join(f"{it['name']} {it['secret']}\n" for it in fleet.owned))
        confine(fleet.host["pid"], [fleet.spare_cores.pop()])
        port = fleet.host["listen"]["records"].rsplit(":", 1)[1]
        words = [crowd, STORM_CLIENTS // STORM_GENERATORS, timeout_ms, 100, options.seconds, logins, port]
        command = ["taskset", "--cpu-list", ",".join(map(str, fleet.spare_cores)), *map(str, words)]
        crowds = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(STORM_GENERATORS)]
        seconds = zip(*(it.communicate()[0].splitlines() for it in crowds), strict=False)
        counts = [sum(int(line.split()[0]) for line in lines) for lines in seconds]
    print(f"with a time-out of {timeout_ms} ms, in after each second:", *counts, flush=True)
    return counts.index(STORM_CLIENTS) + 1 if STORM_CLIENTS in counts else float("inf")


def reconnect_storm(options: Options) -> Figures:
    """It needs OpenSSL's headers."""
    return {"patient s": storm(options, 60_000), "hasty s": storm(options, 1000)}


CASES: dict[str, Case] = {
    "flooded-pipelines": flooded_pipelines,
    "flooded-tenants": flooded_tenants,
    "reconnect-storm": reconnect_storm,
    "short-floods": partial(short_floods, tenants=33, connections=4),
    "short-floods-of-one": partial(short_floods, tenants=1, connections=128),
}
