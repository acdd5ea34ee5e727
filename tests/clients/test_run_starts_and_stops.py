"""A run that cannot start takes nothing over. One that is asked to stop does, and is not hurried."""

import os
import pty
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Thread

import pytest
from fleet import KEELBOX
from lab import Labs
from programs import PATIENCE, Process, Runner, dial, free_port, is_silent, python, read_line, shell
from run_lab import MIB, children, direct, proxied
from waiting import eventually, within

UNPRIVILEGED = ["setpriv", "--bounding-set=-sys_admin,-net_admin", "--inh-caps=-all"]


@contextmanager
def unmounted_if_stuck(run: Process) -> Iterator[None]:
    """A run that waits for its own mount outlasts SIGKILL, and ends only with a forced unmount."""
    sandboxes = children(run.pid)
    try:
        yield
    finally:
        run.kill()
        if not within(10, lambda: run.poll() is not None):
            for sandbox in sandboxes:
                force = "import ctypes; ctypes.CDLL(None).umount2(b'/volume', 1)"
                subprocess.run(["nsenter", f"--mount=/proc/{sandbox}/ns/mnt", *python(force)], check=False)


@pytest.mark.bug("B31")
@pytest.mark.root
@pytest.mark.parametrize(("path", "command"), [("tool", "./tool"), (".", "true")], ids=["file", "volume"])
def test_a_run_that_may_not_execute_anothers_takes_nothing_over(
    runner: Runner, path: str, command: str
) -> None:
    script = f"cp /bin/true tool; chown 1234:1234 {path}; chmod 750 {path}; echo up; exec cat"
    with runner.start(shell(script)) as holder:
        assert read_line(holder.stdout) == "up\n"
        assert runner.finish([command], wrapper=UNPRIVILEGED)[0] == 126
        assert holder.communicate(b"still\n", PATIENCE)[0] == b"still\n"


@pytest.mark.bug("B31")
def test_runs_that_start_together_all_open_the_volume(runner: Runner) -> None:
    with ThreadPoolExecutor(6) as pool:
        assert set(pool.map(lambda _: runner.finish(["true"])[0], range(30))) <= {0, 75}


@pytest.mark.bug("B93")
@pytest.mark.root
def test_a_run_makes_no_call_to_its_own_mount_as_it_starts(labs: Labs) -> None:
    lab = labs.start()
    hold = (
        "import tempfile; files = [tempfile.TemporaryFile(dir='.') for _ in range(200)]; print('up'); input()"
    )
    with direct(lab).start(python(hold)) as first:
        assert read_line(first.stdout) == "up\n"
    runner, publish = proxied(lab), f"--publish=127.0.0.1:{free_port()}=8080"
    runner.proxies[0].down = 20_000
    with runner.start(shell("echo up; exec sleep 600"), publish) as run:
        has_called = False
        while is_silent(run.stdout, 0.001) and not has_called:
            has_called = "request_wait_answer" in Path(f"/proc/{run.pid}/wchan").read_text()
        with unmounted_if_stuck(run):
            run.terminate()
            run.wait(PATIENCE if not has_called else 5)
    assert not has_called
    direct(lab).output(["true"], publish)


@pytest.mark.bug("B95")
def test_a_program_may_save_its_state_over_a_slow_link(labs: Labs) -> None:
    source = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print('up')
signal.sigwait([signal.SIGTERM])
with open('new', 'wb') as state:
    for _ in range(120):
        state.write(b'x' * (1 << 20))
