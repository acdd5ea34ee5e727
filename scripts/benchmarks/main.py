"""Times Keelbox, and with --against other builds or peers in turn with it. Every answer is checked.

A figure is the median of the runs, with their range. It is marked WORSE if it is over 5% worse than another
build's, and their runs do not overlap. The exit status is then 1, as it is if a case could not be finished.

`scripts/bench faults` and `scripts/bench machines` run on several machines, and have flags of their own.
"""

import argparse
import os
import statistics
import subprocess
import sys

import absences
import archiving
import early
import faults
import floods
import full_cell
import large
import ledger
import loads
import machines
import million
import network
import operations
import packets
import real_disks
import records
import rolling
import roofline
import sign_ups
import upkeep
import volumes
from commands import bullmq, collection_sizes, command_rates, command_waits, commands_at_peak, script_rates
from hand_overs import hand_overs
from local_fleet import ROOT, Case, Figures, Options
from phases import phases
from relayed import relayed_transfers
from training import training

TOLERANCE = 0.05
QUICK_CASES = ["peak", "mix", "rate", "hosts-steady", "overload", "set", "load"]
QUICK_DEFAULTS = {"seconds": 4, "runs": 2, "tenant_size": "400MB"}
# For each figure, each build's runs.
Results = dict[str, dict[str, list[float]]]

RECORD_CASES: dict[str, Case] = {
    "set": records.set_rate,
    "paths": records.paths,
    "commands": command_waits,
    "command-rates": command_rates,
    "collection-sizes": collection_sizes,
    "hand-overs": hand_overs,
    "script-rates": script_rates,
    "bullmq": bullmq,
}
CASES: dict[str, Case] = {
    "roofline": roofline.roofline,
    "phases": phases,
    **loads.CASES,
    "relayed-transfers": relayed_transfers,
    **floods.CASES,
    **network.CASES,
    **packets.CASES,
    **ledger.CASES,
    **large.CASES,
    **full_cell.CASES,
    **real_disks.CASES,
    **million.CASES,
    **RECORD_CASES,
    "commands-at-peak": commands_at_peak,
    **upkeep.CASES,
    **operations.CASES,
    **sign_ups.CASES,
    **rolling.CASES,
    **absences.CASES,
    **archiving.CASES,
    **volumes.CASES,
    **early.CASES,
    "training": training,
}
# The cases that each can run.
PEERS = {
    "valkey": list(RECORD_CASES),
    "kvrocks": ["commands", "command-rates"],
    "gocryptfs": list(volumes.CASES),
    "disk": list(volumes.CASES),
}


def is_worse(name: str, old: list[float], new: list[float]) -> bool:
    if name.endswith("/s"):
        return statistics.median(new) < statistics.median(old) * (1 - TOLERANCE) and max(new) < min(old)
    return statistics.median(new) > statistics.median(old) * (1 + TOLERANCE) and min(new) > max(old)


def number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def cell(runs: list[float]) -> str:
    if not runs:
        return "-"
    spread = f" ({number(min(runs))}-{number(max(runs))})" if len(runs) > 1 else ""
    return number(statistics.median(runs)) + spread


def summarize(results: Results, others: list[str], ours: str) -> int:
    """Prints a line for each figure, the marked ones last, and returns how many those are."""
    lines, marked = [], []
    for name, runs in results.items():
        line = f"{name}  " + " | ".join(cell(runs.get(it, [])) for it in [*others, ours])
        builds = [runs[it] for it in others if it in runs and it not in PEERS]
        if ours in runs and any(is_worse(name, old, runs[ours]) for old in builds):
            marked.append(f"WORSE {line}")
        else:
            lines.append(line)
    print("", " | ".join([*others, ours]), *lines, *marked, sep="\n")
    return len(marked)


