//! Reading a file of the log, past whatever damage it has.
//!
//! Damage hides only the records that it is in. The header is believed only if it passes its check, and
//! the first record does not gainsay it. Otherwise records are found by their shape alone, whatever their epoch:
//! to replay an old one is needless, but never wrong.

use std::{io, ops::Range};

use keelbox_machine::File;
use memchr::memmem::Finder;

use super::file::{
    Entry, Epoch, FILE_HEADER_BYTES, MAX_FILE_BYTES, MAX_RECORD_BYTES, RECORD_HEADER_BYTES, START_BYTES,
    VERSION, epoch_of,
};

/// A window of the file is read at once, and has room for a whole record from anywhere in its first half.
const WINDOW_BYTES: usize = 2 * (RECORD_HEADER_BYTES + MAX_RECORD_BYTES);
/// What is given up around a place that cannot be read.
const BLOCK_BYTES: usize = 4096;

/// What a file was found to hold.
#[derive(Default)]
pub(super) struct Reading {
    /// Where the whole records lie, but for those with unreadable bytes.
    pub records: Vec<Range<u64>>,
    pub damaged_places: u64,
    /// An offset in each block that could not be read, so that the file may hold more.
    pub unreadable: Vec<(u64, io::Error)>,
}

/// Blocking. Passes on the entries of each whole record, wherever it lies. A file of a later version is an error, so
/// that it is kept. One whose records have this version's shape is taken to have a damaged header.
pub(super) fn read(file: &dyn File, mut each: impl FnMut(Vec<Entry>)) -> io::Result<Reading> {
    let (mut reading, size) = (Reading::default(), file.size()?.min(MAX_FILE_BYTES));
    if size < START_BYTES as u64 {
        return Ok(reading);
    }
    let start = read_window(file, 0, START_BYTES, &mut reading);
    let finder = start.first_chunk().and_then(epoch_of).map(|epoch| Finder::new(&epoch).into_owned());
    reading.damaged_places += u64::from(finder.is_none());
    // Where the search goes on, and where the next record lies if nothing is damaged.
    let (mut offset, mut expected) = (FILE_HEADER_BYTES as u64, FILE_HEADER_BYTES as u64);
    let (mut has_records, mut is_last_torn) = (false, false);
    while offset < size {
        let window =
            read_window(file, offset, (size - offset).min(WINDOW_BYTES as u64) as usize, &mut reading);
        let searched = if window.len() < WINDOW_BYTES { window.len() } else { WINDOW_BYTES / 2 };
        let next_from = |at: usize| match &finder {
            Some(finder) => finder.find(&window[at..]).map(|ahead| at + ahead),
            None => Some(at),
        };
        let mut at = 0;
        while let Some(found) = next_from(at).filter(|&found| found < searched) {
            let Some((entries, len)) = parse_record(&window[found..]) else {
                is_last_torn = finder.is_some();
                at = found + 1;
                continue;
            };
            each(entries);
            let record = offset + found as u64..offset + (found + len) as u64;
            reading.damaged_places += u64::from(record.start != expected);
            (at, expected, is_last_torn) = (found + len, record.end, false);
            has_records = true;
            // Zeros in place of a chunk's bytes still parse.
            let is_within = |&(at, _): &(u64, _)| at < record.end && record.start < block_end(at);
            match reading.records.last_mut() {
                _ if reading.unreadable.iter().any(is_within) => {}
                Some(last) if last.end == record.start => last.end = record.end,
                _ => reading.records.push(record),
            }
        }
        offset += at.max(searched) as u64;
    }
    let is_end_unreadable = reading.unreadable.iter().any(|&(offset, _)| offset >= expected);
    reading.damaged_places += u64::from(is_last_torn || is_end_unreadable);
    if start[0] > VERSION && !has_records && reading.unreadable.is_empty() {
        let why = format!("it has format version {}, not {VERSION}", start[0]);
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    Ok(reading)
}

/// Blocking. Writes zeros over records, in a file that is kept for the sake of others.
pub(super) fn erase(file: &dyn File, records: &[Range<u64>]) -> io::Result<()> {
    let zeros = vec![0; 64 * BLOCK_BYTES];
    for record in records {
        for offset in record.clone().step_by(zeros.len()) {
            file.write_at(&zeros[..zeros.len().min((record.end - offset) as usize)], offset)?;
        }
    }
    Ok(())
}

fn block_end(offset: u64) -> u64 {
    (offset + 1).next_multiple_of(BLOCK_BYTES as u64)
}

/// Blocks that cannot be read are taken as zeros.
fn read_window(file: &dyn File, offset: u64, len: usize, reading: &mut Reading) -> Vec<u8> {
    let mut window = vec![0; len];
    if file.read_at(&mut window, offset).is_err() {
        let mut at = 0;
        while at < len {
            let position = offset + at as u64;
            let end = len.min((block_end(position) - offset) as usize);
            if let Err(error) = file.read_at(&mut window[at..end], position) {
                window[at..end].fill(0);
                reading.unreadable.push((position, error));
            }
            at = end;
        }
    }
    window
}

/// The entries and the length of the record that `bytes` start with. It does not look at the epoch.
fn parse_record(bytes: &[u8]) -> Option<(Vec<Entry<'_>>, usize)> {
    let length = u32::from_le_bytes(*bytes.get(size_of::<Epoch>()..)?.first_chunk()?) as usize;
    if !(1..=MAX_RECORD_BYTES).contains(&length) {
        return None;
    }
    let (entries, rest): (Vec<Entry>, _) =
        postcard::take_from_bytes(bytes[RECORD_HEADER_BYTES..].get(..length)?).ok()?;
    (rest.is_empty() && !entries.is_empty()).then_some((entries, RECORD_HEADER_BYTES + length))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    /// A version and then zeros, which is what a file becomes if it is cut to one byte while it is written.
    struct Zeros {
        size: u64,
        unread_bytes: AtomicUsize,
    }

    impl File for Zeros {
        fn reserve(&self, _: u64, _: u64) {}

        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
            let spend = |unread: usize| unread.checked_sub(buffer.len());
            self.unread_bytes
                .fetch_update(SeqCst, SeqCst, spend)
                .map_err(|_| io::Error::other("read too much"))?;
            buffer.fill(0);
            buffer[0] = if offset == 0 { VERSION } else { 0 };
            Ok(())
        }

        fn size(&self) -> io::Result<u64> {
            Ok(self.size)
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<()> {
            unreachable!("it is only read")
        }

        fn truncate(&self, _: u64) -> io::Result<()> {
            unreachable!("it is only read")
        }

        fn sync(&self) -> io::Result<()> {
            unreachable!("it is only read")
        }
    }

    #[test]
    fn a_damaged_length_does_not_have_a_terabyte_read() {
        let file = Zeros { size: 1 << 40, unread_bytes: (3 * MAX_FILE_BYTES as usize).into() };
        assert!(read(&file, |_| panic!("it has no entries")).unwrap().unreadable.is_empty());
    }

    #[test]
    fn a_file_whose_epoch_is_zeros_is_not_searched_again_from_every_byte() {
        let file = Zeros { size: 32 << 20, unread_bytes: (64 << 20).into() };
        let reading = read(&file, |_| panic!("it has no entries")).unwrap();
        assert!(reading.unreadable.is_empty());
    }
}
