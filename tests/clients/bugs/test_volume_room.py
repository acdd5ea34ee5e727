"""What volumes may take of a tenant's quota, a host's disk and its memory."""

import os
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest
from lab import Lab, Labs
from programs import PATIENCE, Runner, python, read_line
from raw import Resp
from run_lab import MIB, children, direct, proxied
from waiting import eventually, within


@pytest.mark.bug("B59")
def test_lists_that_nobody_reads_stay_within_the_hosts_memory(labs: Labs) -> None:
    lab = labs.start()
    tenant = lab.tenants[0]

    def connect(receive_buffer: int = 0) -> Resp:
        client = lab.connect(tenant, receive_buffer=receive_buffer)
        assert client("KEELBOX.VOLUMES", "1") == "OK"
        return client

    def frame(body: bytes) -> bytes:
        return struct.pack(">I", len(body)) + body

    def ask(request: bytes) -> bytes:
        with closing(connect()) as client:
            client.send(frame(request))
            return client.read(struct.unpack(">I", client.read(4))[0])

    open_request, list_request = b"\0\x40%064d%b\0", b"\5"
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda number: ask(open_request % (number, os.urandom(16))), range(1000)))
    assert len(ask(list_request)) > 64_000
    before = lab.resident_mib(tenant.host)

    def uncharged_mib() -> float:
        charged = lab.metric(tenant.host, "keelbox_shares_bytes") / (1 << 20)
        return lab.resident_mib(tenant.host) - before - charged

    with ExitStack() as unread:
        clients = [unread.enter_context(closing(connect(receive_buffer=4096))) for _ in range(40)]
        for client in clients:
            client.send(frame(list_request) * 4000)
        assert not within(15, lambda: uncharged_mib() > 200, pause=0.5)
    assert lab.resident_mib(tenant.host, "VmHWM") < 1024


def set_quota(runner: Runner, size: str) -> None:
    runner.fleet.admin("tenant", "set-quota", runner.tenant.name, size)


def write_while_the_quota_is_lowered(lab: Lab, name: str, mebibytes: int, quota: str) -> int:
    """Every write has succeeded before the owner hears of any. Gives the status."""
    source = f"""
import os
file = os.open('{name}', os.O_CREAT | os.O_WRONLY)
print('up')
input()
for _ in range({mebibytes}):
    os.write(file, b'x' * {MIB})
"""
    runner = proxied(lab)
    set_quota(runner, "1GiB")
    with runner.start(python(source)) as run:
        assert read_line(run.stdout) == "up\n" and run.stdin is not None
        [sandbox] = children(run.pid)
        runner.proxies[0].flowing.clear()
        run.stdin.write(b"\n")
        eventually("the program ends", lambda: not children(sandbox))
        set_quota(runner, quota)
        runner.proxies[0].flowing.set()
        return run.wait(PATIENCE)


@pytest.mark.bug("B30")
def test_an_overdraft_that_has_ended_does_not_count_again(labs: Labs) -> None:
    """Each overdraws by 80 MiB, and the raised quota ends that."""
    lab = labs.start()
    assert [write_while_the_quota_is_lowered(lab, name, 80, "1MiB") for name in "abcd"] == [0] * 4
    assert direct(lab).output(["stat", "-c", "%s", *"abcd"]).split() == [str(80 * MIB)] * 4
