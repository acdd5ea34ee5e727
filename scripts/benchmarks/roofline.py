"""Sets what a write waits and costs beside the floor that this machine's pieces allow."""

import json
import os
import re
import shlex
import shutil
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from local_fleet import LEDGER_RTT_MS, WARMUP_SECONDS, Figures, Fleet, Json, Options, fresh, shape, since

HOSTS = COPIES = REPLICAS = 3
# What an anchor adds to the ledger's disks and links, signature included.
ANCHOR_BYTES = 210
# Counting slows a process, so it has seconds of its own after the timed ones.
COUNT_SECONDS = 2
ALLOCATORS = ["_rjem_malloc", "_rjem_mallocx", "_rjem_rallocx", "_rjem_calloc"]
TRACEPOINTS = {
    "system calls": "raw_syscalls:sys_enter",
    "syncs": "syscalls:sys_enter_fdatasync",
    "sends": "syscalls:sys_enter_sendto,syscalls:sys_enter_writev,syscalls:sys_enter_sendmsg",
}


def wake_ups(pid: int) -> int:
    """How often its threads have slept."""
    total = 0
    for status in Path(f"/proc/{pid}/task").glob("*/status"):
        with suppress(OSError):
            total += sum(map(int, re.findall(r"^voluntary_ctxt_switches:\s+(\d+)", status.read_text(), re.M)))
    return total


def counters(fleet: Fleet) -> Figures:
    loopback = Path("/sys/class/net/lo/statistics")
    return fleet.counters() | {
        "wake_ups": wake_ups(fleet.host["pid"]),
        "packets": int((loopback / "tx_packets").read_text()),
        "network_bytes": int((loopback / "tx_bytes").read_text()),
    }


def perf_count(pid: int, events: dict[str, str]) -> dict[str, float]:
    """Each name's events a second. It lacks those that this machine or user cannot count."""
    command = ["perf", "stat", "-x;", "-e", ",".join(events.values()), "-p", str(pid)]
    done = subprocess.run([*command, "sleep", str(COUNT_SECONDS)], capture_output=True, text=True)
    counts = [line.split(";")[0] for line in done.stderr.splitlines() if line.count(";") > 2]
    names = [name for name, listed in events.items() for _ in listed.split(",")]
    rates: dict[str, float] = {}
    for name, count in zip(names, counts, strict=False):
        if count.isdigit():
            rates[name] = rates.get(name, 0) + int(count) / COUNT_SECONDS
    return rates


def allocator_breakpoints(pid: int) -> str:
    """Events that count the calls of the allocator, in a build that has no counter of its own."""
    program = os.readlink(f"/proc/{pid}/exe")
    mapped = next(
        line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if line.endswith(program)
    )
    symbols = [line.split() for line in subprocess.check_output(["nm", program], text=True).splitlines()]
    offsets = [int(symbol[0], 16) for symbol in symbols if symbol[-1] in ALLOCATORS]
    return ",".join(f"mem:{int(mapped.split('-')[0], 16) + offset:#x}:x" for offset in offsets)


def count_events(fleet: Fleet, options: Options) -> dict[str, float]:
    pid = fleet.host["pid"]
    if not (shutil.which("perf") and shutil.which("nm")):
        return {}
    rates = perf_count(pid, TRACEPOINTS)
    if options.profile:
        record = ["perf", "record", "-q", "-g", "-e", "cpu-clock", "-o", options.profile, "-p", str(pid)]
        subprocess.run([*record, "sleep", str(COUNT_SECONDS)], check=True)
    # A busy host cannot bear a trap at every allocation, so this comes last, and is set beside its pace.
    before, began = fleet.metrics(fleet.host)["commit_writes_sum"], time.monotonic()
    allocations = perf_count(pid, {"allocations": allocator_breakpoints(pid)})
    slowed = (fleet.metrics(fleet.host)["commit_writes_sum"] - before) / (time.monotonic() - began)
    return rates | allocations | {"transactions": slowed}


def floor_waits(pieces: Json) -> dict[str, float]:
    """In µs, for a write that meets no queue."""
    hop, sync = pieces["pass a message that wakes"]["wait_us"], pieces["sync a page"]["wait_us"]
    sealing = sum(pieces[name]["wait_us"] for name in ("encrypt a value", "hash a value"))
    return {
        "until it is sealed": pieces["insert a key"]["wait_us"],
        "until it is published": sealing + pieces["sign an anchor"]["wait_us"] + hop + sync + hop,
        "to and from the client": 2 * hop,
    }


