"""A volume is a POSIX filesystem: two outside test suites, and random calls beside a real directory."""

import errno
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from programs import Runner, python, shell

HERE = Path(__file__).resolve().parent / "volumes"
# pjdfstest skips these by itself. The first two need to mount, which the sandbox forbids.
SKIPS = [
    r".*::erofs_\w+",  # They remount the filesystem read-only.
    r"rmdir::ebusy",  # It mounts something on a folder.
    r"link::link_count_max",  # The C library knows no LINK_MAX for FUSE, and a volume's is 2^32 - 1.
]


@pytest.mark.needs("pjdfstest")
@pytest.mark.skipif(os.geteuid() != 0, reason="pjdfstest changes users, which needs root")
def test_pjdfstest(runner: Runner) -> None:
    settings = (HERE / "pjdfstest.toml").read_bytes()
    # Older kernels date files only by their tick, on any filesystem.
    if [*map(int, re.findall(r"\d+", os.uname().release))] < [6, 13]:
        settings = settings.replace(b"naptime = 0.001", b"naptime = 0.011")
    command = shell("cat >/tmp/settings.toml; pjdfstest -c /tmp/settings.toml -p /volume -s /tmp")
    output = runner.output(command, stdin_bytes=settings)
    assert re.search(r"Summary: 0 failed, \d+ skipped, 3\d\d passed, 0 expected failures", output), output
    for skipped in re.findall(r"^(\S+) +skipped$", output, re.MULTILINE):
        assert any(re.fullmatch(pattern, skipped) for pattern in SKIPS), skipped


@pytest.mark.needs("fsx")
def test_fsx(runner: Runner) -> None:
    output = runner.output(
        ["fsx", "-f", str(HERE / "fsx.toml"), "-N", "5000", "-S", "1", "-P", "/tmp", "file"]
    )
    assert "All operations completed A-OK!" in output


@pytest.mark.parametrize("seed", range(3))
def test_random_calls_agree_with_a_real_directory(runner: Runner, tmp_path: Path, seed: int) -> None:
    """Each round is a new program, so it finds only what was anchored, through empty caches."""
    for round_seed in range(10 * seed, 10 * seed + 4):
        calls = [sys.executable, "-B", str(HERE / "random_calls.py"), str(round_seed), "1500"]
        expected = subprocess.check_output(calls, cwd=tmp_path, text=True).splitlines()
        found = runner.output(calls).splitlines()
        for ours, theirs in zip(found, expected, strict=True):
            assert ours == theirs
        assert sum(line.endswith("Error") for line in found) < len(found) * 0.7


def test_a_sparse_file_keeps_its_holes(runner: Runner) -> None:
    runner.output(
        python("import os; f = os.open('f', os.O_CREAT | os.O_WRONLY); os.pwrite(f, b'x', 1 << 60)")
    )
    source = """
import json, os
f = os.open('f', os.O_RDWR)
os.posix_fallocate(f, 1 << 30, 8192)
seeks = [os.lseek(f, 5, os.SEEK_DATA), os.lseek(f, 5, os.SEEK_HOLE), os.lseek(f, 1 << 60, os.SEEK_HOLE)]
space = os.statvfs('.')
used = space.f_blocks - space.f_bfree
print(json.dumps([os.pread(f, 3, (1 << 60) - 1).hex(), os.stat(f).st_blocks, seeks, used]))
"""
    assert json.loads(runner.output(python(source))) == ["0078", 24, [1 << 30, 5, (1 << 60) + 1], 3]


SCATTER = """
import ctypes, os, signal
file = os.open('f', os.O_CREAT | os.O_RDWR)
libc = ctypes.CDLL(None, use_errno=True)
def scatter(count):
    for number in range(count + 1):
        os.pwrite(file, b'x' * 5000, number * (1 << 50) // count)
def punch(start, end):
    failed = libc.fallocate(file, 3, ctypes.c_long(start), ctypes.c_long(end - start))
    return ctypes.get_errno() if failed else 0
"""


def test_a_punch_skips_holes_that_the_file_does_not_remember(runner: Runner) -> None:
    runner.output(python(SCATTER + "scatter(64); assert punch(1, 1 << 50) == 0"))
    check = """
# This makes it forget the hole, so that the owner's own bytes are read.
for number in range(64):
    os.pwrite(file, b'y', (number << 44) + 10000)
print([os.pread(file, 5000, number << 44).count(b'x') for number in range(65)])
"""
    assert json.loads(runner.output(python(SCATTER + check))) == [1, *[0] * 63, 5000]


def test_a_signal_ends_a_long_punch(runner: Runner) -> None:
    source = """
scatter(4000)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
error = punch(0, 1 << 50)
signal.setitimer(signal.ITIMER_REAL, 0)
print(error, os.pread(file, 1, 3999 * (1 << 50) // 4000))
"""
    assert runner.output(python(SCATTER + source)) == f"{errno.EINTR} b'x'\n"


def test_a_listing_is_whole_while_its_entries_are_removed(runner: Runner) -> None:
    runner.output(shell("mkdir d; cd d; seq 5000 | xargs touch"))
    source = """
import os
seen = []
for entry in os.scandir('d'):
    seen.append(int(entry.name))
    os.unlink(entry)
assert sorted(seen) == list(range(1, 5001))
os.rmdir('d')
"""
    runner.output(python(source))
    assert runner.output(["ls", "-A"]) == ""


def test_locks_and_shared_mappings_work_between_processes(runner: Runner) -> None:
    source = """
import fcntl, mmap, os
with open('counter', 'wb') as file:
    file.write(bytes(8))
for _ in range(4):
    if os.fork() == 0:
        with open('counter', 'r+b') as file, mmap.mmap(file.fileno(), 8) as shared:
            for _ in range(500):
                fcntl.lockf(file, fcntl.LOCK_EX)
                count = int.from_bytes(shared[:])
                os.sched_yield()
                shared[:] = (count + 1).to_bytes(8)
                fcntl.lockf(file, fcntl.LOCK_UN)
        os._exit(0)
assert [os.wait()[1] for _ in range(4)] == [0] * 4
"""
    runner.output(python(source))
    assert runner.output(python("print(int.from_bytes(open('counter', 'rb').read()))")) == "2000\n"


def test_a_file_with_no_name_can_be_given_one(runner: Runner) -> None:
    source = """
import os
file = os.open('.', os.O_TMPFILE | os.O_WRONLY)
os.write(file, b'kept')
os.link(f'/proc/self/fd/{file}', 'named', src_dir_fd=os.open('.', os.O_RDONLY), follow_symlinks=True)
"""
    runner.output(python(source))
    assert runner.output(shell("sleep 0.2; cat named; stat -c %h named")) == "kept1\n"
