"""One group of the ledger alone: three replicas on two cores each, under stand-ins for hosts."""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from local_fleet import (
    WARMUP_SECONDS,
    Case,
    Figures,
    Load,
    Options,
    cpu_seconds,
    device_written_bytes,
    proc_field,
    since,
)
from programs import free_port

HOSTS, REPLICAS, REPLICA_CORES = 72, 3, 2
PEAK_RATE = 1250
# Anchors that each stand-in keeps under way when it goes flat out.
WINDOW = 512
CARGO_BYTES = 1000


def on_cores(cores: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


@contextmanager
def replicas(options: Options, folder: Path, cores: list[int]) -> Iterator[list[int]]:
    """Makes a fleet in `folder`, runs only its replicas, and gives their process ids."""
    ports = {f"ledger-{number}": free_port() for number in range(REPLICAS)}
    plan = ["ledger_groups = 1"]
    for name, port in ports.items():
        plan += ["[[replica]]", f'name = "{name}"', 'address = "127.0.0.1"']
        plan += [f"ports = {{ peers = {port}, metrics = {free_port()} }}"]
    for number in range(options.stand_ins):
        plan += ["[[host]]", f'name = "host-{number}"', f'address = "host-{number}.invalid"']
    (folder / "fleet.toml").write_text("\n".join(plan))
    subprocess.check_output([options.keelbox, "init", folder / "fleet.toml", "--out", folder / "keys"])
    with ExitStack() as ending:
        pids = []
        for number, (name, port) in enumerate(ports.items()):
            keys = folder / "keys/nodes" / name
            files = [
                f"--bundle={keys}/bundle",
                f"--platform-key={keys}/platform.key",
                f"--disk={folder / name}",
            ]
            subprocess.check_output([options.keelbox, "format-ledger", *files])
            own = [cores[(REPLICA_CORES * number + it) % len(cores)] for it in range(REPLICA_CORES)]
            command = [*on_cores(own), options.keelbox, "ledger", *files, f"--peers=127.0.0.1:{port}"]
            process = ending.enter_context(
                subprocess.Popen(command, env={"KEELBOX_LOG": "warn", **os.environ})
            )
            ending.callback(process.kill)
            pids.append(process.pid)
        yield pids


def counters(pid: int, folder: str) -> Figures:
    # A process's own count is of whole folios, so small syncs would count many times their bytes.
    written = {"disk": device_written_bytes(folder) / REPLICAS, "wchar": proc_field(pid, "io", "wchar")}
    return {"cpu": cpu_seconds(pid), "time": time.monotonic(), **written}


def measure(options: Options, *flags: str) -> Figures:
    cores = sorted(os.sched_getaffinity(0))
    spare = cores[REPLICAS * REPLICA_CORES :]
    if not spare:
        print("the replicas share their cores with the load, so only the bytes count", file=sys.stderr)
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        replicas(options, Path(folder), cores) as pids,
    ):
        # Links refuse other releases, so each build makes its own load.
        command = [options.keelbox, "bench", "--json", f"--stand-ins={folder}/keys", *flags]
        command += [f"--duration={options.seconds}s", f"--warmup={WARMUP_SECONDS}s"]
        load = Load([*on_cores(spare or cores), *command])
        load.wait_for_start()
        time.sleep(WARMUP_SECONDS)
        before = {pid: counters(pid, folder) for pid in pids}
        time.sleep(options.seconds)
        used = [since(before[pid], counters(pid, folder)) for pid in pids]
        report = load.report()
        anchors = report["anchors"]
        most = {name: max(it[name] / it["time"] for it in used) for name in used[0]}
        return {
            "anchors/s": anchors["rate"],
            "p50 ms": anchors["p50_ms"],
            "p99 ms": anchors["p99_ms"],
            "the busiest replica's cores": most["cpu"],
            "a replica's disk bytes an anchor": most["disk"] / anchors["rate"],
            "a replica's written bytes an anchor, sockets too": most["wchar"] / anchors["rate"],
            "a replica's peak MiB": max(proc_field(pid, "status", "VmHWM") for pid in pids) / 1024,
        } | (
            {"anchors/s that could not ride": report["bare"] / options.seconds} if report.get("bare") else {}
        )


def at_rates(options: Options, *flags: str) -> Figures:
    return {
        f"{rate}/s a host, {name}": value
        for rate in options.rates or [PEAK_RATE]
        for name, value in measure(options, f"--rate={rate}", *flags).items()
    }


def with_cargo(options: Options) -> Figures:
    return at_rates(options, f"--cargo={CARGO_BYTES}")


def flat_out(options: Options) -> Figures:
    figures = measure(options, f"--window={WINDOW}")
    print(", ".join(f"{name} {value:.2f}" for name, value in figures.items()))
    # The others only follow from the rate.
    return {"anchors/s": figures["anchors/s"]}


CASES: dict[str, Case] = {"ledger": at_rates, "ledger-cargo": with_cargo, "ledger-rate": flat_out}
