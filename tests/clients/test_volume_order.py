"""A volume's changes arrive in the order in which they were made, and its files show them."""

import os
import random
import re
import signal
import socket
import time
from contextlib import suppress
from pathlib import Path
from threading import Thread

import pytest
from lab import Labs
from programs import PATIENCE, Runner, free_port, python, read_line, shell
from raw import Resp
from run_lab import MIB, children, direct, proxied
from waiting import eventually

# The other process starts write-backs beside the writer's own, as a child does when it closes the file.
APPENDER = """
import os, random
rng, log = random.Random({seed}), os.open('log', os.O_CREAT | os.O_WRONLY | os.O_APPEND)
if {has_company} and os.fork() == 0:
    while True:
        os.close(os.dup(log))
        os.posix_fadvise(log, 0, 0, os.POSIX_FADV_DONTNEED)
while True:
    print(os.fstat(log).st_size)
    os.write(log, b'x' * rng.randrange(1, {most_bytes}))
"""
# Zeros could only be a hole.
SCAN = """
import os
size = os.stat('log').st_size
print(size, size and os.lseek(os.open('log', os.O_RDONLY), 0, os.SEEK_HOLE))
"""


def assert_log_is_whole(runner: Runner, told_bytes: int, volume: str) -> None:
    size, first_hole = map(int, runner.output(python(SCAN), volume).split())
    assert first_hole == size >= told_bytes


@pytest.mark.bug("B23")
@pytest.mark.parametrize("seed", range(2))
def test_a_kill_leaves_a_prefix_of_a_log_however_its_pieces_were_written_back(labs: Labs, seed: int) -> None:
    runner, rng = direct(labs.start()), random.Random(seed)
    for turn in range(12):
        volume = f"--volume=v{turn}"
        source = APPENDER.format(seed=rng.random(), has_company=True, most_bytes=rng.choice([2, 8]) * MIB)
        with runner.start(python(source), volume) as run:
            told = [int(read_line(run.stdout)) for _ in range(rng.randrange(2, 6))]
            time.sleep(rng.random() / 20)
        assert_log_is_whole(runner, told[-1], volume)


@pytest.mark.bug("B23")
@pytest.mark.parametrize("seed", range(2))
def test_a_kill_leaves_a_prefix_of_a_log_whose_pieces_had_to_wait(labs: Labs, seed: int) -> None:
    lab, rng = labs.start(), random.Random(seed)
    for turn in range(3):
        volume = f"--volume=v{turn}"
        source = APPENDER.format(seed=rng.random(), has_company=False, most_bytes=40 * MIB)
        with proxied(lab, up=100 * MIB).start(python(source), volume) as run:
            while (told := int(read_line(run.stdout))) < 100 * MIB:
                pass
            time.sleep(rng.random() / 2)
        assert_log_is_whole(direct(lab), told, volume)


# The writer waits for the second half of its buffer. Other threads write back some pages of the first.
OVERTAKEN = """
import ctypes, mmap, os, random, threading, time
log, libc = os.open('log', os.O_CREAT | os.O_WRONLY | os.O_APPEND), ctypes.CDLL(None)
cold, WRITE_AND_WAIT = mmap.mmap(os.open('cold', os.O_RDONLY), 0, prot=mmap.PROT_READ), 7
head = random.Random(0).randbytes({head_bytes})
print('up')
input()
threading.Thread(target=os.writev, args=[log, [head, cold]]).start()
while os.fstat(log).st_size < len(head):
    time.sleep(0.01)
for at in range(len(head) - 4096, 0, -8192)[:{pages}]:
    arguments = log, ctypes.c_long(at), ctypes.c_long(4096), WRITE_AND_WAIT
    threading.Thread(target=libc.sync_file_range, args=arguments).start()
"""


