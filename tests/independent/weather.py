"""Records clients while blows fall on a fleet in bad weather: lossy paths, slow disks and starved hosts.

It covers `keelbox connect`, reloads, limits and tenants' keys. At the end the fleet is lost, and a new one is
recovered from the archive. `weather_check.py` judges the record. It needs root, `nft`, loop devices and `cc`.
"""

import argparse
import json
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

import weather_check
from stock import Login
from weather_faults import BLOWS, LAST, OF_ONE_HOST, OF_THE_LEDGER, PLANNED, WEATHERS, Scene, set_limit
from weather_lab import FILES, RECORDS, Lab, Process, eventually, kill, start
from weather_loads import MARK, Balancer, Connect, Tenant, files_with, read_of, side_by_side
from wide_area import wide_area

HERE = Path(__file__).parent
# The shell stays, to reap the processes that reloads leave behind. They all end with it.
PRIVATE = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c"]
PRIVATE += ['mount -t tmpfs none /run && ip link set lo up && "$@"; exit $?', "sh"]
LIMITS = {"requests": 40, "traffic": 10_000, "connections": 4}
QUIET_TENANTS = 12
# Seconds between rounds, in which no error is allowed.
CALM = 1.5
# In seconds. The worst weather stops an operator's steps, so it must pass before they are given up.
LONGEST_WEATHER = 20
Plan = Iterator[tuple[str, list[str]]]


def draw(args: argparse.Namespace, can_rekey: bool) -> Plan:
    """Each blow falls once before any falls again."""

    def possible(names: Iterable[str]) -> list[str]:
        # `check.py` allows no refusal here.
        unfit = OF_THE_LEDGER if args.stock else {}
        return [it for it in names if it not in unfit and (can_rekey or "rekey" not in it)]

    blows, chances = possible(args.only or BLOWS), [0.65] + [0.35] * (len(WEATHERS) - 1)
    while True:
        for blow in random.sample(blows, len(blows)):
            is_fair = random.random() < (0.5 if blow in PLANNED | OF_ONE_HOST else 0.1)
            kinds = (it for it, chance in zip(WEATHERS, chances, strict=True) if random.random() < chance)
            drawn = [] if is_fair else [random.choice(possible(it)) for it in kinds]
            yield blow, drawn if args.weather is None else args.weather


def watch_for_stalls(lab: Lab) -> None:
    """A wait proves nothing if this machine itself stood still."""
    while True:
        sent = time.monotonic()
        time.sleep(0.05)
        if time.monotonic() - sent > 0.35:
            lab.note("stall", sent)


