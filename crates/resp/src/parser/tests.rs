use proptest::{collection::vec, prelude::*};

use super::*;

const TINY: Limits = Limits { arguments: 4, argument_bytes: 20, request_bytes: 250, line_bytes: 40 };

/// Feeds `stream` in pieces of `piece` bytes, checking the bounds on memory as it goes.
fn parse(stream: &[u8], piece: usize) -> (Vec<Request>, Option<ProtocolError>) {
    let (mut parser, mut buffer, mut requests) = (Parser::default(), Vec::new(), Vec::new());
    for piece in stream.chunks(piece) {
        buffer.extend_from_slice(piece);
        let mut input = &buffer[..];
        loop {
            match parser.next(&mut input, &TINY) {
                Ok(Some(request)) => requests.push(request),
                Ok(None) => break,
                Err(error) => return (requests, Some(error)),
            }
        }
        assert!(input.len() < TINY.line_bytes && parser.held_bytes() <= TINY.request_bytes);
        buffer = input.to_vec();
    }
    (requests, None)
}

fn words(words: &[&'static [u8]]) -> Request {
    Request::Words(words.iter().copied().map(Bytes::from_static).collect())
}

#[test]
fn blank_lines_and_empty_arrays_are_not_requests() {
    assert_eq!(parse(b"\r\n\n  \r\n*0\r\n*-1\r\nPING\r\n", 1), (vec![words(&[b"PING"])], None));
}

#[test]
fn inline_words_may_be_quoted() {
    let expected = words(&[b"set", b"a b\n\xff\"xg", b"it's \\n", b""]);
    assert_eq!(parse(b"set \"a b\\n\\xff\\\"\\xg\"  'it\\'s \\n' ''\n", 3), (vec![expected], None));
}

#[test]
fn a_broken_stream_names_its_fault() {
    let cases: [(&[u8], _); 11] = [
        (b"*x\r\n", ProtocolError::Count),
        (b"*1\n", ProtocolError::Count),
        (b"*2147483648\r\n", ProtocolError::Count),
        (&[b'*'; 32], ProtocolError::Count),
        (b"*1\r\n*1\r\n", ProtocolError::NotAString(b'*')),
        (b"*1\r\n$-1\r\n", ProtocolError::Length),
        (b"*1\r\n$536870913\r\n", ProtocolError::Length),
        (b"*1\r\n$1\r\nab\r\n", ProtocolError::Terminator),
        (&[b'a'; 40], ProtocolError::LongLine),
        (b"get \"a\r\n", ProtocolError::Quotes),
        (b"get 'a'b\r\n", ProtocolError::Quotes),
    ];
    for (stream, error) in cases {
        assert_eq!(parse(stream, 1), (vec![], Some(error)), "{}", stream.escape_ascii());
    }
}

#[test]
fn an_oversized_request_is_refused_before_its_body_arrives() {
    assert_eq!(parse(b"*2\r\n$1\r\na\r\n$500000000\r\n", 1).0, [Request::TooLarge(Excess::ArgumentBytes)]);
    assert_eq!(parse(b"*2000000000\r\n", 1).0, [Request::TooLarge(Excess::Arguments)]);
}

proptest! {
    #[test]
    fn each_array_gives_one_request_however_it_is_cut(
        arrays in vec(vec(vec(any::<u8>(), 0..23), 1..6), 0..8),
        piece in 1..100_usize,
    ) {
        let mut stream = Vec::new();
        for array in &arrays {
            stream.extend(format!("*{}\r\n", array.len()).bytes());
            for string in array {
                stream.extend([format!("${}\r\n", string.len()).as_bytes(), string, b"\r\n"].concat());
            }
        }
        let (requests, error) = parse(&stream, piece);
        prop_assert_eq!((requests.len(), error), (arrays.len(), None));
        for (request, array) in requests.iter().zip(&arrays) {
            let bytes: usize = array.iter().map(|string| string.len() + ARGUMENT_OVERHEAD_BYTES).sum();
            let fits = bytes <= TINY.request_bytes && array.iter().all(|string| string.len() <= TINY.argument_bytes);
            match request {
                Request::Words(words) => prop_assert!(fits && words == array),
                Request::TooLarge(_) => prop_assert!(!fits),
            }
        }
    }

    #[test]
    fn noise_parses_the_same_whole_and_byte_by_byte(stream in "([*$][-0-3]{1,2}\r\n|\r\n|[a-c \"'\\\\x0]{1,4}){0,30}") {
        prop_assert_eq!(parse(stream.as_bytes(), 1), parse(stream.as_bytes(), usize::MAX));
    }
}
