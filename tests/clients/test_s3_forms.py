"""Form uploads and CORS, request by request. `test_s3_browser.py` has a real browser."""

import base64
import hashlib
import hmac
import json
import random
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from email.message import Message
from http.client import HTTPException
from threading import Event
from typing import Any, NamedTuple
from unittest import mock

import pytest
from botocore.config import Config
from fleet import Fleet, Tenant
from lab import Labs
from s3 import BUCKET, MIB, Store, refused
from waiting import eventually

SITE, OTHER = "https://app.example.com", "https://example.org"
ALLOW = "Access-Control-Allow-Origin"
RULES: list[dict[str, Any]] = [
    {
        "ID": "app",
        "AllowedOrigins": ["https://*.example.com"],
        "AllowedMethods": ["GET", "PUT", "POST"],
        "AllowedHeaders": ["Authorization", "content-type", "x-amz-*"],
        "ExposeHeaders": ["ETag"],
        "MaxAgeSeconds": 600,
    },
    {"AllowedOrigins": ["*"], "AllowedMethods": ["HEAD"]},
]
END = b"--edge--\r\n"
FORM = {"Content-Type": "multipart/form-data; boundary=edge"}


class Answer(NamedTuple):
    status: int
    headers: Message
    body: bytes


@pytest.fixture(params=[False, True], ids=["direct", "relayed"])
def store(fleet: Fleet, tenant: Tenant, request: pytest.FixtureRequest) -> Store:
    Store.with_bucket(fleet, tenant)
    return Store(fleet, tenant, request.param)


def ask(store: Store, method: str, url: str, headers: Mapping[str, str], body: bytes | None = None) -> Answer:
    with closing(store.connect()) as connection:
        connection.request(method, url.removeprefix(store.endpoint), body, headers)
        answer = connection.getresponse()
        return Answer(answer.status, answer.headers, answer.read())


def part(name: str, value: bytes, more: str = "") -> bytes:
    return f'--edge\r\nContent-Disposition: form-data; name="{name}"{more}\r\n\r\n'.encode() + value + b"\r\n"


def post(store: Store, fields: Mapping[str, str], data: bytes = b"data", end: bytes = END) -> Answer:
    parts = [part(name, value.encode()) for name, value in fields.items()]
    body = b"".join([*parts, part("file", data, r'; filename="C:\docs\é; 1.txt"'), end])
    return ask(store, "POST", f"/{BUCKET}", FORM | {"Origin": SITE, "x-amz-meta-unsigned": "1"}, body)


def form(store: Store, fields: Mapping[str, str] = {}, *conditions: Any, key: str = "key") -> dict[str, str]:
    exact = [{name: value} for name, value in fields.items()]
    return dict(store.s3.generate_presigned_post(BUCKET, key, dict(fields), [*exact, *conditions])["fields"])


def signed(store: Store, policy: object) -> dict[str, str]:
    """In version 2."""
    text = base64.b64encode(json.dumps(policy).encode())
    signature = base64.b64encode(hmac.digest(store.tenant.secret.encode(), text, "sha1")).decode()
    return {
        "key": "key",
        "AWSAccessKeyId": store.tenant.name,
        "policy": text.decode(),
        "signature": signature,
    }


def preflight(store: Store, url: str, method: str, origin: str = SITE, headers: str = "") -> Answer:
    asked = {"Access-Control-Request-Method": method, "Access-Control-Request-Headers": headers}
    return ask(store, "OPTIONS", url, {"Origin": origin} | asked)


def presign(store: Store, operation: str, key: str = "key", life: int = 600) -> str:
    return str(store.s3.generate_presigned_url(operation, {"Bucket": BUCKET, "Key": key}, life))


def test_a_form_stores_its_file_and_its_fields(store: Store) -> None:
    fields = {"Content-Type": "text/plain", "x-amz-meta-Owner": "me", "acl": "private"}
    fields = form(store, fields, key="up/${filename}") | {"x-ignore-me": "x" * 18_000}
    for data in b"", b"\r\n--edg\r\n--\r", random.Random(1).randbytes(5 * MIB), b"\r\n--edg" * 100_000:
        answer = post(store, fields, data, part("submit", b"Send") + END)
        assert (answer.status, answer.headers["ETag"]) == (204, f'"{hashlib.md5(data).hexdigest()}"'), answer
        assert store.get("up/é; 1.txt") == data
    head = store.head("up/é; 1.txt")
    assert (head["ContentType"], head["Metadata"]) == ("text/plain", {"owner": "me"})
    assert (
        post(
            store, form(Store(store.fleet, store.tenant, config=Config(signature_version="s3"))), b"version 2"
        ).status
        == 204
    )
    assert store.get("key") == b"version 2"
    lasting = {"expiration": "9999-12-31T23:59:59.999Z", "conditions": [{"bucket": BUCKET}, {"key": "key"}]}
    assert post(store, signed(store, lasting), bytes(MIB)).status == 204


