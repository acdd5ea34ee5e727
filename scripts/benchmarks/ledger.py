"""One group of the ledger alone: three replicas on two cores each, under stand-ins for hosts."""

import os
import ssl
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
    build_shim,
    cpu_seconds,
    device_written_bytes,
    metrics,
    proc_field,
    since,
)
from programs import free_port

HOSTS, REPLICAS, REPLICA_CORES = 72, 3, 2
# As `keelbox init` divides a fleet.
HOSTS_PER_GROUP = 36
PEAK_RATE = 1250
# Anchors that each stand-in keeps under way when it goes flat out.
WINDOW = 512
CARGO_BYTES = 1000


def on_cores(cores: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


@contextmanager
def replicas(
    options: Options, folder: Path, cores: list[int], hosts: int, preload: str = ""
) -> Iterator[dict[int, str]]:
    """Makes a fleet in `folder`, runs only its replicas, and gives their pids and metrics' addresses."""
    ports = {f"ledger-{number}": (free_port(), free_port()) for number in range(REPLICAS)}
    plan = ["ledger_groups = 1"]
    for name, (port, monitor) in ports.items():
        plan += ["[[replica]]", f'name = "{name}"', 'address = "127.0.0.1"']
        plan += [f"ports = {{ peers = {port}, metrics = {monitor} }}"]
    for number in range(hosts):
        plan += ["[[host]]", f'name = "host-{number}"', 'address = "127.0.0.1"']
        listed = ", ".join(f"{name} = {free_port()}" for name in ("records", "files", "peers", "metrics"))
        plan += [f"ports = {{ {listed} }}"]
    (folder / "fleet.toml").write_text("\n".join(plan))
    subprocess.check_output([options.keelbox, "init", folder / "fleet.toml", "--out", folder / "keys"])
    with ExitStack() as ending:
        pids, settings = {}, {"KEELBOX_LOG": "warn", "LD_PRELOAD": preload, **os.environ}
        for number, (name, (port, monitor)) in enumerate(ports.items()):
            keys = folder / "keys/nodes" / name
            files = [
                f"--bundle={keys}/bundle",
                f"--platform-key={keys}/platform.key",
                f"--disk={folder / name}",
            ]
            subprocess.check_output([options.keelbox, "format-ledger", *files])
            own = [cores[(REPLICA_CORES * number + it) % len(cores)] for it in range(REPLICA_CORES)]
            command = [*on_cores(own), options.keelbox, "ledger", *files, f"--peers=127.0.0.1:{port}"]
            command.append(f"--metrics=127.0.0.1:{monitor}")
            process = ending.enter_context(subprocess.Popen(command, env=settings))
            ending.callback(process.kill)
            pids[process.pid] = f"127.0.0.1:{monitor}"
        yield pids


def counters(pid: int, monitor: str, folder: str) -> Figures:
    exported = metrics(monitor, ssl.create_default_context(cafile=f"{folder}/keys/ca.pem"))
    own = {name.removesuffix('{group="0"}').removeprefix("ledger_"): it for name, it in exported.items()}
    # A process's own count is of whole folios, so small syncs would count many times their bytes.
    written = {"disk": device_written_bytes(folder) / REPLICAS, "wchar": proc_field(pid, "io", "wchar")}
    return {"cpu": cpu_seconds(pid), "time": time.monotonic(), **written, **own}


def account(used: list[Figures]) -> str:
    """Where the wait goes, as means over the replicas."""

    def per(name: str, unit: str) -> float:
        return sum(it.get(name, 0) for it in used) / max(sum(it.get(unit, 0) for it in used), 1)

    times = {"held": "witness_held", "its syncs": "witness_sync", "Raft's": "sync"}
    rates = {"messages": "witness_messages_total", "turns": "witness_turns_total"}
    rates["syncs"] = "witness_sync_seconds_count"
    return ", ".join(
        [f"{per(name, 'time'):.0f} {what}/s" for what, name in rates.items()]
        + [
            f"{what} {per(f'{it}_seconds_sum', f'{it}_seconds_count') * 1e3:.2f} ms"
            for what, it in times.items()
        ]
    )


def measure(options: Options, *flags: str, is_uneven: bool = False) -> Figures:
    cores = sorted(os.sched_getaffinity(0))
    spare = cores[REPLICAS * REPLICA_CORES :]
    if not spare:
        print("the replicas share their cores with the load, so only the bytes count", file=sys.stderr)
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm" if is_uneven else options.dir) as folder,
        tempfile.TemporaryDirectory() as built,
        replicas(
            options,
            Path(folder),
            cores,
            options.stand_ins,
            build_shim("uneven_disk", Path(built), "-lm") if is_uneven else "",
        ) as pids,
    ):
        # Links refuse other releases, so each build makes its own load.
        command = [options.keelbox, "bench", "--json", f"--stand-ins={folder}/keys", *flags]
        command += [f"--duration={options.seconds}s", f"--warmup={WARMUP_SECONDS}s"]
        load = Load([*on_cores(spare or cores), *command])
        load.wait_for_start()
        time.sleep(WARMUP_SECONDS)
        before = {pid: counters(pid, monitor, folder) for pid, monitor in pids.items()}
        time.sleep(options.seconds)
        used = [since(before[pid], counters(pid, monitor, folder)) for pid, monitor in pids.items()]
        print(account(used), flush=True)
        report = load.report()
        anchors = report["anchors"]
        most = {name: max(it[name] / it["time"] for it in used) for name in ("cpu", "disk", "wchar")}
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


