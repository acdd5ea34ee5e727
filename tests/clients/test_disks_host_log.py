"""The host's log: whose it is, and what damage to it may hide."""

import json
import os
import shutil
import time
from pathlib import Path

import pytest
from lab import Lab, Labs
from operating import create
from waiting import eventually, within

HOST = "host-0"
KEYS = [f"k{number}" for number in range(20)]


def kill_with_writes_in_the_log(lab: Lab) -> list[bytes]:
    """Kills the only host while its log has the only copy of some writes, and returns their values."""
    tenant = lab.tenants[0]
    while True:
        value, client = os.urandom(8), lab.connect(tenant)
        held = lab.held(HOST, tenant)
        assert client.many([("SET", key, value) for key in KEYS]) == ["OK"] * len(KEYS)
        lab.kill(HOST)
        if lab.held(HOST, tenant) == held:
            return [value] * len(KEYS)
        lab.start(HOST)
        lab.settle()


def contents(folder: Path) -> dict[Path, bytes]:
    files = [path for path in folder.rglob("*") if path.is_file() and path.name != "ballast"]
    return {path.relative_to(folder): path.read_bytes() for path in files}


@pytest.mark.bug("B35")
@pytest.mark.parametrize("lacks", [[], ["label"], ["label", "heads"]], ids=str)
def test_a_running_host_exits_on_another_fleets_disk_and_changes_nothing(
    labs: Labs, lacks: list[str]
) -> None:
    running, other = labs.start(hosts=1), labs.start(hosts=1)
    running.stop(HOST)
    running.start(HOST)
    running.insist(running.tenants[0], "SET", "own", 1)
    values = kill_with_writes_in_the_log(other)
    place, disk = running.disk(HOST), other.disk(HOST)
    for name in lacks:
        (disk / name).unlink(missing_ok=True)
    before = contents(disk)
    with running.paused(HOST):
        place.rename(place.with_suffix(".own"))
        disk.rename(place)

    eventually("the host exits", lambda: not running.is_running(HOST), 30)
    assert running.processes[HOST].wait() != 0 and "of another fleet" in running.log(HOST)
    assert contents(place) == before
    place.rename(disk)
    other.start(HOST)
    assert other.insist(other.tenants[0], "MGET", *KEYS) == values


@pytest.mark.bug("B35")
def test_another_fleets_files_that_are_copied_over_a_running_hosts_keep_their_log(labs: Labs) -> None:
    running, other = labs.start(hosts=1), labs.start(hosts=1)
    kill_with_writes_in_the_log(other)
    place, log = running.disk(HOST), contents(other.disk(HOST) / "log")
    with running.paused(HOST):
        shutil.copytree(other.disk(HOST), place, ignore=shutil.ignore_patterns("ballast"), dirs_exist_ok=True)
    eventually("the host exits", lambda: not running.is_running(HOST), 30)
    assert contents(place / "log").items() >= log.items()


@pytest.mark.bug("B35")
@pytest.mark.parametrize("has_saved", [True, False])
def test_a_busy_host_exits_when_another_fleets_files_are_moved_into_its_folder(
    labs: Labs, has_saved: bool
) -> None:
    running, other = labs.start(hosts=1), labs.start(hosts=1)
    kill_with_writes_in_the_log(other)
    writes = running.probe(running.tenants[0], "INCR", "n", pause=0)
    eventually("it is busy", lambda: writes.seen().successes > 100)
    if has_saved:
        eventually("it has saved its heads", (running.disk(HOST) / "heads").exists)
    place, label = running.disk(HOST), (other.disk(HOST) / "label").read_bytes()
    heads = (other.disk(HOST) / "heads").read_bytes()
    for name in "heads", "label":
        (other.disk(HOST) / name).rename(place / name)
    eventually("the host exits", lambda: not running.is_running(HOST), 30)
    assert "of another fleet" in running.log(HOST) and (place / "label").read_bytes() == label
    assert (place / "heads").read_bytes() == heads, "the other fleet's heads are replaced"


@pytest.mark.bug("B35")
def test_a_hosts_first_heads_do_not_replace_another_fleets(labs: Labs) -> None:
    running, other = labs.start(hosts=1, tenants=0), labs.start(hosts=1)
    kill_with_writes_in_the_log(other)
    moved = (other.disk(HOST) / "heads").rename(running.disk(HOST) / "heads")
    heads = moved.read_bytes()
    running.insist(running.new_tenant(), "SET", "key", 1)
    assert not within(2, lambda: moved.read_bytes() != heads)


@pytest.mark.bug("B35")
def test_a_small_file_that_is_moved_in_ahead_of_its_label_is_spared(labs: Labs) -> None:
    running, other = labs.start(hosts=1), labs.start(hosts=1)
    other.insist(other.tenants[0], "SET", "key", 1)
    [before] = json.loads(other.admin("usage", "--json"))["tenants"]
    other.kill(HOST)
    (other.disk(HOST) / "usage").rename(running.disk(HOST) / "usage")
    running.insist(running.tenants[0], "SET", "key", 1)
    running.admin("usage")
    for path in running.disk(HOST).glob("usage*"):
        path.rename(other.disk(HOST) / path.name)
    other.start(HOST)
    other.settle()
    [after] = json.loads(other.admin("usage", "--json", f"--seen={other.folder}/afresh"))["tenants"]
    assert after["requests"] == before["requests"] > 0, "the other fleet's counts are replaced"