def test_a_form_chooses_its_answer(store: Store) -> None:
    for asked, status in ("200", 200), ("404", 204), ("201", 201):
        answer = post(store, form(store, {"success_action_status": asked}, key="a&b"))
        assert answer.status == status
    assert b"<Key>a&amp;b</Key>" in answer.body
    assert answer.headers["Location"] == f"{store.endpoint}/{BUCKET}/a%26b"
    answer = post(store, form(store, {"success_action_redirect": f"{SITE}/é\r\n?a=1#top"}, key="a&b"))
    query = f"a=1&bucket={BUCKET}&key=a%26b&etag=%22{hashlib.md5(b'data').hexdigest()}%22"
    assert (answer.status, answer.headers["Location"]) == (303, f"{SITE}/%C3%A9%0D%0A?{query}#top")
    assert post(store, form(store, {"success_action_redirect": "javascript:1"})).status == 204


def test_a_form_that_breaks_its_policy_or_its_framing_stores_nothing(store: Store) -> None:
    limits = ["content-length-range", 4, 100_000], ["starts-with", "$Content-Type", "image/"]
    good = form(store, {"x-amz-meta-a": "b"}, *limits, key="up/${filename}") | {"Content-Type": "image/png"}
    policy = {"expiration": "2100-01-01T00:00:00Z", "conditions": [{"bucket": BUCKET}, {"key": "key"}]}

    def without(name: str) -> dict[str, str]:
        return {it: value for it, value in good.items() if it != name}

    def under(*conditions: Any) -> dict[str, str]:
        return signed(store, policy | {"conditions": conditions})

    for status, cause, answer in (
        (403, "key must start with", post(store, good | {"key": "other"})),
        (403, "x-amz-meta-a must be", post(store, good | {"x-amz-meta-a": "bb"})),
        (403, "x-amz-meta-a must be", post(store, without("x-amz-meta-a"))),
        (403, "content-type must start", post(store, good | {"Content-Type": "image/png, text/html"})),
        (403, "no condition for the field cache-control", post(store, good | {"Cache-Control": "a"})),
        (403, "no condition for the field bucket", post(store, under({"key": "key"}))),
        (403, "bucket must be", post(store, under({"bucket": "other"}, {"key": "key"}))),
        (
            403,
            "not the bucket",
            post(store, under({"bucket": "other"}, {"key": "key"}) | {"bucket": "other"}),
        ),
        (403, "SignatureDoesNotMatch", post(store, good | {"policy": form(store)["policy"]}, bytes(3 * MIB))),
        (403, "InvalidAccessKeyId", post(store, signed(store, policy) | {"AWSAccessKeyId": "nobody"})),
        (403, "has expired", post(store, signed(store, policy | {"expiration": "2020-01-01T00:00:00Z"}))),
        (403, "needs a signed policy", post(store, without("policy"))),
        (400, "needs the field x-amz-signature", post(store, without("x-amz-signature"))),
        (400, "needs the field key", post(store, without("key"))),
        (400, "key is repeated", post(store, good | {"KEY": "other"})),
        (400, "KeyTooLong", post(store, good | {"key": "up/" + "k" * 1022})),
        (400, "EntityTooSmall", post(store, good, b"abc")),
        (400, "EntityTooLarge", post(store, good, bytes(100_001))),
        (400, "EntityTooLarge", post(store, good, bytes(3 * MIB))),
        (400, "InvalidPolicyDocument", post(store, under(["ends-with", "$key", "y"]))),
        (400, "InvalidPolicyDocument", post(store, under(["content-length-range", -1, 9]))),
        (400, "InvalidPolicyDocument", post(store, signed(store, {"conditions": []}))),
        (400, "before its last boundary", post(store, good, end=b"")),
        (400, "before its last boundary", ask(store, "POST", f"/{BUCKET}", FORM, b"--edge")),
        (400, "exactly one field", post(store, good, end=part("file", b"more") + END)),
        (400, "limited to 20480", post(store, good | {"x-ignore-me": "x" * 21_000})),
        (
            400,
            "needs a boundary",
            ask(store, "POST", f"/{BUCKET}", {"Content-Type": "multipart/form-data"}, END),
        ),
        (400, "BadDigest", post(store, form(store, {"x-amz-checksum-crc32": "AAAAAA=="}))),
        (400, "such as a line end", post(store, form(store, {"x-amz-meta-a": "a\r\nb: c"}))),
        (501, "x-amz-acl", post(store, form(store, {"acl": "public-read"}))),
    ):
        assert answer.status == status and cause.encode() in answer.body, (cause, answer)
    assert store.keys() == []
    assert [post(store, good, bytes(size)).status for size in (4, 100_000)] == [204, 204]


