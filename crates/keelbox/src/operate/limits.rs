//! A tenant's limits, as the command line takes and shows them.

use std::num::NonZeroU64;

use anyhow::{Context, Result};
use keelbox_chain::{LimitsChange, TenantLimits};

use super::{parse_size, size};

#[derive(clap::Args)]
#[group(id = "limits")]
pub struct Flags {
    /// The most requests for each second, or `none`
    #[arg(long, value_name = "N", value_parser = parse_count, allow_negative_numbers = true)]
    requests: Option<Limit>,
    /// The most bytes for each second, in and out together, or `none`
    #[arg(long, value_name = "SIZE", value_parser = parse_traffic, allow_negative_numbers = true)]
    traffic: Option<Limit>,
    /// The most connections at once, or `none`
    #[arg(long, value_name = "N", value_parser = parse_count, allow_negative_numbers = true)]
    connections: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Limit(Option<NonZeroU64>);

impl Flags {
    pub fn change(&self) -> LimitsChange {
        LimitsChange {
            requests_per_second: self.requests.map(|it| it.0),
            traffic_bytes_per_second: self.traffic.map(|it| it.0),
            connections: self.connections.map(|it| it.0),
        }
    }
}

fn parse_count(text: &str) -> Result<Limit> {
    parse_with(text, |text| {
        let count = text.parse::<i64>().ok().and_then(|it| it.try_into().ok());
        count.context("expected a whole number, such as 1000, or `none`")
    })
}

fn parse_traffic(text: &str) -> Result<Limit> {
    parse_with(text, |text| {
        let size = text.strip_suffix("/s").unwrap_or(text);
        anyhow::ensure!(
            !size.ends_with('b'),
            "a small b could mean bits: give bytes, with a capital B, such as 12.5MB/s for 100 megabits"
        );
        parse_size(size)
    })
}

fn parse_with(text: &str, parse: impl Fn(&str) -> Result<u64>) -> Result<Limit> {
    if text.trim().eq_ignore_ascii_case("none") {
        return Ok(Limit(None));
    }
    let limit = NonZeroU64::new(parse(text.trim())?);
    Ok(Limit(Some(
        limit.context("it must be above 0; `none` lifts a limit, and `tenant suspend` stops a tenant")?,
    )))
}

pub fn describe(limits: &TenantLimits) -> String {
    let parts = [
        limits.requests_per_second.map(|it| format!("{it} requests/s")),
        limits.traffic_bytes_per_second.map(|it| format!("{}/s", size(it.get()))),
        limits.connections.map(|it| format!("{it} connections")),
    ];
    if limits.is_empty() { "none".into() } else { Vec::from_iter(parts.into_iter().flatten()).join(", ") }
}
