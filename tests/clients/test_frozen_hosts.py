"""A host that has been frozen with its clock wakes with an abandoned write in its socket."""

import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager

import pytest
from fleet import ROOT
from lab import Lab, Labs, via
from raw import encode
from s3 import Store
from test_ledger_time import restart
from test_pipelines_edge_cases import is_true, logged_in
from test_s3_half_close import TARGET
from waiting import eventually, within


class Freezer:
    """Starts a host again, with a clock that can be stopped."""

    def __init__(self, lab: Lab, host: str) -> None:
        self.lab, self.host, self.offset = lab, host, lab.folder / "offset"
        library = lab.folder / "frozen.so"
        source = (ROOT / "checks/hostile/src/host/clock.c").read_bytes().replace(b"REALTIME", b"MONOTONIC")
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"], input=source, check=True
        )
        self.offset.write_bytes(bytes(8))
        lab.stop(host)
        lab.start(host, env={"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(self.offset)})
        lab.settle()

    @contextmanager
    def frozen(self) -> Iterator[None]:
        with self.lab.paused(self.host), self.offset.open("r+b") as file:
            began = time.monotonic()
            yield
            file.write(int(began - time.monotonic()).to_bytes(8, sys.byteorder, signed=True))


@pytest.mark.bug("B4")
def test_an_owner_that_was_frozen_with_its_clock_answers_truly_a_write_that_has_waited(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    freezer = Freezer(lab, tenant.host)
    lab.insist(tenant, "SET", "key", "first")
    client = logged_in(lab, tenant)
    with freezer.frozen():
        client.send(encode("SET", "key", "old"))
        time.sleep(5)
    reply = client.value()
    assert is_true(reply, has_run=lab.insist(tenant, "GET", "key") == b"old"), reply


@pytest.mark.bug("B4")
@pytest.mark.parametrize("role", ["owner", "relay", "relay of files"])
def test_a_host_that_hears_the_ledger_late_relays_no_old_write_over_a_newer_one(
    labs: Labs, role: str
) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    sleeper, third = lab.others(tenant)
    freezer = Freezer(lab, sleeper)
    if role == "owner":
        eventually(
            "it moves", lambda: lab.operate("tenant", "move", tenant.name, "--to", sleeper).returncode == 0
        )
    store, relayed = Store.with_bucket(lab, via(tenant, third)), Store(lab, via(tenant, sleeper))
    client, upload = logged_in(lab, via(tenant, sleeper)), labs.enter_context(closing(relayed.connect()))
    upload.connect()
    headers = relayed.signed("PUT", TARGET)
    # The host must have ended the handshake, and found the socket empty.
    time.sleep(0.5)
    with freezer.frozen():
        if role == "relay of files":
            upload.request("PUT", TARGET, b"old", headers)
        else:
            client.send(encode("SET", "key", "old"))
        if role == "relay":
            lab.operate("--timeout=5s", "tenant", "move", tenant.name, "--to", third)
        time.sleep(5)
        lab.insist(via(tenant, third), "SET", "key", "new")
        store.put("key", b"new")
        lab.pause(*lab.replicas)
    time.sleep(2)
    lab.resume(*lab.replicas)

    def values() -> set[bytes]:
        return {lab.insist(via(tenant, third), "GET", "key"), store.get("key")}

    assert not within(3, lambda: values() != {b"new"}), f"an old write has landed: {values()}"


@pytest.mark.parametrize(
    ("ledger", "port"),
    [
        pytest.param("out", "files", marks=pytest.mark.bug("B4")),
        pytest.param("set back", "files", marks=pytest.mark.bug("B4")),
        pytest.param("set back", "records", marks=pytest.mark.bug("B4")),
        pytest.param("out", "files, unused", marks=pytest.mark.bug("B4")),
    ],
)
def test_a_relay_learns_of_its_freeze_without_the_ledgers_time(labs: Labs, ledger: str, port: str) -> None:
    lab = labs.start()
    [tenant], library, offset = lab.tenants, labs.folder / "clock.so", labs.folder / "offset"
    relay, third = lab.others(tenant)
    if ledger == "set back":
        source = ROOT / "checks/hostile/src/host/clock.c"
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        offset.write_bytes(bytes(8))
        for replica in lab.replicas:
            restart(lab, replica, {"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(offset)})
    freezer = Freezer(lab, relay)
    store, relayed = Store.with_bucket(lab, via(tenant, third)), Store(lab, via(tenant, relay))
    client, upload = logged_in(lab, via(tenant, relay)), labs.enter_context(closing(relayed.connect()))
    store.put("key", b"first")
    # A relay hears the clocks of the hosts to which it has lately relayed.
    if port == "files":
        relayed.put("key", b"first")
    elif port == "records":
        for host in third, lab.owner(tenant):
            lab.move(tenant, host)
            client("GET", "key")
    if ledger == "set back":
        with offset.open("r+b") as file:
            file.write((-60).to_bytes(8, sys.byteorder, signed=True))
        # Its time now runs at half speed.
        time.sleep(5)
    upload.connect()
    headers = relayed.signed("PUT", TARGET)
    time.sleep(0.5)
    with freezer.frozen():
        if port == "records":
            client.send(encode("SET", "key", "old"))
            # The write would miss its deadline on the old tunnel.
            lab.operate("--timeout=2s", "tenant", "move", tenant.name, "--to", third)
        else:
            upload.request("PUT", TARGET, b"old", headers)
        if ledger == "out":
            lab.pause(*lab.replicas)
        time.sleep(5)
    time.sleep(1)
    lab.resume(*lab.replicas)

    def values() -> set[bytes]:
        return {lab.insist(via(tenant, third), "GET", "key"), store.get("key")}

    if port == "files, unused":
        # The manual's limit: this relay has no clock but its own, so the write may land late.
        status = upload.getresponse().status
        assert status >= 500 or (status, store.get("key")) == (200, b"old")
    else:
        assert not within(2, lambda: b"old" in values()), "an old write has landed"
    eventually("the relay takes writes again", lambda: client("SET", "key", "last") == "OK")
