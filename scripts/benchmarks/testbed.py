"""A fleet whose nodes are on machines of their own, and the faults that can be done to those machines.

Everything goes through a shell on the machine, so a machine may be a network namespace here or one far away.
"""

import json
import shlex
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from local_fleet import TENANTS_PER_HOST, Json

SUBNET = "192.0.2"
PORTS = {"records": 8000, "files": 8001, "peers": 8002, "metrics": 8003}
# Between the ports of two nodes on one machine.
PORT_STEP = 10
# Beside each replica, a relay on this port makes it look 30 ms away from the hosts.
DELAY_PORT = 7402
START_TIME = "cut -d ' ' -f 22 /proc/$pid/stat"
# Readies new network and mount namespaces, and runs the words that follow in them.
PRIVATE = ["sh", "-c", 'mount -t tmpfs none /run && ip link set lo up && exec "$@"', "sh"]


@dataclass(frozen=True)
class Machine:
    address: str
    # Runs one more word as a shell command there.
    shell: tuple[str, ...]

    def run(self, script: str, given: bytes = b"") -> None:
        subprocess.run([*self.shell, script], input=given, check=True)

    def drop(self, senders: Iterable["Machine"] | None = None, percent: int = 100) -> None:
        """Loses packets as they arrive from those machines, or from anywhere."""
        among = "" if senders is None else f"ip saddr {{ {', '.join(it.address for it in senders)} }}"
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        # A remote shell must still get through.
        rule = f"tcp dport != 22 {among} {chance} drop"
        table = f"table ip keelbox {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        self.run("nft -f -", table.encode())

    def mend(self) -> None:
        self.run("nft delete table ip keelbox 2>/dev/null; true")


@contextmanager
def namespaces(count: int) -> Iterator[list[Machine]]:
    """Machines on one bridge. The caller must have network and mount namespaces of its own."""
    names = [f"m{number}" for number in range(count)]
    script = [
        "link add name switch type bridge",
        f"addr add {SUBNET}.254/24 dev switch",
        "link set switch up",
    ]
    for name in names:
        script += [f"netns add {name}", f"link add name {name} type veth peer name eth0 netns {name}"]
        script += [f"link set dev {name} master switch up"]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(script).encode(), check=True)
    machines = [
        Machine(f"{SUBNET}.{n + 1}", ("ip", "netns", "exec", it, "sh", "-c")) for n, it in enumerate(names)
    ]
    for it in machines:
        it.run(f"ip addr add {it.address}/24 dev eth0 && ip link set eth0 up && ip link set lo up")
    try:
        yield machines
    finally:
        script = [f"link delete dev {name}" for name in [*names, "switch"]] + [
            f"netns delete {it}" for it in names
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(script).encode(), check=True)


@dataclass
class Node:
    name: str
    machine: Machine
    ports: dict[str, int]
    folder: Path
    # Tells a clone's process and log from its original's.
    suffix: str = ""
    flags: str = ""

    @property
    def is_host(self) -> bool:
        return "records" in self.ports

    def path(self, kind: str) -> Path:
        return self.folder / f"{self.name}{self.suffix}.{kind}"

    def files(self) -> str:
        keys = self.folder / "keys" / "nodes" / self.name
        return f"--bundle {keys}/bundle --platform-key {keys}/platform.key --disk {self.folder / self.name}"

    def start_script(self, keelbox: str) -> str:
        ports = " ".join(f"--{name} {self.machine.address}:{port}" for name, port in self.ports.items())
        role = "enclave" if self.is_host else "ledger"
        words = "delay" if "listen" in self.ports else f"{role} {self.files()}"
        shim = f"LD_PRELOAD={self.folder}/slow_disk.so SLOW_DISK={self.path('iops')}"
        command = f"{shim} {shlex.quote(keelbox)} {words} {ports} {self.flags}"
        note = f"pid=$!; echo $pid >{self.path('pid')}; {START_TIME} >{self.path('started')}"
        return f"{command} </dev/null >>{self.path('log')} 2>&1 & {note}"

    def find_script(self) -> str:
        """Sets `pid`, and fails unless the node still has that id."""
        return f"read -r pid <{self.path('pid')} && {START_TIME} | grep -qxFf {self.path('started')}"

    def signal_script(self, name: str) -> str:
        return f"{self.find_script()} && kill -{name} $pid"

    def wait_script(self) -> str:
        """Waits until the process has ended."""
        is_running = "grep -qs '^State:.[^Z]' /proc/$pid/task/*/status"
        return f"while {self.find_script()} && {is_running}; do sleep 0.005; done; : >{self.path('pid')}"


