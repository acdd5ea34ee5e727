"""What volumes may take of a tenant's quota, a host's disk and its memory."""

import os
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest
from disks import Disk
from fleet import LEVEL
from lab import Lab, Labs
from programs import PATIENCE, Runner, python, read_line, shell
from raw import Resp
from run_lab import MIB, children, direct, proxied
from waiting import eventually, within


def connect(lab: Lab, receive_buffer: int = 0) -> Resp:
    client = lab.connect(lab.tenants[0], receive_buffer=receive_buffer)
    assert str(client("KEELBOX.VOLUMES", LEVEL)).startswith("OK ")
    return client


def frame(body: bytes) -> bytes:
    return struct.pack(">I", len(body)) + body


def reply(client: Resp) -> bytes:
    return client.read(struct.unpack(">I", client.read(4))[0])


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


@pytest.mark.bug("B59")
def test_lists_that_nobody_reads_stay_within_the_hosts_memory(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]

    def ask(request: bytes) -> bytes:
        with closing(connect(lab)) as client:
            client.send(frame(request))
            return reply(client)

    open_request, list_request = b"\0\x40%064d%b\0", b"\5"
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda number: ask(open_request % (number, os.urandom(16))), range(1000)))
    assert len(ask(list_request)) > 64_000
    before = lab.resident_mib(tenant.host)

    def uncharged_mib() -> float:
        charged = lab.metric(tenant.host, "keelbox_shares_bytes") / (1 << 20)
        return lab.resident_mib(tenant.host) - before - charged

    with ExitStack() as unread:
        clients = [unread.enter_context(closing(connect(lab, receive_buffer=4096))) for _ in range(40)]
        for client in clients:
            client.send(frame(list_request) * 4000)
        assert not within(15, lambda: uncharged_mib() > 200, pause=0.5)
    assert lab.resident_mib(tenant.host, "VmHWM") < 1024


def set_quota(runner: Runner, size: str) -> None:
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, size)


def write_while_the_quota_is_lowered(lab: Lab, name: str, mebibytes: int, quota: str) -> int:
    """Every write has succeeded before the owner hears of any. Gives the status."""
    source = f"""
import os
file = os.open('{name}', os.O_CREAT | os.O_WRONLY)
print('up')
input()
for _ in range({mebibytes}):
    os.write(file, b'x' * {MIB})
"""
    runner = proxied(lab)
    set_quota(runner, "1GiB")
    with runner.start(python(source)) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        [sandbox] = children(run.pid)
        runner.proxies[0].flowing.clear()
        run.stdin.write(b"\n")
        eventually("the program ends", lambda: not children(sandbox))
        set_quota(runner, quota)
        runner.proxies[0].flowing.set()
        return run.wait(PATIENCE)


@pytest.mark.bug("B30")
def test_an_overdraft_that_has_ended_does_not_count_again(labs: Labs) -> None:
    """Each overdraws by 80 MiB, and the raised quota ends that."""
    lab = labs.start()
    assert [write_while_the_quota_is_lowered(lab, name, 80, "1MiB") for name in "abcd"] == [0] * 4
    assert direct(lab).output(["stat", "-c", "%s", *"abcd"]).split() == [str(80 * MIB)] * 4


# Prints what each thread's write gave, and then the sizes.
WRITERS = """
import errno, os, threading
from concurrent.futures import ThreadPoolExecutor
data, together = b'x' * ({mebibytes} << 20), threading.Barrier({threads})
def save(number):
    file = os.open(str(number), os.O_CREAT | os.O_RDWR)
    os.ftruncate(file, {size})
    together.wait()
    try:
        assert {write} == len(data)
    except OSError as error:
        assert error.errno == errno.ENOSPC and os.fstat(file).st_size == {size}
        assert not any(os.pread(file, 9, 0))
        return 0
    return 1
with ThreadPoolExecutor({threads}) as pool:
    print(sum(pool.map(save, range({threads}))))
"""
WRITE, WRITEV = "os.write(file, data)", "os.writev(file, [b'', data])"


