"""A drain that cannot end says why."""

import random
import threading

import pytest
from disks import MIB, Disk
from installed import install
from lab import Labs
from operating import create
from waiting import eventually


@pytest.mark.bug("B1811")
@pytest.mark.root
@pytest.mark.parametrize("copies", [1, 2])
def test_a_drain_says_at_once_that_no_host_has_room(labs: Labs, copies: int) -> None:
    spare, disk = f"host-{copies}", Disk("tmpfs", 512)
    lab = install(labs, hosts=copies + 1, tenants=0, top=f"copies = {copies}", disks={spare: disk})
    lab.admin("host", "drain", spare)
    tenant = create(lab, "acme", "--host=host-0")
    for number in range(40):
        lab.insist(tenant, "SET", number, random.randbytes(MIB))
    # That is not full, but a copy must leave a part of the disk free.
    disk.fill(leave=100 * MIB)
    eventually("the spare has noticed", lambda: 0 < lab.metric(spare, "keelbox_disk_free_bytes") <= 100 * MIB)
    lab.admin("host", "resume", spare)
    ran = lab.operate("host", "drain", "host-0", "--timeout=3s")
    assert ran.returncode == 1 and "no host has room for acme" in ran.stderr, ran.stderr
    assert f"{spare}, which has the most" in ran.stderr
    (disk.path / "filler").unlink()
    eventually("it goes on", lambda: lab.operate("host", "drain", "host-0").returncode == 0, 60)
    assert len(lab.insist(tenant, "GET", 39)) == MIB


@pytest.mark.bug("B1923")
@pytest.mark.root
def test_a_slow_drain_does_not_take_its_own_booking_for_a_lack_of_room(labs: Labs) -> None:
    slow, spare = Disk("ext4", 1024), Disk("tmpfs", 512)
    lab = install(labs, hosts=2, tenants=0, top="copies = 1", disks={"host-0": slow, "host-1": spare})
    tenant = create(lab, "acme", "--host=host-0")
    for number in range(40):
        lab.insist(tenant, "SET", number, random.randbytes(MIB))
    # There is room for one copy, and not for two.
    spare.fill(leave=160 * MIB)
    # The owner books that room, and then waits for its disk before it names the new holder.
    slow.freeze()
    lab.probe(tenant, "SET", "key", "value")
    (thawing := threading.Timer(4.5, slow.thaw)).start()
    ran = lab.operate("host", "drain", "host-0")
    thawing.join()
    assert ran.returncode == 0, ran.stderr
