"""Suspension and a tenant's further credentials, as Redis and S3 clients see them."""

import json
import re
import subprocess
from dataclasses import replace
from typing import Any

import pytest
import redis
from botocore.exceptions import BotoCoreError
from fleet import Fleet, Tenant
from raw import Raw, Resp, encode
from s3 import BUCKET, MIB, Store, refused

BOTH_WAYS = pytest.mark.parametrize("relayed", [False, True])
NOPERM = "NOPERM this credential is read-only"


def login(fleet: Fleet, tenant: Tenant, relayed: bool = False) -> str:
    """The first word of its error, or OK. A suspension shows at the request that follows it."""
    replies = Resp.stranger(fleet, tenant, relayed).many([("AUTH", tenant.name, tenant.secret), ["PING"]])
    auth, ping = (str(it).split()[0] for it in replies)
    return ping if (auth, ping) == ("OK", "SUSPENDED") else auth


def failure(fleet: Fleet, *arguments: str) -> str:
    command = [str(fleet.program), "--config", fleet.cluster["admin_config"], "tenant", *arguments]
    ran = subprocess.run(command, capture_output=True, text=True, check=False)
    assert ran.returncode != 0
    return ran.stdout + ran.stderr


def state(fleet: Fleet, tenant: Tenant) -> Any:
    tenants = json.loads(fleet.admin("status", "--json"))["tenants"]
    return next(it["state"] for it in tenants if it["name"] == tenant.name)


def resting_clients(fleet: Fleet, tenant: Tenant, relayed: bool) -> list[Raw]:
    """One that is idle, one that has subscribed, and one that is blocked."""
    idle, subscriber, blocked = (Raw.logged_in(fleet, tenant, relayed) for _ in range(3))
    subscriber.call("SUBSCRIBE", "news")
    blocked.send(encode("BLPOP", "queue", 0))
    idle.call("DBSIZE")
    return [idle, subscriber, blocked]


@BOTH_WAYS
def test_a_suspension_ends_every_connection_and_keeps_data_and_secrets(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    web, store = fleet.add_credential(tenant, "web"), Store.with_bucket(fleet, tenant, relayed)
    fleet.redis(tenant).set("key", "value")
    store.put("key", b"data")
    url = store.s3.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "key"})
    clients = [resting_clients(fleet, it, relayed) for it in (tenant, web)]

    fleet.admin("tenant", "suspend", tenant.name)
    assert [login(fleet, it, relayed) for it in (tenant, web)] == ["SUSPENDED"] * 2
    assert login(fleet, replace(tenant, secret="wrong"), relayed) == "WRONGPASS"
    for idle, subscriber, blocked in clients:
        assert blocked.reply().startswith(b"-SUSPENDED ")
        assert [it.reply() for it in (idle, subscriber, blocked)] == [b""] * 3
    with refused("AllAccessDisabled"):
        store.put("key", b"other")
    assert store.send("GET", url)[0] == 403
    assert state(fleet, tenant) == "suspended"
    assert "tenant resume" in fleet.admin("tenant", "show", tenant.name)

    for _ in range(2):
        fleet.admin("tenant", "resume", tenant.name)
    assert [fleet.redis(it, relayed).get("key") for it in (tenant, web)] == [b"value"] * 2
    assert store.send("GET", url) == (200, b"data")
    assert state(fleet, tenant) == "serving"


