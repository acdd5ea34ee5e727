"""Each tenant gets its points, whole, and keeps them for as long as was asked and no longer."""

import itertools
import json
import os
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial

import pytest
from archives import Archive, objects, registered
from lab import Labs
from mock_bucket import MockBucket
from raw import encode
from s3 import MIB
from test_archive import names
from test_archive_drill import RELEASES, successor, unpack
from test_archive_faults import seconds
from test_archive_recoveries import lose
from test_upgrade import wall_clock
from waiting import eventually, within


@contextmanager
def put_back_afterwards(archive: Archive) -> Iterator[None]:
    shutil.copytree(archive.folder, earlier := archive.folder.with_name("earlier"))
    yield
    shutil.rmtree(archive.folder)
    earlier.rename(archive.folder)


@pytest.mark.bug("B826")
def test_a_copy_past_a_bad_dead_block_keeps_what_a_failed_transaction_deleted(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=2))
    records, [mirror] = lab.redis(tenant := lab.tenants[0]), lab.others(tenant)
    keys = [str(number) for number in range(500)]
    records.set("dead", os.urandom(40_000))
    records.mset({key: os.urandom(20_000) for key in keys})
    records.delete("dead")
    # An idle region folds its commits, and the deleted value's frames are then dead.
    time.sleep(6)
    with max(lab.region(tenant.host, tenant).glob("*.seg"), key=os.path.getsize).open("r+b") as segment:
        segment.seek(20_000)
        segment.write(b"damage")
    lab.kill(mirror)
    with closing(lab.connect(tenant, timeout=60)) as client:
        changes = encode("DEL", *keys[:20]) + encode("SET", "large", os.urandom(900_000))
        client.send(encode("MULTI") + changes + encode("EXEC"))
        time.sleep(0.1)
        archive.attempt("archive", "run", "--once")
    lab.start(mirror)
    lab.insist(tenant, "SET", "later", 1)
    archive.once()
    back = archive.recover(tenant.name, "back")
    assert lab.insist(back, "MGET", *keys) == lab.insist(tenant, "MGET", *keys)


@pytest.mark.bug("B827")
def test_a_longer_keep_erases_no_point(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    [tenant], seen = lab.tenants, set[str]()
    # With the second, a pruning is due every five seconds.
    for keep, span in ("5min", 1), ("10min", 8):
        archiver, end = archive.start("--every=20ms", f"--keep={keep}"), time.monotonic() + span
        eventually(
            "there is a point", lambda: archive.attempt("archive", "list", tenant.name).returncode == 0
        )
        while time.monotonic() < end or not seen:
            lab.insist(tenant, "INCR", "n")
            seen |= {point["time"] for point in archive.listed(tenant.name)}
        archiver.kill()
    assert seen <= {point["time"] for point in archive.listed(tenant.name)}


@pytest.mark.bug("B834")
def test_a_tenant_that_writes_faster_than_it_is_copied_gets_a_point(labs: Labs) -> None:
    bucket = MockBucket(labs, lab := labs.start(hosts=1))
    [tenant], keys, packs = lab.tenants, [str(number) for number in range(16)], list[str]()

    def overwrite() -> None:
        for key in keys:
            lab.insist(tenant, "SET", key, bytes(MIB))

    def outrun(request: str) -> None:
        if request.startswith("PUT") and "/packs/" in request and len(packs) < 12:
            overwrite()
            packs.append(request)

    overwrite()
    archiver = bucket.client(outrun).start("--once", "--every=1s")
    eventually("it ends, or has been outrun", lambda: archiver.poll() is not None or len(packs) == 12, 120)
    assert len(packs) < 12 and archiver.poll() == 0
    assert lab.insist(bucket.client().recover(tenant.name, "back"), "EXISTS", *keys) == len(keys)


@pytest.mark.bug("B835")
def test_a_tenant_that_has_run_out_leaves_no_bytes_in_a_shared_pack(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1, tenants=2))
    large, gone = lab.tenants
    lab.redis(large).set("key", value := os.urandom(900_000))
    key = bytes.fromhex(json.loads(lab.admin("tenant", "show", gone.name, "--json"))["public_key"])
    archive.once("--shards=1", "--keep=1s")
    assert any(key in path.read_bytes() for path in objects(archive.folder))
    lab.admin("tenant", "delete", gone.name, "--yes", "--skip-archive")
    eventually("it runs out", lambda: archive.once() and len(archive.listed()) == 1)
    assert not any(key in path.read_bytes() for path in objects(archive.folder))
    assert lab.insist(archive.recover(large.name, "back"), "GET", "key") == value


