"""What an archiver does in an outage, or in a store that is full, has rules, or is another user's."""

import os
import re
import signal
import subprocess
import time
from email.message import Message
from pathlib import Path

import pytest
from archives import Archive, registered
from lab import Labs
from mock_bucket import Delay, MockBucket
from waiting import eventually, within


@pytest.mark.bug("B1072")
def test_one_run_keeps_to_its_timeout_if_the_bucket_hangs(labs: Labs) -> None:
    archive = MockBucket(labs, labs.start(hosts=1)).client(delay := Delay(""))
    labs.callback(delay.over.set)
    assert within(10, archive.start("--once", "--timeout=1s").poll), "it still waits"


@pytest.mark.bug("B1072")
def test_a_large_upload_may_outlast_the_timeout_while_the_bucket_answers(labs: Labs) -> None:
    bucket = MockBucket(labs, lab := labs.start(hosts=1))
    lab.insist(lab.tenants[0], "SET", "key", os.urandom(900_000))
    archive = bucket.client(lambda request: time.sleep(5 if re.match("PUT .*/packs/", request) else 0))
    assert "Made 1 point" in archive.once("--timeout=3s", "--shards=1")


class RuledBucket(MockBucket):
    """It shows its settings as Amazon documents them."""

    expires = keeps_versions = False
    written = frozenset[str]()

    def answer(
        self, method: str, path: str, headers: Message, body: bytes
    ) -> tuple[int, bytes, dict[str, str]]:
        status, reply, more = super().answer(method, path, headers, body)
        self.written |= {path} if method == "PUT" else set()
        if self.expires and status < 300 and path in self.written:
            more["x-amz-expiration"] = 'expiry-date="Fri, 01 Jan 2038 00:00:00 GMT", rule-id="tidy"'
        if self.keeps_versions and status == 404 and path in self.written:
            more["x-amz-delete-marker"] = "true"
        return status, reply, more


@pytest.mark.bug("B1261")
def test_a_buckets_expiry_rule_fails_a_run_but_stops_no_point(labs: Labs) -> None:
    bucket = RuledBucket(labs, lab := labs.start(hosts=1))
    archive, bucket.expires = bucket.client(), True
    assert "lifecycle rule" in archive.failure("archive", "run", "--once")
    assert "lifecycle rule" in archive.failure("archive", "verify")
    assert len(archive.listed(lab.tenants[0].name)) == 1
    assert lab.status()["hosts"][0]["archive_lag_seconds"] > 0
    bucket.expires = False
    archive.once()
    assert lab.status()["hosts"][0]["archive_lag_seconds"] == 0


@pytest.mark.bug("B1261")
def test_forgetting_does_not_claim_to_erase_what_a_bucket_keeps_versions_of(labs: Labs) -> None:
    bucket = RuledBucket(labs, lab := labs.start(hosts=1))
    archive, bucket.keeps_versions = bucket.client(), True
    archive.once()
    assert "not erased" in archive.failure("archive", "forget", lab.tenants[0].name, "--yes")
    assert archive.listed() == []


class FullBucket(MockBucket):
    is_full = False

    def answer(
        self, method: str, path: str, headers: Message, body: bytes
    ) -> tuple[int, bytes, dict[str, str]]:
        return (
            (403, b"", {})
            if self.is_full and method == "PUT"
            else super().answer(method, path, headers, body)
        )


class LimitedBucket(MockBucket):
    limit = 1 << 40

    def size(self) -> int:
        return sum(map(len, self.objects.copy().values()))

    def answer(
        self, method: str, path: str, headers: Message, body: bytes
    ) -> tuple[int, bytes, dict[str, str]]:
        if method == "PUT" and self.size() + len(body) > self.limit:
            return 403, b"", {}
        return super().answer(method, path, headers, body)


def fill_packs(archive: Archive) -> dict[str, bytes]:
    """Every pack has both tenants' bytes, and the second's are more than the reserve. Gives those."""
    (gone, kept), values = archive.lab.tenants, dict[str, bytes]()
    for key in map(str, range(12)):
        archive.lab.insist(gone, "SET", key, os.urandom(700_000))
        archive.lab.insist(kept, "SET", key, values.setdefault(key, os.urandom(200_000)))
        archive.once("--shards=1")
    return values


@pytest.mark.bug("B1073")
@pytest.mark.parametrize("way", ["forget", "prune"])
def test_room_can_be_made_in_a_full_store(labs: Labs, way: str) -> None:
    bucket = LimitedBucket(labs, lab := labs.start(hosts=1, tenants=2))
    (gone, kept), values = lab.tenants, fill_packs(archive := bucket.client())
    lab.admin("tenant", "delete", gone.name, "--yes", "--skip-archive")
    archive.once()
    bucket.limit = bucket.size()
    lab.insist(kept, "SET", "last", values.setdefault("last", os.urandom(900_000)))
    archive.failure("archive", "run", "--once", "--timeout=3s")
    if way == "forget":
        archive.command("archive", "forget", gone.name, "--yes")
    archive.once(*(["--keep=1s", "--yes"] if way == "prune" else []))
    assert bucket.size() < bucket.limit / 2
    archive.command("archive", "verify")
    assert lab.insist(archive.recover(kept.name, "back"), "MGET", *values) == list(values.values())


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
@pytest.mark.bug("B1074")
def test_a_run_as_root_leaves_the_folders_to_the_archives_owner(labs: Labs) -> None:
    archive, nobody = Archive.beside(labs.start(hosts=1)), 65534
    archive.folder.mkdir()
    os.chown(archive.folder, nobody, nobody)
    archive.once()
    assert {it.stat().st_uid for it in archive.folder.rglob("*")} == {nobody}, "root owns a folder"


