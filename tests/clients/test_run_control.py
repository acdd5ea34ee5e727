"""`keelbox exec` works beside a run's command, and `keelbox restart` replaces it."""

import errno
import http.client
import os
import random
import shlex
import signal
import socket
import stat
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest
from fleet import KEELBOX, Fleet, running
from lab import Labs
from programs import (
    PATIENCE,
    Process,
    Runner,
    dial,
    eventually,
    faking,
    free_port,
    is_silent,
    ledger_paused,
    python,
    read_line,
    shell,
)
from test_run_sandbox import UNPRIVILEGED
from test_run_wrapper import Terminal, login_shell

IDLE = shell("echo ready; exec sleep 600")
# It answers each request with its version and its process, after adding the request to a file.
APPLICATION = """
import os, time
def make(version):
    def application(request, respond):
        time.sleep(0.01)
        with open("requests", "a") as log:
            log.write(request["PATH_INFO"] + "\\n")
        respond("200 OK", [])
        return [f"{version} {os.getpid()}".encode()]
    return application
"""


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    """These tests pause the ledger, so they keep off the shared fleet."""
    with running(tmp_path_factory.mktemp("control"), "--tenants", "1", "--ledger-rtt", "30ms") as started:
        yield started


@dataclass
class Control:
    path: Path

    @property
    def flag(self) -> str:
        return f"--control={self.path}"

    def argv(self, verb: str, command: Sequence[str]) -> list[str]:
        return [str(KEELBOX), verb, self.flag, *["--"] * bool(command), *command]

    @contextmanager
    def start(self, command: Sequence[str], verb: str = "exec") -> Iterator[Process]:
        pipe = subprocess.PIPE
        with subprocess.Popen(
            self.argv(verb, command), stdin=pipe, stdout=pipe, stderr=pipe, bufsize=0
        ) as it:
            try:
                yield it
            finally:
                it.kill()

    def finish(
        self, command: Sequence[str], verb: str = "exec", given: bytes = b""
    ) -> tuple[int, bytes, str]:
        with self.start(command, verb) as process:
            output, errors = process.communicate(given, timeout=PATIENCE)
            return process.returncode, output, errors.decode()

    def output(self, command: Sequence[str]) -> str:
        status, output, errors = self.finish(command)
        assert status == 0, errors
        return output.decode()

    def restart(self, command: Sequence[str] = ()) -> None:
        assert self.finish(command, "restart") == (0, b"", "")


@pytest.fixture
def control(tmp_path: Path) -> Control:
    """Its path is too long for a socket's address."""
    (folder := tmp_path / ("long" * 30)).mkdir()
    return Control(folder / "run.sock")


@pytest.fixture
def idle(runner: Runner, control: Control) -> Iterator[Process]:
    with runner.start(IDLE, control.flag, wrapper=["prlimit", "--nofile=999:"]) as run:
        assert read_line(run.stdout) == "ready\n"
        yield run


def test_a_job_has_streams_and_a_status_and_leaves_the_run_alone(
    runner: Runner, control: Control, idle: Process
) -> None:
    data = random.Random(1).randbytes(5 << 20)
    assert control.finish(shell("tee kept; echo oops >&2; exit 3"), given=data) == (3, data, "oops\n")
    assert control.finish(shell("kill -KILL $$"))[0] == 137
    for command, expected in [("no-such-program", 127), ("/volume/kept", 126)]:
        status, _, errors = control.finish([command])
        assert status == expected and f"keelbox exec: cannot run {command}" in errors
    status, _, errors = control.finish(["echo", "x" * 70_000])
    assert status == 125 and "limited to 64 KiB" in errors
    piped = subprocess.run(
        f"{shlex.join(control.argv('exec', ['yes']))} | head -1",
        shell=True,
        capture_output=True,
        check=True,
        timeout=PATIENCE,
    )
    assert piped.stdout == b"y\n"
    with ThreadPoolExecutor(20) as pool:
        assert list(pool.map(lambda it: int(control.output(["echo", str(it)])), range(60))) == list(range(60))
    assert idle.poll() is None
    idle.terminate()
    assert idle.wait(PATIENCE) == 128 + signal.SIGTERM and not control.path.exists()
    assert runner.finish(["cat", "kept"]) == (0, data, "")
    status, _, errors = control.finish(["true"])
    assert status == 125 and "no run can be reached" in errors


def test_a_job_and_a_successor_are_confined_as_the_command_is(
    runner: Runner, control: Control, tmp_path: Path
) -> None:
    script = f"""
import os, resource, socket, sys, time
def error(attempt):
    try:
        attempt()
    except OSError as error:
        return error.errno
os.chdir({str(control.path.parent)!r})
reached = error(lambda: socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET).connect("run.sock"))
facts = [bool(reached), error(lambda: open({str(tmp_path / "new")!r}, "w")), "KEELBOX_SECRET" in os.environ]
facts += [os.environ["PWD"], os.environ["HOME"], os.listdir("/proc/self/fd")]
facts += [resource.getrlimit(resource.RLIMIT_NOFILE)]
facts += [os.readlink("/proc/self/ns/" + kind) for kind in ["net", "mnt", "pid", "ipc"]]
print(facts + [it for it in open("/proc/self/status") if it.startswith(("Cap", "Seccomp", "NoN", "SigBlk"))])
time.sleep(int(sys.argv[1]))
"""
    with runner.start([*python(script), "600"], control.flag, wrapper=["prlimit", "--nofile=999:"]) as run:
        facts = read_line(run.stdout)
        assert facts.startswith("[True, 30, False, '/volume', '/keelbox-home', ['0', '1', '2', '3'], (999,")
        assert control.output([*python(script), "0"]) == facts
        control.restart()
        assert read_line(run.stdout) == facts
        assert stat.S_IMODE(control.path.stat().st_mode) == 0o600


