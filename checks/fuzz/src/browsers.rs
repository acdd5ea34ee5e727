//! Forms, their policies and CORS rules: a form does only what its policy allows, however its body is split.

use base64::{Engine, prelude::BASE64_STANDARD};
use keelbox_s3::fuzz::{allows_put, is_policy};

use crate::s3::parse;

const POLICY: &str = r#"{"expiration":"2027-01-05T14:00:00.000Z","conditions":[{"bucket":"bkt"},["starts-with","$key","up/"],["eq","$x-amz-meta-a","b"],["content-length-range",8,"10"]]}"#;
const SIGNATURE: &str = "GNGeTywFy2iQn9dxLYzbLmcOtoc=";
const RULES: &str = "<CORSConfiguration><CORSRule><ID>a</ID><AllowedOrigin>https://*.example.com</AllowedOrigin>\
    <AllowedMethod>PUT</AllowedMethod><AllowedHeader>x-*</AllowedHeader><ExposeHeader>ETag</ExposeHeader>\
    <MaxAgeSeconds>5</MaxAgeSeconds></CORSRule></CORSConfiguration>";
const PREFLIGHT: &str = "OPTIONS /bkt/k?X-Amz-Credential=t%2F20270105%2Fr%2Fs3%2Faws4_request HTTP/1.1\r\n\
    Origin: https://a\r\nAccess-Control-Request-Method: PUT\r\nAccess-Control-Request-Headers: a, b\r\n\r\n";

pub fn examples() -> Vec<Vec<u8>> {
    let fields = [
        ("key", "up/${filename}"),
        ("AWSAccessKeyId", "t"),
        ("x-amz-meta-a", "b"),
        ("policy", &BASE64_STANDARD.encode(POLICY)),
        ("signature", SIGNATURE),
        ("file\"; filename=\"c:\\a;b", "\r\n-\r\n--a\r"),
        ("submit", "Send"),
    ];
    let parts = fields.map(|(name, value)| {
        format!("--b\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n{value}\r\n")
    });
    let body = parts.concat() + "--b--\r\n";
    let head = "POST /bkt HTTP/1.1\r\nContent-Type: multipart/form-data; boundary=b\r\nContent-Length";
    let form = format!("{head}: {}\r\n\r\n{body}", body.len());
    let found = parse(form.as_bytes(), 1).expect("it is well signed");
    assert_eq!((&*found.target, &*found.data), ("PostObject bkt up/a;b", &b"\r\n-\r\n--a\r"[..]));
    assert!(
        is_policy(POLICY.as_bytes()) && allows_put(RULES.as_bytes(), "https://a.example.com") == Some(true)
    );
    [&*form, POLICY, RULES, PREFLIGHT].map(Vec::from).into()
}

pub fn check(input: &[u8]) {
    is_policy(input);
    assert!(
        allows_put(input, "gopher://elsewhere") != Some(true)
            || input.contains(&b'*')
            || input.contains(&b'&')
    );
    let whole = parse(input, usize::MAX);
    assert_eq!(whole, parse(input, 1 + input.len() % 7));
    let Some(found) = whole else { return };
    let is_allowed = found.target.starts_with("PostObject bkt up/") && (8..=10).contains(&found.data.len());
    assert!(is_allowed && found.amz_headers == ["x-amz-meta-a"], "{found:?}");
}
