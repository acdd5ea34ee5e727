"""A sign-up that is repeated with its idempotency key gets one tenant and one secret, whatever fails."""

import dataclasses
import http.client
import itertools
import json
import random
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from typing import Any

import pytest
from api import Api, Reply
from disks import Disk
from fleet import Tenant
from installed import install
from lab import Labs
from test_api import checked, issue, serve
from test_upgrade import HOUR, wall_clock
from waiting import within


def sign_up(api: Api, name: str, key: str, path: str = "/v1/tenants", **fields: object) -> Reply:
    return checked(api, "POST", path, {"name": name, **fields}, {"Idempotency-Key": key})


def test_a_repeat_gets_the_same_tenant_and_its_secret_until_that_changes(labs: Labs) -> None:
    lab = labs.start()
    one, other = serve(lab), serve(lab)
    acme = Tenant(**sign_up(one, "acme", "order-1").body)
    assert lab.ask(acme, "SET", "key", "value") == "OK"

    def repeats() -> list[Any]:
        typed = lab.admin("tenant", "create", "acme", "--idempotency-key=order-1", "--json")
        return [json.loads(typed), *(sign_up(api, "acme", '"order-1"').body for api in (one, other))]

    acme = dataclasses.replace(acme, host=lab.others(acme)[0])
    lab.move(acme, acme.host)
    lab.admin("tenant", "set-quota", "acme", "1GiB")
    assert repeats() == [dataclasses.asdict(acme)] * 3
    for reply in sign_up(one, "acme", "order-2"), sign_up(one, "acme", "order-1", quota_bytes=5):
        assert reply.code == (409, "already_exists")

    copy = sign_up(one, "copy", "order-1", "/v1/tenants/acme/clone").body
    typed = lab.admin("tenant", "clone", "acme", "--as=copy", "--idempotency-key=order-1", "--json")
    assert json.loads(typed)["secret"] == copy["secret"]
    assert lab.insist(Tenant(**copy), "GET", "key") == b"value"
    assert sign_up(one, "copy", "order-1").code == (409, "already_exists")

    lab.admin("tenant", "rotate-secret", "acme")
    assert repeats() == [{"name": "acme", "secret": None, "host": acme.host}] * 3
    lab.admin("tenant", "delete", "acme", "--yes")
    assert sign_up(other, "acme", "order-1").code == (409, "refused")
    assert lab.insist(Tenant(**sign_up(one, "acme", "order-2").body), "GET", "key") is None
    assert sign_up(other, "acme", "order-1").code == (409, "already_exists")


@pytest.mark.bug("B1802")
def test_a_key_gives_the_secret_for_a_day_by_the_ledgers_time(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=0)
    operator = serve(lab)
    provisioner = issue(operator, "signups", "provisioner")
    commands = [
        ("create", "typed", "--idempotency-key=key"),
        ("clone", "acme", "--as=typed-copy", "--idempotency-key=key"),
        ("create", "filed", f"--attempts={labs.folder}/attempts"),
    ]

    def secrets() -> list[str | None]:
        replies = (
            sign_up(provisioner, "acme", "key"),
            sign_up(operator, "copy", "key", "/v1/tenants/acme/clone"),
        )
        typed = [json.loads(lab.admin("tenant", *command, "--json")) for command in commands]
        return [it["secret"] for it in [*(reply.body for reply in replies), *typed]]

    first = secrets()
    assert all(first)
    # The clocks of the host and of the callers stay as they are.
    lab.stop(*lab.replicas)
    lab.start(*lab.replicas, env=labs.enter_context(wall_clock(lab.folder, int(time.time()) + 23 * HOUR)))
    lab.admin("tenant", "suspend", "typed")
    assert secrets() == first
    lab.stop(*lab.replicas)
    lab.start(*lab.replicas, env=labs.enter_context(wall_clock(lab.folder, int(time.time()) + 24 * HOUR + 1)))
    assert secrets() == [None, None, None, None, first[-1]], "an old key gives the secret"
    assert "rotate-secret typed" in lab.admin("tenant", *commands[0])
    assert lab.insist(Tenant("acme", str(first[0]), "host-0"), "SET", "key", "value") == "OK"


def test_a_key_works_only_for_the_administrator_that_used_it(labs: Labs) -> None:
    operator = serve(labs.start(hosts=1))
    ours, theirs = (issue(operator, label, "provisioner") for label in ("ours", "theirs"))
    first = sign_up(ours, "acme", "order-1").body
    assert first["secret"] and sign_up(ours, "acme", "order-1").body == first
    for api in theirs, operator:
        assert sign_up(api, "acme", "order-1").code == (409, "already_exists")


