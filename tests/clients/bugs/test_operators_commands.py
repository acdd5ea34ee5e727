"""A command that exits 0 has done what it says, and no earlier one undoes it."""

import json
import subprocess
import time

import pytest
from lab import Labs
from operating import create, show
from waiting import eventually


@pytest.mark.bug("B48")
def test_an_interrupted_command_does_not_undo_a_later_one(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = lab.tenants[0]
    proxies = {replica: lab.proxy(lab.address(replica, "peers")) for replica in lab.replicas}
    lab.stop("host-0")
    lab.start("host-0", flags=[f"--via={name}=127.0.0.1:{it.address[1]}" for name, it in proxies.items()])
    lab.insist(tenant, "SET", "k", "v")
    create(lab, "warm", "--host", "host-0")

    for proxy in proxies.values():
        proxy.flowing.clear()
    command: list[str] = [str(lab.program), "--config", lab.cluster["admin_config"], "tenant"]
    slips = [
        lab.spawn(*command, *words, stderr=subprocess.DEVNULL)
        for words in (["set-quota", tenant.name, "1MiB"], ["create", "beta", "--host", "host-0"])
    ]
    eventually("the order arrives", lambda: "the administrator changes a tenant" in lab.log("host-0"))
    time.sleep(2)
    for slip in slips:
        slip.terminate()
        slip.wait()
    lab.admin("tenant", "set-quota", tenant.name, "16GiB")
    create(lab, "beta", "--host", "host-1")
    lab.admin("tenant", "delete", "beta", "--yes")

    for proxy in proxies.values():
        proxy.flowing.set()
    lab.insist(tenant, "SET", "k", "w")
    time.sleep(3)
    assert show(lab, tenant.name)["quota_bytes"] == 16 << 30
    assert "beta" not in [it["name"] for it in json.loads(lab.admin("tenant", "list", "--json"))]
