"""A listed date lies between its request and its answer, and no date takes one version for another."""

import email.utils
import json
import os
import random
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace
from datetime import datetime
from http.client import HTTPSConnection
from pathlib import Path

import pytest
from fleet import Fleet, Tenant
from lab import Lab, Labs
from operating import await_refusal, ledger_going_back, put_back_ledger, save_ledger
from s3 import BUCKET, Store
from waiting import eventually


def run(store: Store, program: str, *arguments: str | Path) -> str:
    environment = os.environ | {
        "AWS_ACCESS_KEY_ID": store.tenant.name,
        "AWS_SECRET_ACCESS_KEY": store.tenant.secret,
        "AWS_CA_BUNDLE": store.fleet.ca,
        "AWS_REGION": "us-east-1",
    }
    command = [program, "--endpoint-url", store.endpoint, *arguments]
    return subprocess.run(command, env=environment, check=True, capture_output=True, text=True).stdout


def begin_a_second() -> None:
    """What follows at once then falls within one second."""
    time.sleep(1 - time.time() % 1)


@pytest.mark.bug("B15")
@pytest.mark.needs("s5cmd")
def test_s5cmd_keeps_the_files_that_it_has_just_uploaded(
    fleet: Fleet, tenant: Tenant, tmp_path: Path
) -> None:
    store, names = Store.with_bucket(fleet, tenant), list("abcde")
    for _ in range(3):
        for name in names:
            (tmp_path / name).write_text(name)
        begin_a_second()
        run(store, "s5cmd", "cp", f"{tmp_path}/*", f"s3://{BUCKET}/")
        run(store, "s5cmd", "sync", "--delete", f"s3://{BUCKET}/*", f"{tmp_path}/")
        assert sorted(os.listdir(tmp_path)) == names


@pytest.mark.bug("B15")
def test_aws_sync_uploads_just_the_file_that_changed_after_its_upload(
    fleet: Fleet, tenant: Tenant, tmp_path: Path
) -> None:
    store = Store.with_bucket(fleet, tenant)
    begin_a_second()
    for name in ["same", "changed", "changed"]:
        (tmp_path / name).write_bytes(b"balance=100")
        store.put(name, b"balance=100")
    # The kernel dates files by a clock that moves once a tick.
    time.sleep(0.02)
    (tmp_path / "changed").write_bytes(b"balance=999")
    time.sleep(2)
    said = run(store, "aws", "s3", "sync", "--no-progress", tmp_path, f"s3://{BUCKET}")
    assert (len(said.splitlines()), store.get("changed")) == (1, b"balance=999")


@pytest.mark.bug("B15")
def test_the_time_of_a_read_takes_no_version_of_another_second_for_the_one_that_it_saw(
    fleet: Fleet, tenant: Tenant
) -> None:
    store = Store.with_bucket(fleet, tenant)
    for key in "earlier", "later":
        store.put(key, b"old")
    complete = store.begin_upload("earlier", b"new")
    begin_a_second()
    assert store.get("earlier") == store.get("later") == b"old"
    read_at = email.utils.formatdate(usegmt=True)
    complete()
    begin_a_second()
    store.put("later", b"new")
    for target in f"/{BUCKET}/earlier", f"/{BUCKET}/later":
        assert store.send_signed("GET", target, {"If-Modified-Since": read_at}) == (200, b"new")
        assert store.send_signed("HEAD", target, {"If-Unmodified-Since": read_at})[0] == 412


@pytest.mark.bug("B150")
def test_aws_sync_does_not_send_an_untouched_download_back(
    fleet: Fleet, tenant: Tenant, tmp_path: Path
) -> None:
    store = Store.with_bucket(fleet, tenant)
    store.put("key", b"text", Metadata={"author": "me"})
    run(store, "aws", "s3", "cp", f"s3://{BUCKET}/key", tmp_path / "key")
    assert run(store, "aws", "s3", "sync", tmp_path, f"s3://{BUCKET}") == ""
    assert store.head("key")["Metadata"] == {"author": "me"}


@pytest.mark.bug("B150")
def test_aws_sync_puts_no_untouched_download_over_a_newer_version(
    fleet: Fleet, tenant: Tenant, tmp_path: Path
) -> None:
    store = Store.with_bucket(fleet, tenant)
    begin_a_second()
    store.put("key", b"balance=100")
    date = store.head("key")["LastModified"]
    store.put("key", b"balance=999")
    # As `aws s3 cp` leaves it, which would take too long to start.
    (tmp_path / "key").write_bytes(b"balance=100")
    os.utime(tmp_path / "key", (date.timestamp(), date.timestamp()))
    run(store, "aws", "s3", "sync", tmp_path, f"s3://{BUCKET}")
    assert store.get("key") == b"balance=999"


