//! Notices when the journal is stuck, as it is when one folder hangs, so that the other folders can go round it.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::time::Instant;

const PATIENCE: Duration = Duration::from_millis(500);

/// Watches items until their last `Arc` is dropped.
pub(super) struct Overdue<T> {
    watched: VecDeque<(Instant, Weak<T>)>,
    /// The item that was last found overdue.
    late: Weak<T>,
}

impl<T> Default for Overdue<T> {
    fn default() -> Self {
        Self { watched: VecDeque::new(), late: Weak::new() }
    }
}

impl<T> Overdue<T> {
    pub fn watch(&mut self, item: &Arc<T>) {
        self.watched.push_back((Instant::now(), Arc::downgrade(item)));
    }

    pub fn is_stuck(&self) -> bool {
        self.late.strong_count() > 0
    }

    /// If the oldest item is overdue, all that are watched. Each is returned once.
    pub fn take(&mut self) -> Vec<Arc<T>> {
        while self.watched.pop_front_if(|(_, item)| item.strong_count() == 0).is_some() {}
        match self.watched.front() {
            Some((since, oldest)) if since.elapsed() > PATIENCE => self.late = oldest.clone(),
            _ => return Vec::new(),
        }
        self.watched.drain(..).filter_map(|(_, item)| item.upgrade()).collect()
    }
}
