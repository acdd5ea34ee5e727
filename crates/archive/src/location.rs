//! Where an archive lies, as an operator types it.

use std::{fmt, path::PathBuf, str::FromStr, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use object_store::{
    ClientConfigKey, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey as Key},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};

use crate::bucket::Bucket;

const FORMS: &str = "write file:///folder or s3://bucket/prefix";
/// The archiver tries again in its next round, so one request need not for long.
const RETRIES: (usize, Duration) = (4, Duration::from_secs(60));
/// Many packs may share a slow link.
const REQUEST_TIMEOUT: &str = "5min";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    Folder(PathBuf),
    Bucket { name: String, prefix: Path },
}

impl FromStr for Location {
    type Err = anyhow::Error;

    /// A plain path is a folder too, unless it looks like a mistyped URL.
    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        ensure!(!text.is_empty(), "it is empty; {FORMS}");
        ensure!(!text.starts_with('~'), "the shell has not expanded `~`; write the folder's whole path");
        let Some((scheme, rest)) = text.split_once(':').filter(|(scheme, rest)| {
            let is_known = ["file", "s3"].iter().any(|known| scheme.eq_ignore_ascii_case(known));
            is_known || !scheme.contains('/') && rest.starts_with('/')
        }) else {
            ensure!(!text.starts_with("s3//") && !text.starts_with("file//"), "a colon is missing; {FORMS}");
            return Ok(Self::Folder(text.into()));
        };
        match (scheme.to_ascii_lowercase().as_str(), rest.strip_prefix("//")) {
            ("file", after) => {
                let path = after.map_or(rest, |after| after.strip_prefix("localhost").unwrap_or(after));
                ensure!(
                    path.starts_with('/'),
                    "a folder's URL has three slashes and its whole path: file:///folder"
                );
                let path = percent_encoding::percent_decode_str(path).decode_utf8();
                Ok(Self::Folder(path.context("a `%` in a URL is written %25")?.as_ref().into()))
            }
            ("s3", Some(rest)) => {
                let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
                ensure!(
                    name.starts_with(|first: char| first.is_ascii_alphanumeric())
                        && name.bytes().all(is_plain),
                    "a bucket's name must follow s3://; a server's address goes in AWS_ENDPOINT_URL"
                );
                let prefix = Path::parse(prefix.trim_matches('/')).ok();
                Ok(Self::Bucket {
                    name: name.into(),
                    prefix: prefix.context("a part of its prefix is empty, `.` or `..`, or not text")?,
                })
            }
            ("http" | "https", _) => {
                bail!("a server's address goes in AWS_ENDPOINT_URL; here, write s3://bucket/prefix")
            }
            _ => bail!("this kind of URL is not known; {FORMS}"),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Folder(folder) => folder.display().fmt(f),
            // A space at the very end would be trimmed when this is typed again.
            Self::Bucket { name, prefix } if prefix.as_ref().ends_with(char::is_whitespace) => {
                write!(f, "s3://{name}/{prefix}/")
            }
            Self::Bucket { name, prefix } => write!(f, "s3://{name}/{prefix}"),
        }
    }
}

impl Location {
    /// The same for every path to a folder.
    pub(crate) fn canonical(&self) -> String {
        let real =
            if let Self::Folder(folder) = self { folder.canonicalize().ok().map(Self::Folder) } else { None };
        real.as_ref().unwrap_or(self).to_string()
    }

    pub(crate) fn store(&self, bucket: &Bucket) -> Result<Arc<dyn ObjectStore>> {
        Ok(match self {
            Self::Folder(folder) => {
                ensure!(std::fs::metadata(folder)?.is_dir(), "it is not a folder");
                Arc::new(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true))
            }
            Self::Bucket { name, prefix } => {
                let builder = checked(AmazonS3Builder::from_env())?.with_http_connector(bucket.clone());
                Arc::new(PrefixStore::new(builder.with_bucket_name(name).build()?, prefix.clone()))
            }
        })
    }
}

