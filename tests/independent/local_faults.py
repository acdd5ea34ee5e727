"""Starts a local fleet, and plays the faults of `injector.py` on it under both checkers.

Those of `mishaps.py` come before and after. Filling the disks takes the right to mount a tmpfs.

Each host's wall clock is wrong throughout, and jumps before each fault.
"""

import argparse
import json
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from injector import OF_HOSTS, OF_REPLICAS, Fault, Injector
from mishaps import fill_every_disk, rewind_the_ledger, shuffle_disks_with_no_labels
from nodes import LEDGER_RTT, Fleet
from record import Run

HERE = Path(__file__).parent
# Seconds between faults, in which no error is allowed.
CALM = 2
# Each fault, and whether it strikes a replica.
Plan = list[tuple[Fault, bool]]
FULL: Plan = [(fault, False) for fault in OF_HOSTS] + [(fault, True) for fault in OF_REPLICAS]
BRIEF: Plan = [
    (Injector.clone_on_a_copy, False),
    (Injector.empty, False),
    (Injector.empty_with_no_leader, True),
]


def kill_group(process: subprocess.Popen[bytes]) -> None:
    """After a failure, a load that was only asked to end would try for minutes to read everything back."""
    if process.returncode is None:
        os.killpg(process.pid, signal.SIGKILL)


def play(plan: Plan, injector: Injector) -> None:
    fleet = injector.fleet
    for fault, is_of_replica in random.sample(plan, len(plan)):
        for host in fleet.hosts:
            host.move_clock()
        node = random.choice([fleet.leader(), *fleet.replicas] if is_of_replica else fleet.hosts)
        print(time.strftime("%T"), fault.__name__, node.name, flush=True)
        with injector.run.fault(fault.__name__) as event:
            event["node"] = node.name
            fault(injector, node)
            event["undone"] = time.monotonic()
            fleet.await_whole()
        time.sleep(CALM)
    injector.read_back()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keelbox", help="the program")
    parser.add_argument("folder", type=Path, help="a new folder for the fleet and the record")
    parser.add_argument("--rounds", type=int, default=1, help="how often each fault is played")
    parser.add_argument("--replicas", type=int, default=3, help="the ledger's, all in each group")
    parser.add_argument("--groups", type=int, default=1, help="the ledger's groups")
    parser.add_argument("--brief", action="store_true", help="three faults, under a light load")
    parser.add_argument("--only", nargs="+", metavar="FAULT", help="play only the faults of these names")
    args = parser.parse_args()
    keelbox, folder = args.keelbox, args.folder.resolve()
    cluster_file, record = folder / "cluster.json", folder / "record"
    plan = BRIEF if args.brief else [it for it in FULL if not args.only or it[0].__name__ in args.only]
    with ExitStack() as stack:

        def start(*argv: object, **options: Any) -> subprocess.Popen[bytes]:
            words = [str(word) for word in argv]
            process = stack.enter_context(subprocess.Popen(words, start_new_session=True, **options))
            stack.callback(kill_group, process)
            return process

        # Seven hosts are two cells and a spare.
        flags = ["--hosts", 4 if args.brief else 7, "--tenants", 10]
        flags += ["--ledger-replicas", args.replicas, "--ledger-groups", args.groups]
        dev = start(keelbox, "dev", "--dir", folder, *flags, stdout=subprocess.DEVNULL)
        while not cluster_file.exists():
            assert dev.poll() is None
            time.sleep(0.1)
        fleet = Fleet(keelbox, folder, stack)
        fleet.await_whole()
        record.mkdir()
        run = Run(fleet.cluster, keelbox, record, multiprocessing.Event())

        def suffer(*mishaps: Callable[[Fleet, Run], None]) -> None:
            for mishap in mishaps:
                if not args.brief and (not args.only or mishap.__name__ in args.only):
                    print(time.strftime("%T"), mishap.__name__, flush=True)
                    with run.fault(mishap.__name__):
                        mishap(fleet, run)

        suffer(fill_every_disk, shuffle_disks_with_no_labels)
        # The recorder also talks to whichever clone is running.
        with_clone, clone = folder / "with-clone.json", {"name": "clone", "listen": fleet.clone_listen}
        with_clone.write_text(json.dumps(fleet.cluster | {"hosts": [*fleet.cluster["hosts"], clone]}))
        recorder = [sys.executable, HERE / "record.py", with_clone, record, "--keelbox", keelbox]
        hostile = [keelbox, "hostile", "--cluster", cluster_file, "--ledger-rtt", LEDGER_RTT]
        loads = [start(*recorder, "--seconds", 86400, "--tenants", 1 if args.brief else 5)]
        if not args.brief:
            loads.append(start(*hostile, "--duration", "24h", "--rate", 2000))
        while not (record / "started").exists():
            assert loads[0].poll() is None
            time.sleep(0.1)
        injector = Injector(fleet, run)
        time.sleep(4)
        play(plan * args.rounds, injector)
        for load in loads:
            load.terminate()
        failures = [load.wait() for load in loads]
        run.look_at_status(injector.client)
        # The second rewind is of a ledger that has been reinstated.
        suffer(rewind_the_ledger, rewind_the_ledger)
    raise SystemExit(subprocess.call([sys.executable, HERE / "check.py", record]) or any(failures))


if __name__ == "__main__":
    main()
