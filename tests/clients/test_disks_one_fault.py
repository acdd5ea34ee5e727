"""One full, failing, slow or lost disk needs no operator, and stops no tenant for long."""

import json
import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest
from bucket import Bucket
from disks import MIB, Disk
from fleet import Tenant
from lab import Lab, Labs, via
from test_disks_failing import make_read_only
from test_disks_hung_folders import begin_fault, restart_with_bad_disk
from waiting import eventually, within


def store(lab: Lab, tenant: Tenant, mib: int) -> None:
    """One commit, and so one long segment."""
    lab.insist(tenant, "MSET", *(word for key in range(mib * 16) for word in (key, bytes(MIB // 16))))


def long_segment(lab: Lab, host: str, tenant: Tenant, mib: int) -> Path:
    folder = lab.region(host, tenant)
    found: list[Path] = eventually(
        "written", lambda: [it for it in folder.glob("*.seg") if it.stat().st_size > mib * MIB]
    )
    return found[0]


def spoil(path: Path) -> None:
    with path.open("r+b") as file:
        file.seek(40960)
        file.write(bytes(4096))


@pytest.mark.bug("B900")
def test_a_tenant_leaves_a_file_that_can_be_neither_read_nor_healed(labs: Labs) -> None:
    tenant = (lab := labs.start()).tenants[0]
    store(lab, tenant, 2)
    path = long_segment(lab, "host-0", tenant, 2)
    restart_with_bad_disk(lab, "host-0")
    lab.move(tenant, "host-0")
    for fault in f"loses-{path.name}", "loses-files":
        begin_fault(lab, "host-0", fault)
    assert lab.insist(via(tenant, "host-1"), "MGET", *range(32)) == [bytes(MIB // 16)] * 32
    eventually("it has left", lambda: lab.owner(tenant) != "host-0")


@pytest.mark.root
@pytest.mark.bug("B901")
def test_a_full_mirror_takes_a_tenant_from_a_dead_drive(labs: Labs) -> None:
    lab = labs.start(disks={f"host-{it}": Disk("ext4", 200) for it in range(3)})
    store(lab, tenant := lab.tenants[0], 2)
    lab.settle()
    for host in "host-1", "host-2":
        lab.disks[host].fill(leave=3 * MIB)
        assert within(60, lambda: "disk full" in lab.monitor(host, "/health")[1])  # noqa: B023
    lab.disks["host-0"].cut_power()
    lab.insist(via(tenant, "host-1"), "DEL", 1)
    assert lab.insist(via(tenant, "host-1"), "MGET", 0, 1) == [bytes(MIB // 16), None]


@pytest.mark.root
@pytest.mark.bug("B902")
def test_a_dead_drives_free_space_admits_no_writes(labs: Labs) -> None:
    lab = labs.start(disks={"host-1": Disk("ext4", 400), "host-2": (last := Disk("tmpfs", 64))})
    lab.insist(tenant := lab.tenants[0], "SET", "first", 1)
    lab.disks["host-1"].cut_power()
    eventually("it no longer counts", lambda: lab.status_of(tenant)["copies"] == 2)
    last.fill(leave=8 * MIB)
    with closing(lab.connect(tenant)) as client:
        replies = (client("SET", key, bytes(50_000)) for key in range(1000))
        assert "disk is full" in next(it for it in replies if it != "OK")
    assert lab.insist(tenant, "DEL", "first") == 1


@pytest.mark.bug("B904")
def test_a_tenant_that_is_slow_to_verify_moves(labs: Labs) -> None:
    tenant = (lab := labs.start()).tenants[0]
    Bucket(lab, tenant).insist("object", bytes(8 * MIB))
    lab.hosts["host-1"]["argv"] += ["--verify", "full"]
    restart_with_bad_disk(lab, "host-1")
    lab.move(tenant, "host-0")
    begin_fault(lab, "host-1", "reads-2-mb-a-second")
    lab.move(tenant, "host-1")
    assert lab.owner(tenant) == "host-1"


@pytest.mark.bug("B905")
def test_a_tenant_that_has_come_home_to_a_healed_copy_stays(labs: Labs) -> None:
    tenant = (lab := labs.start()).tenants[0]
    store(lab, tenant, 10)
    # Only a host that has been well for so long gets its tenant back at once.
    time.sleep(10)
    before = lab.status_of(tenant)["generation"]
    long_segment(lab, "host-0", tenant, 10).unlink()

    def has_been_away() -> bool:
        status = lab.status_of(tenant)
        return bool(status["generation"] > before and status["host"] == "host-0")

    eventually("it is back", has_been_away)
    time.sleep(5)
    assert lab.status_of(tenant)["generation"] <= before + 6


@pytest.mark.root
@pytest.mark.bug("B906")
def test_writes_do_not_keep_an_only_copy_on_a_read_only_disk(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2, disks={"host-0": Disk("ext4", 200, "-e", "remount-ro")})
    store(lab, tenant := lab.tenants[0], 2)
    lab.kill("host-1")
    make_read_only(lab.disks["host-0"])
    lab.probe(tenant, "INCR", "count")
    eventually("writes are held", lambda: "the disk is failing" in lab.ask(tenant, "INCR", "count"))
    lab.start("host-1")
    eventually("it has left", lambda: lab.owner(tenant) == "host-1")
    assert lab.insist(tenant, "STRLEN", 0) == MIB // 16


@pytest.mark.root
@pytest.mark.bug("B907")
def test_a_full_only_mirror_is_replaced(labs: Labs) -> None:
    lab = labs.start("--copies=2", disks={f"host-{it}": Disk("tmpfs", 100) for it in range(3)})
    store(lab, tenant := lab.tenants[0], 1)
    mirror = max(lab.others(tenant), key=lambda host: lab.held(host, tenant))
    lab.disks[mirror].fill(leave=2 * MIB)
    eventually("it has noticed", lambda: "disk full" in lab.monitor(mirror, "/health")[1])
    assert [lab.insist(tenant, "SET", key, bytes(1000)) for key in range(20)] == ["OK"] * 20


@pytest.mark.bug("B908")
def test_a_dead_hosts_disk_starts_its_tenant_beside_an_emptied_owner(labs: Labs) -> None:
    tenant = (lab := labs.start("--copies=2")).tenants[0]
    store(lab, tenant, 1)
    spare, mirror = sorted(lab.others(tenant), key=lambda host: lab.held(host, tenant))
    lab.kill(*lab.hosts)
    for host in "host-0", spare:
        shutil.rmtree(lab.disk(host) / "tenants", ignore_errors=True)
    (lab.disk(mirror) / "tenants").rename(lab.disk(spare) / "tenants")
    lab.start("host-0", spare)
    eventually("the owner waits", lambda: lab.status_of(tenant)["state"] == "healing")
    lab.move(tenant, spare)
    assert lab.insist(tenant, "STRLEN", 0) == MIB // 16


@pytest.mark.bug("B889")
def test_show_calls_no_copy_whole_that_has_the_damage(labs: Labs) -> None:
    tenant = (lab := labs.start()).tenants[0]
    store(lab, tenant, 2)
    for path in [long_segment(lab, host, tenant, 2) for host in lab.hosts]:
        spoil(path)
    eventually("it is refused", lambda: lab.status_of(tenant)["state"] == "refused")
    shown = json.loads(lab.admin("tenant", "show", tenant.name, "--json"))
    assert [it["state"] for it in shown["holders"]] == ["damaged"] * 3
