"""Cases with tenants of real size, one copy and the ledger 30 ms away."""

import itertools
import os
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

from loads import MIX
from local_fleet import (
    TENANTS_PER_HOST,
    WARMUP_SECONDS,
    Case,
    Figures,
    Fleet,
    Json,
    Options,
    disk_bytes,
    fresh,
    proc_field,
    shape,
    waits,
)
from raw import Raw

PAGE_CACHE_BYTES = 2 << 30
CGROUPS = Path("/sys/fs/cgroup")
# For the chores to catch up, and for the load to stop counting as recent.
REST_SECONDS = 15
# Sparse, and large enough that the host does not find it small.
LOOP_DISK_BYTES = 64 << 30
KEY_SPACE = ["--key-space", "00000000"]
DEFAULT_CACHE_BYTES = 256 << 20
SMALL_RECORDS = [*KEY_SPACE, "--value-size", "100B", "--connections", "8"]


def peak_mib(fleet: Fleet) -> int:
    return proc_field(fleet.host["pid"], "status", "VmHWM") // 1024


def preload(fleet: Fleet, size: str, *flags: str) -> list[float]:
    """Returns the records a second, in each whole second of the load."""
    short = ["--duration", "1ms", "--warmup", "0s", "--read-back", "1"]
    samples = []
    with ThreadPoolExecutor() as pool:
        load = pool.submit(fleet.load, "--preload", size, *short, *flags)
        while not wait([load], timeout=1).done:
            committed = fleet.metrics(fleet.host)["commit_bytes_sum"]
            samples.append((time.monotonic(), committed))
        done = load.result()["preload"]
    metrics = fleet.metrics(fleet.host)
    keys_per_byte = done["keys"] / metrics["commit_bytes_sum"]
    pairs = itertools.pairwise(samples[:-1])
    rates = [(after - before) * keys_per_byte / (end - start) for (start, before), (end, after) in pairs]
    thousands = " ".join(f"{rate / 1000:.0f}" for rate in rates[:120])
    figures = f"{done['keys'] / done['seconds']:.0f} records/s, {metrics['region_bytes'] / 1e9:.2f} GB"
    print(f"load of {size}: {figures}, {peak_mib(fleet)} MiB; thousands a second: {thousands}", flush=True)
    return rates


def hold(label: str, fleet: Fleet, seconds: int, *flags: str) -> Json:
    times = ["--duration", f"{seconds}s", "--warmup", f"{WARMUP_SECONDS}s", "--read-back", "20"]
    report = fleet.load(*times, *flags)
    figures = [f"writes {waits(report['writes'])}", f"{report['failed']} failed"]
    if report["reads"]["count"]:
        figures.append(f"reads {waits(report['reads'])}")
    figures.append(f"lag {report['generator_lag']['p99_ms']:.1f}")
    print(f"{label}: {', '.join(figures)}, {peak_mib(fleet)} MiB", flush=True)
    return report


def at_random(options: Options) -> list[str]:
    return [*SMALL_RECORDS, "--preloaded", options.tenant_size, "--key-skew", "0", "--new-keys", "0"]


def p99(report: Json) -> float:
    return float("inf" if report["failed"] else report["writes"]["p99_ms"])


@contextmanager
def small_page_cache(pid: int) -> Iterator[None]:
    is_unified = (CGROUPS / "cgroup.controllers").exists()
    parent = CGROUPS if is_unified else CGROUPS / "memory"
    group = parent / f"keelbox-bench-{pid}"
    group.mkdir()
    try:
        # What the process holds already stays with its old group, and so do the pages that it has cached.
        (group / ("memory.max" if is_unified else "memory.limit_in_bytes")).write_text(str(PAGE_CACHE_BYTES))
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for left in (group / "cgroup.procs").read_text().split():
            (parent / "cgroup.procs").write_text(left)
        group.rmdir()


@contextmanager
def loop_disk(parent: str | None) -> Iterator[str]:
    """An ext4 filesystem, journal included, on a device whose counters nothing else moves."""
    with tempfile.TemporaryDirectory(dir=parent) as scratch:
        image, mount = f"{scratch}/image", f"{scratch}/mount"
        os.mkdir(mount)
        subprocess.run(["truncate", "--size", str(LOOP_DISK_BYTES), image], check=True)
        subprocess.run(["mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", image], check=True)
        subprocess.run(["mount", "-o", "loop,discard", image, mount], check=True)
        try:
            yield mount
        finally:
            subprocess.run(["umount", mount], check=True)


def bulk_load(options: Options) -> Figures:
    """Loads one tenant with 100 B records as fast as it takes them."""
    with fresh(options, shape(1, 1, 1)) as fleet:
        rates = preload(fleet, options.tenant_size, *SMALL_RECORDS)
        if not rates:
            sys.exit("the load ended within three seconds: raise --tenant-size")
        mean = sum(rates) / len(rates)
        return {"records/s": mean, "slowest second/s": min(rates), "MiB": peak_mib(fleet)}


