"""Measures a write's wait and a host's rate, with the ledger 30 ms away. Every answer is checked.

Each line gives waits in ms, as p50/p99/p99.9. In brackets is what the load cost one host: the mean wait in
each stage of a commit (queue+sync+publish), commits a second, busy cores, peak memory, the whole
fleet's disk bytes written for each byte stored, and the time to boot after a kill at the end of the load.
"""

import argparse
import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import AbstractContextManager
from pathlib import Path

import plot
from local_fleet import Fleet, Json, disk_bytes, proc_field, running

TENANTS_PER_HOST = 133
HOST_CORES = 8
WARMUP_SECONDS = 2
# Long enough for a quiet tenant's commits to be folded and cleaned.
SETTLE_SECONDS = 35
CURVE_RATES = [1_200, 5_000, 15_000, 40_000, 100_000, 160_000, 250_000]
SCRIPTS = Path(__file__).resolve().parent.parent
QUIET_TENANTS = 100
OVERLOAD_FACTOR = 3
Options = argparse.Namespace
# By names that end in their units. More is better if the unit is a rate, and less otherwise.
Figures = dict[str, float]


def fresh(options: Options, flags: list[str], sync_ms: int = 0) -> AbstractContextManager[Fleet]:
    return running(options.keelbox, options.dir, flags, sync_ms, options.generator, options.disks)


def shape(hosts: int, copies: int, tenants: int | None = None) -> list[str]:
    tenants = TENANTS_PER_HOST * hosts if tenants is None else tenants
    return ["--hosts", str(hosts), "--copies", str(copies), "--tenants", str(tenants)]


def waits(figures: Json) -> str:
    return "/".join(f"{figures[name]:.1f}" for name in ("p50_ms", "p99_ms", "p999_ms"))


def measure(label: str, fleet: Fleet, seconds: int, *flags: str, one_host: bool = False) -> Figures:
    """Prints one line, and returns its chief figures. The p99 is infinite if any request failed."""
    times = ["--duration", f"{seconds}s", "--warmup", f"{WARMUP_SECONDS}s", "--read-back", "1000"]
    with ThreadPoolExecutor() as pool:
        load = pool.submit(fleet.load, *times, *flags, tenants=fleet.owned if one_host else None)
        time.sleep(WARMUP_SECONDS)
        before = fleet.counters()
        time.sleep(seconds)
        spent = {name: value - before.get(name, 0) for name, value in fleet.counters().items()}
        report = load.result()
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
        f"{memory_mib} MiB",
        f"disk x{disk_factor:.1f}",
        f"boot {fleet.boot_seconds():.2f} s",
    ]
    print(f"{label}: {', '.join(figures)} [{', '.join(costs)}]", flush=True)
    return {
        f"{label}: p99 ms": float("inf" if failed else report["writes"]["p99_ms"]),
        f"{label}: cores": cores,
        f"{label}: MiB": memory_mib,
        f"{label}: disk bytes a byte": disk_factor,
    }


def peak(options: Options, label: str = "peak", sync_ms: int = 0) -> Figures:
    with fresh(options, shape(3, 3), sync_ms) as fleet:
        return measure(label, fleet, options.seconds, "--rate", "1200", "--reads", "0.5")


def hot(options: Options) -> Figures:
    with fresh(options, shape(3, 3, tenants=1)) as fleet:
        return measure("hot", fleet, options.seconds, "--total-rate", "10000", "--connections", "64")


def beside_bulk(options: Options) -> Figures:
    with fresh(options, shape(3, 3)) as fleet:
        return measure("bulk", fleet, options.seconds, "--rate", "1200", "--bulk", "50MB", one_host=True)


