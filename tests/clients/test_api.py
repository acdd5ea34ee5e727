"""The API does what docs/openapi.yaml says, and turns bad input away without changing anything."""

import dataclasses
import json
import re
import signal
import socket
import subprocess
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any

import openapi
import pytest
from api import Api, Reply, serving, token_of
from archives import Archive, tenant_in
from fleet import Tenant
from lab import Lab, Labs
from waiting import eventually

JSON_FAULTS = [b"{", b'["acme"]', b"null", b"name=acme", b"{} {}", b'{"a":' * 999, "{}".encode("utf-16")]
NO_NAMES = ["", "a b", "../up", "-dash", "é", "a\n", "x" * 64, 7, True, ["a"], {}]
NO_SIZES = [-1, 1.5, 2**63, 1e30, "1GiB", "5", True, []]


def serve(lab: Lab, *flags: str) -> Api:
    return lab.ending.enter_context(serving(lab.program, lab.folder / "admin.toml", *flags))


def checked(api: Api, method: str, path: str, body: object = None, headers: Mapping[str, str] = {}) -> Reply:
    reply = api.call(method, path, body, headers)
    openapi.check_reply(method, path, reply)
    return reply


def test_every_operation_works_as_the_document_says(labs: Labs) -> None:
    lab = labs.start()
    archive = Archive.beside(lab)
    api, tried = serve(lab, f"--archive={archive.url}"), set()

    def do(method: str, path: str, body: object = None) -> Any:
        template = openapi.template_of(method, path)
        operation = openapi.OPERATIONS[template]
        fields = {} if body is None and "requestBody" in operation else body
        openapi.check(fields, openapi.body_schema(operation), "the request")
        reply = checked(api, method, path, body)
        assert reply.status < 300, reply.body
        tried.add(template)
        return reply.body

    assert (do("GET", "/health"), do("GET", "/openapi.yaml")) == ("ok\n", openapi.TEXT)
    acme = Tenant(**do("POST", "/v1/tenants", {"name": "acme", "quota_bytes": 1 << 30, "host": "host-1"}))
    assert (acme.host, lab.ask(acme, "SET", "key", "value")) == ("host-1", "OK")
    assert do("GET", "/v1/tenants/acme")["quota_bytes"] == 1 << 30
    assert [it["name"] for it in do("GET", "/v1/tenants")] == ["acme", "t00000"]
    assert [it["name"] for it in do("GET", "/v1/tenants?host=host-1")] == ["acme"]
    assert do("GET", "/v1/status").keys() == lab.status().keys()
    assert do("GET", "/v1/usage")["tenants"][0]["requests"] > 0
    assert [it["name"] for it in do("GET", "/v1/usage?tenant=t00000")["tenants"]] == ["t00000"]
    assert checked(api, "GET", "/v1/usage?tenant=nobody").code == (404, "no_such_tenant")
    assert [it["name"] for it in json.loads(lab.admin("usage", "acme", "--json"))["tenants"]] == ["acme"]
    receipt = lab.ask(acme, "KEELBOX.RECEIPT").decode()
    assert do("GET", f"/v1/tenants/acme/audit?receipt={receipt}")["receipt"] == {"verdict": "descends"}

    do("POST", "/v1/tenants", {"name": "free", "requests_per_second": 10, "connections": 2})
    limits = do("PATCH", "/v1/tenants/free/limits", {"traffic_bytes_per_second": 5000, "connections": None})
    assert limits == {"requests_per_second": 10, "traffic_bytes_per_second": 5000, "connections": None}
    assert do("GET", "/v1/tenants/free")["limits"] == limits
    do("DELETE", "/v1/tenants/free", {})

    do("PUT", "/v1/tenants/acme/quota", {"quota_bytes": 1 << 20})
    copy = Tenant(**do("POST", "/v1/tenants/acme/clone", {"name": "copy"}))
    assert lab.insist(copy, "GET", "key") == b"value"
    assert do("GET", "/v1/tenants/copy")["quota_bytes"] == 1 << 20
    assert checked(api, "DELETE", "/v1/tenants/copy").body == {"silent_hosts": []}
    assert do("DELETE", "/v1/tenants/copy", {"skip_archive": True}) == {"silent_hosts": []}
    old, acme = acme, Tenant(**do("POST", "/v1/tenants/acme/rotate-secret"))
    assert lab.insist(acme, "GET", "key") == b"value" and "WRONGPASS" in lab.ask(old, "PING")

    added = do("POST", "/v1/tenants/acme/credentials", {"label": "reports", "read_only": True})
    reader = Tenant(added["name"], added["secret"], acme.host)
    assert lab.insist(reader, "GET", "key") == b"value" and "NOPERM" in lab.ask(reader, "DEL", "key")
    assert do("GET", "/v1/tenants/acme/credentials") == [{"label": "reports", "read_only": True}]
    do("DELETE", "/v1/tenants/acme/credentials/reports")
    assert "WRONGPASS" in lab.ask(reader, "PING")
    assert checked(api, "DELETE", "/v1/tenants/acme/credentials/reports").code == (404, "no_such_credential")
    do("POST", "/v1/tenants/acme/suspend")
    assert (
        "SUSPENDED" in lab.ask(acme, "GET", "key") and do("GET", "/v1/tenants/acme")["state"] == "suspended"
    )
    do("POST", "/v1/tenants/acme/resume")
    assert lab.insist(acme, "GET", "key") == b"value"

    do("POST", "/v1/admins", {"label": "billing", "role": "viewer"})
    admins = do("POST", "/v1/admins/billing/revoke", {})
    assert admins == do("GET", "/v1/admins") == json.loads(lab.admin("admin", "list", "--json"))
    assert [(it["label"], it["revoked"]) for it in admins] == [("admin", False), ("billing", True)]

    do("POST", "/v1/tenants/acme/move", {"host": "host-2"})
    assert lab.owner(acme) == "host-2"
    assert do("POST", "/v1/hosts/host-2/drain") == {"copies_left": 2}
    assert lab.owner(acme) != "host-2"
    assert checked(api, "POST", "/v1/tenants/acme/move", {"host": "host-2"}).code == (409, "refused")
    do("POST", "/v1/hosts/host-2/resume")
    assert not any(it["draining"] for it in do("GET", "/v1/status")["hosts"])
    eventually("a replica can stop", lambda: do("GET", "/v1/nodes/ledger-1/can-stop")["can_stop"])
    assert do("POST", "/v1/upgrade/finish") == {"level": lab.status()["level"]}
    archive.once()
    for place in archive.url, archive.folder:
        assert "tenant recover" in lab.operate("tenant", "restore", "acme", "--from", place).stderr
    assert do("GET", "/v1/tenants/acme/points") == archive.listed("acme")
    assert (
        lab.insist(tenant_in(do("POST", "/v1/tenants/acme/recover", {"name": "old"})), "GET", "key")
        == b"value"
    )

    assert checked(api, "POST", "/v1/tenants", {"name": "acme"}).code == (409, "already_exists")
    assert checked(api, "GET", "/v1/tenants/copy").code == (404, "no_such_tenant")
    assert checked(api, "POST", "/v1/tenants", {"name": "new", "host": "nowhere"}).code == (
        404,
        "no_such_host",
    )
    assert tried == openapi.OPERATIONS.keys()
    log = (lab.folder / "api.log").read_text()
    assert '"caller":"admin","method":"DELETE","path":"/v1/tenants/copy","status":200' in log
    assert not any(secret in log for secret in (api.token, acme.secret, old.secret))


