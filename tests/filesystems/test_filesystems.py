"""A fleet on real filesystems, each on a loop device of its own. Run it with scripts/test-filesystems."""

import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import redis
import waiting
from disks import MIB, MKFS, Disk, run
from fleet import KEELBOX, Fleet, Tenant, running
from programs import Runner, python, shell
from redis.backoff import NoBackoff
from redis.retry import Retry
from waiting import within

# The smallest that XFS allows.
DISK_BYTES = 320 * MIB
# Only ends a test that would otherwise hang.
PATIENCE_SECONDS = 120
COMMIT_TAG, FRAME_OVERHEAD = 0x11, 20


def eventually(what: str, holds: Callable[[], object]) -> None:
    waiting.eventually(what, holds, PATIENCE_SECONDS)


def is_in_a_commit(segment: bytes, offset: int) -> bool:
    start = end = 0
    while end <= offset:
        start, end = end, end + int.from_bytes(segment[end + 1 : end + 4], "little") + FRAME_OVERHEAD
    return segment[start] == COMMIT_TAG


def middle_of(file: Path) -> bytes:
    content = file.read_bytes().rstrip(b"\0")
    middle = len(content) // 2 // 4096 * 4096
    # A commit that has been folded is dead, so only the scrub would read it.
    while file.suffix == ".seg" and is_in_a_commit(content, middle):
        middle += 4096
    return content[middle : middle + 512]


def flip_bits(disk: Disk, *files: Path) -> None:
    """Damages the middle of each file beneath the filesystem, which on btrfs makes it unreadable.

    Every copy of those bytes is damaged, and one may lie in another of the files.
    """
    middles = [middle_of(file) for file in files]
    disk.unmount()
    assert disk.image
    image = disk.image.read_bytes()
    with disk.image.open("r+b", buffering=0) as device:
        for sought in middles:
            at = image.index(sought)
            while at >= 0:
                os.pwrite(device.fileno(), bytes([sought[0] ^ 1]), at)
                at = image.find(sought, at + len(sought))
    disk.mount()