@pytest.mark.bug("B79")
@pytest.mark.parametrize(
    ("write", "size"), [(WRITE, 0), (WRITEV, 0), (WRITE, 1 << 30)], ids=["write", "writev", "into a hole"]
)
def test_one_large_write_past_the_quota_is_refused(runner: Runner, write: str, size: int) -> None:
    set_quota(runner, "300MiB")
    assert runner.output(python(WRITERS.format(mebibytes=600, threads=1, size=size, write=write))) == "0\n"


@pytest.mark.bug("B79")
@pytest.mark.root
def test_one_large_write_that_no_disk_can_take_is_refused(labs: Labs) -> None:
    lab = labs.start(disks={f"host-{number}": Disk("tmpfs", 300) for number in range(3)})
    with direct(lab).start(python(WRITERS.format(mebibytes=400, threads=1, size=0, write=WRITE))) as run:
        assert run.communicate(timeout=PATIENCE)[0] == b"0\n" and run.returncode == 0


@pytest.mark.bug("B115")
@pytest.mark.parametrize(("quota", "fit"), [("32MiB", 3), ("95MiB", 9)])
def test_writers_that_reach_the_quota_together_are_refused(runner: Runner, quota: str, fit: int) -> None:
    set_quota(runner, quota)
    assert runner.output(python(WRITERS.format(mebibytes=10, threads=32, size=0, write=WRITE))) == f"{fit}\n"


@pytest.mark.bug("B79")
@pytest.mark.root
def test_tenants_that_fill_a_disk_together_are_all_refused(labs: Labs) -> None:
    source = """
import errno, os
file = os.open('fill', os.O_CREAT | os.O_WRONLY)
print('up')
input()
try:
    while True:
        os.write(file, b'x' * (256 << 10))
except OSError as error:
    assert error.errno == errno.ENOSPC
os.close(file)
os.unlink('fill')
"""
    lab = labs.start(tenants=16, disks={f"host-{number}": Disk("tmpfs", 300) for number in range(3)})
    runs = [labs.enter_context(Runner(lab, tenant).start(python(source))) for tenant in lab.tenants]
    assert [read_line(run.stdout) for run in runs] == ["up\n"] * 16
    for run in runs:
        assert run.stdin is not None
        run.stdin.write(b"\n")
    within(PATIENCE, lambda: all(run.poll() is not None for run in runs))
    assert [run.poll() for run in runs] == [0] * 16


@pytest.mark.bug("B94")
@pytest.mark.timeout(900)
@pytest.mark.flood
def test_a_huge_file_can_be_truncated_and_written_at_its_old_end(labs: Labs) -> None:
    """Its extents are made through the protocol, which is many times quicker than through a mount."""
    lab, changes, steps = labs.start(hosts=1), 1125, 2048
    runner, size = direct(lab), changes * steps * 4096
    inode = int(runner.output(shell(f"truncate -s {size} log; stat -c %i log")))
    with closing(connect(lab)) as client:
        open_request, anchored = b"\0\4main" + os.urandom(16), 0
        client.send(frame(open_request + b"\0"))
        # The reply has its kind, the session that holds the volume, and whether that is connected.
        client.send(frame(open_request + reply(client)[1:-1]))
        assert reply(client)[0] == anchored
        for change in range(changes):
            offsets = range(change * steps * 4096, (change + 1) * steps * 4096, 4096)
            edits = b"".join(b"%c\2%b\1x" % (inode, varint(offset)) for offset in offsets)
            client.send(frame(b"\2" + varint(change + 1) + b"\0" + varint(steps) + edits))
            assert reply(client)[0] == anchored
    source = (
        f"import os; log = os.open('log', os.O_WRONLY); os.ftruncate(log, 0); os.pwrite(log, b'x', {size})"
    )
    with runner.start(python(source)) as run:
        assert run.wait(7 * PATIENCE) == 0
    ends = f"import os; log = os.open('log', 0); print(os.pread(log, 1, 0), os.pread(log, 9, {size} - 1))"
    assert runner.output(python(ends)) == "b'\\x00' b'\\x00x'\n"


