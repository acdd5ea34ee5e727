"""A program's home folder lasts as its volume does."""

import subprocess
import sys
from pathlib import Path

import pytest
from fleet import KEELBOX
from programs import PATIENCE, Runner, python, read_line, shell
from test_run_sandbox import both_ways, every_way

COUNT = "n=$(($(cat ~/nonce 2>/dev/null || echo 0) + 1)); echo $n > ~/nonce; echo $n; ls -A"


@pytest.mark.bug("B296")
@every_way
def test_each_volume_has_a_lasting_home_outside_it(runner: Runner, wrapper: list[str]) -> None:
    counts = [runner.output(shell(COUNT), f"--volume={it}", wrapper=wrapper) for it in ["a", "a", "b", "a"]]
    assert counts == ["1\n", "2\n", "1\n", "3\n"]


def test_a_home_is_deleted_with_its_volume(runner: Runner) -> None:
    assert [runner.output(shell(COUNT)) for _ in range(2)] == ["1\n", "2\n"]
    subprocess.check_call(
        [KEELBOX, "volume", "delete", "main", "--yes", *runner.login], env=runner.environment
    )
    assert runner.output(shell(COUNT)) == "1\n"


def test_a_home_is_under_the_quota(runner: Runner) -> None:
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "8MiB")
    status, _, errors = runner.finish(shell("head -c 20M /dev/urandom > ~/large"))
    assert status == 1 and "No space left" in errors


@both_ways
def test_stores_into_a_home_survive_a_kill_once_output_has_followed(
    runner: Runner, wrapper: list[str]
) -> None:
    script = """
import mmap, os
file = open(os.path.expanduser("~/mapped"), "w+b")
file.truncate(4)
page = mmap.mmap(file.fileno(), 4)
page[:] = b"kept"
print("told")
input()
"""
    with runner.start(python(script), wrapper=wrapper) as run:
        assert read_line(run.stdout) == "told\n"
    assert runner.output(shell("cat ~/mapped"), wrapper=wrapper) == "kept"


@both_ways
def test_a_command_at_home_is_tried_before_the_volume_is_taken(runner: Runner, wrapper: list[str]) -> None:
    with runner.start(shell("cp /bin/echo ~; touch ~/plain; echo up; exec cat")) as first:
        assert read_line(first.stdout) == "up\n" and first.stdin is not None
        for name, status in [("missing", 127), ("plain", 126)]:
            assert runner.finish([f"/keelbox-home/{name}"], wrapper=wrapper)[0] == status
        first.stdin.write(b"still\n")
        assert read_line(first.stdout) == "still\n"
        assert runner.output(["/keelbox-home/echo", "ran"], wrapper=wrapper) == "ran\n"


def test_settings_are_copied_in_as_the_manual_says(runner: Runner, tmp_path: Path) -> None:
    (tmp_path / ".gitconfig").write_text("[user]\nname = Ada\n")
    environment = {**runner.environment, "HOME": str(tmp_path)}
    runner.output(["cp", "-rL", f"{tmp_path}/.gitconfig", "/keelbox-home"], env=environment)
    assert runner.output(["git", "config", "user.name"], env=environment) == "Ada\n"


def test_what_is_installed_in_the_users_own_home_is_still_found(runner: Runner, tmp_path: Path) -> None:
    environment = {"KEELBOX_SECRET": runner.tenant.secret, "HOME": str(tmp_path), "PATH": "/usr/bin:/bin"}
    # Outside any virtual environment.
    interpreter = str(Path(sys.executable).resolve())
    site = subprocess.check_output(
        [interpreter, "-m", "site", "--user-site"], env=environment, text=True
    ).strip()
    for folder in [site, ".rustup/toolchains", ".pyenv/versions"]:
        (tmp_path / folder).mkdir(parents=True)
    Path(site, "mine.py").write_text("print('found')")
    assert runner.output([interpreter, "-m", "mine"], env=environment) == "found\n"
    environment |= {"PYENV_ROOT": "/opt/pyenv", "XDG_STATE_HOME": f"{tmp_path}/state"}
    said = runner.output(
        shell("echo $RUSTUP_HOME $PYENV_ROOT ${NVM_DIR-none} $XDG_STATE_HOME"), env=environment
    )
    assert said.split() == [f"{tmp_path}/.rustup", "/opt/pyenv", "none", "/keelbox-home/state"]


def run_without_root(runner: Runner, script: str) -> tuple[int, str]:
    with runner.as_user(1234, shell(script)) as (wrapper, argv):
        done = subprocess.run(
            wrapper + argv, env=runner.environment, input="", capture_output=True, text=True, timeout=PATIENCE
        )
    return done.returncode, done.stderr


@pytest.mark.bug("B1442")
@pytest.mark.root
def test_a_user_can_change_own_files_of_another_group(runner: Runner) -> None:
    runner.output(shell("echo 1 >a; touch b c; chown -R 1234 ."))
    assert run_without_root(runner, "echo 2 >>a && truncate -s 1 b && mv b d && rm c")[0] == 0
    assert runner.output(shell("cat a; stat -c '%n %g' *")) == "1\n2\na 0\nd 0\n"


@pytest.mark.bug("B1442")
@pytest.mark.root
def test_only_root_can_remove_anothers_file(runner: Runner) -> None:
    runner.output(shell("chown 1234:1234 .; touch stray"))
    status, errors = run_without_root(runner, "LC_ALL=C rm -f stray")
    assert status == 1 and "Value too large" in errors
    runner.output(shell("chown -R 1234 ."))
    assert run_without_root(runner, "rm stray")[0] == 0