@pytest.mark.bug("B23")
@pytest.mark.parametrize("pages", [1, 100], ids=["one page", "more than the kernel sends at once"])
@pytest.mark.parametrize("end", ["killed", "killed later", "resumed"])
def test_a_stall_of_the_sandbox_leaves_no_hole_in_a_log(labs: Labs, end: str, pages: int) -> None:
    """Nobody can ask the kernel about the gap. The fleet takes changes, but is slow to send the buffer."""
    lab, whole = labs.start(hosts=1), random.Random(0).randbytes(MIB) + b"x" * 4 * MIB
    direct(lab).output(python(f"open('cold', 'w').write('x' * {4 * MIB})"))
    runner = proxied(lab)
    with runner.start(python(OVERTAKEN.format(head_bytes=MIB, pages=pages))) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        [sandbox] = children(run.pid)
        sandbox.send_signal(signal.SIGSTOP)
        runner.proxies[0].down = 20_000
        run.stdin.write(b"\n")
        time.sleep(9)
        if end != "killed":
            sandbox.send_signal(signal.SIGCONT)
            time.sleep(4)
        if end == "resumed":
            runner.proxies[0].down = None
            assert run.wait(PATIENCE) == 0
    status, log, _ = direct(lab).finish(["cat", "log"])
    is_right = log == whole if end == "resumed" else whole.startswith(log)
    assert status == 0 and is_right


@pytest.mark.bug("B260")
def test_a_stall_of_one_sandbox_keeps_no_other_run_from_starting(labs: Labs) -> None:
    """Descriptors that wait in any of a user's sockets count against each process's limit."""
    lab = labs.start(hosts=1)
    direct(lab).output(python(f"open('cold', 'w').write('x' * {4 * MIB})"))
    runner = proxied(lab)
    with runner.start(python(OVERTAKEN.format(head_bytes=MIB, pages=100))) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        [sandbox] = children(run.pid)
        sandbox.send_signal(signal.SIGSTOP)
        runner.proxies[0].down = 20_000
        run.stdin.write(b"\n")
        time.sleep(9)
        limit = ["prlimit", "--nofile=80"]
        assert direct(lab).output(["echo", "up"], "--volume=other", wrapper=limit) == "up\n"


@pytest.mark.bug("B23")
@pytest.mark.parametrize("wrapper", [[], ["setarch", "--uname-2.6"]], ids=["this kernel", "an old name"])
def test_appends_side_by_side_are_all_kept(runner: Runner, wrapper: list[str]) -> None:
    size, count = 300_001, 10
    source = f"""
import os
log = os.open('log', os.O_CREAT | os.O_WRONLY | os.O_APPEND)
os.pwrite(os.open('sparse', os.O_CREAT | os.O_WRONLY), b'x', 1 << 40)
for number in range(8):
    if os.fork() == 0:
        for _ in range({count}):
            os.write(log, b'%d' % number * {size})
            os.close(os.dup(log))
        os._exit(0)
assert not any(os.wait()[1] for _ in range(8))
"""
    runner.output(python(source), wrapper=wrapper)
    log = runner.output(["cat", "log"])
    records = [log[at : at + size] for at in range(0, len(log), size)]
    assert sorted(records) == [str(number) * size for number in range(8) for _ in range(count)]


@pytest.mark.bug("B23")
@pytest.mark.needs("valkey-server")
@pytest.mark.parametrize(("clients", "value_bytes"), [(64, 4_000_000), (12, 20_000_000)])
def test_valkey_keeps_large_values_through_a_kill(labs: Labs, clients: int, value_bytes: int) -> None:
    lab, port, value = labs.start(), free_port(), b"x" * value_bytes
    recipe = ["valkey-server", "--appendonly", "yes", "--appendfsync", "always"]
    publish = f"--publish=127.0.0.1:{port}=6379"
    acknowledged: list[int] = []

    def set_for_ever(key: int) -> None:
        with suppress(OSError), socket.create_connection(("127.0.0.1", port), PATIENCE) as connection:
            client = Resp(connection)
            while client("SET", key, value) == "OK":
                acknowledged.append(key)

    with proxied(lab, up=50_000_000).start(recipe, publish) as run:
        while "Ready to accept" not in read_line(run.stdout):
            pass
        threads = [Thread(target=set_for_ever, args=[key]) for key in range(clients)]
        for thread in threads:
            thread.start()
        eventually("more has been set than may wait", lambda: len(acknowledged) * value_bytes > 100 * MIB)
        time.sleep(1)
    for thread in threads:
        thread.join()
    with direct(lab).start(recipe, publish) as run:
        while "Ready to accept" not in (line := read_line(run.stdout)):
            assert line, "Valkey cannot load its log"
        with socket.create_connection(("127.0.0.1", port), PATIENCE) as connection:
            client = Resp(connection)
            assert [key for key in set(acknowledged) if client("GET", key) != value] == []


