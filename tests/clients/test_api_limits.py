"""The API's caps on connections and on operations: who is turned away, and that room comes back."""

import http.client
import json
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from selectors import EVENT_READ, DefaultSelector

import pytest
from api import Api
from lab import Lab, Labs
from test_api import serve
from waiting import eventually

CONNECTIONS, STRANGERS, OPERATIONS, SURVEYS = 2048, 512, 1024, 64
LOOK = "/v1/tenants/t00000/credentials"
Link = http.client.HTTPSConnection


def start(labs: Labs) -> tuple[Lab, Api]:
    lab = labs.start(hosts=1)
    return lab, serve(lab, "--timeout=10m")


def admitted(lab: Lab, api: Api, count: int, token: str = "") -> list[Link]:
    """Connections that have each made a successful request."""
    links = [lab.ending.enter_context(closing(api.connect())) for _ in range(count)]
    headers = {"Authorization": f"Bearer {token or api.token}"}
    with ThreadPoolExecutor(32) as threads:
        replies = threads.map(lambda link: api.call("GET", LOOK, None, headers, link), links)
        assert {reply.status for reply in replies} == {200}
    return links


def has_room(api: Api) -> bool:
    with suppress(OSError):
        return api.call("GET", LOOK).status == 200
    return False


def begin_one_too_many(api: Api, links: list[Link], path: str) -> list[Link]:
    """Call it with the ledger paused. Gives the connections whose operations are under way."""
    with DefaultSelector() as selector:
        for link in links:
            link.request("GET", path, headers={"Authorization": f"Bearer {api.token}"})
            selector.register(link.sock, EVENT_READ, link)
        ((first, _),) = selector.select(60)
    reply = first.data.getresponse()
    assert reply.status == 503 and "not begun" in json.load(reply)["error"]["message"]
    return [link for link in links if link is not first.data]


def test_a_connection_too_many_is_closed_and_the_others_are_kept(labs: Labs) -> None:
    lab, api = start(labs)
    links = admitted(lab, api, CONNECTIONS - 1)
    with closing(api.connect()) as stranger:
        assert api.call("GET", "/health", link=stranger).status == 200
        links += admitted(lab, api, 1)
        assert stranger.sock.recv(1) == b""
    assert not has_room(api)
    assert {api.call("GET", "/health", link=link).status for link in links} == {200}
    links[0].close()
    eventually("there is room again", lambda: has_room(api))


@pytest.mark.parametrize(("path", "cap"), [(LOOK, OPERATIONS), ("/v1/tenants", SURVEYS)])
def test_an_operation_too_many_gets_503_and_the_others_finish(labs: Labs, path: str, cap: int) -> None:
    lab, api = start(labs)
    links = admitted(lab, api, cap + 1)
    with lab.paused(*lab.replicas):
        waiting = begin_one_too_many(api, links, path)
    assert [link.getresponse().status for link in waiting] == [200] * cap
    assert api.call("GET", path).status == 200


@pytest.mark.bug("B692")
def test_newcomers_do_not_close_a_connection_whose_first_request_is_under_way(labs: Labs) -> None:
    lab, api = start(labs)
    links = [labs.enter_context(closing(api.connect())) for _ in range(SURVEYS + 1)]
    assert {api.call("GET", "/health", link=link).status for link in links} == {200}
    with lab.paused(*lab.replicas):
        waiting = begin_one_too_many(api, links, "/v1/tenants")
        for _ in range(STRANGERS):
            labs.enter_context(socket.create_connection((links[0].host, links[0].port), 60))
        assert api.call("GET", "/health").status == 200
    assert [link.getresponse().status for link in waiting] == [200] * SURVEYS


@pytest.mark.bug("B693")
def test_a_revoked_caller_loses_its_connections(labs: Labs) -> None:
    lab, api = start(labs)
    token = api.call("POST", "/v1/admins", {"label": "left", "role": "viewer"}).body["token"]
    (doomed,), (kept,) = admitted(lab, api, 1, token), admitted(lab, api, 1)
    lab.admin("admin", "revoke", "left")
    with pytest.raises(OSError):
        eventually("it is closed", lambda: api.call("GET", "/health", link=doomed).status != 200)
    assert api.call("GET", LOOK, link=kept).status == 200
