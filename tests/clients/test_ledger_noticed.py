"""A host has heard an entry which the ledger has lost, and those that know what else it has lost are down."""

import time
from contextlib import closing

import pytest
from lab import Labs
from operating import create, ledger_going_back, save_ledger, strangers
from test_ledger_edge_cases import lose_a_tenant_whose_keeper_is_down
from test_ledger_power_cuts import reinstate
from waiting import eventually


@pytest.mark.bug("B1401")
@pytest.mark.parametrize("holders_are", ["stopped", "paused"])
def test_no_holder_serves_a_tenant_before_the_stand_ins_are_heard(labs: Labs, holders_are: str) -> None:
    copies = 2 if holders_are == "stopped" else 1
    lab = labs.start(f"--copies={copies}", "--ledger-groups=1", hosts=2 * copies, tenants=0)
    tenant = create(lab, "late", "--host", "host-0")
    lab.insist(tenant, "SET", "k", "v")
    stand_ins = strangers(lab, tenant)
    holders = [it for it in lab.hosts if it not in stand_ins]
    save_ledger(lab)
    # The holders hear how far the ledger has got.
    time.sleep(3)

    def suspend_and_go_back() -> None:
        lab.admin("tenant", "suspend", tenant.name)
        lab.stop(*stand_ins)
        with ledger_going_back(lab):
            pass

    def says(text: str) -> bool:
        answer = lab.ask(tenant, "GET", "k")
        assert answer != b"v", "the suspended tenant was served"
        return text in str(answer)

    if holders_are == "stopped":
        lab.stop(*holders)
        suspend_and_go_back()
        lab.start(*holders)
    else:
        with closing(lab.connect(tenant)) as client:
            with lab.paused(*holders):
                suspend_and_go_back()
                # The witnesses are at work again.
                lab.admin("audit", tenant.name)
            assert client("GET", "k") != b"v", "the suspended tenant was served"
    eventually("it says why", lambda: says(f"no answer from {stand_ins[0]}"))
    lab.start(*stand_ins)
    reinstate(lab)
    eventually("the suspension holds", lambda: says("SUSPENDED"))


@pytest.mark.bug("B52")
def test_status_names_the_host_that_a_forced_group_waits_for(labs: Labs) -> None:
    lab, _ = lose_a_tenant_whose_keeper_is_down(labs)
    eventually("it is named", lambda: "waits to hear from host-0." in lab.operate("status").stdout, 15)
    assert lab.status()["unheard_hosts"] == ["host-0"]
    assert "had gone back" in lab.admin("audit", "early")
    lab.admin("host", "revoke", "host-0", "--yes", "--force")
    assert lab.status()["unheard_hosts"] == []
    eventually("the other is served", lambda: [it["state"] for it in lab.status()["tenants"]] == ["serving"])