@pytest.mark.bug("B893")
def test_one_run_does_not_take_the_ledgers_word_for_a_tenant_that_is_not_served(labs: Labs) -> None:
    """The ledger may have lost the tenant's last writes, which only its holders can tell."""
    archive = Archive.beside(lab := labs.start("--copies=1", hosts=2))
    archive.once()
    lab.kill(lab.tenants[0].host)
    assert "no host serves it" in archive.failure("archive", "run", "--once", "--timeout=2s")


@pytest.mark.bug("B894")
def test_an_archive_that_is_put_back_does_not_pass_for_current(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start())).once()
    shutil.copytree(archive.folder, earlier := labs.folder / "earlier")
    lab.insist(tenant := lab.tenants[0], "SET", "key", "archived")
    archive.once()
    shutil.rmtree(archive.folder)
    earlier.rename(archive.folder)
    lab.kill(tenant.host)
    lab.start(tenant.host)
    assert "put back" in archive.failure("archive", "verify")
    assert "put back" in archive.failure("tenant", "recover", tenant.name, "--as=back")
    assert lab.insist(archive.recover(tenant.name, "older", "--at=now"), "EXISTS", "key") == 0
    archive.once()
    archive.command("archive", "verify")
    assert lab.insist(archive.recover(tenant.name, "back"), "GET", "key") == b"archived"


@pytest.mark.bug("B894")
def test_the_lag_outlasts_a_move(labs: Labs) -> None:
    Archive.beside(lab := labs.start()).once()
    lab.insist(tenant := lab.tenants[0], "SET", "key", "not archived")
    written = time.monotonic()
    time.sleep(5)
    lab.move(tenant, lab.others(tenant)[0])
    age = time.monotonic() - written
    lag = max(host["archive_lag_seconds"] or 0 for host in lab.status()["hosts"])
    assert lag >= age - 1, "the lag has started again"


@pytest.mark.bug("B893")
def test_one_run_fails_if_the_ledger_has_lost_a_tenant(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start())).once()
    lab.insist(tenant := lab.tenants[0], "SET", "key", "not archived")
    lab.kill(*lab.replicas)
    for replica in lab.replicas:
        shutil.rmtree(lab.disk(replica))
        lab.disk(replica).mkdir()
    lab.start(*lab.replicas)
    eventually("it can be forced", lambda: lab.operate("ledger", "force").returncode == 3)
    lab.admin("ledger", "force", "--yes")
    eventually("it is refused", lambda: [it["state"] for it in lab.status()["tenants"]] == ["refused"])
    assert f"{tenant.name} has no new point" in archive.failure("archive", "run", "--once", "--timeout=10s")


@pytest.mark.bug("B894")
@pytest.mark.parametrize("rounds", [1, 3])
def test_a_put_back_archive_is_not_current_while_a_tenant_is_not_copied_again(
    labs: Labs, rounds: int
) -> None:
    archive = Archive.beside(lab := labs.start("--copies=1", hosts=2, tenants=2))
    archive.once("--shards=1")
    shutil.copytree(archive.folder, earlier := labs.folder / "earlier")
    lost, other = lab.tenants
    lab.insist(lost, "SET", "key", "archived")
    archive.once()
    shutil.rmtree(archive.folder)
    earlier.rename(archive.folder)
    lab.kill(lost.host)
    for _ in range(rounds):
        archive.failure("archive", "run", "--once", "--timeout=2s")
        lab.insist(other, "INCR", "n")
    ran = archive.attempt("tenant", "recover", lost.name, "--as=back")
    assert "put back" in ran.stderr, "it passes for current"


