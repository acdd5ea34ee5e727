"""What a file's pages have shown is what is stored, or else the call fails."""

import pytest
from fleet import KEELBOX
from programs import Runner
from test_volume_races import KILL_WRITERS, program

DIRECT_READ = """
MIB = 1 << 20
make('source', b'x' * 16 * MIB)
source, target = os.open('source', os.O_RDONLY | os.O_DIRECT), make('target', bytes(16 * MIB))
view = memoryview(mmap.mmap(target, 0))
def read(view, at):
    if {is_vector}:
        return os.preadv(source, [view], at)
    buffer = (ctypes.c_char * len(view)).from_buffer(view)
    if (done := libc.pread(source, buffer, ctypes.c_long(len(view)), ctypes.c_long(at))) < 0:
        raise OSError(ctypes.get_errno(), '')
    return done
"""


@pytest.mark.bug("B27")
@pytest.mark.parametrize("is_vector", [False, True], ids=["pread", "preadv"])
@pytest.mark.parametrize(
    "disturb",
    [
        "os.ftruncate(target, 17 * MIB), os.ftruncate(target, 16 * MIB)",
        "allocate(target, PUNCH, 16 * MIB - 1, 1)",
    ],
    ids=["truncated", "punched"],
)
def test_a_direct_read_into_a_mapping_is_kept_or_fails(runner: Runner, is_vector: bool, disturb: str) -> None:
    source = f"""
forever(lambda: [{disturb}, time.sleep(0.001)])
for at in [*range(0, 15 * MIB, MIB)] * 5:
    os.pwrite(target, bytes(MIB), at)
    try:
        done = read(view[at:at + MIB], at)
    except OSError as error:
        assert error.errno == errno.EINVAL
        done = 0
    assert os.pread(target, MIB, at).count(b'x') == done
"""
    runner.output(program(DIRECT_READ.format(is_vector=is_vector) + source))


@pytest.mark.bug("B27")
@pytest.mark.parametrize("is_vector", [False, True], ids=["pread", "preadv"])
def test_other_reads_beside_a_mapping_still_work(runner: Runner, is_vector: bool) -> None:
    source = """
for memory in mmap.mmap(-1, MIB), mmap.mmap(target, MIB, mmap.MAP_PRIVATE):
    assert read(memoryview(memory), 0) == MIB and memory[:] == b'x' * MIB
os.posix_fadvise(target, 0, 0, os.POSIX_FADV_DONTNEED)
view = memoryview(mmap.mmap(os.open('target', os.O_RDWR | os.O_DIRECT), 0))
source = os.open('source', os.O_RDONLY)
assert read(view[8 * MIB:9 * MIB], 0) == MIB
"""
    runner.output(program(DIRECT_READ.format(is_vector=is_vector) + source))


@pytest.mark.bug("B27")
def test_a_direct_read_from_outside_the_volume_is_kept_or_fails(runner: Runner) -> None:
    source = f"""
source, wanted = os.open('{KEELBOX}', os.O_RDONLY | os.O_DIRECT), open('{KEELBOX}', 'rb').read(MIB)
forever(lambda: [os.ftruncate(target, 17 * MIB), os.ftruncate(target, 16 * MIB), time.sleep(0.001)])
lost = 0
for at in [*range(0, 16 * MIB, MIB)] * 10:
    os.pwrite(target, bytes(MIB), at)
    try:
        lost += wanted[:read(view[at:at + MIB], 0)] != os.pread(target, MIB, at)
    except OSError as error:
        assert error.errno == errno.EINVAL
print(lost)
"""
    assert runner.output(program(DIRECT_READ.format(is_vector=True) + source)) == "0\n"


