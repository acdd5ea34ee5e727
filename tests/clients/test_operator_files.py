"""Commands write where their operator says, or say that they could not."""

import json
import os
import stat
import subprocess

import pytest
from lab import Labs


@pytest.mark.bug("B183")
def test_a_command_whose_output_is_lost_fails(labs: Labs) -> None:
    lab = labs.start()
    name = lab.tenants[0].name
    for words, advice in [
        (["tenant", "rotate-secret", name], f"keelbox tenant rotate-secret {name}"),
        (["tenant", "create", "new"], "keelbox tenant rotate-secret new"),
        (["usage"], "cannot print the result"),
    ]:
        with open("/dev/full", "w") as full:
            command = [str(lab.program), "--config", lab.cluster["admin_config"], *words]
            ended = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True)
        assert (ended.returncode, advice in ended.stderr) == (1, True), ended.stderr


@pytest.mark.bug("B184")
def test_a_link_is_written_through_and_a_pipe_is_refused(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]
    lab.insist(tenant, "SET", "k", "v")
    for words in ["tenant", "backup", tenant.name, "--out"], ["usage", "--seen"]:
        link, target = lab.folder / f"{words[0]}-link", lab.folder / f"{words[0]}-target"
        link.symlink_to(target)
        assert "which is not there" in lab.operate(*words, link).stderr
        lab.admin(*words, str(target))
        before = target.stat().st_ino
        lab.admin(*words, str(link))
        assert link.is_symlink() and target.stat().st_ino != before
    assert json.loads(lab.admin("usage", "--json", "--seen", str(target)))["tenants"][0]["requests"] > 0
    target.write_bytes(b"")
    assert "was not written by" in lab.operate("usage", "--seen", link).stderr

    pipe = lab.folder / "pipe"
    os.mkfifo(pipe)
    for words in ["tenant", "backup", tenant.name, "--out"], ["tenant", "create", "new", "--attempts"]:
        for path in pipe, "-":
            refused = lab.operate(*words, path, timeout=30)
            assert (refused.returncode, "only a plain file" in refused.stderr) == (1, True), refused.stderr
    assert stat.S_ISFIFO(pipe.lstat().st_mode)


@pytest.mark.bug("B246")
def test_no_secret_is_issued_to_a_closed_output(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    tenant = lab.tenants[0]

    def run(redirection: str, *words: str) -> subprocess.CompletedProcess[str]:
        command = [str(lab.program), "--config", lab.cluster["admin_config"], *words]
        return subprocess.run(
            ["sh", "-c", f'"$@" {redirection}', "sh", *command], capture_output=True, text=True
        )

    for redirection in ">&-", "1</dev/null":
        for words in ["tenant", "create", "new"], ["tenant", "rotate-secret", tenant.name], ["usage"]:
            ended = run(redirection, *words)
            assert (ended.returncode, "standard output is closed" in ended.stderr) == (1, True), ended
    assert lab.insist(tenant, "SET", "k", "v") == "OK"
    # Whoever throws the result away has chosen to.
    assert run(">/dev/null", "tenant", "create", "new").returncode == 0
    assert run("1<>/dev/null", "tenant", "rotate-secret", "new").returncode == 0


@pytest.mark.bug("B247")
def test_no_tenants_are_created_for_a_file_that_cannot_be_written(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    out, blocked = labs.folder / "out", labs.folder / "blocked"
    (blocked / "ca.pem").mkdir(parents=True)
    out.mkdir()
    os.mkfifo(out / "pipe")
    (labs.folder / "link.json").symlink_to("ca.pem")
    for path in out / "pipe", out, out / "ca.pem", labs.folder / "link.json", blocked / "cluster.json":
        refused = lab.operate("tenant", "create-many", "2", "--prefix=many", "--out", path)
        assert refused.returncode == 1 and "many" not in lab.admin("tenant", "list"), path
    refused = lab.operate("tenant", "create-many", "1", "--prefix=BAD NAME", "--out", out / "cluster.json")
    assert refused.returncode == 1
    assert (os.listdir(out), os.listdir(blocked)) == (["pipe"], ["ca.pem"])
