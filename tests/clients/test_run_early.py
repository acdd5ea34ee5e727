"""Early answers: a program hears from the records and other runs at once, and its output waits instead."""

import fcntl
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from fleet import LEVEL, Fleet, running
from lab import Lab, Labs, via
from programs import (
    PATIENCE,
    Process,
    Runner,
    dial,
    eventually,
    free_port,
    is_silent,
    ledger_paused,
    python,
    read_line,
    shell,
    vault_at,
)
from test_run_control import Control

RECORDS = ["--records", "6379"]
CLIENT = "import redis, redis.retry, redis.backoff, socket, sys, time\n"
CLIENT += "r = redis.Redis(retry=redis.retry.Retry(redis.backoff.NoBackoff(), 0), socket_timeout=None)\n"
# It appends each line to a file, and answers with how many that has.
LOG_SERVER = """
import socketserver, threading
lock = threading.Lock()
count = len(open("log", "a+").seek(0) or open("log").readlines())
class Log(socketserver.StreamRequestHandler):
    def handle(self):
        global count
        for line in self.rfile:
            with lock, open("log", "ab") as log:
                log.write(line)
                count += 1
                mine = count
            self.wfile.write(b"%d\\n" % mine)
server = socketserver.ThreadingTCPServer(("127.0.0.1", 7000), Log)
print("serving")
server.serve_forever()
"""
SERVER = ["--volume", "db", "--serve", "7000"]
LINKED = ["--no-volume", "--link", "7000=db:7000"]
APPEND = """
link = socket.create_connection(("127.0.0.1", 7000)).makefile("rwb", 0)
def append(text):
    link.write(f"{text}\\n".encode())
    return int(link.readline())
"""


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Fleet]:
    """These tests pause the ledger, so they keep off the shared fleet."""
    with running(tmp_path_factory.mktemp("early"), "--tenants", "1", "--ledger-rtt", "30ms") as started:
        yield started


def start_lab(labs: Labs) -> tuple[Lab, Runner]:
    lab = labs.start(hosts=3, rtt="30ms")
    return lab, Runner(lab, lab.tenants[0])


def tell(run: Process, line: str = "go") -> None:
    assert run.stdin is not None
    run.stdin.write(f"{line}\n".encode())


def test_answers_come_without_the_ledger_and_output_waits(runner: Runner) -> None:
    script = f"""{CLIENT}{APPEND}
r.ping(); append("first")
print("ready")
input()
answers = [(r.incr("n"), append("next")) for _ in range(10)], r.publish("news", "done")
print(answers[0][-1], time.time())
"""
    with (
        runner.start(python(LOG_SERVER), *SERVER),
        runner.start(python(script), *LINKED, *RECORDS) as run,
        runner.fleet.redis(runner.tenant).pubsub() as listener,
    ):
        listener.subscribe("news")
        assert listener.get_message(timeout=PATIENCE)["type"] == "subscribe"
        assert read_line(run.stdout) == "ready\n"
        with ledger_paused(runner.fleet):
            tell(run)
            assert is_silent(run.stdout, 1.5) and listener.get_message() is None
            resumed = time.time()
        answer, heard = read_line(run.stdout).rsplit(" ", 1)
        assert answer == "(10, 11)" and float(heard) < resumed
        assert listener.get_message(timeout=PATIENCE)["data"] == b"done"
        assert run.wait(PATIENCE) == 0
    assert runner.fleet.redis(runner.tenant).get("n") == b"10"


def test_the_port_has_every_kind_of_command(runner: Runner) -> None:
    script = f"""{CLIENT}
import os, threading
large = os.urandom(1 << 20)
assert r.set("large", large) and r.mget(["large"] * 5) == [large] * 5
with r.pipeline(transaction=False) as many:
    for _ in range(5000):
        many.incr("many")
    assert many.execute() == list(range(1, 5001))
with r.pipeline() as watching:
    watching.watch("many")
    r.incr("many")
    watching.multi()
    try:
        watching.set("many", 0).execute()
        sys.exit("the watch missed a write")
    except redis.WatchError:
        pass
threading.Timer(0.2, r.rpush, ["jobs", "one"]).start()
assert r.blpop("jobs") == (b"jobs", b"one")
listener = r.pubsub()
listener.subscribe("news")
assert listener.get_message(timeout=60)["type"] == "subscribe" and r.publish("news", "hello") == 1
assert listener.get_message(timeout=60)["data"] == b"hello"
assert r.eval("return redis.call('incr', KEYS[1])", 1, "many") == 5002
assert r.set("brief", 1, px=200) and r.set("long", 1, ex=100) and 90 < r.ttl("long") <= 100
time.sleep(0.5)
assert r.mget("brief", "long") == [None, b"1"]
assert redis.Redis(db=3, protocol=2).set("apart", 1) and r.get("apart") is None
try:
    r.execute_command("KEELBOX.VOLUMES", {LEVEL})
except redis.ResponseError as error:
    print(error)
"""
    assert runner.output(python(script), *RECORDS) == "a program cannot open volumes\n"


