"""Clients cannot take the descriptors that a host's files, links and other tenants need."""

import os
import resource
import socket
from contextlib import suppress

import pytest
from lab import Labs
from waiting import eventually

LIMIT = 256


@pytest.mark.bug("B912")
def test_leaked_connections_leave_room_for_a_neighbour(labs: Labs) -> None:
    lab = labs.start(hosts=1, tenants=2)
    leaky, neighbour = lab.tenants
    pid = int(lab.nodes[leaky.host]["pid"])
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
    with suppress(OSError):
        for _ in range(LIMIT):
            plain = socket.create_connection(lab.address(leaky.host), 5)
            link = labs.enter_context(lab.tls.wrap_socket(plain, server_hostname="localhost"))
            link.sendall(f"AUTH {leaky.name} {leaky.secret}\r\n".encode())
            link.recv(1000)
    # Only root may list an enclave's descriptors. Since Linux 6.2 the folder's size is their number.
    folder = f"/proc/{pid}/fd"
    eventually(
        "descriptors are free", lambda: (os.stat(folder).st_size or len(os.listdir(folder))) < LIMIT - 32, 10
    )
    assert lab.ask(neighbour, "SET", "key", "value") == "OK"
