"""What a host's copies take counts against its cap on memory."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from fleet import Tenant
from lab import Labs
from raw import encode

CAP_MIB, MOST_TENANTS = 640, 3072


@pytest.mark.bug("B62")
@pytest.mark.timeout(600)
@pytest.mark.flood
def test_a_host_with_all_the_tenants_that_it_takes_stays_within_its_cap(labs: Labs) -> None:
    """Fills every other part of the memory too: the cache, the unfolded commits and the pool."""
    lab = labs.start(hosts=1, tenants=5)
    lab.stop("host-0")
    lab.start("host-0", flags=[f"--memory={CAP_MIB}MiB"])
    reader, *greedy = lab.tenants
    file = lab.folder / "load/cluster.json"
    lab.settle()
    lab.admin("tenant", "create-many", str(MOST_TENANTS - 5), "--prefix=idle", "--out", str(file))
    crowd = [Tenant(it["name"], it["secret"], it["host"]) for it in json.loads(file.read_text())["tenants"]]

    client = lab.connect(reader)
    for first in range(0, 10_000, 100):
        client.many([("SET", number, os.urandom(30_000)) for number in range(first, first + 100)])
    time.sleep(12)
    for first in range(0, 10_000, 100):
        client.many([("GET", number) for number in range(first, first + 100)] * 2)

    for tenant in greedy:
        lab.insist(tenant, "SET", "large", bytes(1 << 20))
    for hoarder in [lab.connect(tenant, receive_buffer=4096) for tenant in greedy for _ in range(50)]:
        lab.ending.callback(hoarder.close)
        hoarder.send(encode("GET", "large") * 20)
    for tenant in crowd[:40]:
        lab.ask(tenant, "SET", "large", bytes(1 << 20))
        for _ in range(3):
            with suppress(OSError):
                lab.ending.callback((hoarder := lab.connect(tenant, receive_buffer=4096)).close)
                hoarder.send(encode("GET", "large") * 20)
    time.sleep(3)

    def write(tenant: Tenant) -> None:
        with suppress(OSError), closing(lab.connect(tenant)) as writer:
            writer("MSET", *(word for _ in range(400) for word in (os.urandom(16), bytes(100))))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(write, crowd * 3))
    assert lab.resident_mib("host-0", "VmHWM") < CAP_MIB
