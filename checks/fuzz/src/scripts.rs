//! What scripts and their sandboxes parse. The first byte chooses the parser.
//!
//! Lua itself is left out: it is a library's, and is free to abort its sandbox.

use keelbox_script::{End, decode_report, evaluate};

/// Each gets the input, whole and split at its first `|`, and gets it as every call's reply too.
const CHECKS: [&str; 4] = [
    // What has been encoded once comes back the same.
    "local ok, text = pcall(function() return cjson.encode(cjson.decode(ARGV[1])) end)
     assert(not ok or same(cjson.decode(text), cjson.decode(cjson.encode(cjson.decode(text)))))
     assert(cjson.decode(cjson.encode(ARGV[1])) == ARGV[1])",
    "local ok, value = pcall(function() return cmsgpack.unpack(cmsgpack.pack((cmsgpack.unpack(ARGV[1])))) end)
     assert(not ok or #cmsgpack.pack(value) == #cmsgpack.pack(cmsgpack.unpack(cmsgpack.pack(value))))
     assert(cmsgpack.unpack(cmsgpack.pack(ARGV[1])) == ARGV[1])",
    // It reads no further than the data, and as far as the format says.
    "local got, has_size, size = {pcall(struct.unpack, ARGV[2], ARGV[3])}, pcall(struct.size, ARGV[2])
     assert(not got[1] or got[#got] <= #ARGV[3] + 1 and (not has_size or got[#got] == size + 1))
     assert(not (got[1] and has_size) or #struct.pack(ARGV[2], unpack(got, 2)) == size)",
    "redis.setresp(3) return select(2, pcall(redis.pcall, 'any'))",
];
const SAME: &str = "local function same(a, b)
    if type(a) ~= 'table' or type(b) ~= 'table' then return a == b end
    for key, value in pairs(a) do if not same(value, b[key]) then return false end end
    for key in pairs(b) do if a[key] == nil then return false end end
    return true
end ";

pub fn check(input: &[u8]) {
    let Some((choice, input)) = input.split_first() else { return };
    let (before, after) = input.split_at(input.iter().position(|byte| *byte == b'|').unwrap_or(0));
    match usize::from(choice % 6) {
        4 => assert!(decode_report(input).is_none_or(|bytes| bytes < input.len())),
        5 => {
            let first = input.split(|byte| *byte == b'\n').next().unwrap_or_default();
            let (end, said) = evaluate(&[b"#!", first, b"\nreturn 1"].concat(), &[], b"");
            assert!(end == End::Uncompiled || said == b":1\r\n");
        }
        index => {
            let (end, said) =
                evaluate([SAME, CHECKS[index]].concat().as_bytes(), &[input, before, after], input);
            assert!(matches!(end, End::Returned | End::ReturnedError), "{}", said.escape_ascii());
        }
    }
}

pub fn examples() -> Vec<Vec<u8>> {
    let examples: [(u8, &[u8]); 8] = [
        (0, br#"{"a": [1, -2.5e3, true, null, {}], "b\n": "\u00e9\ud83d\ude00", "c": [0x1f, +1, 1.]}"#),
        (0, b"[nan, -Infinity, 1e308, 1e-320]"),
        (1, b"\x83\xa1a\x93\x01\xd1\xff\x00\xcb\x3f\xb9\x99\x99\x99\x99\x99\x9a\x02\xdc\x00\x02\xc0\xc3\xd9\x01b\xcf\xff\0\0\0\0\0\0\0"),
        (2, b">!4 b i3 x H <d f c2 L|0123456789abcdefghijklmnopqrstuvwxyz0123456789"),
        (2, b"x B c0 s I16|\x02abcd\0efghijklmnopqrstuvwxyz"),
        (3, b"*7\r\n:1\r\n$1\r\na\r\n$-1\r\n%1\r\n+OK\r\n,1.5\r\n~1\r\n-ERR no\r\n=5\r\ntxt:a\r\n_\r\n"),
        (4, b"\x02\x00\x01\x01\x07\x03\0\0\0get\x01\0\0\0k"),
        (5, b"lua flags=no-writes,allow-oom"),
    ];
    examples.map(|(choice, input)| [&[choice], input].concat()).into()
}