@pytest.mark.bug("B115")
def test_a_write_that_was_cut_short_gives_its_room_back(runner: Runner) -> None:
    source = """
import os, resource
log = os.open('log', os.O_CREAT | os.O_WRONLY)
if os.fork() == 0:
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))
    os.write(log, bytes(90 << 20))
    os._exit(0)
os.wait()
print(os.write(os.open('other', os.O_CREAT | os.O_WRONLY), bytes(60 << 20)) >> 20)
"""
    set_quota(runner, "100MiB")
    assert runner.output(python(source)) == "60\n"


@pytest.mark.bug("B115")
def test_a_write_that_was_cut_short_keeps_no_room_from_other_calls(runner: Runner) -> None:
    """The folders take more than the 1 MiB that the write has left."""
    source = """
import os, resource
log = os.open('log', os.O_CREAT | os.O_WRONLY)
def cut_short(size):
    if os.fork() == 0:
        try:
            resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096))
            os.pwrite(log, bytes(size), 0)
            os._exit(0)
        finally:
            os._exit(1)
    return os.wait()[1] == 0
assert any(cut_short(size) for size in range(20 << 20, 0, -(256 << 10)))
for number in range(5000):
    os.mkdir(f'{number:0250}')
print('made')
"""
    set_quota(runner, "20MiB")
    assert runner.output(python(source)) == "made\n"


@pytest.mark.bug("B115")
@pytest.mark.timeout(600)
@pytest.mark.flood
def test_huge_writers_that_begin_with_ample_room_are_refused(labs: Labs) -> None:
    runner = direct(labs.start(hosts=1))
    set_quota(runner, "3200MiB")
    with runner.start(python(WRITERS.format(mebibytes=500, threads=8, size=0, write=WRITE))) as run:
        assert run.communicate(timeout=8 * PATIENCE)[0] == b"6\n" and run.returncode == 0


@pytest.mark.bug("B158")
def test_writes_into_holes_that_only_just_fit_do_not_end_the_run(runner: Runner) -> None:
    source = """
import errno, os
log, cache = os.open('log', os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.open('cache', os.O_RDWR | os.O_CREAT)
os.ftruncate(cache, 1 << 30)
def fits(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        assert error.errno == errno.ENOSPC
def evict(size):
    os.ftruncate(log, os.fstat(log).st_size - size)
def store(size, offset):
    while not fits(os.pwrite, cache, b'x' * size, offset):
        evict(1000)
for size in 100_000, 1000:
    while fits(os.write, log, b'x' * size):
        pass
store(10, 0)
evict(1_000_000)
store(1_041_000, (1 << 20) + 4000)
print('stored')
"""
    set_quota(runner, "4MiB")
    assert runner.output(python(source)) == "stored\n"


@pytest.mark.bug("B264")
def test_an_exec_beside_a_refused_write_holds_nothing_up(runner: Runner) -> None:
    """Linux 6.12 shows the bug, and 7.3 does not: see `scripts/test-kernel`."""
    source = """
import contextlib, mmap, os
def keep_writing(name, size):
    while True:
        file = os.open(name, os.O_CREAT | os.O_WRONLY)
        with contextlib.suppress(OSError):
            os.write(file, bytes(size))
        os.close(file)
os.close(os.open('log', os.O_CREAT))
for writer in [('a', 1 << 20), ('b', 1 << 20), ('log', 1)]:
    if os.fork() == 0:
        keep_writing(*writer)
for _ in range(10):
    for name in 'xyz':
        if os.fork() == 0:
            os.set_inheritable(small := os.open(name, os.O_CREAT | os.O_RDWR), True)
            os.write(small, b'x')
            # Letting go of each of these waits for the volume.
            logs, view = [os.open('log', os.O_RDONLY) for _ in range(20)], mmap.mmap(small, 0)
            view[0] = 1
            os.execv('/bin/true', ['true'])
    assert not any(os.wait()[1] for _ in 'xyz')
print('done')
"""
    set_quota(runner, "500KiB")
    assert runner.output(python(source)) == "done\n"


