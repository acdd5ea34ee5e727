"""The ledger loses records in a power cut, before the hosts have synced the heads that they saw."""

import json
import shutil
import time
from contextlib import closing
from pathlib import Path

import pytest
from disks import Disk, run
from fleet import LEVEL, Tenant
from lab import Lab, Labs, via
from operating import WENT_BACK, await_refusal, create, ledger_going_back, save_ledger, strangers
from raw import Error
from waiting import eventually, within

pytestmark = pytest.mark.root

NODES = [f"{kind}-{number}" for kind in ("host", "ledger") for number in range(3)]


def start(labs: Labs) -> tuple[Lab, Tenant]:
    """Every node has a filesystem of its own, on which `n` = 100 is synced."""
    lab = labs.start(disks={node: Disk("ext4", 512) for node in NODES})
    lab.insist(lab.tenants[0], "SET", "n", 0)
    count(lab, lab.tenants[0], 100)
    lab.settle()
    # A sync of the heads that is still due would take later ones along.
    time.sleep(3)
    for node in NODES:
        run("sync", "--file-system", lab.disk(node))
    return lab, lab.tenants[0]


def count(lab: Lab, tenant: Tenant, times: int) -> bytes:
    with closing(lab.connect(tenant)) as client:
        return b"%d" % [client("INCR", "n") for _ in range(times)][-1]


def cut_power(lab: Lab) -> None:
    lab.kill(*NODES)
    for disk in lab.disks.values():
        disk.cut_power()
    for disk in lab.disks.values():
        disk.unmount()
        disk.mount()


def empty(lab: Lab, *nodes: str) -> None:
    for path in (path for node in nodes for path in lab.disk(node).iterdir()):
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()


def force(lab: Lab) -> None:
    eventually("the ledger is forced", lambda: lab.operate("ledger", "force", "--yes").returncode == 0)


def reinstate(lab: Lab, *flags: str) -> None:
    eventually("all are reinstated", lambda: lab.operate("reinstate", "--yes", *flags).returncode == 0)


def lose_the_ledger(lab: Lab) -> None:
    empty(lab, *lab.replicas)
    lab.start(*NODES)
    force(lab)
    reinstate(lab)


@pytest.mark.parametrize(
    ("writes", "keeps_heads"),
    [
        pytest.param(1, True, marks=pytest.mark.bug("B801")),
        pytest.param(3, False, marks=pytest.mark.bug("B1000")),
    ],
)
def test_the_commits_show_a_ledger_that_has_gone_back(labs: Labs, writes: int, keeps_heads: bool) -> None:
    lab, tenant = start(labs)
    with lab.paused(*lab.replicas):
        for replica in lab.replicas:
            shutil.copytree(lab.disk(replica), labs.folder / replica)

    def applied() -> float:
        return max(lab.metric(it, "keelbox_ledger_applied_index") for it in lab.replicas)

    then = applied()
    eventually("the log moves on", lambda: applied() > then + 3)
    if not keeps_heads:
        lab.admin("tenant", "set-quota", tenant.name, "2GiB")
    acknowledged = count(lab, tenant, writes)
    cut_power(lab)
    empty(lab, *lab.replicas)
    for replica in lab.replicas:
        shutil.copytree(labs.folder / replica, lab.disk(replica), dirs_exist_ok=True)
    for host in [] if keeps_heads else lab.hosts:
        for file in lab.disk(host).glob("heads*"):
            file.unlink()
    lab.start(*NODES)

    def is_refused() -> bool:
        answer = lab.ask(tenant, "GET", "n")
        assert isinstance(answer, Error), f"{answer!r} is served"
        return WENT_BACK in answer

    eventually("the tenant is refused", is_refused)
    if keeps_heads:
        reinstate(lab)
    else:
        # Nobody remembers the fence of those commits, so they are the operator's to choose.
        rows = lab.operate("reinstate").stdout.splitlines()
        reinstate(
            lab, tenant.name, "--keep", next(it for it in rows if "no anchor or fence" in it).split()[2]
        )
    assert lab.insist(tenant, "GET", "n") == acknowledged


