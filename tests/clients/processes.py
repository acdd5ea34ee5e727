"""The one way to signal, or wait for, a process that no `Popen` of ours holds.

Linux gives a reaped process's id to another process or thread, within seconds on a busy machine.
"""

import os
import select
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


def start_time(number: int) -> bytes | None:
    try:
        return Path(f"/proc/{number}/stat").read_bytes().rsplit(b")", 1)[1].split()[19]
    except (FileNotFoundError, ProcessLookupError):
        return None


class Pid(int):
    """An id that means only the process that had it when this was made. So make it on learning the id."""

    def __init__(self, number: int) -> None:
        self.started: bytes | None = number.started if isinstance(number, Pid) else start_time(number)

    @contextmanager
    def _opened(self) -> Iterator[int]:
        """A pidfd, or else ProcessLookupError."""
        try:
            descriptor = os.pidfd_open(self)
        except OSError:
            self._require_same()
            raise
        try:
            self._require_same()
            yield descriptor
        finally:
            os.close(descriptor)

    def _require_same(self) -> None:
        if self.started is None or start_time(self) != self.started:
            raise ProcessLookupError(f"process {self} has ended")

    def send_signal(self, number: int) -> None:
        """Raises ProcessLookupError if the process has been reaped."""
        with self._opened() as descriptor:
            signal.pidfd_send_signal(descriptor, number)

    def wait(self, seconds: float | None = None) -> bool:
        """Whether its last thread has ended in time. Its ports are then free."""
        with suppress(ProcessLookupError), self._opened() as descriptor:
            ending = select.poll()
            ending.register(descriptor, select.POLLIN)
            return bool(ending.poll(None if seconds is None else 1000 * seconds))
        return True

    def is_running(self) -> bool:
        return not self.wait(0)

    def kill(self) -> None:
        """Returns once it has ended."""
        self.send_signal(signal.SIGKILL)
        self.wait()

    def save(self, file: Path) -> None:
        file.write_bytes(b"%d %s" % (self, self.started or b"never"))

    @classmethod
    def load(cls, file: Path) -> "Pid":
        number, started = file.read_bytes().split()
        (pid := cls(int(number))).started = started
        return pid
