"""Through `keelbox connect`, any one host can die, hang or stop at the cost of a pause."""

import signal
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from connecting import Connect, connected
from lab import Lab, Labs
from programs import read_line, shell
from raw import Error, encode
from run_lab import Proxied
from waiting import eventually

FAULTS: dict[str, Callable[[Lab, str], None]] = {"killed": Lab.kill, "hung": Lab.pause, "stopped": Lab.stop}


@contextmanager
def counting(connect: Connect) -> Iterator[None]:
    """Pipelines of several depths run around the block. Each `INCR` must get its own count."""
    is_over, totals = threading.Event(), [0] * 4

    def count(number: int) -> float:
        client, depth, longest = connect.client(), 1 + number * 10, 0.0
        while not is_over.is_set():
            began = time.monotonic()
            replies = client.many([("INCR", f"n{number}")] * depth)
            assert replies == [totals[number] + 1 + at for at in range(depth)]
            totals[number], longest = totals[number] + depth, max(longest, time.monotonic() - began)
        return longest

    def go_on() -> None:
        before = list(totals)
        eventually(
            "they all count",
            lambda: all(
                now > then + 31 or it.done() for now, then, it in zip(totals, before, counters, strict=True)
            ),
        )

    with ThreadPoolExecutor(len(totals)) as threads:
        counters = [threads.submit(count, number) for number in range(len(totals))]
        try:
            go_on()
            yield
            go_on()
        finally:
            is_over.set()
        print(f"the longest wait was {max(counter.result() for counter in counters):.3f} s")
    assert [int(it) for it in connect.client()("MGET", "n0", "n1", "n2", "n3")] == totals


def goes_straight(lab: Lab, connect: Connect, owner: str) -> None:
    way = "straight, at {}:{}".format(*lab.address(owner))
    eventually(f"it goes {way}", lambda: connect.ways()[-1] == way)


@pytest.mark.parametrize("fault", FAULTS)
def test_a_lost_owner_costs_no_error_and_the_next_is_reached_straight(labs: Labs, fault: str) -> None:
    lab = labs.start(rtt="30ms")
    [tenant] = lab.tenants
    lab.settle()
    with connected(lab, tenant) as connect:
        goes_straight(lab, connect, tenant.host)
        waiter = connect.client()
        waiter.send(encode("BLPOP", "jobs", 0))
        with counting(connect):
            FAULTS[fault](lab, tenant.host)
        assert connect.client()("RPUSH", "jobs", "one") == 1
        assert waiter.value() == [b"jobs", b"one"]
        lab.kill(tenant.host)
        goes_straight(lab, connect, lab.owner(tenant))


@pytest.mark.parametrize("fault", FAULTS)
def test_a_lost_relay_costs_no_error(labs: Labs, fault: str) -> None:
    lab = labs.start(rtt="30ms")
    [tenant] = lab.tenants
    lab.settle()
    relays = {"through {}:{}".format(*lab.address(host)): host for host in lab.others(tenant)}
    with connected(lab, tenant, list(relays.values()), "--indirect") as connect:
        with counting(connect):
            FAULTS[fault](lab, relays[connect.ways()[-1]])
        assert set(connect.ways()) == set(relays)


def test_it_follows_moves_with_its_subscribers(labs: Labs) -> None:
    lab = labs.start(rtt="10ms")
    [tenant] = lab.tenants
    lab.settle()
    first, second = lab.others(tenant)
    with connected(lab, tenant, [first]) as connect:
        listener = connect.client()
        assert listener("SUBSCRIBE", "news") == [b"subscribe", b"news", 1]
        with counting(connect):
            for host in second, first, tenant.host:
                lab.move(tenant, host)
                goes_straight(lab, connect, host)
                connect.client()("PUBLISH", "news", host)
                assert listener.value() == [b"message", b"news", host.encode()]


@pytest.mark.parametrize("address", ["silent", "another host"])
def test_an_owner_that_cannot_be_reached_is_served_through_a_relay(labs: Labs, address: str) -> None:
    lab = labs.start()
    [tenant], silent = lab.tenants, socket.create_server(("127.0.0.1", 0))
    owner, relay = lab.others(tenant)
    lab.stop(owner)
    advertised = "{}:{}".format(*(silent.getsockname() if address == "silent" else lab.address(tenant.host)))
    lab.start(owner, flags=["--advertise-records", advertised])
    lab.settle()
    lab.move(tenant, owner)
    with silent, connected(lab, tenant, [relay]) as connect, counting(connect):
        assert connect.ways() == ["through {}:{}".format(*lab.address(relay))]

    # An address that the user has given leads there, as it would through NAT.
    translated = "{}:{}".format(*lab.proxy(lab.address(owner)).address)
    with connected(lab, tenant, [relay, translated]) as connect:
        eventually("it goes straight", lambda: connect.ways()[-1] == f"straight, at {translated}")


def test_every_request_is_answered_while_all_hosts_hang_and_none_runs_later(labs: Labs) -> None:
    lab = labs.start()
    with connected(lab, lab.tenants[0], [lab.tenants[0].host]) as connect:
        reader, writer = connect.client(), connect.client()
        assert (writer("SET", "k", "old"), reader("GET", "k")) == ("OK", b"old")
        with lab.paused(*lab.hosts):
            newcomer = connect.client()
            reader.send(encode("GET", "k"))
            for client in writer, newcomer:
                client.send(encode("SET", "k", "late"))
            replies = [client.value().split()[0] for client in (reader, writer, newcomer)]
            assert replies == ["TRYAGAIN", "UNKNOWN", "TRYAGAIN"]
        eventually("it is back", lambda: not isinstance(writer("GET", "k"), Error))
        assert reader("GET", "k") == b"old"


