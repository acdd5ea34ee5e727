"""Each archive in upgrades/ is a fleet of three copies, as a release left it in a power cut under load.

This version must open all of it, on the same disks, bundles and command lines. Never change an old archive.
Their keys guard nothing else. To store a new one, set the wall clock a century ahead, so that its open upload
never grows old, and run:

    KEELBOX_BIN=RELEASED_PROGRAM python tests/clients/test_upgrade.py upgrades/VERSION.tar.xz
"""

import fcntl
import json
import os
import random
import shutil
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest
import redis
from fleet import KEELBOX, Fleet, Tenant
from redis.backoff import NoBackoff
from redis.retry import Retry
from s3 import BUCKET, Store

NODES = {"replica": ["peers", "metrics"], "host": ["records", "files", "peers", "metrics"]}
# The bundles seal the ports, so they lie below those that `keelbox dev` takes.
FIRST_PORT = 7710
RECORDS = {b"key:%05d" % n: b"value %d" % n for n in range(1500)} | {
    b"long": random.Random(1).randbytes(9000)
}
FILES = {"empty": b"", "résumé/a b+c": b"text", "large": random.Random(2).randbytes(20_000)}
LABELS = {"ContentType": "text/plain", "Metadata": {"colour": "blue"}}
UPLOAD = {"Bucket": BUCKET, "Key": "open"}
PART = random.Random(3).randbytes(5000)
WRITERS, WRITES_EACH = 4, 25


def keelbox(folder: Path, *arguments: str, **environment: str) -> subprocess.CompletedProcess[str]:
    environment |= {**os.environ, "KEELBOX_CONFIG": "admin.toml"}
    return subprocess.run([KEELBOX, *arguments], cwd=folder, env=environment, capture_output=True, text=True)


def succeeds(folder: Path, *arguments: str, **environment: str) -> str:
    ran = keelbox(folder, *arguments, **environment)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    return ran.stdout.strip()


@contextmanager
def started(folder: Path) -> Iterator[list[subprocess.Popen[bytes]]]:
    """Runs each node's stored command line, and kills them all at the end."""
    cluster = json.loads((folder / "cluster.json").read_text())
    with ExitStack() as stack:
        fcntl.flock(
            stack.enter_context(open(Path(tempfile.gettempdir()) / "keelbox-upgrade.lock", "w")),
            fcntl.LOCK_EX,
        )
        log, nodes = stack.enter_context((folder / "nodes.log").open("wb")), []
        for node in cluster["ledger"] + cluster["hosts"]:
            environment = {**os.environ, "KEELBOX_STOP_WITH_STDIN": "1"}
            command = [KEELBOX, *node["arguments"]]
            nodes.append(
                subprocess.Popen(command, cwd=folder, env=environment, stdin=subprocess.PIPE, stderr=log)
            )
            stack.enter_context(nodes[-1])
            stack.callback(nodes[-1].kill)
        yield nodes


def settled(folder: Path, tenants: int) -> Fleet:
    """Waits until every tenant is served with three copies."""
    deadline = time.monotonic() + 60
    while True:
        status = json.loads(succeeds(folder, "status", "--json"))
        whole = [it for it in status["tenants"] if (it["state"], it["copies"]) == ("serving", 3)]
        if len(whole) == tenants and all(host["reachable"] for host in status["hosts"]):
            fleet = Fleet(folder)
            fleet.ca = str(folder / "ca.pem")
            return fleet
        assert time.monotonic() < deadline, (status, (folder / "nodes.log").read_text()[-4000:])
        time.sleep(0.1)


def assert_holds_everything(fleet: Fleet, tenant: Tenant, more: dict[bytes, bytes]) -> None:
    records, store = fleet.redis(tenant), Store(fleet, tenant)
    keys = [key for key in records.scan_iter(count=1000) if not key.startswith(b"load:")]
    assert dict(zip(keys, records.mget(keys), strict=True)) == RECORDS | more
    assert {name: store.get(name) for name in store.keys()} == FILES
    assert all(LABELS.items() <= store.head(name).items() for name in FILES)


@pytest.mark.parametrize("lost_disk", [None, "host-0"])
@pytest.mark.parametrize(
    "archive", sorted(Path(__file__).parent.glob("upgrades/*")), ids=lambda path: path.name
)
def test_a_released_fleet_opens_whole(archive: Path, lost_disk: str | None, tmp_path: Path) -> None:
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", tmp_path], check=True)
    told = json.loads((tmp_path / "told.json").read_text())
    if lost_disk:
        # The newest writes of its tenant are then only in the mirrors' journals.
        shutil.rmtree(tmp_path / "disks" / lost_disk)
    with started(tmp_path):
        fleet = settled(tmp_path, tenants=2)
        busy, saved = fleet.tenants
        assert_holds_everything(fleet, busy, {})
        assert fleet.redis(busy).mget(told["acknowledged"]) == [key.encode() for key in told["acknowledged"]]
        assert "descends" in succeeds(tmp_path, "audit", busy.name, "--receipt", told["receipt"])
        assert "has been deleted" in keelbox(tmp_path, "tenant", "show", "gone").stderr

        store, upload = Store(fleet, busy), {**UPLOAD, "UploadId": told["upload"]}
        [part] = store.s3.list_parts(**upload)["Parts"]
        parts = [{"PartNumber": 1, "ETag": part["ETag"]}]
        store.s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        assert store.get("open") == PART

        assert_holds_everything(fleet, saved, {b"after the backup": b"1"})
        restore = ["tenant", "restore", saved.name, "--from", "saved.backup", "--json"]
        request = json.loads(keelbox(tmp_path, *restore).stdout)["request"]
        token = succeeds(tmp_path, "authorise-restore", request, KEELBOX_SECRET=saved.secret)
        succeeds(tmp_path, *restore, "--authorisation", token)
        assert_holds_everything(fleet, saved, {})
        assert fleet.redis(busy).set("after the upgrade", 1)
    # What this version has written on top of the old files opens too.
    with started(tmp_path):
        fleet = settled(tmp_path, tenants=2)
        assert fleet.redis(busy).get("after the upgrade") == b"1"
        assert Store(fleet, busy).get("open") == PART
        assert_holds_everything(fleet, saved, {})


