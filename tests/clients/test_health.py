"""`status`, `/health`, `can-stop` and the metrics agree on which nodes do their work."""

import json
import struct
import subprocess
import threading
import time
from contextlib import closing
from pathlib import Path

import pytest
from disks import Disk
from fleet import ROOT
from installed import install
from lab import Lab, Labs
from proxy import Proxy
from test_ledger_disks import wait_for_replicas
from test_upgrade import FIRST_PORT, HOUR, MADE_AT, keelbox, started
from waiting import eventually, within

MIB = 1 << 20


def link_by_proxies(lab: Lab, *pairs: tuple[str, str]) -> list[Proxy]:
    """Restarts the nodes, so that the two of each pair dial each other through proxies."""
    proxies, nodes = [], sorted({node for pair in pairs for node in pair})
    lab.kill(*nodes)
    for node in nodes:
        peers = [other for pair in pairs if node in pair for other in pair if other != node]
        own = {peer: lab.proxy(lab.address(peer, "peers")) for peer in peers}
        lab.start(node, flags=[f"--via={peer}=127.0.0.1:{it.address[1]}" for peer, it in own.items()])
        proxies += list(own.values())
    wait_for_replicas(lab)
    # It is answered once every group has waited for its hosts.
    lab.admin("tenant", "list")
    lab.settle()
    return proxies


def cut(proxies: list[Proxy]) -> None:
    for proxy in proxies:
        proxy.close()


def objection(lab: Lab, node: str) -> str:
    done = lab.operate("can-stop", node)
    return done.stdout + done.stderr if done.returncode else ""


