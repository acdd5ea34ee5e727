"""Runs programs under `keelbox run`, as a user would."""

import os
import platform
import pty
import select
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any, TypeVar

import waiting
from fleet import KEELBOX, Fleet, Tenant

# Separates "happens" from "does not" on a busy machine.
PATIENCE = 60

Process = subprocess.Popen[bytes]
T = TypeVar("T")
_held_ports: list[socket.socket] = []


def shell(script: str) -> list[str]:
    return ["sh", "-ec", script]


def python(source: str) -> list[str]:
    return [sys.executable, "-u", "-c", source]


def faking(calls: dict[str, int], error: int, third_argument: int | None = None) -> list[str]:
    """Goes in front of a command, for which a system call then does nothing. `calls` has its numbers."""
    checks = [(0, calls[platform.machine()])] + [(32, third_argument)] * (third_argument is not None)
    source = f"""
import ctypes, os, struct, sys
libc, checks, steps = ctypes.CDLL(None), {checks}, []
LOAD, IF_EQUAL, RETURN, ERROR, ALLOW = 0x20, 0x15, 6, 0x50000, 0x7fff0000
for done, (field, value) in enumerate(checks):
    steps += [(LOAD, 0, 0, field), (IF_EQUAL, 0, 2 * (len(checks) - done) - 1, value)]
steps += [(RETURN, 0, 0, ERROR | {error}), (RETURN, 0, 0, ALLOW)]
program = ctypes.create_string_buffer(b''.join(struct.pack('HBBI', *step) for step in steps))
NO_NEW_PRIVS, SECCOMP, FILTER = 38, 22, 2
assert libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0) == 0
assert libc.prctl(SECCOMP, FILTER, struct.pack('HP', len(steps), ctypes.addressof(program)), 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""
    return python(source)


@dataclass
class Vault:
    """A tmpfs for secrets. It is mounted only for commands that have `wrapper` in front."""

    path: Path
    holder: int

    @property
    def wrapper(self) -> list[str]:
        as_a_user = ["--user", "--preserve-credentials"] * (os.geteuid() != 0)
        return ["nsenter", f"--target={self.holder}", *as_a_user, "--mount"]

    def reach(self, path: Path) -> Path:
        return Path(f"/proc/{self.holder}/root{path}")

    @property
    def file(self) -> Path:
        """The secret's file, for the test itself."""
        return self.reach(self.path / "secret")

    @property
    def flag(self) -> str:
        return f"--secret-file={self.path}/secret"

    def do(self, script: str) -> None:
        subprocess.run([*self.wrapper, *shell(f"cd {self.path}; {script}")], check=True)


@contextmanager
def vault_at(path: Path, secret: str) -> Iterator[Vault]:
    path.mkdir(parents=True, exist_ok=True)
    argv = ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0)]
    argv += shell(f"mount -t tmpfs -o mode=755 none {shlex.quote(str(path))}; echo mounted; exec cat")
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        try:
            assert read_line(holder.stdout) == "mounted\n"
            (vault := Vault(path, holder.pid)).file.write_text(secret)
            yield vault
        finally:
            holder.kill()