def lose_writes_with_the_ledger(lab: Lab, tenant: Tenant, away: list[str], fences: int = 0) -> None:
    """The ledger goes back past some writes, and no holder of those has its heads. The hosts stay down."""
    save_ledger(lab)
    time.sleep(3)
    lab.insist(lab.new_tenant(), "SET", "k", "v")
    lab.stop(*away)
    for _ in range(fences):
        lab.admin("tenant", "set-quota", tenant.name, "3GiB")
    count(lab, tenant, 3)
    lab.kill(*lab.hosts)
    with ledger_going_back(lab):
        for file in (it for host in lab.hosts if host not in away for it in lab.disk(host).glob("heads*")):
            file.unlink()


@pytest.mark.bug("B1005")
def test_a_host_that_knows_of_a_rewind_waits_for_the_other_holders(labs: Labs) -> None:
    lab = labs.start()
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    behind, mirror = lab.others(tenant)
    lose_writes_with_the_ledger(lab, tenant, [behind])
    lab.start(behind)
    assert not within(12, lambda: lab.ask(tenant, "GET", "n") == b"100")
    lab.start(tenant.host, mirror)
    await_refusal(lab, tenant)


@pytest.mark.parametrize(
    "mishap",
    [
        pytest.param("slow disk", marks=pytest.mark.bug("B1006")),
        pytest.param("new quota", marks=pytest.mark.bug("B1007")),
    ],
)
def test_an_only_copy_shows_a_rewind(labs: Labs, mishap: str) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    others, shim = lab.others(tenant), lab.folder / "bad_disk.so"
    lose_writes_with_the_ledger(lab, tenant, [])
    run("cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("bad_disk.c"))
    if mishap == "new quota":
        lab.start(*others)
        lab.admin("tenant", "set-quota", tenant.name, "2GiB")
    with lab.paused(*lab.replicas):
        lab.start(tenant.host, env={"LD_PRELOAD": str(shim), "BAD_DISKS": str(lab.folder)})
        # It replays its log meanwhile.
        time.sleep(2)
        (fault := lab.folder / f"{lab.nodes[tenant.host]['pid']}.hangs-on-reads").touch()
    time.sleep(6 if mishap == "slow disk" else 0)
    fault.unlink()

    def is_refused() -> bool:
        answer = lab.ask(tenant, "GET", "n")
        assert isinstance(answer, Error), f"{answer!r} is served"
        return WENT_BACK in answer

    eventually("the tenant is refused", is_refused)


@pytest.mark.bug("B1007")
def test_holders_that_return_after_a_takeover_bring_their_writes_back(labs: Labs) -> None:
    lab = labs.start()
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    behind, mirror = lab.others(tenant)
    lose_writes_with_the_ledger(lab, tenant, [behind])
    for file in lab.disk(behind).glob("heads*"):
        file.unlink()
    lab.start(behind)
    # Nothing that runs can tell this from a plain power cut.
    assert lab.insist(via(tenant, behind), "GET", "n") == b"100"
    lab.start(mirror)
    await_refusal(lab, via(tenant, behind))
    lab.start(tenant.host)
    reinstate(lab)
    assert lab.insist(tenant, "GET", "n") == b"103"
    lab.stop(*lab.hosts)
    lab.start(*lab.hosts)
    assert lab.insist(tenant, "GET", "n") == b"103"


@pytest.mark.bug("B1007")
@pytest.mark.parametrize(("lost_fences", "new_fences"), [(0, 6), (1, 1), (1, 2), (2, 1)])
def test_commits_behind_any_fences_are_offered(labs: Labs, lost_fences: int, new_fences: int) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    others = lab.others(tenant)
    lose_writes_with_the_ledger(lab, tenant, [], lost_fences)
    lab.start(*others)
    for _ in range(new_fences):
        lab.admin("tenant", "set-quota", tenant.name, "2GiB")
    lab.start(tenant.host)
    await_refusal(lab, tenant)
    (row,) = (it for it in lab.operate("reinstate").stdout.splitlines() if "(no anchor" in it)
    reinstate(lab, tenant.name, "--keep", row.split()[2])
    assert lab.insist(tenant, "GET", "n") == b"103"


@pytest.mark.bug("B1201")
@pytest.mark.parametrize("is_away", [False, True])
def test_files_that_can_be_read_only_later_show_a_rewind_too(labs: Labs, is_away: bool) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    others, shim, folder = lab.others(tenant), lab.folder / "bad_disk.so", lab.region(tenant.host, tenant)
    lose_writes_with_the_ledger(lab, tenant, [])
    run("cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("bad_disk.c"))
    lab.start(*others)
    lab.admin("tenant", "set-quota", tenant.name, "2GiB")
    with lab.paused(*lab.replicas):
        lab.start(tenant.host, env={"LD_PRELOAD": str(shim), "BAD_DISKS": str(lab.folder)})
        # It replays its log meanwhile.
        time.sleep(3)
        fault = lab.folder / f"{lab.nodes[tenant.host]['pid']}.fails-reads"
        if is_away:
            folder.rename(lab.folder / "away")
        else:
            fault.touch()
    time.sleep(5)
    if is_away:
        shutil.copytree(lab.folder / "away", folder, dirs_exist_ok=True)
    fault.unlink(missing_ok=True)
    await_refusal(lab, tenant)


@pytest.mark.bug("B1201")
def test_holders_that_return_with_read_errors_show_a_rewind_too(labs: Labs) -> None:
    lab = labs.start()
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    behind, mirror = lab.others(tenant)
    folders = [lab.region(host, tenant) for host in (tenant.host, mirror)]
    # The segment then begins in its file, and ends in the log.
    eventually(
        "the files are written",
        lambda: all(any(file.stat().st_size for file in it.glob("*")) for it in folders),
    )
    lose_writes_with_the_ledger(lab, tenant, [behind])
    for file in lab.disk(behind).glob("heads*"):
        file.unlink()
    lab.start(behind)
    assert lab.insist(via(tenant, behind), "GET", "n") == b"100"
    shim, fault = lab.folder / "bad_disk.so", lab.folder / "fails-reads-of-tenants"
    run("cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("bad_disk.c"))
    fault.touch()
    lab.start(tenant.host, mirror, env={"LD_PRELOAD": str(shim), "BAD_DISKS": str(lab.folder)})
    time.sleep(2)
    fault.unlink()
    eventually(
        "the lost writes are noticed",
        lambda: WENT_BACK in str(lab.ask(via(tenant, behind), "GET", "n")),
    )


def start_with_read_errors(lab: Lab, host: str, part: str, **env: str) -> Path:
    """In the files with `part` in their paths, until the file that it returns is removed."""
    shim, fault = lab.folder / "bad_disk.so", lab.folder / "fails-reads-of-tenants"
    run("cc", "-shared", "-fPIC", "-o", shim, Path(__file__).with_name("bad_disk.c"))
    fault.write_text(part)
    lab.start(host, env={"LD_PRELOAD": str(shim), "BAD_DISKS": str(lab.folder), **env})
    return fault


def count_in_a_new_segment(lab: Lab, tenant: Tenant) -> str:
    """Returns its file's name. The hosts are stopped, and none of them remembers the writes."""
    lab.stop(*lab.hosts)
    heads = {it: it.read_bytes() for host in lab.hosts for it in lab.disk(host).glob("heads*")}
    before = set(lab.region(tenant.host, tenant).glob("*.seg"))
    lab.start(*lab.hosts)
    lab.insist(tenant, "GET", "n")
    count(lab, tenant, 3)
    lab.stop(*lab.hosts)
    for file, old in heads.items():
        file.write_bytes(old)
    (segment,) = set(lab.region(tenant.host, tenant).glob("*.seg")) - before
    return segment.name


@pytest.mark.bug("B1201")
def test_the_one_segment_that_could_not_be_read_is_kept_and_shows_a_rewind_later(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "n", 100)
    save_ledger(lab)
    segment = count_in_a_new_segment(lab, tenant)
    with ledger_going_back(lab):
        for file in lab.disk(tenant.host).glob("heads*"):
            file.unlink()
    fault = start_with_read_errors(lab, tenant.host, segment)
    # Nothing that can be read tells this from a plain power cut.
    assert lab.insist(tenant, "GET", "n") == b"100"
    # The segment is a stray from now on.
    lab.admin("tenant", "set-quota", tenant.name, "2GiB")
    time.sleep(2)
    fault.unlink()
    eventually("the lost writes are noticed", lambda: WENT_BACK in str(lab.ask(tenant, "GET", "n")))
    (row,) = (it for it in lab.operate("reinstate").stdout.splitlines() if "(no anchor" in it)
    reinstate(lab, tenant.name, "--keep", row.split()[2])
    assert lab.insist(tenant, "GET", "n") == b"103"


@pytest.mark.bug("B1201")
@pytest.mark.parametrize("is_for_good", [False, True])
def test_a_forced_ledger_waits_for_a_holder_that_cannot_read(labs: Labs, is_for_good: bool) -> None:
    lab = labs.start("--copies=1", hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "n", 100)
    segment = count_in_a_new_segment(lab, tenant)
    lab.stop(*lab.replicas)
    empty(lab, *lab.replicas)
    lab.start(*lab.replicas)
    fault = start_with_read_errors(lab, tenant.host, segment)
    force(lab)
    eventually("it says why", lambda: "cannot read" in lab.operate("reinstate", "--yes").stdout)
    if is_for_good:
        reinstate(lab, "--without", tenant.host)
    else:
        fault.unlink()
        (row,) = (it for it in lab.operate("reinstate").stdout.splitlines() if "(no anchor" in it)
        reinstate(lab, tenant.name, "--keep", row.split()[2])
    assert lab.insist(tenant, "GET", "n") == (b"100" if is_for_good else b"103")


@pytest.mark.bug("B1201")
def test_a_log_that_stays_unreadable_stops_no_tenant_after_a_settled_rewind(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=1)
    tenant = lab.tenants[0]
    save_ledger(lab)
    lab.insist(tenant, "SET", "n", 100)
    with lab.paused(tenant.host):
        shutil.copytree(lab.disk(tenant.host) / "log", lab.folder / "old-log")
    # The host hears how far the ledger has got.
    time.sleep(3)
    with ledger_going_back(lab):
        pass
    await_refusal(lab, tenant)
    reinstate(lab)
    lab.stop(tenant.host)
    shutil.copytree(lab.folder / "old-log", lab.disk(tenant.host) / "log", dirs_exist_ok=True)
    fault = start_with_read_errors(lab, tenant.host, "/log/")
    assert lab.insist(tenant, "GET", "n") == b"100"
    fault.unlink()


@pytest.mark.bug("B1201")
def test_a_host_whose_log_cannot_be_read_keeps_the_segments_that_it_may_continue(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=2)
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    (other,), log = lab.others(tenant), lab.disk(tenant.host) / "log"
    lab.insist(tenant, "SET", "n", 100)
    with lab.paused(tenant.host):
        shutil.copytree(log, lab.folder / "old-log")
    lab.stop(tenant.host)
    shutil.copytree(lab.folder / "old-log", log, dirs_exist_ok=True)
    segments = list(lab.region(tenant.host, tenant).glob("*.seg"))
    fault = start_with_read_errors(lab, tenant.host, "/log/")
    lab.insist(tenant, "GET", "n")
    lab.move(tenant, other)
    have_gone = within(15, lambda: not all(it.exists() for it in segments))
    fault.unlink()
    assert not have_gone, "the segments have gone"


@pytest.mark.bug("B1201")
def test_healing_keeps_unread_commits_that_share_a_block_with_the_head(labs: Labs) -> None:
    lab = labs.start()
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    behind, mirror = lab.others(tenant)
    lose_writes_with_the_ledger(lab, tenant, [behind])
    for file in lab.disk(behind).glob("heads*"):
        file.unlink()
    with lab.paused(*lab.replicas):
        lab.start(mirror)
        eventually("it has emptied its log", lambda: not any((lab.disk(mirror) / "log").iterdir()))
        lab.kill(mirror)
    files = {it: it.read_bytes() for it in lab.region(mirror, tenant).glob("*.seg")}
    lab.start(behind)
    assert lab.insist(via(tenant, behind), "GET", "n") == b"100"
    start_with_read_errors(lab, mirror, ".seg", WRITES_WHOLE_BLOCKS="1")
    has_changed = within(30, lambda: any(it.read_bytes() != old for it, old in files.items()))
    assert not has_changed, "the commits are written over"


@pytest.mark.bug("B1201")
def test_a_log_that_can_be_read_only_later_shows_a_rewind(labs: Labs) -> None:
    lab = labs.start("--copies=1", hosts=1)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "n", 100)
    lab.stop(tenant.host)
    save_ledger(lab)
    folder = lab.region(tenant.host, tenant)
    before = set(folder.iterdir())
    lab.start(tenant.host)
    lab.insist(tenant, "GET", "n")
    count(lab, tenant, 3)
    lab.kill(tenant.host)
    with ledger_going_back(lab):
        # As after a power cut, only the log has the writes.
        for file in [*lab.disk(tenant.host).glob("heads*"), *set(folder.iterdir()) - before]:
            file.unlink()
    fault = start_with_read_errors(lab, tenant.host, "/log/")
    assert lab.insist(tenant, "GET", "n") == b"100"
    fault.unlink()
    eventually("the lost writes are noticed", lambda: WENT_BACK in str(lab.ask(tenant, "GET", "n")))


@pytest.mark.bug("B1201")
def test_a_folder_that_is_put_back_under_a_mirror_shows_a_rewind(labs: Labs) -> None:
    lab = labs.start()
    tenant = via(lab.tenants[0], lab.owner(lab.tenants[0]))
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    lab.kill(*lab.hosts)
    save_ledger(lab)
    for host in lab.hosts:
        shutil.copytree(lab.disk(host), lab.folder / "old" / host, ignore=shutil.ignore_patterns("ballast*"))
    lab.start(*lab.hosts)
    lab.insist(tenant, "SET", "n", 101)
    lab.insist(tenant, "SET", "n", 102)
    writer = lab.owner(tenant)
    lab.stop(*lab.hosts)
    lab.region(writer, tenant).rename(lab.folder / "away")
    with ledger_going_back(lab):
        empty(lab, *lab.hosts)
        for host in lab.hosts:
            shutil.copytree(lab.folder / "old" / host, lab.disk(host), dirs_exist_ok=True)
    lab.start(*lab.hosts)
    assert lab.insist(tenant, "GET", "n") == b"100"
    lab.settle()
    folder = lab.region(lab.others(tenant)[0], tenant)
    for file in (it for it in (lab.folder / "away").glob("*.seg") if not (folder / it.name).exists()):
        file.rename(folder / file.name)
    eventually("the lost writes are noticed", lambda: WENT_BACK in str(lab.ask(tenant, "GET", "n")))


@pytest.mark.bug("B802")
def test_damage_to_the_last_witnessed_frames_does_not_pass_for_a_power_cut(labs: Labs) -> None:
    lab, tenant = start(labs)
    lab.kill("ledger-2")
    lab.insist(tenant, "SET", "other", 1)

    def frames(replica: str) -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in lab.disk(replica).glob("group-*/witnessed-*")}

    before = {it: frames(it) for it in ("ledger-0", "ledger-1")}
    eventually(
        "both witness a write",
        lambda: count(lab, tenant, 1) and all(frames(it) != old for it, old in before.items()),
    )
    cut_power(lab)
    for replica, old in before.items():
        for file in frames(replica):
            file.write_bytes(old.get(file, b""))
    lab.start(*NODES)
    eventually("the group waits", lambda: "has lost most of its disks" in lab.log("ledger-2"))
    assert isinstance(lab.ask(tenant, "GET", "n"), Error)


@pytest.mark.bug("B803")
def test_a_forced_ledger_waits_for_a_spare_that_has_become_a_mirror(labs: Labs) -> None:
    lab = labs.start(hosts=4)
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "n", 100)
    lab.settle()
    (spare,), owner = strangers(lab, tenant), lab.owner(tenant)
    survivor, third = (host for host in lab.hosts if host not in (spare, owner))
    # The hosts save who they have heard of a moment later.
    time.sleep(4)
    lab.kill(owner, third, "ledger-2")
    lab.insist(via(tenant, survivor), "SET", "n", 200)
    lab.kill(*lab.nodes)
    empty(lab, "ledger-0", "ledger-1", survivor)
    lab.start(*(node for node in lab.nodes if node != spare))
    force(lab)
    assert not within(6, lambda: lab.ask(tenant, "GET", "n") == b"100")
    waiting = lab.operate("reinstate", "--yes")
    assert waiting.returncode == 3 and f"start {spare}" in waiting.stdout, waiting
    lab.start(spare)
    reinstate(lab)
    assert lab.insist(tenant, "GET", "n") == b"200"


