"""`archive recover` gives each name its own data, names whatever it leaves out, and lets nobody back in."""

import json
import time

import pytest
import redis
from archives import Archive, tenant_in
from disks import Disk
from fleet import KEELBOX
from installed import install
from lab import Labs
from test_archive import names, now
from test_archive_drill import recover_all, successor
from waiting import eventually, within


def lose(labs: Labs, archive: Archive, is_new: bool = True) -> Archive:
    """The same archive, with an empty fleet in place of its own."""
    archive.lab.kill(*filter(archive.lab.is_running, archive.lab.nodes))
    return Archive(successor(labs, archive.lab.folder, is_new=is_new), archive.url)


@pytest.mark.bug("B831")
def test_a_second_recovery_with_the_same_file_gives_new_secrets(labs: Labs) -> None:
    (archive := Archive.beside(labs.start())).once()
    [earlier] = recover_all(first := lose(labs, archive))
    second = lose(labs, first)
    (first.lab.folder / "secrets.json").rename(second.lab.folder / "secrets.json")
    [later] = recover_all(second)
    assert second.lab.insist(later, "DBSIZE") == 0
    with pytest.raises(redis.AuthenticationError):
        second.lab.redis(earlier, retry=None).ping()


@pytest.mark.bug("B832")
def test_a_lost_tenant_whose_new_name_is_another_lost_tenants_is_named(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start("--copies=1", hosts=2, tenants=0))
    for name in "acme", "acme-new":
        lab.admin("tenant", "create", name, "--host=host-1")
    archive.once()
    lab.kill("host-1")
    command = ["archive", "recover", "--of-hosts=host-1", "--suffix=-new", f"--out={labs.folder}/out"]
    assert "cannot recover acme: the name acme-new is taken" in archive.failure(*command)


@pytest.mark.bug("B832")
def test_an_earlier_recoverys_tenant_does_not_pass_for_this_ones(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start("--copies=1", hosts=2))
    [tenant] = lab.tenants
    command = ["archive", "recover", "--of-hosts", tenant.host, "--suffix=-new", f"--out={labs.folder}/out"]
    archive.once()
    archive.command(*command)
    lab.admin("tenant", "rotate-secret", f"{tenant.name}-new")
    assert "Recovered 0 tenants" in archive.command(*command)
    lab.insist(tenant, "SET", "key", "later")
    archive.once()
    assert f"an earlier run made {tenant.name}-new" in archive.failure(*command)


@pytest.mark.bug("B833")
def test_a_host_that_returns_does_not_undelete_its_tenant(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start("--copies=1", hosts=2))
    [other] = lab.others(deleted := lab.tenants[0])
    lab.insist(deleted, "SET", "key", "deleted")
    archive.once()
    # A host that has just started would soon read the heads again, and drop the tenant.
    time.sleep(15)
    with lab.paused(deleted.host):
        time.sleep(4)
        lab.admin("tenant", "delete", deleted.name, "--yes", "--skip-archive")
        lab.admin("tenant", "create", deleted.name, "--host", other, "--force")
        archive.once()
        noted = {it["id"]: it["deleted"] for it in archive.listed()}
    time.sleep(4)
    at = now()
    archive.once()
    assert {it["id"]: it["deleted"] for it in archive.listed()} == noted
    [back] = recover_all(new := lose(labs, archive), "--at", at)
    assert new.lab.insist(back, "DBSIZE") == 0


@pytest.mark.bug("B840")
def test_a_suspended_tenant_comes_back_suspended(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(tenants=2))
    eventually("nothing changes any more", lambda: "Made 0 points" in archive.once())
    lab.admin("tenant", "suspend", lab.tenants[1].name)
    archive.once()
    served, suspended = recover_all(new := lose(labs, archive))
    assert new.lab.insist(served, "DBSIZE") == 0
    with pytest.raises(redis.RedisError, match="suspended"):
        new.lab.redis(suspended, retry=None).dbsize()


