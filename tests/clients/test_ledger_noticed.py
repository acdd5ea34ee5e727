"""A host has heard an entry which the ledger has lost, and those that know what else it has lost are down."""

import time
from contextlib import closing

import pytest
from lab import Lab, Labs, via
from operating import await_refusal, create, ledger_going_back, save_ledger, strangers
from test_ledger_edge_cases import lose_a_tenant_whose_keeper_is_down
from test_ledger_power_cuts import reinstate, start_with_read_errors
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


@pytest.mark.bug("B1960")
@pytest.mark.parametrize("then", ["mended", "given up"])
def test_a_host_that_cannot_read_its_heads_is_not_taken_to_have_seen_nothing(labs: Labs, then: str) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=2, tenants=0)
    early = create(lab, "early", "--host", "host-0")
    lab.insist(early, "SET", "k", "v")
    # So that the stand-in has a head to save at each start.
    create(lab, "own", "--host", "host-1")
    save_ledger(lab)
    # The owner hears how far the ledger has got.
    time.sleep(3)
    lab.stop("host-0")
    lab.admin("tenant", "suspend", early.name)
    late = via(create(lab, "late", "--host", "host-1"), "host-0")
    lab.stop("host-1")
    with ledger_going_back(lab):
        pass
    heads, aside = lab.disk("host-1") / "heads", lab.disk("host-1") / "heads.unread"
    bad_block = lab.folder / f"bad-block-{heads.stat().st_ino}"
    bad_block.touch()

    def says(text: str) -> bool:
        answer = lab.ask(early, "GET", "k")
        assert answer != b"v", "the suspended tenant was served"
        assert "WRONGPASS" not in str(lab.ask(late, "GET", "k")), "the lost tenant was denied"
        return text in str(answer)

    lab.start("host-0")
    eventually("the group is forced", lambda: lab.status()["unheard_hosts"] == ["host-1"])
    for _ in range(2):
        start_with_read_errors(lab, "host-1", "/no-such-file")
        eventually("it says why", lambda: says("host-1 cannot read the heads"))
        assert lab.operate("reinstate", "--yes").returncode != 0
        # It saves the heads that it sees meanwhile, and keeps the old file.
        lab.ask(via(early, "host-1"), "GET", "k")
        eventually("the file is set aside", aside.exists)
        lab.stop("host-1")
    (bad_block if then == "mended" else aside).unlink()
    lab.start("host-1")
    if then == "mended":
        await_refusal(lab, early)
        reinstate(lab)
        eventually("the suspension holds", lambda: says("SUSPENDED"))
        assert lab.insist(late, "DBSIZE") == 0
        eventually("the old file goes", lambda: not aside.exists())
    else:
        assert lab.insist(early, "GET", "k") == b"v"
        create(lab, "next")


def start_with_a_bad_block(lab: Lab, host: str, file: str) -> None:
    (lab.folder / f"bad-block-{(lab.disk(host) / file).stat().st_ino}").touch()
    start_with_read_errors(lab, host, "/no-such-file")


@pytest.mark.bug("B1962")
def test_a_host_with_an_unread_file_still_gives_the_heads_that_it_has(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=2, tenants=0)
    tenant = create(lab, "early", "--host", "host-1")
    lab.insist(tenant, "SET", "n", "1")
    lab.stop("host-1")
    start_with_a_bad_block(lab, "host-1", "heads")
    lab.insist(tenant, "SET", "n", "2")
    eventually("status names the file", lambda: "heads.unread" in lab.operate("status").stdout)
    save_ledger(lab)
    # The owner hears how far the ledger has got.
    time.sleep(3)
    lab.insist(tenant, "SET", "n", "3")
    with ledger_going_back(lab):
        pass
    await_refusal(lab, tenant)
    refused = lab.operate("reinstate", "--yes")
    assert refused.returncode != 0 and "heads.unread" in refused.stdout, refused.stdout
    assert "does not answer" not in refused.stdout
    reinstate(lab, "--without", "host-1")
    assert lab.insist(tenant, "GET", "n") == b"3"


@pytest.mark.bug("B1963")
def test_a_fresh_file_of_heads_that_cannot_be_read_stops_no_sign_up(labs: Labs) -> None:
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=1, tenants=1)
    lab.stop("host-0")
    fresh = lab.disk("host-0") / "heads.new"
    fresh.unlink(missing_ok=True)
    # It cannot be opened, even by root.
    fresh.symlink_to(fresh.name)
    lab.start("host-0")
    assert lab.insist(create(lab, "next"), "DBSIZE") == 0


@pytest.mark.bug("B3281")
def test_a_fresh_file_of_heads_is_none_that_another_process_still_writes(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    lab.stop("host-0")
    fresh = lab.disk("host-0") / "heads.new"
    # This stands for a predecessor that has begun its own, and goes on at its own offset.
    with fresh.open("wb", buffering=0) as predecessor:
        lab.start("host-0")
        eventually("it has been taken in", lambda: not fresh.exists())
        lab.kill("host-0")
        predecessor.seek(100)
        predecessor.write(bytes(100))
    lab.start("host-0")
    lab.settle()
    assert "cannot read the heads" not in lab.log("host-0")


@pytest.mark.bug("B1961")
def test_a_loss_that_only_commits_show_forces_the_group(labs: Labs) -> None:
    """The host's saved landmark is from before the copy."""
    lab = labs.start("--copies=1", "--ledger-groups=1", hosts=2, tenants=0)
    early = create(lab, "early", "--host", "host-1")
    lab.insist(early, "SET", "k", "old")
    with lab.paused("host-1"):
        heads = {it: it.read_bytes() for it in lab.disk("host-1").glob("heads*")}
    save_ledger(lab)
    late = create(lab, "late", "--host", "host-0")
    for _ in range(3):
        lab.insist(late, "SET", "k", "new")
        lab.insist(early, "SET", "k", "new")
    lab.kill(*lab.hosts)
    # As a power cut leaves them.
    for file in lab.disk("host-1").glob("heads*"):
        file.unlink()
    for file, content in heads.items():
        file.write_bytes(content)
    with ledger_going_back(lab):
        pass
    lab.start("host-1")
    eventually("the group is forced", lambda: lab.status()["unheard_hosts"] == ["host-0"])
    assert "host-0 may keep a tenant" in str(lab.ask(via(late, "host-1"), "GET", "k"))
    lab.start("host-0")
    await_refusal(lab, early)
    await_refusal(lab, late)
    reinstate(lab)
    assert [lab.insist(it, "GET", "k") for it in (early, late)] == [b"new"] * 2
