"""Makes seeded random calls in the working directory, and prints every result. Usage: SEED COUNT

Two filesystems that agree print the same. The whole tree is printed before the calls and after them.
"""

import ctypes
import mmap
import os
import random
import stat
import sys
import zlib
from collections.abc import Callable

rng = random.Random(int(sys.argv[1]))
libc = ctypes.CDLL(None, use_errno=True)
HERE, PUNCH_HOLE, NOREPLACE, EXCHANGE = -100, 3, 1, 2
# They stay open whatever happens to their names.
opened: list[int] = []


def path() -> str:
    return "/".join(rng.choice(["a", "b", "c", "ü" * 127]) for _ in range(rng.choice([1, 1, 2, 2, 3])))


def size() -> int:
    return rng.choice([int(2 ** rng.uniform(0, 21)), (4096 << rng.randrange(9)) + rng.randrange(-1, 2)])


def checked(status: int) -> None:
    if status != 0:
        raise OSError(ctypes.get_errno(), "")


def describe(name: str | int) -> object:
    """A folder's size and links differ between filesystems, and times between runs unless they were set."""
    it = os.stat(name) if isinstance(name, int) else os.lstat(name)
    shape = None if stat.S_ISDIR(it.st_mode) else (it.st_size, it.st_nlink)
    return oct(it.st_mode), shape, it.st_mtime_ns if it.st_mtime < 10**6 else "now"


def open_file() -> None:
    flags = rng.choice([os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL, os.O_CREAT | os.O_TRUNC, 0])
    opened.append(os.open(path(), os.O_RDWR | flags, 0o666))
    if len(opened) > 4:
        os.close(opened.pop(rng.randrange(4)))


def store(file: int) -> None:
    if length := os.stat(file).st_size:
        with mmap.mmap(file, length) as shared:
            start = rng.randrange(length)
            shared[start : start + 5000] = rng.randbytes(min(5000, length - start))
            shared.flush()


def print_tree(folder: str) -> None:
    for name in sorted(f"{folder}/{name}" for name in os.listdir(folder)):
        print(name, describe(name))
        if os.path.islink(name):
            print(os.readlink(name))
            continue
        print(
            [(key, os.getxattr(name, key)) for key in sorted(os.listxattr(name)) if key.startswith("user.")]
        )
        if os.path.isdir(name):
            print_tree(name)
        else:
            with open(name, "rb") as file:
                print(zlib.crc32(file.read()))


ON_NAMES: list[Callable[[], object]] = [
    open_file,
    open_file,
    lambda: os.mkdir(path()),
    lambda: os.mkdir(path()),
    lambda: os.rmdir(path()),
    lambda: os.unlink(path()),
    lambda: os.rename(path(), path()),
    lambda: checked(
        libc.renameat2(HERE, path().encode(), HERE, path().encode(), rng.choice([NOREPLACE, EXCHANGE]))
    ),
    lambda: os.link(path(), path(), follow_symlinks=False),
    lambda: rng.random() < 0.3 and os.symlink(path(), path()),  # type: ignore[func-returns-value]
    lambda: sorted(os.listdir(path())),
    lambda: describe(path()),
    lambda: os.truncate(path(), size()),
    lambda: os.chmod(path(), 0o700 | rng.randrange(0o100)),
    lambda: os.utime(path(), ns=(0, rng.randrange(-(10**15), 10**15))),
    lambda: os.setxattr(
        path(), f"user.{rng.randrange(3)}", rng.randbytes(rng.randrange(99)), rng.randrange(3)
    ),
    lambda: os.getxattr(path(), f"user.{rng.randrange(3)}"),
    lambda: os.removexattr(path(), f"user.{rng.randrange(3)}"),
]
ON_FILES: list[Callable[[int], object]] = [
    lambda file: os.pwrite(file, rng.randbytes(size()), size()),
    lambda file: os.pwrite(file, rng.randbytes(size() % 5000), os.stat(file).st_size),
    lambda file: zlib.crc32(os.pread(file, size(), size())),
    lambda file: os.ftruncate(file, size()),
    lambda file: checked(libc.fallocate(file, PUNCH_HOLE, ctypes.c_long(size()), ctypes.c_long(size()))),
    lambda file: os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED),
    lambda file: os.stat(file).st_size,
    store,
]

os.umask(0o022)
print_tree(".")
for number in range(int(sys.argv[2])):
    try:
        if opened and rng.random() < 0.35:
            file = rng.choice(opened)
            print(number, rng.choice(ON_FILES)(file))
            # Filesystems differ in whether a punch past the end counts as a change.
            os.utime(file)
        else:
            print(number, rng.choice(ON_NAMES)())
    except OSError as error:
        print(number, error.errno, "Error")
print_tree(".")
