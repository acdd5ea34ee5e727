"""An owner admits nothing that its mirrors have no room for."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bucket import Bucket
from disks import MIB, Disk
from lab import Labs
from raw import Error
from waiting import eventually

pytestmark = pytest.mark.root


@pytest.mark.bug("B76")
def test_uploads_side_by_side_leave_the_mirror_its_reserve(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=2, disks={"host-1": Disk("tmpfs", 160)})
    tenant, disk = lab.tenants[0], lab.disks["host-1"]
    bucket = Bucket(lab, tenant, timeout=60)
    least = disk.free()
    with ThreadPoolExecutor(24) as pool:
        puts = [pool.submit(bucket.put, f"object{number}", bytes(160 * MIB)) for number in range(24)]
        while not all(put.done() for put in puts):
            least = min(least, disk.free())
            time.sleep(0.002)
    assert not any(put.result().status == 200 for put in puts)
    # The reserve is 10 MiB.
    assert least > 5 * MIB
    bucket.insist("small", bytes(MIB))


@pytest.mark.bug("B76")
def test_a_new_generation_admits_no_large_write_that_its_full_mirror_cannot_take(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=2, disks={"host-1": Disk("tmpfs", 160)})
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "a", 1)
    lab.disks["host-1"].fill()
    eventually("writes stop", lambda: "disk is full" in lab.ask(tenant, "SET", "b", "x" * 1000))
    lab.admin("tenant", "set-quota", tenant.name, "1GiB")
    reply = lab.ask(tenant, "MSET", *(word for number in range(20) for word in (number, bytes(MIB))))
    assert isinstance(reply, Error) and "disk is full" in reply
    assert lab.held("host-0", tenant) < MIB
