"""Writes that the ledger has lost, where their holders cannot read them for now."""

import json
import shutil
import time
from pathlib import Path

import pytest
from fleet import Tenant
from lab import Lab, Labs, via
from operating import await_refusal, create, ledger_going_back, save_ledger
from raw import Error
from test_ledger_power_cuts import count, lose_writes_with_the_ledger, reinstate, start_with_read_errors
from waiting import eventually, within

pytestmark = pytest.mark.bug("B1201")


def start_with_a_bad_block(lab: Lab, host: str, tenant: Tenant) -> Path:
    """It is all of the tenant's one segment, until the file that this returns is removed."""
    (segment,) = lab.region(host, tenant).glob("*.seg")
    (fault := lab.folder / f"bad-block-{segment.stat().st_ino}").touch()
    start_with_read_errors(lab, host, "no-such-file")
    return fault


def empty_the_log(lab: Lab, host: str) -> None:
    with lab.paused(*lab.replicas):
        lab.start(host)
        eventually("it has emptied its log", lambda: not any((lab.disk(host) / "log").iterdir()))
        lab.kill(host)


def keep_the_lost_writes(lab: Lab, tenant: Tenant) -> None:
    await_refusal(lab, tenant)
    (row,) = (it for it in lab.operate("reinstate").stdout.splitlines() if "(no anchor" in it)
    reinstate(lab, tenant.name, "--keep", row.split()[2])
    assert lab.insist(tenant, "GET", "n") == b"103"


def test_commits_in_a_bad_block_outlast_its_healing(labs: Labs) -> None:
    lab = labs.start()
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    behind, mirror = lab.others(tenant)
    lose_writes_with_the_ledger(lab, tenant, [behind])
    empty_the_log(lab, mirror)
    for file in [*lab.disk(behind).glob("heads*"), *lab.region(mirror, tenant).glob("*-held")]:
        file.unlink()
    for folder in ("tenants", "log"):
        shutil.rmtree(lab.disk(tenant.host) / folder)
    lab.start(behind)
    assert lab.insist(via(tenant, behind), "GET", "n") == b"100"
    fault = start_with_a_bad_block(lab, mirror, tenant)
    # This needs a second whole copy.
    assert lab.insist(via(tenant, behind), "SET", "other", 1) == "OK"
    fault.unlink(missing_ok=True)
    lab.start(tenant.host)
    keep_the_lost_writes(lab, via(tenant, behind))


def test_a_plain_bad_block_at_a_files_end_leaves_nothing_behind(labs: Labs) -> None:
    lab = labs.start()
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    count(lab, tenant, 3)
    lab.settle()
    lab.kill(*lab.hosts)
    empty_the_log(lab, tenant.host)
    start_with_a_bad_block(lab, tenant.host, tenant)
    lab.start(*(it for it in lab.hosts if it != tenant.host))
    assert lab.insist(tenant, "GET", "n") == b"103"
    lab.settle()
    eventually("no file is set aside", lambda: not any(lab.region(tenant.host, tenant).glob("*.aside-*")))


def leave_lost_writes_in_the_log(lab: Lab, tenant: Tenant, knows: bool) -> Path:
    """Starts the host with read errors there. If it `knows`, it has saved how far the ledger had got."""
    lab.stop(tenant.host)
    save_ledger(lab)
    disk, folder = lab.disk(tenant.host), lab.region(tenant.host, tenant)
    before = set(folder.iterdir())
    lab.start(tenant.host)
    lab.insist(tenant, "GET", "n")
    heads = {}
    if knows:
        for replica in lab.replicas:
            shutil.rmtree(lab.disk(replica).with_suffix(".old"))
        save_ledger(lab)
        time.sleep(3)
        create(lab, "witness", "--host", tenant.host)
        with lab.paused(tenant.host):
            heads = {it: it.read_bytes() for it in disk.glob("heads*")}
    count(lab, tenant, 3)
    lab.kill(tenant.host)
    with ledger_going_back(lab):
        for file in [*disk.glob("heads*"), *set(folder.iterdir()) - before]:
            file.unlink()
        for file, old in heads.items():
            file.write_bytes(old)
    for file in (disk / "log").iterdir():
        (lab.folder / f"bad-block-{file.stat().st_ino}").symlink_to("bad-log")
    (fault := lab.folder / "bad-log").touch()
    start_with_read_errors(lab, tenant.host, "no-such-file")
    return fault


@pytest.mark.parametrize("is_for_good", [False, True])
def test_an_only_copy_with_an_unread_log_waits_after_a_known_rewind(labs: Labs, is_for_good: bool) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "n", 100)
    fault = leave_lost_writes_in_the_log(lab, tenant, knows=True)

    def says_why() -> bool:
        answer = lab.ask(tenant, "GET", "n")
        assert isinstance(answer, Error), f"{answer!r} is served"
        return "cannot be read" in answer

    eventually("it says why", says_why)
    if not is_for_good:
        fault.unlink()
        keep_the_lost_writes(lab, tenant)
        return
    assert lab.operate("reinstate", tenant.name, "--yes").returncode == 3
    reinstate(lab, "--without", tenant.host)
    assert lab.insist(tenant, "INCR", "n") == 101
    # The block stays bad, and the operator is not needed again.
    young = create(lab, "young")
    lab.insist(young, "SET", "n", 1)
    lab.stop(tenant.host)
    start_with_read_errors(lab, tenant.host, "no-such-file")
    assert [lab.insist(it, "GET", "n") for it in (tenant, young)] == [b"101", b"1"]


