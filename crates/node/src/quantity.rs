//! Sizes and times as operators type them. One that could be meant in two ways is refused.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};

/// Nobody means a smaller number of bytes by a bare number. Zero is the same in any unit.
const LEAST_BARE_BYTES: u64 = 1 << 20;

pub fn parse_size(text: &str) -> Result<u64> {
    let text = text.trim();
    let size = text.parse::<bytesize::ByteSize>().ok().map(|size| size.0).filter(|&bytes| bytes < 1 << 63);
    let size = size.ok_or_else(|| anyhow!("expected a size under 8 EiB, such as 64MiB or 1.5GB"))?;
    let has_unit = text.ends_with(char::is_alphabetic);
    ensure!(
        has_unit || size >= LEAST_BARE_BYTES || text == "0",
        "{text} needs a unit: write {text}GiB, {text}MiB, or {text}B if you mean bytes"
    );
    Ok(size)
}

pub fn parse_time(text: &str) -> Result<Duration> {
    let text = text.trim();
    ensure!(
        !text.split(|letter: char| !letter.is_alphabetic()).any(|unit| unit == "M"),
        "M could be minutes or months: write min or months"
    );
    Ok(humantime::parse_duration(text)?)
}

/// A percentage, as a fraction. A bare number is refused, since 0.5 could be either.
pub fn parse_share(text: &str) -> Result<f64> {
    let percent = text.trim().strip_suffix('%').and_then(|number| number.trim().parse::<f64>().ok());
    let percent = percent.filter(|percent| (0.1..=100.0).contains(percent));
    Ok(percent.ok_or_else(|| anyhow!("expected a percentage from 0.1% to 100%, with its sign"))? / 100.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_is_a_percentage_with_its_sign() {
        assert_eq!(["25%", " 0.5 % ", "100%"].map(|text| parse_share(text).unwrap()), [0.25, 0.005, 1.0]);
        for text in ["", "%", "10", "0.1", "0%", "-5%", "101%", "nan%", "inf%", "50MB"] {
            assert!(parse_share(text).unwrap_err().to_string().contains("percentage"), "{text}");
        }
    }

    /// Whatever the case and the spaces, a quantity is refused or means what its unit's letters say.
    #[test]
    fn no_spelling_changes_a_quantity() {
        let spellings = |number: u64, unit: &'static str| {
            let cases = (0..1 << unit.len()).map(move |bits: u32| {
                let case = |(at, letter): (usize, char)| {
                    if bits >> at & 1 == 1 { letter.to_ascii_uppercase() } else { letter }
                };
                unit.chars().enumerate().map(case).collect::<String>()
            });
            cases.flat_map(move |unit| [format!("{number}{unit}"), format!(" {number} {unit}\n")])
        };
        for number in [1, 4, 30, 4096] {
            for (unit, seconds) in [("s", 1), ("m", 60), ("min", 60), ("h", 3600), ("d", 86_400)] {
                assert_eq!(parse_time(&format!("{number}{unit}")).unwrap().as_secs(), number * seconds);
                for text in spellings(number, unit) {
                    assert!(
                        parse_time(&text).map_or(true, |time| time.as_secs() == number * seconds),
                        "{text}"
                    );
                }
            }
            for (unit, bytes) in [("b", 1), ("kib", 1 << 10), ("mb", 1_000_000), ("gib", 1 << 30)] {
                spellings(number, unit)
                    .for_each(|text| assert_eq!(parse_size(&text).unwrap(), number * bytes));
            }
            assert!(parse_size(&number.to_string()).is_err() && parse_time(&number.to_string()).is_err());
        }
        assert_eq!(["0", "1048576"].map(|text| parse_size(text).unwrap()), [0, 1 << 20]);
        assert!(parse_size("0.5").is_err() && parse_time("1h 30M").is_err());
    }
}