@BOTH_WAYS
@pytest.mark.bug("B690")
def test_a_suspended_tenants_client_gets_no_further_than_its_handshake(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    fleet.admin("tenant", "suspend", tenant.name)
    handshake = [("AUTH", tenant.name, tenant.secret), ("CLIENT", "SETNAME", "web"), ("SELECT", "0")]
    flights = [
        "GET key",
        "MULTI,SET key 1,EXEC",
        "SUBSCRIBE news",
        "BLPOP queue 0",
        "KEELBOX.VOLUMES 7",
        "INFO",
    ]
    for flight in [*flights, "SET key " + "x" * 100_000]:
        client, requests = Resp.stranger(fleet, tenant, relayed), [it.split() for it in flight.split(",")]
        assert client.many(handshake) == ["OK"] * 3 and b"proto" in client("HELLO", 3)
        assert {it.split()[0] for it in client.many(requests)} == {"SUSPENDED"}
        assert client.reply() == b""
    stock = fleet.redis(tenant, relayed)
    with pytest.raises(redis.ResponseError, match="^SUSPENDED"):
        stock.set("key", 1)
    fleet.admin("tenant", "resume", tenant.name)
    assert stock.dbsize() == 0


@BOTH_WAYS
def test_an_ended_secret_takes_only_its_own_connections(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    old, kept = (fleet.add_credential(tenant, label) for label in ("old", "kept"))
    doomed = [resting_clients(fleet, it, relayed) for it in (old, tenant)]
    idle, subscriber, blocked = resting_clients(fleet, kept, relayed)
    store, old_store = Store.with_bucket(fleet, kept, relayed), Store(fleet, old, relayed)
    old_store.put("key", b"data")
    url = old_store.s3.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "key"})
    assert store.send("GET", url)[0] == 200

    fleet.admin("tenant", "credential", "revoke", tenant.name, "old")
    assert (login(fleet, old, relayed), store.send("GET", url)[0]) == ("WRONGPASS", 403)
    with refused("SignatureDoesNotMatch"):
        old_store.get("key")
    fleet.admin("tenant", "rotate-secret", tenant.name)
    assert idle.pipeline(("RPUSH", "queue", "job"), ("PUBLISH", "news", "hello"))[0] == b":1\r\n"
    assert b"job" in blocked.reply() and b"hello" in subscriber.reply()
    assert store.get("key") == b"data"
    for clients in doomed:
        assert clients[2].reply().startswith(b"-FENCED ")
        assert [it.reply() for it in clients] == [b""] * 3


@pytest.mark.parametrize("ending", [["suspend", "{}"], ["credential", "revoke", "{}", "web"]])
def test_a_download_is_cut_off(fleet: Fleet, tenant: Tenant, ending: list[str]) -> None:
    store = Store.with_bucket(fleet, fleet.add_credential(tenant, "web"))
    store.put("large", bytes(40 * MIB))
    body = store.s3.get_object(Bucket=BUCKET, Key="large")["Body"]
    fleet.admin("tenant", *(word.format(tenant.name) for word in ending))
    with pytest.raises(BotoCoreError):
        body.read()


