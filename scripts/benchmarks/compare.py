"""Times builds of keelbox in turn, and marks each figure in which the last build is worse than another.

A figure is the median of the runs. It is marked if it is over 5% worse than an older build's, and the two
builds' runs do not overlap. The last build generates every load. The exit status is 1 if a figure is marked,
or if the last build could not finish a case. `overwrites` and `full-host` need root.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
from collections.abc import Callable
from functools import partial

import cases
import large
from cases import SCRIPTS, Figures, Options

TOLERANCE = 0.05
# About what a flat-out SET does in a second, to turn --seconds into a number of requests.
REQUESTS_PER_SECOND = 400_000
QUICK_CASES = ["peak", "rate", "hosts-steady", "overload", "set", "load"]
QUICK_DEFAULTS = {"seconds": 4, "runs": 2, "tenant_size": "400MB"}
# For each figure, each build's runs.
Results = dict[str, dict[str, list[float]]]


def output_of(command: list[str], options: Options) -> str:
    environment = (
        os.environ | {"KEELBOX_BIN": options.keelbox} | ({"TMPDIR": options.dir} if options.dir else {})
    )
    output = subprocess.check_output(command, text=True, env=environment, cwd=SCRIPTS.parent)
    print(output, end="", flush=True)
    return output


def records(case: str, options: Options) -> Figures:
    requests = str(options.seconds * REQUESTS_PER_SECOND)
    output = output_of([str(SCRIPTS / "bench-records"), "alone", case, "--requests", requests], options)
    return {f"{case}: {name}": value for name, value in json.loads(output.splitlines()[-1]).items()}


def s3(case: str, options: Options) -> Figures:
    example = "cargo run --quiet --locked --release -p keelbox-s3 --example compare --".split()
    # The case has up to eleven loads.
    flags = ["--keelbox", options.keelbox, "--duration", f"{max(1, options.seconds // 6)}s"]
    figures: Figures = {}
    for line in output_of([*example, case, *flags], options).splitlines():
        what, found = line[11:55].strip(), line[56:]
        if rate := re.match(r"([0-9.]+)( MB)?/s", found):
            figures[f"s3: {what}{rate[2] or ''}/s"] = float(rate[1])
        if wait := re.search(r"p99 ([0-9.]+) ms", found):
            figures[f"s3: {what}: p99 ms"] = float(wait[1])
    return figures


CASES: dict[str, Callable[[Options], Figures]] = {
    **{name: case for name, case in cases.CASES.items() if name not in ("curve", "valkey")},
    **{name: partial(records, name) for name in ("set", "paths", "commands", "command-rates")},
    **{f"s3-{name}": partial(s3, name) for name in ("stream", "small", "sizes", "listing", "neighbours")},
    "load": large.bulk_load,
    "overwrites": large.overwrites,
    "full-host": large.full_host,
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


def summarize(results: Results, builds: list[str]) -> int:
    """Prints a line for each figure, the marked ones last, and returns how many those are."""
    lines, marked = [], []
    for name, runs in results.items():
        line = f"{name}  " + " | ".join(cell(runs.get(build, [])) for build in builds)
        new = runs.get(builds[-1])
        if new and any(is_worse(name, runs[old], new) for old in builds[:-1] if old in runs):
            marked.append(f"WORSE {line}")
        else:
            lines.append(line)
    print("", " | ".join(builds), *lines, *marked, f"{len(marked)} of {len(results)} figures worse", sep="\n")
    return len(marked)


def parse_options() -> Options:
    parser = argparse.ArgumentParser(
        "scripts/compare-builds", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("builds", nargs="+", metavar="KEELBOX", help="the binaries, with the newest last")
    parser.add_argument(
        "--cases",
        type=lambda text: text.split(","),
        default=list(CASES),
        help=f"with commas, of {', '.join(CASES)} (default: all, which takes hours)",
    )
    quick = (
        f"change the defaults to short runs of {', '.join(QUICK_CASES)}: under five minutes for two builds"
    )
    parser.add_argument("--quick", action="store_true", help=quick)
    parser.add_argument("--runs", type=int, default=3, help="of each build (default: %(default)s)")
    cases.add_fleet_arguments(parser)
    cases.add_rates_argument(parser, None)
    parser.add_argument("--tenant-size", default="2GB", help="for load and overwrites (default: %(default)s)")
    parser.add_argument("--host-size", default="40GB", help="for full-host (default: %(default)s)")
    parser.add_argument("--overwrite-seconds", type=int, default=600, help="(default: %(default)s)")
    if parser.parse_args().quick:
        parser.set_defaults(cases=QUICK_CASES, **QUICK_DEFAULTS)
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    if missing := [build for build in options.builds if not os.access(build, os.X_OK)]:
        parser.error(f"not a program: {', '.join(missing)}")
    options.dir = options.dir and os.path.abspath(options.dir)
    options.generator = os.path.abspath(options.builds[-1])
    return options


def main() -> None:
    options, results, unfinished = parse_options(), Results(), []
    chosen_rates = options.rates
    for case in options.cases:
        options.rates = chosen_rates or [100_000 if case == "rate" else 50_000]
        for build in options.builds * options.runs:
            print(f"== {case}, {build}", flush=True)
            options.keelbox = os.path.abspath(build)
            try:
                figures = CASES[case](options)
            # An older build may lack a command, or collapse under a load.
            except (SystemExit, subprocess.CalledProcessError, OSError) as error:
                print(error, flush=True)
                unfinished.append((case, build))
                continue
            for name, value in figures.items():
                results.setdefault(name, {}).setdefault(build, []).append(value)
    worse = summarize(results, options.builds)
    for case, build in dict.fromkeys(unfinished):
        print(f"UNFINISHED {case}, {build}")
    sys.exit(1 if worse or any(build == options.builds[-1] for _, build in unfinished) else 0)


if __name__ == "__main__":
    main()
