"""What a rewound disk and a move cost a tenant under load, and how long the operator's commands take.

An outage is the longest that a tenant went without an acknowledged write.
"""

import json
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from local_fleet import TENANTS_PER_HOST, WARMUP_SECONDS, Case, Figures, Fleet, Options, fresh, shape


def preload(fleet: Fleet, size: str, *flags: str) -> list[str]:
    """Stores data, and returns the flags with which a later load reads a sample of it back."""
    keys = ["--key-space", "kept", "--read-back", "200", *flags]
    fleet.load("--duration", "1s", "--preload", size, *keys)
    return ["--preloaded", size, *keys]


def rewind(options: Options) -> Figures:
    """A host starts again on its disk as that was before the load."""
    with fresh(options, shape(3, 3)) as fleet:
        keys, disk = preload(fleet, "100MB"), Path(fleet.host["disk"])
        fleet.host["pid"].send_signal(signal.SIGSTOP)
        earlier = shutil.copytree(disk, fleet.folder / "earlier")
        fleet.host["pid"].send_signal(signal.SIGCONT)
        load = fleet.start_load("--duration", f"{options.seconds + 8}s", *keys)
        time.sleep(options.seconds)
        fleet.restart(lambda: (disk.rename(fleet.folder / "lost"), earlier.rename(disk)))
        report = load.report()
    others = [host for name, host in report["hosts"].items() if name != fleet.host["name"]]
    return {
        "outage ms": report["longest_outage_ms"],
        "other hosts' p99 ms": max(host["writes"]["p99_ms"] for host in others),
    }


def move(options: Options) -> Figures:
    """A tenant of 1 GB goes to a host that holds no copy, so that all of it is copied first."""
    with fresh(options, shape(3, 2)) as fleet:
        keys, name = (
            preload(fleet, "1GB", "--first-tenants", "1", "--connections", "8"),
            fleet.tenants[0].name,
        )
        load = fleet.start_load("--duration", "18s", *keys)
        time.sleep(2 * WARMUP_SECONDS)
        target = next(it for it in fleet.hosts.values() if not Path(it["disk"], "tenants", name).exists())
        began = time.monotonic()
        fleet.admin("tenant", "move", name, "--to", target["name"])
        seconds, report = time.monotonic() - began, load.report()
    return {"move s": seconds, "outage ms": report["longest_outage_ms"], "failures": report["failed"]}


def operator(options: Options) -> Figures:
    hosts, tenants = options.hosts, options.hosts * TENANTS_PER_HOST
    commands: dict[str, Callable[[str], bool]] = {
        "status": lambda out: f"{tenants} serving\n" in out and f"{hosts} of {hosts} up" in out,
        "status --json": lambda out: len(json.loads(out)["tenants"]) == tenants,
        "usage --json": lambda out: (
            sum(it["stored_bytes"] == 0 for it in json.loads(out)["tenants"]) == tenants
        ),
        "top --frames 1 --interval 0s": lambda out: f"{hosts} of {hosts} up" in out,
        "tenant show t00000": lambda out: "t00000 is serving" in out,
        "tenant create new --json": lambda out: "secret" in json.loads(out),
    }
    figures = {}
    with fresh(options, shape(hosts, 3, rtt_ms=0)) as fleet:
        for command, is_right in commands.items():
            began, printed = time.monotonic(), fleet.admin(*command.split())
            figures[f"{command}, s"] = time.monotonic() - began
            assert is_right(printed), printed[:300]
    return figures


CASES: dict[str, Case] = {"rewind": rewind, "move": move, "operator": operator}