AT_THE_QUOTA = """
import errno, os
def fits(call, *arguments):
    try:
        call(*arguments)
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True
def fill_up():
    filler = os.open('filler', os.O_CREAT | os.O_WRONLY | os.O_APPEND)
    for size in 1 << 20, 4096, 1:
        while fits(os.write, filler, b'f' * size):
            pass
    return filler
"""


@pytest.mark.bug("B1809")
def test_what_fallocate_has_taken_can_be_written_at_the_quota(runner: Runner) -> None:
    """It rewrites more than any overdraft could hold, and does so again in a run that begins at the quota."""
    first = """
table, sparse = (os.open(name, os.O_CREAT | os.O_RDWR) for name in ['table', 'sparse'])
os.write(table, b'kept'), os.ftruncate(table, 3 << 20), os.ftruncate(sparse, 1 << 20)
os.posix_fallocate(table, 0, 8 << 20)
assert os.pread(table, 9 << 20, 0) == b'kept'.ljust(8 << 20, b'\\0')
space = os.statvfs('.')
assert (space.f_blocks - space.f_bfree) * space.f_frsize >= 8 << 20 == os.fstat(table).st_blocks * 512
filler = fill_up()
assert not fits(os.posix_fallocate, table, 0, 9 << 20) and os.fstat(table).st_size == 8 << 20
assert not fits(os.pwrite, sparse, bytes(8192), 0) and not fits(os.pwrite, table, bytes(8192), (8 << 20) - 1)
assert not fits(os.pwrite, filler, bytes(8192), 0), 'it appends'
os.pwrite(os.open('filler', os.O_WRONLY), b'g' * 8192, os.fstat(filler).st_size - 8192)
for turn in range(30):
    os.pwrite(table, bytes([turn]) * (8 << 20), 0)
"""
    second = """
table = os.open('table', os.O_RDWR)
assert os.pread(table, 9 << 20, 0) == bytes([29]) * (8 << 20)
os.posix_fallocate(table, 0, 8 << 20)
os.write(table, b'a' * 512), os.writev(table, [b'b' * 512]), os.pwritev(table, [b'c' * 512], 1024)
print(os.pread(table, 2048, 0)[::512].hex())
"""
    set_quota(runner, "16MiB")
    runner.output(python(AT_THE_QUOTA + first))
    set_quota(runner, "1MiB")
    assert runner.output(python(AT_THE_QUOTA + second)) == "6162631d\n"


@pytest.mark.bug("B1809")
def test_writes_into_holes_that_the_inode_has_forgotten_are_refused_in_the_end(runner: Runner) -> None:
    source = """
sparse = os.open('sparse', os.O_CREAT | os.O_WRONLY)
for number in range(1, 41):
    os.pwrite(sparse, b'x', number * (20 << 20))
fill_up()
print(sum(fits(os.pwrite, sparse, bytes(4 << 20), (offset << 20) + 1) for offset in range(0, 500, 5)) * 4)
"""
    set_quota(runner, "4MiB")
    assert 0 < int(runner.output(python(AT_THE_QUOTA + source))) <= 64


