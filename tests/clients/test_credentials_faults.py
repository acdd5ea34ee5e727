"""Nothing that goes back in time revives a credential or resumes a tenant, and no race shares one."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from archives import Archive, tenant_in
from fleet import Tenant
from lab import Lab, Labs, via
from operating import back_up, consent, put_back_ledger, restore, save_ledger
from raw import Resp
from test_credentials import login
from waiting import eventually

VERDICTS = ("OK", "WRONGPASS", "SUSPENDED")


def verdicts(lab: Lab, tenant: Tenant) -> set[str]:
    """What the hosts say to a login, once each can say anything."""

    def ask(host: str) -> str | None:
        try:
            word = login(lab, via(tenant, host))
        except ConnectionRefusedError:
            return None
        return word if word in VERDICTS else None

    return {eventually("a verdict", partial(ask, host)) for host in lab.hosts}


def start(labs: Labs) -> tuple[Lab, Tenant, Tenant]:
    lab = labs.start(hosts=3)
    tenant = lab.tenants[0]
    leaked = lab.add_credential(tenant, "leaked")
    assert lab.insist(leaked, "SET", "key", "value") == "OK"
    return lab, tenant, leaked


def withdraw(lab: Lab, tenant: Tenant) -> None:
    lab.admin("tenant", "credential", "revoke", tenant.name, "leaked")
    lab.admin("tenant", "suspend", tenant.name)


def check(lab: Lab, tenant: Tenant, leaked: Tenant) -> None:
    assert (verdicts(lab, tenant), verdicts(lab, leaked)) == ({"SUSPENDED"}, {"WRONGPASS"})
    lab.admin("tenant", "resume", tenant.name)
    assert (verdicts(lab, tenant), verdicts(lab, leaked)) == ({"OK"}, {"WRONGPASS"})
    assert lab.insist(tenant, "GET", "key") == b"value"


def test_an_owner_that_slept_through_them_answers_nothing(labs: Labs) -> None:
    lab, tenant, leaked = start(labs)
    clients = [Resp.logged_in(lab, it) for it in (tenant, leaked) for _ in range(2)]
    with lab.paused(tenant.host):
        withdraw(lab, tenant)
        for client, request in zip(clients, [b"GET key\r\n", b"SET key other\r\n"] * 2, strict=True):
            client.send(request)
    assert {client.reply()[:1] for client in clients} <= {b"-", b""}
    check(lab, tenant, leaked)


def test_they_hold_when_every_host_has_its_old_disk(labs: Labs) -> None:
    lab, tenant, leaked = start(labs)
    with lab.paused(*lab.hosts):
        for host in lab.hosts:
            shutil.copytree(lab.disk(host), lab.disk(host).with_suffix(".old"))
    withdraw(lab, tenant)
    lab.kill(*lab.hosts)
    for host in lab.hosts:
        shutil.rmtree(lab.disk(host))
        lab.disk(host).with_suffix(".old").rename(lab.disk(host))
    lab.start(*lab.hosts)
    check(lab, tenant, leaked)


def test_they_hold_when_the_operator_keeps_a_ledger_that_has_gone_back(labs: Labs) -> None:
    lab, tenant, leaked = start(labs)
    save_ledger(lab)
    withdraw(lab, tenant)
    put_back_ledger(lab, tenant)
    said = lab.admin("reinstate", tenant.name, "--keep", "ledger", "--yes")
    assert "suspended" in said and "leaked" in said
    check(lab, tenant, leaked)


def test_a_restore_keeps_them_and_a_copy_starts_with_neither(labs: Labs) -> None:
    lab, tenant, leaked = start(labs)
    kept, backup, archive = lab.add_credential(tenant, "kept"), back_up(lab, tenant), Archive.beside(lab)
    lab.insist(tenant, "SET", "key", "later")
    withdraw(lab, tenant)
    archive.once()
    clone = tenant_in(lab.admin("tenant", "clone", tenant.name, "--as", "clone", "--json"))
    for copy in [clone, archive.recover(tenant.name, "recovered")]:
        assert lab.insist(copy, "GET", "key") == b"later"
        assert verdicts(lab, Tenant(copy.name, kept.secret, copy.host)) == {"WRONGPASS"}
    assert restore(lab, tenant, backup, consent(lab, kept, backup)[0])[0] != 0
    assert restore(lab, tenant, backup, consent(lab, tenant, backup)[0])[0] == 0
    check(lab, tenant, leaked)
    assert verdicts(lab, kept) == {"OK"}


@pytest.mark.bug("B691")
def test_only_one_of_those_that_add_a_label_at_once_gets_it(labs: Labs) -> None:
    lab = labs.start(rtt="100ms")
    add = ["tenant", "credential", "add", lab.tenants[0].name, "web", "--json"]
    with ThreadPoolExecutor(6) as threads:
        told = list(threads.map(lambda _: json.loads(lab.operate(*add).stdout), range(6)))
    assert [it["error"]["code"] for it in told if "error" in it] == ["already_exists"] * 5
    (secret,) = (it["secret"] for it in told if "secret" in it)
    assert verdicts(lab, Tenant(lab.tenants[0].name, secret, "")) == {"OK"}
    assert not any(secret in lab.log(node) for node in lab.nodes)
