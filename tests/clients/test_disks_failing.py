"""A disk that fails, hangs or has a bad block, and what placement makes of it."""

import os
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from bucket import Bucket
from disks import MIB, Disk, run
from fleet import Tenant
from lab import Lab, Labs, via
from operating import consent, restore
from waiting import eventually, within

pytestmark = [pytest.mark.root, pytest.mark.timeout(400)]


def generations(lab: Lab) -> dict[str, int]:
    return {tenant["name"]: tenant["generation"] for tenant in lab.status()["tenants"]}


def make_read_only(disk: Disk) -> None:
    """Has an ext4 with `-e remount-ro` meet an error."""
    device = subprocess.check_output(["findmnt", "-no", "SOURCE", disk.path], text=True).strip()
    assert device.startswith("/dev/loop")
    Path("/sys/fs/ext4", Path(device).name, "trigger_fs_error").write_text("test")


@pytest.mark.bug("B118")
@pytest.mark.parametrize("fault", [make_read_only, Disk.cut_power])
def test_a_quiet_tenants_copy_on_a_failed_drive_is_rebuilt(labs: Labs, fault: Callable[[Disk], None]) -> None:
    lab = labs.start(
        "--copies=2", disks={f"host-{n}": Disk("ext4", 100, "-e", "remount-ro") for n in range(3)}
    )
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "key", "value")
    time.sleep(25)
    spare, mirror = sorted(lab.others(tenant), key=lambda host: lab.held(host, tenant))
    fault(lab.disks[mirror])
    eventually("the spare has a copy", lambda: lab.held(spare, tenant), 70)


@pytest.mark.bug("B63")
def test_a_tenant_that_only_reads_leaves_a_disk_that_has_gone_read_only(labs: Labs) -> None:
    lab = labs.start(disks={"host-0": Disk("ext4", 400, "-e", "remount-ro")})
    tenant, body = lab.tenants[0], os.urandom(500_000)
    bucket = Bucket(lab, via(tenant, "host-1"))
    for number in range(20):
        bucket.insist(f"o{number}", body)
    # By then the host has nothing left to write.
    time.sleep(30)
    assert lab.owner(tenant) == "host-0"
    make_read_only(lab.disks["host-0"])
    eventually("all are read", lambda: all(bucket.call("GET", f"o{n}") == (200, body) for n in range(20)))


@pytest.mark.bug("B63")
def test_a_tenant_that_only_uploads_leaves_a_hung_disk(labs: Labs) -> None:
    lab = labs.start(disks={"host-0": Disk("ext4", 400)})
    tenant, body = lab.tenants[0], os.urandom(200_000)
    bucket = Bucket(lab, via(tenant, "host-1"))
    bucket.insist("first", body)
    time.sleep(15)
    assert lab.owner(tenant) == "host-0"
    lab.disks["host-0"].freeze()
    bucket.insist("second", body)
    assert lab.owner(tenant) != "host-0"


@pytest.mark.bug("B63")
@pytest.mark.needs("mkfs.xfs")
def test_a_tenant_that_only_uploads_leaves_a_disk_whose_syncs_fail(labs: Labs) -> None:
    # A thinly provisioned volume: when its pool runs out, writes to new blocks fail at their sync.
    pool = Disk("tmpfs", 500)
    pool.install(labs.folder / "pool")
    lab = labs.start(disks={"host-0": Disk("xfs", 400, image=pool.path / "image")})
    tenant, body = lab.tenants[0], os.urandom(3 * MIB)
    bucket = Bucket(lab, via(tenant, "host-1"))
    bucket.insist("first", body)
    time.sleep(25)
    assert lab.owner(tenant) == "host-0"
    run("sync", "--file-system", lab.disk("host-0"))
    run("mount", "-o", f"remount,size={501 * MIB - pool.free()}", pool.path)

    def is_stored_elsewhere() -> bool:
        return bucket.put(os.urandom(8).hex(), body).status == 200 and lab.owner(tenant) != "host-0"

    assert within(60, is_stored_elsewhere, pause=1), bucket.put("last", body)