@pytest.mark.bug("B804")
def test_reinstate_heals_old_blocks_and_keeps_the_commits_behind_them(labs: Labs) -> None:
    lab, tenant = start(labs)
    owner, (mirror, away) = lab.owner(tenant), lab.others(tenant)
    eventually("the folders have the commits", lambda: min(lab.held(it, tenant) for it in lab.hosts) > 6000)
    for host in lab.hosts:
        run("sync", "--file-system", lab.disk(host))
    lab.stop(away)
    # Until the hosts' logs have been used again, a replay would mend the blocks.
    time.sleep(6)
    acknowledged = count(lab, via(tenant, owner), 20)
    cut_power(lab)
    for host, place in ((owner, 1000), (mirror, 3000)):
        segment = max(lab.region(host, tenant).glob("*.seg"), key=lambda it: it.stat().st_size)
        damaged = bytearray(segment.read_bytes())
        damaged[place] ^= 1
        segment.write_bytes(damaged)
    lose_the_ledger(lab)
    assert lab.insist(tenant, "GET", "n") == acknowledged


@pytest.mark.bug("B805")
@pytest.mark.parametrize("order", ["rotate-secret", "suspend", "delete --yes"])
def test_forcing_undoes_no_change_whose_command_has_succeeded(labs: Labs, order: str) -> None:
    lab, tenant = start(labs)
    lab.admin("tenant", *order.split(), tenant.name)
    cut_power(lab)
    lose_the_ledger(lab)
    assert not within(3, lambda: lab.ask(tenant, "GET", "n") == b"100")


