"""An owner that is cut off from the fleet, but not from its clients, hears nothing of its successor."""

import time

import pytest
from connecting import connected
from lab import Lab, Labs, via
from proxy import Proxy
from test_blocking import block
from test_health import cut, link_by_proxies
from test_pubsub import payloads_until_closed
from waiting import eventually

OWNER, OTHERS = "host-0", ["host-1", "host-2"]


def links_of_the_owner(lab: Lab) -> list[Proxy]:
    proxies = link_by_proxies(lab, *((OWNER, other) for other in [*OTHERS, *lab.replicas]))
    lab.move(lab.tenants[0], OWNER)
    lab.settle()
    return proxies


@pytest.mark.bug("B3612")
def test_its_subscribers_are_closed_and_its_waiters_find_the_successor(labs: Labs) -> None:
    proxies, tenant = links_of_the_owner(lab := labs.start()), via(lab.tenants[0], OWNER)
    with connected(lab, tenant) as connect:
        listeners, waiter = [lab.connect(tenant), connect.client()], connect.client()
        for listener in listeners:
            assert listener("SUBSCRIBE", "news") == [b"subscribe", b"news", 1]
        block(waiter, "BLPOP", "jobs", 0)
        cut(proxies)
        lab.insist(via(tenant, OTHERS[0]), "RPUSH", "jobs", "one")
        assert [payloads_until_closed(it) for it in listeners] == [[], []]
        assert waiter.value() == [b"jobs", b"one"]


@pytest.mark.bug("B3611")
def test_its_refusals_keep_no_client_of_connect_from_the_successor(labs: Labs) -> None:
    proxies, tenant = links_of_the_owner(lab := labs.start()), via(lab.tenants[0], OWNER)
    with connected(lab, tenant, OTHERS) as connect:
        eventually("it goes straight", lambda: connect.ways()[-1].startswith("straight"))
        client = connect.client()
        assert client("SET", "key", "before") == "OK"
        cut(proxies)
        lab.insist(via(tenant, OTHERS[0]), "SET", "key", "elsewhere")
        # By then the old owner has given its mirrors up, and refuses at once.
        time.sleep(10)
        ways, late_refusals = len(connect.ways()), 0
        while client("SET", "key", "after") != "OK":
            late_refusals += len(connect.ways()) > ways
            assert late_refusals < 150
            time.sleep(0.05)
