"""The kernel's caches show nothing that was not stored, and hide nothing that was."""

import os
import re
import signal
import time
from pathlib import Path

import pytest
from fleet import running
from programs import PATIENCE, Runner, eventually, python, read_line

MIB = 1 << 20
LOST = 75
UNPRIVILEGED = ["setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"] if os.geteuid() == 0 else []

PRELUDE = """
import errno, mmap, os, subprocess, time
def make(name, size, fill=None):
    file = os.open(name, os.O_CREAT | os.O_RDWR)
    os.ftruncate(file, size) if fill is None else os.write(file, fill * size)
    return file
def use_up_the_quota():
    file = os.open('filler', os.O_CREAT | os.O_WRONLY)
    for size in [65536, 512]:
        try:
            while True:
                os.write(file, bytes(size))
        except OSError as error:
            assert error.errno == errno.ENOSPC
def spawn(work):
    if (child := os.fork()) == 0:
        work()
        os._exit(0)
    return child
"""


def program(source: str) -> list[str]:
    return python(PRELUDE + source)


def stored_count(runner: Runner, name: str = "f") -> int:
    return int(runner.output(python(f"print(int.from_bytes(open('{name}', 'rb').read(8)))")))


@pytest.mark.parametrize("read", ["os.pread(reader, 8, 0)", "view[:8]"], ids=["read", "mapped"])
def test_bytes_that_another_process_has_printed_are_kept(runner: Runner, read: str) -> None:
    """The quota is full, so the write is under way for two round trips."""
    source = f"""
file = make('f', 65535, b'\\0')
reader = os.open('f', os.O_RDONLY)
view = mmap.mmap(reader, 0, prot=mmap.PROT_READ)
def write():
    for count in range(1, 1 << 60):
        os.pwrite(file, count.to_bytes(8) * 8192, 0)
use_up_the_quota()
spawn(write)
end = time.monotonic() + 0.5
while time.monotonic() < end and not any({read}):
    pass
print(int.from_bytes({read}))
time.sleep(600)
"""
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "4MiB")
    with runner.start(program(source)) as run:
        printed = int(read_line(run.stdout))
    assert stored_count(runner) >= printed


@pytest.mark.parametrize("flags", ["os.O_WRONLY", "os.O_RDWR"])
def test_refused_bytes_are_never_read(runner: Runner, flags: str) -> None:
    source = f"""
make('f', 65536, b'o')
reader, writer = os.open('f', os.O_RDONLY), os.open('f', {flags})
assert os.pread(reader, 65536, 0) == b'o' * 65536
use_up_the_quota()
for offset, size in [(0, 65537), (65000, 3000), (65536, 8192)]:
    try:
        os.pwrite(writer, b'n' * size, offset)
    except OSError as error:
        print(error.errno)
    assert os.pread(reader, 131072, 0) == b'o' * 65536
os.ftruncate(writer, 131072)
assert os.pread(reader, 131072, 0) == b'o' * 65536 + bytes(65536)
"""
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "4MiB")
    assert runner.output(program(source)).split() == ["28"] * 3


def test_a_reader_keeps_up_with_a_writer(runner: Runner) -> None:
    """A reader fills the page cache while a write is under way, and must not be left with the old bytes."""
    source = """
file = make('f', 8)
def read():
    reader = os.open('f', os.O_RDONLY)
    while True:
        os.pread(reader, 1 << 16, 0)
readers = [spawn(read) for _ in range(2)]
reader = os.open('f', os.O_RDONLY)
for count in range(1, 1000):
    for offset in [0, 8 * count]:
        os.pwrite(file, count.to_bytes(8), offset)
        assert os.pread(reader, 8, offset) == count.to_bytes(8), (count, offset)
"""
    runner.output(program(source))