@pytest.mark.bug("B4")
@pytest.mark.parametrize("ending", ["closes", "waits"])
def test_a_write_that_the_network_holds_back_lands_over_no_later_one(labs: Labs, ending: str) -> None:
    """Its client gives up, and writes again on another connection. The owner is the same throughout."""
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    ways = {"{}:{}".format(*it.address): it for it in [lab.proxy(lab.address(tenant.host)) for _ in "ab"]}
    with connected(lab, tenant, list(ways), "--indirect") as connect:
        first, held = connect.client(), ways[connect.ways()[-1].split()[-1]]
        assert first("INCR", "n") == 1
        held.asking.clear()
        first.send(encode("SET", "k", "old") + encode("INCR", "n"))
        if ending == "closes":
            first.close()
        else:
            assert [first.value(), first.value()] == ["OK", 2]
        second = connect.client()
        assert second("SET", "k", "new") == "OK"
        held.asking.set()
        time.sleep(0.5)
        assert second("MGET", "k", "n") in ([b"new", b"2"], [b"new", b"1" if ending == "closes" else b"2"])


@pytest.mark.bug("B4")
def test_a_write_that_waits_in_a_paused_connect_lands_over_no_later_one(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    with connected(lab, lab.tenants[0]) as connect:
        for number in range(8):
            stayer, leaver = connect.client(), connect.client()
            assert [stayer("EXISTS", "x"), leaver("EXISTS", "x")] == [0, 0]
            connect.process.send_signal(signal.SIGSTOP)
            # The later write's socket has input first. Half of the others have yet to be accepted.
            stayer.send(encode("PING"))
            leaver = connect.client() if number % 2 else leaver
            # The close of a long one waits behind it, in the client's own socket.
            leaver.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            leaver.send(encode("SET", "k", "old" * (100_000 if number % 4 > 1 else 1)))
            leaver.close()
            stayer.send(encode("SET", "k", number))
            connect.process.send_signal(signal.SIGCONT)
            assert [stayer.value(), stayer.value(), stayer("GET", "k")] == ["PONG", "OK", b"%d" % number]
            time.sleep(0.1)
            assert stayer("GET", "k") == b"%d" % number


@pytest.mark.bug("B2420")
@pytest.mark.parametrize("stayer_closes", [False, True])
def test_a_write_whose_close_waits_behind_unread_input_lands_over_no_later_one(
    labs: Labs, stayer_closes: bool
) -> None:
    lab = labs.start(hosts=1, rtt="60ms")
    [tenant] = lab.tenants
    with connected(lab, tenant) as connect:
        for key in "abc":
            stayer, leaver = connect.client(), connect.client()
            assert [stayer("EXISTS", key), leaver("SET", "due", 1, "PX", 70)] == [0, "OK"]
            leaver.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            # The owner must ask the time for the first, and nothing more is read until the login is through.
            login = encode("AUTH", tenant.name, tenant.secret) + encode("PING")
            leaver.send(encode("INCR", "due") + encode("APPEND", key, 1) + login)
            time.sleep(0.005)
            leaver.send(encode("PING") * 25_000)
            leaver.close()
            stayer.send(encode("APPEND", key, 2))
            if stayer_closes:
                stayer.close()
            else:
                assert stayer.value() in (1, 2)
            time.sleep(0.3)
            # A closed connection's write may be given up.
            assert connect.client()("GET", key) in [b"12", b"2", *[b"1", None] * stayer_closes]


@pytest.mark.bug("B2421")
def test_a_write_behind_unread_replies_runs_once_through_a_lost_way(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    way = lab.proxy(lab.address(tenant.host))
    with connected(lab, tenant, ["{}:{}".format(*way.address)], "--indirect") as connect:
        # The replies pile up before its tunnel has logged in.
        way.asking.clear()
        client = connect.client()
        client.send(encode("ECHO", "x" * (1 << 20)) * 12 + encode("INCR", "n"))
        with lab.paused(*lab.replicas):
            way.asking.set()
            time.sleep(0.4)
            way.break_connections()
        assert [client.value() for _ in range(13)][-1] == 1


def test_a_run_goes_straight_to_its_owner_and_leaves_one_that_hangs(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    lab.settle()
    relay = lab.proxy(lab.address(lab.others(tenant)[0]))
    with Proxied(lab, tenant, [relay]).start(
        shell("while read -r word; do echo $word | tee file; done")
    ) as run:

        def echoes(word: str) -> bool:
            assert run.stdin
            run.stdin.write(f"{word}\n".encode())
            run.stdin.flush()
            return read_line(run.stdout) == f"{word}\n"

        assert echoes("first")
        relay.flowing.clear()
        assert echoes("straight")
        relay.flowing.set()
        lab.pause(tenant.host)
        assert echoes("elsewhere")


def test_it_follows_a_reload_and_lets_the_old_process_end(labs: Labs) -> None:
    lab = labs.start()
    (tenant,) = lab.tenants
    with connected(lab, tenant) as connect, counting(connect):
        for host in lab.hosts:
            assert lab.reload(host).wait(60)


@pytest.mark.bug("B3122")
def test_a_hung_relay_costs_no_error_at_the_limit_on_connections(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    lab.admin("tenant", "set-limits", tenant.name, "--connections=2")
    lab.settle()
    relays = {"through {}:{}".format(*lab.address(host)): host for host in lab.others(tenant)}
    with connected(lab, tenant, list(relays.values()), "--indirect") as connect:
        client = connect.client()
        eventually("it is let in", lambda: client("SET", "n", 1) == "OK")
        with lab.paused(relays[connect.ways()[-1]]):
            assert client("INCR", "n") == 2, "it is shut out by its own connections"
