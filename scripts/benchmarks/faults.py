"""Measures what each kind of fault costs a fleet's tenants.

Each run starts a new fleet with three copies and the ledger 30 ms away, loads it with `keelbox bench` at
1,200 writes a second a host, and injects one fault. An outage is the longest that a tenant went without an
acknowledged write. Each figure is the worst of the runs, and a wrong answer ends the benchmark.

By default every machine is a network namespace on this one, which needs `ip`, `nft`, `unshare` and a C
compiler. With --machines they are real ones, which need `nft`, a root shell, and the program at the same
path as here.
"""

import argparse
import json
import os
import resource
import shlex
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import nullcontext
from dataclasses import dataclass
from pathlib import Path

from local_fleet import TENANTS_PER_HOST, Json
from testbed import PRIVATE, Fleet, Machine, namespaces

FAULT_AFTER_SECONDS = 1
# More tenants than this take several generators, which get this long to connect.
CONNECTIONS_PER_GENERATOR, CONNECTING_SECONDS = 10_000, 12
# A client on a machine that has hung leaves it only by its own time-out, which is then part of its outage.
IMPATIENT = ("--timeout", "250ms")
CONNECT = ("--connect", "--timeout", "5s")
# Every tenant has a connection, and makes a write about every four seconds.
LIGHT = ("--total-rate", "10000", "--tenant-skew", "0", "--burst", "1", "--timeout", "5s", "--read-back", "1")


@dataclass
class Case:
    fault: Callable[[Fleet], object]
    # Of the load, from the fault on.
    seconds: int = 4
    flags: tuple[str, ...] = ()
    prepare: Callable[[Fleet], object] = lambda fleet: None
    # The first this many hosts are hit, and the rest are "the others".
    victims: int = 1
    replicas: int = 3
    host_machines: int = 4
    hosts_per_machine: int = 1


def for_seconds(
    seconds: float, do: Callable[[Fleet], object], undo: Callable[[Fleet], object]
) -> Callable[[Fleet], None]:
    def fault(fleet: Fleet) -> None:
        do(fleet)
        time.sleep(seconds)
        undo(fleet)

    return fault


def empty_the_disk(fleet: Fleet) -> None:
    host = fleet.hosts[0]
    fleet.stop("KILL", host)
    host.machine.run(f"mv {fleet.folder / host.name} {fleet.folder}/lost")
    fleet.start(host)
    time.sleep(1)
    fleet.wait_until_whole()


def slow_disk(iops: int) -> Callable[[Fleet], None]:
    return lambda fleet: fleet.hosts[0].machine.run(f"truncate -s {iops} {fleet.hosts[0].path('iops')}")


def hang_with_a_clone(fleet: Fleet) -> None:
    """The new process wins the tenants, so it is the one to hang."""
    fleet.start(fleet.clone(fleet.hosts[0]))
    time.sleep(2)
    fleet.signal("STOP", fleet.clones[0])


def restart_in_turn(fleet: Fleet) -> None:
    for host in fleet.hosts:
        fleet.restart("TERM", host)
        time.sleep(1)
        fleet.wait_until_whole()


def restart_all_with_clones(fleet: Fleet) -> None:
    fleet.restart("KILL", *fleet.hosts, *[fleet.clone(host) for host in fleet.hosts[::10]])


def lose_packets(fleet: Fleet) -> None:
    for machine in fleet.machines:
        machine.drop(fleet.machines, percent=1)


def starve(fleet: Fleet) -> None:
    """Puts each machine's nodes on two cores, with 40 busy loops."""
    spin = "for _ in $(seq 40); do timeout 20 taskset -c 0,1 sh -c 'while :; do :; done' & done; wait"
    confine = "taskset -apc 0,1 $(cat {}) >/dev/null"
    fleet.at_once((node, confine.format(node.path("pid"))) for node in fleet.nodes)
    fleet.at_once([(fleet.hosts[0], spin)])