def floor_costs(pieces: Json, requests: float, value_bytes: float) -> tuple[Figures, Figures]:
    """A host's costs for one write among `requests`: if it shares all that can be shared, and if nothing."""
    price = {name: cost["processor_us"] for name, cost in pieces.items()}
    mirrors = COPIES - 1
    # A message has two ends. A host has one end of two messages for each request, mirror and witness.
    exchanges = requests + 2 * mirrors + REPLICAS * requests
    # TLS from the client; sealing; and for each mirror TLS at both ends and the check of the frame.
    encryptions = requests + 1 + 3 * mirrors
    work = encryptions * price["encrypt a value"] + price["hash a value"]
    work += requests * price["insert a key"] + price["sign an anchor"]
    streamed = 2 * COPIES * value_bytes * price["sync 4 MiB"] / (4 << 20)
    shared = {
        "processor µs": work + requests * price["pass a message"] + streamed,
        "wake-ups": 0,
        "syncs": 0,
        "sends": requests,
        "the fleet's packets": 2 * requests,
        "the fleet's network bytes": (requests + mirrors) * value_bytes + REPLICAS * ANCHOR_BYTES,
        # A commit is written to the log, and then to its folder.
        "the fleet's disk bytes": 2 * COPIES * value_bytes + REPLICAS * ANCHOR_BYTES,
    }
    alone = shared | {
        "processor µs": work + exchanges * price["pass a message that wakes"] + COPIES * price["sync a page"],
        "wake-ups": exchanges + COPIES,
        "syncs": COPIES,
        "sends": exchanges,
        "the fleet's packets": 2 * (exchanges - mirrors),
        "the fleet's disk bytes": (COPIES + REPLICAS) * 4096 + COPIES * value_bytes,
    }
    return shared, alone


def table(title: str, columns: dict[str, Figures]) -> None:
    print(f"\n{title:32}", *(f"{name:>14}" for name in columns))
    for row in list(columns.values())[-1]:
        values = [column.get(row) for column in columns.values()]
        cells = ["" if it is None else f"{it:,.{0 if it >= 100 else 2}f}" for it in values]
        print(f"{row:32}", *(f"{cell:>14}" for cell in cells))


def measure(options: Options, rate: int, pieces: Json) -> Figures:
    seconds = options.seconds
    flags = [
        "--rate",
        str(rate),
        "--warmup",
        f"{WARMUP_SECONDS}s",
        "--read-back",
        "100",
        *shlex.split(options.load),
    ]
    flags += ["--threads", str(max(2, rate // 8_000))]
    threads = [f"--threads={options.threads}"] if options.threads else []
    with fresh(options, shape(HOSTS, COPIES) + threads) as fleet:
        load = fleet.start_load(*flags, "--duration", f"{seconds}s")
        time.sleep(WARMUP_SECONDS)
        before = counters(fleet)
        time.sleep(seconds)
        spent = since(before, counters(fleet))
        report = load.report()
        load = fleet.start_load(*flags, "--duration", f"{4 * COUNT_SECONDS}s", "--timeout", "30s")
        time.sleep(WARMUP_SECONDS)
        events = count_events(fleet, options)
        load.report()

    writes, all_writes = report["writes"]["count"] / HOSTS, report["writes"]["count"]
    stages = {"sealed": "queue", "published": "publish"}
    waits = {
        f"until it is {name}": 1e6 * spent[f"wait_{it}_seconds_sum"] / spent[f"wait_{it}_seconds_count"]
        for name, it in stages.items()
    }
    waits["until it is published"] -= 1e3 * LEDGER_RTT_MS
    waits["to and from the client"] = 1e3 * (report["writes"]["mean_ms"] - LEDGER_RTT_MS) - sum(
        waits.values()
    )
    columns = {"floor": floor_waits(pieces), "measured": waits}
    table(
        "Mean µs over the round trip",
        {name: it | {"in all": sum(it.values())} for name, it in columns.items()},
    )

    transactions = events.pop("transactions", 0)
    costs = {
        "processor µs": 1e6 * spent["cpu_seconds"] / writes,
        "wake-ups": spent["wake_ups"] / writes,
        **{name: count * seconds / writes for name, count in events.items()},
        "the fleet's packets": spent["packets"] / all_writes,
        "the fleet's network bytes": spent["network_bytes"] / all_writes,
        "the fleet's disk bytes": spent["disk_bytes"] / all_writes,
        "a replica's processor µs": 1e6 * spent["replica_cpu_seconds"] / all_writes,
    }
    if "allocations" in events:
        costs["allocations"] = events["allocations"] / transactions * spent["commit_writes_sum"] / writes
    requests = 1 + report["reads"]["count"] / all_writes
    shared, alone = floor_costs(pieces, requests, report["written_mb_per_s"] * 1e6 * seconds / all_writes)
    if megahertz := re.search(r"cpu MHz\s*: ([0-9.]+)", Path("/proc/cpuinfo").read_text()):
        for column in (shared, alone, costs):
            column["thousand cycles"] = column["processor µs"] * float(megahertz[1]) / 1e3
    table(
        f"For each write, at {rate}/s a host",
        {"floor, shared": shared, "floor, alone": alone, "measured": costs},
    )
    percentiles = {f"{it} ms": report["writes"][f"{it}_ms"] for it in ("p50", "p99")}
    figures = (
        percentiles
        | {"failures": report["failed"]}
        | {f"µs {name}": it for name, it in waits.items()}
        | costs
    )
    return {f"{rate}: {name}": value for name, value in figures.items()}


def roofline(options: Options) -> Figures:
    folder = options.disks[0] if options.disks else options.dir or tempfile.gettempdir()
    pieces = json.loads(subprocess.check_output([options.generator, "bench", "--json", "--pieces", folder]))
    columns = {it: {name: cost[f"{it}_us"] for name, cost in pieces.items()} for it in ("processor", "wait")}
    table("This machine's pieces, in µs", columns)
    figures: Figures = {}
    for rate in options.rates or [1200]:
        figures |= measure(options, rate, pieces)
    return figures
