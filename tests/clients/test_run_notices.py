"""What `keelbox run` says for itself: that output is held, and that it has taken a volume from another."""

import time
from collections.abc import Iterator

import pytest
from fleet import Fleet, running
from programs import PATIENCE, Runner, is_silent, ledger_paused, python, read_line, shell


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    """These tests pause the ledger, so they keep off the shared fleet."""
    with running(tmp_path_factory.mktemp("notices"), "--tenants", "1") as started:
        yield started


def test_only_a_run_that_evicts_a_live_one_says_so(runner: Runner) -> None:
    assert [runner.finish(["true"]) for _ in range(2)] == [(0, b"", "")] * 2
    with runner.start(shell("echo ready; sleep 600")) as first:
        assert read_line(first.stdout) == "ready\n"
        assert runner.finish(["true"], "--volume=other") == (0, b"", "")
        status, _, errors = runner.finish(["ls"])
        assert status == 0 and 'took the volume "main" from a run that was using it' in errors
        assert first.wait(PATIENCE) == 75
    with runner.start(shell("echo ready; sleep 600")) as killed:
        assert read_line(killed.stdout) == "ready\n"
    assert runner.finish(["true"]) == (0, b"", "")


def test_a_long_hold_is_reported_and_the_programs_lookups_are_held(runner: Runner) -> None:
    script = """
import socket, time
def look_up(name):
    try:
        socket.getaddrinfo(name, 443)
    except socket.gaierror as error:
        return error.errno == socket.EAI_NONAME
look_up("api.test")
print("ready")
input()
print(look_up("other.test"), time.time())
"""
    with runner.start(python(script), "--connect=api.test:443=127.0.0.1:1") as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with ledger_paused(runner.fleet):
            run.stdin.write(b"go\n")
            notice = read_line(run.stderr)
            assert notice.startswith(
                "keelbox run: output is held, as the fleet has confirmed nothing for 5 s: "
            )
            assert is_silent(run.stdout) and is_silent(run.stderr)
            resumed = time.time()
        output, errors = run.communicate(timeout=PATIENCE)
    has_failed, when = output.split()
    assert run.returncode == 0 and has_failed == b"True" and float(when) < resumed
    assert b"output is no longer held, after " in errors and b'looked up "other.test"' in errors
