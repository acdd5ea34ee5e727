"""Requests that few clients send get the same answer through a relay, in a move and after a pause."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from lab import Labs, via
from redis_clients import proxy_between
from s3 import BUCKET, NO_RETRIES, Store
from test_s3_endings import begin, stores


@pytest.mark.bug("B182")
@pytest.mark.parametrize(("version", "expect"), [("1.0", {}), ("1.1", {"Expect": ""})])
def test_an_upload_that_awaits_no_word_is_relayed(labs: Labs, version: str, expect: dict[str, str]) -> None:
    direct, relayed = stores(labs.start())
    target = f"/{BUCKET}/key"
    with closing(relayed.connect()) as connection:
        connection.connect()
        connection.sock.settimeout(30)
        headers = relayed.signed("PUT", target, {"Content-Length": "5"}) | expect
        headers.setdefault("Host", f"{connection.host}:{connection.port}")
        lines = [f"PUT {target} HTTP/{version}", *(f"{name}: {value}" for name, value in headers.items())]
        connection.sock.sendall("\r\n".join([*lines, "", "hello"]).encode())
        assert connection.sock.recv(1024).split()[1] == b"200"
    assert direct.s3.get_object(Bucket=BUCKET, Key="key")["Body"].read() == b"hello"


@pytest.mark.bug("B185")
def test_a_second_login_follows_a_move(labs: Labs) -> None:
    lab = labs.start()
    tenant, moved = lab.tenants[0], threading.Event()
    lab.insist(tenant, "SET", "k", "v")
    client = lab.connect(tenant)

    def log_in_again() -> Counter[str]:
        replies = Counter[str]()
        while not moved.is_set():
            replies[str(client("AUTH", tenant.name, tenant.secret))] += 1
        return replies

    with ThreadPoolExecutor() as pool:
        replies = pool.submit(log_in_again)
        try:
            lab.move(tenant, lab.others(tenant)[0])
        finally:
            moved.set()
    assert set(replies.result()) == {"OK"}
    assert (client("AUTH", tenant.name, tenant.secret), client("GET", "k")) == ("OK", b"v")


@pytest.mark.bug("B190")
@pytest.mark.parametrize("sleeper", ["owner", "relay"])
def test_a_host_that_wakes_runs_no_upload_or_delete_that_has_waited(labs: Labs, sleeper: str) -> None:
    lab = labs.start()
    lab.settle()
    tenant, (direct, relayed) = lab.tenants[0], stores(lab)
    relay, third = lab.others(tenant)
    store, host = (direct, tenant.host) if sleeper == "owner" else (relayed, relay)
    writes = [(method, f"/{BUCKET}/{method}{number}") for method in ("PUT", "DELETE") for number in range(8)]
    connections = [labs.enter_context(closing(begin(store, "HEAD", f"/{BUCKET}"))) for _ in writes]
    assert {(it.status, it.read()) for it in (it.getresponse() for it in connections)} == {(200, b"")}
    begun = labs.enter_context(closing(begin(store, "PUT", f"/{BUCKET}/begun", 3)))
    begun.send(b"o")
    time.sleep(1)
    with lab.paused(host):
        begun.send(b"ld")
        for connection, (method, target) in zip(connections, writes, strict=True):
            connection.request(method, target, headers=store.signed(method, target, {"Content-Length": "0"}))
        time.sleep(5)
    assert {connection.getresponse().status for connection in [begun, *connections]} == {503}
    assert "Contents" not in Store(lab, via(tenant, third)).s3.list_objects_v2(Bucket=BUCKET)
    Store(lab, via(tenant, host)).put("later", b"")


@pytest.mark.bug("B193")
def test_an_owners_stop_fails_no_read_at_another_host(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    lab.settle()
    tenant, stopped = lab.tenants[0], threading.Event()
    Store.with_bucket(lab, tenant).put("key", b"value")
    readers = [Store(lab, via(tenant, host), config=NO_RETRIES) for host in lab.others(tenant) * 2]
    assert {store.get("key") for store in readers} == {b"value"}

    def read(store: Store) -> None:
        while not stopped.is_set():
            assert store.get("key") == b"value"

    with ThreadPoolExecutor(len(readers)) as pool:
        reads = pool.map(read, readers)
        try:
            lab.stop(tenant.host)
        finally:
            stopped.set()
        list(reads)


@pytest.mark.bug("B190")
def test_an_owner_stores_no_upload_from_a_relay_that_has_been_away(labs: Labs) -> None:
    """It cannot tell a link that has stood still from a relay that was paused after its own check."""
    lab = labs.start("--copies=1", hosts=2)
    link = proxy_between(lab, lab.others(lab.tenants[0])[0], lab.tenants[0].host)
    direct, relayed = stores(lab)
    idle = Store(lab, relayed.tenant, config=NO_RETRIES)
    idle.put("idle", b"first")
    with closing(begin(relayed, "PUT", f"/{BUCKET}/key", 3)) as upload:
        upload.send(b"o")
        time.sleep(1)
        link.flowing.clear()
        upload.send(b"ld")
        time.sleep(2.7)
        link.flowing.set()
        assert upload.getresponse().status == 503
    assert [it["Key"] for it in direct.s3.list_objects_v2(Bucket=BUCKET)["Contents"]] == ["idle"]
    idle.put("idle", b"second")


@pytest.mark.bug("B230")
@pytest.mark.parametrize("seconds", [2.6, 4.5])
def test_an_upload_that_a_relays_pause_has_spoilt_is_refused_before_its_end(
    labs: Labs, seconds: float
) -> None:
    lab = labs.start("--copies=1", hosts=2)
    direct, relayed = stores(lab)
    with closing(relayed.connect()) as upload:
        headers = {"Content-Length": str(1 << 20), "Expect": "100-continue"}
        upload.request("PUT", f"/{BUCKET}/key", headers=relayed.signed("PUT", f"/{BUCKET}/key", headers))
        upload.sock.settimeout(30)
        assert upload.sock.recv(1024).split()[1] == b"100"
        with lab.paused(relayed.tenant.host):
            time.sleep(seconds)
        upload.send(bytes(1000))
        response = upload.getresponse()
        assert response.status == 503 and b"TRYAGAIN" in response.read()
    assert "Contents" not in direct.s3.list_objects_v2(Bucket=BUCKET)


@pytest.mark.bug("B230")
def test_an_upload_whose_relay_pauses_is_stored_or_can_be_sent_again(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    direct, relayed = stores(lab)
    with closing(begin(relayed, "PUT", f"/{BUCKET}/key", 2 << 20)) as upload:
        upload.send(bytes(1 << 20))
        time.sleep(1)
        with lab.paused(relayed.tenant.host):
            time.sleep(2.6)
        time.sleep(2)
        upload.send(bytes(1 << 20))
        response = upload.getresponse()
        if response.status != 200:
            assert response.status == 503 and b"TRYAGAIN" in response.read()
            assert "Contents" not in direct.s3.list_objects_v2(Bucket=BUCKET)
            relayed.s3.put_object(Bucket=BUCKET, Key="key", Body=bytes(2 << 20))
    assert direct.s3.get_object(Bucket=BUCKET, Key="key")["Body"].read() == bytes(2 << 20)


@pytest.mark.bug("B234")
def test_a_client_that_sends_its_body_unasked_hears_why_it_is_refused(labs: Labs) -> None:
    """boto3 does so if it has had no word after a second."""
    for store in stores(labs.start()):
        target, body = "/absent/key", bytes(64 << 20)
        headers = store.signed("PUT", target, {"Content-Length": str(len(body)), "Expect": "100-continue"})
        with closing(store.connect()) as upload:
            upload.request("PUT", target, body, headers)
            assert upload.getresponse().status == 404