def test_a_listing_is_current_beside_other_listings(runner: Runner) -> None:
    source = """
os.mkdir('d')
names = {f'old-{number}' for number in range(300)}
for name in names:
    os.close(make(f'd/{name}', 0))
def browse():
    while True:
        os.listdir('d')
for _ in range(3):
    spawn(browse)
for number in range(400):
    os.close(make(f'd/new-{number}', 0))
    assert set(os.listdir('d')) == names | {f'new-{number}'}
    os.unlink(f'd/new-{number}')
    assert set(os.listdir('d')) == names
"""
    runner.output(program(source))


@pytest.mark.parametrize("wrapper", [[], UNPRIVILEGED], ids=["as is", "unprivileged"])
@pytest.mark.parametrize(
    "setup",
    [
        "view = mmap.mmap(file, 0)",
        "open('f', 'rb').read(); os.close(file); view = mmap.mmap(os.open('f', os.O_RDWR), 0)",
        "view = mmap.mmap(file, 0); open('f', 'rb').read()",
        "view = mmap.mmap(file, 0); os.rename('f', 'g'); os.link('g', 'f'); os.unlink('g'); os.chmod('.', 0)",
    ],
    ids=["plain", "cached before", "cached by another handle", "moved and locked away"],
)
def test_output_waits_for_stores(runner: Runner, setup: str, wrapper: list[str]) -> None:
    source = f"""
file = make('f', 8192, b'\\0')
{setup}
for count in range(1, 4):
    view[:8] = count.to_bytes(8)
    print(count)
    input()
"""
    with runner.start(program(source), wrapper=wrapper) as run:
        assert run.stdin
        run.stdin.write(b"\n")
        assert [read_line(run.stdout) for _ in range(2)] == ["1\n", "2\n"]
        run.stdin.write(b"\n")
        assert read_line(run.stdout) == "3\n"
        # A takeover, so that nothing is written back on the way out.
        assert stored_count(runner) == 3


def test_every_printed_store_survives_a_kill_under_load(runner: Runner) -> None:
    source = """
def count(name):
    while True:
        with open(name, 'r+b') as file, mmap.mmap(file.fileno(), 0) as view:
            for _ in range(50):
                view[:8] = (number := int.from_bytes(view[:8]) + 1).to_bytes(8)
                os.write(1, f'{name} {number}\\n'.encode())
for name in 'abcd':
    os.close(make(name, 8))
    spawn(lambda: count(name))
os.wait()
"""
    for lines in [1, 300, 5000]:
        with runner.start(program(source)) as run:
            printed = "".join(read_line(run.stdout) for _ in range(lines))
            run.kill()
            printed += run.communicate()[0].decode()
        assert printed.count("\n") >= lines
        for name, number in dict(re.findall(r"(\w) (\d+)\n", printed)).items():
            assert stored_count(runner, name) >= int(number)


def test_stores_are_kept_though_nothing_is_printed(runner: Runner) -> None:
    """They use up room, which another volume can watch."""
    source = (
        "view = mmap.mmap(make('f', 8 << 20), 0); print(); input(); view.write(os.urandom(8 << 20)); input()"
    )
    used = "import os; it = os.statvfs('.'); print((it.f_blocks - it.f_bfree) * it.f_frsize)"
    with runner.start(program(source)) as run:
        assert read_line(run.stdout) == "\n" and run.stdin
        run.stdin.write(b"\n")
        eventually(lambda: int(runner.output(python(used), "--volume", "other")) >= 8 * MIB)


