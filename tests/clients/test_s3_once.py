"""Each call of an SDK runs once, however many of its attempts arrive, and in whatever order."""

import itertools
import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any

import pytest
from botocore.awsrequest import AWSPreparedRequest
from botocore.exceptions import ClientError, ConnectionClosedError
from disks import Disk
from fleet import Fleet, Tenant
from lab import Labs
from s3 import BUCKET, MIB, NO_RETRIES, Store, refused
from test_s3_dates_listed import restore
from waiting import eventually

pytestmark = pytest.mark.bug("B1803")

KEY = {"Bucket": BUCKET, "Key": "key"}
SOURCE = {"CopySource": f"{BUCKET}/source"}
BOTO3 = "Boto3/1.45.11 Botocore/1.45.16"
# Each child draws the same ids, since its parent has drawn one.
FORKED_JOBS = """
import json, os, sys
from pyarrow.fs import FileType, S3FileSystem

login, source, target = json.loads(sys.argv[1]), sys.argv[2] + "/source", sys.argv[2] + "/target"
S3FileSystem(**login).get_file_info(source)
for verb, *names in [("copy_file", source, target), ("delete_file", target)] * 2:
    if not (child := os.fork()):
        getattr(files := S3FileSystem(**login), verb)(*names)
        os._exit((files.get_file_info(target).type == FileType.File) != (verb == "copy_file"))
    assert os.waitpid(child, 0)[1] == 0, verb
"""
# A status, an ETag, a checksum and a body.
Answer = tuple[Any, ...]


def send(store: Store, request: AWSPreparedRequest) -> Answer:
    request.reset_stream()
    return summary(store.s3._endpoint.http_session.send(request))


def summary(answer: Any) -> Answer:
    return answer.status_code, *map(answer.headers.get, ["ETag", "x-amz-checksum-crc32"]), answer.content


def call_twice(store: Store, operation: str, **arguments: Any) -> tuple[AWSPreparedRequest, Answer]:
    """Holds a call's first attempt back. Returns that, and the answer to the second."""
    held: list[AWSPreparedRequest] = []
    answers: list[Answer] = []

    def hold(request: AWSPreparedRequest, **_: Any) -> None:
        if not held:
            held.append(request)
            raise ConnectionClosedError(endpoint_url=request.url)

    def note(response: Any, **_: Any) -> int | None:
        if response is None:
            return 0
        answers.append(summary(response[0]))
        return None

    client = Store(store.fleet, store.tenant, store.relayed).s3
    client.meta.events.register("before-send.s3", hold)
    client.meta.events.register_first("needs-retry.s3", note)
    getattr(client, operation)(**arguments)
    return held[0], answers[-1]


def everything(store: Store) -> list[Any]:
    s3, found = store.s3, []
    for bucket in (it["Name"] for it in s3.list_buckets()["Buckets"]):
        found += [
            bucket,
            s3.list_objects_v2(Bucket=bucket).get("Contents"),
            store.send_signed("GET", f"/{bucket}?cors=")[0],
        ]
        for it in s3.list_multipart_uploads(Bucket=bucket).get("Uploads", []):
            found += [it, s3.list_parts(Bucket=bucket, Key=it["Key"], UploadId=it["UploadId"]).get("Parts")]
    return found


