"""Starts a local fleet, and kills, pauses, rewinds, empties and clones its nodes under both checkers.

Each host's wall clock is wrong throughout, and jumps before each fault.
"""

import argparse
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from stock import reserve_address

HERE = Path(__file__).parent
FAULTS = ["kill", "pause", "rewind", "empty", "clone", "clone on a copy", "kill all"]
CLOCK_SOURCE = HERE.parents[1] / "checks/hostile/src/host/clock.c"
YEAR = 365 * 86400
CLOCK_ERRORS = [-30 * YEAR, -3600, -3, 3, 3600, 30 * YEAR]
BRIEF = ["clone on a copy", "kill all", "empty"]


class Node:
    def __init__(self, entry: dict[str, Any], folder: Path) -> None:
        self.name, self.argv, self.pid = entry["name"], entry["argv"], entry["pid"]
        self.disk, self.listen = Path(entry["disk"]), entry["listen"]
        self.log = (folder / "logs" / f"{self.name}.log").open("a")
        self.child: subprocess.Popen[bytes] | None = None
        self.env = dict(os.environ)
        self.clock = folder / f"{self.name}.clock"

    def preload_clock(self, library: Path) -> None:
        self.clock.write_bytes(bytes(8))
        self.env |= {"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(self.clock)}
        self.kill()
        self.start()
        self.move_clock()

    def move_clock(self) -> None:
        with self.clock.open("r+b") as file:
            file.write(struct.pack("q", random.choice(CLOCK_ERRORS)))

    def kill(self) -> None:
        os.kill(self.pid, signal.SIGKILL)
        if self.child:
            self.child.wait()
        time.sleep(0.2)

    def start(self) -> None:
        self.child = subprocess.Popen(self.argv, stderr=self.log, env=self.env)
        self.pid = self.child.pid

    def snapshot(self) -> Path:
        copy = self.disk.with_suffix(".copy")
        shutil.rmtree(copy, ignore_errors=True)
        # Files come and go while it runs.
        with suppress(shutil.Error):
            shutil.copytree(self.disk, copy)
        return copy


def inject(fault: str, node: Node, nodes: list[Node], clone_listen: dict[str, str]) -> None:
    hold = random.uniform(0.5, 5)
    if fault == "pause":
        os.kill(node.pid, signal.SIGSTOP)
        time.sleep(hold)
        os.kill(node.pid, signal.SIGCONT)
    elif fault.startswith("clone"):
        changes = {address: clone_listen[service] for service, address in node.listen.items()}
        changes[str(node.disk)] = str(node.disk if fault == "clone" else node.snapshot())
        with subprocess.Popen([changes.get(word, word) for word in node.argv], stderr=node.log) as clone:
            time.sleep(hold)
            assert clone.poll() is None, "the clone ended by itself"
            clone.kill()
    else:
        if fault == "rewind":
            old = node.snapshot()
            time.sleep(2)
        victims = nodes if fault == "kill all" else [node]
        for victim in victims:
            os.kill(victim.pid, signal.SIGSTOP)
        for victim in victims:
            victim.kill()
        if fault in ("rewind", "empty"):
            shutil.rmtree(node.disk)
        if fault == "rewind":
            old.rename(node.disk)
        time.sleep(hold / 2)
        for victim in victims:
            victim.start()


def await_whole(status: list[str]) -> None:
    """Only one disk may be lost at a time, so the next fault waits for the repair."""
    deadline = time.monotonic() + 60
    while True:
        time.sleep(2)
        shown = json.loads(subprocess.run(status, capture_output=True, check=True).stdout)
        ailing = [row for row in shown["tenants"] if row["state"] != "serving" or row["copies"] < 3]
        if shown["tenants"] and not ailing:
            return
        assert time.monotonic() < deadline, ailing


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keelbox", help="the program")
    parser.add_argument("folder", type=Path, help="a new folder for the fleet and the record")
    parser.add_argument("--rounds", type=int, default=2, help="how often each fault is played")
    parser.add_argument("--brief", action="store_true", help="three faults of hosts, under a light load")
    args = parser.parse_args()
    keelbox, folder = args.keelbox, args.folder.resolve()
    cluster_file, record = folder / "cluster.json", folder / "record"
    with ExitStack() as stack:

        def start(*argv: object, **options: Any) -> subprocess.Popen[bytes]:
            process = stack.enter_context(subprocess.Popen([str(word) for word in argv], **options))
            stack.callback(process.terminate)
            return process

        flags = "--hosts 5 --tenants 10 --ledger-rtt 30ms".split()
        dev = start(keelbox, "dev", "--dir", folder, *flags, stdout=subprocess.DEVNULL)
        while not cluster_file.exists():
            assert dev.poll() is None
            time.sleep(0.1)
        cluster = json.loads(cluster_file.read_text())
        hosts, replicas = ([Node(entry, folder) for entry in cluster[kind]] for kind in ("hosts", "ledger"))
        for node in hosts + replicas:
            stack.callback(node.kill)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", folder / "clock.so", CLOCK_SOURCE, "-ldl"], check=True
        )
        for host in hosts:
            host.preload_clock(folder / "clock.so")
        status = [keelbox, "--config", cluster["admin_config"], "status", "--json"]
        await_whole(status)
        # The recorder also talks to whichever clone is running.
        clone_listen = {service: reserve_address(stack) for service in hosts[0].listen}
        cluster["hosts"].append({"name": "clone", "listen": clone_listen})
        with_clone = folder / "with-clone.json"
        with_clone.write_text(json.dumps(cluster))
        recorder = [sys.executable, HERE / "record.py", with_clone, record, "--keelbox", keelbox]
        hostile = [keelbox, "hostile", "--cluster", cluster_file, "--ledger-rtt", "30ms"]
        loads = [start(*recorder, "--seconds", 86400, "--tenants", 1 if args.brief else 5)]
        if not args.brief:
            loads.append(start(*hostile, "--duration", "24h", "--rate", 2000))
        while not (record / "started").exists():
            assert loads[0].poll() is None
            time.sleep(0.1)
        time.sleep(5)
        plan = [(fault, hosts) for fault in FAULTS] + [(fault, replicas) for fault in FAULTS[:4]]
        plan = [(fault, hosts) for fault in BRIEF] if args.brief else plan * args.rounds
        for fault, kind in random.sample(plan, len(plan)):
            for host in hosts:
                host.move_clock()
            node = random.choice(kind)
            print("fault:", fault, node.name, flush=True)
            inject(fault, node, hosts + replicas, clone_listen)
            await_whole(status)
        for load in loads:
            load.terminate()
        failures = [load.wait() for load in loads]
    raise SystemExit(subprocess.call([sys.executable, HERE / "check.py", record]) or any(failures))


if __name__ == "__main__":
    main()
