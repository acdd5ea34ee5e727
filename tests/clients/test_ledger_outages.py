"""A ledger that is full, slow, partly down or leaderless, and the tenants that must not suffer from it."""

import json
import re
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest
from disks import Disk, run
from fleet import KEELBOX, Tenant
from installed import install
from lab import Lab, Labs, via
from raw import Error
from waiting import eventually, within

pytestmark = [pytest.mark.root, pytest.mark.timeout(600)]
ONE_GROUP = "ledger_groups = 1"


def create_many(lab: Lab, count: int) -> Path:
    """Adds tenants, and returns the file that the load generator reads."""
    file = lab.folder / "load/cluster.json"
    lab.admin("tenant", "create-many", str(count), "--out", str(file))
    lab.tenants += [
        Tenant(it["name"], it["secret"], it["host"]) for it in json.loads(file.read_text())["tenants"]
    ]
    return file


def load(lab: Lab, file: Path, rate: int, tenants: int) -> "subprocess.Popen[bytes]":
    shape = [f"--total-rate={rate}", f"--first-tenants={tenants}", "--tenant-skew=0", "--burst=1"]
    flags = [*shape, "--value-size=16B", "--new-keys=0.01", "--duration=200s"]
    return lab.spawn(KEELBOX, "bench", "--cluster", file, *flags, stdout=subprocess.DEVNULL)


def build_a_backlog(lab: Lab, once_created: Callable[[], None]) -> None:
    """Stand-ins for the hosts write to so many tenants that two witnesses come to keep 45,000 rows."""
    flags = ["--tenants=50000", "--tenant-skew=0", "--window=200", "--duration=200s", "--patience=200s"]
    writers = lab.spawn(*stand_ins(lab), *flags, stderr=subprocess.PIPE)
    assert writers.stderr and writers.stderr.readline().startswith(b"measuring")
    eventually(
        "all have them", lambda: all(lab.metric(it, "keelbox_ledger_chains") > 50_000 for it in lab.replicas)
    )
    once_created()
    eventually("there is a backlog", lambda: rows(lab)[1] >= 45_000, 150)
    writers.kill()


def stand_ins(lab: Lab) -> list[str | Path]:
    return [KEELBOX, "bench", "--stand-ins", lab.folder / "fleet", "--warmup=0s"]


def rows(lab: Lab) -> list[float]:
    """What each witness keeps beyond the log, least first."""
    return sorted(lab.metric(name, "keelbox_ledger_unapplied_anchors") for name in lab.replicas)


def assert_the_ledger_works(lab: Lab) -> None:
    subprocess.run([*stand_ins(lab), "--tenants=6", "--rate=50", "--duration=1s"], check=True)


def leader(lab: Lab) -> str:
    """Waits until every replica of the only group votes, and one leads."""

    def found() -> str | None:
        is_well = all(lab.monitor(name, "/health")[0] == 200 for name in lab.replicas)
        return next((it for it in lab.replicas if is_well and lab.metric(it, "keelbox_ledger_leading")), None)

    return eventually("the ledger has a leader", found)


class Links:
    """The connections that replicas dial to one another, told apart by the group id of the one that dials."""

    def __init__(self, lab: Lab) -> None:
        ids = {name: 5000 + number for number, name in enumerate(lab.replicas)}
        lab.stop(*lab.replicas)
        for name, group in ids.items():
            lab.start(name, prefix=["setpriv", f"--regid={group}", "--clear-groups"])
        leader(lab)
        ports = self.ports = {name: lab.address(name, "peers")[1] for name in ids}
        self.matches = [f"meta skgid {ids[a]} tcp dport {ports[b]}" for a in ids for b in ids if a != b]

    def _set(self, table: str, rules: list[str]) -> None:
        chain = "\n".join(["type filter hook output priority 0;", *rules])
        script = (
            f"table ip {table}\ndelete table ip {table}\ntable ip {table} {{\nchain out {{\n{chain}\n}}\n}}\n"
        )
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def cut(self, *from_everyone: str) -> None:
        ports = [f"tcp dport {self.ports[name]}" for name in from_everyone]
        self._set("cut", [f"{match} drop" for match in self.matches + ports])

    def slow_replies_down(self) -> None:
        """Each replica's replies to the others then share the first of its own slow links."""
        marks = [f"{match} ct mark set 1" for match in self.matches]
        step = len(self.ports) - 1
        ports = enumerate(self.ports.values())
        self._set(
            "replies",
            marks + [f"ct mark 1 tcp sport {port} meta priority set 1:{n * step + 1}" for n, port in ports],
        )

    def mend(self) -> None:
        self._set("cut", [])

    def slow_down(self, rate: str) -> None:
        run(*"ip link set lo mtu 1500 gso_max_size 3000".split())
        run(*"tc qdisc add dev lo root handle 1: htb".split())
        for number in range(1, len(self.matches) + 1):
            run(*f"tc class add dev lo parent 1: classid 1:{number} htb rate {rate} quantum 1500".split())
        self._set("slow", [f"{match} meta priority set 1:{n}" for n, match in enumerate(self.matches, 1)])

    def bytes_sent(self) -> int:
        """On all the links, since they were slowed down."""
        classes = subprocess.check_output("tc -s class show dev lo".split(), text=True)
        return sum(map(int, re.findall(r"Sent (\d+) bytes", classes)))


