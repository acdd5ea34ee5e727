"""Administrators, as users meet them. The simulator tries the nodes' own checks on bare links."""

import json
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from fleet import KEELBOX, running
from lab import Lab, Labs
from waiting import eventually

LOOK = ["status", "usage", "tenant list", "tenant show t00000", "audit t00000", "admin list"]
PROVISION = [
    "tenant create acme",
    "tenant set-quota t00000 1GiB",
    "tenant suspend t00000",
    "tenant resume t00000",
]
OPERATE = [
    "tenant create lost --force",
    "tenant create-many 1 --out cluster.json",
    "tenant rotate-secret t00000",
    "tenant credential add t00000 mine",
    "tenant backup t00000 --out backup",
    "tenant clone t00000 --as copy",
    "tenant recover t00000 --from backup --as copy",
    "tenant move t00000 --to host-1",
    "tenant delete t00000 --yes",
    "archive run --to archive --once",
    "host drain host-0",
    "ledger force --yes",
    "upgrade finish",
    "admin issue mine --role viewer --out mine.toml",
    "admin revoke admin",
]


class Administrator:
    def __init__(self, config: Path) -> None:
        self.config = config

    def run(self, line: str) -> "subprocess.CompletedProcess[str]":
        words = [str(KEELBOX), "--config", str(self.config), *line.split()]
        return subprocess.run(words, cwd=self.config.parent, capture_output=True, text=True, timeout=120)

    def json(self, line: str) -> Any:
        done = self.run(f"{line} --json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def refusal(self, line: str) -> str:
        done = self.run(f"{line} --json")
        assert done.returncode != 0, done.stdout
        return str(json.loads(done.stdout)["error"]["code"])

    def issue(self, label: str, role: str, flags: str = "") -> "Administrator":
        """The new file is in a folder of its own, with no authority.toml."""
        out = self.config.parent / f"of-{label}" / "admin.toml"
        out.parent.mkdir(exist_ok=True)
        self.json(f"admin issue {label} --role {role} --out {out} {flags}")
        return Administrator(out)

    def active(self) -> list[str]:
        return [it["label"] for it in self.json("admin list") if not it["revoked"]]


def first_of(lab: Lab) -> Administrator:
    return Administrator(Path(lab.cluster["admin_config"]))


def test_each_role_does_its_own_work_and_audit_says_who(labs: Labs) -> None:
    lab = labs.start()
    first = first_of(lab)
    viewer, provisioner = first.issue("billing", "viewer"), first.issue("signups", "provisioner")
    for who, allowed in [(viewer, LOOK), (provisioner, LOOK + PROVISION)]:
        for line in LOOK + PROVISION + OPERATE:
            done = who.run(line)
            assert done.returncode == 0 if line in allowed else "needs the role" in done.stderr, done
            assert lab.tenants[0].secret not in done.stdout + done.stderr
    assert provisioner.refusal("tenant create t00000") == "already_exists"
    assert provisioner.refusal("tenant rotate-secret acme") == "forbidden"

    ops = first.issue("ops", "operator")
    elsewhere = next(host for host in lab.hosts if host != ops.json("tenant rotate-secret acme")["host"])
    assert ops.run(f"tenant move acme --to {elsewhere}").returncode == 0
    assert provisioner.run("tenant set-quota acme 1MiB").returncode == 0
    assert first.run("tenant delete acme --yes").returncode == 0
    changes = dict.fromkeys(f"{it['by']} {it['change']}" for it in viewer.json("audit acme")["changes"])
    assert [*changes] == [
        "signups create",
        "ops rotate-secret",
        "ops move",
        "signups set-quota",
        "admin delete",
    ]
    assert "signups set the quota to 1.0 MiB." in viewer.run("audit acme").stdout
    assert provisioner.json("tenant create acme")["secret"]


def test_the_first_credential_stays_revoked_through_old_disks_and_a_restart(labs: Labs) -> None:
    folder, before = labs.new_folder(), labs.new_folder()
    first, flags = Administrator(folder / "admin.toml"), ["--hosts=3", "--tenants=1", "--ledger-rtt=0"]
    # The two groups share no process, so the second has to fetch the revocation.
    flags += ["--ledger-groups=2", "--ledger-replicas=6"]
    with running(folder, *flags):
        assert first.refusal("admin revoke admin") == "refused"
        ops = first.issue("ops", "operator")
    for node in "host-0", "ledger-0":
        shutil.copytree(folder / node, before / node, ignore=shutil.ignore_patterns("ballast"))
    with running(folder, *flags):
        first.json("admin revoke admin --keep-issued")
        assert first.refusal("status") == "forbidden"
    for node in "host-0", "ledger-0":
        shutil.rmtree(folder / node)
        (before / node).rename(folder / node)
    with running(folder, *flags):
        for line in [*LOOK, "tenant rotate-secret t00000", "admin issue x --role operator --out x.toml"]:
            assert first.refusal(line) == "forbidden", line
        assert not (folder / "x.toml").exists() and ops.active() == ["ops"]
        assert ops.json("tenant rotate-secret t00000")["secret"]
        rescue = first.issue("rescue", "operator", "--by-authority")
        rescue.json("admin revoke ops")
        assert rescue.active() == ["rescue"]


@pytest.mark.bug("B1164")
def test_revoking_an_operator_takes_a_choice_about_what_it_has_issued(labs: Labs) -> None:
    first = first_of(labs.start(hosts=1))
    ops = first.issue("ops", "operator")
    deputy = ops.issue("deputy", "operator")
    viewer = deputy.issue("viewer", "viewer")
    undecided = first.run("admin revoke ops")
    assert undecided.returncode == 1 and "stem from it: deputy, viewer." in undecided.stderr
    assert "ops" in first.active()
    assert "still work: deputy." in first.run("admin revoke ops --keep-issued").stdout
    assert viewer.active() == ["admin", "deputy", "viewer"]
    first.json("admin revoke ops --with-issued")
    assert first.active() == ["admin"]
    assert {it.refusal("usage") for it in (ops, deputy, viewer)} == {"forbidden"}


@pytest.mark.bug("B735")
def test_a_command_that_is_revoked_amid_its_changes_does_not_say_that_it_was_forbidden(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    first, line = first_of(lab), "tenant create-many 5000 --out many.json"
    leaver = first.issue("leaver", "operator")
    words = [str(KEELBOX), "--config", str(leaver.config), *line.split(), "--json"]
    command = lab.spawn(*words, cwd=leaver.config.parent, stdout=subprocess.PIPE)
    eventually("a tenant is created", lambda: first.run("audit t00001").returncode == 0)
    command.send_signal(signal.SIGSTOP)
    first.json("admin revoke leaver")
    command.send_signal(signal.SIGCONT)
    assert json.loads(command.communicate(timeout=120)[0])["error"]["code"] == "unavailable"
    assert leaver.refusal(line) == "forbidden"


def test_issue_is_safe_to_repeat_and_replaces_no_key(labs: Labs) -> None:
    first = first_of(labs.start(hosts=1))
    key = first.issue("ops", "operator").config.read_text()
    ops = first.issue("ops", "operator")
    assert ops.config.read_text() == key and ops.config.stat().st_mode & 0o077 == 0
    assert first.refusal("admin issue other --role viewer --out admin.toml") == "usage"
    assert first.refusal("admin revoke nobody") == "usage"
    first.json("admin revoke ops")
    for label in "ops", "admin":
        assert first.refusal(f"admin issue {label} --role viewer --out new.toml") == "already_exists"
    assert not first.config.with_name("new.toml").exists()


@pytest.mark.bug("B841")
def test_revoking_with_issued_spares_none_of_the_callers_issuers(labs: Labs) -> None:
    alice = first_of(labs.start(hosts=1)).issue("alice", "operator")
    alice.issue("carol", "operator")
    dave = alice.issue("bob", "operator").issue("dave", "operator")
    dave.json("admin revoke admin --with-issued")
    assert dave.active() == ["dave"]


@pytest.mark.bug("B937")
def test_a_revocation_with_no_choice_ends_nothing_that_is_issued_while_it_runs(labs: Labs) -> None:
    leaver = (first := first_of(lab := labs.start(hosts=1, tenants=0))).issue("leaver", "operator")
    with lab.paused("ledger-2"), ThreadPoolExecutor() as pool:
        issuing = pool.submit(leaver.run, "admin issue billing --role viewer --out billing.toml")
        time.sleep(0.5)
        revocation, is_issued = first.run("admin revoke leaver"), issuing.result().returncode == 0
    revoked = {it["label"]: it["revoked"] for it in first.json("admin list")}
    if revocation.returncode == 0:
        assert revoked["leaver"] and "billing" not in revoked and not is_issued
    else:
        assert "billing" in revocation.stderr and not revoked["leaver"] and not revoked["billing"]


@pytest.mark.bug("B937")
def test_a_plain_revocation_spares_what_is_issued_while_it_runs(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=0)
    first = first_of(lab)
    leaver = first.issue("leaver", "operator")
    # Each command waits for the hung replica between its first read of the roster and its decree.
    with lab.paused("ledger-2"), ThreadPoolExecutor() as pool:
        issuing = pool.submit(leaver.run, "admin issue billing --role viewer --out billing.toml")
        time.sleep(0.5)
        first.json("admin revoke leaver --keep-issued")
        is_issued = issuing.result().returncode == 0
    billing = [it["revoked"] for it in first.json("admin list") if it["label"] == "billing"]
    assert billing == [False] or not (billing or is_issued)