@pytest.mark.bug("B24")
def test_tar_archives_files_that_are_open(runner: Runner) -> None:
    source = """
import os, sqlite3, subprocess, time
db, log = sqlite3.connect('app.db'), os.open('app.log', os.O_WRONLY | os.O_CREAT | os.O_APPEND)
time.sleep(1)
db.execute('create table t(x)')
db.executemany('insert into t values (?)', [(str(n),) for n in range(100)])
db.commit()
for blocks in range(1, 20):
    os.write(log, b'x' * 4096)
    assert os.stat('app.log').st_blocks == 8 * blocks
subprocess.run('tar -S -cf backup.tar app.db app.log'.split(), check=True)
"""
    runner.output(python(source))
    runner.output(
        shell("mkdir out; tar -C out -xf backup.tar; cmp app.db out/app.db; cmp app.log out/app.log")
    )


@pytest.mark.bug("B24")
def test_a_write_that_is_under_way_never_looks_like_a_hole(runner: Runner) -> None:
    source = """
import os
for turn in range(20):
    writer, reader = os.open('f', os.O_CREAT | os.O_WRONLY), os.open('f', os.O_RDONLY)
    if os.fork() == 0:
        os.write(writer, b'x' * (4 << 20))
        os._exit(0)
    while not (seen := os.fstat(reader)).st_size:
        pass
    assert seen.st_blocks > 0 and os.lseek(reader, 0, os.SEEK_HOLE) >= seen.st_size
    os.wait()
    os.close(writer)
    os.close(reader)
    os.unlink('f')
"""
    runner.output(python(source))


@pytest.mark.bug("B32")
def test_files_are_dated_in_the_order_of_their_changes(runner: Runner) -> None:
    """Writing a file in /tmp after a look at it moves the kernel's clock for files past its tick."""
    source = """
import os, tempfile
other, date = tempfile.TemporaryFile(dir='/tmp', buffering=0), lambda name: os.stat(name).st_mtime_ns
for _ in range(3000):
    os.fstat(other.fileno())
    other.write(b'x')
    os.mkdir('before')
    with open('source', 'w') as source:
        source.write('x')
    open('after', 'x').close()
    assert date('before') <= date('source') <= date('after')
    os.rmdir('before')
    os.unlink('after')
"""
    runner.output(python(source))


@pytest.mark.bug("B23")
def test_writes_that_leave_holes_do_not_wait_for_each_other(labs: Labs) -> None:
    """A piece that waited in vain would take 5 s."""
    source = """
import os, time
def write(name):
    file = os.open(name, os.O_CREAT | os.O_RDWR)
    for turn in range(60):
        began = time.monotonic()
        os.pwrite(file, b'x' * (3 << 20), os.fstat(file).st_size + 8192)
        os.write(1, b'%f ' % (time.monotonic() - began))
        os.ftruncate(file, 0) if turn % 10 == 9 else time.sleep(0.01)
child = os.fork()
write(str(child))
child and os.wait()
"""
    took = [*map(float, direct(labs.start(hosts=1)).output(python(source)).split())]
    assert len(took) == 120 and max(took) < 4.9


