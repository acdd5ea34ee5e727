"""Times the Redis protocol on Keelbox and on Valkey, in turn. `scripts/bench-records` runs it."""

import argparse
import csv
import os
import random
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path

from fleet import Fleet, running
from raw import Raw, Word, encode

OK = b"+OK\r\n"
KEYS = 200_000


@dataclass
class Server:
    name: str
    port: int
    ca: str
    user: str
    secret: str
    pid: int

    def __post_init__(self) -> None:
        self.tls = ssl.create_default_context(cafile=self.ca)

    def connect(self) -> Raw:
        plain = socket.create_connection(("127.0.0.1", self.port))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client = Raw(self.tls.wrap_socket(plain, server_hostname="localhost"))
        assert client.call("AUTH", *[self.user] * bool(self.user), self.secret) == OK
        return client

    def login(self) -> list[str]:
        """The flags of Valkey's tools."""
        user = ["--user", self.user] if self.user else []
        return ["--tls", "--cacert", self.ca, "-p", str(self.port), *user, "-a", self.secret]

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def peak_mib(self) -> int:
        return int(Path(f"/proc/{self.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def keelbox(fleet: Fleet, name: str = "Keelbox", relayed: bool = False) -> Server:
    tenant = fleet.tenants[0]
    port, pid = fleet.port(tenant, relayed=relayed), fleet.hosts[tenant.host]["pid"]
    return Server(name, port, fleet.ca, tenant.name, tenant.secret, pid)


@contextmanager
def fresh_keelbox(*flags: str) -> Iterator[Server]:
    with (
        tempfile.TemporaryDirectory() as folder,
        running(Path(folder), "--hosts=1", "--tenants=1", *flags) as fleet,
    ):
        yield keelbox(fleet)


@contextmanager
def fresh_peer(name: str, command: list[str]) -> Iterator[Server]:
    """Runs `command` in an empty folder, with TLS and a password."""
    with tempfile.TemporaryDirectory() as folder:
        certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out cert"
        certify += " -subj /CN=localhost -addext subjectAltName=DNS:localhost"
        subprocess.run(certify.split(), cwd=folder, check=True, capture_output=True)
        port, secret = free_port(), os.urandom(16).hex()
        flags = f"--bind 127.0.0.1 --tls-port {port} --tls-cert-file cert --tls-key-file key"
        flags += f" --tls-auth-clients no --requirepass {secret}"
        with subprocess.Popen([*command, *flags.split()], cwd=folder, stdout=subprocess.DEVNULL) as process:
            try:
                time.sleep(2)
                yield Server(name, port, f"{folder}/cert", "", secret, process.pid)
            finally:
                process.terminate()


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


def fresh_valkey() -> AbstractContextManager[Server]:
    """It syncs every write, like Keelbox, but neither encrypts nor anchors them."""
    command = "valkey-server --port 0 --appendonly yes --appendfsync always --io-threads 4 --save"
    return fresh_peer("Valkey", [*command.split(), ""])


def fresh_kvrocks() -> AbstractContextManager[Server]:
    command = f"kvrocks --port {free_port()} --dir . --workers 8 --rocksdb.write_options.sync yes"
    return fresh_peer("Kvrocks", command.split())


def set_rate(server: Server, requests: int, threads: int) -> float:
    """256 B values, a million keys, 1,000 connections with 4 requests under way on each."""
    flags = f"-t set -d 256 -r 1000000 -c 1000 -P 4 -n {requests} --threads {threads} --csv"
    output = subprocess.check_output(["valkey-benchmark", *flags.split(), *server.login()], text=True)
    (row,) = csv.DictReader(output.splitlines())
    cpu = server.cpu_seconds() / requests * 1e6
    keys = int(server.connect().call("DBSIZE")[1:])
    assert abs(keys - 1e6 * (1 - (1 - 1e-6) ** requests)) < 5000, f"{keys} keys are too few or too many"
    waits = f"p50 {row['p50_latency_ms']} ms, p99 {row['p99_latency_ms']} ms"
    cost = f"{cpu:.1f} µs of CPU each, {server.peak_mib()} MiB"
    print(f"{server.name:8} {float(row['rps']):9,.0f} SET/s, {waits}, {cost}", flush=True)
    return float(row["rps"])


def time_set(runs: int, requests: int, threads: int) -> None:
    rates: dict[str, list[float]] = {"Keelbox": [], "Valkey": []}
    for fresh in [fresh_keelbox, fresh_valkey] * runs:
        with fresh() as server:
            rates[server.name].append(set_rate(server, requests, threads))
    print(f"ratio of medians {statistics.median(rates['Keelbox']) / statistics.median(rates['Valkey']):.2f}")


def key(number: int) -> bytes:
    return b"key:%08d" % number


def value(number: int) -> bytes:
    return random.Random(number).randbytes(700)


def string(data: bytes) -> bytes:
    return b"$%d\r\n%s\r\n" % (len(data), data)


# The bytes to send, and the replies that they must get.
Exchange = tuple[bytes, list[bytes]]


def mset(numbers: list[int]) -> Exchange:
    return encode("MSET", *(word for n in numbers for word in (key(n), value(n)))), [OK]


def mget(numbers: list[int]) -> Exchange:
    expected = b"*%d\r\n" % len(numbers) + b"".join(string(value(n)) for n in numbers)
    return encode("MGET", *map(key, numbers)), [expected]


def gets(numbers: list[int]) -> Exchange:
    return b"".join(encode("GET", key(n)) for n in numbers), [string(value(n)) for n in numbers]


def sets(numbers: list[int]) -> Exchange:
    return b"".join(encode("SET", key(n), value(n)) for n in numbers), [OK] * len(numbers)


def transaction(numbers: list[int]) -> Exchange:
    request = encode("WATCH", key(numbers[0])) + encode("MULTI") + sets(numbers)[0] + encode("EXEC")
    return request, [OK, OK, *[b"+QUEUED\r\n"] * len(numbers), b"*%d\r\n" % len(numbers) + OK * len(numbers)]


def exchange(client: Raw, request: bytes, replies: list[bytes]) -> float:
    """Milliseconds. The replies are read as one block, so that Python's parsing is not what is timed."""
    expected = b"".join(replies)
    start = time.perf_counter()
    client.send(request)
    found = client.read(len(expected))
    elapsed = time.perf_counter() - start
    assert found == expected, found[:200]
    return elapsed * 1e3


def timed(work: Callable[[], object], times: int) -> float:
    start = time.perf_counter()
    for _ in range(times):
        work()
    return (time.perf_counter() - start) / times * 1e3


def scan(client: Raw, keys: int, *options: Word) -> None:
    cursor, seen = b"", 0
    while cursor != b"0":
        lines = client.call("SCAN", cursor or 0, *options).split(b"\r\n", 4)
        cursor, seen = lines[2], seen + int(lines[3][1:])
    assert seen == keys


def random_exchanges(client: Raw, make: Callable[[list[int]], Exchange], keys: int, times: int) -> float:
    return statistics.median(exchange(client, *make(random.sample(range(KEYS), keys))) for _ in range(times))


READS = {
    "GET": (gets, 1, 1000),
    "MGET of 100": (mget, 100, 50),
    "pipeline of 1,000 GETs": (gets, 1000, 10),
}
WRITES = {
    "SET": (sets, 1, 1000),
    "MSET of 100": (mset, 100, 100),
    "MSET of 10,000": (mset, 10_000, 5),
    "WATCH and a transaction of 10": (transaction, 10, 300),
    "WATCH and a transaction of 1,000": (transaction, 1000, 10),
}


def paths(server: Server) -> dict[str, float]:
    client, figures = server.connect(), dict[str, float]()
    for first in range(0, KEYS, 1000):
        exchange(client, *mset(list(range(first, first + 1000))))
    for name, (make, keys, times) in (READS | WRITES).items():
        figures[name] = random_exchanges(client, make, keys, times)
    figures["SCAN of 200,000 keys, COUNT 1000"] = timed(lambda: scan(client, KEYS, "COUNT", 1000), 1)
    figures["SCAN for a prefix of 100 keys"] = timed(
        lambda: scan(client, 100, "MATCH", "key:001000*", "COUNT", 1000), 3
    )
    large = {b"large%d" % number: os.urandom(1 << 20) for number in range(50)}
    figures["SET of 1 MiB"] = statistics.median(
        exchange(client, encode("SET", *pair), [OK]) for pair in large.items()
    )
    figures["GET of 1 MiB"] = statistics.median(
        exchange(client, encode("GET", k), [string(large[k])]) for k in large
    )
    exchange(client, encode("DEL", *large), [b":50\r\n"])
    figures["new TLS connection and AUTH"] = statistics.median(timed(server.connect, 1) for _ in range(100))
    return figures


def evict(folder: Path) -> None:
    """Drops the folder's files from the page cache."""
    for path in folder.glob("host-*/tenants/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_paths() -> None:
    columns, flags = dict[str, dict[str, float]](), ["--hosts=2", "--tenants=1", "--copies=1"]
    with fresh_valkey() as server:
        columns["Valkey"] = paths(server)
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        with running(folder, *flags) as fleet:
            columns["Keelbox"] = paths(keelbox(fleet))
            columns["relayed"] = paths(keelbox(fleet, relayed=True))
        columns["cold"] = {}
        for case, (make, keys, times) in READS.items():
            evict(folder)
            with running(folder, *flags) as fleet:
                columns["cold"][case] = random_exchanges(keelbox(fleet).connect(), make, keys, times)
    print(f"{'one client, 700 B values, ms':34}", *(f"{name:>9}" for name in columns))
    for case in columns["Valkey"]:
        print(f"{case:34}", *(f"{column[case]:9.2f}" for column in columns.values() if case in column))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="bench-records", description=__doc__)
    parser.add_argument("what", nargs="?", choices=["set", "paths"], default="set")
    parser.add_argument("--runs", type=int, default=3, help="of each server")
    parser.add_argument("--requests", type=int, default=10_000_000, help="in each run")
    parser.add_argument("--threads", type=int, default=8, help="of valkey-benchmark")
    arguments = parser.parse_args()
    if arguments.what == "set":
        time_set(arguments.runs, arguments.requests, arguments.threads)
    else:
        time_paths()
