#!/usr/bin/env python3
"""Measures what mirrors cost, and what a rewound disk and a move cost a tenant.

Each case starts a fleet of 3 hosts with the ledger 30 ms away, loads it with `keelbox bench` at 1,200
writes a second a host, and injects one fault. An outage is the longest that a tenant went without an
acknowledged write.
"""

import argparse
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

VICTIM = "host-0"
# The load has connected and warmed up by then.
FAULT_AFTER_SECONDS = 6


def wait_until_closed(address: str) -> None:
    host, port = address.rsplit(":", 1)
    while True:
        with socket.socket() as probe:
            if probe.connect_ex((host, int(port))) != 0:
                return
        time.sleep(0.005)


class Fleet:
    """A running `keelbox dev`."""

    def __init__(self, keelbox: str, folder: Path) -> None:
        self.keelbox = keelbox
        self.folder = folder
        self.cluster = json.loads((folder / "cluster.json").read_text())
        self.victim = next(host for host in self.cluster["hosts"] if host["name"] == VICTIM)
        self.disk = Path(self.victim["disk"])
        self.started: list[subprocess.Popen[bytes]] = []

    def admin(self, *words: str) -> str:
        command = [self.keelbox, "--config", self.cluster["admin_config"], *words]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def load(self, seconds: int, *flags: str) -> subprocess.Popen[bytes]:
        command = [self.keelbox, "bench", "--cluster", str(self.folder / "cluster.json"), "--json"]
        command += ["--duration", f"{seconds}s", *flags]
        self.started.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        return self.started[-1]

    def preload(self, size: str, *flags: str) -> list[str]:
        """Stores data, and returns the flags with which a later load reads a sample of it back."""
        keys = ["--key-space", "kept", "--read-back", "200", *flags]
        report(self.load(1, "--preload", size, *keys))
        return ["--preloaded", size, *keys]

    def restart_on(self, other_disk: Path) -> None:
        """Kills the victim, swaps its disk, and starts it again at once."""
        os.kill(self.victim["pid"], signal.SIGKILL)
        for address in self.victim["listen"].values():
            wait_until_closed(address)
        self.disk.rename(self.folder / "lost")
        other_disk.rename(self.disk)
        with (self.folder / "restarted.log").open("w") as log:
            self.started.append(subprocess.Popen(self.victim["argv"], stdout=log, stderr=log))


@contextmanager
def running(options: argparse.Namespace, copies: int = 3, hosts: int = 3) -> Iterator[Fleet]:
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        command = [options.keelbox, "dev", "--dir", folder, "--ledger-rtt", "30ms", "--copies", str(copies)]
        command += ["--hosts", str(hosts), "--tenants", str(133 * hosts)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as dev:
            started: list[subprocess.Popen[bytes]] = []
            try:
                while not (Path(folder) / "cluster.json").exists():
                    if dev.poll() is not None:
                        sys.exit("keelbox dev did not start")
                    time.sleep(0.05)
                fleet = Fleet(options.keelbox, Path(folder))
                started = fleet.started
                yield fleet
            finally:
                for process in started:
                    process.kill()
                    process.wait()
                dev.terminate()


def report(load: subprocess.Popen[bytes]) -> dict[str, Any]:
    result: dict[str, Any] = json.loads(load.communicate()[0])
    if result["wrong"]:
        sys.exit(f"wrong answers: {result['wrong_examples']}")
    return result


def outage(load: subprocess.Popen[bytes]) -> str:
    result = report(load)
    others = max(host["writes"]["p99_ms"] for name, host in result["hosts"].items() if name != VICTIM)
    return f"longest outage {result['longest_outage_ms']:.0f} ms; other hosts' tenants p99 {others:.1f} ms"


def copies(options: argparse.Namespace) -> str:
    figures = []
    for count in (1, 3):
        with running(options, copies=count) as fleet:
            writes = report(fleet.load(20))["writes"]
            figures.append(f"{count}: p50 {writes['p50_ms']:.2f} ms, p99 {writes['p99_ms']:.2f} ms")
    return "; ".join(figures)


def rewind(options: argparse.Namespace) -> str:
    with running(options) as fleet:
        keys = fleet.preload("100MB")
        os.kill(fleet.victim["pid"], signal.SIGSTOP)
        earlier = shutil.copytree(fleet.disk, fleet.folder / "earlier")
        os.kill(fleet.victim["pid"], signal.SIGCONT)
        load = fleet.load(68, *keys)
        time.sleep(60)
        fleet.restart_on(earlier)
        return outage(load)


def move(options: argparse.Namespace) -> str:
    """To a host that holds no copy, so that the whole tenant is copied first."""
    with running(options, copies=2) as fleet:
        alone = ["--first-tenants", "1", "--connections", "8"]
        load = fleet.load(18, *fleet.preload("1GB", *alone))
        time.sleep(FAULT_AFTER_SECONDS)
        name = fleet.cluster["tenants"][0]["name"]
        target = next(
            it for it in fleet.cluster["hosts"] if not (Path(it["disk"]) / "tenants" / name).exists()
        )
        began = time.monotonic()
        fleet.admin("tenant", "move", name, "--to", target["name"])
        seconds = time.monotonic() - began
        result = report(load)
        return f"moved in {seconds:.1f} s; pause {result['longest_outage_ms']:.0f} ms; {result['failures']}"


CASES: dict[str, Callable[[argparse.Namespace], str]] = {
    "copies": copies,
    "rewind": rewind,
    "move": move,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"of {', '.join(CASES)} (default: all)")
    parser.add_argument("--keelbox", default="target/release/keelbox", help="the program to measure")
    parser.add_argument("--dir", help="where to keep the fleets' data")
    options = parser.parse_args()
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    for name in options.cases or CASES:
        print(f"{name}: {CASES[name](options)}", flush=True)


if __name__ == "__main__":
    main()