os.rename('new', 'state')
"""
    lab = labs.start()
    with proxied(lab, up=10_000_000).start(python(source)) as run:
        assert read_line(run.stdout) == "up\n"
        run.terminate()
        assert run.wait(2 * PATIENCE) == 0
    assert direct(lab).output(["stat", "-c", "%s", "state"]) == f"{120 * MIB}\n"


@pytest.mark.bug("B95")
@pytest.mark.parametrize("key", [b"\x03", b"\x1c"], ids=["Ctrl-C", "Ctrl-backslash"])
def test_one_key_ends_the_wait_for_a_fleet_that_is_away(labs: Labs, key: bytes) -> None:
    lab, (ours, its) = labs.start(), pty.openpty()
    labs.callback(os.close, ours)
    labs.callback(os.close, its)
    command = shell("ulimit -c 0; echo up; while :; do date >> log; sleep 0.1; done")
    wrapper = ["env", "--default-signal", "setsid", "--ctty"]
    with direct(lab).start(command, wrapper=wrapper, stdin=its, stdout=its, stderr=its) as run:
        assert b"up" in os.read(ours, 100)
        with lab.paused(*lab.hosts):
            os.write(ours, key)
            assert run.wait(20) == 75


@pytest.mark.bug("B96")
def test_a_busy_run_grows_no_more_patient_while_the_next_address_answers(labs: Labs) -> None:
    runner = proxied(labs.start(rtt="30ms"), count=2)
    source = (
        "import time\nlog = open('log', 'w', 1)\nwhile True:\n  print(file=log); print(); time.sleep(0.005)"
    )
    lines: list[bytes] = []
    with runner.start(python(source)) as run:
        assert run.stdout is not None
        Thread(target=lines.extend, args=[run.stdout], daemon=True).start()

        def wait_for_output() -> None:
            seen = len(lines)
            eventually("output flows", lambda: len(lines) > seen + 200)

        wait_for_output()
        for turn in range(6):
            silent = runner.proxies[turn % 2]
            silent.flowing.clear()
            time.sleep(0.5)
            before = len(lines)
            # Doubled twice, it would be 12 s.
            assert within(8.5, lambda: len(lines) > before + 200), turn  # noqa: B023
            silent.flowing.set()
            time.sleep(0.5)
            wait_for_output()


@pytest.mark.bug("B96")
@pytest.mark.root
def test_each_host_behind_one_name_is_tried(labs: Labs) -> None:
    lab = labs.start()
    runner, port = direct(lab), lab.address(lab.tenants[0].host)[1]
    # The host listens on 127.0.0.1, and the others take calls in silence.
    names = labs.folder / "hosts"
    names.write_text("".join(f"{ip} localhost\n" for ip in ["::1", "127.0.0.1", "127.0.0.10"]))
    subprocess.run(["mount", "--bind", names, "/etc/hosts"], check=True)
    labs.callback(subprocess.run, ["umount", "/etc/hosts"], check=True)
    labs.enter_context(socket.create_server(("::1", port), family=socket.AF_INET6))
    labs.enter_context(socket.create_server(("127.0.0.10", port)))
    argv = [str(KEELBOX), "run", f"--address=localhost:{port}", *runner.login[-4:], "--", "true"]
    assert subprocess.run(argv, env=runner.environment, stdin=subprocess.DEVNULL, check=False).returncode == 0


@pytest.mark.bug("B132")
def test_a_run_that_has_asked_for_the_volume_does_not_give_up(labs: Labs) -> None:
    lab = labs.start()
    runner, host = proxied(lab), lab.address(lab.tenants[0].host)
    gateway = labs.enter_context(socket.create_server(("127.0.0.1", 0)))
    runner.proxies[0].target = gateway.getsockname()
    asked: list[bool] = []

    def carry(source: socket.socket, sink: socket.socket, is_watched: bool) -> None:
        last = 0
        with suppress(OSError):
            while data := source.recv(1 << 16):
                # The request that names the holder's session is that much longer than the one before.
                if is_watched and len(data) == last + 16 and not asked:
                    lab.pause(*lab.replicas)
                    asked.append(True)
                last = len(data)
                sink.sendall(data)

    def serve() -> None:
        with suppress(OSError):
            while True:
                ends = gateway.accept()[0], socket.create_connection(host)
                for arguments in (*ends, True), (*ends[::-1], False):
                    Thread(target=carry, args=arguments, daemon=True).start()

    Thread(target=serve, daemon=True).start()
    with direct(lab).start(shell("echo up; exec cat")) as holder:
        assert read_line(holder.stdout) == "up\n"
        with runner.start(["true"]) as second:
            eventually("it asks for the volume", lambda: asked)
            within(27, lambda: second.poll() is not None)
            lab.resume(*lab.replicas)
            assert (second.wait(PATIENCE), holder.wait(PATIENCE)) == (0, 75)


PRINTERS = {
    "sendfile": "while os.sendfile(1, file, None, 1 << 24): pass",
    "mapping": """