@pytest.mark.bug("B1809")
def test_an_fallocate_that_fails_half_way_keeps_the_size_and_gives_the_room_back(runner: Runner) -> None:
    """The check before it leaves out the keys of its extents."""
    source = """
table, space = os.open('table', os.O_CREAT | os.O_WRONLY), os.statvfs('.')
os.write(table, b'kept')
assert not fits(os.posix_fallocate, table, 0, space.f_bavail * space.f_frsize - 8192)
os.posix_fallocate(os.open('other', os.O_CREAT | os.O_WRONLY), 0, 30 << 20)
"""
    set_quota(runner, "32MiB")
    runner.output(python(AT_THE_QUOTA + source))
    assert runner.output(["cat", "table"]) == "kept"


@pytest.mark.bug("B1809")
@pytest.mark.root
def test_a_full_disk_refuses_a_rewrite_and_an_fallocate(labs: Labs) -> None:
    source = """
table = os.open('table', os.O_CREAT | os.O_WRONLY)
os.posix_fallocate(table, 0, 32 << 20)
fill_up()
assert not fits(os.pwrite, table, bytes(32 << 20), 0) and not fits(os.posix_fallocate, table, 0, 1 << 29)
print(os.fstat(table).st_size >> 20)
"""
    lab = labs.start(hosts=1, disks={"host-0": Disk("tmpfs", 300)})
    assert direct(lab).output(python(AT_THE_QUOTA + source)) == "32\n"


LONG_FALLOCATE = """
import os, signal
file = os.open('table', os.O_CREAT | os.O_WRONLY)
os.write(file, b'kept')
if (child := os.fork()) == 0:
    os.posix_fallocate(file, 0, 1 << 30)
    signal.pause()
while (space := os.statvfs('.')).f_blocks - space.f_bfree < 1024:
    pass
"""


@pytest.mark.bug("B1902")
def test_a_process_can_be_killed_in_a_long_fallocate(runner: Runner) -> None:
    set_quota(runner, "2GiB")
    runner.output(python(LONG_FALLOCATE + "os.kill(child, signal.SIGTERM), os.wait()"))
    assert runner.output(["stat", "-c%s", "table"]) == "4\n"


@pytest.mark.bug("B1903")
def test_a_crash_in_a_long_fallocate_leaves_no_size_between(runner: Runner) -> None:
    set_quota(runner, "2GiB")
    records = runner.fleet.redis(runner.tenant)
    with runner.start(python(LONG_FALLOCATE + "os.wait()")):
        eventually("it has begun", lambda: records.info("memory")["used_memory"] > 4 * MIB)
    assert runner.output(shell("stat -c%s table; head -c5 table")) == f"{1 << 30}\nkept\0"


@pytest.mark.bug("B1903")
def test_fallocate_takes_its_room_beside_larger_holes_and_under_a_quick_timer(runner: Runner) -> None:
    source = """
import ctypes, os, signal
file = os.open('table', os.O_CREAT | os.O_WRONLY)
for number in range(1, 21):
    os.pwrite(file, b'x', number << 30)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
failed = ctypes.CDLL(None).fallocate(file, 0, ctypes.c_long(20 << 30), ctypes.c_long(128 << 20))
signal.setitimer(signal.ITIMER_REAL, 0)
space = os.statvfs('.')
print(failed, (space.f_blocks - space.f_bfree) * space.f_frsize >> 20)
"""
    assert runner.output(python(source)) == "0 128\n"


@pytest.mark.bug("B1905")
def test_volumes_that_rewrite_together_at_the_quota_are_not_lost(runner: Runner) -> None:
    """Each writes into a hole that its file has forgotten, which looks like a rewrite."""
    source = """
sparse = os.open('sparse', os.O_CREAT | os.O_WRONLY)
starts = [(number << 30) + 1 for number in range(20)]
for start in starts:
    os.pwrite(sparse, b'x', start - 1)
forgotten = next(start for start in starts if os.lseek(sparse, start, os.SEEK_HOLE) > start)
open('filler', 'w').close(), print(), input()
fill_up(), print(), input()
fits(os.pwrite, sparse, bytes(56 << 20), forgotten), os.pwrite(sparse, b'y', 0), os.fsync(sparse)
"""
    set_quota(runner, "4MiB")
    with ExitStack() as stack:
        command = python(AT_THE_QUOTA + source)
        runs = [stack.enter_context(runner.start(command, f"--volume=v{number}")) for number in range(5)]
        assert [read_line(run.stdout) for run in runs] == ["\n"] * 5
        # They fill the quota in turn, and then all write at once.
        for is_filling in True, False:
            for run in runs:
                assert run.stdin is not None
                run.stdin.write(b"\n")
                assert not is_filling or read_line(run.stdout) == "\n"
        assert [run.wait(PATIENCE) for run in runs] == [0] * 5


