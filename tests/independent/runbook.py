"""Records clients and early answers while nodes are rolled, excused, given up, replaced and forced.

It follows the operator's guide. `runbook_check.py` judges the record.
"""

import argparse
import multiprocessing
import random
import shutil
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.request import HTTPSHandler, ProxyHandler, build_opener

import answers
import steps
from causes import FORCED
from injector import Injector
from local_faults import CALM, HERE, kill_group
from mishaps import loaded
from nodes import HOSTS, LEDGER_RTT, PATIENCE, Fleet, Node, kill, put_back
from record import Run, append, insist
from stock import Login

# The new machine of a replica.
ELSEWHERE = "127.0.0.2"
SHUT_OUT, NEEDS_CONSENT = 78, 3
# In seconds, how long the guide allows for a stop.
LONGEST_STOP = 30


def wait_until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(0.2)


def make_spares(fleet: Fleet, groups: int) -> None:
    """`keelbox dev` makes none, so the fleet is described to `init`."""
    text = f"ledger_groups = {groups}\nledger_group_size = {len(fleet.replicas)}\n"
    for table, nodes in [("replica", fleet.replicas), ("host", fleet.hosts)]:
        for node in nodes:
            ports = ", ".join(f"{service} = {at.split(':')[1]}" for service, at in node.listen.items())
            text += f'[[{table}]]\nname = "{node.name}"\naddress = "127.0.0.1"\nports = {{ {ports} }}\n'
    file = fleet.folder / "fleet.toml"
    file.write_text(text)
    subprocess.run(
        [fleet.keelbox, "init", file, "--out", fleet.folder], check=True, stdout=subprocess.DEVNULL
    )


