"""What a client has been told of a lifetime stays true."""

import time

import pytest
from lab import Labs, via
from raw import Error, Word


@pytest.mark.bug("B152")
def test_a_key_that_an_aborted_transaction_found_gone_stays_gone(labs: Labs) -> None:
    lab = labs.start(rtt="2ms")
    tenant, keys = lab.tenants[0], [f"k{millis}" for millis in range(150, 400, 50)]
    owner, client = lab.owner(tenant), lab.connect(via(tenant, lab.others(tenant)[0]), timeout=30)
    lab.settle()
    assert set(client.many([("SET", key, "v", "PX", key[1:]) for key in keys])) == {"OK"}
    # A successor would start the lifetimes at this write.
    time.sleep(0.37)
    client("SET", "other", 1)
    renames: list[tuple[Word, ...]] = []
    for key in keys:
        renames += [("MULTI",), ("RENAME", key, "j"), ("EXEC",)]
    replies = client.many(renames)[2::3]
    gone = [key for key, reply in zip(keys, replies, strict=True) if "no such key" in str(reply)]
    lab.kill(owner)
    assert gone and lab.insist(tenant, "MGET", *gone) == [None] * len(gone)


@pytest.mark.bug("B156")
def test_a_deadline_that_is_told_while_its_write_is_under_way_stands(labs: Labs) -> None:
    lab = labs.start(rtt="50ms")
    tenant, told = lab.tenants[0], {}
    writer, reader = lab.connect(tenant), lab.connect(tenant)
    for number in range(20):
        reader.send(f"TIME\r\nPEXPIRETIME k{number}\r\n".encode())
        time.sleep(0.02)
        assert writer("SET", f"k{number}", "v", "EX", 1000) == "OK"
        _, told[f"k{number}"] = reader.value(), reader.value()
    told = {key: deadline for key, deadline in told.items() if deadline != -2}
    assert {key: reader("PEXPIRETIME", key) for key in told} == told


@pytest.mark.bug("B156")
def test_a_key_that_is_renewed_without_a_pause_still_tells_its_deadline(labs: Labs) -> None:
    lab = labs.start(rtt="50ms")
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "v", "EX", 1000)
    for number in range(12):
        lab.probe(tenant, "SET", "k", "v", "EX", 1000, pause=0.003 * number)
    reader = lab.connect(tenant, timeout=30)
    for _ in range(10):
        assert not isinstance(left := reader("TTL", "k"), Error) and 900 < left <= 1001


@pytest.mark.bug("B191")
def test_a_flush_in_the_background_breaks_a_watch(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    for batch in range(200):
        lab.insist(tenant, "MSET", *(word for key in range(1000) for word in (f"k{batch}.{key}", 1)))
    lab.insist(tenant, "SET", "z", 1)
    watcher, flusher = lab.connect(tenant), lab.connect(tenant)
    assert (watcher("WATCH", "z"), watcher("MULTI"), flusher("FLUSHDB")) == ("OK", "OK", "OK")
    reply = watcher("EXEC")
    assert reply is None or str(reply).startswith("TRYAGAIN")


@pytest.mark.bug("B1701", open="began late")
def test_a_lifetime_starts_on_time_though_its_host_is_held_up(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    client = lab.connect(tenant := lab.tenants[0])
    lab.insist(tenant, "SET", "k", "v")
    with lab.paused(tenant.host):
        client.send(b"SET k v PX 600000\r\n")
        sent = time.time()
        time.sleep(0.3)
    assert client.value() == "OK"
    late_millis = client("PEXPIRETIME", "k") - 600_000 - 1000 * sent
    assert 0 <= late_millis <= 8000
    assert late_millis <= 100, "the lifetime began late"
