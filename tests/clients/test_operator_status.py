"""What `status` says while nodes are down or starting."""

import re
import shutil

import pytest
from installed import install
from lab import Labs, via
from operating import create
from waiting import eventually, within


@pytest.mark.bug("B109")
@pytest.mark.root
def test_the_giver_of_a_group_is_not_said_to_refuse_the_command(labs: Labs) -> None:
    keys = {f"ledger-{n + 3}": f'takes = {{ group = 1, from = "ledger-{n}" }}' for n in range(3)}
    lab = install(labs, replicas=6, top="ledger_groups = 2", keys=keys)
    lab.kill("ledger-3")
    assert not within(5, lambda: lab.status()["refusals"])


@pytest.mark.bug("B109")
@pytest.mark.root
def test_no_other_cells_are_shown_after_the_ledger_restarts(labs: Labs) -> None:
    lab = install(labs, hosts=6, keys={f"host-{n}": f'zone = "{"abc"[n // 2]}"' for n in range(6)})

    def cells() -> str:
        summary = lab.admin("status")
        return "".join(re.findall(r"^Cells +(\d.*)", summary, re.MULTILINE)) if "6 of 6 up" in summary else ""

    eventually("they have settled", lambda: re.fullmatch("2 in 3 zones; whole: [^;]*", cells()))
    for _ in range(3):
        lab.kill(*lab.replicas)
        lab.start(*lab.replicas)
        assert eventually("cells are shown", cells).startswith("2 in 3 zones")


@pytest.mark.bug("B250")
@pytest.mark.root
def test_a_refused_tenant_does_not_cut_off_a_host_that_has_changed_its_address(labs: Labs) -> None:
    lab = labs.start()
    lost = lab.tenants[0]
    lab.insist(lost, "SET", "k", "v")
    lab.settle()
    host = lab.owner(lost)
    # Paused first, so that no host takes the tenant over.
    lab.pause(*lab.hosts)
    lab.kill(*lab.hosts)
    for it in lab.hosts:
        for folder in lab.region(it, lost), lab.disk(it) / "log":
            shutil.rmtree(folder, ignore_errors=True)
    node = lab.nodes[host]
    old = node["listen"]["peers"]
    node["argv"] = [old.replace("127.0.0.1", "127.0.0.2") if word == old else word for word in node["argv"]]
    lab.start(*lab.hosts)
    eventually("it is refused", lambda: "REFUSED" in str(lab.ask(lost, "GET", "k")))

    def is_well() -> bool:
        is_relayed = lab.ask(via(relayed, host), "PING") == "PONG"
        conditions = str([it["conditions"] for it in lab.status()["hosts"]])
        return is_relayed and not re.search("cut off from the other|not hearing", conditions)

    relayed = create(lab, "new", "--host", next(it for it in lab.hosts if it != host))
    # Trouble with a link is a condition only after a second.
    eventually("the host stays well", lambda: not within(5, lambda: not is_well()))


@pytest.mark.bug("B680")
def test_a_revoked_host_is_not_missed(labs: Labs) -> None:
    lab = labs.start()
    lab.settle()
    lab.kill("host-2")
    eventually("it is missed", lambda: "not hearing host-2" in str(lab.status()["hosts"]))
    lab.admin("host", "revoke", "host-2", "--yes", "--force")
    eventually("it is no longer missed", lambda: "not hearing" not in str(lab.status()["hosts"]))


@pytest.mark.bug("B1507")
@pytest.mark.root
def test_a_machine_that_shares_a_replicas_name_is_named_by_its_address(labs: Labs) -> None:
    keys = {f"ledger-{n + 3}": f'takes = {{ group = 1, from = "ledger-{n}" }}' for n in range(3)}
    lab = install(labs, hosts=1, replicas=6, tenants=0, top="copies = 1\nledger_groups = 2", keys=keys)
    lab.kill("ledger-3")
    said = lab.operate("--timeout=10s", "upgrade", "finish").stderr
    assert f"ledger-0's machine at 127.0.0.1:{lab.address('ledger-3', 'peers')[1]}" in said


@pytest.mark.bug("B1508")
def test_an_administrator_is_not_revoked_as_a_host(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=0)
    lab.admin("admin", "issue", "bob", "--role=operator", f"--out={labs.folder}/bob.toml")
    assert "is an administrator" in lab.operate("host", "revoke", "bob", "--yes", "--retired").stderr


@pytest.mark.bug("B1509")
def test_a_revoked_host_is_named_though_no_file_has_it(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=0)
    lab.admin("host", "revoke", "gone", "--yes", "--retired")
    assert re.search("1 of 1 up.*revoked: gone", lab.admin("status"))
