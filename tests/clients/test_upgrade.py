"""Each archive in upgrades/ is a fleet of three copies, as a release left it in a power cut under load.

This version must open all of it, on the same disks, bundles and command lines. Never change an old archive.
Their keys guard nothing else. To store a new one, run:

    KEELBOX_BIN=RELEASED_PROGRAM python tests/clients/test_upgrade.py upgrades/VERSION.tar.xz

Do that on an idle machine, and see that the release itself opens it. The power cut is imitated by cutting
segments back, which takes synced bytes too if the last load lasts so long that a host's log moves on.

Uploads and lifetimes grow old by the replicas' clocks. So a fleet is made on a day in the past, and opened an
hour later by its nodes' and clients' clocks, whatever the real date. That of 0.1.0 was made a century ahead.
"""

import dataclasses
import fcntl
import json
import os
import random
import shutil
import struct
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import redis
from fleet import KEELBOX, LEVEL, ROOT, Fleet, Tenant
from namespaces import private
from programs import Runner, python, read_line, shell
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
MADE_AT = int(datetime(2026, 1, 1, tzinfo=UTC).timestamp())
MINUTE, HOUR, DAY = 60, 3600, 86400
FIELDS: dict[Any, Any] = {b"field:%d" % n: b"value %d" % n for n in range(300)}
FIELDS[b"long"] = RECORDS[b"long"]
FILL_VOLUME = """
import os, random
os.makedirs("a/b")
open("a/b/data", "wb").write(random.Random(4).randbytes(20_000))
os.link("a/b/data", "hard")
os.symlink("a/b/data", "soft")
os.setxattr("hard", "user.colour", b"blue")
os.chmod("hard", 0o640)
os.utime("hard", ns=(1, 1_234_567_890_123_456_789))
with open("sparse", "wb") as file:
    file.seek(1 << 30)
    file.write(b"end")
"""
CHECK_VOLUME = """
import os, random
assert sorted(os.listdir()) == ["a", "hard", "load", "soft", "sparse"]
assert open("soft", "rb").read() == random.Random(4).randbytes(20_000) and os.readlink("soft") == "a/b/data"
assert os.path.samefile("hard", "a/b/data") and os.getxattr("hard", "user.colour") == b"blue"
stat = os.stat("hard")
assert (stat.st_mode, stat.st_nlink, stat.st_mtime_ns) == (0o100640, 2, 1_234_567_890_123_456_789)
assert os.pread(os.open("sparse", os.O_RDONLY), 9, (1 << 30) - 2) == bytes(2) + b"end"
assert os.stat(os.environ["HOME"]).st_dev == stat.st_dev
open(os.path.expanduser("~/new"), "w").close()
print(open("load").read(), end="")
open("load", "a").write("after the upgrade")
"""
LOAD_VOLUME = """
import itertools, time
for number in itertools.count():
    with open("load", "a") as file:
        print(number, file=file)
    print(number)
    time.sleep(0.005)
"""


def keelbox(folder: Path, *arguments: str, **environment: str) -> subprocess.CompletedProcess[str]:
    environment |= {**os.environ, "KEELBOX_CONFIG": "admin.toml"}
    return subprocess.run([KEELBOX, *arguments], cwd=folder, env=environment, capture_output=True, text=True)


def succeeds(folder: Path, *arguments: str, **environment: str) -> str:
    ran = keelbox(folder, *arguments, **environment)
    assert ran.returncode == 0, ran.stdout + ran.stderr
    return ran.stdout.strip()


