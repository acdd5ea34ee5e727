//! Which folders a sweep syncs, and which stay behind the log. No I/O.
//!
//! A folder's sync costs the disk about the same however few bytes it has, so it pays to wait. What a restart replays
//! and what the buffers hold both grow with that wait, and each has a limit here. Nothing here decides safety.

/// The most closed files that may wait for their folders. At 2 s each, that is less than the 30 s after which Linux
/// would write an owner's bytes by itself.
pub(super) const MOST_WAITING_FILES: usize = 11;

/// What one folder has in the closed files.
#[derive(Clone, Copy)]
pub(super) struct Debt {
    /// How many files have been closed after the first that it is in.
    pub age: usize,
    pub buffered_bytes: u64,
    pub may_lag: bool,
}

/// How many of the newest closed files may wait, given their lengths with the newest first.
pub(super) fn waiting_files(lengths: &[u64], limit_bytes: u64) -> usize {
    // Those that are yet to come will be like the newest.
    let lengths = lengths.iter().chain(lengths.first().into_iter().cycle()).take(MOST_WAITING_FILES);
    let left = lengths.scan(limit_bytes, |left, &length| left.checked_sub(length).map(|rest| *left = rest));
    left.count()
}

/// Whether each folder is due, if so many `files` may wait and the others may buffer `limit_bytes` between them.
pub(super) fn choose(debts: &[Debt], files: usize, limit_bytes: u64) -> Vec<bool> {
    let mut is_due = Vec::from_iter(debts.iter().map(|it| !it.may_lag || it.age >= files));
    let mut lagging = Vec::from_iter((0..debts.len()).filter(|&it| debts[it].may_lag));
    // Each sweep takes its share of the oldest, or folders that began together would fall due together for ever.
    lagging.sort_by_key(|&it| std::cmp::Reverse(debts[it].age));
    lagging.iter().take(lagging.len().div_ceil(files + 1)).for_each(|&it| is_due[it] = true);
    lagging.retain(|&it| !is_due[it]);
    lagging.sort_by_key(|&it| debts[it].buffered_bytes);
    let mut bytes = 0;
    for it in lagging {
        bytes += debts[it].buffered_bytes;
        is_due[it] = bytes > limit_bytes;
    }
    is_due
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fewer_files_wait_when_they_are_long() {
        assert_eq!(waiting_files(&[1], 160), MOST_WAITING_FILES);
        assert_eq!(waiting_files(&[65], 160), 2);
        assert_eq!(waiting_files(&[10, 100, 60, 1], 160), 2);
        assert_eq!((waiting_files(&[161], 160), waiting_files(&[], 160)), (0, 0));
    }

    #[test]
    fn the_overdue_the_oldest_and_the_largest_are_due() {
        let debt = |age, buffered_bytes| Debt { age, buffered_bytes, may_lag: true };
        let only_copy = Debt { may_lag: false, ..debt(0, 1) };
        let debts = [debt(0, 1), debt(2, 1), debt(1, 9), debt(1, 5), only_copy];
        assert_eq!(choose(&debts, 3, 100), [false, true, false, false, true]);
        assert_eq!(choose(&debts, 3, 10), [false, true, true, false, true]);
        assert_eq!(choose(&debts, 1, 100), [false, true, true, true, true]);
        assert_eq!(choose(&debts, 0, 100), [true; 5]);
    }
}
