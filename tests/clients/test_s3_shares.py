"""What S3 requests hold, in memory and on disk, counts against their tenant and no other."""

import http.client
import os
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from fleet import Fleet, running
from s3 import BUCKET, MIB, NO_RETRIES, Store, bytes_under
from waiting import eventually

TARGET = f"/{BUCKET}/key"


def heap_mib(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) >> 10


def begin(store: Store, method: str, target: str, headers: dict[str, str]) -> http.client.HTTPSConnection:
    connection = store.connect()
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    connection.request(method, target, headers=store.signed(method, target, headers))
    return connection


def with_quota(fleet: Fleet, quota: str) -> Store:
    tenant = fleet.new_tenant()
    fleet.admin("tenant", "set-quota", tenant.name, quota)
    return Store.with_bucket(fleet, tenant)


def test_unread_downloads_of_many_tenants_stay_within_the_hosts_memory(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "1", "--tenants", "5") as fleet, ExitStack() as unread:
        quiet, *greedy = [Store.with_bucket(fleet, tenant) for tenant in fleet.tenants]
        body = os.urandom(16 * MIB)
        for store in greedy:
            store.put("key", body)
        for store in greedy * 70:
            unread.enter_context(closing(begin(store, "GET", TARGET, {})))
        quiet = Store(fleet, quiet.tenant, config=NO_RETRIES)
        quiet.put("key", body)
        assert quiet.get("key") == body
        assert heap_mib(fleet.hosts["host-0"]["pid"]) < 600


def test_unfinished_documents_fill_only_their_own_tenants_share(fleet: Fleet) -> None:
    store, neighbour = [Store.with_bucket(fleet, fleet.new_tenant()) for _ in range(2)]
    headers = {"Content-Length": str(8 * MIB), "Expect": "100-continue"}
    with ExitStack() as unfinished:
        connections = [begin(store, "POST", f"/{BUCKET}?delete=", headers) for _ in range(20)]
        statuses = [unfinished.enter_context(closing(it)).sock.recv(12)[-3:] for it in connections]
        assert 0 < statuses.count(b"100") <= 8 and set(statuses) == {b"100", b"503"}
        store.put("small", b"still works")
        neighbour.put("large", os.urandom(MIB))


def test_large_pages_of_long_names_are_listed_and_deleted(fleet: Fleet) -> None:
    store = Store.with_bucket(fleet, fleet.new_tenant())
    keys = [f"{number:03}" + "&" * 1000 for number in range(300)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(store.put, keys))
    assert store.keys() == keys
    deleted = store.s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
    assert ([entry["Key"] for entry in deleted["Deleted"]], store.keys()) == (keys, [])


def test_slow_downloads_keep_little_that_has_been_deleted(fleet: Fleet) -> None:
    store, body = with_quota(fleet, "17MiB"), os.urandom(16 * MIB)
    region = Path(fleet.hosts[store.tenant.host]["disk"]) / "tenants" / store.tenant.name
    with ExitStack() as slow:
        downloads = []
        for _ in range(12):
            store.put("key", body)
            downloads.append(slow.enter_context(closing(begin(store, "GET", TARGET, {}))).getresponse())
            store.s3.delete_object(Bucket=BUCKET, Key="key")
        # Well before a silent connection is closed.
        eventually("the room comes back", lambda: bytes_under(region) <= 2 * 17 * MIB, 45)
        cut = 0
        for download in downloads:
            try:
                assert download.read() == body
            except http.client.IncompleteRead as short:
                assert body.startswith(short.partial)
                cut += 1
        assert cut > 0


@pytest.mark.parametrize("relayed", [False, True])
def test_an_upload_that_was_cut_off_does_not_count_against_its_retry(fleet: Fleet, relayed: bool) -> None:
    store = Store(fleet, with_quota(fleet, "101MiB").tenant, relayed, NO_RETRIES)
    body = os.urandom(100 * MIB)
    with closing(begin(store, "PUT", TARGET, {"Content-Length": str(len(body))})) as connection:
        connection.send(body[:-1])
    store.put("key", body)
    assert store.head("key")["ContentLength"] == len(body)
