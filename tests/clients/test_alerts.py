"""The example alert rules, run by Prometheus's own tool on made-up series."""

import json
import re
import subprocess
from pathlib import Path

import pytest
from fleet import ROOT

RULES = ROOT / "docs/alerts.yml"
# A sample a minute. One that is down stops after the fifth.
UP, DOWN = "{0}x20", "{0}x5 stale"


def group(number: int, size: int, down: range) -> list[dict[str, str]]:
    """The first replica leads, unless it is down."""
    return [
        {
            "series": f'keelbox_ledger_{name}{{group="{number}",instance="{number}-{replica}"}}',
            "values": (DOWN if replica in down else UP).format(value),
        }
        for replica in range(size)
        for name, value in [("members", size), ("voting", 1), ("leading", int(replica == 0))]
    ]


def host(name: str, values: str) -> list[dict[str, str]]:
    return [*group(0, 1, range(0)), {"series": f'keelbox_{name}{{instance="host"}}', "values": values}]


CASES = {
    "all well": (group(0, 1, range(0)) + group(1, 3, range(0)) + group(2, 5, range(0)), {}),
    "never archived": (host("archiver_seen", "0x20"), {}),
    "an archiver stops": (host("archive_lag_seconds", "0+60x20"), {"KeelboxArchiveBehind": ""}),
    "an archive is stuck": (host("ledger_archives_behind", "1x7 0 1x12"), {"KeelboxArchiveStuck": ""}),
    "no archiver after a restart": (host("archiver_seen", "1x5 0x15"), {"KeelboxArchiverGone": ""}),
    "no certificate": (host("certificate_expiry_timestamp_seconds", "0x20"), {}),
    "an old certificate": (
        host("certificate_expiry_timestamp_seconds", "86400x20"),
        {"KeelboxCertificateExpiring": ""},
    ),
    "one of three": (group(0, 3, range(2, 3)), {"KeelboxLedgerReplicaLost": "0"}),
    "one of five": (group(0, 5, range(4, 5)), {"KeelboxLedgerReplicaLost": "0"}),
    "a whole group": (group(0, 3, range(0)) + group(1, 3, range(3)), {"KeelboxLedgerGroupHasNoLeader": "1"}),
    "a start waits": (
        [
            *group(0, 3, range(1)),
            {"series": 'keelbox_ledger_awaited_peers{group="0",instance="0-1"}', "values": "1x20"},
        ],
        dict.fromkeys(
            ["KeelboxLedgerGroupHasNoLeader", "KeelboxLedgerReplicaLost", "KeelboxLedgerWaitsForReplica"], "0"
        ),
    ),
    "every group": (group(0, 3, range(3)), {"KeelboxLedgerGroupHasNoLeader": "0", "KeelboxLedgerIsGone": ""}),
}


@pytest.mark.needs("promtool")
@pytest.mark.parametrize("case", CASES)
def test_exactly_the_right_alerts_fire(case: str, tmp_path: Path) -> None:
    series, firing = CASES[case]
    samples = [{"labels": f'{{alertname="{name}",group="{at}"}}', "value": 1} for name, at in firing.items()]
    for sample in samples:
        sample["labels"] = str(sample["labels"]).replace(',group=""', "")
    query = 'count by (alertname, group) (ALERTS{alertstate="firing"})'
    check = {"expr": query, "eval_time": "15m", "exp_samples": samples}
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    (tmp_path / "test.json").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.json"], check=True)


def test_each_alert_names_a_section_of_the_runbook() -> None:
    sections = re.findall(r"^### (.*)", (ROOT / "docs/operators.md").read_text(), re.MULTILINE)
    named = re.findall(r"runbook: (.*)", RULES.read_text())
    assert len(named) == RULES.read_text().count("- alert:") and set(named) <= set(sections)