class Operator(Injector):
    def expect(self, promise: str, is_kept: bool, said: object = "") -> None:
        self.client.end(self.client.begin("promise", promise, intact=is_kept, said=str(said)[-400:]))

    def expect_exit(self, status: int, *words: str) -> None:
        done = self.run.command("--timeout", f"{PATIENCE}s", *words)
        self.expect(f"{' '.join(words)} exits {status}", done.returncode == status, done)

    def await_status(self, words: str) -> None:
        wait_until(f"status says {words}", lambda: words in self.run.command("status").stdout)

    def is_healthy(self, node: Node) -> bool:
        tls = ssl.create_default_context(cafile=self.fleet.cluster["ca"])
        opener = build_opener(ProxyHandler({}), HTTPSHandler(context=tls))
        with suppress(OSError), opener.open(f"https://{node.listen['metrics']}/health", timeout=2):
            return True
        return False

    def rest(self, replica: Node) -> list[Node]:
        return [other for other in self.fleet.replicas if other is not replica]

    def owner_of(self, login: Login) -> Node:
        [row] = [row for row in self.fleet.status()["tenants"] if row["name"] == login.name]
        return next(host for host in self.fleet.hosts if host.name == row["host"])

    def stop_and_start(self, node: Node) -> None:
        assert node.child
        node.child.terminate()
        self.expect("a node stops in order", node.child.wait(LONGEST_STOP) == 0, node.name)
        node.start()

    def roll(self, node: Node) -> None:
        self.expect_exit(0, "can-stop", node.name, "--wait")
        self.stop_and_start(node)
        wait_until(f"{node.name} is healthy", partial(self.is_healthy, node))

    def excuse(self, dead: Node) -> None:
        """Once it is excused, the rest crash twice. One comes back on an old disk, then one on none."""
        rest = self.rest(dead)
        old = rest[0].snapshot()
        kill(dead)
        self.be_served()
        self.await_status("down and excused")
        self.expect_exit(1 if len(rest) == 2 else 0, "can-stop", rest[1].name)
        for spoil in [partial(put_back, rest[0], old), partial(shutil.rmtree, rest[1].disk)]:
            kill(*rest)
            spoil()
            for node in rest:
                node.start()
            self.be_served_and_audit()
            for node in rest:
                wait_until(f"{node.name} has caught up", partial(self.is_healthy, node))
        dead.start()

    def excuse_by_a_stop(self, replica: Node) -> None:
        """It is cut off from its peers alone, so it still answers hosts while the others excuse it."""
        with self.fleet.split([replica.name], self.others(replica)):
            time.sleep(4)
            for node in self.rest(replica):
                self.stop_and_start(node)
                wait_until(f"{node.name} has caught up", partial(self.is_healthy, node))
                self.be_served_and_audit()

    def give_up(self, dead: Node) -> None:
        """The one that is given up has anchors that one of the others never got."""
        rest = self.rest(dead)
        with self.fleet.split([rest[0].name], [HOSTS, *self.others(rest[0])]):
            self.be_served()
            kill(*self.fleet.hosts, *self.fleet.replicas)
        for node in rest + self.fleet.hosts:
            node.start()
        self.await_status("waits for")
        self.run.command("ledger", "give-up", dead.name)
        self.be_turned_away()
        self.expect_exit(0, "ledger", "give-up", dead.name, "--yes")
        self.be_served_and_audit()
        dead.start()

    def be_turned_away(self) -> None:
        for _ in range(2):
            self.client.change_host()
            with suppress(*steps.FAILURES), self.client.request("probe", "write", forbidden=True):
                self.client.connect()
                self.client.call("SET", "probe", "")
        self.client.change_host()

    def replace(self, replica: Node) -> None:
        """The old machine still runs. It must leave, and must not get in again."""
        old, old_argv = replica.child, replica.argv + replica.routes
        assert old
        for flag in ["--bundle", "--platform-key"]:
            at = old_argv.index(flag) + 1
            old_argv[at] = shutil.copy(old_argv[at], self.fleet.folder / f"old{flag}")
        self.expect_exit(0, "ledger", "replace", replica.name, "--address", ELSEWHERE)
        listen = {service: f"{ELSEWHERE}:{at.split(':')[1]}" for service, at in replica.listen.items()}
        disk = replica.disk.with_suffix(".new")
        replica.argv, replica.disk, replica.listen = replica.argv_elsewhere(disk, listen), disk, listen
        replica.start()
        try:
            self.be_served_and_audit()
            self.expect("the old machine exits", old.wait(PATIENCE) == SHUT_OUT, old)
        finally:
            old.kill()
        self.fleet.await_whole()
        again = subprocess.run(old_argv, stderr=replica.log, timeout=PATIENCE)
        self.expect("the old machine stays out", again.returncode == SHUT_OUT, again)
        self.kill(self.rest(replica)[0])

    def strand_early_answers(self, owner: Node) -> None:
        """For a second its answers are all early. Then it dies with its disk."""
        with self.fleet.split([replica.name for replica in self.fleet.replicas], [HOSTS]):
            time.sleep(1)
            kill(owner)
        shutil.rmtree(owner.disk)
        self.be_served()
        owner.start()

    def force(self, stack: ExitStack, loses_all: bool) -> None:
        """Most replicas lose their disks and the rest are behind. Or all do, with an owner, in a crash."""
        fleet, run = self.fleet, self.run
        logins = [run.create(FORCED) for _ in range(4)]
        self.client = run.client(logins[1])
        finish = answers.start(run, logins[0], stack)
        replicas = random.sample(fleet.replicas, len(fleet.replicas))
        behind = [] if loses_all else replicas[: len(replicas) // 2]
        crashed = fleet.hosts if loses_all else []
        emptied = [node for node in replicas if node not in behind] + [self.owner_of(logins[0])] * loses_all
        with run.fault("force") as event, loaded(run, logins[1:] * 3):
            time.sleep(3)
            receipt = insist(self.client, steps.take_receipt)
            kill(*behind)
            insist(self.client, append)
            time.sleep(2)
            event["lost"] = time.monotonic()
            kill(*replicas, *crashed)
            for node in emptied:
                shutil.rmtree(node.disk)
            for node in replicas + crashed:
                node.start()
            self.await_status("has lost most of its disks")
            self.expect_exit(NEEDS_CONSENT, "ledger", "force")
            self.be_turned_away()
            event["forced"] = time.monotonic()
            self.expect_exit(0, "ledger", "force", "--yes")
            time.sleep(3)
            event["heads"] = run.command("reinstate").stdout
            run.order("reinstate", "--yes")
            event["undone"] = time.monotonic()
            fleet.await_whole()
            self.be_served_and_audit()
            run.audit_receipt(self.client, receipt)
        finish()


def play(operator: Operator, login: Login, only: list[str] | None) -> None:
    """`login` is the tenant of the programs, whose owner each host's fault strikes."""
    fleet, run = operator.fleet, operator.run

    def suffer(fault: Callable[[Node], None], node: Node, settles: bool = True) -> None:
        if not only or fault.__name__ in only:
            print(time.strftime("%T"), fault.__name__, node.name, flush=True)
            with run.fault(fault.__name__) as event:
                event["node"] = node.name
                fault(node)
                event["undone"] = time.monotonic()
                if settles:
                    fleet.await_whole()
            time.sleep(CALM * settles)

    for node in fleet.replicas + fleet.hosts:
        suffer(operator.roll, node, settles=node is fleet.hosts[-1])
    for of_host in [operator.kill, operator.pause, operator.clone_on_a_copy, operator.strand_early_answers]:
        suffer(of_host, operator.owner_of(login))
    # A replacement is last, since the links to its new address cannot be cut.
    for of_replica in [operator.excuse, operator.excuse_by_a_stop, operator.give_up, operator.replace]:
        suffer(of_replica, random.choice([fleet.leader(), *fleet.replicas]))
    # The checker falsifies a command's result, and some choices of `--only` run no other command.
    operator.expect_exit(0, "status")
    operator.read_back()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keelbox", help="the program")
    parser.add_argument("folder", type=Path, help="a new folder for the fleet and the record")
    parser.add_argument("--replicas", type=int, default=3, help="the ledger's, all in each group")
    parser.add_argument("--groups", type=int, default=1, help="the ledger's groups")
    parser.add_argument("--only", nargs="+", metavar="FAULT", help="play only the faults of these names")
    args = parser.parse_args()
    keelbox, folder = args.keelbox, args.folder.resolve()
    cluster_file, record = folder / "cluster.json", folder / "record"
    with ExitStack() as stack:

        def start(*argv: object, **options: Any) -> subprocess.Popen[bytes]:
            words = [str(word) for word in argv]
            process = stack.enter_context(subprocess.Popen(words, start_new_session=True, **options))
            stack.callback(kill_group, process)
            return process

        flags = ["--hosts", 4, "--tenants", 6, "--ledger-replicas", args.replicas]
        dev = start(
            keelbox, "dev", "--dir", folder, *flags, "--ledger-groups", args.groups, stdout=subprocess.DEVNULL
        )
        wait_until("the fleet starts", lambda: cluster_file.exists() or dev.poll() is not None)
        fleet = Fleet(keelbox, folder, stack)
        # It has no nodes left, and `init` needs its folder.
        dev.terminate()
        dev.wait()
        make_spares(fleet, args.groups)
        fleet.await_whole()
        record.mkdir()
        run = Run(fleet.cluster, keelbox, record, multiprocessing.Event())
        recorder = [sys.executable, HERE / "record.py", cluster_file, record, "--keelbox", keelbox]
        hostile = [keelbox, "hostile", "--cluster", cluster_file, "--ledger-rtt", LEDGER_RTT]
        loads = [
            start(*recorder, "--seconds", 86400, "--tenants", 1),
            start(*hostile, "--duration", "24h", "--rate", 500),
        ]
        login = run.create()
        finish, operator = answers.start(run, login, stack), Operator(fleet, run)
        wait_until("the recorder starts", (record / "started").exists)
        time.sleep(4)
        play(operator, login, args.only)
        for load in loads:
            load.terminate()
        finish()
        failures = [load.wait() for load in loads]
        idle = [login, operator.client.login]
        # A forced ledger may undo what those loads rely on, such as a new secret.
        for loses_all in [False, True] if not args.only or "force" in args.only else []:
            print(time.strftime("%T"), "force", "all" if loses_all else "most", flush=True)
            operator.force(stack, loses_all)
        for each in idle:
            insist(run.client(each), partial(steps.read, key="append", kind="final"))
        run.look_at_status(operator.client)
    raise SystemExit(subprocess.call([sys.executable, HERE / "runbook_check.py", record]) or any(failures))


if __name__ == "__main__":
    main()