view = memoryview(mmap.mmap(file, 0, prot=mmap.PROT_READ))
for at in range(0, len(view), 65536): os.write(1, view[at:at + 65536])""",
}


def printer(way: str) -> list[str]:
    return python(f"import mmap, os; file = os.open('file', os.O_RDONLY)\n{PRINTERS[way]}")


@pytest.mark.bug("B131")
@pytest.mark.root
@pytest.mark.parametrize("way", PRINTERS)
def test_a_file_can_be_printed_straight_from_the_volume(runner: Runner, way: str) -> None:
    runner.output(shell("head -c 50M /dev/zero > file"))
    one_processor = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
    with runner.start(printer(way), wrapper=one_processor) as run:
        eventually("it has a sandbox", lambda: children(run.pid))
        assert not is_silent(run.stdout, PATIENCE)
        with unmounted_if_stuck(run):
            assert len(run.communicate(timeout=PATIENCE)[0]) == 50 * MIB and run.returncode == 0


@pytest.mark.bug("B131")
@pytest.mark.root
@pytest.mark.parametrize("way", PRINTERS)
@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL])
def test_a_run_can_be_stopped_while_its_pipe_waits_for_the_fleet(labs: Labs, way: str, stop: int) -> None:
    lab = labs.start()
    direct(lab).output(shell("head -c 50M /dev/zero > file"))
    runner = proxied(lab)
    runner.proxies[0].down = 4 * MIB
    with runner.start(printer(way)) as run:
        assert run.stdout is not None and run.stdout.read(1)
        with unmounted_if_stuck(run):
            Thread(target=run.stdout.read, daemon=True).start()
            runner.proxies[0].flowing.clear()
            time.sleep(1)
            run.send_signal(stop)
            assert run.wait(20) == (75 if stop == signal.SIGTERM else -stop)


@pytest.mark.bug("B130")
def test_an_input_that_breaks_does_not_look_whole(runner: Runner) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        peer, ours = socket.create_connection(listener.getsockname()), listener.accept()[0]
    with ours, runner.start(shell("echo up; cat > new; mv new saved"), stdin=ours) as run:
        assert read_line(run.stdout) == "up\n"
        peer.sendall(b"half")
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peer.close()
        assert run.wait(PATIENCE) == 125 and "cannot read the command's input" in read_line(run.stderr)
    assert "saved" not in runner.output(["ls"])


@pytest.mark.bug("B130")
def test_an_input_that_was_never_readable_fails_only_a_read(runner: Runner) -> None:
    with open("/dev/null", "wb") as as_after_nohup:
        assert runner.output(shell("cat 2>/dev/null || echo failed"), stdin=as_after_nohup) == "failed\n"


@pytest.mark.bug("B130")
def test_a_folder_is_no_empty_input(runner: Runner) -> None:
    status, _, errors = runner.finish(["cat"], wrapper=[*shell('exec "$@" </'), "sh"])
    assert status == 125 and "Is a directory" in errors


@pytest.mark.bug("B130")
def test_an_input_that_the_program_has_closed_may_break(runner: Runner) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        peer, ours = socket.create_connection(listener.getsockname()), listener.accept()[0]
    source = "import os, time; os.close(0); time.sleep(1); print('up'); time.sleep(2)"
    with ours, runner.start(python(source), stdin=ours) as run:
        assert read_line(run.stdout) == "up\n"
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peer.close()
        assert run.wait(PATIENCE) == 0


@pytest.mark.bug("B154")
def test_clients_that_come_in_an_outage_leave_a_descriptor_to_reach_the_fleet(labs: Labs) -> None:
    source = """
import contextlib, socket
server = socket.create_server(('127.0.0.1', 8080), backlog=4096)
print('ready')
while True:
    with contextlib.suppress(OSError), server.accept()[0] as client:
        client.sendall(client.recv(100))