@pytest.mark.parametrize("seed", range(2))
def test_every_view_agrees_with_what_was_stored(runner: Runner, seed: int) -> None:
    """Each process owns every fourth cell, and changes and reads it in any way, between barriers."""
    source = f"""
import random
CELLS = 4096
file = make('f', 8 * CELLS)
def work(me):
    rng, cells = random.Random({seed} * 4 + me), dict.fromkeys(range(8 * me, 8 * CELLS, 32), bytes(8))
    view, reader, offsets = mmap.mmap(file, 0), os.open('f', os.O_RDONLY), list(cells)
    for step in range(1500):
        at = rng.choice(offsets)
        assert rng.choice([view[at:at + 8], os.pread(rng.choice([file, reader]), 8, at)]) == cells[at]
        cells[at] = rng.randbytes(8)
        if rng.randrange(2):
            view[at:at + 8] = cells[at]
        else:
            os.pwrite(file, cells[at], at)
        os.write(1, f'{{at}} {{cells[at].hex()}}\\n'.encode())
for me in range(4):
    spawn(lambda: work(me))
assert [os.wait()[1] for _ in range(4)] == [0] * 4
"""
    printed = dict(line.split() for line in runner.output(program(source)).splitlines())
    stored = bytes.fromhex(runner.output(python("print(open('f', 'rb').read().hex())")))
    assert {at: stored[int(at) :][:8].hex() for at in printed} == printed


def test_printed_stores_survive_the_loss_of_their_host(tmp_path: Path) -> None:
    source = """
view = mmap.mmap(make('f', 8), 0)
for count in range(1, 1 << 60):
    view[:8] = count.to_bytes(8)
    print(count)
    time.sleep(0.001)
"""
    with running(tmp_path, "--hosts", "3", "--tenants", "1") as fleet:
        runner = Runner(fleet, fleet.tenants[0])
        with runner.start(program(source)) as run:
            for count in range(1, 1000):
                assert int(read_line(run.stdout)) == count
                if count == 300:
                    fleet.hosts[runner.tenant.host]["pid"].send_signal(signal.SIGKILL)
            stored = stored_count(runner)
            later = run.communicate(timeout=PATIENCE)[0].split(b"\n")[:-1]
        assert run.returncode == LOST and stored >= count + len(later)


def test_stores_of_processes_that_end_with_the_command_are_kept(runner: Runner) -> None:
    source = """
file, (done, tell) = make('f', 32 << 20), os.pipe()
def store():
    view = mmap.mmap(file, 0)
    view.write(b'x' * (32 << 20))
    os.write(tell, b'.')
    time.sleep(600)
spawn(store)
os.read(done, 1)
os._exit(0)
"""
    runner.output(program(source))
    assert runner.output(python("print(open('f', 'rb').read().count(b'x'))")) == f"{32 * MIB}\n"


@pytest.mark.parametrize(
    "copy", ["cp f copy", "tar cSf /tmp/f.tar f; tar xOf /tmp/f.tar > copy"], ids=["cp", "tar"]
)
def test_a_sparse_file_is_copied_with_its_stores(runner: Runner, copy: str) -> None:
    """The copier starts first, since closing an inherited descriptor would write the store back."""
    source = f"""
copier = subprocess.Popen('read go; {copy}', shell=True, stdin=subprocess.PIPE)
file = make('f', 16 << 20)
assert os.stat('f').st_blocks == 0
view = mmap.mmap(file, 0)
view[10 << 20] = 7
copier.communicate(b'\\n')
assert open('copy', 'rb').read() == bytes(10 << 20) + b'\\7' + bytes((6 << 20) - 1)
view.close()
os.close(file)
while os.stat('f').st_blocks != 8:
    time.sleep(0.01)
"""
    runner.output(program(source))


def test_a_store_does_not_undo_a_write_beside_it(runner: Runner) -> None:
    source = """
file = make('f', 4096, b'\\0')
view = mmap.mmap(file, 0)
def store():
    while True:
        view[2048] = 1
for _ in range(2):
    spawn(store)
for count in range(1, 2000):
    os.pwrite(file, count.to_bytes(8), 0)
    assert view[:8] == os.pread(file, 8, 0) == count.to_bytes(8)
    view[:8] = bytes(8)
    assert os.pread(file, 8, 0) == bytes(8)
"""
    runner.output(program(source))


