//! Segments that stay readable after their removal, for the transfers that outlast a generation.
//!
//! Whoever removes a segment first opens it for its borrowers, so a borrower that is slow to run loses nothing.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, Weak},
};

use keelbox_chain::SegmentId;
use keelbox_machine::File;

use super::Folder;

pub(super) type Loans = BTreeMap<SegmentId, Vec<Weak<Loan>>>;

/// It takes no descriptor until it has been [opened](Folder::open_loan).
pub struct Loan {
    segment: SegmentId,
    file: OnceLock<Arc<dyn File>>,
}

impl Loan {
    pub fn file(&self) -> Option<Arc<dyn File>> {
        self.file.get().cloned()
    }
}

impl Folder {
    /// No I/O.
    pub fn lend(&self, segment: SegmentId) -> Arc<Loan> {
        let loan = Arc::new(Loan { segment, file: OnceLock::new() });
        let all = &mut *self.0.loans.lock();
        let loans = all.entry(segment).or_default();
        loans.retain(|it| it.strong_count() > 0);
        loans.push(Arc::downgrade(&loan));
        loan
    }

    /// Opens the loan's file, which then outlasts its removal by another process too. If that fails, it can be read only for
    /// as long as it keeps its name.
    pub fn open_loan(&self, loan: &Loan) {
        if loan.file.get().is_none()
            && let Ok(Some(file)) = self.view(loan.segment)
        {
            loan.file.get_or_init(|| file);
        }
    }

    /// For segments that are about to be removed.
    pub(super) fn open_loans(&self, segments: &[SegmentId]) {
        for segment in segments {
            let loans = self.0.loans.lock().remove(segment).unwrap_or_default();
            loans.iter().filter_map(Weak::upgrade).for_each(|loan| self.open_loan(&loan));
        }
    }
}
