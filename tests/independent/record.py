"""Loads a running fleet with stock clients, in tenants of its own, and records every request.

It injects no fault. At the end, or on SIGTERM, it reads everything back. `check.py` judges the record.
"""

import argparse
import json
import multiprocessing
import random
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from multiprocessing.synchronize import Event as Flag
from pathlib import Path
from typing import Any

import expiry
import greedy
import hashes
import lasting
import steps
from causes import GREEDY, HANDLED
from runs import Programs
from steps import FAILURES, Step, new_id
from stock import Client, Event, Login

PATIENCE = 90
RECORD_STEPS = steps.RECORD_STEPS | hashes.STEPS | expiry.STEPS


def insist(client: Client, step: Step, connect: bool = True) -> Any:
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            if connect:
                client.connect()
            return step(client)
        except FAILURES:
            if time.monotonic() > deadline:
                raise
            client.change_host()
            time.sleep(0.2)


@dataclass
class Run:
    cluster: dict[str, Any]
    keelbox: str
    out: Path
    stop: Flag

    def client(self, login: Login) -> Client:
        return Client(self.cluster, login, self.out / f"{login.name}-{new_id()}.jsonl")

    @contextmanager
    def fault(self, name: str) -> Iterator[Event]:
        """Errors have a cause until the block ends with a whole fleet. It may set `undone` before that."""
        event: Event = {"tenant": "", "subject": "fault", "kind": name, "sent": time.monotonic()}
        yield event
        now = time.monotonic()
        with (self.out / "faults.jsonl").open("a") as file:
            print(json.dumps({"undone": now, "answered": now, "outcome": "ok", **event}), file=file)

    def command(self, *words: str) -> subprocess.CompletedProcess[str]:
        argv = [self.keelbox, "--config", self.cluster["admin_config"], *words]
        return subprocess.run(argv, capture_output=True, text=True)

    def order(self, *words: str) -> Any:
        """Repeats an operator's command until it exits 0, as the guide says to."""
        deadline = time.monotonic() + PATIENCE
        while (done := self.command(*words)).returncode:
            assert time.monotonic() < deadline, (words, done.stderr)
            if words[:2] == ("tenant", "create") and "already exists" in done.stderr:
                words = ("tenant", "rotate-secret", *words[2:])
            time.sleep(0.3)
        return json.loads(done.stdout) if "--json" in words else None

    def create(self, prefix: str = "recorded") -> Login:
        """A repeat of a creation that has landed fails, and the guide then says to ask for a new secret."""
        name = f"{prefix}-{new_id()}"
        return self.issue("create", name)

    def issue(self, verb: str, name: str) -> Login:
        """Keeps each secret in `secrets`, so that logs and disks can be searched for it."""
        secret = self.order("tenant", verb, name, "--json")["secret"]
        with (self.out / "secrets").open("a") as file:
            print(secret, file=file)
        return Login(name, secret)

    def repeat(self, login: Login, choices: dict[Step, float]) -> None:
        client = self.client(login)
        while not self.stop.is_set():
            try:
                if choices is RECORD_STEPS:
                    client.connect()
                random.choices(list(choices), list(choices.values()))[0](client)
                if random.random() < 0.01:
                    client.change_host()
            except FAILURES:
                client.change_host()
            time.sleep(random.uniform(0, 0.04 if choices is RECORD_STEPS else 0.2))

    def load(self, login: Login) -> None:
        client = self.client(login)
        insist(client, lambda client: client.s3.create_bucket(Bucket=steps.BUCKET))
        insist(client, lambda client: client.s3.put_object(Bucket=steps.BUCKET, Key="log", Body=b""))
        insist(
            client, lambda client: client.s3.put_object(Bucket=steps.BUCKET, Key="bulk", Body=steps.bulk(""))
        )
        # However short the run, it has a success of each kind for `check.py` to falsify.
        for step in [*RECORD_STEPS, *steps.FILE_STEPS] * 2:
            if step is not steps.append_and_fail:
                insist(client, step)
        with ThreadPoolExecutor(9) as pool:
            mixes = [RECORD_STEPS] * 6 + [steps.FILE_STEPS] * 3
            list(pool.map(partial(self.repeat, login), mixes))
        for key in ["append", "multi", "swap"]:
            insist(client, partial(steps.read, key=key, kind="final"))
        for final in (steps.read_counter, steps.scan, steps.read_wide, steps.read_object, steps.read_bulk):
            insist(client, partial(final, kind="final"))
        for last in (steps.read_large, *hashes.FINALS, expiry.look_at_all):
            insist(client, partial(last, kind="final"))
        names = insist(client, partial(steps.list_objects, kind="final"))
        for name in names:
            insist(client, partial(steps.fetch, name=name), connect=False)
        self.audit(client)

    def send_what_lasts(self, login: Login) -> None:
        client = self.client(login)
        insist(client, lambda client: client.s3.create_bucket(Bucket=steps.BUCKET))
        while not self.stop.wait(1):
            key = f"deep-{new_id()}"
            with suppress(*FAILURES):
                client.connect()
                lasting.append_deeply(client, key)
                lasting.upload_slowly(client)
            client.change_host()
            insist(client, partial(steps.read, key=key, kind="final"))
        insist(client, partial(steps.list_objects, kind="final"))

    def run_programs(self, login: Login) -> None:
        Programs(self.keelbox, partial(self.client, login), self.stop).record()

    def be_greedy(self, login: Login) -> None:
        clients = [self.client(login) for _ in range(30)]
        while not self.stop.wait(0.3):
            greedy.feast(clients)

    def audit(self, client: Client) -> None:
        lines = [line for path in self.out.glob(f"{client.login.name}-*.jsonl") for line in path.open()]
        receipts = [event["receipt"] for event in map(json.loads, lines) if "receipt" in event]
        for receipt in random.sample(receipts, min(10, len(receipts))):
            self.audit_receipt(client, receipt)

    def audit_receipt(self, client: Client, receipt: str) -> None:
        with client.request("audit", "read") as event:
            done = self.command("audit", client.login.name, "--receipt", receipt)
            event |= {"intact": done.returncode == 0, "said": (done.stdout + done.stderr)[-300:]}

    def write_and_audit(self, client: Client) -> None:
        """The audit follows at once, while the write's anchor may be with witnesses alone."""
        client.connect()
        steps.append(client)
        receipt = steps.take_receipt(client)
        with client.request("audit", "read") as event:
            done = self.command("audit", client.login.name, "--receipt", receipt)
            if "the ledger does not answer" in done.stderr:
                raise TimeoutError
            event |= {"intact": done.returncode == 0, "said": (done.stdout + done.stderr)[-300:]}

    def audit_as_it_writes(self, login: Login) -> None:
        """It is the tenant's only writer, so no later anchor covers for a missing one."""
        self.repeat(login, {self.write_and_audit: 1})
        insist(self.client(login), partial(steps.read, key="append", kind="final"))

    def knock(self, client: Client) -> None:
        """A login that must never work, through either protocol."""
        client.change_host()
        with suppress(*FAILURES), client.request("secret", "read", forbidden=True):
            client.connect()
            client.call("GET", "probe")
        with suppress(*FAILURES), client.request("secret", "read", forbidden=True):
            client.s3.list_buckets()

    def operate(self, neighbour: Login) -> None:
        """Takes tenants through their whole lives, and keeps trying every secret that has ended."""
        ended = []
        while not self.stop.is_set():
            first = self.create(HANDLED)
            client = self.client(first)
            insist(client, write_probe)
            self.move(first.name)
            second = self.issue("rotate-secret", first.name)
            with suppress(*FAILURES), client.request("secret", "read", forbidden=True):
                client.call("GET", "probe")
            self.knock(client)
            self.knock(self.client(Login(first.name, neighbour.secret)))
            self.order("tenant", "set-quota", first.name, "64KiB")
            last = self.client(second)
            with suppress(*FAILURES):
                last.connect()
                with last.request("quota", "write", forbidden=True):
                    last.call("SET", "probe", "x" * 200_000)
            insist(last, read_probe)
            self.order("tenant", "delete", first.name, "--yes")
            ended += [client, last]
            for dead in [last, *random.sample(ended, 2)]:
                self.knock(dead)
        for dead in ended:
            self.knock(dead)

    def back_up(self) -> None:
        """Backs a tenant up while it is written to. What is restored counts as a read of that time."""
        while not self.stop.is_set():
            login, writers = self.create(HANDLED), replace(self, stop=multiprocessing.Event())
            client, file = self.client(login), str(self.out / f"{login.name}.backup")
            with ThreadPoolExecutor(3) as pool:
                loads = [pool.submit(writers.repeat, login, {append: 1}) for _ in range(3)]
                try:
                    insist(client, steps.append)
                    time.sleep(3)
                    event = client.begin("log:append", "backup")
                    self.order("tenant", "backup", login.name, "--out", file)
                    event["answered"] = time.monotonic()
                    time.sleep(1)
                finally:
                    writers.stop.set()
            for load in loads:
                load.result()
            insist(client, partial(steps.read, key="append", kind="final"))
            event["intact"] = self.command("verify-backup", file).returncode == 0
            self.restore(login, file)
            client.change_host()
            restored = insist(client, lambda client: client.call("GET", "append")) or ""
            client.end(event | {"kind": "restore", "restored": restored, "length": len(restored)})
            # A timed-out write may have landed since. A new secret keeps those out, to show the backup alone.
            login = self.issue("rotate-secret", login.name)
            client = self.client(login)
            self.restore(login, file)
            client.change_host()
            steps.saw(event, insist(client, lambda client: client.call("GET", "append")) or "")
            client.end(event)

    def restore(self, login: Login, file: str) -> None:
        """Any new record in the chain voids the tenant's consent, so each try asks for it again."""
        deadline = time.monotonic() + PATIENCE
        while True:
            words = ["tenant", "restore", login.name, "--from", file]
            done = self.command(*words)
            if request := re.search(r"authorise-restore (\S+)", done.stdout + done.stderr):
                argv = [self.keelbox, "authorise-restore", request[1]]
                token = subprocess.run(argv, input=login.secret, capture_output=True, text=True, check=True)
                done = self.command(*words, "--authorisation", token.stdout.strip())
            if done.returncode == 0:
                return
            assert time.monotonic() < deadline, done.stderr
            time.sleep(1)

    def move(self, name: str) -> None:
        """Picks a new target for each try, since one may be gone for good."""
        deadline = time.monotonic() + PATIENCE
        while (done := self.command("tenant", "move", name, "--to", self.healthy_host())).returncode:
            assert time.monotonic() < deadline, done.stderr

    def healthy_host(self) -> str:
        rows = [row for row in self.order("status", "--json")["tenants"] if row["state"] == "serving"]
        return str(random.choice(rows)["host"] if rows else self.cluster["hosts"][0]["name"])

    def watch(self, login: Login) -> None:
        client = self.client(login)
        while not self.stop.wait(1):
            self.look_at_status(client)

    def look_at_status(self, client: Client) -> None:
        with client.request("status", "read") as event:
            fields = ["name", "host", "state", "generation", "anchor", "copies", "reason"]
            rows = self.order("status", "--json")["tenants"]
            event["rows"] = [{field: row[field] for field in fields} for row in rows]