@pytest.mark.parametrize("relayed", [False, True], ids=["direct", "relayed"])
def test_a_late_attempt_of_any_write_changes_nothing_and_gets_the_same_answer(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    store = Store.with_bucket(fleet, tenant, relayed)
    s3 = store.s3

    def check(operation: str, later: Callable[[], object], **arguments: Any) -> bytes:
        store.put("source", b"source")
        held, answer = call_twice(store, operation, **arguments)
        later()
        before = everything(store)
        assert send(store, held) == answer, operation
        assert everything(store) == before, operation
        return bytes(answer[3])

    def overwrite() -> None:
        store.put("key", os.urandom(8))

    def lose_source() -> None:
        overwrite()
        s3.delete_object(Bucket=BUCKET, Key="source")

    check("delete_object", overwrite, **KEY)
    check("delete_object", overwrite, **KEY)
    check("put_object", overwrite, **KEY, Body=b"older")
    check("put_object", overwrite, **KEY, Body=bytes(2 * MIB), IfMatch=store.head("key")["ETag"])
    for later in overwrite, lose_source:
        check("copy_object", later, **KEY, **SOURCE)
        check("copy_object", later, **KEY, **SOURCE, ChecksumAlgorithm="SHA256")
    batch = [
        {"Key": "key"},
        {"Key": "source", "ETag": "0"},
        {"Key": "absent", "ETag": "0"},
        {"Key": "a", "VersionId": "1"},
    ]
    listed = check("delete_objects", lose_source, Bucket=BUCKET, Delete={"Objects": batch})
    assert all(it in listed for it in [b"<Deleted>", b"PreconditionFailed", b"NoSuchKey", b"NotImplemented"])

    check("create_bucket", lambda: s3.delete_bucket(Bucket="other"), Bucket="other")
    s3.create_bucket(Bucket="other")
    check("delete_bucket", lambda: s3.create_bucket(Bucket="other"), Bucket="other")
    rules = {"CORSConfiguration": {"CORSRules": [{"AllowedOrigins": ["*"], "AllowedMethods": ["GET"]}]}}
    check("put_bucket_cors", lambda: s3.delete_bucket_cors(Bucket=BUCKET), Bucket=BUCKET, **rules)
    check("delete_bucket_cors", lambda: s3.put_bucket_cors(Bucket=BUCKET, **rules), Bucket=BUCKET)

    check("create_multipart_upload", overwrite, **KEY)
    [begun] = s3.list_multipart_uploads(Bucket=BUCKET)["Uploads"]
    upload = KEY | {"UploadId": begun["UploadId"]}
    part = upload | {"PartNumber": 1}

    def replace_part() -> None:
        lose_source()
        s3.upload_part(**part, Body=b"newer")

    check("upload_part", replace_part, **part, Body=b"older")
    check("upload_part_copy", replace_part, **part, **SOURCE)
    parts = [{"PartNumber": 1, "ETag": s3.list_parts(**upload)["Parts"][0]["ETag"]}]
    check("complete_multipart_upload", overwrite, **upload, MultipartUpload={"Parts": parts})
    check("abort_multipart_upload", overwrite, **KEY, UploadId=s3.create_multipart_upload(**KEY)["UploadId"])


@pytest.mark.parametrize("size", [4, 64 * MIB])
def test_a_condition_does_not_fail_on_its_own_first_attempt(fleet: Fleet, tenant: Tenant, size: int) -> None:
    store = Store.with_bucket(fleet, tenant)
    store.s3.meta.events.register_first(
        "needs-retry.s3.PutObject", lambda attempts, **_: 0 if attempts == 1 else None
    )
    assert store.put("lock", bytes(size), IfNoneMatch="*")["ResponseMetadata"]["RetryAttempts"] == 1
    with refused("PreconditionFailed"):
        store.put("lock", bytes(size), IfNoneMatch="*")


def naming(agent: str, attempt: int = 1) -> dict[str, str]:
    return {"user-agent": agent, "amz-sdk-invocation-id": "same", "amz-sdk-request": f"attempt={attempt}"}


@pytest.mark.bug("B3001")
def test_forked_pyarrow_jobs_each_take_effect(fleet: Fleet, tenant: Tenant) -> None:
    store = Store.with_bucket(fleet, tenant)
    store.put("source", b"source")
    login = {"access_key": tenant.name, "secret_key": tenant.secret, "region": "keelbox"}
    login |= {"endpoint_override": store.s3.meta.endpoint_url, "tls_ca_file_path": str(fleet.ca)}
    subprocess.run([sys.executable, "-c", FORKED_JOBS, json.dumps(login), BUCKET], check=True, timeout=120)


@pytest.mark.bug("B3001")
@pytest.mark.parametrize("agent", [BOTO3, "aws-sdk-cpp/1.11.920", "unheard-of/1.0"])
def test_a_new_call_runs_though_it_has_an_earlier_ones_id(fleet: Fleet, tenant: Tenant, agent: str) -> None:
    store = Store.with_bucket(fleet, tenant)
    # A second attempt whose first was lost fits the earlier call, so only its library tells them apart.
    # So does a first attempt after a second, which may have been held while its clock was set back.
    number = 2 if agent == BOTO3 else 1
    for attempt, body in [(2, b"same"), (2, b"same"), (number, b"same"), (number, b"other"), (3, b"other")]:
        assert store.send_signed("PUT", f"/{BUCKET}/key", naming(agent, attempt), body)[0] == 200
        is_repeat = (agent, attempt, body) == (BOTO3, 3, b"other")
        assert store.get("key") == (b"between" if is_repeat else body)
        store.put("key", b"between")
        time.sleep(1.01 - time.time() % 1)


@pytest.mark.bug("B3001", "B3600")
def test_boto3s_first_attempt_is_a_new_call_only_after_a_first(fleet: Fleet, tenant: Tenant) -> None:
    store = Store.with_bucket(fleet, tenant)
    for key, ran, status, kept in [("one", 1, 200, b"other"), ("two", 2, 400, b"between")]:
        assert store.send_signed("PUT", f"/{BUCKET}/{key}", naming(BOTO3, ran), b"same")[0] == 200
        store.put(key, b"between")
        time.sleep(1.01 - time.time() % 1)
        assert store.send_signed("PUT", f"/{BUCKET}/{key}", naming(BOTO3, 1), b"other")[0] == status
        assert store.get(key) == kept
    assert store.send_signed("PUT", f"/{BUCKET}/one", naming(BOTO3, 1), b"same")[0] == 200
    assert store.get("one") == b"same"


@pytest.mark.bug("B3280")
@pytest.mark.parametrize(
    "agent",
    [
        "aws-sdk-js/3.900.0",
        "aws-sdk-go-v2/1.39.0",
        "rclone/v1.71.0",
        pytest.param(BOTO3, marks=pytest.mark.bug("B3600")),
    ],
)
def test_a_held_attempt_changes_nothing_though_its_sdk_has_set_its_clock_back(
    fleet: Fleet, tenant: Tenant, monkeypatch: pytest.MonkeyPatch, agent: str
) -> None:
    store, path = Store.with_bucket(fleet, tenant), f"/{BUCKET}/key"
    earlier = datetime.now(UTC) - timedelta(seconds=3)
    held = store.signed("PUT", path, naming(agent))
    with monkeypatch.context() as patch:
        patch.setattr("botocore.auth.get_current_datetime", lambda: earlier)
        assert store.send_signed("PUT", path, naming(agent, 2), b"older")[0] == 200
    store.put("key", b"newer")
    assert store.send("PUT", path, held, b"older")[0] == 200
    assert store.get("key") == b"newer"


@pytest.mark.bug("B3402")
@pytest.mark.parametrize(
    ("sender", "lead"),
    [("CRTS3NativeClient/0.1.x", -3), ("CRTS3NativeClient/0.1.x", 3), ("unheard-of/1.0", -3)],
)
def test_an_attempt_changes_nothing_though_its_sender_gives_them_all_one_number(
    fleet: Fleet, tenant: Tenant, monkeypatch: pytest.MonkeyPatch, sender: str, lead: int
) -> None:
    """An earlier one has been held, and a later one follows a lost reply."""
    store, path, same = (
        Store.with_bucket(fleet, tenant),
        f"/{BUCKET}/key",
        naming(f"aws-cli/2.36.47 {sender}"),
    )
    now = datetime.now(UTC)

    def attempt(seconds: int) -> int:
        with monkeypatch.context() as patch:
            patch.setattr("botocore.auth.get_current_datetime", lambda: now + timedelta(seconds=seconds))
            return store.send_signed("PUT", path, same, b"older")[0]

    assert attempt(0) == 200
    store.put("key", b"newer")
    assert attempt(lead) == 200
    assert store.get("key") == b"newer"


@pytest.mark.bug("B3002")
def test_a_first_attempt_that_is_sent_twice_deletes_nothing_newer(fleet: Fleet, tenant: Tenant) -> None:
    store = Store.with_bucket(fleet, tenant)
    client, sent = Store(fleet, tenant).s3, []
    client.meta.events.register("before-send.s3", lambda request, **_: sent.append(request))
    client.delete_object(**KEY)
    store.put("key", b"newer")
    assert send(store, sent[0])[0] == 204
    assert store.keys() == ["key"]


def test_an_id_that_is_used_again_acknowledges_no_other_write(fleet: Fleet, tenant: Tenant) -> None:
    store, same = Store.with_bucket(fleet, tenant), naming(BOTO3)
    for key in "one", "two":
        assert store.send_signed("PUT", f"/{BUCKET}/{key}", same, b"first")[0] == 200
    status, body = store.send_signed("PUT", f"/{BUCKET}/one", naming(BOTO3, 2), b"second")
    assert status == 400 and b"amz-sdk-invocation-id" in body
    assert store.send_signed("DELETE", f"/{BUCKET}/two", same)[0] == 204
    assert (store.keys(), store.get("one")) == (["one"], b"first")
    # Whoever holds a URL chooses its unsigned headers.
    for body in b"third", b"fourth":
        assert store.send("PUT", store.signed_url("PUT", f"/{BUCKET}/one"), same, body)[0] == 200
        assert store.get("one") == body


def test_the_next_owner_knows_the_call_and_so_does_a_restored_tenant(labs: Labs) -> None:
    lab = labs.start()
    tenant, backup = lab.tenants[0], labs.folder / "backup"
    store = Store.with_bucket(lab, tenant, relayed=True)
    held, answer = call_twice(store, "put_object", **KEY, Body=b"older")
    store.put("key", b"newer")
    lab.admin("tenant", "backup", tenant.name, "--out", str(backup))
    for change in partial(restore, lab, tenant, backup), partial(lab.kill, lab.owner(tenant)):
        change()
        eventually("the attempt is answered", lambda: send(store, held) == answer)
        assert store.get("key") == b"newer"


def test_a_tenant_at_its_quota_can_delete_and_pays_for_no_call(fleet: Fleet) -> None:
    tenant = fleet.new_tenant()
    fleet.admin("tenant", "set-quota", tenant.name, "1MiB")
    store = Store.with_bucket(fleet, tenant)
    store.put("empty")
    size = MIB
    while size:
        try:
            held, answer = call_twice(store, "put_object", Bucket=BUCKET, Key=f"{size}", Body=bytes(size - 1))
        except ClientError as error:
            assert error.response["Error"]["Code"] == "QuotaExceeded"
        size //= 4
    assert send(store, held) == answer
    for key in ["absent", *store.keys()[::-1]]:
        call_twice(store, "delete_object", Bucket=BUCKET, Key=key)
    assert store.keys() == []
    assert fleet.redis(tenant).info("memory")["used_memory"] < 100


@pytest.mark.root
def test_a_full_disk_takes_deletions_and_their_repeats(labs: Labs) -> None:
    lab = labs.start(hosts=1, disks={"host-0": Disk("tmpfs", 200)})
    Store.with_bucket(lab, lab.tenants[0]).put("empty")
    store = Store(lab, lab.tenants[0], config=NO_RETRIES)
    for size in 4 * MIB, 64 << 10, 1000:
        with refused("ServiceUnavailable"):
            for number in itertools.count():
                store.put(f"{size}/{number}", os.urandom(size))
    # Without an id, a deletion that finds nothing stores nothing.
    assert store.send_signed("DELETE", f"/{BUCKET}/absent")[0] == 204
    for key in "empty", f"{4 * MIB}/0":
        held, answer = call_twice(store, "delete_object", Bucket=BUCKET, Key=key)
        assert send(store, held) == answer and key not in store.keys()
