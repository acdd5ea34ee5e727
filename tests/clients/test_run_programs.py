"""Real programs, unchanged, keep whatever they have told anyone through kills at random moments."""

import http.client
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest
import redis
from fleet import KEELBOX, ROOT, Fleet, running
from programs import PATIENCE, Runner, dial, eventually, free_port, python, read_line, shell
from redis.backoff import NoBackoff
from redis.retry import Retry
from rq import Queue

KILLS = int(os.environ.get("KEELBOX_TEST_KILLS", "3"))
BANK = [sys.executable, str(ROOT / "examples/bank.py")]
VALKEY = ["valkey-server", "--appendonly", "yes", "--appendfsync", "always", "--loglevel", "warning"]


def last_told_before_a_kill(runner: Runner, command: Sequence[str]) -> int:
    """Runs a command that prints a rising number for each commit."""
    with runner.start(command, stderr=None) as run, ThreadPoolExecutor(1) as reader:
        assert run.stdout is not None
        first, rest = read_line(run.stdout), reader.submit(run.stdout.read)
        time.sleep(random.uniform(0, 0.7))
        assert run.poll() is None
        run.kill()
        return int((first + rest.result().decode()).split("\n")[-2])


def assert_survives_kills(runner: Runner, work: Sequence[str], check: Sequence[str]) -> None:
    """`check` fails on any damage, and prints the number of the last commit."""
    for _ in range(KILLS):
        told = last_told_before_a_kill(runner, work)
        assert int(runner.output(check)) >= told > 0


@pytest.mark.parametrize("mode", ["DELETE", "WAL"])
def test_sqlite(runner: Runner, mode: str) -> None:
    start = f"""
import random, sqlite3
db = sqlite3.connect("data.db")
db.execute("PRAGMA journal_mode = {mode}")
db.execute("CREATE TABLE IF NOT EXISTS t (n INTEGER PRIMARY KEY, tag UNIQUE, body)")
"""
    work = """
while True:
    with db:
        n = db.execute("INSERT INTO t VALUES (NULL, random(), randomblob(random() % 9000))").lastrowid
        db.execute("UPDATE t SET tag = random(), body = NULL WHERE n = ?", [random.randint(1, n)])
    print(f"{n}\\n", end="")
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
    runner.output(shell("git init -q; git config user.name test; git config user.email test@example.com"))
    # As after a power cut, the locks of a killed git must be removed by hand.
    work = """
find .git -name '*.lock' -delete; rm -f .git/gc.pid
while :; do
    n=$(($(git rev-list --count --all) + 1))
    mkdir -p $((n % 5)); head -c 3000 /dev/urandom > $((n % 5))/$((n % 23))
    git add -A; git commit -qm $n; echo $n
    [ $((n % 7)) != 0 ] || git gc -q
done
"""
    assert_survives_kills(
        runner, shell(work), shell("git fsck --full --strict >&2; git rev-list --count HEAD")
    )


@pytest.mark.needs("pg_config")
def test_postgresql(runner: Runner) -> None:
    def as_owner(script: str) -> list[str]:
        """PostgreSQL refuses to run as root."""
        programs = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
        settings = f"export PATH={programs}:$PATH LC_ALL=C PGDATA=data PGHOST=/tmp PGDATABASE=postgres\n"
        nobody = ["setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"] if os.geteuid() == 0 else []
        return [*nobody, "env", "HOME=/tmp", *shell(settings + script)]

    # Process ids start again in each sandbox, so the old one may name some other process.
    start = "rm -f data/postmaster.pid; pg_ctl start -s -l /tmp/log -o '-k /tmp' || cat /tmp/log >&2\n"
    runner.output(["chmod", "777", "."])
    create = "pgbench -iq 2>/dev/null; psql -qc 'CREATE TABLE told (n int PRIMARY KEY)'; pg_ctl stop -s"
    runner.output(as_owner(f"initdb --data-checksums >/dev/null\n{start}{create}"))
    insert = "INSERT INTO told SELECT count(*) + 1 FROM told RETURNING n"
    work = f"pgbench -n -c4 -T600 >/dev/null & while :; do psql -qAtc '{insert}'; psql -qc CHECKPOINT; done"
    balanced = (
        "(SELECT sum(abalance) FROM pgbench_accounts) = (SELECT coalesce(sum(delta), 0) FROM pgbench_history)"
    )
    check = f"""pg_amcheck --install-missing --heapallindexed >&2
psql -Atc 'SELECT max(n) FROM told WHERE {balanced}'; pg_ctl stop -s; pg_checksums >/dev/null"""
    assert_survives_kills(runner, as_owner(start + work), as_owner(start + check))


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
        with runner.start(VALKEY, f"--publish=127.0.0.1:{port}=6379") as run, ThreadPoolExecutor(1) as pusher:
            client = valkey_client(port)
            kept = [int(number) for number in client.lrange("list", 0, -1)]
            assert kept == list(range(len(kept))) and len(kept) >= told
            pushed = pusher.submit(push, client, len(kept))
            time.sleep(random.uniform(0.2, 1))
            run.kill()
            told = pushed.result()
    assert told > 0


@pytest.mark.needs("valkey-server")
def test_a_job_queue_and_a_lock_on_valkey(runner: Runner) -> None:
    port = free_port()
    with runner.start(VALKEY, f"--publish=127.0.0.1:{port}=6379"):
        client = valkey_client(port)
        jobs = [Queue(connection=client).enqueue("operator.mul", number, 2) for number in range(3)]
        lock = client.lock("leader", timeout=600)
        assert lock.acquire(blocking=False)
    with runner.start(VALKEY, f"--publish=127.0.0.1:{port}=6379"):
        client.connection_pool.disconnect()
        rival = valkey_client(port).lock("leader", timeout=600)
        assert not rival.acquire(blocking=False)
        lock.release()
        assert rival.acquire(blocking=False)
        worker = [sys.executable, "-m", "rq.cli", "worker", "--burst", "--url", f"redis://127.0.0.1:{port}"]
        subprocess.run(worker, check=True, timeout=PATIENCE)
        assert [job.return_value() for job in jobs] == [0, 2, 4]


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
                os.kill(fleet.hosts[runner.tenant.host]["pid"], signal.SIGKILL)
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
