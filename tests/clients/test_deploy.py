"""The files of deploy/ work as docs/deploying.md says, with a real HAProxy.

No systemd runs here: the tests start each unit's own command line, and `systemd-analyze` checks the rest.
"""

import contextlib
import csv
import os
import re
import shlex
import shutil
import signal
import socket
import ssl
import subprocess
import urllib.request
from collections.abc import Mapping
from contextlib import closing
from pathlib import Path

import pytest
from api import Api, serving
from archives import Archive
from fleet import KEELBOX, ROOT
from installed import install
from lab import Lab, Labs
from programs import PATIENCE, dial, free_port, read_line, shell, vault_at
from test_docs import leads_somewhere
from test_run_control import Control
from test_run_images import image
from waiting import eventually

__all__ = ["image"]
DEPLOY, GUIDE = ROOT / "deploy", (ROOT / "docs/deploying.md").read_text()


def line_of(unit: str, setting: str, etc: Path, variables: Mapping[str, str]) -> list[str]:
    """A command line as systemd expands it: `$NAME` is split into words, and `${NAME}` is not."""
    text = (DEPLOY / unit).read_text().replace("\\\n", " ")
    text = text.replace("/usr/local/bin/keelbox", str(KEELBOX)).replace("/etc/keelbox", str(etc))
    values = dict(re.findall(r"(?m)^Environment=(\w+)=(.*)", text)) | dict(variables)
    [line] = re.findall(f"(?m)^{setting}=(.*)", text)
    return [
        re.sub(r"\$\{(\w+)\}", lambda it: values[it[1]], part)
        for word in shlex.split(line)
        for part in (shlex.split(values[word[1:]]) if re.fullmatch(r"\$\w+", word) else [word])
    ]


@pytest.mark.needs("systemd-analyze")
def test_systemd_takes_each_unit(tmp_path: Path) -> None:
    units = [tmp_path / it.name.replace("@", "@acme") for it in DEPLOY.glob("*.service")]
    for unit in units:
        text = (DEPLOY / unit.name.replace("@acme", "@")).read_text()
        unit.write_text(text.replace("/usr/local/bin/keelbox", str(KEELBOX)))
    checked = subprocess.run(
        ["systemd-analyze", "verify", *units], capture_output=True, text=True, check=False
    )
    assert len(units) == 3 and checked.returncode == 0 and "keelbox" not in checked.stderr, checked.stderr


