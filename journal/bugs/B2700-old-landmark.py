"""Shows B2700. Give it the program, a new folder, and the later losses: 2, or 1 for the control."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parents[2] / "tests" / "independent"))
from nodes import Node, kill, put_back

keelbox, folder, losses = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])


def spawn(*words: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen([keelbox, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def command(*words: str) -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([keelbox, "--config", folder, *words], capture_output=True)


def tenants() -> Any:
    return json.loads(command("status", "--json").stdout)["tenants"]


def reinstate() -> None:
    while command("reinstate", "--yes").returncode or any(it["copies"] < 3 for it in tenants()):
        time.sleep(1)
    # Hosts save their landmarks every 2 s.
    time.sleep(5)


def lose_the_ledger() -> None:
    kill(*replicas)
    for replica in replicas:
        shutil.rmtree(replica.disk)
        replica.start()
    while command("ledger", "force", "--yes").returncode:
        time.sleep(1)
    reinstate()


os.setpgid(0, 0)
try:
    spawn("dev", "--dir", str(folder), "--ledger-rtt=30ms", "--threads=2")
    while not (folder / "cluster.json").exists():
        time.sleep(0.1)
    cluster = json.loads((folder / "cluster.json").read_text())
    replicas, host = [Node(it, folder) for it in cluster["ledger"]], Node(cluster["hosts"][0], folder)
    spawn("bench", f"--cluster={folder}/cluster.json", "--duration=1h", "--rate=100", "--threads=1")
    lose_the_ledger()
    old = host.snapshot()
    for _ in range(losses):
        lose_the_ledger()
    assert all(it["state"] == "serving" for it in tenants())
    kill(host)
    put_back(host, old)
    host.start()
    time.sleep(10)
    refused = [(it["name"], it["reason"]) for it in tenants() if it["state"] == "refused"]
    print("refused after one disk was rewound:", refused)
    reinstate()
    print("after reinstate:", {it["state"] for it in tenants()}, flush=True)
finally:
    os.killpg(0, signal.SIGTERM)
