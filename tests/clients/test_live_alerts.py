"""Each example alert, in a real Prometheus that scrapes a real fleet through a real fault."""

import itertools
import json
import os
import re
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest
from authority import INSTALL, NAME, Authority
from retrying import paused
from waiting import within
from watched import FORECASTS, RULES, SPEED, Watched, eventually

pytestmark = [pytest.mark.needs("prometheus"), pytest.mark.timeout(300 + 7200 // SPEED)]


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
    flags = ["--tenants", "400", "--ledger-replicas", "1", "--history-file-bytes", str(2 << 20)]
    with Watched(tmp_path, *flags) as it:
        disk = Path(it.replicas[0]["disk"])
        # Two files of history take 21,000 anchors. One tenant's writes share theirs, so spread them.
        load = ["bench", "--cluster", str(it.fleet.cluster_file), "--duration", "5s"]
        load += ["--rate", "3000", "--tenant-skew", "0", "--value-size", "16", "--read-back", "1"]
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
    stories = Path(__file__).read_text() + json.dumps(sorted(FORECASTS))
    assert [name for name in re.findall(r"alert: Keelbox(\w+)", RULES) if f'"{name}"' not in stories] == []
