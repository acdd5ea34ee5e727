"""Where a measured program keeps its files: on a volume, on gocryptfs, or on the bare disk."""

import os
import socket
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from local_fleet import Fleet, Json

Process = subprocess.Popen[str]


class Disk:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    @contextmanager
    def start(self, script: str, port: int = 0) -> Iterator[Process]:
        """Runs a shell script in this place, with empty caches but for the kernel's of the disk below."""
        with stopped(["sh", "-ec", script], cwd=self.folder) as process:
            yield process

    def run(self, script: str) -> tuple[float, list[str]]:
        """The script's first word of output is the time at which its work begins. Gives the seconds from
        then until its exit, which on a volume waits for the last anchor, and the other words."""
        with self.start(script) as process:
            began, *words = process.communicate()[0].split()
            if process.returncode != 0:
                raise subprocess.CalledProcessError(process.returncode, script)
            return time.time() - float(began), words

    @contextmanager
    def serve(self, script: str) -> Iterator[int]:
        """Runs a server that listens on $PORT."""
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        with self.start(f"PORT={port}; {script}", port) as process:
            while process.poll() is None:
                with socket.socket() as probe:
                    if probe.connect_ex(("127.0.0.1", port)) == 0:
                        break
                time.sleep(0.05)
            yield port

    def drop_from_page_cache(self) -> None:
        for path in self.folder.rglob("*"):
            try:
                with path.open("rb") as file:
                    os.fdatasync(file)
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except (FileNotFoundError, IsADirectoryError):
                continue


class Gocryptfs(Disk):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder / "cipher")
        self.plain = folder / "plain"
        self.folder.mkdir()
        self.plain.mkdir()
        subprocess.run(["gocryptfs", "-q", "-init", "-scryptn=10", self.folder], input=b"pw\n", check=True)

    @contextmanager
    def start(self, script: str, port: int = 0) -> Iterator[Process]:
        others = ["-allow_other"] if os.geteuid() == 0 else []
        subprocess.run(
            ["gocryptfs", "-q", "-nosyslog", *others, self.folder, self.plain], input=b"pw\n", check=True
        )
        try:
            with stopped(["sh", "-ec", script], cwd=self.plain) as process:
                yield process
        finally:
            subprocess.run(["fusermount", "-uz", self.plain], check=True)


class Volume(Disk):
    def __init__(self, fleet: Fleet, hosts: Sequence[Json] = ()) -> None:
        """It is reached through those hosts, or else through its owner first."""
        super().__init__(fleet.folder)
        self.fleet, self.hosts = fleet, hosts or [fleet.host, *fleet.hosts.values()]

    @contextmanager
    def start(self, script: str, port: int = 0) -> Iterator[Process]:
        tenant = self.fleet.cluster["tenants"][0]
        argv = [str(self.fleet.program), "run", "--ca", self.fleet.cluster["ca"], "--tenant", tenant["name"]]
        argv += [f"--address={host['listen']['records']}" for host in self.hosts]
        argv += [f"--publish=127.0.0.1:{port}={port}"] if port else []
        with stopped([*argv, "--", "sh", "-ec", script], KEELBOX_SECRET=tenant["secret"]) as process:
            yield process


@contextmanager
def stopped(argv: list[str], cwd: Path | None = None, **variables: str) -> Iterator[Process]:
    environment = os.environ | variables | {"LC_ALL": "C"}
    with subprocess.Popen(
        argv, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, cwd=cwd, env=environment, text=True
    ) as process:
        try:
            yield process
        finally:
            process.terminate()
