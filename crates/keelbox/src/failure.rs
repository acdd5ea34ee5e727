//! With `--json`, any command that fails prints an error object. The text on standard error stays, for logs.

use std::fmt::Display;

use keelbox_admin::Code;
use keelbox_archive::Fault;
use serde_json::json;

use crate::output::{self, say};

pub fn report(error: &anyhow::Error) {
    let code = match error.downcast_ref() {
        Some(Fault::Damage(..)) => Code::Damaged,
        Some(Fault::Denied(_)) => Code::Forbidden,
        Some(Fault::Store(_) | Fault::Unwritten(_) | Fault::Overtaken | Fault::Replaced) => Code::Unavailable,
        None => Code::of(error),
    };
    print(code, format_args!("{error:#}"));
}

pub fn report_usage(error: &clap::Error) {
    if error.use_stderr() {
        print(Code::Usage, error.to_string().trim_start_matches("error: ").trim_end());
    }
}

fn print(code: Code, message: impl Display) {
    output::stop_gathering();
    // The command line may not have parsed.
    if std::env::args_os().take_while(|word| word != "--").any(|word| word == "--json") {
        say!("{}", object(code, message));
    }
}

pub fn object(code: Code, message: impl Display) -> serde_json::Value {
    json!({"error": {"code": code, "message": message.to_string()}})
}
