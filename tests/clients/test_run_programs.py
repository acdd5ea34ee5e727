"""Real programs, unchanged, keep whatever they have told anyone through kills at random moments."""

import http.client
import os
import random
import re
import shlex
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import redis
from fleet import KEELBOX, ROOT, Fleet, running
from programs import PATIENCE, Runner, dial, eventually, free_port, python, read_line, shell
from redis.backoff import NoBackoff
from redis.retry import Retry
from rq import Queue
from rq.job import Job

KILLS = int(os.environ.get("KEELBOX_TEST_KILLS", "3"))
BANK = [sys.executable, str(ROOT / "examples/bank.py")]
PAGE = (ROOT / "docs/programs.md").read_text()


def section(heading: str) -> str:
    return PAGE.split(f"\n### {heading}\n")[1].split("\n#")[0]


def recipes(heading: str, port: int = 0) -> list[list[str]]:
    """The words of each command under that heading of the manual, with `port` for the published one."""
    blocks = re.findall(r"```sh\n(.*?)```", section(heading), re.DOTALL)
    return [shlex.split(re.sub(r"127\.0\.0\.1:\d+", f"127.0.0.1:{port}", block)) for block in blocks]


def recipe(heading: str, port: int = 0) -> tuple[list[str], list[str]]:
    """The command that the manual runs under `keelbox run`, and the flags."""
    words = recipes(heading, port)[0]
    assert words[:3] == ["keelbox", "run", "$login"]
    end = words.index("--")
    return words[end + 1 :], words[3:end]


def last_told_before_a_kill(runner: Runner, command: Sequence[str], *flags: str) -> int:
    """Runs a command that prints a rising number for each commit."""
    with runner.start(command, *flags, stderr=None) as run, ThreadPoolExecutor(1) as reader:
        assert run.stdout is not None
        first, rest = read_line(run.stdout), reader.submit(run.stdout.read)
        time.sleep(random.uniform(0, 0.7))
        assert run.poll() is None
        run.kill()
        return int((first + rest.result().decode()).split("\n")[-2])


def assert_survives_kills(runner: Runner, work: Sequence[str], check: Sequence[str], *flags: str) -> None:
    """`check` fails on any damage, and prints the number of the last commit."""
    for _ in range(KILLS):
        told = last_told_before_a_kill(runner, work, *flags)
        assert int(runner.output(check, *flags)) >= told > 0


@pytest.mark.parametrize("mode", re.findall(r"`(\w+)`", section("SQLite").split(".")[0]))
def test_sqlite(runner: Runner, mode: str) -> None:
    start = f"""
import random, sqlite3
db = sqlite3.connect("data.db")
db.execute("PRAGMA journal_mode = {mode}")
db.execute("CREATE TABLE IF NOT EXISTS t (n INTEGER PRIMARY KEY, tag UNIQUE, body)")
"""
    # Tags must not repeat, so each run's seed depends on how far the last one came.
    work = f"""
random.seed({random.getrandbits(32)} + db.execute("SELECT count(*) FROM t").fetchone()[0])
db.create_function("random", 0, lambda: random.randrange(-(1 << 63), 1 << 63))
db.create_function("randomblob", 1, lambda size: random.randbytes(max(size, 1)))
while True:
    with db:
        n = db.execute("INSERT INTO t VALUES (NULL, random(), randomblob(random() % 9000))").lastrowid
        db.execute("UPDATE t SET tag = random(), body = NULL WHERE n = ?", [random.randint(1, n)])
    print(f"{{n}}\\n", end="")
"""
    check = """
assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
count, last = db.execute("SELECT count(*), max(n) FROM t").fetchone()
assert count == last
print(last)
"""
    assert_survives_kills(runner, python(start + work), python(start + check))


@pytest.mark.needs("git")
def test_git(runner: Runner) -> None:
    command, flags = recipe("git")
    runner.output(command, *flags)
    assert command[-2:] == ["git", "status"]
    prefix = command[:-2]
    noise = 'BEGIN { srand(seed); while (i++ < 3000) printf "%c", int(rand() * 256) }'
    work = f"""
git config user.name test; git config user.email test@example.com
while :; do
    n=$(($(git rev-list --count --all) + 1))
    mkdir -p $((n % 5))
    LC_ALL=C awk -v seed=$(({random.getrandbits(30)} + n)) '{noise}' > $((n % 5))/$((n % 23))
    git add -A; git commit -qm $n; echo $n
    [ $((n % 7)) != 0 ] || git gc -q
done
"""
    check = "git fsck --full --strict >&2; git gc -q; git rev-list --count HEAD"
    assert_survives_kills(runner, prefix + shell(work), prefix + shell(check), *flags)
    # A kill seldom lands just where it leaves these.
    litter = 'touch .git/index.lock .git/packed-refs.new; echo "1 $(uname -n)" > .git/gc.pid'
    runner.output(shell(litter), *flags)
    runner.output(prefix + shell(f"git add -A; {check}"), *flags)


