"""A spare bundle replaces a replica only on the order of an operator that is not revoked."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest
from archives import Archive
from installed import install
from lab import Lab, Labs
from test_administrators import Administrator, first_of
from test_archive_drill import recover_all
from test_archive_recoveries import lose
from test_ledger_disks import wait_for_replicas
from test_upgrade import keelbox, succeeds
from waiting import eventually, within

pytestmark = [pytest.mark.root, pytest.mark.bug("B839")]


def with_spares(lab: Lab, who: Administrator) -> Administrator:
    shutil.copytree(lab.folder / "fleet/spares", who.config.parent / "spares")
    return who


def prepare(who: Administrator, replica: str, address: str = "127.0.0.1") -> Path:
    done = who.run(f"ledger replace {replica} --address {address}")
    assert done.returncode == 0, done.stderr
    return who.config.parent / "nodes" / replica / "bundle"


def replace(lab: Lab, who: Administrator, replica: str) -> None:
    files = prepare(who, replica).parent
    lab.kill(replica)
    shutil.rmtree(lab.disk(replica))
    if files != lab.folder / "fleet/nodes" / replica:
        shutil.copytree(files, lab.folder / "fleet/nodes" / replica, dirs_exist_ok=True)
    lab.start(replica)
    wait_for_replicas(lab)


def start_machine(lab: Lab, labs: Labs, bundle: Path, is_foreign: bool = False) -> Path:
    """Gives its log. A foreign bundle has the addresses of an earlier fleet."""
    disk, key = labs.new_folder(), bundle.with_name("platform.key")
    address, log = f"127.0.3.{labs.count}:7400", disk.with_suffix(".log")
    flags = [f"--bundle={bundle}", f"--platform-key={key}", f"--peers={address}", f"--advertise={address}"]
    flags += [f"--via={it}=127.0.0.1:{lab.address(it, 'peers')[1]}" for it in lab.replicas if is_foreign]
    with log.open("w") as out:
        lab.spawn(lab.program, "ledger", *flags, "--disk", disk, stderr=out)
    return log


def assert_turned_away(lab: Lab, labs: Labs, bundle: Path, is_foreign: bool = False) -> None:
    """The machine is left running."""
    log = start_machine(lab, labs, bundle, is_foreign)
    cause = "another ledger" if is_foreign else "no standing operator"
    eventually("it is heard", lambda: cause in log.read_text() or has_lost_a_replica(lab))
    assert not within(2, lambda: has_lost_a_replica(lab)), "a spare has shut the replica out"


def has_lost_a_replica(lab: Lab) -> bool:
    return not all(map(lab.is_running, lab.replicas))


@pytest.mark.parametrize("is_prepared", [False, True], ids=["a bare spare", "prepared before"])
def test_a_revoked_operators_spare_replaces_no_replica(labs: Labs, is_prepared: bool) -> None:
    lab = install(labs, hosts=1, top="copies = 1\nledger_groups = 1")
    # The authority's signature makes its warrant look good to a replica that has no roster.
    leaver = with_spares(lab, Administrator(labs.new_folder() / "leaver.toml"))
    lab.admin("admin", "issue", "leaver", "--role=operator", f"--out={leaver.config}", "--by-authority")
    spare = leaver.config.parent / "spares/ledger-0/3.bundle"
    bundle = prepare(leaver, "ledger-0", "127.0.3.2") if is_prepared else spare
    first_of(lab).json("admin revoke leaver")
    assert_turned_away(lab, labs, bundle)
    assert "revoked" in leaver.run("ledger replace ledger-1 --address 127.0.3.9").stderr

    # A replica with no roster meets the spare first, and may tell the real machine that it is replaced.
    lab.kill(*lab.nodes)
    shutil.rmtree(lab.disk("ledger-1"))
    lab.start("ledger-1")
    if is_prepared:
        eventually("it takes the spare", (lab.disk("ledger-1") / "group-0/machines").exists)
    else:
        eventually("it meets the spare", lambda: lab.log("ledger-1").count("no standing") > 1)
    lab.start("ledger-0")
    assert not is_prepared or within(60, lambda: "a later machine" in lab.log("ledger-0"))
    lab.start("ledger-2", *lab.hosts)
    wait_for_replicas(lab)
    assert lab.insist(lab.tenants[0], "SET", "k", "v") == "OK"


def test_a_machine_outlasts_its_operator_and_a_copy_of_its_spare_is_no_twin(labs: Labs) -> None:
    lab = install(labs, hosts=1, top="copies = 1\nledger_groups = 1")
    first = first_of(lab)
    early, late = (with_spares(lab, first.issue(label, "operator")) for label in ("early", "late"))
    for label, who, replica in ("early", early, "ledger-0"), ("late", late, "ledger-1"):
        replace(lab, who, replica)
        first.json(f"admin revoke {label} --with-issued")
        assert_turned_away(lab, labs, lab.folder / f"fleet/spares/{replica}/1.bundle")
    lab.kill(*lab.nodes)
    lab.start(*lab.nodes)
    wait_for_replicas(lab)
    lab.kill("ledger-2")
    assert lab.insist(lab.tenants[0], "SET", "k", "v") == "OK"


def test_nodes_with_no_roster_reach_replicas_that_an_issued_operator_has_all_replaced(labs: Labs) -> None:
    lab = install(labs, hosts=1, tenants=0, top="copies = 1\nledger_groups = 1")
    other = with_spares(lab, first_of(lab).issue("other", "operator"))
    for replica in lab.replicas:
        replace(lab, other, replica)
    lab.kill(*lab.nodes)
    shutil.rmtree(lab.disk("ledger-0"))
    shutil.rmtree(lab.disk("host-0"))
    lab.start(*lab.nodes)
    wait_for_replicas(lab)
    assert lab.insist(lab.new_tenant(), "SET", "k", "v") == "OK"

    # Only its peers can say which serial a dead machine has.
    lab.kill("ledger-1")
    prepare(first_of(lab), "ledger-1")
    assert (lab.folder / "fleet/spares/ledger-1/taken").read_text() == "2\n"


def test_a_bare_spare_replaces_no_replica_though_nobody_is_revoked(labs: Labs) -> None:
    lab = install(labs, hosts=1, tenants=0, top="copies = 1\nledger_groups = 1")
    assert_turned_away(lab, labs, lab.folder / "fleet/spares/ledger-0/1.bundle")
    # After a power cut the spare is met before any replica has heard the fleet's level.
    lab.kill(*lab.nodes)
    lab.start(*(others := ["ledger-1", "ledger-2"]))
    eventually("it is refused", lambda: all(lab.log(it).count("no standing") > 1 for it in others))
    lab.start("ledger-0")
    wait_for_replicas(lab)


@pytest.mark.bug("B1023")
def test_an_operator_is_shut_out_though_one_group_is_down(labs: Labs) -> None:
    keys = {f"ledger-{n + 3}": f'takes = {{ group = 1, from = "ledger-{n}" }}' for n in range(3)}
    lab = install(labs, hosts=1, replicas=6, tenants=0, top="copies = 1\nledger_groups = 2", keys=keys)
    first = first_of(lab)
    leaver = first.issue("leaver", "operator")
    lab.kill(*keys)
    assert first.refusal("--timeout 5s admin revoke leaver") == "unavailable"
    assert leaver.refusal("admin list") == "forbidden"
    lab.start(*keys)
    first.json("admin revoke leaver")
    assert_turned_away(lab, labs, lab.folder / "fleet/spares/ledger-0/3.bundle")


@pytest.mark.bug("B1287")
def test_a_revoked_operators_spares_do_not_work_in_a_recovered_fleet(labs: Labs) -> None:
    archive = Archive.beside(lab := install(labs, hosts=1, top="copies = 1\nledger_groups = 1"))
    first_of(lab).issue("leaver", "operator")
    lab.admin("admin", "revoke", "leaver")
    archive.once()
    shutil.copy(lab.folder / "fleet/authority.toml", lab.folder)
    recover_all(new := lose(labs, archive))
    assert_turned_away(new.lab, labs, lab.folder / "fleet/spares/ledger-0/3.bundle", is_foreign=True)


@pytest.mark.bug("B1290")
def test_init_makes_new_spares_after_another_operator_has_used_its_copies_up(labs: Labs) -> None:
    lab = install(labs, hosts=1, tenants=0, top="copies = 1\nledger_groups = 1")
    other = with_spares(lab, first_of(lab).issue("other", "operator"))
    for _ in range(2):
        prepare(other, "ledger-0")
    replace(lab, other, "ledger-0")
    assert "keelbox init" in first_of(lab).run("ledger replace ledger-0 --address 127.0.0.1").stderr
    subprocess.run(
        [lab.program, "init", lab.folder / "fleet.toml", "--out", lab.folder / "fleet"], check=True
    )
    prepare(first_of(lab), "ledger-0")


@pytest.mark.bug("B1503")
@pytest.mark.parametrize("down", [[], ["ledger-3"]])
def test_a_file_from_before_the_ledger_was_spread_replaces_no_giver(labs: Labs, down: list[str]) -> None:
    keys = {f"ledger-{n + 3}": f'takes = {{ group = 1, from = "ledger-{n}" }}' for n in range(3)}
    lab = install(labs, hosts=1, replicas=6, tenants=0, top="copies = 1\nledger_groups = 2", keys=keys)
    tables, earlier = (lab.folder / "fleet.toml").read_text().split("[["), labs.new_folder()
    (earlier / "fleet.toml").write_text("[[".join(it for it in tables if "takes" not in it))
    shutil.copy(lab.folder / "fleet/authority.toml", earlier)
    subprocess.run([lab.program, "init", earlier / "fleet.toml", "--out", earlier], check=True)
    lab.kill("ledger-0", *down)
    replacement = ["ledger", "replace", "ledger-0", "--address=127.0.3.9"]
    ran = subprocess.run([lab.program, "--config", earlier / "admin.toml", *replacement], capture_output=True)
    assert ran.returncode, "it was replaced"
    assert b"runs group 1 for ledger-0" in ran.stderr
    lab.admin(*replacement)


@pytest.mark.bug("B1504")
def test_a_silent_ledger_is_not_taken_to_have_replaced_nobody(labs: Labs) -> None:
    lab = install(labs, hosts=1, tenants=0, top="copies = 1\nledger_groups = 1")
    with lab.paused(*lab.replicas):
        assert "no replica answers" in first_of(lab).run("ledger replace ledger-0 --address 127.0.0.1").stderr
        prepare(first_of(lab), "ledger-0", "127.0.0.1 --offline")


@pytest.mark.bug("B1505")
@pytest.mark.parametrize("by", ["admin", "other"])
def test_a_replaced_machine_does_not_work_in_a_recovered_fleet(labs: Labs, by: str) -> None:
    archive = Archive.beside(lab := install(labs, hosts=1, top="copies = 1\nledger_groups = 1"))
    who = first_of(lab) if by == "admin" else with_spares(lab, first_of(lab).issue(by, "operator"))
    replace(lab, who, "ledger-0")
    replaced = shutil.copytree(lab.folder / "fleet/nodes/ledger-0", labs.new_folder() / "files")
    replace(lab, who, "ledger-0")
    archive.once()
    shutil.copy(lab.folder / "fleet/authority.toml", lab.folder)
    recover_all(new := lose(labs, archive))
    assert_turned_away(new.lab, labs, replaced / "bundle", is_foreign=True)


@pytest.mark.bug("B1505")
def test_nor_does_one_that_had_no_warrant(labs: Labs) -> None:
    (archive := Archive.beside(lab := install(labs, hosts=1, top="copies = 1\nledger_groups = 1"))).once()
    shutil.copy(lab.folder / "fleet/authority.toml", lab.folder)
    recover_all(new := lose(labs, archive))
    assert_turned_away(new.lab, labs, lab.folder / "fleet/spares/ledger-0/1.bundle", is_foreign=True)


@pytest.mark.bug("B1505")
def test_a_recovery_spares_the_fleets_own_machine_though_it_is_down(labs: Labs) -> None:
    archive = Archive.beside(lab := install(labs, hosts=1, top="copies = 1\nledger_groups = 1"))
    replace(lab, first_of(lab), "ledger-0")
    archive.once()
    lab.stop("ledger-0")
    recover_all(archive)
    lab.start("ledger-0")
    wait_for_replicas(lab)


@pytest.mark.bug("B1504")
def test_a_replica_with_an_empty_disk_is_not_believed_about_serials(labs: Labs) -> None:
    lab = install(labs, hosts=1, tenants=0, top="copies = 1\nledger_groups = 1")
    replace(lab, with_spares(lab, first_of(lab).issue("other", "operator")), "ledger-0")
    lab.kill(*lab.nodes)
    shutil.rmtree(lab.disk("ledger-1"))
    lab.start("ledger-1")
    eventually("it answers", lambda: dict(lab.status()["ledger"][0]["replicas"])["ledger-1"])
    done = first_of(lab).run("ledger replace ledger-0 --address 127.0.0.1")
    taken = lab.folder / "fleet/spares/ledger-0/taken"
    assert done.returncode or int(taken.read_text()) > 1, "a serial was given out twice"


@pytest.mark.bug("B1505")
def test_a_machine_that_the_archive_never_heard_of_does_not_work_in_a_recovered_fleet(labs: Labs) -> None:
    (archive := Archive.beside(lab := install(labs, hosts=1, top="copies = 1\nledger_groups = 1"))).once()
    bundle = prepare(first_of(lab), "ledger-0")
    shutil.copy(lab.folder / "fleet/authority.toml", lab.folder)
    # It starts before the recovery, too.
    assert_turned_away((new := lose(labs, archive)).lab, labs, bundle, is_foreign=True)
    assert len(recover_all(new)) == 1


@pytest.mark.bug("B1505")
def test_a_whole_fleet_is_recovered_only_into_a_ledger_with_an_id_of_its_own(labs: Labs) -> None:
    (archive := Archive.beside(labs.start(hosts=1))).once()
    for _ in "the first ledger", "its successor":
        rebuilt = lose(labs, archive, is_new=False)
        assert "--new-ledger" in rebuilt.failure("archive", "recover", f"--out={labs.folder}/out")
        assert not rebuilt.lab.status()["tenants"]
        assert len(recover_all(archive := lose(labs, rebuilt))) == 1
        archive.once()
        assert len(recover_all(archive)) == 1, "a repeat is refused"


@pytest.mark.bug("B1505")
def test_a_new_ledger_takes_none_of_the_lost_fleets_files(labs: Labs) -> None:
    old = Archive.beside(labs.start(hosts=1))
    folder = (lab := lose(labs, old).lab).folder

    def refusal(*arguments: str) -> str:
        ran = keelbox(folder, *arguments)
        assert ran.returncode
        return ran.stdout + ran.stderr

    [credential] = re.findall("credential = .*", (old.lab.folder / "admin.toml").read_text())
    (folder / "old.toml").write_text(
        re.sub("credential = .*", credential, (folder / "admin.toml").read_text())
    )
    assert "another ledger" in refusal("--config=old.toml", "--timeout=2s", "tenant", "create", "new")
    lab.admin("admin", "issue", "ops", "--role=operator", f"--out={folder}/ops.toml")
    succeeds(folder, "--config=ops.toml", "tenant", "create", "new")

    files = folder / "nodes" / (replica := next(iter(lab.replicas)))
    flags = [f"--bundle={files}/bundle", f"--platform-key={files}/platform.key"]
    assert "of another fleet" in refusal("format-ledger", *flags, f"--disk={old.lab.disk(replica)}")

    init = ["init", "fleet.toml", "--out=."]
    assert "leave the flag out" in refusal(*init, "--new-ledger")
    assert "No node has changed" in succeeds(folder, *init)
    backup = (old.lab.folder / "authority.toml").read_text()
    (folder / "authority.toml").write_text(backup)
    lines = "\n".join(re.findall("`(.*?)`", refusal(*init)))
    (folder / "authority.toml").write_text(backup.replace("version = 1", lines, 1))
    succeeds(folder, *init)
    lab.admin("tenant", "show", "new")


@pytest.mark.bug("B1941")
def test_a_backup_of_the_authority_from_before_a_recovery_issues_nothing(labs: Labs) -> None:
    old = Archive.beside(labs.start(hosts=1))
    (lab := lose(labs, old).lab).admin("tenant", "create", "new")
    shutil.copy(old.lab.folder / "authority.toml", folder := lab.folder)
    (folder / "admin.toml").rename(folder / "ops.toml")
    bundles = {file: file.read_bytes() for file in folder.glob("*/*/*bundle")}
    ran = keelbox(folder, "init", "fleet.toml", "--out=.")
    assert "different ledgers" in ran.stderr, ran.stdout
    assert bundles and all(file.read_bytes() == before for file, before in bundles.items())

    for name in "ops.toml", "authority.toml":
        shutil.copy(folder / name, labs.folder)
    for line in "tenant auditor new", "admin issue rescue --role=operator --by-authority":
        ran = keelbox(labs.folder, "--config=ops.toml", *line.split(), "--out=issued.toml")
        assert "different ledgers" in ran.stderr and not (labs.folder / "issued.toml").exists(), ran