class Story:
    def __init__(self, lab: Lab, busy: int) -> None:
        self.lab, self.is_over = lab, multiprocessing.RawValue("b")
        self.balancer = Balancer([it.address for it in [*lab.hosts, lab.spare]])
        self.busy = [self.create(f"busy-{number}") for number in range(busy)]
        self.limited = {limit: self.create(f"limited-{limit}", 0.3, 10_000) for limit in LIMITS}
        self.quiet = [self.create(f"quiet-{number}", 12) for number in range(QUIET_TENANTS)]
        self.tenants = [*self.busy, *self.limited.values(), *self.quiet]
        for limit, tenant in self.limited.items():
            set_limit(lab, tenant.name, limit, LIMITS[limit])
        straight = [f"--address={it.address}:{RECORDS}" for it in [*lab.hosts, lab.spare]]
        balanced = [f"--address=127.0.0.1:{self.balancer.port}", "--indirect"]
        for tenant in [*self.busy, self.limited["requests"], self.limited["traffic"]]:
            tenant.connects = [Connect(lab, tenant.login, flags) for flags in (straight, balanced)]
        for tenant in self.busy:
            tenant.balanced = [("127.0.0.1", self.balancer.port)]
            tenant.s3().s3.create_bucket(Bucket="files")
        archiver = [lab.keelbox, f"--config={lab.keys}/admin.toml", "archive", "run", "--every=10s"]
        self.archiver = Process([*archiver, "--to", lab.archive], lab.folder / "logs" / "archiver.log", {})
        lab.await_whole()
        for host in lab.hosts:
            host.copy_disk(host.drive / "oldest")
        self.loads = [multiprocessing.Process(target=side_by_side, args=[it]) for it in self.jobs()]
        for load in self.loads:
            load.start()

    def create(self, name: str, rest: float = 0.2, largest: int = 200_000) -> Tenant:
        made = self.lab.order(
            "tenant", "create", name, f"--idempotency-key=key-of-{name}-in-a-test", "--json"
        )
        return Tenant(self.lab, Login(name, made["secret"]), rest, largest)

    def jobs(self) -> Iterator[list[Callable[[], None]]]:
        def is_over() -> bool:
            return bool(self.is_over.value)

        for it in self.busy:
            listeners = [partial(it.listen, way, is_over) for way in (None, random.choice(it.connects))]
            yield [*it.jobs(is_over), *listeners, partial(it.upload, is_over)]
        others = [*self.limited.values(), *self.quiet]
        crowd = partial(self.limited["connections"].crowd, LIMITS["connections"] + 3, is_over)
        yield [crowd, *(job for it in others for job in it.jobs(is_over))]

    def play(self, blow: str, weathers: list[str]) -> None:
        tenant = random.choice(self.busy + [self.limited["requests"]] * (blow in OF_ONE_HOST))
        scene, sent = Scene(self.lab, self.balancer, tenant), time.monotonic()
        print(time.strftime("%T"), blow, weathers, tenant.name, scene.holders, scene.host, flush=True)
        spared = "all" if blow in PLANNED else "connect" if blow in OF_ONE_HOST else ""
        has_fallen = threading.Event()

        def last() -> None:
            with ExitStack() as stack:
                for name in weathers:
                    stack.enter_context(next(it[name] for it in WEATHERS if name in it)(scene))
                has_fallen.wait(LONGEST_WEATHER)

        def fall() -> None:
            try:
                time.sleep(random.uniform(1, 4) if weathers else 0)
                (BLOWS | LAST)[blow](scene)
                time.sleep(2)
            finally:
                has_fallen.set()

        try:
            side_by_side([last, fall])
            self.lab.await_whole()
        finally:
            fields = {"spared": "" if weathers else spared, "may_refuse": scene.may_refuse}
            self.lab.note("round", sent, blow=blow, weathers=weathers, **fields)
        time.sleep(CALM)
        self.lab.status()

    def end_loads(self) -> None:
        self.is_over.value = True
        for load in self.loads:
            load.join()

    def read_back(self) -> None:
        self.lab.status()
        for connect in (it for tenant in self.tenants for it in tenant.connects):
            assert connect.process.end(signal.SIGTERM) == 0, f"the connect at {connect.port.value} failed"
        for limit, tenant in self.limited.items():
            self.lab.order("tenant", "set-limits", tenant.name, f"--{limit}=none")
        for tenant in self.tenants:
            self.read(tenant, "final")

    def read(self, tenant: Tenant, kind: str) -> None:
        event = {"kind": kind, "sent": time.monotonic(), "outcome": "ok", **tenant.contents()}
        tenant.note(event | {"objects": tenant.objects() if tenant.name.startswith("busy") else {}})

    def rewind_every_host(self) -> None:
        """Each tenant must then be refused, or have all its writes."""
        lab, sent = self.lab, time.monotonic()
        for host in lab.hosts:
            host.replace_disk(host.drive / "oldest")
        start(*lab.nodes)

        def look(tenant: Tenant) -> None:
            while time.monotonic() < sent + 8:
                with suppress(OSError), closing(tenant.dial()) as wire:
                    tenant.exchange(wire, [read_of("00")])
                time.sleep(0.5)

        side_by_side([partial(look, it) for it in self.tenants])
        kill(*lab.nodes)
        lab.note("round", sent, blow="rewind_every_host", weathers=[], spared="", may_refuse=True)

    def lose_the_fleet(self) -> None:
        """Only the archive and `authority.toml` are left."""
        lab = self.lab
        self.archiver.end(signal.SIGTERM)
        lab.order("archive", "run", "--once", "--to", lab.archive)
        lab.order("archive", "verify", "--from", lab.archive)
        kill(*lab.nodes)
        folders = [*(it.drive for it in [*lab.nodes, lab.spare]), lab.folder / "archive", lab.folder / "logs"]
        found = files_with([MARK, *(it.login.secret for it in self.tenants)], folders)
        lab.note("search", time.monotonic(), found=found)
        self.rewind_every_host()
        for node in lab.nodes:
            node.replace_disk(None)
        shutil.rmtree(lab.keys)
        lab.keys.mkdir()
        shutil.copy(lab.safe / "authority.toml", lab.keys)
        lab.found("--new-ledger")
        with lab.with_authority():
            lab.order("archive", "recover", "--from", lab.archive, "--out", str(lab.safe / "secrets.json"))
        for it in json.loads((lab.safe / "secrets.json").read_text())["tenants"]:
            if any(it["name"] == tenant.name for tenant in self.tenants):
                self.read(Tenant(lab, Login(it["name"], it["secret"])), "recovered")


