"""Network namespaces for hosts and replicas, with a wide-area path between the two kinds.

The path takes IP packets, so the kernel's own TCP and UDP meet its delay, loss and cap. A relay that only
delays, as `--ledger-rtt` does, hides all that TCP makes of those. Hosts reach one another directly, as do
replicas, and the caller reaches them all.
"""

import subprocess
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import astuple, dataclass
from pathlib import Path

from local_fleet import LEDGER_RTT_MS
from testbed import Machine

HOSTS, REPLICAS, ROUTER = "192.0.2", "198.51.100", "203.0.113.1"
DEVICE = "wide"


@dataclass(frozen=True)
class Conditions:
    """Of each link between a host and a replica, each way."""

    delay_ms: float = LEDGER_RTT_MS / 2
    # The mean of an exponential addition to that.
    jitter_ms: float = 0
    # The share of packets that are lost, so many in a row.
    loss: float = 0
    burst_packets: int = 1
    # Zero for no cap. A packet that would wait longer than `queue_ms` for it is lost.
    mbit_per_s: float = 0
    queue_ms: float = 100


@dataclass
class WideArea:
    hosts: list[Machine]
    replicas: list[Machine]
    process: subprocess.Popen[str]

    def set(self, conditions: Conditions) -> Counter[str]:
        """Returns the bytes that the path has delivered to each address so far."""
        assert self.process.stdin and self.process.stdout
        print(*astuple(conditions), file=self.process.stdin, flush=True)
        answer = self.process.stdout.readline()
        assert answer, "the path has ended"
        delivered = Counter[str]()
        for address, count in (it.split("=") for it in answer.split()):
            delivered[address] += int(count)
        return delivered


def ip(lines: Iterable[str], *flags: str) -> None:
    subprocess.run(["ip", *flags, "-batch", "-"], input="\n".join(lines).encode(), check=True)


def add_machine(name: str, address: str) -> Machine:
    ip(
        [
            f"netns add {name}",
            f"link add name {name} type veth peer name eth0 netns {name}",
            f"addr add {ROUTER}/32 dev {name}",
            f"link set dev {name} up",
            f"route add {address} dev {name}",
        ]
    )
    inside = ["link set lo up", "link set eth0 up", f"addr add {address}/32 dev eth0"]
    ip([*inside, f"route add {ROUTER} dev eth0", f"route add default via {ROUTER}"], "-netns", name)
    return Machine(address, ("ip", "netns", "exec", name, "sh", "-c"))


@contextmanager
def wide_area(hosts: int, replicas: int, folder: Path) -> Iterator[WideArea]:
    """The caller must have network and mount namespaces of its own, which become the router."""
    for name, value in {"ip_forward": 1, "conf/all/rp_filter": 0, "conf/default/rp_filter": 0}.items():
        Path("/proc/sys/net/ipv4", name).write_text(str(value))
    ip(
        [
            f"tuntap add {DEVICE} mode tun",
            f"link set {DEVICE} txqueuelen 20000 up",
            f"route add default dev {DEVICE} table 1",
            f"rule add pref 1 iif {DEVICE} lookup main",
            f"rule add pref 2 from {HOSTS}.0/24 to {REPLICAS}.0/24 lookup 1",
            f"rule add pref 3 from {REPLICAS}.0/24 to {HOSTS}.0/24 lookup 1",
        ]
    )
    near = [add_machine(f"h{it}", f"{HOSTS}.{it + 1}") for it in range(hosts)]
    far = [add_machine(f"r{it}", f"{REPLICAS}.{it + 1}") for it in range(replicas)]
    program = folder / "wide_area"
    source = Path(__file__).with_suffix(".c")
    subprocess.run(["cc", "-O2", "-pthread", "-o", program, source, "-lm"], check=True)
    with subprocess.Popen(
        [program, DEVICE], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        area = WideArea(near, far, process)
        area.set(Conditions())
        yield area