def test_of_requests_that_race_those_with_the_winning_key_share_a_tenant(labs: Labs) -> None:
    lab = labs.start(tenants=0, rtt="10ms")
    apis = [serve(lab), serve(lab)]
    ours, theirs = apis[0].token, issue(apis[0], "theirs", "provisioner").token
    rivals = enumerate([(ours, "order-1"), (ours, "order-2"), (theirs, "order-1")])
    requests = [
        (who, dataclasses.replace(api, token=token), key) for who, (token, key) in rivals for api in apis * 2
    ]
    for name in "abcde":
        with ThreadPoolExecutor(len(requests)) as pool:
            asked = [(who, pool.submit(sign_up, api, name, key)) for who, api, key in requests]
        outcomes = Counter((it.result().status, who, it.result().body.get("secret")) for who, it in asked)
        [((won, _, secret), _), *lost] = sorted(outcomes.items())
        assert (won, [it[0][0] for it in lost], set(outcomes.values())) == (201, [409, 409], {4})
        assert lab.insist(Tenant(name, secret, "host-0"), "INCR", "count") == 1


@pytest.mark.bug("B670")
def test_a_crowd_is_spread_over_the_hosts(labs: Labs) -> None:
    api = serve(labs.start(tenants=0, rtt="30ms"))
    with ThreadPoolExecutor(60) as pool:
        hosts = Counter(pool.map(lambda it: sign_up(api, f"new{it}", "key").body["host"], range(60)))
    assert len(hosts) == 3 and max(hosts.values()) <= 30, hosts


def test_retries_outlast_kills_of_the_api_a_host_and_the_ledgers_leader(labs: Labs) -> None:
    lab = labs.start(tenants=3, rtt="30ms")
    apis, numbers, is_over = [serve(lab), serve(lab)], itertools.count(), threading.Event()
    token = issue(apis[0], "signups", "provisioner").token
    made: list[Tenant] = []
    tries = Counter[str]()

    def insist(name: str) -> Tenant:
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            tries[name] += 1
            api = dataclasses.replace(random.choice(apis), token=token)
            with suppress(OSError, http.client.HTTPException):
                if (reply := sign_up(api, name, f"key of {name}")).status != 503:
                    assert reply.status == 201, reply.body
                    return Tenant(**reply.body)
            time.sleep(0.02)
        raise AssertionError(f"{name} was not made")

    def keep_signing_up() -> None:
        while not is_over.is_set():
            tenant = insist(f"new{next(numbers)}")
            assert lab.insist(tenant, "SET", "owner", tenant.name) == "OK"
            made.append(tenant)

    def wait_for_more() -> None:
        goal = len(made) + 2 * len(customers)
        assert within(120, lambda: len(made) >= goal or any(it.done() for it in customers))

    with ThreadPoolExecutor(8) as pool:
        customers = [pool.submit(keep_signing_up) for _ in range(8)]
        try:
            for number in 0, 1, 0, 1:
                wait_for_more()
                apis[number].process.kill()
                assert within(120, lambda: max(list(tries.values())) > 1), "nobody has met the dead API"
                apis[number] = serve(lab)
            for hosts, leaders in (["host-0"], 0), ([], 1), (["host-1"], 1):
                wait_for_more()
                nodes = hosts + [lab.status()["ledger"][0]["leader"]] * leaders
                lab.kill(*nodes)
                wait_for_more()
                lab.start(*nodes)
                lab.admin("--timeout=2min", "can-stop", "ledger-0", "--wait")
                lab.admin("--timeout=2min", "can-stop", "ledger-1", "--wait")
        finally:
            is_over.set()
        assert [it.result() for it in customers] and max(tries.values()) > 1

        def verify(tenant: Tenant) -> None:
            assert insist(tenant.name).secret == tenant.secret
            assert lab.insist(tenant, "GET", "owner") == tenant.name.encode()

        list(pool.map(verify, made))
    listed = checked(apis[0], "GET", "/v1/tenants").body
    assert sorted(it["name"] for it in listed) == sorted(it.name for it in [*made, *lab.tenants])


@pytest.mark.bug("B886")
def test_no_sign_up_succeeds_until_its_tenant_takes_writes(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=2)
    create = "tenant", "create", "acme", "--host=host-0", "--idempotency-key=order-1", "--json"
    lab.kill("host-1")
    assert all(lab.operate("--timeout=3s", *create).returncode for _ in range(2))
    lab.start("host-1")
    made = json.loads(lab.admin(*create))
    assert lab.ask(Tenant("acme", made["secret"], "host-0"), "SET", "key", 1) == "OK"


