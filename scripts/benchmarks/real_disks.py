"""The main job with a modelled volume under each node. These cases need root."""

import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

from full_cell import fill, small_page_cache, trim_page_cache
from loads import MIX, RECORDS
from local_fleet import WARMUP_SECONDS, Case, Figures, Fleet, Options, fresh, kill, shape, since, waits
from modelled_disks import CLOUD, NVME, SLOW_CLOUD, UNLIMITED, ModelledDisk, Speed, modelled_disks
from processes import Pid

REPLICAS = 3
# Only what is written takes memory.
DISK_BYTES = 200 << 30
# As small beside the tenants' data as a real host's is beside 1.2 TB.
SMALL_CACHE = ["--cache", "16MiB"]
RESTART_PATIENCE_SECONDS = 600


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
def cell(options: Options, hosts: int = 3) -> Iterator[Cell]:
    with modelled_disks(hosts + REPLICAS, DISK_BYTES) as disks:
        of_hosts, of_replicas = disks[:hosts], disks[hosts:]
        flags = [*shape(hosts, 3), "--threads", "4" if hosts <= 3 else "2"]
        folders = [[str(disk.folder) for disk in some] for some in (of_hosts, of_replicas)]
        with fresh(options, flags, disks=folders[0], replicas_disks=folders[1]) as fleet:
            yield Cell(fleet, of_hosts, of_replicas)


def hold_the_peak(label: str, fleet: Fleet, disk: ModelledDisk, seconds: int, *flags: str) -> Figures:
    """Prints one line, with what `disk` has done. The p99 is infinite if any request failed."""
    times = ["--duration", f"{seconds}s", "--warmup", f"{WARMUP_SECONDS}s", "--timeout", "10s"]
    load = fleet.start_load(*times, "--rate", "1200", "--threads", "4", "--read-back", "100", *flags)
    time.sleep(WARMUP_SECONDS)
    before = disk.counts()
    time.sleep(seconds)
    after, report = disk.counts(), load.report()
    each = {name: count / seconds for name, count in since(before, after).items()}
    writes = report["writes"]
    print(
        f"{label}: {writes['rate']:.0f} writes/s {waits(writes)}, {report['failed']} failed,"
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


def restart_cold(fleet: Fleet, *flags: str) -> float:
    """Kills every host, and returns the seconds from their start until every tenant is served."""
    for host in fleet.hosts.values():
        kill(host)
    subprocess.run(["sync", "--file-system", *(f"{it['disk']}/" for it in fleet.hosts.values())], check=True)
    trim_page_cache(fleet, 0)
    began = time.monotonic()
    for host in fleet.hosts.values():
        process = subprocess.Popen([*host["argv"], *flags], stderr=subprocess.DEVNULL)
        fleet.end_with_it(process)
        host["pid"] = Pid(process.pid)
    while time.monotonic() - began < RESTART_PATIENCE_SECONDS:
        with suppress(OSError):
            serving = sum(fleet.metrics(it)['tenants{state="serving"}'] for it in fleet.hosts.values())
            if serving == len(fleet.tenants):
                return time.monotonic() - began
        time.sleep(0.05)
    return float("inf")


def host_disks(options: Options) -> Figures:
    """A full cell with small caches: a cold restart, and then the peak. The counts are of one host's disk."""
    with cell(options) as it:
        keys = fill(it.fleet, options.cell_size)
        it.set_speeds(CLOUD, NVME)
        before = it.hosts[0].counts()
        figures = {"cold restart s": restart_cold(it.fleet, *SMALL_CACHE)}
        figures["cold restart, MB read"] = since(before, it.hosts[0].counts())["read bytes"] / 1e6
        with small_page_cache(it.fleet):
            for label, speed in {"NVMe": NVME, "cloud": CLOUD}.items():
                it.set_speeds(speed, NVME)
                figures |= hold_the_peak(label, it.fleet, it.hosts[0], options.seconds, *keys, *MIX)
        it.set_speeds(UNLIMITED, UNLIMITED)
        return figures


CASES: dict[str, Case] = {
    "ledger-disks": ledger_disks,
    "ledger-disks-many": partial(ledger_disks, hosts=12),
    "host-disks": host_disks,
}