@pytest.mark.usefixtures("idle")
def test_all_that_a_client_hears_waits_for_the_ledger(fleet: Fleet, control: Control) -> None:
    control.output(["touch", "warm"])
    commands = [shell("echo 1 >a; echo out"), shell("echo err >&2"), ["false"], ["no-such-program"]]
    with ledger_paused(fleet), ThreadPoolExecutor() as pool, control.start([], "restart") as restart:
        with control.start(commands[0]) as speaker, control.start(commands[1]) as complainer:
            assert is_silent(speaker.stdout, 1.5) and is_silent(complainer.stderr)
        waiting = [pool.submit(control.finish, command) for command in commands]
        time.sleep(1.5)
        assert not any(it.done() for it in waiting) and restart.poll() is None
        for replica in fleet.cluster["ledger"]:
            replica["pid"].send_signal(signal.SIGCONT)
        assert [it.result()[:2] for it in waiting] == [(0, b"out\n"), (0, b""), (1, b""), (127, b"")]
        assert restart.wait(PATIENCE) == 0


@pytest.mark.usefixtures("idle")
def test_signals_reach_a_job_and_end_its_wait_for_the_fleet(fleet: Fleet, control: Control) -> None:
    script = (
        'for s in HUP INT USR1; do trap "echo $s" $s; done; echo ready; while :; do sleep 0.05 || :; done'
    )
    with control.start(shell(script)) as job:
        assert read_line(job.stdout) == "ready\n"
        for name in ["HUP", "INT", "USR1"]:
            job.send_signal(signal.Signals[f"SIG{name}"])
            assert read_line(job.stdout) == f"{name}\n"
        job.terminate()
        assert job.wait(PATIENCE) == 128 + signal.SIGTERM
    with control.start(shell("trap 'touch hung-up; exit' HUP; cat; echo ready; sleep 600 & wait")) as job:
        assert job.stdin is not None
        job.stdin.close()
        assert read_line(job.stdout) == "ready\n"
    eventually(lambda: control.output(["ls"]) == "hung-up\n")
    with control.start(IDLE) as job:
        assert read_line(job.stdout) == "ready\n"
        with ledger_paused(fleet):
            job.terminate()
            assert job.wait(PATIENCE) == 75


@pytest.mark.usefixtures("idle")
def test_a_job_has_a_terminal_and_job_control(runner: Runner, control: Control) -> None:
    with login_shell(runner) as terminal:
        terminal.resize(30, 100)
        terminal.type("before=$(stty -g)\n", "outer> ")
        inner = control.argv("exec", ["env", "PS1=in\\145r> ", "bash", "--norc"])
        terminal.type(shlex.join(inner) + "\n", "iner> ")
        terminal.type("pwd; stty size\n", "/volume\r\n30 100\r\n")
        terminal.resize(40, 120)
        terminal.type("until stty size | grep 40; do :; done\n", "40 120")
        terminal.type("sh -c 'echo $((6*7)); exec sleep 600'\n", "42")
        terminal.type("\x03", "iner> ")
        terminal.type("sh -c 'echo $((6*8)); exec sleep 600'\n", "48")
        terminal.type("\x1a", "Stopped")
        terminal.type("kill -KILL %1; while kill -0 %1; do sleep 0.1; done; echo $((6*9))x\n", "54x")
        terminal.type("exit 9\n", "outer> ")
        terminal.type('echo "status $?"; test $before = $(stty -g); echo "same $?"\n', "status 9\r\nsame 0")


# It answers Ctrl-Z as `top` and `nano` do.
SELF_STOPPING = python(
    "from signal import *; signal(SIGTSTP, lambda *_: [raise_signal(SIGSTOP), print(6 * 8, 'on')]); "
    "print(6 * 7, 'up'); print(input().upper())"
)


@pytest.mark.bug("B1660")
@pytest.mark.usefixtures("idle")
def test_a_job_that_stops_itself_at_ctrl_z_goes_on(runner: Runner, control: Control) -> None:
    with login_shell(runner) as terminal:
        terminal.type(shlex.join(control.argv("exec", SELF_STOPPING)) + "\n", "42 up")
        terminal.type("\x1a", "48 on")
        terminal.type("word\n", "WORD")


@pytest.mark.bug("B1660")
def test_a_program_that_stops_itself_at_ctrl_z_gives_the_terminal_back(runner: Runner) -> None:
    with login_shell(runner) as terminal:
        terminal.type(shlex.join(runner.argv(SELF_STOPPING)) + "\n", "42 up")
        terminal.type("\x1a", "Stopped")
        terminal.type("fg\n", "48 on")
        terminal.type("word\n", "WORD")


# Each takes Ctrl-Z, and stops in its own way.
STOPS = {
    "from a thread": "threading.Thread(target=raise_signal, args=[SIGSTOP]).start()",
    "forbids tracing": "SET_DUMPABLE = 4; ctypes.CDLL(None).prctl(SET_DUMPABLE, 0); raise_signal(SIGSTOP)",
    "from a child": "os.system('sleep 0.2; kill -STOP 0')",
    "under a wrapper": "raise_signal(SIGSTOP)",
}


@pytest.mark.bug("B1660")
@pytest.mark.usefixtures("idle")
@pytest.mark.parametrize("way", STOPS)
def test_any_stop_that_follows_ctrl_z_is_acted_on(runner: Runner, control: Control, way: str) -> None:
    source = "import ctypes, os, threading, tty; from signal import *; tty.setraw(0); print(6 * 7, 'up')\n"
    source += f"os.read(0, 1); {STOPS[way]}; os.system('sleep 0.2'); print(6 * 8, 'on')"
    command = [*shell('"$@"; true'), "sh"] * (way == "under a wrapper") + python(f"exec({source!r})")
    with login_shell(runner) as terminal:
        terminal.type(shlex.join(control.argv("exec", command)) + "\n", "42 up")
        terminal.type("\x1a", "48 on")
        terminal.type("", "outer> ")
        terminal.type(shlex.join(runner.argv(command, "--no-volume")) + "\n", "42 up")
        terminal.type("\x1a", "Stopped")
        terminal.type("fg\n", "48 on")


@pytest.mark.bug("B1667")
@pytest.mark.usefixtures("idle")
@pytest.mark.parametrize("verb", ["run", "exec"])
@pytest.mark.parametrize("streams", ["", "</dev/null", ">/dev/null"])
@pytest.mark.parametrize("is_handled", [False, True])
def test_ctrl_c_that_kills_a_step_stops_its_script(
    runner: Runner, control: Control, verb: str, streams: str, is_handled: bool
) -> None:
    source = "import os, signal, time; signal.signal(2, "
    source += "lambda *_: os._exit(130)" if is_handled else "signal.SIG_DFL"
    command = python(source + "); os.write(2, b'%dup' % 42); time.sleep(600)")
    step = runner.argv(command, "--no-volume") if verb == "run" else control.argv("exec", command)
    script = ["bash", "-c", f'"$@" {streams}; echo $?next', "bash", *step]
    with login_shell(runner) as terminal:
        terminal.type(shlex.join(script) + "\n", "42up")
        assert ("130next" in terminal.type("\x03", "outer> ")) == is_handled


