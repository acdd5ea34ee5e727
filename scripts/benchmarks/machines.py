"""Runs a fleet on several machines, with several hosts on each. Run each step on every machine at once.

scripts/bench machines plan fleet --replicas a b c --hosts d e f   # once; then copy it to each machine
scripts/bench machines start fleet --machine d --data /mnt/d
keelbox --config fleet/admin.toml tenant create-many 1596 --out fleet/cluster.json   # once; copy it too
scripts/bench machines load fleet --machine d --out results -- --duration 60s --start-at 1800000000
keelbox bench --merge results/*.bench
"""

import argparse
import json
import os
import re
import shlex
import ssl
import subprocess
import time
import tomllib
import urllib.request
from contextlib import suppress
from pathlib import Path

from local_fleet import Json, Options, cpu_seconds
from processes import Pid

HOST_PORTS = ("records", "files", "peers", "metrics")


def plan(options: Options) -> None:
    lines = ["copies = 3", f"ledger_groups = {options.groups}"]
    for number, machine in enumerate(options.replicas):
        lines += ["[[replica]]", f'name = "ledger-{number}"', f'address = "{machine}"']
    for number in range(len(options.hosts) * options.hosts_each):
        place, machine = divmod(number, len(options.hosts))
        ports = ", ".join(f"{name} = {8000 + 4 * place + at}" for at, name in enumerate(HOST_PORTS))
        lines += ["[[host]]", f'name = "host-{number}"', f'address = "{options.hosts[machine]}"']
        lines.append(f"ports = {{ {ports} }}")
    options.fleet.mkdir(parents=True, exist_ok=True)
    (options.fleet / "fleet.toml").write_text("\n".join(lines) + "\n")
    init = [options.keelbox, "init", options.fleet / "fleet.toml", "--out", options.fleet]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)


def nodes_here(options: Options, kinds: tuple[str, ...] = ("replica", "host")) -> list[Json]:
    fleet = tomllib.loads((options.fleet / "fleet.toml").read_text())
    return [node for kind in kinds for node in fleet[kind] if node["address"] == options.machine]


def pid_of(options: Options, node: Json) -> Pid:
    return Pid.load(options.data / f"{node['name']}.pid")


def start(options: Options) -> None:
    """Starts this machine's nodes as their systemd units would. A replica with no folder yet is formatted."""
    options.data.mkdir(parents=True, exist_ok=True)
    for node in nodes_here(options):
        name = node["name"]
        unit = (options.fleet / "nodes" / name / f"keelbox-{name}.service").read_text()
        command = (
            unit.partition("ExecStart=")[2].splitlines()[0].replace("keelbox-enclave", "keelbox enclave")
        )
        command = command.replace("/etc/keelbox", str(options.fleet / "nodes"))
        _, role, *flags = shlex.split(command.replace("/var/lib/keelbox", str(options.data)))
        if role == "ledger" and not (options.data / name).exists():
            subprocess.run([options.keelbox, "format-ledger", *flags[:6]], check=True, capture_output=True)
        with open(options.out / f"{name}.log", "ab") as log:
            process = subprocess.Popen([options.keelbox, role, *flags, *options.more], stdout=log, stderr=log)
        Pid(process.pid).save(options.data / f"{name}.pid")


def stop(options: Options) -> None:
    """Kills this machine's nodes. `start` after it, while `load` runs, times a restart."""
    for node in nodes_here(options):
        with suppress(ProcessLookupError, FileNotFoundError):
            pid_of(options, node).kill()


def counters(options: Options) -> dict[str, float]:
    """This machine's packets, and its nodes' processor time and metrics, summed."""
    tcp = [
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")
    ]
    sums = {"tcp_segments": float(dict(zip(*tcp, strict=True))["OutSegs"]), "cpu_seconds": 0.0}
    tls = ssl.create_default_context(cafile=options.fleet / "ca.pem")
    for node in nodes_here(options):
        sums["cpu_seconds"] += cpu_seconds(pid_of(options, node))
        url = f"https://{options.machine}:{node.get('ports', {}).get('metrics', 7401)}/metrics"
        with urllib.request.urlopen(url, context=tls) as page:
            text = page.read().decode()
        for name, value in re.findall(r"^keelbox_(\w+_(?:sum|count|total))(?:\{.*\})? (\S+)$", text, re.M):
            sums[name] = sums.get(name, 0) + float(value)
    return sums


def count(options: Options) -> None:
    """Saves what this machine did in each second of a span."""
    time.sleep(max(0, options.start_at - time.time()))
    before = counters(options)
    time.sleep(options.seconds)
    rates = {
        name: (value - before.get(name, 0)) / options.seconds for name, value in counters(options).items()
    }
    (options.out / f"{options.machine}.counts").write_text(json.dumps(rates))


def load(options: Options) -> None:
    """Loads the tenants of this machine's hosts, and checks every answer."""
    cluster = json.loads((options.fleet / "cluster.json").read_text())
    hosts = {node["name"] for node in nodes_here(options, ("host",))}
    cluster["tenants"] = [tenant for tenant in cluster["tenants"] if tenant["host"] in hosts]
    cluster["ca"] = str(options.fleet / "ca.pem")
    (options.data / "cluster.json").write_text(json.dumps(cluster))
    files = ["--cluster", options.data / "cluster.json", "--save", options.out / f"{options.machine}.bench"]
    raise SystemExit(
        subprocess.run([options.keelbox, "bench", *files, *options.more], check=False).returncode
    )


def main(arguments: list[str]) -> None:
    steps = {step.__name__: step for step in (plan, start, stop, count, load)}
    parser = argparse.ArgumentParser(
        "scripts/bench machines", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("step", choices=steps)
    parser.add_argument("fleet", type=lambda text: Path(text).resolve(), help="the folder that plan writes")
    parser.add_argument("more", nargs="*", help="after --, flags for each node or for the load")
    parser.add_argument("--keelbox", default=os.environ.get("KEELBOX_BIN"))
    parser.add_argument("--replicas", nargs="+", help="plan: the machines of the ledger")
    parser.add_argument("--groups", type=int, default=1, help="plan: the ledger's groups")
    parser.add_argument("--hosts", nargs="+", help="plan: the machines of the hosts")
    parser.add_argument("--hosts-each", type=int, default=4, help="plan: hosts on each of those")
    parser.add_argument("--machine", help="this machine's name in the plan")
    parser.add_argument(
        "--data", type=Path, default=Path("data"), help="where this machine's nodes keep theirs"
    )
    parser.add_argument("--out", type=Path, default=Path(), help="where logs and results go")
    parser.add_argument("--start-at", type=float, default=0, help="count: the Unix time at which to begin")
    parser.add_argument("--seconds", type=float, default=10, help="count: for how long")
    options = parser.parse_intermixed_args(arguments)
    steps[options.step](options)
