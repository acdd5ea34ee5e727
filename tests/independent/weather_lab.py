"""A fleet whose nodes each have a network namespace and an ext4 disk, with a wide-area path to the ledger.

The caller must have network, mount and process namespaces of its own. It is the router, and the clients.
"""

import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import Any, TypeVar

BENCHMARKS = Path(__file__).resolve().parents[2] / "scripts" / "benchmarks"
sys.path += [str(BENCHMARKS), str(Path(__file__).parents[1] / "clients")]
from processes import Pid  # noqa: E402
from wide_area import Conditions, WideArea  # noqa: E402

T = TypeVar("T")
# Seconds for anything that the manual says will happen.
PATIENCE = 120
RECORDS, FILES = 6379, 9000
EXT4_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, b"\2\0\0\0"
CLEAN = Conditions()


def sh(*words: object, given: str = "") -> None:
    subprocess.run([str(it) for it in words], check=True, input=given.encode(), stdout=subprocess.DEVNULL)


def eventually(what: str, look: Callable[[], T | None], pause: float = 0.5) -> T:
    deadline = time.monotonic() + PATIENCE
    while not (found := look()):
        assert time.monotonic() < deadline, f"it never happened that {what}"
        time.sleep(pause)
    return found


class Process:
    """A program, and the successors that its reloads leave in its process group."""

    def __init__(self, argv: list[str], log: Path, env: dict[str, str]) -> None:
        with log.open("a") as out:
            self.first = subprocess.Popen(
                argv, stdout=out, stderr=out, env=os.environ | env, start_new_session=True
            )
        self.main = Pid(self.first.pid)
        self._pauses, self._lock = 0, threading.Lock()

    def members(self) -> list[Pid]:
        found = []
        for number in (int(it) for it in os.listdir("/proc") if it.isdigit()):
            with suppress(ProcessLookupError):
                if os.getpgid(number) == self.first.pid and (pid := Pid(number)).is_running():
                    found.append(pid)
        return found

    def send(self, number: int) -> None:
        # The first process is reaped only by `end`, so the group's id is still its own.
        if self.first.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self.first.pid, number)

    def end(self, number: int = signal.SIGKILL) -> int:
        self.send(number)
        while self.first.returncode is None and (members := self.members()):
            assert members[0].wait(PATIENCE), f"{self.first.args!r} does not end"
        return self.first.wait()

    @contextmanager
    def paused(self) -> Iterator[None]:
        with self._lock:
            self._pauses += 1
            self.send(signal.SIGSTOP)
        yield
        with self._lock:
            self._pauses -= 1
            if not self._pauses:
                self.send(signal.SIGCONT)


