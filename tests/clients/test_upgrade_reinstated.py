"""Fleets whose ledger had gone back, as 0.3.0 left them. Never change an archive.

Each was made by running this file with KEELBOX_BIN set to that release, and tests/clients on PYTHONPATH.
"""

import json
import shutil
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from fleet import Fleet
from test_upgrade import HOUR, MADE_AT, lay_out, settled, started, succeeds
from waiting import eventually

REINSTATED = Path(__file__).parent / "rewound/reinstated-0.3.0.tar.xz"
OUTRUN = Path(__file__).parent / "rewound/outrun-0.3.0.tar.xz"


@pytest.mark.bug("B53")
def test_a_tenant_that_an_earlier_release_reinstated_is_served(tmp_path: Path) -> None:
    subprocess.run(["tar", "-xf", REINSTATED, "--no-same-owner", "-C", tmp_path], check=True)
    for hours in 1, 2:
        with started(tmp_path, MADE_AT + hours * HOUR):
            fleet = settled(tmp_path, tenants=1)
            assert fleet.redis(fleet.tenants[0]).mget("a", "b", "c") == [b"1", b"2", b"3"]
            assert "No host that answers has seen anything" in succeeds(tmp_path, "reinstate")


@pytest.mark.bug("B134")
def test_a_rewind_across_an_earlier_releases_fences_is_mended_by_a_choice(
    tmp_path: Path,
) -> None:
    subprocess.run(["tar", "-xf", OUTRUN, "--no-same-owner", "-C", tmp_path], check=True)
    with started(tmp_path, MADE_AT + HOUR):
        eventually("it is refused", lambda: "gone back" in succeeds(tmp_path, "status"))
        # The head that the archive's three hosts have seen.
        succeeds(tmp_path, "reinstate", "acme", "--keep", "3b6eb57f6ba1", "--yes")
        fleet = settled(tmp_path, tenants=1)
        assert fleet.redis(fleet.tenants[0]).mget("a", "b") == [b"1", b"2"]


def lose_a_write(folder: Path, boots: int = 1) -> None:
    """Leaves a stopped fleet whose ledger lacks the second of two writes, and so many boots."""
    cluster = lay_out(folder)
    replicas = [folder / "disks" / it["name"] for it in cluster["ledger"]]

    def write(key: str, value: int) -> None:
        fleet = settled(folder, tenants=1)
        fleet.redis(fleet.tenants[0]).set(key, value)
        # The hosts save their heads.
        time.sleep(3)

    with started(folder, MADE_AT):
        settled(folder, tenants=0)
        made = succeeds(folder, "tenant", "create", "acme", "--host", "host-0", "--json")
        (folder / "cluster.json").write_text(json.dumps(cluster | {"tenants": [json.loads(made)]}))
        write("a", 1)
    for disk in replicas:
        shutil.copytree(disk, disk.with_suffix(".old"))
    for boot in range(boots):
        with started(folder, MADE_AT + 60 + 10 * boot):
            write("b", 2)
    for disk in replicas:
        shutil.rmtree(disk)
        disk.with_suffix(".old").rename(disk)


def reinstate_without_a_mirror(folder: Path) -> None:
    lose_a_write(folder)
    listing = folder / "cluster.json"
    cluster = json.loads(listing.read_text())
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


def store(archive: Path, make: Callable[[Path], None]) -> None:
    if not archive.exists():
        with tempfile.TemporaryDirectory() as scratch:
            make(Path(scratch))
            left_out = ("ballast", "nodes.log", "clock.so", "clock.offset")
            with tarfile.open(archive, "x:xz") as stored:
                stored.add(scratch, ".", filter=lambda it: None if it.name.endswith(left_out) else it)


if __name__ == "__main__":
    store(REINSTATED, reinstate_without_a_mirror)
    store(OUTRUN, lambda folder: lose_a_write(folder, boots=4))
