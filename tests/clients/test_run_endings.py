"""A connection ends in order only if the program closed it and every byte left.

The status is not the program's if its output was dropped.
"""

import json
import random
import signal
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
from lab import Labs
from programs import PATIENCE, Process, Runner, dial, free_port, is_silent, ledger_paused, python, read_line
from run_lab import MIB, children, direct
from waiting import eventually

# Each client says how many bytes it wants, and how its worker is to end.
SERVER = """
import json, socket, socketserver, struct, sys, time
class Worker(socketserver.StreamRequestHandler):
    rbufsize = 0
    def handle(self):
        size, ending = json.loads(self.rfile.readline())
        self.request.settimeout(0.5 if ending == 'gives up' else None)
        try:
            self.request.sendall(b'x' * size)
        except OSError:
            pass
        if ending in ('gives up', 'resets'):
            self.request.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
        if ending == 'lingers':
            time.sleep(600)
        self.request.close()
class Server(socketserver.ForkingTCPServer):
    address_family = socket.AF_INET6 if ':' in sys.argv[1] else socket.AF_INET
    request_queue_size = max_children = 100
server = Server((sys.argv[1], 8080), Worker)
print('ready')
server.serve_forever()
"""
SENDER = """
import socket, sys
with socket.create_connection(('127.0.0.1', 9000)) as peer:
    peer.sendall(b'x' * int(sys.argv[1]))
print('sent')
"""
RESET = -1


@contextmanager
def serving(runner: Runner, address: str = "127.0.0.1") -> Iterator[tuple[Process, int]]:
    port = free_port()
    with runner.start([*python(SERVER), address], f"--publish=127.0.0.1:{port}=8080") as run:
        assert read_line(run.stdout) == "ready\n"
        yield run, port


def ask(port: int, size: int, ending: str) -> socket.socket:
    """Returns once the answer has begun, or the connection has been reset."""
    client = dial(port)
    client.sendall(json.dumps([size, ending]).encode() + b"\n")
    assert not is_silent(client, PATIENCE)
    return client


def take(peer: socket.socket, bytes_a_second: float = 1e12, ping_every: float = 1e9, wait: float = 0) -> int:
    """How many bytes came before an orderly end, or RESET. Pings, if any, begin after `wait`."""
    taken, ping_at = 0, time.monotonic() + (wait or ping_every)
    time.sleep(wait)
    with peer:
        try:
            while True:
                if ping_every < 1e9 and time.monotonic() >= ping_at:
                    peer.sendall(b"ping\n")
                    ping_at = time.monotonic() + ping_every
                if not (data := peer.recv(65536)):
                    return taken
                taken += len(data)
                time.sleep(len(data) / bytes_a_second)
        except ConnectionError:
            return RESET


