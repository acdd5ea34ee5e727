"""What an operator does to a fleet in the tests of rewinds and restores."""

import json
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from fleet import Tenant
from lab import Lab
from waiting import eventually

WENT_BACK = "the ledger has gone back"


def create(lab: Lab, name: str, *flags: str) -> Tenant:
    made = json.loads(lab.admin("tenant", "create", name, "--json", *flags))
    return Tenant(made["name"], made["secret"], made["host"])


def show(lab: Lab, name: str) -> Any:
    return json.loads(lab.admin("tenant", "show", name, "--json"))


def strangers(lab: Lab, tenant: Tenant) -> list[str]:
    """The hosts that keep no copy of the tenant."""
    holders = {it["host"] for it in show(lab, tenant.name)["holders"]}
    return [host for host in lab.hosts if host not in holders]


def save_ledger(lab: Lab) -> None:
    with lab.paused(*lab.replicas):
        eventually(
            "the replicas stand still",
            lambda: all(lab.process_status(it).get("State", "T")[0] == "T" for it in lab.replicas),
        )
        for replica in lab.replicas:
            shutil.copytree(lab.disk(replica), lab.disk(replica).with_suffix(".old"))


@contextmanager
def ledger_going_back(lab: Lab) -> Iterator[None]:
    """The replicas are down within the block, and then start on the disks that `save_ledger` kept."""
    lab.kill(*lab.replicas)
    for replica in lab.replicas:
        shutil.rmtree(lab.disk(replica))
        lab.disk(replica).with_suffix(".old").rename(lab.disk(replica))
    yield
    lab.start(*lab.replicas)


def await_refusal(lab: Lab, tenant: Tenant) -> None:
    eventually("the tenant is refused", lambda: WENT_BACK in str(lab.ask(tenant, "DBSIZE")))


def put_back_ledger(lab: Lab, tenant: Tenant) -> None:
    with ledger_going_back(lab):
        pass
    await_refusal(lab, tenant)


def back_up(lab: Lab, tenant: Tenant, name: str = "backup") -> Path:
    lab.admin("tenant", "backup", tenant.name, "--out", str(lab.folder / name))
    return lab.folder / name


def consent(lab: Lab, tenant: Tenant, backup: Path) -> tuple[str, str]:
    """The token for a restore, and what the tenant was told of it."""
    asked = lab.operate("tenant", "restore", tenant.name, "--from", backup, "--json")
    assert asked.returncode == 3, asked.stderr
    request = json.loads(asked.stdout)
    given = lab.operate("authorise-restore", request["request"], env={"KEELBOX_SECRET": tenant.secret})
    assert given.returncode == 0 and request["loss"] in given.stderr, given.stderr
    return given.stdout.strip(), given.stderr


def restore(lab: Lab, tenant: Tenant, backup: Path, token: str, *flags: str) -> tuple[int, str]:
    ran = lab.operate("tenant", "restore", tenant.name, "--from", backup, "--authorisation", token, *flags)
    return ran.returncode, ran.stdout + ran.stderr
