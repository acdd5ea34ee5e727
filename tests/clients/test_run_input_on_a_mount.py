"""A file on a FUSE mount whose daemon dies gives ENOTCONN, as a socket does that was never connected."""

import os
from contextlib import suppress

import pytest
from disks import MIB, run
from lab import Labs
from programs import read_line, shell
from run_lab import direct
from s3 import BUCKET, Store
from waiting import eventually


@pytest.mark.bug("B130")
@pytest.mark.root
@pytest.mark.needs("s3fs")
def test_an_input_whose_mount_dies_does_not_look_whole(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    runner, mount = direct(lab), labs.folder / "mount"
    tenant, store = runner.tenant, Store.with_bucket(lab, runner.tenant)
    mount.mkdir()
    keys = {"AWSACCESSKEYID": tenant.name, "AWSSECRETACCESSKEY": tenant.secret, "CURL_CA_BUNDLE": lab.ca}
    options = f"url={store.endpoint},use_path_request_style,free_space_ratio=0"
    daemon = lab.spawn("s3fs", BUCKET, mount, "-f", "-o", options, env=os.environ | keys)
    eventually("it is mounted", mount.is_mount)
    (mount / "dump").write_bytes(os.urandom(16 * MIB))
    # Closing the file fails too.
    with suppress(OSError), (mount / "dump").open("rb") as source:
        # Out of the sandbox's view.
        run("umount", "--lazy", mount)
        with runner.start(shell("echo up; sleep 3; cat > new; mv new saved"), stdin=source) as program:
            assert read_line(program.stdout) == "up\n"
            daemon.kill()
            status = program.wait(60)
    assert status == 125 and "saved" not in runner.output(["ls"])