@contextmanager
def wall_clock(folder: Path, now: int | None) -> Iterator[dict[str, str]]:
    """Sets the clock that S3 requests are signed by, and gives the environment that sets a node's."""
    if now is None:
        yield {}
        return
    offset, library, file = now - int(time.time()), folder / "clock.so", folder / "clock.offset"
    source = ROOT / "checks/hostile/src/host/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    file.write_bytes(struct.pack("q", offset))
    with mock.patch(
        "botocore.auth.get_current_datetime", lambda: datetime.fromtimestamp(time.time() + offset, UTC)
    ):
        yield {"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(file)}


@contextmanager
def started(folder: Path, now: int | None) -> Iterator[list[subprocess.Popen[bytes]]]:
    """Runs each node's stored command line, and kills them all at the end."""
    cluster = json.loads((folder / "cluster.json").read_text())
    with ExitStack() as stack:
        # Every stored fleet has the same ports. So each gets a network of its own, or else its turn.
        if os.geteuid() == 0:
            stack.enter_context(private(Path(stack.enter_context(tempfile.TemporaryDirectory()))))
        else:
            fcntl.flock(stack.enter_context(open("/tmp/keelbox-upgrade.lock", "w")), fcntl.LOCK_EX)
        log, nodes = stack.enter_context((folder / "nodes.log").open("wb")), []
        clock = stack.enter_context(wall_clock(folder, now))
        environment = {**os.environ, **clock, "KEELBOX_STOP_WITH_STDIN": "1"}
        for node in cluster["ledger"] + cluster["hosts"]:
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
    keys = [key for key in records.scan_iter(count=1000) if not key.startswith((b"load:", b"kind:"))]
    assert dict(zip(keys, records.mget(keys), strict=True)) == RECORDS | more
    assert {name: store.get(name) for name in store.keys()} == FILES
    assert all(LABELS.items() <= store.head(name).items() for name in FILES)


def store_hashes_and_lifetimes(records: redis.Redis) -> None:
    for name in ["kind:hash", "kind:hash for a day", "kind:hash for minutes"]:
        records.hset(name, mapping=FIELDS)
    records.expire("kind:hash for a day", DAY)
    records.expire("kind:hash for minutes", 10 * MINUTE)
    records.set("kind:for a day", "text", ex=DAY)
    records.set("kind:for minutes", "text", ex=10 * MINUTE)
    records.set("kind:until tomorrow", "text", exat=MADE_AT + DAY)
    records.set("kind:until soon", "text", exat=MADE_AT + 10 * MINUTE)


def assert_holds_hashes_and_lifetimes(records: redis.Redis) -> None:
    """An hour has passed, so the short lifetimes have ended, and the long ones end when they would have."""
    timed = ["kind:for a day", "kind:hash for a day", "kind:until tomorrow"]
    assert {key.decode() for key in records.scan_iter("kind:*", 1000)} == {"kind:hash", *timed}
    assert records.exists("kind:for minutes", "kind:hash for minutes", "kind:until soon") == 0
    assert records.mget("kind:for a day", "kind:until tomorrow") == [b"text"] * 2
    assert records.hgetall("kind:hash") == records.hgetall("kind:hash for a day") == FIELDS
    assert (records.ttl("kind:hash"), records.expiretime("kind:until tomorrow")) == (-1, MADE_AT + DAY)
    assert all(0 <= records.expiretime(name) - MADE_AT - DAY < 2 * MINUTE for name in timed)


def finish_and_issue(folder: Path) -> None:
    """The release's own admin.toml issues credentials, once the upgrade is finished."""
    issue = ["admin", "issue", "ops", "--role", "operator", "--out", "ops.toml"]
    assert json.loads(succeeds(folder, "status", "--json"))["level"] < LEVEL
    succeeds(folder, "host", "revoke", "retired", "--yes", "--retired", "--force")
    succeeds(folder, "upgrade", "finish")
    assert json.loads(succeeds(folder, "status", "--json"))["level"] == LEVEL
    succeeds(folder, *issue)
    succeeds(folder, "--config", "ops.toml", "audit", "busy")


@pytest.mark.parametrize("lost_disk", [None, "host-0"])
@pytest.mark.parametrize(
    "archive", sorted(Path(__file__).parent.glob("upgrades/*")), ids=lambda path: path.name
)
def test_a_released_fleet_opens_whole(archive: Path, lost_disk: str | None, tmp_path: Path) -> None:
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", tmp_path], check=True)
    told = json.loads((tmp_path / "told.json").read_text())
    if lost_disk:
        # The newest writes of its tenant are then only in the mirrors' logs.
        shutil.rmtree(tmp_path / "disks" / lost_disk)
    is_first_release = archive.name == "0.1.0.tar.xz"
    with started(tmp_path, None if is_first_release else MADE_AT + HOUR):
        fleet = settled(tmp_path, tenants=2)
        busy, saved = fleet.tenants
        if not is_first_release:
            assert_holds_hashes_and_lifetimes(fleet.redis(busy))
            assert Runner(fleet, busy).output(python(CHECK_VOLUME)).startswith(told["printed"])
            for key in told["leased"]:
                assert fleet.redis(busy).hgetall(key) == {b"name": key.encode()}
                assert 0 <= fleet.redis(busy).expiretime(key) - MADE_AT - DAY < 2 * MINUTE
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
        if not lost_disk:
            finish_and_issue(tmp_path)
    # What this version has written on top of the old files opens too.
    with started(tmp_path, None if is_first_release else MADE_AT + 2 * HOUR):
        fleet = settled(tmp_path, tenants=2)
        if not is_first_release:
            for tenant in fleet.tenants:
                assert_holds_hashes_and_lifetimes(fleet.redis(tenant))
                assert Runner(fleet, tenant).output(python(CHECK_VOLUME)).startswith("0\n")
        assert fleet.redis(busy).get("after the upgrade") == b"1"
        assert Store(fleet, busy).get("open") == PART
        assert_holds_everything(fleet, saved, {})
        if (tmp_path / "archive").exists():
            succeeds(tmp_path, "archive", "verify", "--from", f"file://{tmp_path}/archive")


@pytest.mark.bug("B925")
def test_a_read_only_run_reads_a_volume_that_has_no_home_folder_yet(tmp_path: Path) -> None:
    archive = Path(__file__).parent / "upgrades/0.5.0.tar.xz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", tmp_path], check=True)
    with started(tmp_path, MADE_AT + HOUR):
        fleet = settled(tmp_path, tenants=2)
        finish_and_issue(tmp_path)
        add = ["tenant", "credential", "add", "saved", "reports", "--read-only", "--json"]
        reader = dataclasses.replace(fleet.tenants[1], secret=json.loads(succeeds(tmp_path, *add))["secret"])
        assert Runner(fleet, reader).output(shell("ls -A ~; wc -c <soft")) == "20000\n"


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
        line = (
            unit.read_text()
            .split("ExecStart=")[1]
            .splitlines()[0]
            .replace("keelbox-enclave", "keelbox enclave")
        )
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


