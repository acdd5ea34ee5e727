"""Signatures, presigned URLs, and tenants that cannot be served."""

import http.client
import json
import random
import shutil
import time
from dataclasses import replace
from pathlib import Path

import pytest
from botocore.exceptions import ClientError
from fleet import Fleet, Tenant, running
from s3 import BUCKET, MIB, NO_RETRIES, Store, refused

TARGET = f"/{BUCKET}/key"


@pytest.mark.parametrize("relayed", [False, True])
def test_only_the_current_secret_works(fleet: Fleet, tenant: Tenant, relayed: bool) -> None:
    store = Store.with_bucket(fleet, tenant, relayed)
    store.put("key", b"data")
    with refused("SignatureDoesNotMatch"):
        Store(fleet, replace(tenant, secret=fleet.tenants[0].secret), relayed).put("key", bytes(3 * MIB))
    for name in ["nobody", "AKIA/NOT A NAME"]:
        with refused("InvalidAccessKeyId"):
            Store(fleet, replace(tenant, name=name), relayed).keys()
    assert store.send("GET", TARGET)[0] == 403

    # An upload that began under the old secret must not end under the new one.
    upload = store.connect()
    upload.request("PUT", TARGET, b"la", store.signed("PUT", TARGET, {"Content-Length": "4"}))
    secret = json.loads(fleet.admin("tenant", "rotate-secret", tenant.name, "--json"))["secret"]
    upload.send(b"te")
    assert upload.getresponse().status in (403, 503)
    with refused("SignatureDoesNotMatch"):
        store.get("key")
    assert Store(fleet, replace(tenant, secret=secret), relayed).get("key") == b"data"


def test_one_connection_serves_tenants_of_every_host(fleet: Fleet) -> None:
    stores = [Store(fleet, tenant) for tenant in fleet.tenants]
    for store in stores:
        store.s3.create_bucket(Bucket=store.tenant.name)
    first = stores[0]
    connection = first.connect()
    for store in stores * 2:
        store.endpoint = first.endpoint
        connection.request("GET", "/", None, store.signed("GET", "/"))
        assert f"<Name>{store.tenant.name}</Name>" in connection.getresponse().read().decode()


def test_presigned_urls(fleet: Fleet, tenant: Tenant) -> None:
    store = Store.with_bucket(fleet, tenant, relayed=True)

    def url(operation: str, seconds: int = 60, **options: object) -> str:
        parameters = {"Bucket": BUCKET, "Key": "a b+c/é", **options}
        return str(store.s3.generate_presigned_url(operation, parameters, ExpiresIn=seconds))

    typed = {"Content-Type": "text/plain", "x-amz-meta-a": "b"}
    assert (
        store.send("PUT", url("put_object", ContentType="text/plain", Metadata={"a": "b"}), typed, b"1")[0]
        == 200
    )
    assert store.send("PUT", url("put_object"), body=b"data")[0] == 200
    assert store.send("GET", url("get_object", ResponseContentType="a/b")) == (200, b"data")
    assert store.send("GET", url("get_object", 7 * 86400)) == (200, b"data")
    assert store.send("GET", url("get_object", 8 * 86400))[0] == 400
    assert store.send("DELETE", url("get_object"))[0] == 403
    # The holder of a URL cannot add a header that makes it do something else.
    assert store.send("PUT", url("put_object"), {"x-amz-copy-source": f"{BUCKET}/other"}, b"")[0] == 403
    # Nor a parameter, by giving it twice.
    assert store.send("GET", url("get_object") + "&tagging&tagging")[0] in (400, 403)
    short_lived = url("get_object", 1)
    time.sleep(2)
    assert store.send("GET", short_lived)[0] == 403


def test_the_log_holds_no_keys_or_metadata(fleet: Fleet, tenant: Tenant) -> None:
    store = Store.with_bucket(fleet, tenant)
    assert (
        store.send_signed("GET", f"/{BUCKET}/confidential", {"If-Unmodified-Since": "confidential"})[0] == 400
    )
    assert store.send_signed("GET", f"/{BUCKET}?confidential=")[0] == 501
    assert "confidential" not in Path(fleet.hosts[tenant.host]["log"]).read_text()


def test_a_rewound_tenant_answers_503_with_the_cause(tmp_path: Path) -> None:
    flags = ("--hosts", "2", "--tenants", "2", "--copies", "1")
    with running(tmp_path, *flags) as fleet:
        tenant = fleet.tenants[0]
        region = Path(fleet.hosts[tenant.host]["disk"]) / "tenants" / tenant.name
        Store.with_bucket(fleet, tenant)
    # A folder has all that was acknowledged only after a clean stop.
    shutil.copytree(region, tmp_path / "older")
    with running(tmp_path, *flags) as fleet:
        Store(fleet, tenant).put("key", b"acknowledged")
    shutil.rmtree(region)
    shutil.copytree(tmp_path / "older", region)
    with running(tmp_path, *flags) as fleet:
        for relayed in (False, True):
            store = Store(fleet, tenant, relayed, NO_RETRIES)
            for request in (store.keys, store.s3.list_buckets, lambda s=store: s.head("key")):
                with pytest.raises(ClientError) as caught:
                    request()
                answer = caught.value.response["ResponseMetadata"]
                assert answer["HTTPStatusCode"] == 503
                assert answer["HTTPHeaders"]["x-keelbox-error"].startswith("REFUSED")
        Store.with_bucket(fleet, fleet.tenants[1]).put("key", b"a neighbour carries on")


@pytest.mark.parametrize("copies", [1, 3])
def test_a_download_that_meets_a_bad_block_heals_or_breaks_off(tmp_path: Path, copies: int) -> None:
    with running(tmp_path, "--hosts", str(copies), "--copies", str(copies), "--tenants", "1") as fleet:
        tenant, body = fleet.tenants[0], random.randbytes(12 * MIB)
        store = Store.with_bucket(fleet, tenant)
        store.put("key", body)
        region = Path(fleet.hosts[tenant.host]["disk"]) / "tenants" / tenant.name
        segments = [path for path in region.iterdir() if path.stat().st_size > MIB]
        # The end of the newest one lies far into the object, so the answer has begun when it is met.
        newest = max(segments, key=lambda path: path.stat().st_mtime_ns)
        sound = {path: path.read_bytes() for path in (segments if copies > 1 else [newest])}
        for path, content in sound.items():
            with path.open("r+b") as file:
                file.seek(len(content) - 5000)
                file.write(bytes(16))
        if copies > 1:
            assert store.send_signed("GET", TARGET) == (200, body)
            assert all(path.read_bytes().startswith(content) for path, content in sound.items())
            return
        try:
            assert store.send_signed("GET", TARGET)[0] == 503
        except http.client.IncompleteRead as cut:
            assert body.startswith(cut.partial)
