"""A ledger that goes back past more than a host remembers, and counts from before they were tagged."""

import json
import re
import struct
import subprocess
from pathlib import Path

import pytest
from fleet import ROOT, Tenant
from lab import Lab, Labs
from operating import back_up, consent, create, ledger_going_back, put_back_ledger, restore, save_ledger
from test_upgrade import HOUR, MADE_AT, settled, started, succeeds
from test_upgrade_reinstated import REINSTATED
from waiting import eventually, within


@pytest.mark.bug("B160")
def test_a_name_that_was_often_reused_brings_no_deleted_tenant_back(labs: Labs) -> None:
    lab = labs.start()
    first = create(lab, "ci")
    save_ledger(lab)
    lab.insist(first, "SET", "k", "first")
    for turn in range(10):
        lab.admin("tenant", "delete", "ci", "--yes", "--id", lab.id_of("ci"))
        lab.insist(create(lab, "ci"), "SET", "k", turn)
    with ledger_going_back(lab):
        pass
    assert not within(10, lambda: lab.ask(first, "SET", "k", "again") == "OK")


def lose_a_restore_and_135_fences(lab: Lab) -> Tenant:
    tenant = lab.tenants[0]
    backup = back_up(lab, tenant)
    save_ledger(lab)
    assert restore(lab, tenant, backup, consent(lab, tenant, backup)[0])[0] == 0
    for _ in range(135):
        lab.admin("tenant", "set-quota", tenant.name, "1GiB")
    put_back_ledger(lab, tenant)
    return tenant


@pytest.mark.bug("B162")
def test_a_chain_that_is_135_fences_ahead_is_left_to_the_operator(labs: Labs) -> None:
    lab = labs.start()
    tenant = lose_a_restore_and_135_fences(lab)
    ran = lab.operate("reinstate", "--yes")
    assert ran.returncode == 3 and f"`keelbox reinstate {tenant.name} --keep HEAD`" in ran.stdout
    assert "REFUSED" in lab.ask(tenant, "DBSIZE")
    lost = re.findall(r" +[0-9a-f]{32} +([0-9a-f]+)", ran.stdout)[-1]
    lab.admin("reinstate", tenant.name, "--keep", lost, "--yes")
    assert lab.insist(tenant, "SET", "k", "v") == "OK"
    assert "is not known, and may hold a restore" in lab.admin("audit", tenant.name)


def blake3(block: bytes) -> bytes:
    """Of at most 64 bytes."""
    start = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    words, v = struct.unpack("<16I", block.ljust(64, b"\0")), [*start, *start[:4], 0, 0, len(block), 11]
    lanes = [[4 * row + (at + row * skew) % 4 for row in range(4)] for skew in (0, 1) for at in range(4)]
    for _ in range(7):
        for lane, (a, b, c, d) in enumerate(lanes):
            for word, first, second in (words[2 * lane], 16, 12), (words[2 * lane + 1], 8, 7):
                for total, more, mixed, turn in (a, v[b] + word, d, first), (c, None, b, second):
                    v[total] = (v[total] + (v[d] if more is None else more)) % 2**32
                    v[mixed] = ((v[mixed] ^ v[total]) * (2**32 + 1) >> turn) % 2**32
        words = tuple(words[at] for at in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8))
    return struct.pack("<8I", *(v[at] ^ v[at + 8] for at in range(8)))


def a_billion_in_the_old_format(tenant_id: str) -> bytes:
    body = b"\1" + bytes.fromhex(tenant_id) + bytes([0x80, 0x94, 0xEB, 0xDC, 0x03]) * 3
    return b"keelbox usage 1\n" + blake3(body) + body


def first_bill(archive: Path, names: list[str], folder: Path) -> int:
    """The requests that a stored fleet bills its first tenant, for which a host has an old file."""
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", folder], check=True)
    tenant_id = next((folder / "disks/host-0/tenants" / names[0]).iterdir()).name.partition("-")[0]
    (folder / "disks/host-0/usage").write_bytes(a_billion_in_the_old_format(tenant_id))
    with started(folder, MADE_AT + HOUR):
        settled(folder, tenants=len(names))
        bills = json.loads(succeeds(folder, "usage", "--json"))["tenants"]
    return next(int(it["requests"]) for it in bills if it["id"] == tenant_id)


@pytest.mark.bug("B161")
def test_a_fleet_that_ran_an_early_release_bills_no_unsigned_count(tmp_path: Path) -> None:
    assert first_bill(REINSTATED, ["acme"], tmp_path) < 10**9


@pytest.mark.bug("B161")
def test_a_usage_file_of_the_old_format_raises_no_bill_in_a_fleet_that_never_wrote_one(
    tmp_path: Path,
) -> None:
    assert first_bill(ROOT / "tests/clients/upgrades/0.4.0.tar.xz", ["busy", "saved"], tmp_path) < 10**9


@pytest.mark.bug("B161")
def test_a_usage_file_of_the_old_format_raises_no_bill_in_a_new_fleet(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "v")
    host, audit = lab.others(tenant)[0], json.loads(lab.admin("audit", tenant.name, "--json"))
    lab.stop(host)
    (lab.disk(host) / "usage").write_bytes(a_billion_in_the_old_format(audit["id"]))
    lab.start(host)
    eventually("every host answers", lambda: lab.operate("usage").returncode == 0)
    assert json.loads(lab.admin("usage", "--json"))["tenants"][0]["requests"] < 100
