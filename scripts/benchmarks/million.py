"""One cell of a fleet with a million tenants: three hosts of four cores, whose tenants are mostly idle.

Every tenant has some records. Each case ends by reading some of each back, and fails on a wrong answer.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress

from local_fleet import (
    WARMUP_SECONDS,
    Case,
    Figures,
    Fleet,
    Json,
    Load,
    Options,
    cpu_seconds,
    fresh,
    kill,
    proc_field,
    shape,
    since,
)
from processes import Pid

HOSTS, HOST_CORES = 3, 4
PEAK_RATE = 10_000
SERVING = 'tenants{state="serving"}'
TENANT_BYTES = 20_000
CLIENTS = "--busy 0.03 --key-space kept --read-back 3 --timeout 10s".split()
# Long enough for a quiet tenant's commits to be folded and cleaned.
SETTLE_SECONDS = 35
BEFORE_FAULT_SECONDS, AWAY_SECONDS, BACK_SECONDS = 3, 8, 40
POLL_SECONDS, PATIENCE_SECONDS = 0.2, 120
# The part of each tenth of a second in which a starved host runs.
STARVED_SHARE, STARVED_SECONDS = 0.25, 10


def preload(fleet: Fleet) -> str:
    """Gives each tenant a few records, and returns their size for --preloaded."""
    size = str(TENANT_BYTES * len(fleet.tenants))
    fleet.load(*CLIENTS, "--preload", size, "--duration", "1ms", "--warmup", "0s")
    time.sleep(SETTLE_SECONDS)
    return size


class Cell:
    def __init__(self, fleet: Fleet, options: Options) -> None:
        self.fleet, self.tenants = fleet, options.tenants
        self.rate = (options.rates or [PEAK_RATE])[0]
        if len(fleet.spare_cores) > HOSTS * HOST_CORES:
            fleet.confine_hosts(HOST_CORES)
        else:
            print("the hosts share their cores with the load, so the waits are too long", file=sys.stderr)
        self.cores = {name: os.sched_getaffinity(host["pid"]) for name, host in fleet.hosts.items()}
        self.size = preload(fleet)

    def start_load(self, seconds: float, hosts: Iterable[str], through: Iterable[str] = ()) -> Load:
        """Loads the tenants of those hosts, and returns when the warm-up begins."""
        flags = [*CLIENTS, "--preloaded", self.size, "--rate", str(self.rate), "--tenants-of", *hosts]
        flags += ["--duration", f"{seconds}s", "--warmup", f"{WARMUP_SECONDS}s", "--threads", "2"]
        return self.fleet.start_load(*flags, "--balancer", *through)

    def start(self, host: Json) -> None:
        command = ["taskset", "--cpu-list", ",".join(map(str, self.cores[host["name"]])), *host["argv"]]
        with (self.fleet.folder / f"{host['name']}.again.log").open("ab") as log:
            process = subprocess.Popen(command, stderr=log)
        self.fleet.end_with_it(process)
        host["pid"] = Pid(process.pid)

    def serving(self, hosts: Iterable[str]) -> float:
        return sum(self.fleet.metrics(self.fleet.hosts[it])[SERVING] for it in hosts)

    def cpu_seconds(self) -> float:
        """The mean of the hosts."""
        return sum(cpu_seconds(host["pid"]) for host in self.fleet.hosts.values()) / HOSTS

    def memory_mib(self, field: str) -> float:
        return max(proc_field(host["pid"], "status", field) for host in self.fleet.hosts.values()) / 1024


@contextmanager
def cell(options: Options) -> Iterator[Cell]:
    flags = [*shape(HOSTS, HOSTS, HOSTS * options.tenants), "--threads", str(HOST_CORES)]
    with fresh(options, flags) as fleet:
        yield Cell(fleet, options)


def seconds_until(began: float, holds: Callable[[], bool]) -> float:
    """`began` is a Unix time."""
    while time.time() - began < PATIENCE_SECONDS:
        with suppress(OSError):
            if holds():
                return time.time() - began
        time.sleep(POLL_SECONDS)
    return float("inf")


def worst_p99(report: Json, start: float, end: float) -> float:
    """Of the seconds that overlap these Unix times."""
    first, last = (int(it - report["started_at"]) for it in (start, end))
    return float(max(second["writes"]["p99_ms"] for second in report["timeline"][first : last + 1]))


def failures(report: Json) -> int:
    return int(report["failed"] + report["first_writes"]["failed"])


def idle(options: Options) -> Figures:
    with cell(options) as it:
        before = it.cpu_seconds()
        time.sleep(options.seconds)
        figures = {"cores": (it.cpu_seconds() - before) / options.seconds, "MiB": it.memory_mib("VmRSS")}
        it.start_load(0.001, it.fleet.hosts).report()
    return figures


def peak(options: Options) -> Figures:
    with cell(options) as it:
        load = it.start_load(options.seconds, it.fleet.hosts)
        time.sleep(WARMUP_SECONDS)
        before = it.cpu_seconds()
        time.sleep(options.seconds)
        cores, report = (it.cpu_seconds() - before) / options.seconds, load.report()
        return {
            "p50 ms": report["writes"]["p50_ms"],
            "p99 ms": report["writes"]["p99_ms"],
            "a first write's p50 ms": report["first_writes"]["writes"]["p50_ms"],
            "a first write's p99 ms": report["first_writes"]["writes"]["p99_ms"],
            "failures": failures(report),
            "cores": cores,
            "peak MiB": it.memory_mib("VmHWM"),
        }


def killed(options: Options) -> Figures:
    """The other tenants connect through the hosts that stay, so their waits have no new login in them."""
    with cell(options) as it:
        victim = it.fleet.host
        others = [name for name in it.fleet.hosts if name != victim["name"]]
        seconds = BEFORE_FAULT_SECONDS + AWAY_SECONDS + BACK_SECONDS
        loads = [it.start_load(seconds, others, others), it.start_load(seconds, [victim["name"]])]
        time.sleep(WARMUP_SECONDS + BEFORE_FAULT_SECONDS)
        died = time.time()
        kill(victim)
        taken = seconds_until(died, lambda: it.serving(others) == HOSTS * it.tenants)
        time.sleep(max(0, died + AWAY_SECONDS - time.time()))
        returned = time.time()
        it.start(victim)
        time.sleep(BACK_SECONDS)
        home = it.serving([victim["name"]])
        theirs, its = (load.report() for load in loads)
        outages = [at["ms"] for at in its["outages"] if its["started_at"] + at["at_s"] < returned]
        return {
            "its tenants' longest outage ms": max(outages, default=0),
            "its idle tenants are all served, s": taken,
            "the others' p99 before, ms": worst_p99(theirs, died - BEFORE_FAULT_SECONDS, died - 1),
            "the others' p99 meanwhile, ms": worst_p99(theirs, died, returned - 1),
            "the others' p99 at its return, ms": worst_p99(theirs, returned, returned + BACK_SECONDS),
            "its tenants' p99 at its return, ms": worst_p99(its, returned, returned + BACK_SECONDS),
            f"tenants not back after {BACK_SECONDS} s": it.tenants - home,
            "the others' failures": failures(theirs),
            "peak MiB": it.memory_mib("VmHWM"),
        }


def restart(options: Options) -> Figures:
    """All three hosts are killed under the peak, and started at once."""
    with cell(options) as it:
        load = it.start_load(BEFORE_FAULT_SECONDS + 15, it.fleet.hosts)
        time.sleep(WARMUP_SECONDS + BEFORE_FAULT_SECONDS)
        for host in it.fleet.hosts.values():
            host["pid"].send_signal(signal.SIGSTOP)
        for host in it.fleet.hosts.values():
            kill(host)
        began = time.time()
        for host in it.fleet.hosts.values():
            it.start(host)
        # A tenant counts as served for a moment before it has a mirror, and may then stop again.
        served = float("inf")

        def is_whole() -> bool:
            nonlocal served
            pages = [it.fleet.metrics(host) for host in it.fleet.hosts.values()]
            is_served = sum(page[SERVING] for page in pages) == HOSTS * it.tenants
            served = min(served, time.time() - began) if is_served else float("inf")
            return is_served and not any(page["missing_copies"] for page in pages)

        whole = seconds_until(began, is_whole)
        return {
            "every tenant is served, s": served,
            "every copy is whole, s": whole,
            "a host's processor time until then, s": it.cpu_seconds(),
            "the longest outage ms": load.report()["longest_outage_ms"],
            "peak MiB": it.memory_mib("VmHWM"),
        }


def starved(options: Options) -> Figures:
    """At the peak, the hosts lose most of their processor time for a while. That should cost only waiting."""
    with cell(options) as it:

        def signal_all(number: int) -> None:
            for host in it.fleet.hosts.values():
                host["pid"].send_signal(number)

        def moves() -> Figures:
            pages = [it.fleet.metrics(host) for host in it.fleet.hosts.values()]
            return {name: sum(page[f"{name}_total"] for page in pages) for name in ("fences", "takeovers")}

        before, load = moves(), it.start_load(BEFORE_FAULT_SECONDS + 2 * STARVED_SECONDS, it.fleet.hosts)
        time.sleep(WARMUP_SECONDS + BEFORE_FAULT_SECONDS)
        began, longest_pause = time.time(), 0.0
        while (paused := time.time()) < began + STARVED_SECONDS:
            signal_all(signal.SIGSTOP)
            time.sleep(0.1 * (1 - STARVED_SHARE))
            signal_all(signal.SIGCONT)
            # This script can be late too, and a host that it wakes long after the others counts as hung.
            longest_pause = max(longest_pause, time.time() - paused)
            time.sleep(0.1 * STARVED_SHARE)
        report = load.report()
        print(f"failures: {report['failures']}", flush=True)
        return {
            "failures": failures(report),
            **since(before, moves()),
            "the longest pause ms": longest_pause * 1000,
            "the longest wait ms": report["writes"]["max_ms"],
            "the last second's p99 ms": report["timeline"][-1]["writes"]["p99_ms"],
        }


CASES: dict[str, Case] = {f"million-{it.__name__}": it for it in (idle, peak, killed, restart, starved)}
