"""Each folder in golden/ is a whole fleet that some version left behind. This version must serve all of it.

`python tests/clients/test_golden.py golden/NAME` stores a new one. Never change an old one.
Their keys guard nothing else.
"""

import random
import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from fleet import Fleet, running
from s3 import BUCKET, Store

RECORDS = {b"short": b"1", b"\x00\xff": b"", b"long": random.Random(1).randbytes(3000)}
FILES = {"empty": b"", "résumé/a b+c": b"text", "large": random.Random(2).randbytes(9000)}
LABELS = {"ContentType": "text/plain", "CacheControl": "no-store", "Metadata": {"colour": "blue"}}
CRC32_OF_PART = "SQ9wxg=="


def fill(fleet: Fleet) -> None:
    tenant = fleet.tenants[0]
    fleet.redis(tenant).mset(RECORDS)
    store = Store.with_bucket(fleet, tenant)
    for name, body in FILES.items():
        store.put(name, body, **LABELS)
    target = {"Bucket": BUCKET, "Key": "parts"}
    target["UploadId"] = store.s3.create_multipart_upload(**target, ChecksumAlgorithm="CRC32")["UploadId"]
    etag = store.s3.upload_part(**target, PartNumber=1, Body=b"part")["ETag"]
    parts = [{"PartNumber": 1, "ETag": etag, "ChecksumCRC32": CRC32_OF_PART}]
    store.s3.complete_multipart_upload(**target, MultipartUpload={"Parts": parts})
    fleet.admin("tenant", "delete", fleet.tenants[1].name, "--yes")


@pytest.mark.parametrize("golden", sorted(Path(__file__).parent.glob("golden/*")), ids=lambda path: path.name)
def test_a_stored_fleet_serves_everything(golden: Path, tmp_path: Path) -> None:
    with running(shutil.copytree(golden, tmp_path / "fleet"), "--verify", "full") as fleet:
        [tenant] = fleet.tenants
        records, store = fleet.redis(tenant), Store(fleet, tenant)
        assert {key: records.get(key) for key in records.scan_iter()} == RECORDS
        assert {name: store.get(name) for name in store.keys()} == FILES | {"parts": b"part"}
        for name in FILES:
            head = store.head(name, ChecksumMode="ENABLED")
            assert LABELS.items() <= head.items() and "ChecksumCRC32" in head
        assert store.head("parts")["ETag"].endswith('-1"')
        store.put("new", b"a new file takes no old one's place")
        assert {name: store.get(name) for name in FILES} == FILES
        assert "is sound" in fleet.admin("audit", tenant.name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        with running(Path(folder), "--hosts", "1", "--tenants", "2", "--ledger-replicas", "1") as new:
            fill(new)
        left_out = shutil.ignore_patterns("ballast", "logs", "dev.log", "cluster.json", "*.service")
        shutil.copytree(folder, Path(__file__).parent / sys.argv[1], ignore=left_out)