def start_stock_clients(lab: Lab) -> Process:
    """Their sandboxes must not see the drives, or those would stay mounted through a power cut."""
    hosts = [
        {"name": it.name, "listen": {"records": f"{it.address}:{RECORDS}", "files": f"{it.address}:{FILES}"}}
        for it in lab.hosts
    ]
    cluster = lab.keys / "cluster.json"
    cluster.write_text(json.dumps({"ca": "ca.pem", "admin_config": "admin.toml", "hosts": hosts}))
    argv = ["unshare", "--mount", "sh", "-c", 'umount "$0"/drives/*/ && exec "$@"', str(lab.folder)]
    argv += [sys.executable, "-B", str(HERE / "record.py"), str(cluster), str(lab.folder / "stock")]
    argv += [f"--keelbox={lab.keelbox}", "--tenants=2", "--seconds=86400"]
    process = Process(argv, lab.folder / "logs" / "stock.log", {})
    eventually("record.py started", (lab.folder / "stock" / "started").exists)
    time.sleep(10)
    return process


def record(lab: Lab, args: argparse.Namespace) -> None:
    can_rekey = "rekey" in lab.command("tenant", "--help").stdout
    story, deadline = Story(lab, args.tenants), time.monotonic() + args.seconds
    stock = start_stock_clients(lab) if args.stock else None
    threading.Thread(target=watch_for_stalls, args=[lab], daemon=True).start()
    time.sleep(3)
    try:
        for blow, weathers in draw(args, can_rekey):
            if time.monotonic() > deadline:
                break
            story.play(blow, weathers)
        if can_rekey:
            story.play("revoke_a_host", weathers)
    except Exception:
        print(lab.command("status").stdout, flush=True)
        raise
    finally:
        story.end_loads()
    assert not any(it.exitcode for it in story.loads), "a load has failed"
    if stock:
        stock.first.terminate()
        assert stock.first.wait() == 0, "record.py has failed"
    story.read_back()
    story.lose_the_fleet()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("keelbox", type=os.path.abspath, help="the program")
    parser.add_argument("folder", type=lambda it: Path(it).resolve(), help="a new folder, best in memory")
    parser.add_argument("--seconds", type=float, default=600, help="no round begins after so long")
    parser.add_argument("--tenants", type=int, default=3, help="the busy ones")
    parser.add_argument("--hosts", type=int, default=6, help="six at least")
    parser.add_argument("--stock", action="store_true", help="also run record.py's clients and programs")
    parser.add_argument("--only", nargs="+", choices=BLOWS, metavar="BLOW", help="play only these blows")
    weathers = [name for it in WEATHERS for name in it]
    parser.add_argument("--weather", nargs="*", choices=weathers, help="the weather of every round")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if not args.inside:
        args.folder.mkdir(parents=True)
        has_failed = subprocess.call([*PRIVATE, sys.executable, "-B", *sys.argv, "--inside"])
        for image in args.folder.glob("drives/*.img" if not has_failed else "none"):
            image.unlink()
        if args.stock:
            has_failed |= subprocess.call([sys.executable, "-B", HERE / "check.py", args.folder / "stock"])
        raise SystemExit(not weather_check.judge(args.folder / "record") or has_failed)
    # Nothing is tidied up, since every process and mount ends with the namespaces.
    with wide_area(args.hosts + 1, 3, args.folder) as area:
        try:
            record(Lab(args.keelbox, args.folder, area), args)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)


if __name__ == "__main__":
    main()