def lay_out(folder: Path) -> dict[str, Any]:
    """Makes a fleet as an operator would, with the command lines of its systemd units."""
    ports, plan = iter(range(FIRST_PORT, FIRST_PORT + 100)), "ledger_groups = 2\n"
    cluster: dict[str, Any] = {"ca": "ca.pem", "ledger": [], "hosts": [], "tenants": []}
    for table, names in NODES.items():
        for number in range(3):
            name, taken = f"{table}-{number}", {name: next(ports) for name in names}
            listed = ", ".join(f"{name} = {port}" for name, port in taken.items())
            plan += f'[[{table}]]\nname = "{name}"\naddress = "127.0.0.1"\nlisten = "127.0.0.1"\n'
            plan += f"ports = {{ {listed} }}\n"
            listen = {name: f"127.0.0.1:{port}" for name, port in taken.items()}
            cluster["hosts" if table == "host" else "ledger"].append({"name": name, "listen": listen})
    (folder / "fleet.toml").write_text(plan)
    succeeds(folder, "init", "fleet.toml", "--out", ".")
    for node in cluster["ledger"] + cluster["hosts"]:
        [unit] = (folder / "nodes" / node["name"]).glob("*.service")
        line = unit.read_text().split("ExecStart=")[1].splitlines()[0]
        arguments = line.replace("/etc/keelbox", "nodes").replace("/var/lib/keelbox", "disks").split()[1:]
        node["arguments"] = [*arguments, "--threads", "2"]
        if arguments[0] == "ledger":
            succeeds(folder, "format-ledger", *arguments[1:7])
    (folder / "cluster.json").write_text(json.dumps(cluster))
    return cluster


def write_until_killed(fleet: Fleet, tenant: Tenant, writer: int, acknowledged: list[str]) -> None:
    records = fleet.redis(tenant, retry=Retry(NoBackoff(), 0))
    with suppress(redis.RedisError):
        for key in (f"load:{writer}:{number}" for number in range(1_000_000)):
            records.set(key, key)
            acknowledged.append(key)


def fill_and_cut_the_power(folder: Path) -> None:
    cluster = lay_out(folder)
    with started(folder) as nodes:
        settled(folder, tenants=0)
        for name, host in [("busy", "host-0"), ("saved", "host-1"), ("gone", "host-2")]:
            cluster["tenants"].append(
                json.loads(succeeds(folder, "tenant", "create", name, "--host", host, "--json"))
            )
        succeeds(folder, "tenant", "delete", cluster["tenants"].pop()["name"], "--yes")
        (folder / "cluster.json").write_text(json.dumps(cluster))
        fleet = settled(folder, tenants=2)
        busy, saved = fleet.tenants
        for tenant in fleet.tenants:
            fleet.redis(tenant).mset(RECORDS)
            store = Store.with_bucket(fleet, tenant)
            for name, body in FILES.items():
                store.put(name, body, **LABELS)
        s3 = Store(fleet, busy).s3
        upload = s3.create_multipart_upload(**UPLOAD)["UploadId"]
        s3.upload_part(**UPLOAD, UploadId=upload, PartNumber=1, Body=PART)
        # Long enough for idle tenants to write their trees, and for the mirrors to sync their folders.
        time.sleep(25)
        succeeds(folder, "tenant", "backup", saved.name, "--out", "saved.backup")
        fleet.redis(saved).set("after the backup", 1)
        fleet.redis(busy).set("load:first", 1)
        receipt = fleet.redis(busy).execute_command("KEELBOX.RECEIPT").decode()  # type: ignore[no-untyped-call]
        mirrors = [folder / "disks" / host / "tenants" / busy.name for host in ["host-1", "host-2"]]
        synced = {path: path.read_bytes() for mirror in mirrors for path in mirror.glob("*.seg")}
        acknowledged: list[str] = []
        for writer in range(WRITERS):
            threading.Thread(target=write_until_killed, args=(fleet, busy, writer, acknowledged)).start()
        while len(acknowledged) < WRITERS * WRITES_EACH:
            time.sleep(0.001)
        for node in nodes:
            node.kill()
    # A power cut also drops what the mirrors have journalled and not yet synced in their folders.
    for path, content in synced.items():
        path.write_bytes(content)
    told = {"acknowledged": acknowledged, "receipt": receipt, "upload": upload}
    (folder / "told.json").write_text(json.dumps(told))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        fill_and_cut_the_power(Path(scratch))
        with tarfile.open(Path(__file__).parent / sys.argv[1], "x:xz") as stored:
            stored.add(
                scratch, ".", filter=lambda it: None if it.name.endswith(("ballast", "nodes.log")) else it
            )
