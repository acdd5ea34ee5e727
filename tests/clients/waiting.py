"""Waiting for a condition, and watching what a repeated request gets meanwhile."""

import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Self, TypeVar

T = TypeVar("T")

# The waits of the running test that succeeded, but used over half of their limit.
thin_margins: list[str] = []


def within(seconds: float, attempt: Callable[[], T], pause: float = 0.1) -> T:
    """Repeats `attempt` until it gives something true or the time is up, and returns what it gave last."""
    began = time.monotonic()
    while not (outcome := attempt()) and time.monotonic() < began + seconds:
        time.sleep(pause)
    if outcome and (took := time.monotonic() - began) > seconds / 2:
        callers = (f"{Path(it.filename).name}:{it.lineno}" for it in reversed(traceback.extract_stack()))
        where = next((it for it in callers if it.startswith("test_")), "a fixture or a thread")
        thin_margins.append(f"{took:.1f} of {seconds:g} s for the wait at {where}")
    return outcome


def eventually(
    what: str | Callable[[], object], attempt: Callable[[], T | None], seconds: float = 60, pause: float = 0.1
) -> T:
    """The default time only ends a test that would hang. A function as `what` says how things stand."""
    outcome = within(seconds, attempt, pause)
    assert outcome, f"it did not happen within {seconds} s" + (
        f": {what()}" if callable(what) else f" that {what}"
    )
    return outcome


@dataclass(frozen=True)
class Seen:
    successes: int
    longest_gap: float
    errors: Counter[str]


class Probe:
    """Repeats a step in a thread until it is stopped. The step returns None, or what went wrong."""

    def __init__(self, step: Callable[[], str | None], pause: float = 0.05) -> None:
        self._outcomes: list[tuple[float, str | None]] = []
        self._began, self._over = time.monotonic(), threading.Event()
        self._thread = threading.Thread(target=self._run, args=(step, pause), daemon=True)
        self._thread.start()

    def _run(self, step: Callable[[], str | None], pause: float) -> None:
        while not self._over.wait(pause):
            try:
                error = step()
            except OSError as broken:
                error = repr(broken)
            self._outcomes.append((time.monotonic(), error))

    def restart(self) -> Self:
        """Forgets what it has seen so far."""
        self._began = time.monotonic()
        return self

    def seen(self) -> Seen:
        outcomes = [(at, error) for at, error in list(self._outcomes) if at >= self._began]
        marks = [self._began, *(at for at, error in outcomes if error is None), time.monotonic()]
        gap = max(later - earlier for earlier, later in zip(marks, marks[1:], strict=False))
        return Seen(len(marks) - 2, gap, Counter(error for _, error in outcomes if error is not None))

    def stop(self, wait: bool = True) -> None:
        self._over.set()
        if wait:
            self._thread.join(30)