def test_the_port_takes_thousands_of_connections(runner: Runner) -> None:
    script = """
import resource, socket
resource.setrlimit(resource.RLIMIT_NOFILE, (4000, 4000))
clients = []
for count in range(1, 2501):
    clients.append(socket.create_connection(("127.0.0.1", 6379)))
    clients[-1].sendall(b"INCR n\\r\\n")
    assert clients[-1].recv(100) == b":%d\\r\\n" % count
"""
    runner.output(python(script), "--no-volume", *RECORDS)


def test_a_command_that_nobody_waited_for_is_anchored_by_the_exit(runner: Runner) -> None:
    script = "import socket; socket.create_connection(('127.0.0.1', 6379)).sendall(b'SET left behind\\r\\n')"
    runner.output(python(script), "--no-volume", *RECORDS)
    assert runner.fleet.redis(runner.tenant).get("left") == b"behind"


def test_runs_with_no_volume_run_side_by_side_and_write_only_scratch(runner: Runner, tmp_path: Path) -> None:
    (tmp_path / "here").write_text("found\n")
    script = (
        "cat here; touch /tmp/a ~/b; sync; for at in . /volume; do ! touch $at/c 2>/dev/null || exit 9; done"
    )
    with runner.start(shell("echo up; cat"), "--no-volume") as other:
        assert read_line(other.stdout) == "up\n"
        assert runner.output(shell(script), "--no-volume", cwd=tmp_path) == "found\n"
        assert other.communicate(b"alive\n", PATIENCE)[0] == b"alive\n" and other.returncode == 0


@pytest.mark.parametrize(
    ("flags", "complaint"),
    [
        (["--link", "5432=db"], "write it like 5432=db:5432"),
        (["--link", "5432=a/b:5432"], "a volume's name is"),
        (["--no-volume", "--serve", "80"], "cannot be used with"),
        (["--no-volume", "--volume", "a"], "cannot be used with"),
        (["--records", "80", "--link", "80=db:80"], "two flags name the command's port 80"),
    ],
)
def test_a_wrong_flag_is_named(runner: Runner, flags: list[str], complaint: str) -> None:
    status, _, errors = runner.finish(["true"], *flags)
    assert status != 0 and complaint in errors


def test_a_link_carries_bytes_and_closes_and_reaches_only_served_ports(runner: Runner) -> None:
    server = """
import hashlib, socket, threading
hidden, server = (socket.create_server(("127.0.0.1", port)) for port in [7001, 7000])
def serve(peer):
    data = peer.makefile("rb").read()
    peer.sendall(data + hashlib.sha256(data).digest())
    peer.close()
while True:
    threading.Thread(target=serve, args=[server.accept()[0]]).start()
"""
    client = """
import concurrent.futures, hashlib, os, socket
def call(size, port=7000):
    peer, data = socket.create_connection(("127.0.0.1", port)), os.urandom(size)
    peer.sendall(data)
    peer.shutdown(socket.SHUT_WR)
    assert peer.makefile("rb").read() == data + hashlib.sha256(data).digest()
print("calling")
stalled = socket.create_connection(("127.0.0.1", 7000))
stalled.sendall(bytes(20 << 20))
stalled.shutdown(socket.SHUT_WR)
list(concurrent.futures.ThreadPoolExecutor(20).map(call, [0, 1, 5 << 20] + [1000] * 100))
try:
    socket.create_connection(("127.0.0.1", 7001)).recv(1)
except ConnectionResetError:
    print("reset")
"""
    with runner.start(python(client), *LINKED, "--link", "7001=db:7001") as run:
        # It waits for a run that has yet to start.
        assert read_line(run.stdout) == "calling\n"
        with runner.start(python(server), *SERVER):
            assert run.communicate(timeout=PATIENCE) == (b"reset\n", b"") and run.returncode == 0


