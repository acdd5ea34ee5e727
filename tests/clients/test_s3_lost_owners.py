"""What a relay says of an S3 write whose owner it has lost."""

import time
from contextlib import closing

import pytest
from lab import Labs
from s3 import BUCKET, Store


@pytest.mark.bug("B530")
def test_an_upload_whose_body_never_left_the_relay_had_no_effect(labs: Labs) -> None:
    lab = labs.start()
    store, target = Store.with_bucket(lab, lab.tenants[0], relayed=True), f"/{BUCKET}/key"
    owner = lab.owner(store.tenant)
    with closing(store.connect()) as link:
        link.request("PUT", target, b"first", store.signed("PUT", target))
        assert link.getresponse().read() == b""
        lab.pause(owner)
        link.request("PUT", target, b"second", store.signed("PUT", target))
        time.sleep(0.3)
        lab.kill(owner)
        answer = link.getresponse()
        assert b"UNKNOWN" not in answer.read()
    lab.insist(store.tenant, "SET", "served", "again")
    assert store.get("key") == (b"second" if answer.status == 200 else b"first")
