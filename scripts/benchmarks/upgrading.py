"""Upgrades a loaded fleet from an older commit one node at a time, goes back, upgrades again, and finishes.

Each upgraded host is reloaded too. Every answer is checked, and every key is read back.
Both releases' commands and `keelbox run` are used throughout, with the older archiver.
The exit status is 1 if anything is wrong.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from local_fleet import ROOT, Fleet, Json, Options, fresh, shape
from programs import Runner, free_port, python
from rolling import Roller, wait_until

# A node that exits with this is not started again.
FINAL_STATUS = 78
# It appends a line to a file and then prints it, until its input ends.
COUNTING = """
import itertools, select, sys
for number in itertools.count():
    with open('count', 'a') as file:
        print(number, file=file)
    print(number)
    if select.select([sys.stdin], [], [], 0.05)[0]:
        break
"""


def build(source: Path, target: Path, profile: str) -> Path:
    command = ["cargo", "build", "--locked", f"--profile={profile}", "-p", "keelbox"]
    subprocess.run(command, cwd=source, env=os.environ | {"CARGO_TARGET_DIR": str(target)}, check=True)
    return target / ("debug" if profile == "dev" else profile) / "keelbox"


def build_commit(name: str, target: Path, profile: str) -> Path:
    """It has a target folder of its own, since cargo tells two checkouts apart only by their files' dates."""
    parse = ["git", "-C", str(ROOT), "rev-parse", "--verify", "--quiet", f"{name}^{{commit}}"]
    commit = subprocess.run(parse, stdout=subprocess.PIPE, text=True, check=False).stdout.strip()
    if not commit:
        sys.exit(f"{name} is neither a commit nor a program")
    program, source = target / "older" / f"keelbox-{commit}-{profile}", target / "older" / "source"
    if not program.exists():
        shutil.rmtree(source, ignore_errors=True)
        source.mkdir(parents=True)
        files = subprocess.run(["git", "-C", ROOT, "archive", commit], stdout=subprocess.PIPE, check=True)
        subprocess.run(["tar", "--extract", "--touch", "-C", source], input=files.stdout, check=True)
        if not (source / "crates/machine/src/level").exists():
            sys.exit(f"{name} is from before levels: the changelog names the oldest commit that rolls")
        shutil.copy(build(source, target / "older" / "target", profile), program)
    return program


class Upgrade:
    def __init__(self, fleet: Fleet, old: Path, new: Path, faults: random.Random | None) -> None:
        self.fleet, self.old, self.new, self.faults = fleet, old, new, faults
        self.roller = Roller(fleet)
        self.installed = {node["name"]: old for node in self.roller.nodes}
        self.created = 0

    def command(self, program: Path, *words: str) -> subprocess.CompletedProcess[str]:
        command = [str(program), "--config", self.fleet.cluster["admin_config"], *words]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def must(self, program: Path, *words: str) -> str:
        done = self.command(program, *words)
        assert done.returncode == 0, f"{program} {' '.join(words)}: {done.stderr}"
        return done.stdout

    def status(self) -> Json:
        return dict(json.loads(self.must(self.new, "status", "--json")))

    def use_commands(self, *programs: Path) -> None:
        for program in programs:
            self.created += 1
            self.must(program, "tenant", "create", f"made{self.created}")
            self.must(program, "audit", f"made{self.created}")
            assert not json.loads(self.must(program, "status", "--json"))["refusals"]

    def roll(self, program: Path) -> None:
        for node in self.roller.nodes:
            is_killed = self.faults is not None and self.faults.random() < 0.3
            self.roller.swap(node, program, signal.SIGKILL if is_killed else signal.SIGTERM)
            self.installed[node["name"]] = program
            # Among nodes of both releases. The older one may die of that signal.
            if program == self.new and node["name"] in self.fleet.hosts:
                self.roller.reload(node)
            if self.faults:
                self.faults.choice([self.kill, self.clone])(self.faults)
            self.use_commands(self.old, self.new)

    def kill(self, faults: random.Random) -> None:
        node = faults.choice(self.roller.nodes)
        self.roller.stop(node, signal.SIGKILL)
        time.sleep(faults.random())
        self.roller.start(node, self.installed[node["name"]])
        self.roller.await_health(node)

    def clone(self, faults: random.Random) -> None:
        """A host's clone has the other release, and its disk or a torn copy of that."""
        host, copy = faults.choice(list(self.fleet.hosts.values())), self.fleet.folder / "clone"
        own = self.installed[host["name"]]
        moved = {address: f"127.0.0.1:{free_port()}" for address in host["listen"].values()}
        if faults.random() < 0.5:
            # Files go while it copies.
            subprocess.run(["cp", "-a", host["disk"], copy], stderr=subprocess.DEVNULL, check=False)
            moved[host["disk"]] = str(copy)
        flags = [moved.get(word, word) for word in host["argv"][1:]]
        clone = self.roller.launch("clone", self.new if own == self.old else self.old, flags)
        time.sleep(0.5 + 2 * faults.random())
        clone.kill()
        clone.wait()
        shutil.rmtree(copy, ignore_errors=True)
        # Only a restart claims back what a clone has won.
        self.roller.stop(host, signal.SIGKILL)
        self.roller.start(host, own)
        self.roller.await_health(host)

    def assert_unfinishable(self, culprit: str) -> None:
        refused = self.command(self.new, "upgrade", "finish")
        assert refused.returncode != 0 and culprit in refused.stderr, refused

    def assert_old_programs_exit(self) -> None:
        refused = self.command(self.old, "tenant", "create", "late")
        assert refused.returncode == FINAL_STATUS and "has been upgraded" in refused.stderr, refused
        for node in (self.roller.nodes[0], self.roller.nodes[-1]):
            self.roller.await_turn(node)
            self.roller.stop(node)
            before, empty = files_of(Path(node["disk"])), str(self.fleet.folder / f"empty-{node['name']}")
            for disk in (node["disk"], empty):
                flags = [disk if word == node["disk"] else word for word in node["argv"][1:]]
                assert self.roller.launch(node["name"], self.old, flags).wait(60) == FINAL_STATUS
            assert files_of(Path(node["disk"])) == before, f"the disk of {node['name']} has changed"
            self.roller.start(node, self.new)
            self.roller.await_health(node)

    def start_archiver(self, program: Path) -> subprocess.Popen[bytes]:
        config = self.fleet.folder / "archiver" / "archiver.toml"
        flags = ["--config", str(config), "archive", "run", "--every=2s", "--to", self.archive]
        return self.roller.launch("archiver", program, flags)

    @property
    def archive(self) -> str:
        return f"file://{self.fleet.folder}/archive"


