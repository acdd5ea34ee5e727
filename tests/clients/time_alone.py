"""Times a case of `bench-records` without the peers, and ends with a line of JSON for `compare-builds`."""

import argparse
import json

from time_commands import BULK, RATES, SMALL, rate, waits
from time_records import Server, fresh_keelbox, paths, set_rate


def figures(server: Server, case: str, requests: int) -> dict[str, float]:
    if case == "set":
        return {"SET/s": set_rate(server, requests, threads=8)}
    if case == "command-rates":
        return {f"{name}/s": 1000 * rate(server, command, requests // 5) for name, command in RATES.items()}
    times = paths(server) if case == "paths" else waits(server.connect(), SMALL | BULK, 200)
    return {f"{name} ms": time for name, time in times.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="bench-records alone", description=__doc__)
    parser.add_argument("case", choices=["set", "paths", "commands", "command-rates"])
    parser.add_argument(
        "--requests", type=int, default=10_000_000, help="of set; each other rate takes a fifth"
    )
    arguments = parser.parse_args()
    with fresh_keelbox() as fresh:
        print(json.dumps(figures(fresh, arguments.case, arguments.requests)))
