"""A small filesystem of a node's own, and the faults that it can have. It needs root."""

import fcntl
import os
import shutil
import struct
import subprocess
from contextlib import suppress
from pathlib import Path

from waiting import eventually

MIB = 1 << 20
MKFS = {"ext4": ["-O", "has_journal", "-m", "0", "-b", "4096"], "xfs": [], "btrfs": []}
# Stops a filesystem at once, without writing its journal or any other unsynced byte.
SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def run(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


class Disk:
    """`kind` is tmpfs or a key of MKFS. `options` go to mkfs, or for a tmpfs to mount."""

    def __init__(self, kind: str, mib: int, *options: str, image: Path | None = None) -> None:
        self.kind, self.mib, self.options, self.image = kind, mib, options, image
        self.is_frozen = False

    def install(self, path: Path) -> None:
        """Mounts it at `path`, with the files that were there."""
        self.path = path
        path.mkdir(parents=True, exist_ok=True)
        before = path.rename(path.with_name(f"{path.name}.before"))
        path.mkdir()
        if self.kind != "tmpfs":
            self.image = self.image or path.with_name(f"{path.name}.image")
            with self.image.open("wb") as image:
                image.truncate(self.mib * MIB)
            run(f"mkfs.{self.kind}", "-q", *MKFS[self.kind], *self.options, self.image)
        self.mount()
        # A node sizes its reserve for the disk that it finds.
        shutil.copytree(before, path, ignore=shutil.ignore_patterns("ballast"), dirs_exist_ok=True)
        shutil.rmtree(before)
        run("sync", "--file-system", path)

    def mount(self) -> None:
        if self.image:
            run("mount", "-o", "loop,nouuid" if self.kind == "xfs" else "loop", self.image, self.path)
        else:
            run(
                "mount",
                "-t",
                "tmpfs",
                "-o",
                ",".join([f"size={self.mib}m", *self.options]),
                "tmpfs",
                self.path,
            )

    def unmount(self) -> None:
        eventually("it unmounts", lambda: subprocess.run(["umount", "-q", self.path]).returncode == 0)

    def cut_power(self) -> None:
        """Every later call fails, as on a drive that has died. Mounted again, it has only what was synced."""
        assert self.path.is_mount()
        root = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(root, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(root)

    def freeze(self) -> None:
        """Every write hangs until `thaw`."""
        assert self.path.is_mount()
        self.is_frozen = True
        run("fsfreeze", "--freeze", self.path)

    def thaw(self) -> None:
        if self.is_frozen:
            run("fsfreeze", "--unfreeze", self.path)
            self.is_frozen = False

    def free(self) -> int:
        stats = os.statvfs(self.path)
        return stats.f_bavail * stats.f_frsize

    def fill(self, leave: int | None = None) -> None:
        """Takes every free byte, or all but `leave`, as another program might."""
        assert self.path.is_mount()
        with (self.path / "filler").open("ab", buffering=0) as filler:
            for size in [MIB, 4096, 4096]:
                with suppress(OSError):
                    while leave is None or self.free() > leave:
                        filler.write(bytes(size))
                with suppress(OSError):
                    os.fsync(filler.fileno())
