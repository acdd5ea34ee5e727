"""Times the Redis protocol on Keelbox, or on a peer. Keelbox has one tenant, one copy and no added delay."""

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

from local_fleet import Figures, Fleet, Options, cpu_seconds, fresh, proc_field, shape
from raw import Raw, Word, encode

OK = b"+OK\r\n"
KEYS = 200_000
# About what a flat-out SET does in a second, to turn --seconds into a number of requests.
REQUESTS_PER_SECOND = 400_000


@dataclass
class Server:
    port: int
    ca: str
    user: str
    secret: str
    pid: int
    fleet: Fleet | None = None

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
        return cpu_seconds(self.pid)

    def peak_mib(self) -> int:
        return proc_field(self.pid, "status", "VmHWM") >> 10


def keelbox(fleet: Fleet, relayed: bool = False) -> Server:
    tenant = fleet.tenants[0]
    port = fleet.port(tenant, relayed=relayed)
    return Server(port, fleet.ca, tenant.name, tenant.secret, fleet.host["pid"], fleet)


@contextmanager
def fresh_keelbox(options: Options, hosts: int = 1, rtt_ms: int = 0) -> Iterator[Server]:
    with fresh(options, shape(hosts, 1, 1, rtt_ms)) as fleet:
        yield keelbox(fleet)


@contextmanager
def fresh_peer(options: Options, command: list[str]) -> Iterator[Server]:
    """Runs `command` in an empty folder, with TLS and a password."""
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key -out cert"
        certify += " -subj /CN=localhost -addext subjectAltName=DNS:localhost"
        subprocess.run(certify.split(), cwd=folder, check=True, capture_output=True)
        port, secret = free_port(), os.urandom(16).hex()
        flags = f"--bind 127.0.0.1 --tls-port {port} --tls-cert-file cert --tls-key-file key"
        flags += f" --tls-auth-clients no --requirepass {secret}"
        with subprocess.Popen([*command, *flags.split()], cwd=folder, stdout=subprocess.DEVNULL) as process:
            try:
                time.sleep(2)
                yield Server(port, f"{folder}/cert", "", secret, process.pid)
            finally:
                process.terminate()


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


def fresh_server(options: Options, hosts: int = 1) -> AbstractContextManager[Server]:
    """The peers sync every write, like Keelbox, but neither encrypt nor anchor them."""
    if options.peer == "valkey":
        command = "valkey-server --port 0 --appendonly yes --appendfsync always --io-threads 4 --save"
        return fresh_peer(options, [*command.split(), ""])
    if options.peer == "kvrocks":
        command = f"kvrocks --port {free_port()} --dir . --workers 8 --rocksdb.write_options.sync yes"
        return fresh_peer(options, command.split())
    return fresh_keelbox(options, hosts)


def set_rate(options: Options) -> Figures:
    """256 B values, a million keys, 1,000 connections with 4 requests under way on each."""
    requests = options.seconds * REQUESTS_PER_SECOND
    flags = f"-t set -d 256 -r 1000000 -c 1000 -P 4 -n {requests} --threads 8 --csv"
    with fresh_server(options) as server:
        output = subprocess.check_output(["valkey-benchmark", *flags.split(), *server.login()], text=True)
        (row,) = csv.DictReader(output.splitlines())
        keys = int(server.connect().call("DBSIZE")[1:])
        assert abs(keys - 1e6 * (1 - (1 - 1e-6) ** requests)) < 5000, f"{keys} keys are too few or too many"
        return {
            "SET/s": float(row["rps"]),
            "p99 ms": float(row["p99_latency_ms"]),
            "µs a write": server.cpu_seconds() / requests * 1e6,
            "MiB": server.peak_mib(),
        }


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


def time_paths(server: Server) -> dict[str, float]:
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


def paths(options: Options) -> Figures:
    """One client with 700 B values. Keelbox is then timed through another host, and after a cold restart."""
    with fresh_server(options, hosts=2) as server:
        times = time_paths(server)
        if fleet := server.fleet:
            times |= {f"relayed {name}": it for name, it in time_paths(keelbox(fleet, relayed=True)).items()}
            for name, (make, keys, turns) in READS.items():
                fleet.restart(lambda: evict(fleet.folder))
                times[f"cold {name}"] = random_exchanges(server.connect(), make, keys, turns)
    return {f"{name}, ms": it for name, it in times.items()}
