"""Orders that no command would send, on a bare link."""

import base64
import socket
import ssl
import struct
import tomllib
from io import BytesIO
from pathlib import Path

import pytest
from fleet import LEVEL
from lab import Lab, Labs


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def read_varint(source: BytesIO) -> int:
    byte = source.read(1)[0]
    return byte if byte < 128 else byte & 127 | read_varint(source) << 7


def text(value: str) -> bytes:
    return varint(len(value)) + value.encode()


def as_administrator(lab: Lab) -> ssl.SSLContext:
    credential = tomllib.loads(Path(lab.cluster["admin_config"]).read_text())["credential"]
    fields = BytesIO(bytes.fromhex(credential)[1:])
    _name, _authority, certificate, key = (fields.read(read_varint(fields)) for _ in range(4))
    pem = lab.folder / "administrator.pem"
    key_pem = f"-----BEGIN PRIVATE KEY-----\n{base64.encodebytes(key).decode()}-----END PRIVATE KEY-----\n"
    pem.write_text(ssl.DER_cert_to_PEM_cert(certificate) + key_pem)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    tls.load_cert_chain(pem)
    return tls


def order_creation(lab: Lab, name: str, secret: str) -> bytes:
    """The host's reply, which is empty if the link breaks."""
    plain = socket.create_connection(lab.address("host-0", "peers"), 60)
    with as_administrator(lab).wrap_socket(plain) as link, link.makefile("rb") as replies:

        def send(body: bytes) -> None:
            link.sendall(struct.pack("<I", len(body)) + body)

        def receive() -> bytes:
            return replies.read(int.from_bytes(replies.read(4), "little"))

        send(varint(8) + text("admin"))
        send(text("any") + bytes([LEVEL - 1, LEVEL, LEVEL - 1, 0, 0, 0]))
        assert receive() == b"\0" and receive()
        # Request 1 is `Order::Create`: after no tenant, with one copy, and not forced.
        send(bytes([1, 1, 2]) + text(name) + b"\0" + text(secret) + varint(1 << 30) + bytes([1, 0]))
        while (reply := receive()) == b"\0":
            pass
        return reply


@pytest.mark.bug("B845")
def test_an_overlong_first_secret_is_refused(labs: Labs) -> None:
    lab = labs.start(hosts=1)
    for size in (15_900, 20_000):
        assert b"not a secret such as Keelbox makes" in order_creation(lab, "acme", "a" * size)
    order_creation(lab, "acme", "a" * 40)
    lab.admin("tenant", "set-quota", "acme", "2GiB")
