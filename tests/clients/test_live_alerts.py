"""Each example alert, in a real Prometheus that scrapes a real fleet through a real fault.

The rules' times are divided by ALERT_SPEED, 30 by default. As root, each fleet has a filesystem of its own.
"""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import socket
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
from authority import INSTALL, NAME, Authority
from fleet import ROOT, Fleet, running
from processes import Pid
from programs import free_port
from retrying import paused
from waiting import within

SPEED = int(os.environ.get("ALERT_SPEED", "30"))
RULES = (ROOT / "docs/alerts.yml").read_text()
# What they predict depends on whatever else uses a shared disk.
FORECASTS = {"HostDiskFilling", "LedgerDiskFilling"}
DIRECT = urllib.request.ProxyHandler({})

pytestmark = [pytest.mark.needs("prometheus"), pytest.mark.timeout(300 + 7200 // SPEED)]


def quickened(rules: str, speed: int) -> str:
    def shorter(time: re.Match[str]) -> str:
        return f"{time[1]}{int(time[2]) * {'s': 1, 'm': 60, 'h': 3600}[time[3]] * 1000 // speed}ms"

    rules = re.sub(r"(for: |interval: )(\d+)([smh])", shorter, rules)
    return re.sub(r"(?<=\[)()(\d+)([smh])", shorter, rules).replace("4 * 3600", f"4 * 3600 / {speed}")


def eventually(attempt: Callable[[], object], what: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60 + 3600 / SPEED
    while not attempt():
        assert time.monotonic() < deadline, what()
        time.sleep(0.1)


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
        targets = [{"targets": [node["listen"]["metrics"] for node in self.hosts + self.replicas]}]
        job = {"job_name": "keelbox", "scheme": "https", "tls_config": {"ca_file": self.fleet.ca}}
        often = {"scrape_interval": "500ms", "evaluation_interval": "250ms"}
        config = {
            "global": often,
            "rule_files": ["rules.yml"],
            "scrape_configs": [job | {"static_configs": targets}],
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


def test_a_hung_replica_and_lost_hosts_page(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "3") as it:
        it.pages_nobody()
        with it.disks_that("hangs", it.replicas[2]):
            it.fires("LedgerReplicaLost")
            assert "; disk hangs: ledger-2" in it.fleet.admin("status")
            assert it.health(it.replicas[2]) == (503, "the disk hangs\n")
        it.pages_nobody()

        it.kill(*it.hosts[1:])
        it.fires("WritesRefused", "NodeDown")
        eventually(
            lambda: {(t["state"], t["copies"]) for t in it.status()["tenants"]} == {("healing", 1)}, it.status
        )
        assert it.health(it.hosts[0]) == (503, "no tenant has enough copies to take writes\n")
        assert "A write needs a second copy" in it.fleet.admin("tenant", "show", "t00000")
        assert it.fleet.redis(it.fleet.tenants[0]).get("key") is None

        it.start(it.hosts[1])
        it.pages_nobody()
        assert it.health(it.hosts[0])[0] == 200 and it.fleet.redis(it.fleet.tenants[0]).set("key", 1)
        it.kill(*it.hosts[:2])
        it.fires("TenantsHaveNoHost")


@pytest.mark.bug("B87")
@pytest.mark.parametrize("fault", ["hangs", "is-very-slow"])
def test_a_tenant_whose_writes_all_stall_pages_at_the_rules_own_times(tmp_path: Path, fault: str) -> None:
    with Watched(tmp_path, "--hosts", "1", "--tenants", "1", speed=1) as it, it.writing(clients=8):
        with it.disks_that(fault, *it.hosts):
            assert within(45, lambda: it.firing("page") - FORECASTS)


def test_one_lost_host_is_a_ticket_and_no_page(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "3") as it, it.writing():
        it.pages_nobody()
        began = time.monotonic()
        it.kill(it.hosts[2])
        it.fires("NodeDown", "CopiesMissing", "HostInTrouble")
        since = f"{int(time.monotonic() - began)}s"
        assert not it.query(f'count_over_time(ALERTS{{alertstate="firing",severity="page"}}[{since}])')


def test_a_ledger_that_stops(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "3") as it, it.writing():
        with paused(it.replicas[1:]):
            it.fires("LedgerGroupHasNoLeader", "LedgerReplicaLost", "HostCutOff", "TenantNotServed")
        it.pages_nobody()
        it.kill(*it.replicas)
        it.fires("LedgerIsGone")


def test_a_power_cut_that_leaves_a_replica_dead(tmp_path: Path) -> None:
    with Watched(tmp_path, "--hosts", "1", "--tenants", "1") as it:
        assert it.fleet.redis(it.fleet.tenants[0]).set("key", "kept")
        assert "LedgerWaitsForReplica" not in it.firing()
        it.kill(*it.replicas)
        it.start(*it.replicas[:2])
        it.fires("LedgerWaitsForReplica")
        it.fleet.admin("ledger", "give-up", "ledger-2", "--yes")
        eventually(lambda: not it.firing() & {"LedgerWaitsForReplica", "LedgerGroupHasNoLeader"}, it.firing)
        assert it.fleet.redis(it.fleet.tenants[0]).get("key") == b"kept"


def test_a_replica_that_the_hosts_cannot_reach(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "3") as it, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        it.kill(*it.hosts)
        it.start(*it.hosts, more=("--via", f"ledger-2=127.0.0.1:{closed.getsockname()[1]}"))
        it.fires("LedgerReplicaCutOff")


def test_a_ledger_that_goes_back(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "3") as it:
        with paused(it.replicas):
            for replica in it.replicas:
                shutil.copytree(replica["disk"], replica["disk"] + ".old")
        with it.writing():
            time.sleep(3)
        it.kill(*it.replicas)
        for replica in it.replicas:
            shutil.rmtree(replica["disk"])
            os.rename(replica["disk"] + ".old", replica["disk"])
        it.start(*it.replicas)
        it.fires("LedgerWentBack")


@pytest.mark.flood
def test_history_that_is_lost(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "64", "--ledger-replicas", "1") as it:
        disk = Path(it.replicas[0]["disk"])
        load = ["bench", "--cluster", str(it.fleet.cluster_file), "--duration", "5s"]
        eventually(
            lambda: it.fleet.admin(*load) and list(disk.glob("group-*/anchors-*1")),
            lambda: list(disk.rglob("*")),
        )
        it.kill(*it.replicas)
        for first in disk.glob("group-*/anchors-*0"):
            first.unlink()
        it.start(*it.replicas)
        it.fires("LedgerHistoryLost")


def test_a_tenant_whose_only_copy_is_gone(tmp_path: Path) -> None:
    with Watched(tmp_path, "--hosts", "1", "--tenants", "1") as it:
        it.fleet.redis(it.fleet.tenants[0]).set("key", 1)
        it.kill(*it.hosts)
        it.fires("TenantsHaveNoHost")
        shutil.rmtree(it.hosts[0]["disk"])
        it.start(*it.hosts)
        it.fires("TenantRefused")


def test_a_distant_ledger_and_slow_disks(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "1", "--ledger-rtt", "200ms") as it, it.writing(clients=8):
        it.fires("LedgerSlow")
        with it.disks_that("is-slow", *it.hosts):
            it.fires("WritesStall")


def test_drives_that_fail(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "1") as it:
        with it.writing(), it.disks_that("fails-writes", it.hosts[2], it.replicas[2]):
            it.fires("HostLogFailing", "LedgerKeepsRestarting")
        it.fleet.redis(it.fleet.tenants[0]).set("key", os.urandom(1 << 20))
        with it.disks_that("fails-reads", *it.hosts[:1]):
            it.fleet.admin("tenant", "set-quota", "t00000", "1GiB")
            with it.doing(lambda client: client.get("key")):
                it.fires("BadBlocks")


def test_a_scrub_that_cannot_read(tmp_path: Path) -> None:
    """The alert's three days are cut to seconds, and its patience to match."""
    rules = RULES.replace("3 * 86400\n        for: 30m", "3\n        for: 1m")
    with (
        Watched(tmp_path, "--hosts", "1", "--tenants", "1", rules=rules) as it,
        it.disks_that("hangs-on-reads", *it.hosts),
    ):
        it.fires("ScrubBehind")


def test_tenants_that_keep_booting(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "1") as it:
        quotas = (f"{size}MiB" for size in range(100, 1 << 20))
        with it.doing(lambda _: it.fleet.admin("tenant", "set-quota", "t00000", next(quotas))):
            it.fires("TenantsKeepBooting")


@pytest.mark.parametrize(
    ("fault", "alert"), [("reads-slowly", "CleaningBehind"), ("hangs-on-reads", "TenantNotServed")]
)
def test_cleaning_that_cannot_read(tmp_path: Path, fault: str, alert: str) -> None:
    """The alert's margin is cut to a thousandth, to spare the gigabytes. Overwrites go on throughout."""
    rules = RULES.replace("live_bytes + 2^30", "live_bytes + 2^20")
    with Watched(tmp_path, "--hosts", "1", "--tenants", "1", rules=rules) as it:
        client, keys = it.fleet.redis(it.fleet.tenants[0]), [f"{number:04}" for number in range(1200)]
        for key in keys:
            client.set(key, os.urandom(256 << 10))
        client.delete(*(set(keys) - set(keys[::8])))
        overwritten = itertools.cycle(keys[::16])
        with it.disks_that(fault, *it.hosts), it.doing(lambda client: client.set(next(overwritten), "")):
            it.fires(alert)


def test_cleaning_whose_reads_hang(tmp_path: Path) -> None:
    """With the same margin. Only reads of values hang: a delete reads the tree, and a commit the log."""
    rules = RULES.replace("live_bytes + 2^30", "live_bytes + 2^20")
    with Watched(tmp_path, "--hosts", "1", "--tenants", "1", rules=rules) as it:
        client = it.fleet.redis(it.fleet.tenants[0])
        for number in range(1200):
            client.set(f"{number:04}", os.urandom(256 << 10))
        with it.disks_that("hangs-on-long-reads", *it.hosts):
            client.delete(*[f"{number:04}" for number in range(1200) if number % 10])
            it.fires("CleaningBehind")


@pytest.mark.root
def test_a_disk_that_fills(tmp_path: Path) -> None:
    with Watched(tmp_path, "--tenants", "1") as it:
        assert not it.firing() & FORECASTS
        subprocess.run(["mount", "-o", "remount,size=512M", it.disks], check=True)
        it.fires(*FORECASTS)
        with (it.disks / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(it.disks).free - (4 << 20))
        it.fires("WritesRefused")
        assert "disk full: host-0" in it.fleet.admin("status")


def test_an_archiver_that_stops(tmp_path: Path) -> None:
    """The lag that is allowed is quickened too."""
    rules = RULES.replace("archive_lag_seconds > 600", f"archive_lag_seconds > 600 / {4 * SPEED}")
    with Watched(tmp_path, "--hosts", "1", "--tenants", "1", rules=rules) as it:

        def catch_up() -> None:
            it.fleet.admin("archive", "run", "--once", f"--to={tmp_path}/archive")
            eventually(lambda: not it.firing() & {"ArchiveBehind", "ArchiverGone"}, it.firing)

        catch_up()
        it.fleet.redis(it.fleet.tenants[0]).set("key", 1)
        it.fires("ArchiveBehind")
        it.kill(*it.hosts)
        it.start(*it.hosts)
        it.fires("ArchiverGone")
        catch_up()


@pytest.mark.bug("B1642")
def test_an_archive_that_is_left_beside_a_healthy_one(tmp_path: Path) -> None:
    with Watched(tmp_path, "--hosts", "1", "--tenants", "1") as it:
        it.fleet.admin("archive", "run", "--once", "--every=1s", f"--to={tmp_path}/left")
        [left] = json.loads(it.fleet.admin("status", "--json"))["archives"]
        it.fleet.admin("archive", "run", "--once", "--every=1h", f"--to={tmp_path}/healthy")
        it.fires("ArchiveStuck")
        it.fleet.admin("archive", "retire", left["id"])
        eventually(lambda: "ArchiveStuck" not in it.firing(), it.firing)


@pytest.mark.needs("openssl")
def test_a_certificate_that_is_renewed_late(tmp_path: Path) -> None:
    with Watched(tmp_path, "--hosts", "1", "--tenants", "1") as it:
        authority, request = Authority(tmp_path), it.fleet.admin("certificate", "request", NAME)
        it.fleet.admin(*INSTALL, str(authority.sign(request, days=5)), str(authority.issuer))
        it.fires("CertificateExpiring")
        it.fleet.admin(*INSTALL, str(authority.sign(request)), str(authority.issuer))
        eventually(lambda: "CertificateExpiring" not in it.firing(), it.firing)


def test_every_alert_has_a_story() -> None:
    stories = Path(__file__).read_text()
    assert [name for name in re.findall(r"alert: Keelbox(\w+)", RULES) if f'"{name}"' not in stories] == []