def sound_request(template: str, operation: Any) -> tuple[str, dict[str, object]]:
    values = {"tenant": "t00000", "host": "host-0", "node": "host-0", "name": "new", "quota_bytes": 5}
    values |= {"label": "spare", "role": "viewer"}
    return template.format(**values), {it: values[it] for it in openapi.body_schema(operation)["required"]}


def bad_requests() -> Iterator[tuple[str, tuple[str, str, object, dict[str, str]]]]:
    """For each operation, requests that have one fault each, with the field that has it."""
    for (method, template), operation in openapi.OPERATIONS.items():
        if operation.get("security") == []:
            continue
        path, body = sound_request(template, operation)
        sent, headers = body or None, [openapi.resolved(it)["name"] for it in operation["parameters"]]
        yield "dry_run", (method, f"{path}?dry_run=1", sent, {})
        for key in ["", "é", "k" * 256] if "Idempotency-Key" in headers else ["key"]:
            yield "Idempotency-Key", (method, path, sent, {"Idempotency-Key": key})
        for parameter in map(openapi.resolved, operation["parameters"]):
            for bad in "a%20b", "..%2Fup", "a%0A", "x" * 64:
                if (name := parameter["name"]) and parameter["in"] == "query":
                    yield name, (method, f"{path}?{name}={bad}", sent, {})
                elif parameter["in"] == "path":
                    spoilt, _ = sound_request(template.replace(f"{{{name}}}", bad), operation)
                    yield name, (method, spoilt, sent, {})
        for text in JSON_FAULTS:
            yield "body", (method, path, text, {})
        if method != "GET":
            yield "quota", (method, path, body | {"quota": 1}, {})
        for name, value in body.items():
            yield name, (method, path, {it: body[it] for it in body if it != name}, {})
            yield name, (method, path, body | {name: None}, {})
            yield (
                name,
                (method, path, f"{json.dumps(body)[:-1]},{json.dumps({name: value})[1:]}".encode(), {}),
            )
        for name, schema in openapi.body_schema(operation)["properties"].items():
            kinds: dict[str, Any] = {"string": NO_NAMES, "integer": NO_SIZES, "boolean": ["false", 0]}
            kind = openapi.resolved(schema)["type"]
            for value in [0, *NO_SIZES] if kind == ["integer", "null"] else kinds[kind]:
                yield name, (method, path, body | {name: value}, {})


