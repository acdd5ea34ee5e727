"""`--secret-file` lies on a filesystem that the program cannot see, or the run does not start."""

import fcntl
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from fleet import KEELBOX, Fleet, Tenant
from programs import PATIENCE, Runner, Vault, read_line, shell, vault_at


@pytest.fixture(params=["/tmp", "/var/tmp"])
def vault(request: pytest.FixtureRequest, tenant: Tenant) -> Iterator[Vault]:
    """The sandbox shows those two folders in different ways."""
    with tempfile.TemporaryDirectory(dir=request.param) as folder:
        Path(folder).chmod(0o755)
        Path(folder, "other").write_text("shown")
        with vault_at(Path(folder, "keys"), tenant.secret) as made:
            yield made


@pytest.mark.bug("B843")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp", "/dev/shm"])
def test_a_secret_among_other_files_is_refused(runner: Runner, base: str) -> None:
    with tempfile.NamedTemporaryFile(dir=base) as file:
        Path(file.name).write_text(runner.tenant.secret)
        flag = f"--secret-file={file.name}"
        status, output, errors = runner.finish(["echo", "started"], flag)
        assert (status, output) == (125, b"") and "move it to a tmpfs of its own" in errors
        assert "KEELBOX_SECRET" not in errors
        # This runs no program.
        assert subprocess.check_output([str(KEELBOX), "volume", "list", *runner.login, flag]) == b""


@pytest.mark.bug("B843")
@pytest.mark.parametrize("script", ["seq 1001 | xargs touch", "mount --bind . /home"])
def test_a_tmpfs_with_other_uses_is_refused(runner: Runner, vault: Vault, script: str) -> None:
    vault.do(script)
    status, _, errors = runner.finish(["true"], vault.flag, wrapper=vault.wrapper)
    assert status == 125 and "is not for secrets alone" in errors