def test_the_apis_unit_serves(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    (folder := lab.folder / "etc/api").mkdir(parents=True)
    (archive := Archive.beside(lab)).once()
    lab.admin("admin", "issue", "api", "--role=viewer", f"--out={folder}/api.toml")
    shutil.copy(lab.ca, folder)
    with serving(lab.program, folder / "api.toml") as first:
        pass
    variables = {"LISTEN": "127.0.0.1:0", "STATE_DIRECTORY": str(lab.folder), "KEELBOX_ARCHIVE": archive.url}
    line = line_of("keelbox-api.service", "ExecStart", folder.parent, variables)
    process = lab.spawn(*line, env=variables, stdout=subprocess.PIPE)
    api = Api(process, read_line(process.stdout).split("//")[1].strip(), first.certificate, first.token)
    assert len(api.call("GET", "/v1/tenants/t00000/points").body) == 1
    assert api.call("GET", "/v1/usage").status == 200 and (lab.folder / "usage-seen").exists()
    process.terminate()
    assert process.wait(PATIENCE) == 0


def login_of(lab: Lab) -> str:
    return "--address {}:{} --ca {} --tenant t00000".format(*lab.address("host-0"), lab.ca)


@pytest.mark.needs("busybox")
def test_a_programs_unit_serves_reloads_and_stops(labs: Labs, image: Path) -> None:
    lab, port = labs.start(hosts=1), free_port()
    variables = dict(re.findall(r"(?m)^(FLAGS|COMMAND)=(.*)", GUIDE))
    variables["FLAGS"] = (
        variables["FLAGS"].replace("/srv/images/signer", f"'{image}'").replace("8443", str(port))
    )
    with vault_at(lab.folder / "credentials", lab.tenants[0].secret) as vault:
        variables |= {"CREDENTIALS_DIRECTORY": str(vault.path), "RUNTIME_DIRECTORY": str(lab.folder)}
        variables["LOGIN"] = login_of(lab)
        start, reload = (
            line_of("keelbox-run@.service", it, lab.folder, variables) for it in ("ExecStart", "ExecReload")
        )
        run = lab.spawn(*vault.wrapper, *start, env={**os.environ, **variables}, stdin=subprocess.DEVNULL)
        job = Control(lab.folder / "control").argv("exec", shell("echo signed >index.html"))
        eventually("a job runs", lambda: subprocess.call(job, stdin=subprocess.DEVNULL) == 0)
        subprocess.check_call(reload)
        assert urllib.request.urlopen(f"http://127.0.0.1:{port}").read() == b"signed\n"
        run.terminate()
        assert run.wait(PATIENCE) == 128 + signal.SIGTERM


def test_a_local_ports_unit_serves(labs: Labs) -> None:
    lab, port = labs.start(hosts=1), free_port()
    (lab.folder / "secret").write_text(f"{lab.tenants[0].secret}\n")
    variables = {
        "LOGIN": login_of(lab),
        "RECORDS": f"127.0.0.1:{port}",
        "CREDENTIALS_DIRECTORY": str(lab.folder),
    }
    process = lab.spawn(*line_of("keelbox-connect@.service", "ExecStart", lab.folder, variables))
    with dial(port) as link, link.makefile("rb") as replies:
        link.sendall(b"SET key value\r\n")
        assert replies.readline() == b"+OK\r\n" and lab.ask(lab.tenants[0], "GET", "key") == b"value"
    process.terminate()
    assert process.wait(PATIENCE) == 0


class Balancer:
    """It has the file's own ports, since the lab has a network of its own."""

    records, files = ("127.0.0.1", 6379), ("127.0.0.1", 9000)

    def __init__(self, lab: Lab) -> None:
        text = re.sub(r"(?m)^    (user|group|log /dev).*\n", "", (DEPLOY / "haproxy.cfg").read_text())
        text = text.replace("/etc/haproxy/keelbox-ca.pem", lab.ca).replace("bind :", "bind 127.0.0.1:")
        text = text.replace("/run/haproxy/admin.sock", "127.0.0.1:6000").replace("mode 600 ", "")
        for host in lab.hosts:
            offset, metrics = lab.address(host)[1] - 6379, lab.address(host, "metrics")[1]
            text = re.sub(f"server {host} .*", f"server {host} 127.0.0.1:+{offset} port {metrics}", text)
        assert "10.0.1." not in text
        (lab.folder / "haproxy.cfg").write_text(text)
        subprocess.check_call(["haproxy", "-c", "-dW", "-f", lab.folder / "haproxy.cfg"])
        lab.spawn("haproxy", "-db", "-f", lab.folder / "haproxy.cfg")
        self.wait_for(dict.fromkeys(lab.hosts, "UP"))

    def column(self, name: str) -> dict[str, str]:
        """Of the hosts that get connections while any is well."""
        with socket.socket() as link:
            if link.connect_ex(("127.0.0.1", 6000)) != 0:
                return {}
            link.sendall(b"show stat\n")
            return {
                it["svname"]: it[name] for it in csv.DictReader(link.makefile()) if it["# pxname"] == "well"
            }

    def wait_for(self, states: Mapping[str, str]) -> None:
        eventually(f"the balancer sees {states}", lambda: states.items() <= self.column("status").items())


@pytest.mark.root
@pytest.mark.needs("haproxy")
def test_the_balancer_carries_clients_through_failovers(labs: Labs) -> None:
    lab = install(labs)
    balancer, [tenant], counts = Balancer(lab), lab.tenants, [0]

    def count() -> bool:
        try:
            with closing(lab.connect(tenant, balancer.records, timeout=5)) as client:
                reply = client("INCR", "count")
        except OSError:
            return False
        if isinstance(reply, int):
            assert reply > counts[-1], "an acknowledged write is missing"
            counts.append(reply)
        return isinstance(reply, int)

    def count_through_each_host() -> None:
        for _ in range(6):
            eventually("a write is acknowledged", count)
        with lab.dial(balancer.files) as link:
            link.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
            assert link.recv(99).startswith(b"HTTP/1.1 403")

    count_through_each_host()
    lab.kill(dead := lab.owner(tenant))
    count_through_each_host()
    balancer.wait_for({dead: "DOWN"})
    lab.start(dead)
    lab.settle()
    balancer.wait_for(dict.fromkeys(lab.hosts, "UP"))

    # Each host gets one. A drained host keeps its client, and the balancer closes a frozen host's.
    eventually("no client is left", lambda: balancer.column("scur")["BACKEND"] == "0")
    clients = {}
    for _ in lab.hosts:
        client = labs.enter_context(closing(lab.connect(tenant, balancer.records, timeout=PATIENCE)))
        [host] = [it for it in lab.hosts if balancer.column("scur")[it] == "1" and it not in clients]
        clients[host] = client
    drained, _ = lab.others(tenant)
    lab.admin("host", "drain", drained)
    balancer.wait_for({drained: "NOLB"})
    before = balancer.column("stot")[drained]
    count_through_each_host()
    assert balancer.column("stot")[drained] == before and clients[drained]("PING") == "PONG"
    lab.admin("host", "resume", drained)
    with lab.paused(frozen := lab.owner(tenant)):
        with contextlib.suppress(ConnectionResetError, ssl.SSLEOFError):
            assert clients[frozen].socket.recv(1) == b""
        count_through_each_host()

    # With no host well, a client still hears why.
    balancer.wait_for({frozen: "UP"})
    lab.kill(*lab.replicas)
    balancer.wait_for(dict.fromkeys(lab.hosts, "NOLB"))
    with pytest.raises(ConnectionError, match="TRYAGAIN"):
        lab.connect(tenant, balancer.records)


@pytest.mark.timeout(400)
def test_the_install_guide_starts_from_a_release(tmp_path: Path) -> None:
    release: list[str | Path] = [ROOT / "scripts/release", "--out", tmp_path, "--programs"]
    lacking = subprocess.run([*release, tmp_path], capture_output=True, text=True, check=False)
    assert lacking.returncode == 2 and "has no keelbox" in lacking.stderr and not list(tmp_path.iterdir())
    subprocess.check_call([*release, KEELBOX.parent])
    [steps] = re.findall(r"(?s)## Install\n.*?```sh\n(.*?)```", (ROOT / "docs/operators.md").read_text())
    (programs := tmp_path / "bin").mkdir()
    steps = steps.replace("sudo ", "").replace("/usr/local/bin", str(programs))
    subprocess.check_call(["sh", "-ec", steps], cwd=tmp_path)
    assert sorted(it.name for it in programs.iterdir()) == ["keelbox", "keelbox-enclave"]
    [unpacked] = tmp_path.glob("keelbox-*/")
    pages = list(unpacked.glob("docs/*.md"))
    links = [(page, link) for page in pages for link in re.findall(r"\]\((?!http)(\S+?)\)", page.read_text())]
    assert any("deploy/" in link for _, link in links) and all(leads_somewhere(*it) for it in links)
