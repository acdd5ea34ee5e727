"""The faults of a local fleet. Where the documents say that service goes on, a fault lasts until it has."""

import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import expiry
import steps
from check import LATEST_START
from nodes import HOSTS, PATIENCE, RACES, Fleet, Node, kill, paused, put_back, rotate_disks, set_race
from record import Run, insist
from retries import append_with_retries
from stock import BROKEN


def hold() -> None:
    time.sleep(random.uniform(0.5, 5))


def contents(disk: Path) -> dict[Path, int]:
    return {path: hash(path.read_bytes()) for path in disk.rglob("*") if path.is_file()}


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

    def stall_the_ledger(self, _: Node) -> None:
        """For longer than a stock client waits, twice over."""
        with self.retrying(), self.fleet.split([replica.name for replica in self.fleet.replicas], [HOSTS]):
            time.sleep(11)

    def move_about(self, _: Node) -> None:
        """Planned moves, of the tenant whose clients resend."""
        with self.retrying():
            for _turn in range(5):
                self.run.move(self.client.login.name)
                time.sleep(0.5)

    @contextmanager
    def retrying(self) -> Iterator[None]:
        """Stock clients with their own retries write through every host. None may repeat a write."""
        stop = threading.Event()
        clients = [self.run.client(self.client.login) for _ in self.fleet.hosts]
        with ThreadPoolExecutor(len(clients)) as pool:
            for client, host in zip(clients, self.fleet.cluster["hosts"], strict=True):
                client.host = host
            loads = [pool.submit(append_with_retries, client, stop) for client in clients]
            try:
                time.sleep(1)
                yield
                self.be_served()
            finally:
                stop.set()
        for load in loads:
            load.result()

    def hold_back_an_exec(self, _: Node) -> None:
        """It sticks on its way to an owner that then hands over, and arrives after the client has gone on."""
        login = self.run.create()
        client = self.run.client(login)
        [row] = [row for row in self.fleet.status()["tenants"] if row["name"] == login.name]
        owner = next(host for host in self.fleet.hosts if host.name == row["host"])
        relay, heir = random.sample([host for host in self.fleet.hosts if host is not owner], 2)
        with self.fleet.detour(relay, owner) as link:
            self.fleet.await_whole()
            client.host = next(it for it in self.fleet.cluster["hosts"] if it["name"] == relay.name)
            with suppress(*steps.FAILURES):
                client.connect()
                steps.append(client)
                event = client.begin("log:append", "write", id=steps.new_id())
                client.call("MULTI")
                client.call("APPEND", "append", event["id"])
                with paused([link]):
                    client.send(("EXEC",))
                    self.run.order("tenant", "move", login.name, "--to", heir.name)
                    try:
                        client.end(event | {"length": client.reply()[0]})
                    except steps.FAILURES as error:
                        client.end(event, error)
                        if isinstance(error, BROKEN):
                            raise
                    steps.append(client)
            time.sleep(2)
        client.change_host()
        insist(client, partial(steps.read, key="append", kind="final"))

    def minority_with(self, replica: Node) -> list[Node]:
        others = [other for other in self.fleet.replicas if other is not replica]
        return [replica, *random.sample(others, len(others) // 2 - 1)]

    def race(self, replica: Node) -> None:
        """Both clocks of a minority go wrong, in each way in turn, while keys with lifetimes are watched."""
        for race in RACES:
            wrong = self.minority_with(replica)
            for node in wrong:
                set_race(node.clock, race)
            for _ in range(2):
                insist(self.client, partial(expiry.lease, form="PX", lifetime=1500))
                end = time.monotonic() + 1.7
                while time.monotonic() < end:
                    insist(self.client, expiry.look_at_newest)
            kill(*wrong)
            for node in wrong:
                set_race(node.clock, None)
                node.start()
            self.fleet.await_whole()
            replica = self.fleet.leader()

    def swap_disks(self, node: Node) -> None:
        """Each of the two must exit, and leave the other's disk as it was."""
        peers = self.fleet.hosts if node in self.fleet.hosts else self.fleet.replicas
        pair = [node, random.choice([peer for peer in peers if peer is not node])]
        kill(*pair)
        rotate_disks(pair)
        for misled in pair:
            before = contents(misled.disk)
            misled.start()
            assert misled.child and misled.child.wait(PATIENCE), "it did not say that it failed"
            assert contents(misled.disk) == before, "it changed another's disk"
        rotate_disks(pair)
        for misled in pair:
            misled.start()

    @contextmanager
    def twinned(self, replicas: list[Node]) -> Iterator[list[str]]:
        """A replacement beside each old process. It gives the replacements' names."""
        names = list(self.fleet.twins)[: len(replicas)]
        with ExitStack() as stack:
            for replica, name in zip(replicas, names, strict=True):
                disk, listen = self.fleet.folder / name, self.fleet.twins[name]
                argv = [*replica.argv_elsewhere(disk, listen), "--advertise", listen["peers"]]
                stack.callback(shutil.rmtree, disk)
                stack.enter_context(beside(replica, argv + self.fleet.routes[name]))
            yield names

    def twin(self, replica: Node) -> None:
        """The old process and its twin then each get half of the peers, and the hosts reach all."""
        others = self.others(replica)
        with self.twinned([replica]) as twins:
            self.be_served_and_audit()
            with self.fleet.split([replica.name, *others[::2]], [*twins, *others[1::2]]):
                hold()

    def twins_and_restarts(self, replica: Node) -> None:
        """A minority is replaced while it runs. All the rest restart, so none remembers the old starts."""
        old = self.minority_with(replica)
        rest = [node for node in self.fleet.replicas if node not in old]
        old_names, names = [node.name for node in old], [node.name for node in rest]
        with ExitStack() as stack:
            with self.fleet.split(old_names, [*names, *self.fleet.twins]):
                kill(*rest)
                for node in rest:
                    node.start()
                twins = stack.enter_context(self.twinned(old))
                time.sleep(4)
            with self.fleet.split([*old_names, names[0]], [*twins, *names[1:]]):
                time.sleep(2)
                hold()
            hold()


Fault = Callable[[Injector, Node], None]
OF_ANY_NODE: list[Fault] = [
    Injector.kill,
    Injector.restart,
    Injector.pause,
    Injector.rewind,
    Injector.empty,
    Injector.swap_disks,
]
OF_HOSTS: list[Fault] = [
    *OF_ANY_NODE,
    Injector.clone,
    Injector.clone_on_a_copy,
    Injector.kill_all,
    Injector.lose_for_good,
    Injector.crash_through_a_lifetime,
    Injector.hold_back_an_exec,
    Injector.move_about,
]
OF_REPLICAS: list[Fault] = [
    *OF_ANY_NODE,
    Injector.cut_from_hosts,
    Injector.cut_from_all,
    Injector.have_no_leader,
    Injector.empty_with_no_leader,
    Injector.twin,
    Injector.twins_and_restarts,
    Injector.stall_the_ledger,
    Injector.race,
]
