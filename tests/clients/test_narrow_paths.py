"""One long request on a healthy fleet, whose way is narrower than its client."""

import os
from contextlib import closing

import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from connecting import connected
from lab import Labs, via
from s3 import BUCKET, Store


@pytest.mark.bug("B3410")
def test_an_upload_that_outruns_both_mirrors_is_stored(labs: Labs) -> None:
    """Each path carries the 16 MiB that may be under way in about 3 s, and half the upload in 8."""
    lab = labs.start()
    [tenant] = lab.tenants
    lab.stop(*lab.hosts)
    ways = {host: lab.proxy(lab.address(host, "peers"), up=6_000_000) for host in lab.hosts}
    lab.start(*lab.hosts, flags=[f"--via={to}=127.0.0.1:{way.address[1]}" for to, way in ways.items()])
    lab.settle()
    lab.insist(tenant, "SET", "served", 1)
    tenant = via(tenant, lab.owner(tenant))
    Store.with_bucket(lab, tenant)
    once = Store(lab, tenant, config=Config(retries={"total_max_attempts": 1}, read_timeout=150))
    try:
        once.s3.put_object(Bucket=BUCKET, Key="long", Body=os.urandom(1_000_000) * 96)
    except ClientError as error:
        assert error.response["ResponseMetadata"]["HTTPStatusCode"] != 503, f"the upload failed: {error}"
        raise


@pytest.mark.bug("B3411")
def test_a_long_write_through_connect_does_not_take_its_owner_for_lost(labs: Labs) -> None:
    """On a starved machine its time can run out before it is sent, and then `TRYAGAIN` is true."""
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    way = lab.proxy(lab.address(tenant.host), up=2_000_000)
    for key in "abc":
        with (
            connected(lab, tenant, [f"127.0.0.1:{way.address[1]}"], "--indirect") as connect,
            closing(connect.client()) as client,
        ):
            reply = client("RPUSH", key, *[bytes(100_000)] * 250)
        assert reply == 250 or str(reply).startswith("TRYAGAIN"), f"the write got {reply}"


@pytest.mark.bug("B3411")
def test_a_long_write_whose_end_never_leaves_connect_is_in_no_doubt(labs: Labs) -> None:
    """The way would need 50 s for it."""
    lab = labs.start(hosts=1)
    [tenant] = lab.tenants
    way = lab.proxy(lab.address(tenant.host), up=100_000)
    with (
        connected(lab, tenant, [f"127.0.0.1:{way.address[1]}"], "--indirect") as connect,
        closing(connect.client()) as client,
    ):
        reply = client("RPUSH", "list", *[bytes(100_000)] * 50)
    assert str(reply).startswith("TRYAGAIN"), f"the write got {reply}"
    assert lab.insist(tenant, "EXISTS", "list") == 0
