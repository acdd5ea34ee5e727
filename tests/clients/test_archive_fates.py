"""An archive knows who was deleted, suspended and revoked, and takes nobody else for that."""

import shutil
import time

import pytest
import redis
from archives import Archive
from lab import Lab, Labs
from test_archive import names, now
from test_archive_drill import recover_all, successor
from test_archive_recoveries import lose
from waiting import eventually, within


@pytest.mark.bug("B1061")
def test_a_lost_fleets_tenant_is_kept_until_its_successor_has_a_point(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    lab.insist(lab.tenants[0], "SET", "key", "value")
    archive.once()
    recover_all(first := lose(labs, archive))
    first.lab.kill(*first.lab.hosts)
    first.failure("archive", "run", "--once", "--timeout=2s")
    [back] = recover_all(second := lose(labs, first))
    assert second.lab.insist(back, "GET", "key") == b"value"
    second.once()
    assert [bool(it["deleted"]) for it in second.listed()] == [True, False]


@pytest.mark.bug("B1061")
def test_a_deletion_is_noted_though_the_names_next_tenant_has_no_point(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    lab.admin("tenant", "delete", name := lab.tenants[0].name, "--yes", "--skip-archive")
    lab.admin("tenant", "create", name, "--force")
    lab.kill(*lab.hosts)
    archive.start("--every=100ms")
    eventually("it is noted", lambda: archive.listed()[0]["deleted"])
    ran = lose(labs, archive).attempt("archive", "recover", f"--out={labs.folder}/out")
    assert "Recovered 0 tenants" in ran.stdout and f"{name} is left out" in ran.stderr


@pytest.mark.bug("B1062")
def test_a_recovery_at_a_time_does_not_guess_who_had_a_name(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    [point] = archive.listed(name := lab.tenants[0].name)
    lab.admin("tenant", "delete", name, "--yes", "--skip-archive")
    lab.admin("tenant", "create", name, "--force")
    time.sleep(2)
    at = now()
    time.sleep(1)
    archive.once()
    new = lose(labs, archive)
    assert name in new.failure("archive", "recover", "--at", at, f"--out={labs.folder}/out")
    assert name in new.failure("archive", "recover", "--at", point["time"], f"--out={labs.folder}/out")
    assert not names(new.lab)
    new.recover(name, name, "--at", point["time"], "--id", point["id"])


def rewind_to_before_a_names_reuse(labs: Labs, lab: Lab) -> tuple[Archive, str]:
    """It leaves the replicas stopped."""
    archive = Archive.beside(lab)
    lab.admin("tenant", "delete", name := lab.tenants[0].name, "--yes")
    lab.kill(*lab.replicas)
    for replica in lab.replicas:
        shutil.copytree(lab.disk(replica), labs.folder / f"old-{replica}")
    lab.start(*lab.replicas)
    lab.admin("tenant", "create", name)
    archive.once()
    lab.kill(*lab.replicas)
    for replica in lab.replicas:
        shutil.rmtree(lab.disk(replica))
        (labs.folder / f"old-{replica}").rename(lab.disk(replica))
    return archive, name


@pytest.mark.bug("B1953")
def test_an_earlier_tenants_tombstone_does_not_mark_one_whose_host_is_unheard(labs: Labs) -> None:
    archive, _ = rewind_to_before_a_names_reuse(labs, labs.start())
    (lab := archive.lab).kill(*lab.hosts)
    lab.start(*lab.replicas)
    archive.once()
    assert [it["deleted"] for it in archive.listed()] == [None]


@pytest.mark.bug("B1063")
@pytest.mark.bug("B1281")
def test_an_earlier_tenants_tombstone_does_not_excuse_one_that_the_ledger_has_lost(labs: Labs) -> None:
    archive, name = rewind_to_before_a_names_reuse(labs, labs.start())
    (lab := archive.lab).start(*lab.replicas)
    assert f"{name} has no new point" in archive.failure("archive", "run", "--once", "--timeout=10s")
    assert [it["deleted"] for it in archive.listed()] == [None]
    assert within(30, lambda: [it["state"] for it in lab.status()["tenants"]] == ["refused"])


@pytest.mark.bug("B2361")
def test_a_host_that_the_ledger_has_not_heard_yet_is_asked_what_it_keeps(labs: Labs) -> None:
    lab = labs.start()
    ways = {replica: lab.proxy(lab.address(replica, "peers")) for replica in lab.replicas}
    lab.stop(*lab.hosts)
    lab.start(*lab.hosts, flags=[f"--via={to}=127.0.0.1:{way.address[1]}" for to, way in ways.items()])
    lab.settle()
    archive, name = rewind_to_before_a_names_reuse(labs, lab)
    for way in ways.values():
        way.flowing.clear()
    lab.start(*lab.replicas)
    assert f"{name} has no new point" in archive.failure("archive", "run", "--once", "--timeout=10s")


@pytest.mark.bug("B1064")
def test_a_damaged_decree_is_mended_and_stops_no_recovery(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    lab.admin("admin", "issue", "billing", "--role=viewer", "--out", f"{lab.folder}/billing.toml")
    archive.once()
    [decree] = archive.folder.glob("administrators/*")
    decree.with_name(".DS_Store").touch()
    decree.write_bytes(b"damage")
    assert decree.name in archive.failure("archive", "verify")
    archive.once()
    archive.command("archive", "verify")
    decree.write_bytes(b"damage")
    archive.recover(name := lab.tenants[0].name, "back")
    new = lose(labs, archive)
    assert decree.name in new.failure("archive", "recover", f"--out={labs.folder}/out")
    assert names(new.lab) == {name}


@pytest.mark.bug("B1067")
@pytest.mark.parametrize("is_new", [True, False], ids=["a new ledger", "the same id"])
def test_a_revoked_host_cannot_join_the_recovered_fleet(labs: Labs, is_new: bool) -> None:
    archive = Archive.beside(lab := labs.start(tenants=0))
    lab.kill(stolen := "host-2")
    lab.admin("host", "revoke", stolen, "--yes", "--force")
    assert archive.start("--once").wait() == 0
    recover_all(new := lose(labs, archive, is_new))
    shutil.rmtree(lab.disk(stolen))
    lab.disk(stolen).mkdir()
    [argv] = [it["argv"] for it in lab.cluster["hosts"] if it["name"] == stolen]
    routes = [f"--via={it['name']}={it['listen']['peers']}" for it in new.lab.cluster["ledger"]]
    with (log := labs.folder / "stolen.log").open("w") as output:
        host = new.lab.spawn(
            *(it for it in argv if not it.startswith("--via")), *routes, stdout=output, stderr=output
        )
    if is_new:
        eventually("it is turned away", lambda: "another ledger" in log.read_text(), 20)
        assert stolen not in [it["name"] for it in new.lab.status()["hosts"]]
    else:
        eventually("it is turned away", host.poll, 20)
        assert "revoked" in log.read_text()


@pytest.mark.bug("B1068")
def test_a_tenant_that_is_suspended_while_its_host_is_down_comes_back_suspended(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start("--copies=1", hosts=2))).once()
    lab.kill(lab.tenants[0].host)
    lab.admin("tenant", "suspend", lab.tenants[0].name)
    assert archive.start("--once", "--timeout=3s").wait() == 1
    [back] = recover_all(new := lose(labs, archive))
    with pytest.raises(redis.RedisError, match="suspended"):
        new.lab.redis(back, retry=None).dbsize()


@pytest.mark.bug("B1075")
def test_a_tenants_own_successor_does_not_stop_its_recovery_at_an_earlier_time(labs: Labs) -> None:
    (archive := Archive.beside(labs.start(hosts=1))).once()
    time.sleep(2)
    at = now()
    time.sleep(1)
    recover_all(first := lose(labs, archive))
    first.once()
    assert len(recover_all(lose(labs, first), "--at", at)) == 1


@pytest.mark.bug("B1464")
def test_a_ledger_that_lacks_the_date_does_not_void_the_dates_of_ids(labs: Labs) -> None:
    archive, at = Archive.beside(lab := labs.start(hosts=1, tenants=0)), now()
    time.sleep(3)
    lab.admin("tenant", "create", "later")
    archive.once()
    lab.kill(*lab.nodes)
    new = Archive(successor(labs, lab.folder, now=int(time.time()) - 3 * 86400), archive.url)
    assert "Recovered 0 tenants" in new.command("archive", "recover", "--at", at, f"--out={labs.folder}/out")


@pytest.mark.bug("B1260")
@pytest.mark.bug("B1800")
def test_a_recovery_at_a_time_leaves_out_the_tenants_that_came_later(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1, tenants=2))
    tenant, kept = lab.tenants
    archive.once()
    time.sleep(2)
    at = now()
    time.sleep(3)
    lab.admin("tenant", "delete", tenant.name, "--yes", "--skip-archive")
    for name in tenant.name, "later":
        lab.admin("tenant", "create", name, "--force")
    archive.once()
    new = lose(labs, archive)
    ran = new.attempt("archive", "recover", "--at", at, "--out", new.lab.folder / "secrets.json")
    assert ran.returncode == 1 and "later is left out, since it was created after" in ran.stderr, ran.stderr
    assert f"cannot recover {tenant.name}: another tenant has had the name" in ran.stderr
    assert names(new.lab) == {kept.name}


@pytest.mark.bug("B1264")
def test_a_note_of_a_resumption_does_not_outrank_a_later_suspension(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start("--copies=1", hosts=2))
    lab.admin("tenant", "suspend", (tenant := lab.tenants[0]).name)
    archive.once()
    lab.kill(tenant.host)
    lab.admin("tenant", "resume", tenant.name)
    archiver = archive.start("--every=200ms")
    assert within(60, lambda: list(archive.folder.glob("suspensions/*/*-resumed")))
    archiver.kill()
    lab.start(tenant.host)
    lab.admin("tenant", "suspend", tenant.name)
    archive.once()
    [back] = recover_all(new := lose(labs, archive))
    with pytest.raises(redis.RedisError, match="suspended"):
        new.lab.redis(back, retry=None).dbsize()


@pytest.mark.bug("B1265")
def test_a_lost_tenant_is_named_though_the_stranger_with_its_name_is_archived(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    (new := lose(labs, archive)).lab.admin("tenant", "create", name := lab.tenants[0].name)
    new.once()
    assert f"the name {name} is taken" in new.failure("archive", "recover", f"--out={labs.folder}/out")


@pytest.mark.bug("B1267")
def test_a_lost_fleets_revocation_is_not_taken_for_that_of_a_later_namesake(labs: Labs) -> None:
    archive = Archive.beside(lab := labs.start(hosts=1))
    issue = "admin", "issue", "ops", "--role=operator", "--out"
    lab.admin(*issue, f"{labs.folder}/old.toml")
    lab.admin("admin", "revoke", "ops")
    archive.once()
    recover_all(new := lose(labs, archive))
    new.lab.admin(*issue, f"{labs.folder}/new.toml", "--by-authority")
    new.once()
    assert new.lab.insist(new.recover(lab.tenants[0].name, "back"), "DBSIZE") == 0
