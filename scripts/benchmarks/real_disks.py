"""The main job with a modelled volume under each node. These cases need root."""

import shutil
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import million
from full_cell import fill, small_page_cache, trim_page_cache
from loads import MIX, RECORDS
from local_fleet import WARMUP_SECONDS, Case, Figures, Fleet, Json, Options, fresh, kill, shape, since, waits
from modelled_disks import CLOUD, NVME, SLOW_CLOUD, UNLIMITED, ModelledDisk, Speed, modelled_disks
from processes import Pid

REPLICAS = 3
# Only what is written takes memory.
DISK_BYTES = 200 << 30
# As small beside the tenants' data as a real host's is beside 1.2 TB.
SMALL_CACHE = ["--cache", "16MiB"]
RESTART_PATIENCE_SECONDS = 600
# The copies are compared after the tenants are served.
COMPARING_SECONDS = 5
# By then the first tenants of a load have gone idle, and have had their chores.
CHORES_BEGIN_SECONDS = 20


@dataclass(frozen=True)
class Cell:
    fleet: Fleet
    hosts: list[ModelledDisk]
    replicas: list[ModelledDisk]

    def set_speeds(self, hosts: Speed, replicas: Speed) -> None:
        for disk in self.hosts:
            disk.set_speed(hosts)
        for disk in self.replicas:
            disk.set_speed(replicas)


@contextmanager
def cell(options: Options, hosts: int = 3, tenants: int | None = None) -> Iterator[Cell]:
    with modelled_disks(hosts + REPLICAS, DISK_BYTES) as disks:
        of_hosts, of_replicas = disks[:hosts], disks[hosts:]
        flags = [*shape(hosts, 3, tenants), "--threads", "4" if hosts <= 3 else "2"]
        folders = [[str(disk.folder) for disk in some] for some in (of_hosts, of_replicas)]
        with fresh(options, flags, disks=folders[0], replicas_disks=folders[1]) as fleet:
            yield Cell(fleet, of_hosts, of_replicas)


def hold_the_peak(label: str, fleet: Fleet, disk: ModelledDisk, seconds: int, *flags: str) -> Figures:
    peak = ["--timeout", "10s", "--rate", "1200", "--threads", "4", "--read-back", "100", *flags]
    return hold(label, fleet, disk, seconds, WARMUP_SECONDS, peak)


def hold(
    label: str, fleet: Fleet, disk: ModelledDisk, seconds: int, warmup: int, flags: list[str]
) -> Figures:
    """Prints one line, with what `disk` has done. The p99 is infinite if any request failed."""
    load = fleet.start_load("--duration", f"{seconds}s", "--warmup", f"{warmup}s", *flags)
    time.sleep(warmup)
    before = disk.counts()
    time.sleep(seconds)
    after, report = disk.counts(), load.report()
    each = {name: count / seconds for name, count in since(before, after).items()}
    writes = report["writes"]
    print(
        f"{label}: {writes['rate']:.0f} writes/s {waits(writes)}, failed {report['failures']},"
        f" lag {report['generator_lag']['p99_ms']:.1f}"
        f" [a second: {each['reads']:.0f} reads of {each['read bytes'] / 1e6:.1f} MB,"
        f" {each['writes']:.0f} writes of {each['written bytes'] / 1e6:.1f} MB,"
        f" {each['flushes']:.0f} flushes; the model was up to {after['late ns'] / 1e6:.1f} ms late]",
        flush=True,
    )
    return {
        f"{label}, p50 ms": writes["p50_ms"],
        f"{label}, p99 ms": float("inf" if report["failed"] else writes["p99_ms"]),
        f"{label}, disk operations a second": each["reads"] + each["writes"],
        f"{label}, disk writes a second": each["writes"],
        f"{label}, MB written a second": each["written bytes"] / 1e6,
    }


def ledger_disks(options: Options, hosts: int = 3) -> Figures:
    """The peak on empty tenants, as the replicas' writes take longer. It counts one replica's disk."""
    figures: Figures = {}
    with cell(options, hosts) as it:
        for label, speed in {"NVMe": NVME, "0.9 ms": CLOUD, "2 ms": SLOW_CLOUD}.items():
            it.set_speeds(NVME, speed)
            figures |= hold_the_peak(label, it.fleet, it.replicas[0], options.seconds, *RECORDS)
        it.set_speeds(UNLIMITED, UNLIMITED)
    return figures


def start_again(fleet: Fleet, host: Json, *flags: str) -> None:
    process = subprocess.Popen([*host["argv"], *flags], stderr=subprocess.DEVNULL)
    fleet.end_with_it(process)
    host["pid"] = Pid(process.pid)


def seconds_until_served(fleet: Fleet, hosts: Iterable[Json], began: float) -> float:
    while time.monotonic() - began < RESTART_PATIENCE_SECONDS:
        with suppress(OSError):
            if sum(fleet.metrics(it)[million.SERVING] for it in hosts) == len(fleet.tenants):
                return time.monotonic() - began
        time.sleep(0.05)
    return float("inf")


def disk_work(label: str, disk: ModelledDisk, before: Figures) -> Figures:
    spent = since(before, disk.counts())
    return {
        f"{label}, reads": spent["reads"],
        f"{label}, MB read": spent["read bytes"] / 1e6,
        f"{label}, writes": spent["writes"],
        f"{label}, MB written": spent["written bytes"] / 1e6,
    }


