"""Nothing leaves before the gate, and ports carry what they are given."""

import random
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from fleet import Fleet, running
from programs import (
    PATIENCE,
    Runner,
    dial,
    eventually,
    free_port,
    is_silent,
    ledger_paused,
    python,
    read_line,
    shell,
)

ECHO_SERVER = """
import shutil, socketserver, time
class Echo(socketserver.StreamRequestHandler):
    def handle(self):
        while data := self.rfile.read1():
            self.wfile.write(data)
        self.wfile.write(b"bye")
socketserver.ThreadingTCPServer.request_queue_size = 1000
time.sleep(0.3)
socketserver.ThreadingTCPServer(("127.0.0.1", 8080), Echo).serve_forever()
"""


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    """These tests pause the ledger, so they keep off the shared fleet."""
    with running(tmp_path_factory.mktemp("gate"), "--tenants", "1", "--ledger-rtt", "30ms") as started:
        yield started


def read_all(connection: socket.socket) -> bytes:
    return b"".join(iter(lambda: connection.recv(1 << 20), b""))


@pytest.mark.parametrize("change", ["open('file', 'w').write('x')", "pass"], ids=["writes", "only reads"])
def test_everything_waits_for_the_ledger(runner: Runner, change: str) -> None:
    script = f"""
import socket, sys
server = socket.create_server(("127.0.0.1", 8080))
spoken, closed = server.accept()[0], server.accept()[0]
print("ready")
input()
{change}
print("out")
print("err", file=sys.stderr)
spoken.send(b"answer")
closed.close()
socket.create_connection(("127.0.0.1", 5432)).send(b"call")
sys.exit(7)
"""
    port = free_port()
    with socket.create_server(("127.0.0.1", 0)) as callee:
        flags = [f"--publish=127.0.0.1:{port}=8080", f"--connect=5432=127.0.0.1:{callee.getsockname()[1]}"]
        with runner.start(python(script), *flags) as run, dial(port) as one, dial(port) as other:
            assert read_line(run.stdout) == "ready\n" and run.stdin is not None
            with ledger_paused(runner.fleet):
                run.stdin.write(b"go\n")
                time.sleep(1)
                assert (
                    all(map(is_silent, [run.stdout, run.stderr, one, other, callee])) and run.poll() is None
                )
            assert run.communicate(timeout=PATIENCE) == (b"out\n", b"err\n") and run.returncode == 7
            assert {read_all(one), read_all(other)} == {b"answer", b""}
            assert read_all(callee.accept()[0]) == b"call"


def test_a_second_run_ends_the_first_and_drops_its_output(runner: Runner) -> None:
    script = """
import socket, time
client = socket.create_server(("127.0.0.1", 8080)).accept()[0]
open("owner", "w").write("first")
client.send(b"half")
input()
print("stale")
client.close()
time.sleep(600)
"""
    port = free_port()
    with runner.start(python(script), f"--publish=127.0.0.1:{port}=8080") as first, dial(port) as client:
        assert client.recv(4) == b"half"
        assert runner.output(["cat", "owner"]) == "first"
        output, errors = first.communicate(b"go\n", PATIENCE)
        assert (first.returncode, output) == (75, b"") and b"lost the volume" in errors
        with pytest.raises(ConnectionResetError):
            client.recv(1)


@pytest.mark.parametrize("order", [["rotate-secret"], ["delete", "--yes"]])
def test_losing_the_tenant_ends_an_idle_command(runner: Runner, order: list[str]) -> None:
    with runner.start(shell("echo up; sleep 600")) as run:
        assert read_line(run.stdout) == "up\n"
        runner.fleet.admin("tenant", order[0], runner.tenant.name, *order[1:])
        [message] = run.communicate(timeout=PATIENCE)[1].splitlines()
        assert run.returncode == 75 and b"lost the volume" in message


def test_held_output_is_bounded_and_whole(runner: Runner) -> None:
    size = 1 << 30
    with runner.start(shell(f"echo up; read go; head -c {size} /dev/zero")) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None and run.stdout is not None
        with ledger_paused(runner.fleet):
            run.stdin.write(b"go\n")
            assert is_silent(run.stdout, 1)
        output = run.stdout
        first = len(output.read(1 << 20))
        peak_kib = int(Path(f"/proc/{run.pid}/status").read_text().split("VmHWM:")[1].split()[0])
        assert first + sum(map(len, iter(lambda: output.read(1 << 20), b""))) == size
        assert peak_kib < 200 << 10


def test_a_signal_ends_the_wait_for_a_fleet_that_is_out_of_reach(runner: Runner) -> None:
    with runner.start(shell("echo up; read go; echo unconfirmed")) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        with ledger_paused(runner.fleet):
            run.stdin.write(b"go\n")
            eventually(lambda: run.terminate() or run.poll() is not None)  # type: ignore[func-returns-value]
        assert run.returncode == 75 and read_line(run.stdout) == ""


def test_published_connections_carry_bytes_both_ways_past_a_stalled_one(runner: Runner) -> None:
    port = free_port()

    def converse(size: int) -> None:
        sent = random.randbytes(size)
        with dial(port) as connection, ThreadPoolExecutor(1) as reader:
            received = reader.submit(read_all, connection)
            connection.sendall(sent)
            connection.shutdown(socket.SHUT_WR)
            assert received.result() == sent + b"bye"

    with runner.start(python(ECHO_SERVER), f"--publish=127.0.0.1:{port}=8080"), dial(port) as stalled:
        stalled.settimeout(1)
        with pytest.raises(TimeoutError):
            stalled.sendall(bytes(200 << 20))
        with ThreadPoolExecutor(50) as clients:
            list(clients.map(converse, [0, 1, 40 << 20, *random.choices(range(100_000), k=200)]))


def test_a_quiet_client_of_a_published_port_is_probed(runner: Runner) -> None:
    port, keep_alive = free_port(), "02:"
    with runner.start(python(ECHO_SERVER), f"--publish=127.0.0.1:{port}=8080"), dial(port) as client:
        client.sendall(b"x")
        assert client.recv(1) == b"x"
        # A row of the kernel's table has the two addresses, the state, the queues and the running timer.
        ends = f":{port:04X} 0100007F:{client.getsockname()[1]:04X} "
        table = Path("/proc/net/tcp")
        eventually(lambda: table.read_text().split(ends)[1].split()[2].startswith(keep_alive))


def test_a_connection_that_leads_nowhere_is_reset(runner: Runner) -> None:
    script = "import socket; socket.create_connection(('127.0.0.1', 80)).recv(1)"
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        status, _, errors = runner.finish(python(script), f"--connect=80=127.0.0.1:{deaf.getsockname()[1]}")
    assert status == 1 and "ConnectionResetError" in errors
