"""What clients see, in a real Prometheus that reads the targets which `init` writes, and in `top`."""

import json
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import pytest
import redis
from botocore.exceptions import ClientError
from fleet import ROOT, Tenant
from programs import Runner, python
from raw import Raw
from s3 import BUCKET, Store
from waiting import eventually
from watched import Watched

DASHBOARD = json.loads((ROOT / "docs/grafana.json").read_text())

pytestmark = pytest.mark.needs("prometheus")


@pytest.fixture(scope="module")
def watched(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Watched]:
    with Watched(Path(tmp_path_factory.mktemp("watched")), "--tenants", "3") as it:
        yield it


def test_each_request_and_error_is_counted_once_in_the_fleet(watched: Watched) -> None:
    fleet, tenant = watched.fleet, watched.fleet.new_tenant()

    def total(series: str) -> float:
        return float(watched.query(f"sum(keelbox_{series}) or vector(0)")[0]["value"][1])

    wanted = {
        'requests_total{front="records"}': 2 * 6 + 1,
        'request_errors_total{front="records",word="ERR"}': 2 * 3,
        'request_errors_total{front="records",word="WRONGPASS"}': 1,
        'request_wait_seconds_count{front="records"}': 2 * 4,
        'connections{front="records"}': 2,
        'requests_total{front="files"}': 3,
        'request_errors_total{front="files"}': 1,
        'request_wait_seconds_count{front="files"}': 3,
    }
    clients = [Raw.logged_in(fleet, tenant, relayed) for relayed in (False, True)]
    for client in clients:
        client.pipeline(("SET", "key", "x"), ("INCR", "key"), ("NONSENSE",), ("GET", "key"))
        client.call("INCR", "key")
    Raw.stranger(fleet, tenant, relayed=True).call("AUTH", tenant.name, "wrong")
    store = Store.with_bucket(fleet, tenant, relayed=True)
    with pytest.raises(ClientError, match="NoSuchKey"):
        store.s3.get_object(Bucket=BUCKET, Key="missing")
    with pytest.raises(ClientError, match="SignatureDoesNotMatch"):
        Store(fleet, Tenant(tenant.name, "wrong", tenant.host)).s3.list_buckets()
    with suppress(AssertionError):
        eventually("all is scraped", lambda: {it: total(it) for it in wanted} == wanted)
    assert {it: total(it) for it in wanted} == wanted

    program = "import redis; open('file', 'w').write('x'); redis.Redis().eval('return {err=\"OOM\"}', 0)"
    Runner(fleet, tenant).finish(python(program), "--records=6379")
    for series in 'request_wait_seconds_count{front="volumes"}', 'request_errors_total{word="OOM"}':
        eventually(f"{series} counts the run", lambda: total(series))  # noqa: B023


def test_every_query_of_the_dashboard_has_an_answer_and_top_names_the_same_tenant(watched: Watched) -> None:
    queries = [target["expr"] for panel in DASHBOARD["panels"] for target in panel["targets"]]
    assert len(queries) >= len(DASHBOARD["panels"]) > 10

    def work(client: redis.Redis) -> None:
        client.set("key", "x")
        client.incr("key")

    with watched.doing(work):
        for query in queries:
            asked = query.replace("$__rate_interval", "5s").replace("$instance", ".*")

            def has_answer(asked: str = asked) -> bool:
                return any(it["value"][1] != "NaN" for it in watched.query(asked))

            eventually(f"{query} has an answer", has_answer)

        def names_it() -> bool:
            frame = watched.fleet.admin("top", "--frames", "1")
            lines = [r"^records +[1-9]\d* +[1-9]\d* .*ERR", r"^Busiest +t00000 \d", r"^Failing +t00000 \d"]
            return all(re.search(line, frame, re.MULTILINE) for line in lines)

        eventually("top names the tenant", names_it)
    eventually("an idle tenant is named no more", lambda: not watched.query('{tenant="t00000"}'))
