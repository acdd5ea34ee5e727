"""What a restart cuts is reset, and no control socket or subscription tells of a program before its gate."""

import signal
import socket
import struct
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import pytest
from lab import Labs
from programs import PATIENCE, Process, Runner, eventually, is_silent, ledger_paused, python, read_line, shell
from run_lab import children, direct
from test_run_control import IDLE, Control
from test_run_early import APPEND, LINKED, LOG_SERVER, SERVER

CALL = """
import os, socket, sys, time
def call(text):
    peer = socket.create_connection(("127.0.0.1", 9000))
    peer.sendall(text)
    return peer
"""


def tell(process: Process) -> None:
    assert process.stdin is not None
    process.stdin.write(b"\n")


def message(peer: socket.socket) -> str:
    with peer:
        peer.settimeout(PATIENCE)
        try:
            return peer.makefile().read()
        except ConnectionResetError:
            return "reset"


@pytest.mark.bug("B490")
@pytest.mark.parametrize("restarts", [1, 2])
def test_a_restart_resets_what_it_cuts_in_a_backlog(runner: Runner, tmp_path: Path, restarts: int) -> None:
    command = f"""{CALL}
input()
call(b"whole").close()
if os.fork() == 0:
    kept = call(b"half")
    print("called")
time.sleep(600)
"""
    # With 256 descriptors, its connections take all the port's places.
    hog = f"{CALL}kept = [call(b'job') for _ in range(100)]; print('full'); input()"
    control, limit = Control(tmp_path / "run.sock"), ["prlimit", "--nofile=256:256"]
    with socket.create_server(("127.0.0.1", 0), backlog=200) as outside:
        outside.settimeout(PATIENCE)
        route = f"--connect=9000=127.0.0.1:{outside.getsockname()[1]}"
        with runner.start(python(command), control.flag, route, wrapper=limit) as run:
            eventually(control.path.exists)
            with control.start(python(hog)) as job:
                assert read_line(job.stdout) == "full\n"
                for _ in range(restarts):
                    tell(run)
                    assert read_line(run.stdout) == "called\n"
                    control.restart()
                with control.start(python(f"{CALL}call(b'later'); print('called')")) as later:
                    assert read_line(later.stdout) == "called\n"
                    tell(job)
                    heard = Counter(message(outside.accept()[0]) for _ in range(101 + 2 * restarts))
                    assert job.communicate(timeout=PATIENCE) == (b"", b"") and later.wait(PATIENCE) == 0
            assert heard == {"job": 100, "whole": restarts, "reset": restarts, "later": 1}


@pytest.mark.bug("B491")
@pytest.mark.parametrize("closes_first", [False, True])
def test_a_reset_that_comes_before_the_gate_has_looked_is_the_peers_own(
    runner: Runner, closes_first: bool
) -> None:
    # A full backlog keeps the gate's call waiting, so that the run can be stopped in the middle of it.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as outside:
        outside.settimeout(PATIENCE)
        port = outside.getsockname()[1]
        with (
            socket.create_connection(outside.getsockname()),
            runner.start(python(f"{CALL}call(b'hello').close()"), f"--connect=9000=127.0.0.1:{port}") as run,
        ):
            eventually(lambda: f":{port:04X} 02 " in Path("/proc/net/tcp").read_text())
            run.send_signal(signal.SIGSTOP)
            eventually(lambda: "T (stopped)" in Path(f"/proc/{run.pid}/status").read_text())
            outside.accept()[0].close()
            with outside.accept()[0] as peer:
                if closes_first:
                    peer.shutdown(socket.SHUT_WR)
                peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            run.send_signal(signal.SIGCONT)
            assert run.communicate(timeout=PATIENCE) == (b"", b"") and run.returncode == 0


