"""`tenant rekey`, on a fleet that release 0.9.0 left, and what `host revoke` says of secrets."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest
import redis
from fleet import Fleet, Tenant
from lab import Labs, via
from test_upgrade import HOUR, MADE_AT, assert_holds_everything, keelbox, settled, started, succeeds
from waiting import eventually

# Long enough for any machine, since nothing here is timed.
PATIENTLY = ("--timeout", "120s")


def write_until(done: Event, fleet: Fleet, tenant: Tenant) -> list[str]:
    """Returns the keys whose writes were acknowledged. The last was sent once `done` was set."""
    acknowledged: list[str] = []
    records, is_last = fleet.redis(tenant), False
    while not is_last:
        key, is_last = f"load:rekey:{len(acknowledged)}", done.wait(0.01)
        try:
            records.set(key, key)
            acknowledged.append(key)
        except redis.RedisError:
            pass
    return acknowledged


def readers(folder: Path) -> list[list[str] | None]:
    return [it["readers"] for it in json.loads(succeeds(folder, "status", "--json"))["tenants"]]


def test_tenants_of_0_9_0_get_keys_of_their_own_while_they_are_served(tmp_path: Path) -> None:
    archive = Path(__file__).parent / "upgrades/0.9.0.tar.xz"
    subprocess.run(["tar", "-xf", archive, "--no-same-owner", "-C", tmp_path], check=True)
    told = json.loads((tmp_path / "told.json").read_text())
    with started(tmp_path, MADE_AT + HOUR):
        settled(tmp_path, tenants=2)
        assert "upgrade finish" in keelbox(tmp_path, "tenant", "rekey", "busy").stderr
        succeeds(tmp_path, *PATIENTLY, "upgrade", "finish")
        assert "keelbox init" in keelbox(tmp_path, *PATIENTLY, "tenant", "rekey", "busy").stderr
    succeeds(tmp_path, "init", "fleet.toml", "--out", ".")
    with started(tmp_path, MADE_AT + 2 * HOUR), ThreadPoolExecutor() as pool:
        fleet, done = settled(tmp_path, tenants=2), Event()
        busy, saved = fleet.tenants
        eventually("both are open to all", lambda: readers(tmp_path) == [None, None])
        writing = pool.submit(write_until, done, fleet, busy)
        try:
            assert succeeds(tmp_path, *PATIENTLY, "tenant", "rekey", "--exposed").count("has a new key") == 2
            assert "has a new key" not in succeeds(tmp_path, *PATIENTLY, "tenant", "rekey", "--exposed")
        finally:
            done.set()
        acknowledged = writing.result() + told["acknowledged"]
        eventually("each has three readers", lambda: [len(it or []) for it in readers(tmp_path)] == [3, 3])
    with started(tmp_path, MADE_AT + 3 * HOUR):
        fleet = settled(tmp_path, tenants=2)
        assert_holds_everything(fleet, busy, {})
        assert_holds_everything(fleet, saved, {b"after the backup": b"1"})
        assert fleet.redis(busy).mget(acknowledged) == [key.encode() for key in acknowledged]
        audit = succeeds(tmp_path, *PATIENTLY, "audit", busy.name, "--receipt", told["receipt"])
        assert "descends" in audit and "changed the key" in audit


@pytest.mark.bug("B3141")
def test_revoking_a_host_that_has_only_relayed_says_that_it_may_know_secrets(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [tenant] = lab.tenants
    [relay] = set(lab.hosts) - {tenant.host}
    assert lab.insist(via(tenant, relay), "SET", "key", 1) == "OK"
    assert "may know any tenant's secrets" in lab.admin("host", "revoke", relay, "--yes", "--force")


@pytest.mark.bug("B3141")
def test_revoking_a_host_lists_and_rekeys_the_source_of_a_clone_that_it_has_built(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [source] = lab.tenants
    lab.admin("tenant", "create", "bystander", f"--host={source.host}")
    [builder] = set(lab.hosts) - {source.host}
    lab.admin("tenant", "clone", source.name, "--as=copy", f"--host={builder}")
    said = lab.admin("host", "revoke", builder, "--yes", "--force")
    assert "copy" in said.split()
    assert source.name in said.split(), "the source stays unlisted"
    assert f"{source.name} has a new key" in said and "bystander" not in said
    # The secret that the lent key opened outlasts the rekey.
    said = lab.admin("host", "revoke", builder, "--yes")
    assert source.name in said.split() and "has a new key" not in said
    lab.admin("tenant", "rotate-secret", source.name)
    assert source.name not in lab.admin("host", "revoke", builder, "--yes").split()


@pytest.mark.bug("B3141")
def test_a_lent_key_that_a_revocation_could_not_change_counts_as_exposed(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    [source] = lab.tenants
    [builder] = set(lab.hosts) - {source.host}
    lab.admin("tenant", "clone", source.name, "--as=copy", f"--host={builder}")
    lab.admin("tenant", "delete", "copy", "--yes")
    (lab.folder / "authority.toml").rename(labs.folder / "offline")
    lab.kill(source.host)
    assert "is still exposed" in lab.admin("host", "revoke", builder, "--yes", "--force", "--timeout=3s")
    lab.start(source.host)
    assert f"{source.name} has a new key" in lab.admin("tenant", "rekey", "--exposed", *PATIENTLY)
    assert "has a new key" not in lab.admin("tenant", "rekey", "--exposed")