@pytest.mark.bug("B28")
@pytest.mark.root
@pytest.mark.parametrize(
    ("mode", "write"),
    [
        ("0o2666", "os.pwrite(file, os.urandom(4096), 0)"),
        ("0o4755", "os.lseek(file, 0, 0), os.sendfile(file, other, next(places) % 4096, 4096)"),
    ],
    ids=["outside its group", "by a copy"],
)
def test_any_killed_write_to_a_set_id_file_is_kept_if_it_shows(runner: Runner, mode: str, write: str) -> None:
    source = f"""
import itertools
file, other, vanished = make('f', bytes(4096)), make('other', os.urandom(8192)), 0
places = itertools.count()
def write():
    os.seteuid(0)
    os.fchmod(file, {mode})
    os.seteuid(1)
    {write}
os.fchown(file, 1, 2)
"""
    assert runner.output(program(source + KILL_WRITERS)) == "0\n"


@pytest.mark.bug("B28")
def test_the_edge_of_a_punch_stays_as_it_was_shown_when_its_page_is_dropped(runner: Runner) -> None:
    source = """
START_WRITE, changed = 2, 0
for number in range(1000):
    file, ready = make(str(number), b'o' * 4096), os.pipe()
    if os.fork() == 0:
        view = mmap.mmap(file, 0)
        os.write(ready[1], view[:1])
        while view[0]:
            pass
        view[100] = 1
        libc.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(4096), START_WRITE)
        os._exit(0)
    os.read(ready[0], 1)
    assert allocate(file, PUNCH, 0, 512) == 0
    os.wait()
    shown = os.pread(file, 1, 100)
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED) if number % 2 else os.ftruncate(file, 8192)
    changed += shown != os.pread(file, 1, 100)
    for handle in file, *ready:
        os.close(handle)
print(changed)
"""
    assert runner.output(program(source)) == "0\n"


@pytest.mark.bug("B29")
def test_a_kill_may_fail_another_processs_write_but_its_bytes_are_kept(runner: Runner) -> None:
    source = """
file, errors, ready = make('f', bytes(1 << 20)), set(), os.pipe()
libc.mmap.restype = ctypes.c_void_p
def store():
    start = libc.mmap(None, 1 << 20, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0)
    ctypes.memset(start, 1, 1 << 20)
    os.write(ready[1], b'x')
    libc.munmap(ctypes.c_void_p(start), 1 << 20)
    time.sleep(1)
for turn in range(200):
    time.sleep(0.011)
    child = forever(store)
    os.read(ready[0], 1)
    calls = open(f'/proc/{child}/syscall')
    for _ in range(1000):
        if not os.pread(calls.fileno(), 9, 0).startswith(b'running'):
            break
    os.kill(child, signal.SIGKILL)
    os.wait()
    byte = bytes([turn + 2])
    if libc.pwrite(file, byte, ctypes.c_long(1), ctypes.c_long(4096)) != 1:
        errors.add(ctypes.get_errno())
    assert os.pread(file, 1, 4096) == byte
import errno
print(errors - {errno.EINTR, errno.EIO})
"""
    assert runner.output(program(source)) == "set()\n"
    assert runner.output(program("print(open('f', 'rb').read()[4096])")) == "201\n"


@pytest.mark.bug("B28")
def test_punches_and_stores_do_not_wait_for_each_other(runner: Runner) -> None:
    """Two pins that waited in vain would take 2 s."""
    source = """
file, stalls = make('f', b'o' * 16384), 0
view = mmap.mmap(file, 0)
forever(lambda: [view.__setitem__(slice(0, 16384, 4096), b'ssss'), time.sleep(0.001)])
for _ in range(1000):
    began = time.monotonic()
    assert allocate(file, PUNCH, 100, 9000) == 0
    stalls += time.monotonic() - began > 1
    assert stalls < 3
"""
    runner.output(program(source))


@pytest.mark.bug("B212")
def test_many_punches_at_once_need_no_more_descriptors_than_the_run_has(runner: Runner) -> None:
    source = """
import threading
from concurrent.futures import ThreadPoolExecutor
files, together = [make(str(number), b'x' * 20000) for number in range(400)], threading.Barrier(400)
def punch(file):
    together.wait()
    assert not any(allocate(file, PUNCH, 5, 5000) for _ in range(5))
with ThreadPoolExecutor(400) as pool:
    list(pool.map(punch, files))
"""
    runner.output(program(source), wrapper=["prlimit", "--nofile=1024"])
