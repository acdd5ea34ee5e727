//! Requests that this host says in a client's name.

#[derive(Clone, Default)]
pub struct Script {
    pub bytes: Vec<u8>,
    pub count: usize,
}

impl Script {
    pub fn of(words: &[impl AsRef<[u8]>]) -> Self {
        let mut script = Self::default();
        script.add(words);
        script
    }

    pub fn add(&mut self, words: &[impl AsRef<[u8]>]) {
        self.bytes.extend(format!("*{}\r\n", words.len()).bytes());
        for word in words.iter().map(AsRef::as_ref) {
            self.bytes.extend(format!("${}\r\n", word.len()).bytes());
            self.bytes.extend_from_slice(word);
            self.bytes.extend_from_slice(b"\r\n");
        }
        self.count += 1;
    }
}
