//! The memory of commits, counted once for as long as anything keeps them: a folder's buffer, the log's queue or a
//! link to a mirror.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;

/// Bytes that are part of a total until they are dropped.
pub(crate) struct Kept<T: AsRef<[u8]>> {
    bytes: T,
    total: Arc<AtomicU64>,
}

impl<T: AsRef<[u8]> + Send + 'static> Kept<T> {
    pub fn new(bytes: T, total: &Arc<AtomicU64>) -> Self {
        total.fetch_add(bytes.as_ref().len() as u64, Relaxed);
        Self { bytes, total: total.clone() }
    }

    /// They count until the last clone is dropped.
    pub fn share(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl Kept<Vec<u8>> {
    pub fn extend(&mut self, more: &[u8]) {
        self.total.fetch_add(more.len() as u64, Relaxed);
        self.bytes.extend_from_slice(more);
    }
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Kept<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

impl<T: AsRef<[u8]>> Drop for Kept<T> {
    fn drop(&mut self) {
        self.total.fetch_sub(self.as_ref().len() as u64, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_count_once_until_their_last_holder_lets_go() {
        let total = Arc::default();
        let mut kept = Kept::new(vec![0; 10], &total);
        kept.extend(&[0; 5]);
        let in_buffer = kept.share();
        let on_link = in_buffer.slice(..1);
        drop(in_buffer);
        assert_eq!(total.load(Relaxed), 15);
        drop(on_link);
        assert_eq!(total.load(Relaxed), 0);
    }
}