@pytest.mark.bug("B36")
def test_a_zeroed_header_hides_no_record(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    values = kill_with_writes_in_the_log(lab)
    for path in lab.disk(HOST).glob("log/*"):
        with path.open("r+b") as file:
            file.write(bytes(9))
    lab.start(HOST)
    assert lab.insist(lab.tenants[0], "MGET", *KEYS) == values


@pytest.mark.bug("B37")
def test_damaged_keys_in_the_log_do_not_make_a_disk_another_fleets(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=2)
    tenant, (mirror,) = lab.tenants[0], lab.others(lab.tenants[0])
    lab.insist(tenant, "SET", "key", 1)
    lab.kill(mirror)
    for name in ["label", "heads"]:
        (lab.disk(mirror) / name).unlink(missing_ok=True)
    damaged = 0
    for path in lab.disk(mirror).glob("log/*"):
        # The sealed key follows the tenant's name and its own length.
        head, *records = path.read_bytes().split(tenant.name.encode())
        records = [it[:20] + bytes(byte ^ 0x11 for byte in it[20:22]) + it[22:] for it in records]
        path.write_bytes(tenant.name.encode().join([head, *records]))
        damaged += len(records)
    assert damaged
    lab.start(mirror)
    lab.settle()
    assert lab.is_running(mirror) and lab.insist(tenant, "INCR", "key") == 2


@pytest.mark.bug("B39")
def test_a_damaged_length_does_not_hold_up_the_start(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    values = kill_with_writes_in_the_log(lab)
    for path in lab.disk(HOST).glob("log/*"):
        os.truncate(path, path.stat().st_size + (1 << 40))
    lab.start(HOST)
    assert lab.insist(lab.tenants[0], "MGET", *KEYS) == values


@pytest.mark.bug("B122")
@pytest.mark.parametrize("name", ["copied", "host-1.old.log", "a.0123456789abcdef-copy.log"])
def test_a_log_file_that_is_copied_in_slowly_ends_a_refusal(labs: Labs, name: str) -> None:
    lab = labs.start(hosts=1)
    tenant, disk = lab.tenants[0], lab.disk(HOST)
    values = kill_with_writes_in_the_log(lab)
    saved = max(contents(disk / "log").values(), key=len)
    shutil.rmtree(disk / "log")
    lab.start(HOST)
    eventually("it is refused", lambda: "REFUSED" in str(lab.ask(tenant, "GET", "k0")))
    (disk / "log").mkdir(exist_ok=True)
    with (disk / "log" / name).open("wb", buffering=0) as copy:
        copy.write(saved[:100])
        time.sleep(8)
        copy.write(saved[100:])
    assert lab.insist(tenant, "MGET", *KEYS) == values


@pytest.mark.bug("B122")
@pytest.mark.parametrize("restarts", [False, True])
def test_a_log_file_that_has_its_full_length_before_it_is_copied_ends_a_refusal(
    labs: Labs, restarts: bool
) -> None:
    lab = labs.start(hosts=1)
    tenant, log = lab.tenants[0], lab.disk(HOST) / "log"
    values = kill_with_writes_in_the_log(lab)
    path = max(log.iterdir(), key=lambda it: len(it.read_bytes().rstrip(b"\0")))
    saved = path.read_bytes()
    shutil.rmtree(log)
    lab.start(HOST)
    eventually("it is refused", lambda: "REFUSED" in str(lab.ask(tenant, "GET", "k0")))
    log.mkdir(exist_ok=True)
    with path.open("wb", buffering=0) as copy:
        copy.truncate(len(saved))
        eventually("the host has read it", lambda: not path.exists())
        if restarts:
            lab.kill(HOST)
            lab.start(HOST)
        time.sleep(6)
        copy.write(saved)
    assert lab.insist(tenant, "MGET", *KEYS) == values


@pytest.mark.bug("B133")
@pytest.mark.parametrize("hosts", [4, 3], ids=["apart", "of one cell"])
def test_unlabelled_disks_that_were_swapped_can_go_back(labs: Labs, hosts: int) -> None:
    lab = labs.start(hosts=hosts, tenants=12)
    for tenant in lab.tenants:
        lab.insist(tenant, "SET", "k", tenant.name)
    time.sleep(3)
    lab.kill(*lab.nodes)
    swapped = ["host-0", f"host-{hosts - 1}"]
    one, other = map(lab.disk, swapped)

    def swap() -> None:
        aside = one.rename(one.with_suffix(".aside"))
        other.rename(one)
        aside.rename(other)

    for disk in one, other:
        (disk / "label").unlink()
    swap()
    lab.start(*lab.nodes)
    time.sleep(30)
    lab.stop(*swapped)
    swap()
    if hosts == 3:
        # The hosts of one cell hold the same tenants, so each has adopted the other's disk.
        for disk in one, other:
            (disk / "label").unlink()
    lab.start(*swapped)
    time.sleep(8)
    assert all(map(lab.is_running, swapped))
    assert all(lab.insist(tenant, "GET", "k") == tenant.name.encode() for tenant in lab.tenants)


@pytest.mark.bug("B201")
@pytest.mark.timeout(360)
def test_an_adopted_disk_is_labelled_though_most_of_its_copies_came_later(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    lab.insist(lab.tenants[0], "SET", "k", 1)
    lab.stop("host-0")
    (label := lab.disk("host-0") / "label").unlink()
    lab.start("host-0")
    for number in range(4):
        lab.insist(create(lab, f"later{number}"), "SET", "k", 1)
    eventually("the disk is labelled", label.exists, 240)