def postgres_tool(name: str) -> str:
    return str(Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip(), name))


def first_answer_of_postgres(port: int, source: str) -> bytes:
    """Asks to log in as the superuser."""
    with socket.create_connection(("127.0.0.1", port), PATIENCE, (source, 0)) as connection:
        body = struct.pack("!HH", 3, 0) + b"user\0postgres\0\0"
        connection.sendall(struct.pack("!I", 4 + len(body)) + body)
        return connection.recv(4096)


@pytest.mark.bug("B1123")
@pytest.mark.needs("pg_config")
def test_postgresql(runner: Runner, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PGPASSWORD", "a password")
    port, told = free_port(), 0
    command, flags = recipe("PostgreSQL", port)
    server = {"PGHOST": "127.0.0.1", "PGPORT": str(port), "PGUSER": "postgres", "PGCONNECT_TIMEOUT": "60"}
    tools = {**os.environ, **server, "PATH": f"{postgres_tool('')}:{os.environ['PATH']}"}
    options: dict[str, Any] = {"env": {**runner.environment, "LC_ALL": "C"}, "stdout": None, "stderr": None}

    def client(script: str) -> str:
        return subprocess.run(shell(script), env=tools, stdout=subprocess.PIPE, text=True, check=False).stdout

    # The first start is killed while it makes the database.
    with runner.start(command, *flags, **{**options, "stdout": subprocess.PIPE}) as run:
        assert read_line(run.stdout)
        time.sleep(random.uniform(0, 0.5))
    create = "pgbench -iq 2>/dev/null; psql -qc 'CREATE TABLE told (n int PRIMARY KEY)'"
    insert = "INSERT INTO told SELECT count(*) + 1 FROM told RETURNING n"
    work = f"pgbench -n -c4 -T600 >/dev/null & while :; do psql -qAtc '{insert}'; psql -qc CHECKPOINT; done"
    balanced = (
        "(SELECT sum(abalance) FROM pgbench_accounts) = (SELECT coalesce(sum(delta), 0) FROM pgbench_history)"
    )
    check = f"""pg_amcheck --install-missing --heapallindexed >&2
psql -Atc 'SELECT coalesce(max(n), 0) FROM told HAVING {balanced}'"""
    for kills in range(KILLS + 1):
        with ThreadPoolExecutor(1) as pool, runner.start(command, *flags, **options) as run:
            eventually(lambda: client("pg_isready -q; echo ready"))
            if kills == 0:
                client(create)
                assert b"SCRAM-SHA-256" in first_answer_of_postgres(port, "127.0.0.1")
                assert client("PGPASSWORD=wrong psql -Atc 'SELECT 1'") == ""
                refusal = first_answer_of_postgres(port, "127.0.0.2")
                assert b'no pg_hba.conf entry for host "127.0.0.2"' in refusal
            kept = int(client(check))
            assert kept >= told
            if kills == KILLS:
                run.terminate()
                assert run.wait(PATIENCE) == 0
                break
            working = pool.submit(client, f"export PGBENCH_RANDOM_SEED={random.getrandbits(32)}; {work}")
            # The third row shows that the first two have been told.
            eventually(partial(client, f"psql -Atc 'SELECT n FROM told WHERE n = {kept + 3}'"))
            time.sleep(random.uniform(0, 0.7))
            run.kill()
            told = int(working.result().split()[-1])
    runner.output([postgres_tool("pg_checksums"), "data"], *flags)


def valkey_client(port: int) -> redis.Redis:
    def is_ready() -> bool:
        with suppress(redis.ConnectionError):
            return bool(client.ping())
        return False

    client = redis.Redis("127.0.0.1", port, retry=Retry(NoBackoff(), 0), socket_timeout=PATIENCE)
    eventually(is_ready)
    return client


@pytest.mark.needs("valkey-server")
def test_valkey(runner: Runner) -> None:
    port, told = free_port(), 0
    command, flags = recipe("Valkey", port)

    def push(client: redis.Redis, length: int) -> int:
        with suppress(redis.ConnectionError):
            while True:
                batch = client.pipeline(transaction=False)
                for number in range(length, length + 200):
                    batch.rpush("list", number)
                if random.random() < 0.1:
                    batch.bgrewriteaof()
                length = batch.execute(raise_on_error=False)[199]
        return length

    for _ in range(KILLS + 1):
        with runner.start(command, *flags, stdout=subprocess.DEVNULL) as run, ThreadPoolExecutor(1) as pusher:
            client = valkey_client(port)
            kept = [int(number) for number in client.lrange("list", 0, -1)]
            assert kept == list(range(len(kept))) and len(kept) >= told
            pushed = pusher.submit(push, client, len(kept))
            time.sleep(random.uniform(0.2, 1))
            run.kill()
            told = pushed.result()
    assert told > 0


@pytest.mark.needs("valkey-server")
def test_valkey_without_the_recipes_flags_loses_what_it_has_acknowledged(runner: Runner) -> None:
    port = free_port()
    for _ in range(2):
        with runner.start(["valkey-server"], f"--publish=127.0.0.1:{port}=6379", stdout=subprocess.DEVNULL):
            assert valkey_client(port).incr("n") == 1


@pytest.mark.needs("valkey-server")
def test_a_job_queue_and_a_lock_on_valkey(runner: Runner) -> None:
    port = free_port()
    command, flags = recipe("Valkey", port)
    jobs: list[Job] = []

    def enqueue(queue: Queue) -> None:
        with suppress(redis.ConnectionError):
            while True:
                jobs.append(queue.enqueue("operator.mul", len(jobs), 2))

    with runner.start(command, *flags, stdout=subprocess.DEVNULL):
        client = valkey_client(port)
        lock = client.lock("leader", timeout=600)
        assert lock.acquire(blocking=False)
    for _ in range(KILLS):
        with ThreadPoolExecutor(1) as pool, runner.start(command, *flags, stdout=subprocess.DEVNULL) as run:
            wanted = len(jobs) + random.randint(1, 3)
            enqueued = pool.submit(enqueue, Queue(connection=valkey_client(port)))
            while len(jobs) < wanted and not enqueued.done():
                time.sleep(0.001)
            run.kill()
            enqueued.result()
    with runner.start(command, *flags, stdout=subprocess.DEVNULL):
        client.connection_pool.disconnect()
        rival = valkey_client(port).lock("leader", timeout=600)
        assert not rival.acquire(blocking=False)
        lock.release()
        assert rival.acquire(blocking=False)
        worker = recipes("Valkey", port)[1]
        assert worker[0] == "rq"
        # Its exit is not awaited: RQ can then wait for a minute on a thread of its own.
        with subprocess.Popen([sys.executable, "-m", "rq.cli", *worker[1:], "--burst"]) as process:
            try:
                eventually(lambda: all(Job.fetch(job.id, client).is_finished for job in jobs))
            finally:
                process.kill()
        assert process.returncode in (0, -signal.SIGKILL)
        results = [Job.fetch(job.id, client).return_value() for job in jobs]
        assert len(jobs) >= KILLS and results == [2 * number for number in range(len(jobs))]


def deposit(port: int, go_on: Callable[[], bool]) -> list[int]:
    """Deposits 1 on one connection, again and again, and gives the balances that came back."""
    balances: list[int] = []
    with closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.sock = dial(port)
        while go_on() or not balances:
            connection.request("POST", "/alice", "1")
            balances.append(int(connection.getresponse().read()))
    return balances


def test_the_example_sees_no_error_when_its_tenants_host_is_killed(tmp_path: Path) -> None:
    port, failed_over = free_port(), False
    with running(tmp_path, "--tenants", "1", "--ledger-rtt", "30ms") as fleet:
        runner, flag = Runner(fleet, fleet.tenants[0]), f"--publish=127.0.0.1:{port}=8080"
        with runner.start(BANK, flag, stderr=subprocess.DEVNULL), ThreadPoolExecutor() as pool:
            try:
                balances = deposit(port, bool)
                clients = [pool.submit(deposit, port, lambda: not failed_over) for _ in range(4)]
                time.sleep(random.uniform(0.2, 0.5))
                fleet.hosts[runner.tenant.host]["pid"].send_signal(signal.SIGKILL)
                balances += deposit(port, bool)
            finally:
                failed_over = True
            balances += [balance for client in clients for balance in client.result()]
        assert sorted(balances) == list(range(1, len(balances) + 1))
        with runner.start(BANK, flag):
            assert deposit(port, bool) == [len(balances) + 1]


def test_the_command_that_dev_prints_works(fleet: Fleet) -> None:
    log = fleet.cluster_file.with_name("dev.log")
    [command] = eventually(lambda: [part for part in log.read_text().split("\n\n") if " run " in part])
    visits = [subprocess.check_output(command, shell=True, stdin=subprocess.DEVNULL) for _ in range(2)]
    assert visits[1].startswith(visits[0]) and visits[1].count(b"\n") == 2


def test_the_demo_carries_on_without_fuse() -> None:
    demo = [
        "unshare",
        "--map-root-user",
        "--mount",
        "sh",
        "-ec",
        'mount --bind /dev/null /dev/fuse; exec "$0" demo',
        str(KEELBOX),
    ]
    printed = subprocess.check_output(demo, text=True)
    assert "Skipped" in printed and "FUSE" in printed and "No acknowledged write was lost" in printed
