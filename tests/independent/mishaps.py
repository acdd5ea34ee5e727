"""Faults in which a whole fleet is refused or takes no writes, so they run while the other loads do not."""

import errno
import hashlib
import multiprocessing
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import replace
from functools import partial

import expiry
import redis
import steps
from causes import MISPLACED, REWOUND
from injector import hold
from nodes import PATIENCE, Fleet, Node, kill, paused, put_back, rotate_disks
from record import Run, append, insist, read
from steps import FAILURES, MIB, new_id
from stock import Client, Login

SMALL_DISK = 160 * MIB


@contextmanager
def loaded(run: Run, logins: list[Login]) -> Iterator[None]:
    """Each login gets a writer. The block must leave the fleet serving, as all is then read back."""
    writers = replace(run, stop=multiprocessing.Event())
    with ThreadPoolExecutor(len(logins)) as pool:
        loads = [pool.submit(writers.repeat, login, {append: 2, read: 1}) for login in logins]
        try:
            yield
        finally:
            writers.stop.set()
    for load in loads:
        load.result()
    for login in set(logins):
        insist(run.client(login), partial(steps.read, key="append", kind="final"))


def await_refusal(fleet: Fleet, name: str) -> None:
    deadline = time.monotonic() + PATIENCE
    while (name, "refused") not in [(row["name"], row["state"]) for row in fleet.status()["tenants"]]:
        assert time.monotonic() < deadline, "nobody noticed that the ledger went back"
        time.sleep(0.3)


def try_with_a_silent_holder(fleet: Fleet, run: Run, name: str) -> None:
    """It may have seen more than the others, so the choice is the operator's."""
    holder = random.choice([host for host in fleet.hosts if (host.disk / "tenants" / name).exists()])
    with paused([holder.pid]):
        done = run.command("--timeout", "5s", "reinstate", name, "--yes")
    assert done.returncode == 3 and holder.name in done.stdout + done.stderr, done
    await_refusal(fleet, name)


def rewind_the_ledger(fleet: Fleet, run: Run) -> None:
    """Reinstating brings back writes, receipts, lifetimes, a new tenant, a deletion and a new secret."""
    login, deleted, old_secret = (run.create(REWOUND) for _ in range(3))
    client, ended = run.client(login), [run.client(deleted), run.client(old_secret)]
    with ExitStack() as loads:
        loads.enter_context(loaded(run, [login] * 4))
        insist(client, steps.append)
        with paused(replica.pid for replica in fleet.replicas):
            copies = [replica.snapshot() for replica in fleet.replicas]
        insist(client, steps.append)
        born = run.create(REWOUND)
        loads.enter_context(loaded(run, [born, run.issue("rotate-secret", old_secret.name)]))
        run.order("tenant", "delete", deleted.name, "--yes")
        insist(client, partial(expiry.lease, form="PXAT", lifetime=20_000))
        hold()
        insist(client, partial(expiry.lease, form="PX", lifetime=expiry.DAY_MS))
        receipt = insist(client, steps.take_receipt)
        kill(*fleet.replicas)
        # Hosts' disks remember a record a moment after its write is acknowledged.
        time.sleep(3)
        kill(*fleet.hosts)
        for replica, copy in zip(fleet.replicas, copies, strict=True):
            put_back(replica, copy)
        for node in fleet.hosts + fleet.replicas:
            node.start()
        await_refusal(fleet, login.name)
        time.sleep(2)
        assert run.command("tenant", "create", born.name).returncode, "a lost tenant's name was given away"
        for dead in ended:
            run.knock(dead)
        try_with_a_silent_holder(fleet, run, born.name)
        run.order("reinstate", "--yes")
        fleet.await_whole()
        for dead in ended * 3:
            run.knock(dead)
        insist(client, partial(expiry.look_at_all, kind="final"))
        run.audit_receipt(client, receipt)


def has_its_label(host: Node) -> bool:
    label = host.disk / "label"
    return label.exists() and f"node: enclave {host.name}\n" in label.read_text()


