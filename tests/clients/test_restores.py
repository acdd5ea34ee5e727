"""A restore gives up only what the tenant was shown, and says so only of what it did."""

import json
import os
import shutil
import signal
from pathlib import Path

import pytest
from bucket import Bucket
from lab import Labs, via
from operating import (
    WENT_BACK,
    back_up,
    consent,
    create,
    put_back_ledger,
    restore,
    save_ledger,
    show,
    strangers,
)
from waiting import eventually, within


@pytest.mark.bug("B46")
def test_a_backup_of_another_branch_is_shown_to_lose_writes(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    save_ledger(lab)
    for number in range(30):
        lab.insist(tenant, "SET", "lost", number)
    backup = back_up(lab, tenant)
    put_back_ledger(lab, tenant)
    lab.admin("reinstate", tenant.name, "--keep", "ledger", "--yes")
    lab.insist(tenant, "SET", "later", "acknowledged")
    token, shown = consent(lab, tenant, backup)
    assert "LOSES every write" in shown
    assert restore(lab, tenant, backup, token)[0] == 0
    assert lab.insist(tenant, "MGET", "lost", "later") == [b"29", None]


@pytest.mark.bug("B46")
def test_nothing_is_restored_while_the_ledger_has_gone_back(labs: Labs) -> None:
    lab = labs.start(hosts=4)
    tenant = lab.tenants[0]
    backup, stranger = back_up(lab, tenant), strangers(lab, tenant)[0]
    assert "LOSES" not in consent(lab, tenant, backup)[1]
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "acknowledged")
    put_back_ledger(lab, tenant)
    token, shown = consent(lab, tenant, backup)
    assert "LOSES every write" in shown
    status, said = restore(lab, tenant, backup, token, "--on", stranger, "--timeout", "5s")
    assert status == 1 and WENT_BACK in said, said
    assert json.loads(lab.admin("audit", tenant.name, "--json"))["restores"] == []
    lab.admin("reinstate", "--yes")
    assert lab.insist(tenant, "GET", "k") == b"acknowledged"


