"""What a connection leaves behind, or costs as it follows its tenant: memory, and the bill."""

import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from fleet import LEVEL
from lab import Labs, via
from raw import encode
from redis_clients import proxy_between
from waiting import eventually

MIB = 1 << 20


@pytest.mark.bug("B58")
@pytest.mark.parametrize("trigger", ["a move", "volumes"])
def test_a_connection_gives_back_the_buffer_of_a_long_pipeline(labs: Labs, trigger: str) -> None:
    lab = labs.start()
    [tenant], pool = lab.tenants, []
    assert lab.insist(tenant, "SET", "big", bytes(MIB)) == "OK"
    pipeline = encode("GET", "big") * 24 + encode("SET", "big", bytes(MIB), "NX") * 56
    pipeline += encode("KEELBOX.VOLUMES", LEVEL) if trigger == "volumes" else encode("PING")
    resident = []
    for _ in range(12):
        pool.append(client := lab.connect(tenant))
        client.send(pipeline)
        if trigger == "a move":
            lab.move(tenant, lab.others(tenant)[0])
        assert [client.value() for _ in range(81)][24:] in (
            [*[None] * 56, f"OK {LEVEL}"],
            [*[None] * 56, "PONG"],
        )
        if trigger == "a move":
            lab.move(tenant, tenant.host)
        resident.append(lab.resident_mib(tenant.host))
    # Each connection that kept its buffer would add 56 MiB.
    assert min(resident[-3:]) - max(resident[:3]) < 3 * 56, resident


@pytest.mark.bug("B90")
@pytest.mark.parametrize("ending", ["delete", "rotate-secret", "move"])
def test_cursors_end_with_their_tenants_sessions(labs: Labs, ending: str) -> None:
    lab = labs.start()
    [tenant] = lab.tenants
    client = lab.connect(tenant)
    assert client("MSET", "a" * 1000, 1, "b" * 1000, 2) == "OK"
    assert all(cursor != b"0" for cursor, _ in client.many([("SCAN", 0, "COUNT", 1, "TYPE", "hash")] * 4096))
    client.close()
    assert lab.metric(tenant.host, "keelbox_shares_bytes") > 4 * MIB
    flags = {"delete": ["--yes"], "move": ["--to", lab.others(tenant)[0]]}.get(ending, [])
    lab.admin("tenant", ending, tenant.name, *flags)
    eventually("they are freed", lambda: lab.metric(tenant.host, "keelbox_shares_bytes") < MIB, 20)


@pytest.mark.bug("B50")
@pytest.mark.parametrize("trigger", ["moves", "cuts"])
def test_what_a_relay_says_again_is_not_billed(labs: Labs, trigger: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay] = lab.others(tenant)
    link = proxy_between(lab, relay, tenant.host)
    clients = [lab.connect(via(tenant, host)) for host in lab.hosts for _ in range(20)]
    sent = [encode("AUTH", tenant.name, tenant.secret)] * len(clients)
    heard = len(b"+OK\r\n") * len(clients)

    def ask_each(*words: str) -> None:
        nonlocal heard
        for client in clients:
            heard += len(reply := client.call(*words))
            assert reply.startswith(b"+"), reply
            sent.append(encode(*words))

    ask_each("CLIENT", "SETNAME", "idle")
    ask_each("MULTI")
    for number in range(4):
        if trigger == "moves":
            lab.move(tenant, [relay, tenant.host][number % 2])
        else:
            link.break_connections()
        ask_each("INCR", "n")
    [bill] = json.loads(lab.admin("usage", "--json"))["tenants"]
    assert 2 * len(clients) <= bill["requests"] <= len(sent)
    assert bill["received_bytes"] <= sum(map(len, sent)) and bill["sent_bytes"] <= heard


@pytest.mark.bug("B199")
@pytest.mark.parametrize("request_", [("INCR", "n"), ("EXISTS", "n")], ids=["writes", "reads"])
def test_a_pipeline_that_crosses_moves_is_billed_whole(labs: Labs, request_: tuple[str, str]) -> None:
    lab = labs.start()
    tenant, sent, served = lab.tenants[0], 1, 1
    client = lab.connect(tenant)
    with ThreadPoolExecutor(1) as pool:
        moves = pool.submit(lambda: list(map(partial(lab.move, tenant), [*lab.hosts] * 3)))
        while not moves.done():
            replies = client.many([request_] * 5000)
            sent, served = sent + len(replies), served + sum(isinstance(it, int) for it in replies)
    billed = json.loads(lab.admin("usage", "--json"))["tenants"][0]["requests"]
    # A refusal by a relay is free.
    assert served <= billed <= sent
