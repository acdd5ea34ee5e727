"""Restarts the replicas of a loaded ledger group that has lost a machine for good."""

import json
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager

from local_fleet import Case, Figures, Json, Options, fresh, shape
from rolling import Roller, wait_until

# Long enough for the hosts to find the replica dead, and to come to rest after its return.
PAUSE_SECONDS = 1.5


@contextmanager
def with_one_dead(options: Options, replicas: int, report: Json) -> Iterator[tuple[Roller, list[Json]]]:
    """Gives the survivors once they have excused the dead one. The load's report is filled in afterwards."""
    with fresh(options, [*shape(3, 3), f"--ledger-replicas={replicas}"]) as fleet:
        roller, (dead, *rest) = Roller(fleet), fleet.cluster["ledger"]
        roller.stop(dead, signal.SIGKILL)

        def is_excused() -> bool:
            groups = json.loads(fleet.admin("status", "--json"))["ledger"]
            return all(it["excused"] for group in groups for _, it in group["replicas"] if it)

        wait_until(is_excused, f"{dead['name']} is excused")
        load = roller.start_load(*(f"--rate={it}" for it in (options.rates or [])[:1]))
        yield roller, rest
        report |= roller.end_load(load)


def five_with_one_dead(options: Options) -> Figures:
    report: Json = {}
    with with_one_dead(options, 5, report) as (roller, rest):
        for replica in rest:
            roller.swap(replica, roller.fleet.program)
            time.sleep(PAUSE_SECONDS)
    return {
        "failed requests": report["failed"],
        "write p99 ms": report["writes"]["p99_ms"],
        "longest write ms": report["writes"]["max_ms"],
    }


def three_with_one_dead(options: Options) -> Figures:
    """Each survivor is killed and started at once, so the outage includes the whole start of its process."""
    report: Json = {}
    with with_one_dead(options, 3, report) as (roller, rest):
        for replica in rest:
            roller.stop(replica, signal.SIGKILL)
            roller.start(replica, roller.fleet.program)
            roller.await_health(replica)
            time.sleep(2 * PAUSE_SECONDS)
    return {"longest outage ms": report["longest_outage_ms"], "failed requests": report["failed"]}


CASES: dict[str, Case] = {"five-one-dead": five_with_one_dead, "three-one-dead": three_with_one_dead}
