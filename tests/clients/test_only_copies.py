"""A tenant's only copy is never shut out, written over or left unsynced."""

import mmap
import os
import time
from contextlib import closing
from pathlib import Path

import pytest
from disks import MIB, Disk, run
from lab import Lab, Labs
from test_disks_hung_folders import begin_fault, restart_with_bad_disk
from waiting import eventually, within


@pytest.mark.bug("B806")
def test_revoke_refuses_the_target_of_an_only_copys_move(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2, rtt="100ms")
    tenant = lab.tenants[0]
    with closing(lab.connect(tenant)) as client:
        assert client.many([("SET", it, bytes(MIB)) for it in range(40)]) == ["OK"] * 40
    move = "tenant", "move", tenant.name, "--to", "host-1"
    lab.spawn(lab.program, "--config", lab.cluster["admin_config"], *move)
    eventually("the copy has begun", lambda: lab.held("host-1", tenant))
    ran = lab.operate("host", "revoke", "host-1", "--yes")
    assert ran.returncode == 1 and "only copy" in ran.stderr, ran.stdout + ran.stderr
    assert lab.insist(tenant, "STRLEN", 39) == MIB


@pytest.mark.root
@pytest.mark.needs("mkfs.btrfs")
@pytest.mark.bug("B807")
def test_a_drain_leaves_an_only_copys_unreadable_block_alone(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2, disks={"host-0": (disk := Disk("btrfs", 256))})
    tenant, values = lab.tenants[0], {f"k{it}": os.urandom(1000) for it in range(10)}
    # A new generation, whose scrub has yet to begin.
    lab.move(tenant, "host-0")
    for key, value in values.items():
        lab.insist(tenant, "SET", key, value)
    folder = lab.region("host-0", tenant)
    (path,) = eventually("written", lambda: [it for it in folder.glob("*.seg") if it.stat().st_size > 11000])
    run("sync", "--file-system", path)
    before = path.read_bytes()
    with open(str(disk.image), "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        at = image.find(before[(len(before) - 1) // 4096 * 4096 :])
        assert at > 0

        def flip() -> None:
            """The filesystem's checksum turns a wrong bit into EIO."""
            image[at] ^= 1
            with path.open("rb") as segment:
                os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

        flip()
        lab.ask(tenant, "SET", "more", "x")
        lab.operate("--timeout=1s", "host", "drain", "host-0")
        flip()
    lab.kill("host-0")
    lab.start("host-0")
    assert lab.insist(tenant, "MGET", *values) == list(values.values())


@pytest.mark.root
@pytest.mark.bug("B810")
def test_files_that_were_put_back_outlast_a_power_cut(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=1, disks={"host-0": (disk := Disk("ext4", 200))})
    tenant, elsewhere = lab.tenants[0], labs.folder / "elsewhere"
    lab.insist(tenant, "SET", "old", bytes(1000))
    lab.stop("host-0")
    run("mv", lab.region("host-0", tenant), elsewhere)
    lab.start("host-0")
    eventually("it is refused", lambda: lab.status_of(tenant)["state"] == "refused")
    run("mv", elsewhere, lab.region("host-0", tenant))
    lab.insist(tenant, "SET", "new", "y")
    lab.kill("host-0")
    disk.cut_power()
    disk.unmount()
    disk.mount()
    lab.start("host-0")
    assert lab.insist(tenant, "MGET", "old", "new") == [bytes(1000), b"y"]


def start_with_fault(lab: Lab, fault: str) -> Path:
    restart_with_bad_disk(lab, "host-0")
    lab.stop("host-0")
    # The fault must be there from the first moment, and its name has the process's id.
    prefix = "sh", "-c", f'touch "$BAD_DISKS/$$.{fault}" && exec "$@"', "-"
    lab.start(
        "host-0",
        prefix=prefix,
        env={"LD_PRELOAD": str(lab.folder / "bad_disk.so"), "BAD_DISKS": str(lab.folder)},
    )
    return begin_fault(lab, "host-0", fault)


@pytest.mark.bug("B1084")
def test_an_only_copy_that_cannot_be_synced_at_its_boot_is_moved(labs: Labs) -> None:
    tenant = (lab := labs.start("--copies=1", hosts=2)).tenants[0]
    lab.insist(tenant, "SET", "key", bytes(100_000))
    start_with_fault(lab, "fails-writes")
    eventually("it has left", lambda: lab.owner(tenant) == "host-1")
    assert lab.insist(tenant, "GET", "key") == bytes(100_000)


@pytest.mark.bug("B1086")
def test_an_only_copy_leaves_a_disk_whose_syncs_hang(labs: Labs) -> None:
    tenant = (lab := labs.start("--copies=1", hosts=2)).tenants[0]
    restart_with_bad_disk(lab, "host-0")
    lab.move(tenant, "host-0")
    lab.insist(tenant, "SET", "key", "value")
    time.sleep(1)
    begin_fault(lab, "host-0", "hangs")
    assert within(30, lambda: lab.owner(tenant) == "host-1"), "it stays on the hung disk"
    assert lab.insist(tenant, "GET", "key") == b"value"


@pytest.mark.bug("B1086")
@pytest.mark.parametrize("fault", ["hangs", "fails-writes"])
def test_an_unsynced_only_copy_is_read_and_takes_writes_once_its_disk_works(labs: Labs, fault: str) -> None:
    tenant = (lab := labs.start("--copies=1", hosts=1)).tenants[0]
    lab.insist(tenant, "SET", "key", bytes(100_000))
    flag = start_with_fault(lab, fault)
    eventually("the fault is found", lambda: "the disk is failing" in lab.log("host-0"))
    assert lab.insist(tenant, "GET", "key") == bytes(100_000)
    assert "TRYAGAIN" in str(lab.ask(tenant, "SET", "key", "refused"))
    flag.unlink()
    assert lab.insist(tenant, "APPEND", "key", "x") == 100_001