@pytest.mark.bug("B3027")
@pytest.mark.parametrize(("holes", "step"), [(40, 1 << 20), (400, 20_000)])
def test_fallocate_fills_the_holes_that_the_inode_has_forgotten(
    runner: Runner, holes: int, step: int
) -> None:
    source = f"""
import os
image = os.open('image', os.O_CREAT | os.O_RDWR)
for number in range({holes}):
    os.pwrite(image, b'x' * 100, number * {step})
os.posix_fallocate(image, 0, {holes * step})
space = os.statvfs('.')
print((space.f_blocks - space.f_bfree) * space.f_frsize)
"""
    assert int(runner.output(python(source))) >= holes * step
    assert runner.finish(["cat", "image"])[1] == (b"x" * 100).ljust(step, b"\0") * holes


@pytest.mark.bug("B3028")
def test_a_time_that_a_killed_fallocate_has_set_is_kept(runner: Runner) -> None:
    work = """
import itertools, os, time
ready, is_ready = os.pipe()
for number in range(20):
    workers = []
    for _ in range(3):
        if not (worker := os.fork()):
            file = os.open(str(number), os.O_RDWR | os.O_CREAT)
            os.write(is_ready, b'x')
            for turn in itertools.count():
                os.posix_fallocate(file, turn * 7919 % 99999, 5000)
        workers.append(worker), os.read(ready, 1)
    time.sleep(0.03)
    [os.kill(it, 9) for it in workers], [os.waitpid(it, 0) for it in workers]
"""
    show = "import os; print([os.stat(name).st_mtime_ns for name in sorted(os.listdir())])"
    assert runner.output(python(work + show)) == runner.output(python(show))


@pytest.mark.bug("B3028")
def test_a_time_that_a_process_has_set_as_it_was_killed_in_its_first_write_is_kept(runner: Runner) -> None:
    work = """
import mmap, os, time
turn = mmap.mmap(-1, 1)
for number in range(200):
    turn[0] = 0
    if not (worker := os.fork()):
        file = os.open(str(number), os.O_RDWR | os.O_CREAT)
        time.sleep(0.005)
        turn[0] = 1
        os.posix_fallocate(file, 0, 5000), time.sleep(60)
    while not turn[0]:
        pass
    os.kill(worker, 9), os.waitpid(worker, 0)
"""
    show = "import os; print([os.stat(name).st_mtime_ns for name in sorted(os.listdir())])"
    assert runner.output(python(work + show)) == runner.output(python(show))


@pytest.mark.bug("B3631")
def test_a_file_that_is_deleted_as_its_program_ends_keeps_no_room(runner: Runner) -> None:
    set_quota(runner, "60MiB")
    source = "file = os.open('f', os.O_CREAT | os.O_RDWR); os.remove('f')\n"
    command = python(
        AT_THE_QUOTA + source + "print(fits(os.write, file, bytes(35 << 20)), flush=True); os._exit(0)"
    )
    for number in range(12):
        assert runner.output(command, f"--volume=v{number}") == "True\n"


