"""Operators' commands, and lifetimes, where they break a small promise."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest
from bucket import Bucket
from disks import Disk
from fleet import KEELBOX, ROOT, Fleet, Tenant, running
from installed import install
from lab import Lab, Labs
from s3 import MIB, bytes_under
from waiting import eventually, within


def back_up(lab: Lab, tenant: Tenant) -> list[str]:
    """Returns the command that restores it."""
    lab.admin("tenant", "backup", tenant.name, "--out", str(lab.folder / "backup"))
    return ["tenant", "restore", tenant.name, "--from", str(lab.folder / "backup")]


def consent(lab: Lab, tenant: Tenant, restore: list[str]) -> str:
    request = json.loads(lab.operate(*restore, "--json").stdout)["request"]
    return lab.operate("authorise-restore", request, env={"KEELBOX_SECRET": tenant.secret}).stdout.strip()


@pytest.mark.bug("B81")
def test_a_failed_restore_leaves_no_copy_behind(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    for number in range(40):
        lab.insist(tenant, "SET", number, os.urandom(MIB))
    restore, mirrors = back_up(lab, tenant), lab.others(tenant)
    lab.kill(*mirrors)
    time.sleep(3)
    for _ in range(4):
        failed = lab.operate(*restore, "--authorisation", consent(lab, tenant, restore))
        assert "nothing has changed" in failed.stderr
    lab.start(*mirrors)
    lab.settle()
    lab.admin(*restore, "--authorisation", consent(lab, tenant, restore))
    eventually("the copies go", lambda: lab.held(tenant.host, tenant) < 100 * MIB, 45)


@pytest.mark.bug("B82")
def test_keys_that_are_renamed_under_the_sweeper_give_their_space_back(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, count = lab.tenants[0], 70_000
    client = lab.connect(tenant)

    def stored() -> int:
        return int(json.loads(lab.admin("tenant", "show", tenant.name, "--json"))["used_bytes"])

    sets = [("SET", f"k{number:05}", "v" * 100, "PX", "6000") for number in range(count)]
    # On a busy machine so large a transaction can miss the 4 s in which a write is answered.
    assert within(120, lambda: client.many([("MULTI",), *sets, ("EXEC",)])[-1] == ["OK"] * count)
    end = time.monotonic() + 2.5
    while time.monotonic() < end and count:
        client.many(
            [("RENAME", f"k{number:05}", f"a{number:05}") for number in range(count - 1, count - 101, -1)]
        )
        count -= 100
    assert within(70, lambda: stored() < 10_000, pause=1), stored()


@pytest.mark.bug("B102")
def test_a_move_does_not_start_a_lifetime_late(labs: Labs) -> None:
    lab = labs.start(rtt="2ms")
    tenant = lab.tenants[0]
    client, lateness = lab.connect(tenant), []
    for host in ["host-1", "host-2", "host-0"]:
        time.sleep(4)
        assert client("SET", "k", "v", "PX", 20_000) == "OK"
        answered = time.time()
        time.sleep(0.4)
        client("SET", "other", 1)
        lab.move(tenant, host)
        lateness.append(client("PEXPIRETIME", "k") - 20_000 - answered * 1000)
    assert sorted(lateness)[1] <= 100


@pytest.mark.bug("B104")
def test_a_lifetime_that_has_just_begun_voids_no_consent(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "first", 1)
    restore = back_up(lab, tenant)
    lab.insist(tenant, "SET", "k", "v", "EX", 1000)
    token = consent(lab, tenant, restore)
    time.sleep(5)
    restored = lab.operate(*restore, "--authorisation", token)
    assert restored.returncode == 0, restored.stderr


@pytest.mark.bug("B105")
def test_resume_brings_back_a_moved_tenant_whose_heir_was_restarted(labs: Labs) -> None:
    lab = labs.start(hosts=4, tenants=4)
    tenant = lab.tenants[0]
    lab.move(tenant, "host-0")
    time.sleep(10)
    lab.admin("host", "drain", "host-0")
    lab.stop(heir := lab.owner(tenant))
    lab.start(heir)
    time.sleep(15)
    lab.settle()
    lab.admin("host", "resume", "host-0")
    eventually("it is back", lambda: lab.owner(tenant) == "host-0", 75)


@pytest.mark.bug("B106")
def test_dev_starts_again_after_a_host_is_revoked(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts=4", "--threads=2") as fleet:
        fleet.redis(fleet.tenants[3]).set("key", "value")
        fleet.admin("host", "drain", "host-3")
        fleet.admin("host", "revoke", "host-3", "--yes")
    with running(tmp_path, "--threads=2") as fleet:
        assert fleet.redis(fleet.tenants[3]).get("key") == b"value"


def init(out: Path) -> "subprocess.CompletedProcess[str]":
    return subprocess.run(
        [KEELBOX, "init", ROOT / "examples/fleet.toml", "--out", out], capture_output=True, text=True
    )


@pytest.mark.bug("B107")
def test_init_keeps_a_unit_whose_line_was_removed(tmp_path: Path) -> None:
    init(tmp_path).check_returncode()
    unit = min(tmp_path.glob("nodes/*/*.service"))
    edited = unit.read_text().replace("Restart=always", "#Restart=always").replace("LimitCORE=0\n", "")
    assert edited != unit.read_text()
    unit.write_text(edited)
    assert init(tmp_path).returncode != 0 and unit.read_text() == edited


@pytest.mark.bug("B107")
def test_a_failed_init_changes_no_node(tmp_path: Path) -> None:
    init(tmp_path).check_returncode()
    key = sorted(tmp_path.glob("nodes/*/platform.key"))[1]
    right = key.read_text()
    key.write_text(os.urandom(32).hex() + "\n")
    assert init(tmp_path).returncode != 0
    key.write_text(right)
    again = init(tmp_path)
    assert "No node has changed" in again.stdout + again.stderr


@pytest.mark.bug("B109")
def test_listing_an_unknown_hosts_tenants_is_an_error(labs: Labs) -> None:
    listed = labs.start().operate("tenant", "list", "--host", "HOST-0")
    assert listed.returncode != 0 and "no host named" in listed.stderr


@pytest.mark.bug("B110")
def test_a_pasted_token_may_end_with_a_line_break(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "a", 1)
    restore = back_up(lab, tenant)
    lab.insist(tenant, "SET", "a", 2)
    restored = lab.operate(*restore, "--authorisation", consent(lab, tenant, restore) + "\r")
    assert restored.returncode == 0, restored.stderr
    assert lab.insist(tenant, "GET", "a") == b"1"


@pytest.mark.bug("B110")
def test_a_certificate_may_begin_with_a_byte_order_mark(fleet: Fleet, tenant: Tenant, tmp_path: Path) -> None:
    saved = tmp_path / "ca.pem"
    saved.write_text(Path(fleet.ca).read_text(), encoding="utf-8-sig")
    flags = [f"--address=127.0.0.1:{fleet.port(tenant)}", f"--ca={saved}", f"--tenant={tenant.name}"]
    env = os.environ | {"KEELBOX_SECRET": tenant.secret}
    listed = subprocess.run([KEELBOX, "volume", "list", *flags], env=env, capture_output=True, text=True)
    assert listed.returncode == 0, listed.stderr


@pytest.mark.bug("B111")
@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL], ids=lambda it: it.name)
def test_an_interrupted_backup_leaves_no_file(labs: Labs, stop: signal.Signals) -> None:
    lab = labs.start()
    tenant, folder = lab.tenants[0], labs.folder / "backups"
    Bucket(lab, tenant).insist("object", os.urandom(128 * MIB))
    folder.mkdir()
    words = ["tenant", "backup", tenant.name, "--out", str(folder / "backup")]
    command = lab.spawn(KEELBOX, "--config", lab.cluster["admin_config"], *words)

    def has_written() -> bool:
        with suppress(OSError):
            return int(Path(f"/proc/{command.pid}/io").read_text().split()[3]) > 16 * MIB
        return True

    within(60, has_written, pause=0.002)
    command.send_signal(stop)
    command.wait()
    lab.admin(*words)
    assert bytes_under(folder) and [path.name for path in folder.iterdir()] == ["backup"]


@pytest.mark.bug("B121")
@pytest.mark.root
def test_a_restore_needs_no_room_for_each_copy_of_an_object(labs: Labs) -> None:
    lab = labs.start(disks={f"host-{number}": Disk("tmpfs", 400) for number in range(3)})
    tenant = lab.tenants[0]
    bucket = Bucket(lab, tenant)
    bucket.insist("object", os.urandom(16 * MIB))
    for number in range(40):
        assert (
            bucket.call("PUT", f"copy{number}", headers={"x-amz-copy-source": "/bucket/object"}).status == 200
        )
    restore = back_up(lab, tenant)
    restored = lab.operate(*restore, "--authorisation", consent(lab, tenant, restore))
    assert restored.returncode == 0, restored.stderr


@pytest.mark.bug("B125")
@pytest.mark.parametrize("giver", ["stays down", "starts empty"])
def test_an_only_copy_is_served_by_the_host_that_its_disk_is_handed_to(labs: Labs, giver: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", 1)
    lab.kill(*lab.hosts)
    shutil.rmtree(lab.disk("host-1"))
    lab.disk("host-0").rename(lab.disk("host-1"))
    (lab.disk("host-1") / "label").unlink()
    lab.start("host-1", *["host-0"] * (giver == "starts empty"))
    time.sleep(20)
    lab.operate("--timeout=8s", "tenant", "move", tenant.name, "--to", "host-1")
    assert within(10, lambda: lab.ask(tenant, "GET", "k") == b"1"), lab.ask(tenant, "GET", "k")


@pytest.mark.bug("B126")
@pytest.mark.root
def test_a_fleet_that_shrinks_to_two_hosts_misses_no_copy(labs: Labs) -> None:
    lab = install(labs, tenants=3)
    lab.admin("host", "drain", "host-2")
    lab.stop("host-2")
    lab.admin("host", "revoke", "host-2", "--yes")
    file = lab.folder / "fleet.toml"
    file.write_text(file.read_text().rpartition("[[host]]")[0])
    lab.admin("init", str(file), "--out", str(lab.folder / "fleet"))
    for host in ["host-0", "host-1"]:
        lab.stop(host)
        lab.start(host)
        time.sleep(3)
    assert within(40, lab.is_whole), lab.admin("status")


@pytest.mark.bug("B126")
@pytest.mark.root
def test_a_fleet_that_shrinks_to_one_host_takes_writes(labs: Labs) -> None:
    lab = install(labs, tenants=3)
    for tenant in lab.tenants:
        lab.insist(tenant, "SET", "old", tenant.name)
    file = lab.folder / "fleet.toml"
    for host in ["host-2", "host-1"]:
        lab.admin("host", "drain", host)
        lab.stop(host)
        lab.admin("host", "revoke", host, "--yes")
        file.write_text(file.read_text().rpartition("[[host]]")[0])
    lab.admin("init", str(file), "--out", str(lab.folder / "fleet"))
    for _ in range(2):
        lab.stop("host-0")
        lab.start("host-0")
        for tenant in lab.tenants:
            assert lab.insist(tenant, "SET", "new", 1) == "OK"
            assert lab.insist(tenant, "GET", "old") == tenant.name.encode()
    lab.settle()


@pytest.mark.bug("B127")
def test_status_names_a_revoked_host_after_an_election(labs: Labs) -> None:
    lab = labs.start(hosts=4)
    lab.admin("host", "revoke", "host-3", "--yes")
    lab.wait_for_end("host-3")
    lab.stop(leader := lab.status()["ledger"][0]["leader"])
    time.sleep(3)
    lab.start(leader)
    time.sleep(8)
    assert [host["name"] for host in lab.status()["hosts"] if host["revoked"]] == ["host-3"]


@pytest.mark.bug("B128")
@pytest.mark.root
def test_a_new_fleet_starts_a_group_that_other_replicas_take(labs: Labs) -> None:
    keys = {f"ledger-{n + 3}": f'takes = {{ group = 1, from = "ledger-{n}" }}' for n in range(3)}
    lab = install(labs, replicas=6, top="ledger_groups = 2", keys=keys)
    eventually("both have a leader", lambda: "2 of 2 groups" in lab.admin("status"))


@pytest.mark.bug("B129")
@pytest.mark.parametrize("read", ["WATCH", "GETEX"])
def test_reading_an_expired_key_voids_no_consent(labs: Labs, read: str) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    restore = back_up(lab, tenant)
    lab.insist(tenant, "SET", "k", 1, "EX", 10)
    time.sleep(7)
    token = consent(lab, tenant, restore)
    time.sleep(5)
    lab.insist(tenant, read, "k")
    restored = lab.operate(*restore, "--authorisation", token)
    assert restored.returncode == 0, restored.stderr
