#!/usr/bin/env python3
"""Restarts every enclave of a large fleet under a light load, and shows what each host and replica holds.

The machines follow one timetable, so none needs a shell on another:

  here           fleet_restart.py plan KIT --ledger A,B,C --hosts D,E,F --count 1000   then copy KIT to each
  each machine   fleet_restart.py start KIT NAME DISK
  any one        fleet_restart.py create KIT NAME DISK
  each machine   fleet_restart.py restart KIT NAME DISK --at UNIX_TIME   a minute ahead; it takes 25 s more
  each machine   fleet_restart.py stop KIT NAME DISK

A machine may be listed several times, and for both roles.
"""

import argparse
import json
import os
import resource
import select
import shutil
import signal
import statistics
import subprocess
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from testbed import PORT_STEP, PORTS, TENANTS_PER_HOST

HOSTS_PER_GROUP = 100
WRITES_PER_HOST = 30
# From the start of the load.
KILL_AFTER_SECONDS, LOAD_SECONDS = 4, 20


@dataclass
class Node:
    name: str
    machine: str
    ports: dict[str, int]

    @property
    def is_host(self) -> bool:
        return "records" in self.ports


def plan(options: argparse.Namespace) -> None:
    nodes = []
    for number, machine in enumerate(options.ledger.split(",")):
        port = 7000 + PORT_STEP * number
        nodes.append(Node(f"ledger-{number}", machine, {"peers": port, "metrics": port + 1}))
    machines = options.hosts.split(",")
    for number in range(options.count):
        machine = machines[number % len(machines)]
        earlier = sum(node.is_host and node.machine == machine for node in nodes)
        ports = {name: port + PORT_STEP * earlier for name, port in PORTS.items()}
        nodes.append(Node(f"host-{number}", machine, ports))
    lines = [f"ledger_groups = {-(-options.count // HOSTS_PER_GROUP)}"]
    for node in nodes:
        listed = ", ".join(f"{name} = {port}" for name, port in node.ports.items())
        lines += ["[[host]]" if node.is_host else "[[replica]]", f'name = "{node.name}"']
        lines += [f'address = "{node.machine}"', f"ports = {{ {listed} }}"]
    kit = options.kit
    kit.mkdir(parents=True)
    (kit / "fleet.toml").write_text("\n".join(lines))
    (kit / "nodes.json").write_text(json.dumps([asdict(node) for node in nodes]))
    shutil.copy(options.keelbox, kit / "keelbox")
    command = [kit / "keelbox", "init", kit / "fleet.toml", "--out", kit / "keys"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Share:
    """One machine's share of the fleet."""

    def __init__(self, kit: Path, machine: str, disk: Path) -> None:
        nodes = [Node(**node) for node in json.loads((kit / "nodes.json").read_text())]
        self.kit, self.disk, self.keelbox = kit, disk, kit / "keelbox"
        self.tenants = TENANTS_PER_HOST * sum(node.is_host for node in nodes)
        self.hosts = [node for node in nodes if node.machine == machine and node.is_host]
        self.replicas = [node for node in nodes if node.machine == machine and not node.is_host]
        disk.mkdir(parents=True, exist_ok=True)

    def pid(self, node: Node) -> int:
        return int((self.disk / f"{node.name}.pid").read_text())

    def start(self, nodes: list[Node]) -> None:
        for node in nodes:
            keys, disk = self.kit / "keys" / "nodes" / node.name, self.disk / node.name
            flags = [f"--bundle={keys}/bundle", f"--platform-key={keys}/platform.key", f"--disk={disk}"]
            if not node.is_host and not disk.exists():
                subprocess.run([self.keelbox, "format-ledger", *flags], check=True, stdout=subprocess.DEVNULL)
            flags += [f"--{name}=0.0.0.0:{port}" for name, port in node.ports.items()]
            flags += [f"--advertise={node.machine}:{node.ports['peers']}"]
            role = ["enclave", "--threads=1"] if node.is_host else ["ledger"]
            with open(self.disk / f"{node.name}.log", "a") as log:
                process = subprocess.Popen([self.keelbox, *role, *flags], stdout=log, stderr=log)
            (self.disk / f"{node.name}.pid").write_text(str(process.pid))

    def stop(self, nodes: list[Node]) -> None:
        processes = [os.pidfd_open(self.pid(node)) for node in nodes]
        for process in processes:
            signal.pidfd_send_signal(process, signal.SIGKILL)
        for process in processes:
            select.select([process], [], [])
            os.close(process)

    def create(self) -> Path:
        """Creates the tenants that are missing, and writes the list of all."""
        began, cluster = time.monotonic(), self.disk / "load" / "cluster.json"
        admin = [str(self.keelbox), "--config", str(self.kit / "keys" / "admin.toml")]
        command = [*admin, "tenant", "create-many", str(self.tenants), "--out", str(cluster)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        print(f"{self.tenants} tenants after {time.monotonic() - began:.1f} s")
        return cluster

    def load(self, at: int) -> subprocess.Popen[bytes]:
        path, names = self.create(), {host.name for host in self.hosts}
        cluster = json.loads(path.read_text())
        cluster["tenants"] = [tenant for tenant in cluster["tenants"] if tenant["host"] in names]
        path.write_text(json.dumps(cluster))
        flags = f"--start-at {at} --duration {LOAD_SECONDS}s --total-rate {WRITES_PER_HOST * len(names)}"
        flags += " --tenant-skew 0 --burst 1 --timeout 10s --read-back 1 --json"
        # By default this load gets one thread, whose handshakes would take longer than the restart.
        flags += f" --threads {os.cpu_count()}"
        command = [self.keelbox, "bench", "--cluster", path, *flags.split()]
        return subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE)

    def restart(self, at: int) -> None:
        generator = self.load(at) if self.hosts else None
        time.sleep(max(0, at - time.time()))
        self.show("before", seconds=KILL_AFTER_SECONDS)
        self.stop(self.hosts)
        self.start(self.hosts)
        time.sleep(max(0, at + LOAD_SECONDS - KILL_AFTER_SECONDS - time.time()))
        self.show("after", seconds=KILL_AFTER_SECONDS)
        if generator:
            report = json.loads(generator.communicate()[0])
            figures = {key: report[key] for key in ("longest_outage_ms", "failures", "wrong", "writes")}
            print(json.dumps(figures))

    def show(self, when: str, seconds: int) -> None:
        nodes = self.hosts + self.replicas
        before = [self.processor_seconds(node) for node in nodes]
        time.sleep(seconds)
        cores = {
            it.name: (self.processor_seconds(it) - then) / seconds
            for it, then in zip(nodes, before, strict=True)
        }
        for role, nodes in [("host", self.hosts), ("replica", self.replicas)]:
            rows = [(self.sockets(node), self.memory_mib(node), cores[node.name]) for node in nodes]
            if rows:
                sockets, memory, used = map(statistics.mean, zip(*rows, strict=True))
                print(f"{when}, a mean {role}: {sockets:.0f} sockets, {memory:.0f} MiB, {used:.3f} cores")

    def processor_seconds(self, node: Node) -> float:
        fields = Path(f"/proc/{self.pid(node)}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def memory_mib(self, node: Node) -> float:
        pages = Path(f"/proc/{self.pid(node)}/statm").read_text().split()[1]
        return int(pages) * resource.getpagesize() / 2**20

    def sockets(self, node: Node) -> int:
        return sum(file.is_socket() for file in Path(f"/proc/{self.pid(node)}/fd").iterdir())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("step", choices=["plan", "start", "create", "restart", "stop"])
    parser.add_argument("kit", type=lambda it: Path(it).resolve())
    parser.add_argument("name", nargs="?", help="of this machine, as the plan lists it")
    parser.add_argument("disk", nargs="?", type=Path, help="a folder for this machine's nodes")
    parser.add_argument("--keelbox", default="target/release/keelbox", help="the program")
    parser.add_argument("--ledger", help="the machine of each replica")
    parser.add_argument("--hosts", help="the machines that share the hosts")
    parser.add_argument("--count", type=int, default=1000, help="of hosts")
    parser.add_argument("--at", type=int, help="when the load starts")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if options.step == "plan":
        return plan(options)
    share = Share(options.kit, options.name, options.disk)
    match options.step:
        case "start":
            share.start(share.replicas + share.hosts)
        case "create":
            share.create()
        case "restart":
            share.restart(options.at)
        case "stop":
            share.stop(share.replicas + share.hosts)


if __name__ == "__main__":
    main()
