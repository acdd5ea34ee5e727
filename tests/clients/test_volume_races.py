"""Races between a file's pages, its stored bytes, and the collecting of the one into the other."""

import errno
import os
import resource

import pytest
from programs import Runner, faking, python, read_line

PRELUDE = """
import ctypes, errno, fcntl, mmap, os, signal, time
libc = ctypes.CDLL(None, use_errno=True)
PUNCH, ZERO = 3, 16
def make(name, content):
    file = os.open(name, os.O_CREAT | os.O_RDWR)
    assert os.write(file, content) == len(content)
    return file
def forever(work):
    if (child := os.fork()) == 0:
        while True:
            work()
    return child
def allocate(file, mode, start, length):
    failed = libc.fallocate(file, mode, ctypes.c_long(start), ctypes.c_long(length))
    return ctypes.get_errno() if failed else 0
def free_bytes():
    return (it := os.statvfs('.')).f_bavail * it.f_frsize
"""
# Kills `write` again and again, and counts the times that what `file` showed was not stored.
KILL_WRITERS = """
for turn in range(600):
    child = forever(write)
    time.sleep(0.002 + turn / 1e6)
    os.kill(child, signal.SIGKILL)
    os.wait()
    shown = os.pread(file, 8, 0)
    os.fsync(file)
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    vanished += shown != os.pread(file, 8, 0)
print(vanished)
"""


def program(source: str) -> list[str]:
    return python(PRELUDE + source)


def test_a_read_into_a_mapping_is_kept_while_another_process_maps_the_file(runner: Runner) -> None:
    source = """
source, target = make('source', b'x' * (16 << 20)), make('target', b'')
os.ftruncate(target, 16 << 20)
forever(lambda: mmap.mmap(target, 0).close())
view = memoryview(mmap.mmap(target, 0))
for at in range(0, 16 << 20, 1 << 20):
    assert os.preadv(source, [view[at:at + (1 << 20)]], at) == 1 << 20
"""
    runner.output(program(source))
    assert runner.output(python("print(open('target', 'rb').read().count(b'x'))")) == f"{16 << 20}\n"


@pytest.mark.parametrize("seen_after", ["each punch", "a close"])
def test_a_store_into_a_punch_is_kept_only_if_it_shows(runner: Runner, seen_after: str) -> None:
    source = f"""
PAGES, START_WRITE, is_one_file = 300, 2, {seen_after == "each punch"}
shown = bytearray()
for number in range(PAGES):
    if number == 0 or not is_one_file:
        file = make(str(number), b'o' * 4096 * (PAGES if is_one_file else 1))
    at, view, ready = 4096 * number * is_one_file, mmap.mmap(file, 0), os.pipe()
    view.madvise(mmap.MADV_RANDOM)
    if os.fork() == 0:
        os.write(ready[1], view[at:at + 1])
        while view[at]:
            pass
        view[at + 100] = 1
        if number % 2:
            libc.sync_file_range(file, ctypes.c_long(at), ctypes.c_long(4096), START_WRITE)
        os._exit(0)
    os.read(ready[0], 1)
    assert allocate(file, PUNCH, at, 512) == 0
    os.wait()
    shown += os.pread(file, 1, at + 100)
    view.close()
    for handle in [*ready, *([] if is_one_file else [file])]:
        os.close(handle)
print(shown.hex())
"""
    shown = runner.output(program(source))
    check = """
names = sorted(os.listdir(), key=int)
print(b''.join(open(name, 'rb').read()[100::4096] for name in names).hex())
"""
    assert runner.output(program(check)) == shown


def test_a_killed_write_to_a_set_id_file_is_kept_if_it_shows(runner: Runner) -> None:
    source = """
file, vanished = make('f', bytes(4096)), 0
if os.geteuid() == 0 and '4294967295' in open('/proc/self/uid_map').read():
    os.fchown(file, 1, 1)
    os.fchmod(file, 0o4755)
    os.pwrite(file, b'x', 0)
    assert os.fstat(file).st_mode & 0o7777 == 0o4755
    os.setuid(1)
os.fchmod(file, 0o4755)
assert os.pread(file, 1, 4096) == b'' and os.fstat(file).st_mode & 0o7777 == 0o4755
os.pwrite(file, b'x', 0)
assert os.fstat(file).st_mode & 0o7777 == 0o755
def write():
    os.fchmod(file, 0o4755)
    os.pwrite(file, os.urandom(4096), 0)
"""
    assert runner.output(program(source + KILL_WRITERS)) == "0\n"


