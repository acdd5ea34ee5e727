//! An input as an HTTP request.

/// Its body is all that follows the head.
pub fn request(input: &[u8]) -> Option<hyper::Request<&[u8]>> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(len) = head.parse(input).ok()? else { return None };
    let request = hyper::Request::builder().method(head.method?).uri(head.path?);
    let request =
        head.headers.iter().fold(request, |request, header| request.header(header.name, header.value));
    request.body(&input[len..]).ok()
}
