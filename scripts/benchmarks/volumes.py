"""Times real programs under `keelbox run`, on gocryptfs and on the bare disk.

The ledger is 30 ms away, and there are three copies. Each case starts empty, and checks its answers.
"""

import asyncio
import io
import os
import random
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from copy import copy
from functools import partial
from pathlib import Path

from local_fleet import Case, Figures, Options, fresh, proc_field, shape
from places import Disk, Gocryptfs, Volume

PROGRAMS = Path(__file__).resolve().parent / "workloads"
BEGIN = "date +%s.%N"


async def browse(port: int, clients: int, seconds: float) -> list[float]:
    """Each client sends its next request when it has an answer. Gives the waits, in order of size."""
    waits: list[float] = []
    counts: list[int] = []

    async def client(seconds: float) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        end = time.monotonic() + seconds
        while (sent := time.monotonic()) < end:
            writer.write(b"POST /%d HTTP/1.1\r\nHost: test\r\n\r\n" % random.getrandbits(20))
            await reader.readuntil(b"\r\n\r\n")
            counts.append(int(await reader.readexactly(10)))
            waits.append(time.monotonic() - sent)
        writer.close()

    await client(0.2)
    waits.clear()
    await asyncio.gather(*(client(seconds) for _ in range(clients)))
    assert sorted(counts) == list(range(min(counts), min(counts) + len(counts)))
    return sorted(waits)


