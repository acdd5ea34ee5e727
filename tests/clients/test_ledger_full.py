"""Replicas whose disks have no room."""

import time

import pytest
from disks import Disk
from installed import install
from lab import Labs
from test_ledger_outages import ONE_GROUP, create_many, leader, load
from waiting import eventually, within

pytestmark = pytest.mark.root
REPLICAS = [f"ledger-{number}" for number in range(3)]


@pytest.mark.bug("B898")
def test_a_group_goes_on_though_its_longest_log_is_on_a_disk_that_takes_no_writes(labs: Labs) -> None:
    disks = {name: Disk("tmpfs", 32) for name in REPLICAS}
    lab = install(labs, hosts=1, top=f"copies = 1\n{ONE_GROUP}", disks=disks)
    tenant, full = lab.tenants[0], leader(lab)
    assert lab.insist(tenant, "SET", "k", "v") == "OK"
    writers = load(lab, create_many(lab, 40), rate=400, tenants=40)
    time.sleep(3)
    lab.pause(*(name for name in REPLICAS if name != full))
    time.sleep(0.4)
    lab.kill(*REPLICAS)
    writers.kill()
    disks[full].fill()
    lab.start(*REPLICAS)
    eventually("it takes writes", lambda: lab.ask(tenant, "SET", "other", "v") == "OK")
    assert lab.insist(tenant, "GET", "k") == b"v"


@pytest.mark.bug("B897")
def test_writes_cost_a_full_ledger_no_further_fences(labs: Labs) -> None:
    disks = {name: Disk("tmpfs", 64) for name in REPLICAS}
    lab = install(labs, hosts=1, top=f"copies = 1\n{ONE_GROUP}", disks=disks)
    tenant = lab.tenants[0]

    def writes() -> bool:
        return bool(lab.ask(tenant, "SET", "k", "v") == "OK")

    eventually("it takes writes", writes)
    for disk in disks.values():
        disk.fill(leave=12 << 20)
    eventually(
        "it serves only reads", lambda: not writes() and "only reads" in lab.status_of(tenant)["reason"]
    )
    generation = lab.status_of(tenant)["generation"]
    assert not within(18, writes)
    assert lab.insist(tenant, "GET", "k") == b"v"
    assert lab.status_of(tenant)["generation"] == generation
    for disk in disks.values():
        (disk.path / "filler").unlink()
    eventually("it takes writes again", writes)


@pytest.mark.bug("B1284")
def test_an_excused_replica_comes_back_beside_one_with_no_room_at_all(labs: Labs) -> None:
    lab = install(
        labs, hosts=1, top=f"copies = 1\n{ONE_GROUP}", disks={"ledger-0": (disk := Disk("tmpfs", 64))}
    )
    lab.kill("ledger-2")
    eventually("it is excused", lambda: all("a peer is excused" in lab.log(it) for it in REPLICAS[:2]))
    disk.fill()
    lab.start("ledger-2")
    assert within(30, lambda: lab.monitor("ledger-2", "/health")[0] == 200)
