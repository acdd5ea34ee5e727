"""A real Prometheus that scrapes a real fleet, with the example rules.

The rules' times are divided by ALERT_SPEED, 30 by default. As root, each fleet has a filesystem of its own.
"""

import contextlib
import json
import os
import re
import signal
import ssl
import subprocess
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

import pytest
import redis
import waiting
from fleet import ROOT, Fleet, running
from processes import Pid
from programs import free_port

SPEED = int(os.environ.get("ALERT_SPEED", "30"))
RULES = (ROOT / "docs/alerts.yml").read_text()
# What they predict depends on whatever else uses a shared disk.
FORECASTS = {"HostDiskFilling", "LedgerDiskFilling"}
DIRECT = urllib.request.ProxyHandler({})


def quickened(rules: str, speed: int) -> str:
    def shorter(time: re.Match[str]) -> str:
        return f"{time[1]}{int(time[2]) * {'s': 1, 'm': 60, 'h': 3600}[time[3]] * 1000 // speed}ms"

    rules = re.sub(r"(for: |interval: )(\d+)([smh])", shorter, rules)
    return re.sub(r"(?<=\[)()(\d+)([smh])", shorter, rules).replace("4 * 3600", f"4 * 3600 / {speed}")


def eventually(attempt: Callable[[], object], what: Callable[[], object]) -> None:
    """It allows for an hour of the rules' time."""
    waiting.eventually(what, attempt, 60 + 3600 / SPEED)


class Watched(contextlib.ExitStack):
    """A fleet whose disks can be made to fail, and a Prometheus with the example rules."""

    def __init__(self, folder: Path, *flags: str, rules: str = RULES, speed: int = SPEED) -> None:
        super().__init__()
        self.folder, self.flags, self.rules = folder, flags, quickened(rules, speed)
        self.children: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        try:
            self.start_fleet()
            self.start_prometheus()
        except BaseException:
            self.close()
            raise
        return self

    def start_fleet(self) -> None:
        shim, self.disks = self.folder / "bad_disk.so", self.folder / "fleet"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("bad_disk.c")], check=True
        )
        self.disks.mkdir()
        if os.geteuid() == 0:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1T", "tmpfs", self.disks], check=True)
            self.callback(lambda: subprocess.run(["umount", "--lazy", self.disks], check=True).returncode)
        self.env = {"LD_PRELOAD": str(shim), "BAD_DISKS": str(self.folder)}
        with pytest.MonkeyPatch.context() as patch:
            for name, value in self.env.items():
                patch.setenv(name, value)
            self.fleet: Fleet = self.enter_context(running(self.disks, "--threads", "2", *self.flags))
        self.hosts, self.replicas = self.fleet.cluster["hosts"], self.fleet.cluster["ledger"]

    def start_prometheus(self) -> None:
        targets = Path(self.fleet.cluster["admin_config"]).with_name("prometheus-targets.json")
        job = {"job_name": "keelbox", "scheme": "https", "tls_config": {"ca_file": self.fleet.ca}}
        often = {"scrape_interval": "500ms", "evaluation_interval": "250ms"}
        config = {
            "global": often,
            "rule_files": ["rules.yml"],
            "scrape_configs": [job | {"file_sd_configs": [{"files": [str(targets)]}]}],
        }
        (self.folder / "prometheus.yml").write_text(json.dumps(config))
        (self.folder / "rules.yml").write_text(self.rules)
        self.address = f"127.0.0.1:{free_port()}"
        flags = [
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            f"--web.listen-address={self.address}",
        ]
        self.adopt(subprocess.Popen(["prometheus", *flags], cwd=self.folder, stderr=subprocess.DEVNULL))
        nodes = len(self.hosts + self.replicas)
        eventually(lambda: len(self.query("up == 1")) == nodes, lambda: self.query("up"))

    def adopt(self, process: "subprocess.Popen[bytes]") -> Pid:
        self.enter_context(process)
        self.callback(process.kill)
        self.children[process.pid] = process
        return Pid(process.pid)

    def query(self, expression: str) -> list[Any]:
        url = f"http://{self.address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        with contextlib.suppress(OSError), urllib.request.build_opener(DIRECT).open(url) as response:
            return list(json.load(response)["data"]["result"])
        return []

    def firing(self, severity: str = ".*") -> set[str]:
        alerts = self.query(f'ALERTS{{alertstate="firing",severity=~"{severity}"}}')
        return {alert["metric"]["alertname"].removeprefix("Keelbox") for alert in alerts}

    def fires(self, *names: str) -> None:
        seen = set[str]()

        def has_seen_all() -> bool:
            seen.update(self.firing())
            return seen >= set(names)

        eventually(has_seen_all, lambda: (names, seen))

    def pages_nobody(self) -> None:
        eventually(lambda: self.query("up") and self.firing("page") <= FORECASTS, self.firing)

    def health(self, node: Any) -> tuple[int, str]:
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.fleet.ca))
        try:
            response = urllib.request.build_opener(DIRECT, tls).open(
                f"https://{node['listen']['metrics']}/health"
            )
        except urllib.error.HTTPError as error:
            response = error
        return response.status, response.read().decode()

    def status(self) -> Any:
        return json.loads(self.fleet.admin("status", "--json"))

    def kill(self, *nodes: Any) -> None:
        for node in nodes:
            node["pid"].send_signal(signal.SIGKILL)
            if node["pid"] in self.children:
                self.children[node["pid"]].wait()
        eventually(lambda: not any(node["pid"].is_running() for node in nodes), lambda: nodes)

    def start(self, *nodes: Any, more: tuple[str, ...] = ()) -> None:
        env = os.environ | self.env | {"KEELBOX_STOP_WITH_STDIN": "1"}
        for node in nodes:
            process = subprocess.Popen(
                [*node["argv"], *more], env=env, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL
            )
            node["pid"] = self.adopt(process)

    @contextlib.contextmanager
    def disks_that(self, fault: str, *nodes: Any) -> Iterator[None]:
        with contextlib.ExitStack() as flags:
            for node in nodes:
                (flag := self.folder / f"{node['pid']}.{fault}").touch()
                flags.callback(flag.unlink)
            yield

    @contextlib.contextmanager
    def doing(self, work: Callable[[Any], object], clients: int = 1) -> Iterator[None]:
        """Repeats `work` on the first tenant, whatever it is answered."""
        is_over = threading.Event()

        def repeat() -> None:
            client = self.fleet.redis(self.fleet.tenants[0], retry=None)
            while not is_over.wait(0.02):
                with contextlib.suppress(redis.RedisError):
                    work(client)

        for _ in range(clients):
            threading.Thread(target=repeat, daemon=True).start()
            time.sleep(0.15)
        try:
            yield
        finally:
            is_over.set()

    def writing(self, clients: int = 1) -> contextlib.AbstractContextManager[None]:
        return self.doing(lambda client: client.incr("count"), clients)
