"""Records sign-ups, suspensions and revocations on a local fleet under faults, for `service_check.py`.

Most faults are aimed: a node misses a suspension and two revocations, or goes back to before them.
"""

import argparse
import multiprocessing
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import holders
from causes import REWOUND
from holders import Holder, Key, running
from injector import Fault, Injector, beside
from local_faults import HERE, Plan, kill_group, play
from mishaps import await_refusal
from nodes import HOSTS, PATIENCE, Fleet, Node, kill, paused, put_back
from orders import Office
from record import Run
from service_loads import Customer, administer, be_a_customer, change_secrets_smoothly, sign_up, together
from steps import FAILURES
from stock import Event

# Seconds of load before the first fault, in which a secret that holds may get no error.
CALM = 10


class BusyFleet(Fleet):
    def await_whole(self) -> None:
        """Some tenant is always being changed, so each need only be seen whole once."""
        deadline, ailing = time.monotonic() + PATIENCE, None
        time.sleep(1.5)
        while True:
            time.sleep(0.5)
            shown = self.status()
            rows = [it for it in shown["tenants"] if ailing is None or it["name"] in ailing]
            rows = [it for it in rows if it["state"] not in ("serving", "suspended") or it["copies"] < 3]
            states = {it and it["state"] for group in shown["ledger"] for _, it in group["replicas"]}
            if shown["complete"] and states <= {"leader", "follower"}:
                ailing = {it["name"] for it in rows}
                if not ailing:
                    return
            assert time.monotonic() < deadline, (rows, states)

    def give_own_links(self, host: Node, stack: ExitStack) -> None:
        """This host can then be cut off alone."""
        for node in self.replicas + self.hosts:
            if node is not host:
                self.relay(host.name, node.name, node.listen["peers"], stack)
        for other in self.hosts:
            if other is not host:
                self.relay(other.name, host.name, host.listen["peers"], stack)
                self.restart(other, self.routes[HOSTS] + self.routes[other.name])
        self.restart(host, self.routes[host.name])


class Scene:
    """A credential, a tenant and an administrator, all in use on every host and about to be shut out."""

    def __init__(self, revoked: Customer, suspended: Customer, owner: Node, stack: ExitStack) -> None:
        self.office, self.revoked, self.suspended = revoked.office, revoked, suspended
        self.key, self.leaver, *_ = together(
            revoked.add,
            partial(self.office.issue, "operator"),
            *(partial(it.order, "move", host=owner.name) for it in (revoked, suspended)),
        )
        hosts, keys = self.office.run.cluster["hosts"], [self.key, suspended.own]
        self.places = [(self.holder(key, host), host) for key in keys for host in hosts]
        [home] = [host for host in hosts if host["name"] == owner.name]
        self.programs = [stack.enter_context(running(self.holder(key, home))) for key in keys]
        self.try_all()
        self.listeners: list[Holder] = []
        together(*(partial(self.listen, self.holder(key, host)) for key in keys for host in hosts))

    def listen(self, holder: Holder) -> None:
        with suppress(*FAILURES):
            holders.subscribe(holder)
            self.listeners.append(holder)

    def holder(self, key: Key, host: Event) -> Holder:
        holder = Holder(self.office.run, key)
        holder.host = host
        return holder

    def shut_out(self) -> None:
        together(
            partial(self.revoked.order, "revoke", label=self.key.label),
            partial(self.suspended.order, "suspend"),
            partial(self.office.order, "dismiss", label=self.leaver.label, with_issued=False),
        )

    def knock(self, holder: Holder, host: Event) -> None:
        """The first request of each protocol goes over the connection that is already open."""
        mix = holders.RECORD_STEPS + holders.FILE_STEPS
        for step in random.sample(mix, len(mix)):
            try:
                if step in holders.RECORD_STEPS:
                    holder.connect()
                step(holder)
            except FAILURES as error:
                if step in holders.RECORD_STEPS:
                    holder.change_host()
                    holder.host = host
                if "Timeout" in type(error).__name__ or "TRYAGAIN" in str(error):
                    return

    def try_all(self) -> None:
        attempt = partial(self.office.attempt, self.leaver, name=self.revoked.name, quota_bytes=1 << 30)
        together(
            *(partial(self.knock, *place) for place in self.places),
            *(program.try_all for program in self.programs),
            *(partial(attempt, kind, way) for kind in ("quota", "audit") for way in ("api", "command")),
        )


@contextmanager
def stage(revoked: Customer, suspended: Customer, owner: Node) -> Iterator[Scene]:
    with ExitStack() as stack:
        scene = Scene(revoked, suspended, owner, stack)
        yield scene
        scene.try_all()
        for program in scene.programs:
            program.await_exit()
        together(*(partial(holders.await_close, it) for it in scene.listeners))
    suspended.order("resume")


def rewind_the_ledger(fleet: Fleet, office: Office) -> None:
    """Only the hosts' disks then know who was shut out."""
    revoked, suspended = Customer(office, REWOUND), Customer(office, REWOUND)
    with stage(revoked, suspended, fleet.hosts[1]) as scene:
        with paused(replica.pid for replica in fleet.replicas):
            copies = [replica.snapshot() for replica in fleet.replicas]
        scene.shut_out()
        kill(*fleet.replicas)
        # Hosts' disks remember a record a moment after it is published.
        time.sleep(3)
        kill(*fleet.hosts)
        for replica, copy in zip(fleet.replicas, copies, strict=True):
            put_back(replica, copy)
        for node in fleet.hosts + fleet.replicas:
            node.start()
        for customer in (revoked, suspended):
            await_refusal(fleet, customer.name)
        scene.try_all()
        office.run.order("reinstate", "--yes")
        fleet.await_whole()
    together(revoked.read_back, suspended.read_back)


