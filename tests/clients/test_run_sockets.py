"""`--connect` reaches a Unix socket, which here is always the test's own."""

import socket
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from programs import PATIENCE, Runner, eventually, faking, is_silent, ledger_paused, python, read_line, shell
from run_lab import children
from test_run_control import Control
from test_run_images import add_python, fleet, image
from test_run_sandbox import both_ways

__all__ = ["fleet", "image"]
pytestmark = pytest.mark.needs("busybox")
WAIT = "print('ready', flush=True); input()\n"
DIAL = "import _socket; link = _socket.socket(1); link.connect('/var/run/platform.sock')\n"


@pytest.fixture
def mock() -> Iterator[socket.socket]:
    with tempfile.TemporaryDirectory() as folder, socket.socket(socket.AF_UNIX) as listener:
        listener.bind(f"{folder}/mock.sock")
        listener.settimeout(PATIENCE)
        listener.listen(0)
        yield listener


def answer(mock: socket.socket) -> bytes:
    """Takes one connection, and answers once it has all of the request."""
    with mock.accept()[0] as link, link.makefile("rb") as request:
        asked = request.read()
        link.sendall(b"got %d\n" % len(asked))
        return asked


@pytest.mark.parametrize("form", ["8090={}", "8090=unix:{}", "platform.test:8090=unix://{}"])
def test_a_port_leads_to_a_socket_through_the_gate(runner: Runner, mock: socket.socket, form: str) -> None:
    host = "platform.test" if form.startswith("platform") else "127.0.0.1"
    source = f"""import socket
print("ready", flush=True); input()
for link in [socket.create_connection(("{host}", 8090)) for _ in range(3)]:
    link.sendall(bytes(1 << 20)); link.shutdown(1); print(link.recv(99).decode(), end="")"""
    with runner.start(python(source), f"--connect={form.format(mock.getsockname())}") as run:
        assert read_line(run.stdout) == "ready\n"
        with ledger_paused(runner.fleet):
            assert run.stdin and run.stdin.write(b"\n") and is_silent(mock, 0.3)
        # They come at once, and the backlog has room for one.
        with ThreadPoolExecutor(3) as pool:
            assert list(pool.map(answer, [mock] * 3)) == [bytes(1 << 20)] * 3
        assert (run.communicate(timeout=PATIENCE), run.returncode) == ((b"got 1048576\n" * 3, b""), 0)


@both_ways
def test_an_image_calls_a_socket_by_its_path(
    runner: Runner, image: Path, mock: socket.socket, wrapper: list[str]
) -> None:
    (image / "var").mkdir()
    (image / "var/run").symlink_to("/run")
    source = f"{WAIT}{DIAL}link.send(b'quote'); link.shutdown(1); print(link.recv(9))"
    flags = f"--rootfs={image}", f"--connect=/var/run/platform.sock={mock.getsockname()}"
    with runner.start([add_python(image), "-S", "-c", source], *flags, wrapper=wrapper) as run:
        assert read_line(run.stdout) == "ready\n"
        with ledger_paused(runner.fleet):
            assert run.stdin and run.stdin.write(b"\n") and is_silent(mock, 0.3)
        assert answer(mock) == b"quote"
        assert (run.communicate(timeout=PATIENCE), run.returncode) == ((b"b'got 5\\n'\n", b""), 0)


@pytest.mark.bug("B2400")
def test_a_command_that_is_only_tried_reaches_no_socket(
    runner: Runner, image: Path, mock: socket.socket
) -> None:
    """With no `kill`, the trial runs to its end, as a quick program's may on a busy machine."""
    source = f"{DIAL}link.send(open(0, 'rb').read() or b'from the trial')"
    flags = f"--rootfs={image}", f"--connect=/var/run/platform.sock={mock.getsockname()}"
    wrapper = faking({"x86_64": 62, "aarch64": 129}, 0)
    with runner.start([add_python(image), "-IS", "-c", source], *flags, wrapper=wrapper) as run:
        assert run.stdin and run.stdin.write(b"from the run")
        run.stdin.close()
        with mock.accept()[0] as link:
            assert link.recv(99) == b"from the run"
        assert run.wait(PATIENCE) == 0 and is_silent(mock)


def test_a_status_of_0_means_that_the_bytes_were_read(
    runner: Runner, image: Path, mock: socket.socket
) -> None:
    control, program = Control(image.with_name("c")), [add_python(image), "-S", "-c"]
    flags = f"--rootfs={image}", control.flag, f"--connect=/var/run/platform.sock={mock.getsockname()}"
    tell = [*program, f"{DIAL}link.send(b'news')"]
    with runner.start([*program, DIAL + WAIT], *flags) as run:
        assert read_line(run.stdout) == "ready\n"
        with mock.accept()[0]:
            # The program's own connection, which stays open, holds no job up.
            assert control.finish(shell("true"))[0] == 0
            with control.start(tell) as job, mock.accept()[0] as link:
                with pytest.raises(subprocess.TimeoutExpired):
                    job.wait(0.5)
                assert link.recv(9) == b"news" and job.wait(PATIENCE) == 0
    mock.close()
    with runner.start(["cat"], *flags) as run:
        assert run.stdin and run.stdin.write(b"ready\n") and read_line(run.stdout) == "ready\n"
        late = [
            *program,
            f"{WAIT}{DIAL}link.send(b'news'); link.close(); open('/tmp/sent', 'w')",
        ]
        with control.start(late) as job:
            assert read_line(job.stdout) == "ready\n"
            with ledger_paused(runner.fleet):
                assert job.stdin and job.stdin.write(b"\n")
                eventually(
                    lambda: any(Path(f"/proc/{it}/root/tmp/sent").exists() for it in children(run.pid))
                )
            assert job.wait(PATIENCE) == 125 and "mock.sock: Connection refused" in read_line(job.stderr)


def test_a_socket_that_cannot_be_given_is_refused(runner: Runner) -> None:
    for value, status, cause in [
        ("./none.sock", 125, "only with --rootfs; give it a port instead, like --connect 8090=./none.sock"),
        ("/none.sock=127.0.0.1:1", 2, "only to another socket's"),
        (f"8090=./{'n' * 106}", 2, "at most 107 bytes"),
        ("8090=unix:", 2, "write it like"),
    ]:
        ended = runner.finish(["true"], f"--connect={value}")
        assert ended[0] == status and cause in ended[2], ended


@pytest.mark.bug("B3121")
@pytest.mark.parametrize("is_there", [False, True], ids=["no server", "one that reads nothing"])
def test_a_call_that_nobody_has_read_is_no_success(
    runner: Runner, image: Path, mock: socket.socket, is_there: bool
) -> None:
    source = f"{DIAL}link.send(b'order'); link.shutdown(1); link.recv(9)"
    flags = f"--rootfs={image}", f"--connect=/var/run/platform.sock={mock.getsockname()}"
    if not is_there:
        mock.close()
    with runner.start([add_python(image), "-S", "-c", source], *flags) as run:
        if is_there:
            with mock.accept()[0] as link:
                assert link.recv(1, socket.MSG_PEEK)
        assert run.wait(PATIENCE) == 125
