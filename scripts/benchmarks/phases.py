"""Where the typical write, and the slowest one in a hundred, spend their time.

It joins each line of `keelbox bench --trace` with the line that the write's commit left in its owner's log
at the level `trace`. The generator must share the owner's clock, and have one connection for each tenant.
"""

import json
import math
import os
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

from local_fleet import Figures, Options, fresh, shape

PHASES = ("generator", "to the owner", "tick", "unsent", "ledger", "holders", "to the client")
# The generator reads the time of day once, and so differs a little from the log.
SLACK_MICROS = 200
# Waits are counted in steps of 0.5%.
STEPS = 200


class Commit(NamedTuple):
    """Its moments are in Unix microseconds, as a write's are."""

    applied: int
    sealed: int
    sent: int
    published: int
    released: int
    transactions: int


class Write(NamedTuple):
    due: int
    sent: int
    answered: int


def read_commits(logs: Iterable[Path]) -> dict[str, list[Commit]]:
    commits = defaultdict(list)
    for log in logs:
        with open(log) as lines:
            for it in (json.loads(line) for line in lines if line.endswith("}\n") and '"unsent"' in line):
                released = round(datetime.fromisoformat(it["timestamp"]).timestamp() * 1e6)
                published = released - it["holders"]
                sent = published - it["ledger"]
                sealed = sent - it["unsent"]
                commit = Commit(sealed - it["tick"], sealed, sent, published, released, it["transactions"])
                commits[it["tenant"]].append(commit)
    return {tenant: sorted(each, key=lambda it: it.released) for tenant, each in commits.items()}


def read_writes(trace: Path) -> dict[str, list[Write]]:
    writes = defaultdict(list)
    with open(trace) as lines:
        for tenant, *moments in map(str.split, lines):
            writes[tenant].append(Write(*map(int, moments)))
    return writes


def join(writes: list[Write], commits: list[Commit]) -> Iterator[tuple[Write, list[int]]]:
    """Gives one tenant's writes with their phases. A write's commit was sealed after it was sent, and
    released before it was answered. Both lists are in order, so of several such it takes the first that has a
    transaction to spare."""
    at, taken = 0, 0
    for write in writes:
        latest = write.answered + SLACK_MICROS
        while at + 1 < len(commits) and (
            commits[at].sealed < write.sent
            or (taken >= commits[at].transactions and commits[at + 1].released <= latest)
        ):
            at, taken = at + 1, 0
        if commits and write.sent <= (commit := commits[at]).sealed and commit.released <= latest:
            taken += 1
            # The owner times only a commit's first write. A later one's way there counts as `tick`.
            moments = [write.due, write.sent, max(write.sent, commit.applied), *commit[1:5], write.answered]
            yield write, [max(0, end - start) for start, end in pairwise(moments)]


def step(micros: int) -> int:
    return round(STEPS * math.log1p(micros))


def quantile(steps: Counter[int], share: float) -> int:
    left = share * steps.total()
    return next(it for it in sorted(steps) if (left := left - steps[it]) <= 0)


def milliseconds(at: int) -> float:
    return math.expm1(at / STEPS) / 1e3


@dataclass
class Phases:
    """Those of several machines add up, field by field."""

    totals: Counter[int] = field(default_factory=Counter)
    each: list[Counter[int]] = field(default_factory=lambda: [Counter() for _ in PHASES])
    # For each phase, its microseconds in the writes of each total.
    sums: list[Counter[int]] = field(default_factory=lambda: [Counter() for _ in PHASES])

    def count(self, phases: list[int]) -> None:
        total = step(sum(phases))
        self.totals[total] += 1
        for each, sums, micros in zip(self.each, self.sums, phases, strict=True):
            each[step(micros)] += 1
            sums[total] += micros

    def means(self, low: float, high: float) -> list[float]:
        """Each phase's mean in ms, over the writes whose totals lie between two quantiles."""
        band = range(quantile(self.totals, low), quantile(self.totals, high) + 1)
        count = sum(self.totals[total] for total in band)
        return [sum(sums[total] for total in band) / count / 1e3 for sums in self.sums]

    def table(self) -> str:
        bands = [self.means(*band) for band in ((0.45, 0.55), (0.985, 0.995), (0.99, 1))]
        lines = [f"{'ms':14}{'typical':>9}{'at the p99':>12}{'slowest 1%':>12}{'its own p50':>13}{'p99':>8}"]
        rows = zip(
            [*PHASES, "all"], *([*band, sum(band)] for band in bands), [*self.each, self.totals], strict=True
        )
        for name, typical, near, slowest, steps in rows:
            p50, p99 = (milliseconds(quantile(steps, share)) for share in (0.5, 0.99))
            lines.append(f"{name:14}{typical:9.2f}{near:12.2f}{slowest:12.2f}{p50:13.2f}{p99:8.2f}")
        return "\n".join(lines)


def phases(options: Options) -> Figures:
    with patch.dict(os.environ, KEELBOX_LOG="trace"), fresh(options, shape(3, 3)) as fleet:
        trace, found = fleet.folder / "trace", Phases()
        fleet.load(f"--duration={options.seconds}s", "--warmup=0s", f"--trace={trace}", *options.load.split())
        commits, writes = read_commits(host["log"] for host in fleet.hosts.values()), read_writes(trace)
    for tenant, own in writes.items():
        for _, each in join(own, commits.get(tenant, [])):
            found.count(each)
    print(f"{found.totals.total()} of {sum(map(len, writes.values()))} writes were traced\n{found.table()}")
    return {
        f"{name} in the slowest 1%, ms": ms for name, ms in zip(PHASES, found.means(0.99, 1), strict=True)
    }
