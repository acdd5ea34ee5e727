"""A local fleet's processes, and the links to its ledger, which can be cut one by one."""

import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import pairwise, permutations, product
from pathlib import Path
from typing import Any

from stock import reserve_address

sys.path.append(str(Path(__file__).parents[1] / "clients"))
from processes import Pid

CLOCK_SOURCES = {
    "clock.so": Path(__file__).parents[2] / "checks/hostile/src/host/clock.c",
    "racing.so": Path(__file__).with_name("racing.c"),
}
YEAR = 365 * 86400
CLOCK_ERRORS = [-30 * YEAR, -3600, -3, 3, 3600, 30 * YEAR]
# How fast a wrong replica's clocks run, and by how many seconds its wall clock jumps.
RACES = [(50, 0), (4, 0), (1.2, 3600), (1, 30 * YEAR), (0.1, 0), (0, -3600)]
LEDGER_RTT = "30ms"
PATIENCE = 60
# The end of a link, besides the names of replicas and twins.
HOSTS = "hosts"


def build_clocks(folder: Path) -> None:
    for name, source in CLOCK_SOURCES.items():
        subprocess.run(["cc", "-shared", "-fPIC", "-o", folder / name, source, "-ldl"], check=True)


def set_race(file: Path, race: tuple[float, int] | None) -> None:
    """Change a race only while its replica is stopped, or a monotonic clock would go back."""
    speed, jump = race or (1, 0)
    # Never shortened, as a running replica has it mapped.
    with open(os.open(file, os.O_WRONLY | os.O_CREAT), "wb") as opened:
        os.pwrite(opened.fileno(), struct.pack("qd", jump, speed), 8)
        os.pwrite(opened.fileno(), struct.pack("q", time.monotonic_ns() if race else 0), 0)


@contextmanager
def paused(pids: Iterable[Pid]) -> Iterator[None]:
    with ExitStack() as stack:
        for pid in pids:
            pid.send_signal(signal.SIGSTOP)
            stack.callback(pid.send_signal, signal.SIGCONT)
        yield


