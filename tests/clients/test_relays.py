"""Connections that one host relays to another."""

import resource
import socket
import ssl
from contextlib import ExitStack
from pathlib import Path

from fleet import Fleet, Tenant, running


def log_in(fleet: Fleet, tenant: Tenant, context: ssl.SSLContext) -> ssl.SSLSocket:
    plain = socket.create_connection(("127.0.0.1", fleet.port(tenant, relayed=True)), 60)
    connection = context.wrap_socket(plain, server_hostname="localhost")
    connection.sendall(f"AUTH {tenant.name} {tenant.secret}\r\n".encode())
    assert connection.recv(200) == b"+OK\r\n"
    return connection


def links_to(port: int) -> int:
    rows = [row.split() for row in Path("/proc/net/tcp").read_text().splitlines()]
    return sum(row[2].endswith(f":{port:04X}") and row[3] == "01" for row in rows)


def test_idle_relayed_connections_take_few_links_and_leave_room_for_the_hosts_own(tmp_path: Path) -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    flags = ["--hosts", "2", "--tenants", "4", "--copies", "1"]
    with running(tmp_path, *flags) as fleet, ExitStack() as connections:
        context = ssl.create_default_context(cafile=fleet.ca)
        far = [tenant for tenant in fleet.tenants if tenant.host == "host-0"]
        near = next(tenant for tenant in fleet.tenants if tenant.host == "host-1")
        idle = [connections.enter_context(log_in(fleet, far[number % 2], context)) for number in range(2000)]
        assert links_to(fleet.port(far[0], "peers")) < 10
        assert fleet.redis(near).set("key", bytes(1 << 20))
        for connection in idle:
            connection.sendall(b"PING\r\n")
        assert all(connection.recv(200) == b"+PONG\r\n" for connection in idle)