"""
    lab, port, limit = labs.start(hosts=1), free_port(), ["prlimit", "--nofile=512:512"]
    with direct(lab).start(python(source), f"--publish=127.0.0.1:{port}=8080", wrapper=limit) as run:
        assert read_line(run.stdout) == "ready\n"
        lab.kill("host-0")
        for _ in range(600):
            with dial(port) as client:
                client.sendall(b"gone")
                time.sleep(0.002)
        lab.start("host-0")
        with dial(port) as client:
            client.sendall(b"here")
            assert client.recv(100) == b"here"


@pytest.mark.bug("B155")
@pytest.mark.parametrize("kind", ["pipe", "socket"])
def test_a_slow_reader_gets_all_that_a_program_says_on_sigterm(runner: Runner, kind: str) -> None:
    source = """
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0 * sys.stdout.buffer.write(b'x' * int(sys.argv[1]))))
print('ready')
time.sleep(600)
"""
    # A socket holds more.
    size = 200_000 if kind == "pipe" else 400_000
    ours, its = os.pipe() if kind == "pipe" else [end.detach() for end in socket.socketpair()]
    with open(ours, "rb", 0) as output, runner.start([*python(source), str(size)], stdout=its) as run:
        os.close(its)
        assert read_line(output) == "ready\n"
        run.terminate()
        taken = 0
        while piece := output.read(1000):
            taken += len(piece)
            time.sleep(0.1)
        assert (taken, run.wait(PATIENCE)) == (size, 0)


def assert_no_failed_start_evicts(runner: Runner, start: Callable[[int], int], limits: range) -> None:
    """`start` gives the status of a run under a limit. The lowest that is enough must be among these."""
    with runner.start(shell("echo ready; cat")) as holder:
        assert read_line(holder.stdout) == "ready\n" and holder.stdin is not None
        for limit in limits:
            if (status := start(limit)) == 0:
                assert limit > limits.start
                return
            holder.stdin.write(b"alive\n")
            assert read_line(holder.stdout) == "alive\n", f"status {status} with a limit of {limit}"
    pytest.fail("no limit was enough")


@pytest.mark.bug("B210")
def test_a_run_that_is_short_of_descriptors_takes_nothing_over(runner: Runner) -> None:
    ports = [f"--publish=127.0.0.1:{free_port()}=80" for _ in range(30)]

    def start(limit: int) -> int:
        return runner.finish(["true"], *ports, wrapper=["prlimit", f"--nofile={limit}"])[0]

    assert_no_failed_start_evicts(runner, start, range(40, 150))


@pytest.mark.bug("B210")
@pytest.mark.root
def test_a_run_that_is_short_of_processes_takes_nothing_over(runner: Runner) -> None:
    """The limit counts all processes of a user, so the test has one of its own."""
    with runner.as_user(2000 + os.getpid() % 50_000, ["true"]) as (wrapper, argv):

        def start(limit: int) -> int:
            command = [*wrapper, "prlimit", f"--nproc={limit}", *argv]
            return subprocess.call(
                command, env=runner.environment, stdin=subprocess.DEVNULL, timeout=PATIENCE
            )

        assert_no_failed_start_evicts(runner, start, range(2, 150))


@pytest.mark.bug("B210", open="neither program runs")
@pytest.mark.root
def test_a_run_whose_processes_are_used_up_during_its_open_takes_nothing_over(labs: Labs) -> None:
    lab = labs.start(hosts=1, rtt="200ms")
    runner, user = Runner(lab, lab.tenants[0]), 2000 + os.getpid() % 50_000
    with runner.start(shell("echo ready; cat")) as holder, runner.as_user(user, ["true"]) as (wrapper, argv):
        assert read_line(holder.stdout) == "ready\n"
        second = lab.spawn(*wrapper, *argv, env=runner.environment, stdin=subprocess.DEVNULL)

        def limit_its_sandbox() -> bool:
            """Once that is built. A lower limit has the effect of the user's other processes."""
            with suppress(OSError):
                for it in children(second.pid):
                    if "NoNewPrivs:\t1" in Path(f"/proc/{it}/status").read_text():
                        subprocess.call(["prlimit", f"--pid={it}", "--nproc=1"], user=user, group=user)
                        return True
            return second.poll() is not None

        assert within(PATIENCE, limit_its_sandbox, 0.001)
        has_started = second.wait(PATIENCE) == 0
        assert has_started or holder.communicate(b"alive\n", PATIENCE)[0], "neither program runs"


@pytest.mark.bug("B260")
@pytest.mark.root
@pytest.mark.parametrize("seconds", [2, PATIENCE], ids=["for a while", "for good"])
def test_a_run_waits_while_its_user_has_too_many_descriptors_in_sockets(runner: Runner, seconds: int) -> None:
    """The limit counts all processes of a user, so the test has one of its own."""
    source = f"""
import os, socket, time
ours, _ = socket.socketpair()
os.setuid({(user := 2000 + os.getpid() % 50_000)})
socket.send_fds(ours, [b'x'], [os.pipe()[0]] * 200)
print('parked')
time.sleep({seconds})
"""
    with (
        runner.as_user(user, ["true"], mounts_in_tmp=False) as (wrapper, argv),
        subprocess.Popen(python(source), stdout=subprocess.PIPE, bufsize=0) as other,
    ):
        assert read_line(other.stdout) == "parked\n"
        command = [*wrapper, "prlimit", "--nofile=128", *argv]
        run = subprocess.run(command, env=runner.environment, input=b"", capture_output=True)
        other.kill()
    if seconds < PATIENCE:
        assert run.returncode == 0, run.stderr
    else:
        assert run.returncode == 125 and b"descriptors waiting in sockets" in run.stderr


@pytest.mark.bug("B155")
def test_what_others_write_to_standard_error_holds_up_no_stop(runner: Runner) -> None:
    ours, its = os.pipe()
    with open(ours, "rb"), open(its, "wb", 0) as errors:
        command = python("import os, time; os.write(1, bytes(1 << 20)); time.sleep(600)")
        with runner.start(command, stderr=errors) as run:
            assert not is_silent(run.stdout, PATIENCE)
            time.sleep(1)
            run.terminate()
            assert within(PATIENCE, lambda: errors.write(b"x") and run.poll() is not None, pause=0.1)
            assert run.returncode == 75
