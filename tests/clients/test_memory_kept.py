"""What outlives a command, such as a message or a watch, stays within `--memory`."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from fleet import Tenant
from lab import Lab, Labs
from waiting import Probe, eventually

pytestmark = pytest.mark.flood

HOST, CAP_MIB = "host-0", 400


@contextlib.contextmanager
def capped(labs: Labs, tenants: int = 1) -> Iterator[Lab]:
    """A host that has just started, and is killed if it passes its cap."""
    lab = labs.start(hosts=1, tenants=tenants)
    lab.kill(HOST)
    lab.start(HOST, flags=["--cache=16MiB", f"--memory={CAP_MIB}MiB"])
    for tenant in lab.tenants:
        lab.insist(tenant, "DBSIZE")
    peaks = [0]

    def enforce() -> None:
        if max(peaks) <= CAP_MIB:
            peaks.append(lab.resident_mib(HOST, "VmHWM"))
            if peaks[-1] > CAP_MIB:
                lab.kill(HOST)

    limit = Probe(enforce)
    try:
        yield lab
    finally:
        limit.stop()
        enforce()
        assert max(peaks) <= CAP_MIB


@pytest.mark.bug("B846")
def test_scripts_that_publish_without_end_are_refused(labs: Labs) -> None:
    script = "local text = string.rep('x', 7000) for i = 1, 2000 do redis.call('publish', 'news', text) end"
    with capped(labs) as lab:
        client = lab.connect(lab.tenants[0])
        reply = client.many([("MULTI",), *[("EVAL", script, 0)] * 100, ("EXEC",)])[-1]
        assert "what a transaction publishes" in reply or reply.startswith("TRYAGAIN")
        assert lab.insist(lab.tenants[0], "PUBLISH", "news", "x") == 0
        assert lab.resident_mib(HOST, "VmHWM") < CAP_MIB // 2


@pytest.mark.bug("B847")
def test_rewriting_a_field_takes_no_memory(labs: Labs) -> None:
    script = "for i = 1, 1e4 do redis.call('hset', KEYS[1], 'f', 'v') end"
    with capped(labs) as lab:
        client, before = lab.connect(lab.tenants[0]), lab.resident_mib(HOST, "VmHWM")
        assert client("HSET", "k" * 1000, "f", "v") == 1
        client.many([("MULTI",), *[("EVAL", script, 1, "k" * 1000)] * 20, ("EXEC",)])
        assert lab.resident_mib(HOST, "VmHWM") < before + 50


@pytest.mark.bug("B848")
def test_watches_that_have_ended_keep_no_memory(labs: Labs) -> None:
    with capped(labs, 24) as lab:
        for tenant in lab.tenants:
            clients = [lab.connect(tenant) for _ in range(25)]
            for number, client in enumerate(clients):
                assert client("WATCH", *(b"%01000d" % (1000 * number + it) for it in range(1000))) == "OK"
            for client in clients:
                assert client("UNWATCH") == "OK"
                client.close()


@pytest.mark.bug("B849")
def test_messages_for_stalled_patterns_are_charged(labs: Labs) -> None:
    with capped(labs) as lab:
        stalled = [lab.connect(lab.tenants[0], receive_buffer=4096) for _ in range(20)]
        for number, client in enumerate(stalled):
            for it in range(20):
                client("PSUBSCRIBE", f"[n{number}.{it}]*")
            client("SUBSCRIBE", "filler")
        publisher = lab.connect(lab.tenants[0])
        assert publisher.many([("PUBLISH", "filler", bytes(100_000))] * 60) == [20] * 60
        before = lab.metric(HOST, "keelbox_shares_bytes")
        assert publisher.many([("PUBLISH", "news", "x")] * 250) == [400] * 250
        assert lab.metric(HOST, "keelbox_shares_bytes") > before + 400 * 250 * 128
        eventually("all are given up", lambda: publisher.many([("PUBLISH", "news", "x")] * 500)[-1] == 0)


@pytest.mark.parametrize(
    "has_subscribers",
    [pytest.param(True, marks=pytest.mark.bug("B849")), pytest.param(False, marks=pytest.mark.bug("B850"))],
)
def test_many_tenants_unread_messages_leave_a_neighbour_room(labs: Labs, has_subscribers: bool) -> None:
    with capped(labs, 71) as lab:
        quiet, *busy = lab.tenants
        stalled = [lab.connect(tenant, receive_buffer=4096) for tenant in busy if has_subscribers]
        for client in stalled:
            client("SUBSCRIBE", "news")

        def publish(tenant: Tenant) -> None:
            client, end = lab.connect(tenant), time.monotonic() + 20
            for _ in range(190):
                if time.monotonic() < end:
                    client.many([("PUBLISH", "news", bytes(6000))] * 10)

        with ThreadPoolExecutor(len(busy)) as threads:
            list(threads.map(publish, busy))
        assert lab.ask(quiet, "SET", "page", bytes(10**6)) == "OK"
        assert has_subscribers or lab.resident_mib(HOST, "VmHWM") < CAP_MIB // 2


@pytest.mark.bug("B1041")
def test_the_scripts_of_read_only_clients_have_one_limit_for_the_host(labs: Labs) -> None:
    with capped(labs, 30) as lab:
        for tenant in lab.tenants:
            client = lab.connect(lab.add_credential(tenant, "reader", "--read-only"))
            assert client("EVALSHA_RO", client("SCRIPT", "LOAD", "return 1 --" + "x" * 10**6), 0) == 1
        # Two sandboxes take 32 MiB of that.
        assert lab.metric(HOST, "keelbox_shares_bytes") < 52 << 20
