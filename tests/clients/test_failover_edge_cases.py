"""Reads that meet the loss of every mirror."""

import time
from contextlib import suppress

import pytest
from lab import Labs
from raw import Error, encode
from test_failover_reads import NOTHING_RIDES, alone


@pytest.mark.bug("B73")
def test_a_read_in_the_middle_of_a_pipeline_outlasts_a_write_that_is_given_up(labs: Labs) -> None:
    lab = labs.start(NOTHING_RIDES, "--copies=2", hosts=2)
    [tenant], replies = lab.tenants, []
    lab.insist(tenant, "MSET", "key", "old", "other", "old")
    with suppress(OSError):
        writer, reader = lab.connect(tenant), lab.connect(tenant)
        lab.pause(*lab.hosts.keys() - {tenant.host})
        writer.send(encode("SET", "key", "new"))
        time.sleep(0.2)
        replies = reader.many(alone("GET", "other") + alone("GET", "key") + alone("GET", "other"))
    assert replies and not any(isinstance(it, Error) for it in replies), f"the read has failed: {replies}"
