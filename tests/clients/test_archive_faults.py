"""Under kills and pauses, each point is a state that its tenant passed through, between its two times."""

import os
import random
import signal
import subprocess
import threading
import time
from contextlib import closing, suppress
from datetime import datetime
from typing import Any

import pytest
from archives import Archive
from fleet import Tenant
from lab import Lab, Labs, via

KEYS, FAULTS, POINTS_CHECKED = 40, 24, 12
# The ledger's time is in whole milliseconds.
ROUNDING = 0.002


def value_of(step: int) -> bytes:
    return (b"%d " % step) * (step * 7919 % 4000 + 1)


class Writer(threading.Thread):
    """Step N sets `step` and one key together. A step in doubt is repeated, so the states have one order."""

    def __init__(self, lab: Lab, tenant: Tenant, over: threading.Event) -> None:
        super().__init__(daemon=True)
        self.lab, self.tenant, self.over = lab, tenant, over
        self.sent: list[float] = []
        self.acknowledged: list[float] = []
        self.start()

    def run(self) -> None:
        while not self.over.wait(0.02):
            host = random.choice(list(self.lab.hosts))
            with suppress(OSError), closing(self.lab.connect(via(self.tenant, host), timeout=10)) as client:
                while not self.over.wait(0.002):
                    step = len(self.acknowledged) + 1
                    self.sent += [time.time()] * (step - len(self.sent))
                    if client("MSET", "step", step, f"key{step % KEYS}", value_of(step)) != "OK":
                        break
                    self.acknowledged.append(time.time())


def step_of(lab: Lab, tenant: Tenant) -> int:
    """The step after which the writer's tenant had exactly this one's state."""
    step, *values = lab.insist(tenant, "MGET", "step", *(f"key{number}" for number in range(KEYS)))
    step = int(step or 0)
    writes = [step - (step - number) % KEYS for number in range(KEYS)]
    assert values == [value_of(write) if write > 0 else None for write in writes], f"a mixed state at {step}"
    return int(step)


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


@pytest.mark.parametrize("seed", range(int(os.environ.get("ARCHIVE_SEEDS", "1"))))
def test_every_point_is_a_true_state_whatever_is_killed(labs: Labs, seed: int) -> None:
    archive, rng = Archive.beside(lab := labs.start(tenants=3, rtt="4ms")), random.Random(seed)
    archive.once("--shards=2", "--keep=4min")
    # It prunes every two seconds.
    flags = ("--every=150ms", "--keep=4min")
    archivers, over = [archive.start(*flags), archive.start(*flags)], threading.Event()
    writers = [Writer(lab, tenant, over) for tenant in lab.tenants]
    recoveries: list[Any] = []
    for number in range(FAULTS):
        host, twin, pause = rng.choice(list(lab.hosts)), rng.randrange(2), rng.uniform(0.05, 0.8)
        match number % 6:
            case 0 | 3:
                archivers[twin].kill()
                archivers[twin] = archive.start(*flags)
                time.sleep(pause)
            case 1:
                archivers[twin].send_signal(signal.SIGSTOP)
                time.sleep(pause)
                archivers[twin].send_signal(signal.SIGCONT)
            case 2:
                with lab.paused(host):
                    time.sleep(pause)
            case _:
                again = (rng.choice(lab.tenants).name, f"cut{number}", f"--attempts={labs.folder}/{number}")
                recoveries.append(again)
                recovery = lab.spawn(
                    lab.program,
                    f"--config={lab.folder}",
                    *["tenant", "recover", again[0], "--as", *again[1:]],
                    *["--from", archive.url, "--host", host],
                    stdout=subprocess.DEVNULL,
                )
                time.sleep(pause / 4)
                victim = host if number % 6 == 4 else rng.choice(list(lab.replicas))
                lab.kill(victim)
                recovery.kill()
                time.sleep(pause)
                lab.start(victim)
    over.set()
    for writer in writers:
        writer.join()
    for archiver in archivers:
        archiver.kill()
        assert archiver.wait() == -signal.SIGKILL
    lab.settle()
    archive.once()
    archive.command("archive", "verify")
    for again in recoveries:
        assert step_of(lab, archive.recover(*again)) > 0
    for writer in writers:
        *points, last = archive.listed(name := writer.tenant.name)
        assert len(points) >= 5 and len(writer.acknowledged) > KEYS
        for number, point in enumerate([*rng.sample(points, min(len(points), POINTS_CHECKED)), last]):
            step = step_of(lab, archive.recover(name, f"{name}-{number}", "--at", point["until"]))
            least = sum(at < seconds(point["time"]) for at in writer.acknowledged)
            most = sum(at <= seconds(point["until"]) + ROUNDING for at in writer.sent)
            near = [it for it in [*points, last] if abs(seconds(it["time"]) - seconds(point["time"])) < 0.5]
            times = list(zip(writer.sent, writer.acknowledged, strict=False))[max(step - 3, 0) : step + 3]
            assert least <= step <= most, f"{point} among {near}, with writes at {times}"
        assert step >= len(writer.acknowledged)