def test_rules_are_checked_kept_and_go_with_their_bucket(store: Store) -> None:
    def put(rules: Any) -> None:
        store.s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": rules})

    put(RULES)
    for wrong in (
        {"AllowedMethods": ["PATCH"]},
        {"AllowedOrigins": ["https://*.*.com"]},
        {"AllowedOrigins": ["example.com"]},
        {"AllowedOrigins": [f"{SITE}/page"]},
        {"ExposeHeaders": ["a\nb: c"]},
    ):
        with refused("InvalidRequest"):
            put([{**RULES[0], **wrong}])
    for count in 0, 101:
        with refused("MalformedXML"):
            put(RULES[:1] * count)
    assert store.s3.get_bucket_cors(Bucket=BUCKET)["CORSRules"] == RULES
    store.s3.delete_bucket_cors(Bucket=BUCKET)
    with refused("NoSuchCORSConfiguration"):
        store.s3.get_bucket_cors(Bucket=BUCKET)
    put(RULES)
    store.s3.delete_bucket(Bucket=BUCKET)
    with refused("NoSuchBucket"):
        put(RULES)
    store.s3.create_bucket(Bucket=BUCKET)
    with refused("NoSuchCORSConfiguration"):
        store.s3.get_bucket_cors(Bucket=BUCKET)


def test_a_presigned_url_is_judged_by_its_own_tenants_rules(store: Store) -> None:
    store.s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": RULES})
    neighbour = Store.with_bucket(store.fleet, store.fleet.new_tenant())
    with mock.patch("botocore.auth.get_current_datetime", lambda: datetime.now(UTC) - timedelta(hours=1)):
        expired = presign(store, "get_object")
    assert preflight(neighbour, presign(neighbour, "put_object"), "PUT").status == 403
    assert preflight(store, presign(store, "put_object"), "PUT", OTHER).status == 403
    url = presign(store, "put_object")
    answer = preflight(store, url, "PUT", headers="Content-Type, x-amz-meta-a")
    assert (answer.status, answer.headers[ALLOW], answer.headers["Access-Control-Max-Age"]) == (
        200,
        SITE,
        "600",
    )
    assert answer.headers["Access-Control-Allow-Headers"] == "content-type, x-amz-meta-a"
    assert preflight(store, url, "HEAD", OTHER).headers[ALLOW] == "*"
    for asked in ("DELETE", SITE, ""), ("PUT", f"{SITE}.org", ""), ("PUT", SITE, "range"):
        answer = preflight(store, url, *asked)
        assert (answer.status, answer.headers[ALLOW]) == (403, None)

    assert post(store, form(store)).headers["Access-Control-Expose-Headers"] == "ETag"
    for status, url in (
        (200, presign(store, "get_object")),
        (404, presign(store, "get_object", "absent")),
        (403, presign(store, "get_object", life=600) + "00"),
        (403, expired),
    ):
        for origin, allowed in (SITE, SITE), (OTHER, None):
            answer = ask(store, "GET", url, {"Origin": origin})
            assert (answer.status, answer.headers[ALLOW]) == (status, allowed)
            assert "Origin" in answer.headers["Vary"]
    assert ask(store, "GET", presign(store, "get_object"), {}).headers["Vary"] == "Origin"
    assert ask(store, "GET", presign(store, "get_object"), {"Service-Worker": "script"}).status == 403


