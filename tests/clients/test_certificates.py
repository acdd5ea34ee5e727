"""A certificate from a public authority: asking for it, installing it, renewing it and keeping it."""

import json
import shutil
import socket
import ssl
import time
from contextlib import closing

import pytest
from authority import INSTALL, NAME, NEW_KEY, Authority
from lab import Lab, Labs
from mock_dns import MockDns
from s3 import Store
from waiting import eventually

pytestmark = pytest.mark.needs("openssl")


def serial_at(address: tuple[str, int], authority: Authority, name: str = NAME) -> int | None:
    """As a client that trusts only the root sees it: 0 if it is rejected, None if nobody listens."""
    context = ssl.create_default_context(cafile=authority.root)
    try:
        with (
            socket.create_connection(address, 30) as plain,
            context.wrap_socket(plain, server_hostname=name) as link,
        ):
            return int(str((link.getpeercert() or {})["serialNumber"]), 16)
    except ssl.SSLCertVerificationError:
        return 0
    except ConnectionRefusedError:
        return None


def serials(lab: Lab, authority: Authority, port: str = "files", name: str = NAME) -> set[int | None]:
    return {serial_at(lab.address(host, port), authority, name) for host in lab.hosts}


def test_every_host_serves_it_and_its_renewal_and_other_clients_notice_nothing(labs: Labs) -> None:
    lab, authority = labs.start(), Authority(labs.folder)
    store = Store.with_bucket(lab, lab.tenants[0])
    held = labs.enter_context(closing(lab.connect(lab.tenants[0])))
    assert serials(lab, authority) == {0}

    for flags in [], ["*.wild.test"], ["--key", "255", "*.wild.test"]:
        serial = authority.install(lab, *flags)
        assert serials(lab, authority) == serials(lab, authority, "records") == {serial}
    assert serials(lab, authority, name="a.wild.test") == {serial}
    assert serials(lab, authority, "metrics") == {0}
    shown = json.loads(lab.admin("certificate", "show", "--json"))
    assert (shown["certificate"]["names"], shown["certificate"]["key"]) == ([NAME, "*.wild.test"], 255)
    assert shown["current"] == list(lab.hosts)
    expiry = lab.metric("host-1", "keelbox_certificate_expiry_timestamp_seconds")
    assert round((expiry - time.time()) / 86400) == 90

    assert held("DBSIZE") == 0
    Store(lab, store.tenant).put("by address")
    with socket.create_connection(lab.address("host-0", "files")) as plain:
        lab.tls.wrap_socket(plain, server_hostname="localhost").close()

    assert json.loads(lab.admin("certificate", "remove", "--json"))["certificate"] is None
    assert serials(lab, authority) == {0}


def test_it_outlasts_restarts_and_reaches_old_disks_empty_disks_and_clones(labs: Labs) -> None:
    lab, authority = labs.start(), Authority(labs.folder)
    saved = lab.disk("host-1") / "certificate"
    authority.install(lab)
    old = saved.read_bytes()
    lab.kill("host-1")
    newest = authority.install(lab)

    def restart(*hosts: str) -> None:
        lab.start(*hosts)
        eventually("all serve the newest", lambda: serials(lab, authority) == {newest})
        eventually("it is saved", lambda: saved.exists() and saved.read_bytes() not in (old, old[:-1]))

    restart("host-1")
    for content in old, old[:-1]:
        lab.kill("host-1")
        saved.write_bytes(content)
        restart("host-1")
    lab.kill("host-1")
    shutil.rmtree(lab.disk("host-1"))
    restart("host-1")

    # Only their disks can tell them.
    lab.kill(*lab.nodes)
    restart(*lab.hosts)
    lab.start(*lab.replicas)

    original = lab.nodes["host-2"]
    swaps = {address: address.replace("127.0.0.1", "127.0.0.2") for address in original["listen"].values()}
    swaps[original["disk"]] = str(labs.folder / "clone")
    lab.spawn(*(swaps.get(word, word) for word in original["argv"]))
    clone = ("127.0.0.2", lab.address("host-2", "files")[1])
    eventually("the clone serves it", lambda: serial_at(clone, authority) == newest)


