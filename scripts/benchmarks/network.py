"""Measures a write's wait with real TCP over a lossy or narrow path to the ledger. Every answer is checked.

Three hosts have the peak and as many reads. The path is clean for the warm-up, and again after the case,
when a second load shows whether the waits have come back. It needs root, `ip`, `unshare` and a C compiler.
"""

import json
import re
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from local_fleet import WARMUP_SECONDS, Case, Figures, Json, Load, Options, metrics
from testbed import PRIVATE, Fleet
from wide_area import Conditions, WideArea, wide_area

COUNTER = re.compile(r"_(total|count)\b")
CONNECTING_SECONDS = 2
# The waits must be as on a clean path so long after a fault, and are then measured for so long.
RECOVERY_SECONDS, AFTERWARDS_SECONDS = 2, 4


@dataclass(frozen=True)
class Trial:
    conditions: Conditions
    # Of each host, in writes a second.
    rate: int = 1200
    has_dead_replica: bool = False
    most_seconds: int = sys.maxsize


TRIALS = {
    "loss-0": Trial(Conditions()),
    "loss-0.1": Trial(Conditions(loss=0.001)),
    "loss-1": Trial(Conditions(loss=0.01)),
    "loss-3": Trial(Conditions(loss=0.03)),
    "loss-bursts": Trial(Conditions(loss=0.01, burst_packets=10)),
    "loss-one-down": Trial(Conditions(loss=0.001), has_dead_replica=True),
    "loss-0-busy": Trial(Conditions(), rate=10_000),
    "loss-busy": Trial(Conditions(loss=0.001), rate=10_000),
    "narrow": Trial(Conditions(mbit_per_s=5), most_seconds=5),
    "narrower": Trial(Conditions(mbit_per_s=1), most_seconds=10),
    "jitter": Trial(Conditions(jitter_ms=2.5)),
}


def start_load(fleet: Fleet, generator: str, trial: Trial, at: int, warmup: int, seconds: int) -> Load:
    command = [generator, "bench", "--json", f"--cluster={fleet.folder}/load/cluster.json"]
    command += [f"--start-at={at}", f"--warmup={warmup}s", f"--duration={seconds}s", f"--rate={trial.rate}"]
    # A client that left a slow host would measure the relay.
    return Load([*command, *"--reads=0.5 --threads=2 --timeout=10s --read-back=5".split()])


def counters(fleet: Fleet) -> Counter[str]:
    """Of all the hosts together."""
    tls, total = ssl.create_default_context(cafile=fleet.folder / "keys" / "ca.pem"), Counter[str]()
    for host in fleet.hosts:
        own = metrics(f"{host.machine.address}:{host.ports['metrics']}", tls)
        total.update({name: int(value) for name, value in own.items() if COUNTER.search(name)})
    return total


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def measure(fleet: Fleet, area: WideArea, trial: Trial, generator: str, seconds: int) -> Figures:
    began = int(time.time()) + 1 + CONNECTING_SECONDS + WARMUP_SECONDS
    during = start_load(fleet, generator, trial, began - WARMUP_SECONDS, WARMUP_SECONDS, seconds)
    after = start_load(fleet, generator, trial, began + seconds, RECOVERY_SECONDS, AFTERWARDS_SECONDS)
    sleep_until(began)
    first, sent = counters(fleet), area.set(trial.conditions)
    sleep_until(began + seconds)
    sent, spent = area.set(Conditions()) - sent, counters(fleet) - first
    report, afterwards = during.report(), after.report()
    each_second: list[Json] = [it["writes"] for it in report["timeline"]]
    mbits = [sent[it.address] * 8e-6 / seconds / len(area.hosts) for it in area.replicas]
    print("each second's p99:", *(f"{it['p99_ms']:.0f}" for it in each_second), file=sys.stderr)
    print("Mbit/s from a host to each replica:", *(f"{it:.1f}" for it in mbits), file=sys.stderr)
    bare = {name.split('"')[1]: count for name, count in spent.items() if name.startswith("bare_")}
    print(f"of {spent['commit_bytes_count']} commits, bare for:", bare, file=sys.stderr)
    return {
        "p50 ms": report["writes"]["p50_ms"],
        "p99 ms": report["writes"]["p99_ms"],
        "longest ms": report["writes"]["max_ms"],
        "worst later second's p99 ms": max(it["p99_ms"] for it in each_second[1:] or each_second),
        "p99 afterwards ms": afterwards["writes"]["p99_ms"],
        "failed requests": report["failed"] + afterwards["failed"],
        "fences": (counters(fleet) - first)["fences_total"],
        "riders %": 100 * spent["riding_commits_total"] / max(spent["commit_bytes_count"], 1),
        "to a replica Mbit": max(mbits),
    }


def run_inside(name: str, keelbox: str, generator: str, seconds: str, folder: str) -> Figures:
    trial = TRIALS[name]
    with wide_area(3, 3, Path(folder)) as area:
        fleet = Fleet(keelbox, Path(folder), area.replicas, area.hosts, is_delayed=False)
        fleet.create()
        fleet.wait_until_whole()
        if trial.has_dead_replica:
            fleet.stop("KILL", fleet.follower())
        return measure(fleet, area, trial, generator, min(int(seconds), trial.most_seconds))


def in_namespaces(script: str, name: str, options: Options) -> Figures:
    """Has `script` run a case. Every process of it ends with the first of its namespace."""
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        unshare = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", *PRIVATE]
        words = [name, options.keelbox, options.generator, str(options.seconds), folder]
        return dict(json.loads(subprocess.check_output([*unshare, sys.executable, "-B", script, *words])))


def run(name: str, options: Options) -> Figures:
    figures = in_namespaces(__file__, name, options)
    print(", ".join(f"{name} {value:.1f}" for name, value in figures.items()), flush=True)
    # Neither more nor less of these is better.
    return {name: value for name, value in figures.items() if not name.endswith(("%", "Mbit"))}


CASES: dict[str, Case] = {name: partial(run, name) for name in TRIALS}

if __name__ == "__main__":
    print(json.dumps(run_inside(*sys.argv[1:])))
