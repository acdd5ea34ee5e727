"""Times a mass expiry, a flush, and copies of large hashes."""

import time
from concurrent.futures import ThreadPoolExecutor

from local_fleet import Case, Figures, Options, fresh, shape
from raw import Raw, encode
from records import OK, exchange, fresh_keelbox, keelbox

BATCH = 10_000


def expiry(options: Options, keys: int = 3_000_000) -> Figures:
    """The keys expire within one second, in an order that has nothing to do with their names."""
    with fresh_keelbox(options) as server:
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
        return {"freed in s": time.time() - first, "processor s": server.cpu_seconds() - before}


def flush(options: Options, keys: int = 10_000_000) -> Figures:
    """A client keeps writing while the flushed keys are deleted."""
    with fresh_keelbox(options) as server:
        client = server.connect()
        for start in range(0, keys, BATCH):
            pairs = b"".join(b"$12\r\nkey%09d\r\n$1\r\nv\r\n" % n for n in range(start, start + BATCH))
            exchange(client, b"*%d\r\n$4\r\nMSET\r\n%s" % (2 * BATCH + 1, pairs), [OK])
        began, answered = time.monotonic(), exchange(client, encode("FLUSHDB"), [OK])
        waits = [exchange(client, encode("SET", "a", 1), [OK])]
        while b"used_memory:2\r\n" not in client.call("INFO", "memory"):
            waits += (exchange(client, encode("SET", "a", 1), [OK]) for _ in range(100))
        return {
            "answered in ms": answered,
            "longest write ms": max(waits),
            "freed in s": time.monotonic() - began,
        }


def copies(options: Options, fields: int = 1_000_000) -> Figures:
    """Three tenants each copy a hash and scan it, beside a neighbour."""
    with fresh(options, shape(1, 1, 4, rtt_ms=0)) as fleet:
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
        return {"a neighbour's longest wait, ms": worst, "MiB": keelbox(fleet).peak_mib()}


CASES: dict[str, Case] = {"mass-expiry": expiry, "flush": flush, "hash-copies": copies}