@pytest.mark.bug("B1913")
@pytest.mark.root
@pytest.mark.usefixtures("idle")
@pytest.mark.parametrize("verb", ["run", "exec"])
def test_ctrl_c_gives_130_from_a_containers_first_process(
    runner: Runner, control: Control, verb: str
) -> None:
    command = shell("echo $((6*7))up; exec sleep 600")
    step = runner.argv(command, "--no-volume") if verb == "run" else control.argv("exec", command)
    container = ["unshare", "--pid", "--fork", "--mount-proc", "setsid", "--ctty"]
    ours, theirs = (os.fdopen(end, "wb", 0) for end in os.openpty())
    argv = ["env", "--default-signal", *container, *step]
    with ours, theirs, subprocess.Popen(argv, stdin=theirs, stdout=theirs, env=runner.environment) as it:
        Terminal(ours.fileno()).type("", "42up")
        ours.write(b"\x03")
        assert it.wait(PATIENCE) == 130


@pytest.mark.bug("B1660")
@pytest.mark.usefixtures("idle")
def test_a_job_that_another_has_stopped_stays_stopped(control: Control) -> None:
    with control.start(shell("trap : TSTP; echo $$; read _")) as job:
        it = int(read_line(job.stdout))
        assert "(stopped)" in control.output(shell(f"kill -STOP {it}; sleep 1; cat /proc/{it}/status"))


@pytest.mark.parametrize("ending", ["taken over", "killed", "stopped"])
def test_a_job_ends_with_its_run(runner: Runner, control: Control, idle: Process, ending: str) -> None:
    with control.start(IDLE) as job:
        assert read_line(job.stdout) == "ready\n"
        if ending == "taken over":
            runner.output(["true"])
        else:
            idle.send_signal(signal.SIGKILL if ending == "killed" else signal.SIGTERM)
        assert job.wait(PATIENCE) == (137 if ending == "stopped" else 75)
    idle.wait(PATIENCE)
    assert runner.output(["echo", "again"], control.flag) == "again\n"


def test_a_path_that_is_in_use_takes_nothing_over(runner: Runner, control: Control, idle: Process) -> None:
    (notes := control.path.with_name("notes")).write_text("mine")
    for path, why in [(control.path, "use `keelbox exec`"), (notes, "not a socket")]:
        status, _, errors = runner.finish(["true"], f"--control={path}")
        assert status == 125 and why in errors
    assert (
        control.output(["echo", "alive"]) == "alive\n" and notes.read_text() == "mine" and idle.poll() is None
    )


class Clients:
    """Eight of them, each of which sends its next request as soon as it has an answer."""

    def __init__(self, port: int) -> None:
        self.port, self.is_done = port, threading.Event()
        self.answers: dict[str, str] = {}

    def work(self, client: int) -> None:
        while not self.is_done.is_set():
            path, connection = (
                f"/{client}/{time.monotonic_ns()}",
                http.client.HTTPConnection("127.0.0.1", self.port, PATIENCE),
            )
            connection.request("GET", path)
            answer = connection.getresponse()
            assert answer.status == 200
            self.answers[path] = answer.read().decode()
            connection.close()

    @contextmanager
    def busy(self) -> Iterator[None]:
        dial(self.port).close()
        with ThreadPoolExecutor(8) as pool:
            self.workers = [pool.submit(self.work, client) for client in range(8)]
            try:
                yield
            finally:
                self.is_done.set()
            for worker in self.workers:
                worker.result()

    def await_new(self, prefix: str, known: set[str]) -> set[str]:
        """Waits until the last twenty answers are all unknown and start so. Gives all that have come."""

        def are_new() -> bool:
            assert not [worker.result() for worker in self.workers if worker.done()]
            last = list(self.answers.values())[-20:]
            return len(last) == 20 and all(it.startswith(prefix) and it not in known for it in last)

        eventually(are_new)
        return set(self.answers.values())


def gunicorn(folder: Path, version: str) -> list[str]:
    (folder / "application.py").write_text(APPLICATION)
    flags = ["--workers=2", "--log-level=warning", f"--pythonpath={folder}"]
    return [sys.executable, "-m", "gunicorn", *flags, f"application:make({version!r})"]


def abrupt_server(_: Path, version: str) -> list[str]:
    """SIGTERM kills it wherever it is, and it listens only after a while."""
    return python(f"""{APPLICATION}
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server
WSGIRequestHandler.log_message, WSGIServer.request_queue_size = lambda *_: None, 64
time.sleep(0.3)
make_server("127.0.0.1", 8000, make({version!r})).serve_forever()
""")


@pytest.mark.parametrize("kind", ["gunicorn", "abrupt"])
def test_a_restart_loses_no_request(runner: Runner, control: Control, tmp_path: Path, kind: str) -> None:
    server, clients = gunicorn if kind == "gunicorn" else abrupt_server, Clients(free_port())
    with runner.start(
        server(tmp_path, "one"), control.flag, f"--publish=127.0.0.1:{clients.port}=8000"
    ) as run:
        with clients.busy():
            known = clients.await_new("one", set())
            for version, replacement in [("one", []), ("two", server(tmp_path, "two")), ("two", [])]:
                control.restart(replacement)
                known = clients.await_new(version, known)
            status, _, errors = control.finish(["no-such-program"], "restart")
            assert status == 127 and "the old command has been started again" in errors
            clients.await_new("two", known)
        assert run.poll() is None
    assert sorted(runner.output(["cat", "requests"]).split()) == sorted(clients.answers)


def test_gunicorn_reloads_gracefully(runner: Runner, tmp_path: Path) -> None:
    clients = Clients(free_port())
    with (
        runner.start(gunicorn(tmp_path, "one"), f"--publish=127.0.0.1:{clients.port}=8000") as run,
        clients.busy(),
    ):
        known = clients.await_new("one", set())
        for _ in range(3):
            run.send_signal(signal.SIGHUP)
            known = clients.await_new("one", known)