@pytest.mark.bug("B843", "B1440")
@pytest.mark.root
@pytest.mark.parametrize("user", [0, 1234])
def test_no_name_of_the_secrets_shows(runner: Runner, vault: Vault, user: int) -> None:
    """It has other mounts, links and versions, and then each of those changes."""
    vault.do(
        "mkdir far ../again ../part; ln secret far; cp secret next; touch ../single;"
        "ln -s keys/secret ../link; mount --bind . ../again; mount --bind far ../part"
        + "; mount --bind secret ../single"
        * (user == 0)
    )
    look = f"echo $(find -L {vault.path.parent} -type f | xargs cat)"
    command = shell(f"{look}; read _; {look}; sleep 1.2; {look}")
    with (
        runner.as_user(user, command, "--no-volume", vault.flag) as (wrapper, argv),
        subprocess.Popen(
            vault.wrapper + wrapper + argv, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as run,
    ):
        try:
            assert read_line(run.stdout) == "shown\n"
            vault.do("mv secret old; cp old secret; mv far near; cp -al near copy; mv ../link ../moved")
            assert run.communicate(b"\n", PATIENCE)[0] == b"shown\n" * 2
        finally:
            run.kill()


@pytest.mark.bug("B1910")
@pytest.mark.root
@pytest.mark.parametrize("change", ["rm secret", "echo next >next; mv next secret"])
def test_a_mount_of_the_file_alone_stays_hidden_when_that_goes(
    runner: Runner, vault: Vault, change: str
) -> None:
    vault.do("touch ../single; mount --bind secret ../single")
    single = vault.path.with_name("single")
    command, flag = shell(f"echo ready; read _; cat {single} || :"), f"--secret-file={single}"
    with runner.start(command, flag, wrapper=vault.wrapper) as run:
        assert read_line(run.stdout) == "ready\n"
        vault.do(change)
        assert run.communicate(b"\n", PATIENCE)[0] == b"" and run.returncode == 0
    with runner.as_user(1234, ["true"], flag) as (wrapper, argv):
        run_by_a_user = subprocess.run(vault.wrapper + wrapper + argv, input=b"", capture_output=True)
    assert run_by_a_user.returncode == 125 and b"mount its folder instead" in run_by_a_user.stderr


@pytest.mark.bug("B1911")
def test_a_secret_that_is_also_the_input_is_refused(runner: Runner, vault: Vault) -> None:
    argv = vault.wrapper + runner.argv(["cat"], "--secret-file=/dev/stdin")
    with vault.file.open() as file:
        run = subprocess.run(argv, stdin=file, capture_output=True)
    assert (run.returncode, run.stdout) == (125, b"") and b"also the standard input" in run.stderr


@pytest.mark.bug("B843")
def test_what_is_left_out_is_named(runner: Runner, vault: Vault) -> None:
    vault.do("mkdir ..1; mv secret ..1; ln -s ..1 ..data; ln -s ..data/secret .")
    assert runner.finish(["true"], vault.flag, wrapper=vault.wrapper) == (0, b"", "")
    vault.do("cp /bin/true ..1/tool")
    status, _, errors = runner.finish([f"{vault.path}/..1/tool"], vault.flag, wrapper=vault.wrapper)
    assert status == 127 and f"cannot see {vault.path}," in errors and f"{vault.path} is left out" in errors


@pytest.mark.bug("B843")
def test_a_next_secret_that_the_program_could_read_is_not_taken(
    fleet: Fleet, tenant: Tenant, vault: Vault
) -> None:
    vault.file.write_text(fleet.add_credential(tenant, "first").secret)
    with Runner(fleet, tenant).start(shell("echo ready; cat"), vault.flag, wrapper=vault.wrapper) as run:
        assert read_line(run.stdout) == "ready\n"
        vault.path.with_name("next").write_text(tenant.secret)
        vault.do("ln -sf ../next secret")
        fleet.admin("tenant", "credential", "revoke", tenant.name, "first")
        assert run.wait(PATIENCE) == 75 and "the command can read" in read_line(run.stderr)


def test_a_file_in_memory_serves_for_each_secret(fleet: Fleet, tenant: Tenant) -> None:
    with os.fdopen(os.memfd_create("secret")) as file:
        path = Path(f"/proc/{os.getpid()}/fd/{file.fileno()}")
        path.write_text(fleet.add_credential(tenant, "first").secret)
        with Runner(fleet, tenant).start(shell("echo ready; tee log"), f"--secret-file={path}") as run:
            assert read_line(run.stdout) == "ready\n"
            path.write_text(tenant.secret)
            fleet.admin("tenant", "credential", "revoke", tenant.name, "first")
            assert run.communicate(b"on\n", PATIENCE) == (b"on\n", b"") and run.returncode == 0


@pytest.mark.bug("B843", "B1127", "B1240")
def test_a_secret_changes_nothing_around_it(runner: Runner, vault: Vault) -> None:
    vault.do("cd ..; git init -q; mkdir -p src/inner; ln -s src current")
    look = (
        "find . -xdev -name inner -o -type l; git -C src rev-parse --git-dir; flock -n other echo free || :"
    )
    command = shell(f"cd {vault.path.parent}; {look}")
    with vault.path.with_name("other").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        seen = runner.output(command, vault.flag, wrapper=vault.wrapper)
        assert "./src/inner" in seen and seen == runner.output(command)


@pytest.mark.bug("B843")
@pytest.mark.parametrize("vault", ["/var/tmp"], indirect=True)
def test_the_folders_on_the_way_to_the_secret_are_read_only(runner: Runner, vault: Vault) -> None:
    command = shell(f"for it in /var /var/tmp {vault.path.parent}; do mkdir $it/new 2>&1 || true; done")
    assert runner.output(command, vault.flag, wrapper=vault.wrapper).count("Read-only") == 3


@pytest.mark.bug("B1127")
@pytest.mark.parametrize("vault", ["/var/tmp"], indirect=True)
def test_a_deploy_shows_beside_the_secret(runner: Runner, vault: Vault) -> None:
    deploy = (
        "cd ..; mkdir -p all/{0}; echo {0} >all/{0}/app; ln -sfn all/{0} current; cp keys/secret keys/{0}"
    )
    vault.do(deploy.format(1))
    look = f"echo $(cd {vault.path.parent}; cat current/app keys/* 2>&-)"
    command = shell(f"{look}; read _; until test $({look}) != 1; do sleep 0.1; done; {look}")
    with runner.start(command, vault.flag, wrapper=vault.wrapper) as run:
        assert read_line(run.stdout) == "1\n"
        vault.do(deploy.format(2))
        assert run.communicate(b"\n", PATIENCE)[0] == b"2\n"


@pytest.mark.bug("B843", "B1440")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
def test_a_secret_stays_hidden_when_the_folder_above_it_is_renamed(runner: Runner, base: str) -> None:
    """The program keeps that folder, too."""
    with (
        tempfile.TemporaryDirectory(dir=base) as folder,
        vault_at(Path(folder, "app/keys"), runner.tenant.secret) as vault,
    ):
        Path(folder, "app/config").write_text("shown")
        look = f"echo $(cat config keys/secret {folder}/*/keys/secret 2>&-)"
        command = shell(f"cd {folder}/app; {look}; until test -e {folder}/old; do sleep 0.1; done; {look}")
        with runner.start(command, vault.flag, wrapper=vault.wrapper) as run:
            assert read_line(run.stdout) == "shown\n"
            vault.do(f"mv {folder}/app {folder}/old")
            assert read_line(run.stdout) == "shown\n"


@pytest.mark.bug("B1441")
def test_a_listing_follows_a_link_that_becomes_a_file_and_the_reverse(runner: Runner) -> None:
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        a, b, c, new = (f"{folder}-{it}" for it in ["a", "b", "c", "new"])
        wait = f"until test -L {b} -a ! -L {c}; do sleep 0.1; done"
        found = [f"$(find /tmp -maxdepth 1 -path '{folder}-[bc]' -type {kind})" for kind in "lf"]
        try:
            subprocess.run(shell(f"echo 1 >{a}; echo 2 >{b}; ln -s {a} {c}"), check=True)
            with runner.start(shell(f"echo ready; {wait}; echo {' '.join(found)} $(cat {b} {c})")) as run:
                assert read_line(run.stdout) == "ready\n"
                subprocess.run(shell(f"ln -s {a} {new}; mv {new} {b}; sed -i s/1/3/ {c}"), check=True)
                assert read_line(run.stdout) == f"{b} {c} 1 3\n"
        finally:
            subprocess.run(["rm", "-f", a, b, c, new], check=True)
