"""A real `keelbox dev` fleet, driven only through its documented interface."""

import itertools
import json
import os
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any

from processes import Pid

if TYPE_CHECKING:
    import redis

ROOT = Path(__file__).resolve().parents[2]
KEELBOX = Path(os.environ.get("KEELBOX_BIN", ROOT / "target/debug/keelbox")).resolve()
# This checkout's own level.
LEVEL = int(
    re.findall(r"NEWEST: Self = Self\((\d+)", (ROOT / "crates/machine/src/level/mod.rs").read_text())[0]
)


@dataclass(frozen=True)
class Tenant:
    name: str
    secret: str
    host: str


class Fleet:
    def __init__(self, folder: Path, program: Path = KEELBOX) -> None:
        self.program = program
        self.cluster_file = folder / "cluster.json"
        self.cluster: dict[str, Any] = json.loads(self.cluster_file.read_text())
        for node in self.cluster["ledger"] + self.cluster["hosts"]:
            node["pid"] = node.get("pid") and Pid(node["pid"])
        self.ca: str = self.cluster["ca"]
        self.hosts: dict[str, Any] = {host["name"]: host for host in self.cluster["hosts"]}
        self.tenants = [Tenant(t["name"], t["secret"], t["host"]) for t in self.cluster["tenants"]]
        self._numbers = itertools.count()

    def admin(self, *arguments: str) -> str:
        """Runs an operator command, which must succeed, and returns what it printed."""
        command = [str(self.program), "--config", self.cluster["admin_config"], *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def new_tenant(self) -> Tenant:
        made = json.loads(self.admin("tenant", "create", f"test{next(self._numbers)}", "--json"))
        return Tenant(made["name"], made["secret"], made["host"])

    def add_credential(self, tenant: Tenant, label: str, *flags: str) -> Tenant:
        made = json.loads(self.admin("tenant", "credential", "add", tenant.name, label, "--json", *flags))
        return Tenant(made["name"], made["secret"], tenant.host)

    def port(self, tenant: Tenant, service: str = "records", relayed: bool = False) -> int:
        """The tenant's own host's port on 127.0.0.1, or with `relayed` another host's."""
        host = next(host for name, host in self.hosts.items() if (name != tenant.host) == relayed)
        return int(host["listen"][service].rsplit(":", 1)[1])

    def redis(self, tenant: Tenant, relayed: bool = False, **options: Any) -> "redis.Redis":
        """redis-py with its default settings."""
        # Only here, so that the benchmarks need no packages.
        import redis

        return redis.Redis(
            host="127.0.0.1",
            port=self.port(tenant, relayed=relayed),
            username=tenant.name,
            password=tenant.secret,
            ssl=True,
            ssl_ca_certs=self.ca,
            **options,
        )


@contextmanager
def running(folder: Path, *flags: str, program: Path = KEELBOX, preload: str = "") -> Iterator[Fleet]:
    """Runs `keelbox dev --dir folder flags...` until the block ends, with the library `preload` if any."""
    assert program.exists(), f"{program} is missing: run `cargo build -p keelbox`, or set KEELBOX_BIN"
    (folder / "cluster.json").unlink(missing_ok=True)
    log = folder / "dev.log"
    with log.open("wb") as output:
        dev = subprocess.Popen(
            [str(program), "dev", "--dir", str(folder), *flags],
            # The fleet stops even if pytest is killed.
            env={**os.environ, "KEELBOX_STOP_WITH_STDIN": "1"} | ({"LD_PRELOAD": preload} if preload else {}),
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=output,
        )
    with dev:
        try:
            while not (folder / "cluster.json").exists():
                assert dev.poll() is None, log.read_text()
                time.sleep(0.02)
            yield Fleet(folder, program)
        finally:
            dev.terminate()
