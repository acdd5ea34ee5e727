"""Replicas that are still starting know who may command them, with no host to tell them."""

import shutil

import pytest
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


@pytest.mark.bug("B838")
@pytest.mark.parametrize("resigns", [False, True], ids=["by another", "by itself"])
def test_a_revocation_succeeds_only_once_most_replicas_have_saved_it(labs: Labs, resigns: bool) -> None:
    lab = labs.start(hosts=1, tenants=0)
    successor = first_of(lab).issue("successor", "operator")
    files = [lab.disk(replica) / "group-0" / "administrators" for replica in lab.replicas]
    eventually("all have saved the roster", lambda: all(file.exists() for file in files))
    successor.issue("leaver", "operator")
    successor.json("admin revoke leaver")
    eventually("they are at rest", lambda: len({file.stat().st_size for file in files}) == 1)
    for file in files[:2]:
        file.unlink()
        file.mkdir()
    revoker = first_of(lab) if resigns else successor
    assert revoker.refusal("--timeout 4s admin revoke admin --keep-issued") == "unavailable"
    for file in files[:2]:
        file.rmdir()
    successor.json("admin revoke admin")
