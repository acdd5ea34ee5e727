"""The load generator's flags and reports, and that it notices lost data. No test here judges speed."""

import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest
from fleet import KEELBOX, ROOT, Fleet
from s3 import Store

SHORT = "--duration 1s --warmup 0s --rate 200 --timeout 60s"


def bench(flags: str, *paths: str | Path) -> tuple[int, Any]:
    done = subprocess.run([KEELBOX, "bench", "--json", *flags.split(), *paths], stdout=subprocess.PIPE)
    return done.returncode, json.loads(done.stdout)


def test_it_starts_a_fleet_and_nothing_beats_the_round_trip() -> None:
    status, report = bench(
        f"{SHORT} --tenants 7 --ledger-rtt 30ms --reads 0.5 --deletes 0.1 --bulk 1MB --seed 1"
    )
    assert (status, report["wrong"], report["failed"]) == (0, 0, 0)
    assert min(report["writes"]["min_ms"], report["reads"]["min_ms"]) >= 30
    assert 400 < report["writes"]["count"] < 800 and report["bulk"]["writes"]["count"] > 0
    assert len(report["hosts"]) == 3 and report["read_back"]["keys"] > 0


def test_the_mix_has_lifetimes_and_objects(fleet: Fleet) -> None:
    flags = (
        f"{SHORT} --first-tenants 1 --key-space mix/é --reads 0.5 --expiring 0.5 --objects 0.3 --new-keys 0.6"
    )
    status, report = bench(f"{flags} --deletes 0.2 --cluster", fleet.cluster_file)
    assert (status, report["wrong"], report["failed"]) == (0, 0, 0)
    assert 0.1 < report["object_writes"]["count"] / report["writes"]["count"] < 0.5
    client, s3 = fleet.redis(fleet.tenants[0]), Store(fleet, fleet.tenants[0]).s3
    lifetimes = [client.ttl(key) for key in client.scan_iter("bench:mix/é:*", count=1000)]
    assert 0.3 < sum(left > 80_000 for left in lifetimes) / len(lifetimes) < 0.7
    objects = s3.list_objects_v2(Bucket="bench", Prefix="bench:mix/é:")["Contents"]
    assert {found["Size"] for found in objects} == {4096}


def test_a_changed_object_fails_the_run(fleet: Fleet) -> None:
    flags = "--duration 1s --warmup 3s --rate 20 --timeout 60s --first-tenants 1 --objects 1 --new-keys 1"
    command = [
        str(KEELBOX),
        "bench",
        *f"{flags} --json --key-space changed --cluster {fleet.cluster_file}".split(),
    ]
    s3 = Store(fleet, fleet.tenants[0]).s3
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as running:
        assert running.stderr and running.stderr.readline().startswith(b"measuring")
        while not (objects := s3.list_objects_v2(Bucket="bench", Prefix="bench:changed:").get("Contents")):
            assert running.poll() is None
        running.send_signal(signal.SIGSTOP)
        s3.put_object(Bucket="bench", Key=objects[0]["Key"], Body=bytes(4096))
        running.send_signal(signal.SIGCONT)
        report = json.loads(running.communicate()[0])
    assert (running.returncode, report["wrong"]) == (1, 1)


def test_shards_add_up(fleet: Fleet, tmp_path: Path) -> None:
    files = [tmp_path / "0", tmp_path / "1"]
    flags = f"{SHORT} --relay --connections 3 --reads 0.3 --objects 0.2 --shard"
    parts = [bench(f"{flags} {i}/2 --save", files[i], "--cluster", fleet.cluster_file)[1] for i in (0, 1)]
    status, total = bench("--merge", *files)
    assert (status, len(total["hosts"]), len(parts[0]["hosts"])) == (0, 3, 2)
    assert total["writes"]["count"] == sum(part["writes"]["count"] for part in parts)
    assert total["object_writes"]["count"] == sum(part["object_writes"]["count"] for part in parts) > 0
    assert total["reads"]["max_ms"] == max(part["reads"]["max_ms"] for part in parts)


def test_a_missing_or_changed_value_fails_the_run(fleet: Fleet) -> None:
    flags = "--duration 0s --warmup 0s --timeout 60s --key-space kept --first-tenants 1"
    assert bench(f"{flags} --preload 1MB --cluster", fleet.cluster_file)[0] == 0
    assert bench(f"{flags} --preloaded 1MB --cluster", fleet.cluster_file)[0] == 0
    client = fleet.redis(fleet.tenants[0])
    keys = list(client.scan_iter("bench:kept:*", count=1000))
    client.delete(keys[0])
    client.append(keys[1], "!")
    status, report = bench(f"{flags} --preloaded 1MB --cluster", fleet.cluster_file)
    assert (status, report["wrong"], report["read_back"]["keys"]) == (1, 2, len(keys))


@pytest.mark.parametrize("case", ["ledger", "ledger-cargo"])
def test_the_ledgers_own_case_runs_and_checks_its_heads(tmp_path: Path, case: str) -> None:
    flags = f"{case} --stand-ins=2 --rates=200 --seconds=1 --dir={tmp_path}"
    environment = {**os.environ, "KEELBOX_BIN": str(KEELBOX)}
    said = subprocess.check_output([ROOT / "scripts/bench", *flags.split()], env=environment, text=True)
    figures = dict(
        line.split(", ", 1)[1].split("  ") for line in said.splitlines() if line.startswith(f"{case}:")
    )
    assert 0 < float(figures["anchors/s"]) < 550


def test_a_writes_phases_put_the_round_trip_at_the_ledger(tmp_path: Path) -> None:
    command = [
        str(ROOT / "scripts/bench"),
        "phases",
        "--seconds=1",
        "--load=--rate=100 --timeout=60s",
        f"--dir={tmp_path}",
    ]
    said = subprocess.check_output(command, env=os.environ | {"KEELBOX_BIN": str(KEELBOX)}, text=True)
    traced, _, written, *_ = next(line for line in said.splitlines() if line.endswith("traced")).split()
    assert int(traced) > 0.9 * int(written) > 100
    typical = {line[:14].strip(): line[14:23] for line in said.splitlines()}
    assert float(typical["ledger"]) >= 30
