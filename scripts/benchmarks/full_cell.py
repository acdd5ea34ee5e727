"""Hosts that hold far more than their page cache: what the scrub takes, and how long a write does."""

import glob
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from large import KEY_SPACE, REST_SECONDS, hold, p99, peak_mib
from local_fleet import (
    WARMUP_SECONDS,
    Case,
    Figures,
    Fleet,
    Options,
    cpu_seconds,
    disk_bytes,
    fresh,
    kill,
    proc_field,
    shape,
    since,
)

CACHED_SHARE = 1 / 20
TRIM_SECONDS = 2
# Both the owners' scrub and the mirrors' have begun this long after a start.
SCRUB_BEGINS_SECONDS = 35
REFILL_PATIENCE_SECONDS = 3600
# An empty cell has no slow chores to wait for.
MAX_EMPTY_SECONDS = 60


def fill(fleet: Fleet, size: str) -> list[str]:
    """Returns the flags with which a later load uses these records."""
    short = ["--duration", "1ms", "--warmup", "0s", "--read-back", "1", "--timeout", "10s"]
    done = fleet.load("--preload", size, *KEY_SPACE, "--threads", "8", *short)["preload"]
    print(f"{done['keys']} records in {done['seconds']:.0f} s", flush=True)
    time.sleep(REST_SECONDS)
    return [*KEY_SPACE, "--preloaded", size]


def cached_bytes(fleet: Fleet) -> dict[str, int]:
    """What the page cache holds of each segment."""
    paths = [
        path
        for host in fleet.hosts.values()
        for path in glob.glob(f"{glob.escape(host['disk'])}/tenants/*/*.seg")
    ]
    command = ["xargs", "-0", "fincore", "--bytes", "--noheadings", "--output", "RES,FILE"]
    # It complains of those that have gone meanwhile.
    said = subprocess.run(command, input="\0".join(paths), capture_output=True, text=True, check=False)
    if paths and not said.stdout:
        sys.exit(f"fincore failed: {said.stderr[:200]}")
    return {path.strip(): int(size) for size, path in re.findall(r"(\d+) (.+)", said.stdout)}


def trim_page_cache(fleet: Fleet, limit_bytes: float) -> None:
    """Evicts segments at random, which is harder on a host than the kernel's own choice."""
    cached = cached_bytes(fleet)
    excess = sum(cached.values()) - limit_bytes
    for path in random.sample(list(cached), len(cached)):
        if excess > 0 and cached[path]:
            with suppress(FileNotFoundError), open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            excess -= cached[path]


@contextmanager
def small_page_cache(fleet: Fleet) -> Iterator[None]:
    """Unlike a control group, this needs no root, and does not count the hosts' own memory."""
    limit_bytes = CACHED_SHARE * sum(
        disk_bytes(Path(host["disk"], "tenants")) for host in fleet.hosts.values()
    )
    ended = threading.Event()

    def keep_trimming() -> None:
        while not ended.wait(TRIM_SECONDS):
            trim_page_cache(fleet, limit_bytes)

    trim_page_cache(fleet, limit_bytes)
    with ThreadPoolExecutor() as pool:
        trimming = pool.submit(keep_trimming)
        try:
            yield
        finally:
            ended.set()
        trimming.result()


def costs(fleet: Fleet) -> Figures:
    return {
        "seconds": time.monotonic(),
        "cpu": cpu_seconds(fleet.host["pid"]),
        "read": proc_field(fleet.host["pid"], "io", "rchar"),
        "fetched": proc_field(fleet.host["pid"], "io", "read_bytes"),
    }


def scrub(options: Options) -> Figures:
    """What a full host that has no clients reads, and what that leaves in the page cache."""
    with fresh(options, shape(1, 1)) as fleet:
        fill(fleet, options.host_size)
        fleet.restart()
        time.sleep(SCRUB_BEGINS_SECONDS)
        trim_page_cache(fleet, 0)
        before = costs(fleet)
        time.sleep(options.seconds)
        spent = since(before, costs(fleet))
        return {
            "MB read a second": spent["read"] / spent["seconds"] / 1e6,
            "cores": spent["cpu"] / spent["seconds"],
            "MB of page cache": sum(cached_bytes(fleet).values()) / 1e6,
        }


def refill(fleet: Fleet, seconds: int, flags: list[str]) -> Figures:
    """One host comes back with an empty disk. The other hosts' tenants are timed for its first `seconds`."""
    tenants = [it for it in fleet.cluster["tenants"] if it not in fleet.owned]
    kill(fleet.host)
    for folder in "tenants", "log":
        shutil.rmtree(Path(fleet.host["disk"], folder), ignore_errors=True)
    os.sync()
    times = ["--duration", f"{seconds}s", "--warmup", f"{WARMUP_SECONDS}s", "--read-back", "20"]
    load = fleet.start_load(*times, *flags, tenants=tenants)
    time.sleep(WARMUP_SECONDS)
    began, process = time.monotonic(), subprocess.Popen(fleet.host["argv"], stderr=subprocess.DEVNULL)
    fleet.end_with_it(process)

    def is_whole() -> bool:
        figures = [fleet.metrics(host) for host in fleet.hosts.values()]
        serving = sum(it['tenants{state="serving"}'] for it in figures)
        return serving == len(fleet.tenants) and not any(it["missing_copies"] for it in figures)

    took = float("inf")
    while took > REFILL_PATIENCE_SECONDS > time.monotonic() - began:
        time.sleep(0.5)
        with suppress(OSError):
            took = time.monotonic() - began if is_whole() else took
    megabytes = disk_bytes(Path(fleet.host["disk"], "tenants")) / 1e6
    return {"refill s": took, "refill MB/s": megabytes / took, "refill, p99 ms": p99(load.report())}


def full_cell(options: Options) -> Figures:
    """The peak with as many reads on an empty cell, on a full one beside the scrub, and during a refill."""
    with fresh(options, shape(3, 3)) as fleet:
        empty = hold("empty", fleet, min(options.seconds, MAX_EMPTY_SECONDS), "--reads", "0.5")
        figures = {"empty, p99 ms": p99(empty)}
        keys = fill(fleet, options.host_size)
        with small_page_cache(fleet):
            before = costs(fleet)
            report = hold("full", fleet, options.seconds, *keys, "--reads", "0.5")
            spent = since(before, costs(fleet))
            figures |= {
                "full, p99 ms": p99(report),
                "full, reads' p99 ms": report["reads"]["p99_ms"],
                "full, a host's cores": spent["cpu"] / spent["seconds"],
                "full, a host's MB read a second": spent["read"] / spent["seconds"] / 1e6,
                "full, a host's MB from the drive a second": spent["fetched"] / spent["seconds"] / 1e6,
                "full, a host's MiB": peak_mib(fleet),
            }
            return figures | refill(fleet, options.refill_seconds, ["--reads", "0.5"])


CASES: dict[str, Case] = {"scrub": scrub, "full-cell": full_cell}
