"""Stock clients send pipelines of any depth, size and speed through random faults, and every INCR is counted.

`PIPELINE_SEEDS=10..40` searches further. A seed fixes the pipelines and the faults, but not their timing.
"""

import itertools
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from lab import Lab, Labs, via
from proxy import Proxy
from redis_clients import LIBRARIES, Command, Pipeline, counts_allowed, errors_in, stock

SEEDS = range(*map(int, os.environ.get("PIPELINE_SEEDS", "0..2").split("..")))
RATES = [None, 400_000]
pytestmark = [pytest.mark.needs("node"), pytest.mark.parametrize("seed", SEEDS)]


def draw(rng: random.Random, key: str, most_bytes: int) -> list[Command]:
    depth, size = rng.choice([1, 1, 3, 40, 400, 4000]), rng.choice([0, 0, 100, 20_000, 1_000_000])
    blob, size = f"blob {size}", min(size, most_bytes)
    others: list[Command] = [("SET", blob, "x" * size), ("GET", blob), ("PING",)] if size else []
    commands: list[Command] = []
    for _ in range(min(depth, max(1, most_bytes // (size + 60)))):
        commands += [("INCR", key), *rng.sample(others, min(1, len(others)))]
    return commands


def weather(lab: Lab, seed: int, hosts: list[str], faults: Callable[[list[Proxy]], None]) -> set[str]:
    """Runs the clients through `hosts` during `faults`, checks every count, and returns their errors."""
    [tenant], is_over = lab.tenants, threading.Event()
    told: dict[str, list[Any]] = {}
    errors: set[str] = set()

    def keep_counting(name: str, pipeline: Pipeline, most_bytes: int) -> None:
        rng = random.Random(f"{seed} {name}")
        for key in (f"{name} {number}" for number in itertools.count()):
            commands = draw(rng, key, most_bytes)
            replies = pipeline(commands, is_transaction=rng.random() < 0.25)
            told[key] = [
                reply for command, reply in zip(commands, replies, strict=True) if command[0] == "INCR"
            ]
            errors.update(errors_in(replies))
            if is_over.wait(rng.choice([0, 0, 0.1])):
                return

    kinds = list(itertools.product(LIBRARIES, RATES))
    links = [lab.proxy(lab.address(host), up=rate) for (_, rate), host in zip(kinds, itertools.cycle(hosts))]
    pipelines = [stock(kind[0], lab, tenant, link.address) for kind, link in zip(kinds, links, strict=True)]
    with ThreadPoolExecutor(len(kinds)) as threads:
        clients = [
            threads.submit(keep_counting, f"{library} {rate}", pipeline, rate or 12_000_000)
            for (library, rate), pipeline in zip(kinds, pipelines, strict=True)
        ]
        try:
            faults(links)
        finally:
            is_over.set()
        for client in clients:
            client.result()
    stored = lab.insist(via(tenant, hosts[0]), "MGET", *told)
    for (key, replies), value in zip(told.items(), stored, strict=True):
        counts = [reply for reply in replies if isinstance(reply, int)]
        assert int(value or 0) in counts_allowed(replies), (key, len(replies), errors_in(replies))
        assert counts == sorted(set(counts)), key
    assert len(told) > 2 * len(kinds)
    return errors


def test_moves_and_stops_give_no_error(labs: Labs, seed: int) -> None:
    lab, rng = labs.start(rtt="10ms"), random.Random(seed)

    def faults(links: list[Proxy]) -> None:
        for fault in rng.sample(["move", "move", "move", "stop", "stop"], 5):
            time.sleep(rng.uniform(0.2, 1))
            host, other = rng.sample(list(lab.hosts), 2)
            if fault == "move":
                lab.move(lab.tenants[0], host)
                continue
            # A balancer sends new connections elsewhere.
            for link in links:
                link.target = lab.address(other)
            lab.stop(host)
            lab.start(host)
            lab.settle()

    assert weather(lab, seed, list(lab.hosts), faults) == set()


def test_kills_and_pauses_give_only_true_errors(labs: Labs, seed: int) -> None:
    """The clients' own host lives. Were it lost, they would send again what they had no replies to."""
    lab, rng = labs.start(rtt="10ms"), random.Random(seed)
    [tenant], [front, *others] = lab.tenants, lab.hosts

    def faults(links: list[Proxy]) -> None:
        for fault in rng.sample(["kill", "kill", "pause", "stall"], 4):
            lab.move(tenant, owner := rng.choice([*others, front] if fault == "stall" else others))
            time.sleep(rng.uniform(0.2, 1))
            if fault == "kill":
                lab.kill(owner)
                time.sleep(0.5)
                lab.start(owner)
            else:
                with lab.paused(*([owner] if fault == "pause" else lab.replicas)):
                    time.sleep(rng.choice([0.5, 2, 6]))
            lab.settle()
        assert [link.connections for link in links] == [1] * len(links)

    assert {error.split()[0] for error in weather(lab, seed, [front], faults)} <= {
        "UNKNOWN",
        "TRYAGAIN",
        "FENCED",
    }