CASES = {
    "none": Case(lambda fleet: None, victims=0),
    "leader-killed": Case(lambda fleet: fleet.stop("KILL", fleet.leader()), victims=0),
    "leader-hung": Case(lambda fleet: fleet.cut_power(fleet.leader()), victims=0),
    "follower-killed": Case(lambda fleet: fleet.stop("KILL", fleet.follower()), victims=0),
    "follower-hung": Case(lambda fleet: fleet.cut_power(fleet.follower()), victims=0),
    "leader-cut-from-hosts": Case(lambda fleet: fleet.cut([fleet.leader()], fleet.hosts), victims=0),
    "host-killed": Case(lambda fleet: fleet.stop("KILL", fleet.hosts[0])),
    "host-killed-relayed": Case(lambda fleet: fleet.stop("KILL", fleet.hosts[0]), flags=("--relay",)),
    "host-killed-connect": Case(lambda fleet: fleet.stop("KILL", fleet.hosts[0]), flags=CONNECT),
    "host-hung-connect": Case(lambda fleet: fleet.signal("STOP", fleet.hosts[0]), flags=CONNECT),
    "host-hung": Case(lambda fleet: fleet.signal("STOP", fleet.hosts[0]), flags=IMPATIENT),
    "host-loses-power": Case(lambda fleet: fleet.cut_power(fleet.hosts[0]), flags=IMPATIENT),
    "refill": Case(empty_the_disk, flags=("--preload", "1GB", "--read-back", "50"), seconds=6),
    "two-hosts-lose-power": Case(
        for_seconds(7, lambda it: it.cut_power(*it.hosts[:2]), lambda it: it.power_on(*it.hosts[:2])),
        seconds=9,
        flags=IMPATIENT,
        victims=2,
    ),
    "disk-200-iops": Case(slow_disk(200), seconds=12),
    "disk-20-iops": Case(slow_disk(20), seconds=12),
    "cut-from-hosts": Case(lambda fleet: fleet.cut(fleet.hosts[:1], fleet.hosts[1:]), seconds=5),
    "cut-from-ledger": Case(lambda fleet: fleet.cut(fleet.hosts[:1], fleet.replicas), seconds=5),
    "hung-with-clone": Case(hang_with_a_clone, seconds=6, flags=IMPATIENT),
    "rolling-restart": Case(restart_in_turn, seconds=20, victims=0),
    "packet-loss": Case(lambda fleet: None, seconds=10, prepare=lose_packets, victims=0),
    "fleet-loses-power": Case(
        for_seconds(1, lambda it: it.cut_power(*it.nodes), lambda it: it.power_on(*it.nodes)),
        seconds=7,
        victims=0,
        replicas=5,
    ),
    "all-restart": Case(restart_all_with_clones, victims=0, hosts_per_machine=3),
    "300-hosts-restart": Case(
        restart_all_with_clones, seconds=8, flags=LIGHT, victims=0, host_machines=1, hosts_per_machine=300
    ),
    "machine-dies": Case(
        lambda it: it.cut_power(*it.hosts[:4]), flags=IMPATIENT, victims=4, hosts_per_machine=4
    ),
    "ledger-outage": Case(
        for_seconds(10, lambda it: it.cut(it.replicas, it.hosts), Fleet.mend),
        seconds=18,
        victims=0,
    ),
    "starved": Case(starve, seconds=22, flags=("--rate", "200"), victims=0),
}


def measuring_from(generator: subprocess.Popen[str]) -> float:
    assert generator.stderr
    said = ""
    for line in generator.stderr:
        if line.startswith("measuring for"):
            return float(line.split()[-1])
        said += line
    sys.exit(f"the load did not start: {said}")


