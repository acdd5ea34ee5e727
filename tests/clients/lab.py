"""A fleet of one test's own, whose nodes it may kill, pause and restart.

A test takes the `labs` fixture, and calls `labs.start(hosts=3)`. As root it runs in a network and mounts of
its own. A `Lab` is a `Fleet`, so `Store`, `Runner` and `redis` work on it; `via` picks their host.
"""

import dataclasses
import http.client
import json
import os
import re
import signal
import socket
import ssl
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from disks import Disk
from fleet import KEELBOX, Fleet, Tenant, running
from processes import Pid
from proxy import Proxy
from raw import Error, Resp, Word
from s3 import bytes_under
from waiting import Probe, eventually, within

# A node ends with the test, even if pytest is killed.
LIFELINE = {"KEELBOX_STOP_WITH_STDIN": "1"}


def via(tenant: Tenant, host: str) -> Tenant:
    return dataclasses.replace(tenant, host=host)


class Lab(Fleet):
    def __init__(self, folder: Path, ending: ExitStack, disks: Mapping[str, Disk], program: Path) -> None:
        super().__init__(folder, program)
        self.folder, self.ending, self.disks = folder, ending, disks
        self.replicas: dict[str, Any] = {replica["name"]: replica for replica in self.cluster["ledger"]}
        self.nodes = self.replicas | self.hosts
        self.tls = ssl.create_default_context(cafile=self.ca)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    # Processes

    def process_status(self, node: str) -> dict[str, str]:
        if not self.is_running(node):
            return {}
        try:
            lines = Path(f"/proc/{self.nodes[node]['pid']}/status").read_text().splitlines()
        except OSError:
            return {}
        return {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}

    def is_running(self, node: str) -> bool:
        pid: Pid | None = self.nodes[node]["pid"]
        return pid is not None and pid.is_running()

    def resident_mib(self, node: str, field: str = "VmRSS") -> int:
        return int(self.process_status(node)[field].split()[0]) // 1024

    def signal(self, number: signal.Signals, *nodes: str) -> None:
        for node in filter(self.is_running, nodes):
            with suppress(ProcessLookupError):
                self.nodes[node]["pid"].send_signal(number)

    def wait_for_end(self, *nodes: str) -> None:
        eventually(f"{nodes} end", lambda: not any(map(self.is_running, nodes)))
        for node in nodes:
            self.nodes[node]["pid"] = None

    def kill(self, *nodes: str) -> None:
        self.signal(signal.SIGKILL, *nodes)
        self.wait_for_end(*nodes)

    def stop(self, *nodes: str) -> None:
        self.signal(signal.SIGTERM, *nodes)
        self.wait_for_end(*nodes)

    def successors(self, host: str) -> list[int]:
        """The processes that its reloads have named so far."""
        return [int(it) for it in re.findall(r'"successor":(\d+)', self.log(host))]

    def reload(self, host: str) -> Pid:
        """Returns the old process, once the successor is the host's."""
        old, before = self.nodes[host]["pid"], len(self.successors(host))
        self.signal(signal.SIGUSR2, host)
        named = eventually(f"{host} has a successor", lambda: self.successors(host)[before:])
        self.nodes[host]["pid"] = Pid(named[0])
        return Pid(old)

    def pause(self, *nodes: str) -> None:
        """On a busy machine, a process's other threads run on until one has been given the signal."""
        self.signal(signal.SIGSTOP, *nodes)
        assert within(60, lambda: all(map(self._has_stopped, nodes)), 0.001), f"{nodes} did not stop"

    def _has_stopped(self, node: str) -> bool:
        """The first thread to stop stops all. Any one of them may be stuck in a frozen disk."""
        # A thread or the process may end meanwhile, and then the caller asks again.
        with suppress(OSError):
            threads = Path(f"/proc/{self.nodes[node]['pid']}/task").glob("*/status")
            if any("State:\tT" in thread.read_text() for thread in threads):
                return True
        return not self.is_running(node)

    def resume(self, *nodes: str) -> None:
        self.signal(signal.SIGCONT, *nodes)

    @contextmanager
    def paused(self, *nodes: str) -> Iterator[None]:
        self.pause(*nodes)
        try:
            yield
        finally:
            self.resume(*nodes)

    def spawn(self, *command: str | Path, **options: Any) -> "subprocess.Popen[Any]":
        """Any process, which is killed when the test ends."""
        process = subprocess.Popen(command, **options)
        self.ending.callback(process.wait)
        self.ending.callback(self._thaw)
        self.ending.callback(process.kill)
        return process

    def start(
        self, *nodes: str, flags: Sequence[str] = (), prefix: Sequence[str] = (), env: Mapping[str, str] = {}
    ) -> None:
        """Runs each node's `argv` again. `processes` then has it, for its exit status."""
        for name in nodes:
            node = self.nodes[name]
            with open(node["log"], "ab") as log:
                self.processes[name] = self.spawn(
                    *prefix,
                    *node["argv"],
                    *flags,
                    env={**os.environ, **LIFELINE, **env},
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                )
            node["pid"] = Pid(self.processes[name].pid)

    def start_with_proxies_to_the_ledger(self, *hosts: str) -> list[Proxy]:
        ways = {replica: self.proxy(self.address(replica, "peers")) for replica in self.replicas}
        self.start(*hosts, flags=[f"--via={to}=127.0.0.1:{way.address[1]}" for to, way in ways.items()])
        return list(ways.values())

    def _thaw(self) -> None:
        for disk in self.disks.values():
            disk.thaw()

    def close(self) -> None:
        """Kills the nodes, and prints the end of each one's log, which pytest shows if the test failed."""
        self.signal(signal.SIGKILL, *self.nodes)
        self._thaw()
        self.wait_for_end(*self.nodes)
        for node in self.nodes:
            print(f"--- {node}", *(line[:300] for line in self.log(node).splitlines()[-15:]), sep="\n")

    def log(self, node: str) -> str:
        return Path(self.nodes[node]["log"]).read_text(errors="replace")

    # The operator

    def operate(
        self, *arguments: str | Path, env: Mapping[str, str] = {}, timeout: float = 120
    ) -> "subprocess.CompletedProcess[str]":
        """Runs an operator's command, which may fail. `admin` runs one that must succeed."""
        return subprocess.run(
            [self.program, "--config", self.cluster["admin_config"], *arguments],
            env={**os.environ, **env},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def status(self) -> Any:
        return json.loads(self.admin("status", "--json"))

    def status_of(self, tenant: Tenant) -> Any:
        return next(it for it in self.status()["tenants"] if it["name"] == tenant.name)

    def id_of(self, name: str) -> str:
        return str(json.loads(self.admin("tenant", "show", name, "--json"))["id"])

    def owner(self, tenant: Tenant) -> str:
        return str(self.status_of(tenant)["host"])

    def others(self, tenant: Tenant) -> list[str]:
        """The hosts that do not own the tenant now."""
        owner = self.owner(tenant)
        return [host for host in self.hosts if host != owner]

    def move(self, tenant: Tenant, host: str) -> None:
        self.admin("tenant", "move", tenant.name, "--to", host)

    def is_whole(self) -> bool:
        """Whether every tenant is served with all its copies."""
        tenants = self.status()["tenants"]
        well = [it for it in tenants if it["state"] == "serving" and it["copies"] >= it["wanted_copies"]]
        return len(well) == len(tenants) >= len(self.tenants)

    def settle(self) -> None:
        assert within(60, self.is_whole), self.status()["tenants"]

    def monitor(self, node: str, path: str) -> tuple[int, str]:
        """What the metrics port answers, or status 0 if it does not."""
        link = http.client.HTTPSConnection(*self.address(node, "metrics"), context=self.tls, timeout=10)
        try:
            link.request("GET", path)
            response = link.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            link.close()

    def metric(self, node: str, name: str) -> float:
        """The sum of a metric over all its labels."""
        values = re.findall(rf"^{name}(?:{{.*}})? (\S+)", self.monitor(node, "/metrics")[1], re.MULTILINE)
        return sum(map(float, values))

    # Disks

    def disk(self, node: str) -> Path:
        return Path(self.nodes[node]["disk"])

    def region(self, host: str, tenant: Tenant) -> Path:
        return self.disk(host) / "tenants" / tenant.name

    def held(self, host: str, tenant: Tenant) -> int:
        return bytes_under(self.region(host, tenant))

    # Clients

    def address(self, node: str, service: str = "records") -> tuple[str, int]:
        ip, port = self.nodes[node]["listen"][service].rsplit(":", 1)
        return ip, int(port)

    def dial(
        self, address: tuple[str, int], timeout: float = 30, source: str = "", receive_buffer: int = 0
    ) -> ssl.SSLSocket:
        """A TLS connection. With `receive_buffer`, its packets are as small as on Ethernet."""
        with socket.socket() as plain:
            plain.settimeout(timeout)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if receive_buffer:
                plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
            if source:
                plain.bind((source, 0))
            plain.connect(address)
            return self.tls.wrap_socket(plain, server_hostname="127.0.0.1")

    def connect(
        self, tenant: Tenant, address: tuple[str, int] | None = None, timeout: float = 30, **options: Any
    ) -> Resp:
        """A client that has logged in, at the tenant's `host` or at `address`. It never retries."""
        client = Resp(self.dial(address or self.address(tenant.host), timeout, **options))
        client.socket.settimeout(timeout)
        if (verdict := client("AUTH", tenant.name, tenant.secret)) != "OK":
            client.close()
            raise ConnectionError(re.sub("^LOADING (?=TRYAGAIN|FENCED|REFUSED)", "", verdict))
        return client

    def ask(self, tenant: Tenant, *words: Word) -> Any:
        """One command on a new connection, through any host that runs. A failure comes back as an Error."""
        host = next(filter(self.is_running, [tenant.host, *self.hosts]), tenant.host)
        try:
            with closing(self.connect(via(tenant, host), timeout=10)) as client:
                return client(*words)
        except OSError as error:
            return Error(error)

    def insist(self, tenant: Tenant, *words: Word) -> Any:
        """Repeats a command until it is answered without an error."""
        replies: list[Any] = []

        def is_answered() -> bool:
            replies.append(self.ask(tenant, *words))
            return not isinstance(replies[-1], Error)

        assert within(60, is_answered), replies[-1]
        return replies[-1]

    def probe(
        self, tenant: Tenant, *words: Word, pause: float = 0.05, timeout: float = 10, **options: Any
    ) -> Probe:
        """Repeats a command on one connection to the tenant's `host`, which is made again if it breaks."""
        kept: list[Resp] = []

        def step() -> str | None:
            client = kept.pop() if kept else self.connect(tenant, timeout=timeout, **options)
            reply = client(*words)
            kept.append(client)
            return reply if isinstance(reply, Error) else None

        probe = Probe(step, pause)
        self.ending.callback(probe.stop, wait=False)
        return probe

    def proxy(self, target: tuple[str, int], up: int | None = None, down: int | None = None) -> Proxy:
        return self.ending.enter_context(closing(Proxy(target, up, down)))


class Labs(ExitStack):
    """Starts fleets, which end with the test. `folder` is for the test's own files too."""

    def __init__(self, folder: Path) -> None:
        super().__init__()
        self.folder, self.count = folder, 0

    def new_folder(self) -> Path:
        self.count += 1
        folder = self.folder / f"fleet-{self.count}"
        folder.mkdir()
        return folder

    def start(
        self,
        *flags: str,
        hosts: int = 3,
        tenants: int = 1,
        rtt: str = "0",
        threads: int = 2,
        disks: Mapping[str, Disk] = {},
        program: Path = KEELBOX,
    ) -> Lab:
        """Runs `keelbox dev`, with more `flags` if any. Each node in `disks` gets that filesystem."""
        folder = self.new_folder()
        flags = (f"--hosts={hosts}", f"--ledger-rtt={rtt}", f"--threads={threads}", *flags)
        if disks:
            # `dev` starts a new fleet only where it finds no disks.
            with running(folder, "--tenants=0", *flags, program=program):
                pass
        for node, disk in disks.items():
            disk.install(folder / node)
        self.enter_context(running(folder, f"--tenants={tenants}", *flags, program=program))
        return self.enter_context(closing(Lab(folder, self, disks, program)))
