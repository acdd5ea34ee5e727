"""Hosts with a fixed quota of processor time are slow, and give no error."""

import time
from pathlib import Path

import pytest
from bucket import Bucket
from lab import Lab, Labs, via
from raw import encode
from waiting import Probe, eventually

pytestmark = [pytest.mark.root, pytest.mark.flood]


def starve(lab: Lab, host: str) -> None:
    """Puts the host in a control group of its own, which gets 25 ms of one core in every 100."""
    root = Path("/sys/fs/cgroup")
    is_first_version = (root / "cpu").is_dir()
    group = (root / "cpu" if is_first_version else root) / f"keelbox-test-{lab.nodes[host]['pid']}"
    group.mkdir()
    lab.ending.callback(group.rmdir)
    lab.ending.callback(lab.kill, host)
    (group / ("cpu.cfs_quota_us" if is_first_version else "cpu.max")).write_text("25000")
    (group / "cgroup.procs").write_text(str(lab.nodes[host]["pid"]))


def assert_no_errors(probes: list[Probe]) -> None:
    counts = [(probe, probe.seen().successes) for probe in probes]
    eventually("all are answered", lambda: all(probe.seen().successes > count for probe, count in counts))
    assert not (errors := {error for probe in probes for error in probe.seen().errors}), errors


@pytest.mark.bug("B501")
def test_starved_hosts_fence_nothing_and_fail_no_write(labs: Labs) -> None:
    lab = labs.start(tenants=30)
    lab.settle()
    writes = [lab.probe(tenant, "SET", "key", bytes(2000), pause=0) for tenant in lab.tenants]
    before = [tenant["generation"] for tenant in lab.status()["tenants"]]
    for host in lab.hosts:
        starve(lab, host)
    time.sleep(12)
    assert_no_errors(writes)
    assert [tenant["generation"] for tenant in lab.status()["tenants"]] == before


@pytest.mark.bug("B531")
@pytest.mark.bug("B597")
def test_a_starved_owner_that_stops_answers_every_relayed_write_and_upload(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    lab.settle()
    relayed = via(tenant, lab.others(tenant)[0])
    bucket = Bucket(lab, relayed, timeout=6)

    def upload() -> str | None:
        answer = bucket.put("object", bytes(1 << 20))
        return None if answer.status in (200, 503) else str(answer)

    probes = [Probe(upload), *(lab.probe(relayed, "INCR", "n", pause=0) for _ in range(50))]
    lab.ending.callback(probes[0].stop)
    assert_no_errors(probes)
    starve(lab, tenant.host)
    time.sleep(2)
    lab.stop(tenant.host)
    assert_no_errors(probes)


@pytest.mark.bug("B662")
def test_a_neighbour_logs_in_at_a_starved_host_beside_a_flood_of_long_reads(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=2)
    greedy, quiet = lab.tenants
    lab.insist(greedy, "HSET", "hash", "field", "value")
    flood = [lab.connect(greedy) for _ in range(200)]
    starve(lab, greedy.host)
    for client in flood:
        client.send(encode("HRANDFIELD", "hash", -100_000) * 100)
    logins = Probe(lambda: lab.connect(quiet, timeout=5).close())
    lab.ending.callback(logins.stop)
    time.sleep(10)
    assert_no_errors([logins])