@pytest.mark.bug("B922")
def test_one_ledger_groups_outage_costs_no_other_groups_tenant_its_point(labs: Labs) -> None:
    """The stopped group has more tenants than an archiver has calls, and each fails slowly."""
    archive = Archive.beside(
        lab := labs.start("--ledger-replicas=6", "--ledger-groups=2", hosts=1, tenants=150)
    )
    first, second = ({name for name, _ in group["replicas"]} for group in lab.status()["ledger"])
    lab.kill(*sorted(second - first)[:2])
    command = ["--config", str(lab.folder), "archive", "run", "--shards=1", "--every=1h", "--to", archive.url]
    lab.spawn(lab.program, *command)
    assert within(120, lambda: '"newest"' in archive.attempt("archive", "list", "--json").stdout)
    # Tenants take their turns in the order of their names.
    assert {it["name"] for it in archive.listed()} & {it.name for it in lab.tenants[-10:]}


@pytest.mark.bug("B1071")
def test_each_new_folder_of_an_archive_is_synced_into_its_parent(labs: Labs) -> None:
    lab, library, log = labs.start(hosts=1), labs.folder / "syncs.so", labs.folder / "syncs"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("syncs.c"), "-ldl"], check=True
    )
    (top := labs.folder.resolve() / "top").mkdir()
    Archive(lab, f"{top}/new/archive", {"LD_PRELOAD": str(library), "SYNCS": str(log)}).once()
    parents = {str(it.parent) for it in top.rglob("*")}
    assert str(top) in parents and parents <= set(log.read_text().splitlines())


@pytest.mark.bug("B1463")
def test_forgetting_waits_for_room_that_an_archiver_is_using(labs: Labs) -> None:
    class Crowded(FullBucket):
        refusals = 0

        def answer(
            self, method: str, path: str, headers: Message, body: bytes
        ) -> tuple[int, bytes, dict[str, str]]:
            self.refusals += self.is_full and method == "PUT"
            self.is_full &= self.refusals <= 5
            return super().answer(method, path, headers, body)

    bucket = Crowded(labs, lab := labs.start(hosts=1))
    (archive := bucket.client()).once()
    bucket.is_full = True
    assert "Erased 1 point" in archive.command("archive", "forget", lab.tenants[0].name, "--yes")


@pytest.mark.bug("B1467")
def test_the_first_groups_outage_costs_no_other_groups_tenant_its_point(labs: Labs) -> None:
    archive = Archive.beside(
        lab := labs.start("--ledger-replicas=6", "--ledger-groups=2", hosts=1, tenants=8)
    )
    first, second = ({name for name, _ in group["replicas"]} for group in lab.status()["ledger"])
    lab.kill(*sorted(first - second)[:2])
    archive.start("--every=1s")
    assert within(60, lambda: '"newest"' in archive.attempt("archive", "list", "--json").stdout)


@pytest.mark.bug("B894")
def test_an_emptied_archive_is_behind_until_it_has_its_tenants_again(labs: Labs) -> None:
    bucket = LimitedBucket(labs, lab := labs.start(hosts=1))
    lab.insist(lab.tenants[0], "SET", "key", os.urandom(500_000))
    (archive := bucket.client()).once()
    bucket.objects.clear()
    bucket.limit = 100_000
    archive.failure("archive", "run", "--once", "--timeout=3s")
    assert "behind" in lab.admin("status")


def archive_lag(archive: Archive) -> int:
    return max(int(host["archive_lag_seconds"] or 0) for host in archive.lab.status()["hosts"])


@pytest.mark.bug("B1642")
def test_an_archive_that_stores_nothing_is_not_hidden_by_another(labs: Labs) -> None:
    bucket = FullBucket(labs, lab := labs.start(hosts=1))
    (stuck := bucket.client()).start("--every=1s")
    eventually("it runs", lambda: "has every write" in lab.admin("status"))
    Archive.beside(lab).start("--every=1s")
    bucket.is_full = True
    lab.insist(lab.tenants[0], "INCR", "n")
    assert within(30, lambda: archive_lag(stuck) >= 6), "it is hidden"
    eventually("it is named", lambda: f"{stuck.url}: behind" in lab.admin("status"))
    bucket.is_full = False
    eventually(
        "it has caught up", lambda: archive_lag(stuck) == 0 and lab.admin("status").count(": current") == 2
    )


@pytest.mark.bug("B1643")
def test_the_lag_counts_an_idle_tenant_whose_points_are_gone(labs: Labs) -> None:
    bucket = FullBucket(labs, lab := labs.start(hosts=1))
    archiver = (archive := bucket.client()).start("--every=1s")
    eventually("it runs", lambda: "has every write" in lab.admin("status"))
    archiver.send_signal(signal.SIGSTOP)
    archive.command("archive", "forget", lab.tenants[0].name, "--yes")
    bucket.is_full = True
    archiver.send_signal(signal.SIGCONT)
    assert within(30, lambda: archive_lag(archive) >= 2), "it is said to be stored"


@pytest.mark.bug("B1642")
def test_an_archive_that_cannot_be_read_is_not_hidden_by_another(labs: Labs) -> None:
    (stuck := Archive.beside(lab := labs.start(hosts=1))).start("--every=1s")
    eventually("it runs", lambda: "has every write" in lab.admin("status"))
    (stuck.folder / "keelbox-archive").unlink()
    Archive(lab, f"{labs.folder}/other").start("--every=1s")
    eventually("both are registered", lambda: len(registered(lab)) == 2)
    lab.insist(lab.tenants[0], "INCR", "n")

    def is_named() -> bool:
        assert "has every write" not in (said := lab.admin("status")), "it is hidden"
        return "the archive: behind, since no archiver has read it" in said and "other: current" in said

    eventually("it is named", is_named)
