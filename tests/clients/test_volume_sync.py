"""`sync` and `syncfs` put stores through mappings before every later call."""

import os
import platform
import sys

import pytest
from programs import Runner, python

UNPRIVILEGED = ["setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"] if os.geteuid() == 0 else []
SECCOMP = {"x86_64": 317, "aarch64": 277}[platform.machine()]

PRELUDE = """
import ctypes, errno, mmap, os, signal
libc = ctypes.CDLL(None, use_errno=True)
file = os.open('f', os.O_CREAT | os.O_RDWR)
"""


@pytest.mark.parametrize(
    ("call", "wrapper"),
    [("libc.syncfs(file)", []), ("libc.syncfs(file)", UNPRIVILEGED), ("libc.sync()", [])],
    ids=["syncfs", "unprivileged", "sync"],
)
def test_stores_reach_the_owner_before_a_later_call(runner: Runner, call: str, wrapper: list[str]) -> None:
    """The owner answers `statvfs` in order with the changes, so it tells what a crash then would leave.

    The pages are scattered, so that they make more writes than the kernel sends at once.
    """
    source = f"""
def used():
    it = os.statvfs('.')
    return (it.f_blocks - it.f_bfree) * it.f_frsize
os.ftruncate(file, 32 << 20)
view = mmap.mmap(file, 0)
view[::8192] = b'x' * 4096
{call}
print(used())
"""
    assert int(runner.output(python(PRELUDE + source), wrapper=wrapper)) >= 16 << 20


def test_syncs_from_many_processes_return_among_signals(runner: Runner) -> None:
    source = """
os.ftruncate(file, 4096)
view = mmap.mmap(file, 0)
for me in range(8):
    if os.fork() == 0:
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        for count in range(1, 101):
            view[me] = count
            while libc.syncfs(file) != 0:
                assert ctypes.get_errno() == errno.EINTR
        os._exit(0)
assert [os.wait()[1] for _ in range(8)] == [0] * 8
assert libc.syncfs(-1) == -1 and ctypes.get_errno() == errno.EBADF
"""
    runner.output(python(PRELUDE + source))
    assert runner.output(python("print(*open('f', 'rb').read(8))")).split() == ["100"] * 8


def test_syncfs_is_refused_where_a_container_has_the_listener(runner: Runner) -> None:
    container = f"""
import ctypes, os, struct, sys
libc = ctypes.CDLL(None)
allow_all = ctypes.create_string_buffer(struct.pack('HBBI', 6, 0, 0, 0x7fff0000))
NO_NEW_PRIVS, FILTER, NEW_LISTENER = 38, 1, 8
assert libc.prctl(NO_NEW_PRIVS, 1, 0, 0, 0) == 0
listener = libc.syscall({SECCOMP}, FILTER, NEW_LISTENER, struct.pack('HP', 1, ctypes.addressof(allow_all)))
os.set_inheritable(listener, True)
os.execv(sys.argv[1], sys.argv[1:])
"""
    source = "print(libc.syncfs(file), errno.errorcode[ctypes.get_errno()])"
    assert runner.output(python(PRELUDE + source), wrapper=[sys.executable, "-c", container]) == "-1 ENOSYS\n"
