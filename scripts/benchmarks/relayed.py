"""Long transfers through a relay, and their cost on both hosts. There is one copy, and no added delay."""

import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from local_fleet import Figures, Fleet, Options, cpu_seconds, fresh, shape
from places import Volume
from records import OK, keelbox, string
from volumes import BEGIN

MEGABYTES = 256
VALUE = os.urandom(1_000_000)


def values(fleet: Fleet, connections: int, is_writing: bool) -> None:
    def transfer(number: int) -> None:
        client, reply = keelbox(fleet, relayed=True).connect(), string(VALUE)
        for _ in range(MEGABYTES // connections):
            if is_writing:
                assert client.call("SET", number, VALUE) == OK
            else:
                assert client.call("GET", number) == reply

    with ThreadPoolExecutor(connections) as pool:
        list(pool.map(transfer, range(connections)))


def s3(fleet: Fleet, path: str, *flags: str) -> int:
    """Gives the length of the answer."""
    tenant = fleet.tenants[0]
    command = ["curl", "-fsS", "--cacert", fleet.ca, "--aws-sigv4", "aws:amz:us-east-1:s3", *flags]
    command += ["-u", f"{tenant.name}:{tenant.secret}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command += ["-o", os.devnull, "-w", "%{size_download}"]
    url = f"https://localhost:{fleet.port(tenant, 'files', relayed=True)}/{path}"
    return int(subprocess.check_output([*command, url]))


def download(fleet: Fleet) -> None:
    assert s3(fleet, "films/one") == MEGABYTES * len(VALUE)


def relayed_transfers(options: Options) -> Figures:
    with fresh(options, shape(2, 1, 1, rtt_ms=0)) as fleet:
        film = fleet.folder / "film"
        film.write_bytes(VALUE * MEGABYTES)
        s3(fleet, "films", "-X", "PUT")
        volume = Volume(fleet, [it for it in fleet.hosts.values() if it is not fleet.host])
        transfers: dict[str, Callable[[], object]] = {
            "SET of 1 MB, 8 connections": partial(values, fleet, 8, True),
            "GET of 1 MB, 8 connections": partial(values, fleet, 8, False),
            "GET of 1 MB, 1 connection": partial(values, fleet, 1, False),
            "S3 PUT": partial(s3, fleet, "films/one", "-T", str(film)),
            "S3 GET": partial(download, fleet),
            "volume write": partial(volume.run, f"{BEGIN}; head -c {MEGABYTES}MB /dev/zero >large"),
            "volume read": partial(volume.run, f"{BEGIN}; cmp -n {MEGABYTES}MB large /dev/zero"),
        }

        def spent() -> float:
            return sum(cpu_seconds(host["pid"]) for host in fleet.hosts.values())

        figures = {}
        for name, transfer in transfers.items():
            began, before = time.monotonic(), spent()
            transfer()
            figures[f"{name}: MB/s"] = MEGABYTES / (time.monotonic() - began)
            figures[f"{name}: processor ms a MB"] = 1000 * (spent() - before) / MEGABYTES
        return figures
