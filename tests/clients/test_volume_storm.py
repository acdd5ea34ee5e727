"""Several processes work on the same pages at once, and are killed. `volumes/storm.c` has the rules.

`VOLUME_STORM_SEEDS=100` makes a longer search, and `scripts/test-kernel` runs it on another kernel.
"""

import os
import random
import signal
import subprocess
from pathlib import Path

import pytest
from fleet import running
from programs import PATIENCE, Runner, read_line

SEEDS = range(int(os.environ.get("VOLUME_STORM_SEEDS", "2")))
STEPS = os.environ.get("VOLUME_STORM_STEPS", "2000")
KILLS = {"spared": ["STORM_SPARES_WORKERS=1"], "killed between times": ["STORM_SPARES_TIMES=1"], "killed": []}


@pytest.fixture(scope="module")
def storm(tmp_path_factory: pytest.TempPathFactory) -> str:
    program = tmp_path_factory.mktemp("storm") / "storm"
    subprocess.run(["cc", "-O1", "-o", program, Path(__file__).parent / "volumes/storm.c"], check=True)
    return str(program)


@pytest.mark.parametrize("kills", KILLS)
@pytest.mark.parametrize("seed", SEEDS)
def test_a_storm_ends_as_on_a_disk(runner: Runner, storm: str, tmp_path: Path, seed: int, kills: str) -> None:
    run = ["env", *KILLS[kills], storm, "run", str(seed), STEPS]
    check = [storm, "check", str(seed)]
    on_disk = subprocess.check_output(check, cwd=tmp_path, input=subprocess.check_output(run, cwd=tmp_path))
    printed = runner.output(run)
    assert runner.output(check, stdin_bytes=printed.encode()) == on_disk.decode()
    if kills == "killed" and "excused" in printed:
        pytest.xfail("the bytes are right, but Linux failed a call after a kill in munmap or fallocate")
    assert "excused" not in printed


@pytest.mark.parametrize("seed", SEEDS)
def test_a_crash_in_a_storm_keeps_all_that_was_revealed(runner: Runner, storm: str, seed: int) -> None:
    rng = random.Random(seed)
    for turn in range(3 * seed, 3 * seed + 3):
        volume, check = f"--volume=turn{turn}", [storm, "check", str(turn)]
        with runner.start([storm, "run", str(turn), "1000000"], volume) as run:
            printed = "".join(read_line(run.stdout) for _ in range(rng.randrange(1, 600))).encode()
            # The other way to end it is a takeover, after which nothing is written back on the way out.
            if rng.randrange(2):
                run.kill()
            else:
                runner.output(["true"], volume)
            rest, errors = run.communicate()
        assert b"step" not in errors and run.returncode in (-9, 75), errors
        printed += rest
        runner.output(check, volume, stdin_bytes=printed[: printed.rfind(b"\n") + 1])


def test_a_storm_goes_on_through_the_loss_of_its_host(storm: str, tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "3", "--tenants", "1") as fleet:
        runner = Runner(fleet, fleet.tenants[0])
        with runner.start(["env", "STORM_SPARES_WORKERS=1", storm, "run", "0", STEPS]) as run:
            printed = "".join(read_line(run.stdout) for _ in range(100)).encode()
            fleet.hosts[runner.tenant.host]["pid"].send_signal(signal.SIGKILL)
            rest, errors = run.communicate(timeout=2 * PATIENCE)
        assert run.returncode == 0 and b"error" not in errors and b"excused" not in printed + rest, errors
        runner.output([storm, "check", "0"], stdin_bytes=printed + rest)
