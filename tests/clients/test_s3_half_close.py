"""A client that shuts its sending side is answered, and the write of one that has left does not run late."""

import socket
import time
from contextlib import closing
from http.client import HTTPSConnection

import pytest
from fleet import Fleet, Tenant
from lab import Labs
from s3 import BUCKET, MIB, Store

pytestmark = pytest.mark.bug("B292")
TARGET = f"/{BUCKET}/key"


def shut(connection: HTTPSConnection) -> tuple[int, bytes]:
    with closing(connection):
        socket.socket.shutdown(connection.sock, socket.SHUT_WR)
        answer = connection.getresponse()
        return answer.status, answer.read()


def send(
    store: Store, method: str, body: bytes = b"", missing: int = 0, at: float | None = None
) -> HTTPSConnection:
    connection, length = store.connect(), {"Content-Length": str(len(body) + missing)}
    connection.request(method, TARGET, body, store.signed(method, TARGET, at=at) | length)
    return connection


@pytest.mark.parametrize("relayed", [False, True])
@pytest.mark.parametrize("size", [0, 100, MIB])
def test_a_whole_request_is_answered_and_one_that_is_cut_off_stores_nothing(
    fleet: Fleet, tenant: Tenant, relayed: bool, size: int
) -> None:
    store, body = (
        Store.with_bucket(fleet, tenant, relayed),
        bytes(range(256)) * (size // 256) + bytes(size % 256),
    )
    assert shut(send(store, "PUT", body)) == (200, b"")
    assert shut(send(store, "PUT", b"x" * (size + 1), missing=1))[0] == 503
    assert shut(send(store, "GET")) == (200, body)
    assert shut(send(store, "DELETE")) == (204, b"")
    assert store.keys() == []


@pytest.mark.parametrize("relayed", [False, True])
def test_a_write_that_waits_is_given_up_when_its_client_may_have_left(labs: Labs, relayed: bool) -> None:
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0], relayed)

    def held(size: int) -> HTTPSConnection:
        """Its signed date is ahead, so it waits for the ledger before it runs."""
        return send(store, "PUT", bytes(size), at=time.time() + 60)

    # A close can reset the connection, so a shutdown is the harder case.
    for size, patience, outage in (100, 0.4, 0.2), (100, 0, 1.3), (100_000, 0, 1.3):
        with lab.paused(*lab.replicas):
            connection = labs.enter_context(closing(held(size)))
            time.sleep(patience)
            socket.socket.shutdown(connection.sock, socket.SHUT_WR)
            time.sleep(outage)
        answer = connection.getresponse()
        assert store.keys() == [], (size, patience)
        assert answer.status == 503 and b"UNKNOWN" in answer.read()


@pytest.mark.bug("B560")
@pytest.mark.parametrize("relayed", [False, True])
def test_a_write_that_has_begun_is_told_its_fate_however_long_that_takes(labs: Labs, relayed: bool) -> None:
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0], relayed)

    def takes_effect(patience: float) -> bool:
        """It begins if the host has heard the time within a second, and has its link to the owner."""
        with closing(send(store, "PUT", bytes(MIB))) as connection:
            assert connection.getresponse().read() == b""
            with lab.paused(*lab.replicas):
                connection.request(
                    "DELETE", TARGET, headers=store.signed("DELETE", TARGET, at=time.time() - 5)
                )
                time.sleep(patience)
                socket.socket.shutdown(connection.sock, socket.SHUT_WR)
                time.sleep(1.3 - patience)
            answer = connection.getresponse()
            assert (answer.status, store.keys()) in [(204, []), (503, ["key"])], answer.read()
            return answer.status == 204

    for patience in 0, 0.4:
        assert any(takes_effect(patience) for _ in range(5))


@pytest.mark.bug("B560")
@pytest.mark.bug("B661")
@pytest.mark.parametrize("relayed", [False, True])
def test_a_write_that_waits_is_given_up_though_its_body_outgrows_the_socket(
    labs: Labs, relayed: bool
) -> None:
    """A relay then breaks the body off, and must not call that a fault of the owner."""
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0], relayed)
    connections = []
    with lab.paused(*lab.replicas):
        for size in range(20_000, 900_000, 55_000):
            connection = labs.enter_context(closing(send(store, "PUT", bytes(size), at=time.time() + 60)))
            socket.socket.shutdown(connection.sock, socket.SHUT_WR)
            connections.append(connection)
        time.sleep(1.3)
    answers = [(it.status, it.read()) for it in map(HTTPSConnection.getresponse, connections)]
    assert [(status, text) for status, text in answers if status != 503 or b"UNKNOWN" not in text] == []
    assert store.keys() == []
