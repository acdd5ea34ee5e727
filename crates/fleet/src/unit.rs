//! The systemd units of nodes and archivers.

use std::path::Path;

use crate::{Kind, Node, NodeFiles};

/// The status with which a node says that starting it again cannot help.
pub const FINAL_STATUS: u8 = 78;
const HEADING: &str =
    "# `keelbox init` writes this file. Make changes in the fleet file, or with `systemctl edit`.";
/// Only a process with a capability may bind a lower port.
const FIRST_FREE_PORT: u16 = 1024;
const KEELBOX: &str = "/usr/local/bin/keelbox";
/// A host runs this, which has none of the operator's tools, the ledger's server or the certificate issuer.
const ENCLAVE: &str = "/usr/local/bin/keelbox-enclave";
/// The old process names its successor as the main one. A stop signals both, as it does the whole unit.
const RELOAD: &str = "ExecReload=/bin/kill -USR2 $MAINPID\nNotifyAccess=main\n";

pub(crate) fn text(kind: Kind, node: &Node) -> String {
    if kind != Kind::Host {
        return with_whole_program(kind, node);
    }
    // It only explains, so that an override may start another program.
    let hint = format!(
        "ExecStartPre=-/bin/sh -c 'test -x {ENCLAVE} || echo \"{ENCLAVE} is missing. Copy it from the release archive, \
         or build it with: cargo install --locked --path crates/node\" >&2'\n"
    );
    of_node(kind, node, ENCLAVE, &format!("{hint}{RELOAD}"))
}

/// As releases up to 0.9.0 wrote it, which told no replica its zone.
pub(crate) fn of_earlier_releases(kind: Kind, node: &Node) -> String {
    with_whole_program(kind, &Node { zone: node.zone.clone().filter(|_| kind == Kind::Host), ..node.clone() })
}

fn with_whole_program(kind: Kind, node: &Node) -> String {
    of_node(kind, node, &format!("{KEELBOX} {}", kind.role()), "")
}

/// Without `StartLimitIntervalSec=0`, systemd gives a node up after five quick failures. Without `RequiresMountsFor`,
/// a node could start on the empty folder beneath its drive.
fn of_node(kind: Kind, node: &Node, program: &str, settings: &str) -> String {
    let (name, role, disk) = (&node.name, kind.role(), quote(&node.disk.display().to_string()));
    let files = NodeFiles::inside(&Path::new("/etc/keelbox").join(name.as_str()));
    // Only a command line expands variables.
    let arguments = files.flags(node).into_iter().map(|word| quote(&word).replace('$', "$$"));
    let command = format!("{program} {}", arguments.collect::<Vec<_>>().join(" "));
    let has_low_port = node.ports.values().any(|port| *port < FIRST_FREE_PORT);
    let capabilities = if has_low_port { "AmbientCapabilities=CAP_NET_BIND_SERVICE\n" } else { "" };
    template(
        &format!("{role} {name}"),
        &format!("RequiresMountsFor={disk}\n"),
        &command,
        &[capabilities, settings].concat(),
    )
}

/// Its file of variables names the archive, and has a bucket's keys.
pub(crate) fn archiver() -> String {
    let command = format!("{KEELBOX} --config /etc/keelbox/archiver/archiver.toml archive run");
    template(
        "archiver",
        "After=remote-fs.target\n",
        &command,
        "EnvironmentFile=/etc/keelbox/archiver/environment\n",
    )
}

fn template(what: &str, needs: &str, command: &str, settings: &str) -> String {
    format!(
        "\
{HEADING}
[Unit]
Description=Keelbox {what}
After=network-online.target
Wants=network-online.target
{needs}StartLimitIntervalSec=0

[Service]
ExecStart={command}
User=keelbox
StateDirectory=keelbox
Restart=always
RestartSec=1
RestartPreventExitStatus={FINAL_STATUS}
TimeoutStopSec=30
LimitNOFILE=1048576
LimitCORE=0
NoNewPrivileges=true
{settings}
[Install]
WantedBy=multi-user.target
"
    )
}

/// The first setting of `found` that none of the `written` units has, and which must therefore have been made by hand.
/// Every earlier release's lines are among today's, or those of [`of_earlier_releases`].
pub(crate) fn edited_line<'a>(found: &'a str, written: &[String]) -> Option<&'a str> {
    let is_ours = |line: &str| written.iter().flat_map(|unit| unit.lines()).any(|ours| ours == line);
    found.lines().map(str::trim).find(|line| !line.starts_with(['#', ';']) && !is_ours(line))
}

/// The first setting that all the `written` units have, and that `found` lacks. Units from before the heading had fewer.
pub(crate) fn removed_line<'a>(found: &str, written: &'a [String]) -> Option<&'a str> {
    let has = |unit: &str, line: &str| unit.lines().any(|it| it.trim() == line);
    let is_removed =
        |line: &&str| line.contains('=') && written.iter().all(|unit| has(unit, line)) && !has(found, line);
    written.first().filter(|_| has(found, HEADING))?.lines().find(is_removed)
}

/// Keeps a path one word, whatever it holds.
fn quote(word: &str) -> String {
    if word.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/-_.:[]".contains(&byte)) {
        return word.to_owned();
    }
    let escapes = [("\\", "\\\\"), ("\"", "\\\""), ("\n", "\\n"), ("\r", "\\r"), ("%", "%%")];
    format!("\"{}\"", escapes.iter().fold(word.to_owned(), |word, (from, to)| word.replace(from, to)))
}