@pytest.mark.bug("B74")
@pytest.mark.needs("nft")
def test_a_lifetime_with_no_leader_stops_no_plain_request(labs: Labs) -> None:
    lab = install(labs, top=ONE_GROUP)
    tenant, links = lab.tenants[0], Links(lab)
    lab.insist(tenant, "SET", "plain", 1)
    reads = lab.probe(tenant, "GET", "plain")
    lifetimes = lab.probe(tenant, "SET", "session", 1, "EX", 100, pause=0.2)
    writes = lab.probe(tenant, "INCR", "n")
    eventually("a lifetime is given", lambda: lifetimes.seen().successes)
    links.cut()
    reads.restart()
    writes.restart()
    time.sleep(25)
    assert not reads.seen().errors and not writes.seen().errors
    assert lab.ask(tenant, "SET", "session", 1, "EX", 100).startswith("TRYAGAIN")


@pytest.mark.bug("B308", open="tenants have stopped")
@pytest.mark.needs("nft")
def test_a_move_that_meets_a_lost_leader_stops_no_read(labs: Labs) -> None:
    """It fails when the cut falls between a close and its end."""
    lab = labs.start(tenants=8, rtt="100ms")
    links = Links(lab)
    lab.settle()
    moves = [("tenant", "move", it.name, "--to", lab.others(it)[0], "--timeout=2s") for it in lab.tenants]
    with ThreadPoolExecutor(2 * len(moves)) as pool:
        for move in moves:
            pool.submit(lab.operate, *move)
            time.sleep(0.1)
        links.cut()
        time.sleep(5)
        answers = list(pool.map(lambda it: lab.ask(it, "DBSIZE"), lab.tenants))
    assert answers == [0] * len(moves), "tenants have stopped"


class CutAtPause(threading.Event):
    """A proxy's gate. Nothing sent after the owner's pause passes until the replicas are cut apart."""

    def __init__(self, lab: Lab, links: Links, owner: str) -> None:
        super().__init__()
        self.lab, self.links, self.owner = lab, links, owner
        self.looking, self.looked = threading.Lock(), 0.0

    def wait(self, timeout: float | None = None) -> bool:
        arrived = time.monotonic()
        with self.looking:
            if not self.is_set() and self.looked <= arrived:
                self.looked = time.monotonic()
                if self.lab.metric(self.owner, 'keelbox_tenants{state="booting"}'):
                    self.links.cut()
                    self.set()
        return True


@pytest.mark.bug("B308")
@pytest.mark.needs("nft")
@pytest.mark.parametrize("target", ["host-1", "host-0"], ids=["the taker's", "the owner's"])
def test_a_tenant_is_served_if_the_leader_is_lost_just_before_its_fence(labs: Labs, target: str) -> None:
    lab = labs.start("--ledger-groups=1")
    tenant, links = via(lab.tenants[0], "host-0"), Links(lab)
    lab.kill(*lab.hosts)
    proxies = lab.start_with_proxies_to_the_ledger(*lab.hosts)
    lab.insist(tenant, "SET", "before", 1)
    lab.move(tenant, "host-0")
    lab.settle()
    gate = CutAtPause(lab, links, "host-0")
    for proxy in proxies:
        proxy.asking = gate
    lab.spawn(KEELBOX, "--config", lab.cluster["admin_config"], "tenant", "move", tenant.name, "--to", target)
    eventually("the tenant is paused", gate.is_set)
    assert lab.insist(tenant, "GET", "before") == b"1"
    lab.insist(tenant, "SET", "during", 2)
    links.mend()
    leader(lab)
    lab.move(tenant, target)
    assert lab.insist(via(tenant, target), "MGET", "before", "during") == [b"1", b"2"]


