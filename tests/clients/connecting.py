"""A running `keelbox connect`, and clients of its port."""

import os
import re
import socket
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from fleet import KEELBOX, Fleet, Tenant
from lab import LIFELINE
from raw import Resp
from waiting import eventually


def command(fleet: Fleet, tenant: Tenant, addresses: Sequence[str], *flags: str) -> list[str]:
    """An address may be a host's name."""
    known = {name: host["listen"]["records"] for name, host in fleet.hosts.items()}
    return [
        *(str(KEELBOX), "connect", "--ca", fleet.ca, "--tenant", tenant.name),
        *(f"--address={known.get(it, it)}" for it in addresses),
        *flags,
    ]


class Connect:
    def __init__(self, process: "subprocess.Popen[bytes]", log: Path) -> None:
        self.process, self.log = process, log
        self.port = int(self.says(r"serving the records at 127.0.0.1:(\d+)")[1])
        self.url = f"redis://127.0.0.1:{self.port}/0"

    def says(self, pattern: str) -> re.Match[str]:
        return eventually(f"it says {pattern}", lambda: re.search(pattern, self.log.read_text()))

    def ways(self) -> list[str]:
        """How each spur has reached the owner."""
        return re.findall(r"reached the tenant's owner (.*)", self.log.read_text())

    def client(self) -> Resp:
        plain = socket.create_connection(("127.0.0.1", self.port))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return Resp(plain)


@contextmanager
def connected(fleet: Fleet, tenant: Tenant, addresses: Sequence[str] = (), *flags: str) -> Iterator[Connect]:
    """Until the block ends. By default it is given every host."""
    with tempfile.NamedTemporaryFile() as log:
        words = command(fleet, tenant, addresses or list(fleet.hosts), "--records=127.0.0.1:0", *flags)
        env = os.environ | LIFELINE | {"KEELBOX_SECRET": tenant.secret}
        process = subprocess.Popen(words, env=env, stdin=subprocess.PIPE, stderr=log)
        try:
            connect = Connect(process, Path(log.name))
            eventually("it reaches the owner", connect.ways)
            yield connect
        finally:
            process.kill()
            process.communicate()
            print(Path(log.name).read_text())