@pytest.fixture(params=MKFS)
def disk(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Disk]:
    # The smallest blocks that it can have.
    options = ["-b", "1024"] if request.param == "ext4" else []
    made = Disk(request.param, DISK_BYTES // MIB, *options, image=tmp_path / "image")
    made.install(tmp_path / "mount")
    yield made
    # This shows only if the test fails.
    subprocess.run(
        shell("df -k .; btrfs filesystem df . 2>&- || true; du -ak . | grep -v /spares/"), cwd=made.path
    )
    made.unmount()
    (tmp_path / "image").unlink()


@contextmanager
def fleet_on(disk: Disk, nodes: list[str], *flags: str) -> Iterator[Fleet]:
    """A fleet whose `nodes` have their folders on `disk`. A second call starts the same one again."""
    folder = disk.path.with_name("fleet")
    if not folder.exists():
        folder.mkdir()
        with running(folder, *flags):
            pass
        for node in nodes:
            shutil.move(folder / node, disk.path)
            (folder / node).symlink_to(disk.path / node)
        run("sync", "-f", disk.path)
    with running(folder, "--threads", "2", *flags) as fleet:
        yield fleet


def client(fleet: Fleet, tenant: Tenant) -> Any:
    return fleet.redis(tenant, retry=Retry(NoBackoff(), 0))


def is_taken(command: Callable[[], object]) -> bool:
    try:
        command()
    except (redis.ConnectionError, redis.exceptions.TryAgainError):
        return False
    except redis.ResponseError as error:
        assert str(error).startswith("UNKNOWN"), error
        return False
    return True


def insist(command: Callable[..., object], *arguments: object) -> None:
    eventually(f"{command.__name__} is taken", lambda: is_taken(lambda: command(*arguments)))


def batch(number: int) -> dict[bytes, bytes]:
    """Small records with random keys, which spread over the whole tree."""
    rng = random.Random(number)
    return {rng.randbytes(16): rng.randbytes(100) for _ in range(2000)}


def fill_with_records(records: Any) -> int:
    """Writes batches until the host has no room, and returns how many it took."""
    for number in itertools.count():
        for _ in range(30):
            if is_taken(lambda: records.mset(batch(number))):  # noqa: B023
                break
            time.sleep(0.1)
        else:
            return number
    raise AssertionError


def replicas(fleet: Fleet) -> dict[str, Any]:
    return dict(json.loads(fleet.admin("status", "--json"))["ledger"][0]["replicas"])


def votes(fleet: Fleet, replica: str) -> bool:
    return (replicas(fleet)[replica] or {}).get("state") in ("leader", "follower")


def test_power_cuts_under_load_lose_no_acknowledged_write(disk: Disk) -> None:
    nodes = [f"{kind}-{number}" for kind in ["host", "ledger"] for number in range(3)]
    acknowledged: dict[str, dict[bytes, bytes]] = {}

    def write(fleet: Fleet, tenant: Tenant, seed: str) -> None:
        records, rng = client(fleet, tenant), random.Random(seed)
        with suppress(redis.RedisError):
            while True:
                key, value = rng.randbytes(16), rng.randbytes(rng.choice([10, 1000, 40_000]))
                records.set(key, value)
                acknowledged[tenant.name][key] = value

    for cut in range(5):
        with fleet_on(disk, nodes) as fleet:
            for tenant in fleet.tenants:
                written = acknowledged.setdefault(tenant.name, {})
                assert not written or client(fleet, tenant).mget(list(written)) == list(written.values())
            writers = [
                threading.Thread(target=write, args=(fleet, tenant, f"{cut} {tenant.name} {number}"))
                for tenant in fleet.tenants
                for number in range(3)
            ]
            for writer in writers:
                writer.start()
            eventually("writes are taken", lambda: sum(map(len, acknowledged.values())) > 300 * (cut + 1))  # noqa: B023
            disk.cut_power()
            for node in fleet.cluster["hosts"] + fleet.cluster["ledger"]:
                node["pid"].send_signal(signal.SIGKILL)
            for writer in writers:
                writer.join()
        disk.unmount()
        disk.mount()


def read_ahead(file: Path) -> None:
    """Reads a file through in small steps, which leaves it in the system's cache in units of many blocks."""
    with file.open("rb", buffering=0) as opened:
        for offset in range(0, file.stat().st_size, 10_000):
            with suppress(OSError):
                os.pread(opened.fileno(), 10_000, offset)


@pytest.mark.parametrize("is_cached", [False, True])
def test_a_flipped_bit_is_healed_on_a_host_and_on_a_replica(disk: Disk, is_cached: bool) -> None:
    nodes, values = (
        ["host-0", "ledger-0"],
        {b"%d" % n: random.Random(n).randbytes(10_000) for n in range(300)},
    )
    with fleet_on(disk, nodes) as fleet:
        records = client(fleet, fleet.tenants[0])
        for key, value in values.items():
            records.set(key, value)
    segment = max(disk.path.glob("host-0/tenants/t00000/*.seg"), key=lambda path: path.stat().st_size)
    intact = segment.read_bytes()
    flip_bits(disk, segment, min(disk.path.glob("ledger-0/group-0/log-*")))
    if is_cached:
        read_ahead(segment)
    with fleet_on(disk, nodes, "--verify", "full") as fleet:
        assert client(fleet, fleet.tenants[0]).mget(list(values)) == list(values.values())
        eventually("the replica votes", lambda: votes(fleet, "ledger-0"))
        assert not segment.exists() or segment.read_bytes() == intact


# Only btrfs has a quota that holds for root.
@pytest.mark.parametrize(
    ("disk", "limit"), [*((kind, "size") for kind in MKFS), ("btrfs", "quota")], indirect=["disk"]
)
def test_a_tenant_that_fills_the_disk_gives_it_back_by_deleting(disk: Disk, limit: str) -> None:
    if limit == "quota":
        run("btrfs", "quota", "enable", disk.path)
        run("btrfs", "qgroup", "limit", "120M", disk.path)
    with fleet_on(disk, ["host-0"], "--hosts", "1", "--tenants", "2") as fleet:
        greedy, neighbour = (client(fleet, tenant) for tenant in fleet.tenants)
        neighbour.set("early", 1)
        batches = fill_with_records(greedy)
        assert batches > 50
        insist(neighbour.get, "early")
        for number in range(batches + 1):
            insist(greedy.delete, *batch(number))
        for number in range(batches // 4):
            insist(neighbour.mset, batch(number))
        assert (greedy.dbsize(), neighbour.get("early")) == (0, b"1")


def test_a_host_that_something_else_has_filled_still_reads_and_deletes(disk: Disk) -> None:
    with fleet_on(disk, ["host-0"], "--hosts", "1", "--tenants", "1") as fleet:
        records, value = client(fleet, fleet.tenants[0]), random.Random(0).randbytes(MIB)
        for key in range(100):
            insist(records.set, key, value)
        disk.fill()
        for key in range(1, 100):
            insist(records.delete, key)
        insist(records.set, "new", value)
        assert records.mget(0, 1, "new") == [value, None, value]


def kill_a_host_with_a_key(disk: Disk, *flags: str) -> None:
    with fleet_on(disk, ["host-0"], *flags) as fleet:
        records = client(fleet, fleet.tenants[0])
        insist(records.set, "key", "kept")
        fleet.cluster["hosts"][0]["pid"].send_signal(signal.SIGKILL)
    # With two such names in a folder, XFS needs a block for a third.
    logs = list(disk.path.glob("host-0/log/*"))
    if len(logs) == 1:
        logs[0].with_name("x" * len(logs[0].name)).touch()


def test_a_host_that_was_killed_starts_on_a_disk_with_no_free_block(disk: Disk) -> None:
    flags = ["--hosts", "1", "--tenants", "1"]
    kill_a_host_with_a_key(disk, *flags)
    disk.fill()
    with fleet_on(disk, ["host-0"], *flags) as fleet:
        records = client(fleet, fleet.tenants[0])
        insist(records.get, "key")
        assert records.get("key") == b"kept"
        insist(records.delete, "key")


@pytest.mark.bug("B1246", open="the host serves no read")
@pytest.mark.parametrize("disk", ["xfs"], indirect=True)
def test_a_killed_host_whose_ballast_has_gone_serves_reads_on_a_full_disk(disk: Disk) -> None:
    kill_a_host_with_a_key(disk, "--hosts", "1", "--tenants", "1")
    (disk.path / "host-0/ballast").unlink()
    run("sync", "-f", disk.path)
    disk.fill()
    fleet = Fleet(disk.path.with_name("fleet"))
    with ExitStack() as undo:
        for node in fleet.cluster["ledger"] + fleet.cluster["hosts"]:
            undo.callback(undo.enter_context(subprocess.Popen(node["argv"])).kill)
        records = client(fleet, fleet.tenants[0])
        assert within(15, lambda: is_taken(lambda: records.get("key"))), "the host serves no read"
        assert records.get("key") == b"kept"


@pytest.mark.bug("B1085")
@pytest.mark.parametrize("disk", ["xfs"], indirect=True)
def test_cleaning_on_a_full_disk_takes_no_more_blocks_than_it_needs(disk: Disk) -> None:
    with fleet_on(disk, ["host-0"], "--hosts", "1", "--tenants", "1") as fleet:
        records, value = client(fleet, fleet.tenants[0]), os.urandom(8000)
        for first in range(0, 4000, 50):
            insist(records.mset, dict.fromkeys(range(first, first + 50), value))
        disk.fill(leave=8 * MIB)
        old = set(disk.path.rglob("*.seg"))
        insist(records.delete, *range(0, 4000, 4))
        eventually("it is cleaned", lambda: sum(not path.exists() for path in old) >= 6)
    new = [path.stat() for path in set(disk.path.rglob("*.seg")) - old]
    assert sum(it.st_blocks * 512 for it in new) < 1.02 * sum(it.st_size for it in new)


def test_a_write_that_is_larger_than_the_free_space_is_refused_and_harms_nothing(disk: Disk) -> None:
    with fleet_on(disk, ["host-0"], "--hosts", "1", "--tenants", "1") as fleet:
        records, value = client(fleet, fleet.tenants[0]), random.Random(0).randbytes(MIB)
        for key in range(20):
            insist(records.set, key, value)
        with (disk.path / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk.path).free - 36 * MIB)
        # The host looks at its free space before it writes this much.
        insist(records.set, 0, value)
        with pytest.raises(redis.exceptions.TryAgainError, match="disk is full"):
            records.mset({f"large {key}": value for key in range(60)})
        assert records.delete(*range(1, 20)) == 19
        assert records.mget(0, 1, "large 0") == [value, None, None]


def test_a_write_that_fits_only_once_harms_nothing_where_three_copies_share_the_disk(disk: Disk) -> None:
    with fleet_on(disk, ["host-0", "host-1", "host-2"], "--tenants", "1") as fleet:
        records, value = client(fleet, fleet.tenants[0]), random.Random(0).randbytes(MIB)
        for key in range(20):
            insist(records.set, key, value)
        with (disk.path / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk.path).free - 90 * MIB)
        large = {f"large {key}": value for key in range(60)}
        # The owner cannot know that its mirrors share its disk, so it admits the write, which may fail.
        with suppress(redis.TimeoutError):
            is_taken(lambda: records.mset(large))
        insist(records.delete, *range(1, 20), *large)
        insist(records.set, "new", value)
        assert records.mget(0, 1, "large 0", "new") == [value, None, None, value]


