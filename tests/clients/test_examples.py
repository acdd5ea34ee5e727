"""Runs the tenant's guide: its examples, and what it says about silent retries."""

import contextlib
import json
import os
import random
import re
import select
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
import redis
from fleet import KEELBOX, ROOT, Fleet, Tenant, running
from proxy import Proxy
from redis.backoff import NoBackoff
from redis.retry import Retry
from retrying import Restarts, balancer, redis_py
from waiting import within

SOURCES = {
    "python": "examples/deposit.py",
    "js": "examples/deposit.js",
    "rust": "crates/resp/examples/deposit.rs",
}
COMMANDS = {
    "python": [sys.executable, SOURCES["python"]],
    "js": ["node", SOURCES["js"]],
    # `cargo test` and `cargo build --examples` make it.
    "rust": [str(KEELBOX.parent / "examples/deposit")],
}


@pytest.fixture
def lossy_port(fleet: Fleet, tenant: Tenant) -> Iterator[int]:
    """A proxy that loses the reply to the tenant's first write, and closes that connection."""
    direct, lost = fleet.redis(tenant), threading.Event()

    class Lossy(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (
                socket.create_connection(("127.0.0.1", fleet.port(tenant))) as server,
                contextlib.suppress(OSError),
            ):
                other = {server: self.request, self.request: server}
                while data := (source := select.select(list(other), [], [])[0][0]).recv(1 << 16):
                    if source is server and not lost.is_set() and direct.dbsize():
                        return lost.set()
                    other[source].sendall(data)

    proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Lossy)
    proxy.daemon_threads = True
    threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
    yield proxy.server_address[1]
    proxy.shutdown()
    proxy.server_close()
    assert lost.is_set()


def environment(fleet: Fleet, tenant: Tenant, port: int) -> dict[str, str]:
    settings = {"HOST": "127.0.0.1", "PORT": port, "TENANT": tenant.name, "SECRET": tenant.secret}
    env = os.environ | {f"KEELBOX_{name}": str(value) for name, value in settings.items()}
    return env | {"KEELBOX_CA": fleet.ca, "NODE_PATH": str(ROOT / ".tools/node_modules")}


@pytest.mark.needs("npm")
def test_deposits_count_once_through_kills_however_late_they_are_repeated(tmp_path: Path) -> None:
    flags = ["--hosts", "3", "--tenants", "1", "--ledger-rtt", "10ms"]
    with running(tmp_path, *flags) as fleet, balancer(fleet) as port, Restarts(fleet) as hosts:
        tenant, chance = fleet.tenants[0], random.Random(1)
        env = environment(fleet, tenant, port)

        def deposit(number: int, language: str) -> None:
            """A program that fails is run again, as the examples say."""
            command = [*COMMANDS[language], f"deposit {number}", str(1 << number % 40)]
            assert any(
                subprocess.run(command, env=env, cwd=ROOT, capture_output=True).returncode == 0
                for _ in range(5)
            )

        languages = [*COMMANDS, "rust", "rust", "rust"]
        with ThreadPoolExecutor(4) as threads:
            made = [threads.submit(deposit, number, chance.choice(languages)) for number in range(110)]
            while not made[-1].done():
                hosts.restart(hosts.status()["host"], signal.SIGKILL)
                time.sleep(chance.uniform(0.2, 0.8))
        assert hosts.started and not any(it.exception() for it in made)
        for number, language in enumerate(COMMANDS):
            deposit(number, language)
        account = bytes(redis_py(fleet, tenant, port).get("account"))
        assert int(account.split()[0]) == sum(1 << number % 40 for number in range(110))


@pytest.mark.parametrize("language", ["python", pytest.param("js", marks=pytest.mark.needs("npm")), "rust"])
def test_a_deposit_counts_once(fleet: Fleet, tenant: Tenant, lossy_port: int, language: str) -> None:
    env = environment(fleet, tenant, lossy_port)
    for deposit, balance in [("first 5", 5), ("second 2", 7), ("first 5", 7)]:
        assert (
            int(subprocess.check_output(COMMANDS[language] + deposit.split(), env=env, cwd=ROOT)) == balance
        )


