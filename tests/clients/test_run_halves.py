"""Half of a program's input or output never passes for the whole, and a job lives or dies as a whole."""

import os
import select
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from programs import PATIENCE, Process, Runner, dial, eventually, free_port, python, read_line, shell
from test_run_control import IDLE, PRELOADER, Control


@contextmanager
def beside(runner: Runner, folder: Path, *flags: str, command: Sequence[str] = IDLE) -> Iterator[Control]:
    with runner.start(command, (control := Control(folder / "run.sock")).flag, *flags) as run:
        assert read_line(run.stdout) == "ready\n"
        yield control


@contextmanager
def started(argv: Sequence[str], **options: object) -> Iterator[Process]:
    """A shell may have started the tests with SIGINT ignored."""
    argv = ["env", "--default-signal", *argv]
    with subprocess.Popen(argv, stdout=subprocess.PIPE, bufsize=0, **options) as it:  # type: ignore[call-overload]
        try:
            yield it
        finally:
            it.kill()


def await_death(control: Control, pid: int) -> None:
    eventually(lambda: control.finish(["test", "-d", f"/proc/{pid}"])[0] == 1)


@pytest.mark.bug("B3020")
@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGHUP, signal.SIGALRM])
def test_a_wrappers_death_ends_no_input(runner: Runner, tmp_path: Path, stop: int) -> None:
    upload = shell("sh -c 'echo $$; cat >part; mv part whole'; echo done")
    with beside(runner, tmp_path) as control:
        with started(control.argv("exec", upload), stdin=subprocess.PIPE) as job:
            pid = int(read_line(job.stdout))
            job.send_signal(stop)
            job.communicate(b"half", PATIENCE)
        await_death(control, pid)
        assert (job.returncode, "whole" in control.output(["ls"])) == (128 + stop, False)


@pytest.mark.bug("B3021")
def test_an_input_that_ends_behind_a_stop_never_ends(runner: Runner, tmp_path: Path) -> None:
    """The reader ignores the signal, as if that were still on its way. A file has no producer to cut it."""
    reader = shell("trap '' INT; echo; cat >/dev/null; echo whole")
    patient = python(
        "import signal, sys; signal.pthread_sigmask(signal.SIG_BLOCK, [2]); print(); signal.sigwait([2])\n"
        "print(len(sys.stdin.buffer.read()))"
    )
    (tmp_path / "input").write_bytes(bytes(8 << 20))
    with beside(runner, tmp_path) as control, ExitStack() as stack:
        ways = [runner.argv(reader, "--no-volume"), control.argv("exec", reader)]
        readers = [
            stack.enter_context(started(it, stdin=subprocess.PIPE, env=runner.environment)) for it in ways
        ]
        file = stack.enter_context(open(tmp_path / "input", "rb"))
        readers.append(stack.enter_context(started(control.argv("exec", patient), stdin=file)))
        for it in readers:
            assert read_line(it.stdout) == "\n"
            it.send_signal(signal.SIGINT)
            if it.stdin:
                it.stdin.close()
        outcomes = [(read_line(it.stdout), it.wait(PATIENCE)) for it in readers]
        assert outcomes == [("", 125), ("", 125), (f"{8 << 20}\n", 0)]


@pytest.mark.bug("B3026")
@pytest.mark.parametrize(
    ("script", "status"),
    [("{}; echo done", 143), ("{} >/dev/null 2>&1; echo done", 143), ("trap 'exit 0' TERM; {} & wait", 137)],
    ids=["wrapper", "silent work", "trap"],
)
def test_a_stopped_job_leaves_no_work_running(
    runner: Runner, tmp_path: Path, script: str, status: int
) -> None:
    work = "exec 3>&1; " + script.format("sh -c 'echo $$ >&3; exec sleep 600 3>&-'")
    with beside(runner, tmp_path) as control:
        with started(control.argv("exec", shell(work)), stdin=subprocess.DEVNULL) as job:
            pid = int(read_line(job.stdout))
            job.terminate()
            assert job.wait(PATIENCE) == status
        await_death(control, pid)