class Node:
    """A machine. A spare one runs a clone, under the clone's `name`."""

    def __init__(self, lab: "Lab", name: str, namespace: str, address: str) -> None:
        self.lab, self.name, self.namespace, self.address = lab, name, namespace, address
        self.is_host, self.drive = namespace.startswith("h"), lab.folder / "drives" / name
        self.disk, self.image = self.drive / "disk", self.drive.with_suffix(".img")
        # The length of this file is the disk's operations a second, or zero for no limit.
        self.speed, self.log = self.drive.with_suffix(".speed"), lab.folder / "logs" / f"{name}.log"
        self.process: Process
        # Since its oldest snapshot.
        self.notices = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.notices.bind(str(self.drive.with_suffix(".notices")))
        threading.Thread(target=self._follow_reloads, daemon=True).start()
        self.drive.mkdir()
        self.speed.touch()
        sh("mkfs.ext4", "-qF", "-m0", "-J", "size=16", "-E", "lazy_journal_init=1", self.image, "4G")
        self.mount()

    def __repr__(self) -> str:
        return self.drive.name

    def _follow_reloads(self) -> None:
        while True:
            for line in self.notices.recv(4096).split():
                if line.startswith(b"MAINPID="):
                    self.process.main = Pid(int(line.split(b"=")[1]))

    def mount(self) -> None:
        sh("mount", "-o", "loop,discard,noinit_itable", self.image, self.drive)

    def files(self) -> list[str]:
        keys = self.lab.keys / "nodes" / self.name
        return [f"--bundle={keys}/bundle", f"--platform-key={keys}/platform.key", f"--disk={self.disk}"]

    def start(self) -> None:
        ports = {"records": RECORDS, "files": FILES, "peers": 7500} if self.is_host else {"peers": 7400}
        argv = ["nsenter", f"--net=/run/netns/{self.namespace}", self.lab.keelbox]
        argv += ["enclave" if self.is_host else "ledger", *self.files(), "--threads=2"]
        argv += [f"--{name}={self.address}:{port}" for name, port in ports.items()]
        env = {"LD_PRELOAD": str(self.lab.shim), "SLOW_DISK": str(self.speed)}
        self.disk.mkdir(exist_ok=True)
        self.process = Process(argv, self.log, env | {"NOTIFY_SOCKET": self.notices.getsockname()})

    def reload(self) -> None:
        """Any program dies of a signal that comes before it has begun to catch it."""
        main = self.process.main
        with suppress(ProcessLookupError, FileNotFoundError):
            caught = Path(f"/proc/{main}/status").read_text().split("SigCgt:")[1].split()[0]
            if int(caught, 16) >> (signal.SIGUSR2 - 1) & 1:
                main.send_signal(signal.SIGUSR2)

    def copy_disk(self, to: Path) -> None:
        shutil.rmtree(to, ignore_errors=True)
        with self.process.paused():
            # A call that was under way may still remove a file.
            subprocess.run(["cp", "-a", self.disk, to], capture_output=True)
        sh("sync", "-f", to)

    def replace_disk(self, by: Path | None) -> None:
        shutil.rmtree(self.disk, ignore_errors=True)
        if by:
            by.rename(self.disk)
        self.disk.mkdir(exist_ok=True)
        sh("sync", "-f", self.drive)


def kill(*nodes: Node) -> None:
    for node in nodes:
        node.process.send(signal.SIGSTOP)
    for node in nodes:
        node.process.end()


def start(*nodes: Node) -> None:
    for node in nodes:
        node.start()


def cut_power(*nodes: Node) -> None:
    """What was not synced is lost."""
    for node in nodes:
        node.process.send(signal.SIGKILL)
    for node in nodes:
        folder = os.open(node.drive, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_SHUTDOWN, WITHOUT_FLUSHING)
        os.close(folder)
    kill(*nodes)
    for node in nodes:
        while subprocess.run(["umount", node.drive], capture_output=True).returncode:
            time.sleep(0.05)
        node.mount()