@pytest.mark.parametrize("restarts", [False, True])
def test_deletes_go_on_after_something_else_fills_the_disk_under_load(disk: Disk, restarts: bool) -> None:
    flags = ["--hosts", "1", "--tenants", "4"]
    acknowledged: dict[str, dict[bytes, bytes]] = {}

    def write(fleet: Fleet, tenant: Tenant, value_bytes: int) -> None:
        records, rng = client(fleet, tenant), random.Random(f"{tenant.name} {value_bytes}")
        with suppress(redis.RedisError):
            while True:
                key, value = rng.randbytes(16), rng.randbytes(value_bytes)
                records.set(key, value)
                acknowledged[tenant.name][key] = value

    def read_and_delete(fleet: Fleet) -> None:
        for tenant in fleet.tenants:
            records, written = client(fleet, tenant), acknowledged[tenant.name]
            insist(records.get, "any")
            assert records.mget(list(written)) == list(written.values())
            insist(records.delete, *written)
        for tenant in fleet.tenants:
            insist(client(fleet, tenant).set, "new", bytes(MIB))

    def written_bytes() -> int:
        return sum(len(value) for written in acknowledged.values() for value in list(written.values()))

    with fleet_on(disk, ["host-0"], *flags) as fleet:
        acknowledged.update({tenant.name: {} for tenant in fleet.tenants})
        # Two tenants write only what the log takes, and two write larger commits as well.
        loads = zip(fleet.tenants * 2, [20_000] * 6 + [300_000] * 2, strict=True)
        writers = [threading.Thread(target=write, args=(fleet, *load)) for load in loads]
        for writer in writers:
            writer.start()
        eventually("writes are taken", lambda: written_bytes() > 80 * MIB)
        with (disk.path / "filler").open("wb") as filler, suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, DISK_BYTES)
        disk.fill()
        for writer in writers:
            writer.join()
        if not restarts:
            return read_and_delete(fleet)
        fleet.cluster["hosts"][0]["pid"].send_signal(signal.SIGKILL)
    with fleet_on(disk, ["host-0"], *flags) as fleet:
        read_and_delete(fleet)


