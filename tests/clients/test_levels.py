"""The commands of an upgrade, within one release. The simulator and `scripts/roll` have two."""

import json

from fleet import LEVEL
from lab import Labs


def test_finish_and_can_stop_name_a_node_that_is_down(labs: Labs) -> None:
    lab = labs.start()
    status = lab.status()
    assert status["level"] == LEVEL and f"\nLevel    {LEVEL}\n" in lab.admin("status")
    assert {it["name"]: it["level_in_force"] for it in status["nodes"]} == dict.fromkeys(lab.nodes, LEVEL)
    for down, other in [("host-1", "host-0"), ("ledger-1", "ledger-0")]:
        assert json.loads(lab.admin("can-stop", other, "--wait", "--json"))["can_stop"]
        lab.stop(down)
        for command in [("can-stop", other), ("upgrade", "finish")]:
            refused = lab.operate(*command, "--json")
            error = json.loads(refused.stdout)["error"]
            assert (refused.returncode, error["code"]) == (1, "unavailable") and down in error["message"]
        lab.start(down)
        lab.admin("can-stop", other, "--wait")
    assert "already" in lab.admin("upgrade", "finish")
    assert json.loads(lab.operate("can-stop", "nobody", "--json").stdout)["error"]["code"] == "no_such_host"


def test_a_node_leaves_the_disk_of_a_later_level_untouched(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    for node in ["host-0", "ledger-0"]:
        lab.stop(node)
        (lab.disk(node) / f"level-{LEVEL + 1}").touch()
        before = {path: path.stat().st_mtime_ns for path in lab.disk(node).rglob("*")}
        lab.start(node)
        assert lab.processes[node].wait(60) == 78
        assert f"install the release of level {LEVEL + 1}" in lab.log(node)
        assert {path: path.stat().st_mtime_ns for path in lab.disk(node).rglob("*")} == before


def test_a_run_may_be_one_release_ahead_and_no_more(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    replies = [lab.connect(lab.tenants[0])("KEELBOX.VOLUMES", it) for it in (1, LEVEL + 1, LEVEL + 2)]
    assert "too old" in replies[0] and replies[1] == f"OK {LEVEL}" and "too new" in replies[2]
