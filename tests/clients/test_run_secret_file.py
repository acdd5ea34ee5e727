"""The program cannot read `--secret-file`, however that is replaced."""

import fcntl
import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from programs import PATIENCE, Runner, python, read_line, shell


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


@pytest.mark.bug("B843")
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


# The flag's path, and how that becomes version `$1` among the program's releases.
LAYOUTS = {
    "a link": ("secret", "echo $S >secret.$1; ln -sfn secret.$1 secret"),
    "a linked folder": ("keys/secret", "mkdir keys.$1; echo $S >keys.$1/secret; ln -sfn keys.$1 keys"),
    "a link in each release": ("current/secret", "echo $S >new; mv new key; ln -s ../../key current/secret"),
    "a copy in each release": ("current/secret", "echo $S >current/secret"),
}


def read_after_deploy(runner: Runner, base: str, layout: str, path: str) -> bytes:
    """Deploys a second release with a new version of the secret, and has the program read `path`."""
    secret, rotation = LAYOUTS[layout]
    deploy = shell(f"mkdir -p all/$1; echo $1 >all/$1/app; ln -sfn all/$1 current; {rotation}")
    env = os.environ | {"S": runner.tenant.secret}
    with tempfile.TemporaryDirectory(dir=base) as folder:
        subprocess.run([*deploy, "sh", "1"], cwd=folder, env=env, check=True)
        (app := Path(folder, "app")).symlink_to("current/app")
        wait = f"read _; sleep 1.5; until grep -qs 2 {app}; do sleep 0.1; done"
        command = shell(f"echo $(readlink {app}); {wait}; cat {folder}/{path}")
        with runner.start(command, f"--secret-file={folder}/{secret}") as run:
            assert read_line(run.stdout) == "current/app\n"
            subprocess.run([*deploy, "sh", "2"], cwd=folder, env=env, check=True)
            return run.communicate(b"\n", PATIENCE)[0]


@pytest.mark.bug("B1127")
@pytest.mark.parametrize("layout", LAYOUTS)
def test_a_deploy_shows_beside_a_linked_secret(runner: Runner, layout: str) -> None:
    assert read_after_deploy(runner, "/var/tmp", layout, "current/app") == b"2\n"


@pytest.mark.bug("B1127")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
@pytest.mark.parametrize("layout", ["a link", "a linked folder", "a link in each release"])
def test_the_flags_path_stays_hidden_after_a_deploy(runner: Runner, base: str, layout: str) -> None:
    assert not read_after_deploy(runner, base, layout, LAYOUTS[layout][0])


@pytest.mark.bug("B843")
@pytest.mark.parametrize(
    ("layout", "path"), [("a link", "secret.2"), ("a copy in each release", "current/secret")]
)
def test_a_version_among_the_programs_files_is_hidden(runner: Runner, layout: str, path: str) -> None:
    assert not read_after_deploy(runner, "/var/tmp", layout, path), "the next secret was read"


@pytest.mark.bug("B843")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
def test_the_flags_path_is_hidden_at_every_moment_of_a_deploy(runner: Runner, base: str) -> None:
    deploy = (
        "mkdir -p all/$1; echo $1 >all/$1/app; echo $S >all/$1/secret; ln -s all/$1 new; mv -T new current"
    )
    env = os.environ | {"S": runner.tenant.secret}
    with tempfile.TemporaryDirectory(dir=base) as folder:
        source = f"""
import os, pathlib
last = None
while not os.path.exists("{folder}/current/secret"):
    if last != (last := open("{folder}/current/app").read()): print(end=last)
"""
        subprocess.run([*shell(deploy), "sh", "1"], cwd=folder, env=env, check=True)
        with runner.start(python(source), f"--secret-file={folder}/current/secret") as run:
            for version in range(1, 5):
                assert read_line(run.stdout) == f"{version}\n"
                subprocess.run([*shell(deploy), "sh", str(version + 1)], cwd=folder, env=env, check=True)


@pytest.mark.bug("B1240")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
def test_the_rest_of_a_volume_of_kubernetes_follows_its_versions(runner: Runner, base: str) -> None:
    update = "mkdir ..$1; echo $S >..$1/secret; echo $1 >..$1/config; ln -s ..$1 ..new; mv -T ..new ..data"
    update += "; for it in secret config; do test -L $it || ln -s ..data/$it .; done; rm -rf ..$(($1 - 1))"
    env = os.environ | {"S": runner.tenant.secret}
    with tempfile.TemporaryDirectory(dir=base) as folder:
        subprocess.run([*shell(update), "sh", "1"], cwd=folder, env=env, check=True)
        look = "until grep -qs $it config; do sleep 0.1; done; echo $(cat config secret ..?*/secret 2>&-)"
        with runner.start(
            shell(f"cd {folder}; for it in 1 2 3; do {look}; done"), f"--secret-file={folder}/secret"
        ) as run:
            for version in range(1, 4):
                assert read_line(run.stdout) == f"{version}\n"
                if version < 3:
                    subprocess.run([*shell(update), "sh", str(version + 1)], cwd=folder, env=env, check=True)


