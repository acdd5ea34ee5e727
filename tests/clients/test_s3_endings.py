"""An ended secret ends its requests, and a broken one gets no answer that a client takes as final."""

import http.client
import itertools
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from lab import Lab, Labs, via
from s3 import BUCKET, MIB, NO_RETRIES, Store
from waiting import eventually

TARGET = f"/{BUCKET}/key"


def begin(store: Store, method: str, target: str, length: int = 0) -> http.client.HTTPSConnection:
    connection = store.connect()
    connection.request(method, target, headers=store.signed(method, target, {"Content-Length": str(length)}))
    return connection


def is_closed(link: socket.socket) -> bool:
    """Reads all that has come."""
    link.setblocking(False)
    try:
        while link.recv(MIB):
            pass
    except ssl.SSLWantReadError:
        return False
    except OSError:
        pass
    return True


def stores(lab: Lab) -> list[Store]:
    """One at the owner, and one at a host that relays."""
    tenant = lab.tenants[0]
    return [Store.with_bucket(lab, tenant), Store(lab, via(tenant, lab.others(tenant)[0]))]


@pytest.mark.bug("B19")
@pytest.mark.parametrize("command", [["rotate-secret"], ["delete", "--yes"]], ids=["rotate", "delete"])
def test_an_ended_secret_closes_its_uploads_downloads_and_idle_connections(
    labs: Labs, command: list[str]
) -> None:
    lab = labs.start()
    direct, relayed = stores(lab)
    direct.put("key", bytes(64 * MIB))
    uploads, idle = [], []
    for store in direct, relayed:
        for method, target in [("PUT", TARGET), ("POST", f"/{BUCKET}?delete=")] * 2:
            uploads.append(labs.enter_context(closing(begin(store, method, target, MIB))))
            uploads[-1].send(b"<")
        idle.append(labs.enter_context(closing(begin(store, "HEAD", TARGET))))
        assert idle[-1].getresponse().status == 200
    download = labs.enter_context(closing(begin(direct, "GET", TARGET)))
    assert download.getresponse().status == 200

    lab.admin("tenant", command[0], direct.tenant.name, *command[1:])

    def are_closed() -> bool:
        for upload in uploads:
            with suppress(OSError):
                upload.sock.send(b"x")
        return all(is_closed(it.sock) for it in uploads + idle)

    eventually("they are closed", are_closed, 20)
    # The download is still unread.
    eventually(
        "their memory is back", lambda: lab.metric(direct.tenant.host, "keelbox_shares_bytes") < MIB, 20
    )


@pytest.mark.bug("B19")
def test_an_upload_ends_once_its_url_could_no_longer_store_it(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    store = Store.with_bucket(lab, lab.tenants[0])
    url = store.s3.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "key"}, ExpiresIn=3)
    with closing(store.connect()) as upload:
        upload.request("PUT", url.removeprefix(store.endpoint), headers={"Content-Length": "16384"})
        upload.sock.settimeout(0.2)

        def answer() -> bytes:
            upload.send(b"x")
            with suppress(TimeoutError):
                return bytes(upload.sock.recv(12))
            return b""

        assert eventually("it is answered", answer, 20) == b"HTTP/1.1 403"


@pytest.mark.bug("B19")
def test_a_move_closes_no_idle_connection(labs: Labs) -> None:
    lab = labs.start()
    direct, _ = stores(lab)
    with closing(begin(direct, "HEAD", f"/{BUCKET}")) as connection:
        assert connection.getresponse().read() == b""
        lab.move(direct.tenant, lab.others(direct.tenant)[0])
        time.sleep(3)
        connection.request("HEAD", f"/{BUCKET}", headers=direct.signed("HEAD", f"/{BUCKET}"))
        assert connection.getresponse().status == 200


@pytest.mark.bug("B18")
def test_a_body_that_a_paused_relay_holds_back_gets_no_4xx(labs: Labs) -> None:
    lab = labs.start()
    direct, relayed = stores(lab)
    uploads = [labs.enter_context(closing(begin(relayed, "PUT", TARGET, MIB))) for _ in range(12)]
    for upload in uploads:
        upload.send(bytes(MIB // 2))
    time.sleep(1)
    with lab.paused(relayed.tenant.host):
        time.sleep(63)
    for upload in uploads:
        with suppress(OSError, http.client.HTTPException):
            upload.send(bytes(MIB // 2))
            assert upload.getresponse().status in (200, 503)


@pytest.mark.bug("B18")
def test_a_body_that_is_cut_on_its_way_can_be_sent_again(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    store = Store.with_bucket(lab, lab.tenants[0])
    with closing(begin(store, "PUT", TARGET, MIB)) as upload:
        upload.send(bytes(MIB // 2))
        # As a balancer would, below TLS.
        socket.socket.shutdown(upload.sock, socket.SHUT_WR)
        answer = upload.getresponse()
        assert (answer.status, answer.getheader("x-keelbox-error", "").split()[:1]) == (503, ["TRYAGAIN"])
    assert Store(lab, store.tenant, config=NO_RETRIES).keys() == []


@pytest.mark.bug("B932")
@pytest.mark.parametrize("command", ["rotate-secret", "suspend"])
def test_an_idle_connection_outlasts_a_move_and_not_its_secret(labs: Labs, command: str) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    idle = labs.enter_context(closing(begin(Store.with_bucket(lab, tenant), "HEAD", f"/{BUCKET}")))
    assert idle.getresponse().status == 200
    lab.admin("tenant", "move", tenant.name, "--to", lab.others(tenant)[1])
    assert not is_closed(idle.sock)
    lab.admin("tenant", command, tenant.name)
    eventually("it is closed", lambda: is_closed(idle.sock), 20)


@pytest.mark.bug("B931")
def test_a_relayed_download_outlasts_a_short_pause_of_its_former_owner(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    direct, relayed = stores(lab)
    direct.put("key", bytes(48 * MIB))
    download = labs.enter_context(closing(begin(relayed, "GET", TARGET))).getresponse()
    assert download.read(MIB) == bytes(MIB)
    lab.admin("tenant", "move", tenant.name, "--to", lab.others(tenant)[1])
    with ThreadPoolExecutor() as pool:
        with lab.paused(tenant.host):
            rest = pool.submit(download.read)
            time.sleep(1)
        assert len(rest.result()) == 47 * MIB


@pytest.mark.bug("B1106")
@pytest.mark.flood
def test_new_generations_beside_writes_hang_no_host(labs: Labs) -> None:
    lab = labs.start(threads=4)
    tenant, until = lab.tenants[0], time.monotonic() + 10
    store = Store.with_bucket(lab, tenant)

    def write(writer: int) -> None:
        headers = store.signed("PUT", f"{TARGET}{writer}")
        with closing(store.connect()) as link:
            while time.monotonic() < until:
                link.request("PUT", f"{TARGET}{writer}", b"x", headers)
                answer = link.getresponse()
                assert (answer.read(), answer.status) == (b"", 200)

    with ThreadPoolExecutor(32) as pool:
        writers = pool.map(write, range(32))
        for quota in itertools.takewhile(lambda _: time.monotonic() < until, itertools.count(100)):
            lab.admin("tenant", "set-quota", tenant.name, f"{quota}MiB")
        assert len(list(writers)) == len(store.keys())