@pytest.mark.bug("B222")
def test_a_tenant_that_is_fenced_as_its_disk_dies_still_fails_over(labs: Labs) -> None:
    lab = labs.start(disks={"host-0": Disk("ext4", 100)})
    # It is too long to stay in the host's buffer, from which a boot could still read it.
    tenant, value = lab.tenants[0], os.urandom(MIB)
    lab.insist(tenant, "SET", "key", value)
    # A host reads all its heads again up to 12 s after its start, and then not for a minute.
    time.sleep(13)
    # So that the fence comes before any handover.
    lab.kill(*(others := lab.others(tenant)))
    lab.disks["host-0"].cut_power()
    lab.operate("tenant", "set-quota", tenant.name, "32MiB")
    lab.start(*others)
    assert lab.insist(via(tenant, others[0]), "GET", "key") == value
    assert lab.insist(via(tenant, others[0]), "SET", "key", "new") == "OK"


@pytest.mark.bug("B64")
def test_a_spare_with_a_dead_disk_does_not_boot_healthy_tenants_again_and_again(labs: Labs) -> None:
    lab = labs.start(hosts=4, tenants=3, disks={"host-3": Disk("ext4", 400)})
    lab.stop("host-3")
    time.sleep(6)
    buckets = {
        it.name: Bucket(lab, via(it, "host-0")) for it in lab.tenants + [lab.new_tenant() for _ in range(9)]
    }
    lab.start("host-3")
    time.sleep(2)
    lab.disks["host-3"].cut_power()
    first = generations(lab)
    within(120, lambda: generations(lab) != first, pause=1)
    time.sleep(30)
    before = generations(lab)
    time.sleep(10)
    after = generations(lab)
    busiest = max(buckets, key=lambda name: after[name] - before[name])
    assert [buckets[busiest].put_slowly("object", 8 * MIB, MIB).status for _ in range(2)] == [200, 200]


@pytest.mark.bug("B64")
def test_a_rebuild_does_not_swap_between_two_dead_disks(labs: Labs) -> None:
    lab = labs.start(hosts=5, disks={host: Disk("ext4", 200) for host in ["host-1", "host-3"]})
    tenant = lab.tenants[0]
    lab.probe(tenant, "INCR", "n", pause=0.2)
    time.sleep(12)
    assert lab.held("host-1", tenant) and not lab.held("host-3", tenant)
    for disk in lab.disks.values():
        disk.cut_power()
    time.sleep(8)
    eventually("the third copy is rebuilt", lab.is_whole, 92)


@pytest.mark.bug("B64")
def test_a_drain_passes_over_a_mirror_that_is_cut_off_from_the_ledger(labs: Labs) -> None:
    lab = labs.start(tenants=12, rtt="30ms")

    def owned_by(host: str) -> int:
        return sum(tenant["host"] == host for tenant in lab.status()["tenants"])

    lab.stop("host-2")
    argv, proxies = lab.nodes["host-2"]["argv"], []
    for place, word in enumerate(argv):
        if word.startswith("--via="):
            flag, port = word.rsplit(":", 1)
            proxies.append(lab.proxy(("127.0.0.1", int(port))))
            argv[place] = f"{flag}:{proxies[-1].address[1]}"
    lab.start("host-2")
    eventually("its tenants are back", lambda: owned_by("host-2") == 4)
    for proxy in proxies:
        proxy.flowing.clear()
    eventually("its tenants fail over", lambda: not owned_by("host-2"))
    lab.operate("--timeout=5s", "host", "drain", "host-0")
    eventually("the drain is finished", lambda: not owned_by("host-0"), 30)


def flip_a_dead_bit(lab: Lab, host: str, tenant: Tenant) -> None:
    with max(lab.region(host, tenant).glob("*.seg"), key=os.path.getsize).open("r+b") as segment:
        start = segment.read(101)
        assert int.from_bytes(start[1:4], "little") == 4000, "the first frame is not the dead value"
        os.pwrite(segment.fileno(), bytes([start[100] ^ 1]), 100)


