"""Archiving a running fleet, and recovering tenants from it."""

import json
import random
import shutil
import signal
import socket
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import boto3
import pytest
import redis
from archives import Archive, objects, tenant_in
from botocore.exceptions import BotoCoreError, ClientError
from fleet import Tenant
from lab import Lab, Labs
from programs import Runner, free_port, shell
from s3 import MIB, NO_RETRIES, Store
from waiting import eventually, within

# Every manifest has a pack of its own, even that of a shard with no tenant.
EMPTY_INDEX = bytes(1)


def now() -> str:
    return datetime.now(UTC).isoformat()


def fill(lab: Lab, tenant: Tenant, word: str) -> None:
    lab.redis(tenant).mset({"word": word, word: word * 500})
    lab.redis(tenant).set("lease", word, ex=3600)
    other: Any = lab.redis(tenant, db=9)
    other.rpush("list", word)
    other.sadd("set", word)
    other.zadd("zset", {word: -len(word)})
    other.xadd("stream", {"word": word})
    other.xgroup_create("stream", word, 0)
    other.xreadgroup(word, "reader", {"stream": ">"})
    Store(lab, tenant).put("file", random.Random(word).randbytes(11 * MIB))
    Runner(lab, tenant).output(shell(f"echo {word} > file"))


def assert_holds(lab: Lab, tenant: Tenant, *words: str) -> None:
    records, word = lab.redis(tenant), words[-1]
    assert {key.decode() for key in records.scan_iter()} == {"word", "lease", *words}
    assert records.mget("word", "lease") == [word.encode()] * 2 and 3000 < records.ttl("lease") < 3610
    other: Any = lab.redis(tenant, db=9, decode_responses=True)
    assert other.lrange("list", 0, -1) == other.zrange("zset", 0, -1) == list(words)
    assert other.smembers("set") == set(words) and other.xpending("stream", word)["pending"] == len(words)
    assert Store(lab, tenant).get("file") == random.Random(word).randbytes(11 * MIB)
    assert Runner(lab, tenant).output(["cat", "file"]) == f"{word}\n"


def names(lab: Lab) -> set[str]:
    return {it["name"] for it in lab.status()["tenants"]}


def undo_a_mistake(archive: Archive) -> None:
    lab, [tenant] = archive.lab, archive.lab.tenants
    Store.with_bucket(lab, tenant)
    too_early = now()
    fill(lab, tenant, "good")
    archive.once()
    before_the_mistake = now()
    fill(lab, tenant, "bad")
    archive.once()
    assert "is whole: 1 tenant, 2 points" in archive.command("archive", "verify")
    first, _ = archive.listed(tenant.name)

    printed = archive.command(
        "tenant", "recover", tenant.name, "--at", before_the_mistake, "--as=old", "--json"
    )
    assert json.loads(printed)["time"] == first["time"]
    assert_holds(lab, tenant_in(printed), "good")
    assert_holds(lab, archive.recover(tenant.name, "listed", "--at", first["time"]), "good")
    assert_holds(lab, tenant, "good", "bad")
    assert first["time"] in archive.failure("tenant", "recover", tenant.name, "--at", too_early, "--as=early")
    assert "already exists" in archive.failure("tenant", "recover", tenant.name, "--as=old")

    archive.delete(tenant.name)
    assert_holds(lab, archive.recover(tenant.name, tenant.name), "good", "bad")
    with pytest.raises(redis.AuthenticationError):
        lab.redis(tenant, retry=None).ping()
    # The deletion has added one, since the last run opened the volume.
    assert "Erased 3 points" in archive.command(
        "archive", "forget", tenant.name, "--yes", "--id", first["id"]
    )
    assert "no point of a tenant named" in archive.failure("archive", "list", tenant.name)


def test_a_tenant_comes_back_from_a_folder_as_it_was(labs: Labs) -> None:
    undo_a_mistake(archive := Archive.beside(labs.start()))
    assert {it.read_bytes() for it in archive.folder.glob("shards/*/packs/*")} == {EMPTY_INDEX}


