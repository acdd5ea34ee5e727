"""`keelbox-enclave`, which hosts' units run, and what any enclave hides from its machine's users."""

import os
import re
import resource
import shlex
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from fleet import KEELBOX, Fleet
from installed import install
from lab import Labs
from s3 import Store
from waiting import eventually

ENCLAVE = KEELBOX.with_name("keelbox-enclave")
COUNT = "return redis.call('INCR', KEYS[1])"
NOBODY = 65534


@pytest.mark.root
def test_its_hosts_serve_scripts_and_files_through_a_failover(labs: Labs) -> None:
    lab = install(labs, programs=KEELBOX.parent)
    for host in lab.hosts:
        assert Path(f"/proc/{lab.nodes[host]['pid']}/comm").read_text() == "keelbox-enclave\n"
    (tenant,), fleet = lab.tenants, Fleet(lab.folder)
    # Through a host that outlives the owner.
    assert fleet.redis(tenant, relayed=True).eval(COUNT, 1, "count") == 1
    Store.with_bucket(fleet, tenant, relayed=True).put("kept", b"data")
    lab.kill(tenant.host)
    eventually("a mirror takes over", lambda: lab.ask(tenant, "GET", "count") == b"1")
    assert fleet.redis(tenant, relayed=True).eval(COUNT, 1, "count") == 2
    store = Store(fleet, tenant, relayed=True)
    assert (store.keys(), store.get("kept")) == (["kept"], b"data")


def test_a_unit_says_how_to_get_a_missing_program(tmp_path: Path) -> None:
    nodes = [
        "[[replica]]\nname = 'r'\naddress = '127.0.0.1'\n",
        "[[host]]\nname = 'h'\naddress = '127.0.0.1'\n",
    ]
    (tmp_path / "fleet.toml").write_text("".join(nodes))
    subprocess.run([KEELBOX, "init", "fleet.toml", "--out", "."], cwd=tmp_path, check=True)
    (line,) = re.findall(
        "^ExecStartPre=-(.*)", (tmp_path / "nodes/h/keelbox-h.service").read_text(), re.MULTILINE
    )

    def hint(programs: Path) -> str:
        command = shlex.split(line.replace("/usr/local/bin", str(programs)))
        return subprocess.run(command, check=True, capture_output=True, text=True).stderr

    assert re.search("keelbox-enclave is missing.*cargo install", hint(tmp_path))
    assert hint(KEELBOX.parent) == ""


@pytest.mark.bug("B2080")
@pytest.mark.parametrize("command", [[ENCLAVE], [KEELBOX, "enclave"]], ids=["small", "whole"])
def test_it_is_undumpable_before_it_reads_a_key(command: list[Path | str]) -> None:
    user = NOBODY if os.geteuid() == 0 else None
    # An ordinary user may be shut out of the checkout and of pytest's folders.
    with tempfile.TemporaryDirectory() as name:
        (folder := Path(name)).chmod(0o777)
        os.mkfifo(folder / "key")
        flags = "--bundle bundle --platform-key key --disk disk --peers 127.0.0.1:0".split()
        most = resource.getrlimit(resource.RLIMIT_CORE)[1]
        with subprocess.Popen(
            [shutil.copy(command[0], folder), *command[1:], *flags],
            cwd=folder,
            user=user,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CORE, (most, most)),
        ) as enclave:
            # This returns once it has opened the key's file.
            with open(folder / "key", "w"):
                look = ["cat", f"/proc/{enclave.pid}/maps"]
                seen = subprocess.run(look, user=user, capture_output=True, text=True, env={"LC_ALL": "C"})
                limits = Path(f"/proc/{enclave.pid}/limits").read_text()
                enclave.send_signal(signal.SIGABRT)
                ending = os.waitid(os.P_PID, enclave.pid, os.WEXITED | os.WNOWAIT)
            assert ending and ending.si_code == os.CLD_KILLED, "it has dumped core"
            assert "Permission denied" in seen.stderr
            assert re.search("Max core file size +0 +0", limits)