@pytest.mark.bug("B47", "B251")
def test_a_used_token_does_not_pass_for_another_backup(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant, backups = lab.tenants[0], []
    for value in "ab":
        lab.insist(tenant, "SET", "k", value)
        backups.append(back_up(lab, tenant, value))
    token = consent(lab, tenant, backups[0])[0]
    assert restore(lab, tenant, backups[0], token)[0] == 0
    status, said = restore(lab, tenant, backups[1], token)
    assert status == 1 and "not valid" in said, said
    # A token of an earlier release cannot be told from this one.
    assert "has used it" in said and "nothing has changed" not in said.lower(), said
    status, said = restore(lab, tenant, backups[0], token)
    assert status == 0 and "already done" in said, said
    assert lab.insist(tenant, "GET", "k") == b"a"


@pytest.mark.bug("B187")
def test_a_restore_that_is_only_asked_for_keeps_no_room_from_an_upload(labs: Labs) -> None:
    lab = labs.start()
    tenant = create(lab, "small", "--quota", "8MiB")
    bucket, backup = Bucket(lab, tenant), back_up(lab, tenant)
    end = int(lab.insist(tenant, "TIME")[0]) + 12
    for number in range(7):
        lab.insist(tenant, "SET", number, bytes(1 << 20), "EXAT", end)
    consent(lab, tenant, backup)
    eventually("the keys expire", lambda: lab.ask(tenant, "DBSIZE") == 0)
    eventually("an upload fits", lambda: bucket.put("key", bytes(4 << 20)).status == 200)


@pytest.mark.bug("B195")
def test_a_login_at_the_former_owner_follows_a_restore(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", 1)
    backup = back_up(lab, tenant)
    token = consent(lab, tenant, backup)[0]
    assert restore(lab, tenant, backup, token, "--on", lab.others(tenant)[0])[0] == 0
    assert lab.ask(tenant, "GET", "k") == b"1"


@pytest.mark.bug("B198")
def test_a_restore_that_is_under_way_is_named_to_another(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=2)
    first, second = lab.tenants
    for number in range(64):
        lab.insist(first, "SET", number, bytes(1 << 20))
    backups = [back_up(lab, tenant, tenant.name) for tenant in lab.tenants]
    tokens = [consent(lab, tenant, backup)[0] for tenant, backup in zip(lab.tenants, backups, strict=True)]
    words = "tenant", "restore", first.name, "--from", backups[0], "--authorisation", tokens[0]
    slow = lab.spawn(lab.program, "--config", lab.cluster["admin_config"], *words)
    assert within(60, lambda: (lab.disk("host-0") / "restoring").exists() or slow.poll() == 0, pause=0.001)
    slow.send_signal(signal.SIGSTOP)
    try:
        status, said = restore(lab, second, backups[1], tokens[1])
    finally:
        slow.send_signal(signal.SIGCONT)
    # On a busy machine the first may have sent all that it has before it was stopped.
    assert status == 0 or "a restore is under way" in said
    assert (slow.wait(), restore(lab, second, backups[1], tokens[1])[0]) == (0, 0)


def leave_a_later_segment(folder: Path, tenant_id: str) -> Path:
    folder.mkdir(parents=True, exist_ok=True)
    (segment := folder / f"{tenant_id}-99-{os.urandom(16).hex()}.seg").write_bytes(b"left over")
    return segment


@pytest.mark.bug("B198", "B248")
def test_a_restore_holds_up_only_the_discard_of_its_own_tenant(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, host = lab.tenants[0], lab.others(lab.tenants[0])[0]
    for number in range(4):
        lab.insist(tenant, "SET", number, bytes(1 << 20))
    backup, own, unknown = back_up(lab, tenant), show(lab, tenant.name)["id"], "ab" * 16
    lab.stop(host)
    for name, tenant_id in (tenant.name, own), ("unknown", unknown):
        leave_a_later_segment(lab.disk(host) / "tenants" / name, tenant_id)
    lab.start(host)
    eventually("both are listed", lambda: len(lab.status()["leftovers"]) == 2)

    os.mkfifo(pipe := lab.folder / "pipe")
    words = "--from", pipe, "--authorisation", consent(lab, tenant, backup)[0], "--on", host
    slow = lab.spawn(
        lab.program, "--config", lab.cluster["admin_config"], "tenant", "restore", tenant.name, *words
    )
    with pipe.open("wb") as fed:
        fed.write(backup.read_bytes()[:-1])
        fed.flush()
        eventually("it is under way", (lab.disk(host) / "restoring").exists)
        assert "a restore is under way" in lab.operate("tenant", "discard", own, "--yes").stderr
        lab.admin("tenant", "discard", unknown, "--yes")
        fed.write(backup.read_bytes()[-1:])
    assert slow.wait() == 0 and lab.insist(tenant, "DBSIZE") == 4


@pytest.mark.bug("B249")
@pytest.mark.parametrize("does_more_come", [False, True])
def test_a_discard_that_has_to_wait_erases_nothing_that_comes_later(labs: Labs, does_more_come: bool) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant, host = lab.tenants[0], lab.others(lab.tenants[0])[0]
    lab.insist(tenant, "SET", "k", "v")
    folder, tenant_id = lab.region(host, tenant), show(lab, tenant.name)["id"]
    lab.stop(host)
    earlier = leave_a_later_segment(folder, tenant_id)
    lab.start(host)

    def is_kept_since(reason: str) -> bool:
        return any(reason in it["reason"] for it in lab.status()["leftovers"])

    eventually("it is listed", lambda: is_kept_since("a later generation"))
    # A pause, since a new generation would end the operator's word.
    with lab.paused(tenant.host):
        assert "still keeps its copy" in lab.operate("tenant", "discard", tenant_id, "--yes").stderr
        eventually("it waits for the owner", lambda: is_kept_since("not all whole"))
        later = leave_a_later_segment(folder, tenant_id) if does_more_come else None
    eventually("the owner has answered", lambda: not is_kept_since("not all whole") and lab.is_whole())
    if later:
        assert later.exists()
        lab.admin("tenant", "discard", tenant_id, "--yes")
    eventually("it goes", lambda: not earlier.exists() and not (later and later.exists()))


@pytest.mark.bug("B252")
def test_the_former_owner_no_longer_refuses_a_tenant_that_is_restored_elsewhere(labs: Labs) -> None:
    lab = labs.start(tenants=0)
    tenants = [create(lab, f"lost{number}", "--host", "host-0") for number in range(4)]
    for tenant in tenants:
        lab.insist(tenant, "SET", "k", tenant.name)
    backups = [back_up(lab, tenant, tenant.name) for tenant in tenants]
    lab.pause(*lab.hosts)
    lab.kill(*lab.hosts)
    for host in lab.hosts:
        shutil.rmtree(lab.disk(host) / "tenants", ignore_errors=True)
        shutil.rmtree(lab.disk(host) / "log")
    lab.start(*lab.hosts)
    eventually("all are refused", lambda: all("REFUSED" in str(lab.ask(it, "GET", "k")) for it in tenants))
    for tenant, backup in zip(tenants, backups, strict=True):
        former = via(tenant, lab.owner(tenant))
        eventually("it is refused", lambda: "REFUSED" in str(lab.ask(former, "GET", "k")))  # noqa: B023
        status, said = restore(
            lab, tenant, backup, consent(lab, tenant, backup)[0], "--on", lab.others(tenant)[0]
        )
        assert status == 0, said
        assert "REFUSED" not in str(lab.ask(former, "GET", "k"))
        assert lab.insist(former, "GET", "k") == tenant.name.encode()


@pytest.mark.bug("B3423")
def test_a_spare_that_fails_to_take_a_restored_copy_is_known_to_have_had_the_key(labs: Labs) -> None:
    lab = labs.start(hosts=6)
    lab.insist(tenant := lab.tenants[0], "SET", "k", "private")
    backup, (on, spare, other) = back_up(lab, tenant), strangers(lab, tenant)
    token, cell = consent(lab, tenant, backup)[0], sorted(set(lab.hosts) - {on, spare, other})
    lab.kill(*cell)
    (lab.disk(spare) / "tenants").mkdir(exist_ok=True)
    (lab.disk(spare) / "tenants" / tenant.name).touch()
    status, said = restore(lab, tenant, backup, token, "--on", on, "--without", ",".join(cell))
    assert status == 0, said
    assert tenant.name in lab.admin("host", "revoke", spare, "--yes", "--force").split()
