"""The aws CLI and rclone, with their default settings."""

import os
import random
import subprocess
from pathlib import Path

import pytest
from fleet import Fleet, Tenant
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
    environment = {
        "AWS_ACCESS_KEY_ID": tenant.name,
        "AWS_SECRET_ACCESS_KEY": tenant.secret,
        "AWS_CA_BUNDLE": fleet.ca,
    }

    def aws(*arguments: str | Path) -> str:
        return run(environment, "aws", "--endpoint-url", store.endpoint, "s3", *arguments)

    aws("mb", f"s3://{BUCKET}")
    aws("sync", source, f"s3://{BUCKET}/first")
    assert aws("sync", source, f"s3://{BUCKET}/first") == ""
    aws("mv", "--recursive", f"s3://{BUCKET}/first", f"s3://{BUCKET}/second")
    assert aws("ls", f"s3://{BUCKET}").split() == ["PRE", "second/"]
    aws("sync", f"s3://{BUCKET}/second", tmp_path / "back")
    assert contents(tmp_path / "back") == contents(source)
    url = aws("presign", f"s3://{BUCKET}/second/a+b").strip()
    assert store.send("GET", url) == (200, (source / "a+b").read_bytes())
    aws("rb", "--force", f"s3://{BUCKET}")
    assert store.s3.list_buckets()["Buckets"] == []


@pytest.mark.needs("rclone")
def test_rclone(fleet: Fleet, tenant: Tenant, source: Path, tmp_path: Path) -> None:
    store = Store(fleet, tenant, relayed=True)
    environment = {
        "RCLONE_CONFIG": os.devnull,
        "RCLONE_CA_CERT": fleet.ca,
        "RCLONE_CONFIG_BOX_TYPE": "s3",
        "RCLONE_CONFIG_BOX_PROVIDER": "Other",
        "RCLONE_CONFIG_BOX_ENDPOINT": store.endpoint,
        "RCLONE_CONFIG_BOX_ACCESS_KEY_ID": tenant.name,
        "RCLONE_CONFIG_BOX_SECRET_ACCESS_KEY": tenant.secret,
    }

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