def test_a_restart_spares_jobs_and_resets_what_it_cuts(runner: Runner, control: Control) -> None:
    half_answer = """
import os, socket, time
client = socket.create_server(("127.0.0.1", 8000)).accept()[0]
if os.fork() == 0:
    os.setsid()
    client.sendall(b"half")
time.sleep(600)
"""
    caller = "import socket; it = socket.create_connection(('127.0.0.1', 9000))\n"
    caller += "print('ready'); it.sendall(input().encode())"
    port = free_port()
    with socket.create_server(("127.0.0.1", 0)) as outside:
        flags = [f"--publish=127.0.0.1:{port}=8000", f"--connect=9000=127.0.0.1:{outside.getsockname()[1]}"]
        with runner.start(python(half_answer), control.flag, *flags), dial(port) as client:
            assert client.recv(100) == b"half"
            with control.start(python(caller)) as job, outside.accept()[0] as called:
                assert read_line(job.stdout) == "ready\n"
                control.restart()
                with pytest.raises(ConnectionResetError):
                    client.recv(100)
                assert job.communicate(b"whole\n", PATIENCE) == (b"", b"") and job.returncode == 0
                assert called.makefile("rb").read() == b"whole"
            with dial(port) as again:
                assert again.recv(100) == b"half"


@pytest.mark.bug("B495")
@pytest.mark.parametrize("way", ["", "| cat", "| cat &"])
def test_what_a_jobs_daemon_writes_is_whole_or_fails(control: Control, idle: Process, way: str) -> None:
    daemon = "sleep 0.3; echo half; read line <&3; echo rest"
    script = shell(f"exec 3<&0; (setsid sh -c '{daemon}' &) {way}")
    with control.start(script) as job:
        assert read_line(job.stdout) == "half\n"
        control.restart()
        assert job.communicate(b"\n", PATIENCE) == (b"rest\n", b"") and job.returncode == 0
    with control.start(script) as job:
        assert read_line(job.stdout) == "half\n"
        idle.terminate()
        assert job.wait(PATIENCE) == 137


@pytest.mark.usefixtures("idle")
def test_a_finished_jobs_daemon_lives_until_a_restart(control: Control) -> None:
    daemon = int(control.output(shell("setsid sleep 600 >/dev/null 2>&1 & echo $!")))
    is_alive = shell(f"kill -0 {daemon}")
    assert control.finish(is_alive)[0] == 0
    control.restart()
    assert control.finish(is_alive)[0] == 1