def lease_until_killed(fleet: Fleet, tenant: Tenant, acknowledged: list[str]) -> None:
    records = fleet.redis(tenant, retry=Retry(NoBackoff(), 0))
    with suppress(redis.RedisError):
        for key in (f"load:lease:{number}" for number in range(1_000_000)):
            transaction = records.pipeline()
            transaction.hset(key, "name", key)
            transaction.expire(key, DAY)
            transaction.execute()
            acknowledged.append(key)


def fill_and_cut_the_power(folder: Path) -> None:
    cluster = lay_out(folder)
    with started(folder, MADE_AT) as nodes, ExitStack() as stack:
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
            store_hashes_and_lifetimes(fleet.redis(tenant))
            Runner(fleet, tenant).output(python(FILL_VOLUME))
            store = Store.with_bucket(fleet, tenant)
            for name, body in FILES.items():
                store.put(name, body, **LABELS)
        Runner(fleet, saved).output(python("print(0, file=open('load', 'w'))"))
        s3 = Store(fleet, busy).s3
        upload = s3.create_multipart_upload(**UPLOAD)["UploadId"]
        s3.upload_part(**UPLOAD, UploadId=upload, PartNumber=1, Body=PART)
        # Long enough for idle tenants to write their trees, and for the mirrors to sync their folders.
        time.sleep(25)
        succeeds(folder, "tenant", "backup", saved.name, "--out", "saved.backup")
        fleet.redis(saved).set("after the backup", 1)
        succeeds(folder, "archive", "run", "--once", "--to", f"file://{folder}/archive")
        fleet.redis(busy).set("load:first", 1)
        receipt = fleet.redis(busy).execute_command("KEELBOX.RECEIPT").decode()  # type: ignore[no-untyped-call]
        synced = {path: path.read_bytes() for path in folder.glob(f"disks/*/tenants/{busy.name}/*.seg")}
        program = stack.enter_context(Runner(fleet, busy).start(python(LOAD_VOLUME)))
        printed = read_line(program.stdout)
        acknowledged: list[str] = []
        leased: list[str] = []
        threading.Thread(target=lease_until_killed, args=(fleet, busy, leased)).start()
        for writer in range(WRITERS):
            threading.Thread(target=write_until_killed, args=(fleet, busy, writer, acknowledged)).start()
        while len(acknowledged) < WRITERS * WRITES_EACH or len(leased) < WRITES_EACH:
            time.sleep(0.001)
        for node in nodes:
            node.kill()
        program.kill()
        printed += program.communicate()[0].decode()
    # A power cut also drops what the hosts have in their logs and have not yet synced in their folders.
    for path, content in synced.items():
        path.write_bytes(content)
    told = {"acknowledged": acknowledged, "receipt": receipt, "upload": upload}
    told |= {"leased": leased, "printed": printed}
    (folder / "told.json").write_text(json.dumps(told))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        fill_and_cut_the_power(Path(scratch))
        left_out = ("ballast", "nodes.log", "clock.so", "clock.offset")
        with tarfile.open(Path(__file__).parent / sys.argv[1], "x:xz") as stored:
            stored.add(scratch, ".", filter=lambda it: None if it.name.endswith(left_out) else it)
