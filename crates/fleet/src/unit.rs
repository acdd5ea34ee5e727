//! The example systemd unit of a node.

use std::path::Path;

use crate::{Kind, Node, NodeFiles};

/// Without `StartLimitIntervalSec=0`, systemd gives a node up after five quick failures.
pub(crate) fn text(kind: Kind, node: &Node) -> String {
    let (name, role) = (&node.name, kind.role());
    let files = NodeFiles::inside(&Path::new("/etc/keelbox").join(name.as_str()));
    let arguments = files.arguments(kind, node).iter().map(|word| quote(word)).collect::<Vec<_>>().join(" ");
    format!(
        "\
[Unit]
Description=Keelbox {role} {name}
After=network-online.target
Wants=network-online.target
StartLimitIntervalSec=0

[Service]
ExecStart=/usr/local/bin/keelbox {arguments}
User=keelbox
StateDirectory=keelbox
Restart=always
RestartSec=1
TimeoutStopSec=30
LimitNOFILE=1048576
LimitCORE=0
NoNewPrivileges=true

[Install]
WantedBy=multi-user.target
"
    )
}

/// Keeps a path one word, whatever it holds.
fn quote(word: &str) -> String {
    if word.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/-_.:[]".contains(&byte)) {
        return word.to_owned();
    }
    let escapes = [("\\", "\\\\"), ("\"", "\\\""), ("\n", "\\n"), ("\r", "\\r"), ("%", "%%"), ("$", "$$")];
    format!("\"{}\"", escapes.iter().fold(word.to_owned(), |word, (from, to)| word.replace(from, to)))
}