@pytest.mark.needs("weed")
def test_a_tenant_comes_back_from_seaweedfs_as_it_was(labs: Labs) -> None:
    lab, keys = labs.start(), {"AWS_ACCESS_KEY_ID": "archiver", "AWS_SECRET_ACCESS_KEY": "its secret"}
    ports = {
        f"{part}.port{kind}": free_port()
        for part in ["master", "volume", "filer", "s3"]
        for kind in ["", ".grpc"]
    }
    (folder := labs.folder / "weed").mkdir()
    lab.spawn(
        *["weed", "server", "-s3", f"-dir={folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"],
        *[
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=64",
            "-volume.minFreeSpace=0",
        ],
        *["-s3.port.iceberg=0", f"-filer.localSocket={folder}/f", f"-s3.localSocket={folder}/s"],
        *(f"-{flag}={port}" for flag, port in ports.items()),
        executable=shutil.which("weed"),
        env=keys,
        cwd=folder,
    )
    endpoint = f"http://127.0.0.1:{ports['s3.port']}"
    login: dict[str, Any] = {name.lower(): value for name, value in keys.items()}
    s3: Any = boto3.client("s3", "us-east-1", endpoint_url=endpoint, config=NO_RETRIES, **login)

    def takes_objects() -> bool:
        try:
            _ = s3.list_buckets()["Buckets"] or s3.create_bucket(Bucket="backups")
            return bool(s3.put_object(Bucket="backups", Key="other", Body=bytes(MIB)))
        except (BotoCoreError, ClientError):
            return False

    eventually("SeaweedFS takes objects", takes_objects, 120)
    variables = {**keys, "AWS_ENDPOINT_URL": endpoint}
    undo_a_mistake(Archive(lab, "s3://backups/our fleet/", variables))
    stored = {it["Key"]: it["Size"] for it in s3.list_objects_v2(Bucket="backups")["Contents"] if it["Size"]}
    assert {"other", "our fleet/keelbox-archive"} <= set(stored)
    assert {size for key, size in stored.items() if "packs" in key} == {len(EMPTY_INDEX)}
    wrong = Archive(lab, "s3://backups/our fleet", variables | {"AWS_SECRET_ACCESS_KEY": "wrong"})
    assert "403" in wrong.failure("archive", "list")
    assert "no Keelbox archive" in Archive(lab, "s3://backups/typo", variables).failure("archive", "list")


def test_a_bucket_without_keys_is_refused_before_any_request(labs: Labs) -> None:
    with socket.create_server(("127.0.0.1", 0)) as server:
        here = f"http://127.0.0.1:{server.getsockname()[1]}"
        archive = Archive(
            labs.start(hosts=1), "s3://b/p", {"AWS_ENDPOINT_URL": here, "AWS_METADATA_ENDPOINT": here}
        )
        assert "AWS_ACCESS_KEY_ID is not set" in archive.failure("archive", "run")
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()


def test_a_recovered_tenant_outlives_its_first_owner_and_passes_an_audit(labs: Labs) -> None:
    lab = labs.start()
    lab.redis(lab.tenants[0]).set("count", 41)
    copy = tenant_in(lab.admin("tenant", "clone", lab.tenants[0].name, "--as", "copy", "--json"))
    lab.kill(copy.host)
    shutil.rmtree(lab.disk(copy.host))
    assert lab.insist(copy, "GET", "count") == b"41"
    assert lab.insist(copy, "SET", "count", 42) == "OK"
    assert lab.insist(lab.tenants[0], "GET", "count") == b"41"
    lab.admin("audit", "copy")


def test_only_what_is_new_is_stored_and_small_changes_share_objects(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(tenants=60))
    large = lab.redis(lab.tenants[0])
    for number in range(20):
        large.set(f"old{number}", bytes(MIB))
    assert "Made 60 points" in archive.once("--shards=2")
    # A region folds its last commits once it is idle.
    eventually("nothing changes any more", lambda: "Made 0 points, and stored 0 B" in archive.once())
    before = objects(archive.folder)
    for tenant in lab.tenants[:40]:
        lab.redis(tenant).set("new", bytes(50_000))
    assert "Made 40 points" in archive.once()
    added = [size for path, size in objects(archive.folder).items() if path not in before]
    assert len(added) == 4 and 1 < sum(added) / (40 * 50_000) < 1.1


def test_damage_is_named_and_makes_no_tenant(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start())
    [tenant] = lab.tenants
    for number in range(20):
        lab.redis(tenant).set(f"key{number}", bytes([number]) * MIB)
    archive.once("--shards=1")
    pack, other, *_ = sorted(objects(archive.folder), key=lambda path: -path.stat().st_size)
    [manifest] = archive.folder.glob("shards/*/manifests/*")
    good = pack.read_bytes()
    cases: list[tuple[Path, bytes | None, str]] = [
        (pack, good[:-9] + bytes([good[-9] ^ 1]) + good[-8:], f"{pack.name} is damaged"),
        (pack, good[:MIB], f"{pack.name} is cut short"),
        (pack, other.read_bytes().ljust(len(good)), f"{pack.name} is damaged"),
        (pack, None, f"{pack.name} is missing"),
        (manifest, b"", f"{manifest.name} is damaged"),
        (manifest, None, "manifests is missing"),
    ]
    for path, bad, cause in cases:
        original = path.read_bytes()
        path.unlink()
        if bad is not None:
            path.write_bytes(bad)
        assert cause in archive.failure("archive", "verify")
        assert cause in archive.failure("tenant", "recover", tenant.name, "--as=new")
        path.write_bytes(original)
    assert names(lab) == {tenant.name}
    eventually("the hosts keep nothing", lambda: not list(lab.folder.glob("*/recovering/*")))
    assert not list(lab.folder.glob("*/tenants/new/*"))
    assert lab.redis(archive.recover(tenant.name, "new")).get("key19") == bytes([19]) * MIB


