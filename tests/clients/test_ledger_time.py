"""The ledger's time, as clients are told it, and records that expire by it."""

import json
import struct
import subprocess
import time

import pytest
from fleet import ROOT
from installed import install
from lab import Lab, Labs
from raw import Error
from waiting import Probe, eventually


def restart(lab: Lab, replica: str, env: dict[str, str]) -> None:
    lab.stop(replica)
    lab.start(replica, env=env)
    eventually("it is healthy", lambda: lab.monitor(replica, "/health")[0] == 200)


@pytest.mark.bug("B40")
@pytest.mark.parametrize("command", ["TIME", "PTTL"])
def test_the_time_never_goes_back_after_a_replica_has_restarted(labs: Labs, command: str) -> None:
    lab = labs.start(hosts=1)
    client, times = lab.connect(lab.tenants[0]), list[int]()
    assert client("SET", "k", "v", "EX", 1000) == "OK"

    def ask() -> None:
        told = client("TIME") if command == "TIME" else client("PTTL", "k")
        if not isinstance(told, Error):
            times.append(int(told[0]) * 1000 + int(told[1]) // 1000 if command == "TIME" else -told)

    asking, replicas = Probe(ask, pause=0.002), list(lab.replicas)
    for turn in range(5):
        restart(lab, replicas[turn % 3], {})
        # The majority that is left must count the new start, whose `latest` is up to a second ahead.
        with lab.paused(replicas[(turn + 1) % 3]):
            time.sleep(0.4)
        time.sleep(1.5)
    asking.stop()
    assert len(times) > 100
    assert [
        earlier - later for earlier, later in zip(times, times[1:], strict=False) if later < earlier
    ] == []


@pytest.mark.root
@pytest.mark.bug("B54")
def test_a_chain_whose_anchors_outlive_its_fences_is_sound(labs: Labs) -> None:
    lab = install(labs, keys={f"ledger-{number}": 'fence_retention = "3s"' for number in range(3)})
    tenant = lab.tenants[0]
    for quota in ["1GiB", "2GiB"]:
        lab.insist(tenant, "SET", "k", quota)
        lab.admin("tenant", "set-quota", tenant.name, quota)
    lab.insist(tenant, "SET", "k", "v")
    receipt = lab.insist(tenant, "KEELBOX.RECEIPT").decode()

    def has_only_the_newest_fence() -> bool:
        findings = json.loads(lab.admin("audit", tenant.name, "--receipt", receipt, "--json"))
        assert findings["anchors"] >= 3
        return bool(findings["fences"] == 1)

    eventually("the old fences expire", has_only_the_newest_fence)


@pytest.mark.bug("B61")
def test_a_replica_whose_clock_is_before_1970_serves(labs: Labs) -> None:
    lab, library, offset = labs.start(hosts=1), labs.folder / "clock.so", labs.folder / "offset"
    source = ROOT / "checks/hostile/src/host/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    offset.write_bytes(struct.pack("q", -int(time.time()) - 86_400))
    early, *others = lab.replicas
    restart(lab, early, {"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(offset)})
    for other in others:
        restart(lab, other, {})
    lab.kill(others[0])
    assert lab.insist(lab.tenants[0], "SET", "k", "v", "EX", 100) == "OK"
    assert abs(int(lab.insist(lab.tenants[0], "TIME")[0]) - time.time()) < 10
    assert lab.is_running(early)