@BOTH_WAYS
def test_a_read_only_client_can_run_no_command_that_writes(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    writer = Resp.logged_in(fleet, tenant)
    reader = Resp.logged_in(fleet, fleet.add_credential(tenant, "reports", "--read-only"), relayed)
    made = [
        "SET key value",
        "RPUSH queue 1",
        "HSET hash 1 1",
        "SADD set 1",
        "ZADD ranks 1 1",
        "XADD log 1 1 1",
    ]
    writer.many([it.split() for it in made])
    looks = ["KEYS *", "GET key", "TTL key", "LRANGE queue 0 -1", "HGETALL hash", "SMEMBERS set"]
    contents = [it.split() for it in [*looks, "ZRANGE ranks 0 -1 WITHSCORES", "XINFO STREAM log"]]
    before, denied = writer.many(contents), set()
    of_the_connection = re.compile(rb"auth|hello|quit|select|multi|watch|.*subscribe|keelbox\.volumes")
    for name, arity, *_ in reader("COMMAND"):
        for key in [] if of_the_connection.fullmatch(name) else before[0]:
            if reader(*[name, key, *[1] * 9][: abs(arity)]) == NOPERM:
                denied.add(name)
    assert {b"set", b"blpop", b"publish", b"xreadgroup", b"flushall"} < denied and b"get" not in denied
    assert NOPERM in reader.many([["MULTI"], ("GET", "key"), ("LPOP", "queue"), ["EXEC"]])[-1]
    assert reader.many([["MULTI"], ("GET", "key"), ["EXEC"]])[-1] == [b"value"]
    for call in ["'DEL', 'key'", "'PUBLISH', 'news', 'hello'"]:
        assert NOPERM in reader("EVAL", f"return redis.call({call})", 0)
    assert reader("SCRIPT", "FLUSH") == NOPERM
    sha = reader("SCRIPT", "LOAD", "return redis.call('GET', 'key')")
    assert [reader("EVALSHA", sha, 0), reader("EVAL_RO", "return 1", 0)] == [b"value", 1]
    assert reader("SUBSCRIBE", "news") and writer("PUBLISH", "news", "hello") == 1
    assert reader.value()[2] == b"hello"
    assert (writer.many(contents), writer("SCRIPT", "EXISTS", sha)) == (before, [0])


def test_keys_expire_for_a_read_only_client(fleet: Fleet, tenant: Tenant) -> None:
    reader = fleet.redis(fleet.add_credential(tenant, "reports", "--read-only"))
    fleet.redis(tenant).set("brief", 1, px=100)
    while reader.get("brief"):
        pass
    assert reader.register_script("return redis.call('DBSIZE')")() == 0
    with pytest.raises(redis.exceptions.NoPermissionError):
        reader.set("brief", 1)


@BOTH_WAYS
def test_a_second_login_changes_the_rights_and_keeps_the_subscriptions(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    old, reader = fleet.add_credential(tenant, "old"), fleet.add_credential(tenant, "new", "--read-only")
    client = Resp.stranger(fleet, tenant, relayed)
    client.many([("HELLO", 3, "AUTH", tenant.name, old.secret), ("SUBSCRIBE", "news")])
    for who, reply in [(reader, NOPERM), (tenant, "OK"), (old, "OK"), (reader, NOPERM)]:
        assert client.many([("AUTH", tenant.name, who.secret), ("SET", "key", 1)]) == ["OK", reply]
    fleet.admin("tenant", "credential", "revoke", tenant.name, "old")
    assert fleet.redis(tenant).publish("news", "hello") == 1
    assert (client.value()[2], client("GET", "key")) == (b"hello", b"1")
    fleet.admin("tenant", "credential", "revoke", tenant.name, "new")
    assert client.reply() == b""


@BOTH_WAYS
def test_a_read_only_key_changes_no_file(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    store = Store.with_bucket(fleet, tenant, relayed)
    store.put("key", b"data")
    place = {"Bucket": BUCKET, "Key": "key"}
    upload = {**place, "UploadId": store.s3.create_multipart_upload(**place)["UploadId"]}
    reader = Store(fleet, fleet.add_credential(tenant, "reports", "--read-only"), relayed)
    writes: dict[str, Any] = {
        "put_object": {**place, "Body": bytes(3 * MIB)},
        "delete_object": place,
        "delete_objects": {"Bucket": BUCKET, "Delete": {"Objects": [{"Key": "key"}]}},
        "copy_object": {**place, "Key": "copy", "CopySource": place},
        "create_bucket": {"Bucket": "another"},
        "delete_bucket": {"Bucket": BUCKET},
        "create_multipart_upload": place,
        "upload_part": {**upload, "PartNumber": 1, "Body": b"part"},
        "abort_multipart_upload": upload,
    }
    for operation, arguments in writes.items():
        with refused("AccessDenied"):
            getattr(reader.s3, operation)(**arguments)
    presign = reader.s3.generate_presigned_url
    assert reader.send("PUT", presign("put_object", place), body=b"new")[0] == 403
    assert reader.send("GET", presign("get_object", place)) == (200, b"data")
    # A proxy may send both keys' requests on one connection.
    shared, target = store.connect(), f"/{BUCKET}/empty"
    for who, status in [(store, 200), (reader, 403), (store, 200)]:
        shared.request("PUT", target, b"", who.signed("PUT", target))
        response = shared.getresponse()
        assert response.status == status, response.read()
        response.read()
    assert reader.keys() == ["empty", "key"]


def test_labels_are_listed_and_mistakes_are_named(fleet: Fleet, tenant: Tenant) -> None:
    first = fleet.add_credential(tenant, "web", "--read-only")
    assert json.loads(fleet.admin("tenant", "credential", "list", tenant.name, "--json")) == [
        {"label": "web", "read_only": True}
    ]
    assert "already_exists" in failure(fleet, "credential", "add", tenant.name, "web", "--json")
    assert "no credential labelled wbe" in failure(fleet, "credential", "revoke", tenant.name, "wbe")
    assert "1 to 63 letters" in failure(fleet, "credential", "add", tenant.name, "two words")
    assert "nobody" in failure(fleet, "suspend", "nobody")
    fleet.admin("tenant", "credential", "revoke", tenant.name, "web")
    again = [fleet.add_credential(tenant, label) for label in ["web", *map(str, range(31))]]
    assert "limit of 32" in failure(fleet, "credential", "add", tenant.name, "more")
    assert [login(fleet, it) for it in (first, again[0], again[-1])] == ["WRONGPASS", "OK", "OK"]
