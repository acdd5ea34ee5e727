"""ext4 on a volume that limits its operations and bytes, and takes a fixed time for each.

Unlike a shim that delays syncs, this has the kernel's own queues: syncs of one page wait for each other,
and a file that grows waits for the journal. The volumes' bytes are kept in memory, so that no real disk
adds its own waits. It needs root and /dev/fuse.
"""

import mmap
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import astuple, dataclass
from pathlib import Path

from local_fleet import Figures

MEMORY = "/dev/shm"
SETTINGS = 4
COUNTERS = ["reads", "read bytes", "writes", "written bytes", "flushes", "late ns"]
MOUNTING = "noatime,noinit_itable"
QUEUE = {"max_sectors_kb": "256", "read_ahead_kb": "128", "scheduler": "none", "rotational": "0"}


@dataclass(frozen=True)
class Speed:
    """A rate of 0 is no limit."""

    operations_a_second: int = 0
    bytes_a_second: int = 0
    read_ns: int = 0
    write_ns: int = 0


UNLIMITED = Speed()
NVME = Speed(read_ns=80_000)
CLOUD = Speed(3000, 125_000_000, 600_000, 900_000)
SLOW_CLOUD = Speed(3000, 125_000_000, 600_000, 2_000_000)


def command(*words: str | Path) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


@dataclass(frozen=True)
class ModelledDisk:
    folder: Path
    device: str
    control: memoryview

    def make_cold(self) -> None:
        """Leaves nothing of it in memory, not even its folders and inodes. No file of it may be open."""
        command("umount", self.folder)
        if Path("/proc/fs/ext4", Path(self.device).name).exists():
            sys.exit("another mount namespace keeps the disk's cache, so run this under `unshare --mount`")
        command("blockdev", "--flushbufs", self.device)
        command("mount", "-o", MOUNTING, self.device, self.folder)

    def set_speed(self, speed: Speed) -> None:
        for place, value in enumerate(astuple(speed)):
            self.control[place] = value
        self.control[SETTINGS + COUNTERS.index("late ns")] = 0

    def counts(self) -> Figures:
        """`late ns` is the most by which the model itself has been late since its speed was set."""
        return dict(zip(COUNTERS, self.control[SETTINGS:], strict=True))


@contextmanager
def modelled_disk(program: Path, folder: Path, size_bytes: int) -> Iterator[ModelledDisk]:
    image, file, control, mounted = (folder / name for name in ("image", "file", "control", "mounted"))
    mounted.mkdir(parents=True)
    file.touch()
    image.touch()
    os.truncate(image, size_bytes // mmap.PAGESIZE * mmap.PAGESIZE)
    control.write_bytes(bytes(8 * (SETTINGS + len(COUNTERS))))
    with ExitStack() as ending:
        # In a session of its own, so that Ctrl-C leaves it to serve the unmounting.
        model = ["nice", "-n", "-10", str(program), str(image), str(file), str(control)]
        process = ending.enter_context(subprocess.Popen(model, start_new_session=True))
        while file.stat().st_size == 0:
            if process.poll() is not None:
                sys.exit("a modelled disk needs root and /dev/fuse")
            time.sleep(0.01)
        ending.callback(command, "umount", "--lazy", file)
        device = command("losetup", "--find", "--show", "--direct-io=on", "--sector-size=4096", file)
        ending.callback(command, "losetup", "--detach", device)
        for name, value in QUEUE.items():
            Path("/sys/block", Path(device).name, "queue", name).write_text(value)
        lazy = "nodiscard,lazy_itable_init=1,lazy_journal_init=1"
        command("mkfs.ext4", "-q", "-m", "0", "-T", "default", "-J", "size=128", "-E", lazy, device)
        command("mount", "-o", MOUNTING, device, mounted)
        ending.callback(command, "umount", "--lazy", mounted)
        with control.open("r+b") as shared:
            yield ModelledDisk(mounted, device, memoryview(mmap.mmap(shared.fileno(), 0)).cast("Q"))


@contextmanager
def modelled_disks(count: int, size_bytes: int) -> Iterator[list[ModelledDisk]]:
    """They begin with no limits. Each takes as much memory as has been written to it."""
    with ExitStack() as ending:
        # Memory is often mounted so that nothing can be run from it.
        program = Path(ending.enter_context(tempfile.TemporaryDirectory()), "modelled_disk")
        command("cc", "-O2", "-pthread", "-o", program, Path(__file__).with_name("modelled_disk.c"))
        folder = Path(ending.enter_context(tempfile.TemporaryDirectory(dir=MEMORY)))
        yield [
            ending.enter_context(modelled_disk(program, folder / str(it), size_bytes)) for it in range(count)
        ]
