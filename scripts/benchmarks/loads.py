"""Measures a write's wait and a host's rate, with the ledger 30 ms away. Every answer is checked.

Each line gives waits in ms, as p50/p99/p99.9. In brackets is what the load cost one host: the mean wait in
each stage of a commit (queue+sync+publish), commits a second, busy cores, committers, peak memory,
the whole fleet's disk bytes written for each byte stored, and the time to boot after a kill at the end of
the load.
"""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

import plot
from local_fleet import (
    ROOT,
    WARMUP_SECONDS,
    Case,
    Figures,
    Fleet,
    Options,
    confine,
    disk_bytes,
    fresh,
    proc_field,
    shape,
    since,
    waits,
)

RECORDS = "--reads 0.5 --expiring 0.5".split()
MIX = [*RECORDS, "--objects", "0.1"]
HOST_CORES = 8
# Long enough for a quiet tenant's commits to be folded and cleaned.
SETTLE_SECONDS = 35
CURVE_RATES = [1_200, 5_000, 15_000, 40_000, 100_000, 160_000, 250_000]
QUIET_TENANTS = 100
OVERLOAD_FACTOR = 3


def measure(label: str, fleet: Fleet, seconds: int, *flags: str, one_host: bool = False) -> Figures:
    """Prints one line, and returns its chief figures. The p99 is infinite if any request failed."""
    times = ["--duration", f"{seconds}s", "--warmup", f"{WARMUP_SECONDS}s", "--read-back", "1000"]
    load = fleet.start_load(*times, *flags, tenants=fleet.owned if one_host else None)
    time.sleep(WARMUP_SECONDS)
    before = fleet.counters()
    time.sleep(seconds)
    after = fleet.counters()
    spent, report = since(before, after), load.report()
    bulk = report["bulk"]

    def mean(name: str) -> float:
        return spent[f"{name}_sum"] / max(spent[f"{name}_count"], 1)

    figures = [f"{report['writes']['rate']:.0f} writes/s {waits(report['writes'])}"]
    if report["reads"]["count"]:
        figures.append(f"reads {waits(report['reads'])}")
    if bulk:
        figures.append(f"bulk {bulk['written_mb_per_s']:.0f} MB/s {waits(bulk['writes'])}")
    if failed := report["failed"] + (bulk["failed"] if bulk else 0):
        figures.append(f"{failed} FAILED")
    figures.append(f"lag {report['generator_lag']['p99_ms']:.1f}")
    stored_mb_per_s = sum(it["written_mb_per_s"] for it in (report, bulk) if it)
    cores = spent["cpu_seconds"] / seconds
    memory_mib = proc_field(fleet.host["pid"], "status", "VmHWM") // 1024
    disk_factor = spent["disk_bytes"] / (stored_mb_per_s * 1e6 * seconds)
    costs = [
        "+".join(f"{mean(f'wait_{it}_seconds') * 1e3:.2f}" for it in ("queue", "sync", "publish")),
        f"{spent['commit_bytes_count'] / seconds:.0f} commits/s",
        f"{cores:.2f} cores",
        f"{after.get('committers', 1):.0f} committers",
        f"{memory_mib} MiB",
        f"disk x{disk_factor:.1f}",
        f"boot {fleet.restart():.2f} s",
    ]
    print(f"{label}{', '.join(figures)} [{', '.join(costs)}]", flush=True)
    return {
        f"{label}p50 ms": report["writes"]["p50_ms"],
        f"{label}p99 ms": float("inf" if failed else report["writes"]["p99_ms"]),
        f"{label}µs a write": 1e6 * cores / report["hosts"][fleet.host["name"]]["writes"]["rate"],
        f"{label}MiB": memory_mib,
        f"{label}disk bytes a byte": disk_factor,
    }


def at_peak(*flags: str, shim: tuple[str, ...] = ()) -> Case:
    def case(options: Options) -> Figures:
        with fresh(options, shape(3, 3), shim) as fleet:
            return measure("", fleet, options.seconds, "--rate", "1200", "--threads", "2", *flags)

    return case


def many_hosts(options: Options) -> Figures:
    """They keep 32 cores about half busy, so their tail is much like a fleet's."""
    with fresh(options, [*shape(18, 3), "--threads", "2"]) as fleet:
        return measure("", fleet, options.seconds, "--rate", "1200", "--threads", "4", *RECORDS)


