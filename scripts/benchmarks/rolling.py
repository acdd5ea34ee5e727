"""Restarts a loaded fleet one node at a time, as the operator's guide says, and times what clients see."""

import json
import re
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from local_fleet import WARMUP_SECONDS, Case, Figures, Fleet, Json, Load, Options, fresh, shape
from processes import Pid

PATIENCE_SECONDS = 120
# From one node's upgrade to the next one's.
HOSTS_APART_SECONDS, REPLICAS_APART_SECONDS = 20, 5


@dataclass(frozen=True)
class Stop:
    node: str
    # In Unix time.
    began: float
    ended: float


def wait_until(holds: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)


def signal_if_running(process: Pid, how: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        process.send_signal(how)


class Roller:
    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.nodes: list[Json] = [*fleet.cluster["ledger"], *fleet.cluster["hosts"]]
        self.stops: list[Stop] = []
        # Each host's earlier processes, which may still be relaying.
        self.retired: dict[str, list[Pid]] = {name: [] for name in fleet.hosts}
        self.stop_file = fleet.folder / "stop"

    def start_load(self, *flags: str, is_relayed: bool = True) -> Load:
        """Relaying every connection is the worst that a balancer does."""
        load = self.fleet.start_load(
            *(["--relay"] if is_relayed and "--connect" not in flags else []),
            "--reads=0.5",
            "--duration=24h",
            "--timeout=5s",
            f"--stop-file={self.stop_file}",
            *flags,
        )
        time.sleep(WARMUP_SECONDS + 1)
        return load

    def end_load(self, load: Load) -> Json:
        """Fails if any answer was wrong, or any key is not read back."""
        self.stop_file.touch()
        return load.report()

    def launch(self, name: str, program: Path, flags: list[str]) -> subprocess.Popen[bytes]:
        with (self.fleet.folder / f"{name}.rolled.log").open("ab") as log:
            process = subprocess.Popen([program, *flags], stdout=log, stderr=log)
        self.fleet.end_with_it(process)
        return process

    def start(self, node: Json, program: Path) -> subprocess.Popen[bytes]:
        process = self.launch(node["name"], program, node["argv"][1:])
        node["pid"] = Pid(process.pid)
        return process

    def stop(self, node: Json, how: signal.Signals = signal.SIGTERM) -> None:
        began = time.time()
        processes = [node["pid"], *self.retired.get(node["name"], [])]
        for process in processes:
            signal_if_running(process, how)
        assert all(it.wait(PATIENCE_SECONDS) for it in processes), f"{node['name']} does not stop"
        self.stops.append(Stop(node["name"], began, time.time()))

    def reload(self, host: Json) -> None:
        """Returns once the successor has every tenant."""
        logs = [Path(host["log"]), self.fleet.folder / f"{host['name']}.rolled.log"]

        def successors() -> set[str]:
            return {
                it for log in logs if log.exists() for it in re.findall(r'"successor":(\d+)', log.read_text())
            }

        before = successors()
        host["pid"].send_signal(signal.SIGUSR2)
        wait_until(lambda: successors() != before, f"{host['name']} has a successor")
        self.retired[host["name"]].append(host["pid"])
        host["pid"] = Pid(int((successors() - before).pop()))
        self.fleet.ending.callback(signal_if_running, host["pid"], signal.SIGKILL)

    def is_healthy(self, node: Json) -> bool:
        with suppress(OSError):
            url = f"https://{node['listen']['metrics']}/health"
            urllib.request.urlopen(url, context=self.fleet.tls, timeout=5).close()
            return True
        return False

    def await_health(self, node: Json) -> None:
        wait_until(lambda: self.is_healthy(node), f"{node['name']} is healthy")

    def await_turn(self, node: Json) -> None:
        self.fleet.admin("--timeout", f"{PATIENCE_SECONDS}s", "can-stop", node["name"], "--wait")

    def swap(self, node: Json, program: Path, how: signal.Signals = signal.SIGTERM) -> None:
        self.await_turn(node)
        self.stop(node, how)
        self.start(node, program)
        self.await_health(node)

    def await_rest(self) -> None:
        """Until every tenant is back on its first host, with all its copies."""

        def is_at_rest() -> bool:
            tenants = json.loads(self.fleet.admin("status", "--json"))["tenants"]
            found = {(it["name"], it["host"]) for it in tenants if it["copies"] == it["wanted_copies"]}
            time.sleep(0.5)
            return found >= {(it.name, it.host) for it in self.fleet.tenants}

        wait_until(is_at_rest, "every tenant is home")

    def copied_bytes(self, node: Json) -> float:
        """Since it started, to mend its own copies or its mirrors'."""
        metrics = self.fleet.metrics(node)
        return sum(metrics.get(f"mirror_{it}_bytes_total", 0) for it in ("caught_up", "healed"))

    def figures(self, report: Json) -> Figures:
        def is_stopping(host: str, second: int) -> bool:
            at = report["started_at"] + second
            return any(it.node == host and it.began - 1 < at < it.ended for it in self.stops)

        through = report["longest_ms_through"].items()
        others = [ms for host, each in through for at, ms in enumerate(each) if not is_stopping(host, at)]
        cut_off = report["failures"].get("DISCONNECTED", 0)
        requests = report["writes"]["count"] + report["reads"]["count"] + report["failed"]
        stops = {True: [0.0], False: [0.0]}
        for stop in self.stops:
            stops[stop.node in self.fleet.hosts].append(stop.ended - stop.began)
        return {
            "roll s": report["seconds"],
            "write p50 ms": report["writes"]["p50_ms"],
            "write p99 ms": report["writes"]["p99_ms"],
            "longest write ms": report["writes"]["max_ms"],
            "longest write, not through a stopping host, ms": max(others),
            "errors": report["failed"] - cut_off,
            "cut off, %": 100 * cut_off / requests,
            "longest host's stop s": max(stops[True]),
            "longest replica's stop s": max(stops[False]),
        }


def roll(*flags: str) -> Case:
    def case(options: Options) -> Figures:
        with fresh(options, shape(options.rolled_hosts, 3)) as fleet:
            roller, rates = Roller(fleet), [f"--rate={it}" for it in (options.rates or [])[:1]]
            load = roller.start_load(f"--preload={options.rolled_size}", *rates, *flags)
            copied = -sum(map(roller.copied_bytes, fleet.hosts.values()))
            for node in roller.nodes:
                roller.await_turn(node)
                copied += roller.copied_bytes(node)
                roller.swap(node, fleet.program)
            roller.await_rest()
            copied += sum(map(roller.copied_bytes, fleet.hosts.values()))
            report = roller.end_load(load)
            cell_mb_per_second = report["written_mb_per_s"] * 3 / len(fleet.hosts)
            return roller.figures(report) | {
                "copied for each host, MB": copied / 1e6 / len(fleet.hosts),
                "that in seconds of its cell's writes": copied / 1e6 / len(fleet.hosts) / cell_mb_per_second,
            }

    return case


def kill_owner(*flags: str) -> Case:
    """At the peak, one of three hosts is killed."""

    def case(options: Options) -> Figures:
        with fresh(options, shape(3, 3)) as fleet:
            roller = Roller(fleet)
            load = roller.start_load("--rate=1200", "--threads=2", *flags)
            roller.stop(fleet.host, signal.SIGKILL)
            time.sleep(3)
            report = roller.end_load(load)
            errors = {f"{word} errors": count for word, count in report["failures"].items()}
            return {"longest write ms": report["writes"]["max_ms"], "errors": report["failed"], **errors}

    return case


def upgrade(*flags: str, by_reload: bool, is_relayed: bool = True) -> Case:
    """Three hosts, and then the replicas, at an operator's pace."""

    def case(options: Options) -> Figures:
        with fresh(options, shape(3, 3)) as fleet:
            roller, rates = Roller(fleet), [f"--rate={it}" for it in (options.rates or [])[:1]]
            load = roller.start_load(*flags, *rates, is_relayed=is_relayed)
            for node in [*fleet.hosts.values(), *fleet.cluster["ledger"]]:
                is_host, began = node["name"] in fleet.hosts, time.monotonic()
                if is_host and by_reload:
                    roller.reload(node)
                else:
                    roller.swap(node, fleet.program)
                apart = HOSTS_APART_SECONDS if is_host else REPLICAS_APART_SECONDS
                time.sleep(max(0, began + apart - time.monotonic()))
            return roller.figures(roller.end_load(load))

    return case


CASES: dict[str, Case] = {
    "roll": roll(),
    "roll-ioredis": roll("--library=ioredis"),
    "roll-connect": upgrade("--connect", "--threads=2", by_reload=False),
    "kill-connect": kill_owner("--connect"),
    "upgrade-reload": upgrade(by_reload=True),
    "upgrade-reload-direct": upgrade(by_reload=True, is_relayed=False),
    "upgrade-restart": upgrade(by_reload=False),
}
