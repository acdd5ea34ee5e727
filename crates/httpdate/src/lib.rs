//! HTTP's dates, for any time that a clock can show.
//!
//! Whenever a `hyper` server is polled it formats the wall clock, even if it is told to send no date. The crate that it
//! does that with panics outside the years 1970 to 9999, and the host sets the clock. The workspace puts this in its place.

use std::{
    fmt,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use time::{OffsetDateTime, format_description::well_known::Rfc2822, macros::format_description};

const END_OF_9999: Duration = Duration::from_secs(253_402_300_799);

/// The nearest time that HTTP can write.
pub struct HttpDate(OffsetDateTime);

impl From<SystemTime> for HttpDate {
    fn from(time: SystemTime) -> Self {
        Self(time.clamp(UNIX_EPOCH, UNIX_EPOCH + END_OF_9999).into())
    }
}

impl fmt::Display for HttpDate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format = format_description!(
            "[weekday repr:short], [day] [month repr:short] [year] [hour]:[minute]:[second] GMT"
        );
        formatter.write_str(&self.0.format(format).map_err(|_| fmt::Error)?)
    }
}

pub fn parse_http_date(text: &str) -> Result<SystemTime, time::error::Parse> {
    OffsetDateTime::parse(text, &Rfc2822).map(SystemTime::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_time_has_a_date() {
        let text = |time| HttpDate::from(time).to_string();
        assert_eq!(text(UNIX_EPOCH - END_OF_9999), "Thu, 01 Jan 1970 00:00:00 GMT");
        assert_eq!(text(UNIX_EPOCH + 1000 * END_OF_9999), "Fri, 31 Dec 9999 23:59:59 GMT");
        let ordinary = UNIX_EPOCH + Duration::from_secs(1_800_000_000);
        assert_eq!(parse_http_date(&text(ordinary)), Ok(ordinary));
    }
}
