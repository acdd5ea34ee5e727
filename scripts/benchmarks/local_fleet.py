"""A `keelbox dev` fleet to measure, and what Linux and its metrics say about its hosts."""

import argparse
import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import fleet as launcher
from processes import Pid

Json = dict[str, Any]
Options = argparse.Namespace
# By names that end in their units. More is better if the unit is a rate, and less otherwise.
Figures = dict[str, float]
Case = Callable[[Options], Figures]

ROOT = launcher.ROOT
LEDGER_RTT_MS = 30
TENANTS_PER_HOST = 133
WARMUP_SECONDS = 2
BOOT_PATIENCE_SECONDS = 60


def since(before: Figures, now: Figures) -> Figures:
    return {name: value - before.get(name, 0) for name, value in now.items()}


def waits(figures: Json) -> str:
    return "/".join(f"{figures[name]:.1f}" for name in ("p50_ms", "p99_ms", "p999_ms"))


def proc_field(pid: int, file: str, name: str) -> int:
    try:
        lines = Path(f"/proc/{pid}/{file}").read_text().splitlines()
    except PermissionError:
        raise SystemExit(
            "This case looks inside an enclave. Run it as root, or under `unshare --map-root-user`."
        ) from None
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))


def device_written_bytes(*folders: str) -> int:
    """By everything on these folders' devices. Zero with no device."""
    devices = {Path(folder).stat().st_dev for folder in folders}
    stats = [Path(f"/sys/dev/block/{os.major(it)}:{os.minor(it)}/stat") for it in devices]
    return sum(512 * int(stat.read_text().split()[6]) for stat in stats if stat.exists())


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def metrics(address: str, tls: ssl.SSLContext) -> Figures:
    with urllib.request.urlopen(f"https://{address}/metrics", context=tls) as page:
        rows = [line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[0] != "#"]
    return {name.removeprefix("keelbox_"): float(value) for name, value in rows}


def build_shim(name: str, folder: Path, *flags: str) -> str:
    """Gives the library that LD_PRELOAD should name."""
    shim, source = f"{folder}/{name}.so", Path(__file__).with_name(f"{name}.c")
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", shim, source, *flags], check=True)
    return shim


def disk_bytes(folder: Path) -> int:
    blocks = 0
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):
            blocks += path.stat().st_blocks
    return 512 * blocks