def test_bad_input_names_its_field_and_changes_nothing(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    api, before = serve(lab), lab.status()
    for field, request in bad_requests():
        reply = checked(api, *request)
        assert (reply.code, reply.body["error"]["field"]) == ((400, "usage"), field), (request, reply.body)
    assert checked(api, "POST", "/v1/tenants", b'{"name": "new"}'.ljust(16385)).code == (413, "usage")
    assert api.call("GET", "/v1/tenant").code == (404, "usage")
    wrong = api.call("PUT", "/v1/tenants")
    assert (wrong.code, wrong.headers["Allow"]) == ((405, "usage"), "GET,HEAD,POST")
    assert [lab.status()[it] for it in ("tenants", "hosts")] == [before["tenants"], before["hosts"]]
    as_saved = '\ufeff{\r\n  "name": "new", "host": null\r\n}\r\n'.encode().ljust(16384)
    assert checked(api, "POST", "/v1/tenants", as_saved).status == 201


def test_only_a_whole_token_of_this_fleet_counts(labs: Labs) -> None:
    lab, other = labs.start(hosts=1), labs.start("--ledger-replicas=1", hosts=1, tenants=0)
    api, foreign = serve(lab), token_of(lab.program, other.folder / "admin.toml")
    [archivers] = re.findall('credential = "(.*)"', (lab.folder / "archiver/archiver.toml").read_text())
    assert api.call("GET", "/v1/tenants", headers={"Authorization": f"bearer  {api.token}"}).status == 200
    # A token ends in its private key.
    tokens = ["", "nonsense", api.token[:-2], api.token[:-64] + foreign[-64:], foreign, archivers]
    # A key of PKCS #8's second version also names a public key, and that of a certificate is no secret.
    public = re.findall("06032b6570032100(.{64})", api.token)[-1]
    rest, algorithm = api.token[: api.token.rindex("30302e020100")], "300506032b657004220420"
    whole, posing = (f"{rest}533051020101{algorithm}{it[-64:]}812100{public}" for it in (api.token, foreign))
    assert api.call("GET", "/v1/tenants", headers={"Authorization": f"Bearer {whole}"}).status == 200
    tokens.append(posing)
    for header in "", api.token, f"Basic {api.token}", *(f"Bearer {token}" for token in tokens):
        reply = checked(api, "DELETE", "/v1/tenants/t00000", headers={"Authorization": header})
        assert (reply.code, reply.headers["WWW-Authenticate"]) == ((401, "forbidden"), "Bearer")
    assert lab.ask(lab.tenants[0], "SET", "key", "value") == "OK"


def issue(api: Api, label: str, role: str) -> Api:
    """The same server, as a new administrator calls it."""
    reply = checked(api, "POST", "/v1/admins", {"label": label, "role": role})
    return dataclasses.replace(api, token=reply.body["token"])


def test_a_caller_has_its_own_role_and_name_until_it_is_revoked(labs: Labs) -> None:
    lab, roles = labs.start(hosts=1), ["viewer", "provisioner", "operator"]
    lab.admin("admin", "issue", "server", "--role=viewer", f"--out={lab.folder}/server.toml")
    (archive := Archive.beside(lab)).once()
    api = lab.ending.enter_context(
        serving(lab.program, lab.folder / "server.toml", f"--archive={archive.url}")
    )
    api.token = token_of(lab.program, lab.folder / "admin.toml")
    guarded = [(*key, it) for key, it in openapi.OPERATIONS.items() if "security" not in it]
    requests = [(it["x-role"], method, *sound_request(path, it)) for method, path, it in guarded]
    for rank, role in enumerate(roles[:2]):
        caller = issue(api, f"a-{role}", role)
        for least, method, path, body in requests:
            reply = checked(caller, method, path, body or None)
            is_allowed = roles.index(least) <= rank
            assert reply.status < 300 if is_allowed else reply.status == 403, (role, method, path, reply.body)
        lab.admin("admin", "revoke", f"a-{role}")
        for _, method, path, body in requests:
            assert checked(caller, method, path, body or None).code == (401, "forbidden")
    [change] = checked(api, "GET", "/v1/tenants/new/audit").body["changes"]
    assert (change["change"], change["by"]) == ("create", "a-provisioner")
    assert checked(api, "POST", "/v1/admins/nobody/revoke").body["error"]["field"] == "label"
    assert checked(api, "POST", "/v1/admins/server/revoke").status == 200
    assert api.process.wait(60) == 1


@pytest.mark.bug("B735")
def test_a_caller_that_is_revoked_amid_its_change_is_not_told_that_it_was_forbidden(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    proxy, path = lab.proxy(lab.address("host-0", "peers")), "/v1/tenants/t00000"
    api = serve(lab, "--timeout=10m", "--via=host-0={}:{}".format(*proxy.address))
    lab.admin("admin", "issue", "leaver", "--role=operator", f"--out={lab.folder}/leaver.toml")
    leaver = dataclasses.replace(api, token=token_of(lab.program, lab.folder / "leaver.toml"))
    assert checked(leaver, "POST", f"{path}/resume").status == 204
    proxy.replying.clear()
    with ThreadPoolExecutor() as pool:
        rotation = pool.submit(checked, leaver, "POST", f"{path}/rotate-secret")
        eventually("the rotation is in the chain", lambda: "leaver rotated" in lab.admin("audit", "t00000"))
        lab.admin("admin", "revoke", "leaver")
        proxy.break_connections()
        assert rotation.result().code == (503, "unavailable")
    assert checked(leaver, "POST", f"{path}/rotate-secret").code == (401, "forbidden")


def test_idle_strangers_make_room_for_callers(labs: Labs) -> None:
    api = serve(labs.start(hosts=1))
    ip, port = api.address.split(":")
    with closing(api.connect()) as kept, ExitStack() as stack:
        assert api.call("GET", "/v1/tenants", link=kept).status == 200
        oldest, *_ = [stack.enter_context(socket.create_connection((ip, int(port)), 60)) for _ in range(600)]
        assert api.call("GET", "/v1/tenants").status == 200
        oldest.setblocking(False)
        assert oldest.recv(1) == b""
        assert api.call("GET", "/v1/tenants", link=kept).status == 200


def test_a_stop_finishes_the_requests_under_way(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    api, body = serve(lab), b'{"name": "acme"}'
    with closing(api.connect()) as link:
        headers = {"Authorization": f"Bearer {api.token}", "Expect": "100-continue"}
        link.request("POST", "/v1/tenants", headers=headers | {"Content-Length": str(len(body))})
        assert link.sock.recv(100).startswith(b"HTTP/1.1 100")
        api.process.send_signal(signal.SIGTERM)
        health = ["curl", "--silent", "--cacert", str(api.certificate), f"https://{api.address}/health"]
        eventually("the port closes", lambda: subprocess.run(health).returncode != 0)
        link.send(body)
        assert link.getresponse().status == 201
    assert api.process.wait(60) == 0


def test_a_fleet_that_is_down_is_unavailable(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    api = serve(lab, "--timeout=300ms")
    lab.kill(*lab.replicas)
    with ThreadPoolExecutor() as pool:
        replies = pool.map(lambda name: checked(api, "POST", "/v1/tenants", {"name": name}), "abc")
    assert {(it.code, it.headers["Retry-After"]) for it in replies} == {((503, "unavailable"), "1")}
    lab.start(*lab.replicas)
    key = {"Idempotency-Key": "key"}
    eventually("it works again", lambda: api.call("POST", "/v1/tenants", {"name": "a"}, key).status == 201)


def test_a_wrong_file_is_named(labs: Labs) -> None:
    lab = labs.start("--ledger-replicas=1", hosts=1, tenants=0)
    pem, key = serve(lab).certificate, lab.folder / "api.key"
    causes = {
        (key, key): "api.key holds no PEM certificate",
        (pem, pem): "api.pem holds no unencrypted PEM private key",
        (Path(lab.ca), key): f"cannot use {lab.ca} with {key}",
    }
    for files, cause in causes.items():
        assert cause in lab.operate("api", "serve", "--cert", files[0], "--key", files[1]).stderr


@pytest.mark.bug("B1506")
def test_a_repeated_clone_is_found_after_its_sources_name_is_reused(labs: Labs) -> None:
    api = serve(lab := labs.start(hosts=1))
    request = "/v1/tenants/t00000/clone", {"name": "copy"}, {"Idempotency-Key": "once"}
    made = checked(api, "POST", *request).body
    lab.admin("tenant", "delete", "t00000", "--yes")
    lab.admin("tenant", "create", "t00000")
    assert checked(api, "POST", *request).body == made
    lab.admin("tenant", "delete", "copy", "--yes")
    assert checked(api, "POST", *request).code == (409, "refused")


@pytest.mark.bug("B695")
def test_a_repeated_clone_is_found_after_its_source_is_deleted(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    api, path, key = serve(lab), "/v1/tenants/t00000/clone", {"Idempotency-Key": "rename"}
    made = checked(api, "POST", path, {"name": "copy"}, key).body
    lab.admin("tenant", "delete", "t00000", "--yes")
    assert made["secret"] and checked(api, "POST", path, {"name": "copy"}, key).body == made
    again = lab.admin("tenant", "clone", "t00000", "--as=copy", "--idempotency-key=rename", "--json")
    assert json.loads(again)["secret"] == made["secret"]
    assert checked(api, "POST", path, {"name": "other"}, key).code == (404, "no_such_tenant")