@pytest.mark.parametrize("ending", ["pass", "print('stored')", "view.flush(); print('stored')", "input()"])
def test_a_store_past_the_quota_ends_the_run(runner: Runner, ending: str) -> None:
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "4MiB")
    source = f"view = mmap.mmap(make('f', 8 << 20), 0); view.write(b'x' * (8 << 20)); {ending}"
    with runner.start(program(source)) as run:
        assert run.wait(PATIENCE) == LOST
        output, errors = run.communicate()
    assert output == b"" and b"shared mapping" in errors and b"quota" in errors


def test_a_store_over_data_needs_no_room(runner: Runner) -> None:
    """Or a database could not be opened to delete from it."""
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "4MiB")
    runner.output(
        program("f = make('f', 65536, b'o'); use_up_the_quota(); mmap.mmap(f, 0)[:8] = (5).to_bytes(8)")
    )
    assert stored_count(runner) == 5


def test_a_deleted_file_that_was_mapped_gives_its_room_back(runner: Runner) -> None:
    source = """
file = make('f', 8 << 20, b'o')
view = mmap.mmap(file, 0)
os.unlink('f')
view[0] = 1
print(os.listdir('.'))
input()
view.close()
os.close(file)
while (space := os.statvfs('.')).f_blocks - space.f_bfree > 256:
    time.sleep(0.05)
print('free')
"""
    with runner.start(program(source)) as run:
        assert read_line(run.stdout) == "[]\n" and run.stdin
        run.stdin.write(b"\n")
        assert read_line(run.stdout) == "free\n"


def test_a_run_that_is_killed_while_it_collects_stores_ends(runner: Runner) -> None:
    source = """
view = mmap.mmap(make('f', 16 << 20), 0)
while True:
    view[::4096] = os.urandom(4096)
    print()
"""
    for delay in [0, 0.01, 0.03, 0.1]:
        with runner.start(program(source)) as run:
            assert read_line(run.stdout) == "\n"
            time.sleep(delay)
            run.kill()
            run.wait(PATIENCE)


def test_a_write_that_drops_a_set_id_bit_shows_it(runner: Runner) -> None:
    script = "touch f; chmod 4755 f; stat -c %a f; echo x >> f; stat -c %a f"
    command = ["setpriv", "--bounding-set=-fsetid"] if os.geteuid() == 0 else []
    assert runner.output([*command, "sh", "-ec", script]).split() == ["4755", "755"]


@pytest.mark.parametrize("onlookers", [0, 2])
def test_blocks_are_exact_after_every_write(runner: Runner, onlookers: int) -> None:
    source = f"""
import os
file, blocks = os.open('log', os.O_WRONLY | os.O_CREAT), 0
for _ in range({onlookers}):
    if os.fork() == 0:
        while os.stat('log'):
            os.sched_yield()
for turn in range(500):
    for _ in range(1 + turn % 3):
        blocks += os.write(file, b'x' * 4096) // 4096
    assert os.fstat(file).st_blocks == 8 * blocks
    if turn == 250:
        os.ftruncate(file, 1 << 30)
"""
    runner.output(python(source))


def test_a_large_write_gets_the_room_of_a_file_that_was_just_deleted(runner: Runner) -> None:
    """The output keeps the collector waiting for the written file's lock, and it has the deleted one open."""
    source = """
import os, time
if os.fork() == 0:
    while os.write(2, b'.'):
        time.sleep(0.0005)
data = bytes(120 << 20)
others = [os.open(str(name), os.O_CREAT | os.O_WRONLY) for name in range(900)]
files = [os.open(name, os.O_CREAT | os.O_WRONLY) for name in 'abc']
for name, file in zip('abc', files):
    assert os.write(file, data) == len(data)
    os.unlink(name)
    os.close(file)
"""
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "230MiB")
    status, _, errors = runner.finish(python(source))
    assert status == 0, errors.replace(".", "")
