"""What archiving costs a loaded fleet, and how long recoveries take."""

import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from statistics import mean

from local_fleet import Case, Figures, Fleet, Load, Options, fresh, kill, shape
from operations import preload

SMALL_TENANTS = 4000


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def catch_up(fleet: Fleet) -> None:
    fleet.admin("archive", "run", "--once", f"--to={fleet.folder}/archive")


def note_sizes(folder: Path, pattern: str, sizes: dict[str, int]) -> int:
    """The sum of the largest size that each file has been seen with."""
    for path in folder.glob(pattern):
        with suppress(FileNotFoundError):
            name = "/".join(path.parts[-3:]).partition("#")[0]
            sizes[name] = max(sizes.get(name, 0), path.stat().st_size)
    return sum(sizes.values())


def start_archiver(fleet: Fleet, every: str) -> "subprocess.Popen[bytes]":
    command = ["archive", "run", f"--to={fleet.folder}/archive", f"--every={every}"]
    archiver = subprocess.Popen(
        [fleet.program, f"--config={fleet.folder}", *command], stdout=subprocess.DEVNULL
    )
    fleet.end_with_it(archiver)
    return archiver


def start_peak(fleet: Fleet, seconds: int) -> Load:
    return fleet.start_load("--duration", f"{seconds}s", "--reads", "0.5", "--read-back", "20")


def added_wait(options: Options) -> Figures:
    """The peak with an archiver and without, in turn. Its rounds are 20 times as frequent as by default."""
    waits: dict[bool, list[float]] = {False: [], True: []}
    with fresh(options, shape(3, 3)) as fleet:
        for is_archived in False, True, True, False:
            catch_up(fleet)
            archiver = start_archiver(fleet, "3s") if is_archived else None
            waits[is_archived].append(start_peak(fleet, 7).report()["writes"]["p99_ms"])
            if archiver:
                archiver.kill()
    print(f"p99 without {waits[False]}, with {waits[True]}")
    return {"added to the p99 ms": mean(waits[True]) - mean(waits[False])}


def lag(options: Options) -> Figures:
    """The age of the oldest write that the archive lacks, with one archiver for 18 hosts at the peak."""
    figures = {}
    with fresh(options, [*shape(options.archived_hosts, 3), "--threads=2"]) as fleet:
        catch_up(fleet)
        load = start_peak(fleet, 80)
        for every, seconds in ("5s", 15), ("1min", 66):
            archiver, end, longest = start_archiver(fleet, every), time.monotonic() + seconds, 0.0
            while (now := lag_of(fleet)) > longest or time.monotonic() < end:
                longest = max(longest, now)
                time.sleep(0.2)
            figures[f"every {every}: longest s"] = longest
            archiver.kill()
        load.report()
    return figures


def lag_of(fleet: Fleet) -> float:
    return max(fleet.metrics(host)["archive_lag_seconds"] for host in fleet.hosts.values())


def stored_bytes(options: Options) -> Figures:
    """All objects that are written at the peak, with a point every 5 s, over what the segments grow by."""
    objects: dict[str, int] = {}
    segments: dict[str, int] = {}
    with fresh(options, shape(3, 3)) as fleet:

        def sizes() -> tuple[int, int]:
            stored = note_sizes(fleet.folder, "archive/shards/*/*/*", objects)
            return stored, note_sizes(fleet.folder, "host-*/tenants/*/*.seg", segments)

        catch_up(fleet)
        before, archiver, load = sizes(), start_archiver(fleet, "5s"), start_peak(fleet, 12)
        while load.process.poll() is None:
            sizes()
            time.sleep(0.5)
        load.report()
        archiver.kill()
        catch_up(fleet)
        # The newest commits reach their folders only now.
        while any(fleet.metrics(host)["buffered_bytes"] for host in fleet.hosts.values()):
            time.sleep(0.1)
        stored, appended = (now - then for now, then in zip(sizes(), before, strict=True))
    print(f"{stored} bytes stored, {appended} appended")
    return {"stored over appended": stored / appended}


def one_large(copies: int, options: Options) -> Figures:
    """One tenant. restic, if it is installed, restores the archive's files, and makes only one copy."""
    figures = {}
    with fresh(options, shape(copies, copies, tenants=1)) as fleet:
        keys = preload(fleet, options.recovered_size, "--connections", "8")
        print(f"archived in {timed(lambda: catch_up(fleet)):.1f} s")
        if copies == 1 and shutil.which("restic"):
            figures["restic s"] = restic(fleet.folder, fleet.folder / "archive")
        command = ["tenant", "recover", fleet.tenants[0].name, f"--from={fleet.folder}/archive"]
        os.sync()
        began = time.monotonic()
        new = json.loads(fleet.admin(*command, "--as=new", "--json"))
        figures["s"] = time.monotonic() - began
        fleet.load("--duration", "1s", *keys, tenants=[new])
    return figures


def restic(folder: Path, source: Path) -> float:
    """Until its files are synced, as a recovery's are."""
    command = ["restic", "--quiet", "--no-cache", "--insecure-no-password", f"--repo={folder}/restic"]
    subprocess.run([*command, "init"], check=True)
    subprocess.run([*command, "backup", source], check=True)
    os.sync()
    began = time.monotonic()
    subprocess.run([*command, "restore", "latest", f"--target={folder}/restic/out"], check=True)
    os.sync()
    seconds = time.monotonic() - began
    shutil.rmtree(folder / "restic")
    return seconds


def many_small(options: Options) -> Figures:
    """Tenants of about 20 KB, into a fleet of the same keys whose disks are all new."""
    with fresh(options, shape(6, 3, SMALL_TENANTS)) as fleet:
        fleet.load("--duration", "1s", "--preload", f"{20 * SMALL_TENANTS}KB", "--tenant-skew", "0")
        print(f"archived in {timed(lambda: catch_up(fleet)):.1f} s")
        out = fleet.folder / "secrets.json"
        for node in (nodes := fleet.cluster["ledger"] + fleet.cluster["hosts"]):
            kill(node)
            shutil.rmtree(node["disk"])
        for node in nodes:
            if node in fleet.cluster["ledger"]:
                fleet.admin("format-ledger", *node["argv"][2:8])
            fleet.end_with_it(subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL))
        while "2; whole" not in fleet.admin("status"):
            time.sleep(0.1)
        command = ["archive", "recover", f"--from={fleet.folder}/archive", f"--out={out}"]
        figures = {"s": timed(lambda: fleet.admin(*command))}
        assert len(json.loads(out.read_text())["tenants"]) == SMALL_TENANTS
    return figures


CASES: dict[str, Case] = {
    "archive-p99": added_wait,
    "archive-lag": lag,
    "archive-bytes": stored_bytes,
    "recover": partial(one_large, 1),
    "recover-mirrored": partial(one_large, 3),
    "recover-many": many_small,
}
