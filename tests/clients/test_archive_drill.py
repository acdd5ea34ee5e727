"""The runbook's drill for a lost fleet: all that is left is authority.toml, and an archive or a backup.

The golden archive is of the fleet in upgrades/0.4.0.tar.xz. Never change it.
"""

import json
import shutil
import subprocess
import tomllib
from contextlib import closing
from pathlib import Path
from typing import Any

import pytest
from archives import Archive, tenant_in
from fleet import KEELBOX, ROOT, Tenant
from lab import Lab, Labs
from programs import Runner, free_port, python
from test_upgrade import (
    CHECK_VOLUME,
    HOUR,
    MADE_AT,
    NODES,
    assert_holds_everything,
    assert_holds_hashes_and_lifetimes,
    succeeds,
    wall_clock,
)
from waiting import eventually, within

RELEASES = ROOT / "tests/clients/upgrades"


def unpack(tar: Path, folder: Path, *names: str) -> None:
    subprocess.run(["tar", "-xf", tar, "--no-same-owner", "-C", folder, *names], check=True)


def successor(
    labs: Labs, lost: Path, now: int | None = None, more_groups: int = 0, is_new: bool = True
) -> Lab:
    """A new fleet from the authority.toml in `lost`, with other hosts and ports, and empty disks."""
    shutil.copy(lost / "authority.toml", folder := labs.new_folder())
    before = tomllib.loads((folder / "authority.toml").read_text())["plan"]
    plan = f"ledger_groups = {before['ledger_groups'] + more_groups}\n"
    cluster: dict[str, Any] = {"ca": f"{folder}/ca.pem", "admin_config": str(folder), "tenants": []}
    for table, role, names in [
        ("replica", "ledger", [it["name"] for it in before["replica"]]),
        ("host", "enclave", ["new-0", "new-1", "new-2"]),
    ]:
        for name in names:
            ports = {service: free_port() for service in NODES[table]}
            plan += f'[[{table}]]\nname = "{name}"\naddress = "127.0.0.1"\n'
            plan += "".join(f"ports.{service} = {port}\n" for service, port in ports.items())
            listen = {service: f"127.0.0.1:{port}" for service, port in ports.items()}
            files = {
                "bundle": f"nodes/{name}/bundle",
                "platform-key": f"nodes/{name}/platform.key",
                "disk": name,
            }
            argv = [str(KEELBOX), role, *(f"--{flag}={folder / path}" for flag, path in files.items())]
            argv += ["--threads=2", *(f"--{service}={address}" for service, address in listen.items())]
            node = {"name": name, "argv": argv, "listen": listen, "log": f"{folder}/{name}.log", "pid": None}
            cluster.setdefault("hosts" if table == "host" else "ledger", []).append(node)
    (folder / "fleet.toml").write_text(plan)
    (folder / "cluster.json").write_text(json.dumps(cluster))
    succeeds(folder, "init", "fleet.toml", "--out", ".", *(["--new-ledger"] if is_new else []))
    for replica in cluster["ledger"]:
        succeeds(folder, "format-ledger", *replica["argv"][2:5])
    lab = labs.enter_context(closing(Lab(folder, labs, {}, KEELBOX)))
    lab.start(*lab.nodes, env=labs.enter_context(wall_clock(folder, now)))
    eventually("the hosts are ready", lambda: all(lab.monitor(it, "/health")[0] == 200 for it in lab.hosts))
    return lab


def recover_all(archive: Archive, *flags: str) -> list[Tenant]:
    archive.command("archive", "recover", *flags, "--out", out := archive.lab.folder / "secrets.json")
    return [tenant_in(it) for it in json.loads(out.read_text())["tenants"]]


@pytest.mark.parametrize("release", sorted(RELEASES.iterdir()), ids=lambda path: path.name)
def test_a_backup_of_any_release_comes_back_in_a_new_fleet(labs: Labs, release: Path) -> None:
    unpack(release, labs.folder, "./authority.toml", "./saved.backup")
    is_first_release = release.name == "0.1.0.tar.xz"
    lab = successor(labs, labs.folder, None if is_first_release else MADE_AT + HOUR)
    new = Archive(lab, f"{labs.folder}/saved.backup").recover("saved", "new")
    assert_holds_everything(lab, new, {})
    if not is_first_release:
        assert_holds_hashes_and_lifetimes(lab.redis(new))
        assert Runner(lab, new).output(python(CHECK_VOLUME)) == "0\n"


def test_an_archive_of_format_1_comes_back_in_a_new_fleet(labs: Labs) -> None:
    unpack(RELEASES / "0.4.0.tar.xz", labs.folder, "./authority.toml")
    unpack(ROOT / "crates/archive/golden/archive-1.tar.xz", labs.folder)
    archive = Archive(lab := successor(labs, labs.folder, MADE_AT + 2 * HOUR), f"{labs.folder}/archive")
    assert "is whole: 3 tenants, 5 points" in archive.command("archive", "verify")
    busy, saved = recover_all(archive)
    assert_holds_everything(lab, busy, {b"archived": b"3"})
    assert_holds_everything(lab, saved, {b"after the backup": b"1"})
    assert_holds_hashes_and_lifetimes(lab.redis(busy))
    assert Runner(lab, saved).output(python(CHECK_VOLUME)) == "0\n"
    archive.once()
    assert "is whole: 5 tenants" in archive.command("archive", "verify")


@pytest.mark.parametrize(("version", "points"), [(2, "1 point"), (3, "2 points")])
def test_an_archive_with_a_later_root_is_whole(labs: Labs, version: int, points: str) -> None:
    unpack(ROOT / f"crates/archive/golden/archive-{version}.tar.xz", labs.folder)
    said = subprocess.check_output([KEELBOX, "archive", "verify", f"--from={labs.folder}/archive"])
    assert f"is whole: 1 tenant, {points}".encode() in said


def test_a_lost_fleet_comes_back_though_the_command_is_killed(labs: Labs) -> None:
    archive = Archive.beside(old := labs.start(tenants=100))
    for tenant in old.tenants:
        old.insist(tenant, "SET", "name", tenant.name)
    archive.once()
    old.admin("tenant", "set-quota", "t00000", "3MiB")
    old.admin("tenant", "delete", "t00099", "--yes", "--skip-archive")
    archive.once()
    old.kill(*old.nodes)

    new = successor(labs, old.folder)
    command = ["archive", "recover", f"--from={archive.url}", f"--out={new.folder}/secrets.json"]
    first = new.spawn(KEELBOX, f"--config={new.folder}", *command)
    assert within(60, lambda: len(list(new.folder.glob("*/tenants/*"))) > 90, pause=0.001)
    first.kill()
    made = recover_all(Archive(new, archive.url))
    assert [new.insist(it, "GET", "name") for it in made] == [b"t%05d" % number for number in range(99)]
    assert json.loads(new.admin("tenant", "show", "t00000", "--json"))["quota_bytes"] == 3 << 20
    new.settle()
    assert len(new.status()["tenants"]) == 99


def test_another_fleet_cannot_open_the_archive(labs: Labs) -> None:
    unpack(ROOT / "crates/archive/golden/archive-1.tar.xz", labs.folder)
    archive = Archive(labs.start(hosts=1, tenants=0), f"{labs.folder}/archive")
    assert "the same authority.toml" in archive.failure("tenant", "recover", "busy", "--as=busy")
    assert archive.lab.status()["tenants"] == []
