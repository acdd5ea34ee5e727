"""A command that exits 0 has done what it says, and no earlier one undoes it."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from fleet import Tenant
from lab import Lab, Labs
from operating import create, show, strangers
from waiting import eventually, within


def begin(lab: Lab, *words: str) -> "subprocess.Popen[str]":
    """Starts an operator's command."""
    config = lab.cluster["admin_config"]
    return lab.spawn(lab.program, "--config", config, *words, stdout=subprocess.PIPE, text=True)


@pytest.mark.bug("B48")
def test_an_interrupted_command_does_not_undo_a_later_one(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = lab.tenants[0]
    proxies = {replica: lab.proxy(lab.address(replica, "peers")) for replica in lab.replicas}
    lab.stop("host-0")
    lab.start("host-0", flags=[f"--via={name}=127.0.0.1:{it.address[1]}" for name, it in proxies.items()])
    lab.insist(tenant, "SET", "k", "v")
    create(lab, "warm", "--host", "host-0")

    for proxy in proxies.values():
        proxy.flowing.clear()
    slips = [
        begin(lab, "tenant", "set-quota", tenant.name, "1MiB"),
        begin(lab, "tenant", "create", "beta", "--host", "host-0"),
    ]
    eventually("the order arrives", lambda: "the administrator changes a tenant" in lab.log("host-0"))
    time.sleep(2)
    for slip in slips:
        slip.terminate()
        slip.wait()
    lab.admin("tenant", "set-quota", tenant.name, "16GiB")
    create(lab, "beta", "--host", "host-1")
    lab.admin("tenant", "delete", "beta", "--yes")

    for proxy in proxies.values():
        proxy.flowing.set()
    lab.insist(tenant, "SET", "k", "w")
    time.sleep(3)
    assert show(lab, tenant.name)["quota_bytes"] == 16 << 30
    assert "beta" not in [it["name"] for it in json.loads(lab.admin("tenant", "list", "--json"))]


@pytest.mark.bug("B48")
def test_a_late_creation_and_its_repeat_make_one_tenant(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    proxies = {replica: lab.proxy(lab.address(replica, "peers")) for replica in lab.replicas}
    lab.stop("host-0")
    lab.start("host-0", flags=[f"--via={name}=127.0.0.1:{it.address[1]}" for name, it in proxies.items()])
    create(lab, "warm", "--host", "host-0")
    for name, is_first in ("early", True), ("late", False):
        for proxy in proxies.values():
            proxy.flowing.clear()
        slip = begin(lab, "tenant", "create", name, "--host", "host-0")
        time.sleep(2)
        slip.terminate()
        slip.wait()
        repeat = begin(lab, "tenant", "create", name, "--json", "--host", "host-0" if is_first else "host-1")
        if not is_first:
            repeat.wait()
        for proxy in proxies.values():
            proxy.flowing.set()
        printed = repeat.communicate()[0]
        if repeat.returncode == 0:
            assert lab.insist(Tenant(name, json.loads(printed)["secret"], "host-1"), "SET", "k", 1) == "OK"
        else:
            assert is_first and list(json.loads(printed)) == ["error"] and show(lab, name)["name"] == name


@pytest.mark.bug("B48")
def test_an_interrupted_move_does_not_undo_an_order_to_stay(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = lab.tenants[0]
    slow = lab.proxy(lab.address("host-1", "peers"), up=2 << 20)
    lab.stop("host-0")
    lab.start("host-0", flags=[f"--via=host-1=127.0.0.1:{slow.address[1]}"])
    for number in range(8):
        lab.insist(tenant, "SET", number, os.urandom(1 << 20))
    lab.move(tenant, "host-0")
    slip = begin(lab, "tenant", "move", tenant.name, "--to", "host-1")
    eventually("the copy begins", lambda: lab.held("host-1", tenant))
    slip.terminate()
    slip.wait()
    lab.move(tenant, "host-0")
    slow.up = None
    assert not within(5, lambda: lab.owner(tenant) != "host-0")


@pytest.mark.bug("B109")
def test_a_move_of_a_refused_tenant_to_its_owner_fails(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "v")
    lab.stop("host-0")
    shutil.rmtree(lab.disk("host-0"))
    lab.start("host-0")
    eventually("it is refused", lambda: lab.status_of(tenant)["state"] == "refused")
    assert lab.operate("tenant", "move", tenant.name, "--to", "host-0").returncode == 1


@pytest.mark.bug("B109")
def test_a_revocation_outlasts_the_ledgers_leader(labs: Labs) -> None:
    lab = labs.start(hosts=4)
    lab.admin("host", "revoke", "host-3", "--yes")
    lab.wait_for_end("host-3")
    lab.kill(*lab.replicas)
    lab.start(*lab.replicas)
    assert "revoked for good" in lab.operate("host", "resume", "host-3").stderr
    assert [it["name"] for it in lab.status()["hosts"] if it["revoked"]] == ["host-3"]


@pytest.mark.bug("B49")
@pytest.mark.parametrize("fate", ["revoked", "lost its disk", "emptied"])
def test_revoke_refuses_the_last_host_that_has_a_tenant(labs: Labs, fate: str) -> None:
    lab = labs.start(hosts=2)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "acknowledged")
    if fate == "revoked":
        lab.admin("host", "revoke", "host-1", "--yes")
    else:
        lab.kill("host-1")
        shutil.rmtree(lab.disk("host-1"))
    if fate == "emptied":
        lab.stop("host-0")
        lab.start("host-1")
        eventually("it is up", lambda: lab.monitor("host-1", "/health")[0])
    ran = lab.operate("host", "revoke", "host-0", "--yes")
    assert ran.returncode == 1 and f"only copy of {tenant.name}" in ran.stderr, ran.stdout + ran.stderr
    lab.admin("host", "revoke", "host-0", "--yes", "--force")


@pytest.mark.bug("B49")
def test_revoke_does_not_count_on_a_damaged_copy(labs: Labs) -> None:
    lab = labs.start(hosts=2)
    tenant, values = lab.tenants[0], [os.urandom(100_000) for _ in range(200)]
    for number, value in enumerate(values):
        lab.insist(tenant, "SET", number, value)
    # A clean stop leaves nothing in the log that could make the damage good.
    lab.stop("host-1")
    lab.start("host-1")
    lab.settle()
    largest = max(
        (it for it in lab.region("host-1", tenant).rglob("*") if it.is_file()),
        key=lambda it: it.stat().st_size,
    )
    with largest.open("r+b") as file:
        file.seek(1_000_000)
        file.write(bytes(64))
    ran = lab.operate("host", "revoke", "host-0", "--yes")
    # The scrub may have mended it first.
    assert ran.returncode == 0 or "only copy" in ran.stderr, ran.stderr
    assert [lab.insist(tenant, "GET", number) for number in range(200)] == values


@pytest.mark.bug("B49")
def test_two_revocations_at_once_leave_a_tenant_one_of_its_holders(labs: Labs) -> None:
    lab = labs.start(hosts=2, rtt="100ms")
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "acknowledged")
    # Each command first asks its own host, so they go on together.
    with lab.paused(*lab.hosts):
        commands = [begin(lab, "host", "revoke", host, "--yes") for host in lab.hosts]
        time.sleep(0.5)
    assert sorted(command.wait() for command in commands) == [0, 1]
    assert len([it for it in lab.status()["hosts"] if it["revoked"]]) == 1


@pytest.mark.bug("B49")
def test_revoke_does_not_take_an_owners_word_for_its_mirror(labs: Labs) -> None:
    lab = labs.start(hosts=2)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "acknowledged")
    time.sleep(3)
    shutil.rmtree(lab.region("host-1", tenant))
    shutil.rmtree(lab.disk("host-1") / "log")
    ran = lab.operate("host", "revoke", "host-0", "--yes")
    # The owner may have refilled the mirror meanwhile.
    if ran.returncode == 0:
        lab.wait_for_end("host-0")
        assert [it["state"] for it in show(lab, tenant.name)["holders"] if it["host"] == "host-1"] == [
            "whole"
        ]
    else:
        assert f"only copy of {tenant.name}" in ran.stderr


