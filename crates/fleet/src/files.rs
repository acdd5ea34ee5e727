//! Reading and writing the operator's files.

use std::{
    ffi::{OsStr, OsString},
    fmt::Display,
    fs,
    io::{self, ErrorKind, Read, Write},
    ops::Range,
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, PermissionsExt},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

const PARTIAL_PREFIX: &str = ".keelbox-partial-";
/// With the prefix, this much of a name still fits in one.
const PARTIAL_NAME_BYTES: usize = 200;

/// A file that only its owner can read, and that takes the place of `path` in one durable step or not at all.
///
/// It is locked while it is written. So two replacements of one path take turns, and one whose writer was killed can be told.
pub struct Replacement {
    path: PathBuf,
    file: NamedTempFile,
}

impl Replacement {
    pub fn begin(path: &Path) -> Result<Self> {
        let begin = || -> Result<Self> {
            let path = destination(path)?;
            let (folder, name) = path.parent().zip(path.file_name()).context("it is a folder")?;
            fs::create_dir_all(folder)?;
            let mut partial = OsString::from(PARTIAL_PREFIX);
            partial.push(OsStr::from_bytes(&name.as_bytes()[..name.len().min(PARTIAL_NAME_BYTES)]));
            loop {
                match tempfile::Builder::new().prefix(&partial).rand_bytes(0).tempfile_in(folder) {
                    Ok(mut file) => {
                        file.as_file().lock()?;
                        if is_at(file.as_file(), file.path()) {
                            return Ok(Self { file, path });
                        }
                        // It was taken for abandoned before it was locked, so the name may be another's by now.
                        file.disable_cleanup(true);
                    }
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                        remove_abandoned(&folder.join(&partial), fs::File::lock)?;
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        };
        begin().with_context(|| cannot_write(path))
    }

    /// Removes what killed writers have left in the same folder, whatever they were to replace.
    pub fn clear_folder(&self) {
        let entries = self.path.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
        for entry in entries.filter(|it| it.file_name().as_bytes().starts_with(PARTIAL_PREFIX.as_bytes())) {
            // One that is being written, or is another user's, stays.
            let _ = remove_abandoned(&entry.path(), |file| Ok(file.try_lock()?));
        }
    }

    /// The file that it replaces, past every link.
    pub fn target(&self) -> Result<PathBuf> {
        Ok(fs::canonicalize(self.file.path())?.with_file_name(self.path.file_name().unwrap_or_default()))
    }

    pub fn file(&self) -> &fs::File {
        self.file.as_file()
    }

    pub fn finish(self) -> Result<()> {
        let Self { path, file } = self;
        let finish = || -> Result<()> {
            file.as_file().sync_data()?;
            file.persist(&path)?;
            Ok(fs::File::open(path.parent().unwrap_or(&path))?.sync_all()?)
        };
        finish().with_context(|| cannot_write(&path))
    }
}

/// The file that a write to `path` replaces. A link stays, and what is no plain file is never replaced.
fn destination(path: &Path) -> Result<PathBuf> {
    ensure!(path != Path::new("-"), "only a plain file can be written, and not standard output");
    match fs::metadata(path) {
        Ok(found) => {
            ensure!(!found.is_dir(), "it is a folder");
            ensure!(
                found.is_file(),
                "it is a pipe, a socket or a device, and only a plain file can be written"
            );
            Ok(fs::canonicalize(path)?)
        }
        Err(error) if error.kind() == ErrorKind::NotFound => match fs::read_link(path) {
            Ok(target) => bail!("it is a link to {}, which is not there", target.display()),
            Err(_) => Ok(std::path::absolute(path)?),
        },
        Err(error) => Err(error.into()),
    }
}

fn is_at(file: &fs::File, path: &Path) -> bool {
    let identity = |it: io::Result<fs::Metadata>| it.map(|it| (it.dev(), it.ino())).ok();
    identity(file.metadata()) == identity(fs::symlink_metadata(path))
}

/// Removes a partial file, if it is still there once its lock is free.
fn remove_abandoned(path: &Path, lock: impl FnOnce(&fs::File) -> io::Result<()>) -> io::Result<()> {
    let removed = (|| {
        if !fs::symlink_metadata(path)?.is_file() {
            return Err(io::Error::other(format!("{} is in the way", path.display())));
        }
        let file = fs::File::options().write(true).open(path)?;
        lock(&file)?;
        if is_at(&file, path) { fs::remove_file(path) } else { Ok(()) }
    })();
    removed.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

/// Writes a whole [`Replacement`].
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    let replacement = Replacement::begin(path)?;
    replacement.file().write_all(bytes).with_context(|| cannot_write(path))?;
    replacement.finish()
}

/// The bytes of a file that is [updated](update), which are none if it is missing.
pub fn read_updated(path: &Path) -> Result<Vec<u8>> {
    let path = destination(path).with_context(|| cannot_write(path))?;
    if path.exists() { read(&path) } else { Ok(Vec::new()) }
}

/// Has `edit` change a file's bytes, with no other process's update in between.
pub fn update<T>(path: &Path, edit: impl FnOnce(&mut Vec<u8>) -> Result<T>) -> Result<T> {
    let replacement = Replacement::begin(path)?;
    let mut bytes = read_updated(path)?;
    let outcome = edit(&mut bytes)?;
    replacement.file().write_all(&bytes).with_context(|| cannot_write(path))?;
    replacement.finish().map(|()| outcome)
}

/// Writes a file that holds no secret, and that other users' programs read.
pub fn write_public(path: &Path, bytes: &[u8]) -> Result<()> {
    write(path, bytes)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o644)).with_context(|| cannot_write(path))
}

