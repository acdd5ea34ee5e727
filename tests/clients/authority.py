"""A certificate authority made with OpenSSL, which stands for a public one."""

import itertools
import subprocess
from pathlib import Path

from lab import Lab

NAME = "files.keelbox.test"
# No test may ask the machine's resolver.
INSTALL = ("certificate", "install", "--skip-caa-check")
NEW_KEY = ("-newkey", "rsa:2048", "-nodes", "-days", "9000")


class Authority:
    """A root, and an issuer below it."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.serials = folder, itertools.count(1)
        self.root, self.issuer = folder / "root.pem", folder / "issuer.pem"
        self.openssl("req", "-x509", *NEW_KEY, "-subj", "/CN=Root", "-keyout", "root.key", "-out", self.root)
        below = ("-CA", "root.pem", "-CAkey", "root.key", "-keyout", "issuer.key")
        self.openssl("req", "-x509", *NEW_KEY, "-subj", "/CN=Issuer", *below, "-out", self.issuer)

    def openssl(self, *arguments: str | Path, given: bytes = b"") -> bytes:
        ran = subprocess.run(["openssl", *arguments], cwd=self.folder, input=given, capture_output=True)
        assert ran.returncode == 0, ran.stderr
        return ran.stdout

    def sign(self, request: str, days: int = 90, extensions: str = "copy") -> Path:
        """OpenSSL checks the request's own signature."""
        serial = next(self.serials)
        signed = self.folder / f"{serial}.pem"
        signer = ("-CA", "issuer.pem", "-CAkey", "issuer.key", "-set_serial", str(serial))
        terms = ("-days", str(days), "-copy_extensions", extensions)
        self.openssl("x509", "-req", *signer, *terms, "-out", signed, given=request.encode())
        return signed

    def install(self, lab: Lab, *flags: str) -> int:
        """Returns the certificate's serial number."""
        signed = self.sign(lab.admin("certificate", "request", NAME, *flags))
        lab.admin(*INSTALL, str(signed), str(self.issuer))
        return int(signed.stem)