def store_behind_a_dead_value(lab: Lab, tenant: Tenant) -> dict[str, bytes]:
    values = {f"k{number}": os.urandom(4000) for number in range(50)}
    lab.insist(tenant, "SET", "k0", os.urandom(4000))
    for key, value in values.items():
        lab.insist(tenant, "SET", key, value)
    # A checkpoint then has them all.
    time.sleep(25)
    return values


@pytest.mark.bug("B66")
def test_a_move_that_meets_a_dead_block_leaves_the_tenant_writable(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = lab.tenants[0]
    values = store_behind_a_dead_value(lab, tenant)
    lab.stop("host-0")
    flip_a_dead_bit(lab, "host-0", tenant)
    lab.start("host-0")
    assert lab.insist(tenant, "MGET", *values) == list(values.values())
    writes = lab.probe(tenant, "INCR", "n")
    eventually("writes are taken", lambda: writes.seen().successes)
    lab.operate("tenant", "move", tenant.name, "--to", "host-1")
    writes.restart()
    assert within(60, lambda: writes.seen().successes > 20), writes.seen()


@pytest.mark.bug("B68")
def test_a_mirror_that_has_every_live_byte_is_enough(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=2)
    tenant = lab.tenants[0]
    values = store_behind_a_dead_value(lab, tenant)
    lab.kill(*lab.hosts)
    shutil.rmtree(lab.disk("host-0"))
    flip_a_dead_bit(lab, "host-1", tenant)
    lab.start(*lab.hosts)
    is_served = within(45, lambda: lab.ask(tenant, "MGET", *values) == list(values.values()))
    assert is_served, lab.ask(tenant, "GET", "k1")


@pytest.mark.bug("B67")
def test_a_mirror_that_has_every_live_byte_takes_over_from_an_owner_that_is_gone(labs: Labs) -> None:
    lab = labs.start("--copies=2")
    tenant = lab.tenants[0]
    values = store_behind_a_dead_value(lab, tenant)
    owner, (_, mirror) = lab.owner(tenant), sorted(lab.others(tenant), key=lambda it: lab.held(it, tenant))
    others = lab.others(tenant)
    lab.kill(*lab.hosts)
    flip_a_dead_bit(lab, mirror, tenant)
    lab.start(*others)
    assert lab.insist(via(tenant, mirror), "MGET", *values) == list(values.values())
    assert lab.insist(via(tenant, mirror), "SET", "key", "value") == "OK"
    assert lab.owner(tenant) != owner


@pytest.mark.bug("B118")
def test_an_only_copy_on_a_read_only_disk_is_read_and_moved_off_it(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2, disks={"host-0": Disk("ext4", 100, "-e", "remount-ro")})
    tenant, body = lab.tenants[0], os.urandom(500_000)
    bucket = Bucket(lab, via(tenant, "host-1"))
    bucket.insist("object", body)
    time.sleep(25)
    make_read_only(lab.disks["host-0"])
    eventually("it says so", lambda: lab.monitor("host-0", "/health")[0] == 503)
    assert "disk failing" in lab.admin("status")
    eventually("it is read", lambda: bucket.call("GET", "object") == (200, body))
    eventually(
        "it has moved", lambda: lab.operate("tenant", "move", tenant.name, "--to", "host-1").returncode == 0
    )
    bucket.insist("second", body)


@pytest.mark.bug("B69")
def test_a_backup_that_meets_a_bad_block_has_it_healed(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    Bucket(lab, tenant).insist("object", os.urandom(24 * MIB))
    time.sleep(12)
    back_up = ["tenant", "backup", tenant.name, "--out", str(labs.folder / "backup")]
    lab.admin(*back_up)
    with max(lab.region(tenant.host, tenant).iterdir(), key=os.path.getsize).open("r+b") as segment:
        middle = segment.seek(0, os.SEEK_END) // 2
        os.pwrite(segment.fileno(), bytes([os.pread(segment.fileno(), 1, middle)[0] ^ 1]), middle)
    assert within(45, lambda: lab.operate(*back_up).returncode == 0, pause=2), lab.operate(*back_up).stderr


@pytest.mark.bug("B70")
def test_a_takeover_sends_no_copy_to_a_host_without_room(labs: Labs) -> None:
    lab = labs.start(hosts=4, tenants=4, disks={"host-3": Disk("ext4", 200)})
    large, small = lab.tenants[0], lab.tenants[3]
    bucket = Bucket(lab, large)
    for number in range(16):
        bucket.insist(f"o{number}", bytes(20 * MIB))
    lab.insist(small, "SET", "a", "b")
    assert lab.operate("tenant", "move", large.name, "--to", "host-3").returncode != 0
    time.sleep(10)
    lab.settle()
    assert not lab.held("host-3", large) and lab.held("host-2", small)
    lab.kill("host-0", "host-1")
    assert not within(35, lambda: lab.disks["host-3"].free() < 16 * MIB), "its disk has been filled"
    lab.insist(small, "SET", "a", "x" * 200)


@pytest.mark.bug("B71")
def test_replacing_a_dead_mirror_voids_no_upload_or_watch(labs: Labs) -> None:
    lab = labs.start(hosts=4)
    tenant = lab.tenants[0]
    bucket, watcher = Bucket(lab, tenant), lab.connect(tenant)
    mirror = eventually(
        "a mirror has a copy", lambda: next(filter(lambda it: lab.held(it, tenant), lab.others(tenant)), None)
    )
    assert watcher.many([("SET", "w", 1), ("WATCH", "w")]) == ["OK", "OK"]
    threading.Timer(2, lab.kill, [mirror]).start()
    assert bucket.put_slowly("object", 35 * MIB, MIB) == (200, b"")
    assert watcher.many([("MULTI",), ("SET", "w", 2), ("EXEC",)])[-1] == ["OK"]


@pytest.mark.bug("B72")
def test_an_only_mirror_whose_disk_hangs_is_replaced_soon(labs: Labs) -> None:
    lab = labs.start("--copies=2", tenants=3, disks={"host-0": Disk("ext4", 400)})
    tenant = lab.tenants[1]
    writes = lab.probe(tenant, "INCR", "n")
    time.sleep(12)
    assert lab.owner(tenant) == "host-1" and lab.held("host-0", tenant)
    writes.restart()
    lab.disks["host-0"].freeze()
    time.sleep(20)
    # Twice the promised time.
    assert writes.seen().longest_gap < 8


@pytest.mark.bug("B196")
@pytest.mark.parametrize("at", [1, 100], ids=["header", "body"])
def test_a_last_copy_with_a_bad_dead_block_can_be_backed_up(labs: Labs, at: int) -> None:
    lab = labs.start(hosts=2)
    tenant, mirror = lab.tenants[0], lab.others(lab.tenants[0])[0]
    lab.settle()
    lab.insist(tenant, "SET", "k0", os.urandom(4000))
    values = {f"k{number}": os.urandom(4000) for number in range(50)}
    for key, value in values.items():
        lab.insist(tenant, "SET", key, value)
    lab.stop(mirror)
    lab.kill(tenant.host)
    with max(lab.region(mirror, tenant).glob("*.seg"), key=lambda it: it.stat().st_size).open(
        "r+b"
    ) as segment:
        os.pwrite(segment.fileno(), bytes([segment.read(at + 1)[at] ^ 1]), at)
    lab.start(mirror)
    assert len(lab.insist(tenant, "GET", "k0")) == 4000
    backup = lab.folder / "backup"
    words = "tenant", "backup", tenant.name, "--out", str(backup)
    assert within(10, lambda: lab.operate("--timeout=5s", *words).returncode == 0)

    lab.admin("verify-backup", str(backup))
    lab.start(tenant.host)
    lab.settle()
    lab.insist(tenant, "DEL", *values)
    # Cleaning and the tenant's way home each void a consent.
    eventually(
        "it is restored", lambda: restore(lab, tenant, backup, consent(lab, tenant, backup)[0])[0] == 0
    )
    assert lab.insist(tenant, "MGET", *values) == list(values.values())