@pytest.mark.bug("B80")
@pytest.mark.flood
def test_reads_go_on_when_the_ledger_has_filled_a_small_disk(labs: Labs) -> None:
    replicas = [f"ledger-{number}" for number in range(3)]
    keys = dict.fromkeys(replicas, 'anchor_retention = "10m"')
    lab = install(labs, tenants=0, keys=keys, disks={name: Disk("tmpfs", 96) for name in replicas})
    writers = load(lab, create_many(lab, 200), rate=5000, tenants=184)
    eventually("it is full", lambda: all(lab.metric(it, "keelbox_ledger_disk_full") for it in replicas), 200)
    writers.kill()
    reads = [lab.probe(tenant, "GET", "key", pause=0.2) for tenant in lab.tenants[-16:]]
    assert not within(100, lambda: max(probe.seen().longest_gap for probe in reads) > 15, pause=1)


@pytest.mark.bug("B80")
def test_status_names_a_replica_whose_disk_is_full_to_the_last_byte(labs: Labs) -> None:
    lab = install(labs, tenants=12, disks={"ledger-1": Disk("tmpfs", 64)})
    for tenant in lab.tenants:
        lab.probe(tenant, "INCR", "n", pause=0.01)
    lab.disks["ledger-1"].fill()
    time.sleep(25)
    assert within(5, lambda: "disk full" in lab.admin("status"), pause=1), lab.admin("status")


@pytest.mark.bug("B83")
@pytest.mark.needs("nft")
@pytest.mark.flood
@pytest.mark.parametrize("attempt", range(3))
def test_a_backlog_of_anchors_crosses_slow_links(labs: Labs, attempt: int) -> None:
    """The bug showed in three tries of five."""
    lab = install(labs, top=ONE_GROUP)
    links = Links(lab)
    lab.kill(*lab.hosts)

    def cut() -> None:
        links.slow_down("10mbit")
        links.cut()

    build_a_backlog(lab, cut)
    lab.start(*lab.hosts)
    links.mend()
    eventually("the backlog is in the log", lambda: rows(lab)[1] < 1000, 90)
    assert lab.insist(lab.tenants[0], "DBSIZE") == 0
    assert_the_ledger_works(lab)


@pytest.mark.bug("B84")
def test_restarted_hosts_serve_a_healthy_groups_tenant_while_the_first_group_is_down(labs: Labs) -> None:
    lab = install(labs, replicas=5)
    # The tenant's name puts it in group 1. These two replicas are a majority of groups 0 and 4.
    tenant = lab.tenants[0]
    lab.kill("ledger-0", "ledger-1")
    time.sleep(5)
    lab.insist(tenant, "SET", "k", 1)
    lab.kill(*lab.hosts)
    lab.start(*lab.hosts)
    lab.insist(tenant, "SET", "k", 2)
    lab.kill(tenant.host)
    assert lab.insist(tenant, "INCR", "k") == 3


@pytest.mark.bug("B84", open="it waits for the first group")
def test_a_healthy_group_takes_a_new_tenant_while_the_first_group_is_down(labs: Labs) -> None:
    lab = install(labs, replicas=5)
    lab.admin("tenant", "delete", lab.tenants[0].name, "--yes")
    lab.kill("ledger-0", "ledger-1")
    ran = lab.operate("tenant", "create", lab.tenants[0].name, "--timeout=8s")
    assert ran.returncode == 0, "it waits for the first group"


@pytest.mark.bug("B640")
def test_a_healthy_groups_secrets_can_be_taken_back_while_the_first_group_is_down(labs: Labs) -> None:
    lab = install(labs, replicas=5)
    tenant = lab.tenants[0]
    leaked = lab.add_credential(tenant, "leaked")
    lab.kill("ledger-0", "ledger-1")
    lab.insist(leaked, "SET", "k", 1)
    added = lab.add_credential(tenant, "web")
    lab.admin("tenant", "credential", "revoke", tenant.name, "leaked")
    secret = json.loads(lab.admin("tenant", "rotate-secret", tenant.name, "--json"))["secret"]
    assert [lab.insist(it, "INCR", "k") for it in (added, replace(tenant, secret=secret))] == [2, 3]
    assert all(lab.ask(it, "GET", "k").startswith("WRONGPASS") for it in (leaked, tenant))
    lab.admin("tenant", "suspend", tenant.name)
    assert lab.ask(added, "GET", "k").startswith("SUSPENDED")


