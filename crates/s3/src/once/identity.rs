//! Whether two requests are attempts of one call. No I/O.
//!
//! A new call that passes for a repeat is acknowledged and never run, which is worse than a repeat that runs again. So an id counts
//! only from a library whose ids are known to be unique, and even then only if the attempts' numbers and dates fit one call.

use serde::{Deserialize, Serialize};

/// These ask the system for each id's randomness, or cannot fork. The SDKs for C++ and Rust keep a generator that a fork copies.
const UNIQUE_IDS: [&str; 6] = ["boto3", "botocore", "aws-cli", "aws-sdk-js", "aws-sdk-go-v2", "rclone"];
const ANY_SDK: &str = "aws-sdk-";
/// The AWS Common Runtime adds this to the agent of the library whose requests it sends.
const CRT: &str = "CRTS3NativeClient";

/// How a library numbers a call's attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numbers {
    Rising,
    /// It signs one request afresh for each attempt.
    AllAlike,
}

/// `None` unless a request with these `User-Agent` and `x-amz-user-agent` headers has an id that no other call has.
pub fn known_library<'a>(agents: impl IntoIterator<Item = &'a str>) -> Option<Numbers> {
    let products = agents.into_iter().flat_map(str::split_ascii_whitespace);
    let (mut is_known, mut numbers) = (false, Numbers::Rising);
    for (name, _) in products.filter_map(|product| product.split_once('/')) {
        if UNIQUE_IDS.iter().any(|known| name.eq_ignore_ascii_case(known)) {
            is_known = true;
        } else if name == CRT {
            numbers = Numbers::AllAlike;
        } else if name.starts_with(ANY_SDK) {
            // An application may add any name to its SDK's.
            return None;
        }
    }
    is_known.then_some(numbers)
}

/// Which of its call's attempts a request says that it is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ordinal {
    /// From 1, or 0 if it does not say.
    number: u32,
    /// In seconds since the Unix epoch, by its client's clock.
    pub signed: u64,
}

impl Ordinal {
    /// `request` is its `amz-sdk-request` header.
    pub fn new(request: &str, signed: u64) -> Self {
        let number = request.split(';').find_map(|it| it.trim().strip_prefix("attempt=")?.parse().ok());
        Self { number: number.unwrap_or(0), signed }
    }

    /// Whether it can be of the same call as the attempt that `ran`.
    ///
    /// One that was signed no later always can, however its client counts. A held attempt is such a one. Were it another call's,
    /// with the same target and body, it would overlap the one that ran, and could have taken effect right beside it.
    /// So can one with another number, whatever its date, since any client's clock may be set back.
    pub fn fits(self, ran: Self, numbers: Numbers) -> bool {
        self.signed <= ran.signed || self.number != ran.number || numbers == Numbers::AllAlike
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_known_library_has_unique_ids() {
        for (agents, is_unique) in [
            (&["Boto3/1.45.11 md/Botocore#1.45.16 ua/2.1 os/linux#6.1 Botocore/1.45.16"][..], true),
            (&["my-application Botocore/1.45.16"], true),
            (&["aws-cli/2.31.0 md/awscrt#0.27.6 ua/2.1"], true),
            (&["Mozilla/5.0 (X11; Linux x86_64) Chrome/140.0", "aws-sdk-js/3.900.0 ua/2.1"], true),
            (&["aws-sdk-go-v2/1.39.0 ua/2.1 os/linux"], true),
            (&["rclone/v1.71.0"], true),
            (&["aws-sdk-cpp/1.11.920 ua/2.1 api/S3 lang/c++#C++11"], false),
            (&["aws-sdk-cpp/1.11.920 Boto3/1.45.11"], false),
            (&["rclone/v1.71.0", "aws-sdk-rust/1.3.8"], false),
            (&["aws-sdk-cpp/1.11.920 CRTS3NativeClient/0.1.x"], false),
            (&["CRTS3NativeClient/0.1.x"], false),
            (&["not-boto3/1.0 app/boto3 boto3"], false),
            (&[], false),
        ] {
            assert_eq!(known_library(agents.iter().copied()).is_some(), is_unique, "{agents:?}");
        }
    }

    #[test]
    fn only_a_later_request_with_the_same_number_can_be_another_calls() {
        let ran = Ordinal::new("ttl=20270110T140000Z; attempt=2; max=5", 100);
        let fits =
            |request| [99, 100, 101].map(|signed| Ordinal::new(request, signed).fits(ran, Numbers::Rising));
        assert_eq!(fits("attempt=1"), [true; 3]);
        assert_eq!(fits("attempt=2; max=5"), [true, true, false]);
        assert_eq!(fits("attempt=3; max=5"), [true; 3]);
    }
}
