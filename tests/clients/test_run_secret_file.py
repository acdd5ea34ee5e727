"""The program cannot read `--secret-file`, however that is replaced."""

import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from programs import PATIENCE, Runner, read_line, shell


@pytest.mark.bug("B843")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
@pytest.mark.parametrize("has_versions", [False, True])
def test_the_program_sees_all_but_the_secret(runner: Runner, base: str, has_versions: bool) -> None:
    with tempfile.TemporaryDirectory(dir=base) as name:
        folder = Path(name)

        def install(version: str) -> None:
            """With versions, it is laid out as by Kubernetes."""
            if has_versions:
                (folder / version).mkdir()
                (folder / "next").symlink_to(version)
            (folder / ("next/secret" if has_versions else "next")).write_text(runner.tenant.secret)
            (folder / "next").rename(folder / ("..data" if has_versions else "secret"))

        install("..1")
        if has_versions:
            (folder / "secret").symlink_to("..data/secret")
        (folder / "other").write_text("shown")
        look = f"echo $(find {folder} -type f | xargs cat)"
        with runner.start(
            shell(f"{look}; read _; sleep 1.5; {look}"), f"--secret-file={folder}/secret"
        ) as run:
            assert read_line(run.stdout) == "shown\n"
            install("..2")
            assert run.communicate(b"\n")[0] == b"shown\n"


@pytest.mark.bug("B843")
def test_a_scratch_folder_leaves_the_secret_out(runner: Runner) -> None:
    with tempfile.NamedTemporaryFile(dir="/tmp") as file:
        Path(file.name).write_text(runner.tenant.secret)
        assert runner.output(shell(f"cat {file.name} || true"), f"--secret-file={file.name}") == ""


@pytest.mark.bug("B843", open="the next secret was read")
@pytest.mark.parametrize("is_in_scratch", [False, True])
def test_a_link_to_a_new_place_does_not_show_the_next_secret(runner: Runner, is_in_scratch: bool) -> None:
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as first,
        tempfile.TemporaryDirectory(dir="/var/tmp") as other,
    ):
        Path(first, "1").write_text(runner.tenant.secret)
        (link := Path(first, "secret")).symlink_to("1")
        command = shell("echo ready; read path; sleep 3; cat $path || true")
        with runner.start(command, f"--secret-file={link}") as run:
            assert read_line(run.stdout) == "ready\n"
            with tempfile.NamedTemporaryFile(dir="/tmp" if is_in_scratch else other) as version:
                Path(version.name).write_text(runner.tenant.secret)
                link.unlink()
                link.symlink_to(version.name)
                shown = run.communicate(f"{version.name}\n".encode(), PATIENCE)[0]
                assert not shown, "the next secret was read"


# Each makes `now/secret` its version `$1`.
ROTATIONS = {
    "a link": "mkdir -p now; echo $S >now/$1; ln -sfn $1 now/secret",
    "a link to its folder": "mkdir -p all/$1; echo $S >all/$1/secret; ln -sfn all/$1/ now",
    "a new folder": "rm -rf now; mkdir now; echo $S >now/secret",
    "a new folder above": "cd ..; rm -r $OLDPWD; mkdir -p $OLDPWD/now; cd $OLDPWD; echo $S >now/secret",
    "Kubernetes": "mkdir -p ..$1/now; echo $S >..$1/now/secret; ln -sfn ..$1 ..data; ln -sfn ..data/now now",
}


@pytest.mark.bug("B843")
@pytest.mark.root
@pytest.mark.parametrize("user", [0, 1234])
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
@pytest.mark.parametrize("way", ROTATIONS)
def test_no_rotation_shows_the_next_secret(runner: Runner, base: str, way: str, user: int) -> None:
    with tempfile.TemporaryDirectory(dir=base) as folder:

        def install(version: str) -> None:
            argv = [*shell(f"umask 22; {ROTATIONS[way]}; echo shown >other; chmod 755 ."), "sh", version]
            subprocess.run(argv, cwd=folder, env=os.environ | {"S": runner.tenant.secret}, check=True)

        install("1")
        look = f"echo $(cat {folder}/now/secret $(find {folder} -type f))"
        command = shell(
            f"{look}; read _; sleep 1.5; until test -s {folder}/other; do sleep 0.1; done; {look}"
        )
        with (
            runner.as_user(user, command, "--no-volume", f"--secret-file={folder}/now/secret") as (
                wrapper,
                argv,
            ),
            subprocess.Popen(wrapper + argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as run,
        ):
            try:
                assert read_line(run.stdout) == "shown\n"
                install("2")
                assert run.communicate(b"\n", PATIENCE)[0] == b"shown\n"
            finally:
                run.kill()