def test_a_replaced_server_resets_its_links_and_kills_no_client(runner: Runner) -> None:
    script = f"""{CLIENT}{APPEND}
print(append("one"))
try:
    link.readline()
except ConnectionResetError:
    {"; ".join(APPEND.splitlines()[1:2])}
    print(append("two"))
"""
    with (
        runner.start(python(LOG_SERVER), *SERVER, "--restart") as old,
        runner.start(python(script), *LINKED) as run,
    ):
        assert read_line(run.stdout) == "1\n"
        with runner.start(python(LOG_SERVER), *SERVER):
            assert run.communicate(timeout=PATIENCE) == (b"2\n", b"") and run.returncode == 0
        assert old.wait(PATIENCE) == 75


def test_a_server_that_has_ended_is_waited_for_again(runner: Runner) -> None:
    script = f"{CLIENT}\nfor _ in range(2):\n    exec({APPEND!r})\n    print(append('line'))\n    input()"
    with runner.start(python(script), *LINKED) as run:
        with runner.start(python(LOG_SERVER), *SERVER) as old:
            assert read_line(run.stdout) == "1\n"
            old.terminate()
            assert old.wait(PATIENCE) == 143
        tell(run)
        with runner.start(python(LOG_SERVER), *SERVER):
            assert read_line(run.stdout) == "2\n"


def test_a_restart_takes_its_volume_from_nobody_else(runner: Runner) -> None:
    ca = Path(runner.fleet.ca).read_bytes()
    with runner.start(shell("echo up; cat")) as holder, tempfile.TemporaryFile(buffering=0) as will:
        assert read_line(holder.stdout) == "up\n"
        # A session that has ended, no listeners, no folder, the CA, and no secret's file.
        will.write(b"s" * 16 + bytes([0, 0, 0, 128 | len(ca) & 127, len(ca) >> 7]) + ca + b"\0")
        will.seek(0)
        env = runner.environment | {"KEELBOX_RESTARTED": str(will.fileno())}
        status, _, errors = runner.finish(["true"], env=env, pass_fds=[will.fileno()])
        assert status == 75 and "has taken the volume over" in errors
        assert holder.communicate(b"alive\n", PATIENCE)[0] == b"alive\n" and holder.returncode == 0


def test_a_command_follows_the_stores_before_it(runner: Runner) -> None:
    script = f"""{CLIENT}
import mmap
file = open("mapped", "w+b", 0)
file.write(bytes(8))
pages = mmap.mmap(file.fileno(), 8)
for count in range(1, 1 << 60):
    pages[:] = b"%8d" % count
    r.set("count", count)
"""
    outside = runner.fleet.redis(runner.tenant)
    with runner.start(python(script), *RECORDS):
        eventually(lambda: int(outside.get("count") or 0) > 100)
    assert int(runner.output(["cat", "mapped"])) - int(outside.get("count") or 0) in (0, 1)


def test_moves_and_a_rolling_restart_kill_nobody_and_break_no_connection(labs: Labs) -> None:
    lab, runner = start_lab(labs)
    script = f"""{CLIENT}{APPEND}
import select
count = 0
while not select.select([sys.stdin], [], [], 0)[0]:
    count += 1
    assert append(count) == count
    assert r.incr("n") == count
    open("count", "w").write(str(count))
    if count % 50 == 0:
        print(count)
"""
    flags = ["--link", "7000=db:7000", *RECORDS]
    with runner.start(python(LOG_SERVER), *SERVER) as server, runner.start(python(script), *flags) as run:

        def goes_on() -> None:
            while not is_silent(run.stdout):
                assert read_line(run.stdout)
            assert read_line(run.stdout) and read_line(run.stdout)

        for _ in range(4):
            goes_on()
            lab.move(runner.tenant, random.choice(lab.others(runner.tenant)))
        # Each is an owner or a relay when its turn comes.
        for host in lab.hosts:
            goes_on()
            lab.stop(host)
            goes_on()
            lab.start(host)
            lab.settle()
        _, errors = run.communicate(b"stop\n", PATIENCE)
        assert (run.returncode, errors, server.poll()) == (0, b"", None)


