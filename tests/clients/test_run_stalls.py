"""A stalled reader or fleet holds up neither other clients nor a stop."""

import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from fleet import KEELBOX, Fleet, running
from programs import PATIENCE, Runner, dial, eventually, free_port, ledger_paused, python, read_line, shell

# Sends to each client until it can no more, and then prints how much that was.
FLOOD = """
import socket
server, clients, block = socket.create_server(("127.0.0.1", 8080)), [], bytes(1 << 20)
while True:
    clients.append(server.accept()[0])
    clients[-1].settimeout(0.3)
    try:
        while True:
            clients[-1].sendall(block)
    except TimeoutError:
        print("blocked")
"""


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    """These tests pause the ledger, so they keep off the shared fleet."""
    with running(tmp_path_factory.mktemp("stalls"), "--tenants", "1", "--ledger-rtt", "30ms") as started:
        yield started


def resident_mib(pid: int) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


def test_clients_that_read_nothing_take_little_of_the_room_for_output(runner: Runner) -> None:
    port = free_port()
    with runner.start(python(FLOOD), f"--publish=127.0.0.1:{port}=8080") as run, ExitStack() as stalled:
        for _ in range(6):
            stalled.enter_context(dial(port))
            assert read_line(run.stdout) == "blocked\n"
        assert resident_mib(run.pid) < 64


@pytest.mark.parametrize(
    ("writer", "stop"),
    [
        ("exec dd if=/dev/zero of=file bs=1M", signal.SIGTERM),
        ("trap '' TERM; dd if=/dev/zero of=file bs=1M", signal.SIGTERM),
        ("exec env --default-signal dd if=/dev/zero of=file bs=1M", signal.SIGINT),
    ],
)
def test_one_signal_stops_a_command_that_is_blocked_on_its_volume(
    runner: Runner, writer: str, stop: signal.Signals
) -> None:
    with runner.start(shell(f"echo up; read go; {writer}")) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        with ledger_paused(runner.fleet):
            paused_at = time.monotonic()
            run.stdin.write(b"go\n")
            eventually(lambda: resident_mib(run.pid) > 96)
            time.sleep(0.5)
            run.send_signal(stop)
            was_slow_to_fill = time.monotonic() - paused_at > 3
            assert run.wait(PATIENCE) == 75
        said = read_line(run.stderr)
        # The notice is due after four or five seconds of silence, unless the run has had the signal by then.
        if was_slow_to_fill and "output is held" in said:
            said = read_line(run.stderr)
        assert "stopped before" in said


def test_one_signal_stops_a_command_whose_output_nobody_reads(runner: Runner) -> None:
    with runner.start(["yes"], stderr=subprocess.STDOUT) as run:
        assert read_line(run.stdout) == "y\n"
        time.sleep(0.5)
        run.terminate()
        assert run.wait(PATIENCE) == 75


def test_a_command_that_takes_its_time_to_stop_is_not_hurried(runner: Runner) -> None:
    script = "trap 'read go; echo saved > file; echo done; exit 0' TERM; echo up; while :; do sleep 0.1; done"
    with runner.start(shell(script)) as run:
        assert read_line(run.stdout) == "up\n"
        with ledger_paused(runner.fleet):
            run.terminate()
            time.sleep(6)
        # The fleet has settled once another volume can be used.
        runner.output(["true"], "--volume=other")
        assert run.communicate(b"go\n", PATIENCE)[0] == b"done\n" and run.returncode == 0


def test_a_deleted_volume_gives_all_its_space_back_through_a_failover(tmp_path: Path) -> None:
    files = "for n in range(30_000): open(str(n), 'w').write('x' * 100)"
    with running(tmp_path, "--tenants", "1", "--ledger-rtt", "100ms") as fleet:
        runner = Runner(fleet, fleet.tenants[0])

        def used_kib() -> int:
            return int(runner.output(["df", "-k", "--output=used", "."]).split()[1])

        def volumes() -> str:
            argv = [str(KEELBOX), "volume", "list", *runner.login]
            return subprocess.check_output(argv, env=runner.environment, text=True)

        before = used_kib()
        runner.output(python(files), "--volume=large")
        assert used_kib() > before + 3000
        delete = [str(KEELBOX), "volume", "delete", "large", "--yes", *runner.login]
        with subprocess.Popen(delete, env=runner.environment) as deleting:
            eventually(lambda: volumes() == "main\n")
            fleet.hosts[runner.tenant.host]["pid"].send_signal(signal.SIGKILL)
            assert deleting.wait(PATIENCE) == 0
        assert used_kib() == before


def test_a_missing_program_takes_nothing_over_during_a_failover(tmp_path: Path) -> None:
    with running(tmp_path, "--tenants", "1", "--ledger-rtt", "30ms") as fleet:
        runner = Runner(fleet, fleet.tenants[0])

        def try_missing(turn: int) -> int:
            if turn == 24:
                fleet.hosts[runner.tenant.host]["pid"].send_signal(signal.SIGKILL)
            return runner.finish(["./missing"])[0]

        with runner.start(shell("echo up; exec cat")) as holder, ThreadPoolExecutor(8) as pool:
            assert read_line(holder.stdout) == "up\n"
            assert set(pool.map(try_missing, range(48))) == {127}
            assert holder.communicate(b"still\n", PATIENCE)[0] == b"still\n"
