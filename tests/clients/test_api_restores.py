"""What a portal needs: a tenant's points, a recovery that is safe to repeat, and the tenants in pages."""

import dataclasses
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed

import pytest
from api import token_of
from archives import Archive, tenant_in
from lab import Labs
from mock_bucket import MockBucket
from test_api import checked, issue, serve

POINTS, RECOVER = "/v1/tenants/t00000/points", "/v1/tenants/t00000/recover"


def test_a_customer_gets_the_point_that_it_picks(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    archive, [tenant] = Archive.beside(lab), lab.tenants
    api = serve(lab, f"--archive={archive.url}")
    for value in "first", "second":
        assert lab.ask(tenant, "SET", "key", value) == "OK"
        archive.once()
    first, second = checked(api, "GET", POINTS).body

    for caller in issue(api, "billing", "viewer"), issue(api, "signups", "provisioner"):
        assert checked(caller, "GET", POINTS).body == [first, second]
        assert checked(caller, "POST", RECOVER, {"name": "stolen"}).code == (403, "forbidden")
    early = checked(api, "POST", RECOVER, {"name": "early", "at": "2020-01-01T00:00:00Z"})
    assert early.code == (404, "no_such_point") and first["time"] in early.body["error"]["message"]
    assert (
        checked(api, "POST", RECOVER, {"name": "local", "at": "2020-01-01 00:00"}).body["error"]["field"]
        == "at"
    )
    assert checked(api, "POST", RECOVER, {"name": "t00000"}).code == (409, "already_exists")
    assert checked(api, "GET", "/v1/tenants/nobody/points").code == (404, "no_such_tenant")
    assert checked(api, "GET", f"{POINTS}?id={'0' * 32}").code == (404, "no_such_tenant")
    assert [it["name"] for it in lab.status()["tenants"]] == ["t00000"]

    for name, point, fields in (
        ("first", first, {"at": first["time"], "id": first["id"]}),
        ("second", second, {}),
    ):
        made = checked(api, "POST", RECOVER, {"name": name, "quota_bytes": 1 << 24, **fields}).body
        assert (made["time"], made["warnings"]) == (point["time"], [])
        assert lab.ask(tenant_in(made), "GET", "key") == name.encode()
        assert checked(api, "GET", f"/v1/tenants/{name}").body["quota_bytes"] == 1 << 24
    assert checked(api, "GET", "/v1/tenants/first/points").body == []
    assert lab.ask(tenant, "GET", "key") == b"second"


def test_a_name_that_is_used_again_does_not_show_its_old_tenant(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    archive = Archive.beside(lab)
    api = serve(lab, f"--archive={archive.url}")
    assert lab.ask(lab.tenants[0], "SET", "key", "the old customer's") == "OK"
    archive.once()
    archive.delete("t00000")
    old = checked(api, "GET", POINTS).body
    lab.admin("tenant", "create", "t00000")
    assert old and checked(api, "GET", POINTS).body == []
    assert checked(api, "POST", RECOVER, {"name": "copy"}).code == (404, "no_such_point")
    archive.once()
    assert old[0]["id"] not in [it["id"] for it in checked(api, "GET", POINTS).body]
    assert checked(api, "GET", f"{POINTS}?id={old[0]['id']}").body == old
    made = checked(api, "POST", RECOVER, {"name": "copy", "id": old[0]["id"], "at": "now"}).body
    assert lab.ask(tenant_in(made), "GET", "key") == b"the old customer's"


def test_a_repeat_finds_its_tenant_and_no_other_request_does(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    archive, key, asked = Archive.beside(lab), {"Idempotency-Key": "once"}, {"name": "copy"}
    api = serve(lab, f"--archive={archive.url}")
    archive.once()
    [point] = checked(api, "GET", POINTS).body
    asked["at"] = point["time"]
    made = checked(api, "POST", RECOVER, asked, key).body
    lab.admin("admin", "issue", "other", "--role=operator", f"--out={lab.folder}/other.toml")
    other = dataclasses.replace(api, token=token_of(lab.program, lab.folder / "other.toml"))
    for reply in (
        checked(other, "POST", RECOVER, asked, key),
        checked(api, "POST", RECOVER, {"name": "copy"}, key),
        checked(api, "POST", RECOVER, asked | {"id": point["id"]}, key),
        checked(api, "POST", "/v1/tenants/t00000/clone", {"name": "copy"}, key),
    ):
        assert reply.code == (409, "already_exists")
    shutil.rmtree(archive.folder)
    assert made["secret"] and checked(api, "POST", RECOVER, asked, key).body == made | {"time": None}
    lab.admin("tenant", "delete", "copy", "--yes", "--skip-archive")
    assert checked(api, "POST", RECOVER, asked, key).code == (409, "refused")


def test_a_bucket_is_only_read_and_its_silence_holds_up_no_sign_up(
    labs: Labs, monkeypatch: pytest.MonkeyPatch
) -> None:
    lab, answering, requests = labs.start(hosts=1), threading.Event(), list[str]()

    def before(request: str) -> None:
        requests.append(request)
        answering.wait()

    bucket = MockBucket(labs, lab)
    assert lab.ask(lab.tenants[0], "SET", "key", "value") == "OK"
    bucket.client().once()
    archive = bucket.client(before)
    for name, value in archive.variables.items():
        monkeypatch.setenv(name, value)
    api = serve(lab, f"--archive={archive.url}", "--timeout=2m")
    labs.callback(answering.set)
    with ThreadPoolExecutor(65) as pool:
        replies = as_completed([pool.submit(checked, api, "GET", POINTS) for _ in range(65)])
        assert next(replies).result().code == (503, "unavailable")
        assert checked(api, "POST", "/v1/tenants", {"name": "new"}).status == 201
        answering.set()
        assert [len(it.result().body) for it in replies] == [1] * 64
    assert lab.ask(tenant_in(checked(api, "POST", RECOVER, {"name": "copy"}).body), "GET", "key") == b"value"
    assert {it.split()[0] for it in requests} <= {"GET", "HEAD"}

    hasty = serve(lab, f"--archive={archive.url}", "--timeout=2s")
    answering.clear()
    assert checked(hasty, "GET", POINTS).code == (503, "unavailable")


def test_pages_have_each_tenant_once(labs: Labs) -> None:
    lab = labs.start(hosts=2, tenants=7)
    api = serve(lab)
    assert (
        checked(api, "GET", POINTS).code
        == checked(api, "POST", RECOVER, {"name": "a"}).code
        == (409, "refused")
    )

    def pages(query: str) -> list[list[str]]:
        found, path = [], [f"/v1/tenants?{query}"]
        while path:
            reply = checked(api, "GET", path[0])
            found.append([it["name"] for it in reply.body])
            path = re.findall('<(.*)>; rel="next"', reply.headers.get("Link", ""))
        return found

    names = [it.name for it in lab.tenants]
    assert pages("limit=3") == [names[:3], names[3:6], names[6:]]
    assert pages("limit=7") == pages("limit=99999") == pages("after=a") == [names]
    assert pages("after=t00004x") == [names[5:]] and pages("after=u&limit=1") == [[]]
    assert pages("limit=1&host=host-1") == [[it] for it in pages("host=host-1")[0]]
    for limit in "0", "-1", "1.5", "":
        assert checked(api, "GET", f"/v1/tenants?limit={limit}").body["error"]["field"] == "limit"
