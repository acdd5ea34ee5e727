"""Runs `program.py` under `keelbox run`, kills and clones it, and records what its output reveals."""

import os
import random
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from multiprocessing.synchronize import Event as Flag
from pathlib import Path

from steps import new_id, saw
from stock import TIMEOUT, Client, reserve_address

LOGS = ["appended", "renamed", "sqlite", "mapped", "mixed"]
NEVER_STARTED = 125
PATIENCE = 90


def exchange(
    client: Client, subject: str, kind: str, ask: Callable[[str], str], is_of_program: bool = True
) -> None:
    """`is_of_program` excuses a broken connection, for a program that the recorder itself kills."""
    name = new_id() if kind == "write" else ""
    with client.request(
        subject, kind, is_of_program=is_of_program, **({"id": name} if name else {})
    ) as event:
        reply = ask(name)
        if not reply.endswith("\n"):
            raise ConnectionResetError
        saw(event, reply[:-1])
        if not reply.endswith(f"{name}\n") or reply.startswith(("failed", "damaged")):
            event |= {"intact": False, "said": reply[-200:]}


class Programs:
    def __init__(self, keelbox: str, new_client: Callable[[], Client], stop: Flag) -> None:
        self.keelbox, self.new_client, self.stop = keelbox, new_client, stop
        self.client = new_client()
        self.errors = self.client.path.with_suffix(".stderr").open("a")
        self.addresses: list[str] = []

    @contextmanager
    def start(self, flags: list[str], *request: str) -> Iterator[subprocess.Popen[str]]:
        cluster, login = self.client.cluster, self.client.login
        argv = [self.keelbox, "run", "--ca", cluster["ca"], "--tenant", login.name, *flags]
        for host in random.sample(cluster["hosts"], len(cluster["hosts"])):
            argv += ["--address", host["listen"]["records"]]
        argv += [
            "--",
            os.path.realpath(sys.executable),
            str(Path(__file__).resolve().with_name("program.py")),
        ]
        with subprocess.Popen(
            [*argv, *request],
            env=os.environ | {"KEELBOX_SECRET": login.secret},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=self.errors,
            text=True,
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    def serve(self, stack: ExitStack) -> subprocess.Popen[str]:
        address = reserve_address(stack)
        self.addresses = [*self.addresses, address]
        return stack.enter_context(self.start(["--publish", f"{address}=8080"]))

    def supervise(self) -> None:
        """A server must live until it is killed or has a rival. A rival may start while it is paused."""
        while not self.stop.is_set():
            with ExitStack() as stack:
                self.addresses = []
                first = self.serve(stack)
                self.stop.wait(random.uniform(2, 15))
                with self.client.request("program", "read", status=first.poll()) as event:
                    event["intact"] = event["status"] in (None, NEVER_STARTED)
                if random.random() < 0.6:
                    first.send_signal(random.choice([signal.SIGSTOP, signal.SIGCONT]))
                    self.serve(stack)
                    self.stop.wait(1.5)
                    first.send_signal(signal.SIGCONT)
                    self.stop.wait(2)

    def talk(self) -> None:
        client = self.new_client()

        def ask(peer: socket.socket, log: str, name: str) -> str:
            peer.sendall(f"{log} {name}\n".encode())
            with peer.makefile() as replies:
                return replies.readline()

        while not self.stop.wait(0.05):
            with suppress(OSError, IndexError):
                host, port = random.choice(self.addresses).split(":")
                with socket.create_connection((host, int(port)), TIMEOUT) as peer:
                    for log in random.choices(LOGS, k=20):
                        kind = random.choice(["read", "write"])
                        exchange(client, f"log:{log}", kind, partial(ask, peer, log))

    def once(self, volume: str, log: str, name: str) -> str:
        """Whatever reaches standard output counts, even if the run then loses its volume."""
        with self.start(["--volume", volume], log, name) as process:
            try:
                return process.communicate(timeout=30)[0]
            except subprocess.TimeoutExpired:
                return ""

    def compete(self) -> None:
        """Short runs that take a second volume from each other."""
        client = self.new_client()
        while not self.stop.wait(random.uniform(0, 2)):
            with suppress(OSError):
                exchange(client, "log:stdout", "write", partial(self.once, "short", "appended"))

    def insist(self, subject: str, kind: str, volume: str, log: str) -> None:
        deadline = time.monotonic() + PATIENCE
        while True:
            try:
                return exchange(self.client, subject, kind, partial(self.once, volume, log))
            except OSError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.5)

    def record(self) -> None:
        for log in ["sqlite", "mapped", "mixed"]:
            self.insist(f"log:{log}", "write", "main", log)
        with ThreadPoolExecutor(7) as pool:
            for job in [pool.submit(job) for job in [self.supervise, *[self.talk] * 4, *[self.compete] * 2]]:
                job.result()
        for log in LOGS:
            self.insist(f"log:{log}", "final", "main", log)
        self.insist("log:stdout", "final", "short", "appended")