def restart_cold(label: str, it: Cell, *flags: str) -> Figures:
    """Kills every host, and times their start on a cloud's volume until every tenant is served."""
    hosts = it.fleet.hosts.values()
    for host in hosts:
        kill(host)
    it.set_speeds(UNLIMITED, NVME)
    files = len(list(Path(it.fleet.hosts["host-0"]["disk"]).glob("tenants/*/*")))
    for disk in it.hosts:
        disk.make_cold()
    it.set_speeds(CLOUD, NVME)
    began, before = time.monotonic(), it.hosts[0].counts()
    for host in hosts:
        start_again(it.fleet, host, *flags)
    figures = {f"{label} s": seconds_until_served(it.fleet, hosts, began), f"{label}, files": files}
    return figures | disk_work(label, it.hosts[0], before)


def restarts(options: Options) -> Figures:
    """Cold restarts of a cell that one generation has filled, and a takeover from another."""
    with cell(options) as it:
        fill(it.fleet, options.cell_size)
        figures = restart_cold("restart", it, *SMALL_CACHE)
        time.sleep(COMPARING_SECONDS)
        figures |= restart_cold("second restart", it, *SMALL_CACHE)
        it.set_speeds(UNLIMITED, UNLIMITED)
    with cell(options) as it:
        fill(it.fleet, options.cell_size)
        it.set_speeds(CLOUD, NVME)
        trim_page_cache(it.fleet, 0)
        *heirs, lost = it.fleet.hosts.values()
        began, before = time.monotonic(), it.hosts[0].counts()
        kill(lost)
        figures["takeover s"] = seconds_until_served(it.fleet, heirs, began)
        figures |= disk_work("takeover", it.hosts[0], before)
        it.set_speeds(UNLIMITED, UNLIMITED)
        return figures


def many_on_disks(options: Options) -> Figures:
    """Many small tenants on a cloud's volume: their peak, and a cold restart in the middle of it."""
    with cell(options, tenants=million.HOSTS * options.tenants) as it:
        size, rate = million.preload(it.fleet), (options.rates or [million.PEAK_RATE])[0]
        it.set_speeds(CLOUD, NVME)
        flags = [*million.CLIENTS, "--preloaded", size, "--rate", str(rate), "--threads", "2"]
        figures = hold("cloud", it.fleet, it.hosts[0], options.seconds, CHORES_BEGIN_SECONDS, flags)
        load = it.fleet.start_load(*flags, "--duration", "1h")
        time.sleep(CHORES_BEGIN_SECONDS)
        threading.Timer(0.1, load.process.kill).start()
        figures |= restart_cold("restart", it)
        it.set_speeds(UNLIMITED, UNLIMITED)
        return figures


def host_disks(options: Options) -> Figures:
    """A full cell with small caches: a cold restart, and then the peak. The counts are of one host's disk."""
    with cell(options) as it:
        keys = fill(it.fleet, options.cell_size)
        figures = restart_cold("cold restart", it, *SMALL_CACHE)
        with small_page_cache(it.fleet):
            for label, speed in {"NVMe": NVME, "cloud": CLOUD}.items():
                it.set_speeds(speed, NVME)
                figures |= hold_the_peak(label, it.fleet, it.hosts[0], options.seconds, *keys, *MIX)
        it.set_speeds(UNLIMITED, UNLIMITED)
        return figures


def lose_a_host(it: Cell, label: str, seconds: int, flags: list[str], comes_back_empty: bool) -> Figures:
    """Times every tenant while one host is dead, or is refilled."""
    fleet, disk = it.fleet, it.hosts[0]
    kill(fleet.host)
    if comes_back_empty:
        for folder in "tenants", "log":
            shutil.rmtree(Path(fleet.host["disk"], folder))
        start_again(fleet, fleet.host, *SMALL_CACHE)
    before, began = disk.counts(), time.monotonic()
    figures = hold_the_peak(label, fleet, it.hosts[1], seconds, *flags)
    if comes_back_empty:
        written = since(before, disk.counts())["written bytes"]
        figures[f"{label}, MB/s"] = written / (time.monotonic() - began) / 1e6
    return figures


def host_lost(options: Options) -> Figures:
    """A full cell on the cloud volume: the peak, then with one host dead, and then while it is refilled."""
    with cell(options) as it:
        flags = [*fill(it.fleet, options.cell_size), *MIX]
        restart_cold("cold restart", it, *SMALL_CACHE)
        with small_page_cache(it.fleet):
            figures = hold_the_peak("before", it.fleet, it.hosts[1], options.seconds, *flags)
            figures |= lose_a_host(it, "dead", options.seconds, flags, comes_back_empty=False)
            figures |= lose_a_host(it, "refill", options.refill_seconds, flags, comes_back_empty=True)
        it.set_speeds(UNLIMITED, UNLIMITED)
        return figures


CASES: dict[str, Case] = {
    "ledger-disks": ledger_disks,
    "ledger-disks-many": partial(ledger_disks, hosts=12),
    "host-disks": host_disks,
    "restarts": restarts,
    "million-disks": many_on_disks,
    "host-lost": host_lost,
}