@pytest.mark.bug("B631")
def test_audit_says_who_ordered_a_change_that_the_ledger_has_lost(labs: Labs) -> None:
    lab = labs.start()
    lab.admin("tenant", "suspend", lab.tenants[0].name)
    lab.admin("tenant", "set-quota", lab.tenants[0].name, "1GiB")
    lab.stop(*NODES)
    lose_the_ledger(lab)
    found = json.loads(lab.admin("audit", lab.tenants[0].name, "--json"))
    changes = found["changes"]
    assert not found["unknown_changes"]
    assert [it["change"] for it in changes] == ["create", "suspend", "set-quota", "reinstate"]
    assert changes[2] == {"slot": 0, "by": changes[3]["by"], "change": "set-quota", "bytes": 1 << 30}


@pytest.mark.bug("B631")
def test_audit_says_that_the_first_of_nine_lost_changes_are_unknown(labs: Labs) -> None:
    lab = labs.start()
    lab.admin("tenant", "suspend", lab.tenants[0].name)
    for size in range(1, 9):
        lab.admin("tenant", "set-quota", lab.tenants[0].name, f"{size}GiB")
    lab.stop(*NODES)
    lose_the_ledger(lab)
    assert "INCOMPLETE" in lab.admin("audit", lab.tenants[0].name), "a short list looks whole"
    found = json.loads(lab.admin("audit", lab.tenants[0].name, "--json"))
    assert [it["change"] for it in found["changes"]] == ["set-quota"] * 7 + ["reinstate"]
    assert found["unknown_changes"] == [found["reinstatements"][0]["slot"]]


