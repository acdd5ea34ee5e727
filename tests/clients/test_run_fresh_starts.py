"""With `--restart`, a fresh start is like the first, or the run fails."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from lab import Lab, Labs
from programs import PATIENCE, Process, eventually, is_silent, python, read_line, shell, vault_at
from run_lab import children
from test_run_early import CLIENT, RECORDS, start_lab, tell
from waiting import within

FLAGS = ["--no-volume", "--restart", *RECORDS]
WORKER = f"""{CLIENT}
import os
r.ping()
print("ready", file=sys.stderr)
while not os.path.exists("/tmp/keelbox-ask"):
    time.sleep(0.02)
r.incr("n")
open("/tmp/keelbox-heard", "w")
time.sleep(600)
"""


def worker_after(script: str) -> list[str]:
    return [*shell(f'{script}; exec "$@"'), "sh", *python(WORKER)]


def lose_an_answer(lab: Lab, run: Process, prepare: Callable[[], None] = lambda: None) -> None:
    assert read_line(run.stderr) == "ready\n"
    prepare()
    sandbox = int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(run.pid)]))
    scratch, owner = Path(f"/proc/{sandbox}/root/tmp"), lab.owner(lab.tenants[0])
    with lab.paused(*lab.replicas):
        time.sleep(1.2)
        (scratch / "keelbox-ask").touch()
        eventually((scratch / "keelbox-heard").exists)
        lab.kill(owner, *lab.replicas)
    lab.start(*lab.replicas)


@pytest.mark.bug("B1440")
def test_a_fresh_start_still_hides_a_secret_that_has_been_moved(labs: Labs, tmp_path: Path) -> None:
    lab, runner = start_lab(labs)
    command = worker_after(f"echo $(ls {tmp_path}/keys) $(ls /proc/$$/fd/ -l | grep memfd) up")
    with (
        vault_at(tmp_path / "keys", runner.tenant.secret) as vault,
        runner.start(command, *FLAGS, vault.flag, wrapper=vault.wrapper, stdin=subprocess.DEVNULL) as run,
    ):
        assert read_line(run.stdout) == "up\n"
        vault.do("mv secret old")
        lose_an_answer(lab, run)
        assert read_line(run.stdout) == "up\n"


@pytest.mark.bug("B872", "B873", "B874", "B935")
def test_a_fresh_start_has_the_same_path_streams_and_signals(labs: Labs, tmp_path: Path) -> None:
    lab, runner = start_lab(labs)
    for name in ["app", "next"]:
        (tmp_path / name).mkdir()
        (tmp_path / name / "release").write_text(name)
    (given := tmp_path / "input").write_text("skipped given")
    command = worker_after("echo $(cat release) $(cat) $(grep SigIgn /proc/self/status); exec >&-")
    with given.open("rb", 0) as stdin:
        stdin.seek(len("skipped "))
        with runner.start(command, *FLAGS, wrapper=["nohup"], cwd=tmp_path / "app", stdin=stdin) as run:
            release, *first = read_line(run.stdout).split()
            assert (release, first[0]) == ("app", "given") and int(first[-1], 16) >> (signal.SIGHUP - 1) & 1
            (tmp_path / "app").rename(tmp_path / "old")
            (tmp_path / "next").rename(tmp_path / "app")
            lose_an_answer(lab, run)
            assert read_line(run.stdout).split() == ["next", *first]


@pytest.mark.bug("B1126")
@pytest.mark.parametrize("place", ["--no-volume", "--volume=main"])
def test_relative_flags_outlast_a_deploy(labs: Labs, tmp_path: Path, place: str) -> None:
    lab, runner = start_lab(labs)
    (app := tmp_path / "app").mkdir()
    (app / "sockets").mkdir()
    shutil.copy(runner.fleet.ca, app / "ca.pem")
    with_relative_ca = ["bash", "-c", 'exec "${@/#"$0"/ca.pem}"', runner.fleet.ca]
    flags = [place, "--restart", *RECORDS, "--secret-file=secret", "--control=sockets/control"]
    command = worker_after("cat release 2>/dev/null || echo none")
    with ExitStack() as stack:
        vault = stack.enter_context(vault_at(tmp_path / "keys", runner.tenant.secret))
        (app / "secret").symlink_to(vault.file)
        run = stack.enter_context(runner.start(command, *flags, wrapper=with_relative_ca, cwd=app))
        assert read_line(run.stdout) == "none\n"
        app.rename(tmp_path / "old")
        app.mkdir()
        (app / "release").write_text("next\n")
        lose_an_answer(lab, run)
        assert read_line(run.stdout) == ("next\n" if place == "--no-volume" else "none\n")


@pytest.mark.bug("B873")
def test_a_run_whose_input_cannot_be_read_again_fails(labs: Labs) -> None:
    lab, runner = start_lab(labs)
    with runner.start(worker_after("read line"), *FLAGS) as run:
        tell(run)
        lose_an_answer(lab, run)
        assert run.wait(PATIENCE) == 75 and b"cannot be read twice" in run.communicate()[1]


@pytest.mark.bug("B1662")
def test_a_sigterm_just_before_a_fresh_start_ends_the_run(labs: Labs) -> None:
    lab, runner = start_lab(labs)
    with runner.start(worker_after(":"), *FLAGS, stdin=subprocess.DEVNULL) as run:
        assert not is_silent(run.stderr, PATIENCE)
        [sandbox] = children(run.pid)

        def fill_its_errors() -> None:
            """It then waits a second to say that it starts again."""
            with open(f"/proc/{run.pid}/fd/2", "wb", 0) as errors:
                os.set_blocking(errors.fileno(), False)
                errors.write(bytes(1 << 20))

        def stop_it() -> None:
            assert within(3 * PATIENCE, lambda: not Path(f"/proc/{sandbox}").exists(), 0.01)
            run.terminate()

        with ThreadPoolExecutor() as pool:
            stopped = pool.submit(stop_it)
            lose_an_answer(lab, run, fill_its_errors)
            stopped.result()
        assert run.wait(PATIENCE) in (75, -signal.SIGTERM)


@pytest.mark.bug("B1663")
def test_a_fresh_start_needs_no_file_that_has_been_removed(labs: Labs, tmp_path: Path) -> None:
    lab, runner = start_lab(labs)
    with_piped_ca = [
        "bash",
        "-c",
        'exec 9< <(cat "$0"); wait $!; exec "${@/#"$0"//dev/fd/9}"',
        runner.fleet.ca,
    ]
    with vault_at(tmp_path / "keys", runner.tenant.secret) as vault:
        flags, wrapper = [*FLAGS, vault.flag], vault.wrapper + with_piped_ca
        with runner.start(worker_after("echo up"), *flags, wrapper=wrapper, stdin=subprocess.DEVNULL) as run:
            assert read_line(run.stdout) == "up\n"
            vault.file.unlink()
            lose_an_answer(lab, run)
            assert read_line(run.stdout) == "up\n", "it did not start again"