/// Removes a file durably, if it is there.
pub(crate) fn remove(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| fs::File::open(path.parent().unwrap_or(path))?.sync_all()),
    }
    .with_context(|| format!("cannot remove {}", path.display()))
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// The largest configuration file. A fleet of 10,000 hosts needs about a tenth of it.
const MAX_CONFIG_BYTES: u64 = 16 << 20;

/// A TOML file's text, kept so that errors can name a line.
pub(crate) struct Source<'a> {
    path: &'a Path,
    pub text: String,
}

impl<'a> Source<'a> {
    pub fn read(path: &'a Path) -> Result<Self> {
        let mut bytes = Vec::new();
        fs::File::open(path)
            .and_then(|file| file.take(MAX_CONFIG_BYTES + 1).read_to_end(&mut bytes))
            .with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(bytes.len() as u64 <= MAX_CONFIG_BYTES, "{} is larger than 16 MiB", path.display());
        Ok(Self { path, text: text_of(path, &bytes)?.to_owned() })
    }

    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        toml::from_str(&self.text).map_err(|error| {
            let span = error.span().unwrap_or_default();
            let line = self.text.lines().nth(line_of(self.text.as_bytes(), span.start) - 1);
            let hint = line.and_then(|line| line.chars().find_map(look_alike)).unwrap_or_default();
            self.error(span, plain_words(error.message().trim_end()) + &hint)
        })
    }

    pub fn error(&self, span: Range<usize>, cause: impl Display) -> anyhow::Error {
        anyhow!("{}:{}: {cause}", self.path.display(), line_of(self.text.as_bytes(), span.start))
    }
}

/// The parser speaks of Rust's types, and of what it guessed a bare word to be.
fn plain_words(message: &str) -> String {
    const BARE_WORD: [&str; 4] =
        ["invalid boolean", "invalid float", "invalid integer", "string values must be quoted"];
    const WORDS: [(&str, &str); 18] = [
        ("invalid type: ", "found "),
        ("invalid value: ", "found "),
        ("found string", "found the text"),
        ("found integer", "found the number"),
        ("found floating point", "found the decimal"),
        ("found boolean ", "found "),
        ("found sequence", "found a list"),
        ("found map", "found one table"),
        ("expected usize", "expected a whole number such as 3, without quotes"),
        ("expected u32", "expected a whole number, without quotes"),
        ("expected a nonzero u16", "expected a port from 1 to 65535, without quotes"),
        (
            "expected a sequence",
            "expected a list: [\"one\", \"two\"], or tables headed with [[double brackets]]",
        ),
        ("expected a map", "expected a table such as { files = 9000 }"),
        ("expected a string", "expected text in quotes"),
        ("expected path string", "expected a path in quotes"),
        ("invalid IP address syntax", "expected an IP address such as \"0.0.0.0\""),
        (" field `", " key `"),
        ("duplicate key", "this key or table is given twice"),
    ];
    if BARE_WORD.iter().any(|start| message.starts_with(start)) {
        return "expected text in quotes, or a number".to_owned();
    }
    if let Some(table @ ("replica" | "host")) =
        message.strip_prefix("missing field `").and_then(|rest| rest.strip_suffix('`'))
    {
        return format!("a fleet needs at least one [[{table}]]");
    }
    let message = message
        .split_once("expected struct ")
        .map_or(message.to_owned(), |(found, _)| format!("{found}expected a table"));
    WORDS.iter().fold(message, |message, (theirs, ours)| message.replace(theirs, ours))
}

/// A file's text, less the byte order mark that Windows may put first.
pub(crate) fn text_of<'a>(path: &Path, bytes: &'a [u8]) -> Result<&'a str> {
    let text = str::from_utf8(bytes).map_err(|error| {
        let line = line_of(bytes, error.valid_up_to());
        anyhow!("{}:{line}: this is not UTF-8 text; save the file as UTF-8", path.display())
    })?;
    Ok(text.trim_start_matches('\u{feff}'))
}

/// Text that was pasted from a web page has these, and an editor does not show them.
fn look_alike(letter: char) -> Option<String> {
    let plain = match letter {
        '\u{2018}'..='\u{201f}' => "quote",
        _ if letter.is_whitespace() && !letter.is_ascii() => "space",
        _ => return None,
    };
    Some(format!("; the line has U+{:04X} in place of a plain {plain}", u32::from(letter)))
}

fn line_of(text: &[u8], offset: usize) -> usize {
    1 + text.iter().take(offset).filter(|&&byte| byte == b'\n').count()
}

/// Writes a TOML file under a comment that says what it is.
pub(crate) fn write_toml(path: &Path, comment: &str, value: &impl Serialize) -> Result<()> {
    write(path, format!("# {comment}\n{}", toml::to_string(value)?).as_bytes())
}

/// The `version` of each TOML file that Keelbox writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub(crate) struct Version1;

impl TryFrom<u32> for Version1 {
    type Error = String;
    fn try_from(version: u32) -> Result<Self, String> {
        if version == 1 { Ok(Self) } else { Err(format!("this program reads version 1, not {version}")) }
    }
}

impl From<Version1> for u32 {
    fn from(_: Version1) -> u32 {
        1
    }
}

/// Keys and certificates, as one hex string in a TOML file.
pub(crate) mod packed {
    use serde::{Deserializer, Serialize, Serializer, de, ser};

    pub fn serialize<S: Serializer>(value: &impl Serialize, to: S) -> Result<S::Ok, S::Error> {
        hex::serialize(postcard::to_stdvec(value).map_err(ser::Error::custom)?, to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>, T: de::DeserializeOwned>(from: D) -> Result<T, D::Error> {
        let value = hex::deserialize(from).ok().and_then(|bytes: Vec<u8>| postcard::from_bytes(&bytes).ok());
        value.ok_or_else(|| de::Error::custom("this key is damaged; copy the file again from its source"))
    }
}
