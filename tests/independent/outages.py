"""Measures how long tenants take no writes, and what they are told meanwhile. It injects no fault.

Twenty times a second, each tenant gets one write on a new connection to a random host. None waits for
another, so a host that hangs delays no later try. Times are Unix times, to be held against the faults'.
"""

import argparse
import asyncio
import json
import random
import ssl
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path
from typing import Any

PERIOD = 0.05
TIMEOUT = 6
SHORTEST = 0.7


async def write(address: str, tls: ssl.SSLContext, tenant: dict[str, str]) -> str:
    """The first word of the answer."""
    host, port = address.rsplit(":", 1)
    try:
        async with asyncio.timeout(TIMEOUT):
            reader, writer = await asyncio.open_connection(host, int(port), ssl=tls)
            try:
                writer.write(f"AUTH {tenant['name']} {tenant['secret']}\r\nSET outages x\r\n".encode())
                line = (await reader.readline()).replace(b"-LOADING ", b"-", 1)
                if line.startswith(b"+"):
                    line = await reader.readline()
                return line[1:].split()[0].decode() if line else "BROKEN"
            finally:
                writer.transport.abort()
    except OSError:
        return "BROKEN"


async def watch(cluster: dict[str, Any], tls: ssl.SSLContext, tenant: dict[str, str], seconds: float) -> None:
    answers = [(time.time(), "OK")]

    async def attempt() -> None:
        word = await write(random.choice(cluster["hosts"])["listen"]["records"], tls, tenant)
        answers.append((time.time(), word))

    async with asyncio.TaskGroup() as attempts:
        while (now := time.time()) < answers[0][0] + seconds:
            attempts.create_task(attempt())
            await asyncio.sleep(PERIOD)
    for first, last in pairwise([at for at, word in answers if word == "OK" and at < now] + [now]):
        if last - first > SHORTEST:
            told = Counter(word for at, word in answers if first < at < last)
            row = {"tenant": tenant["name"], "from": first, "seconds": round(last - first, 2), "told": told}
            print(json.dumps(row))


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", type=Path, help="the fleet's cluster.json")
    parser.add_argument("--tenants", type=int, default=8)
    parser.add_argument("--seconds", type=float, default=120)
    args = parser.parse_args()
    cluster = json.loads(args.cluster.read_text())
    tls = ssl.create_default_context(cafile=args.cluster.parent / cluster["ca"])
    tenants = cluster["tenants"][: args.tenants]
    await asyncio.gather(*(watch(cluster, tls, tenant, args.seconds) for tenant in tenants))


if __name__ == "__main__":
    asyncio.run(main())