def confine(pid: int, cores: list[int]) -> None:
    subprocess.run(
        ["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), str(pid)],
        stdout=subprocess.DEVNULL,
        check=True,
    )


def kill(node: Json) -> None:
    """Returns once its ports are closed."""
    node["pid"].kill()


class Load:
    """A `keelbox bench` under way."""

    def __init__(self, command: list[str]) -> None:
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.said = ""

    def wait_for_start(self) -> None:
        while (
            self.process.stderr and "measuring" not in self.said and (line := self.process.stderr.readline())
        ):
            self.said += line

    def report(self) -> Json:
        report, said = self.process.communicate()
        if self.process.returncode != 0:
            sys.exit(f"the load failed: {self.said}{said}{report[:2000]}")
        return dict(json.loads(report))


class Fleet(launcher.Fleet):
    def __init__(self, folder: Path, options: Options, ending: ExitStack) -> None:
        super().__init__(folder, Path(options.keelbox))
        self.folder, self.generator, self.ending = folder, options.generator, ending
        # The one whose costs are reported: the owner of the busiest tenant.
        self.host: Json = self.hosts[self.tenants[0].host]
        self.owned = [it for it in self.cluster["tenants"] if it["host"] == self.host["name"]]
        self.spare_cores = sorted(os.sched_getaffinity(0))
        self.tls = ssl.create_default_context(cafile=self.ca)

    def end_with_it(self, process: subprocess.Popen[Any]) -> None:
        self.ending.callback(process.wait)
        self.ending.callback(process.kill)

    def confine_hosts(self, cores_each: int) -> None:
        """Gives each host cores of its own. The ledger, its delay and the load share the rest."""
        if len(self.spare_cores) <= cores_each * len(self.hosts):
            sys.exit(f"this case needs more than {cores_each * len(self.hosts)} cores")
        for host in self.hosts.values():
            confine(host["pid"], self.spare_cores[:cores_each])
            del self.spare_cores[:cores_each]
        for replica in self.cluster["ledger"]:
            confine(replica["pid"], self.spare_cores)
        # `keelbox dev` itself relays to the ledger. It is woken by a committer, and would take its core.
        confine(proc_field(self.cluster["ledger"][0]["pid"], "status", "PPid"), self.spare_cores)

    def start_load(self, *flags: str, tenants: list[Json] | None = None) -> Load:
        """Starts `keelbox bench` on those tenants or on all, and returns when its warm-up begins."""
        with tempfile.NamedTemporaryFile("w", dir=self.folder, suffix=".json") as file:
            json.dump(self.cluster | ({"tenants": tenants} if tenants else {}), file)
            file.flush()
            command = ["taskset", "--cpu-list", ",".join(map(str, self.spare_cores))]
            load = Load([*command, self.generator, "bench", "--cluster", file.name, "--json", *flags])
            self.end_with_it(load.process)
            load.wait_for_start()
        return load

    def load(self, *flags: str, tenants: list[Json] | None = None) -> Json:
        return self.start_load(*flags, tenants=tenants).report()

    def disk_written_bytes(self) -> int:
        """The hosts' devices may hold the ledger too."""
        return device_written_bytes(*(host["disk"] for host in self.hosts.values()))

    def counters(self) -> Figures:
        replicas = self.cluster["ledger"]
        return self.metrics(self.host) | {
            "cpu_seconds": cpu_seconds(self.host["pid"]),
            "replica_cpu_seconds": sum(cpu_seconds(it["pid"]) for it in replicas) / len(replicas),
            "disk_bytes": self.disk_written_bytes(),
        }

    def ledger_operations(self) -> float:
        counted = ("ledger_anchors_total", "ledger_fences_total", "ledger_batches_total")
        rows = [row for replica in self.cluster["ledger"] for row in self.metrics(replica).items()]
        return sum(value for name, value in rows if name.startswith(counted))

    def metrics(self, node: Json) -> dict[str, float]:
        return metrics(node["listen"]["metrics"], self.tls)

    def restart(self, meanwhile: Callable[[], object] = lambda: None) -> float:
        """Kills the host and starts it. Returns the seconds until it serves as many tenants as at first."""
        kill(self.host)
        meanwhile()
        began, process = time.monotonic(), subprocess.Popen(self.host["argv"], stderr=subprocess.DEVNULL)
        self.end_with_it(process)
        self.host["pid"] = Pid(process.pid)
        while time.monotonic() - began < BOOT_PATIENCE_SECONDS:
            with suppress(OSError):
                if self.metrics(self.host)['tenants{state="serving"}'] >= len(self.owned):
                    return time.monotonic() - began
            time.sleep(0.005)
        return float("inf")


def shape(hosts: int, copies: int, tenants: int | None = None, rtt_ms: int = LEDGER_RTT_MS) -> list[str]:
    tenants = TENANTS_PER_HOST * hosts if tenants is None else tenants
    return [f"--hosts={hosts}", f"--copies={copies}", f"--tenants={tenants}", f"--ledger-rtt={rtt_ms}ms"]


@contextmanager
def fresh(
    options: Options,
    flags: list[str],
    shim: Sequence[str] = (),
    disks: Sequence[str] = (),
    replicas_disks: Sequence[str] = (),
) -> Iterator[Fleet]:
    """The first hosts keep their data under `disks` or --disks, one each, and the first replicas under
    `replicas_disks`. All else is under --dir.

    `shim` is the name of a library for every node to preload, and then its compiler's flags.
    """
    with ExitStack() as ending:
        folder = Path(ending.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        for number, disk in enumerate(disks or options.disks):
            own = ending.enter_context(tempfile.TemporaryDirectory(dir=disk))
            (folder / f"host-{number}").symlink_to(os.path.abspath(own))
        if replicas_disks:
            # A first start makes the replicas' folders afresh, so they can be moved only after it.
            with launcher.running(folder, *flags, program=Path(options.keelbox)):
                pass
        for number, disk in enumerate(replicas_disks):
            own = ending.enter_context(tempfile.TemporaryDirectory(dir=disk))
            (folder / f"ledger-{number}").symlink_to(shutil.move(folder / f"ledger-{number}", own))
        preload = build_shim(shim[0], folder, *shim[1:]) if shim else ""
        ending.enter_context(launcher.running(folder, *flags, program=Path(options.keelbox), preload=preload))
        yield Fleet(folder, options, ending)
    # The next case must not wait for this one's deleted files.
    os.sync()