def test_archivers_share_a_fleet_and_status_shows_the_lag(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(tenants=12))

    def lags() -> set[int | None]:
        return {host["archive_lag_seconds"] for host in lab.status()["hosts"]}

    assert lags() == {None} and "Archive" not in lab.admin("status")
    archive.once("--share=1/2")
    assert 0 < len(archive.listed()) < 12
    archivers = [archive.start(f"--share={number}/2", "--every=100ms") for number in (1, 2)]
    eventually("the archive has everything", lambda: lags() == {0})
    assert len(archive.listed()) == 12 and "Archive  has every write" in lab.admin("status")
    for archiver in archivers:
        archiver.terminate()
        assert archiver.wait() == 0
    lab.redis(tenant := lab.tenants[0]).set("key", 1)
    assert lab.metric(tenant.host, "keelbox_archive_lag_seconds") > 0 and "behind" in lab.admin("status")
    archive.once()
    assert len(archive.listed(tenant.name)) == 2


def test_old_points_and_deleted_tenants_go_and_give_their_space_back(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(tenants=3))
    idle, busy, deleted = lab.tenants
    lab.redis(idle).set("key", "idle")
    lab.redis(deleted).set("key", bytes(MIB))
    for number in range(3):
        lab.redis(busy).set("key", number)
        archive.once("--shards=1")
    lab.admin("tenant", "delete", deleted.name, "--yes", "--skip-archive")
    archive.once()
    assert [bool(it["deleted"]) for it in archive.listed()] == [False, False, True]
    assert "keeps 30days, and keeping 1s erases" in archive.failure("archive", "run", "--keep=1s")
    archiver = archive.start("--every=50ms", "--keep=1s", "--yes")
    eventually("they go", lambda: len(archive.listed()) == 2 and len(archive.listed(busy.name)) == 1)
    archiver.kill()
    archiver.wait()
    archive.once()
    assert sum(objects(archive.folder).values()) < 20_000
    assert lab.redis(archive.recover(idle.name, "idle")).get("key") == b"idle"
    assert lab.redis(archive.recover(busy.name, "busy")).get("key") == b"2"


def test_an_archive_remembers_its_retention_and_its_fleet(labs: Labs) -> None:
    archive = Archive.beside(labs.start(hosts=1))
    archive.once()
    archive.once("--keep=1year")
    archive.once()
    assert "keeps 1year" in archive.failure("archive", "run", "--once", "--keep=30days")
    stranger = Archive(labs.start(hosts=1), archive.url)
    assert "another authority.toml" in stranger.failure("archive", "run", "--once")


def test_a_tenant_is_forgotten_beside_a_busy_archiver(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(tenants=2))
    gone, busy = lab.tenants
    lab.redis(gone).set("key", bytes(MIB))
    writer = lab.probe(busy, "INCR", "count", pause=0.005)
    archive.once("--shards=1")
    key = bytes.fromhex(json.loads(lab.admin("tenant", "show", gone.name, "--json"))["public_key"])
    assert any(key in path.read_bytes() for path in objects(archive.folder))
    lab.admin("tenant", "delete", gone.name, "--yes", "--skip-archive")
    archiver = archive.start("--every=10ms")
    eventually("it makes points", lambda: len(archive.listed(busy.name)) > 3)
    archive.command("archive", "forget", gone.name, "--yes")
    archiver.kill()
    archiver.wait()
    assert not any(key in path.read_bytes() or size > MIB for path, size in objects(archive.folder).items())
    writer.stop()
    archive.once()
    assert lab.redis(archive.recover(busy.name, "new")).get("count") == lab.redis(busy).get("count")