def test_a_request_whose_preflight_names_no_tenant_is_judged_when_it_comes(store: Store) -> None:
    store.s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": RULES})
    target = f"/{BUCKET}/key"

    def send(method: str, origin: str) -> Answer:
        return ask(store, method, target, store.signed(method, target) | {"Origin": origin})

    assert preflight(store, target, "PUT", OTHER, "authorization").status == 200
    assert (send("PUT", OTHER).status, store.keys()) == (403, [])
    assert (send("PUT", SITE).headers[ALLOW], store.keys()) == (SITE, ["key"])
    assert (send("DELETE", SITE).status, store.keys()) == (403, ["key"])
    assert send("HEAD", SITE).status == 403, "its rule allows no header"
    assert (send("DELETE", store.endpoint).status, store.keys()) == (204, [])


def test_a_page_can_read_an_error_that_comes_when_no_rules_can_be_read(labs: Labs) -> None:
    lab = labs.start()
    stores = [Store(lab, lab.tenants[0], relayed) for relayed in (False, True)]
    lab.kill(*lab.replicas)
    for store in stores:
        for status, url in (503, presign(store, "get_object")), (403, f"/{BUCKET}/key"):
            answer = ask(store, "GET", url, {"Origin": SITE})
            assert (answer.status, answer.headers[ALLOW]) == (status, "*")


def test_a_labelled_credential_has_its_tenants_rules_and_only_its_own_rights(store: Store) -> None:
    store.s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": RULES})
    fleet, name = store.fleet, store.tenant.name
    for label, flags, status, keys in ("reader", ["--read-only"], 403, []), ("writer", [], 204, ["key"]):
        made = json.loads(fleet.admin("tenant", "credential", "add", name, label, *flags, "--json"))
        signer = Store(
            fleet, Tenant(made["name"], made["secret"], store.tenant.host), config=store.s3.meta.config
        )
        url = presign(signer, "get_object").removeprefix(signer.endpoint)
        assert [preflight(store, url, "GET", origin).status for origin in (SITE, OTHER)] == [200, 403]
        answer = post(store, form(signer), bytes(MIB))
        assert (answer.status, answer.headers[ALLOW], store.keys()) == (status, SITE, keys)
    fleet.admin("tenant", "credential", "revoke", name, "writer")
    assert post(store, form(signer)).status == 403
    fleet.admin("tenant", "suspend", name)
    answer = post(store, form(store))
    assert answer.status == 403 and answer.headers[ALLOW]


def test_a_form_is_stored_whole_or_as_its_answer_says_while_hosts_fail(labs: Labs) -> None:
    lab, done = labs.start(rtt="30ms"), Event()
    tenant = lab.tenants[0]
    reader = Store.with_bucket(lab, tenant)
    reader.s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": RULES})
    answers: dict[str, Answer] = {}

    def data(key: str) -> bytes:
        return key.encode() * random.Random(key).choice([1, 1000, 20_000])

    def upload(store: Store) -> None:
        while not done.wait(0.01):
            key = random.randbytes(8).hex()
            with suppress(OSError, HTTPException):
                answers[key] = post(store, form(store, key=key), data(key))

    def stored() -> set[str]:
        return {key for key, answer in answers.copy().items() if answer.status == 204}

    def await_more() -> None:
        before = len(stored())
        eventually("forms are stored", lambda: len(stored()) > before + 20)

    with ThreadPoolExecutor(6) as pool:
        stores = [Store(lab, tenant) for _ in range(6)]
        for store, host in zip(stores, [*lab.hosts] * 2, strict=True):
            store.port = lab.address(host, "files")[1]
        uploads = pool.map(upload, stores)
        try:
            for _ in range(2):
                await_more()
                lab.move(tenant, owner := next(it for it in lab.hosts if it != lab.owner(tenant)))
                await_more()
                lab.kill(owner)
                await_more()
                lab.start(owner)
                lab.settle()
        finally:
            done.set()
        list(uploads)

    found = set(reader.keys())
    assert stored() <= found and all(reader.get(key) == data(key) for key in found)
    for key, answer in answers.items():
        assert answer.status in (204, 503) and answer.headers[ALLOW], answer
        assert answer.status == 204 or b"UNKNOWN" in answer.body or key not in found, answer


@pytest.mark.bug("B1103")
def test_a_form_cannot_depend_on_a_date(store: Store) -> None:
    answer = post(store, form(store, {"If-Unmodified-Since": "Wed, 01 Jan 2098 00:00:00 GMT"}))
    assert (answer.status, b"If-Match" in answer.body, store.keys()) == (501, True, [])
