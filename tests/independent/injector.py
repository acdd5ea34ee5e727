"""The faults of a local fleet. Where the documents say that service goes on, a fault lasts until it has."""

import multiprocessing
import random
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path

import expiry
import steps
from check import LATEST_START, REWOUND
from nodes import HOSTS, PATIENCE, TWIN, Fleet, Node, kill, paused
from record import Run, append, insist, read


def hold() -> None:
    time.sleep(random.uniform(0.5, 5))


def put_back(node: Node, old: Path) -> None:
    shutil.rmtree(node.disk)
    old.rename(node.disk)


@contextmanager
def beside(node: Node, argv: list[str]) -> Iterator[None]:
    with subprocess.Popen(argv, stderr=node.log) as second:
        try:
            yield
            assert second.poll() is None, "the second process ended by itself"
        finally:
            second.kill()


class Injector:
    """It has a tenant of its own, whose requests are recorded and judged with all the others."""

    def __init__(self, fleet: Fleet, run: Run) -> None:
        self.fleet, self.run = fleet, run
        self.client = run.client(run.create())
        self.be_served()

    def be_served(self) -> None:
        """Plain writes and reads, which need no leader."""
        self.client.change_host()
        for _ in range(5):
            insist(self.client, steps.append)
            insist(self.client, partial(steps.read, key="append"))

    def be_served_and_audit(self) -> None:
        self.be_served()
        insist(self.client, self.run.write_and_audit)
        hold()

    def read_back(self) -> None:
        insist(self.client, partial(steps.read, key="append", kind="final"))
        insist(self.client, partial(expiry.look_at_all, kind="final"))

    def others(self, replica: Node) -> list[str]:
        return [other.name for other in self.fleet.replicas if other is not replica]

    def kill(self, node: Node) -> None:
        kill(node)
        self.be_served_and_audit()
        node.start()

    def restart(self, node: Node) -> None:
        """Back before its tenants have failed over."""
        kill(node)
        node.start()

    def pause(self, node: Node) -> None:
        with paused([node.pid]):
            self.be_served_and_audit()

    def rewind(self, node: Node) -> None:
        old = node.snapshot()
        time.sleep(2)
        kill(node)
        put_back(node, old)
        time.sleep(random.uniform(0, 2.5))
        node.start()

    def empty(self, node: Node) -> None:
        kill(node)
        shutil.rmtree(node.disk)
        time.sleep(random.uniform(0, 2.5))
        node.start()
        self.be_served()

    def clone(self, host: Node) -> None:
        with beside(host, host.argv_elsewhere(host.disk, self.fleet.clone_listen) + host.routes):
            hold()

    def clone_on_a_copy(self, host: Node) -> None:
        with beside(host, host.argv_elsewhere(host.snapshot(), self.fleet.clone_listen) + host.routes):
            hold()

    def kill_all(self, _: Node) -> None:
        nodes = self.fleet.hosts + self.fleet.replicas
        kill(*nodes)
        time.sleep(random.uniform(0.25, 2.5))
        for node in nodes:
            node.start()

    def lose_for_good(self, host: Node) -> None:
        """Its cell must get back to three copies without it."""
        kill(host)
        shutil.rmtree(host.disk)
        self.fleet.await_whole()
        host.start()

    def crash_through_a_lifetime(self, _: Node) -> None:
        """No host lives longer than it takes to answer one read."""
        insist(self.client, partial(expiry.lease, form="PX", lifetime=1000))
        end = time.monotonic() + LATEST_START + 3
        while time.monotonic() < end:
            kill(*self.fleet.hosts)
            for host in self.fleet.hosts:
                host.start()
            insist(self.client, expiry.look_at_newest)

    def cut_from_hosts(self, replica: Node) -> None:
        with self.fleet.split([replica.name], [HOSTS]):
            self.be_served_and_audit()

    def cut_from_all(self, replica: Node) -> None:
        with self.fleet.split([replica.name], [HOSTS, *self.others(replica)]):
            self.be_served_and_audit()

    @contextmanager
    def leaderless(self) -> Iterator[None]:
        with self.fleet.split(*[[replica.name] for replica in self.fleet.replicas]):
            time.sleep(1)
            self.be_served()
            yield

    def have_no_leader(self, _: Node) -> None:
        with self.leaderless():
            hold()

    def empty_with_no_leader(self, replica: Node) -> None:
        """The last writes are then with witnesses alone. One of those loses them, and all else crashes."""
        nodes = self.fleet.hosts + self.fleet.replicas
        with self.leaderless():
            kill(*nodes)
        shutil.rmtree(replica.disk)
        for node in nodes:
            node.start()
        self.be_served()

    def twin(self, replica: Node) -> None:
        """A replacement beside the old process. Each then gets one peer, and the hosts reach all four."""
        disk, listen = self.fleet.folder / TWIN, self.fleet.twin_listen
        argv = [
            *replica.argv_elsewhere(disk, listen),
            "--advertise",
            listen["peers"],
            *self.fleet.routes[TWIN],
        ]
        one, other = self.others(replica)
        with beside(replica, argv):
            self.be_served_and_audit()
            with self.fleet.split([replica.name, one], [TWIN, other]):
                hold()
        shutil.rmtree(disk)

    def rewind_the_ledger(self) -> None:
        """Tenants are refused, so the other loads must have ended. Reinstating then loses no write."""
        fleet, writers = self.fleet, replace(self.run, stop=multiprocessing.Event())
        login = self.run.create(REWOUND)
        client, nodes = self.run.client(login), fleet.hosts + fleet.replicas
        with ThreadPoolExecutor(4) as pool:
            loads = [pool.submit(writers.repeat, login, {append: 2, read: 1}) for _ in range(4)]
            try:
                insist(client, steps.append)
                with paused(replica.pid for replica in fleet.replicas):
                    copies = [replica.snapshot() for replica in fleet.replicas]
                insist(client, steps.append)
                hold()
                kill(*fleet.replicas)
                # Hosts' disks remember a record a moment after its write is acknowledged.
                time.sleep(3)
                kill(*fleet.hosts)
                for replica, copy in zip(fleet.replicas, copies, strict=True):
                    put_back(replica, copy)
                for node in nodes:
                    node.start()
                self.await_refusal(login.name)
                time.sleep(2)
                self.run.order("reinstate", "--yes")
                fleet.await_whole()
            finally:
                writers.stop.set()
        for load in loads:
            load.result()
        insist(client, partial(steps.read, key="append", kind="final"))

    def await_refusal(self, name: str) -> None:
        deadline = time.monotonic() + PATIENCE
        while (name, "refused") not in [
            (row["name"], row["state"]) for row in self.fleet.status()["tenants"]
        ]:
            assert time.monotonic() < deadline, "nobody noticed that the ledger went back"
            time.sleep(0.3)


Fault = Callable[[Injector, Node], None]
OF_ANY_NODE: list[Fault] = [Injector.kill, Injector.restart, Injector.pause, Injector.rewind, Injector.empty]
OF_HOSTS: list[Fault] = [
    *OF_ANY_NODE,
    Injector.clone,
    Injector.clone_on_a_copy,
    Injector.kill_all,
    Injector.lose_for_good,
    Injector.crash_through_a_lifetime,
]
OF_REPLICAS: list[Fault] = [
    *OF_ANY_NODE,
    Injector.cut_from_hosts,
    Injector.cut_from_all,
    Injector.have_no_leader,
    Injector.empty_with_no_leader,
    Injector.twin,
]
