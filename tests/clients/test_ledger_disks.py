"""Replicas on disks that are damaged, or of a history that their group has given up."""

import os
import shutil
from pathlib import Path

import pytest
from lab import Lab, Labs
from waiting import eventually

SECTOR = 512


def folder(lab: Lab, replica: str) -> Path:
    return lab.disk(replica) / "group-0"


def contents(path: Path) -> dict[str, bytes]:
    return {file.name: file.read_bytes() for file in path.iterdir()}


def wait_for_replicas(lab: Lab) -> None:
    def are_well() -> bool:
        leaders = sum(lab.metric(it, "keelbox_ledger_leading") for it in lab.replicas)
        return leaders == 1 and all(lab.metric(it, "keelbox_ledger_voting") for it in lab.replicas)

    eventually("every replica votes", are_well)


def applied_indexes(lab: Lab) -> list[float]:
    return [lab.metric(it, "keelbox_ledger_applied_index") for it in lab.replicas]


def save(lab: Lab, name: str) -> None:
    """Kills the replicas, and copies their disks."""
    lab.kill(*lab.replicas)
    for replica in lab.replicas:
        shutil.copytree(lab.disk(replica), lab.folder / name / replica)


def start_on(lab: Lab, **copies: str) -> None:
    lab.kill(*copies)
    for replica, name in copies.items():
        shutil.rmtree(lab.disk(replica))
        shutil.copytree(lab.folder / name / replica, lab.disk(replica))
    lab.start(*copies)
    wait_for_replicas(lab)


@pytest.mark.bug("B33")
@pytest.mark.parametrize("restarts", [0, 4], ids=["equal terms", "higher terms"])
@pytest.mark.parametrize("at_once", [True, False], ids=["at once", "later"])
def test_one_disk_from_a_rewind_is_set_aside(labs: Labs, restarts: int, at_once: bool) -> None:
    lab = labs.start(hosts=1)
    tenant, odd = lab.tenants[0], list(lab.replicas)[-1]
    assert lab.insist(tenant, "SET", "k", "old") == "OK"
    save(lab, "copy")
    start_on(lab, **dict.fromkeys(lab.replicas, "copy"))
    late = lab.new_tenant()
    assert [lab.insist(it, "SET", "k", "new") for it in (tenant, late)] == ["OK", "OK"]
    eventually("its metrics are up to date", lambda: lab.metric(odd, "keelbox_ledger_chains") == 2)
    newest = max(applied_indexes(lab))
    save(lab, "newest")

    start_on(lab, **dict.fromkeys(lab.replicas, "copy"))
    for _ in range(restarts):
        lab.kill(*lab.replicas)
        lab.start(*lab.replicas)
        wait_for_replicas(lab)
    eventually("the tenant is refused", lambda: "REFUSED" in str(lab.ask(tenant, "GET", "k")))
    applied = lab.metric(odd, "keelbox_ledger_applied_index")
    eventually("it logs more", lambda: lab.metric(odd, "keelbox_ledger_applied_index") > applied + 2)
    save(lab, "incident")

    start_on(lab, **dict.fromkeys(lab.replicas, "newest") | ({odd: "incident"} if at_once else {}))
    if not at_once:
        start_on(lab, **{odd: "incident"})
    aside, incident = lab.disk(odd) / "group-0.aside-1", lab.folder / "incident" / odd / "group-0"
    assert contents(aside)["snapshot"] == contents(incident)["snapshot"]
    for name, log in contents(aside).items():
        assert not name.startswith("log") or contents(incident)[name].rstrip(b"\0") == log.rstrip(b"\0")
    # A replica votes once it has the log, and applies that only when it has heard what is committed.
    eventually("each has applied the log", lambda: min(applied_indexes(lab)) >= newest)
    assert [lab.metric(it, "keelbox_ledger_chains") for it in lab.replicas] == [2, 2, 2]
    for replica in lab.replicas:
        lab.kill(replica)
        assert [lab.insist(it, "GET", "k") for it in (tenant, late)] == [b"new", b"new"]
        assert lab.operate("audit", late.name).returncode == 0
        lab.start(replica)
        wait_for_replicas(lab)


@pytest.mark.bug("B34")
@pytest.mark.parametrize("damage", ["early sector", "last sector", "all zeros", "empty", "missing"])
def test_a_lone_replica_exits_on_damage_and_changes_nothing(labs: Labs, damage: str) -> None:
    lab = labs.start("--ledger-replicas=1", hosts=1)
    (replica,) = lab.replicas
    client = lab.connect(lab.tenants[0])
    assert [client("INCR", "n") for _ in range(100)] == list(range(1, 101))
    lab.kill(*lab.nodes)
    path = folder(lab, replica) / "log-0000000000"
    log = bytearray(path.read_bytes())
    at = (4 if damage == "early sector" else (len(log.rstrip(b"\0")) - 1) // SECTOR) * SECTOR
    log[at : at + SECTOR] = bytes(SECTOR)
    path.write_bytes({"all zeros": bytes(len(log)), "empty": b""}.get(damage, bytes(log)))
    if damage == "missing":
        path.unlink()
    # A replica that has run for a second has this scratch file, which every start removes.
    (folder(lab, replica) / "probe.new").unlink(missing_ok=True)
    before = contents(folder(lab, replica))

    lab.start(replica)
    assert lab.processes[replica].wait(20) != 0
    assert "is damaged, and its group has no other replica" in lab.log(replica)
    assert contents(folder(lab, replica)) == before


@pytest.mark.bug("B39")
@pytest.mark.parametrize("kind", ["snapshot", "log", "witnessed", "anchors"])
def test_a_replica_recovers_from_a_file_that_is_a_terabyte_too_long(labs: Labs, kind: str) -> None:
    # A volume closes at an eighth of this age.
    lab = labs.start("--anchor-retention=40s", hosts=1)
    tenant, replica = lab.tenants[0], list(lab.replicas)[-1]

    def files() -> list[Path]:
        assert lab.insist(tenant, "SET", "k", "v") == "OK"
        return sorted(it for it in folder(lab, replica).glob(f"{kind}*") if not it.suffix)

    file = eventually("it has such a file", files)[-1]
    lab.kill(replica)
    os.truncate(file, file.stat().st_size + (1 << 40))
    lab.start(replica, prefix=["prlimit", f"--as={8 << 30}", "--core=0"])
    wait_for_replicas(lab)
    if kind == "anchors":
        eventually("the volume is fetched again", lambda: file.stat().st_size < 1 << 20, seconds=30)
    lab.kill(next(iter(lab.replicas)))
    assert lab.insist(tenant, "GET", "k") == b"v"
    assert lab.operate("audit", tenant.name).returncode == 0


@pytest.mark.bug("B320")
@pytest.mark.parametrize("part_left", [0, 0.5])
def test_a_group_waits_if_most_of_its_witnesses_files_have_lost_their_ends(
    labs: Labs, part_left: float
) -> None:
    lab = labs.start(hosts=1)
    behind, *damaged = lab.replicas
    lab.kill(behind)
    for number in range(50):
        lab.insist(lab.tenants[0], "SET", "k", number)
    lab.kill(*damaged, *lab.hosts)
    for replica in damaged:
        for file in folder(lab, replica).glob("witnessed-*"):
            os.truncate(file, int(len(file.read_bytes().rstrip(b"\0")) * part_left))
    lab.start(*lab.nodes)

    def waits() -> bool:
        status, health = lab.monitor(behind, "/health")
        assert status != 200, "the group goes on"
        return "has lost most of its disks" in health

    eventually("it waits for the operator", waits)