def parse_options() -> Options:
    parser = argparse.ArgumentParser(
        "scripts/bench", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("cases", nargs="*", metavar="CASE", help=f"all, which takes hours, or some of {', '.join(CASES)}")
    against = f"the path of an older keelbox, or one of {', '.join(PEERS)}; may be repeated"
    add("--against", action="append", default=[], metavar="OTHER", help=against)
    add("--quick", action="store_true", help=f"short runs, by default of {', '.join(QUICK_CASES)}")
    add("--runs", type=int, default=1, help="of each case (default: %(default)s)")
    add("--seconds", type=int, default=60, help="how long a load is held (default: %(default)s)")
    add("--dir", type=os.path.abspath, help="where to keep the fleets' data (default: a temporary folder)")
    disks = "folders on separate disks, with commas, one for each host (default: all share --dir)"
    add("--disks", type=lambda text: text.split(","), default=[], help=disks)
    rates = "writes a second a host, with commas, for the cases that vary it (default: by case)"
    add("--rates", type=lambda text: [int(rate) for rate in text.split(",")], help=rates)
    add(
        "--load",
        default="--reads 0.5",
        help="flags for the load of roofline and phases (default: %(default)s)",
    )
    add("--threads", type=int, help="of each enclave in roofline (default: as for keelbox dev)")
    add("--profile", metavar="FILE", help="where roofline leaves a host's profile, for perf report")
    add("--plot", default=ROOT / "target/latency.svg", help="where curve draws (default: %(default)s)")
    add(
        "--tenant-size", default="2GB", help="for load, overwrites, churn and cold-get (default: %(default)s)"
    )
    add("--host-size", default="40GB", help="for full-host, full-cell, scrub and boot (default: %(default)s)")
    add("--cell-size", default="8GB", help="for host-disks and restarts (default: %(default)s)")
    add("--overwrite-seconds", type=int, default=600, help="(default: %(default)s)")
    add(
        "--refill-seconds",
        type=int,
        default=20,
        help="of full-cell's refill that are timed (default: %(default)s)",
    )
    add("--hosts", type=int, default=30, help="for operator (default: %(default)s)")
    add("--rolled-hosts", type=int, default=9, help="for roll (default: %(default)s)")
    add("--rolled-size", default="500MB", help="what roll stores first (default: %(default)s)")
    add(
        "--tenants",
        type=int,
        default=3333,
        help="of each host, for million-* and sign-ups (default: %(default)s)",
    )
    add("--archived-hosts", type=int, default=18, help="for archive-lag (default: %(default)s)")
    add("--recovered-size", default="4GB", help="for recover (default: %(default)s)")
    add("--stand-ins", type=int, default=ledger.HOSTS, help="hosts for ledger (default: %(default)s)")
    add("--files", type=int, default=50_000, help="for run-untar and run-git (default: %(default)s)")
    add("--megabytes", type=int, default=4000, help="for run-large-file (default: %(default)s)")
    if parser.parse_intermixed_args().quick:
        parser.set_defaults(**QUICK_DEFAULTS)
    options = parser.parse_intermixed_args()
    options.cases = list(CASES) if options.cases == ["all"] else options.cases or QUICK_CASES * options.quick
    if not options.cases:
        parser.error("name a case, such as roofline or peak; --help lists them")
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    if missing := [it for it in options.against if it not in PEERS and not os.access(it, os.X_OK)]:
        parser.error(f"neither a program nor a peer: {', '.join(missing)}")
    # The newest build generates every load.
    options.generator = os.path.abspath(os.environ["KEELBOX_BIN"])
    return options


def run(case: str, subject: str, options: Options) -> Figures | None:
    print(f"== {case}, {subject}", flush=True)
    options.peer = subject if subject in PEERS else None
    options.keelbox = os.path.abspath(subject)
    try:
        return CASES[case](options)
    # An older build may lack a command, or collapse under a load.
    except (SystemExit, AssertionError, subprocess.CalledProcessError, OSError) as error:
        print(repr(error), flush=True)
        return None


def main() -> None:
    if sys.argv[1:2] in (["faults"], ["machines"]):
        (faults if sys.argv[1] == "faults" else machines).main(sys.argv[2:])
        return
    options, results, unfinished = parse_options(), Results(), []
    for case in options.cases:
        others = [it for it in options.against if case in PEERS.get(it, [case])]
        for subject in [*others, options.generator] * options.runs:
            if (figures := run(case, subject, options)) is None:
                unfinished.append((case, subject))
            for name, value in (figures or {}).items():
                results.setdefault(f"{case}: {name}", {}).setdefault(subject, []).append(value)
    worse = summarize(results, options.against, options.generator)
    for case, subject in dict.fromkeys(unfinished):
        print(f"UNFINISHED {case}, {subject}")
    sys.exit(1 if worse or any(subject == options.generator for _, subject in unfinished) else 0)


if __name__ == "__main__":
    main()