@pytest.mark.bug("B135")
@pytest.mark.parametrize("language", ["python", pytest.param("js", marks=pytest.mark.needs("npm"))])
def test_a_deposit_whose_id_is_a_number_counts_once(fleet: Fleet, tenant: Tenant, language: str) -> None:
    source = (ROOT / SOURCES[language]).read_text()
    program, count = re.subn(r"(?<=deposit\()(sys.argv\[1]|process.argv\[2]), .*?]\)", "1042, 100", source)
    assert count == 1
    command = [COMMANDS[language][0], "-c" if language == "python" else "-e", program]
    env = environment(fleet, tenant, fleet.port(tenant))
    assert [int(subprocess.check_output(command, env=env)) for _ in range(2)] == [100, 100]


@pytest.mark.parametrize(("options", "times"), [({}, b"2"), ({"retry": Retry(NoBackoff(), 0)}, b"1")])
def test_redis_py_resends_unless_told_not_to(
    fleet: Fleet, tenant: Tenant, lossy_port: int, options: dict[str, Any], times: bytes
) -> None:
    client = fleet.redis(tenant, **options)
    client.connection_pool.connection_kwargs["port"] = lossy_port
    with contextlib.suppress(redis.ConnectionError):
        client.incr("n")
    assert fleet.redis(tenant).get("n") == times


@pytest.mark.parametrize(
    ("options", "times"),
    [({}, b"2"), ({"autoResendUnfulfilledCommands": False, "commandTimeout": 3000}, b"1")],
)
@pytest.mark.needs("npm")
def test_ioredis_resends_unless_told_not_to(
    fleet: Fleet, tenant: Tenant, lossy_port: int, options: dict[str, Any], times: bytes
) -> None:
    login = {"host": "127.0.0.1", "port": lossy_port, "username": tenant.name, "password": tenant.secret}
    settings = json.dumps(login | options | {"tls": {"ca": Path(fleet.ca).read_text()}})
    script = f"const client = new (require('ioredis'))({settings});"
    script += (
        "client.once('ready', () => client.incr('n').catch(() => {}).finally(() => client.disconnect()))"
    )
    subprocess.run(["node", "-e", script], cwd=ROOT / ".tools", check=True)
    assert fleet.redis(tenant).get("n") == times


def test_the_guide_quotes_the_examples() -> None:
    # test_applications_outages.py runs that section's code straight from the guide.
    guide = re.sub(r"(?s)### Job queues.*?\n## ", "", (ROOT / "docs/tenants.md").read_text())
    blocks = re.findall(r"```(python|js|rust)\n(.*?)```", guide, re.DOTALL)
    assert {language for language, _ in blocks} == set(SOURCES)
    for language, block in blocks:
        assert block in (ROOT / SOURCES[language]).read_text()


@pytest.mark.bug("B4")
@pytest.mark.parametrize(("is_guarded", "left"), [(False, b"old"), (True, b"new")])
def test_a_write_that_is_held_back_lands_over_a_newer_one_unless_it_has_a_condition(
    fleet: Fleet, tenant: Tenant, is_guarded: bool, left: bytes
) -> None:
    direct = fleet.redis(tenant)
    direct.set("k", "first")
    with contextlib.closing(Proxy(("127.0.0.1", fleet.port(tenant)))) as proxy:
        client = fleet.redis(tenant, retry=Retry(NoBackoff(), 0), socket_timeout=1)
        client.connection_pool.connection_kwargs["port"] = proxy.address[1]
        client.ping()
        proxy.asking.clear()
        with pytest.raises(redis.TimeoutError):
            client.set("k", "old", ifeq="first" if is_guarded else None)
        direct.set("k", "new")
        proxy.asking.set()
        assert within(3, lambda: direct.get("k") == b"old") != is_guarded
    assert direct.get("k") == left


def test_celery_checks_the_certificate_only_with_the_guides_url(fleet: Fleet, tenant: Tenant) -> None:
    [ending] = re.findall(r'CELERY_BROKER_URL="\$REDIS_URL(.*)"', (ROOT / "docs/tenants.md").read_text())
    url = f"rediss://{tenant.name}:{tenant.secret}@localhost:{fleet.port(tenant)}/0"
    program = "import celery; celery.Celery().connection().ensure_connection(max_retries=0)"

    def connects(url: str, **trust: str) -> bool:
        env = os.environ | {"CELERY_BROKER_URL": url, **trust}
        return subprocess.run([sys.executable, "-c", program], env=env, capture_output=True).returncode == 0

    assert connects(url) and not connects(url + ending) and connects(url + ending, SSL_CERT_FILE=fleet.ca)
