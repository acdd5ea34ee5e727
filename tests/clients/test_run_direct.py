"""Outside the volume, direct reads go through the cache. Where that cannot be arranged, asking fails."""

import errno

import pytest
from fleet import KEELBOX
from programs import Runner, faking
from test_volume_races import program

pytestmark = pytest.mark.bug("B27")

WAYS = f"""
import platform, struct, threading
OUTSIDE, MIB = '{KEELBOX}', 1 << 20
def checked(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), '')
    return result
def openat(path):
    return os.open(path, os.O_RDONLY | os.O_DIRECT)
def old_open(path):
    exists = platform.machine() == 'x86_64'
    return checked(libc.syscall(2, path.encode(), os.O_DIRECT)) if exists else openat(path)
def openat2(path, flags=os.O_DIRECT):
    return checked(libc.syscall(437, -100, path.encode(), struct.pack('3Q', flags, 0, 0), ctypes.c_long(24)))
def setfl(path):
    fcntl.fcntl(file := os.open(path, os.O_RDONLY), fcntl.F_SETFL, os.O_DIRECT | os.O_NONBLOCK)
    assert not os.get_blocking(file)
    return file
def reopen(path):
    return openat(f'/proc/self/fd/{{os.open(path, os.O_PATH)}}')
def by_link(path):
    os.symlink(path, link := f'link-{{len(path)}}')
    return openat(link)
def in_thread(path):
    files = []
    (thread := threading.Thread(target=lambda: files.append(openat(path)))).start()
    thread.join()
    return files[0]
def is_direct(file):
    return bool(fcntl.fcntl(file, fcntl.F_GETFL) & os.O_DIRECT)
"""


@pytest.mark.parametrize("way", ["openat", "old_open", "openat2", "setfl", "reopen", "by_link", "in_thread"])
def test_the_flag_stays_only_on_the_volume(runner: Runner, way: str) -> None:
    source = f"""
make('inside', os.urandom(MIB))
for path in 'inside', OUTSIDE:
    file, buffer = {way}(path), mmap.mmap(-1, MIB)
    assert os.preadv(file, [buffer], 0) == MIB and buffer[:] == open(path, 'rb').read(MIB)
    print(is_direct(file))
"""
    assert runner.output(program(WAYS + source)) == "True\nFalse\n"


def test_other_uses_of_those_calls_are_as_on_any_machine(runner: Runner) -> None:
    source = """
reader, writer = os.pipe()
fcntl.fcntl(writer, fcntl.F_SETFL, os.O_DIRECT)
os.write(writer, b'one'), os.write(writer, b'two')
assert os.read(reader, 6) == b'one'
assert os.read(openat2(OUTSIDE, os.O_RDONLY), 4) == b'\\x7fELF'
assert os.path.samefile(os.open(OUTSIDE, os.O_PATH | os.O_DIRECT), OUTSIDE)
assert is_direct(os.open('new', os.O_CREAT | os.O_EXCL | os.O_RDWR | os.O_DIRECT))
for way in openat, openat2:
    try:
        way('/no/such/file')
    except FileNotFoundError:
        print('missing')
"""
    assert runner.output(program(WAYS + source)) == "missing\n" * 2


def test_a_caller_that_is_signalled_stopped_or_killed_meanwhile_never_gets_the_flag(runner: Runner) -> None:
    source = """
signal.signal(signal.SIGUSR1, lambda *_: None)
def ask():
    if is_direct(file := openat(OUTSIDE)):
        os._exit(1)
    os.close(file)
for _ in range(20):
    child = forever(ask)
    for _ in range(10):
        time.sleep(0.001)
        os.kill(child, signal.SIGUSR1), os.kill(child, signal.SIGSTOP)
        assert os.WIFSTOPPED(os.waitpid(child, os.WUNTRACED)[1])
        os.kill(child, signal.SIGCONT)
    time.sleep(0.001)
    os.kill(child, signal.SIGKILL)
    assert os.waitpid(child, 0)[1] == signal.SIGKILL
"""
    runner.output(program(WAYS + source))


@pytest.mark.parametrize(
    ("forbidden", "ways"),
    [
        ({"x86_64": 101, "aarch64": 117}, "openat, openat2"),
        ({"x86_64": 438, "aarch64": 438}, "openat, setfl"),
    ],
    ids=["ptrace", "pidfd_getfd"],
)
def test_asking_fails_where_the_flag_cannot_be_taken_off(
    runner: Runner, forbidden: dict[str, int], ways: str
) -> None:
    source = f"""
for way in {ways}:
    try:
        way(OUTSIDE)
    except OSError as error:
        print(errno.errorcode[error.errno])
"""
    assert runner.output(program(WAYS + source), wrapper=faking(forbidden, errno.EPERM)) == "EINVAL\n" * 2