@pytest.mark.bug("B894")
@pytest.mark.parametrize("then", ["restart", "delete", "forget"])
def test_nothing_hides_that_an_archive_was_put_back(labs: Labs, then: str) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1, tenants=2))
    archive.once("--shards=1")
    shutil.copytree(archive.folder, earlier := labs.folder / "earlier")
    lost, other = lab.tenants
    lab.insist(lost, "SET", "key", "archived")
    archive.once()
    shutil.rmtree(archive.folder)
    earlier.rename(archive.folder)
    if then == "restart":
        lab.kill(*lab.nodes)
        lab.start(*lab.nodes)
    elif then == "delete":
        lab.admin("tenant", "delete", lost.name, "--yes", "--skip-archive")
        archive.once()
        archive.recover(other.name, "unharmed")
    else:
        archive.command("archive", "forget", other.name, "--yes")
    said = archive.failure("tenant", "recover", lost.name, "--as=back")
    assert ("lacks what it had" if then == "delete" else "put back") in said
    archive.recover(lost.name, "older", "--at=now")


@pytest.mark.bug("B894")
def test_status_does_not_speak_for_an_archive_that_nobody_reads(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--every=1s")
    eventually("it is overdue", lambda: "no archiver has read it" in lab.operate("status").stdout, 40)
    assert lab.status()["archive_unread_seconds"] >= 10
    archive.once()
    assert "has every write" in lab.admin("status")


@pytest.mark.bug("B1260")
def test_a_tenant_is_not_dated_after_its_point_once_the_clocks_step_back(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    lab.stop(*lab.nodes)
    lab.start(*lab.nodes, env=labs.enter_context(wall_clock(lab.folder, int(time.time()) + 20)))
    lab.insist(lab.tenants[0], "SET", "dated", 1, "EX", 3600)
    with (lab.folder / "clock.offset").open("r+b") as offset:
        offset.write(bytes(8))
    lab.admin("tenant", "create", "acme")
    archive.once()
    [point], new = archive.listed("acme"), lose(labs, archive)
    new.attempt("archive", "recover", "--at", point["time"], f"--out={labs.folder}/out")
    assert "acme" in names(new.lab), "it is left out"


@pytest.mark.bug("B1263")
def test_the_lag_counts_a_tenant_that_is_refused(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    lab.insist(tenant := lab.tenants[0], "SET", "key", "not archived")
    written = time.monotonic()
    lab.kill(tenant.host)
    shutil.rmtree(lab.disk(tenant.host))
    lab.disk(tenant.host).mkdir()
    time.sleep(5)
    lab.start(tenant.host)
    eventually("it is refused", lambda: [it["state"] for it in lab.status()["tenants"]] == ["refused"])
    archive.failure("archive", "run", "--once", "--timeout=2s")
    age = time.monotonic() - written
    assert lab.status()["hosts"][0]["archive_lag_seconds"] >= age - 1


@pytest.mark.bug("B591")
def test_a_point_has_the_writes_before_its_time_after_the_clocks_step_back(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    lab.stop(*lab.nodes)
    lab.start(*lab.nodes, env=labs.enter_context(wall_clock(lab.folder, int(time.time()) + 4)))
    lab.insist(tenant := lab.tenants[0], "SET", "dated", 1, "EX", 3600)
    with (lab.folder / "clock.offset").open("r+b") as offset:
        offset.write(bytes(8))
    archive.once()
    lab.insist(tenant, "SET", "later", 1)
    acknowledged, [point] = time.time(), archive.listed(tenant.name)
    assert seconds(point["time"]) <= acknowledged, "the point is dated after a write that it lacks"


@pytest.mark.bug("B591")
def test_a_point_from_before_the_clocks_step_back_keeps_its_time(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    lab.stop(*lab.nodes)
    lab.start(*lab.nodes, env=labs.enter_context(wall_clock(lab.folder, int(time.time()) + 60)))
    lab.insist(tenant := lab.tenants[0], "SET", "dated", 1, "EX", 3600)
    archive.once()
    [point] = archive.listed(tenant.name)
    with (lab.folder / "clock.offset").open("r+b") as offset:
        offset.write(bytes(8))
    lab.insist(tenant, "SET", "later", 1)
    assert time.time() < seconds(point["time"])
    assert lab.insist(archive.recover(tenant.name, "back", "--at", point["time"]), "KEYS", "*") == [b"dated"]


@pytest.mark.bug("B895")
@pytest.mark.parametrize("kind", ["archive", "backup"])
def test_a_lifetime_from_just_before_a_copy_ends_as_in_the_source(labs: Labs, kind: str) -> None:
    source = Archive(lab := labs.start(hosts=1), f"{labs.folder}/{kind}")
    lab.insist(tenant := lab.tenants[0], "SET", "lock", "held", "EX", 600)
    source.once() if kind == "archive" else lab.admin("tenant", "backup", tenant.name, "--out", source.url)
    ends = lab.insist(tenant, "PEXPIRETIME", "lock")
    time.sleep(3)
    assert lab.insist(source.recover(tenant.name, "back"), "PEXPIRETIME", "lock") == ends


@pytest.mark.bug("B895")
@pytest.mark.parametrize(("kind", "rtt"), [("archive", "100ms"), ("backup", "100ms"), ("archive", "700ms")])
def test_lifetimes_that_are_set_during_a_copy_end_as_in_the_source(labs: Labs, kind: str, rtt: str) -> None:
    source = Archive(lab := labs.start(hosts=1, rtt=rtt), f"{labs.folder}/{kind}")
    [tenant], numbers = lab.tenants, itertools.count()
    copy = (
        source.once
        if kind == "archive"
        else partial(lab.admin, "tenant", "backup", tenant.name, "--out", source.url)
    )
    with ThreadPoolExecutor() as pool, closing(lab.connect(tenant, timeout=60)) as client:
        copied = pool.submit(copy)
        while not copied.done():
            client.send(encode("SET", str(next(numbers)), "held", "EX", "600"))
            time.sleep(0.02)
        copied.result()
    time.sleep(2)
    back = source.recover(tenant.name, "back")
    last = max(lab.insist(back, "KEYS", "*"), key=int)
    assert lab.insist(back, "PEXPIRETIME", last) == lab.insist(tenant, "PEXPIRETIME", last)


@pytest.mark.bug("B1070")
def test_a_backup_with_bytes_after_its_end_does_not_verify(labs: Labs) -> None:
    lab, backup = labs.start(hosts=1), labs.folder / "backup"
    lab.admin("tenant", "backup", lab.tenants[0].name, "--out", str(backup))
    good = backup.read_bytes()
    for extra in b"x", good:
        backup.write_bytes(good + extra)
        ran = lab.operate("verify-backup", backup)
        assert ran.returncode == 1 and "after its end" in ran.stderr


@pytest.mark.bug("B924")
def test_a_recovery_keeps_to_its_timeout_if_its_host_hangs(labs: Labs) -> None:
    source = Archive(lab := labs.start(hosts=1), f"{labs.folder}/backup")
    for key in range(80):
        lab.insist(tenant := lab.tenants[0], "SET", key, bytes(MIB))
    lab.admin("tenant", "backup", tenant.name, "--out", source.url)
    with ThreadPoolExecutor() as pool:
        ran = pool.submit(source.attempt, "tenant", "recover", tenant.name, "--as=back", "--timeout=3s")
        assert within(60, lambda: list(lab.folder.glob("*/recovering/*/tenants/*/*")), pause=0.001)
        with lab.paused(tenant.host):
            # A host that has got it all would be given over 40 s.
            assert ran.result(35).returncode != 0


@pytest.mark.bug("B895")
@pytest.mark.parametrize("kind", ["archive", "backup"])
def test_a_lifetime_ends_on_time_though_its_source_could_commit_nothing(labs: Labs, kind: str) -> None:
    source = Archive(lab := labs.start(), f"{labs.folder}/{kind}")
    mirrors = lab.others(tenant := lab.tenants[0])
    sent = time.time()
    lab.insist(tenant, "SET", "lock", "held", "EX", 600)
    answered = time.time()
    lab.kill(*mirrors)
    source.once() if kind == "archive" else lab.admin("tenant", "backup", tenant.name, "--out", source.url)
    lab.start(*mirrors)
    lab.settle()
    ends = lab.insist(source.recover(tenant.name, "back"), "PEXPIRETIME", "lock")
    assert sent - 0.5 < ends / 1000 - 600 < answered + 0.5


@pytest.mark.bug("B1468")
def test_two_archives_with_one_url_do_not_pass_for_one(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    first = archive.folder.rename(labs.folder / "first")
    for _ in range(3):
        lab.insist(lab.tenants[0], "INCR", "n")
        archive.once()
    shutil.rmtree(archive.folder)
    first.rename(archive.folder)
    archive.command("archive", "verify")


@pytest.mark.bug("B1468")
def test_an_archive_from_before_salts_is_still_known_when_it_is_put_back(labs: Labs) -> None:
    unpack(RELEASES / "0.7.0.tar.xz", labs.folder, "./authority.toml", "./archive")
    archive = Archive(lab := successor(labs, labs.folder), f"{labs.folder}/archive")
    with put_back_afterwards(archive):
        lab.insist(lab.new_tenant(), "SET", "key", "archived")
        archive.once()
    assert "put back" in archive.failure("archive", "verify")


@pytest.mark.bug("B1468")
@pytest.mark.parametrize("has_a_salt", [True, False])
def test_an_archiver_exits_when_an_archive_of_the_same_shape_takes_its_place(
    labs: Labs, has_a_salt: bool
) -> None:
    unpack(RELEASES / "0.7.0.tar.xz", labs.folder, "./authority.toml", "./archive")
    other = Archive(lab := successor(labs, labs.folder), f"{labs.folder}/archive")
    shards = f"--shards={len(list(other.folder.glob('shards/*')))}"
    if has_a_salt:
        shutil.rmtree(other.folder)
        other.once(shards)
    tenant = lab.new_tenant()
    archiver = (archive := Archive.beside(lab)).start("--every=1s", shards)
    eventually("it runs", lambda: archive.attempt("archive", "list", tenant.name).returncode == 0)
    (other.folder / "keelbox-archive").rename(archive.folder / "keelbox-archive")
    assert archiver.wait(60) == 1


@pytest.mark.bug("B1468")
@pytest.mark.parametrize("harm", ["lost", "damaged"])
def test_a_put_back_is_seen_though_the_salt_is_harmed_too(labs: Labs, harm: str) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    with put_back_afterwards(archive):
        lab.insist(tenant := lab.tenants[0], "SET", "key", "archived")
        # This writes the root again.
        archive.once("--keep=90d")
    for path in filter(os.path.isfile, list(archive.folder.iterdir())):
        whole = path.read_bytes()
        path.unlink() if harm == "lost" else path.write_bytes(bytes(len(whole)))
        assert archive.attempt("tenant", "recover", tenant.name, "--as=back").returncode, (
            "it passes for current"
        )
        path.write_bytes(whole)
    assert "put back" in archive.failure("tenant", "recover", tenant.name, "--as=back")


@pytest.mark.bug("B1468")
def test_an_archiver_may_start_before_its_fleet(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    lab.kill(*lab.replicas)
    stopped, archiver = (archive.start("--timeout=1s", "--every=1s") for _ in range(2))
    assert not within(4, lambda: archiver.poll() is not None)
    stopped.terminate()
    assert stopped.wait(60) == 0
    lab.start(*lab.replicas)
    eventually("it runs", lambda: archive.attempt("archive", "list", lab.tenants[0].name).returncode == 0)
    assert (archive.folder / "keelbox-archive").read_bytes().startswith(b"keelbox archive 2")


@pytest.mark.bug("B894")
def test_a_second_put_back_spares_a_tenant_that_was_deleted_with_every_write_archived(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1, tenants=2))).once("--shards=1")
    gone, other = lab.tenants

    def put_back_and_mend() -> None:
        [before] = registered(lab)
        with put_back_afterwards(archive):
            lab.insist(other, "INCR", "n")
            archive.once()
        archive.once()
        lab.admin("archive", "retire", before)

    put_back_and_mend()
    archive.delete(gone.name)
    archive.once()
    put_back_and_mend()
    ran = archive.attempt("tenant", "recover", gone.name, "--as=back")
    assert ran.returncode == 0, ran.stderr