def test_an_only_copy_with_an_unread_log_is_refused_only_once_it_can_read_an_unnoticed_loss(
    labs: Labs,
) -> None:
    """A limit: until then every byte that can be read is as after a plain crash."""
    lab = labs.start("--copies=1", hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "n", 100)
    fault = leave_lost_writes_in_the_log(lab, tenant, knows=False)
    assert lab.insist(tenant, "GET", "n") == b"100"
    fault.unlink()
    keep_the_lost_writes(lab, tenant)


@pytest.mark.parametrize("is_a_clone", [False, True])
def test_no_segment_goes_that_commits_in_an_unread_log_rest_on(labs: Labs, is_a_clone: bool) -> None:
    lab = labs.start("--copies=1", hosts=2, tenants=0)
    tenant = create(lab, "first", "--host", "host-0")
    lab.insist(tenant, "SET", "n", 100)
    lab.insist(tenant, "SET", "large", bytes(500_000))
    if is_a_clone:
        made = json.loads(lab.admin("tenant", "clone", "first", "--as=second", "--host=host-0", "--json"))
        tenant = Tenant("second", made["secret"], "host-0")
    lab.stop("host-1")
    segments = list(lab.region("host-0", tenant).glob("*.seg"))
    fault = leave_lost_writes_in_the_log(lab, tenant, knows=False)
    for number in range(0 if is_a_clone else 100):
        lab.insist(tenant, "SET", "large", bytes([number]) * 500_000)
    lab.start("host-1")
    if is_a_clone:
        lab.insist(tenant, "GET", "n")
        lab.move(tenant, "host-1")
    assert not within(5, lambda: not all(it.exists() for it in segments)), "the segments have gone"
    fault.unlink()
    keep_the_lost_writes(lab, tenant)
    assert lab.insist(tenant, "GET", "large") == bytes(500_000)


def after_a_harmless_rewind(labs: Labs) -> Lab:
    lab = labs.start("--ledger-groups=1", tenants=0)
    save_ledger(lab)
    time.sleep(3)
    with ledger_going_back(lab):
        pass
    eventually("it has noticed", lambda: "lacks entries" in lab.log("host-1"))
    return lab


@pytest.mark.bug("B1600")
@pytest.mark.parametrize("owner_knew", [True, False])
def test_a_mirrors_unread_log_stops_no_tenant_that_is_younger_than_the_rewind(
    labs: Labs, owner_knew: bool
) -> None:
    lab = after_a_harmless_rewind(labs)
    if not owner_knew:
        lab.stop("host-0")
        for file in lab.disk("host-0").glob("heads*"):
            file.unlink()
        lab.start("host-0")
    tenant = create(lab, "young", "--host", "host-0")
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    with lab.paused("host-1"):
        shutil.copytree(lab.disk("host-1") / "log", lab.folder / "old-log")
    # This has the owner save its memo.
    create(lab, "witness", "--host", "host-0")
    lab.kill("host-0", "host-2")
    lab.stop("host-1")
    shutil.copytree(lab.folder / "old-log", lab.disk("host-1") / "log", dirs_exist_ok=True)
    for file in (lab.disk("host-1") / "log").iterdir():
        (lab.folder / f"bad-block-{file.stat().st_ino}").touch()
    start_with_read_errors(lab, "host-1", "no-such-file")
    lab.start("host-0")
    assert lab.insist(tenant, "GET", "n") == b"100"


@pytest.mark.bug("B1601")
def test_a_holder_that_has_settled_one_rewind_vouches_for_no_unread_block_after_another(labs: Labs) -> None:
    lab = after_a_harmless_rewind(labs)
    tenant = create(lab, "young", "--host", "host-1")
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    lab.move(tenant, "host-2")
    lab.settle()
    before = set(lab.region("host-1", tenant).glob("*.seg"))
    # Its memo is written with the next sync.
    time.sleep(3)
    with lab.paused("host-1"):
        heads = {it: it.read_bytes() for it in lab.disk("host-1").glob("heads*")}
    save_ledger(lab)
    time.sleep(3)
    # This has it save how far the ledger has got.
    create(lab, "witness", "--host", "host-2")
    lab.kill("host-2")
    lab.insist(tenant, "GET", "n")
    count(lab, tenant, 3)
    lab.kill("host-0", "host-1")
    with ledger_going_back(lab):
        for file in lab.disk("host-1").glob("heads*"):
            file.unlink()
        for file, old in heads.items():
            file.write_bytes(old)
    empty_the_log(lab, "host-1")
    for file in set(lab.region("host-1", tenant).glob("*.seg")) - before:
        (lab.folder / f"bad-block-{file.stat().st_ino}").touch()
    start_with_read_errors(lab, "host-1", "no-such-file")
    lab.start("host-2")

    def waits() -> bool:
        answer = lab.ask(via(tenant, "host-2"), "GET", "n")
        assert isinstance(answer, Error), f"{answer!r} is served"
        return "every host must answer" in answer

    eventually("it waits", waits)
