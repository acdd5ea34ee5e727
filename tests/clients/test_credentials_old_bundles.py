"""Nodes that start from the bundles and disks of before a revocation or a suspension undo neither."""

import shutil
import subprocess
from dataclasses import replace
from pathlib import Path

import pytest
from fleet import KEELBOX
from installed import install
from lab import Lab, Labs, via
from s3 import Store, refused
from test_administrators import LOOK, first_of
from test_credentials_faults import check, verdicts, withdraw

pytestmark = pytest.mark.root
SETTINGS = 'copies = 2\nclient_names = ["localhost"]'


def bundle(lab: Lab, node: str) -> Path:
    return lab.folder / "fleet/nodes" / node / "bundle"


def save(lab: Lab, *nodes: str) -> None:
    with lab.paused(*nodes):
        for node in nodes:
            for folder in lab.disk(node), bundle(lab, node).parent:
                shutil.copytree(folder, folder.with_suffix(".old"), ignore=shutil.ignore_patterns("ballast"))


def renew_bundles(lab: Lab) -> None:
    """The hosts restart with bundles that ask for one more copy."""
    fleet_file = lab.folder / "fleet.toml"
    fleet_file.write_text(fleet_file.read_text().replace("copies = 2", "copies = 3"))
    old = {bundle(lab, host).read_bytes() for host in lab.hosts}
    subprocess.run([KEELBOX, "init", fleet_file, "--out", lab.folder / "fleet"], check=True)
    assert not old & {bundle(lab, host).read_bytes() for host in lab.hosts}
    lab.kill(*lab.hosts)
    lab.start(*lab.hosts)
    lab.settle()


def go_back(lab: Lab, *nodes: str) -> None:
    lab.kill(*nodes)
    for node in nodes:
        for folder in lab.disk(node), bundle(lab, node).parent:
            shutil.rmtree(folder)
            folder.with_suffix(".old").rename(folder)
    lab.start(*nodes)


def test_no_secret_administrator_or_suspended_tenant_comes_back(labs: Labs) -> None:
    lab = install(labs, top=SETTINGS)
    rotated, first, nodes = lab.tenants[0], first_of(lab), [*lab.hosts, "ledger-0"]
    leaked, left = lab.add_credential(rotated, "leaked"), first.issue("left", "operator")
    assert lab.insist(leaked, "SET", "key", "value") == "OK"
    save(lab, *nodes)
    renew_bundles(lab)
    tenant = replace(rotated, secret=left.json(f"tenant rotate-secret {rotated.name}")["secret"])
    withdraw(lab, tenant)
    first.json("admin revoke left")

    go_back(lab, *nodes)
    for line in [f"tenant resume {tenant.name}", f"tenant delete {tenant.name} --yes", *LOOK]:
        assert "revoked" in left.run(line).stderr, line
    assert first.active() == ["admin"]
    assert verdicts(lab, rotated) == {"WRONGPASS"}
    for host in lab.hosts:
        for who, code in [(tenant, "AllAccessDisabled"), (leaked, "SignatureDoesNotMatch")]:
            with refused(code):
                Store(lab, via(who, host)).s3.list_buckets()
    check(lab, tenant, leaked)


def test_a_revoked_host_does_not_come_back(labs: Labs) -> None:
    lab = install(labs, hosts=4, top=SETTINGS)
    tenant = lab.tenants[0]
    assert lab.insist(tenant, "SET", "key", "old") == "OK"
    save(lab, tenant.host, "ledger-0")
    renew_bundles(lab)
    lab.admin("host", "revoke", tenant.host, "--yes", "--force")
    assert lab.insist(tenant, "SET", "key", "new") == "OK"

    go_back(lab, tenant.host, "ledger-0")
    while lab.processes[tenant.host].poll() is None:
        assert lab.ask(tenant, "GET", "key") != b"old"
    assert lab.processes[tenant.host].returncode == 78
    assert lab.insist(tenant, "GET", "key") == b"new"
