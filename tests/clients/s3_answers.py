"""Prints what a build answers to many S3 requests, good and bad, so that two builds can be compared.

    diff <(KEELBOX_BIN=OLD python s3_answers.py) <(KEELBOX_BIN=NEW python s3_answers.py)

Dates and random ids are masked, each digit by a 0. All else is printed byte for byte.
"""

import base64
import hashlib
import random
import re
import tempfile
from contextlib import closing
from pathlib import Path
from urllib.parse import quote, urlencode

from fleet import running
from s3 import AWKWARD_NAMES, MIB, Store

VARYING = re.compile(
    rb"(?<=\b)(\d{4}-\d\d-\d\dT[\d:.]+Z|\w{3}, \d\d \w{3} \d{4} [\d:]+ GMT|(?<=127.0.0.1:)\d+)"
    rb"|(?<=UploadId>)\w+|(?<=IdMarker>)\w+|(?<=RequestId>)\w+|(?<=request-id', ')\w+"
)
PIECES = [
    *"<a> </a> <a/> &amp; &#13; &#1; &#x1F600; &#xFFFE; &b; & <![CDATA[<&]]> <!--c--> <?p?> \r\n é".split(
        " "
    ),
    *'<Key>k</Key> <Size>1x</Size> <Quiet>TRUE</Quiet> <VersionId>v</VersionId> <ID/> " W/ - + 7'.split(" "),
    "<LastModifiedTime>Thu, 01 Jan 1970 00:00:00 GMT</LastModifiedTime>",
    "<ChecksumSHA1>a</ChecksumSHA1>",
    "<!DOCTYPE a [<!ENTITY b 'c'>]>",
    "<a>" * 9 + "</a>" * 9,
    " ",
    "\udcff",
]
RULES = (
    "<CORSConfiguration><CORSRule><ID>a&amp;</ID><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
    "<AllowedHeader>x-*</AllowedHeader><ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>5</MaxAgeSeconds></CORSRule>"
    "</CORSConfiguration>"
)
BATCH = (
    "<Delete><Object><Key>gone</Key></Object><Object><Key>plain.txt</Key><ETag>&quot;a&quot;</ETag></Object>"
    "<Quiet>false</Quiet></Delete>"
)
SETTINGS = "<CreateBucketConfiguration><LocationConstraint>a</LocationConstraint></CreateBucketConfiguration>"
ALGORITHMS = ["", "CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"]


def masked(text: bytes) -> bytes:
    return VARYING.sub(lambda found: re.sub(rb"[0-9a-fA-F]", b"0", found[0]), text)


def first(element: str, document: bytes) -> str:
    return str(re.findall(f"<{element}>(.*?)<", document.decode())[0])


class Asker:
    def __init__(self, store: Store) -> None:
        self.store, self.connection, self.random = store, store.connect(), random.Random(1)

    def __call__(
        self, method: str, target: str, body: str = "", headers: dict[str, str] | None = None
    ) -> bytes:
        url, signed = target, self.store.signed(method, target, headers)
        if "%" in target.partition("?")[0]:
            url, signed = self.store.signed_url(method, target).removeprefix(self.store.endpoint), {}
        with closing(self.connection) as connection:
            connection.request(method, url, body.encode(errors="surrogateescape"), signed)
            response = connection.getresponse()
            answer = response.read()
        asked = re.sub(r"(?<==)[0-9a-f]{32}\b", "ID", f"{method} {target[:200]} {headers} {body[:400]!r}")
        print(asked, response.status, masked(repr(response.getheaders()).encode()), masked(answer))
        return answer

    def variants(self, document: str) -> list[str]:
        """The document, and others in which a few of its tags and texts are added, dropped or repeated."""
        variants = [document, ""]
        for _ in range(400):
            parts = re.findall(
                "<[^/>]+>[^<]*</[^>]+>|<[^>]+>" if self.random.random() < 0.5 else "<[^>]+>|[^<]+", document
            )
            for _ in range(self.random.randint(1, 2)):
                at = self.random.randrange(len(parts) + 1)
                piece = self.random.choice(PIECES)
                edits = [[*parts[:at], piece, *parts[at:]]] * 4 + [parts[:at], parts[: at + 1] + parts[at:]]
                parts = self.random.choice([*edits, parts[:at] + parts[at + 1 :]])
            variants.append("".join(parts))
        return variants


