"""A tenant that 0.3.0 reinstated while a mirror was down, as that release left it. Never change the archive.

It was made by running this file with KEELBOX_BIN set to that release, and tests/clients on PYTHONPATH.
"""

import json
import shutil
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

import pytest
from fleet import Fleet
from test_upgrade import HOUR, MADE_AT, lay_out, settled, started, succeeds
from waiting import eventually

ARCHIVE = Path(__file__).with_name("reinstated-0.3.0.tar.xz")


@pytest.mark.bug("B53")
def test_a_tenant_that_an_earlier_release_reinstated_is_served(tmp_path: Path) -> None:
    subprocess.run(["tar", "-xf", ARCHIVE, "--no-same-owner", "-C", tmp_path], check=True)
    for hours in 1, 2:
        with started(tmp_path, MADE_AT + hours * HOUR):
            fleet = settled(tmp_path, tenants=1)
            assert fleet.redis(fleet.tenants[0]).mget("a", "b", "c") == [b"1", b"2", b"3"]
            assert "No host that answers has seen anything" in succeeds(tmp_path, "reinstate")


def reinstate_without_a_mirror(folder: Path) -> None:
    cluster, listing = lay_out(folder), folder / "cluster.json"
    replicas = [folder / "disks" / it["name"] for it in cluster["ledger"]]

    def write(key: str, value: int) -> None:
        fleet = settled(folder, tenants=1)
        fleet.redis(fleet.tenants[0]).set(key, value)
        # The hosts save their heads.
        time.sleep(3)

    with started(folder, MADE_AT):
        settled(folder, tenants=0)
        cluster["tenants"] = [
            json.loads(succeeds(folder, "tenant", "create", "acme", "--host", "host-0", "--json"))
        ]
        listing.write_text(json.dumps(cluster))
        write("a", 1)
    for disk in replicas:
        shutil.copytree(disk, disk.with_suffix(".old"))
    with started(folder, MADE_AT + 60):
        write("b", 2)
    for disk in replicas:
        shutil.rmtree(disk)
        disk.with_suffix(".old").rename(disk)
    listing.write_text(json.dumps(cluster | {"hosts": cluster["hosts"][:2]}))
    with started(folder, MADE_AT + 120):
        eventually("it is refused", lambda: "gone back" in succeeds(folder, "status"))
        time.sleep(3)
        succeeds(folder, "reinstate", "--yes")
        eventually("it is served", lambda: '"serving"' in succeeds(folder, "status", "--json"))
        fleet = Fleet(folder)
        fleet.ca = str(folder / "ca.pem")
        fleet.redis(fleet.tenants[0]).set("c", 3)
        time.sleep(3)
    listing.write_text(json.dumps(cluster))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        reinstate_without_a_mirror(Path(scratch))
        left_out = ("ballast", "nodes.log", "clock.so", "clock.offset")
        with tarfile.open(ARCHIVE, "x:xz") as stored:
            stored.add(scratch, ".", filter=lambda it: None if it.name.endswith(left_out) else it)
