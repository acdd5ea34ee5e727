"""Tools and libraries that speak S3, with their default settings."""

import os
import random
import shutil
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

import pytest
from fleet import ROOT, Fleet, Tenant
from proxy import Withholder
from s3 import AWKWARD_NAMES, BUCKET, MIB, Store


def contents(folder: Path) -> dict[str, bytes]:
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.fixture
def source(tmp_path: Path) -> Path:
    folder = tmp_path / "source"
    sizes = dict.fromkeys(AWKWARD_NAMES, 1000) | {"empty": 0, "deep/er/large.bin": 18 * MIB + 1}
    for name, size in sizes.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(random.randbytes(size))
    return folder


def run(environment: dict[str, str], *command: str | Path) -> str:
    done = subprocess.run(command, env=os.environ | environment, capture_output=True, text=True)
    assert done.returncode == 0 and "ERROR" not in done.stderr, done.stderr
    return done.stdout


def test_aws_cli(fleet: Fleet, tenant: Tenant, source: Path, tmp_path: Path) -> None:
    store = Store(fleet, tenant)
    environment = client_environment(store)

    def aws(*arguments: str | Path) -> str:
        return run(environment, "aws", "--endpoint-url", store.endpoint, "s3", *arguments)

    aws("mb", f"s3://{BUCKET}")
    aws("sync", source, f"s3://{BUCKET}/first")
    assert aws("sync", source, f"s3://{BUCKET}/first") == ""
    aws("mv", "--recursive", f"s3://{BUCKET}/first", f"s3://{BUCKET}/second")
    assert aws("ls", f"s3://{BUCKET}").split() == ["PRE", "second/"]
    aws("sync", f"s3://{BUCKET}/second", tmp_path / "back")
    assert contents(tmp_path / "back") == contents(source)
    url = aws("presign", "--region", "keelbox", f"s3://{BUCKET}/second/a+b").strip()
    assert store.send("GET", url) == (200, (source / "a+b").read_bytes())
    aws("rb", "--force", f"s3://{BUCKET}")
    assert store.s3.list_buckets()["Buckets"] == []


@pytest.mark.needs("rclone")
def test_rclone(fleet: Fleet, tenant: Tenant, source: Path, tmp_path: Path) -> None:
    store = Store(fleet, tenant, relayed=True)
    environment = rclone_environment(store, store.endpoint)

    def rclone(*arguments: str | Path) -> str:
        return run(environment, "rclone", *arguments)

    rclone("sync", source, f"box:{BUCKET}/first")
    rclone("check", source, f"box:{BUCKET}/first")
    # Only the time differs, so rclone copies the object to itself with new metadata.
    os.utime(source / "plain.txt", (1_000_000_000, 1_000_000_000))
    rclone("sync", source, f"box:{BUCKET}/first")
    rclone("move", f"box:{BUCKET}/first", f"box:{BUCKET}/second")
    assert rclone("lsf", f"box:{BUCKET}") == "second/\n"
    rclone("sync", f"box:{BUCKET}/second", tmp_path / "back")
    assert contents(tmp_path / "back") == contents(source)
    assert (tmp_path / "back/plain.txt").stat().st_mtime == 1_000_000_000

    # A stream of unknown length is always a multipart upload.
    large = source / "deep/er/large.bin"
    subprocess.run(
        ["rclone", "rcat", f"box:{BUCKET}/streamed"],
        env=os.environ | environment,
        input=large.read_bytes(),
        check=True,
    )
    assert store.get("streamed") == large.read_bytes()
    assert store.head("streamed")["ETag"].endswith('-4"')
    rclone("purge", f"box:{BUCKET}")
    assert store.s3.list_buckets()["Buckets"] == []


@pytest.mark.bug("B1900", "B1803")
@pytest.mark.needs("rclone")
@pytest.mark.parametrize(
    ("command", "kept"),
    [
        ("aws --endpoint-url={endpoint} s3 cp {file} s3://bucket/key", b"newer"),
        ("rclone --s3-upload-cutoff=0 copyto {file} box:bucket/key", b"newer"),
        ("rclone copyto {file} box:bucket/key", b"older"),
    ],
    ids=["aws", "rclone in parts", "rclone"],
)
def test_a_held_upload_lands_only_if_its_tool_repeats_it_as_a_new_call(
    fleet: Fleet, tenant: Tenant, tmp_path: Path, command: str, kept: bytes
) -> None:
    store, file = Store.with_bucket(fleet, tenant), tmp_path / "file"
    file.write_bytes(b"older" * 1000)
    with closing(Withholder(("127.0.0.1", store.port))) as proxy:
        endpoint = f"https://127.0.0.1:{proxy.address[1]}"
        tools = (
            client_environment(store) if command.startswith("aws") else rclone_environment(store, endpoint)
        )
        run(tools, *(word.format(endpoint=endpoint, file=file) for word in command.split()))
        assert store.get("key") == file.read_bytes()
        store.put("key", b"newer")
        proxy.let_go()
    assert store.get("key")[:5] == kept


