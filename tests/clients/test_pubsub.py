"""Publishing and subscribing, through any host."""

import socket
import struct
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import takewhile
from typing import Any

import pytest
from fleet import Fleet, Tenant
from lab import Lab, Labs, via
from raw import Raw, Resp, encode
from test_against_valkey import valkey as valkey
from test_blocking import waiter, words
from waiting import eventually


def subscriber(lab: Lab, host: str, command: str = "SUBSCRIBE", tenant: int = 0) -> Resp:
    client = lab.connect(via(lab.tenants[tenant], host))
    assert client(command, "news") == [command.lower().encode(), b"news", 1]
    return client


def payloads(client: Resp) -> list[bytes]:
    return list(iter(lambda: client.value()[-1], b"end"))


def payloads_until_closed(client: Resp) -> list[bytes]:
    heard = []
    with pytest.raises(ConnectionError):
        while True:
            heard.append(client.value()[-1])
    return heard


# What the subscriber sends, what the publisher then sends, and how many replies or messages the first gets.
STEPS = [
    ("UNSUBSCRIBE; PUNSUBSCRIBE a; SUNSUBSCRIBE; SUBSCRIBE", 4, "PUBLISH a 0; PUBLISH a; PUBSUB NUMPAT", 0),
    ("SUBSCRIBE a b a; PSUBSCRIBE [bc]*; SSUBSCRIBE a", 5, "PUBLISH a 1; PUBLISH b 2; SPUBLISH a 3", 4),
    ("PING; PING x; GET a; ECHO x; SUBSCRIBE a", 5, "SPUBLISH b 4; PUBLISH cd 5", 1),
    ("", 0, "PUBSUB CHANNELS a*; PUBSUB NUMSUB a x; PUBSUB NUMSUB; PUBSUB NUMPAT; PUBSUB SHARDCHANNELS", 0),
    ("", 0, "MULTI; PUBLISH a 6; DISCARD; MULTI; SET k 1; PUBLISH a 7; PUBSUB SHARDNUMSUB a; EXEC", 1),
    ("UNSUBSCRIBE b x", 2, "PUBLISH b 8; PUBSUB CHANNELS", 1),
    ("UNSUBSCRIBE; PUNSUBSCRIBE; PING; SUNSUBSCRIBE; PING; GET k", 6, "PUBLISH a 9; PUBSUB CHANNELS", 0),
]


@pytest.mark.needs("valkey-server")
@pytest.mark.parametrize("relayed", [False, True])
@pytest.mark.parametrize("protocol", [2, 3])
def test_replies_match(fleet: Fleet, tenant: Tenant, valkey: list[Raw], protocol: int, relayed: bool) -> None:
    def play(listener: Raw, publisher: Raw) -> list[bytes]:
        listener.call("HELLO", protocol)
        publisher.call("HELLO", protocol)
        heard = []
        for sent, replies, published, messages in STEPS:
            listener.send(b"".join(encode(*command) for command in words(sent)))
            heard += [listener.reply() for _ in range(replies)] + publisher.pipeline(*words(published))
            heard += [listener.reply() for _ in range(messages)]
        return heard

    assert play(Raw.logged_in(fleet, tenant, relayed), Raw.logged_in(fleet, tenant)) == play(*valkey)


def test_a_message_reaches_nobody_before_the_gate_from_a_failed_transaction_or_another_tenant(
    labs: Labs,
) -> None:
    lab = labs.start(hosts=1, tenants=2)
    listener, (publisher, neighbour) = subscriber(lab, "host-0"), map(lab.connect, lab.tenants)
    assert neighbour("PUBLISH", "news", "foreign") == 0
    assert publisher.many(words("MULTI; PUBLISH news undone; INCRBY n x; EXEC"))[-1].startswith("EXECABORT")
    with ThreadPoolExecutor() as pool:
        with lab.paused(*lab.replicas):
            message = pool.submit(listener.value)
            # It arrives even though its publisher does not stay for the reply.
            publisher.send(encode("PING") + encode("PUBLISH", "news", "first"))
            time.sleep(0.3)
            publisher.close()
            assert not message.done()
        assert message.result() == [b"message", b"news", b"first"]


