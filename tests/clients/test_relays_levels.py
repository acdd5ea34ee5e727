"""Relayed clients notice nothing of the step from one level's trunk to the next's."""

import dataclasses
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from redis.backoff import NoBackoff
from redis.retry import Retry
from test_upgrade import settled, started, succeeds


def test_finishing_an_upgrade_fails_no_relayed_request(tmp_path: Path) -> None:
    shutil.unpack_archive(Path(__file__).parent / "upgrades/0.9.0.tar.xz", tmp_path)
    with started(tmp_path, None), ThreadPoolExecutor() as pool:
        fleet, end = settled(tmp_path, tenants=2), [float("inf")]
        succeeds(tmp_path, "host", "revoke", "retired", "--yes", "--retired", "--force")

        def count(key: str, host: str, writes_each: int) -> int:
            """Makes so many writes on each connection, and returns how many in all."""
            writes, tenant = 0, dataclasses.replace(fleet.tenants[0], host=host)
            while time.monotonic() < end[0]:
                with fleet.redis(tenant, retry=Retry(NoBackoff(), 0)) as client:
                    for _ in range(writes_each):
                        writes += 1
                        assert client.incr(key) == writes
                        if time.monotonic() >= end[0]:
                            break
            return writes

        # Two of the three hosts relay, whichever has the tenant.
        counts = [pool.submit(count, f"{it}:{each}", it, each) for it in fleet.hosts for each in (3, 10**9)]
        try:
            time.sleep(0.5)
            succeeds(tmp_path, "upgrade", "finish")
        finally:
            end[0] = time.monotonic() + 1
        assert all(it.result() > 3 for it in counts)