@pytest.mark.bug("B492")
def test_the_control_socket_does_not_tell_of_the_programs_end_early(labs: Labs, tmp_path: Path) -> None:
    lab, control = labs.start(hosts=1), Control(tmp_path / "run.sock")
    with direct(lab).start(shell("echo ready; read line; touch done"), control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        [sandbox] = children(run.pid)
        with ledger_paused(lab):
            tell(run)
            eventually(lambda: not children(sandbox))
            time.sleep(0.3)
            with control.start(["true"]) as job, control.start([], "restart") as restart:
                assert is_silent(job.stderr, 1) and is_silent(restart.stderr)
                assert (job.poll(), restart.poll()) == (None, None)
        assert run.wait(PATIENCE) == 0


@pytest.mark.bug("B493")
@pytest.mark.parametrize("leave", ["close()", "sendall(b'QUIT\\r\\n')"])
def test_a_subscriber_that_leaves_is_counted_until_what_it_heard_is_safe(labs: Labs, leave: str) -> None:
    source = f"""
import redis, socket, time
records, listener = redis.Redis(), socket.create_connection(("127.0.0.1", 6379))
listener.sendall(b"SUBSCRIBE news\\r\\n")
listener.recv(100)
print("ready")
input()
records.incr("n")
listener.{leave}
time.sleep(0.5)
print(records.pubsub_numsub("news")[0][1], time.time())
input()
"""
    lab = labs.start(hosts=1)
    with direct(lab).start(python(source), "--no-volume", "--records=6379") as run:
        assert read_line(run.stdout) == "ready\n"
        with ledger_paused(lab):
            tell(run)
            time.sleep(2)
            resumed = time.time()
        # The program reads the same count as any client, but does not wait to hear it.
        count, counted = read_line(run.stdout).split()
        assert count == "1" or float(counted) > resumed
        eventually(lambda: lab.redis(lab.tenants[0]).pubsub_numsub("news") == [(b"news", 0)])


@pytest.mark.bug("B494")
@pytest.mark.parametrize("flags", [[], ["--no-volume"]])
def test_every_job_that_a_programs_end_kills_gives_137(
    runner: Runner, tmp_path: Path, flags: list[str]
) -> None:
    control = Control(tmp_path / "run.sock")
    for _ in range(5):
        with runner.start(shell("echo ready; read line"), control.flag, *flags) as run, ExitStack() as stack:
            assert read_line(run.stdout) == "ready\n"
            jobs = [stack.enter_context(control.start(IDLE)) for _ in range(8)]
            assert [read_line(job.stdout) for job in jobs] == ["ready\n"] * 8
            tell(run)
            assert [job.wait(PATIENCE) for job in jobs] == [137] * 8 and run.wait(PATIENCE) == 0


@pytest.mark.bug("B495")
@pytest.mark.parametrize("event", ["restart", "end"])
def test_output_that_a_job_has_left_to_a_child_is_whole_or_fails(
    runner: Runner, tmp_path: Path, event: str
) -> None:
    control = Control(tmp_path / "run.sock")
    child = (
        "while kill -0 $$ 2>/dev/null; do sleep 0.05; done; sleep 0.3; echo half; read line <&3; echo rest"
    )
    with runner.start(IDLE, control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        with control.start(shell(f"exec 3<&0; ({child}) &")) as job:
            assert read_line(job.stdout) == "half\n"
            if event == "restart":
                control.restart()
                assert job.communicate(b"\n", PATIENCE) == (b"rest\n", b"") and job.returncode == 0
            else:
                run.terminate()
                assert job.wait(PATIENCE) == 137


@pytest.mark.bug("B496")
@pytest.mark.parametrize(("last", "status"), [("link.write(b'last\\n')", 125), ("pass", 0)])
def test_bytes_for_a_linked_run_that_was_killed_give_125(runner: Runner, last: str, status: int) -> None:
    source = f"""import socket, time{APPEND}
print(append("first"))
other = socket.create_connection(("127.0.0.1", 7000))
input()
{last}
link.close()
time.sleep(0.3)
print("closed")
try:
    other.recv(1)
except ConnectionResetError:
    time.sleep(0.3)
"""
    with runner.start(python(LOG_SERVER), *SERVER) as old, runner.start(python(source), *LINKED) as run:
        assert read_line(run.stdout) == "1\n"
        old.kill()
        old.wait()
        tell(run)
        assert read_line(run.stdout) == "closed\n"
        with runner.start(python(LOG_SERVER), *SERVER):
            errors = run.communicate(timeout=PATIENCE)[1]
        assert (run.returncode, b"not delivered" in errors) == (status, bool(status))