def free_port() -> int:
    """It stays bound, so Linux gives it to nobody else. A listener that reuses addresses may take it."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    _held_ports.append(holder)
    return int(holder.getsockname()[1])


def read_line(stream: IO[bytes] | None) -> str:
    assert stream is not None
    assert select.select([stream], [], [], PATIENCE)[0], "no output came"
    return stream.readline().decode()


def is_silent(stream: IO[bytes] | socket.socket | None, seconds: float = 0) -> bool:
    assert stream is not None
    return not select.select([stream], [], [], seconds)[0]


def eventually(attempt: Callable[[], T]) -> T:
    """Waits for a result that is true, and takes a refused connection for "not yet"."""

    def unless_refused() -> T | None:
        with suppress(ConnectionRefusedError):
            return attempt()
        return None

    return waiting.eventually("an attempt succeeded", unless_refused, PATIENCE, pause=0.02)


def dial(port: int) -> socket.socket:
    return eventually(lambda: socket.create_connection(("127.0.0.1", port), PATIENCE))


@contextmanager
def ledger_paused(fleet: Fleet) -> Iterator[None]:
    for replica in fleet.cluster["ledger"]:
        replica["pid"].send_signal(signal.SIGSTOP)
    try:
        # A signal takes a moment to stop every thread.
        time.sleep(0.1)
        yield
    finally:
        for replica in fleet.cluster["ledger"]:
            replica["pid"].send_signal(signal.SIGCONT)


@dataclass
class Runner:
    fleet: Fleet
    tenant: Tenant

    @property
    def login(self) -> list[str]:
        addresses = [f"--address={host['listen']['records']}" for host in self.fleet.hosts.values()]
        return [*addresses, "--ca", self.fleet.ca, "--tenant", self.tenant.name]

    @property
    def environment(self) -> dict[str, str]:
        return {**os.environ, "KEELBOX_SECRET": self.tenant.secret}

    def argv(self, command: Sequence[str], *flags: str) -> list[str]:
        return [str(KEELBOX), "run", *self.login, *flags, "--", *command]

    @contextmanager
    def as_user(
        self, user: int, command: Sequence[str], *flags: str, mounts_in_tmp: bool = True
    ) -> Iterator[tuple[list[str], list[str]]]:
        """Gives a wrapper that becomes this user, and an `argv` that the user can run. Needs root.

        With a mount in `/tmp`, the run takes a descriptor for each folder that the machine has there.
        """
        with tempfile.TemporaryDirectory() as folder:
            os.chmod(folder, 0o755)
            copies = {it: shutil.copy(it, folder) for it in [str(KEELBOX), self.fleet.ca]}
            # Most systems let anyone open /dev/fuse. This one need not, so the test makes its own node.
            os.mkdir(f"{folder}/dev")
            node = f"mount -t tmpfs none {folder}/dev; mknod -m 666 {folder}/dev/fuse c 10 229"
            hide = "mount -t proc -o hidepid=invisible proc /proc"
            tidy = "true" if mounts_in_tmp else f"umount {folder}/dev"
            script = f'{node}; mount --bind {folder}/dev/fuse /dev/fuse; {tidy}; {hide}; exec "$@"'
            wrapper = ["unshare", "--mount", *shell(script), "sh"]
            wrapper += ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
            yield wrapper, [copies.get(word, word) for word in self.argv(command, *flags)]

    @contextmanager
    def start(
        self, command: Sequence[str], *flags: str, wrapper: Sequence[str] = (), **options: Any
    ) -> Iterator[Process]:
        """Kills it when the block ends. `wrapper` goes in front of `keelbox run`."""
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        options = {"env": self.environment, "bufsize": 0, **pipes, **options}
        with subprocess.Popen([*wrapper, *self.argv(command, *flags)], **options) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextmanager
    def start_at_keyboard(self, command: Sequence[str], *flags: str, **options: Any) -> Iterator[Process]:
        """Its input is a terminal, which unlike a pipe that has been read allows a fresh start."""
        ours, theirs = (os.fdopen(end, "wb", 0) for end in pty.openpty())
        with ours, theirs, self.start(command, *flags, stdin=theirs, **options) as process:
            process.stdin = os.fdopen(os.dup(ours.fileno()), "wb", 0)
            yield process

    def finish(
        self, command: Sequence[str], *flags: str, stdin_bytes: bytes = b"", **options: Any
    ) -> tuple[int, bytes, str]:
        """Gives the status, the output and the errors."""
        with self.start(command, *flags, **options) as process:
            output, errors = process.communicate(stdin_bytes, timeout=5 * PATIENCE)
            return process.returncode, output, (errors or b"").decode()

    def output(self, command: Sequence[str], *flags: str, **options: Any) -> str:
        """Runs a command that must succeed."""
        status, output, errors = self.finish(command, *flags, **options)
        assert status == 0, f"{status}: {output!r} {errors}"
        return output.decode()
