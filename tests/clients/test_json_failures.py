"""With `--json`, a command that fails prints one error object, whose code a script can act on."""

import json
import subprocess
from pathlib import Path

import pytest
from archives import Archive, objects
from lab import Lab, Labs

pytestmark = pytest.mark.bug("B359")


def code_of(lab: Lab, words: str, *more: str | Path, config: str = "admin.toml", status: int = 1) -> str:
    command = [lab.program, "--config", lab.folder / config, *words.split(), *more, "--json"]
    ran = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    [(key, error)] = json.loads(ran.stdout).items()
    assert (ran.returncode, key, set(error)) == (status, "error", {"code", "message"})
    assert f"error: {error['message']}\n" in ran.stderr
    return str(error["code"])


def test_a_mistake_has_its_code(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=3)
    lab.admin("tenant", "delete", "t00002", "--yes")
    expected = {
        "tenant create t00000": "already_exists",
        "tenant clone t00000 --as t00001": "already_exists",
        "tenant clone nobody --as new": "no_such_tenant",
        "tenant clone t00002 --as new": "no_such_tenant",
        "tenant rotate-secret t00002": "no_such_tenant",
        "tenant show nobody": "no_such_tenant",
        "audit nobody": "no_such_tenant",
        "tenant clone t00000 --as new --host nowhere": "no_such_host",
        "tenant list --host nowhere": "no_such_host",
    }
    assert {words: code_of(lab, words) for words in expected} == expected
    assert code_of(lab, "tenant clone t00000 --as new", config="archiver/archiver.toml") == "forbidden"
    assert code_of(lab, "tenant clone t00000", status=2) == "usage"
    assert code_of(lab, "status", config="missing.toml") == "failed"
    assert lab.operate("tenant", "show", "nobody").stdout == ""
    assert '"error"' not in lab.admin("tenant", "clone", "--json", "--help")


def test_a_command_whose_result_is_text_takes_the_flag_too(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    said = json.loads(lab.admin("tenant", "set-quota", "t00000", "1GiB", "--json"))
    assert said == {"message": "The quota of t00000 is 1.0 GiB."}
    expected = {
        "tenant set-quota nobody 1GiB": "no_such_tenant",
        "tenant suspend nobody": "no_such_tenant",
        "tenant move t00000 --to nowhere": "no_such_host",
        "tenant delete t00000": "usage",
        "host drain nowhere": "no_such_host",
    }
    assert {words: code_of(lab, words) for words in expected} == expected
    assert code_of(lab, "ledger force", config="archiver/archiver.toml") == "forbidden"


def test_a_failed_recovery_has_its_code(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    archive, backup = Archive.beside(lab), lab.folder / "backup"
    lab.redis(lab.tenants[0]).set("key", "value" * 10_000)
    archive.once()
    lab.admin("tenant", "backup", "t00000", "--out", str(backup))
    recover = "tenant recover t00000 --as new --from"
    assert code_of(lab, recover, archive.url, "--at=2001-01-05T14:00:00Z") == "no_such_point"
    assert code_of(lab, "archive list nobody --from", archive.url) == "no_such_tenant"
    sizes = objects(archive.folder)
    for source, file in (archive.url, max(sizes, key=sizes.__getitem__)), (str(backup), backup):
        assert code_of(lab, "tenant recover nobody --as new --from", source) == "no_such_tenant"
        assert code_of(lab, "tenant recover t00000 --as t00000 --from", source) == "already_exists"
        file.write_bytes(file.read_bytes()[:20_000])
        assert code_of(lab, recover, source) == "damaged"


def test_a_fleet_that_is_down_is_unavailable(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    for nodes in ["host-0"], ["ledger-0", "ledger-1", "ledger-2"]:
        lab.kill(*nodes)
        for words in "tenant create new", "tenant clone t00000 --as new", "tenant rotate-secret t00000":
            assert code_of(lab, words, "--timeout=300ms") == "unavailable", words