@pytest.mark.bug("B1004")
def test_replicas_that_are_emptied_in_turn_keep_every_anchor(labs: Labs) -> None:
    lab = labs.start()
    for _ in range(3):
        count(lab, lab.tenants[0], 20)
        time.sleep(1.5)
    for replica in lab.replicas:
        lab.admin("can-stop", replica, "--wait")
        lab.stop(replica)
        empty(lab, replica)
        lab.start(replica)
    lab.admin("can-stop", "ledger-0", "--wait")
    found = json.loads(lab.admin("audit", lab.tenants[0].name, "--json"))
    assert not found["skipped"] and not found["unread_trails"], "anchors are gone"


@pytest.mark.bug("B1001")
def test_forcing_keeps_the_writes_of_a_tenant_that_has_just_been_created(labs: Labs) -> None:
    lab, _ = start(labs)
    tenant = lab.new_tenant()
    lab.insist(tenant, "SET", "k", "first")
    cut_power(lab)
    lose_the_ledger(lab)
    assert within(20, lambda: lab.ask(tenant, "GET", "k") == b"first")


@pytest.mark.bug("B1200")
def test_a_new_tenants_owner_can_stand_in_for_its_mirror(labs: Labs) -> None:
    lab, _ = start(labs)
    lab.stop("host-2")
    # A sync of the heads that is still due would take the creation along.
    time.sleep(4)
    tenant = create(lab, "young", "--host", "host-0")
    lab.insist(tenant, "SET", "k", "first")
    cut_power(lab)
    empty(lab, "host-1")
    lose_the_ledger(lab)
    assert within(20, lambda: lab.ask(tenant, "GET", "k") == b"first")


