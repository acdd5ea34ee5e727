"""The program cannot read `--secret-file`, however that is replaced."""

import tempfile
from pathlib import Path

import pytest
from programs import Runner, read_line, shell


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