@pytest.mark.bug("B51")
def test_a_slow_run_of_usage_does_not_make_a_total_fall(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    client = lab.connect(lab.tenants[0])

    def bill() -> int:
        return int(json.loads(lab.operate("usage", "--json").stdout)["tenants"][0]["requests"])

    client.many([("PING",)] * 100)
    first = bill()
    with lab.paused("host-1"):
        slow = begin(lab, "usage")
        time.sleep(1.5)
        slow.send_signal(signal.SIGSTOP)
    client.many([("PING",)] * 1000)
    assert bill() == first + 1000
    slow.send_signal(signal.SIGCONT)
    slow.wait()
    lab.kill("host-0")
    assert bill() == first + 1000


@pytest.mark.bug("B123")
def test_overlapping_runs_with_one_file_of_attempts_print_one_secret(labs: Labs) -> None:
    lab = labs.start()
    for name in (f"acme{number}" for number in range(8)):
        command = ["tenant", "create", name, "--attempts", str(lab.folder / name), "--json"]
        runs = [begin(lab, *command) for _ in range(3)]
        printed = [run.communicate()[0] for run in runs] + [lab.admin(*command)]
        assert [run.returncode for run in runs] == [0] * 3
        assert len({json.loads(it)["secret"] for it in printed}) == 1


@pytest.mark.bug("B56")
def test_old_bundles_do_not_decide_how_many_copies_a_tenant_gets(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=3)
    config = Path(lab.cluster["admin_config"])
    written = config.read_text()
    # The first release's file did not say, so the fleet may have been given three since.
    config.write_text(written.replace("copies = 1\n", ""))
    for flags in [], ["--host", "host-0"]:
        assert "run `keelbox init` again" in lab.operate("tenant", "create", "acme", *flags).stderr
    config.write_text(written)
    create(lab, "acme")


@pytest.mark.bug("B253")
def test_a_drain_waits_for_a_spare_that_is_restarting(labs: Labs) -> None:
    lab = labs.start("--copies=2")
    lab.settle()
    name = lab.tenants[0].name

    def holders() -> list[str]:
        return [it["host"] for it in show(lab, name)["holders"]]

    mirror, spare = holders()[1], strangers(lab, lab.tenants[0])[0]
    lab.stop(spare)
    assert "It still mirrors 1" in lab.admin("--timeout=10s", "host", "drain", mirror)
    drain = begin(lab, "--timeout=2min", "host", "drain", mirror)
    assert not within(3, lambda: drain.poll() is not None)
    lab.start(spare)
    assert "can be stopped" in drain.communicate()[0] and mirror not in holders()


@pytest.mark.bug("B254")
def test_reinstating_a_mistyped_name_fails(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    lab.admin("reinstate", lab.tenants[0].name, "--yes")
    ran = lab.operate("reinstate", lab.tenants[0].name, "mistyped", "--yes")
    assert (ran.returncode, "no tenant named mistyped" in ran.stderr) == (1, True), ran


@pytest.mark.bug("B255")
def test_the_longest_timeout_is_no_panic(labs: Labs) -> None:
    labs.start(hosts=1).admin("--timeout=584000000000y", "tenant", "create", "new")
