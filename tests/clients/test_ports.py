"""The host picks the ports. No client takes the reply of a wrong one for an answer."""

import contextlib
import http.client
import ssl
from collections.abc import Callable
from typing import Any

import boto3
import botocore.config
import botocore.exceptions
import pytest
import redis
from fleet import Fleet, Tenant
from redis.backoff import NoBackoff
from redis.retry import Retry

# What a bucket would have to be named for its path to be one that a monitoring port serves.
BUCKETS = ["health", "metrics", "plain"]


def other_ports(fleet: Fleet, right: str) -> dict[str, int]:
    nodes = [fleet.cluster["hosts"][0], fleet.cluster["ledger"][0]]
    listening = [(f"{node['name']} {name}", at) for node in nodes for name, at in node["listen"].items()]
    return {name: int(at.rsplit(":", 1)[1]) for name, at in listening if name.split()[1] != right}


def s3_client(fleet: Fleet, tenant: Tenant, port: int, signature: str) -> Any:
    return boto3.client(
        "s3",
        endpoint_url=f"https://127.0.0.1:{port}",
        aws_access_key_id=tenant.name,
        aws_secret_access_key=tenant.secret,
        region_name="us-east-1",
        verify=fleet.ca,
        config=botocore.config.Config(signature_version=signature, retries={"total_max_attempts": 1}),
    )


CALLS: list[tuple[str, dict[str, Any]]] = [
    *(
        (call, {})
        for call in ["head_bucket", "create_bucket", "delete_bucket", "list_objects", "list_objects_v2"]
    ),
    *((call, {"Key": "key"}) for call in ["get_object", "head_object", "put_object", "delete_object"]),
    ("create_multipart_upload", {"Key": "key"}),
    ("delete_objects", {"Delete": {"Objects": [{"Key": "key"}]}}),
]


def status_of(call: Callable[..., Any], **arguments: Any) -> int | None:
    """The status that the client saw, if it saw HTTP at all."""
    try:
        return int(call(**arguments)["ResponseMetadata"]["HTTPStatusCode"])
    except botocore.exceptions.ClientError as error:
        return int(error.response["ResponseMetadata"]["HTTPStatusCode"])
    except (botocore.exceptions.ConnectionError, botocore.exceptions.HTTPClientError):
        return None


@pytest.mark.parametrize("signature", ["s3v4", "s3"])
def test_an_s3_client_gets_no_answer_from_any_other_port(
    fleet: Fleet, tenant: Tenant, signature: str
) -> None:
    for name, port in other_ports(fleet, "files").items():
        s3 = s3_client(fleet, tenant, port, signature)
        expected = 503 if name.endswith("metrics") else None
        assert status_of(s3.list_buckets) == expected, name
        for bucket in BUCKETS:
            for call, arguments in CALLS:
                # A port may hang up on a body that it has not read.
                status = status_of(getattr(s3, call), Bucket=bucket, **arguments)
                assert status in (expected, None), (name, bucket, call)


@pytest.mark.parametrize("signature", ["s3v4", "s3"])
def test_a_presigned_request_gets_no_answer_from_a_monitoring_port(
    fleet: Fleet, tenant: Tenant, signature: str
) -> None:
    tls = ssl.create_default_context(cafile=fleet.ca)
    for port in (port for name, port in other_ports(fleet, "files").items() if name.endswith("metrics")):
        s3 = s3_client(fleet, tenant, port, signature)
        for bucket in BUCKETS:
            urls = [("POST", s3.generate_presigned_post(bucket, "key")["url"])]
            for method, call in [("GET", "list_objects"), ("HEAD", "head_bucket"), ("PUT", "create_bucket")]:
                urls.append((method, s3.generate_presigned_url(call, {"Bucket": bucket})))
            for method, url in urls:
                connection = http.client.HTTPSConnection("127.0.0.1", port, context=tls)
                connection.request(method, url.removeprefix(f"https://127.0.0.1:{port}"))
                assert connection.getresponse().status == 503, (method, url)
                connection.close()


@pytest.mark.parametrize("path", ["/health", "/metrics", "/bucket/key", "/" + "long" * 5000], ids=len)
def test_no_other_port_gives_a_date_for_an_s3_client_to_set_its_clock_by(fleet: Fleet, path: str) -> None:
    tls, answered = ssl.create_default_context(cafile=fleet.ca), []
    for name, port in other_ports(fleet, "files").items():
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=tls, timeout=10)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", path)
            assert connection.getresponse().getheader("Date") is None, name
            answered.append(name)
    # A port may hang up on a request that it has not read to its end.
    assert len(answered) == 2 or len(path) > 100


@pytest.mark.parametrize("protocol", [2, 3])
def test_a_redis_client_gets_no_answer_from_any_other_port(
    fleet: Fleet, tenant: Tenant, protocol: int
) -> None:
    for port in other_ports(fleet, "records").values():
        for login in [{"username": tenant.name, "password": tenant.secret}, {}]:
            options: dict[str, Any] = {"protocol": protocol, "retry": Retry(NoBackoff(), 0), **login}
            client = redis.Redis("127.0.0.1", port, ssl=True, ssl_ca_certs=fleet.ca, **options)
            with pytest.raises((redis.ConnectionError, redis.exceptions.InvalidResponse)):
                client.get("/health")