def test_a_script_that_fails_takes_back_only_its_own_messages(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    listener, script = subscriber(lab, "host-0"), "redis.call('publish', 'news', ARGV[1]) assert(ARGV[2])"
    lab.connect(lab.tenants[0]).many(
        [("PUBLISH", "news", "kept"), ("EVAL", script, 0, "undone"), ("EVAL", script, 0, "end", "succeed")]
    )
    assert payloads(listener) == [b"kept"]


def test_messages_come_in_the_order_of_their_transactions(labs: Labs) -> None:
    lab = labs.start()
    listeners = [subscriber(lab, host) for host in lab.hosts]

    def publish(number: int) -> list[tuple[int, bytes]]:
        client = lab.connect(via(lab.tenants[0], f"host-{number % 3}"))
        texts = [f"{number}-{turn}" for turn in range(100)]
        replies = client.many(words("".join(f"MULTI; PUBLISH news {it}; INCR n; EXEC;" for it in texts)))
        return [(reply[1], text.encode()) for reply, text in zip(replies[3::4], texts, strict=True)]

    with ThreadPoolExecutor(9) as pool:
        expected = [text for _, text in sorted(it for some in pool.map(publish, range(9)) for it in some)]
    lab.ask(lab.tenants[0], "PUBLISH", "news", "end")
    assert [payloads(listener) for listener in listeners] == [expected] * 3


@pytest.mark.bug("B851")
def test_moves_lose_no_message_and_a_failover_closes_the_subscribers(labs: Labs) -> None:
    lab = labs.start(hosts=4, rtt="10ms")
    [tenant], [*lasting, doomed] = lab.tenants, lab.hosts
    listeners = [subscriber(lab, host, it) for host in lasting for it in ("SUBSCRIBE", "PSUBSCRIBE")]
    publisher, is_over = lab.connect(via(tenant, lasting[1])), False
    replies: list[Any] = []

    def publish() -> None:
        while not is_over:
            replies.extend(publisher.many([("PUBLISH", "news", len(replies) + it) for it in range(5)]))
        publisher("PUBLISH", "news", "end")

    def await_more() -> int:
        count = len(replies)
        eventually("more are published", lambda: sum(isinstance(it, int) for it in replies[count:]) > 200)
        return count

    with ThreadPoolExecutor(8) as pool:
        heard = [pool.submit(payloads_until_closed, listener) for listener in listeners]
        pool.submit(publish)
        try:
            for host in [*lasting[::-1], *lasting[::-1], doomed]:
                lab.move(tenant, host)
            lab.settle()
            moved = await_more()
            lab.kill(doomed)
            lab.insist(tenant, "SET", "is", "back")
            await_more()
        finally:
            is_over = True
    assert all(isinstance(reply, int) for reply in replies[:moved])
    for numbers in (list(map(int, it.result())) for it in heard):
        assert numbers == sorted(set(numbers))
        acknowledged = (it for it in range(numbers[-1]) if isinstance(replies[it], int))
        assert {*range(moved), *acknowledged} - set(numbers) == set()
        assert all(isinstance(replies[it], int) or replies[it].startswith("UNKNOWN") for it in numbers)


def test_a_subscriber_whose_host_is_late_for_a_move_catches_up(labs: Labs) -> None:
    lab = labs.start("--copies=1")
    [tenant] = lab.tenants
    late, heir = lab.others(tenant)
    listener, publisher = subscriber(lab, late), lab.connect(via(tenant, heir))
    with ThreadPoolExecutor() as pool, lab.paused(late):
        pool.submit(lab.move, tenant, heir)
        eventually("the heir serves", lambda: publisher("PUBSUB", "CHANNELS") == [])
        assert publisher.many(words("PUBLISH news missed; PUBLISH other x; PUBLISH news end")) == [0, 0, 0]
    assert payloads(listener) == [b"missed"]


def test_clients_that_only_listen_leave_an_owner_that_was_replaced_while_it_hung(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    [tenant] = lab.tenants
    lab.settle()
    listeners = [subscriber(lab, host) for host in lab.hosts]
    poppers = [waiter(lab, host, "BLPOP", "q", 0) for host in lab.hosts]
    elsewhere = via(tenant, lab.others(tenant)[0])
    with lab.paused(tenant.host):
        lab.insist(elsewhere, "SET", "is", "back")
        lab.connect(elsewhere).many(words("RPUSH q 1 2 3; PUBLISH news once; PUBLISH news end"))
    for host, listener in zip(lab.hosts, listeners, strict=True):
        # Only a relay may have lost its link, and it then closes its subscriber before any message.
        if (first := listener.reply()) or host == tenant.host:
            assert first == encode("message", "news", "once") and payloads(listener) == []
    assert sorted(popper.value()[1] for popper in poppers) == [b"1", b"2", b"3"]


@pytest.mark.parametrize("host", ["host-0", "host-1"])
def test_a_subscriber_that_falls_far_behind_is_closed_and_holds_nobody_up(labs: Labs, host: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    slow, prompt, publisher = subscriber(lab, host), subscriber(lab, host), lab.connect(lab.tenants[0])
    texts = [bytes([number]) * (1 << 20) for number in range(80)]
    counts = []
    for text in texts:
        counts.append(publisher("PUBLISH", "news", text))
        assert prompt.value()[2] == text
    assert counts[:32] == [2] * 32 and counts[-1] == 1
    heard = [reply[-3] for reply in takewhile(bool, iter(slow.reply, None))]
    assert heard == list(range(len(heard))) and len(heard) < len(texts)


@pytest.mark.bug("B3050")
@pytest.mark.parametrize("host", ["host-0", "host-1"])
def test_a_crowd_of_stalled_subscribers_stops_no_message_for_long(labs: Labs, host: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    crowd = [lab.connect(via(lab.tenants[0], host), receive_buffer=4096) for _ in range(250)]
    assert all(it("SUBSCRIBE", "news")[2] == 1 for it in crowd)
    prompt, publisher = subscriber(lab, "host-0"), lab.connect(lab.tenants[0])
    for number in range(4):
        text = bytes([number]) * (1 << 20)
        deadline = time.monotonic() + 30  # Half of the time after which any stalled client is dropped.
        while not isinstance(reply := publisher("PUBLISH", "news", text), int):
            assert "TRYAGAIN" in reply and time.monotonic() < deadline, reply
        assert prompt.value()[2] == text and time.monotonic() < deadline


def test_subscriptions_end_with_their_secret_their_host_or_their_connection(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    stopping, relay = lab.others(tenant)
    direct, relayed, stopped, gone = (subscriber(lab, it) for it in (tenant.host, relay, stopping, relay))
    gone.close()
    lab.stop(stopping)
    assert stopped.reply() == b""
    eventually("two are left", lambda: lab.ask(tenant, "PUBSUB", "NUMSUB", "news") == [b"news", 2])
    lab.admin("tenant", "rotate-secret", tenant.name, "--json")
    assert (direct.reply(), relayed.reply()) == (b"", b"")


def test_names_and_subscriptions_have_limits(fleet: Fleet, tenant: Tenant) -> None:
    client = Resp.logged_in(fleet, tenant, relayed=True)
    assert "over its limit of 1024 bytes" in client("PUBLISH", "x" * 1025, 1)
    assert "over its limit of 1024 bytes" in client("PSUBSCRIBE", "a", "x" * 1025)
    assert client("SUBSCRIBE", *range(50_000))[2] == 1
    assert [client.value()[2] for _ in range(49_999)][-1] == 50_000
    assert "bytes of subscriptions" in client("SUBSCRIBE", *range(50_000, 100_000))
    assert fleet.redis(tenant).publish("49999", "last") == 1
    assert client.value() == [b"message", b"49999", b"last"]


@pytest.mark.bug("B816")
def test_a_long_relayed_request_changes_just_the_subscriptions_that_it_names(
    fleet: Fleet, tenant: Tenant
) -> None:
    names = [f"user:{number}:events" for number in range(3000)]
    listener, other = Resp.logged_in(fleet, tenant, relayed=True), Resp.logged_in(fleet, tenant)

    def counts_after(verb: str, some: list[str]) -> Any:
        listener.send(encode(verb, *some))
        assert [listener.value()[1].decode() for _ in some] == some
        return other("PUBSUB", "NUMSUB", *names)[1::2]

    counts_after("SUBSCRIBE", names[:500])
    assert set(counts_after("SUBSCRIBE", names)) == {1}
    counts_after("UNSUBSCRIBE", names[:-1])
    assert set(counts_after("UNSUBSCRIBE", names)) == {0}


@pytest.mark.bug("B837")
@pytest.mark.parametrize("relayed", [False, True])
def test_a_revoked_subscriber_that_is_behind_hears_nothing_new(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    listener = Resp.logged_in(fleet, fleet.add_credential(tenant, "reader", "--read-only"), relayed)
    publisher = Resp.logged_in(fleet, tenant)
    listener("SUBSCRIBE", "news")
    assert publisher.many([("PUBLISH", "news", bytes(100_000))] * 240) == [1] * 240
    fleet.admin("tenant", "credential", "revoke", tenant.name, "reader")
    eventually("it is published", lambda: isinstance(publisher("PUBLISH", "news", "secret"), int))
    with pytest.raises(ConnectionError):
        while True:
            assert listener.value()[-1] != b"secret"


@pytest.mark.bug("B850")
def test_a_subscriber_is_closed_if_a_new_owner_could_not_keep_its_messages(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, heir = lab.others(tenant)
    listener = subscriber(lab, relay)
    with lab.paused(relay):
        lab.move(tenant, heir)
        for _ in range(10):
            lab.insist(via(tenant, heir), "PUBLISH", "news", bytes(10**6))
    with pytest.raises(ConnectionError):
        listener.value()


@pytest.mark.bug("B854")
@pytest.mark.parametrize("moves", [1, 2])
def test_a_subscriber_that_is_behind_outlasts_one_move_and_is_closed_by_two(labs: Labs, moves: int) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, heir = lab.others(tenant)
    listener, publisher = subscriber(lab, relay), lab.connect(via(tenant, relay))
    backlog = [bytes([number]) * 100_000 for number in range(240)]
    assert publisher.many([("PUBLISH", "news", it) for it in backlog]) == [1] * 240
    for host in [heir, tenant.host][:moves]:
        lab.move(tenant, host)
        assert publisher("PUBLISH", "news", host) == 0
    publisher("PUBLISH", "news", "end")
    if moves == 1:
        assert payloads(listener) == [*backlog, heir.encode()]
    else:
        assert payloads_until_closed(listener) == backlog


@pytest.mark.bug("B855")
@pytest.mark.parametrize("relayed", [False, True])
def test_unsubscribe_is_confirmed_behind_the_messages_that_came_before_it(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    listener, publisher = Resp.logged_in(fleet, tenant, relayed), Resp.logged_in(fleet, tenant)
    listener("SUBSCRIBE", "news")
    assert publisher.many([("PUBLISH", "news", bytes(100_000))] * 240) == [1] * 240
    listener.send(encode("UNSUBSCRIBE"))
    assert list(iter(lambda: listener.value()[0], b"unsubscribe")) == [b"message"] * 240
    assert publisher("PUBLISH", "news", "late") == 0 and listener("GET", "nothing") is None


def is_push(reply: bytes) -> bool:
    return reply.startswith(b">")


@pytest.mark.bug("B856")
def test_a_long_pipeline_keeps_its_subscriptions_and_its_watch(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    client, publisher = lab.connect(lab.tenants[0]), lab.connect(lab.tenants[0])
    client.pipeline(*words("HELLO 3; SUBSCRIBE news; WATCH untouched"))
    slow = encode("EVAL", "while os.clock() < 0.05 do end return redis.call('incr', 'n')", 0)
    client.send(slow * 140 + encode("PING"))
    counts = []
    with ThreadPoolExecutor() as pool:
        replies = pool.submit(lambda: list(iter(client.reply, b"+PONG\r\n")))
        while not replies.done():
            counts.append(publisher("PUBLISH", "news", "x"))
    assert set(counts) == {1}
    assert all(is_push(client.reply()) for _ in counts[sum(map(is_push, replies.result())) :])
    assert client.pipeline(*words("MULTI; EXISTS n; EXEC"))[-1] == b"*1\r\n:1\r\n"


@pytest.mark.flood
@pytest.mark.bug("B1046")
def test_what_late_pattern_subscribers_have_missed_must_fit_their_share(labs: Labs) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    relay, heir = lab.others(tenant)
    listeners = [subscriber(lab, relay, "PSUBSCRIBE") for _ in range(300)]
    publisher = lab.connect(via(tenant, heir))
    with lab.paused(relay):
        lab.move(tenant, heir)
        for _ in range(30):
            publisher.many([("PUBLISH", "news", 1)] * 1000)
    for listener in listeners:
        listener.reply()
    assert lab.resident_mib(heir, "VmHWM") < 1024


@pytest.mark.bug("B1049")
def test_a_publisher_that_is_reset_closes_no_subscriber(fleet: Fleet, tenant: Tenant) -> None:
    listener, other = Resp.logged_in(fleet, tenant), Resp.logged_in(fleet, tenant)
    listener("SUBSCRIBE", "news")
    request = encode("EVAL", "redis.call('publish', 'news', redis.call('incr', 'n'))", 0)
    until = time.monotonic() + 15
    for turn in takewhile(lambda _: time.monotonic() < until, range(1500)):
        publisher = Resp.logged_in(fleet, tenant, relayed=True)
        publisher.send(request * 5)
        time.sleep(turn % 20 / 10_000)
        publisher.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        publisher.close()
    count = other.many(words("MULTI; GET n; PUBLISH news end; EXEC"))[-1][0]
    assert list(map(int, payloads(listener))) == list(range(1, int(count) + 1))


@pytest.mark.bug("B1480")
def test_an_unsubscribe_that_has_begun_is_not_undone_by_a_move(labs: Labs) -> None:
    """Its confirmation waits behind the messages that the client has not read."""
    lab = labs.start()
    [tenant] = lab.tenants
    listener, publisher = subscriber(lab, tenant.host), lab.connect(tenant)
    assert publisher.many([("PUBLISH", "news", bytes(100_000))] * 240) == [1] * 240
    listener.send(encode("UNSUBSCRIBE"))
    eventually("it misses a message", lambda: publisher("PUBLISH", "news", "early") == 0)
    lab.move(tenant, lab.others(tenant)[0])
    publisher("PUBLISH", "news", "late")
    with suppress(ConnectionError):
        while (message := listener.value())[0] != b"unsubscribe":
            assert message[-1] != b"late"


@pytest.mark.bug("B1481")
def test_a_subscription_that_is_added_just_after_a_move_has_no_hole(labs: Labs) -> None:
    lab = labs.start(rtt="200ms")
    [tenant], heard = lab.tenants, defaultdict(list)
    heir, relay = lab.others(tenant)
    listener, publisher = subscriber(lab, relay), lab.connect(via(tenant, heir))
    with lab.paused(relay):
        lab.move(tenant, heir)
        publisher("PUBLISH", "other", "it has followed")
    for sent in range(100):
        publisher.send(encode("PUBLISH", "c", sent))
        listener.send(encode("PSUBSCRIBE", f"[c{sent}]"))
        time.sleep(0.01)
    assert all(isinstance(publisher.value(), int) for _ in range(100))
    listener.send(encode("PING"))
    with suppress(ConnectionError):
        while (message := listener.value())[0] != b"pong":
            if message[0] == b"pmessage":
                heard[message[1]].append(int(message[3]))
    assert [it for it in heard.values() if it != list(range(it[0], it[-1] + 1))] == []


@pytest.mark.bug("B1492")
def test_a_subscription_that_is_renewed_amid_a_transaction_has_no_hole(fleet: Fleet, tenant: Tenant) -> None:
    """The script spends nearly all its time between its two messages."""
    script = (
        "redis.call('publish', 'c', ARGV[1]) for i = 1, 1e6 do end redis.call('publish', 'c', ARGV[1] + 1)"
    )
    listener, publisher = (Resp.logged_in(fleet, tenant) for _ in range(2))
    listener.many(words("SUBSCRIBE other; SUBSCRIBE c"))
    sent, heard = list[int](), [list[int]()]
    for first in range(0, 60, 3):
        publisher.send(encode("EVAL", script, 0, first))
        time.sleep(first / 10_000)
        listener.send(encode("UNSUBSCRIBE", "c") + encode("SUBSCRIBE", "c"))
        # A script that a busy machine holds up past its time limit publishes nothing.
        sent += [first + 2] if publisher.value() else range(first, first + 3)
        while (message := listener.value())[0] != b"subscribe":
            heard[-1] += [int(message[2])] if message[0] == b"message" else []
        publisher("PUBLISH", "c", first + 2)
        heard.append([*iter(lambda: int(listener.value()[2]), first + 2), first + 2])
    assert [it for it in heard if it and it != [n for n in sent if it[0] <= n <= it[-1]]] == []