def test_a_copy_of_one_suspended_tenant_is_not_suspended(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    lab.insist(tenant := lab.tenants[0], "SET", "key", "value")
    lab.admin("tenant", "suspend", tenant.name)
    archive.once()
    clone = tenant_in(lab.admin("tenant", "clone", tenant.name, "--as=clone", "--json"))
    for copy in clone, archive.recover(tenant.name, "back"):
        assert lab.insist(copy, "GET", "key") == b"value"
    with pytest.raises(redis.RedisError, match="suspended"):
        lab.redis(tenant, retry=None).dbsize()


@pytest.mark.bug("B840")
def test_no_tenant_is_recovered_while_a_revoked_operator_could_get_in(labs: Labs) -> None:
    def replace_admin(archive: Archive) -> None:
        lab = archive.lab
        lab.admin("admin", "issue", "heir", "--role=operator", "--out", heir := f"{lab.folder}/heir.toml")
        lab.cluster["admin_config"] = heir
        assert lab.operate("admin", "revoke", "admin", "--with-issued").returncode == 0

    replace_admin(archive := Archive.beside(labs.start()))
    assert archive.start("--once").wait() == 0
    new, recover = (
        lose(labs, archive, is_new=False),
        ["tenant", "recover", archive.lab.tenants[0].name, "--as=back", "--same-ledger"],
    )
    assert "keelbox admin revoke admin" in new.failure(*recover)
    assert not names(new.lab)
    replace_admin(new)
    new.command(*recover)
    assert names(new.lab) == {"back"}


@pytest.mark.bug("B1021")
def test_an_operator_of_the_authority_can_be_revoked_in_a_recovered_fleet(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start())
    lab.admin(
        "admin", "issue", "rescue", "--role=operator", f"--out={labs.folder}/rescue.toml", "--by-authority"
    )
    archive.once()
    (new := lose(labs, archive, is_new=False)).recover(lab.tenants[0].name, "back", "--same-ledger")
    assert "rescue" in new.lab.admin("admin", "list")
    new.lab.admin("admin", "revoke", "rescue")


@pytest.mark.bug("B923")
def test_a_damaged_shard_keeps_only_its_own_tenants_from_recovery(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(tenants=12))
    archive.once("--shards=2", "--share=1/2")
    whole = {it["name"] for it in archive.listed()}
    archive.once()
    [manifest] = archive.folder.glob("shards/0001/manifests/*")
    manifest.write_bytes(b"damage")
    listed = archive.failure("archive", "list")
    assert {it.name for it in lab.tenants if it.name in listed} == whole
    new = lose(labs, archive)
    assert "every tenant of shard 1" in new.failure("archive", "recover", f"--out={labs.folder}/out")
    assert names(new.lab) == whole


@pytest.mark.bug("B940")
def test_a_recovery_that_is_killed_keeps_its_points_times(labs: Labs) -> None:
    (archive := Archive.beside(labs.start(tenants=100))).once()
    times = {it["name"]: it["newest"] for it in archive.listed()}
    folder = (new := lose(labs, archive)).lab.folder
    command = ["archive", "recover", f"--from={archive.url}", f"--out={folder}/secrets.json"]
    first = new.lab.spawn(KEELBOX, f"--config={folder}", *command)
    assert within(60, lambda: len(list(folder.glob("*/tenants/*"))) > 120, pause=0.001)
    first.kill()
    recover_all(new)
    made = json.loads((folder / "secrets.json").read_text())["tenants"]
    assert {it["name"]: it["time"] for it in made} == times


@pytest.mark.bug("B1262")
def test_a_fleet_is_recovered_into_one_with_more_ledger_groups(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1, tenants=6))
    for tenant in lab.tenants:
        lab.insist(tenant, "SET", "key", tenant.name)
    archive.once()
    lab.kill(*lab.nodes)
    new = Archive(successor(labs, lab.folder, more_groups=2), archive.url)
    assert len(new.lab.status()["ledger"]) == 3
    values = {new.lab.insist(it, "GET", "key").decode() for it in recover_all(new)}
    assert values == {it.name for it in lab.tenants}
    assert "Made 6 points" in new.once()