def objects(ask: Asker) -> None:
    for name in [
        "bucket",
        "other",
        "bucket",
        "ab",
        "A-b",
        "a..b",
        "-ab",
        "ab.",
        "1.2.3.4",
        "xn--a",
        "a" * 64,
        "/k",
    ]:
        ask("PUT", f"/{name}")
    for key in [*AWKWARD_NAMES, "a\r\n\t\x01\ufffe", "d/1", "d/2", "k" * 1024, "k" * 1025]:
        ask("PUT", f"/bucket/{quote(key)}", "0123456789")
        ask("POST", f"/bucket/{quote(key)}?uploads=")
    for algorithm in ALGORITHMS:
        asked = {"x-amz-checksum-algorithm": algorithm} if algorithm else {}
        ask("PUT", f"/bucket/sum{algorithm}", "", {"x-amz-copy-source": "bucket/d/1", **asked})
        ask("GET", f"/bucket/sum{algorithm}", "", {"x-amz-checksum-mode": "ENABLED"})
    for (
        source
    ) in "/bucket/d%2F1 bucket bucket/ B/k bucket/%ff bucket/a+b bucket/no other/no nowhere/k".split():
        for version in ["", "?versionId=null", "?versionId=1", "?versionId=%ff"]:
            ask("PUT", "/other/copy", "", {"x-amz-copy-source": source + version})
    ask("PUT", "/other/copy", "", {"x-amz-copy-source": "arn:aws:s3:a:123456789012:accesspoint/abc/object/k"})
    ask("PUT", "/bucket/empty")
    ends = ["", "0", "3", "9", "10", "+1", " 1", "1,2-3", "-", str(2**63 - 1), str(2**63), str(2**64)]
    for key in ["d/1", "empty"]:
        for start in ends:
            for end in ends:
                ask("GET", f"/bucket/{key}", "", {"Range": f"bytes={start}-{end}"})
    for headers in [
        {"If-None-Match": "*"},
        {"If-Match": "a"},
        {"Content-MD5": "a"},
        {"x-amz-content-sha256": "0" * 64},
    ]:
        for method in ["GET", "HEAD", "PUT"]:
            ask(method, "/bucket/d/1", "", headers)
    ask("PUT", "/bucket/d/1", "a", {"Content-MD5": base64.b64encode(bytes(16)).decode()})
    ask("OPTIONS", "/bucket/d/1", "", {"Origin": "https://a", "Access-Control-Request-Method": "GET"})
    ask("DELETE", "/bucket")
    for target in ["/", "/bucket", "/bucket/d/1", "/bucket/no", "/nowhere"]:
        for (
            query
        ) in "acl= location= versioning= tagging= cors= policy= partNumber=2 max-buckets=1 prefix=o".split():
            ask("GET", f"{target}?{query}")


def uploads(ask: Asker) -> None:
    for algorithm in ALGORITHMS:
        asked = {"x-amz-checksum-algorithm": algorithm} if algorithm else {}
        upload = "uploadId=" + first("UploadId", ask("POST", "/bucket/parts?uploads=", "", asked))
        ask("PUT", f"/bucket/parts?partNumber=1&{upload}", "a" * 5 * MIB)
        for wanted in ["bytes=0-10", "bytes=1-", "bytes=0-9"]:
            source = {"x-amz-copy-source": "bucket/d/1", "x-amz-copy-source-range": wanted}
            ask("PUT", f"/bucket/parts?partNumber=2&{upload}", "", source)
        for query in ["", "max-parts=1&", "max-parts=0&", "part-number-marker=1&"]:
            ask("GET", f"/bucket/parts?{query}{upload}")
        ask("GET", "/bucket?prefix=parts&uploads=")
        tags = [hashlib.md5(data).hexdigest() for data in (b"a" * 5 * MIB, b"0123456789")]
        parts = [
            f'<Part><ETag>"{tag}"</ETag><PartNumber>{n}</PartNumber></Part>' for n, tag in enumerate(tags, 1)
        ]
        document = f"<CompleteMultipartUpload>{''.join(parts)}</CompleteMultipartUpload>"
        for body in [document] if algorithm else ask.variants(document):
            ask("POST", f"/bucket/parts?{upload}", body)


def listings(ask: Asker) -> None:
    choices = {
        "continuation-token": ["ZC8x", "", "!"],
        "delimiter": ["/", "\r"],
        "encoding-type": ["url"],
        "fetch-owner": ["true"],
        **{name: ["0", "1", "3"] for name in ("max-keys", "max-uploads")},
        **{name: ["a", "d/", "<", "\x01"] for name in ("prefix", "marker", "start-after", "key-marker")},
    }
    for kind, own in [
        ({}, "marker max-keys"),
        ({"list-type": "2"}, "continuation-token fetch-owner start-after max-keys"),
        ({"uploads": ""}, "key-marker max-uploads"),
    ]:
        for _ in range(100):
            names = [
                it for it in f"delimiter encoding-type prefix {own}".split() if ask.random.random() < 0.4
            ]
            query = kind | {name: ask.random.choice(choices[name]) for name in names}
            ask("GET", f"/bucket?{urlencode(sorted(query.items()), quote_via=quote)}")


def documents(ask: Asker) -> None:
    for body in ask.variants(RULES):
        if not ask("PUT", "/bucket?cors=", body):
            ask("GET", "/bucket?cors=")
    for body in ask.variants(SETTINGS):
        ask("PUT", "/bucket", body)
    many = [f"<Delete>{'<Object><Key>k</Key></Object>' * count}</Delete>" for count in (1000, 1001, 1002)]
    for body in ask.variants(BATCH) + many:
        ask("POST", "/bucket?delete=", body)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, running(Path(folder), "--hosts=1", "--tenants=1") as fleet:
        asker = Asker(Store(fleet, fleet.tenants[0]))
        for requests in (objects, uploads, listings, documents):
            requests(asker)