def copy_ledger(lab: Lab, label: str) -> None:
    with lab.paused(*lab.replicas):
        for name in lab.replicas:
            shutil.copytree(lab.disk(name), lab.disk(name).with_suffix(f".{label}"))


def swap_ledger(lab: Lab, label: str, keep_as: str) -> None:
    lab.kill(*lab.replicas)
    for disk in map(lab.disk, lab.replicas):
        disk.rename(disk.with_suffix(f".{keep_as}"))
        disk.with_suffix(f".{label}").rename(disk)
    lab.start(*lab.replicas)
    leader(lab)


@pytest.mark.bug("B85")
def test_hosts_heed_a_drain_after_a_reinstatement(labs: Labs) -> None:
    lab = install(labs, hosts=4, tenants=4, top=ONE_GROUP)
    time.sleep(3)
    copy_ledger(lab, "old")
    # The hosts come to know a higher term than the copies have.
    for _ in range(4):
        lab.stop(name := leader(lab))
        lab.start(name)
    time.sleep(3)
    for tenant in lab.tenants:
        lab.insist(tenant, "SET", "k", "v")
    time.sleep(1)
    swap_ledger(lab, "old", keep_as="newest")
    time.sleep(4)
    lab.admin("reinstate", "--yes")
    assert [lab.insist(tenant, "GET", "k") for tenant in lab.tenants] == [b"v"] * 4
    drained = lab.operate("--timeout=5s", "host", "drain", lab.owner(lab.tenants[0]))
    assert drained.returncode == 0, drained.stderr


@pytest.mark.bug("B108")
def test_a_tenant_that_was_written_on_an_old_ledger_waits_for_the_operator(labs: Labs) -> None:
    lab = install(labs, tenants=2, top=ONE_GROUP)
    ahead, written = (via(tenant, "host-0") for tenant in lab.tenants)
    lab.insist(written, "SET", "k", "v")
    time.sleep(1)
    copy_ledger(lab, "old")
    lab.insist(ahead, "SET", "k", "v")
    time.sleep(1)
    swap_ledger(lab, "old", keep_as="newest")
    eventually("it is refused", lambda: "REFUSED" in str(lab.ask(ahead, "GET", "k")))
    lab.insist(written, "SET", "j", "w")
    time.sleep(1)
    swap_ledger(lab, "newest", keep_as="incident")
    assert lab.insist(ahead, "GET", "k") == b"v"
    eventually("it is refused", lambda: "REFUSED" in str(lab.ask(written, "GET", "k")))
    assert isinstance(lab.ask(written, "GET", "j"), Error)
    lab.admin("reinstate", "--yes")
    assert lab.insist(written, "MGET", "k", "j") == [b"v", b"w"]


@pytest.mark.bug("B83")
@pytest.mark.needs("nft")
@pytest.mark.flood
def test_a_long_outage_of_raft_leaves_one_row_for_each_tenant(labs: Labs) -> None:
    lab = install(labs, tenants=0, top=ONE_GROUP)
    links, file = Links(lab), create_many(lab, 200)
    links.slow_down("10mbit")
    writers = load(lab, file, rate=3000, tenants=196)

    def witnessed() -> float:
        return min(lab.metric(name, "keelbox_ledger_witnessed_total") for name in lab.replicas)

    eventually("the load runs", lambda: witnessed() > 5000)
    links.cut()
    writes, at_the_cut = lab.probe(lab.tenants[0], "INCR", "n"), witnessed()
    eventually("witnesses go on", lambda: witnessed() - at_the_cut > 60_000, 150)
    assert not writes.seen().errors and max(rows(lab)) <= 200
    writers.kill()
    before = links.bytes_sent()
    links.mend()
    eventually("the rows are in the log", lambda: max(rows(lab)) <= 1)
    lab.settle()
    # The anchors are 12 MB.
    assert links.bytes_sent() - before < 2e6


@pytest.mark.bug("B175")
@pytest.mark.needs("nft")
@pytest.mark.flood
def test_a_follower_that_has_missed_a_backlog_gets_it_over_slow_links(labs: Labs) -> None:
    lab = install(labs, tenants=0, top=ONE_GROUP)
    links = Links(lab)
    lab.kill(*lab.hosts)
    first, second, deaf = lab.replicas

    def cut() -> None:
        links.slow_down("10mbit")
        links.slow_replies_down()
        links.cut(deaf)

    build_a_backlog(lab, cut)
    lab.kill(second)
    links.mend()
    eventually("the log has it", lambda: lab.metric(first, "keelbox_ledger_unapplied_anchors") < 1000, 90)
    assert_the_ledger_works(lab)
