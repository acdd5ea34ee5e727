"""Times a log's append and sync on bare files, buffered against direct, with several logs on one disk."""

import mmap
import os
import sys
import tempfile
import time
from multiprocessing import Pool

BLOCK_BYTES = 4096
FILE_BYTES = 32 << 20
SECONDS = 1.5
WAYS = {"buffered": 0, "buffered+stat": 0, "direct": os.O_DIRECT, "direct+dsync": os.O_DIRECT | os.O_DSYNC}


def append(path: str, way: str) -> list[float]:
    file, block, waits = os.open(path, os.O_RDWR | WAYS[way]), mmap.mmap(-1, BLOCK_BYTES), list[float]()
    end = time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        os.pwrite(file, block, len(waits) * BLOCK_BYTES % FILE_BYTES)
        if not WAYS[way] & os.O_DSYNC:
            os.fdatasync(file)
        if way.endswith("stat"):
            os.stat(path)
        waits.append(time.monotonic() - began)
    return waits


def main() -> None:
    with tempfile.TemporaryDirectory(dir=sys.argv[1] if sys.argv[1:] else None) as folder:
        paths = [f"{folder}/{number}" for number in range(6)]
        for path in paths:
            with open(path, "wb") as file:
                file.write(bytes(FILE_BYTES))
        os.sync()
        for way in WAYS:
            for logs in (1, len(paths)):
                with Pool(logs) as pool:
                    each = pool.starmap(append, [(path, way) for path in paths[:logs]])
                waits = sorted(wait * 1e3 for log in each for wait in log)
                p50, p99 = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
                print(f"{way}, {logs} logs: {p50:.2f}/{p99:.2f} ms")


if __name__ == "__main__":
    main()
