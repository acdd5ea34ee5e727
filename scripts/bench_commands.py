#!/usr/bin/env python3
"""Times the operator's commands on an idle fleet on this machine, and checks what they print.

scripts/bench_commands.py target/release/keelbox --hosts 1000 --tenants 133000
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

RUNS = 5


def measure(keelbox: str, folder: Path, hosts: int, tenants: int) -> None:
    def timed(*arguments: str) -> tuple[float, str]:
        began = time.monotonic()
        printed = subprocess.check_output([keelbox, "--config", folder, *arguments], text=True)
        return time.monotonic() - began, printed

    commands = {
        "status": lambda out: f"{tenants} serving\n" in out and f"{hosts} of {hosts} up" in out,
        "status --json": lambda out: len(json.loads(out)["tenants"]) == tenants,
        "usage --json": lambda out: (
            sum(it["stored_bytes"] == 0 for it in json.loads(out)["tenants"]) == tenants
        ),
        "top --frames 1 --interval 0s": lambda out: f"{hosts} of {hosts} up" in out,
        "tenant show t00000": lambda out: "t00000 is serving" in out,
        "tenant create new{} --json": lambda out: "secret" in json.loads(out),
    }
    for command, is_right in commands.items():
        runs = [timed(*command.format(run).split()) for run in range(RUNS)]
        wrong = [printed[:300] for _, printed in runs if not is_right(printed)]  # type: ignore[no-untyped-call]
        print(f"{command:32}", *(f"{seconds:.2f}" for seconds, _ in runs), "s", *wrong[:1], flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keelbox")
    parser.add_argument("--hosts", type=int, default=30)
    parser.add_argument("--tenants", type=int, default=4000)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder, began = Path(name), time.monotonic()
        command = [args.keelbox, "dev", "--dir", name, f"--hosts={args.hosts}", f"--tenants={args.tenants}"]
        environment = {**os.environ, "KEELBOX_STOP_WITH_STDIN": "1"}
        with subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
        ) as dev:
            while not (folder / "cluster.json").exists():
                assert dev.poll() is None, "the fleet did not start"
                time.sleep(0.1)
            print(f"started in {time.monotonic() - began:.0f} s; load {os.getloadavg()[0]:.0f}", flush=True)
            measure(args.keelbox, folder, args.hosts, args.tenants)


if __name__ == "__main__":
    main()