@pytest.mark.bug("B3065", "B3066")
@pytest.mark.parametrize("way", ["no input", "logout", "ended input"])
def test_a_job_outlives_its_client_and_a_restart(runner: Runner, tmp_path: Path, way: str) -> None:
    work = "cat || :; echo $$; until test -e go; do sleep 0.05; done; "
    work = f"trap '' HUP; {work}" if way == "ended input" else f"{work}seq 500000; "
    with beside(runner, tmp_path) as control:
        argv = ["nohup"] * (way == "logout") + control.argv("exec", shell(work + "touch done"))
        with started(argv, stdin=subprocess.PIPE if way == "ended input" else subprocess.DEVNULL) as job:
            if job.stdin:
                job.stdin.close()
            pid = int(read_line(job.stdout))
            job.send_signal(signal.SIGHUP if way == "logout" else signal.SIGKILL)
            control.restart()
        control.output(["touch", "go"])
        await_death(control, pid)
        assert control.output(["ls"]).split() == ["done", "go"]


RECORDS = "import select, socket, struct, time; it = socket.create_connection(('127.0.0.1', 6379))\n"


@pytest.mark.bug("B3022")
def test_short_writes_that_a_close_may_drop_run_or_fail(runner: Runner) -> None:
    source = RECORDS + "for _ in 'ab': it.sendall(b'INCR n\\r\\n'); time.sleep(0.02)\n"
    source += "select.select([it], [], []); [it.sendall(b'INCR n\\r\\n') for _ in 'cde']; it.close()"
    records = runner.fleet.redis(runner.tenant)
    for _ in range(5):
        records.delete("n")
        status = runner.finish(python(source), "--no-volume", "--records=6379")[0]
        assert status == 125 or (status, records.get("n")) == (0, b"5")


@pytest.mark.bug("B3023")
@pytest.mark.parametrize(
    ("requests", "status"),
    [
        (r"b'SET k 1\r\nRPUSH k 1\r\n'", 125),
        (r"b'SET k 1\r\nMULTI\r\nRPUSH k 1\r\nEXEC\r\n'", 125),
        (r"b'*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$2000000\r\n' + bytes(2_000_000) + b'\r\n'", 125),
        (r"b'SET k\r\n'", 125),
        (r"b'BLPOP other 0\r\nSET k 1\r\n'", 125),
        (r"b'SET k -ERR\r\nGET k\r\nBLPOP other 0\r\nQUIT\r\n'", 0),
    ],
    ids=["wrong type", "in a transaction", "too large", "too few words", "behind a pop", "none"],
)
def test_a_refusal_that_nobody_reads_is_no_success(runner: Runner, requests: str, status: int) -> None:
    source = RECORDS + f"it.sendall({requests}); time.sleep(1); it.close()"
    assert runner.finish(python(source), "--no-volume", "--records=6379")[0] == status


@pytest.mark.bug("B3023")
def test_a_refusal_that_was_read_is_the_programs_own_affair(runner: Runner) -> None:
    source = RECORDS + r"it.sendall(b'INCRBY k x\r\n'); assert it.recv(999).startswith(b'-'); it.close()"
    runner.output(python(source), "--no-volume", "--records=6379")


SERVER = """
import os, select, socket, sys
server = socket.socket()
server.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
server.bind(('127.0.0.1', int(sys.argv[1]))), server.listen(), print('ready')
it = server.accept()[0]
"""
CLIENT = "import select, socket, struct; it = socket.create_connection(('127.0.0.1', 9000))\n"
ABORT = "it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))"
TLS_ALERT = r"b'\x17\x03\x03\x00\x13' + bytes(19)"
# What the server does before it is told that the job has closed, what the job does, and its status.
EXCHANGES = {
    "dead peer": ("it.recv(1)", "it.sendall(bytes(1_000_000))", 125),
    "unread greeting": ("it.send(b'hi')", "select.select([it], [], []); it.sendall(bytes(500_000))", 125),
    "late bytes": ("it.close()", "it.recv(1); it.sendall(bytes(200_000))", 125),
    "reset after the answer": ("it.recv(1); it.send(b'a')", f"it.send(b'q'); it.recv(1); {ABORT}", 0),
    "late farewell": ("it.recv(1); it.close()", f"it.send(b'q'); it.recv(1); it.send({TLS_ALERT})", 0),
}