def load(fleet: Fleet, case: Case) -> Json:
    command = [fleet.keelbox, "bench", "--cluster", str(fleet.folder / "load" / "cluster.json"), "--json"]
    flags = list(case.flags)
    if "--preload" in flags:
        flags += ["--key-space", "kept"]
        subprocess.run([*command, *flags, "--duration", "0s"], check=True, capture_output=True)
        flags[flags.index("--preload")] = "--preloaded"
    command += [*flags, "--duration", f"{FAULT_AFTER_SECONDS + case.seconds}s"]
    shards = -(-TENANTS_PER_HOST * len(fleet.hosts) // CONNECTIONS_PER_GENERATOR)
    if shards > 1:
        command += ["--start-at", str(int(time.time()) + CONNECTING_SECONDS)]
    saved = [str(fleet.folder / f"{shard}.bench") for shard in range(shards)]
    generators = [
        subprocess.Popen(
            [*command, "--shard", f"{shard}/{shards}", "--save", file],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        for shard, file in enumerate(saved)
    ]
    try:
        time.sleep(max(0, max(map(measuring_from, generators)) + FAULT_AFTER_SECONDS - time.time()))
        case.fault(fleet)
        for generator in generators:
            generator.communicate()
    finally:
        for generator in generators:
            generator.kill()
    merged = subprocess.run(
        [fleet.keelbox, "bench", "--json", "--merge", *saved], stdout=subprocess.PIPE, check=False
    )
    (fleet.folder / "report.log").write_bytes(merged.stdout)
    report = dict(json.loads(merged.stdout))
    if report["wrong"]:
        sys.exit(f"wrong answers: {report['wrong_examples']}")
    return report


def run(options: argparse.Namespace, case: Case) -> dict[str, float]:
    count = case.replicas + case.host_machines
    given = [Machine(it, tuple(shlex.split(options.shell.format(it)))) for it in options.machines or []]
    if given and len(given) < count:
        sys.exit(f"this case needs {count} machines")
    with nullcontext(given) if given else namespaces(count) as machines:
        hosts = [it for it in machines[case.replicas : count] for _ in range(case.hosts_per_machine)]
        folder = Path(tempfile.mkdtemp(dir=options.dir))
        fleet = Fleet(options.keelbox, folder, machines[: case.replicas], hosts)
        try:
            fleet.create()
            case.prepare(fleet)
            fleet.wait_until_whole()
            before = fleet.owners()
            report = load(fleet, case)
            after = fleet.owners()
        finally:
            if options.logs:
                subprocess.run(f"cp {folder}/*.log {shlex.quote(options.logs)}", shell=True, check=False)
            fleet.destroy()
            subprocess.run(["rm", "-rf", folder], check=True)
    others = [report["hosts"][host.name]["writes"]["p99_ms"] for host in fleet.hosts[case.victims :]]
    return {
        "outage ms": report["longest_outage_ms"],
        "longest write ms": report["writes"]["max_ms"],
        "p99 ms": report["writes"]["p99_ms"],
        "others' p99 ms": max(others),
        "unknown": sum(report["failures"].get(word, 0) for word in ("UNKNOWN", "DISCONNECTED")),
        "failed": report["failed"],
        "moved": sum(after.get(name) != host for name, host in before.items()),
    }


def main(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser(
        "scripts/bench faults", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)} (default: all)")
    parser.add_argument(
        "--keelbox", default=os.environ.get("KEELBOX_BIN"), type=os.path.abspath, help="the program"
    )
    parser.add_argument("--runs", default=3, type=int, help="of each case")
    parser.add_argument("--dir", help="where to keep the fleets' data")
    parser.add_argument(
        "--logs", metavar="DIR", help="where to leave the last run's logs, if the machines are here"
    )
    parser.add_argument(
        "--machines", type=lambda it: it.split(","), help="their IP addresses, with commas between"
    )
    parser.add_argument(
        "--shell", default="ssh root@{}", help="runs a command on one of them (default: %(default)s)"
    )
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args(arguments)
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    if not options.machines and not options.inside:
        unshare = ["unshare", "--net", "--mount", *(["--map-root-user"] if os.getuid() else [])]
        os.execvp("unshare", [*unshare, *PRIVATE, sys.executable, *sys.argv, "--inside"])
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for name in options.cases or CASES:
        runs = [run(options, CASES[name]) for _ in range(options.runs)]
        print(
            f"{name}: " + ", ".join(f"{key} {max(it[key] for it in runs):.0f}" for key in runs[0]), flush=True
        )
