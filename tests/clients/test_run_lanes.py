"""Links and the records port, when a program does not read or a run or host stands still."""

import re
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from lab import Labs
from programs import PATIENCE, Runner, eventually, python, read_line
from run_lab import children
from test_run_early import APPEND, CLIENT, LINKED, LOG_SERVER, RECORDS, SERVER, start_lab, tell


@pytest.mark.bug("B876")
def test_a_write_that_fails_after_its_sender_has_closed_gives_125(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    source = "import socket; print('up'); input(); it = socket.create_connection(('127.0.0.1', 6379))\n"
    source += "it.sendall(b'INCR n\\r\\n')\n"
    runner = Runner(lab, lab.tenants[0])
    with (
        runner.start(python(source), "--no-volume", *RECORDS) as deaf,
        runner.start(python(source + "it.shutdown(1); print(it.recv(999))"), "--no-volume", *RECORDS) as told,
    ):
        assert read_line(deaf.stdout) == read_line(told.stdout) == "up\n"
        lab.kill("host-0")
        # Each says that it waits for the fleet.
        assert read_line(deaf.stderr) and read_line(told.stderr)
        tell(deaf)
        tell(told)
        assert deaf.wait(PATIENCE) == 125 and b"not delivered" in deaf.communicate()[1]
        assert told.wait(PATIENCE) == 0 and read_line(told.stdout).startswith(("b'-", 'b"-'))


@pytest.mark.bug("B876")
@pytest.mark.parametrize(("count", "statuses"), [(1000, [0]), (50_000, [0, 125])])
def test_a_pipeline_whose_replies_are_not_read_runs_or_fails(
    runner: Runner, count: int, statuses: list[int]
) -> None:
    source = (
        f"import socket; socket.create_connection(('127.0.0.1', 6379)).sendall(b'INCR n\\r\\n' * {count})"
    )
    status = runner.finish(python(source), "--no-volume", *RECORDS)[0]
    assert status in statuses
    assert status == 125 or runner.fleet.redis(runner.tenant).get("n") == b"%d" % count


RESETTING = """
import socket, struct
def ask(request):
    with socket.create_connection(('127.0.0.1', 6379)) as it:
        it.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
        it.sendall(request + b'\\r\\n')
        return it.recv(999)
"""


@pytest.mark.bug("B1128")
def test_a_reset_after_a_long_requests_reply_is_no_failure(runner: Runner) -> None:
    source = RESETTING + "for _ in range(100): assert ask(b'SET k ' + b'x' * 20000).startswith(b'+OK')"
    assert runner.finish(python(source), "--no-volume", *RECORDS)[0] == 0


@pytest.mark.bug("B1128")
@pytest.mark.parametrize(("flags", "status"), [("0", 0), ("socket.MSG_PEEK", 125)], ids=["read", "unread"])
def test_a_pools_late_reset_is_a_failure_only_if_an_error_is_unread(
    labs: Labs, flags: str, status: int
) -> None:
    lab = labs.start(hosts=1)
    source = RESETTING.replace("return it.recv(999)", f"print(it.recv(999, {flags})[:1]); time.sleep(3)")
    source += "import time; print('up'); input(); ask(b'INCR n')"
    with Runner(lab, lab.tenants[0]).start(python(source), "--no-volume", *RECORDS) as run:
        assert read_line(run.stdout) == "up\n"
        lab.kill("host-0")
        assert read_line(run.stderr)
        tell(run)
        assert (read_line(run.stdout), run.wait(PATIENCE)) == ("b'-'\n", status)


@pytest.mark.bug("B1128")
def test_a_reset_at_once_after_an_error_may_give_125(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    source = RESETTING + "print('up'); input(); assert ask(b'INCR n').startswith(b'-')"
    with Runner(lab, lab.tenants[0]).start(python(source), "--no-volume", *RECORDS) as run:
        assert read_line(run.stdout) == "up\n"
        lab.kill("host-0")
        assert read_line(run.stderr)
        tell(run)
        errors = run.communicate(timeout=PATIENCE)[1]
        assert (run.returncode, b"may not have been made" in errors) in [(0, False), (125, True)]


@pytest.mark.bug("B918")
def test_an_old_owners_farewell_kills_no_idle_program(labs: Labs) -> None:
    lab, runner = start_lab(labs)
    owner = lab.owner(runner.tenant)
    lab.hosts = dict(sorted(lab.hosts.items(), key=lambda it: it[0] != owner))
    with runner.start(python(f"{CLIENT}print(r.incr('n')); print(input())"), *RECORDS) as run:
        assert read_line(run.stdout) == "1\n"
        # So it cannot give the owner up before that has woken.
        run.send_signal(signal.SIGSTOP)
        with lab.paused(owner):
            eventually(lambda: lab.owner(runner.tenant) != owner)
        time.sleep(2)
        run.send_signal(signal.SIGCONT)
        assert run.communicate(b"alive\n", PATIENCE)[0] == b"alive\n" and run.returncode == 0


@pytest.mark.bug("B919")
def test_a_new_quota_sends_no_run_to_a_silent_address(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    silent = labs.enter_context(socket.create_server(("127.0.0.1", 0)))
    flags = [*RECORDS, f"--address=127.0.0.1:{silent.getsockname()[1]}"]
    source = f"{CLIENT}print(r.incr('n')); input(); print(r.incr('n'))"
    with Runner(lab, lab.tenants[0]).start(python(source), *flags) as run:
        assert read_line(run.stdout) == "1\n"
        lab.admin("tenant", "set-quota", lab.tenants[0].name, "20GiB")
        assert run.communicate(b"\n", PATIENCE)[0] == b"2\n"


@pytest.mark.bug("B920")
def test_a_link_waits_for_a_slow_reader(runner: Runner) -> None:
    server = """
import socket, time
client, count, began = socket.create_server(("127.0.0.1", 7000)).accept()[0], 0, time.monotonic()
while data := client.recv(8192):
    count += len(data)
    time.sleep(0.1 if time.monotonic() < began + 14 else 0)
print(count)
"""
    sender = "import socket; socket.create_connection(('127.0.0.1', 7000)).sendall(bytes(5_000_000))"
    with runner.start(python(server), *SERVER) as run:
        runner.output(python(sender), *LINKED)
        assert read_line(run.stdout) == "5000000\n"


@pytest.mark.bug("B921")
def test_a_link_never_leads_to_a_run_that_has_lost_the_volume(runner: Runner) -> None:
    with ExitStack() as servers:
        for count in range(1, 6):
            server = servers.enter_context(runner.start(python(LOG_SERVER), *SERVER))
            assert read_line(server.stdout) == "serving\n"
            assert runner.output(python(f"import socket{APPEND}print(append(1))"), *LINKED) == f"{count}\n"
            server.send_signal(signal.SIGSTOP)
            runner.output(["true"], "--volume=db")


@pytest.mark.bug("B1122")
def test_stalled_links_take_little_memory(runner: Runner) -> None:
    start = "import resource, socket, time\nresource.setrlimit(resource.RLIMIT_NOFILE, (4000, 4000))"
    server = f"""{start}
listener = socket.create_server(("127.0.0.1", 7000), backlog=4096)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
print("ready")
links = [listener.accept() for _ in range(1500)]
print("accepted")
input()
"""
    client = f"""{start}
print("ready"), input()
links = [socket.create_connection(("127.0.0.1", 7000)) for _ in range(1500)]
input()
for link in links:
    link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 15)
    link.setblocking(False)
left, quiet = dict.fromkeys(links, 512 << 10), 0
while quiet < 10:
    time.sleep(0.1)
    quiet += 1
    for link in filter(left.get, links):
        try:
            left[link], quiet = left[link] - link.send(bytes(min(left[link], 1 << 16))), 0
        except BlockingIOError:
            pass
print(sum(map(bool, left.values()))), input()
"""
    with runner.start(python(server), *SERVER) as serving, runner.start(python(client), *LINKED) as calling:

        def resident_kib() -> int:
            statuses = "".join(Path(f"/proc/{run.pid}/status").read_text() for run in (serving, calling))
            return sum(map(int, re.findall(r"RssAnon:\s*(\d+)", statuses)))

        assert read_line(serving.stdout) == read_line(calling.stdout) == "ready\n"
        before = resident_kib()
        tell(calling)
        assert read_line(serving.stdout) == "accepted\n"
        tell(calling)
        assert read_line(calling.stdout) == "1500\n", "the links took in all that was sent"
        assert (resident_kib() - before) / 1500 < 160


@pytest.mark.bug("B919", open="a planned stop has cut a request's wait short")
def test_a_hosts_stop_behind_a_long_transaction_only_pauses_a_program(labs: Labs) -> None:
    """With no stop, a request fails after 4 s behind it too. So only an earlier failure counts."""
    lab, runner = start_lab(labs)
    outside, owner = lab.connect(runner.tenant), lab.owner(runner.tenant)
    for part in range(20):
        lab.insist(runner.tenant, "SADD", "set", *(f"{part}.{member}" for member in range(20_000)))
    source = f"""{CLIENT}
import select
print(r.incr("n"))
while not select.select([0], [], [], 0.002)[0]:
    began = time.monotonic()
    try: r.incr("n")
    except redis.RedisError as error:
        if time.monotonic() - began < 3.9: print(time.monotonic() - began, error)
"""
    with runner.start(python(source), *RECORDS) as run, ThreadPoolExecutor() as pool:
        assert read_line(run.stdout) == "1\n"
        pool.submit(outside, "SINTERCARD", 4, *["set"] * 4)
        time.sleep(0.2)
        lab.stop(owner)
        early_failures = run.communicate(timeout=PATIENCE)[0]
        assert not early_failures, "a planned stop has cut a request's wait short"


@pytest.mark.bug("B1421")
def test_a_connection_that_outlasts_its_runs_pause_can_write_again(runner: Runner) -> None:
    source = f"""{CLIENT}
kept, probe = (socket.create_connection(("127.0.0.1", 6379)) for _ in range(2))
r.ping(); print("ready")
probe.settimeout(3)
try:
    while True: probe.sendall(b"PING\\r\\n"); probe.recv(99); time.sleep(0.01)
except TimeoutError:
    kept.sendall(b"SET large " + b"x" * 40_000 + b"\\r\\n")
replies = kept.makefile("rb"); replies.readline(); time.sleep(1)
kept.sendall(b"SET small 1\\r\\n"); print(replies.read(3))
"""
    with runner.start(python(source), "--no-volume", *RECORDS) as run:
        assert read_line(run.stdout) == "ready\n"
        run.send_signal(signal.SIGSTOP)
        time.sleep(8)
        run.send_signal(signal.SIGCONT)
        assert read_line(run.stdout) == "b'+OK'\n"


@pytest.mark.bug("B1421")
@pytest.mark.parametrize(
    "ending",
    [
        "old.shutdown(socket.SHUT_WR)",
        "pass",
        "while not select.select([old], [], [], 0.02)[0]: old.sendall(b'PING\\r\\n')",
    ],
    ids=["closes", "stays", "goes on asking"],
)
@pytest.mark.parametrize("connection", ["kept", "connect()"])
def test_a_run_that_wakes_makes_no_write_that_its_program_has_given_up(
    runner: Runner, connection: str, ending: str
) -> None:
    source = f"""{CLIENT}
import select
connect = lambda: socket.create_connection(("127.0.0.1", 6379))
kept, probe = connect(), connect()
r.set("key", "first"); print("ready")
probe.settimeout(3)
try:
    while True: probe.sendall(b"PING\\r\\n"); probe.recv(99); time.sleep(0.01)
except TimeoutError:
    old = {connection}
    old.sendall(b"SET key old\\r\\n")
    {ending}
probe.settimeout(None); replies = probe.makefile("rb"); replies.readline()
probe.sendall(b"SET awaited 1\\r\\n")
said = old.recv(999)
# A pipeline that goes on must not be invited to start again.
if {"PING" in ending}: said = said.replace(b"UNKNOWN this request had no effect", b"TRYAGAIN")
print(said[:9], r.get("key"), replies.read(3))
"""
    with runner.start(python(source), "--no-volume", *RECORDS) as run:
        assert read_line(run.stdout) == "ready\n"
        run.send_signal(signal.SIGSTOP)
        time.sleep(8)
        run.send_signal(signal.SIGCONT)
        assert read_line(run.stdout) == "b'-TRYAGAIN' b'first' b'+OK'\n", "the old write ran"


@pytest.mark.bug("B1421")
@pytest.mark.parametrize(("stop", "parts"), [("SIGTSTP", 50), ("SIGSTOP", 1)], ids=["Ctrl-Z", "frozen"])
def test_a_program_that_was_paused_with_its_run_can_write_at_once(
    runner: Runner, stop: str, parts: int
) -> None:
    source = f"""
import signal, socket
it = socket.create_connection(("127.0.0.1", 6379)); replies = it.makefile("rb")
it.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
it.sendall(b"SET key 1\\r\\n"); replies.readline(); print("ready"); input()
signal.raise_signal(signal.{stop})
for _ in range({parts}): it.sendall(b"SET key 2\\r\\n")
print(*{{replies.readline().strip() for _ in range({parts})}})
"""

    def is_stopped(process: int) -> bool:
        return "(stopped)" in Path(f"/proc/{process}/status").read_text()

    with runner.start(python(source), "--no-volume", *RECORDS) as run:
        assert read_line(run.stdout) == "ready\n"
        [program] = children(children(run.pid)[0])
        tell(run)
        eventually(lambda: is_stopped(program))
        if stop == "SIGSTOP":
            run.send_signal(signal.SIGSTOP)
        eventually(lambda: is_stopped(run.pid))
        time.sleep(5)
        run.send_signal(signal.SIGCONT)
        if stop == "SIGSTOP":
            program.send_signal(signal.SIGCONT)
        assert read_line(run.stdout) == "b'+OK'\n"


@pytest.mark.bug("B1664")
def test_a_subscriber_that_is_paused_through_two_moves_has_no_silent_gap(labs: Labs) -> None:
    source = """
import socket
it = socket.create_connection(("127.0.0.1", 6379)); it.sendall(b"SUBSCRIBE news\\r\\n")
for line in it.makefile():
    if line.startswith(("subscribe", "#")): print(line.strip())
"""
    fleet = labs.start(hosts=3)
    tenant = fleet.tenants[0]
    with Runner(fleet, tenant).start(python(source), "--no-volume", *RECORDS) as run:
        assert read_line(run.stdout) == "subscribe\n"
        # So that nothing it has heard is still early.
        assert fleet.redis(tenant).publish("news", "#first") == 1 and read_line(run.stdout) == "#first\n"
        run.send_signal(signal.SIGSTOP)
        for host, message in zip(fleet.hosts.keys() - {tenant.host}, ["#between", "#last"], strict=True):
            fleet.admin("tenant", "move", tenant.name, "--to", host)
            fleet.redis(tenant).publish("news", message)
        run.send_signal(signal.SIGCONT)
        assert read_line(run.stdout) in ("", "#between\n")


@pytest.mark.bug("B1421")
def test_many_short_pauses_fail_no_write(runner: Runner) -> None:
    source = f"""{CLIENT}
import select
r.ping(); print("ready"); served = time.monotonic()
while not select.select([0], [], [], 0.01)[0]:
    began = time.monotonic()
    try: r.set("key", bytes(20_000)); served = began
    except redis.RedisError:
        # A busy machine can make a long pause of them.
        sys.exit(time.monotonic() - served < 2)
"""
    with runner.start(python(source), "--no-volume", *RECORDS) as run:
        assert read_line(run.stdout) == "ready\n"
        for _ in range(10):
            run.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            run.send_signal(signal.SIGCONT)
            time.sleep(0.2)
        run.communicate(timeout=PATIENCE)
        assert run.returncode == 0
