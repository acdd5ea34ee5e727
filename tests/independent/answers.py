"""Runs `early_program.py` as two fronts and a back, and records all that they let out or store.

Ordinary clients write and read the same log meanwhile. A sight is recorded as a read that may be of any age.
"""

import multiprocessing
import os
import random
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from multiprocessing.synchronize import Event as Flag
from pathlib import Path

import redis
import steps
from record import PATIENCE, Run, append, insist, read
from runs import exchange
from stock import TIMEOUT, Client, Login, reserve_address

LOGS = ["append", "appended", "sqlite"]
# A recorded request names this as its host.
PROGRAM = "program"


def record_sights(client: Client, source: str, sights: list[str]) -> None:
    for sight in dict.fromkeys(sights):
        log, length, digest = sight.split(":")
        fields = {"length": int(length), "digest": digest, "sent": 0, "connection": None}
        client.end(client.begin(f"log:{log}", "sight", source=source, **fields))


class Early:
    def __init__(self, run: Run, login: Login) -> None:
        self.run, self.login = run, login
        self.is_over = threading.Event()
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.addresses: list[str] = []

    def keep_running(self, name: str, flags: list[str]) -> None:
        """Records each line of its output, and starts it again if the run itself ends."""
        cluster, client = self.run.cluster, self.run.client(self.login)
        argv = [self.run.keelbox, "run", "--ca", cluster["ca"], "--tenant", self.login.name]
        argv += ["--restart", "--records", "6379", *flags]
        for host in random.sample(cluster["hosts"], len(cluster["hosts"])):
            argv += ["--address", host["listen"]["records"]]
        argv += ["--", sys.executable, str(Path(__file__).resolve().with_name("early_program.py")), name]
        spoke = time.monotonic()
        while not self.is_over.wait(0.2):
            with (
                client.path.with_suffix(".stderr").open("a") as errors,
                subprocess.Popen(
                    argv,
                    env=os.environ | {"KEELBOX_SECRET": self.login.secret, "PYTHONDONTWRITEBYTECODE": "1"},
                    cwd="/",
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.PIPE,
                    stderr=errors,
                    text=True,
                ) as process,
            ):
                self.processes[name] = process
                for line in process.stdout or ():
                    # A line may be cut short where held output was dropped.
                    record_sights(client, "stdout", re.findall(r"append:\d+:[0-9a-f]{64}(?=\n)", line))
                    if line.endswith("started\n"):
                        client.end(client.begin("life", "start", program=name, silent_since=spoke))
                    spoke = time.monotonic()
            if not self.is_over.is_set():
                client.end(client.begin("life", "exit", program=name, status=process.returncode))

    def ask(self, log: str, name: str = "") -> str:
        host, port = random.choice(self.addresses).split(":")
        with socket.create_connection((host, int(port)), TIMEOUT) as peer, peer.makefile() as replies:
            peer.sendall(f"{log} {name}\n".encode())
            reply = replies.readline()
        if not reply.endswith("\n"):
            raise ConnectionResetError
        if reply.startswith("-"):
            raise redis.ResponseError(reply[1:].strip())
        return reply

    def exchange(self, client: Client, log: str, kind: str) -> None:
        client.host, client.opened = {"name": PROGRAM}, time.monotonic()
        exchange(client, f"log:{log}", kind, partial(self.ask, log), is_of_program=False)

    def talk(self) -> None:
        client = self.run.client(self.login)
        while not self.run.stop.wait(random.uniform(0, 0.04)):
            with suppress(*steps.FAILURES):
                self.exchange(client, random.choice(LOGS), random.choice(["read", "write", "write"]))
                if random.random() < 0.2:
                    record_sights(client, "memory", self.ask("memory").split())

    def read_back(self) -> None:
        client = self.run.client(self.login)
        for log in LOGS[1:]:
            insist(client, partial(self.exchange, log=log, kind="final"), connect=False)
        filed = insist(client, lambda _: self.ask("sights"), connect=False)
        record_sights(client, "file", re.findall(r"<([\w:]+)>", filed))
        client.change_host()
        record_sights(client, "records", insist(client, lambda it: it.call("LRANGE", "sights", 0, -1)))
        insist(client, partial(steps.read, key="append", kind="final"))

    def stop_programs(self) -> None:
        self.is_over.set()
        for process in self.processes.values():
            process.kill()

    def record(self, is_ready: Flag) -> None:
        with ExitStack() as stack:
            pool = stack.enter_context(ThreadPoolExecutor(10))
            stack.callback(self.stop_programs)
            programs = [pool.submit(self.keep_running, "back", ["--serve", "8080"])]
            for name in ["front-0", "front-1"]:
                self.addresses.append(reserve_address(stack))
                flags = ["--no-volume", "--link", "8081=main:8080", "--publish", f"{self.addresses[-1]}=8080"]
                programs.append(pool.submit(self.keep_running, name, flags))
            for _ in range(20):
                insist(self.run.client(self.login), lambda _: self.ask("sqlite"), connect=False)
            is_ready.set()
            loads = [pool.submit(self.talk) for _ in range(4)]
            loads += [pool.submit(self.run.repeat, self.login, {append: 2, read: 1}) for _ in range(3)]
            for load in loads:
                load.result()
            self.read_back()
        for program in programs:
            program.result()


def start(run: Run, login: Login, stack: ExitStack) -> Callable[[], None]:
    """Records in a process of its own, until the function that it returns is called."""
    own, is_ready = replace(run, stop=multiprocessing.Event()), multiprocessing.Event()

    def record() -> None:
        os.setpgid(0, 0)
        Early(own, login).record(is_ready)

    def abandon() -> None:
        if process.pid and process.is_alive():
            os.killpg(process.pid, signal.SIGKILL)

    def finish() -> None:
        own.stop.set()
        process.join()
        assert process.exitcode == 0, "the programs' logs were not read back"

    process = multiprocessing.Process(target=record)
    process.start()
    stack.callback(abandon)
    assert is_ready.wait(PATIENCE), "the programs did not start"
    return finish
