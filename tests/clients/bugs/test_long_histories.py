"""A ledger that goes back past more than a host remembers, and counts from before they were tagged."""

import json
import struct

import pytest
from lab import Labs
from operating import back_up, consent, create, ledger_going_back, put_back_ledger, restore, save_ledger
from waiting import eventually, within


@pytest.mark.bug("B160", open=True)
def test_a_name_that_was_often_reused_brings_no_deleted_tenant_back(labs: Labs) -> None:
    lab = labs.start()
    first = create(lab, "ci")
    save_ledger(lab)
    lab.insist(first, "SET", "k", "first")
    for turn in range(10):
        lab.admin("tenant", "delete", "ci", "--yes")
        lab.insist(create(lab, "ci"), "SET", "k", turn)
    with ledger_going_back(lab):
        pass
    assert not within(10, lambda: lab.ask(first, "SET", "k", "again") == "OK")


@pytest.mark.bug("B162", open=True)
def test_a_chain_that_is_135_fences_ahead_is_not_taken_for_a_fork(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    backup = back_up(lab, tenant)
    save_ledger(lab)
    assert restore(lab, tenant, backup, consent(lab, tenant, backup)[0])[0] == 0
    for _ in range(135):
        lab.admin("tenant", "set-quota", tenant.name, "1GiB")
    put_back_ledger(lab, tenant)
    assert lab.operate("reinstate", "--yes").returncode == 0
    assert json.loads(lab.admin("audit", tenant.name, "--json"))["restores"]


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


@pytest.mark.bug("B161", open=True)
def test_a_usage_file_of_the_old_format_raises_no_bill_in_a_new_fleet(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "v")
    host, audit = lab.others(tenant)[0], json.loads(lab.admin("audit", tenant.name, "--json"))
    lab.stop(host)
    a_billion = bytes([0x80, 0x94, 0xEB, 0xDC, 0x03])
    body = b"\1" + bytes.fromhex(audit["id"]) + a_billion * 3
    (lab.disk(host) / "usage").write_bytes(b"keelbox usage 1\n" + blake3(body) + body)
    lab.start(host)
    eventually("every host answers", lambda: lab.operate("usage").returncode == 0)
    assert json.loads(lab.admin("usage", "--json"))["tenants"][0]["requests"] < 100