/// Without keys, the library would ask a cloud's metadata address for some.
fn checked(mut builder: AmazonS3Builder) -> Result<AmazonS3Builder> {
    let variables = [
        (Key::AccessKeyId, "AWS_ACCESS_KEY_ID"),
        (Key::SecretAccessKey, "AWS_SECRET_ACCESS_KEY"),
        (Key::Token, "AWS_SESSION_TOKEN"),
        (Key::Region, "AWS_REGION"),
        (Key::Endpoint, "AWS_ENDPOINT_URL"),
        (Key::S3Endpoint, "AWS_ENDPOINT_URL_S3"),
    ];
    for (key, variable) in variables {
        let value = builder.get_config_value(&key).map(|value| value.trim().to_owned());
        ensure!(
            value.as_ref().is_some_and(|it| !it.is_empty())
                || !matches!(key, Key::AccessKeyId | Key::SecretAccessKey),
            "{variable} is not set. A bucket's keys come only from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
        );
        let Some(value) = value else { continue };
        ensure!(!value.contains(char::is_control), "{variable} has a control character");
        if matches!(key, Key::Endpoint | Key::S3Endpoint) {
            let url = url::Url::parse(&value).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
            let url = url
                .with_context(|| format!("{variable} must be a URL that begins with https:// or http://"))?;
            builder = builder
                .with_allow_http(url.scheme() == "http")
                .with_config(key, url.as_str().trim_end_matches('/'));
        } else {
            builder = builder.with_config(key, value);
        }
    }
    let retry = RetryConfig { max_retries: RETRIES.0, retry_timeout: RETRIES.1, ..RetryConfig::default() };
    Ok(builder.with_retry(retry).with_config(Key::Client(ClientConfigKey::Timeout), REQUEST_TIMEOUT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_means_what_was_typed_or_is_refused() {
        for (typed, meant) in [
            ("file:///srv/a b#1", "/srv/a b#1"),
            (" FILE://localhost/srv/a%20b\n", "/srv/a b"),
            ("file:/srv", "/srv"),
            ("backups/14:00/100%20", "backups/14:00/100%20"),
            ("acme-14:00.backup", "acme-14:00.backup"),
            ("s3://bucket", "s3://bucket/"),
            ("S3://bucket//fleet/a b/", "s3://bucket/fleet/a b"),
            ("s3://bucket/a / ", "s3://bucket/a /"),
        ] {
            assert_eq!(typed.parse::<Location>().unwrap().to_string(), meant);
        }
        for (typed, cause) in [
            ("", "empty"),
            ("~/archive", "`~`"),
            ("file://srv/archive", "three slashes"),
            ("file://~/archive", "three slashes"),
            ("s3:/bucket", "s3://bucket/prefix"),
            ("s3:bucket", "s3://bucket/prefix"),
            ("s3//bucket", "colon"),
            ("s3://", "bucket's name"),
            ("s3://127.0.0.1:8333/bucket", "AWS_ENDPOINT_URL"),
            ("https://127.0.0.1/bucket", "AWS_ENDPOINT_URL"),
            ("s3://bucket/a/../b", "`..`"),
            ("gs://bucket", "not known"),
            ("backup-host:/srv", "not known"),
        ] {
            let error = typed.parse::<Location>().unwrap_err().to_string();
            assert!(error.contains(cause), "{typed}: {error}");
        }
    }

    #[test]
    fn no_client_is_built_without_both_keys() {
        let cause = |builder| checked(builder).unwrap_err().to_string();
        let half = AmazonS3Builder::new().with_access_key_id("key");
        assert!(cause(AmazonS3Builder::new()).starts_with("AWS_ACCESS_KEY_ID is not set"));
        assert!(
            cause(half.clone().with_secret_access_key(" ")).starts_with("AWS_SECRET_ACCESS_KEY is not set")
        );
        let whole = half.with_secret_access_key("secret\r\n");
        assert!(cause(whole.clone().with_endpoint("localhost:8333")).contains("http://"));
        assert_eq!(checked(whole).unwrap().get_config_value(&Key::SecretAccessKey).unwrap(), "secret");
    }
}