@pytest.mark.bug("B1266")
def test_no_tenant_is_recovered_onto_a_drained_host(labs: Labs) -> None:
    (archive := Archive.beside(labs.start(hosts=1, tenants=6))).once()
    (new := lose(labs, archive)).lab.admin("host", "drain", "new-0")
    assert {it.host for it in recover_all(new)} == {"new-1", "new-2"}


@pytest.mark.bug("B1460")
def test_a_repeat_of_an_interrupted_recovery_does_not_mix_two_times(labs: Labs) -> None:
    archive, out = Archive.beside(lab := labs.start("--copies=1", hosts=2)), labs.folder / "out"
    [tenant] = lab.tenants
    command = ["archive", "recover", "--of-hosts", tenant.host, "--suffix=-new", f"--out={out}"]
    archive.once()
    archive.command(*command)
    # As a run leaves it that is killed before it hands its tenants over.
    whole = json.loads(out.read_text())
    out.write_text(json.dumps(whole | {"tenants": [], "ids": {}}))
    lab.insist(tenant, "SET", "key", "later")
    archive.once()
    assert f"an earlier run made {tenant.name}-new" in archive.failure(*command)
    assert json.loads(out.read_text())["tenants"] == whole["tenants"]


@pytest.mark.bug("B1476")
@pytest.mark.root
def test_a_recovery_ends_beside_a_full_host(labs: Labs) -> None:
    disks = {"host-0": Disk("tmpfs", 512)}
    archive = Archive.beside(lab := install(labs, replicas=1, tenants=0, top="copies = 1", disks=disks))
    lab.admin("tenant", "create", "acme", "--host=host-2")
    archive.once()
    lab.kill("host-2")
    disks["host-0"].fill(leave=0)
    eventually("it is full", lambda: "disk full" in lab.operate("status").stdout)
    command = ["archive", "recover", "--of-hosts=host-2", "--suffix=-new", f"--out={labs.folder}/out"]
    archive.command(*command)


@pytest.mark.bug("B1644")
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_name_whose_last_tenant_has_no_point_does_not_mean_the_one_before(
    labs: Labs, is_deleted: bool
) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    lab.insist(first := lab.tenants[0], "SET", "key", "the first's")
    archive.once()
    [listed] = archive.listed()
    lab.admin("tenant", "delete", first.name, "--yes", "--skip-archive")
    lab.admin("tenant", "create", first.name, "--force")
    if is_deleted:
        lab.admin("tenant", "delete", first.name, "--yes", "--skip-archive", "--id", lab.id_of(first.name))
    assert "has no point" in archive.failure("tenant", "recover", first.name, "--as=back")
    assert "has no point" in archive.failure("tenant", "recover", first.name, "--as=back", "--at=now")
    back = archive.recover(first.name, "back", "--at=now", "--id", listed["id"])
    assert lab.insist(back, "GET", "key") == b"the first's"


@pytest.mark.bug("B1800")
def test_no_command_takes_an_earlier_tenant_for_the_last_of_its_name(labs: Labs) -> None:
    archive, made, ids = Archive.beside(lab := labs.start(hosts=1, tenants=0)), [], []
    for customer in "first", "second":
        made.append(tenant_in(lab.admin("tenant", "create", "shop", "--json", "--force")))
        lab.insist(made[-1], "SET", "wallet", customer)
        ids.append(json.loads(lab.admin("tenant", "show", "shop", "--json"))["id"])
        if customer == "first":
            archive.once()
            lab.admin("tenant", "delete", "shop", "--yes", "--skip-archive")
    time.sleep(1)
    at = now()
    time.sleep(1)
    # At first only the ledger knows of the second.
    for _ in range(2):
        for command in "archive forget shop --yes", f"tenant recover shop --as=back --at={at}":
            said = archive.failure(*command.split())
            assert all(it in said for it in [*ids, "--id"]), said
        archive.once()
    assert lab.insist(archive.recover("shop", "last"), "GET", "wallet") == b"second"
    assert (
        lab.insist(archive.recover("shop", "old", f"--at={at}", "--id", ids[0]), "GET", "wallet") == b"first"
    )
    assert "Erased 1 point" in archive.command("archive", "forget", "shop", "--yes", "--id", ids[0])
    assert [it["id"] for it in archive.listed()] == ids[1:]