class Lab:
    def __init__(self, keelbox: str, folder: Path, area: WideArea) -> None:
        self.keelbox, self.folder, self.area = keelbox, folder, area
        self.shim, self.record, self.keys = folder / "slow_disk.so", folder / "record", folder / "keys"
        self.archive, self.safe = f"file://{folder}/archive", folder / "safe"
        for name in ("drives", "logs", "record", "safe"):
            (folder / name).mkdir()
        self._notes = (self.record / "operator.jsonl").open("a", buffering=1)
        self._commands = (folder / "logs" / "commands.log").open("a", buffering=1)
        self._tables = count()
        sh("cc", "-O2", "-shared", "-fPIC", "-o", self.shim, BENCHMARKS / "slow_disk.c")
        *self.hosts, self.spare = (
            Node(self, f"host-{n}", f"h{n}", it.address) for n, it in enumerate(area.hosts)
        )
        self.replicas = [Node(self, f"ledger-{n}", f"r{n}", it.address) for n, it in enumerate(area.replicas)]
        self.nodes = self.replicas + self.hosts
        self.found()

    def found(self, *flags: str) -> None:
        """Starts a fleet on empty disks. Its `authority.toml` goes into the safe."""
        tables = (
            f'[[{"host" if it.is_host else "replica"}]]\nname = "{it.name}"\naddress = "{it.address}"\n'
            for it in self.nodes
        )
        # A balancer and a clone answer under the same certificate.
        names = f'client_names = ["127.0.0.1", "{self.spare.address}"]\nledger_groups = 2\n'
        (self.folder / "fleet.toml").write_text(names + "".join(tables))
        sh(self.keelbox, "init", self.folder / "fleet.toml", "--out", self.keys, *flags)
        (self.keys / "authority.toml").rename(self.safe / "authority.toml")
        for replica in self.replicas:
            replica.disk.mkdir(exist_ok=True)
            sh(self.keelbox, "format-ledger", *replica.files())
        start(*self.nodes)
        eventually("the fleet started", lambda: not self.troubles())

    def note(self, kind: str, sent: float, **fields: Any) -> None:
        event = {"kind": kind, "tenant": "", "sent": sent, "answered": time.monotonic(), **fields}
        self._notes.write(json.dumps(event) + "\n")

    def command(self, *words: str) -> subprocess.CompletedProcess[str]:
        argv = [self.keelbox, "--config", str(self.keys / "admin.toml"), *words]
        done = subprocess.run(argv, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        if words[0] != "status":
            said = done.stderr if "--json" in words and not done.returncode else done.stdout + done.stderr
            print(time.strftime("%T"), *words, "->", done.returncode, repr(said[-900:]), file=self._commands)
        return done

    def order(self, *words: str) -> Any:
        """Repeats a command until it exits 0, as the guide says to."""

        def attempt() -> subprocess.CompletedProcess[str] | None:
            return None if (done := self.command(*words)).returncode else done

        done = eventually(f"`{' '.join(words)}` succeeded", attempt)
        return json.loads(done.stdout) if "--json" in words else None

    def status(self) -> Any:
        sent, shown = time.monotonic(), self.order("status", "--json")
        conditions = sorted({str(it) for host in shown["hosts"] for it in host["conditions"]})
        self.note("status", sent, rows=shown["tenants"], conditions=conditions)
        return shown

    def troubles(self) -> list[Any]:
        shown = self.status()
        replicas = [it for group in shown["ledger"] for it in group["replicas"]]
        return [
            *([] if shown["complete"] else ["the list of tenants is not whole"]),
            *(it for it in shown["tenants"] if it["state"] != "serving" or it["copies"] < 3),
            *(name for name, it in replicas if not it or it["state"] not in ("leader", "follower")),
            *(it["name"] for it in shown["hosts"] if not it["reachable"] and not it["revoked"]),
        ]

    def await_whole(self) -> None:
        """Only one disk may be lost at a time, so the next fault waits for the repair."""
        deadline = time.monotonic() + PATIENCE
        while troubles := self.troubles():
            assert time.monotonic() < deadline, f"the fleet does not recover: {troubles}"
            time.sleep(1)

    def holders(self, tenant: str) -> list[Node]:
        """The owner is first."""
        shown = self.order("tenant", "show", tenant, "--json")
        names = sorted((it["host"] for it in shown["holders"]), key=lambda it: it != shown["host"])
        return [next(it for it in self.hosts if it.name == name) for name in names]

    @contextmanager
    def dropping(self, rules: Iterable[str]) -> Iterator[None]:
        """Silently loses the packets that match any of these nftables expressions."""
        table, drops = f"ip cut{next(self._tables)}", "".join(f"{it} drop; " for it in rules)
        hooks = ("input", "forward", "postrouting")
        chains = "".join(f"chain {it}s {{ type filter hook {it} priority 0; {drops}}}; " for it in hooks)
        sh("nft", "-f", "-", given=f"table {table} {{ {chains}}}")
        yield
        sh("nft", "-f", "-", given=f"delete table {table}")

    @contextmanager
    def path(self, **conditions: Any) -> Iterator[None]:
        self.area.set(Conditions(**conditions))
        yield
        self.area.set(CLEAN)

    @contextmanager
    def with_authority(self) -> Iterator[None]:
        shutil.copy(self.safe / "authority.toml", self.keys)
        yield
        (self.keys / "authority.toml").unlink()