def web(place: Disk, options: Options) -> Figures:
    figures = {}
    for mode in ["DELETE", "WAL"]:
        with place.serve(f"rm -f web.db*; exec {sys.executable} {PROGRAMS}/web.py $PORT {mode}") as port:
            waits = asyncio.run(browse(port, 1, 2 * options.seconds))
            figures[f"one client, {mode}: p50 ms"] = 1000 * waits[len(waits) // 2]
            figures[f"one client, {mode}: p99 ms"] = 1000 * waits[len(waits) * 99 // 100]
            waits = asyncio.run(browse(port, 200, options.seconds))
            # Every client is always waiting, so the waits add up to 200 times the length of the load.
            figures[f"200 clients, {mode}: requests/s"] = 200 * len(waits) / sum(waits)
    return figures


def failover(place: Disk, options: Options) -> Figures:
    if not isinstance(place, Volume):
        return {}

    async def kill_under_load(port: int) -> list[float]:
        asyncio.get_running_loop().call_later(2, place.fleet.host["pid"].send_signal, signal.SIGKILL)
        return await browse(port, 8, 2 + options.seconds)

    with place.serve(f"exec {sys.executable} {PROGRAMS}/web.py $PORT WAL") as port:
        return {"longest wait, s": asyncio.run(kill_under_load(port))[-1]}


def sqlite(place: Disk, options: Options) -> Figures:
    figures = {}
    for mode in ["DELETE", "WAL"]:
        seconds, [count] = place.run(
            f"rm -f inserts.db*; {sys.executable} {PROGRAMS}/inserts.py {mode} {options.seconds}"
        )
        figures[f"{mode}: commits/s"] = int(count) / seconds
    return figures


def small_writes(place: Disk, options: Options) -> Figures:
    kinds = {
        "overwrite": "overwrite 4 KiB",
        "append": "append 4 KiB",
        "line": "append 100 B",
        "vector": "pwritev of 4 KiB",
        "hole": "4 KiB past a new hole",
    }
    program, count = f"{sys.executable} {PROGRAMS}/small_writes.py", 1000 * options.seconds
    return {
        f"{name}: p50 µs": float(place.run(f"{program} {kind} {count}")[1][0]) for kind, name in kinds.items()
    }


def valkey(place: Disk, options: Options) -> Figures:
    server = "exec valkey-server --port $PORT --appendonly yes --appendfsync always --save '' >/dev/null"
    count = 200_000 * options.seconds
    with place.serve(server) as port:
        while (
            subprocess.run(["valkey-cli", "-p", str(port), "ping"], capture_output=True).stdout != b"PONG\n"
        ):
            time.sleep(0.05)
        load = f"valkey-benchmark -p {port} -t set -d 256 -r 1000000 -c 100 -P 256 -n {count} --csv"
        rate = subprocess.check_output(load.split(), text=True).split('"SET","')[1].split('"')[0]
        keys = int(subprocess.check_output(["valkey-cli", "-p", str(port), "dbsize"]))
    assert keys > 0.98 * 1e6 * (1 - (1 - 1e-6) ** count)
    return {"SETs/s": float(rate)}


def pgbench(place: Disk, options: Options) -> Figures:
    # PostgreSQL refuses to run as root.
    user = "setpriv --reuid=nobody --regid=65534 --clear-groups" if os.geteuid() == 0 else ""
    script = f"{BEGIN}; chmod 777 .; {user} sh -es {options.seconds} < {PROGRAMS}/pgbench.sh"
    one, eight, balanced = place.run(script)[1]
    assert balanced == "t"
    return {"one client: transactions/s": float(one), "8 clients: transactions/s": float(eight)}


def archive(options: Options) -> Path:
    """Small files of text, 50 to a folder, with sizes as uneven as in a source tree."""
    path, rng = Path(options.scratch) / "files.tar", random.Random()
    if not path.exists():
        with tarfile.open(path, "w") as tar:
            for number in range(options.files):
                body = rng.randbytes(min(int(rng.lognormvariate(6.5, 1.2)), 100_000)).hex("\n", 30).encode()
                entry = tarfile.TarInfo(f"files/{number // 2500}/{number // 50}/{number}.txt")
                entry.size, entry.uid, entry.gid = len(body), os.geteuid(), os.getegid()
                tar.addfile(entry, io.BytesIO(body))
    return path


def untar(place: Disk, options: Options) -> Figures:
    unpacked, _ = place.run(f"{BEGIN}; tar xf {archive(options)}")
    compared, _ = place.run(f"{BEGIN}; tar df {archive(options)}")
    return {"unpack, s": unpacked, "read back after a new start, s": compared}


def git(place: Disk, options: Options) -> Figures:
    origin = Path(options.scratch) / "files"
    if not origin.exists():
        commit = "git -c user.name=test -c user.email=test@example.com -c gc.auto=0 commit -qm files"
        script = f"tar xf {archive(options)}; cd files; git init -q; git add .; {commit}; git gc -q"
        subprocess.run(["sh", "-ec", script], cwd=options.scratch, check=True)
    clean = 'test -z "$(git -C clone status --porcelain 2>&1)"'
    cloned, _ = place.run(f"{BEGIN}; git clone -q --no-hardlinks {origin} clone")
    return {
        "clone, s": cloned,
        "status after a new start, s": place.run(f"{BEGIN}; {clean}")[0],
        "status again, s": place.run(f"{clean}; {BEGIN}; {clean}")[0],
    }


def large_file(place: Disk, options: Options) -> Figures:
    # The buffers are used again, or Python's own page faults would be the limit.
    blocks = "import os, random; block = bytearray(random.Random(1).randbytes(1 << 20)); got = block[:]\n"
    each = f"for n in range({options.megabytes * 10**6 >> 20}): block[:8] = n.to_bytes(8); "
    write = f"file = open('large', 'wb', 0)\n{each}assert file.write(block) == 1 << 20\nos.fsync(file)"
    read = f"file = open('large', 'rb', 0)\n{each}assert file.readinto(got) == 1 << 20 and got == block"
    figures, peak_kib = {}, 0
    for name, work in [("write", write), ("cold read", read)]:
        place.drop_from_page_cache()
        with place.start(f'{BEGIN}; exec {sys.executable} -c "{blocks}{work}"') as process:
            while process.poll() is None:
                with suppress(OSError, StopIteration):
                    peak_kib = max(peak_kib, proc_field(process.pid, "status", "VmHWM"))
                time.sleep(0.005)
            figures[f"{name}, MB/s"] = options.megabytes / (time.time() - float(process.communicate()[0]))
            assert process.returncode == 0
    return figures | ({"peak MiB of keelbox run": peak_kib / 1024} if isinstance(place, Volume) else {})


@contextmanager
def empty(options: Options) -> Iterator[Disk]:
    if not options.peer:
        with fresh(options, shape(3, 3, 1)) as fleet:
            yield Volume(fleet)
    else:
        with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
            os.chmod(folder, 0o755)
            yield Disk(Path(folder)) if options.peer == "disk" else Gocryptfs(Path(folder))


def run(program: Callable[[Disk, Options], Figures], options: Options) -> Figures:
    options = copy(options)
    # A case has up to six loads. In the sandbox, /tmp is behind an overlay.
    options.seconds, options.dir = max(1, options.seconds // 12), options.dir or "/var/tmp"
    with tempfile.TemporaryDirectory(dir=options.dir) as options.scratch:
        os.chmod(options.scratch, 0o755)
        with empty(options) as place:
            return program(place, options)


CASES: dict[str, Case] = {
    f"run-{program.__name__.replace('_', '-')}": partial(run, program)
    for program in [web, sqlite, small_writes, valkey, pgbench, untar, git, large_file, failover]
}
