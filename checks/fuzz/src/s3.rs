//! S3 requests: nobody without the secret can change what one does, and the result does not depend on how its body
//! is split. An XML document never yields more items than its limit.

use std::sync::LazyLock;

use keelbox_s3::fuzz::{Understood, count_items, understand};

const SECRET: &str = "secret";
const MAX_ITEMS: usize = 2;

/// Signed by botocore. The first two cover their bodies.
const REQUESTS: [&str; 3] = [
    "PUT /bkt/a HTTP/1.1\r\n\
     Host: h\r\n\
     X-Amz-Content-SHA256: 3a6eb0790f39ac87c94f3856b2dd2c5d110e6811602261a9a923d3bb23adc8b7\r\n\
     x-amz-meta-a: b\r\n\
     Content-Length: 4\r\n\
     X-Amz-Date: 20270105T111017Z\r\n\
     Authorization: AWS4-HMAC-SHA256 Credential=t/20270105/r/s3/aws4_request, SignedHeaders=content-length;host;x-amz-content-sha256;x-amz-date;x-amz-meta-a, Signature=8f61375a2eca79dabf18b109e70cdd93fb8e9b7c339968d1f8fb7af49e8a21dd\r\n\
     \r\n\
     data",
    "PUT /bkt/k?partNumber=1&uploadId=u HTTP/1.1\r\n\
     Host: h\r\n\
     X-Amz-Content-SHA256: STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER\r\n\
     x-amz-decoded-content-length: 4\r\n\
     x-amz-trailer: x-amz-checksum-crc32\r\n\
     X-Amz-Date: 20270105T111017Z\r\n\
     Authorization: AWS4-HMAC-SHA256 Credential=t/20270105/r/s3/aws4_request, SignedHeaders=host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-trailer, Signature=eca125465749aece5f389d66a40e62e7f92c463fae97760bb65a60b89217b5bf\r\n\
     \r\n\
     1;chunk-signature=f6b9184e76b61816f53b698560438475af1e5d8a349711ac1b47c233bcf723b3\r\n\
     d\r\n\
     3;chunk-signature=90303875386b17268474306926a659ca05a15cb814c1cfef5dfeffaa7b423ebe\r\n\
     ata\r\n\
     0;chunk-signature=9a97adddd1bcc35504f7e214d796c5bfa8bf6206e6c8bd07605d0dfce7e1218f\r\n\
     x-amz-checksum-crc32:rfPzYw==\r\n\
     x-amz-trailer-signature:a82f516c885413e8d6d9ddbfc56834e8365bceb127cf530d3243dcc18446dfbe\r\n\
     \r\n",
    "DELETE /bkt/k?x-amz-meta-a=b&X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=t%2F20270105%2Fr%2Fs3%2Faws4_request&X-Amz-Date=20270105T111017Z&X-Amz-Expires=3600&X-Amz-SignedHeaders=host&X-Amz-Signature=03623f463150359d329187c8028dd9453c177db1db5d3272011552dfab8807c0 HTTP/1.1\r\n\
     Host: h\r\n\
     \r\n",
];
const DOCUMENTS: [&str; 3] = [
    "<Delete><Object><Key>a<![CDATA[&]]>&#13;</Key></Object><Quiet>true</Quiet></Delete>",
    "<CompleteMultipartUpload><Part><ETag>&quot;a&quot;</ETag><PartNumber>1</PartNumber></Part><Part/>\
     </CompleteMultipartUpload>",
    "<?xml version='1.0'?><!-- c --><CreateBucketConfiguration xmlns='x'/>",
];

static MEANINGS: LazyLock<[Understood; 3]> = LazyLock::new(|| {
    REQUESTS.map(|request| parse(request.as_bytes(), usize::MAX).expect("it is well signed"))
});

pub fn examples() -> Vec<Vec<u8>> {
    assert!(DOCUMENTS.iter().all(|text| count_items(text.as_bytes(), MAX_ITEMS) != [None; 3]));
    REQUESTS.into_iter().chain(DOCUMENTS).map(Vec::from).collect()
}

pub fn check(input: &[u8]) {
    assert!(count_items(input, MAX_ITEMS).into_iter().flatten().all(|items| items <= MAX_ITEMS));
    let whole = parse(input, usize::MAX);
    assert_eq!(whole, parse(input, 1 + input.len() % 7));
    let Some(found) = whole else { return };
    let is_as_signed = |(number, signed): (usize, &Understood)| {
        (&found.target, &found.amz_headers, &found.limits)
            == (&signed.target, &signed.amz_headers, &signed.limits)
            && (number >= 2 || found.data == signed.data)
    };
    assert!(MEANINGS.iter().enumerate().any(is_as_signed), "{found:?}");
}

pub(crate) fn parse(input: &[u8], piece_bytes: usize) -> Option<Understood> {
    understand(crate::http::request(input)?, SECRET, piece_bytes)
}
