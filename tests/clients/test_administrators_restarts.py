"""Replicas that are still starting know who may command them, with no host to tell them."""

import shutil

import pytest
from installed import install
from lab import Lab, Labs
from test_administrators import Administrator, first_of
from waiting import eventually, within


def cut_power_after_a_revocation(labs: Labs) -> tuple[Lab, Administrator, Administrator]:
    lab = labs.start()
    revoked = first_of(lab)
    successor = revoked.issue("successor", "operator")
    successor.json("admin revoke admin")
    lab.kill(*lab.nodes)
    return lab, revoked, successor


@pytest.mark.bug("B838")
@pytest.mark.parametrize("order", ["give-up ledger-2", "force"])
def test_only_a_standing_operator_commands_starting_replicas(labs: Labs, order: str) -> None:
    lab, revoked, successor = cut_power_after_a_revocation(labs)
    running = list(lab.replicas)
    if order == "force":
        for replica in running[1:]:
            shutil.rmtree(lab.disk(replica))
    else:
        running.remove("ledger-2")
    lab.start(*running)
    eventually("they listen", lambda: all(lab.monitor(it, "/health")[0] for it in running))

    def is_obeyed(who: Administrator) -> bool:
        return who.run(f"--timeout 5s ledger {order} --yes").returncode == 0

    assert not within(3, lambda: is_obeyed(revoked))
    assert not successor.json("status")["ledger"][0]["leader"]
    eventually(
        "it is obeyed", lambda: is_obeyed(successor) or successor.json("status")["ledger"][0]["leader"]
    )


@pytest.mark.root
@pytest.mark.bug("B839", open="a spare has shut the replica out")
def test_a_revoked_operators_spare_replaces_no_replica(labs: Labs) -> None:
    lab = install(labs, hosts=1, tenants=0, top="copies = 1")
    first_of(lab).issue("successor", "operator").json("admin revoke admin")
    bundle, disk = next(lab.folder.rglob("spares/ledger-0/3.bundle")), labs.new_folder()
    files = ["--bundle", str(bundle), "--platform-key", str(bundle.with_name("platform.key"))]
    lab.spawn(
        lab.program, "ledger", *files, "--disk", disk, "--peers=127.0.3.1:7400", "--metrics=127.0.3.1:7401"
    )
    assert not within(10, lambda: not lab.is_running("ledger-0")), "a spare has shut the replica out"
