//! A Redis conversation: however its owners are lost, each request gets one true reply, in order.

pub use keelbox_resp::check_conversation as check;

/// Each pair of bytes chooses what happens next, and how much of it.
pub fn examples() -> Vec<Vec<u8>> {
    let choices = |step: u32| (0..400).map(move |at: u32| (at * at * step / 7 + at) as u8).collect();
    [3, 11, 29, 101].map(choices).into()
}
