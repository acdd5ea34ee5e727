"""Runs the guide to embedding, and the enclave's own program, on a real fleet."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
import redis
from fleet import KEELBOX, ROOT, Fleet, running
from redis.backoff import ConstantBackoff
from redis.retry import Retry


@contextmanager
def in_place_of(fleet: Fleet, name: str, program: str) -> Iterator[subprocess.Popen[str]]:
    host = fleet.hosts[name]
    host["pid"].kill()
    command = [KEELBOX.parent / program, *host["argv"][2:]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def test_the_guide_shows_the_whole_example() -> None:
    source = (ROOT / "crates/node/examples/embedded.rs").read_text()
    assert source[source.index("use ") :] in (ROOT / "docs/internals/embedding.md").read_text()


@pytest.mark.bug("B1042")
def test_embedded_code_writes_what_clients_read_and_what_the_plain_enclave_serves(tmp_path: Path) -> None:
    with running(tmp_path, "--hosts", "2", "--tenants", "2", "--copies", "1") as fleet:
        tenant = fleet.tenants[0]
        with (
            in_place_of(fleet, "host-1", "keelbox-enclave"),
            in_place_of(fleet, "host-0", "examples/embedded") as embedded,
        ):
            assert embedded.stdout
            shown = [embedded.stdout.readline().split() for _ in range(3)]
            assert shown == [[tenant.name, str(count)] for count in (1, 2, 3)]
            assert fleet.redis(tenant).eval("return 7", 0) == 7
            fleet.admin("tenant", "move", tenant.name, "--to", "host-1")
            embedded.terminate()
            last = [*shown, *map(str.split, embedded.stdout)][-1]
            assert embedded.wait() == 0
            patient = Retry(ConstantBackoff(0.1), 100, (redis.ConnectionError,))
            assert fleet.redis(tenant, relayed=True, retry=patient).get("rounds") == last[1].encode()


@pytest.mark.bug("B2110")
def test_an_enclave_with_an_allocator_of_its_own_has_no_huge_pages(tmp_path: Path) -> None:
    with (
        running(tmp_path, "--hosts=1", "--tenants=1") as fleet,
        in_place_of(fleet, "host-0", "examples/embedded") as embedded,
    ):
        assert embedded.stdout and embedded.stdout.readline()
        assert "THP_enabled:\t0\n" in Path(f"/proc/{embedded.pid}/status").read_text()
