"""Follows the manual's page on Django, with clients that place orders all the while."""

import json
import os
import re
import signal
import subprocess
import sys
import threading
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.client import HTTPException
from pathlib import Path
from typing import Any

import pytest
from fleet import KEELBOX, ROOT
from lab import Labs
from programs import PATIENCE, Runner, eventually, free_port

PAGE = (ROOT / "docs/django.md").read_text()
STEPS = dict(re.findall(r"\n## (.*?)\n.*?```sh\n(.*?)```", PAGE, re.DOTALL))


def ask(port: int, path: str, body: bytes | None = None) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/{path}", body, PATIENCE) as answer:
        return json.load(answer)


@contextmanager
def ordering(ports: list[int], told: list[int], *excused: type[Exception]) -> Iterator[None]:
    """One client for each instance, until each has placed an order after the block."""
    is_done = threading.Event()

    def work(port: int) -> None:
        while True:
            is_last = is_done.wait(0.1)
            with suppress(*excused):
                told.append(ask(port, "orders", b"")["id"])
                if is_last:
                    return

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(work, port) for port in ports]
        try:
            yield
        except BaseException:
            excused = ()
            raise
        finally:
            is_done.set()
        for client in clients:
            client.result()


@pytest.mark.flood
@pytest.mark.timeout(400)
@pytest.mark.needs("pg_config")
@pytest.mark.needs("curl")
def test_the_page_can_be_followed(labs: Labs, tmp_path: Path) -> None:
    lab = labs.start(hosts=3, rtt="30ms")
    runner, ports = Runner(lab, lab.tenants[0]), [free_port(), free_port()]
    steps = dict(STEPS)
    (folder := tmp_path / "shop").mkdir()
    (programs := tmp_path / "bin").mkdir()
    (programs / "keelbox").symlink_to(KEELBOX)
    path = f"{programs}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    environment = {
        **runner.environment,
        "login": " ".join(runner.login),
        "PATH": path,
        "LC_ALL": "C",
        "no_proxy": "*",
    }
    pipe = subprocess.PIPE
    bash = subprocess.Popen(
        ["bash", "-e"],
        cwd=folder,
        env=environment,
        stdin=pipe,
        stdout=pipe,
        text=True,
        start_new_session=True,
    )

    def follow(heading: str) -> str:
        assert bash.stdin and bash.stdout
        commands = re.sub(r":800([12])\b", lambda it: f":{ports[int(it[1]) - 1]}", steps.pop(heading))
        # `keelbox exec` reads its input ahead, and that would be our next step.
        print("{", commands, "} </dev/null", "echo; echo step is done", sep="\n", file=bash.stdin, flush=True)
        output = ""
        while (line := bash.stdout.readline()) != "step is done\n":
            output += line
            assert line and line != "step has failed\n", f"{heading}: {output}"
        return output

    with bash:
        try:
            print("trap 'echo; echo step has failed' EXIT", file=bash.stdin)
            follow("The application")
            follow("The database")
            assert '{"id": 1, "shipped": false}' in follow("The first instance and the worker")
            eventually(lambda: ask(ports[0], "orders/1")["shipped"])
            assert '{"id": 1, "shipped": true}' in follow("A second instance")
            told = [1]
            with ordering(ports, told):
                assert "Applying orders.0002" in follow("A migration")
                assert '{"id": 1, "shipped": true, "note": null}' in follow("A deploy")
            with ordering(ports, told, OSError, HTTPException):
                count = len(told)
                eventually(lambda: len(told) > count + 1)
                lab.kill(lab.owner(runner.tenant))
                assert '"note": null' in follow("A failover")
            assert all("note" in ask(port, "orders/1") for port in ports)
            follow("Exporting and stopping")
        finally:
            with suppress(ProcessLookupError):
                os.killpg(bash.pid, signal.SIGKILL)
    rows = (folder / "shop.sql").read_text().split("COPY public.orders_order ")[1].split("\\.")[0]
    kept = {int(row.split()[0]) for row in rows.splitlines()[1:]}
    assert len(set(told)) == len(told) and kept >= set(told) and not steps
