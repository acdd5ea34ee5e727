"""`keelbox run` on a fleet of the test's own, and behind proxies."""

import subprocess
from dataclasses import dataclass

from lab import Lab
from processes import Pid
from programs import Runner
from proxy import Proxy

MIB = 1 << 20


@dataclass
class Proxied(Runner):
    """Knows no address but those of its proxies."""

    proxies: list[Proxy]

    @property
    def login(self) -> list[str]:
        addresses = [f"--address=127.0.0.1:{proxy.address[1]}" for proxy in self.proxies]
        return [*addresses, "--ca", self.fleet.ca, "--tenant", self.tenant.name]


def children(pid: int) -> list[Pid]:
    listed = subprocess.run(["ps", "-o", "pid=", "--ppid", str(pid)], capture_output=True, check=False)
    return [Pid(int(it)) for it in listed.stdout.split()]


def direct(lab: Lab) -> Runner:
    return Runner(lab, lab.tenants[0])


def proxied(lab: Lab, count: int = 1, up: int | None = None) -> Proxied:
    tenant = lab.tenants[0]
    return Proxied(lab, tenant, [lab.proxy(lab.address(tenant.host), up) for _ in range(count)])
