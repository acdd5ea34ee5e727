"""redis-py sends a pipeline again on LOADING, and django-redis takes any other error for an overflow."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from fleet import Fleet, Tenant
from lab import Labs, via
from raw import Resp
from waiting import eventually

# As django-redis sends it.
INCREMENT = "\nreturn redis.call('INCRBY', KEYS[1], ARGV[1])"


@pytest.mark.bug("B286")
@pytest.mark.parametrize("relayed", [False, True])
def test_a_pipeline_whose_first_increment_fails_is_not_sent_again(
    fleet: Fleet, tenant: Tenant, relayed: bool
) -> None:
    client = fleet.redis(tenant, relayed)
    client.mset({"count": 100, "filler": "x" * 4000})
    fleet.admin("tenant", "set-quota", tenant.name, "1KiB")
    assert client.get("count") == b"100"
    pipeline = client.pipeline(transaction=False)
    for key in ("new", "count"):
        pipeline.eval(INCREMENT, 1, key, "1")
    refused, count = pipeline.execute(raise_on_error=False)
    assert isinstance(refused, redis.OutOfMemoryError) and (count, client.get("count")) == (101, b"101")
    # By itself it can be sent again, and must not look like an overflow.
    with pytest.raises(redis.BusyLoadingError, match="OOM"):
        fleet.redis(tenant, relayed, retry=None).eval(INCREMENT, 1, "new", "1")


@pytest.mark.bug("B9")
def test_a_login_that_fails_in_an_outage_has_loading_before_its_error(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    bound = [lab.connect(via(tenant, host), timeout=60) for host in lab.hosts]
    strangers = [Resp(lab.dial(lab.address(host))) for host in lab.hosts]
    lab.kill(*lab.replicas)

    def failure(client: Resp) -> str:
        while (reply := client("auth", tenant.name, tenant.secret)) == "OK":
            pass
        return str(reply)

    with ThreadPoolExecutor(6) as threads:
        for error in threads.map(failure, bound + strangers):
            assert error.startswith(("LOADING TRYAGAIN ", "LOADING FENCED "))


@pytest.mark.bug("B9")
def test_a_relay_with_no_owner_answers_what_clients_send_unasked(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = lab.tenants[0]
    client = lab.connect(via(tenant, lab.others(tenant)[0]))
    lab.kill(tenant.host)
    *replies, read = client.many([("PING",), ("CLIENT", "SETNAME", "kept"), ("SELECT", 0), ("GET", "k")])
    assert replies == ["PONG", "OK", "OK"] and read.startswith("TRYAGAIN")
    lab.start(tenant.host)
    eventually("it is served again", lambda: client("GET", "k") is None)
    assert client("CLIENT", "GETNAME") == b"kept"
