"""What an archiver does while its store hangs, is full, or is another user's."""

import os
from email.message import Message

import pytest
from archives import Archive
from lab import Labs
from mock_bucket import Delay, MockBucket
from waiting import within


@pytest.mark.bug("B1072", open="it still waits")
def test_one_run_keeps_to_its_timeout_if_the_bucket_hangs(labs: Labs) -> None:
    archive = MockBucket(labs, labs.start(hosts=1)).client(delay := Delay(""))
    labs.callback(delay.over.set)
    assert within(10, archive.start("--once", "--timeout=1s").poll), "it still waits"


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


@pytest.mark.bug("B1073", open="no room is made")
def test_forgetting_makes_room_in_a_full_store(labs: Labs) -> None:
    bucket = FullBucket(labs, lab := labs.start(hosts=1))
    (archive := bucket.client()).once()
    bucket.is_full = True
    archive.attempt("archive", "forget", lab.tenants[0].name, "--yes")
    assert not any("/packs/" in key for key in bucket.objects), "no room is made"


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs root")
@pytest.mark.bug("B1074", open="root owns a folder")
def test_a_run_as_root_leaves_the_folders_to_the_archives_owner(labs: Labs) -> None:
    archive, nobody = Archive.beside(labs.start(hosts=1)), 65534
    archive.folder.mkdir()
    os.chown(archive.folder, nobody, nobody)
    archive.once()
    assert {it.stat().st_uid for it in archive.folder.rglob("*") if it.is_dir()} == {nobody}, (
        "root owns a folder"
    )
