"""What volumes may take of a tenant's quota, a host's disk and its memory."""

import os
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest
from lab import Labs
from raw import Resp
from waiting import within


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
