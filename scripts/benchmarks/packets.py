"""Counts what a request costs in TCP segments, system calls and wake-ups, by cause. Every answer is checked.

Three hosts hide a relay's cost, since many connections share each trunk's packets. On 300 hosts few do.
So `packets` has three hosts at the peak, for the holders and the witnesses. `packets-relayed` has many hosts
with a few connections each, for the trunks. Both need root, `ip`, `ss`, `unshare`, `perf` and a C compiler.
"""

import json
import re
import subprocess
import sys
import time
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from local_fleet import TENANTS_PER_HOST, WARMUP_SECONDS, Case, Figures, Load, Options
from network import CONNECTING_SECONDS, counters, in_namespaces, sleep_until
from testbed import Fleet, Machine
from wide_area import HOSTS, REPLICAS, wide_area

MOST_SECONDS, IDLE_SECONDS, THREADS = 8, 4, 2
# A tenant's mean at the peak.
WRITES_A_SECOND = 9
CLIENTS = Machine("", ("sh", "-c"))
CAUSES = {
    ("client", "host"): "from clients",
    ("host", "client"): "to clients",
    ("host", "host"): "between hosts",
    ("host", "replica"): "to the ledger",
    ("replica", "host"): "from the ledger",
    ("replica", "replica"): "between replicas",
}
EVENTS = {"raw_syscalls:sys_enter": "system calls", "context-switches": "context switches"}


@dataclass(frozen=True)
class Shape:
    hosts: int
    tenants_each: int
    # The flags of each load, by its name. An idle one keeps its connections open.
    loads: dict[str, str]


SPARSE = "--tenant-skew=0 --burst=1"
SHAPES = {
    "packets": Shape(3, TENANTS_PER_HOST, {"direct": "", "idle": "--rate=0"}),
    "packets-relayed": Shape(
        12, 5, {"direct": SPARSE, "relayed": f"{SPARSE} --balancer", "idle": "--rate=0 --balancer"}
    ),
}


def kind_of(address: str) -> str:
    return {HOSTS: "host", REPLICAS: "replica"}.get(address.rpartition(".")[0], "client")


def segments(machines: list[Machine]) -> Counter[tuple[str, str, str]]:
    """What each open socket has sent, by its addresses, cause and kind of segment."""
    shells = [
        subprocess.Popen([*it.shell, "ss -tinHO"], stdout=subprocess.PIPE, text=True) for it in machines
    ]
    sent = Counter[tuple[str, str, str]]()
    for line in (line for shell in shells for line in shell.communicate()[0].splitlines()):
        ends = line.split()[3:5]
        near, far = (kind_of(it.rpartition(":")[0]) for it in ends)
        counts = Counter({name: int(count) for name, count in re.findall(r" (\w*segs_out):(\d+)", line)})
        socket, cause = " ".join(ends), CAUSES[near, far]
        sent[socket, cause, "data"] = counts["data_segs_out"]
        sent[socket, cause, "bare"] = counts["segs_out"] - counts["data_segs_out"]
    return sent


def kernel_events(fleet: Fleet, seconds: int) -> Figures:
    """Of all the hosts, in so many seconds."""
    pids = ",".join(it.path("pid").read_text().strip() for it in fleet.hosts)
    command = ["perf", "stat", "-x,", f"--event=task-clock,{','.join(EVENTS)}", f"--pid={pids}"]
    said = subprocess.run(
        [*command, "sleep", str(seconds)], capture_output=True, text=True, check=True
    ).stderr
    counts = {row[2]: float(row[0]) for row in (line.split(",") for line in said.splitlines())}
    return {name: counts[event] for event, name in EVENTS.items()} | {"µs": 1e3 * counts["task-clock"]}


def count(fleet: Fleet, generator: str, shape: Shape, name: str, seconds: int) -> Figures:
    """For each request, or for each host and second if there are none."""
    began = int(time.time()) + 1 + CONNECTING_SECONDS + WARMUP_SECONDS
    flags = shape.loads[name].split()
    command = [generator, "bench", "--json", f"--cluster={fleet.folder}/load/cluster.json", *flags]
    command += [] if name == "idle" else [f"--rate={WRITES_A_SECOND * shape.tenants_each}"]
    command += [f"--start-at={began - WARMUP_SECONDS}", f"--duration={seconds + 2}s"]
    load = Load([*command, *"--reads=0.5 --expiring=0.5 --timeout=10s --read-back=5".split()])
    sleep_until(began)
    machines = [CLIENTS, *fleet.machines]
    first, before, start = counters(fleet), segments(machines), time.monotonic()
    events = kernel_events(fleet, seconds)
    sent, span = segments(machines) - before, time.monotonic() - start
    spent, report = counters(fleet) - first, load.report()
    rate = report["writes"]["rate"] + report["reads"]["rate"] or shape.hosts
    by_cause = Counter[tuple[str, str]]()
    for (_, cause, kind), amount in sent.items():
        by_cause[cause, kind] += amount
    figures = {"segments": by_cause.total() / span / rate}
    unit = "host and second" if name == "idle" else "request"
    print(f"{name}, for each {unit}: segments with data + bare ones", file=sys.stderr)
    for cause in CAUSES.values():
        data, bare = (by_cause[cause, kind] / span / rate for kind in ("data", "bare"))
        print(f"  {cause:18}{data:7.2f} +{bare:7.2f}", file=sys.stderr)
        figures[f"segments {cause}"] = data + bare
    figures |= {f"a host's {event}": amount / seconds / rate for event, amount in events.items()}
    if name != "idle":
        figures["bare commits"] = 1 - spent["riding_commits_total"] / spent["commit_bytes_count"]
        figures |= {"p50 ms": report["writes"]["p50_ms"], "p99 ms": report["writes"]["p99_ms"]}
        figures["failed requests"] = report["failed"]
    return {f"{name}, {figure}": value for figure, value in figures.items()}


def run_inside(case: str, keelbox: str, generator: str, seconds: str, folder: str) -> Figures:
    shape, figures = SHAPES[case], Figures()
    with wide_area(shape.hosts, 3, Path(folder)) as area:
        fleet = Fleet(keelbox, Path(folder), area.replicas, area.hosts, is_delayed=False)
        fleet.create(shape.tenants_each, THREADS)
        fleet.wait_until_whole()
        for name in shape.loads:
            most = IDLE_SECONDS if name == "idle" else MOST_SECONDS
            figures |= count(fleet, generator, shape, name, min(int(seconds), most))
    return figures


def run(case: str, options: Options) -> Figures:
    return in_namespaces(__file__, case, options)


CASES: dict[str, Case] = {name: partial(run, name) for name in SHAPES}

if __name__ == "__main__":
    print(json.dumps(run_inside(*sys.argv[1:])))