@pytest.mark.bug("B153")
@pytest.mark.parametrize(
    "change",
    [
        "os.write(file, b'b' * size)",
        "libc.fallocate(file, 3, c_long(0), c_long(size))",
    ],
    ids=["write", "punch"],
)
def test_a_file_keeps_the_times_that_a_killed_process_gave_it(runner: Runner, change: str) -> None:
    look = "import os; print([(it.st_mtime_ns, it.st_ctime_ns) for it in map(os.stat, sorted(os.listdir()))])"
    source = f"""
import os, time
from ctypes import CDLL, c_long
libc, size = CDLL(None), 4_000_000
for name in map(str, range(40)):
    with open(name, 'wb') as made:
        made.write(b'a' * size)
    before = os.stat(name).st_mtime_ns
    time.sleep(0.03)
    if not (child := os.fork()):
        file = os.open(name, os.O_WRONLY)
        {change}
        os._exit(0)
    while os.stat(name).st_mtime_ns == before:
        pass
    if int(name) % 2: time.sleep(0.0005)
    os.kill(child, 15)
    os.wait()
{look}
"""
    assert runner.output(python(source)) == runner.output(python(look))


@pytest.mark.bug("B211")
@pytest.mark.parametrize(
    "change",
    [
        "os.mkdir('later')",
        "os.pwrite(file, b'y', 0)",
        "os.ftruncate(file, 33 << 20)",
        "os.rename('f', 'g')",
        "os.chmod('.', 0o700)",
        "libc.fallocate(other, 0, ctypes.c_long(0), ctypes.c_long(1))",
    ],
    ids=["mkdir", "write", "truncate", "rename", "chmod", "fallocate"],
)
def test_stores_come_before_a_call_that_follows_an_interrupted_sync(runner: Runner, change: str) -> None:
    """The run is paused, so that it cannot receive the call. `sync` would not even report the failure.

    The owner answers `statvfs` in order with the changes, so it tells what a crash then would leave.
    """
    source = f"""
import ctypes, errno, mmap, os, signal
libc, file = ctypes.CDLL(None, use_errno=True), os.open('f', os.O_CREAT | os.O_RDWR)
os.ftruncate(file, 32 << 20)
view, other, SET_NAME = mmap.mmap(file, 0), os.open('other', os.O_CREAT | os.O_WRONLY), 15
signal.signal(signal.SIGALRM, lambda *_: None)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print('up')
input()
view[::8192] = b'x' * 4096
libc.prctl(SET_NAME, b'stored')
signal.sigwait([signal.SIGUSR1])
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
assert libc.syncfs(file) == -1 and ctypes.get_errno() == errno.EINTR
signal.setitimer(signal.ITIMER_REAL, 0)
libc.prctl(SET_NAME, b'synced')
{change}
print(((it := os.statvfs('.')).f_blocks - it.f_bfree) * it.f_frsize)
"""
    with runner.start(python(source)) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        [sandbox] = children(run.pid)
        [program] = children(sandbox)
        name = Path(f"/proc/{program}/comm")
        run.stdin.write(b"\n")
        eventually("it has stored", lambda: name.read_text() == "stored\n")
        run.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, run.pid, os.WSTOPPED)
        program.send_signal(signal.SIGUSR1)
        eventually("the call has ended", lambda: name.read_text() == "synced\n")
        run.send_signal(signal.SIGCONT)
        assert int(read_line(run.stdout)) >= 16 << 20


@pytest.mark.bug("B262")
@pytest.mark.parametrize("wrapper", [[], ["setarch", "--uname-2.6"]], ids=["this kernel", "an old name"])
def test_stores_come_before_a_call_that_follows_munmap(runner: Runner, wrapper: list[str]) -> None:
    """Only a kernel before 6.16 can show the bug: see `scripts/test-kernel`."""
    source = """
import ctypes, itertools, mmap, os
# Python's own `mmap` also closes a descriptor, which waits for the pages.
libc, file, size = ctypes.CDLL(None), os.open('data', os.O_CREAT | os.O_RDWR), 600 * 8192
libc.mmap.restype = ctypes.POINTER(ctypes.c_int64)
os.ftruncate(file, size)
os.mkdir('0')
for turn in itertools.count(1):
    view = libc.mmap(None, size, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file, 0)
    for at in range(0, size // 8, 1024):
        view[at] = turn
    assert libc.munmap(view, size) == 0
    os.rename(str(turn - 1), str(turn))
    if turn == 2:
        print('going')
"""
    check = """
import os
print(min(os.listdir()), min(memoryview(open('data', 'rb').read()).cast('q')[::1024]))
"""
    rng = random.Random(0)
    for kill in range(6):
        with runner.start(python(source), f"--volume=v{kill}", wrapper=wrapper) as run:
            assert read_line(run.stdout) == "going\n"
            time.sleep(1 + rng.random())
        renamed, oldest_page = map(int, runner.output(python(check), f"--volume=v{kill}").split())
        assert oldest_page >= renamed >= 2