@pytest.mark.bug("B888")
@pytest.mark.bug("B899")
def test_a_forced_group_has_the_date_and_leaves_the_level_to_the_hosts(labs: Labs) -> None:
    lab = labs.start()
    lab.insist(lab.tenants[0], "SET", "k", "v")
    lab.stop(*NODES)
    empty(lab, *lab.replicas)
    lab.start(*lab.replicas)
    ordered = time.time()
    force(lab)
    # For all that the replicas know, the hosts have the release before.
    assert json.loads(lab.operate("status", "--json").stdout)["level"] == LEVEL - 1
    lab.start(*lab.hosts)
    reinstate(lab)
    assert lab.insist(lab.tenants[0], "GET", "k") == b"v"
    eventually("the hosts have told the level", lambda: lab.status()["level"] == LEVEL)
    (forcing,) = json.loads(lab.admin("audit", lab.tenants[0].name, "--json"))["forcings"]
    assert ordered - 1 < forcing["time"] / 1000 < time.time()


def fail_a_write_and_lose_the_ledger(lab: Lab, stopped: list[str], loses_heads: bool) -> tuple[Error, int]:
    """Returns the write's error, and the length that its value has after the forcing. It was 3."""
    owner = lab.owner(lab.tenants[0])
    tenant = via(lab.tenants[0], owner)
    lab.insist(tenant, "SET", "k", "old")
    lab.settle()
    with closing(lab.connect(tenant)) as client:
        lab.pause(*(it for it in stopped if it in lab.replicas))
        lab.kill(*(it for it in stopped if it in lab.hosts))
        # Too large to ride, so its anchor is never sent.
        answer = client("SET", "k", bytes(900_000))
    assert isinstance(answer, Error)
    lab.kill(owner, *lab.replicas)
    for file in lab.disk(owner).glob("heads*") if loses_heads else []:
        file.unlink()
    lose_the_ledger(lab)
    return answer, lab.insist(tenant, "STRLEN", "k")