def shuffle_disks_with_no_labels(fleet: Fleet, run: Run) -> None:
    """Every host starts on a disk of another cell, as it could in 0.3.0. Putting them back loses nothing."""

    def restart_with_disks_of(hosts: list[Node]) -> None:
        kill(*hosts)
        for host in hosts:
            (host.disk / "label").unlink(missing_ok=True)
        rotate_disks(hosts)
        for host in hosts:
            host.start()

    cells = [cell["members"] for cell in fleet.status()["cells"]]
    seats = {name: (seat, number) for number, cell in enumerate(cells) for seat, name in enumerate(cell)}
    in_turn = sorted(fleet.hosts, key=lambda host: seats.get(host.name, (0, -1)))
    with loaded(run, [run.create(MISPLACED) for _ in fleet.hosts]):
        time.sleep(2)
        restart_with_disks_of(in_turn)
        time.sleep(12)
        restart_with_disks_of(in_turn[::-1])
        fleet.await_whole()
    # Each disk now has two hosts' copies, and must still get its own host's label back.
    deadline = time.monotonic() + 240
    while not all(map(has_its_label, fleet.hosts)):
        assert time.monotonic() < deadline, "a disk lacks its host's label"
        time.sleep(1)


@contextmanager
def on_small_disks(hosts: list[Node]) -> Iterator[None]:
    """It takes the right to mount a tmpfs."""
    kill(*hosts)
    with ExitStack() as mounts:
        for host in hosts:
            copy = host.snapshot()
            subprocess.run(["mount", "-t", "tmpfs", f"-osize={SMALL_DISK}", "tmpfs", host.disk], check=True)
            mounts.callback(subprocess.check_call, ["umount", str(host.disk)])
            mounts.callback(kill, host)
            shutil.copytree(copy, host.disk, dirs_exist_ok=True)
            host.start()
        yield
        kill(*hosts)
        for host in hosts:
            (host.disk / "rubbish").unlink()
        copies = [host.snapshot() for host in hosts]
    for host, copy in zip(hosts, copies, strict=True):
        put_back(host, copy)
        host.start()


def take_the_rest(host: Node) -> None:
    with (host.disk / "rubbish").open("wb", buffering=0) as file:
        try:
            while True:
                file.write(bytes(MIB))
        except OSError as error:
            assert error.errno == errno.ENOSPC


def value_of(key: str) -> str:
    return hashlib.shake_128(key.encode()).hexdigest(MIB // 4)


def write_until_full(client: Client) -> list[str]:
    keys: list[str] = []
    while len(keys) < 2 * SMALL_DISK // len(value_of("")):
        key = new_id()
        try:
            client.connect()
            with client.request("filler", "write"):
                client.call("SET", key, value_of(key))
            keys.append(key)
        except FAILURES as error:
            if isinstance(error, redis.ResponseError) and "disk" in str(error):
                return keys
            client.change_host()
    raise AssertionError("more was acknowledged than a disk can hold")


def read_filler(client: Client, key: str, is_kept: bool) -> None:
    with client.request("filler", "read") as event:
        event["intact"] = client.call("GET", key) == (value_of(key) if is_kept else None)


def delete_filler(client: Client, key: str) -> None:
    with client.request("filler", "write"):
        client.call("DEL", key)


def fill_every_disk(fleet: Fleet, run: Run) -> None:
    """A tenant fills its disks, and something else takes what is left. Deletes alone must then make room."""
    login = run.create()
    client = run.client(login)
    with loaded(run, [login] * 2), on_small_disks(fleet.hosts):
        fleet.await_whole()
        keys = write_until_full(client)
        assert len(keys) * len(value_of("")) > SMALL_DISK / 4, "the disks were called full too soon"
        for host in fleet.hosts:
            take_the_rest(host)
        with suppress(*FAILURES):
            append(client)
        kill(*fleet.hosts)
        for host in fleet.hosts:
            host.start()
        kept = keys[::4]
        for key in keys:
            if key in kept:
                insist(client, partial(read_filler, key=key, is_kept=True))
            else:
                insist(client, partial(delete_filler, key=key))
        insist(client, write_again)
        for key in keys:
            insist(client, partial(read_filler, key=key, is_kept=key in kept))
    fleet.await_whole()


def write_again(client: Client) -> None:
    with client.request("filler", "write"):
        client.call("SET", "again", value_of("again"))
