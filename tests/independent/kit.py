"""Lays a fleet out on several machines, for `record.py`. It injects no fault.

Each machine runs a host, and the first few also run a replica. Copy the kit to every machine.
"""

import argparse
import fcntl
import json
import os
import random
import shutil
import struct
import subprocess
from pathlib import Path
from typing import Any

from nodes import CLOCK_ERRORS, RACES, build_clocks, set_race

SERVICES = {"replica": ["peers", "metrics"], "host": ["records", "files", "peers", "metrics"]}
# Each service's port is the first port plus this.
PORTS = {"replica": 0, "host": 2, "relay": 6}


def plan(kit: Path, keelbox: Path, machines: list[str], replicas: int, first_port: int, rtt: str) -> None:
    kit.mkdir(parents=True)
    shutil.copy(keelbox, kit / "keelbox")
    build_clocks(kit)
    cluster: dict[str, Any] = {"ca": "ca.pem", "admin_config": "admin.toml", "ledger": [], "hosts": []}
    fleet_file = f"ledger_group_size = {replicas}\n"
    for table, key, members in [("replica", "ledger", machines[:replicas]), ("host", "hosts", machines)]:
        ports = {name: port for port, name in enumerate(SERVICES[table], first_port + PORTS[table])}
        listed = ", ".join(f"{name} = {port}" for name, port in ports.items())
        for number, machine in enumerate(members):
            name, listen = f"{table}-{number}", {name: f"{machine}:{port}" for name, port in ports.items()}
            fleet_file += f'[[{table}]]\nname = "{name}"\naddress = "{machine}"\nports = {{ {listed} }}\n'
            cluster[key].append({"name": name, "machine": machine, "listen": listen})
    for replica in cluster["ledger"]:
        replica["relay"] = f"{replica['machine']}:{first_port + PORTS['relay']}"
    (kit / "fleet.toml").write_text(fleet_file)
    subprocess.run([kit / "keelbox", "init", kit / "fleet.toml", "--out", kit], check=True)
    (kit / "cluster.json").write_text(json.dumps(cluster | {"rtt": rtt, "tenants": []}))


def launch(name: str, argv: list[Any], logs: Path, environment: dict[str, str]) -> None:
    """Does nothing if it runs already. The process keeps the lock for as long as it lives."""
    with (logs / f"{name}.log").open("a") as log:
        try:
            fcntl.flock(log, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return
        options: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
        print(name, subprocess.Popen(argv, env=os.environ | environment, **options).pid)


def start(kit: Path, machine: str, disks: Path, logs: Path, bind: str, is_new: bool, races: bool) -> None:
    """A host's wall clock is wrong, by another amount at each start."""
    cluster, keelbox = json.loads((kit / "cluster.json").read_text()), kit / "keelbox"

    def bound(address: str) -> str:
        return f"{bind}:{address.rsplit(':', 1)[1]}"

    for folder in [disks, logs]:
        folder.mkdir(parents=True, exist_ok=True)
    for node in (node for node in cluster["ledger"] + cluster["hosts"] if node["machine"] == machine):
        name, keys = node["name"], kit / "nodes" / node["name"]
        files = ["--bundle", keys / "bundle", "--platform-key", keys / "platform.key", "--disk", disks / name]
        ports = [f"--{service}={bound(address)}" for service, address in node["listen"].items()]
        ports.append(f"--advertise={node['listen']['peers']}")
        if "relay" in node:
            if is_new:
                subprocess.run([keelbox, "format-ledger", *files], check=True)
            clock = {}
            if races:
                race = logs / f"{name}-{os.getpid()}.race"
                set_race(race, random.choice(RACES))
                clock = {"LD_PRELOAD": str(kit / "racing.so"), "KEELBOX_RACE": str(race)}
            launch(name, [keelbox, "ledger", *files, *ports], logs, clock)
            route = [
                "--listen",
                bound(node["relay"]),
                "--to",
                node["listen"]["peers"],
                "--rtt",
                cluster["rtt"],
            ]
            launch(f"{name}-relay", [keelbox, "delay", *route], logs, {})
        else:
            offset = logs / f"{name}.clock"
            # Never shortened, as a running host has it mapped.
            with open(os.open(offset, os.O_WRONLY | os.O_CREAT), "wb") as file:
                file.write(struct.pack("q", random.choice(CLOCK_ERRORS)))
            clock = {"LD_PRELOAD": str(kit / "clock.so"), "KEELBOX_CLOCK_OFFSET": str(offset)}
            routes = [f"--via={it['listen']['peers']}={it['relay']}" for it in cluster["ledger"]]
            launch(name, [keelbox, "enclave", *files, *ports, *routes], logs, clock)


def create(kit: Path, out: Path, tenants: int) -> None:
    cluster = json.loads((kit / "cluster.json").read_text())
    cluster |= {key: str(kit / cluster[key]) for key in ("ca", "admin_config")}
    for number in range(tenants):
        admin: list[Any] = [kit / "keelbox", "--config", cluster["admin_config"]]
        argv = [*admin, "tenant", "create", f"t{number:05}"]
        cluster["tenants"].append(json.loads(subprocess.check_output([*argv, "--json"])))
    out.write_text(json.dumps(cluster))


def main() -> None:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(action: Any, summary: str) -> argparse.ArgumentParser:
        added = commands.add_parser(action.__name__, help=summary)
        added.set_defaults(action=action)
        added.add_argument("kit", type=path, help="the folder with the program, keys and bundles")
        return added

    planning = command(plan, "make a kit")
    planning.add_argument("keelbox", type=path, help="the program")
    planning.add_argument("machines", nargs="+", help="their names or addresses, three at least")
    planning.add_argument("--replicas", type=int, default=3, help="how many, all in each group")
    planning.add_argument("--first-port", type=int, default=7800, help="the first of seven")
    planning.add_argument("--rtt", default="30ms", help="added between hosts and the ledger")
    starting = command(start, "start those of a machine's nodes that are not running")
    starting.add_argument("machine")
    starting.add_argument("disks", type=path, help="the folder for its nodes' disks")
    starting.add_argument("logs", type=path, help="a folder on another filesystem, if the power is to be cut")
    starting.add_argument("--bind", default="0.0.0.0", help="the local address to listen on")
    starting.add_argument("--new", dest="is_new", action="store_true", help="format the replica first")
    starting.add_argument("--races", action="store_true", help="make both of the replica's clocks wrong")
    creating = command(create, "make tenants, and write a cluster.json that names them")
    creating.add_argument("out", type=path)
    creating.add_argument("--tenants", type=int, default=10)
    arguments = vars(parser.parse_args())
    arguments.pop("action")(**arguments)


if __name__ == "__main__":
    main()