@pytest.mark.bug("B864")
@pytest.mark.parametrize("loses_heads", [False, True])
def test_a_write_that_was_told_it_had_no_effect_does_not_appear(labs: Labs, loses_heads: bool) -> None:
    lab = labs.start()
    answer, length = fail_a_write_and_lose_the_ledger(lab, lab.others(lab.tenants[0]), loses_heads)
    assert length == 3 or (loses_heads and answer.startswith("UNKNOWN")), "the write has appeared"


@pytest.mark.bug("B864")
@pytest.mark.parametrize("loses_heads", [False, True])
def test_no_write_is_denied_on_the_strength_of_one_disk(labs: Labs, loses_heads: bool) -> None:
    lab = labs.start()
    answer, length = fail_a_write_and_lose_the_ledger(
        lab, [*lab.replicas, *lab.others(lab.tenants[0])], loses_heads
    )
    assert length == 3 or (loses_heads and answer.startswith("UNKNOWN")), answer


@pytest.mark.bug("B887")
def test_audit_does_not_take_a_lost_reinstatement_for_a_restore(labs: Labs) -> None:
    lab, tenant = start(labs)
    receipt = lab.insist(tenant, "KEELBOX.RECEIPT").decode()
    for _ in range(2):
        acknowledged = count(lab, via(tenant, lab.owner(tenant)), 5)
        cut_power(lab)
        lose_the_ledger(lab)
        assert lab.insist(tenant, "GET", "n") == acknowledged
        lab.settle()
        # Hosts sync the boot's fence a moment later, and without it there is no default.
        time.sleep(4)
    found = json.loads(lab.operate("audit", tenant.name, "--receipt", receipt, "--json").stdout)
    assert not found["restores"] and found["receipt"]["verdict"] in ("descends", "unprovable"), found