@pytest.mark.bug("B880")
@pytest.mark.bug("B881")
def test_a_replica_that_hears_no_leader_looks_well_to_nobody(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    cut(link_by_proxies(lab, ("ledger-0", "ledger-2"), ("ledger-1", "ledger-2")))
    eventually("status names it", lambda: "hearing no leader: ledger-2\n" in lab.admin("status"), 25)
    assert lab.monitor("ledger-2", "/health")[0] == 503
    eventually("it is no voter", lambda: not lab.metric("ledger-2", "keelbox_ledger_voting"))
    assert "ledger-2" in objection(lab, "ledger-0")
    lab.admin("can-stop", "ledger-2", "--wait")


@pytest.mark.bug("B880")
def test_the_only_replica_that_reaches_both_others_cannot_stop(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    proxies = link_by_proxies(lab, ("ledger-1", "ledger-2"))
    lab.admin("can-stop", "ledger-0", "--wait")
    cut(proxies)
    eventually("it is needed", lambda: objection(lab, "ledger-0"), 25)


@pytest.mark.bug("B880")
@pytest.mark.root
@pytest.mark.parametrize(("kind", "mib"), [("ledger", 64), ("host", 512)])
def test_no_node_can_stop_beside_one_with_a_full_disk(labs: Labs, kind: str, mib: int) -> None:
    disk = Disk("tmpfs", mib)
    lab = install(labs, top="ledger_groups = 1", disks={f"{kind}-1": disk})
    lab.move(lab.tenants[0], "host-0")
    lab.admin("can-stop", f"{kind}-0", "--wait")
    disk.fill(leave=12 * MIB)
    eventually("it is full", lambda: "disk full" in lab.admin("status"))
    eventually("that is the cause", lambda: "full" in objection(lab, f"{kind}-0"), 15)
    lab.admin("can-stop", f"{kind}-1", "--wait")


@pytest.mark.bug("B880")
def test_an_owner_cannot_stop_while_its_mirrors_do_not_hear_each_other(labs: Labs) -> None:
    lab = labs.start()
    proxies = link_by_proxies(lab, ("host-1", "host-2"))
    lab.move(lab.tenants[0], "host-0")
    lab.admin("can-stop", "host-0", "--wait")
    cut(proxies)
    eventually("it is needed", lambda: "out of touch" in objection(lab, "host-0"), 25)


@pytest.mark.bug("B882")
def test_a_host_is_healthy_for_as_long_as_the_witnesses_let_it_serve(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    cut(link_by_proxies(lab, ("ledger-0", "ledger-1"), ("ledger-0", "ledger-2"), ("ledger-1", "ledger-2")))
    assert not within(12, lambda: lab.monitor("host-0", "/health")[0] != 200)
    assert lab.ask(lab.tenants[0], "SET", "k", "v") == "OK"
    lab.kill("ledger-0", "ledger-1")
    eventually("it fails", lambda: lab.monitor("host-0", "/health")[0] == 503)


@pytest.mark.bug("B890")
def test_the_level_is_not_known_until_the_ledger_has_a_leader(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    level, running = lab.status()["level"], ["ledger-0", "ledger-1"]
    lab.kill(*lab.nodes)
    lab.start(*running)
    eventually("they listen", lambda: all(lab.monitor(it, "/health")[0] for it in running))
    assert lab.status()["level"] in (level, None)
    lab.start("ledger-2")
    eventually("it is known", lambda: lab.status()["level"] == level)


@pytest.mark.bug("B924")
def test_a_list_of_tenants_waits_for_the_ledger_as_long_as_it_is_told_to(labs: Labs) -> None:
    lab, paused = labs.start(hosts=1), ["ledger-0", "ledger-1"]
    lab.pause(*paused)
    waking = threading.Timer(5, lab.resume, paused)
    waking.start()
    listed = lab.operate("--timeout=60s", "tenant", "list")
    waking.join()
    assert "t00000" in listed.stdout, listed.stderr


@pytest.mark.bug("B1288")
def test_no_replica_can_stop_that_one_host_needs_for_its_majority(labs: Labs) -> None:
    lab = labs.start("--copies=1", tenants=3)
    proxies = link_by_proxies(lab, ("host-0", "ledger-2"))
    lab.admin("can-stop", "ledger-0", "--wait")
    cut(proxies)
    eventually("it is needed", lambda: "host-0 cannot reach ledger-2" in objection(lab, "ledger-0"), 25)
    lab.admin("can-stop", "ledger-2", "--wait")


@pytest.mark.bug("B1289")
@pytest.mark.root
def test_no_tenant_is_created_on_a_full_host_beside_one_with_room(labs: Labs) -> None:
    lab = install(labs, hosts=2, tenants=0, top="copies = 1", disks={"host-0": (disk := Disk("tmpfs", 512))})
    disk.fill(leave=12 * MIB)
    eventually("it is full", lambda: "disk full" in lab.operate("status").stdout)
    assert all("host-1" in lab.admin("tenant", "create", name) for name in ("a", "b", "c"))


@pytest.mark.bug("B1282")
def test_a_host_whose_clock_runs_at_half_speed_serves(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    shim, race = lab.folder / "racing.so", lab.folder / "race"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, ROOT / "tests/independent/racing.c"], check=True)
    race.write_bytes(struct.pack("qqd", time.monotonic_ns(), 0, 0.5))
    lab.stop("host-0")
    lab.start("host-0", env={"LD_PRELOAD": str(shim), "KEELBOX_RACE": str(race)})
    lab.insist(lab.tenants[0], "SET", "count", 0)
    with closing(lab.connect(lab.tenants[0])) as client:
        assert [client.many([("INCR", "count")]) for _ in range(200)][-1] == [200]


@pytest.mark.bug("B1462")
@pytest.mark.root
def test_a_replica_is_needed_for_a_group_that_has_yet_to_be_taken_from_it(labs: Labs) -> None:
    lab = install(labs, hosts=1, tenants=0, top="copies = 1\nledger_groups = 2")
    with (lab.folder / "fleet.toml").open("a") as plan:
        for number in 0, 1:
            plan.write(f'[[replica]]\nname = "new-{number}"\naddress = "127.0.3.{number + 1}"\n')
            plan.write(f'takes = {{ group = 1, from = "ledger-{number}" }}\n')
    subprocess.run(
        [lab.program, "init", lab.folder / "fleet.toml", "--out", lab.folder / "fleet"], check=True
    )
    lab.admin("can-stop", "ledger-1", "--wait")
    lab.stop("ledger-0")
    lab.start("ledger-0")
    eventually("it has its other group", lambda: lab.monitor("ledger-0", "/health")[0] == 200)
    assert not within(3, lambda: not objection(lab, "ledger-1"))
    eventually("that group is the cause", lambda: "group 1" in objection(lab, "ledger-1"))


@pytest.mark.bug("B1475")
def test_a_replica_that_a_host_needs_cannot_stop_during_an_upgrade(tmp_path: Path) -> None:
    released = Path(__file__).with_name("upgrades") / "0.7.0.tar.xz"
    subprocess.run(["tar", "-xf", released, "--no-same-owner", "-C", tmp_path], check=True)
    cluster = json.loads((tmp_path / "cluster.json").read_text())
    # No node takes the last of the fleet's ports.
    cluster["hosts"][0]["arguments"].append(f"--via=replica-2=127.0.0.1:{FIRST_PORT + 99}")
    (tmp_path / "cluster.json").write_text(json.dumps(cluster))

    def objects() -> bool:
        ran = keelbox(tmp_path, "can-stop", "replica-0")
        return "host-0 cannot reach replica-2" in ran.stdout + ran.stderr

    with started(tmp_path, MADE_AT + HOUR):
        eventually("the ledger is well", lambda: keelbox(tmp_path, "can-stop", "replica-2").returncode == 0)
        assert within(10, objects), "it may stop"
