"""A node answers on its HTTP ports whatever year its clock shows."""

import subprocess
import sys

import pytest
from fleet import ROOT
from lab import Labs
from s3 import NO_RETRIES, Store
from waiting import eventually

YEAR = 365 * 86400


@pytest.mark.bug("B61")
@pytest.mark.parametrize("years", [9000, -100])
def test_a_host_whose_clock_http_cannot_write_serves_on(labs: Labs, years: int) -> None:
    library, offset = labs.folder / "clock.so", labs.folder / "offset"
    source = ROOT / "checks/hostile/src/host/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    offset.write_bytes((years * YEAR).to_bytes(8, sys.byteorder, signed=True))
    lab = labs.start(hosts=1)
    tenant = Store.with_bucket(lab, lab.tenants[0]).tenant
    lab.stop(tenant.host)
    lab.start(tenant.host, env={"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(offset)})
    eventually(
        "it is well or ends",
        lambda: lab.monitor(tenant.host, "/health")[0] == 200 or not lab.is_running(tenant.host),
    )
    assert lab.is_running(tenant.host)
    lab.insist(tenant, "SET", "key", 1)
    store = Store(lab, tenant, config=NO_RETRIES)
    store.put("key", b"data")
    assert store.get("key") == b"data"
