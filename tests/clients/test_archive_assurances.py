"""What a command could not find out about an archive never passes for "none", "current" or "done"."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from archives import Archive, registered, tenant_in
from lab import Lab, Labs
from mock_bucket import Delay, MockBucket
from operating import back_up
from test_archive_drill import recover_all
from test_archive_recoveries import lose
from test_archive_register import copy_of, write
from test_upgrade import keelbox
from waiting import eventually, within


@pytest.mark.bug("B3011")
def test_a_new_ledger_is_made_only_with_the_lost_fleets_authority(labs: Labs) -> None:
    nodes = '[[replica]]\nname = "a"\naddress = "10.0.0.1"\n[[host]]\nname = "b"\naddress = "10.0.0.2"'
    (labs.folder / "fleet.toml").write_text(nodes)
    ran = keelbox(labs.folder, "init", "fleet.toml", "--out=new", "--new-ledger")
    assert ran.returncode == 1 and "authority.toml is missing" in ran.stderr
    assert not list((labs.folder / "new").iterdir())
    (archive := Archive.beside(labs.start(hosts=1))).once()
    stranger = Archive(labs.start(hosts=1, tenants=0), archive.url)
    assert "another authority.toml" in stranger.failure("archive", "recover", f"--out={labs.folder}/out")


@pytest.mark.bug("B3012")
def test_a_write_that_a_busy_bucket_refuses_is_not_taken_for_stored(labs: Labs) -> None:
    bucket = MockBucket(labs, lab := labs.start(hosts=1))
    (archive := bucket.client()).once()
    lab.admin("admin", "issue", "billing", "--role=viewer", "--out", f"{lab.folder}/billing.toml")
    lab.insist(lab.tenants[0], "SET", "key", "value")
    bucket.busy = ["fleet/administrators/", "fleet/shards/"]
    archive.once()
    assert not bucket.busy and any("/administrators/" in it for it in bucket.objects)
    assert len(registered(lab)) == 1
    bucket.busy = ["fleet/keelbox-archive"]
    assert "busy" in archive.failure("archive", "run", "--once", "--keep=365d")


@pytest.mark.bug("B3013")
@pytest.mark.parametrize("is_met", [False, True], ids=["a new archiver", "one that runs"])
def test_an_archive_is_behind_while_it_lacks_a_tenant_that_it_never_met(labs: Labs, is_met: bool) -> None:
    bucket = MockBucket(labs, lab := labs.start("--copies=1", hosts=2, tenants=0))
    requests: list[str] = []
    archive = bucket.client(requests.append)

    def is_current() -> bool:
        return [it["behind"] for it in registered(lab).values()] == [False]

    if is_met:
        archiver = archive.start("--every=500ms")
        eventually("it is current", is_current)
        archiver.send_signal(signal.SIGSTOP)
    lab.insist(tenant_in(lab.admin("tenant", "create", "acme", "--host=host-1", "--json")), "SET", "k", "v")
    lab.kill("host-1")
    if is_met:
        archiver.send_signal(signal.SIGCONT)
    else:
        archive.start("--every=500ms")
        eventually("it has made rounds", lambda: sum("shards/0000/manifests/0" in it for it in requests) > 5)
    eventually("it is behind", lambda: [it["behind"] for it in registered(lab).values()] == [True], 40)
    assert not within(5, is_current)
    lab.start("host-1")
    eventually("it is current", is_current)
    assert [it["name"] for it in archive.listed()] == ["acme"]


@pytest.mark.bug("B3014")
def test_verifying_fails_if_the_fleet_that_it_names_cannot_be_asked(labs: Labs) -> None:
    write(archive := Archive.beside(lab := labs.start(hosts=1)))
    old = copy_of(archive, "old")
    write(archive)
    lab.admin("admin", "issue", "checker", "--role=viewer", "--out", config := f"{lab.folder}/checker.toml")
    lab.admin("admin", "revoke", "checker")
    assert "revoked" in old.failure("archive", "verify", "--config", config)
    lab.pause(*list(lab.replicas)[:2])
    assert "cannot ask the fleet" in old.failure("archive", "verify", "--timeout=1s")
    subprocess.run([lab.program, "archive", "verify", "--from", old.url], check=True)


@pytest.mark.bug("B3015")
def test_a_retired_archives_points_no_longer_count(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--every=1day")
    [kept] = registered(lab)
    write(Archive(lab, f"{labs.folder}/scratch"))
    lab.admin("archive", "retire", *registered(lab).keys() - {kept})
    eventually("the write is missed", lambda: "at most" in lab.admin("status"), 30)
    archive.once()
    assert "has every write" in lab.admin("status")
    lab.admin("archive", "retire", kept)
    eventually("there is no archive", lambda: "Archive" not in lab.admin("status"), 30)


@pytest.mark.bug("B3016")
def test_an_archiver_that_takes_over_from_a_daily_timer_is_missed_in_its_own_time(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once("--every=1day")
    lab.insist(lab.tenants[0], "SET", "key", "value")
    archiver = archive.start("--every=1s")
    eventually("it has made a round", lambda: "has every write" in lab.admin("status"))
    archiver.kill()
    eventually("it is missed", lambda: all(it["behind"] for it in registered(lab).values()), 40)


@pytest.mark.bug("B3017")
def test_a_recovery_that_is_repeated_after_an_archivers_round_keeps_a_suspension(labs: Labs) -> None:
    bucket = MockBucket(labs, lab := labs.start(hosts=1))
    lab.admin("tenant", "suspend", lab.tenants[0].name)
    bucket.client().once()
    bucket.lab = lose(labs, bucket.client()).lab
    # It looks for a suspension once it has made the tenant.
    held = bucket.client(delay := Delay("GET .*suspensions"))
    first = start_recovery(held)
    assert delay.caught.wait(60)
    first.kill()
    delay.over.set()
    (archive := bucket.client()).once()
    assert len(recover_all(archive)) == 1
    eventually("it is suspended", lambda: archive.lab.status()["tenants"][0]["state"] == "suspended", 20)


def start_recovery(archive: Archive) -> "subprocess.Popen[bytes]":
    lab = archive.lab
    command = "archive", "recover", f"--from={archive.url}", f"--out={lab.folder}/secrets.json"
    return lab.spawn(lab.program, f"--config={lab.folder}", *command, env=os.environ | archive.variables)


@pytest.mark.bug("B3018")
def test_a_recovery_keeps_the_secrets_that_another_has_listed_meanwhile(labs: Labs) -> None:
    bucket = MockBucket(labs, labs.start(hosts=1))
    bucket.client().once()
    bucket.lab = lab = lose(labs, bucket.client()).lab
    # It has seen that the name is free once it has begun its file.
    delay, file = Delay("GET"), lab.folder / "secrets.json"
    first = start_recovery(bucket.client(lambda request: delay(request) if file.exists() else None))
    assert delay.caught.wait(60)
    [made] = recover_all(bucket.client())
    delay.over.set()
    first.wait(60)
    assert [it["secret"] for it in json.loads(file.read_text())["tenants"]] == [made.secret]


@pytest.mark.bug("B1505")
def test_no_recovery_fills_a_fleet_that_has_a_lost_ones_id(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    name = lab.tenants[0].name
    for probe in "in-the-first-ledger", "in-its-successor":
        rebuilt = lose(labs, archive, is_new=False)
        assert "--new-ledger" in rebuilt.failure("tenant", "recover", name, "--as", name)
        rebuilt.lab.admin("tenant", "create", probe)
        rebuilt.once()
        assert "--new-ledger" in rebuilt.failure("tenant", "recover", name, "--as", name)
        assert "--new-ledger" in rebuilt.failure("archive", "recover", f"--out={labs.folder}/out")
        rebuilt.recover(name, "back", "--same-ledger")
        # A fleet with an id of its own may be filled one tenant at a time, while it is archived.
        (archive := lose(labs, rebuilt)).recover(name, name)
        archive.once()
        archive.recover(probe, probe)


@pytest.mark.bug("B1505")
def test_no_backup_fills_a_fleet_that_has_its_lost_first_ledgers_id(labs: Labs) -> None:
    backup = Archive(lab := labs.start(hosts=1), str(back_up(lab, tenant := lab.tenants[0])))
    rebuilt = lose(labs, backup, is_new=False)
    assert "--new-ledger" in rebuilt.failure("tenant", "recover", tenant.name, "--as=back")
    rebuilt.recover(tenant.name, "back", "--same-ledger")


@pytest.mark.bug("B1505")
def test_nothing_fills_a_fleet_whose_folder_was_made_from_a_lost_ones_authority(labs: Labs) -> None:
    (archive := Archive.beside(lab := labs.start(hosts=1))).once()
    backup = back_up(lab, tenant := lab.tenants[0])
    # The second fleet leaves no trace in the archive.
    rebuilt = lose(labs, lose(labs, archive), is_new=False)
    assert "--new-ledger" in rebuilt.failure("archive", "recover", f"--out={labs.folder}/out")
    for source in rebuilt, Archive(rebuilt.lab, str(backup)):
        assert "--new-ledger" in source.failure("tenant", "recover", tenant.name, "--as=back")
    source.recover(tenant.name, "back", "--same-ledger")


def rebuild_in_place(lab: Lab) -> None:
    """The same bundles, on empty disks."""
    lab.kill(*lab.nodes)
    for node in lab.nodes:
        shutil.rmtree(lab.folder / node)
    for replica in lab.replicas:
        lab.admin("format-ledger", *lab.nodes[replica]["argv"][2:5])
    lab.start(*lab.nodes)
    eventually("the hosts are ready", lambda: all(lab.monitor(it, "/health")[0] == 200 for it in lab.hosts))


@pytest.mark.bug("B1505")
def test_no_backup_fills_a_fleet_that_has_the_later_id_of_its_own_lost_ledger(labs: Labs) -> None:
    first = Archive(lab := labs.start(hosts=1), str(back_up(lab, tenant := lab.tenants[0])))
    lab = (second := lose(labs, first)).lab
    # Writing the folder again does not make its id an old one.
    lab.admin("init", f"{lab.folder}/fleet.toml", "--out", str(lab.folder))
    backup = Archive(lab, str(file := back_up(lab, second.recover(tenant.name, "back"))))
    backup.recover("back", "copy")
    rebuild_in_place(lab)
    assert "--new-ledger" in backup.failure("tenant", "recover", "back", "--as=back")
    lose(labs, backup).recover("back", "back")
    whole = file.read_bytes()
    for at in 17, 33:
        file.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        assert "damaged" in lab.operate("verify-backup", file).stderr


@pytest.mark.bug("B1505", open="a lost ledger's id passes")
def test_no_backup_from_before_its_id_fills_a_fleet_that_is_rebuilt_in_place(labs: Labs) -> None:
    backup = Archive(lab := labs.start(hosts=1), str(back_up(lab, tenant := lab.tenants[0])))
    rebuild_in_place((rebuilt := lose(labs, backup)).lab)
    assert rebuilt.attempt("tenant", "recover", tenant.name, "--as=back").returncode, (
        "a lost ledger's id passes"
    )
