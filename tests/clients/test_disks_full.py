"""On a full disk a delete works, and makes room."""

import itertools
import os
import sys
import time
from contextlib import suppress

import pytest
from bucket import Bucket
from disks import MIB, Disk
from lab import Labs
from operating import await_refusal, ledger_going_back, save_ledger
from programs import python, read_line
from raw import Error, Word
from run_lab import children, proxied
from waiting import eventually, within

pytestmark = [pytest.mark.root, pytest.mark.timeout(300)]
VALUE = os.urandom(20_000)


def mset(numbers: range) -> list[Word]:
    return ["MSET", *(word for number in numbers for word in (f"k{number}", VALUE))]


@pytest.mark.bug("B77")
def test_deleting_every_tenth_value_makes_room(labs: Labs) -> None:
    lab = labs.start(hosts=1, disks={"host-0": Disk("ext4", 400)})
    tenant = lab.tenants[0]
    client, count = lab.connect(tenant), 0
    while within(12, lambda: client(*mset(range(count, count + 10))) == "OK", pause=0.5):  # noqa: B023
        count += 10
    assert "disk is full" in lab.ask(tenant, *mset(range(count, count + 10)))
    for first in range(0, count, 1000):
        lab.insist(tenant, "DEL", *(f"k{number}" for number in range(first, min(count, first + 1000), 10)))
    lab.insist(tenant, "SET", "new", VALUE)


@pytest.mark.bug("B77")
@pytest.mark.flood
def test_deleting_objects_beside_copied_ones_makes_room(labs: Labs) -> None:
    lab = labs.start(hosts=1, disks={"host-0": Disk("ext4", 200)})
    bucket, body, count = Bucket(lab, lab.tenants[0]), os.urandom(100_000), 0
    while within(10, lambda: bucket.put(f"o{count}", body).status == 200, pause=0.5):  # noqa: B023
        for copy in range(0 if count % 3 else 2):
            bucket.call("PUT", f"copy{copy}-{count}", headers={"x-amz-copy-source": f"/bucket/o{count}"})
        count += 1
    doomed = [number for number in range(count) if number % 3]
    for number in doomed:
        eventually("it is deleted", lambda: bucket.call("DELETE", f"o{number}").status == 204)  # noqa: B023
    for number in range(len(doomed) // 4):
        bucket.insist(f"new{number}", body)


@pytest.mark.bug("B77")
def test_a_disk_with_no_inodes_left_takes_deletes(labs: Labs) -> None:
    lab = labs.start(hosts=1, disks={"host-0": Disk("ext4", 200, "-N", "2000")})
    tenant = lab.tenants[0]
    for first in range(0, 3000, 20):
        lab.insist(tenant, *mset(range(first, first + 20)))
    time.sleep(3)
    (other := lab.disk("host-0") / "other").mkdir()
    with suppress(OSError):
        for number in itertools.count():
            (other / str(number)).touch()
    assert any(isinstance(lab.ask(tenant, "SET", f"n{number}", VALUE), Error) for number in range(2000))
    for first in range(0, 1500, 100):
        lab.insist(tenant, "DEL", *(f"k{number}" for number in range(first, first + 100)))


@pytest.mark.bug("B78")
@pytest.mark.flood
def test_deletes_work_while_another_program_keeps_filling_the_disk(labs: Labs) -> None:
    lab = labs.start(hosts=1, disks={"host-0": Disk("ext4", 200)})
    tenant = lab.tenants[0]
    for first in range(0, 3000, 20):
        lab.insist(tenant, *mset(range(first, first + 20)))
    lab.spawn("sh", "-c", 'while :; do head -c 1M /dev/zero >>"$0" 2>&-; done', lab.disk("host-0") / "filler")
    eventually("the disk is full", lambda: lab.disks["host-0"].free() < MIB)
    for number in range(0, 3000, 2):
        lab.insist(tenant, "DEL", f"k{number}")


@pytest.mark.bug("B78")
@pytest.mark.flood
def test_deletes_can_only_be_delayed_by_a_program_that_takes_each_block_as_it_is_freed(labs: Labs) -> None:
    source = """
import contextlib, os, sys
filler = os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_APPEND)
while True:
    with contextlib.suppress(OSError):
        os.write(filler, bytes(1 << 18))
"""
    lab = labs.start(hosts=1, disks={"host-0": Disk("tmpfs", 100)})
    tenant = lab.tenants[0]
    for first in range(0, 3000, 20):
        lab.insist(tenant, *mset(range(first, first + 20)))
    filler = lab.spawn(sys.executable, "-c", source, lab.disk("host-0") / "filler")
    eventually("the disk is full", lambda: lab.disks["host-0"].free() < MIB)
    client, deleted = lab.connect(tenant), 0
    while deleted < 3000 and (reply := client("DEL", f"k{deleted}")) == 1:
        deleted += 1
    assert deleted > 0 and (reply == 1 or reply.startswith(("TRYAGAIN", "UNKNOWN"))), reply
    in_doubt = str(reply).startswith("UNKNOWN")
    filler.kill()
    filler.wait()
    (lab.disk("host-0") / "filler").unlink()
    assert 3000 - deleted - in_doubt <= lab.insist(tenant, "DBSIZE") <= 3000 - deleted
    lab.insist(tenant, "DEL", *(f"k{number}" for number in range(3000)))
    assert lab.insist(tenant, "DBSIZE") == 0


@pytest.mark.bug("B119")
@pytest.mark.flood
def test_a_deleted_tenant_leaves_no_larger_reserve_behind(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=2, disks={"host-0": Disk("tmpfs", 200)})
    visitor, neighbour = lab.tenants

    def values_that_fit() -> int:
        count = 0
        while within(3, lambda: lab.ask(neighbour, "SET", count, bytes(500_000)) == "OK"):  # noqa: B023
            count += 1
        lab.insist(neighbour, "FLUSHDB")
        time.sleep(20)
        return count

    before = values_that_fit()
    for first in range(0, 700_000, 2000):
        lab.ask(
            visitor, "MSET", *(word for n in range(first, first + 2000) for word in (f"{n:060}", "v" * 40))
        )
    lab.admin("tenant", "delete", visitor.name, "--yes")
    time.sleep(30)
    assert values_that_fit() > 0.75 * before


@pytest.mark.bug("B78", open="the run waited for room")
def test_a_run_ends_though_another_program_has_taken_the_room_of_its_writes(labs: Labs) -> None:
    source = """
import os
file = os.open('file', os.O_CREAT | os.O_WRONLY)
print('up')
input()
os.write(file, b'x' * (30 << 20))
os.close(file)
os.unlink('file')
"""
    lab = labs.start(hosts=1, disks={"host-0": Disk("tmpfs", 300)})
    runner = proxied(lab)
    with runner.start(python(source)) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        [sandbox] = children(run.pid)
        runner.proxies[0].flowing.clear()
        run.stdin.write(b"\n")
        eventually("the program ends", lambda: not children(sandbox))
        lab.disks["host-0"].fill()
        runner.proxies[0].flowing.set()
        has_ended = within(5, lambda: run.poll() is not None)
        (lab.disk("host-0") / "filler").unlink()
        assert run.wait(60) == 0
        assert has_ended, "the run waited for room"


@pytest.mark.bug("B1085")
def test_a_run_that_starts_just_after_the_disk_was_filled_is_promised_no_room(labs: Labs) -> None:
    lab = labs.start(hosts=1, disks={"host-0": Disk("tmpfs", 300)})
    runner, filler = proxied(lab), lab.disk("host-0") / "filler"
    write = python("open('file', 'wb').write(b'x' * (20 << 20))")
    for _ in range(3):
        eventually("there is room", lambda: runner.finish(write)[0] == 0)
        with filler.open("wb") as file, suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, lab.disks["host-0"].free())
        lab.disks["host-0"].fill()
        assert "No space left" in runner.finish(write)[2]
        filler.unlink()


