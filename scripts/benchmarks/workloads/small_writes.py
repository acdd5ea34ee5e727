"""Makes small writes of one kind, checks the file, and prints the median µs of a write.

Usage: small_writes.py KIND COUNT.
"""

import os
import random
import statistics
import sys
import time

kind, count = sys.argv[1], int(sys.argv[2])
size = 100 if kind == "line" else 4096
stride = 3 * size if kind == "hole" else size
file = os.open(kind, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
expected = bytearray((count - 1) * stride + size)
places = list(range(0, len(expected), stride))
if kind in ["overwrite", "vector"]:
    os.write(file, expected)
    random.shuffle(places)
waits = []
print(time.time())
for at in places:
    expected[at : at + size] = data = random.randbytes(size)
    began = time.perf_counter()
    done = os.pwritev(file, [data[:24], data[24:]], at) if kind == "vector" else os.pwrite(file, data, at)
    waits.append(time.perf_counter() - began)
    assert done == size
os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
assert os.pread(file, len(expected) + 1, 0) == expected
print(1e6 * statistics.median(waits))