@pytest.mark.parametrize("filler", ["program", "other"])
def test_a_volume_on_a_full_disk_opens_reads_and_deletes(disk: Disk, filler: str) -> None:
    with fleet_on(disk, ["host-0"], "--hosts", "1", "--tenants", "1") as fleet:
        runner = Runner(fleet, fleet.tenants[0])
        runner.output(shell("echo kept > small; head -c 60M /dev/urandom > large; cp small other"))
        if filler == "other":
            disk.fill()
            eventually("it is full", lambda: not is_taken(lambda: client(fleet, runner.tenant).set("a", 1)))
        status, _, errors = runner.finish(shell("cat /dev/urandom > endless"))
        assert status != 0 and "No space left" in errors, errors
        assert runner.output(shell("cat small; : > other; rm -f large endless")) == "kept\n"
        eventually("it takes writes", lambda: runner.finish(shell("head -c 5M /dev/urandom > new"))[0] == 0)


def test_replacements_on_a_full_disk_leave_room_for_deletes(disk: Disk) -> None:
    with fleet_on(disk, ["host-0"], "--hosts", "1", "--tenants", "2") as fleet:
        records, neighbour = (client(fleet, tenant) for tenant in fleet.tenants)
        neighbour.set("key", 1)
        value, count = os.urandom(8000), 0
        while is_taken(partial(records.mset, {count + key: value for key in range(50)})):
            count += 50
        # Far apart, so that no segment becomes worth cleaning.
        for first in range(0, count // 4, 10):
            replace = records.pipeline()
            for number in range(first, first + 10):
                replace.delete(number * 101 % count).set(f"new {number}", value)
            with suppress(redis.exceptions.ExecAbortError):
                is_taken(replace.execute)
        insist(neighbour.delete, "key")
        insist(records.flushdb)
        insist(neighbour.set, "key", 2)


MAPPED_STORES = """
import mmap, os
with open("large", "r+b") as file, mmap.mmap(file.fileno(), 0) as pages:
    count = len(pages) // 4096
    for number in range(count // 3):
        pages[number * 1009 % count * 4096] ^= 1
        if number % 100 == 0:
            print(end=".")
"""


@pytest.mark.bug("B1085")
def test_stores_through_a_mapping_go_on_when_the_disk_is_full(disk: Disk) -> None:
    with fleet_on(disk, ["host-0"], "--hosts", "1", "--tenants", "1") as fleet:
        runner = Runner(fleet, fleet.tenants[0])
        assert "No space left" in runner.finish(shell("cat /dev/urandom > large"))[2]
        runner.output(python(MAPPED_STORES))
        runner.output(shell("rm large"))
        eventually("it takes writes", lambda: runner.finish(shell("head -c 5M /dev/urandom > new"))[0] == 0)


def test_a_fleet_starts_on_disks_whose_parent_is_squashfs(tmp_path: Path) -> None:
    folder, contents, parent = (tmp_path / name for name in ["fleet", "contents", "parent"])
    folder.mkdir()
    parent.mkdir()
    with running(folder) as fleet:
        nodes = fleet.cluster["ledger"] + fleet.cluster["hosts"]
    for node in nodes:
        (contents / node["name"]).mkdir(parents=True)
    run("mksquashfs", contents, tmp_path / "image")
    with ExitStack() as undo:
        run("mount", "-o", "loop", tmp_path / "image", parent)
        undo.callback(run, "umount", "--recursive", parent)
        processes = []
        for node in nodes:
            run("mount", "--bind", node["disk"], parent / node["name"])
            argv = [str(parent / node["name"]) if word == node["disk"] else word for word in node["argv"]]
            processes.append(undo.enter_context(subprocess.Popen(argv)))
            undo.callback(processes[-1].kill)

        def takes_writes() -> bool:
            assert all(process.poll() is None for process in processes)
            return is_taken(lambda: client(fleet, fleet.tenants[0]).set("key", 1))

        eventually("it takes writes", takes_writes)


def test_a_full_replica_drops_what_has_expired_and_comes_back(disk: Disk) -> None:
    with fleet_on(
        disk, ["ledger-0"], "--tenants", "300", "--copies", "1", "--anchor-retention", "20s"
    ) as fleet:
        bench = [KEELBOX, "bench", "--cluster", fleet.cluster_file, "--total-rate", "15000", "--reads", "0"]
        with subprocess.Popen([*map(str, bench), "--duration", "10m"], stdout=subprocess.DEVNULL) as load:
            try:
                eventually("a volume closes", lambda: any(disk.path.glob("ledger-0/*/anchors-*[0-9]")))
            finally:
                load.kill()
        volume = min(disk.path.glob("ledger-0/*/anchors-*[0-9]"))
        disk.fill()
        records = client(fleet, fleet.tenants[0])
        eventually("it is dropped", lambda: is_taken(lambda: records.incr("count")) and not volume.exists())
        (disk.path / "filler").unlink()
        applied = max(status["applied"] for status in replicas(fleet).values() if status)
        eventually(
            "it catches up",
            lambda: votes(fleet, "ledger-0") and replicas(fleet)["ledger-0"]["applied"] >= applied,
        )


def test_a_scratch_file_does_not_make_a_roomy_btrfs_seem_full(tmp_path: Path) -> None:
    disk = Disk("btrfs", 3000, image=tmp_path / "image")
    disk.install(tmp_path / "mount")
    with ExitStack() as undo:
        undo.callback((tmp_path / "image").unlink)
        undo.callback(disk.unmount)
        fleet = undo.enter_context(fleet_on(disk, ["host-0"], "--hosts", "1", "--copies", "1"))
        records, refusals = client(fleet, fleet.tenants[0]), 0
        insist(records.set, "key", 1)
        run("sync", "-f", disk.path)
        run("fallocate", "-l", str(shutil.disk_usage(disk.path).free - 690 * MIB), disk.path / "filler")
        script = "for _ in $(seq 8); do head -c 300M /dev/zero >scratch; sleep 1; rm scratch; done"
        with subprocess.Popen(shell(script), cwd=disk.path) as neighbour:
            while neighbour.poll() is None:
                refusals += not is_taken(lambda: records.set("key", os.urandom(20_000)))
        assert refusals == 0
        assert len(records.get("key")) == 20_000
