//! Requests that this host says in a client's name.

#[derive(Clone, Default)]
pub struct Script {
    pub bytes: Vec<u8>,
    pub count: usize,
}

impl Script {
    pub fn add(&mut self, words: &[impl AsRef<[u8]>]) {
        self.bytes.extend(format!("*{}\r\n", words.len()).bytes());
        for word in words.iter().map(AsRef::as_ref) {
            self.bytes.extend(format!("${}\r\n", word.len()).bytes());
            self.bytes.extend_from_slice(word);
            self.bytes.extend_from_slice(b"\r\n");
        }
        self.count += 1;
    }

    pub fn then(&self, next: &Self) -> Self {
        Self { bytes: [&self.bytes[..], &next.bytes].concat(), count: self.count + next.count }
    }
}

/// What an owner has answered of a `WATCH` or a transaction.
#[derive(Default)]
pub struct Unfinished {
    pub is_watching: bool,
    /// The commands after `MULTI`, if that has come.
    pub queue: Option<Script>,
}

impl Unfinished {
    /// What brings a connection to another owner this far. Nobody has watched the keys meanwhile, so they count as changed.
    pub fn script(&self) -> Script {
        let mut script = Script::default();
        if self.is_watching {
            script.add(&["KEELBOX.STALEWATCH"]);
        }
        let Some(queue) = &self.queue else { return script };
        script.add(&["MULTI"]);
        script.then(queue)
    }
}
