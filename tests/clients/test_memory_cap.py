"""The ways in which a few small requests once took gigabytes, or stopped a host."""

import contextlib
import json
import os
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from fleet import KEELBOX, Fleet, Tenant, running
from lab import Labs
from processes import Pid
from programs import eventually
from raw import Raw, encode

pytestmark = pytest.mark.flood

MIB = 1 << 20
CAP_MIB = 512
KEYS = [f"big{number}" for number in range(60)]


@pytest.fixture
def small_host(tmp_path: Path) -> Iterator[Fleet]:
    with running(tmp_path, "--hosts=1", "--tenants=5") as fleet:
        host = fleet.hosts["host-0"]
        host["pid"].kill()
        command = [*host["argv"], f"--memory={CAP_MIB}MiB", "--cache=16MiB"]
        with subprocess.Popen(command) as restarted:
            try:
                host["pid"] = Pid(restarted.pid)
                eventually(lambda: [state for state, _ in states(fleet)] == ["serving"] * 5)
                yield fleet
            finally:
                restarted.kill()


def transaction(*commands: bytes) -> bytes:
    return encode("MULTI") + b"".join(commands) + encode("EXEC")


def states(fleet: Fleet) -> list[tuple[str, int]]:
    command = [str(KEELBOX), "--config", fleet.cluster["admin_config"], "status", "--json"]
    tenants = json.loads(subprocess.run(command, capture_output=True).stdout)["tenants"]
    return [(tenant["state"], tenant["generation"]) for tenant in tenants]


def peak_mib(fleet: Fleet) -> int:
    status = Path(f"/proc/{fleet.hosts['host-0']['pid']}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


def fill(fleet: Fleet, tenant: Tenant) -> None:
    client = fleet.redis(tenant)
    for key in KEYS:
        client.set(key, os.urandom(MIB - 1000))
    client.mset({f"{number:03}" + "a" * 1000: 1 for number in range(100)})


@pytest.mark.parametrize(
    "abuse",
    [
        transaction(*(encode("APPEND", key, "x") for key in KEYS)),
        encode("MGET", *KEYS),
        encode("GET", KEYS[0]) * 100,
        transaction(*[encode("SCAN", 0, "MATCH", "*" + "a" * 500 + "b", "COUNT", 100)] * 600),
        encode("MSET", *(word for key in KEYS for word in (key, b"x" * MIB)))[: 3 * MIB],
    ],
    ids=["appends", "mget", "gets", "patterns", "unfinished"],
)
def test_greedy_tenants_stay_within_the_cap_and_fail_no_neighbour(small_host: Fleet, abuse: bytes) -> None:
    fleet, (quiet, *greedy) = small_host, small_host.tenants
    for tenant in greedy:
        fill(fleet, tenant)
    before, neighbour = states(fleet), Raw.logged_in(fleet, quiet)
    clients = [Raw.logged_in(fleet, tenant) for tenant in greedy for _ in range(75)]
    for client in clients:
        client.socket.settimeout(0.02)
        with contextlib.suppress(TimeoutError):
            client.send(abuse)
    for count in range(1, 300):
        assert neighbour.call("INCR", "count") == b":%d\r\n" % count
    assert Raw.logged_in(fleet, quiet).call("GET", "count") == b"$3\r\n299\r\n"
    assert peak_mib(fleet) < CAP_MIB
    assert states(fleet) == before


def test_a_costly_pattern_is_refused_or_cut_into_pages(fleet: Fleet, tenant: Tenant) -> None:
    client, keys = Raw.logged_in(fleet, tenant), [f"{number:03}" + "a" * 1000 for number in range(100)]
    assert client.call("CONFIG", "GET", "*" + "a" * (MIB - 1)).startswith(b"-ERR a pattern is over its limit")
    fleet.redis(tenant).mset(dict.fromkeys(keys, 1))
    pattern = "*" + "a" * 500
    assert not client.call("SCAN", 0, "MATCH", pattern, "COUNT", 100).startswith(b"*2\r\n$1\r\n0\r\n")
    assert [key.decode() for key in fleet.redis(tenant).scan_iter(pattern, count=100)] == keys


def test_copies_of_large_hashes_stay_within_the_cap(small_host: Fleet) -> None:
    fleet, fields = small_host, 480_000
    clients = [Raw.logged_in(fleet, tenant) for tenant in fleet.tenants[:3]]
    for first in range(0, fields, 20_000):
        request = encode("HSET", "hash", *(word for n in range(first, first + 20_000) for word in (n, "v")))
        for client in clients:
            client.send(request)
        assert [client.reply() for client in clients] == [b":20000\r\n"] * 3
    before = states(fleet)

    def copy(client: Raw) -> None:
        requests = [("COPY", "hash", "copy"), ("HSCAN", "copy", 0, "MATCH", "0*")]
        eventually(lambda: client.pipeline(*requests)[1].endswith(b"$1\r\n0\r\n$1\r\nv\r\n"))

    with ThreadPoolExecutor() as pool:
        list(pool.map(copy, clients))
    assert peak_mib(fleet) < CAP_MIB
    assert states(fleet) == before


@pytest.mark.bug("B3371")
def test_the_largest_write_is_charged_once_near_the_quota(labs: Labs) -> None:
    tenant = (lab := labs.start(hosts=1)).tenants[0]
    lab.admin("tenant", "set-quota", tenant.name, "50MiB")
    large = [word for key in KEYS for word in (key, bytes(MIB))]
    assert lab.connect(tenant)("MSET", *large).startswith("OOM")
