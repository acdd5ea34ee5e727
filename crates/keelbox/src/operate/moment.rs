//! Moments as operators type and read them. They are milliseconds since 1970.

use anyhow::{Result, anyhow, bail, ensure};
use jiff::{Timestamp, civil::DateTime, fmt::temporal::DateTimeParser, tz::Disambiguation};

/// How far this machine's clock may be behind the ledger's.
const SKEW_MILLIS: i64 = 5 * 60_000;

/// One with no zone is refused, since a wrong guess could give data from after the mistake that is being undone.
pub fn parse(text: &str) -> Result<u64> {
    let (text, now) = (text.trim(), Timestamp::now().as_millisecond());
    let millis = match text.strip_suffix("ago") {
        Some(span) => now.saturating_sub(keelbox_node::parse_time(span)?.as_millis().try_into()?),
        None if text == "now" => now,
        None => {
            let upper = text.to_ascii_uppercase().replace("UTC", "Z").replace("GMT", "Z");
            let joined = upper.replace(" Z", "Z").replace(" +", "+").replace(" -", "-");
            match (joined.parse::<Timestamp>(), text.parse::<DateTime>()) {
                // Nobody writes an offset after a bare hour, and `14-20` is a way to write 14:20.
                (Ok(_), _)
                    if joined.rsplit_once(['T', ' ']).is_some_and(|(_, time)| time.find('-') == Some(2)) =>
                {
                    bail!("write a time such as 2027-01-05T14:20:00Z, with colons and a zone")
                }
                (Ok(time), _) => time.as_millisecond(),
                _ if text.contains('[') => {
                    // When the clocks change, an hour comes twice or not at all.
                    let zoned =
                        DateTimeParser::new().disambiguation(Disambiguation::Reject).parse_zoned(text);
                    let advice =
                        |cause| anyhow!("write an offset such as +01:00 in place of the zone ({cause})");
                    zoned.map_err(advice)?.timestamp().as_millisecond()
                }
                (_, Ok(civil)) => {
                    bail!("it names no time zone: write {civil}Z for UTC, or add an offset such as +01:00")
                }
                (Err(cause), _) => {
                    bail!("write a time such as 2027-01-05T14:00:00Z, or \"10min ago\" ({cause})")
                }
            }
        }
    };
    ensure!(millis <= now + SKEW_MILLIS, "that is in the future: it is now {}", show(now as u64));
    millis.try_into().map_err(|_| anyhow!("that is before 1970"))
}

/// By this machine's clock.
pub fn now() -> u64 {
    Timestamp::now().as_millisecond().try_into().unwrap_or_default()
}

pub fn show(millis: u64) -> String {
    let time = millis.try_into().ok().and_then(|millis| Timestamp::from_millisecond(millis).ok());
    format!("{:.3}", time.unwrap_or(Timestamp::MAX))
}

#[test]
fn a_moment_means_what_was_typed_or_is_refused() {
    for typed in [
        "2026-01-05T14:00:00Z",
        " 2026-01-05t14:00:00.000z\n",
        "2026-01-05 14:00Z",
        "2026-01-05 14:00:00 UTC",
        "2026-01-05T15:00:00+01:00",
        "2026-01-05 09:00:00 -0500",
        "2026-01-05T15:00[Europe/Paris]",
    ] {
        assert_eq!(show(parse(typed).unwrap()), "2026-01-05T14:00:00.000Z", "{typed}");
    }
    assert!((600_000..660_000).contains(&parse("10 minutes ago").unwrap().abs_diff(parse("now").unwrap())));
    for (typed, cause) in [
        ("2026-01-05 14:00", "2026-01-05T14:00:00Z"),
        ("2026-01-05", "no time zone"),
        ("2026-02-30T14:00:00Z", "day"),
        ("2025-10-26T02:30[Europe/Paris]", "in place of the zone"),
        ("2026-01-05T15:00[Europe/Nowhere]", "in place of the zone"),
        ("05/01/2026", "such as"),
        ("14:00", "such as"),
        ("2026-01-05T02-20", "colons"),
        ("2026-01-05 02-20", "colons"),
        ("2026-01-05 14:00 UTC+1", "such as"),
        ("10M ago", "minutes or months"),
        ("2926-01-05T14:00:00Z", "future"),
        ("1926-01-05T14:00:00Z", "1970"),
    ] {
        let error = parse(typed).unwrap_err().to_string();
        assert!(error.contains(cause), "{typed}: {error}");
    }
}
