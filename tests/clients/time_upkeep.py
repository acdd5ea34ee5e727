"""Times expiring writes, a mass expiry and large copies. `scripts/bench-records upkeep` runs it."""

import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fleet import running
from raw import Raw, encode
from time_commands import RATES, rate
from time_records import OK, exchange, fresh_keelbox, keelbox

BATCH = 10_000


def writes(requests: int) -> None:
    for name in ("SET", "SET EX", "HSET"):
        with fresh_keelbox() as server:
            thousands = rate(server, RATES[name], requests)
            print(f"{name}: {thousands:.0f} thousand/s, {server.cpu_seconds() / requests * 1e6:.1f} us each")


def expiry(keys: int) -> None:
    """The keys expire within one second, in an order that has nothing to do with their names."""
    with fresh_keelbox() as server:
        client = server.connect()
        first = time.time() + 2 + keys / 120_000
        for start in range(0, keys, BATCH):
            sets = (
                b"SET k%x %s PXAT %d\r\n" % (n * 2654435761 % 2**32, b"v" * 32, (first + n / keys) * 1000)
                for n in range(start, start + BATCH)
            )
            client.send(b"".join(sets))
            assert client.read(BATCH * len(OK)) == OK * BATCH
        time.sleep(first - time.time())
        before = server.cpu_seconds()
        while b"used_memory:0\r\n" not in client.call("INFO"):
            time.sleep(0.2)
        took, cpu = time.time() - first, server.cpu_seconds() - before
        print(f"{keys} expired keys: freed in {took:.1f} s, with {cpu:.1f} s of the processor")


def copies(fields: int) -> None:
    """Three tenants each copy a hash and scan it, beside a neighbour."""
    with tempfile.TemporaryDirectory() as folder, running(Path(folder), "--hosts=1", "--tenants=4") as fleet:
        neighbour, *clients = (Raw.logged_in(fleet, tenant) for tenant in fleet.tenants)
        for start in range(0, fields, BATCH):
            pairs = (word for n in range(start, start + BATCH) for word in (f"field{n}", "v"))
            request = encode("HSET", "hash", *pairs)
            for client in clients:
                client.send(request)
            assert all(client.reply() == b":%d\r\n" % BATCH for client in clients)

        def copy(client: Raw) -> None:
            while not client.pipeline(("COPY", "hash", "copy"), ("HSCAN", "copy", 0))[1].endswith(b"v\r\n"):
                time.sleep(0.1)

        with ThreadPoolExecutor() as pool:
            copying, worst = [pool.submit(copy, client) for client in clients], 0.0
            while not all(future.done() for future in copying):
                worst = max(worst, exchange(neighbour, encode("SET", "a", 1), [OK]))
        print(f"copies: a neighbour waited {worst:.0f} ms, and the host took {keelbox(fleet).peak_mib()} MiB")


if __name__ == "__main__":
    writes(1_000_000)
    expiry(int(sys.argv[1]) if sys.argv[1:] else 3_000_000)
    copies(1_000_000)