class Node:
    def __init__(self, entry: dict[str, Any], folder: Path) -> None:
        self.name, self.argv, self.pid = entry["name"], entry["argv"], Pid(entry["pid"])
        self.disk, self.listen = Path(entry["disk"]), entry["listen"]
        self.log = (folder / "logs" / f"{self.name}.log").open("a")
        self.child: subprocess.Popen[bytes] | None = None
        self.env = dict(os.environ)
        self.clock = folder / f"{self.name}.clock"
        self.routes: list[str] = []

    def preload_clock(self, library: Path) -> None:
        self.clock.write_bytes(bytes(8))
        self.env |= {"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(self.clock)}

    def preload_race(self, library: Path) -> None:
        set_race(self.clock, None)
        self.env |= {"LD_PRELOAD": str(library), "KEELBOX_RACE": str(self.clock)}

    def move_clock(self) -> None:
        with self.clock.open("r+b") as file:
            file.write(struct.pack("q", random.choice(CLOCK_ERRORS)))

    def start(self) -> None:
        self.child = subprocess.Popen(self.argv + self.routes, stderr=self.log, env=self.env)
        self.pid = Pid(self.child.pid)

    def argv_elsewhere(self, disk: Path, listen: dict[str, str]) -> list[str]:
        changes = {address: listen[service] for service, address in self.listen.items()}
        changes[str(self.disk)] = str(disk)
        return [changes.get(word, word) for word in self.argv]

    def snapshot(self) -> Path:
        copy = self.disk.with_suffix(".copy")
        shutil.rmtree(copy, ignore_errors=True)
        # Files come and go while it runs.
        with suppress(shutil.Error):
            shutil.copytree(self.disk, copy)
        return copy


def kill(*nodes: Node) -> None:
    """All stop before any dies, so that none sees another go."""
    running = [node for node in nodes if not node.child or node.child.poll() is None]
    for number, node in product([signal.SIGSTOP, signal.SIGKILL], running):
        node.pid.send_signal(number)
    for node in running:
        if node.child:
            node.child.wait()
        else:
            # `keelbox dev` started it, and reaps it.
            node.pid.wait()


def put_back(node: Node, old: Path) -> None:
    shutil.rmtree(node.disk)
    old.rename(node.disk)


def rotate_disks(nodes: list[Node]) -> None:
    """Each gets the next one's disk."""
    aside = nodes[0].disk.with_suffix(".aside")
    for to, source in pairwise([aside, *(node.disk for node in nodes), aside]):
        source.rename(to)


class Fleet:
    """Takes over the nodes of `keelbox dev`. Each way to a replica then leads through a relay of its own."""

    def __init__(self, keelbox: str, folder: Path, stack: ExitStack) -> None:
        self.keelbox, self.folder = keelbox, folder
        self.cluster = json.loads((folder / "cluster.json").read_text())
        self.hosts = [Node(entry, folder) for entry in self.cluster["hosts"]]
        self.replicas = [Node(entry, folder) for entry in self.cluster["ledger"]]
        self.clone_listen = {service: reserve_address(stack) for service in self.hosts[0].listen}
        self.twins = {
            f"twin-{number}": {service: reserve_address(stack) for service in self.replicas[0].listen}
            for number in range(len(self.replicas) // 2)
        }
        self.routes: dict[str, list[str]] = {}
        self.relays: dict[tuple[str, str], subprocess.Popen[bytes]] = {}
        addresses = {node.name: node.listen["peers"] for node in self.replicas}
        addresses |= {name: listen["peers"] for name, listen in self.twins.items()}
        for source, target in [*product([HOSTS], addresses), *permutations(addresses, 2)]:
            self.relay(source, target, addresses[target], stack)
        stack.callback(kill, *self.hosts, *self.replicas)
        kill(*self.hosts, *self.replicas)
        build_clocks(folder)
        for replica in self.replicas:
            replica.routes = self.routes[replica.name]
            replica.preload_race(folder / "racing.so")
            replica.start()
        for host in self.hosts:
            host.routes = self.routes[HOSTS]
            host.preload_clock(folder / "clock.so")
            host.start()
            host.move_clock()

    def relay(self, source: str, target: str, address: str, stack: ExitStack) -> None:
        listen, rtt = reserve_address(stack), LEDGER_RTT if source == HOSTS else "1ms"
        argv = [self.keelbox, "delay", "--listen", listen, "--to", address, "--rtt", rtt]
        relay = stack.enter_context(subprocess.Popen(argv, stdout=subprocess.DEVNULL))
        stack.callback(relay.kill)
        self.relays[source, target] = relay
        self.routes.setdefault(source, []).append(f"--via={address}={listen}")

    @contextmanager
    def detour(self, source: Node, target: Node) -> Iterator[Pid]:
        """Restarts a host with its way to another through a relay, whose process id it gives."""
        with ExitStack() as stack:
            self.relay(source.name, target.name, target.listen["peers"], stack)
            try:
                self.restart(source, self.routes[HOSTS] + self.routes.pop(source.name))
                yield Pid(self.relays[source.name, target.name].pid)
            finally:
                self.restart(source, self.routes[HOSTS])

    def restart(self, host: Node, routes: list[str]) -> None:
        kill(host)
        host.routes = routes
        host.start()

    @contextmanager
    def split(self, *sides: list[str]) -> Iterator[None]:
        """Nothing passes between two sides. What was under way arrives afterwards."""
        links = [link for one, other in permutations(sides, 2) for link in product(one, other)]
        relays = [self.relays[link] for link in links if link in self.relays]
        with paused(Pid(relay.pid) for relay in relays):
            yield
        # A paused process gets SIGHUP if the shell that started it ends.
        assert all(relay.poll() is None for relay in relays), "a relay has ended, so its link stays cut"

    def status(self) -> Any:
        argv = [self.keelbox, "--config", self.cluster["admin_config"], "status", "--json"]
        return json.loads(subprocess.run(argv, capture_output=True, check=True).stdout)

    def leader(self) -> Node:
        name = self.status()["ledger"][0]["leader"]
        return next((node for node in self.replicas if node.name == name), self.replicas[0])

    def await_whole(self) -> None:
        """Only one disk may be lost at a time, so the next fault waits for the repair."""
        deadline = time.monotonic() + PATIENCE
        while True:
            time.sleep(2)
            shown = self.status()
            ailing = [row for row in shown["tenants"] if row["state"] != "serving" or row["copies"] < 3]
            for name, replica in (it for group in shown["ledger"] for it in group["replicas"]):
                if not replica or replica["state"] not in ("leader", "follower"):
                    ailing.append({name: replica})
            if shown["tenants"] and not ailing:
                return
            assert time.monotonic() < deadline, ailing