@pytest.mark.bug("B3610")
@pytest.mark.parametrize(
    "change",
    [
        "os.utime(file := os.open(name, os.O_WRONLY), ns=(0, number)), os.close(file)",
        "os.write(file := os.open(name, os.O_WRONLY | os.O_APPEND), b'y'), os.close(file)",
        "os.utime(name, ns=(0, number))",
        "os.chmod(name, 0o600)",
    ],
    ids=["dated", "appended", "dated by name", "mode"],
)
def test_times_that_change_just_after_a_close_are_kept(runner: Runner, change: str) -> None:
    """Each output starts a collection, which reads the closed file's times as they change."""
    work = f"""
import os, time
for number in range(1000):
    os.write(file := os.open(name := str(number), os.O_WRONLY | os.O_CREAT), b'x'), os.close(file)
    os.write(1, b' '), time.sleep(number % 50 / 30_000)
    {change}
"""
    show = "import os; print([(it.st_mtime_ns, it.st_ctime_ns) for it in map(os.stat, sorted(os.listdir()))])"
    assert runner.output(python(work + show)).split() == runner.output(python(show)).split()


@pytest.mark.bug("B3057")
def test_an_overdraft_of_room_that_was_given_stops_no_rewrite(labs: Labs) -> None:
    lab = labs.start()
    assert write_while_the_quota_is_lowered(lab, "log", 80, "1MiB") == 0
    direct(lab).output(python("import os; os.pwrite(os.open('log', os.O_WRONLY), bytes(32 << 20), 0)"))


@pytest.mark.bug("B3057")
def test_volumes_that_fill_the_quota_together_are_all_refused(labs: Labs) -> None:
    lab = labs.start(rtt="30ms")
    set_quota(runner := direct(lab), "100MiB")
    with ExitStack() as stack:
        command = python(AT_THE_QUOTA + "print(), input(), print(), input(), fill_up()")
        runs = [stack.enter_context(runner.start(command, f"--volume=v{number}")) for number in range(5)]
        # In the second turn each has heard of the others.
        for _ in range(2):
            assert [read_line(run.stdout) for run in runs] == ["\n"] * 5
            for run in runs:
                assert run.stdin is not None
                run.stdin.write(b"\n")
        assert [run.wait(PATIENCE) for run in runs] == [0] * 5


@pytest.mark.bug("B3058")
def test_a_program_can_replace_its_lock_file_past_the_quota(runner: Runner) -> None:
    lock = "os.write(os.open('pid', os.O_CREAT | os.O_EXCL | os.O_RDWR), bytes(100))\n"
    set_quota(runner, "2MiB")
    runner.output(python(f"{AT_THE_QUOTA}{lock}fill_up()"))
    set_quota(runner, "1MiB")
    # After a kill, and after a clean stop.
    runner.output(python(f"{AT_THE_QUOTA}os.remove('pid')\n{lock}os.remove('pid')"))
    files = "print(sum(fits(os.mkdir, str(number)) for number in range(400)))"
    assert int(runner.output(python(AT_THE_QUOTA + lock + files))) < 400


@pytest.mark.bug("B3061")
def test_rewrites_side_by_side_wait_for_each_other_at_the_quota(runner: Runner) -> None:
    source = """
from concurrent.futures import ThreadPoolExecutor
piece, files = bytes(36 << 20), [os.open(name, os.O_CREAT | os.O_RDWR) for name in 'abc']
[os.write(file, piece) for file in files], fill_up()
with ThreadPoolExecutor(3) as pool:
    print(sum(pool.map(lambda file: fits(os.pwrite, file, piece, 0), files * 2)))
"""
    set_quota(runner, "112MiB")
    assert runner.output(python(AT_THE_QUOTA + source)) == "6\n"


