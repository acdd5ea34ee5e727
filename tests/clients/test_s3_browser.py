"""Chromium uploads and downloads, from a page of another origin, and checks the certificate as usual."""

import hashlib
import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from queue import Queue
from threading import Thread
from typing import Any
from urllib.parse import unquote

import boto3
import pytest
from authority import NAME, Authority
from botocore.config import Config
from fleet import ROOT
from lab import Labs
from s3 import BUCKET, MIB, Store

BROWSER = "chromium-headless-shell"
pytestmark = [pytest.mark.needs(program) for program in (BROWSER, "certutil", "openssl", "node")]
DATA = bytes(range(256)) * (6 * MIB // 256)
FLAGS = [
    "--no-sandbox",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--enable-logging=stderr",
    # It has no business of its own on the network, and can find only the test's two names.
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-breakpad",
    "--no-proxy-server",
    "--host-resolver-rules=MAP *.keelbox.test 127.0.0.1, MAP localhost 127.0.0.1, MAP * ~NOTFOUND",
]


@contextmanager
def site(folder: Path) -> Iterator[tuple[str, Queue[str]]]:
    """Serves the page. Gives its origin, and each query that is sent there."""
    modules, queries = ROOT / ".tools/node_modules", Queue[str]()
    folder.mkdir()
    page, out = Path(__file__).parent / "programs/page.mjs", f"--outfile={folder}/page.js"
    bundle: list[str | Path] = [modules / ".bin/esbuild", page, "--bundle", "--format=esm", out]
    subprocess.run(bundle, env=os.environ | {"NODE_PATH": str(modules)}, check=True)
    (folder / "index.html").write_text(
        '<meta charset="utf-8"><body><script type="module" src="page.js"></script>'
    )

    class Handler(SimpleHTTPRequestHandler):
        def log_request(self, *_: object, **__: object) -> None:
            if "?" in self.path:
                queries.put(unquote(self.path.split("?")[1]))

    with ThreadingHTTPServer(("127.0.0.1", 0), partial(Handler, directory=str(folder))) as server:
        Thread(target=server.serve_forever).start()
        try:
            yield f"http://localhost:{server.server_port}", queries
        finally:
            server.shutdown()


@contextmanager
def browser(home: Path, root: Path, url: str) -> Iterator[None]:
    """It trusts `root` as it would a public authority."""
    store = home / ".pki/nssdb"
    store.mkdir(parents=True)
    for command in ["-N", "--empty-password"], ["-A", "-n", "root", "-t", "C,,", "-i", str(root)]:
        subprocess.run(["certutil", "-d", f"sql:{store}", *command], check=True)
    command = [BROWSER, *FLAGS, f"--user-data-dir={home}/profile", url]
    env = {"HOME": str(home), "PATH": os.environ["PATH"]}
    with subprocess.Popen(command, env=env, start_new_session=True) as process:
        try:
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def given(store: Store, origin: str) -> dict[str, Any]:
    """What an application's server would hand to its page."""
    endpoint, (name, secret) = f"https://{NAME}:{store.port}", (store.tenant.name, store.tenant.secret)
    signer = boto3.Session(name, secret).client(
        "s3", endpoint_url=endpoint, config=Config(signature_version="s3v4")
    )

    def form(field: dict[str, str]) -> dict[str, Any]:
        conditions: list[Any] = [dict(field), ["content-length-range", 0, len(DATA)]]
        return signer.generate_presigned_post(BUCKET, "${filename}", field, conditions)

    return {
        "Bucket": BUCKET,
        "endpoint": endpoint,
        "credentials": {"accessKeyId": name, "secretAccessKey": secret},
        "put": signer.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "put"}),
        "get": signer.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "put"}),
        "absent": signer.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "absent"}),
        "form": form({"success_action_status": "201"}),
        "redirecting": form({"success_action_redirect": f"{origin}/done"})["fields"],
    }


@pytest.mark.parametrize("relayed", [False, True])
def test_a_page_uses_a_bucket_once_it_has_a_certificate_and_a_rule(labs: Labs, relayed: bool) -> None:
    lab, authority = labs.start(), Authority(labs.folder)
    store = Store.with_bucket(lab, lab.tenants[0], relayed)
    origin, queries = labs.enter_context(site(labs.folder / "site"))
    (labs.folder / "site/given").write_text(json.dumps(given(store, origin)))
    etag = f'"{hashlib.md5(DATA).hexdigest()}"'
    redirect = f"bucket={BUCKET}&key=submitted.bin&etag={etag}"

    with browser(labs.new_folder(), authority.root, origin):
        assert set(json.loads(queries.get(timeout=60)).values()) == {"TypeError"}
    assert store.keys() == []

    # As in S3, any page may send a form that is well signed.
    authority.install(lab)
    with browser(labs.new_folder(), authority.root, origin):
        assert set(json.loads(queries.get(timeout=60)).values()) == {"TypeError"}
        assert queries.get(timeout=60) == redirect
    assert store.keys() == ["posted é.bin", "submitted.bin"]

    rule = {"AllowedOrigins": [origin], "AllowedMethods": ["GET", "PUT", "POST"]}
    rule |= {"AllowedHeaders": ["*"], "ExposeHeaders": ["ETag", "x-amz-checksum-crc32"]}
    store.s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": [rule]})
    with browser(labs.new_folder(), authority.root, origin):
        assert json.loads(queries.get(timeout=60)) == {
            "put": etag,
            "get": True,
            "range": [254, 255],
            "absent": 404,
            "forged": 403,
            "post": [201, "posted é.bin"],
            "tooLarge": [400, "EntityTooLarge"],
            "sdkPut": etag,
            "sdkParts": "parts",
            "sdkGet": True,
            "sdkAbsent": "NoSuchKey",
            "sdkList": 5,
        }
        assert queries.get(timeout=60) == redirect
    assert [store.get(key) == DATA for key in store.keys()] == [True] * 5