def append(client: Client) -> None:
    client.connect()
    steps.append(client)


def read(client: Client) -> None:
    client.connect()
    steps.read(client, "append")


def write_probe(client: Client) -> None:
    with client.request("probe", "write"):
        client.call("SET", "probe", client.login.name)


def read_probe(client: Client) -> None:
    with client.request("probe", "read") as event:
        event["intact"] = client.call("GET", "probe") == client.login.name


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the fleet's cluster.json")
    parser.add_argument("out", type=Path, help="a new folder for the record")
    parser.add_argument("--keelbox", default="keelbox", help="the program, for operators' commands")
    parser.add_argument("--tenants", type=int, default=5)
    parser.add_argument("--seconds", type=float, default=120)
    args = parser.parse_args()
    args.out.mkdir(parents=True, exist_ok=True)
    cluster = json.loads(args.cluster.read_text())
    cluster |= {key: str(args.cluster.parent / cluster[key]) for key in ("ca", "admin_config")}
    run = Run(cluster, args.keelbox, args.out, multiprocessing.Event())
    logins = [run.create() for _ in range(args.tenants)]
    jobs: list[Callable[[], None]] = [partial(run.load, login) for login in logins]
    jobs += [partial(run.operate, logins[0]), partial(run.watch, logins[0]), run.back_up]
    jobs += [partial(run.run_programs, login) for login in logins[:2]]
    jobs.append(partial(run.be_greedy, run.create(GREEDY)))
    jobs.append(partial(run.audit_as_it_writes, run.create()))
    jobs += [partial(run.send_what_lasts, run.create()) for _ in logins[1:3]]
    workers = [multiprocessing.Process(target=job) for job in jobs]
    for worker in workers:
        worker.start()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    (args.out / "started").touch()
    signal.sigtimedwait([signal.SIGTERM], args.seconds)
    run.stop.set()
    for worker in workers:
        worker.join()
    raise SystemExit(any(worker.exitcode for worker in workers))


if __name__ == "__main__":
    main()