def plan(revoked: Customer, suspended: Customer) -> Plan:
    staged = partial(stage, revoked, suspended)

    def pause_the_owner(_: Injector, host: Node) -> None:
        with staged(host) as scene, paused([host.pid]):
            scene.shut_out()

    def cut_off_the_owner(injector: Injector, _: Node) -> None:
        host, *others = injector.fleet.hosts + injector.fleet.replicas
        with staged(host) as scene, injector.fleet.split([host.name], [node.name for node in others]):
            scene.shut_out()
            scene.try_all()

    def rewind_the_owner(injector: Injector, host: Node) -> None:
        """A replica goes back with it, and all else restarts, so that nothing is known from memory."""
        nodes, pair = injector.fleet.hosts + injector.fleet.replicas, [host, injector.fleet.leader()]
        with staged(host) as scene:
            copies = [node.snapshot() for node in pair]
            scene.shut_out()
            kill(*nodes)
            for node, old in zip(pair, copies, strict=True):
                put_back(node, old)
            for node in nodes:
                node.start()
            scene.try_all()
            injector.be_served()

    def empty_the_owner(injector: Injector, host: Node) -> None:
        with staged(host) as scene:
            kill(host)
            shutil.rmtree(host.disk)
            scene.shut_out()
            host.start()
            injector.be_served()

    def clone_the_old_owner(injector: Injector, host: Node) -> None:
        with staged(host) as scene:
            argv = host.argv_elsewhere(host.snapshot(), injector.fleet.clone_listen) + host.routes
            scene.shut_out()
            with beside(host, argv):
                for _ in range(3):
                    time.sleep(0.5)
                    scene.try_all()

    def restore_old_backups(injector: Injector, host: Node) -> None:
        """Nothing is written after the backups, so the data must stay as it is."""
        with staged(host) as scene, TemporaryDirectory(dir=injector.run.out) as folder:
            for it in (revoked, suspended):
                injector.run.order("tenant", "backup", it.name, "--out", f"{folder}/{it.name}")
            scene.shut_out()
            for it in (revoked, suspended):
                injector.run.restore(it.own, f"{folder}/{it.name}")

    def cut_off_a_replica(injector: Injector, replica: Node) -> None:
        """Administrators still reach it."""
        others = [HOSTS, injector.fleet.hosts[0].name, *injector.others(replica)]
        with staged(injector.fleet.hosts[1]) as scene, injector.fleet.split([replica.name], others):
            scene.shut_out()
            scene.try_all()

    of_hosts: list[Fault] = [pause_the_owner, cut_off_the_owner, rewind_the_owner, empty_the_owner]
    of_hosts += [clone_the_old_owner, restore_old_backups, Injector.clone]
    of_replicas: list[Fault] = [cut_off_a_replica, Injector.pause, Injector.empty]
    return [(it, False) for it in of_hosts] + [(it, True) for it in of_replicas]


def keep_killing_apis(office: Office) -> None:
    while not office.run.stop.wait(random.uniform(1, 8)):
        office.restart_an_api()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keelbox", help="the program")
    parser.add_argument("folder", type=Path, help="a new folder for the fleet and the record")
    parser.add_argument("--rounds", type=int, default=1, help="how often each fault is played")
    parser.add_argument("--groups", type=int, default=2, help="the ledger's groups")
    args = parser.parse_args()
    folder = args.folder.resolve()
    with ExitStack() as stack:
        argv = [args.keelbox, "dev", "--dir", folder, "--hosts=4", "--tenants=1"]
        argv += ["--ledger-replicas=3", f"--ledger-groups={args.groups}"]
        dev = stack.enter_context(subprocess.Popen(argv, start_new_session=True, stdout=subprocess.DEVNULL))
        stack.callback(kill_group, dev)
        while not (folder / "cluster.json").exists():
            assert dev.poll() is None
            time.sleep(0.1)
        fleet = BusyFleet(args.keelbox, folder, stack)
        fleet.give_own_links(fleet.hosts[0], stack)
        fleet.await_whole()
        fleet.cluster["hosts"].append({"name": "clone", "listen": fleet.clone_listen})
        run = Run(fleet.cluster, args.keelbox, folder / "record", multiprocessing.Event())
        run.out.mkdir()
        office = Office(run, stack)
        # The first administrator is revoked too, and goes on trying throughout.
        first, office.chief = office.chief, office.issue("operator")
        fleet.cluster["admin_config"] = str(office.chief.config)
        office.order("dismiss", label=first.label, with_issued=False)
        jobs: list[Callable[[Office], None]] = [sign_up, change_secrets_smoothly, *[be_a_customer] * 3]
        jobs.append(partial(administer, first=first))
        loads = [multiprocessing.Process(target=job, args=(office,)) for job in jobs]
        for load in loads:
            load.start()
            stack.callback(load.kill)
        injector, pool = Injector(fleet, run), stack.enter_context(ThreadPoolExecutor())
        chores = [pool.submit(keep_killing_apis, office), pool.submit(run.watch, injector.client.login)]
        stack.callback(run.stop.set)
        aimed_at = partial(Customer, office, "aimed")
        revoked, suspended, _ = together(aimed_at, aimed_at, partial(time.sleep, CALM))
        play(plan(revoked, suspended) * args.rounds, injector)
        run.stop.set()
        together(revoked.read_back, suspended.read_back, *(chore.result for chore in chores))
        for load in loads:
            load.join()
        with run.fault(rewind_the_ledger.__name__):
            rewind_the_ledger(fleet, office)
        office.order("tenants", way="api")
    verdict = subprocess.call([sys.executable, HERE / "service_check.py", run.out])
    raise SystemExit(verdict or any(load.exitcode for load in loads))


if __name__ == "__main__":
    main()
