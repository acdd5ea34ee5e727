"""A peer that pauses for under 60 s gets every byte, and one that vanishes is given up after 30 s or so."""

import errno
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from lab import Labs, via
from programs import faking
from raw import encode
from s3 import BUCKET, MIB, Store
from waiting import eventually

TARGET = f"/{BUCKET}/key"
# `setsockopt` does not know `TCP_RTO_MAX_MS`.
NO_RTO_MAX = faking({"x86_64": 54, "aarch64": 208}, errno.ENOPROTOOPT, third_argument=44)


@pytest.mark.bug("B17")
def test_a_client_that_pauses_gets_what_was_unsent_when_the_host_closed(labs: Labs) -> None:
    lab, body = labs.start(), os.urandom(MIB)
    tenant = lab.tenants[0]
    Store.with_bucket(lab, tenant).put("key", 2 * body)
    lab.insist(tenant, "SET", "key", body)
    downloads, clients = [], []
    for host in [tenant.host, lab.others(tenant)[0]]:
        store = Store(lab, via(tenant, host))
        connection = labs.enter_context(closing(store.connect()))
        connection.request("GET", TARGET, headers=store.signed("GET", TARGET, {"Connection": "close"}))
        downloads.append(connection.getresponse())
        clients.append(labs.enter_context(closing(lab.connect(via(tenant, host)))))
        clients[-1].send(encode("GET", "key") + encode("QUIT"))
    time.sleep(50)
    for download, client in zip(downloads, clients, strict=True):
        assert download.read() == 2 * body
        assert [client.value(), client.value()] == [body, "OK"]


@pytest.mark.bug("B97")
def test_a_client_that_reads_nothing_is_still_closed_after_a_minute(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("key", bytes(64 * MIB))
    downloads = []
    for _ in range(4):
        connection = labs.enter_context(closing(store.connect()))
        connection.request("GET", TARGET, headers=store.signed("GET", TARGET))
        downloads.append(connection.getresponse())
    eventually("they are closed", lambda: lab.metric("host-0", "keelbox_shares_bytes") < MIB, 75)


def drop(end: str) -> None:
    chain = f"chain {end} {{ type filter hook input priority 0; ip {end} 127.0.0.2 drop; }}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip cut {{\n{chain}\n}}", text=True, check=True)


@pytest.mark.bug("B17")
@pytest.mark.root
def test_a_client_that_is_cut_off_for_a_while_gets_its_reply(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    # Resends that only doubled would come after about 19 s and 38 s.
    subprocess.run("ip route add local 127.0.0.2 dev lo table local rto_min 70ms".split(), check=True)
    with closing(
        lab.connect(lab.tenants[0], timeout=60, source="127.0.0.2", receive_buffer=64 << 10)
    ) as client:
        body = os.urandom(MIB)
        assert client("SET", "key", body) == "OK"
        client.send(encode("GET", "key") * 8)
        assert client.value() == body
        drop("daddr")
        with ThreadPoolExecutor() as pool:
            rest = pool.submit(lambda: [client.value() for _ in range(7)])
            time.sleep(21)
            subprocess.run("nft delete table ip cut".split(), check=True)
            assert rest.result() == [body] * 7


@pytest.mark.bug("B103")
@pytest.mark.root
def test_a_client_that_vanishes_is_given_up_whether_or_not_a_reply_is_on_its_way(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]
    idle, asking = [labs.enter_context(closing(lab.connect(tenant, source=it))) for it in ["127.0.0.2"] * 2]

    def connections() -> int:
        command = ["ss", "--tcp", "--no-header", "state", "established", "dst", "127.0.0.2"]
        return len(subprocess.run(command, check=True, capture_output=True).stdout.splitlines())

    assert (idle("PING"), asking("PING"), connections()) == ("PONG", "PONG", 2)
    drop("daddr")
    asking.send(encode("SET", "asked", 1))
    eventually("the request arrives", lambda: lab.ask(tenant, "GET", "asked") == b"1")
    drop("saddr")
    eventually("both are given up", lambda: connections() == 0, 40)


@pytest.mark.bug("B151")
@pytest.mark.root
@pytest.mark.parametrize("kernel", [[], NO_RTO_MAX], ids=["this kernel", "before 6.15"])
def test_a_short_cut_resets_no_client_that_has_paused(labs: Labs, kernel: list[str]) -> None:
    lab, body = labs.start(hosts=1), os.urandom(MIB)
    if kernel:
        lab.stop("host-0")
        lab.start("host-0", prefix=kernel)
    lab.insist(lab.tenants[0], "SET", "key", body)
    with closing(lab.connect(lab.tenants[0], source="127.0.0.2", receive_buffer=64 << 10)) as client:
        client.send(encode("GET", "key") * 8)
        assert client.value() == body
        time.sleep(10)
        drop("daddr")
        time.sleep(20)
        subprocess.run("nft delete table ip cut".split(), check=True)
        time.sleep(13)
        assert [client.value() for _ in range(7)] == [body] * 7


@pytest.mark.bug("B151")
@pytest.mark.root
def test_a_client_that_has_paused_and_vanishes_is_given_up(labs: Labs) -> None:
    """Its host would close it after a minute in any case."""
    lab = labs.start(hosts=1)
    lab.insist(lab.tenants[0], "SET", "key", bytes(MIB))

    def sockets() -> bytes:
        return subprocess.check_output("ss --tcp --no-header --options state connected dst 127.0.0.2".split())

    with closing(lab.connect(lab.tenants[0], source="127.0.0.2", receive_buffer=64 << 10)) as client:
        client.send(encode("GET", "key") * 8)
        eventually("its window is closed", lambda: b"persist" in sockets())
        drop("daddr")
        eventually("it is given up", lambda: not sockets(), 45)