def on_eight_cores(options: Options, copies: int, rate: int) -> Figures:
    """With three copies, two more hosts are the mirrors, and take no load of their own."""
    flags = [*shape(copies, copies), "--threads", str(HOST_CORES)]
    with fresh(options, flags) as fleet:
        fleet.confine_hosts(HOST_CORES)
        # One thread of the generator falls behind in the bursts of a middling rate.
        load = ["--rate", str(rate), "--threads", str(max(4, rate // 25_000))]
        return measure(f"rate {rate} x{copies}", fleet, options.seconds, *load, one_host=True)


def rates(options: Options, copies: int) -> Figures:
    figures: Figures = {}
    for rate in options.rates:
        figures |= on_eight_cores(options, copies, rate)
    return figures


def all_hosts(options: Options, label: str, *flags: str) -> Figures:
    """The default fleet, with each of its three hosts at the rate."""
    figures: Figures = {}
    for rate in options.rates:
        with fresh(options, shape(3, 3)) as fleet:
            load = ["--rate", str(rate), "--threads", str(max(4, rate // 12_500)), *flags]
            figures |= measure(f"{label} {rate}", fleet, options.seconds, *load)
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
        "overload: quiet p99 ms": report["writes"]["p99_ms"],
        "overload: quiet failures": report["failed"],
        "overload: others' writes/s": served,
    }


def curve(options: Options) -> Figures:
    curves: dict[str, list[tuple[int, float]]] = {}
    for name, copies in (("one copy", 1), ("three copies", 3)):
        curves[name] = []
        for rate in CURVE_RATES:
            figures = on_eight_cores(options, copies, rate)
            curves[name].append((rate, figures[f"rate {rate} x{copies}: p99 ms"]))
            if curves[name][-1][1] > plot.MOST_MS:
                break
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
            memory = sum(proc_field(host["pid"], "status", "VmRSS") for host in fleet.hosts)
            disk = sum(disk_bytes(Path(host["disk"], "tenants")) for host in fleet.hosts) / 1024
            totals.append((memory, disk, traffic))
    memory_kib, disk_kib, more = ((b - a) / (counts[1] - counts[0]) for a, b in zip(*totals, strict=True))
    each = f"{memory_kib / 3:.1f} KiB of memory and {disk_kib / 3:.1f} KiB of disk a copy"
    print(f"idle: {each}, {more:.4f} ledger operations/s a tenant", flush=True)
    return {"idle: memory KiB": memory_kib / 3, "idle: disk KiB": disk_kib / 3}


def soak(options: Options) -> Figures:
    """Overwrites and deletes in 3 GB. Ten times in the run it gives one host's disk and memory."""
    churn = ["--preload", "3GB", "--new-keys", "0", "--deletes", "0.1", "--read-back", "1000"]
    with fresh(options, shape(3, 3)) as fleet, ThreadPoolExecutor() as pool:
        load, samples = pool.submit(fleet.load, *churn, "--duration", f"{options.seconds}s"), []
        while not wait([load], timeout=options.seconds / 10).done:
            live = sum(fleet.metrics(host)["live_bytes"] for host in fleet.hosts)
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
    return {"soak: p99 ms": report["writes"]["p99_ms"], "soak: failures": report["failed"]}


def valkey(options: Options) -> Figures:
    subprocess.run([SCRIPTS / "bench-records", "set"], check=True)
    return {}


CASES: dict[str, Callable[[Options], Figures]] = {
    "peak": peak,
    "slow-disk": lambda options: peak(options, "slow-disk", sync_ms=2),
    "hot": hot,
    "bulk": beside_bulk,
    "rate": lambda options: rates(options, copies=1),
    "rate-mirrored": lambda options: rates(options, copies=3),
    "hosts": lambda options: all_hosts(options, "hosts"),
    "hosts-steady": lambda options: all_hosts(options, "hosts-steady", "--burst", "1"),
    "overload": overload,
    "idle": idle,
    "soak": soak,
    "curve": curve,
    "valkey": valkey,
}


def add_fleet_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", help="where to keep the fleets' data (default: a temporary folder)")
    parser.add_argument(
        "--disks",
        type=lambda text: text.split(","),
        default=[],
        help="folders on separate disks, one for each host (default: all share --dir)",
    )
    parser.add_argument("--seconds", type=int, default=60, help="how long each load is held (default: 60)")
    parser.set_defaults(generator=None)


def add_rates_argument(parser: argparse.ArgumentParser, default: str | None) -> None:
    parser.add_argument(
        "--rates",
        type=lambda text: [int(rate) for rate in text.split(",")],
        default=default,
        help=f"writes a second, for the cases of rates and of hosts (default: {default or 'by the case'})",
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        "scripts/bench", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)} (default: all)")
    add_fleet_arguments(parser)
    add_rates_argument(parser, "100000,250000")
    parser.add_argument("--plot", default=SCRIPTS.parent / "docs/latency.svg", help="where curve draws")
    options = parser.parse_args()
    options.keelbox = os.environ["KEELBOX_BIN"] = os.path.abspath(os.environ["KEELBOX_BIN"])
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    for name in options.cases or CASES:
        CASES[name](options)


if __name__ == "__main__":
    main()
