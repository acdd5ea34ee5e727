"""The loads of `service.py`. Each runs in a process of its own until it is stopped, and then reads back."""

import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import holders
import steps
from holders import Holder, Key, running
from orders import Administrator, Office
from record import PATIENCE, insist
from service_check import ROLES, is_allowed
from steps import FAILURES, new_id
from stock import BROKEN

BAD_FIELDS: list[dict[str, Any]] = [
    {"quota_bytes": -1},
    {"quota_bytes": "4GB"},
    {"host": 7},
    {"plan": "gold"},
]


def together(*jobs: Callable[[], Any]) -> list[Any]:
    with ThreadPoolExecutor(len(jobs)) as pool:
        return list(pool.map(lambda job: job(), jobs))


def read_back(holder: Holder) -> None:
    insist(holder, partial(steps.read, key="append", kind="final"))


class Customer:
    """A tenant, and every secret that it has had."""

    def __init__(self, office: Office, prefix: str) -> None:
        self.office, self.run, self.name = office, office.run, f"{prefix}-{new_id()}"
        self.own = Key(self.name, self.order("create", key=new_id())["secret"], "own")
        self.keys = [self.own]
        insist(self.holder(), holders.furnish)
        self.use_the_volume("write")

    def order(self, kind: str, **fields: Any) -> Any:
        return self.office.order(kind, name=self.name, **fields)

    def holder(self) -> Holder:
        return Holder(self.run, self.own)

    def add(self, read_only: bool = False) -> Key:
        while "error" in (reply := self.order("add", label=(label := new_id()), read_only=read_only)):
            assert reply["error"]["code"] == "already_exists", reply
            self.order("revoke", label=label)
        self.keys.append(Key(self.name, reply["secret"], label, read_only))
        return self.keys[-1]

    def use_the_volume(self, kind: str) -> None:
        holder, deadline = self.holder(), time.monotonic() + PATIENCE
        while True:
            with suppress(*BROKEN), running(holder) as program:
                return program.ask("file", kind)
            assert time.monotonic() < deadline
            time.sleep(0.2)

    def read_back(self) -> None:
        holder = self.holder()
        read_back(holder)
        insist(holder, partial(steps.list_objects, kind="final"))
        insist(holder, holders.take_stock)
        self.use_the_volume("final")
        self.order("credentials", way="api")
        self.order("audit")

    def any_key(self) -> Key:
        """Most are recent, and so may end while they are in use."""
        return random.choice([self.own, random.choice(self.keys), *self.keys[-3:]])

    def manage(self) -> None:
        live = [self.add(), self.add(read_only=True)]
        while not self.run.stop.wait(random.uniform(0.2, 1.5)):
            live.append(self.add(live[0].read_only))
            self.order("revoke", label=live.pop(0).label)
            draw = random.random()
            if draw < 0.4:
                self.order("suspend")
                time.sleep(random.uniform(0, 2))
                self.order("resume")
            elif draw < 0.55:
                self.own = Key(self.name, self.order("rotate", label=self.own.label)["secret"], new_id())
                self.keys.append(self.own)

    def use(self, is_of_records: bool) -> None:
        """It goes on after a refusal, for as long as its connection does."""
        holder = self.holder()
        while not self.run.stop.wait(0.1):
            holder.take(self.any_key())
            mix = holders.RECORD_STEPS if is_of_records else holders.FILE_STEPS * 2 + holders.FLAWED_FORMS
            if holder.key.read_only:
                mix = mix + [holders.vandalise if is_of_records else holders.vandalise_files] * 3
            with suppress(*FAILURES):
                if is_of_records:
                    holder.connect()
                for step in random.choices(mix, k=40 if is_of_records else 10):
                    time.sleep(random.uniform(0, 0.02 if is_of_records else 0.1))
                    try:
                        step(holder)
                    except FAILURES as error:
                        if isinstance(error, BROKEN):
                            break

    def listen(self) -> None:
        holder = self.holder()
        while not self.run.stop.wait(0.1):
            holder.take(self.any_key())
            with suppress(*FAILURES):
                holders.subscribe(holder)
                while not self.run.stop.is_set():
                    holders.hear(holder)

    def run_programs(self) -> None:
        holder = self.holder()
        while not self.run.stop.wait(0.1):
            holder.take(self.any_key())
            with running(holder) as program:
                for _ in range(10):
                    program.try_all()
                    if program.process.poll() is not None:
                        program.await_exit()
                        break


def be_a_customer(office: Office) -> None:
    """Its secrets come and go, and it is often suspended."""
    it = Customer(office, "customer")
    users = [partial(it.use, is_of_records) for is_of_records in [True] * 5 + [False] * 3]
    together(it.manage, it.listen, it.run_programs, *users)
    it.read_back()