@contextmanager
def sending(runner: Runner, size: int) -> Iterator[tuple[Process, socket.socket]]:
    """A program that sends to a peer with a small buffer, closes, and exits 0."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.settimeout(PATIENCE)
        route = f"--connect=9000=127.0.0.1:{listener.getsockname()[1]}"
        with runner.start([*python(SENDER), str(size)], route) as run, listener.accept()[0] as peer:
            peer.settimeout(PATIENCE)
            yield run, peer


def ending(run: Process) -> tuple[int, str]:
    errors = run.communicate(timeout=PATIENCE)[1]
    return run.returncode, errors.decode()


@pytest.mark.bug("B25")
def test_a_reset_is_passed_on_though_the_client_has_spoken_since(runner: Runner) -> None:
    with serving(runner) as (_, port), ThreadPoolExecutor(5) as pool:
        ends = pool.map(lambda _: take(ask(port, 100 * MIB, "gives up"), ping_every=600, wait=2), range(5))
        assert list(ends) == [RESET] * 5


@pytest.mark.bug("B25")
def test_an_answer_that_loses_its_tail_to_a_ping_is_reset(runner: Runner) -> None:
    with serving(runner) as (_, port), ThreadPoolExecutor(10) as pool:
        ends = pool.map(lambda _: take(ask(port, 20 * MIB, "closes"), 8e6, ping_every=0.25), range(10))
        assert set(ends) <= {20 * MIB, RESET}


@pytest.mark.bug("B25")
@pytest.mark.parametrize("address", ["127.0.0.1", "::"])
def test_a_worker_that_the_run_kills_has_its_connection_reset(runner: Runner, address: str) -> None:
    with serving(runner, address) as (run, port):
        killed, finished = ask(port, 10, "lingers"), ask(port, 10, "closes")
        assert take(finished) == 10
        run.terminate()
        assert take(killed) == RESET and ending(run) == (128 + signal.SIGTERM, "")


@pytest.mark.bug("B25", "B3260")
def test_a_sandbox_that_is_killed_from_outside_has_its_connections_reset(runner: Runner) -> None:
    """The kernel picks the order in which its threads end, so it takes many kills."""
    for _ in range(40):
        with serving(runner) as (run, port):
            client = ask(port, 10, "lingers")
            [sandbox] = children(run.pid)
            sandbox.send_signal(signal.SIGKILL)
            assert take(client) == RESET


@pytest.mark.bug("B25")
def test_a_close_that_still_waits_behind_bytes_at_the_exit_is_in_order(runner: Runner) -> None:
    with sending(runner, 4 * MIB) as (run, peer):
        time.sleep(2)
        assert take(peer) == 4 * MIB and ending(run) == (0, "")


@pytest.mark.bug("B25")
@pytest.mark.parametrize("seed", range(2))
def test_any_answer_that_ends_in_order_is_whole_and_was_closed(runner: Runner, seed: int) -> None:
    rng = random.Random(seed)
    with serving(runner) as (run, port), ThreadPoolExecutor(40) as pool:
        cases = []
        for _ in range(40):
            size, end = int(2 ** rng.uniform(0, 24)), rng.choice(["closes", "closes", "resets", "lingers"])
            pings = rng.choice([1e9, rng.uniform(0.01, 0.3)])
            taken = pool.submit(take, ask(port, size, end), rng.uniform(4e6, 40e6), pings, rng.random())
            cases.append((size, end, taken))
        time.sleep(rng.uniform(0.5, 2))
        run.terminate()
        for size, end, taken in cases:
            assert taken.result() in ({size, RESET} if end == "closes" else {RESET}), (size, end)
        assert any(taken.result() == size for size, _, taken in cases)
        assert ending(run) == (128 + signal.SIGTERM, "")


@pytest.mark.bug("B26")
def test_a_takeover_that_cuts_the_last_output_gives_75(runner: Runner) -> None:
    with sending(runner, 6_000_000) as (run, peer):
        taken = 0
        while is_silent(run.stdout):
            taken += len(peer.recv(65536))
            time.sleep(0.001)
        time.sleep(0.5)
        runner.output(["true"])
        rest, (status, errors) = take(peer), ending(run)
        if rest == RESET:
            assert status == 75 and "taken the volume over" in errors
        else:
            assert (taken + rest, status) == (6_000_000, 0)


@pytest.mark.bug("B26")
@pytest.mark.parametrize("size", [200_000, MIB])
def test_a_slow_peer_gets_every_byte_after_the_exit(runner: Runner, size: int) -> None:
    with sending(runner, size) as (run, peer):
        assert read_line(run.stdout) == "sent\n"
        taken, hurry_at = 0, time.monotonic() + 15
        while time.monotonic() < hurry_at:
            taken += len(peer.recv(800))
            time.sleep(0.1)
        assert run.poll() is None, "it has ended before its output left"
        assert taken + take(peer) == size and ending(run) == (0, "")


@pytest.mark.bug("B26")
@pytest.mark.parametrize("size", [100_000, MIB])
def test_a_peer_that_takes_nothing_after_the_exit_gives_125(runner: Runner, size: int) -> None:
    with sending(runner, size) as (run, peer):
        status, errors = ending(run)
        assert status == 125 and "a peer took no bytes" in errors and take(peer) == RESET


@pytest.mark.bug("B26")
def test_a_peers_own_reset_leaves_the_status_alone(runner: Runner) -> None:
    with sending(runner, MIB) as (run, peer):
        assert read_line(run.stdout) == "sent\n"
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        peer.close()
        assert ending(run) == (0, "")


@pytest.mark.bug("B26")
def test_bytes_for_a_peer_that_is_not_there_give_125_unless_the_program_was_told(labs: Labs) -> None:
    lab, route = labs.start(rtt="30ms"), f"--connect=9000=127.0.0.1:{free_port()}"
    untold = f"print('ready'); input()\n{SENDER}"
    with direct(lab).start([*python(untold), "10"], route) as run:
        assert read_line(run.stdout) == "ready\n" and run.stdin is not None
        [sandbox] = children(run.pid)
        with ledger_paused(lab):
            run.stdin.write(b"\n")
            eventually("the program ends", lambda: not children(sandbox))
        status, errors = ending(run)
        assert status == 125 and "cannot connect to 127.0.0.1" in errors
    told = """