@pytest.mark.bug("B3242")
@pytest.mark.parametrize("call", ["os.write, file, bytes(12 << 20)", "os.posix_fallocate, file, 0, 12 << 20"])
def test_dead_keys_refuse_no_write_to_a_volume(runner: Runner, call: str) -> None:
    set_quota(runner, "16MiB")
    records = runner.fleet.redis(runner.tenant)
    source = f"file = os.open('file', os.O_CREAT | os.O_WRONLY); print(); input(); print(fits({call}))"
    while records.info("memory")["used_memory"] < 14 * MIB:
        records.rpush("queue", *[bytes(30)] * 4000)
    with runner.start(python(AT_THE_QUOTA + source)) as run:
        assert read_line(run.stdout) == "\n" and records.delete("queue")
        assert run.communicate(b"\n", PATIENCE)[0] == b"True\n"


@pytest.mark.bug("B3302")
def test_idle_volumes_refuse_no_write_that_fits(runner: Runner) -> None:
    set_quota(runner, "400MiB")
    with ExitStack() as stack:
        for number in range(7):
            idle = stack.enter_context(runner.start(shell("echo; cat"), f"--volume=v{number}"))
            assert read_line(idle.stdout) == "\n"
        runner.output(python("open('f', 'wb').write(bytes(70 << 20))"))


@pytest.mark.bug("B3302", "B3370")
@pytest.mark.parametrize(("volumes", "mebibytes", "fitting"), [(2, 290, 1), (7, 90, 3)])
def test_large_writes_side_by_side_never_get_the_same_room(
    runner: Runner, volumes: int, mebibytes: int, fitting: int
) -> None:
    set_quota(runner, "300MiB")
    source = f"file = os.open('f', os.O_CREAT | os.O_WRONLY); data = bytes({mebibytes} << 20)\n"
    command = python(
        AT_THE_QUOTA + source + "print(), input(), print(), input(), print(fits(os.write, file, data))"
    )
    with ExitStack() as stack:
        runs = [stack.enter_context(runner.start(command, f"--volume=v{it}")) for it in range(volumes)]
        # In the second turn each has heard of the others.
        for _ in range(2):
            assert [read_line(run.stdout) for run in runs] == ["\n"] * volumes
            for run in runs:
                assert run.stdin is not None
                run.stdin.write(b"\n")
        answers = sorted(read_line(run.stdout) for run in runs)
        assert answers == ["False\n"] * (volumes - fitting) + ["True\n"] * fitting
        assert [run.wait(PATIENCE) for run in runs] == [0] * volumes


@pytest.mark.bug("B3303")
def test_lock_files_buy_no_room_past_the_quota(runner: Runner) -> None:
    source = """
from pathlib import Path
def save(number):
    Path('lock').write_text('123'), Path(str(number)).write_bytes(bytes(3000)), os.remove('lock')
print(next((number for number in range(500) if not fits(save, number)), 500))
"""
    set_quota(runner, "2MiB")
    runner.output(python(AT_THE_QUOTA + "fill_up()"))
    set_quota(runner, "1MiB")
    assert int(runner.output(python(AT_THE_QUOTA + source))) < 100


@pytest.mark.bug("B3430")
def test_a_later_run_does_not_get_the_room_of_a_lone_runs_large_write(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    [tenant], slow = lab.tenants, proxied(lab, up=MIB // 2)
    set_quota(slow, "260MiB")
    source = "file = os.open('f', os.O_CREAT | os.O_WRONLY); print(fits(os.write, file, bytes(240 << 20)))"
    command, before = python(AT_THE_QUOTA + source), lab.held(tenant.host, tenant)
    with slow.start(command, "--volume=first") as first:
        eventually("its write is under way", lambda: lab.held(tenant.host, tenant) > before + MIB // 2)
        slow.proxies[0].up = MIB // 10
        with direct(lab).start(command, "--volume=second") as second:
            # It may rightly wait for the first.
            within(30, lambda: second.poll() is not None)
            slow.proxies[0].up = None
            outputs, errors = zip(
                *(run.communicate(timeout=PATIENCE) for run in (first, second)), strict=True
            )
    assert not any(b"quota is used up" in it for it in errors), "a volume was lost"
    assert (first.returncode, second.returncode, outputs) == (0, 0, (b"True\n", b"False\n")), errors
