//! Redis requests: the result does not depend on how the bytes are split, and memory stays within the limits.

use keelbox_resp::parser::{Limits, Parser, ProtocolError, Request};

/// Small, so that short inputs reach them.
const LIMITS: Limits = Limits { arguments: 6, argument_bytes: 40, request_bytes: 400, line_bytes: 64 };

pub fn examples() -> Vec<Vec<u8>> {
    let examples: [&[u8]; 4] = [
        b"\x03*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$5\r\nva\r\nl\r\n*2\r\n$3\r\nGET\r\n$0\r\n\r\n",
        b"\x01PING\r\n\r\nSET \"a \\x41\\n\" 'b\\'c'\n*0\r\n*-1\r\n",
        b"\x07*2\r\n$4\r\nECHO\r\n$41\r\n12345678901234567890123456789012345678901\r\nQUIT\r\n",
        b"\x02*7\r\n$1\r\na\r\n$1\r\nb\r\n$1\r\nc\r\n$1\r\nd\r\n$1\r\ne\r\n$1\r\nf\r\n$1\r\ng\r\nPING\r\n",
    ];
    examples.map(Vec::from).into()
}

/// The first byte is the size of the pieces in which the rest arrives.
pub fn check(input: &[u8]) {
    let Some((&piece_bytes, stream)) = input.split_first() else { return };
    let (whole, split) = (parse(stream, usize::MAX), parse(stream, usize::from(piece_bytes).max(1)));
    assert_eq!(whole, split);
}

fn parse(stream: &[u8], piece_bytes: usize) -> (Vec<Request>, Option<ProtocolError>) {
    let (mut parser, mut buffer, mut requests) = (Parser::default(), Vec::new(), Vec::new());
    for piece in stream.chunks(piece_bytes) {
        buffer.extend_from_slice(piece);
        let mut rest = &buffer[..];
        loop {
            match parser.next(&mut rest, &LIMITS) {
                Ok(Some(request)) => requests.push(request),
                Ok(None) => break,
                Err(error) => return (requests, Some(error)),
            }
            assert_ne!(requests.last(), Some(&Request::Words(Vec::new())));
        }
        assert!(rest.len() <= LIMITS.line_bytes + 2 && parser.held_bytes() <= LIMITS.request_bytes);
        buffer = rest.to_vec();
    }
    (requests, None)
}