@pytest.mark.bug("B3024", "B3025")
@pytest.mark.parametrize("way", ["connect", "link"])
@pytest.mark.parametrize("case", EXCHANGES)
def test_a_job_gives_0_only_if_its_peer_has_every_byte(
    runner: Runner, tmp_path: Path, way: str, case: str
) -> None:
    (served, sent, status), port = EXCHANGES[case], free_port()
    server = [*python(f"{SERVER}{served}; input()"), str(port)]
    flag = f"--link=9000=sink:{port}" if way == "link" else f"--connect=9000=127.0.0.1:{port}"
    if way == "link":
        server = runner.argv(server, "--volume=sink", f"--serve={port}")
    with started(server, stdin=subprocess.PIPE, env=runner.environment) as peer:
        assert read_line(peer.stdout) == "ready\n"
        with (
            beside(runner, tmp_path, flag) as control,
            control.start(python(f"{CLIENT}{sent}; it.close(); print()")) as job,
        ):
            # The last bytes can meet the reset in the job itself, which has then been told.
            is_told = read_line(job.stdout) == "" and case == "late bytes"
            peer.communicate(b"\n", PATIENCE)
            assert job.wait(PATIENCE) == (1 if is_told else status)


@pytest.mark.bug("B3240")
@pytest.mark.parametrize("is_read", [False, True])
def test_a_job_answers_for_the_port_that_it_serves(runner: Runner, tmp_path: Path, is_read: bool) -> None:
    serve = [*python(SERVER + "it.sendall(bytes(1_000_000)); it.close(); print()"), "8080"]
    with (
        beside(runner, tmp_path, f"--publish=127.0.0.1:{(port := free_port())}=8080") as control,
        control.start(serve) as job,
    ):
        assert read_line(job.stdout) == "ready\n"
        with dial(port) as client:
            assert read_line(job.stdout) == "\n"
            assert not is_read or len(client.makefile("rb").read()) == 1_000_000
        assert job.wait(PATIENCE) == (0 if is_read else 125)


@pytest.mark.bug("B3241")
def test_a_restart_waits_for_a_listener_that_takes_ipv4(runner: Runner, tmp_path: Path) -> None:
    source = """
import os, socket, time
def listen(takes_ipv4):
    return socket.create_server(('::', 8080), family=socket.AF_INET6, dualstack_ipv6=takes_ipv4)
with listen(False):
    print('ready'), time.sleep(2), open('late', 'w')
with listen(True):
    time.sleep(600)
"""
    with beside(runner, tmp_path, f"--publish=127.0.0.1:{free_port()}=8080") as control:
        control.restart(python(source))
        assert control.output(["ls"]) == "late\n"