class Fleet:
    def __init__(
        self,
        keelbox: str,
        folder: Path,
        replicas: list[Machine],
        hosts: list[Machine],
        is_delayed: bool = True,
    ) -> None:
        """A machine that is listed several times gets several nodes.

        If it `is_delayed`, the hosts reach each replica through a relay that makes it look far away.
        """
        self.keelbox = keelbox
        self.folder = folder
        self.clones: list[Node] = []
        self.replicas = [
            Node(f"ledger-{number}", it, {"peers": 7400, "metrics": 7401}, folder)
            for number, it in enumerate(replicas)
        ]
        self.delays = [
            Node(
                it.name,
                it.machine,
                {"listen": DELAY_PORT, "to": it.ports["peers"]},
                folder,
                "-delay",
                "--rtt 30ms",
            )
            for it in self.replicas
            if is_delayed
        ]
        self.hosts = [
            Node(
                f"host-{number}",
                it,
                {name: port + PORT_STEP * number for name, port in PORTS.items()},
                folder,
            )
            for number, it in enumerate(hosts)
        ]

    @property
    def nodes(self) -> list[Node]:
        return self.replicas + self.hosts + self.clones

    @property
    def machines(self) -> list[Machine]:
        return list(dict.fromkeys(node.machine for node in self.nodes))

    def create(self, tenants_each: int = TENANTS_PER_HOST, threads: int = 8) -> None:
        """A machine's hosts share its `threads`."""
        lines = [f"ledger_group_size = {len(self.replicas)}"]
        for node in self.nodes:
            ports = ", ".join(f"{name} = {port}" for name, port in node.ports.items())
            lines += ["[[host]]" if node.is_host else "[[replica]]", f'name = "{node.name}"']
            lines += [f'address = "{node.machine.address}"', f"ports = {{ {ports} }}"]
        (self.folder / "fleet.toml").write_text("\n".join(lines))
        command = [self.keelbox, "init", str(self.folder / "fleet.toml"), "--out", str(self.folder / "keys")]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        source = Path(__file__).with_name("slow_disk.c")
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", self.folder / "slow_disk.so", source], check=True
        )
        files = subprocess.check_output(["tar", "-cC", self.folder, "keys/nodes", "slow_disk.so"])
        for machine in self.machines:
            machine.run(f"mkdir -p {self.folder} && tar -xC {self.folder}", files)
        for node in self.replicas:
            node.machine.run(f"{shlex.quote(self.keelbox)} format-ledger {node.files()} >/dev/null")
        via = " ".join(f"--via {it.name}={it.machine.address}:{DELAY_PORT}" for it in self.delays)
        for host in self.hosts:
            sharing = sum(it.machine == host.machine for it in self.hosts)
            host.flags = f"--threads {max(1, threads // sharing)} {via}"
        self.start(*self.delays, *self.nodes)
        deadline = time.monotonic() + 60
        while sum(host["reachable"] for host in self.status()["hosts"]) < len(self.hosts):
            if time.monotonic() > deadline:
                sys.exit("the fleet did not start; --logs keeps what its nodes said")
            time.sleep(0.1)
        count = tenants_each * len(self.hosts)
        self.admin("tenant", "create-many", str(count), "--out", str(self.folder / "load" / "cluster.json"))

    def destroy(self) -> None:
        self.stop("KILL", *self.nodes, *self.delays)
        for machine in self.machines:
            machine.mend()
            machine.run(f"rm -rf {self.folder}")

    def at_once(self, scripts: Iterable[tuple[Node, str]]) -> None:
        """Runs the scripts in turn on each machine, and the machines side by side."""
        lines: dict[Machine, list[str]] = {}
        for node, script in scripts:
            lines.setdefault(node.machine, []).append(script)
        shells = [subprocess.Popen([*machine.shell, "sh"], stdin=subprocess.PIPE) for machine in lines]
        for shell, own in zip(shells, lines.values(), strict=True):
            assert shell.stdin
            shell.stdin.write("\n".join(own).encode())
            shell.stdin.close()
        for process in shells:
            process.wait()

    def start(self, *nodes: Node) -> None:
        self.at_once((node, node.start_script(self.keelbox)) for node in nodes)

    def signal(self, name: str, *nodes: Node) -> None:
        self.at_once((node, node.signal_script(name)) for node in nodes)

    def stop(self, name: str, *nodes: Node) -> None:
        self.at_once(self.stopping(name, nodes))

    def restart(self, name: str, *nodes: Node) -> None:
        self.at_once(self.stopping(name, nodes) + [(node, node.start_script(self.keelbox)) for node in nodes])

    def stopping(self, name: str, nodes: tuple[Node, ...]) -> list[tuple[Node, str]]:
        scripts = [(node, node.signal_script(name)) for node in nodes] + [
            (it, it.wait_script()) for it in nodes
        ]
        return [(node, f"{{ {script}; }} 2>/dev/null") for node, script in scripts]

    def clone(self, host: Node) -> Node:
        """A second process for a host, on its disk. It is not started."""
        ports = {name: port + PORT_STEP // 2 for name, port in host.ports.items()}
        self.clones.append(Node(host.name, host.machine, ports, self.folder, "-clone", host.flags))
        return self.clones[-1]

    def cut(self, one: list[Node], other: list[Node]) -> None:
        for near, far in [(one, other), (other, one)]:
            for node in near:
                node.machine.drop(it.machine for it in far)

    def mend(self) -> None:
        for machine in self.machines:
            machine.mend()

    def cut_power(self, *nodes: Node) -> None:
        """The machines fall silent, and close no connection. What their disks had not synced survives."""
        self.signal("STOP", *nodes)
        for machine in dict.fromkeys(node.machine for node in nodes):
            machine.drop()

    def power_on(self, *nodes: Node) -> None:
        self.stop("KILL", *nodes)
        for node in nodes:
            node.machine.mend()
        self.start(*nodes)

    def admin(self, *words: str) -> str:
        command = [self.keelbox, "--config", str(self.folder / "keys" / "admin.toml"), *words]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if not done.stdout and done.returncode != 0 and words[0] != "status":
            sys.exit(f"{' '.join(words)} failed: {done.stderr}")
        return done.stdout

    def status(self) -> Json:
        return dict(json.loads(self.admin("status", "--json") or '{"hosts": [], "tenants": []}'))

    def owners(self) -> dict[str, str]:
        return {tenant["name"]: tenant["host"] for tenant in self.status()["tenants"]}

    def wait_until_whole(self, patience_seconds: float = 60) -> None:
        deadline = time.monotonic() + patience_seconds
        while True:
            tenants = self.status()["tenants"]
            if tenants and all(it["state"] == "serving" and it["copies"] >= 3 for it in tenants):
                return
            if time.monotonic() > deadline:
                sys.exit("the fleet did not come to have three copies of every tenant")
            time.sleep(0.2)

    def leader(self) -> Node:
        name = self.status()["ledger"][0]["leader"]
        return next(node for node in self.replicas if node.name == name)

    def follower(self) -> Node:
        leader = self.leader()
        return next(replica for replica in self.replicas if replica != leader)
