//! Results go to standard output, and progress to standard error.

use std::{
    fmt::Display,
    io::{self, ErrorKind, Write},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_getfl};
use serde::Serialize;

const SHOWN_FAILURES: usize = 10;
const UNPRINTED: &str = "cannot print the result";

/// The first failure of [`say!`].
static FAILURE: OnceLock<io::Error> = OnceLock::new();

/// See [`gather_text`].
static GATHERED: Mutex<Option<Vec<String>>> = Mutex::new(None);

/// The program was started with no standard output that it can write to.
static IS_CLOSED: AtomicBool = AtomicBool::new(false);

/// This runs before `main`, by when Rust has put `/dev/null` in the place of a closed descriptor.
// SAFETY: the section holds pointers to C functions, and this one needs nothing to have been set up.
#[allow(unsafe_code)]
#[unsafe(link_section = ".init_array")]
#[used]
static LOOK_AT_STDOUT: extern "C" fn() = {
    extern "C" fn look() {
        let is_open = fcntl_getfl(io::stdout()).is_ok_and(|it| it.intersects(OFlags::WRONLY | OFlags::RDWR));
        IS_CLOSED.store(!is_open, Relaxed);
    }
    look
};

fn stdout() -> io::Result<io::Stdout> {
    if IS_CLOSED.load(Relaxed) {
        Err(io::Error::other("standard output is closed"))
    } else {
        Ok(io::stdout())
    }
}

fn print(line: impl Display) -> io::Result<()> {
    match &mut *GATHERED.lock() {
        Some(lines) => lines.push(line.to_string()),
        None => writeln!(stdout()?, "{line}")?,
    }
    Ok(())
}

/// Keeps the command's text back, for [`all_was_said`] to print as one JSON object.
pub fn gather_text() {
    *GATHERED.lock() = Some(Vec::new());
}

/// For a command that has failed. What it had said goes to standard error.
pub fn stop_gathering() {
    GATHERED.lock().take().into_iter().flatten().for_each(|line| eprintln!("{line}"));
}

/// For a command that must not begin if nobody can see its result.
pub fn require_open() -> Result<()> {
    stdout().map(drop).context("nothing has changed, since the result cannot be printed")
}

/// Like `println!`, but the command goes on after a failure, which [`all_was_said`] then reports.
macro_rules! say {
    () => { $crate::output::say_line("") };
    ($($argument:tt)*) => { $crate::output::say_line(format_args!($($argument)*)) };
}
pub(crate) use say;

pub fn say_line(line: impl Display) {
    // A reader that has gone away, such as `head`, has had all that it wants.
    if let Some(error) = print(line).err().filter(|it| it.kind() != ErrorKind::BrokenPipe) {
        let _ = FAILURE.set(error);
    }
}

pub fn all_was_said() -> Result<()> {
    let gathered = GATHERED.lock().take();
    if let Some(lines) = gathered {
        json(&serde_json::json!({"message": lines.join("\n")}))?;
    }
    FAILURE.get().map_or(Ok(()), |error| Err(anyhow!("{UNPRINTED}: {error}")))
}

/// Fails even if the reader has gone away, since the result may hold a secret that is shown only once.
pub fn deliver(result: impl Display) -> Result<()> {
    print(result).context(UNPRINTED)
}

/// Such as "1 point" or "2 points".
pub fn counted<T: Display + PartialEq + From<u8>>(count: T, noun: &str) -> String {
    format!("{count} {noun}{}", if count == T::from(1) { "" } else { "s" })
}

pub fn json(value: &impl Serialize) -> Result<()> {
    deliver(serde_json::to_string(value)?)
}

/// Rows in columns as wide as their widest cell. The last column is not padded.
pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

/// What a progress bar counts.
pub enum Progress {
    Items(usize),
    Bytes(u64),
    /// Nothing: it shows that the command is waiting.
    Time,
}

/// A bar that shows only on a terminal, and clears itself when dropped.
pub fn progress(doing: impl Into<String>, counts: Progress) -> ProgressBar {
    let (total, template) = match counts {
        Progress::Items(total) => (total as u64, "{msg} {bar:30} {human_pos}/{human_len} {elapsed}"),
        Progress::Bytes(total) => (total, "{msg} {bar:30} {bytes}/{total_bytes} {bytes_per_sec}"),
        Progress::Time => (0, "{spinner} {msg} {elapsed}"),
    };
    let style = ProgressStyle::with_template(template).expect("the templates are valid");
    let bar = ProgressBar::new(total).with_style(style).with_finish(ProgressFinish::AndClear);
    bar.set_message(doing.into());
    bar.enable_steady_tick(Duration::from_millis(120));
    bar
}

/// Shows the first few, and how many others there are.
pub fn complain(failures: &[anyhow::Error]) {
    failures.iter().take(SHOWN_FAILURES).for_each(|failure| eprintln!("{failure:#}"));
    if failures.len() > SHOWN_FAILURES {
        eprintln!("... and {} more", failures.len() - SHOWN_FAILURES);
    }
}