import contextlib, socket
with contextlib.suppress(OSError), socket.create_connection(('127.0.0.1', 9000)) as peer:
    peer.sendall(b'hello')
    {}
    peer.recv(1)
    raise SystemExit(1)
"""
    for then in "pass", "peer.shutdown(socket.SHUT_WR)":
        direct(lab).output(python(told.format(then)), route)


@pytest.mark.bug("B100")
def test_early_clients_are_all_answered(runner: Runner) -> None:
    source = """
import socket
print('started')
input()
server = socket.create_server(('127.0.0.1', 8080), backlog=4096)
while True:
    with server.accept()[0] as client:
        client.sendall(client.recv(1))
"""
    for _ in range(25):
        port = free_port()
        with runner.start(python(source), f"--publish=127.0.0.1:{port}=8080") as run, ExitStack() as stack:
            assert read_line(run.stdout) == "started\n" and run.stdin is not None
            clients = [stack.enter_context(dial(port)) for _ in range(300)]
            for client in clients:
                client.sendall(b"x")
            time.sleep(0.1)
            run.stdin.write(b"\n")
            assert [take(client) for client in clients] == [1] * 300


@pytest.mark.bug("B26")
def test_a_run_that_has_no_descriptor_left_still_ends_well(runner: Runner) -> None:
    source = """
import socket
server = socket.create_server(('127.0.0.1', 8080), backlog=4096)
print('ready')
input()
open('saved', 'w').write('yes')
"""
    port, limit = free_port(), ["prlimit", "--nofile=256:256"]
    with runner.start(python(source), f"--publish=127.0.0.1:{port}=8080", wrapper=limit) as run:
        assert read_line(run.stdout) == "ready\n"
        with ExitStack() as clients:
            for _ in range(400):
                clients.enter_context(socket.socket()).connect_ex(("127.0.0.1", port))
                time.sleep(0.005)
            assert run.communicate(b"\n", PATIENCE) == (b"", b"") and run.returncode == 0
    assert runner.output(["cat", "saved"]) == "yes"


@pytest.mark.bug("B26")
def test_bytes_that_wait_in_a_closed_socket_outlast_a_long_stall(runner: Runner) -> None:
    """Since Linux 6.15 the option makes the kernel give up such a socket in seconds, and not in minutes."""
    source = """
import contextlib, socket
TCP_RTO_MAX_MS, sent = 44, 0
with socket.create_connection(('127.0.0.1', 9000), timeout=2) as peer, contextlib.suppress(TimeoutError):
    with contextlib.suppress(OSError):
        peer.setsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS, 1000)
    while True:
        sent += peer.send(bytes(1 << 16))
print(sent)
input()
"""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with runner.start(python(source), f"--connect=9000=127.0.0.1:{listener.getsockname()[1]}") as run:
            sent = int(read_line(run.stdout))
            time.sleep(15)
            assert take(listener.accept()[0]) == sent


@pytest.mark.bug("B170")
@pytest.mark.root
@pytest.mark.needs("nft")
def test_bytes_for_a_peer_that_vanishes_give_125_though_the_program_lives_on(labs: Labs) -> None:
    source = """
import socket
with socket.create_connection(('127.0.0.1', 9000)) as peer:
    input()
    peer.sendall(bytes(10_000))
input()
"""
    runner = direct(labs.start(hosts=1))
    listener = labs.enter_context(socket.create_server(("127.0.0.2", 0)))
    address = f"127.0.0.2:{listener.getsockname()[1]}"
    with runner.start(python(source), f"--connect=9000={address}") as run, listener.accept()[0]:
        cut = "table ip cut { chain in { type filter hook input priority 0; ip daddr 127.0.0.2 drop; }; }"
        subprocess.run(["nft", "-f", "-"], input=cut, text=True, check=True)
        assert run.stdin is not None
        run.stdin.write(b"\n")
        eventually("it gives up", lambda: not subprocess.check_output(["ss", "-Htn", "dst", address]), 120)
        run.stdin.write(b"\n")
        status, errors = ending(run)
        assert status == 125 and "not delivered" in errors