def test_a_restart_that_fails_or_is_overtaken_ends_the_run(runner: Runner, control: Control) -> None:
    with runner.start(IDLE, control.flag, f"--publish=127.0.0.1:{free_port()}=8000") as run:
        assert read_line(run.stdout) == "ready\n"
        status, _, errors = control.finish(shell("exit 4"), "restart")
        assert status == 125 and "the new command has ended" in errors and run.wait(PATIENCE) == 4
    slow = shell("trap 'trap \"exit 5\" TERM; echo stopping' TERM; echo ready; while :; do sleep 0.05; done")
    with runner.start(slow, control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        with control.start([], "restart") as restart:
            assert read_line(run.stdout) == "stopping\n"
            run.terminate()
            assert restart.wait(PATIENCE) == 125 and run.wait(PATIENCE) == 5
            assert run.communicate()[0] == b""


def test_sigterm_ends_the_wait_for_a_job_that_cannot_be_started(labs: Labs, control: Control) -> None:
    lab = labs.start(hosts=1)
    runner = Runner(lab, lab.tenants[0])
    runner.output(shell("cp /bin/true ."))
    with runner.start(IDLE, control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        with lab.paused("host-0"), control.start(["./true"]) as job:
            assert is_silent(job.stderr, 1)
            job.terminate()
            assert job.wait(PATIENCE) == 75


def test_a_replacement_stays_when_the_run_starts_afresh(labs: Labs, control: Control) -> None:
    lab = labs.start(hosts=3, rtt="30ms")
    runner = Runner(lab, lab.tenants[0])
    second = python(
        "import redis; r = redis.Redis(); print('second', r.get('n')); input(); print(r.incr('n')); input()"
    )
    with runner.start_at_keyboard(IDLE, control.flag, "--records=6379", "--restart") as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        control.restart(second)
        assert read_line(run.stdout) == "second None\n"
        owner = lab.owner(runner.tenant)
        with lab.paused(*lab.replicas):
            time.sleep(1.2)
            run.stdin.write(b"go\n")
            assert is_silent(run.stdout, 1)
            lab.kill(owner, *lab.replicas)
        lab.start(*lab.replicas)
        assert read_line(run.stdout) == "second None\n" and control.output(["echo", "here"]) == "here\n"


@pytest.mark.bug("B602")
@pytest.mark.usefixtures("idle")
def test_a_restart_fails_if_a_command_with_no_port_ends_after_a_slow_start(control: Control) -> None:
    status, _, errors = control.finish(["timeout", "3", *shell("while :; do :; done")], "restart")
    assert status == 125 and "the new command has ended" in errors


@pytest.mark.bug("B600")
@pytest.mark.usefixtures("idle")
@pytest.mark.parametrize("cut", ["reset", "kill"])
def test_a_job_never_takes_half_its_input_for_the_whole(control: Control, cut: str) -> None:
    upload = shell("trap '' HUP; echo $$; cat >part; mv part whole")
    with socket.create_server(("127.0.0.1", 0)) as server, dial(server.getsockname()[1]) as sender:
        argv, given = control.argv("exec", upload), server.accept()[0]
        with given, subprocess.Popen(argv, stdin=given.fileno(), stdout=subprocess.PIPE) as job:
            pid = int(read_line(job.stdout))
            sender.sendall(b"half")
            eventually(lambda: control.finish(["cat", "part"])[1] == b"half")
            if cut == "kill":
                job.kill()
                job.wait()
            else:
                sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                sender.close()
                assert job.wait(PATIENCE) == 125
            eventually(lambda: control.finish(["test", "-d", f"/proc/{pid}"])[0] == 1)
    assert control.output(["ls"]) == "part\n"


@pytest.mark.bug("B1661")
@pytest.mark.parametrize("cut", ["reset", "kill"])
def test_a_job_that_is_killed_for_its_input_resets_its_connections(
    runner: Runner, control: Control, cut: str
) -> None:
    source = "import os, socket; it = socket.create_connection(('127.0.0.1', 9000))\n"
    source += "while part := os.read(0, 99): it.sendall(part)"
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        dial(port := server.getsockname()[1]) as sender,
        server.accept()[0] as given,
        runner.start(IDLE, control.flag, f"--connect=9000=127.0.0.1:{port}") as run,
    ):
        assert read_line(run.stdout) == "ready\n"
        server.settimeout(PATIENCE)
        argv = control.argv("exec", ["nohup", *python(source)])
        with (
            subprocess.Popen(argv, stdin=given.fileno(), stdout=subprocess.DEVNULL) as job,
            server.accept()[0] as store,
        ):
            store.settimeout(PATIENCE)
            sender.sendall(b"half")
            assert store.recv(99) == b"half"
            if cut == "kill":
                job.kill()
                job.wait()
            sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            sender.close()
            with pytest.raises(ConnectionResetError):
                store.recv(99)


@pytest.mark.bug("B602")
def test_a_worker_that_has_rested_for_a_second_passes_though_it_fails_later(
    control: Control, idle: Process
) -> None:
    control.restart(shell("read _; exit 3"))
    idle.communicate(b"\n", PATIENCE)
    assert idle.returncode == 3


@pytest.mark.bug("B602")
def test_a_restart_fails_if_a_command_with_no_port_ends_at_once(control: Control, idle: Process) -> None:
    status, _, errors = control.finish(["sleep", "0.15"], "restart")
    assert status == 125 and "the new command has ended" in errors and idle.wait(PATIENCE) == 0


@pytest.mark.bug("B600", "B1665")
@pytest.mark.usefixtures("idle")
@pytest.mark.parametrize("rest", ["wait", "exit"])
@pytest.mark.parametrize("has_ended", [False, True])
def test_all_of_a_job_is_killed_only_if_its_input_was_cut(
    control: Control, rest: str, has_ended: bool
) -> None:
    script = f"trap '' HUP; {'cat' if has_ended else ':'}; setsid sleep 600 & echo $!; {rest}"
    with control.start(shell(script)) as job:
        assert job.stdin is not None
        if has_ended:
            job.stdin.close()
        is_alive = ["test", "-d", f"/proc/{int(read_line(job.stdout))}"]
        job.kill()
        job.wait()
    if has_ended:
        time.sleep(0.5)
        assert control.finish(is_alive)[0] == 0
    else:
        eventually(lambda: control.finish(is_alive)[0] == 1)


@pytest.mark.bug("B875")
@pytest.mark.usefixtures("idle")
def test_output_that_nobody_got_is_no_success(runner: Runner, control: Control) -> None:
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as deaf:
        for argv in [
            runner.argv(["echo", "report"], "--no-volume"),
            control.argv("exec", ["echo", "report"]),
        ]:
            done = subprocess.run(
                argv, stdout=deaf, stderr=subprocess.PIPE, env=runner.environment, timeout=PATIENCE
            )
            assert done.returncode == 125 and b"not delivered" in done.stderr


@pytest.mark.bug("B877")
@pytest.mark.parametrize("handler", ["signal.SIG_DFL", "finish_one_and_die"])
def test_a_restart_resets_the_answers_that_its_sigterm_cuts(
    runner: Runner, control: Control, handler: str
) -> None:
    server = f"""
import signal, socket, time
def finish_one_and_die(*_):
    clients[0].sendall(b"rest"), clients[0].close(), input()
    signal.signal(signal.SIGTERM, signal.SIG_DFL), signal.raise_signal(signal.SIGTERM)
signal.signal(signal.SIGTERM, {handler})
listener, clients = socket.create_server(("127.0.0.1", 8000)), []
while True:
    clients.append(listener.accept()[0])
    clients[-1].sendall(b"half")
"""
    port = free_port()
    with (
        runner.start(python(server), control.flag, f"--publish=127.0.0.1:{port}=8000") as run,
        dial(port) as first,
    ):
        assert first.recv(100) == b"half" and run.stdin is not None
        with dial(port) as second, ThreadPoolExecutor() as pool:
            assert second.recv(100) == b"half"
            restart = pool.submit(control.restart)
            if handler == "finish_one_and_die":
                assert first.makefile("rb").read() == b"rest"
                run.stdin.write(b"\n")
            with pytest.raises(ConnectionResetError):
                second.recv(100)
            restart.result()


@pytest.mark.parametrize(
    ("start", "end"),
    [
        pytest.param("", "os._exit(143)", marks=pytest.mark.bug("B1125"), id="exits"),
        pytest.param("", "signal.raise_signal(signal.SIGTERM)", marks=pytest.mark.bug("B1125"), id="raises"),
        pytest.param(
            "SET_DUMPABLE = 4; ctypes.CDLL(None).prctl(SET_DUMPABLE, 0)",
            "os._exit(143)",
            marks=pytest.mark.bug("B1125"),
            id="forbids tracing",
        ),
    ],
)
def test_a_restart_closes_in_order_what_the_program_closed_just_before_its_end(
    runner: Runner, control: Control, start: str, end: str
) -> None:
    assert_last_close_is_orderly(runner, control, start, end)


@pytest.mark.bug("B1125")
def test_where_nobody_may_trace_a_last_answer_has_every_byte_and_may_be_reset(
    runner: Runner, control: Control
) -> None:
    no_ptrace = faking({"x86_64": 101, "aarch64": 117}, errno.EPERM)
    assert_last_close_is_orderly(runner, control, "", "os._exit(143)", no_ptrace)


def assert_last_close_is_orderly(
    runner: Runner, control: Control, start: str, end: str, no_ptrace: Sequence[str] = ()
) -> None:
    server = f"""
import ctypes, os, signal, socket
{start}
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
listener = socket.create_server(("127.0.0.1", 8000))
client = listener.accept()[0]
client.sendall(b"half")
signal.sigwait([signal.SIGTERM])
signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
client.sendall(b"rest"), client.close(), {end}
"""
    port = free_port()
    with runner.start(python(server), control.flag, f"--publish=127.0.0.1:{port}=8000", wrapper=no_ptrace):
        for _ in range(8):
            with dial(port) as client:
                assert client.recv(100) == b"half"
                control.restart()
                assert client.recv(100) == b"rest"
                with suppress(*[ConnectionResetError] * bool(no_ptrace)):
                    assert client.recv(100) == b""


@pytest.mark.bug("B1125")
def test_a_restart_closes_in_order_after_the_first_thread_has_ended(runner: Runner, control: Control) -> None:
    server = """
import ctypes, os, signal, socket, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
def serve():
    client = socket.create_server(("127.0.0.1", 8000)).accept()[0]
    while "zombie" not in open("/proc/self/status").read(): pass
    client.sendall(b"half")
    signal.sigwait([signal.SIGTERM])
    client.sendall(b"rest"), client.close(), os._exit(143)
threading.Thread(target=serve).start()
ctypes.CDLL(None).pthread_exit(0)
"""
    port = free_port()
    with runner.start(python(server), control.flag, f"--publish=127.0.0.1:{port}=8000"):
        for _ in range(4):
            with dial(port) as client:
                assert client.recv(100) == b"half"
                control.restart()
                assert client.makefile("rb").read() == b"rest"


@pytest.mark.bug("B1125")
@pytest.mark.parametrize("is_late", [False, True], ids=["an old thread", "a new thread"])
def test_a_restart_closes_in_order_though_a_signal_meets_the_exit(
    runner: Runner, control: Control, is_late: bool
) -> None:
    server = f"""
import os, signal, socket, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
listener, stopping = socket.create_server(("127.0.0.1", 8000)), threading.Event()
whole = listener.accept()[0]
def finish():
    stopping.wait()
    whole.sendall(b"rest")
    signal.pthread_kill(threading.main_thread().ident, signal.SIGCHLD)
    for _ in range(100):
        if "tracing stop" in open("/proc/self/status").read(): break
    whole.close(), os._exit(143)
thread = threading.Thread(target=finish)
{is_late} or thread.start()
whole.sendall(b"half")
cut = listener.accept()[0]
cut.sendall(b"half")
signal.sigwait([signal.SIGTERM])
{is_late} and thread.start()
stopping.set(), thread.join()
"""
    port = free_port()
    with runner.start(python(server), control.flag, f"--publish=127.0.0.1:{port}=8000"):
        for _ in range(4):
            with dial(port) as whole:
                assert whole.recv(100) == b"half"
                with dial(port) as cut:
                    assert cut.recv(100) == b"half"
                    control.restart()
                    assert whole.makefile("rb").read() == b"rest"
                    with pytest.raises(ConnectionResetError):
                        cut.recv(100)


@pytest.mark.bug("B1125")
def test_a_program_that_is_being_stopped_can_open_a_file_for_direct_reads(
    runner: Runner, control: Control
) -> None:
    script = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print("ready")
signal.sigwait([signal.SIGTERM])
os.open("data", os.O_CREAT | os.O_RDWR | os.O_DIRECT)
print("opened")
"""
    with runner.start(python(script), control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        control.restart()
        assert read_line(run.stdout) == "opened\n"


@pytest.mark.bug("B878")
def test_a_deploy_that_is_rolled_back_before_it_listens_fails(runner: Runner, control: Control) -> None:
    server = python("import socket; it = socket.create_server(('127.0.0.1', 8000)); print('good'); input()")
    with runner.start(server, control.flag, f"--publish=127.0.0.1:{free_port()}=8000") as run:
        assert read_line(run.stdout) == "good\n"
        with control.start(IDLE, "restart") as deploy:
            assert read_line(run.stdout) == "ready\n"
            control.restart(server)
            assert deploy.wait(PATIENCE) == 125 and "another restart" in read_line(deploy.stderr)


@pytest.mark.bug("B495")
def test_output_that_the_command_writes_for_a_job_is_whole_or_fails(runner: Runner, control: Control) -> None:
    start = "import os, socket; it, path = socket.socket(socket.AF_UNIX), '\\0server'\n"
    server = "it.bind(path); it.listen(); print('ready')\n"
    server += "os.write(socket.recv_fds(it.accept()[0], 1, 1)[1][0], b'half\\n'); input()"
    with runner.start(python(start + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        with control.start(python(start + "it.connect(path); socket.send_fds(it, [b'x'], [1])")) as job:
            assert read_line(job.stdout) == "half\n"
            control.restart()
            assert job.wait(PATIENCE) == 125 and "may not be whole" in read_line(job.stderr)


PRELOADER = """
import os, signal, socket, time
it, path = socket.socket(socket.AF_UNIX), '\\0server'
def listen():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    it.bind(path), it.listen(), print('ready')
def begin():
    output = socket.recv_fds(it.accept()[0], 1, 1)[1][0]
    os.write(output, b'half\\n')
    return output
def lend():
    it.connect(path), socket.send_fds(it, [b'x'], [1]), os.write(2, b'%d\\n' % os.getppid())
"""


@contextmanager
def job_that_has_lent_its_output(control: Control, rest: str = "") -> Iterator[Process]:
    """All its own processes have ended."""
    with control.start(python(f"{PRELOADER}lend()\n{rest}")) as job:
        control.output(shell(f"while test -e /proc/{int(read_line(job.stderr))}; do sleep 0.05; done"))
        yield job


@pytest.mark.bug("B495")
@pytest.mark.parametrize("rest", ["", "os.fork() or time.sleep(0.3)"], ids=["alone", "with a child"])
def test_a_job_fails_if_a_restart_drops_its_output_on_the_way(
    runner: Runner, control: Control, rest: str
) -> None:
    with runner.start(python(f"{PRELOADER}listen(); signal.sigwait([signal.SIGTERM])"), control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        with job_that_has_lent_its_output(control, rest) as job:
            control.restart()
            assert job.wait(PATIENCE) == 125


@pytest.mark.bug("B495")
def test_a_job_fails_if_it_lends_its_output_to_a_command_that_is_stopping(
    runner: Runner, control: Control
) -> None:
    server = "listen(); signal.sigwait([signal.SIGTERM]); print('stopping'); begin(); input()"
    with runner.start(python(PRELOADER + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with control.start([], "restart"):
            assert read_line(run.stdout) == "stopping\n"
            with job_that_has_lent_its_output(control) as job:
                run.stdin.write(b"\n")
                assert job.wait(PATIENCE) == 125


@pytest.mark.bug("B495")
@pytest.mark.parametrize("end", ["a hang-up", "os.kill(os.getpid(), 9)", "os._exit(1)"])
def test_a_job_fails_if_the_command_ends_with_its_output(runner: Runner, control: Control, end: str) -> None:
    with runner.start(python(f"{PRELOADER}listen(); begin(); eval(input())"), control.flag) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with job_that_has_lent_its_output(control) as job:
            assert read_line(job.stdout) == "half\n"
            if end == "a hang-up":
                run.send_signal(signal.SIGHUP)
            else:
                run.stdin.write(f"{end}\n".encode())
            assert job.wait(PATIENCE) == 125


@pytest.mark.bug("B495", "B1444")
@pytest.mark.parametrize(
    "end", ["os.kill(os.getpid(), 9)", "os.kill(os.getpid(), 15)", "os._exit(0)", "os.close(output)"]
)
def test_output_that_outlasts_its_job_gives_125_however_it_ends(
    runner: Runner, control: Control, end: str
) -> None:
    server = "listen(); signal.pthread_sigmask(signal.SIG_SETMASK, [])\n"
    server += (
        f"if not os.fork(): output = begin(); input(); os.write(output, b'rest'); {end}\ntime.sleep(600)"
    )
    with runner.start(python(PRELOADER + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with job_that_has_lent_its_output(control) as job:
            run.stdin.write(b"\n")
            output, errors = job.communicate(timeout=PATIENCE)
            assert (job.returncode, output) == (125, b"half\nrest") and b"have the job wait" in errors


@pytest.mark.bug("B1912")
@pytest.mark.parametrize("is_awaited", [False, True])
def test_a_jobs_daemon_does_not_vouch_for_lent_output(
    runner: Runner, control: Control, is_awaited: bool
) -> None:
    server = "listen()\nif os.fork(): time.sleep(600)\npeer = it.accept()[0]\n"
    server += f"output = socket.recv_fds(peer, 1, 1)[1][0]\nif {is_awaited}: os.close(output)\n"
    server += "peer.send(b'x'); input(); os.kill(os.getpid(), 9)"
    source = (
        "lend(); it.recv(1); os.system('sleep 600 >/dev/null 2>&1 &'); os.write(2, b'%d\\n' % os.getpid())"
    )
    with runner.start(python(PRELOADER + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with control.start(python(PRELOADER + source)) as job:
            _, pid = read_line(job.stderr), int(read_line(job.stderr))
            control.output(shell(f"while test -e /proc/{pid}; do sleep 0.05; done; sleep 1"))
            run.stdin.write(b"\n")
            assert job.wait(PATIENCE) == (0 if is_awaited else 125)


@pytest.mark.bug("B1444")
@pytest.mark.parametrize("end", ["time.sleep(600)", "os.kill(os.getpid(), 9)"])
def test_a_job_that_waits_for_its_lent_output_keeps_its_status(
    runner: Runner, control: Control, end: str
) -> None:
    server = "listen()\nif os.fork(): time.sleep(600)\npeer = it.accept()[0]\n"
    server += "output = socket.recv_fds(peer, 1, 1)[1][0]; os.write(output, bytes(2_000_000))\n"
    server += f"os.close(output); peer.send(b'x'); {end}"
    with runner.start(python(PRELOADER + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n"
        assert control.finish(python(PRELOADER + "lend(); assert it.recv(1)"))[:2] == (0, bytes(2_000_000))


@pytest.mark.bug("B495")
def test_a_job_fails_if_a_worker_is_killed_before_it_takes_the_output(
    runner: Runner, control: Control
) -> None:
    server = "if os.fork(): it.close(); time.sleep(600)\nlisten(); input(); os.kill(os.getpid(), 9)"
    with runner.start(python(PRELOADER + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with job_that_has_lent_its_output(control) as job:
            run.stdin.write(b"\n")
            assert job.wait(PATIENCE) == 125, "no output has passed for the whole"


@pytest.mark.bug("B1444")
def test_a_restart_does_not_wait_for_a_splice_into_lent_output(runner: Runner, control: Control) -> None:
    server = "listen(); signal.pthread_sigmask(signal.SIG_SETMASK, []); out = begin(); input()\n"
    server += "idle = socket.socketpair(); print('splicing'); os.splice(idle[0].fileno(), out, 1)"
    with runner.start(python(PRELOADER + server), control.flag) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        with job_that_has_lent_its_output(control) as job:
            run.stdin.write(b"\n")
            assert read_line(run.stdout) == "splicing\n"
            control.restart()
            assert job.wait(PATIENCE) == 125


@pytest.mark.bug("B1241")
def test_a_restart_runs_what_was_deployed_just_before(runner: Runner, control: Control) -> None:
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        app = Path(folder, "app")

        def deploy(version: int) -> None:
            Path(folder, "next").write_text(f"echo {version}; exec sleep 600")
            Path(folder, "next").rename(app)

        deploy(0)
        with runner.start(["sh", str(app)], control.flag) as run:
            for version in range(1, 5):
                assert read_line(run.stdout) == f"{version - 1}\n"
                control.output(["cat", str(app)])
                deploy(version)
                control.restart()


@pytest.mark.bug("B1243")
@pytest.mark.usefixtures("idle")
@pytest.mark.parametrize("rest", ["| cat", "2>&1 | cat", "& wait"])
def test_what_a_redirected_job_leaves_running_is_treated_as_off_a_terminal(
    runner: Runner, control: Control, rest: str
) -> None:
    job = shell("setsid -f sleep 600 >/dev/null 2>&1; (sleep 1; echo $((6*7)) late >&2) &")
    with login_shell(runner) as terminal:
        line = f"{shlex.join(control.argv('exec', job))} {rest}; echo $((6*7)) done\n"
        assert "42 late" in terminal.type(line, "42 done")


@pytest.mark.bug("B1243")
@pytest.mark.usefixtures("idle")
def test_a_redirected_job_that_suspends_itself_goes_on(runner: Runner, control: Control) -> None:
    job = shell("sh -c 'kill -TSTP 0'; echo $((6*7)) on")
    with login_shell(runner) as terminal:
        terminal.type(f"{shlex.join(control.argv('exec', job))} | cat\n", "42 on")


@pytest.mark.bug("B1665")
@pytest.mark.parametrize("wrapper", [[*shell('"$@"; true'), "sh"], []], ids=["a worker", "the command"])
@pytest.mark.parametrize("rights", [[], UNPRIVILEGED], ids=["as is", "unprivileged"])
def test_a_restart_resets_a_jobs_connection_to_a_process_that_it_kills(
    runner: Runner, control: Control, wrapper: list[str], rights: list[str]
) -> None:
    server = "import socket; it = socket.create_server(('127.0.0.1', 8000)); print('ready')\n"
    server += "client = it.accept()[0]; client.sendall(b'half\\n'); client.recv(1)"
    with runner.start(wrapper + python(server), control.flag, wrapper=rights) as run:
        assert read_line(run.stdout) == "ready\n"
        with control.start(["bash", "-c", "cat </dev/tcp/127.0.0.1/8000"]) as job:
            assert read_line(job.stdout) == "half\n"
            control.restart()
            assert job.wait(PATIENCE) != 0, "half has passed for the whole"


@pytest.mark.bug("B1665")
@pytest.mark.usefixtures("idle")
def test_a_cut_input_does_not_end_for_a_reader_in_another_group(control: Control) -> None:
    upload = shell("cat | timeout 600 sh -c 'read line; echo $$; cat >part; mv part whole'")
    with control.start(upload) as job:
        assert job.stdin is not None
        job.stdin.write(b"half\n")
        pid = int(read_line(job.stdout))
        job.kill()
        job.wait()
    eventually(lambda: control.finish(["test", "-d", f"/proc/{pid}"])[0] == 1)
    assert "whole" not in control.output(["ls"]), "half has passed for the whole"


@pytest.mark.bug("B1665")
@pytest.mark.usefixtures("idle")
def test_no_broken_pipe_ends_an_input_that_was_cut(control: Control) -> None:
    store = "yes | tee /dev/stderr | (echo $$; cat >/dev/null; touch whole)"
    for _ in range(5):
        with control.start(shell(store)) as job, ThreadPoolExecutor() as pool:
            assert job.stderr is not None
            pool.submit(job.stderr.read)
            is_alive = ["test", "-d", f"/proc/{int(read_line(job.stdout))}"]
            job.kill()
        eventually(lambda: control.finish(is_alive)[0] == 1)  # noqa: B023
    assert control.output(["ls"]) == ""


ORDER = ["bash", "-c", "echo order >/dev/tcp/127.0.0.1/9000"]


@pytest.mark.bug("B1666")
def test_a_job_fails_if_its_bytes_reach_nobody(runner: Runner, control: Control) -> None:
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        with runner.start(IDLE, control.flag, f"--connect=9000=127.0.0.1:{deaf.getsockname()[1]}") as run:
            assert read_line(run.stdout) == "ready\n"
            status, _, errors = control.finish(ORDER)
            assert status == 125 and "cannot connect" in errors, "lost bytes have passed for delivered"
            # This peer never closes its side.
            deaf.listen()
            assert control.finish(ORDER) == (0, b"", "")
            deaf.setblocking(False)
            with deaf.accept()[0] as peer:
                assert peer.recv(99, socket.MSG_DONTWAIT) == b"order\n"


@pytest.mark.bug("B1666")
def test_a_job_fails_if_a_linked_run_does_not_take_its_bytes(runner: Runner, control: Control) -> None:
    server = "import socket; it = socket.create_server(('127.0.0.1', 7000)); print('ready')\n"
    server += "peer = it.accept()[0]; print(peer.recv(99).decode(), end=''); input()"
    with (
        runner.start(python(server), "--volume=db", "--serve=7000") as db,
        runner.start(IDLE, control.flag, "--link=9000=db:7000", "--link=9001=db:7001") as run,
    ):
        assert (read_line(db.stdout), read_line(run.stdout)) == ("ready\n", "ready\n")
        assert control.finish(ORDER) == (0, b"", "") and read_line(db.stdout) == "order\n"
        status, _, errors = control.finish([*ORDER[:2], ORDER[2].replace("9000", "9001")])
        assert status == 125 and "does not serve" in errors


@pytest.mark.bug("B1666")
def test_a_jobs_unread_writes_to_the_records_are_made_or_fail(runner: Runner, control: Control) -> None:
    source = (
        "import socket; socket.create_connection(('127.0.0.1', 6379)).sendall(b'INCR %d\\r\\n' % {0} * {0})"
    )
    with runner.start(IDLE, control.flag, "--records=6379") as run:
        assert read_line(run.stdout) == "ready\n"
        for count, statuses in [(1, [0]), (1000, [0]), (50_000, [0, 125])]:
            status = control.finish(python(source.format(count)))[0]
            assert status in statuses
            assert status == 125 or runner.fleet.redis(runner.tenant).get(str(count)) == b"%d" % count


@pytest.mark.bug("B1914")
def test_a_connection_that_carried_no_byte_fails_no_job(runner: Runner, control: Control) -> None:
    """One peer's backlog is full, so it answers nothing. The other has no run."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as full, dial(port := full.getsockname()[1]):
        flags = f"--connect=9000=127.0.0.1:{port}", "--link=9001=absent:80"
        with runner.start(IDLE, control.flag, *flags) as run:
            assert read_line(run.stdout) == "ready\n"
            for probed in [9000, 9001]:
                assert control.finish(["bash", "-c", f": >/dev/tcp/127.0.0.1/{probed}"]) == (0, b"", "")


@pytest.mark.bug("B1666")
def test_a_peer_that_takes_nothing_fails_only_the_job_that_closed_on_it(
    runner: Runner, control: Control
) -> None:
    call = "import socket; it = socket.create_connection(('127.0.0.1', 9000)); it.sendall(bytes(1 << 20))\n"
    with socket.create_server(("127.0.0.1", 0)) as deaf:
        route = f"--connect=9000=127.0.0.1:{deaf.getsockname()[1]}"
        with runner.start(python(call + "print('ready'); input()"), control.flag, route) as run:
            assert read_line(run.stdout) == "ready\n"
            status, _, errors = control.finish(python(call))
            assert status == 125 and "took no bytes" in errors
            assert control.finish(["true"]) == (0, b"", "")