@pytest.mark.parametrize("mode", ["PUNCH", "ZERO"])
def test_a_store_does_not_undo_a_punch_beside_it(runner: Runner, mode: str) -> None:
    source = f"""
PAGES, START_WRITE = 1000, 2
file, page = make('f', b'o' * 4096 * PAGES), mmap.mmap(-1, 8)
view = mmap.mmap(file, 0)
view.madvise(mmap.MADV_RANDOM)
def store():
    at = 4096 * int.from_bytes(page[:])
    # A store after the punch would put the page right again.
    if view[at]:
        view[at + 2000] = 1
        libc.sync_file_range(file, ctypes.c_long(at), ctypes.c_long(4096), START_WRITE)
forever(store)
for number in range(PAGES):
    page[:] = number.to_bytes(8)
    assert allocate(file, {mode}, 4096 * number, 512) == 0
"""
    runner.output(program(source))
    check = "it = open('f', 'rb').read(); print(sum(any(it[at:at + 512]) for at in range(0, len(it), 4096)))"
    assert runner.output(python(check)) == "0\n"


def test_a_punch_leaves_the_other_pages_of_an_unmapped_file_in_the_cache(runner: Runner) -> None:
    source = """
file, CACHESTAT = make('f', b'o' * 4096 * 100), 451
assert allocate(file, PUNCH, 5000, 4096) == 0
counts = (ctypes.c_uint64 * 5)()
assert libc.syscall(CACHESTAT, file, (ctypes.c_uint64 * 2)(), counts, 0) == 0
print(counts[0], os.pread(file, 1 << 20, 0).count(0))
"""
    assert runner.output(program(source)) == "100 4096\n"


def test_a_mapping_never_lags_a_write(runner: Runner) -> None:
    source = """
file = make('f', bytes(8192))
view = mmap.mmap(file, 4096)
forever(lambda: view[0])
for count in range(1, 2000):
    os.pwrite(file, count.to_bytes(8), 0)
    assert view[:8] == count.to_bytes(8)
os.pwrite(file, b'x', 5000)
view[800] = 1
"""
    runner.output(program(source))
    assert runner.output(python("print(int.from_bytes(open('f', 'rb').read(8)))")) == "1999\n"


def test_a_reader_that_follows_a_file_gets_only_its_lines(runner: Runner) -> None:
    source = """
make('log', b'')
reader, writer = os.open('log', os.O_RDONLY), os.open('log', os.O_WRONLY | os.O_APPEND)
forever(lambda: os.write(writer, b'line\\n'))
seen = bytearray()
while len(seen) < 50000:
    seen += os.read(reader, 4096)
print(seen.count(0))
"""
    assert runner.output(program(source)) == "0\n"


def test_what_shows_of_a_killed_writer_is_kept(runner: Runner) -> None:
    source = """
for number in range(100):
    file, counts = make(str(number), bytes(4096)), iter(range(1, 1 << 60))
    writer = forever(lambda: os.pwrite(file, next(counts).to_bytes(8) * 512, 0))
    while not any(os.pread(file, 8, 0)):
        time.sleep(0.001)
    os.kill(writer, signal.SIGKILL)
    os.wait()
    print(os.pread(file, 8, 0).hex())
    os.close(file)
"""
    seen = runner.output(program(source))
    assert runner.output(python("for n in range(100): print(open(str(n), 'rb').read(8).hex())")) == seen


@pytest.mark.parametrize("flags", ["os.O_RDWR", "os.O_WRONLY"])
def test_an_interrupted_punch_shows_what_it_has_done(runner: Runner, flags: str) -> None:
    show = "print([os.pread(reader, 1, number << 36) for number in range(1000)], os.stat('f').st_size)"
    source = f"""
file, reader = os.open('f', os.O_CREAT | {flags}), os.open('f', os.O_RDONLY)
for number in range(1000):
    os.pwrite(file, b'x' * 4096, number << 36)
    assert os.pread(reader, 1, number << 36) == b'x'
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
print(allocate(file, ZERO, 0, 1 << 50))
signal.setitimer(signal.ITIMER_REAL, 0)
{show}
"""
    error, seen = runner.output(program(source)).splitlines()
    assert int(error) == errno.EINTR
    assert runner.output(program(f"reader = os.open('f', os.O_RDONLY); {show}")) == seen + "\n"


def test_more_files_may_be_mapped_than_one_process_may_open(runner: Runner) -> None:
    source = """
libc.mmap.restype = ctypes.c_void_p
for number in range(400):
    file = make(str(number), bytes(8))
    ctypes.memset(libc.mmap(None, 8, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0), 1, 1)
    os.close(file)
print('stored')
"""
    limit = {"preexec_fn": lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))}
    assert runner.output(program(source), **limit) == "stored\n"
    assert runner.output(python("print(sum(open(str(n), 'rb').read()[0] for n in range(400)))")) == "400\n"


