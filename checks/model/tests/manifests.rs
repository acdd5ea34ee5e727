//! The writers of an archive erase no point, and each planted flaw is found to.

use keelbox_model::{
    manifests::{Budget, Flaw, Manifests, POINTS_ARE_KEPT},
    search,
};

fn assert_needs(writers: usize, budget: Budget, flaws: &[Flaw]) {
    for &flaw in flaws {
        search(Manifests { writers, budget, flaw: Some(flaw) }, 1).assert_breaks(POINTS_ARE_KEPT);
    }
}

/// B828.
#[test]
fn late_and_repeated_requests_erase_nothing() {
    let budget = Budget { commits: 4, mends: 1, repeats: 1, put_backs: 0 };
    search(Manifests { writers: 2, budget: Budget { commits: 3, ..budget }, flaw: None }, 2).assert_sound();
    assert_needs(2, budget, &[Flaw::NoListingAfterRead, Flaw::NoListingAfterWrite]);
}

const PUT_BACK: Budget = Budget { commits: 3, mends: 2, repeats: 0, put_backs: 1 };

/// B829.
#[test]
fn one_writer_loses_no_point_in_a_store_that_is_put_back() {
    search(Manifests { writers: 1, budget: PUT_BACK, flaw: None }, 1).assert_sound();
    assert_needs(1, PUT_BACK, &[Flaw::TrustsTheHighest, Flaw::TrustsItsPacks]);
}

/// B1060.
#[test]
fn two_writers_lose_no_point_in_a_store_that_is_put_back() {
    search(Manifests { writers: 2, budget: PUT_BACK, flaw: None }, 2).assert_sound();
    assert_needs(2, PUT_BACK, &[Flaw::TrustsItsBase]);
}