def overwrites(options: Options) -> Figures:
    """Overwrites such a tenant's records at random, and counts what its host alone writes to the device."""
    with (
        loop_disk(options.dir) as disk,
        fresh(options, shape(1, 1, 1), disks=[disk]) as fleet,
        ThreadPoolExecutor() as pool,
    ):
        preload(fleet, options.tenant_size, *SMALL_RECORDS)
        time.sleep(REST_SECONDS)
        before = fleet.disk_written_bytes()
        load = pool.submit(hold, "overwrites", fleet, options.overwrite_seconds, *at_random(options))
        samples = [before]
        while not wait([load], timeout=options.overwrite_seconds / 10).done:
            samples.append(fleet.disk_written_bytes())
        rate = load.result()["writes"]["rate"]
        each = (fleet.disk_written_bytes() - before) / (rate * (options.overwrite_seconds + WARMUP_SECONDS))
    tenths = [(b - a) / (rate * options.overwrite_seconds / 10) for a, b in itertools.pairwise(samples)]
    print(f"disk bytes for each: {each:.0f}; by tenths: {' '.join(f'{it:.0f}' for it in tenths)}", flush=True)
    return {"disk bytes each": each}


def churn(options: Options) -> Figures:
    """Overwrites such a tenant's records at random as fast as it takes them, and watches its files."""
    flat_out = ["--rate", str((options.rates or [300_000])[0]), "--burst", "1", "--timeout", "10s"]
    with fresh(options, shape(1, 1, 1)) as fleet, ThreadPoolExecutor() as pool:
        preload(fleet, options.tenant_size, *SMALL_RECORDS)
        time.sleep(REST_SECONDS)
        folder, pid = Path(fleet.host["disk"], "tenants"), fleet.host["pid"]
        sizes, before = [disk_bytes(folder)], proc_field(pid, "io", "wchar")
        load = pool.submit(hold, "churn", fleet, options.seconds, *at_random(options), *flat_out)
        while not wait([load], timeout=0.2).done:
            sizes.append(disk_bytes(folder))
        writes, written_bytes = load.result()["writes"], proc_field(pid, "io", "wchar") - before
    return {
        "times the fresh size": max(sizes) / sizes[0],
        "overwrites/s": writes["rate"],
        "bytes written each": written_bytes / writes["count"],
    }


def key(number: int) -> str:
    """As `keelbox bench` names them."""
    mixed = (number + 1) * 0x9E3779B97F4A7C15 % 2**64
    return f"bench:{KEY_SPACE[1]}:{mixed ^ mixed >> 32:016x}"


def cold_get(options: Options, gets: int = 5000) -> Figures:
    """Counts a GET's reads, with one tenant's share of the cache. On tmpfs it counts too many."""
    with fresh(options, shape(1, 1, 1, rtt_ms=0)) as fleet:
        preload(fleet, options.tenant_size, *SMALL_RECORDS)
        time.sleep(REST_SECONDS)
        # These build up the sorted runs.
        hold("overwrites", fleet, options.seconds, *at_random(options), "--rate", "15000")
        time.sleep(REST_SECONDS)
        keys = int(Raw.logged_in(fleet, fleet.tenants[0]).call("DBSIZE")[1:])
        fleet.host["argv"] += ["--cache", str(DEFAULT_CACHE_BYTES // TENANTS_PER_HOST)]
        fleet.restart()
        client = Raw.logged_in(fleet, fleet.tenants[0])

        def reads_each(among: int) -> float:
            before = proc_field(fleet.host["pid"], "io", "syscr")
            for _ in range(gets):
                assert client.call("GET", key(random.randrange(among))).startswith(b"$100")
            return (proc_field(fleet.host["pid"], "io", "syscr") - before) / gets

        reads_each(keys)
        # What one cached key takes is not of the disk.
        return {"reads each": reads_each(keys) - reads_each(1)}


def full_host(options: Options) -> Figures:
    """The mix at the peak on 133 tenants, when they are empty and when they far exceed the page cache."""
    with fresh(options, shape(1, 1)) as fleet, small_page_cache(fleet.host["pid"]):
        empty = hold("empty", fleet, options.seconds, *MIX)
        preload(fleet, options.host_size, *KEY_SPACE, "--threads", "8")
        time.sleep(REST_SECONDS)
        flags = [*KEY_SPACE, "--preloaded", options.host_size, *MIX]
        return {
            "empty, p99 ms": p99(empty),
            "p99 ms": p99(hold("full", fleet, options.seconds, *flags)),
            "random keys, p99 ms": p99(
                hold("random keys", fleet, options.seconds, *flags, "--key-skew", "0")
            ),
            "MiB": peak_mib(fleet),
        }


def boot(options: Options) -> Figures:
    """Boots a full host with the machine's caches dropped, and then loads it."""

    def drop_caches() -> None:
        os.sync()
        Path("/proc/sys/vm/drop_caches").write_text("3")

    with fresh(options, shape(1, 1)) as fleet:
        preload(fleet, options.host_size, *KEY_SPACE, "--threads", "8")
        seconds = fleet.restart(drop_caches)
        report = hold("booted", fleet, options.seconds, *KEY_SPACE, "--preloaded", options.host_size)
        files = len(os.listdir(f"/proc/{fleet.host['pid']}/fd"))
        return {"boot s": seconds, "p99 ms": p99(report), "MiB": peak_mib(fleet), "open files": files}


CASES: dict[str, Case] = {
    "load": bulk_load,
    "overwrites": overwrites,
    "churn": churn,
    "cold-get": cold_get,
    "full-host": full_host,
    "boot": boot,
}
