"""Running `keelbox api serve`, and calling it with nothing but Python's standard library."""

import http.client
import json
import os
import ssl
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any


@dataclass
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: Any

    @property
    def code(self) -> tuple[int, str]:
        return self.status, self.body["error"]["code"]


@dataclass
class Api:
    process: "subprocess.Popen[str]"
    address: str
    certificate: Path
    token: str

    def __post_init__(self) -> None:
        self.tls = ssl.create_default_context(cafile=self.certificate)

    def connect(self) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.address, context=self.tls, timeout=120)

    def call(
        self,
        method: str,
        path: str,
        body: object = None,
        headers: Mapping[str, str] = {},
        link: http.client.HTTPSConnection | None = None,
    ) -> Reply:
        """A `body` of bytes is sent as it is. Without `link`, the call has a connection of its own."""
        if link is None:
            with closing(self.connect()) as link:
                return self.call(method, path, body, headers, link)
        sent = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        link.request(method, path, sent, {"Authorization": f"Bearer {self.token}", **headers})
        response = link.getresponse()
        text, is_json = response.read().decode(), response.headers["Content-Type"] == "application/json"
        return Reply(response.status, response.headers, json.loads(text) if is_json else text)


def token_of(program: Path, config: Path) -> str:
    return subprocess.check_output([program, "--config", config, "api", "token"], text=True).strip()


@contextmanager
def serving(program: Path, config: Path, *flags: str, listen: str = "127.0.0.1:0") -> Iterator[Api]:
    """Its certificate and its log are beside `config`, whose token the calls have by default."""
    certificate, key = config.with_name("api.pem"), config.with_name("api.key")
    if not certificate.exists():
        make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
        names = "subjectAltName=DNS:localhost,IP:127.0.0.1"
        files = ["-keyout", str(key), "-out", str(certificate)]
        subprocess.run([*make.split(), "-addext", names, *files], check=True, capture_output=True)
    flags = (f"--config={config}", f"--cert={certificate}", f"--key={key}", f"--listen={listen}", *flags)
    with (
        config.with_name("api.log").open("a") as log,
        subprocess.Popen(
            [program, "api", "serve", *flags],
            env={**os.environ, "KEELBOX_STOP_WITH_STDIN": "1"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            text=True,
        ) as process,
    ):
        try:
            address = process.stdout and process.stdout.readline().strip().removeprefix("Serving https://")
            assert address, Path(log.name).read_text()
            yield Api(process, address, certificate, token_of(program, config))
        finally:
            process.kill()
