"""A `keelbox dev` fleet to measure, and what Linux and its metrics say about its hosts."""

import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

Json = dict[str, Any]
BOOT_PATIENCE_SECONDS = 60


def proc_field(pid: int, file: str, name: str) -> int:
    lines = Path(f"/proc/{pid}/{file}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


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


class Fleet:
    def __init__(self, keelbox: str, folder: Path) -> None:
        # The build that generates the load.
        self.keelbox = keelbox
        self.folder = folder
        self.cluster: Json = json.loads((folder / "cluster.json").read_text())
        self.hosts: list[Json] = self.cluster["hosts"]
        # The one whose costs are reported: the owner of the busiest tenant.
        self.host = next(it for it in self.hosts if it["name"] == self.cluster["tenants"][0]["host"])
        self.owned = [it for it in self.cluster["tenants"] if it["host"] == self.host["name"]]
        self.spare_cores = sorted(os.sched_getaffinity(0))
        self.tls = ssl.create_default_context(cafile=folder / "ca.pem")

    def confine_hosts(self, cores_each: int) -> None:
        """Gives each host cores of its own. The ledger and the load share the rest."""
        if len(self.spare_cores) <= cores_each * len(self.hosts):
            sys.exit(f"this case needs more than {cores_each * len(self.hosts)} cores")
        for host in self.hosts:
            confine(host["pid"], self.spare_cores[:cores_each])
            del self.spare_cores[:cores_each]
        for replica in self.cluster["ledger"]:
            confine(replica["pid"], self.spare_cores)

    def load(self, *flags: str, tenants: list[Json] | None = None) -> Json:
        """Runs `keelbox bench`, which checks every answer, on those tenants or on all."""
        with tempfile.NamedTemporaryFile("w", dir=self.folder, suffix=".json") as file:
            json.dump(self.cluster | ({"tenants": tenants} if tenants else {}), file)
            file.flush()
            command = ["taskset", "--cpu-list", ",".join(map(str, self.spare_cores))]
            command += [self.keelbox, "bench", "--cluster", file.name, "--json", *flags]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            sys.exit(f"the load failed: {done.stderr}{done.stdout[:2000]}")
        return dict(json.loads(done.stdout))

    def disk_written_bytes(self) -> int:
        """By everything on the hosts' devices, which may include the ledger. Zero with no device."""
        devices = {Path(host["disk"]).stat().st_dev for host in self.hosts}
        stats = [Path(f"/sys/dev/block/{os.major(it)}:{os.minor(it)}/stat") for it in devices]
        return sum(512 * int(stat.read_text().split()[6]) for stat in stats if stat.exists())

    def counters(self) -> dict[str, float]:
        more = {"cpu_seconds": cpu_seconds(self.host["pid"]), "disk_bytes": self.disk_written_bytes()}
        return self.metrics(self.host) | more

    def ledger_operations(self) -> float:
        counted = ("ledger_anchors_total", "ledger_fences_total", "ledger_batches_total")
        rows = [row for replica in self.cluster["ledger"] for row in self.metrics(replica).items()]
        return sum(value for name, value in rows if name.startswith(counted))

    def metrics(self, node: Json) -> dict[str, float]:
        url = f"https://{node['listen']['metrics']}/metrics"
        with urllib.request.urlopen(url, context=self.tls) as page:
            rows = [line.rsplit(" ", 1) for line in page.read().decode().splitlines() if line[0] != "#"]
        return {name.removeprefix("keelbox_"): float(value) for name, value in rows}

    def boot_seconds(self) -> float:
        """Kills the host, and times a new process until it serves every tenant again."""
        os.kill(self.host["pid"], signal.SIGKILL)
        while Path(f"/proc/{self.host['pid']}").exists():
            time.sleep(0.002)
        began = time.monotonic()
        with subprocess.Popen(self.host["argv"], stderr=subprocess.DEVNULL) as host:
            try:
                while time.monotonic() - began < BOOT_PATIENCE_SECONDS:
                    with suppress(OSError):
                        if self.metrics(self.host)['tenants{state="serving"}'] >= len(self.owned):
                            return time.monotonic() - began
                    time.sleep(0.005)
                return float("inf")
            finally:
                host.kill()


@contextmanager
def running(
    keelbox: str,
    parent: str | None,
    flags: list[str],
    sync_ms: int = 0,
    generator: str | None = None,
    disks: Sequence[str] = (),
) -> Iterator[Fleet]:
    """The first hosts keep their data under `disks`, one each, and everything else is under `parent`."""
    with ExitStack() as folders:
        scratch = folders.enter_context(tempfile.TemporaryDirectory(dir=parent))
        folder, environment = Path(scratch) / "fleet", dict(os.environ)
        folder.mkdir()
        for number, disk in enumerate(disks):
            own = folders.enter_context(tempfile.TemporaryDirectory(dir=disk))
            (folder / f"host-{number}").symlink_to(os.path.abspath(own))
        if sync_ms:
            shim, source = f"{scratch}/slow_sync.so", Path(__file__).with_name("slow_sync.c")
            delay = f"-DSYNC_NANOSECONDS={sync_ms * 1_000_000}"
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", delay, "-o", shim, source], check=True)
            environment["LD_PRELOAD"] = os.path.abspath(shim)
        command = [keelbox, "dev", "--dir", str(folder), "--ledger-rtt", "30ms", *flags]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, env=environment) as dev:
            try:
                while not (folder / "cluster.json").exists():
                    if dev.poll() is not None:
                        sys.exit("keelbox dev did not start")
                    time.sleep(0.05)
                yield Fleet(generator or keelbox, folder)
            finally:
                dev.terminate()
    # The next case must not wait for this one's deleted files.
    os.sync()