@pytest.mark.bug("B886")
def test_nor_does_one_with_no_key(labs: Labs) -> None:
    lab = labs.start("--copies=2", hosts=2)
    lab.kill("host-1")
    ran = lab.operate("--timeout=5s", "tenant", "create", "acme", "--host=host-0")
    assert ran.returncode and "acme has been made, but takes no writes" in ran.stderr


@pytest.mark.bug("B938")
def test_a_drained_or_revoked_host_is_refused_a_new_tenant(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2, tenants=0)
    for order, cause in (["drain", "host-1"], "drained"), (["revoke", "host-1", "--yes"], "revoked"):
        lab.admin("host", "resume", "host-1")
        lab.admin("host", *order)
        ran = lab.operate("--timeout=10s", "tenant", "create", "acme", "--host=host-1", "--json")
        assert '"refused"' in ran.stdout + ran.stderr and f"is {cause}" in ran.stdout + ran.stderr


@pytest.mark.bug("B1510")
def test_a_clone_does_not_land_on_a_host_that_was_drained_meanwhile(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    lab.move(source := lab.tenants[0], "host-0")
    for number in range(80):
        lab.insist(source, "SET", number, random.randbytes(1 << 20))
    order = ["tenant", "clone", source.name, "--as=copy", "--host=host-1"]
    clone = lab.spawn(lab.program, "--config", lab.cluster["admin_config"], *order)
    assert within(60, (lab.disk("host-1") / "recovering").exists, pause=0.001)
    clone.send_signal(signal.SIGSTOP)
    lab.admin("host", "drain", "host-1")
    clone.send_signal(signal.SIGCONT)
    clone.wait()
    ran = lab.operate("tenant", "show", "copy", "--json")
    assert ran.returncode or json.loads(ran.stdout)["host"] != "host-1"


@pytest.mark.bug("B1512")
def test_rotations_that_overlap_each_give_a_secret_of_their_own(labs: Labs) -> None:
    lab = labs.start(hosts=1, rtt="30ms")
    tenant = lab.tenants[0]
    with ThreadPoolExecutor(3) as pool:
        said = list(
            pool.map(lambda _: lab.admin("tenant", "rotate-secret", tenant.name, "--json"), range(18))
        )
    secrets = {json.loads(it)["secret"] for it in said}
    changes = json.loads(lab.admin("audit", tenant.name, "--json"))["changes"]
    assert len(secrets) == sum(it["change"] == "rotate-secret" for it in changes) == len(said)


@pytest.mark.bug("B1512")
def test_so_do_rotations_whose_replies_are_lost(labs: Labs) -> None:
    lab = labs.start(hosts=1, rtt="30ms")
    proxy = lab.proxy(lab.address("host-0", "peers"))
    lab.stop("host-0")
    lab.start("host-0", flags=[f"--advertise=127.0.0.1:{proxy.address[1]}"])
    lab.insist(tenant := lab.tenants[0], "SET", "key", 1)
    with ThreadPoolExecutor(6) as pool:
        rotation = ["tenant", "rotate-secret", tenant.name, "--json"]
        runs = [pool.submit(lab.operate, *rotation) for _ in range(24)]
        for _ in range(15):
            time.sleep(0.25)
            proxy.break_connections()
    secrets = [json.loads(it.result().stdout)["secret"] for it in runs if it.result().returncode == 0]
    assert len(set(secrets)) == len(secrets) > 0


@pytest.mark.bug("B1647")
@pytest.mark.root
@pytest.mark.parametrize("is_known", [True, False])
def test_no_sign_up_succeeds_while_the_ledger_is_full(labs: Labs, is_known: bool) -> None:
    disks = {"ledger-0": Disk("tmpfs", 300)}
    lab = install(
        labs, hosts=1, replicas=1, tenants=int(is_known), top="copies = 1\nledger_groups = 1", disks=disks
    )
    disks["ledger-0"].fill(leave=40 << 20)
    assert within(60, lambda: lab.status()["ledger"][0]["replicas"][0][1]["full"])
    if is_known:

        def is_turned_away() -> bool:
            with suppress(OSError), closing(lab.connect(lab.tenants[0])) as client:
                return "ledger's disk is full" in str(client.many([("INCR", "n")]))
            return False

        assert within(60, is_turned_away)
    refused = lab.operate("tenant", "create", "new", "--timeout=3s")
    assert refused.returncode and "ledger's disk is full" in refused.stderr, "it succeeds"
    assert "new" not in [it["name"] for it in lab.status()["tenants"]], "it has been made"
