#!/usr/bin/env python3
"""Times one host's boot on a cold page cache, then loads it and reports its memory and open files.

It needs root, to drop the machine's caches. Fill the fleet first:

    keelbox bench --hosts 1 --dir D --key-space big --preload 38GB --duration 0s --read-back 200
"""

import argparse
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.request
from pathlib import Path

from bench_mirrors import wait_until_closed

TENANTS = 133


def is_serving_all(address: str, tls: ssl.SSLContext) -> bool:
    try:
        with urllib.request.urlopen(f"https://{address}/metrics", context=tls) as page:
            return f'tenants{{state="serving"}} {TENANTS}'.encode() in page.read()
    except OSError:
        return False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="the filled fleet")
    parser.add_argument("preloaded", help="what it was filled with, such as 38GB")
    parser.add_argument("--keelbox", default="target/release/keelbox", help="the program to measure")
    options = parser.parse_args()
    cluster_file = options.dir / "cluster.json"
    cluster_file.unlink(missing_ok=True)
    command = [options.keelbox, "dev", "--dir", options.dir, "--ledger-rtt", "30ms"]
    started = [subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)]
    try:
        while not cluster_file.exists():
            if started[0].poll() is not None:
                raise SystemExit("keelbox dev did not start")
            time.sleep(0.05)
        cluster = json.loads(cluster_file.read_text())
        host, tls = cluster["hosts"][0], ssl.create_default_context(cafile=cluster["ca"])
        pid = host["pid"]
        load = [options.keelbox, "bench", "--cluster", cluster_file, "--key-space", "big", "--json"]
        load += ["--preloaded", options.preloaded, "--read-back", "50", "--duration", "20s"]
        for _ in range(3):
            os.kill(pid, signal.SIGKILL)
            for address in host["listen"].values():
                wait_until_closed(address)
            os.sync()
            Path("/proc/sys/vm/drop_caches").write_text("3")
            began = time.monotonic()
            started.append(subprocess.Popen(host["argv"], stderr=subprocess.DEVNULL))
            pid = started[-1].pid
            while not is_serving_all(host["listen"]["metrics"], tls):
                time.sleep(0.01)
            boot = time.monotonic() - began
            result = json.loads(subprocess.run(load, capture_output=True, check=True).stdout)
            peak = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
            print(
                f"boot {boot:.2f} s; write p50 {result['writes']['p50_ms']:.1f} ms,"
                f" p99 {result['writes']['p99_ms']:.1f} ms; peak memory {int(peak) >> 10} MiB;"
                f" {len(os.listdir(f'/proc/{pid}/fd'))} open files",
                flush=True,
            )
    finally:
        for process in reversed(started):
            process.terminate()
            process.wait()


if __name__ == "__main__":
    main()