@pytest.mark.parametrize("restarts", [False, True], ids=["exits", "restarts"])
def test_a_program_that_has_heard_what_is_lost_says_nothing_of_it(labs: Labs, restarts: bool) -> None:
    lab, runner = start_lab(labs)
    script = f"""{CLIENT}
import os, resource
server = socket.create_server(("127.0.0.1", 8080))
limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
print("found", r.get("n"), os.listdir(), limit, "KEELBOX_RESTARTED" in os.environ)
input()
open(str(r.incr("n")), "w").close()
print("told")
server.accept()[0].sendall(b"hello")
"""
    port = free_port()
    flags = [*RECORDS, f"--publish=127.0.0.1:{port}=8080", *["--restart"] * restarts]
    idle_script = f"{CLIENT}print(r.incr('idle')); input(); print(r.incr('idle'))"
    with (
        runner.start_at_keyboard(python(script), *flags, wrapper=["prlimit", "--nofile=999:"]) as run,
        runner.start(python(idle_script), "--no-volume", *RECORDS) as idle,
    ):
        assert read_line(run.stdout) == "found None [] 999 False\n" and read_line(idle.stdout) == "1\n"
        owner = lab.owner(runner.tenant)
        # The replicas die with whatever they have not read.
        with lab.paused(*lab.replicas):
            time.sleep(1.2)
            tell(run)
            assert is_silent(run.stdout, 1)
            lab.kill(owner, *lab.replicas)
        lab.start(*lab.replicas)
        eventually(lambda: "before it had anchored" in read_line(run.stderr))
        if restarts:
            with dial(port) as client:
                assert read_line(run.stdout) == "found None [] 999 False\n"
                assert run.communicate(b"go\n", PATIENCE)[0] == b"told\n" and run.returncode == 0
                assert client.recv(10) == b"hello"
        else:
            assert run.communicate(timeout=PATIENCE)[0] == b"" and run.returncode == 75
        assert idle.communicate(b"go\n", PATIENCE)[0] == b"2\n" and idle.returncode == 0


def test_no_way_out_carries_an_answer_that_is_lost(labs: Labs, tmp_path: Path) -> None:
    lab, runner = start_lab(labs)
    server = """
import socket
peer = socket.create_server(("127.0.0.1", 7000)).accept()[0]
while line := peer.recv(100):
    open("heard", "ab").write(line)
    print(line.decode(), end="")
    peer.sendall(b"ok")
"""
    script = f"""{CLIENT}
import contextlib
client = socket.create_server(("127.0.0.1", 8080)).accept()[0]
link = socket.create_connection(("127.0.0.1", 7000))
link.sendall(b"first\\n"), link.recv(2), r.ping()
print("ready")
input()
lost = b"lost-%d\\n" % r.incr("n")
r.publish("news", lost), r.rpush("jobs", lost), link.sendall(lost), link.recv(2)
client.sendall(lost), client.close()
socket.create_connection(("outside.test", 9000)).sendall(lost)
with contextlib.suppress(OSError):
    socket.gethostbyname(lost.decode().strip() + ".test")
open("/tmp/lost", "wb").write(lost)
input()
"""
    job = shell("echo ready; until test -s /tmp/lost; do sleep 0.05; done; cat /tmp/lost; exit 3")
    control, port = Control(tmp_path / "run.sock"), free_port()
    outside = labs.enter_context(socket.create_server(("127.0.0.1", 0)))
    flags = [*LINKED, *RECORDS, control.flag, f"--publish=127.0.0.1:{port}=8080"]
    flags.append(f"--connect=outside.test:9000=127.0.0.1:{outside.getsockname()[1]}")
    relayed = via(runner.tenant, lab.others(runner.tenant)[0])
    with (
        runner.start(python(server), *SERVER) as database,
        runner.start(python(script), *flags) as run,
        dial(port) as client,
        lab.redis(relayed).pubsub() as listener,
        ThreadPoolExecutor() as pool,
    ):
        assert read_line(run.stdout) == "ready\n" and read_line(database.stdout) == "first\n"
        listener.subscribe("news")
        assert listener.get_message(timeout=PATIENCE)["type"] == "subscribe"
        with control.start(job) as reader:
            assert read_line(reader.stdout) == "ready\n"
            waiter, owner = lab.connect(relayed), lab.owner(runner.tenant)
            popped = pool.submit(waiter, "BLPOP", "jobs", 0)
            time.sleep(0.3)
            sandbox = int(subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(run.pid)]))
            with lab.paused(*lab.replicas):
                time.sleep(1.2)
                tell(run)
                eventually(Path(f"/proc/{sandbox}/root/tmp/lost").exists)
                assert is_silent(reader.stdout, 0.5)
                lab.kill(owner, *lab.replicas)
            lab.start(*lab.replicas)
            for process in [run, database, reader]:
                output, errors = process.communicate(timeout=PATIENCE)
                assert (process.returncode, output, b"lost-" in errors) == (75, b"", False)
        with pytest.raises(ConnectionResetError):
            client.recv(100)
        assert is_silent(outside) and listener.get_message(timeout=0.2) is None
        lab.insist(relayed, "RPUSH", "jobs", "kept")
        assert "lost-" not in str(popped.result(PATIENCE))
    assert lab.insist(relayed, "GET", "n") is None
    assert runner.output(["cat", "heard"], "--volume=db") == "first\n"


