"""`CLIENT LIST` shows a tenant's own connections, through whichever hosts they came."""

import pytest
import redis
from fleet import Fleet, Tenant
from programs import Runner, python, read_line
from raw import Raw
from waiting import eventually


def test_it_shows_the_tenants_connections_and_no_others_through_a_move(
    fleet: Fleet, tenant: Tenant, runner: Runner
) -> None:
    near, far = fleet.redis(tenant, client_name="near"), fleet.redis(tenant, True, client_name="far", db=3)
    neighbour = fleet.redis(fleet.new_tenant(), client_name="neighbour")
    subscriber = fleet.redis(tenant, True, client_name="subscriber").pubsub()
    subscriber.subscribe("news")
    assert neighbour.ping()

    def shows(*names: str) -> None:
        for client in near, far:

            def is_so(client: redis.Redis = client) -> bool:
                return sorted(it["name"] for it in client.client_list()) == sorted(names)

            eventually(f"it shows {names}", is_so)

    assert far.ping()
    program = (
        "import redis; client = redis.Redis(client_name='run'); print(client.client_list('pubsub')); input()"
    )
    shows("near", "far", "subscriber")
    with runner.start(python(program), "--records=6379", "--no-volume") as run:
        assert "'name': 'subscriber'" in read_line(run.stdout)
        shows("near", "far", "subscriber", "run")
    fleet.admin("tenant", "move", tenant.name, "--to", next(it for it in fleet.hosts if it != tenant.host))
    far.client_setname("renamed")
    shows("near", "renamed", "subscriber")

    [line] = [it for it in near.client_list("normal") if it["name"] == "renamed"]
    assert (line["db"], line["user"], line["id"]) == ("3", tenant.name, str(far.client_id()))
    assert "renamed" in [it["name"] for it in near.client_list(client_id=[line["id"]])]
    assert [(it["flags"], it["sub"]) for it in near.client_list("pubsub")] == [("P", "1")]
    subscriber.close()
    shows("near", "renamed")
    transaction = far.pipeline()
    transaction.client_list()
    assert len(transaction.execute()[0]) == 2
    raw = Raw.logged_in(fleet, tenant, relayed=True)
    for bad in ["TYPE", "other"], ["ID", "x"], ["ID"], ["LADDR", "x"]:
        assert raw.call("CLIENT", "LIST", *bad).startswith(b"-ERR")
    with pytest.raises(redis.ResponseError, match="stale"):
        near.client_tracking_on()
