"""A ledger that goes back: what hosts remember, and the way out."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from lab import Labs
from operating import await_refusal, ledger_going_back, put_back_ledger, save_ledger
from waiting import eventually


@pytest.mark.bug("B42")
def test_a_sync_that_hangs_keeps_no_head_off_the_disk(labs: Labs) -> None:
    lab, shim = labs.start(hosts=1), labs.folder / "bad_disk.so"
    tenant = lab.tenants[0]
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", shim, Path(__file__).parents[1] / "bad_disk.c"], check=True
    )
    lab.stop("host-0")
    lab.start("host-0", env={"LD_PRELOAD": str(shim), "BAD_DISKS": str(labs.folder)})
    (labs.folder / f"{lab.nodes['host-0']['pid']}.hangs-on-heads").touch()
    lab.insist(tenant, "SET", "k", "old")
    # A sync of the heads is due within 2 s.
    time.sleep(2.5)
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "new")

    def saved() -> int:
        return sum(it.stat().st_size for it in lab.disk("host-0").glob("heads*"))

    before = saved()
    lab.insist(tenant, "SET", "k", "newer")
    eventually("a head is written", lambda: saved() > before, 10)
    with ledger_going_back(lab):
        lab.kill("host-0")
        lab.start("host-0")
    await_refusal(lab, tenant)


@pytest.mark.bug("B45")
def test_reinstate_exits_3_if_it_leaves_a_tenant_refused(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "old")
    save_ledger(lab)
    lab.insist(tenant, "SET", "k", "new")
    put_back_ledger(lab, tenant)
    lab.stop("host-0")
    shutil.rmtree(lab.region("host-0", tenant))
    lab.start("host-0")
    await_refusal(lab, tenant)
    ran = lab.operate("reinstate", "--yes", "--timeout", "5s")
    assert ran.returncode == 3 and f"{tenant.name} is refused" in ran.stdout, ran.stdout + ran.stderr