def change_secrets_smoothly(office: Office) -> None:
    """One run, and a connection, go over to each new secret before the old one is revoked."""
    it = Customer(office, "smooth")
    # A run takes no secret from a filesystem that its program sees.
    old, file = it.add(), Path(f"/proc/{os.getpid()}/fd/{os.memfd_create('secret')}")
    file.write_text(old.secret)
    of_run, of_records = Holder(it.run, old), Holder(it.run, old)
    with running(of_run, file) as program:
        program.ask("file", "write")
        while not it.run.stop.wait(0.3) and program.process.poll() is None:
            of_run.key = new = it.add()
            file.write_text(f"{new.secret}\n")
            try:
                of_records.go_over(new)
            except FAILURES:
                of_records.take(new)
            it.order("revoke", label=old.label)
            old = new
            with suppress(*FAILURES):
                program.ask("file", "write")
            insist(of_records, steps.append)
        of_run.end(of_run.begin("ending", "lasted", status=program.process.poll()))
    it.read_back()


def sign_up(office: Office) -> None:
    """Three copies of a request race, often beside one with another key and one from another provisioner."""
    first, second = office.issue("provisioner"), office.issue("provisioner")

    def work() -> None:
        made, holder = [], Holder(office.run, Key("signed", "", "own"))
        while not office.run.stop.wait(random.uniform(0, 2)):
            name, key = f"signed-{new_id()}", new_id()
            office.attempt(first, "create", "api", name=f"bad-{key}", key=key, bad=random.choice(BAD_FIELDS))
            callers = [(first, key)] * 3 + random.choice([[], [(first, new_id()), (second, key)]])
            requests = [partial(office.settle, by, "create", name=name, key=key) for by, key in callers]
            random.shuffle(requests)
            winners = [it for it in zip(requests, together(*requests), strict=True) if it[1].get("secret")]
            if not winners:
                continue
            repeat, reply = winners[0]
            holder.take(Key(name, reply["secret"], "own"))
            insist(holder, steps.append)
            fate = random.choice(["", "", "rotate", "delete"])
            if fate == "rotate":
                holder.take(Key(name, office.order("rotate", name=name, label="own")["secret"], "new"))
            elif fate == "delete":
                read_back(holder)
                office.order("delete", name=name)
            repeat()
            made.append((repeat, None if fate == "delete" else holder.key))
        for repeat, kept in made:
            repeat()
            if kept:
                holder.take(kept)
                read_back(holder)

    together(work, work)


def administer(office: Office, first: Administrator) -> None:
    """Administrators come and go. Each tries every order, whatever its role, and goes on once revoked."""
    name, staff = f"ordered-{new_id()}", [first]
    office.order("create", name=name, key=new_id())

    def hire_and_dismiss() -> None:
        while not office.run.stop.is_set():
            head = office.issue("operator")
            team = [office.issue(role, by=head) for role in ROLES]
            staff.extend([head, *team])
            with_issued = random.random() < 0.5
            for leaver in [head] if with_issued else [head, *team]:
                office.run.stop.wait(3 if leaver is head else 1)
                office.order("dismiss", label=leaver.label, with_issued=with_issued)
                for by in [leaver, *team]:
                    office.attempt(by, "quota", "api", name=name, quota_bytes=1 << 30)

    def work() -> None:
        while not office.run.stop.wait(0.15):
            by, label = random.choice([random.choice(staff), *staff[-4:]]), new_id()
            orders: dict[str, dict[str, Any]] = {
                **{kind: {} for kind in ("show", "audit", "credentials", "suspend", "resume", "rotate")},
                "quota": {"quota_bytes": random.randrange(1 << 30, 1 << 31)},
                "add": {"label": label, "read_only": False},
                "create": {"name": f"made-{label}", "key": label},
                "clone": {"name": f"made-{label}", "source": name},
                "delete": {},
                "dismiss": {"label": office.chief.label, "with_issued": False},
                "issue": {"label": label, "role": "operator", "out": str(by.config.with_name(label))},
            }
            kind = random.choice(list(orders))
            if is_allowed(by.role, kind) and kind in ("clone", "delete", "dismiss", "issue"):
                continue
            event, _ = office.attempt(by, kind, **{"name": name} | orders[kind])
            if kind == "add" and event["outcome"] != "no":
                office.order("revoke", name=name, label=label)

    together(hire_and_dismiss, work, work, work)
    office.order("audit", name=name, way="api")
    office.order("credentials", name=name, way="api")