def at_rates(options: Options, *flags: str, is_uneven: bool = False) -> Figures:
    return {
        f"{rate}/s a host, {name}": value
        for rate in options.rates or [PEAK_RATE]
        for name, value in measure(options, f"--rate={rate}", *flags, is_uneven=is_uneven).items()
    }


def with_cargo(options: Options) -> Figures:
    return at_rates(options, f"--cargo={CARGO_BYTES}")


def on_uneven_disks(options: Options) -> Figures:
    figures = at_rates(options, f"--cargo={CARGO_BYTES}", is_uneven=True)
    return {name: value for name, value in figures.items() if "bytes" not in name}


def flat_out(options: Options) -> Figures:
    figures = measure(options, f"--window={WINDOW}")
    print(", ".join(f"{name} {value:.2f}" for name, value in figures.items()))
    # The others only follow from the rate.
    return {"anchors/s": figures["anchors/s"]}


def share_of_a_million(options: Options) -> Figures:
    """Every host of the group starts at once. `status` is timed under the peak."""
    cores, tenants = sorted(os.sched_getaffinity(0)), HOSTS_PER_GROUP * options.tenants
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as folder,
        replicas(options, Path(folder), cores, HOSTS_PER_GROUP) as pids,
    ):
        command = [options.keelbox, "bench", "--json", f"--stand-ins={folder}/keys", f"--tenants={tenants}"]
        command += ["--restart", "--patience=120s", "--duration=15s", "--warmup=0s"]
        load = Load([*on_cores(cores[REPLICAS * REPLICA_CORES :] or cores), *command])
        load.wait_for_start()
        time.sleep(WARMUP_SECONDS)
        began = time.monotonic()
        status = subprocess.check_output([options.keelbox, f"--config={folder}/keys/admin.toml", "status"])
        seconds, report = time.monotonic() - began, load.report()
        assert status.startswith(f"Tenants  {tenants} serving\n".encode()), status[:500]
        return {
            "all are fenced, s": report["restart_seconds"],
            "status, s": seconds,
            "anchors' p99 ms": report["anchors"]["p99_ms"],
            "a replica's peak MiB": max(proc_field(pid, "status", "VmHWM") for pid in pids) / 1024,
        }


CASES: dict[str, Case] = {
    "ledger": at_rates,
    "ledger-cargo": with_cargo,
    "ledger-uneven": on_uneven_disks,
    "ledger-rate": flat_out,
    "million-ledger": share_of_a_million,
}
