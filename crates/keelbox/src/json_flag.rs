//! Gives `--json` to the commands whose result is only text, so that a script can have any command's failure as a code.

use clap::{Arg, ArgAction, ArgMatches, Command};

const ID: &str = "text-as-json";
/// These run until they are stopped, or print another program's output.
const WITHOUT: [&str; 11] = [
    "api serve",
    "completions",
    "delay",
    "demo",
    "dev",
    "enclave",
    "exec",
    "hostile",
    "restart",
    "run",
    "top",
];

pub fn add_to(program: Command) -> Command {
    program.mut_subcommands(|command| add_below("", command))
}

fn add_below(parents: &str, command: Command) -> Command {
    let name = format!("{parents}{}", command.get_name());
    let has = |flag| command.get_arguments().any(|it| it.get_long() == Some(flag));
    if command.has_subcommands() {
        command.mut_subcommands(|command| add_below(&format!("{name} "), command))
    } else if has("json") || WITHOUT.contains(&name.as_str()) {
        command
    } else {
        let flag = Arg::new(ID).long("json").action(ArgAction::SetTrue).help("Print JSON");
        let flag = if has("once") { flag.requires("once") } else { flag };
        command.arg(flag)
    }
}

pub fn is_given(matches: &ArgMatches) -> bool {
    match matches.subcommand() {
        Some((_, matches)) => is_given(matches),
        None => matches!(matches.try_get_one(ID), Ok(Some(true))),
    }
}
