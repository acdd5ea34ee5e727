"""Measures tenants of real size, with one copy and the ledger 30 ms away. Every answer is checked.

`tenant` loads one tenant with 100 B records, and then overwrites them at random. `host` loads 133 tenants,
holds the host's page cache to 2 GiB with a control group, which needs root, and runs the peak with reads.
"""

import argparse
import itertools
import os
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

from cases import Options, shape, waits
from local_fleet import Fleet, cpu_seconds, proc_field, running

PAGE_CACHE_BYTES = 2 << 30
CGROUPS = Path("/sys/fs/cgroup")
# For the chores to catch up, and for the load to stop counting as recent.
REST_SECONDS = 15


def memory(fleet: Fleet) -> str:
    return f"{proc_field(fleet.host['pid'], 'status', 'VmHWM') // 1024} MiB at most"


def preload(fleet: Fleet, size: str, *flags: str) -> None:
    """Prints the rate, and how it varied from one second to the next."""
    short = ["--duration", "1ms", "--warmup", "0s", "--read-back", "1"]
    committed = []
    with ThreadPoolExecutor() as pool:
        load = pool.submit(fleet.load, "--preload", size, *short, *flags)
        while not wait([load], timeout=1).done:
            committed.append(fleet.metrics(fleet.host)["commit_bytes_sum"])
        done = load.result()["preload"]
    metrics = fleet.metrics(fleet.host)
    keys_per_byte = done["keys"] / metrics["commit_bytes_sum"]
    rates = sorted((b - a) * keys_per_byte for a, b in itertools.pairwise(committed[:-1])) or [0.0]
    spread = f"seconds from {rates[0]:.0f} to {rates[-1]:.0f}, median {statistics.median(rates):.0f}"
    figures = f"{done['keys'] / done['seconds']:.0f} records/s ({spread}), {done['abandoned']} abandoned"
    print(f"load of {size}: {figures}, {metrics['region_bytes'] / 1e9:.2f} GB, {memory(fleet)}", flush=True)
    time.sleep(REST_SECONDS)


def peak(label: str, fleet: Fleet, options: Options, *flags: str) -> None:
    pid, times = fleet.host["pid"], ["--duration", f"{options.seconds}s", "--warmup", "0s"]
    cpu = cpu_seconds(pid)
    report = fleet.load("--preloaded", options.size, *times, "--read-back", "20", *flags)
    cpu = cpu_seconds(pid) - cpu
    figures = [f"writes {waits(report['writes'])}", f"{report['failed']} failed"]
    if report["reads"]["count"]:
        figures.append(f"reads {waits(report['reads'])}")
    print(f"{label}: {', '.join(figures)}, {cpu / options.seconds:.2f} cores, {memory(fleet)}", flush=True)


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


def tenant(options: Options) -> None:
    records = ["--key-space", "00000000", "--value-size", "100B", "--connections", "8"]
    with running(options.keelbox, options.dir, shape(1, 1, 1)) as fleet:
        preload(fleet, options.size, *records)
        peak("overwrites", fleet, options, *records, "--key-skew", "0", "--new-keys", "0")
        print(f"boot after a kill: {fleet.boot_seconds():.2f} s")


def host(options: Options) -> None:
    with running(options.keelbox, options.dir, shape(1, 1)) as fleet:
        with small_page_cache(fleet.host["pid"]):
            preload(fleet, options.size, "--key-space", "00000000", "--threads", "8")
            flags = ["--key-space", "00000000", "--reads", "0.5"]
            peak("the peak", fleet, options, *flags)
            peak("the peak on random keys", fleet, options, *flags, "--key-skew", "0")
        print(f"boot after a kill: {fleet.boot_seconds():.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["tenant", "host"])
    parser.add_argument("size", help="of all the values, such as 2GB")
    parser.add_argument("--keelbox", default="target/release/keelbox", type=os.path.abspath)
    parser.add_argument("--dir", help="where to keep the fleet's data (default: a temporary folder)")
    parser.add_argument("--seconds", type=int, default=60, help="how long each load is held (default: 60)")
    options = parser.parse_args()
    (tenant if options.case == "tenant" else host)(options)


if __name__ == "__main__":
    main()
