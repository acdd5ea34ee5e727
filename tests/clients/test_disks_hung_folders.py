"""A hang that no commit meets: of one tenant's folder, or of a disk that nobody writes to."""

import os
import subprocess
from pathlib import Path

import pytest
from bucket import Bucket
from disks import Disk
from lab import Lab, Labs, via
from waiting import eventually, within

pytestmark = pytest.mark.timeout(400)
HANG = "hangs-in-first-folder"


def restart_with_bad_disk(lab: Lab, *hosts: str) -> None:
    """Restarts the fleet's hosts, with nothing of the tenants in their memory or the system's."""
    shim, source = lab.folder / "bad_disk.so", Path(__file__).with_name("bad_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source], check=True)
    lab.stop(*lab.hosts)
    for host in lab.hosts:
        lab.start(host, env={"LD_PRELOAD": str(shim), "BAD_DISKS": str(lab.folder)} if host in hosts else {})
    lab.settle()


def begin_fault(lab: Lab, host: str, fault: str) -> Path:
    (flag := lab.folder / f"{lab.nodes[host]['pid']}.{fault}").touch()
    lab.ending.callback(flag.unlink, missing_ok=True)
    for path in lab.disk(host).glob("tenants/*/*.seg"):
        with path.open("rb") as segment:
            os.posix_fadvise(segment.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return flag


@pytest.mark.bug("B63")
@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_a_tenant_leaves_a_folder_that_hangs_and_its_neighbour_stays(labs: Labs, method: str) -> None:
    lab = labs.start(tenants=2)
    (tenant, neighbour), body = lab.tenants, os.urandom(500_000)
    Bucket(lab, tenant).insist("object", body)
    restart_with_bad_disk(lab, "host-0")
    moves = [["tenant", "move", it.name, "--to", "host-0"] for it in lab.tenants]
    eventually("both are on one host", lambda: all(lab.operate(*move).returncode == 0 for move in moves))
    bucket = Bucket(lab, via(tenant, "host-1"), timeout=3)
    flag = begin_fault(lab, "host-0", HANG)

    def is_served_elsewhere() -> bool:
        answer = bucket.put("new", body) if method == "PUT" else bucket.call("GET", "object")
        return answer == (200, b"" if method == "PUT" else body) and lab.owner(tenant) != "host-0"

    eventually("it is served elsewhere", is_served_elsewhere)
    Bucket(lab, neighbour).insist("object", body)
    assert "disk failing" not in lab.admin("status")
    eventually("the neighbour is at home", lambda: lab.owner(neighbour) == "host-0")
    flag.unlink()
    lab.settle()


@pytest.mark.bug("B63")
def test_a_mirrors_folder_that_hangs_stops_counting_and_its_others_are_still_checked(labs: Labs) -> None:
    lab = labs.start(tenants=2)
    tenant, neighbour = lab.tenants
    for each in lab.tenants:
        Bucket(lab, each).insist("object", os.urandom(500_000))
    restart_with_bad_disk(lab, "host-2")
    eventually("it only mirrors", lambda: "host-2" not in map(lab.owner, lab.tenants) and lab.is_whole())
    begin_fault(lab, "host-2", HANG)
    eventually("the copy stops counting", lambda: lab.status_of(tenant)["copies"] == 2, 90)
    segment = max(lab.region("host-2", neighbour).glob("*.seg"), key=os.path.getsize)
    good = segment.read_bytes()[1000]
    with segment.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([good ^ 1]), 1000)
    eventually("the other copy is healed", lambda: segment.read_bytes()[1000] == good, 90)


def await_rest(lab: Lab, host: str) -> None:
    """Returns once the host writes nothing but `heads`, some time after its tenants' last checkpoints."""
    seen: list[bytes] = []
    listing = ["find", str(lab.disk(host)), "-type", "f", "!", "-name", "heads*", "-printf", "%p %T@"]

    def is_at_rest() -> bool:
        seen.append(subprocess.run(listing, capture_output=True).stdout)
        return seen[-20:] == [seen[-1]] * 20

    assert within(120, is_at_rest, pause=1)


@pytest.mark.bug("B220")
@pytest.mark.root
def test_a_frozen_disk_that_only_reads_meet_is_reported_and_left(labs: Labs) -> None:
    lab = labs.start(disks={"host-0": Disk("ext4", 200)})
    tenant = via(lab.tenants[0], "host-1")
    lab.insist(tenant, "SET", "key", "value")
    await_rest(lab, "host-0")
    lab.probe(tenant, "GET", "key")
    lab.disks["host-0"].freeze()
    eventually("the host says so", lambda: lab.monitor("host-0", "/health")[0] == 503)
    assert "disk failing" in lab.admin("status")
    eventually("the tenant has left", lambda: lab.owner(tenant) != "host-0")
    lab.disks["host-0"].thaw()
    eventually("it is well again", lambda: lab.monitor("host-0", "/health")[0] == 200)