@pytest.mark.bug("B601")
def test_bytes_for_a_link_that_reaches_no_program_give_125(runner: Runner) -> None:
    sender = python("import socket; socket.create_connection(('127.0.0.1', 7000)).sendall(b'sent\\n')")
    with runner.start(python(LOG_SERVER), *SERVER, "--serve=7001") as server:
        assert read_line(server.stdout) == "serving\n"
        assert runner.finish(sender, *LINKED) == (0, b"", "")
        # The server's run is stopped until the sender has closed, and can no longer be told.
        sender[-1] += "; print('closed')"
        server.send_signal(signal.SIGSTOP)
        with (
            runner.start(sender, "--no-volume", "--link=7000=db:7001") as unheard,
            runner.start(sender, "--no-volume", "--link=7000=db:7002") as unserved,
        ):
            assert read_line(unheard.stdout) == read_line(unserved.stdout) == "closed\n"
            server.send_signal(signal.SIGCONT)
            assert unserved.wait(PATIENCE) == 125 and "not delivered" in read_line(unserved.stderr)
            server.terminate()
            assert unheard.wait(PATIENCE) == 125 and "not delivered" in read_line(unheard.stderr)


@pytest.mark.bug("B604")
def test_a_signal_to_reload_spares_a_run_that_is_starting_afresh(labs: Labs) -> None:
    lab, runner = start_lab(labs)
    owner = lab.owner(runner.tenant)
    script = CLIENT + "print(r.get('n')); input(); print(r.incr('n')); input()"
    with (
        vault_at(labs.folder / "keys", runner.tenant.secret) as vault,
        runner.start_at_keyboard(python(script), *RECORDS, "--restart", f"--secret-file={vault.file}") as run,
        vault.file.open() as secret,
    ):
        assert read_line(run.stdout) == "None\n"
        # The new run stands still as it opens this, until the lease is given up. That signal is ignored.
        fcntl.fcntl(secret, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(secret, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with lab.paused(*lab.replicas):
            time.sleep(1.2)
            tell(run)
            assert is_silent(run.stdout, 1)
            lab.kill(owner, *lab.replicas)
        lab.start(*lab.replicas)
        eventually(lambda: fcntl.fcntl(secret, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        run.send_signal(signal.SIGHUP)
        run.send_signal(signal.SIGUSR1)
        secret.close()
        assert read_line(run.stdout) == "None\n"
        run.send_signal(signal.SIGUSR1)
        assert run.wait(PATIENCE) == 128 + signal.SIGUSR1


SUBSCRIBER = """
import socket
link = socket.create_connection(("127.0.0.1", 6379))
link.sendall(b"SUBSCRIBE news\\r\\n")
for line in link.makefile():
    if line.startswith(("subscribe", "#")):
        print(line.strip())
print("closed")
"""


@pytest.mark.bug("B852")
@pytest.mark.bug("B853")
def test_a_programs_subscriber_outlasts_planned_changes_and_is_closed_by_a_gap(labs: Labs) -> None:
    lab, runner = start_lab(labs)
    tenant, sent = runner.tenant, 0
    relay, heir = lab.others(tenant)

    def change() -> None:
        for number, host in enumerate([heir, tenant.host, heir], 1):
            lab.admin("tenant", "set-quota", tenant.name, f"{number}GiB")
            lab.move(tenant, host)
            lab.settle()

    with runner.start(python(SUBSCRIBER), "--no-volume", *RECORDS) as run, ThreadPoolExecutor() as pool:
        assert read_line(run.stdout) == "subscribe\n"
        publisher, changes = lab.connect(via(tenant, relay)), pool.submit(change)
        while not changes.done():
            assert isinstance(publisher("PUBLISH", "news", f"#{sent}"), int)
            sent += 1
        changes.result()
        for number in range(sent):
            assert read_line(run.stdout) == f"#{number}\n"
        # The run is away for longer than its messages can be kept.
        run.send_signal(signal.SIGSTOP)
        try:
            lab.admin("tenant", "set-quota", tenant.name, "4GiB")
            for _ in range(40):
                publisher("PUBLISH", "news", bytes(10**6))
        finally:
            run.send_signal(signal.SIGCONT)
        assert read_line(run.stdout) == "closed\n"