@pytest.mark.bug("B15")
def test_aws_sync_uploads_a_file_that_changed_during_its_upload(
    fleet: Fleet, tenant: Tenant, tmp_path: Path
) -> None:
    store = Store.with_bucket(fleet, tenant)
    complete = store.begin_upload("key", b"balance=100")
    time.sleep(0.02)
    (tmp_path / "key").write_bytes(b"balance=999")
    complete()
    run(store, "aws", "s3", "sync", tmp_path, f"s3://{BUCKET}")
    assert store.get("key") == b"balance=999"


class Key:
    """One key on one connection, which leaves little time between a request's moments and the test's."""

    def __init__(self, store: Store, connection: HTTPSConnection, name: str) -> None:
        self.store, self.connection, self.name = store, connection, name
        self.shown: set[str] = set()
        self.listed = 0.0

    def send(self, method: str, target: str, headers: dict[str, str]) -> tuple[int, str, str]:
        signed = self.store.signed(method, target, headers)
        self.sent = time.time()
        self.connection.request(method, target, b"", signed)
        answer = self.connection.getresponse()
        self.answered = time.time()
        return answer.status, answer.getheader("Last-Modified", ""), answer.read().decode()

    def ask(self, method: str, headers: dict[str, str] | None = None) -> tuple[int, str, str]:
        return self.send(method, f"/{BUCKET}/{self.name}", headers or {})

    def listed_date(self) -> float:
        [date] = re.findall("<LastModified>(.*?)<", self.send("GET", f"/{BUCKET}?prefix={self.name}", {})[2])
        return datetime.fromisoformat(date).timestamp()

    def look(self) -> None:
        date = self.ask("HEAD")[1]
        assert seconds(date) == int(self.listed)
        assert self.listed_date() == self.listed
        self.shown.add(date)

    def check_new_version(self) -> None:
        sent, answered = self.sent, self.answered
        self.listed = self.listed_date()
        assert sent <= self.listed <= answered
        for date in sorted(self.shown, key=seconds)[-2:]:
            assert self.ask("GET", {"If-Modified-Since": date})[0] == 200
            assert self.ask("HEAD", {"If-Unmodified-Since": date})[0] == 412
        self.look()


def seconds(date: str) -> float:
    return email.utils.parsedate_to_datetime(date).timestamp()


@pytest.mark.bug("B15")
@pytest.mark.parametrize("rtt", ["0", "20ms"])
def test_random_writes_and_moves_keep_every_date_between_its_request_and_its_answer(
    labs: Labs, rtt: str
) -> None:
    lab, rng = labs.start(rtt=rtt), random.Random(int(os.environ.get("KEELBOX_SEED", 15)))
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("source")
    for host in [*lab.others(store.tenant), store.tenant.host]:
        with closing(store.connect()) as connection:
            keys = [Key(store, connection, f"{host}-{name}") for name in "abc"]
            for _ in range(30):
                key, kind = rng.choice(keys), rng.random()
                if kind < 0.3:
                    assert key.ask("DELETE")[0] == 204
                assert (
                    key.ask("PUT", {"x-amz-copy-source": f"{BUCKET}/source"} if kind > 0.7 else {})[0] == 200
                )
                key.check_new_version()
                time.sleep(rng.choice([0, 0, 0, 0.1]))
        dates = store.s3.list_objects_v2(Bucket=BUCKET)["Contents"]
        lab.move(store.tenant, host)
        assert store.s3.list_objects_v2(Bucket=BUCKET)["Contents"] == dates


def restore(lab: Lab, tenant: Tenant, backup: Path) -> None:
    command = ["tenant", "restore", tenant.name, "--from", str(backup)]
    request = json.loads(lab.operate(*command, "--json").stdout)["request"]
    token = lab.operate("authorise-restore", request, env={"KEELBOX_SECRET": tenant.secret}).stdout.split()[
        -1
    ]
    lab.admin(*command, "--authorisation", token)