@pytest.mark.bug("B1240")
def test_a_secret_changes_no_lock_near_it(runner: Runner) -> None:
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as folder,
        tempfile.TemporaryDirectory(dir="/var/tmp") as other,
        open(f"{folder}/lock", "w") as near,
        open(f"{other}/lock", "w") as far,
    ):
        Path(folder, "secret").write_text(runner.tenant.secret)
        for lock in [near, far]:
            fcntl.flock(lock, fcntl.LOCK_EX)
        command = shell(f"for it in {near.name} {far.name}; do flock -n $it echo free || echo held; done")
        assert runner.output(command, f"--secret-file={folder}/secret") == runner.output(command)


@pytest.mark.bug("B843")
def test_the_folders_on_the_way_to_the_secret_are_read_only(runner: Runner) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder, "secret").write_text(runner.tenant.secret)
        command = shell(f"for it in /var /var/tmp {folder}; do mkdir $it/new 2>&1 || true; done")
        assert runner.output(command, f"--secret-file={folder}/secret").count("Read-only") == 3


@pytest.mark.bug("B843")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_program_keeps_its_folder_when_that_is_renamed(
    runner: Runner, base: str, is_replaced: bool
) -> None:
    with tempfile.TemporaryDirectory(dir=base) as folder:
        for name in ["app", "new"]:
            Path(folder, name, "pages").mkdir(parents=True)
            for file, text in {"config": name, "pages/index": name, "secret": runner.tenant.secret}.items():
                Path(folder, name, file).write_text(text)
        has_moved = f"grep -qs new {folder}/app/config" if is_replaced else f"test ! -e {folder}/app"
        look = "echo $(cat config pages/index secret)"
        command = shell(f"cd {folder}/app; {look}; until {has_moved}; do sleep 0.1; done; {look}")
        with runner.start(command, f"--secret-file={folder}/app/secret") as run:
            assert read_line(run.stdout) == "appapp\n"
            os.rename(f"{folder}/app", f"{folder}/old")
            if is_replaced:
                os.rename(f"{folder}/new", f"{folder}/app")
            assert read_line(run.stdout) == "appapp\n"


@pytest.mark.bug("B1440")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
@pytest.mark.parametrize(
    ("move", "place"),
    [("app old", "old/secret"), ("app/secret app/spare", "app/spare"), ("app attic", "attic/app/secret")],
)
def test_a_secret_stays_hidden_when_it_is_moved(runner: Runner, base: str, move: str, place: str) -> None:
    with tempfile.TemporaryDirectory(dir=base) as folder:
        subprocess.run(["mkdir", "app", "attic"], cwd=folder, check=True)
        Path(folder, "app/secret").write_text(runner.tenant.secret)
        wait = "until test -e moved; do sleep 0.1; done; echo seen; until test -e later; do sleep 0.1; done"
        command = shell(f"cd {folder}; echo ready; {wait}; cat {place} || true; echo end")
        with runner.start(command, f"--secret-file={folder}/app/secret") as run:
            assert read_line(run.stdout) == "ready\n"
            subprocess.run(shell(f"mv {move}; touch moved"), cwd=folder, check=True)
            assert read_line(run.stdout) == "seen\n"
            Path(folder, "later").touch()
            assert read_line(run.stdout) == "end\n"


@pytest.mark.bug("B1440")
def test_a_secret_stays_hidden_under_a_new_hard_link(runner: Runner) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder, "secret").write_text(runner.tenant.secret)
        command = shell(f"cd {folder}; echo ready; until test -e backup; do sleep 0.1; done; cat backup")
        with runner.start(["timeout", "20", *command], f"--secret-file={folder}/secret") as run:
            assert read_line(run.stdout) == "ready\n"
            os.link(f"{folder}/secret", f"{folder}/backup")
            assert not run.communicate(timeout=PATIENCE)[0], "the backup was read"


@pytest.mark.bug("B1440")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
@pytest.mark.parametrize(
    ("before", "during"),
    [
        ("ln app/secret attic", ":"),
        (":", "cp -al app attic"),
        ("cp -al app attic", "mv attic cellar"),
        (":", "ln app/secret attic; cp app/secret .new; mv .new app/secret"),
    ],
)
def test_a_hard_link_in_another_folder_is_hidden(runner: Runner, base: str, before: str, during: str) -> None:
    with tempfile.TemporaryDirectory(dir=base) as folder:
        subprocess.run(shell("mkdir app attic; echo shown >attic/other"), cwd=folder, check=True)
        Path(folder, "app/secret").write_text(runner.tenant.secret)
        subprocess.run(shell(before), cwd=folder, check=True)
        wait = "until test -e moved; do sleep 0.1; done; echo seen; until test -e later; do sleep 0.1; done"
        command = shell(f"cd {folder}; echo ready; {wait}; echo $(cat */other */secret */*/secret)")
        with runner.start(command, f"--secret-file={folder}/app/secret") as run:
            assert read_line(run.stdout) == "ready\n"
            subprocess.run(shell(f"{during}; touch moved"), cwd=folder, check=True)
            assert read_line(run.stdout) == "seen\n"
            Path(folder, "later").touch()
            assert read_line(run.stdout) == "shown\n"


