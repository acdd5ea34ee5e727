"""A bill has only what clients have asked for and been sent, and says when it is not whole."""

import json
import re
import shutil
import subprocess
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import pytest
from fleet import KEELBOX, Tenant
from lab import Lab, Labs, via
from operating import create
from programs import Runner, read_line, shell
from s3 import Store
from test_administrators import Administrator, first_of
from test_health import cut, link_by_proxies
from test_upgrade import keelbox, settled, started, succeeds
from waiting import eventually, within

MIB = 1 << 20


def billed(lab: Lab, *flags: str) -> Any:
    return json.loads(lab.operate("usage", "--json", *flags).stdout)["tenants"][0]


def test_an_idle_run_is_billed_no_request(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    with Runner(lab, lab.tenants[0]).start(shell("echo >file; echo ready; exec sleep 600")) as run:
        assert read_line(run.stdout) == "ready\n"
        first = billed(lab)
        eventually("it has sent more", lambda: billed(lab)["received_bytes"] > first["received_bytes"])
        assert billed(lab)["requests"] == first["requests"] > 0


@pytest.mark.bug("B892")
def test_a_move_bills_no_subscriber(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    subscribers = [lab.connect(via(tenant, host)) for host in lab.hosts]
    assert all(subscriber("SUBSCRIBE", "news") for subscriber in subscribers)
    eventually("each login and request is billed", lambda: billed(lab)["requests"] == 2 * len(subscribers))
    before = billed(lab)
    for host in "host-1", "host-2", "host-0":
        lab.move(tenant, host)
        assert not within(1, lambda: any(billed(lab)[it] > before[it] for it in ("requests", "sent_bytes")))


@pytest.mark.bug("B1800")
def test_a_last_bill_outlasts_the_reuse_of_its_name(labs: Labs) -> None:
    lab, last_bills = labs.start(hosts=1, tenants=0), list[Any]()
    for size in 30_000, 20_000, 10_000:
        assert lab.insist(create(lab, "shop"), "SET", "key", bytes(size)) == "OK"
        *earlier, newest = json.loads(lab.admin("usage", "--json"))["tenants"]
        assert earlier == last_bills, "an earlier customer's bill has vanished"
        assert not newest["deleted"] and size < newest["received_bytes"] < size + 1000
        lab.admin("tenant", "delete", "shop", "--yes", "--id", newest["id"])
        last_bills = json.loads(lab.admin("usage", "--json"))["tenants"]
    # A reader with no past finds them too, in a ledger that has read its disks again.
    lab.stop(*lab.nodes)
    lab.start(*lab.nodes)
    assert json.loads(lab.admin("usage", "--json", f"--seen={lab.folder}/fresh"))["tenants"] == last_bills
    assert [row.split()[-1] for row in lab.admin("usage").splitlines()[1:]] == [it["id"] for it in last_bills]


@pytest.mark.bug("B1811")
def test_what_is_overwritten_is_not_billed(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    client = lab.connect(lab.tenants[0])
    writes = [("SET", f"key{number}", bytes(10_000)) for number in range(100)]
    assert client.many(writes) == ["OK"] * len(writes)
    once = billed(lab)["stored_bytes"]
    assert 1_000_000 < once < 1_001_000
    # A write does not look up a key that a checkpoint has folded.
    for first in range(0, len(writes), 20):
        assert all(client(*write) == "OK" for write in writes[first : first + 20])
        assert billed(lab)["stored_bytes"] == once, "it is overcounted"


def queued_bytes(port: int) -> int:
    """What the kernel holds at both ends of the connection that has this local port."""
    with open("/proc/net/tcp") as table:
        rows = [row for row in map(str.split, table) if f":{port:04X} " in f"{row[1]} {row[2]} "]
    return sum(int(queue, 16) for row in rows for queue in row[4].split(":"))


@pytest.mark.bug("B892")
@pytest.mark.parametrize("relayed", [False, True], ids=["direct", "relayed"])
def test_a_download_is_billed_as_it_is_sent(labs: Labs, relayed: bool) -> None:
    lab, size = labs.start(), 24 * MIB
    store = Store(lab, lab.tenants[0], relayed)
    assert store.send_signed("PUT", "/films")[0] == 200
    assert store.send_signed("PUT", "/films/one", body=bytes(size))[0] == 200
    assert len(store.send_signed("GET", "/films/one")[1]) == size
    eventually("a whole download is billed", lambda: billed(lab)["sent_bytes"] == size, 10)
    with closing(store.connect()) as link:
        link.request("GET", "/films/one", headers=store.signed("GET", "/films/one"))
        port, answer = link.sock.getsockname()[1], link.getresponse()
        # The client's own buffers hold the rest.
        read = len(answer.read(MIB)) + (64 << 10)
        # A busy kernel's table can leave a row out.
        queued = [0]

        def excess() -> int:
            sent = int(billed(lab)["sent_bytes"]) - size
            queued.extend(queued_bytes(port) for _ in range(3))
            return max(0, sent - read - max(queued))

        assert not within(2, excess)
    assert billed(lab)["sent_bytes"] > size + MIB // 2


@pytest.mark.bug("B892")
def test_totals_do_not_fall_for_another_reader_while_a_host_is_down(labs: Labs) -> None:
    lab = labs.start()
    client = lab.connect(lab.tenants[0])
    assert all(client("INCR", "n") for _ in range(100))
    before = billed(lab)["requests"]
    lab.kill(lab.owner(lab.tenants[0]))
    assert billed(lab, f"--seen={lab.folder}/other")["requests"] >= before >= 100


def without_last_host(lab: Lab) -> Administrator:
    older = Administrator(lab.folder / "older.toml")
    tables = re.split(r"(?=\[\[host\]\])", first_of(lab).config.read_text())
    older.config.write_text("".join(tables[:-1]))
    return older


@pytest.mark.bug("B891")
def test_a_silent_host_is_named_though_the_callers_file_lacks_it(labs: Labs) -> None:
    lab = labs.start()
    older = without_last_host(lab)
    assert "host-2" not in older.config.read_text() and not older.json("usage")["missing_hosts"]
    lab.settle()
    lab.kill("host-2")
    usage = older.run("usage --json")
    assert (usage.returncode, json.loads(usage.stdout)["missing_hosts"]) == (3, ["host-2"])
    assert "down: host-2" in older.run("status").stdout
    assert "not heard: host-2" in older.run("upgrade finish").stderr


@pytest.mark.bug("B891")
def test_so_is_one_that_holds_nothing_and_that_the_leader_has_never_heard(labs: Labs) -> None:
    lab = labs.start(tenants=0)
    older = without_last_host(lab)
    lab.kill("host-2")
    time.sleep(2)
    older.json("admin list")
    lab.kill(*lab.replicas)
    lab.start(*lab.replicas)
    assert "not heard: host-2" in older.run("upgrade finish").stderr
    assert "host-2" in [it["name"] for it in json.loads(older.run("status --json").stdout)["hosts"]]
    assert older.run("host revoke host-2 --yes").returncode == 0
    assert older.run("upgrade finish").returncode == 0


@pytest.mark.bug("B891")
def test_so_is_one_that_stops_before_an_upgrade_is_finished(tmp_path: Path) -> None:
    shutil.unpack_archive(Path(__file__).parent / "upgrades/0.7.0.tar.xz", tmp_path)
    cluster, config = json.loads((tmp_path / "cluster.json").read_text()), tmp_path / "admin.toml"
    with started(tmp_path, None) as nodes, ExitStack() as stack:
        for tenant in settled(tmp_path, tenants=2).tenants:
            succeeds(tmp_path, "tenant", "delete", tenant.name, "--yes")
        # The leader enrols the hosts twice a second.
        time.sleep(2)
        config.write_text("".join(re.split(r"(?=\[\[host\]\])", config.read_text())[:-1]))
        for node in nodes[-1], *nodes[:-1]:
            node.kill()
            node.wait()
        for entry in (cluster["ledger"] + cluster["hosts"])[:-1]:
            stack.callback(
                stack.enter_context(subprocess.Popen([KEELBOX, *entry["arguments"]], cwd=tmp_path)).kill
            )

        def answering() -> int:
            return sum(
                bool(it["release"])
                for it in json.loads(keelbox(tmp_path, "status", "--json").stdout)["nodes"]
            )

        eventually("they are back", lambda: answering() == 5)
        assert "not heard: host-2" in keelbox(tmp_path, "upgrade", "finish").stderr, "the host is missed"
        assert json.loads(keelbox(tmp_path, "usage", "--json").stdout)["missing_hosts"] == ["host-2"]
        assert "host-2" in [it["name"] for it in json.loads(succeeds(tmp_path, "status", "--json"))["hosts"]]


@pytest.mark.bug("B892")
def test_no_total_falls_though_a_host_and_all_that_keep_its_counts_are_down(labs: Labs) -> None:
    lab = labs.start()
    lab.insist(lab.tenants[0], "SET", "key", "value")
    # By then the ledger has enrolled every host.
    time.sleep(2)
    before, other = billed(lab)["requests"], f"--seen={lab.folder}/other"
    lab.kill(*lab.hosts)
    assert billed(lab)["requests"] == before > 0
    assert "the totals would fall" in lab.operate("usage", other).stderr
    lab.start("host-2")
    eventually("a keeper answers", lambda: lab.operate("usage", other).returncode == 3)
    assert billed(lab, other)["requests"] == before


@pytest.mark.bug("B892")
def test_no_total_falls_when_a_host_loses_its_counts_while_their_keepers_are_down(labs: Labs) -> None:
    lab = labs.start()
    lab.insist(tenant := lab.tenants[0], "SET", "key", "value")
    before, other = billed(lab)["requests"], f"--seen={lab.folder}/other"
    lab.kill(*lab.hosts)
    (lab.disk(tenant.host) / "usage").unlink()
    lab.start(tenant.host)
    eventually(
        "it answers",
        lambda: tenant.host not in json.loads(lab.operate("usage", "--json").stdout)["missing_hosts"],
    )
    assert "the totals would fall" in lab.operate("usage", other).stderr
    lab.start(next(host for host in lab.hosts if host != tenant.host))
    eventually("a keeper answers", lambda: lab.operate("usage", other).returncode == 3)
    assert billed(lab, other)["requests"] == before > 0


@pytest.mark.bug("B892")
def test_no_total_is_given_that_the_ledger_could_not_be_told_of(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    proxies = link_by_proxies(lab, *(("host-0", replica) for replica in lab.replicas))
    lab.insist(lab.tenants[0], "SET", "key", "value")
    cut(proxies)
    assert "later totals could fall" in lab.operate("usage").stderr


@pytest.mark.bug("B1641")
def test_no_total_falls_when_a_host_is_retired_with_its_neighbours(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=4)
    lab.insist(lab.tenants[0], "SET", "key", "value")
    for host in (retired := list(lab.hosts)[:3]):
        lab.admin("host", "drain", host)
    before = billed(lab)["requests"]
    lab.stop(*retired)
    for host in retired:
        lab.admin("host", "revoke", host, "--yes")
    assert billed(lab, f"--seen={lab.folder}/other")["requests"] == before > 0


@pytest.mark.bug("B1646")
def test_no_total_from_before_an_upgrades_end_falls_after_it(tmp_path: Path) -> None:
    shutil.unpack_archive(Path(__file__).parent / "upgrades/0.7.0.tar.xz", tmp_path)

    def requests(seen: str) -> list[int]:
        ran = keelbox(tmp_path, "usage", "--json", f"--seen={seen}")
        return [it["requests"] for it in json.loads(ran.stdout)["tenants"]]

    with started(tmp_path, None) as nodes:
        tenant = (fleet := settled(tmp_path, tenants=2)).tenants[1]
        fleet.redis(tenant).set("key", "value")
        before = requests("first")
        succeeds(tmp_path, "upgrade", "finish")
        nodes[int(tenant.host.removeprefix("host-")) - 3].kill()
        assert requests("second") == before


@pytest.mark.bug("B1800")
def test_clones_are_made_and_billed_on_both_sides_of_an_upgrades_end(tmp_path: Path) -> None:
    shutil.unpack_archive(Path(__file__).parent / "upgrades/0.8.0.tar.xz", tmp_path)

    def clone() -> None:
        made = json.loads(succeeds(tmp_path, "tenant", "clone", source.name, "--as=copy", "--json"))
        assert fleet.redis(Tenant(**made)).get("key") == b"value"

    def bills() -> list[bool]:
        tenants = json.loads(succeeds(tmp_path, "usage", "--json"))["tenants"]
        return [it["deleted"] for it in tenants if it["name"] == "copy"]

    with started(tmp_path, None):
        source = (fleet := settled(tmp_path, tenants=2)).tenants[1]
        fleet.redis(source).set("key", "value")
        clone()
        assert bills() == [False]
        succeeds(tmp_path, "tenant", "delete", "copy", "--yes", "--skip-archive")
        succeeds(tmp_path, "upgrade", "finish")
        clone()
        assert bills() == [True, False]