def test_files_as_authorities_send_them_work_or_are_told_why_not(labs: Labs) -> None:
    lab, authority = labs.start(hosts=1), Authority(labs.folder)
    request, openssl = lab.admin("certificate", "request", f" {NAME.upper()}. "), authority.openssl
    issuer, root = authority.issuer.read_bytes(), authority.root.read_bytes()

    def install(*files: bytes) -> str:
        paths = [labs.folder / f"file-{number}" for number in range(len(files))]
        for path, content in zip(paths, files, strict=True):
            path.write_bytes(content)
        ran = lab.operate(*INSTALL, *paths)
        assert bool(ran.returncode) == bool(ran.stderr)
        return ran.stderr

    signed = authority.sign(request)
    own = signed.read_bytes()
    pkcs7 = (
        "crl2pkcs7",
        "-nocrl",
        "-certfile",
        "root.pem",
        "-certfile",
        signed.name,
        "-certfile",
        "issuer.pem",
    )
    for files in (
        [own + issuer],
        [root + issuer + own],
        [own, own + issuer, root],
        [own.strip() + issuer.strip()],
        [(own + issuer).replace(b"\n", b" ")],
        [(own + issuer).decode().replace("\n", "\r\n").encode("utf-16")],
        [b"\xef\xbb\xbf" + openssl("x509", "-text", given=own) + b"# Soci\xe9t\xe9\n" + issuer],
        [openssl("x509", "-outform", "der", given=it) for it in (issuer, own)],
        [b"".join(own.splitlines()[1:-1]), issuer],
        [openssl(*pkcs7)],
        [openssl(*pkcs7).replace(b"PKCS7", b"CERTIFICATE")],
        [openssl(*pkcs7, "-outform", "der")],
    ):
        lab.admin("certificate", "remove")
        assert (install(*files), serials(lab, authority)) == ("", {1}), files

    foreign = ("-subj", f"/CN={NAME}", "-addext", f"subjectAltName=DNS:{NAME}", "-keyout", "foreign.key")
    for cause, content in {
        "lack the certificate of the issuer": own + root,
        "only authorities'": issuer + root,
        "2 servers' certificates": own + authority.sign(request).read_bytes() + issuer,
        "expired on": authority.sign(request, days=-1).read_bytes() + issuer,
        "no DNS name": authority.sign(request, extensions="none").read_bytes() + issuer,
        "not for this fleet's key": authority.sign(openssl("req", *NEW_KEY, *foreign).decode()).read_bytes()
        + issuer,
        "holds a private key": (labs.folder / "foreign.key").read_bytes() + own + issuer,
        "is the signing request": request.encode(),
        "cut short": own + issuer[:-100],
        "ZIP archive": b"PK\x03\x04" + own,
        "holds no certificate": b"",
        "which no certificate is": own * 2000,
    }.items():
        assert cause in install(content)
    assert serials(lab, authority) == {1}

    for name, cause in {
        "localhost": "clients that trust only the fleet's",
        f"https://{NAME}": "no scheme, port or path",
        "10.0.0.1": "expected a DNS name",
        "bücher.test": "xn--",
    }.items():
        assert cause in lab.operate("certificate", "request", name).stderr


@pytest.mark.bug("B1890", "B1904", "B3019")
def test_a_certificate_is_installed_only_if_no_host_could_get_its_own(labs: Labs) -> None:
    lab, authority, dns = labs.start(hosts=1), Authority(labs.folder), labs.enter_context(closing(MockDns()))
    signed = authority.sign(lab.admin("certificate", "request", NAME, "*.wild.test"))
    by_dns = "issue ca.test; validationmethods=dns-01"
    by_account = "ISSUE ca.test;accounturi=https://ca.test/account/1"

    def refusal(records: dict[str, list[str]]) -> str:
        dns.records = {"wild.test": [by_dns]} | records
        ran = lab.operate("certificate", "install", "--dns-server", dns.address, signed, authority.issuer)
        is_installed = json.loads(lab.admin("certificate", "show", "--json"))["certificate"] is not None
        assert is_installed == (ran.returncode == 0) == ("--skip-caa-check" not in ran.stderr), ran.stderr
        lab.admin("certificate", "remove")
        return ran.stderr

    spaced = "issue  ca.test ; validationmethods = dns-01 "
    for allowed in [by_dns], [by_account, by_dns, "issuewild other.test"], ["issue ;"], [spaced]:
        assert refusal({NAME: allowed}) == refusal({"keelbox.test": allowed}) == ""
    for open_to_hosts in ["other.test", "ca.test; validationmethods=dns-01,http-01", "ca.test; policy=ev"]:
        assert f'"{open_to_hosts}" names no account' in refusal({NAME: [by_dns, f"issue {open_to_hosts}"]})
    # The nearest records count alone, even if none is about issuing.
    for records in {}, {NAME: ["iodef mailto:a@keelbox.test"], "keelbox.test": [by_dns]}:
        assert f"for {NAME}, and pose as the fleet: no CAA record" in refusal(records)
    assert "for *.wild.test" in refusal({NAME: [by_dns], "wild.test": ["issuewild ;"]})
    assert "for wild.test" in refusal({NAME: [by_dns], "*.wild.test": [by_dns], "wild.test": []})
    assert "for *.wild.test" in refusal({NAME: [by_dns], "*.wild.test": ["issue ca.test"]})
    assert "\x1b" not in refusal({NAME: ["issue \x1b[2J"]}) != ""

    dns.aliases[NAME] = "balancer.test"
    assert "names no account" in refusal({"balancer.test": ["issue ca.test"], "keelbox.test": [by_dns]})
    assert refusal({"keelbox.test": [by_dns]}) == ""
    dns.aliases, dns.failing = {}, {NAME}
    assert f"cannot look up the CAA records of {NAME}" in refusal({"keelbox.test": [by_dns]})
    dns.failing, dns.delegated = set(), {NAME}
    assert "Use a resolver" in refusal({NAME: ["issue ca.test"], "keelbox.test": [by_dns]})
