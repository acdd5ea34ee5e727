"""A program sees where each client of a published port came from."""

import ipaddress
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from fleet import running
from programs import PATIENCE, Runner, dial, free_port, python, read_line
from test_run_sandbox import UNPRIVILEGED

SERVER = """
import errno, socket, sys
family = socket.AF_INET6 if ":" in sys.argv[1] else socket.AF_INET
server = socket.create_server((sys.argv[1], 8080), family=family, dualstack_ipv6=":" in sys.argv[1])
print(errno.errorcode[socket.socket().connect_ex(("192.0.2.7", 8080))])
while True:
    client, address = server.accept()
    with client:
        client.sendall(address[0].removeprefix("::ffff:").encode() + b" " + client.makefile("rb").read())
"""
OWN_ADDRESSES = ["192.0.2.7", "10.1.2.3", "2001:db8::1", "2001:db8::7f00:1"]


def seen_as(source: str, port: int) -> str:
    with socket.create_connection(
        ("::1" if ":" in source else "127.0.0.1", port), PATIENCE, (source, 0)
    ) as it:
        sent = bytes(1 << 20)
        it.sendall(sent)
        it.shutdown(socket.SHUT_WR)
        address, echo = it.makefile("rb").read().split(b" ")
        assert echo == sent
        return address.decode()


def check_clients(runner: Runner, listen: str, wrapper: list[str]) -> None:
    flags = ["--publish=0.0.0.0:4004=8080", "--publish=[::]:4006=8080"]
    with runner.start([*python(SERVER), listen], *flags, wrapper=wrapper, stderr=None) as run:
        assert read_line(run.stdout) == "ENETUNREACH\n"
        for source in ["127.0.0.1", "127.0.0.2", "192.0.2.7", "10.1.2.3"]:
            assert [seen_as(source, 4004), seen_as(source, 4006)] == [source, source]
        assert seen_as("::1", 4006) == "127.0.0.6"
        one, other, again = (seen_as(f"2001:db8::{end}", 4006) for end in ["1", "7f00:1", "1"])
        assert one == again != other
        assert all(ipaddress.ip_address(it) in ipaddress.ip_network("240.0.0.0/5") for it in [one, other])


@pytest.mark.needs("ip")
def test_clients_keep_their_addresses(tmp_path: Path) -> None:
    """Runs this file in a network of its own, where it can have any address."""
    network = "ip link set lo up; " + "".join(f"ip address add {it} dev lo; " for it in OWN_ADDRESSES)
    private = ["unshare", "--net", *([] if UNPRIVILEGED else ["--map-root-user"])]
    argv = [*private, "sh", "-ec", f'{network}exec "$@"', "sh", sys.executable, __file__, str(tmp_path)]
    subprocess.run(argv, check=True)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can close a connection without a word")
def test_a_program_learns_that_a_client_has_vanished(runner: Runner) -> None:
    source = """
import socket
client = socket.create_server(("127.0.0.1", 8080)).accept()[0]
client.send(b"hello")
try:
    client.recv(1)
except ConnectionResetError:
    print("reset")
"""
    port, tcp_repair = free_port(), 19
    with runner.start(python(source), f"--publish=127.0.0.1:{port}=8080") as run:
        with dial(port) as client:
            assert client.recv(5) == b"hello"
            # Or a late acknowledgement would give it away.
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            client.setsockopt(socket.IPPROTO_TCP, tcp_repair, 1)
        assert read_line(run.stdout) == "reset\n"


if __name__ == "__main__":
    with running(Path(sys.argv[1]), "--hosts", "1", "--tenants", "1") as fleet:
        for address, way in [("127.0.0.1", []), ("127.0.0.1", UNPRIVILEGED), ("0.0.0.0", []), ("::", [])]:
            check_clients(Runner(fleet, fleet.tenants[0]), address, way)