def test_s3cmd(fleet: Fleet, tenant: Tenant, source: Path, tmp_path: Path) -> None:
    store, settings = Store(fleet, tenant), tmp_path / "s3cfg"
    address = f"localhost:{store.port}"
    settings.write_text(
        f"[default]\naccess_key = {tenant.name}\nsecret_key = {tenant.secret}\n"
        f"host_base = {address}\nhost_bucket = {address}\nca_certs_file = {fleet.ca}\n"
    )

    def s3cmd(*arguments: str | Path) -> str:
        return run({}, sys.executable, Path(sys.executable).with_name("s3cmd"), "-c", settings, *arguments)

    s3cmd("mb", f"s3://{BUCKET}")
    s3cmd("sync", f"{source}/", f"s3://{BUCKET}/first/")
    assert s3cmd("sync", f"{source}/", f"s3://{BUCKET}/first/") == ""
    s3cmd("mv", "--recursive", f"s3://{BUCKET}/first/", f"s3://{BUCKET}/second/")
    s3cmd("modify", "--add-header=Cache-Control:no-store", f"s3://{BUCKET}/second/plain.txt")
    assert "FULL_CONTROL" in s3cmd("info", f"s3://{BUCKET}/second/plain.txt")
    s3cmd("sync", f"s3://{BUCKET}/second/", f"{tmp_path}/back/")
    assert contents(tmp_path / "back") == contents(source)
    s3cmd("rb", "--recursive", f"s3://{BUCKET}")
    assert store.s3.list_buckets()["Buckets"] == []


def test_pyarrow(fleet: Fleet, tenant: Tenant) -> None:
    environment = client_environment(Store(fleet, tenant))
    assert run(environment, sys.executable, Path(__file__).parent / "programs/with_pyarrow.py") == "done\n"


@pytest.mark.needs("node")
def test_the_javascript_sdk(fleet: Fleet, tenant: Tenant) -> None:
    environment = client_environment(Store(fleet, tenant, relayed=True))
    environment |= {"NODE_PATH": str(ROOT / ".tools/node_modules"), "NODE_EXTRA_CA_CERTS": fleet.ca}
    assert run(environment, "node", Path(__file__).parent / "programs/with_s3_sdk.js") == "done\n"


@pytest.mark.needs("s3fs")
def test_s3fs(fleet: Fleet, tenant: Tenant, source: Path, tmp_path: Path) -> None:
    store, mount = Store.with_bucket(fleet, tenant), tmp_path / "mount"
    mount.mkdir()
    keys = {"AWSACCESSKEYID": tenant.name, "AWSSECRETACCESSKEY": tenant.secret, "CURL_CA_BUNDLE": fleet.ca}
    command = ["s3fs", BUCKET, str(mount), "-f", "-o", f"url={store.endpoint},use_path_request_style"]
    # Otherwise it refuses to start unless a tenth of the local disk is free.
    command += ["-o", "free_space_ratio=0"]
    with subprocess.Popen(command, env=os.environ | keys, stdout=subprocess.DEVNULL) as daemon:
        try:
            while not mount.is_mount():
                assert daemon.poll() is None
                time.sleep(0.02)
            shutil.copytree(source, mount / "first")
            (mount / "first").rename(mount / "second")
            assert contents(mount / "second") == contents(source)
            with (mount / "second/deep/er/large.bin").open("ab") as large:
                large.write(b"more")
            assert (
                store.get("second/deep/er/large.bin") == (source / "deep/er/large.bin").read_bytes() + b"more"
            )
            shutil.rmtree(mount / "second")
            assert store.keys() == []
        finally:
            daemon.terminate()


def client_environment(store: Store) -> dict[str, str]:
    return {
        "AWS_ACCESS_KEY_ID": store.tenant.name,
        "AWS_SECRET_ACCESS_KEY": store.tenant.secret,
        "AWS_ENDPOINT_URL": store.endpoint,
        "AWS_REGION": "us-east-1",
        "AWS_CA_BUNDLE": store.fleet.ca,
    }


def rclone_environment(store: Store, endpoint: str) -> dict[str, str]:
    return {
        "RCLONE_CONFIG": os.devnull,
        "RCLONE_CA_CERT": store.fleet.ca,
        "RCLONE_CONFIG_BOX_TYPE": "s3",
        "RCLONE_CONFIG_BOX_PROVIDER": "Other",
        "RCLONE_CONFIG_BOX_ENDPOINT": endpoint,
        "RCLONE_CONFIG_BOX_ACCESS_KEY_ID": store.tenant.name,
        "RCLONE_CONFIG_BOX_SECRET_ACCESS_KEY": store.tenant.secret,
    }
