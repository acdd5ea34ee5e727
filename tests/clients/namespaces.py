"""A network and a set of mounts for one test, so that its faults touch nothing else and end with it."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

FILES, MOUNTS, NETWORK = 0x200, 0x20000, 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def _check(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextmanager
def private(folder: Path) -> Iterator[None]:
    """Holds this thread, and all that it starts. `folder` becomes a tmpfs. Needs root."""
    working = Path.cwd()
    with open("/proc/thread-self/ns/mnt") as mounts, open("/proc/thread-self/ns/net") as network:
        _check(LIBC.unshare(MOUNTS | NETWORK))
        try:
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16g", "tmpfs", folder], check=True)
            yield
            subprocess.run(["umount", "--lazy", folder], check=True)
        finally:
            # A thread can change its mounts only while it shares its working folder with no other.
            _check(LIBC.unshare(FILES))
            _check(LIBC.setns(mounts.fileno(), MOUNTS))
            _check(LIBC.setns(network.fileno(), NETWORK))
            os.chdir(working)
