"""`keelbox run` under a suspension, a revocation and a read-only credential."""

import dataclasses
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from fleet import Fleet, Tenant
from programs import PATIENCE, Runner, Vault, python, read_line, shell, vault_at
from test_run_early import APPEND, CLIENT, LINKED, LOG_SERVER, RECORDS, SERVER, tell

ECHO = shell('echo ready; while read line; do echo "$line" >> log; echo "$line"; done')


@pytest.fixture
def vault(tmp_path: Path) -> Iterator[Vault]:
    with vault_at(tmp_path / "keys", "") as made:
        yield made


@pytest.fixture
def reader(fleet: Fleet, tenant: Tenant) -> Runner:
    return Runner(fleet, fleet.add_credential(tenant, "reports", "--read-only"))


def test_a_suspension_ends_every_program_and_keeps_its_files(fleet: Fleet, runner: Runner) -> None:
    idle = shell("echo ready; exec sleep 1000")
    with (
        runner.start(ECHO, "--restart") as writer,
        runner.start(idle, "--no-volume") as bare,
        runner.start(idle, "--no-volume", "--restart", *RECORDS) as worker,
    ):
        assert [read_line(it.stdout) for it in (writer, bare, worker)] == ["ready\n"] * 3
        tell(writer, "kept")
        assert read_line(writer.stdout) == "kept\n"
        fleet.admin("tenant", "suspend", runner.tenant.name)
        for run in (writer, bare, worker):
            assert run.wait(PATIENCE) == 75 and "suspended" in read_line(run.stderr)
    status, _, errors = runner.finish(["cat", "log"])
    assert status == 125 and "suspended" in errors
    fleet.admin("tenant", "resume", runner.tenant.name)
    assert runner.output(["cat", "log"]) == "kept\n"


def test_programs_go_over_to_the_secret_in_their_file(fleet: Fleet, tenant: Tenant, vault: Vault) -> None:
    file, runner = vault.file, Runner(fleet, fleet.add_credential(tenant, "0"))
    file.write_text(f"\ufeff{runner.tenant.secret}\r\n")
    flag = f"--secret-file={file}"
    worker = python(CLIENT + APPEND + "for line in sys.stdin: print(r.incr('count'), append('x'))")
    with (
        runner.start(python(LOG_SERVER), *SERVER, flag) as server,
        runner.start(ECHO) as without,
    ):
        assert (read_line(server.stdout), read_line(without.stdout)) == ("serving\n", "ready\n")
        with runner.start(worker, *LINKED, *RECORDS, flag) as run:
            for count in range(1, 4):
                tell(run)
                assert read_line(run.stdout) == f"{count} {count}\n"
                file.write_text(fleet.add_credential(tenant, str(count)).secret)
                fleet.admin("tenant", "credential", "revoke", tenant.name, str(count - 1))
            assert without.wait(PATIENCE) == 75
            tell(run)
            assert read_line(run.stdout) == "4 4\n"
            fleet.admin("tenant", "credential", "revoke", tenant.name, "3")
            assert (run.wait(PATIENCE), server.wait(PATIENCE)) == (75, 75)
    file.write_text(f"KEELBOX_SECRET={tenant.secret}")
    assert "the secret and nothing else" in runner.finish(["true"], flag)[2]


def test_a_read_only_run_reads_a_volume_beside_its_writer(runner: Runner, reader: Runner) -> None:
    runner.output(
        shell("echo data > file; mkdir folder; printf '#!/bin/sh\\ncat file' > show; chmod +x show")
    )
    changes = ["echo more >> file", "touch new", "rm file", "mv file other", "rmdir folder", "chmod 0 file"]
    with runner.start(ECHO) as writer:
        assert read_line(writer.stdout) == "ready\n"
        assert reader.output(["./show"]) == "data\n"
        for change in changes:
            assert "Read-only file system" in reader.finish(shell(change))[2], change
        assert "./file" in reader.output(shell("df . > /dev/null; sync; tar c . | tar t"))
        with reader.start(shell("cat file; read line; cat file")) as overtaken:
            assert read_line(overtaken.stdout) == "data\n"
            tell(writer, "changed")
            assert read_line(writer.stdout) == "changed\n"
            output, errors = overtaken.communicate(b"go\n", PATIENCE)
            assert (overtaken.returncode, output) == (75, b"") and b"changed the volume" in errors
    assert "cannot make one" in reader.finish(["true"], "--volume", "another")[2]


def test_a_read_only_run_cannot_write_through_the_records_or_another_run(
    fleet: Fleet, runner: Runner, reader: Runner
) -> None:
    runner.output(python(CLIENT + "r.set('key', 'value')"), *RECORDS)
    for flags in [[], ["--no-volume"]]:
        _, output, errors = reader.finish(
            python(CLIENT + "print(r.get('key')); r.delete('key')"), *RECORDS, *flags
        )
        assert output == b"b'value'\n" and "NoPermissionError" in errors
    for flags in [LINKED, ["--serve", "7000"]]:
        status, _, errors = reader.finish(["true"], *flags)
        assert status == 125 and "read-only" in errors
    volume = [str(fleet.program), "volume"]
    for words, status in [(["delete", "main", "--yes"], 1), (["list"], 0)]:
        ran = subprocess.run(
            [*volume, *words, *reader.login], env=reader.environment, capture_output=True, check=False
        )
        assert ran.returncode == status
    assert ran.stdout == b"main\n"


@pytest.mark.bug("B919")
def test_a_read_only_run_on_a_clone_outlasts_a_generation(fleet: Fleet, runner: Runner) -> None:
    runner.output(shell("echo one >a; echo two >b"))
    name = f"{runner.tenant.name}-copy"
    fleet.admin("tenant", "clone", runner.tenant.name, "--as", name)
    clone = fleet.add_credential(dataclasses.replace(runner.tenant, name=name), "reports", "--read-only")
    with Runner(fleet, clone).start(shell("cat a; read line; cat b")) as run:
        assert read_line(run.stdout) == "one\n"
        fleet.admin("tenant", "set-quota", name, "20GiB")
        assert run.communicate(b"\n", PATIENCE)[0] == b"two\n" and run.returncode == 0