def files_of(disk: Path) -> dict[Path, tuple[int, int]]:
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in disk.rglob("*")}


class Counter:
    """A program under `keelbox run`."""

    def __init__(self, fleet: Fleet, program: Path, volume: str) -> None:
        self.runner, self.volume = Runner(fleet, fleet.tenants[0]), volume
        self.printed = fleet.folder / f"{volume}.printed"
        with self.printed.open("wb") as printed:
            argv, environment = self.argv(program, python(COUNTING)), self.runner.environment
            self.process = subprocess.Popen(argv, env=environment, stdin=subprocess.PIPE, stdout=printed)
        fleet.end_with_it(self.process)

    def argv(self, program: Path, command: list[str]) -> list[str]:
        return [str(program), *self.runner.argv(command, "--volume", self.volume)[1:]]

    def check_with(self, program: Path) -> None:
        assert self.process.poll() is None, f"the {self.volume} `keelbox run` has ended"
        self.process.communicate(b"\n")
        stored = subprocess.check_output(self.argv(program, ["cat", "count"]), env=self.runner.environment)
        assert self.process.returncode == 0 and stored == self.printed.read_bytes() != b""


def upgrade(options: Options, old: Path, new: Path) -> None:
    options.keelbox, options.generator, options.disks = old, str(new), []
    with fresh(options, shape(options.hosts, 3, options.hosts * options.tenants)) as fleet:
        it = Upgrade(fleet, old, new, None if options.faults is None else random.Random(options.faults))
        first_level, archiver = it.status()["level"], it.start_archiver(old)
        counters = [] if options.no_run else [Counter(fleet, old, "old"), Counter(fleet, new, "new")]
        load = it.roller.start_load(f"--rate={options.rate}", "--expiring=0.5", "--objects=0.1")
        for step, program in [("forward", new), ("back", old), ("forward again", new)]:
            print(step, flush=True)
            it.roll(program)
            status = it.status()
            assert status["level"] == first_level and archiver.poll() is None
            if step == "forward":
                level = max(node["level"] for node in status["nodes"])
            elif step == "back" and level > first_level:
                it.assert_unfinishable("host-0")
        if level > first_level:
            it.assert_unfinishable("archiver")
        archiver.terminate()
        archiver.wait()
        archiver, fleet.program = it.start_archiver(new), new
        print(it.must(new, "upgrade", "finish"), end="", flush=True)
        assert {node["level_in_force"] for node in it.status()["nodes"]} == {level}
        if level > first_level:
            it.assert_old_programs_exit()
        it.use_commands(new)
        wait_until(lambda: all(one["copies"] == 3 for one in it.status()["tenants"]), "every copy is whole")
        report = it.roller.end_load(load)
        for counter in counters:
            counter.check_with(new)
        assert archiver.poll() is None
        it.must(new, "archive", "verify", "--from", it.archive)
        it.must(new, "audit", fleet.tenants[0].name)
    print(f"{report['checked']} answers checked, {report['wrong']} wrong; failures: {report['failures']}")
    print(f"the longest outage was {report['longest_outage_ms']:.0f} ms")
    if options.faults is None:
        # S3 clients retry the 503 of an upload that a move has ended.
        assert set(report["failures"]) <= {"DISCONNECTED", "TRYAGAIN", "FENCED"}, report["failures"]


def main() -> None:
    parser = argparse.ArgumentParser("scripts/roll", description=__doc__)
    add = parser.add_argument
    add("old", metavar="COMMIT", help="the commit to start from, or the path of its keelbox")
    add("--faults", type=int, metavar="SEED", help="kill nodes, and start clones of the other release, too")
    add("--hosts", type=int, default=3, help="(default: %(default)s)")
    add("--tenants", type=int, default=20, help="of each host (default: %(default)s)")
    add("--rate", type=int, default=200, help="writes a second on each host (default: %(default)s)")
    add("--no-run", action="store_true", help="leave `keelbox run` out, where it cannot mount")
    add("--profile", default="quick", help="cargo's, for both builds (default: %(default)s)")
    add("--dir", type=os.path.abspath, help="where to keep the fleet's data (default: a temporary folder)")
    options, target = parser.parse_args(), Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
    old = (
        Path(options.old)
        if Path(options.old).is_file()
        else build_commit(options.old, target, options.profile)
    )
    new = Path(os.environ.get("KEELBOX_BIN") or build(ROOT, target, options.profile))
    upgrade(options, old.resolve(), new.resolve())


if __name__ == "__main__":
    main()