@pytest.mark.bug("B16")
@pytest.mark.parametrize("pause", [0, 2])
def test_a_restore_takes_no_date_back_and_confuses_no_versions(labs: Labs, pause: int) -> None:
    lab, backup = labs.start(), labs.folder / "backup"
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("kept", b"old")
    lab.admin("tenant", "backup", store.tenant.name, "--out", str(backup))
    with closing(store.connect()) as connection:
        kept, undone = Key(store, connection, "kept"), Key(store, connection, "undone")
        # The second time, the backup is older than the last restore.
        for _ in range(2):
            begin_a_second()
            for key in kept, undone, kept, undone:
                assert key.ask("PUT")[0] == 200
                key.check_new_version()
            time.sleep(pause)
            kept.look()
            undone.look()
            sent = time.time()
            restore(lab, store.tenant, backup)
            kept.sent, kept.answered = sent, time.time()
            kept.check_new_version()
            assert (store.get("kept"), store.keys()) == (b"old", ["kept"])
            assert undone.ask("PUT")[0] == 200
            undone.check_new_version()

        def is_not_modified() -> bool:
            return kept.ask("GET", {"If-Modified-Since": kept.ask("HEAD")[1]})[0] == 304

        eventually("the restored version has a date of its own", is_not_modified)


@pytest.mark.bug("B16")
def test_a_reinstatement_that_gives_writes_up_confuses_no_versions(labs: Labs) -> None:
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("kept", b"old")
    save_ledger(lab)
    with closing(store.connect()) as connection:
        key = Key(store, connection, "kept")
        assert key.ask("PUT")[0] == 200
        given_up = key.ask("HEAD")[1]
    put_back_ledger(lab, store.tenant)

    def first_answer() -> tuple[int, str]:
        """Of a client that has kept asking through the refusal."""
        deadline = time.monotonic() + 60
        with closing(store.connect()) as connection:
            while True:
                status, _, body = Key(store, connection, "kept").ask("GET", {"If-Modified-Since": given_up})
                if status != 503 or time.monotonic() > deadline:
                    return status, body

    with ThreadPoolExecutor() as pool:
        first = pool.submit(first_answer)
        lab.admin("reinstate", store.tenant.name, "--keep", "ledger", "--yes")
    assert first.result() == (200, "old")
    with closing(store.connect()) as connection:
        key = Key(store, connection, "kept")
        status, _, body = key.ask("GET", {"If-Modified-Since": given_up})
        assert (status, body) == (200, "old")
        assert key.ask("HEAD", {"If-Unmodified-Since": given_up})[0] == 412


@pytest.mark.bug("B16")
def test_a_second_reinstatement_takes_no_date_back(labs: Labs) -> None:
    lab = labs.start()
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("kept", b"old")
    save_ledger(lab)
    store.put("kept", b"new")
    dates = [store.head("kept")["LastModified"]]
    for _ in range(2):
        with ledger_going_back(lab):
            for replica in lab.replicas:
                shutil.copytree(lab.disk(replica), lab.disk(replica).with_suffix(".old"))
        await_refusal(lab, store.tenant)
        lab.admin("reinstate", store.tenant.name, "--keep", "ledger", "--yes")
        lab.operate(
            "tenant", "discard", json.loads(lab.admin("audit", store.tenant.name, "--json"))["id"], "--yes"
        )
        time.sleep(3)
        dates.append(store.head("kept")["LastModified"])
    assert dates == sorted(dates)


def test_after_a_restore_a_sync_by_dates_takes_the_old_object_for_the_newer(labs: Labs) -> None:
    lab, backup, file = labs.start(hosts=1), labs.folder / "backup", labs.folder / "synced/key"
    store = Store.with_bucket(lab, lab.tenants[0])
    store.put("key", b"older")
    lab.admin("tenant", "backup", store.tenant.name, "--out", str(backup))
    file.parent.mkdir()
    file.write_bytes(b"newer")
    restore(lab, store.tenant, backup)
    run(store, "aws", "s3", "sync", file.parent, f"s3://{BUCKET}")
    assert store.get("key") == b"older"
    run(store, "aws", "s3", "cp", "--recursive", file.parent, f"s3://{BUCKET}")
    assert store.get("key") == b"newer"


@pytest.mark.bug("B172")
@pytest.mark.needs("s5cmd")
def test_only_s5cmd_takes_a_failed_listing_for_an_empty_one(
    fleet: Fleet, tenant: Tenant, tmp_path: Path
) -> None:
    Store.with_bucket(fleet, tenant).put("key")
    stranger = Store(fleet, replace(tenant, secret="0" * len(tenant.secret)))
    (tmp_path / "key").touch()
    with pytest.raises(subprocess.CalledProcessError):
        run(stranger, "aws", "s3", "sync", "--delete", f"s3://{BUCKET}", tmp_path)
    assert os.listdir(tmp_path) == ["key"]
    with suppress(subprocess.CalledProcessError):
        run(stranger, "s5cmd", "sync", "--delete", f"s3://{BUCKET}/*", f"{tmp_path}/")
    assert os.listdir(tmp_path) == []