@pytest.mark.bug("B1440")
def test_a_folder_that_is_renamed_twice_does_not_show_its_secret(runner: Runner) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder, "app").mkdir()
        Path(folder, "app/secret").write_text(runner.tenant.secret)
        enter = f"echo ready; until cd {folder}/old; do sleep 0.1; done 2>&-; echo in"
        command = shell(f"{enter}; while test -e {folder}/old; do sleep 0.1; done; cat secret || echo end")
        with runner.start(command, f"--secret-file={folder}/app/secret") as run:
            assert read_line(run.stdout) == "ready\n"
            os.rename(f"{folder}/app", f"{folder}/old")
            assert read_line(run.stdout) == "in\n"
            os.rename(f"{folder}/old", f"{folder}/older")
            assert read_line(run.stdout) == "end\n"


@pytest.mark.bug("B1440", open="the passing version was read")
def test_a_version_that_is_moved_at_once_is_hidden(runner: Runner) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        (secret := Path(folder, "secret")).write_text(runner.tenant.secret)
        command = shell(f"cd {folder}; echo ready; until test -e moved; do sleep 0.1; done; cat old*")
        with runner.start(command, f"--secret-file={secret}") as run:
            assert read_line(run.stdout) == "ready\n"
            for name in ["old", "older"]:
                secret.rename(secret.with_name(name))
                secret.write_text(runner.tenant.secret)
            Path(folder, "moved").touch()
            assert not run.communicate(timeout=PATIENCE)[0], "the passing version was read"


@pytest.mark.bug("B1440", open="the distant link was read")
def test_a_hard_link_beyond_the_search_is_hidden(runner: Runner, tmp_path: Path) -> None:
    (tmp_path / "secret").write_text(runner.tenant.secret)
    script = "mkdir -p crowd/far; ln secret crowd/far; cd crowd; seq 20000 | xargs touch"
    subprocess.run(shell(script), cwd=tmp_path, check=True)
    command = shell(f"cat {tmp_path}/crowd/far/secret || true")
    assert not runner.output(command, f"--secret-file={tmp_path}/secret"), "the distant link was read"


@pytest.mark.bug("B1441")
@pytest.mark.parametrize("base", ["/tmp", "/var/tmp"])
def test_a_listing_follows_a_link_that_becomes_a_file_and_the_reverse(runner: Runner, base: str) -> None:
    with tempfile.TemporaryDirectory(dir=base) as folder:
        Path(folder, "secret").write_text(runner.tenant.secret)
        subprocess.run(shell("echo 1 >a; echo 2 >b; ln -s a c"), cwd=folder, check=True)
        wait = "until test -L b -a ! -L c; do sleep 0.1; done"
        look = "echo $(find . -name '?' -type l) $(find . -name c -type f) $(cat b c)"
        with runner.start(
            shell(f"cd {folder}; echo ready; {wait}; {look}"), f"--secret-file={folder}/secret"
        ) as run:
            assert read_line(run.stdout) == "ready\n"
            subprocess.run(shell("ln -s a new; mv new b; sed -i s/1/3/ c"), cwd=folder, check=True)
            assert read_line(run.stdout) == "./b ./c 1 3\n"


def find_beside_secret(runner: Runner, conditions: str) -> str:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder, "secret").write_text(runner.tenant.secret)
        Path(folder, "src/inner").mkdir(parents=True)
        Path(folder, "current").symlink_to("src")
        return runner.output(shell(f"cd {folder}; find . {conditions}"), f"--secret-file={folder}/secret")


@pytest.mark.bug("B843")
def test_a_link_beside_the_secret_is_listed_as_a_link(runner: Runner) -> None:
    assert find_beside_secret(runner, "-type l") == "./current\n"


@pytest.mark.bug("B843")
def test_git_finds_a_repository_that_holds_the_secret(runner: Runner) -> None:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder, "secret").write_text(runner.tenant.secret)
        subprocess.run(shell("git init -q; mkdir src"), cwd=folder, check=True)
        command = ["git", "-C", f"{folder}/src", "rev-parse", "--show-toplevel"]
        assert runner.output(command, f"--secret-file={folder}/secret") == f"{folder}\n"


@pytest.mark.bug("B843", open="it is another filesystem")
def test_a_folder_beside_the_secret_is_on_its_parents_filesystem(runner: Runner) -> None:
    assert find_beside_secret(runner, "-xdev -name inner") == "./src/inner\n", "it is another filesystem"