def test_a_stalled_archiver_holds_up_no_cleaning(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    records = lab.redis(tenant := lab.tenants[0])
    for number in range(100):
        records.set(f"key{number}", bytes(MIB))
    archiver = archive.start("--once")
    assert within(60, lambda: any(archive.folder.glob("shards/*/packs/*")), pause=0.001)
    archiver.send_signal(signal.SIGSTOP)
    records.delete(*(f"key{number}" for number in range(99)))
    eventually("the space comes back", lambda: lab.held(tenant.host, tenant) < 20 * MIB)
    archiver.send_signal(signal.SIGCONT)
    assert archiver.wait() == 0
    assert lab.redis(archive.recover(tenant.name, "new")).get("key99") == bytes(MIB)


def test_one_run_fails_if_a_tenant_is_left_out(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start("--copies=1", hosts=2, tenants=2))
    lab.kill(lab.tenants[1].host)
    assert f"{lab.tenants[1].name} has no new point" in archive.failure(
        "archive", "run", "--once", "--timeout=2s"
    )
    assert [it["name"] for it in archive.listed()] == [lab.tenants[0].name]


def test_the_archivers_credential_allows_nothing_else(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    command = [lab.program, "--config", lab.folder / "archiver/archiver.toml", "tenant", "create", "acme"]
    assert (
        b"only allows `keelbox archive run`"
        in subprocess.run(list(map(str, command)), capture_output=True).stderr
    )


def test_the_tenants_of_a_lost_cell_come_back_beside_their_old_selves(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=6, tenants=12))
    for tenant in lab.tenants:
        lab.redis(tenant).set("name", tenant.name)
    archive.once()
    cell = lab.status()["cells"][0]["members"]
    lab.kill(*cell)
    lost = {it["name"] for it in lab.status()["tenants"] if it["host"] in cell}
    out = labs.folder / "secrets.json"
    command = ["archive", "recover", f"--out={out}", "--of-hosts", ",".join(cell), "--suffix", "-new"]
    assert f"Recovered {len(lost)} tenant" in archive.command(*command) and lost
    assert "Recovered 0 tenants" in archive.command(*command)
    made = [tenant_in(it) for it in json.loads(out.read_text())["tenants"]]
    assert {it.name: lab.insist(it, "GET", "name").decode() for it in made} == {
        f"{it}-new": it for it in lost
    }
    assert names(lab) == {it.name for it in lab.tenants + made} and out.stat().st_mode & 0o77 == 0


@pytest.mark.bug("B452")
def test_a_lost_hosts_tenant_comes_back_under_a_name_that_was_deleted(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start())
    lab.redis(tenant := lab.tenants[0]).set("word", "good")
    archive.once()
    command = ["archive", "recover", "--of-hosts", lab.owner(tenant), "--suffix", "-new", "--out"]
    assert "Recovered 1 tenant." in archive.command(*command, first := labs.folder / "first.json")
    lab.admin("tenant", "delete", f"{tenant.name}-new", "--yes", "--skip-archive")
    assert "name a new file" in archive.failure(*command, first)
    archive.once()
    assert "Recovered 1 tenant." in archive.command(*command, second := labs.folder / "second.json")
    assert lab.insist(tenant_in(json.loads(second.read_text())["tenants"][0]), "GET", "word") == b"good"
    lab.admin("tenant", "delete", tenant.name, "--yes", "--skip-archive")
    whole = archive.attempt("archive", "recover", "--out", labs.folder / "third.json")
    assert whole.returncode == 0 and f"{tenant.name} is left out" in whole.stderr


@pytest.mark.bug("B453")
def test_a_repeated_recovery_tells_of_the_point_that_made_its_tenant(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1, tenants=2))
    (tenant, other), printed = lab.tenants, []
    flags = ["--as=new", f"--attempts={labs.folder}/attempts", "--json"]
    for word in "earlier", "later":
        lab.redis(tenant).set("word", word)
        archive.once()
        printed.append(json.loads(archive.command("tenant", "recover", tenant.name, *flags)))
    assert lab.insist(tenant_in(printed[1]), "GET", "word") == b"earlier"
    assert printed[0] == printed[1] and printed[1]["time"] == archive.listed(tenant.name)[0]["time"]
    assert f"make new from {other.name}" in archive.failure("tenant", "recover", other.name, *flags)


@pytest.mark.bug("B456")
def test_a_lost_tenant_is_found_deleted_as_soon_as_another_has_its_name(labs: Labs) -> None:
    """Until then, `archive recover --at` takes it for the name's tenant."""
    archive = Archive.beside(lab := labs.start("--copies=1", hosts=2, tenants=2))
    lost, other = lab.tenants
    archive.once("--shards=1")
    lab.kill(lost.host)
    archive.start("--every=100ms")
    for _ in range(2):
        before = archive.listed()
        lab.insist(other, "INCR", "n")
        while archive.listed() == before:
            time.sleep(0.05)
    lab.admin("tenant", "delete", lost.name, "--yes")
    archive.recover(lost.name, lost.name)
    assert within(30, lambda: any(it["deleted"] for it in archive.listed())), "it still counts as living"