@pytest.mark.parametrize("before", ["pass", "time.sleep(0.7)"], ids=["at once", "after a collection"])
def test_a_lease_on_a_mapped_file_is_left_alone(runner: Runner, before: str) -> None:
    source = f"""
file = make('f', bytes(8))
view = mmap.mmap(file, 0)
view[0] = 1
{before}
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
view[0] = 2
print('stored')
time.sleep(0.7)
assert fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK
"""
    assert runner.output(program(source)) == "stored\n"


def test_a_time_that_was_set_outlasts_earlier_stores(runner: Runner) -> None:
    source = """
view = mmap.mmap(make('f', bytes(8)), 0)
view[0] = 1
os.utime('f', (5, 5))
view.close()
print(os.stat('f').st_mtime)
"""
    assert runner.output(program(source)) == "5.0\n"
    assert runner.output(["stat", "-c", "%Y", "f"]) == "5\n"


def test_times_are_kept_as_they_were_shown(runner: Runner) -> None:
    show = "print([((it := os.stat(name)).st_mtime_ns, it.st_ctime_ns) for name in 'abcd'])"
    source = f"""
a, b, c, d = (make(name, bytes(8192)) for name in 'abcd')
made = os.stat(a).st_mtime_ns
time.sleep(0.05)
mmap.mmap(a, 0)[0] = 1
os.pwrite(b, b'x', 0)
os.ftruncate(c, 1)
allocate(d, PUNCH, 0, 1)
assert all(os.stat(name).st_mtime_ns > made for name in 'abcd')
{show}
"""
    assert runner.output(program(source)) == runner.output(program(show))


@pytest.mark.parametrize("size", [1 << 20, 24 << 20])
def test_df_shows_the_room_of_a_file_that_has_just_been_deleted(runner: Runner, size: int) -> None:
    source = f"""
before = free_bytes()
for _ in range(3):
    file = make('f', b'o' * {size})
    with mmap.mmap(file, 0) as view:
        view[0] = 1
        libc.syncfs(file)
    assert free_bytes() <= before - {size}
    os.close(file)
    os.unlink('f')
    assert free_bytes() > before - 65536
"""
    runner.output(program(source))


def test_stores_whose_descriptor_is_closed_are_kept_at_the_end(runner: Runner) -> None:
    """They are scattered, so that they make more writes than the kernel sends at once."""
    source = """
libc.mmap.restype = ctypes.c_void_p
file = make('f', b'')
os.ftruncate(file, 16 << 20)
start = libc.mmap(None, 16 << 20, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0)
os.close(file)
for at in range(0, 16 << 20, 8192):
    ctypes.memset(start + at, 1, 1)
os._exit(0)
"""
    runner.output(program(source))
    assert runner.output(python("print(sum(open('f', 'rb').read()[::8192]))")) == "2048\n"


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_WRONLY | os.O_APPEND])
def test_a_full_quota_refuses_writes_and_nothing_else(runner: Runner, flags: int) -> None:
    source = f"""
make('f', b'o' * 5000)
file = os.open('f', {flags})
def refused(write):
    try:
        write()
    except OSError as error:
        return error.errno == errno.ENOSPC
assert refused(lambda: os.write(file, bytes(8 << 20)))
filler = make('filler', b'')
while not refused(lambda: os.write(filler, bytes(4096))):
    pass
for disturb in [lambda: os.stat('f'), lambda: os.chmod('f', 0o600), lambda: os.ftruncate(file, 5000)]:
    disturb()
    assert refused(lambda: os.write(file, bytes(65536))) and refused(lambda: os.writev(file, [bytes(65536)]))
    assert os.lseek(file, 0, os.SEEK_END) == 5000
    assert {flags} != os.O_RDWR or os.pread(file, 9000, 0) == b'o' * 5000
os.ftruncate(filler, 0)
os.write(file, b'n')
"""
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, "4MiB")
    runner.output(program(source))
    assert runner.output(["cat", "f"]) == "o" * 5000 + "n"


def test_a_kernel_whose_syncs_collect_nothing_is_refused(runner: Runner) -> None:
    """A filter makes `fdatasync` succeed at once. The run that has the volume goes on."""
    kernel = faking({"x86_64": 75, "aarch64": 83}, 0)
    with runner.start(["sh", "-c", "echo ready; cat"]) as holder:
        assert read_line(holder.stdout) == "ready\n"
        status, _, errors = runner.finish(["true"], wrapper=kernel)
        assert status == 125 and "not be safe on this kernel: a sync does not collect" in errors
        assert holder.communicate(b"alive")[0] == b"alive" and holder.returncode == 0
