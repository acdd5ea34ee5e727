"""`--connect NAME:PORT` lets stock clients call a server by name. Each server is the test's, on loopback."""

import ssl
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from programs import Runner, python, shell

CLIENTS = {
    "curl": ["curl", "-sS"],
    "python": python(
        "import sys, urllib.request; print(urllib.request.urlopen(sys.argv[1]).read().decode(), end='')"
    ),
    "node": [
        "node",
        "-e",
        "fetch(process.argv[1]).then(it => it.text()).then(it => process.stdout.write(it))",
    ],
}
UNKNOWN = 'keelbox run: the command has looked up "other.test", which no `--connect NAME:PORT` gives it\n'


@contextmanager
def https_server(folder: Path, name: str) -> Iterator[int]:
    """It answers with its name. Its certificate is added to the folder's `trusted.pem`."""
    key, certificate = folder / f"{name}.key", folder / f"{name}.pem"
    argv = ["openssl", "req", "-x509", "-newkey=ec", "-pkeyopt=ec_paramgen_curve:P-256", "-nodes"]
    argv += [
        f"-subj=/CN={name}",
        f"-addext=subjectAltName=DNS:{name}",
        f"-keyout={key}",
        f"-out={certificate}",
    ]
    subprocess.run(argv, check=True, capture_output=True)
    with (folder / "trusted.pem").open("a") as trusted:
        trusted.write(certificate.read_text())

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.send_header("Content-Length", str(len(name)))
            self.end_headers()
            self.wfile.write(name.encode())

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


@pytest.mark.needs("curl")
@pytest.mark.needs("node")
@pytest.mark.needs("openssl")
@pytest.mark.parametrize("client", CLIENTS)
def test_two_servers_on_port_443_are_called_by_name(runner: Runner, tmp_path: Path, client: str) -> None:
    environment = {name: it for name, it in runner.environment.items() if not name.lower().endswith("_proxy")}
    environment |= dict.fromkeys(
        ["CURL_CA_BUNDLE", "SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"], f"{tmp_path}/trusted.pem"
    )
    with https_server(tmp_path, "one.test") as one, https_server(tmp_path, "two.test") as two:
        leads = [("one.test", one), ("Two.Test.", two), ("wrong.test", one)]
        flags = [f"--connect={name}:443=127.0.0.1:{port}" for name, port in leads]

        def call(name: str) -> tuple[int, bytes, str]:
            return runner.finish([*CLIENTS[client], f"https://{name}/"], *flags, env=environment)

        assert [call("one.test"), call("two.test")] == [(0, b"one.test", ""), (0, b"two.test", "")]
        status, output, errors = call("wrong.test")
        assert status != 0 and output == b"" and "cert" in errors.lower()
        status, output, errors = call("other.test")
        assert status != 0 and output == b"" and errors.count(UNKNOWN) == 1


@pytest.mark.root
@pytest.mark.needs("curl")
@pytest.mark.needs("openssl")
def test_a_name_alone_leads_where_the_machine_says(runner: Runner, tmp_path: Path) -> None:
    (tmp_path / "hosts").write_text("127.0.0.1 localhost api.test # ours\n192.0.2.1 other.test\n")
    wrapper = ["unshare", "--mount", *shell(f'mount --bind {tmp_path}/hosts /etc/hosts; exec "$@"'), "sh"]
    with https_server(tmp_path, "api.test") as port:
        script = f"curl -sS --noproxy '*' --cacert {tmp_path}/trusted.pem https://api.test:{port}/; echo"
        script += "; getent hosts 127.0.0.1; getent ahostsv4 api.test | head -1; ! getent hosts other.test"
        status, output, errors = runner.finish(shell(script), f"--connect=api.test:{port}", wrapper=wrapper)
    assert (status, errors) == (0, UNKNOWN)
    assert output.split()[:4] == [b"api.test", b"127.0.0.1", b"localhost", b"127.77.0.1"]


@pytest.mark.needs("node")
def test_a_resolver_of_the_programs_own_gets_the_same_answers(runner: Runner) -> None:
    script = """
const dns = require("dns").promises, code = it => it.code
const asked = [dns.lookup("API.test").then(it => it.address), dns.resolve4("api.test")]
asked.push(dns.resolve6("api.test"), dns.resolve4("other.test"))
Promise.all(asked.map(it => it.catch(code))).then(it => console.log(it.join(" ")))
"""
    flags = ["--connect=api.test:443=127.0.0.1:1", "--connect=api.test:80=127.0.0.1:1"]
    assert runner.finish(["node", "-e", script], *flags) == (
        0,
        b"127.77.0.1 127.77.0.1 ENODATA ENOTFOUND\n",
        UNKNOWN,
    )


@pytest.mark.parametrize(
    ("values", "why"),
    [
        (["api.test"], "like api.example.com:443"),
        (["https://api.test:443"], "write it like"),
        (["*.test:443"], "write it like"),
        (["127.0.0.9:443"], "like 443=127.0.0.9:443"),
        (["api.test:443=127.0.0.1:1", "API.test:443=127.0.0.1:2"], "two flags name api.test:443"),
        (["localhost:443", "443=127.0.0.1:2"], "two flags name the command's port 443"),
    ],
)
def test_a_mistake_is_named(runner: Runner, values: list[str], why: str) -> None:
    status, _, errors = runner.finish(["true"], *[f"--connect={it}" for it in values])
    assert status != 0 and why in errors
