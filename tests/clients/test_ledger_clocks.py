"""One replica's wrong clock moves no lifetime, even while another is dead and both that are left stall."""

import os
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event

import pytest
import redis
from fleet import ROOT, Fleet, running

YEAR = 365 * 86_400
LIFETIME = 0.4
# The ledger's clock and this one are the same machine's, but each rounds to a millisecond.
SLACK = 0.005
CLIENTS = 8


def follow_keys(fleet: Fleet, number: int, stop: Event) -> list[float]:
    """Sets one key after another, and looks at each until it is gone. Returns when each was seen to go."""
    client, ends = fleet.redis(fleet.tenants[0]), list[float]()
    while not stop.is_set():
        with suppress(redis.RedisError):
            key, earliest = f"{number}:{time.time()}", time.time() + LIFETIME
            if number % 2:
                client.set(key, 1, pxat=int(earliest * 1000))
                latest = earliest
            else:
                client.set(key, 1, px=int(LIFETIME * 1000))
                latest = time.time() + LIFETIME + 8
            while (sent := time.time()) and client.get(key):
                assert sent <= latest + SLACK, f"found {sent - latest:.3f} s after its time"
                time.sleep(0.005)
            assert time.time() >= earliest - SLACK, f"gone {earliest - time.time():.3f} s early"
            ends.append(time.time())
    return ends


@pytest.mark.parametrize("error", [-YEAR, YEAR])
def test_keys_go_on_time_beside_a_wrong_clock(error: int, tmp_path: Path) -> None:
    library, offset = tmp_path / "clock.so", tmp_path / "offset"
    source = ROOT / "checks/hostile/src/host/clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    offset.write_bytes(struct.pack("q", error))
    environment = os.environ | {"LD_PRELOAD": str(library), "KEELBOX_CLOCK_OFFSET": str(offset)}
    with running(tmp_path, "--hosts", "1", "--tenants", "1") as fleet, ThreadPoolExecutor(CLIENTS) as pool:
        replaced, right, doomed = fleet.cluster["ledger"]
        replaced["pid"].kill()
        time.sleep(0.5)
        stop = Event()
        with subprocess.Popen(replaced["argv"], env=environment, stderr=subprocess.DEVNULL) as wrong:
            try:
                clients = [pool.submit(follow_keys, fleet, number, stop) for number in range(CLIENTS)]
                time.sleep(2.5)
                doomed["pid"].send_signal(signal.SIGKILL)
                time.sleep(1)
                for order in [signal.SIGSTOP, signal.SIGCONT]:
                    for replica in [wrong, right["pid"]]:
                        replica.send_signal(order)
                    woke = time.time()
                    time.sleep(3)
                stop.set()
                ends = [end for client in clients for end in client.result()]
            finally:
                stop.set()
                wrong.kill()
    assert sum(end > woke + LIFETIME for end in ends) >= CLIENTS, "the two that are left serve keys"