@pytest.mark.bug("B1085", open="the stores waited for room")
@pytest.mark.parametrize(("mib", "stores", "stride"), [(30, 2560, 1009), (150, 19200, 2)])
def test_stores_through_a_mapping_go_on_though_another_program_has_filled_the_disk(
    labs: Labs, mib: int, stores: int, stride: int
) -> None:
    """The smaller file seldom stalls."""
    source = f"""
import mmap, os
with open('file', 'w+b', buffering=0) as file:
    for _ in range({mib}):
        file.write(os.urandom(1 << 20))
    pages = mmap.mmap(file.fileno(), 0)
    print('up')
    input()
    for number in range({stores}):
        pages[number * {stride} % {mib * 256} * 4096] ^= 1
        number % 100 or print(end='.')
"""
    lab = labs.start(hosts=1, disks={"host-0": Disk("tmpfs", 300)})
    with proxied(lab).start(python(source)) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        lab.disks["host-0"].fill()
        run.stdin.write(b"\n")
        has_ended = within(10, lambda: run.poll() is not None)
        (lab.disk("host-0") / "filler").unlink()
        assert run.wait(60) == 0
        assert has_ended, "the stores waited for room"


@pytest.mark.bug("B188")
def test_a_full_disk_remembers_the_deletes_that_it_acknowledges(labs: Labs) -> None:
    lab = labs.start(hosts=1, disks={"host-0": Disk("tmpfs", 200)})
    tenant, disk = lab.tenants[0], lab.disk("host-0")
    lab.insist(tenant, "MSET", *(word for number in range(100) for word in (f"k{number}", "session")))
    eventually("the ballast is laid", lambda: (disk / "ballast").stat().st_size > 6 * MIB)
    for number in range(99):
        with suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 16))
        lab.insist(tenant, "DEL", f"k{number}")
        time.sleep(0.1)
    # Room that is given up for the heads must be kept for them.
    assert (disk / "ballast").stat().st_size > 5 * MIB + MIB // 2
    save_ledger(lab)
    lab.insist(tenant, "DEL", "k99")
    lab.stop("host-0")
    with ledger_going_back(lab):
        pass
    lab.start("host-0")
    await_refusal(lab, tenant)
