"""Reads go on when writes cannot, whether mirrors, room or a leader are missing."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from bucket import Bucket
from disks import MIB, Disk
from installed import install
from lab import Labs
from raw import Error, Word, encode
from waiting import Probe, eventually

# With no witnesses, every anchor waits for its holders.
NOTHING_RIDES = "--ledger-replicas=1"


@pytest.mark.bug("B73")
def test_reads_of_other_keys_go_on_when_the_last_mirror_dies_under_a_writer(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "other", 1)
    lab.probe(tenant, "INCR", "n")
    reads = lab.probe(tenant, "GET", "other")
    time.sleep(10)
    lab.kill(*lab.others(tenant))
    time.sleep(15)
    assert not reads.seen().errors


@pytest.mark.bug("B73")
@pytest.mark.parametrize("seed", range(2))
def test_no_read_waits_for_a_write_that_it_does_not_see_or_goes_past_one(labs: Labs, seed: int) -> None:
    lab, rng = labs.start(), random.Random(seed)
    tenant = lab.tenants[0]
    bucket, counter, counts = Bucket(lab, tenant, timeout=30), lab.connect(tenant, timeout=30), [0]
    bucket.insist("object", b"body")
    lab.insist(tenant, "HSET", "hash", "field", 1)
    # The sweeper deletes some of these in commits that are never anchored.
    brief = [f"brief{number}" for number in range(100)]
    ends = [str(int(1000 * (time.time() + rng.uniform(2, 14)))) for _ in brief]
    counter.many([("SET", key, 1, "PXAT", end) for key, end in zip(brief, ends, strict=True)])
    lab.settle()

    def read_anew() -> str | None:
        replies = lab.ask(tenant, "HGETALL", "hash"), bucket.call("GET", "object")
        return None if replies == ([b"field", b"1"], (200, b"body")) else str(replies)

    def count() -> None:
        if isinstance(reply := counter("GET", "n"), bytes):
            counts.append(int(reply))

    reads = [lab.probe(tenant, "MGET", *brief, timeout=30), Probe(read_anew)]
    writes, counting = lab.probe(tenant, "INCR", "n", pause=0.001, timeout=30), Probe(count, pause=0.001)
    for probe in reads[1], counting:
        lab.ending.callback(probe.stop)
    time.sleep(rng.uniform(1, 3))
    (lab.pause if seed % 2 else lab.kill)(*lab.others(tenant))
    eventually("a write is turned away", lambda: writes.seen().errors)
    seen = len(counts)
    eventually("the counter is read again", lambda: len(counts) > seen + 50)
    assert not any(errors := [probe.seen().errors for probe in reads]), errors
    assert counts == sorted(counts)


@pytest.mark.bug("B73")
@pytest.mark.parametrize("is_killed", [True, False])
def test_a_write_that_no_mirror_takes_is_given_up_and_reads_of_its_keys_are_answered(
    labs: Labs, is_killed: bool
) -> None:
    lab = labs.start(NOTHING_RIDES)
    tenant = lab.tenants[0]
    bucket, mirrors = Bucket(lab, tenant, timeout=30), lab.others(tenant)
    bucket.insist("object", b"old")
    lab.insist(tenant, "SET", "key", "old")
    lab.settle()
    writer, reader = lab.connect(tenant), lab.connect(tenant)
    lab.pause(*mirrors)
    with ThreadPoolExecutor() as pool:
        writes = [pool.submit(writer, "SET", "key", "new"), pool.submit(bucket.call, "DELETE", "object")]
        if is_killed:
            lab.kill(*mirrors)

        def read_meanwhile(read: Callable[[], object]) -> set[str]:
            answers = {repr(read())}
            while not all(write.done() for write in writes):
                answers.add(repr(read()))
            return answers

        objects = pool.submit(read_meanwhile, lambda: tuple(bucket.call("GET", "object")))
        records = read_meanwhile(lambda: reader.many([("GET", "key"), ("KEYS", "*"), ("DBSIZE",)]))
    assert (records, objects.result()) == ({repr([b"old", [b"key"], 1])}, {repr((200, b"old"))})
    # After 4 s a write is told that it is late instead. A busy machine can take that long to notice a pause.
    answer = writes[0].result()
    assert isinstance(answer, Error), answer
    # Only one disk can record that it has failed.
    assert (answer.startswith("UNKNOWN") and "too few copies" in answer) or not is_killed, answer


def alone(*command: Word) -> list[tuple[Word, ...]]:
    return [("MULTI",), command, ("EXEC",)]


@pytest.mark.bug("B73")
def test_a_pipeline_does_not_wait_for_a_commit_at_each_read(labs: Labs) -> None:
    lab, pairs = labs.start(), 1000
    tenant = lab.tenants[0]
    lab.settle()
    before = lab.status_of(tenant)["anchor"]
    replies = lab.connect(tenant).many((alone("INCR", "n") + alone("GET", "n")) * pairs)
    assert replies[-1] == [b"%d" % pairs]
    # Each wait would cost an anchor.
    assert lab.status_of(tenant)["anchor"] - before < pairs


@pytest.mark.bug("B73")
def test_silent_mirrors_cost_a_tenant_one_boot(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.settle()
    writes = lab.probe(tenant, "INCR", "n", pause=0.01)
    eventually("writes are taken", lambda: writes.seen().successes > 50)
    before = lab.log(tenant.host).count("generation ended")
    lab.pause(*lab.others(tenant))
    eventually("writes are turned away", lambda: writes.seen().errors.total() > 20)
    assert lab.log(tenant.host).count("generation ended") - before <= 1


@pytest.mark.bug("B73")
def test_a_read_in_the_middle_of_a_pipeline_never_shows_a_write_that_is_given_up(labs: Labs) -> None:
    lab = labs.start(NOTHING_RIDES)
    tenant = lab.tenants[0]
    lab.insist(tenant, "MSET", "key", "old", "other", "old")
    writer, reader = lab.connect(tenant), lab.connect(tenant)
    lab.pause(*lab.others(tenant))
    writer.send(encode("SET", "key", "new"))
    time.sleep(0.2)
    replies = reader.many(alone("GET", "other") + alone("GET", "key") + alone("GET", "other"))
    before, stuck, after = replies[2::3]
    assert before == after == [b"old"]
    assert stuck == [b"old"]
    assert lab.insist(tenant, "GET", "key") == b"old"


@pytest.mark.bug("B73")
@pytest.mark.parametrize("is_killed", [True, False])
def test_a_rider_that_no_mirror_takes_is_in_doubt_and_shown_only_by_the_next_generation(
    labs: Labs, is_killed: bool
) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.insist(tenant, "MSET", "key", "old", "other", "old")
    lab.settle()
    writer, reader, piper = (lab.connect(tenant, timeout=30) for _ in range(3))
    mirrors, ended = lab.others(tenant), lab.log(tenant.host).count("generation ended")
    lab.pause(*mirrors)
    writer.send(encode("SET", "key", "new"))
    time.sleep(0.2)
    if is_killed:
        lab.kill(*mirrors)
    with ThreadPoolExecutor() as pool:
        replies = pool.submit(piper.many, alone("GET", "other") + alone("GET", "key") + alone("GET", "other"))
        read = reader("GET", "key")
        assert read == b"old" or lab.log(tenant.host).count("generation ended") > ended
    before, stuck, after = replies.result()[2::3]
    assert before == after == [b"old"]
    assert stuck in ([b"old"], [read])
    # Nothing rides on a machine so busy that the holders were late already.
    assert (writer.value().split()[0], read) in [
        ("UNKNOWN", b"new"),
        ("UNKNOWN", b"old"),
        ("TRYAGAIN", b"old"),
    ]
    assert lab.insist(tenant, "GET", "key") == read


@pytest.mark.bug("B136")
def test_a_second_lost_mirror_is_replaced_without_waiting_out_a_write(labs: Labs) -> None:
    lab = labs.start(hosts=6)
    tenant = lab.tenants[0]
    writes = lab.probe(tenant, "INCR", "n")
    time.sleep(12)
    first, second = (host for host in lab.others(tenant) if lab.held(host, tenant))
    lab.kill(first)
    time.sleep(6)
    lab.kill(second)
    writes.restart()
    time.sleep(10)
    # A write is given up after 5 s.
    assert writes.seen().longest_gap < 4.5


@pytest.mark.bug("B75")
def test_a_key_that_expires_with_no_mirror_fails_no_read(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    tenant = lab.tenants[0]
    mirrors = lab.others(tenant)
    lab.insist(tenant, "SET", "plain", "v")
    time.sleep(2)
    commands: list[tuple[Word, ...]] = [
        ("GET", "session"),
        ("MGET", "plain", "session"),
        ("KEYS", "*"),
        ("DBSIZE",),
    ]
    assert lab.ask(tenant, "SET", "session", "v", "PX", 1500) == "OK"
    lab.kill(*mirrors)
    time.sleep(1.7)
    reads = [lab.probe(tenant, *command, pause=0.2) for command in commands]
    time.sleep(12)
    assert not any(errors := [probe.seen().errors for probe in reads]), errors
    assert [lab.ask(tenant, *command) for command in commands] == [None, [b"v", None], [b"plain"], 1]


@pytest.mark.bug("B75")
def test_a_key_whose_deadline_could_not_be_stored_is_not_found_after_its_end(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    mirrors, client = lab.others(tenant), lab.connect(tenant)
    lab.settle()
    assert client("SET", "session", "v", "PX", 2000) == "OK"
    lab.kill(*mirrors)
    time.sleep(2.2)
    asked = time.monotonic()
    replies = [client("GET", "session")]
    # Stock clients give up after 5 s.
    assert time.monotonic() - asked < 5
    # Each waits 4 s, and the key is gone for sure 8 s after its end.
    replies += [client("GET", "session") for _ in range(3)]
    assert replies[-1] is None and all(it is None or it.startswith("TRYAGAIN") for it in replies), replies


@pytest.mark.bug("B75", open="the read got TRYAGAIN")
def test_a_key_whose_deadline_could_not_be_stored_is_read_at_once_after_its_end(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    client, mirrors = lab.connect(tenant), lab.others(tenant)
    eventually("it is set", lambda: client("SET", "session", "v", "PX", 2000) == "OK")
    lab.kill(*mirrors)
    time.sleep(2.2)
    assert (reply := client("GET", "session")) is None, f"the read got {reply}"


@pytest.mark.bug("B75")
def test_many_expired_keys_fail_no_listing_or_watch(labs: Labs) -> None:
    lab = labs.start(rtt="2ms")
    tenant, end = lab.tenants[0], time.time() + 40
    lab.insist(tenant, "SET", "plain", "v")
    client = lab.connect(tenant, timeout=60)
    for first in range(0, 400_000, 5000):
        sets = [
            ("SET", f"session:{n:032}", "v", "PXAT", str(int(end * 1000))) for n in range(first, first + 5000)
        ]
        assert set(client.many(sets)) == {"OK"}
    lab.kill(*lab.others(tenant))
    time.sleep(max(0, end + 10 - time.time()))
    assert client.many([("KEYS", "*"), ("WATCH", f"session:{1:032}")]) == [[b"plain"], "OK"]


@pytest.mark.bug("B75")
@pytest.mark.root
def test_an_expired_key_fails_no_read_while_the_ledger_is_full(labs: Labs) -> None:
    lab = install(labs, top="ledger_groups = 1", disks={f"ledger-{n}": Disk("tmpfs", 64) for n in range(3)})
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "v")
    lab.insist(tenant, "SET", "short", 1, "EX", 8)
    time.sleep(5)
    for disk in lab.disks.values():
        disk.fill(leave=15 * MIB)
    reads = [lab.probe(tenant, "GET", "k", pause=0.001) for _ in range(4)]
    time.sleep(45)
    assert "disk full" in lab.admin("status")
    assert not any(errors := [probe.seen().errors for probe in reads]), errors


@pytest.mark.bug("B76")
@pytest.mark.root
def test_an_upload_that_overruns_the_mirrors_stalls_no_read(labs: Labs) -> None:
    lab = labs.start(disks={host: Disk("ext4", 120) for host in ["host-1", "host-2"]})
    tenant = lab.tenants[0]
    bucket = Bucket(lab, tenant, timeout=60)
    lab.insist(tenant, "SET", "a", 1)
    time.sleep(3)
    reads = lab.probe(tenant, "GET", "a")
    for _ in range(4):
        assert bucket.put("object", bytes(150 * MIB)).status != 200
        time.sleep(2)
    assert not reads.seen().errors


@pytest.mark.bug("B76")
@pytest.mark.root
def test_a_new_generation_knows_that_its_mirror_is_full(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=2, disks={"host-1": Disk("ext4", 400)})
    tenant = lab.tenants[0]
    bucket = Bucket(lab, tenant)
    lab.insist(tenant, "SET", "a", 1)
    time.sleep(3)
    lab.disks["host-1"].fill()
    time.sleep(18)
    eventually("writes stop", lambda: isinstance(lab.ask(tenant, "SET", "b", "x" * 1000), Error))
    lab.admin("tenant", "set-quota", tenant.name, "32MiB")
    reads = lab.probe(tenant, "GET", "a")
    for _ in range(8):
        assert bucket.put("object", bytes(20 * MIB)).status != 200
        time.sleep(0.5)
        assert not reads.seen().errors and lab.held("host-0", tenant) < (32 + 64) * MIB


@pytest.mark.bug("B173")
def test_no_transaction_is_told_of_a_change_that_is_never_anchored(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "old")
    watcher, writer = lab.connect(tenant, timeout=30), lab.connect(tenant, timeout=30)
    assert watcher.many([("WATCH", "k"), ("MULTI",), ("GET", "k")]) == ["OK", "OK", "QUEUED"]
    lab.pause(*lab.others(tenant))
    writer.send(encode("SET", "k", "new"))
    time.sleep(0.2)
    sent = time.monotonic()
    # Once that write has failed, the tenant boots again, which does break the watch.
    assert watcher("EXEC") is not None or time.monotonic() - sent > 1