def small_hosts(options: Options, *flags: str) -> Figures:
    figures: Figures = {}
    for rate in options.rates or [10_000, 15_000]:
        with fresh(options, [*shape(3, 3), "--threads", "4"]) as fleet:
            fleet.confine_hosts(4)
            load = ["--rate", str(rate), "--threads", str(max(4, rate // 2_500)), *RECORDS, *flags]
            figures |= measure(f"{rate}: ", fleet, options.seconds, *load)
    return figures


def one_client(options: Options) -> Figures:
    """So seldom that nearly every write finds the fleet idle."""
    with fresh(options, shape(3, 3)) as fleet:
        load = ["--first-tenants", "1", "--rate", "10", "--burst", "1", "--duration", f"{options.seconds}s"]
        return {"p50 ms": fleet.load(*load)["writes"]["p50_ms"]}


def hot(options: Options) -> Figures:
    with fresh(options, shape(3, 3, tenants=1)) as fleet:
        return measure("", fleet, options.seconds, "--total-rate", "10000", "--connections", "64")


def beside_bulk(options: Options) -> Figures:
    with fresh(options, shape(3, 3)) as fleet:
        return measure("", fleet, options.seconds, "--rate", "1200", "--bulk", "50MB", one_host=True)


def on_eight_cores(options: Options, copies: int, rate: int) -> Figures:
    """With three copies, two more hosts are the mirrors, and take no load of their own."""
    flags = [*shape(copies, copies), "--threads", str(HOST_CORES)]
    with fresh(options, flags) as fleet:
        fleet.confine_hosts(HOST_CORES)
        # One thread of the generator falls behind in the bursts of a middling rate.
        load = ["--rate", str(rate), "--threads", str(max(4, rate // 25_000))]
        return measure(f"{rate}: ", fleet, options.seconds, *load, one_host=True)


def rates(options: Options, copies: int) -> Figures:
    figures: Figures = {}
    for rate in options.rates or ([100_000] if copies == 1 else [50_000, 75_000]):
        figures |= on_eight_cores(options, copies, rate)
    return figures


def all_hosts(options: Options, *flags: str) -> Figures:
    """The default fleet, with each of its three hosts at the rate."""
    figures: Figures = {}
    for rate in options.rates or [10_000, 50_000]:
        with fresh(options, shape(3, 3)) as fleet:
            load = ["--rate", str(rate), "--threads", str(max(4, rate // 12_500)), *flags]
            figures |= measure(f"{rate}: ", fleet, options.seconds, *load)
    return figures


def overload(options: Options) -> Figures:
    """Most tenants of a host share the peak, while the others offer three times what they get flat out."""
    with fresh(options, [*shape(1, 1), "--threads", str(HOST_CORES)]) as fleet, ThreadPoolExecutor() as pool:
        fleet.confine_hosts(HOST_CORES)
        quiet, loud = fleet.owned[:QUIET_TENANTS], fleet.owned[QUIET_TENANTS:]
        even = "--tenant-skew 0 --key-space loud --threads 8 --read-back 0 --warmup 0s".split()
        flat_out = fleet.load(*even, "--preload", "500MB", "--duration", "0s", tenants=loud)["preload"]
        offered = OVERLOAD_FACTOR * flat_out["keys"] / flat_out["seconds"]
        # It outlasts the quiet load, adds no keys, and gives up on what it cannot send soon.
        flood = ["--rate", f"{offered:.0f}", "--duration", f"{options.seconds + 2 * WARMUP_SECONDS}s"]
        flood += "--preloaded 500MB --new-keys 0 --patience 2s --timeout 30s".split()
        began = time.monotonic()
        flooding = pool.submit(fleet.load, *even, *flood, tenants=loud)
        times = ["--duration", f"{options.seconds}s", "--warmup", f"{WARMUP_SECONDS}s"]
        report = fleet.load(*times, "--read-back", "100", tenants=quiet)
        served = flooding.result()["writes"]["count"] / (time.monotonic() - began)
    others = f"others offered {offered:.0f} writes/s and got {served:.0f}"
    print(f"overload: quiet {waits(report['writes'])}, {report['failed']} failed; {others}", flush=True)
    return {
        "quiet p99 ms": report["writes"]["p99_ms"],
        "quiet failures": report["failed"],
        "others' writes/s": served,
    }


def flooded(options: Options) -> Figures:
    """Three hosts share four cores, and each is offered far more than that can take.

    The backlog is the time from the flood's end until its last request has been answered.
    """
    with fresh(options, shape(3, 3)) as fleet:
        shared, fleet.spare_cores = fleet.spare_cores[:4], fleet.spare_cores[4:]
        for node in [*fleet.hosts.values(), *fleet.cluster["ledger"]]:
            confine(node["pid"], shared if "records" in node["listen"] else fleet.spare_cores)
        flood = "--rate 200000 --threads 12 --patience 2s --timeout 30s --warmup 0s --read-back 10".split()
        load, began = fleet.start_load(*flood, "--duration", f"{options.seconds}s"), time.monotonic()
        report = load.report()
        seconds = time.monotonic() - began - report["read_back"]["seconds"]
    print(f"flooded: waits {waits(report['writes'])}, failures {report['failures']}", flush=True)
    return {
        "acknowledged/s": report["writes"]["count"] / seconds,
        "backlog s": max(0, seconds - options.seconds),
        "longest wait ms": report["writes"]["max_ms"],
        "UNKNOWN": report["failures"].get("UNKNOWN", 0),
    }


def curve(options: Options) -> Figures:
    curves: dict[str, list[tuple[int, float]]] = {}
    for name, copies in (("one copy", 1), ("three copies", 3)):
        curves[name] = []
        for rate in CURVE_RATES:
            figures = on_eight_cores(options, copies, rate)
            curves[name].append((rate, figures[f"{rate}: p99 ms"]))
            if curves[name][-1][1] > plot.MOST_MS:
                break
    Path(options.plot).parent.mkdir(parents=True, exist_ok=True)
    Path(options.plot).write_text(plot.draw(curves))
    return {}


def idle(options: Options) -> Figures:
    """Tenants that have each written about 20 small records, less a fleet with few such tenants."""
    totals, counts = [], (30, 3_030)
    for tenants in counts:
        with fresh(options, shape(3, 3, tenants)) as fleet:
            even = ["--tenant-skew", "0", "--value-size", "100B", "--burst", "1", "--warmup", "0s"]
            fleet.load(*even, "--total-rate", str(2 * tenants), "--duration", "10s")
            time.sleep(SETTLE_SECONDS)
            before = fleet.ledger_operations()
            time.sleep(10)
            traffic = (fleet.ledger_operations() - before) / 10
            memory = sum(proc_field(host["pid"], "status", "VmRSS") for host in fleet.hosts.values())
            disk = sum(disk_bytes(Path(host["disk"], "tenants")) for host in fleet.hosts.values()) / 1024
            totals.append((memory, disk, traffic))
    memory_kib, disk_kib, more = ((b - a) / (counts[1] - counts[0]) for a, b in zip(*totals, strict=True))
    each = f"{memory_kib / 3:.1f} KiB of memory and {disk_kib / 3:.1f} KiB of disk a copy"
    print(f"idle: {each}, {more:.4f} ledger operations/s a tenant", flush=True)
    return {"memory KiB": memory_kib / 3, "disk KiB": disk_kib / 3}


def soak(options: Options) -> Figures:
    """Overwrites and deletes in 3 GB. Ten times in the run it gives one host's disk and memory."""
    churn = ["--preload", "3GB", "--new-keys", "0", "--deletes", "0.1", "--read-back", "1000"]
    with fresh(options, shape(3, 3)) as fleet, ThreadPoolExecutor() as pool:
        load, samples = pool.submit(fleet.load, *churn, "--duration", f"{options.seconds}s"), []
        while not wait([load], timeout=options.seconds / 10).done:
            live = sum(fleet.metrics(host)["live_bytes"] for host in fleet.hosts.values())
            memory = proc_field(fleet.host["pid"], "status", "VmRSS") // 1024
            samples.append(f"x{disk_bytes(Path(fleet.host['disk'])) / live:.2f} {memory} MiB")
        report = load.result()
    seconds = sorted(second["writes"]["p99_ms"] for second in report["timeline"])
    figures = [
        f"{report['writes']['rate']:.0f} writes/s {waits(report['writes'])}",
        f"longest {report['writes']['max_ms']:.0f}, {report['failed']} failed",
        f"the median second's p99 {seconds[len(seconds) // 2]:.1f}",
    ]
    print(f"soak: {', '.join(figures)} [disk over live bytes, and memory: {', '.join(samples)}]", flush=True)
    return {"p99 ms": report["writes"]["p99_ms"], "failures": report["failed"]}


def s3(case: str, options: Options) -> Figures:
    example = "cargo run --quiet --locked --release -p keelbox-s3 --example compare --".split()
    # The case has up to eleven loads.
    flags = ["--keelbox", options.keelbox, "--duration", f"{max(1, options.seconds // 6)}s"]
    figures: Figures = {}
    for line in subprocess.check_output([*example, case, *flags], text=True, cwd=ROOT).splitlines():
        print(line, flush=True)
        what, found = line[11:55].strip(), line[56:]
        if rate := re.match(r"([0-9.]+)( MB)?/s", found):
            figures[f"{what}{rate[2] or ''}/s"] = float(rate[1])
        if p99 := re.search(r"p99 ([0-9.]+) ms", found):
            figures[f"{what}: p99 ms"] = float(p99[1])
    return figures


CASES: dict[str, Case] = {
    "peak": at_peak("--reads", "0.5"),
    "mix": at_peak(*MIX),
    "slow-disk": at_peak("--reads", "0.5", shim=("slow_sync", "-DSYNC_NANOSECONDS=2000000")),
    "lifetimes": at_peak(*RECORDS),
    "stalling-disks": at_peak(*RECORDS, shim=("stalling_sync",)),
    "relayed": at_peak(*RECORDS, "--relay"),
    "connect": at_peak(*RECORDS, "--connect"),
    "many-hosts": many_hosts,
    "small-hosts": small_hosts,
    "small-hosts-relayed": lambda options: small_hosts(options, "--relay"),
    "small-hosts-pooled": lambda options: small_hosts(options, "--relay", "--connections", "8"),
    "one-client": one_client,
    "hot": hot,
    "bulk": beside_bulk,
    "rate": partial(rates, copies=1),
    "rate-mirrored": partial(rates, copies=3),
    "hosts": all_hosts,
    "hosts-steady": lambda options: all_hosts(options, "--burst", "1"),
    "overload": overload,
    "flooded": flooded,
    "idle": idle,
    "soak": soak,
    "curve": curve,
    **{f"s3-{name}": partial(s3, name) for name in ("stream", "small", "sizes", "listing", "neighbours")},
}
