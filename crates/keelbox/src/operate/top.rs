//! `keelbox top`: every host's metrics, as rates and waits over the last moment.

mod clients;

use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use console::Term;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::rt::TokioIo;
use keelbox_admin::Admin;
use keelbox_fleet::{Access, Node, client_tls, port};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::{size, status};
use crate::output::{self, say};

const SCRAPE_DEADLINE: Duration = Duration::from_secs(2);
const MAX_METRICS_BYTES: usize = 4 << 20;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  keelbox --config admin.toml top
  keelbox --config admin.toml top --frames 1 --interval 10s

QUEUE, SYNC and PUBLISH are the mean waits of a commit, in milliseconds. Hosts in trouble come first,
then the busiest. P50 and P99 are upper bounds on the waits of all hosts' clients.")]
pub struct Args {
    /// The time between two frames
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = keelbox_node::parse_time)]
    interval: Duration,
    /// Stop after this many frames
    #[arg(long, value_name = "N")]
    frames: Option<NonZeroUsize>,
}

/// One host's samples, by their names without the `keelbox_` prefix.
struct Scrape {
    at: Instant,
    samples: BTreeMap<String, f64>,
}

impl Scrape {
    fn get(&self, name: &str) -> f64 {
        self.samples.get(name).copied().unwrap_or_default()
    }

    /// A counter that fell belongs to a restarted process.
    fn rate(&self, before: &Self, name: &str) -> f64 {
        ((self.get(name) - before.get(name)) / (self.at - before.at).as_secs_f64()).max(0.0)
    }

    /// The names that begin with `start`, each with the label's value that follows.
    fn series<'a>(&'a self, start: &str) -> impl Iterator<Item = (&'a str, &'a str)> {
        self.samples
            .keys()
            .filter_map(move |name| Some((&**name, name.strip_prefix(start)?.split_once('"')?.0)))
    }

    fn tenants_in_trouble(&self) -> f64 {
        let states =
            self.samples.iter().filter(|(name, _)| name.starts_with("tenants{") && !name.contains("serving"));
        states.fold(0.0, |sum, (_, count)| sum + count)
    }
}

pub async fn run(admin: &Admin, access: &Access, args: &Args) -> Result<()> {
    let tls = TlsConnector::from(client_tls(&access.folder().join("ca.pem"))?);
    let scrape = async |host| tokio::time::timeout(SCRAPE_DEADLINE, scrape(&tls, host)).await.ok()?.ok();
    let scrape_all = || futures::future::join_all(access.hosts.iter().map(scrape));
    let (terminal, mut before) = (Term::stdout(), scrape_all().await);
    for _ in 0..args.frames.map_or(usize::MAX, NonZeroUsize::get) {
        tokio::time::sleep(args.interval).await;
        let (now, mut ledger, unlisted) =
            tokio::join!(scrape_all(), admin.ledger_status(), admin.unlisted_hosts());
        status::name_machines(&mut ledger, &access.replicas);
        let unlisted = status::names(status::UNLISTED, unlisted.iter().map(|host| host.as_str()).collect());
        let frame = format!(
            "Ledger   {}\n{}",
            status::ledger_summary(&ledger),
            frame(&access.hosts, &before, &now, &unlisted)
        );
        match terminal.size_checked() {
            Some((rows, _)) => {
                terminal.clear_screen()?;
                frame.lines().take(usize::from(rows).saturating_sub(1)).for_each(|line| say!("{line}"));
            }
            None => terminal.write_line(&(frame + "\n"))?,
        }
        before = now;
    }
    Ok(())
}

async fn scrape(tls: &TlsConnector, host: &Node) -> Result<Scrape> {
    let socket = TcpStream::connect(host.advertised(port::METRICS)).await?;
    let stream = tls.connect(host.address.clone().try_into()?, socket).await?;
    let (mut requests, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let response =
        requests.send_request(hyper::Request::get("/metrics").body(Empty::<Bytes>::new())?).await?;
    let body = Limited::new(response.into_body(), MAX_METRICS_BYTES).collect().await;
    let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
    let sample = |line: &str| {
        let (name, value) = line.strip_prefix("keelbox_")?.rsplit_once(' ')?;
        // A bucket's bound comes last here, like any label that `top` goes by.
        let name = match name
            .split_once("{le=")
            .and_then(|(name, labels)| Some((name, labels.split_once(',')?)))
        {
            Some((name, (bound, others))) => format!("{name}{{{},le={bound}}}", others.trim_end_matches('}')),
            None => name.to_owned(),
        };
        Some((name, value.parse().ok()?))
    };
    Ok(Scrape { at: Instant::now(), samples: str::from_utf8(&body)?.lines().filter_map(sample).collect() })
}

fn frame(hosts: &[Node], before: &[Option<Scrape>], now: &[Option<Scrape>], unlisted: &str) -> String {
    let mut rows = Vec::new();
    let mut total_writes = 0.0;
    for ((host, before), now) in hosts.iter().zip(before).zip(now) {
        let mut cells = [const { String::new() }; 12];
        cells[0] = host.name.to_string();
        let Some(now) = now else {
            cells[1] = "down".into();
            rows.push(((f64::MAX, 0.0), cells));
            continue;
        };
        let rate = |name: &str| before.as_ref().map_or(0.0, |before| now.rate(before, name));
        let wait = |stage: &str| match rate(&format!("wait_{stage}_seconds_count")) {
            0.0 => "-".to_owned(),
            commits => format!("{:.2}", 1000.0 * rate(&format!("wait_{stage}_seconds_sum")) / commits),
        };
        let (writes, trouble) = (rate("commit_writes_sum"), now.tenants_in_trouble());
        total_writes += writes;
        cells[1..].clone_from_slice(&[
            now.get("tenants{state=\"serving\"}").to_string(),
            trouble.to_string(),
            now.get("missing_copies").to_string(),
            format!("{writes:.0}"),
            format!("{:.0}", rate("commit_writes_count")),
            wait("queue"),
            wait("sync"),
            wait("publish"),
            format!("{:.0} ms", 1000.0 * now.get("oldest_pending_write_seconds")),
            size(now.get("cleaning_debt_bytes") as u64),
            size(now.get("disk_free_bytes") as u64),
        ]);
        rows.push(((trouble, writes), cells));
    }
    rows.sort_by(|a, b| b.0.partial_cmp(&a.0).unwrap_or(std::cmp::Ordering::Equal));
    let header = [
        "HOST",
        "SERVING",
        "TROUBLE",
        "LACKING",
        "WRITES/S",
        "COMMITS/S",
        "QUEUE",
        "SYNC",
        "PUBLISH",
        "OLDEST",
        "DEBT",
        "FREE",
    ];
    let (up, table) =
        (now.iter().flatten().count(), output::table(header, rows.into_iter().map(|row| row.1)));
    format!(
        "Hosts    {up} of {} up, taking {total_writes:.0} writes/s{unlisted}\n{}\n\n{table}",
        hosts.len(),
        clients::lines(before, now)
    )
}
