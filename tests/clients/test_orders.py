"""An order acts at most once, on the tenant that it found, and never over a later order."""

import os
import random
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass

import pytest
from api import Api
from lab import Lab, Labs
from operating import create
from test_api import serve
from waiting import eventually, within


def call_within(seconds: float, api: Api, method: str, path: str, body: object = None) -> int | None:
    """The status, or None if the caller has hung up."""
    with closing(api.connect()) as link, suppress(TimeoutError):
        link.connect()
        link.sock.settimeout(seconds)
        return api.call(method, path, body, link=link).status
    return None


@contextmanager
def stuck_at_the_owner(lab: Lab, method: str, path: str, body: object = None) -> Iterator[None]:
    """The request has read the head, and stands still until the block ends. It then runs to its end."""
    owner = lab.owner(lab.tenants[0])
    proxy = lab.proxy(lab.address(owner, "peers"))
    proxy.flowing.clear()
    api = serve(lab, f"--via={owner}=127.0.0.1:{proxy.address[1]}", "--timeout=100s")
    with ThreadPoolExecutor() as threads:
        reply = threads.submit(api.call, method, f"/v1/tenants/t00000/{path}", body)
        eventually("it dials the owner", lambda: proxy.connections)
        api.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            proxy.flowing.set()
            api.process.send_signal(signal.SIGCONT)
        reply.result()


@pytest.mark.bug("B811")
def test_an_abandoned_deletion_spares_the_next_tenant_of_that_name(labs: Labs) -> None:
    lab = labs.start()
    proxies = {it: lab.proxy(lab.address(it, "peers")) for it in lab.replicas}
    api = serve(lab, *(f"--via={name}=127.0.0.1:{it.address[1]}" for name, it in proxies.items()))
    assert api.call("GET", "/v1/tenants").status == 200
    for proxy in proxies.values():
        proxy.flowing.clear()
    assert call_within(1, api, "DELETE", "/v1/tenants/t00000") is None
    lab.admin("tenant", "delete", "t00000", "--yes")
    heir = create(lab, "t00000")
    assert lab.insist(heir, "SET", "key", "value") == "OK"
    for proxy in proxies.values():
        proxy.flowing.set()
    eventually("the request ends", lambda: "DELETE" in api.certificate.with_name("api.log").read_text())
    lab.admin("tenant", "credential", "list", heir.name)
    assert lab.insist(heir, "GET", "key") == b"value"


@pytest.mark.bug("B1104")
@pytest.mark.parametrize(
    "behind", ["\r\n", "GET /health HTTP/1.1\r\nHost: x\r\n\r\n"], ids=["line", "request"]
)
def test_a_close_is_seen_behind_other_bytes(labs: Labs, behind: str) -> None:
    lab = labs.start()
    api = serve(lab)
    with closing(api.connect()) as link:
        assert api.call("GET", "/v1/tenants", link=link).status == 200
        api.process.send_signal(signal.SIGSTOP)
        os.waitpid(api.process.pid, os.WUNTRACED)
        head = f"DELETE /v1/tenants/t00000 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {api.token}\r\n\r\n"
        link.sock.sendall((head + behind).encode())
    lab.admin("tenant", "delete", "t00000", "--yes")
    heir = create(lab, "t00000")
    api.process.send_signal(signal.SIGCONT)
    within(5, lambda: "DELETE" in api.certificate.with_name("api.log").read_text())
    assert api.call("GET", f"/v1/tenants/{heir.name}/credentials").status == 200


@pytest.mark.bug("B812")
@pytest.mark.parametrize(("slow", "later"), [("resume", "suspend"), ("suspend", "resume")])
def test_a_slow_order_does_not_undo_a_later_one(labs: Labs, slow: str, later: str) -> None:
    lab = labs.start()
    lab.admin("tenant", later, "t00000")
    with stuck_at_the_owner(lab, "POST", slow):
        lab.admin("tenant", later, "t00000")
        lab.admin("tenant", "set-quota", "t00000", "7GiB")
    expected = "SUSPENDED" if later == "suspend" else "PONG"
    assert within(20, lambda: expected in str(lab.ask(lab.tenants[0], "PING")))


def test_unrelated_orders_and_moves_do_not_stop_an_order(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    with stuck_at_the_owner(lab, "POST", "suspend"):
        lab.admin("tenant", "set-quota", tenant.name, "7GiB")
        lab.add_credential(tenant, "web")
        lab.move(tenant, lab.others(tenant)[0])
    assert within(20, lambda: "SUSPENDED" in str(lab.ask(tenant, "PING")))


@pytest.mark.bug("B813")
def test_a_slow_addition_does_not_bring_a_revoked_label_back(labs: Labs) -> None:
    lab = labs.start()
    with stuck_at_the_owner(lab, "POST", "credentials", {"label": "web"}):
        lab.add_credential(lab.tenants[0], "web")
        lab.admin("tenant", "credential", "revoke", "t00000", "web")
    assert "web" not in lab.admin("tenant", "credential", "list", "t00000")


@pytest.mark.bug("B884")
def test_a_revocation_that_found_no_credential_ends_none(labs: Labs) -> None:
    lab = labs.start()
    with stuck_at_the_owner(lab, "DELETE", "credentials/web"):
        lab.add_credential(lab.tenants[0], "web")
    assert "web" in lab.admin("tenant", "credential", "list", "t00000")


@dataclass(frozen=True)
class Call:
    quota: int
    began: float
    left: float
    succeeded: bool


def possible_quotas(calls: list[Call]) -> set[int]:
    """An order may be the last to act, unless another succeeded that began after its caller left."""
    newest = max(it.began for it in calls if it.succeeded)
    return {it.quota for it in calls if it.left >= newest}


@pytest.mark.bug("B812")
def test_random_overlapping_and_abandoned_orders_beside_hanging_owners(labs: Labs) -> None:
    lab, draw = labs.start(rtt="20ms"), random.Random(812)
    api, calls = serve(lab), list[Call]()

    def set_quota(quota: int, patience: float) -> bool:
        began = time.monotonic()
        status = call_within(patience, api, "PUT", "/v1/tenants/t00000/quota", {"quota_bytes": quota})
        calls.append(Call(quota, began, time.monotonic(), status == 204))
        return status == 204

    def quota() -> int:
        return draw.randrange(1 << 30, 1 << 40)

    def have_ended() -> bool:
        return api.certificate.with_name("api.log").read_text().count("/quota") >= len(calls)

    assert set_quota(quota(), 60)
    for hangs in (True, False, True, False):
        with lab.paused(*[lab.owner(lab.tenants[0])] * hangs), ThreadPoolExecutor(3) as threads:
            tries = [threads.submit(set_quota, quota(), draw.uniform(0.3, 0.8)) for _ in range(6)]
            for it in tries:
                it.result()
            eventually("an order succeeds", lambda: set_quota(quota(), 60))
            # A request that was abandoned before it began leaves no line.
            within(15, have_ended)
        lab.settle()
        assert api.call("GET", "/v1/usage").body["tenants"][0]["quota_bytes"] in possible_quotas(calls)