@pytest.mark.bug("B1912")
@pytest.mark.parametrize(
    ("worker", "source"),
    [
        ("", "lend(); os.system('sleep 600 >/dev/null 2>&1 &')"),
        ("begin(); ", "if not os.fork(): time.sleep(1), lend(), os.closerange(1, 3), time.sleep(600)"),
    ],
    ids=["on its way", "lent by the daemon"],
)
def test_a_daemon_does_not_vouch_for_output_that_is_lent_late(
    runner: Runner, tmp_path: Path, worker: str, source: str
) -> None:
    server = f"if os.fork(): it.close(); time.sleep(600)\nlisten(); {worker}input(); os.kill(os.getpid(), 9)"
    control = Control(tmp_path / "run.sock")
    with runner.start(python(PRELOADER + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with control.start(python(PRELOADER + source)) as job:
            assert read_line(job.stderr)
            time.sleep(3)
            os.write(run.stdin.fileno(), b"\n")
            assert job.wait(PATIENCE) == 125


@pytest.mark.bug("B1912", open="cut output has passed")
def test_a_daemon_does_not_vouch_for_a_loan_between_two_looks(runner: Runner, tmp_path: Path) -> None:
    server = "if os.fork(): it.close(); time.sleep(600)\nlisten(); begin(); os.kill(os.getpid(), 9)"
    source = "if not os.fork(): time.sleep(1.25), lend(), os.closerange(1, 3), time.sleep(600)"
    control = Control(tmp_path / "run.sock")
    with runner.start(python(PRELOADER + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        with control.start(python(PRELOADER + source)) as job:
            assert read_line(job.stdout) == "half\n"
            assert job.wait(PATIENCE) == 125, "cut output has passed for whole"


@pytest.mark.bug("B3300")
def test_a_hang_up_cuts_the_input_of_a_slow_reader_too(runner: Runner) -> None:
    reader = shell("trap '' HUP; echo; sleep 8; cat >/dev/null; echo whole")
    with (
        started(["cat", "/dev/zero"]) as producer,
        started(runner.argv(reader, "--no-volume"), stdin=producer.stdout, env=runner.environment) as run,
    ):
        assert read_line(run.stdout) == "\n"
        time.sleep(1)
        run.send_signal(signal.SIGHUP)
        producer.kill()
        assert (read_line(run.stdout), run.wait(PATIENCE)) == ("", 125)


@pytest.mark.bug("B3301")
def test_an_input_that_ended_before_the_signal_is_whole(runner: Runner) -> None:
    reader = python(
        "import signal, sys; signal.pthread_sigmask(signal.SIG_BLOCK, [1]); print(); signal.sigwait([1])\n"
        "print(len(sys.stdin.buffer.read()))"
    )
    with started(runner.argv(reader, "--no-volume"), stdin=subprocess.PIPE, env=runner.environment) as run:
        assert read_line(run.stdout) == "\n" and run.stdin is not None
        sent = 0
        while select.select([], [run.stdin], [], 2)[1]:
            sent += os.write(run.stdin.fileno(), bytes(4096))
        run.stdin.close()
        time.sleep(2)
        run.send_signal(signal.SIGHUP)
        assert (read_line(run.stdout), run.wait(PATIENCE)) == (f"{sent}\n", 0)


REFUSED = r"it.sendall(b'SET k 1\r\nRPUSH k 1\r\n'); "
ARRIVED = "\nwhile b'WRONGTYPE' not in it.recv(999, socket.MSG_PEEK): time.sleep(0.01)\n"
TO_THE_END = "assert b'WRONGTYPE' in it.makefile('rb').read()"
READ = ARRIVED + "time.sleep(0.005); it.recv(999); "
# What a program does behind a write that is refused, before it closes, and its status.
PARTINGS = {
    "shut at once": ("it.shutdown(1); time.sleep(1)", 125),
    "shut later": (ARRIVED + "time.sleep(0.5); it.shutdown(1); time.sleep(0.5)", 125),
    "shut behind a request": (ARRIVED + r"time.sleep(0.5); it.send(b'GET k\r\n'); it.shutdown(1)", 125),
    "quit": (r"it.send(b'QUIT\r\n'); time.sleep(3)", 125),
    "shut and read": ("it.shutdown(1); " + TO_THE_END, 0),
    "shut and read late": ("it.shutdown(1); time.sleep(3); " + TO_THE_END, 0),
    "quit and read": (r"it.sendall(b'QUIT\r\n' + bytes(20 << 20)); " + TO_THE_END, 0),
    # The cork makes the close arrive with the request, and so before its reply.
    "read and ask": (READ + r"it.setsockopt(6, socket.TCP_CORK, 1); it.send(b'GET k\r\n')", 0),
}


@pytest.mark.bug("B3304")
@pytest.mark.parametrize("case", PARTINGS)
def test_a_half_close_hides_no_unread_refusal(runner: Runner, case: str) -> None:
    parting, status = PARTINGS[case]
    source = python(f"{RECORDS}{REFUSED}{parting}; it.close()")
    assert runner.finish(source, "--no-volume", "--records=6379")[0] == status
