"""Pipelines that pause half-way, and writes that wait for a host whose clock stands still."""

import signal
import time
from contextlib import suppress

import pytest
from fleet import Tenant
from lab import Lab, Labs, via
from raw import Error, Resp, encode
from waiting import eventually, within


def is_true(reply: object, has_run: bool) -> bool:
    """`None` stands for a close."""
    if reply is None or str(reply).startswith("UNKNOWN"):
        return True
    return has_run != isinstance(reply, Error)


def logged_in(lab: Lab, tenant: Tenant) -> Resp:
    def attempt() -> Resp | None:
        with suppress(OSError):
            return lab.connect(tenant, timeout=60)
        return None

    return eventually("a client logs in", attempt)


@pytest.mark.bug("B2")
@pytest.mark.parametrize("size", [10_000, 10])
def test_a_stop_waits_for_a_pipeline_that_pauses_behind_one_write(labs: Labs, size: int) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant], replies = lab.tenants, []
    [relay] = lab.others(tenant)
    lab.insist(via(tenant, relay), "SET", "probe", 1)
    client = logged_in(lab, via(tenant, relay))
    client.send(encode("RPUSH", "list", bytes(size)))
    within(5, lambda: lab.ask(tenant, "LLEN", "list") == 1)
    lab.signal(signal.SIGTERM, relay)
    within(4 if size > 4096 else 30, lambda: not lab.is_running(relay))
    with suppress(OSError):
        client.send(encode("INCR", "last"))
        replies = [client.value() for _ in range(2)]
    if size > 4096:
        assert replies or lab.insist(tenant, "LLEN", "list") == 0, "the pipeline was cut after a part had run"
    else:
        # The manual's limit: it looks like a lone write, which has run once, and the rest has not.
        assert not lab.is_running(relay) and not replies
        assert (lab.insist(tenant, "LLEN", "list"), lab.insist(tenant, "EXISTS", "last")) == (1, 0)


@pytest.mark.bug("B2")
def test_a_stop_waits_for_a_pipeline_that_pauses(labs: Labs) -> None:
    """redis-py sends a pipeline again if it is cut, and so repeats the `INCR`."""
    lab = labs.start("--copies=1", hosts=2)
    [tenant], replies = lab.tenants, []
    relay = next(host for host in lab.hosts if host != tenant.host)
    lab.insist(via(tenant, relay), "SET", "n", 0)
    with suppress(OSError):
        client = lab.connect(via(tenant, relay))
        client.send(encode("INCR", "n") + encode("SET", "wide", bytes(10_000)))
        within(5, lambda: lab.ask(tenant, "GET", "n") == b"1")
        lab.signal(signal.SIGTERM, relay)
        time.sleep(4)
        client.send(encode("INCR", "last"))
        replies = [client.value() for _ in range(3)]
    assert replies or lab.insist(tenant, "GET", "n") == b"0", "the pipeline was cut after a part had run"


@pytest.mark.bug("B6")
def test_each_reply_is_true_by_itself_if_a_pipeline_pauses_early(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    lab.insist(tenant, "SET", "probe", 1)
    client, prober = logged_in(lab, tenant), logged_in(lab, tenant)
    first = last = None
    # A long outage may close the connections.
    with suppress(OSError):
        with lab.paused(*lab.replicas):
            within(30, lambda: str(prober("SET", "probe", 1)).startswith("TRYAGAIN"))
            client.send(encode("INCR", "first"))
            time.sleep(1)
        lab.insist(tenant, "SET", "probe", 1)
        client.send(encode("INCR", "last"))
        first, last = client.value(), client.value()
    for key, reply in ("first", first), ("last", last):
        assert is_true(reply, has_run=lab.insist(tenant, "EXISTS", key) == 1), (key, reply)