COPIES_PAGES = [int(it) for it in re.findall(r"\d+", os.uname().release)[:2]] < [6, 16]
# A sync that gets no processor keeps the copies back for long. Only `msync` then orders the stores.
STARVED = [True] * COPIES_PAGES


@pytest.mark.bug("B262")
@pytest.mark.parametrize("is_starved", [False, *STARVED])
def test_stores_come_before_a_later_call_while_their_file_is_synced(runner: Runner, is_starved: bool) -> None:
    """Only a kernel before 6.16 can show the bug."""
    source = f"""
import ctypes, mmap, os
libc, file = ctypes.CDLL(None), os.open('data', os.O_CREAT | os.O_RDWR)
libc.mmap.restype = ctypes.POINTER(ctypes.c_int8)
os.ftruncate(file, 1 << 30)
os.mkdir('1200')
if not os.fork():
    others = mmap.mmap(file, 1200 * 4096)
    if {is_starved}:
        others[::8192] = bytes(600)
        os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
        if not os.fork():
            while True: pass
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True: others[0] = 0; os.fdatasync(file)
    while True:
        others[::8192] = bytes(600)
        os.fdatasync(file)
for page in range(1201, 1 << 18):
    view = libc.mmap(None, 1, mmap.PROT_WRITE, mmap.MAP_SHARED, file, page * 4096)
    view[0] = 1
    if {is_starved}:
        MS_SYNC = 4
        assert libc.msync(view, 1, MS_SYNC) == 0
    libc.munmap(view, 1)
    os.rename(str(page - 1), str(page))
    if page == 1202:
        print('going')
"""
    check = "import os; print(*os.pread(os.open('data', 0), 1, int(min(os.listdir())) * 4096))"
    for kill in range(4):
        with runner.start(python(source), f"--volume=v{kill}") as run:
            assert read_line(run.stdout) == "going\n"
            time.sleep(1)
        assert runner.output(python(check), f"--volume=v{kill}") == "1\n", "a store was passed"


@pytest.mark.bug("B266")
@pytest.mark.parametrize("wrapper", [[], ["setarch", "--uname-2.6"]], ids=["this kernel", "an old name"])
@pytest.mark.parametrize(
    "work",
    ["view[0] ^= 1; time.sleep(0.01)", "libc.fallocate(file, 3, ctypes.c_long(5), ctypes.c_long(5000))"],
    ids=["stores", "punches"],
)
def test_a_run_ends_when_its_sandbox_is_killed(runner: Runner, wrapper: list[str], work: str) -> None:
    source = f"""
import ctypes, mmap, os, threading, time
def work(name):
    libc, file = ctypes.CDLL(None), os.open(name, os.O_CREAT | os.O_RDWR)
    os.write(file, b'x' * 20000)
    view = mmap.mmap(file, 0)
    while True:
        {work}
for number in range(30):
    threading.Thread(target=work, args=[str(number)]).start()
print('going')
"""
    for pause in [0.7, 1.0, 1.3]:
        with runner.start(python(source), wrapper=wrapper) as run:
            assert read_line(run.stdout) == "going\n"
            time.sleep(pause)
            children(run.pid)[0].send_signal(signal.SIGKILL)
            assert run.wait(PATIENCE) in (75, 128 + signal.SIGKILL)
