//! The `keelbox` command: flags in, library calls, text out.
#![allow(clippy::disallowed_methods)]

mod allocator;
mod api;
mod dev;
mod failure;
mod init;
mod json_flag;
mod operate;
mod output;
mod records;
mod replica;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// Storage for enclaves on hostile hosts: an acknowledged write never silently disappears.
#[derive(Parser)]
#[command(name = "keelbox", version, max_term_width = 110)]
#[command(after_help = "\
Examples:
  keelbox demo
  keelbox dev --dir /tmp/fleet --ledger-rtt 30ms
  keelbox --config /tmp/fleet/admin.toml status
  keelbox --config /tmp/fleet/admin.toml tenant create acme

`keelbox help COMMAND` has examples for each command.")]
struct Cli {
    #[command(flatten)]
    fleet: operate::Fleet,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Watch a fleet survive a crash, a rewind and a fork, in under a minute
    #[command(after_help = "Example:\n  keelbox demo")]
    Demo,
    /// Start a whole fleet on this machine
    Dev(dev::Args),
    /// Run a program on a tenant's volume, and hold its output until its changes are anchored
    Run(keelbox_run::Args),
    /// Give a program its tenant's records on loopback, with no error when a host is lost
    Connect(keelbox_run::connect::Args),
    /// Run a second command in a run's sandbox, such as a shell or a migration
    Exec(keelbox_run::ExecArgs),
    /// Restart or replace a run's command, while its clients wait
    Restart(keelbox_run::RestartArgs),
    /// List or delete a tenant's volumes
    #[command(subcommand)]
    Volume(keelbox_run::VolumeCommand),
    /// Copy a tenant's keys from or to a running Redis or Valkey
    #[command(subcommand)]
    Records(records::Command),
    /// Put a fleet under load, check every answer, and report the waits
    Bench(Box<keelbox_bench::Args>),
    /// Attack a fleet under load as a hostile host would, and check every promise
    Hostile(keelbox_hostile::Args),
    #[command(flatten)]
    Operate(operate::Command),
    /// Serve the operator's commands over HTTPS and JSON
    #[command(subcommand)]
    Api(api::Command),
    /// Make the keys and bundles of a fleet of several machines
    Init(init::Args),
    /// Run one host's enclave
    Enclave(keelbox_node::enclave::Args),
    /// Run one replica of the ledger, or mend the ledger after it has lost machines or disks
    Ledger(replica::Invocation),
    /// Prepare a replica's disk for a new ledger; never for a replacement
    #[command(after_help = "\
Example:
  keelbox format-ledger --bundle ledger-0/bundle --platform-key ledger-0/platform.key --disk /var/lib/keelbox/ledger-0

Run it once on each replica of a new fleet. A replica that lost its disk starts on an empty one instead.")]
    FormatLedger(keelbox_node::Files),
    /// For trials on several machines: make a replica look far away
    Delay(dev::delays::Args),
    /// Print completions for a shell
    #[command(after_help = "\
Examples:
  keelbox completions bash > ~/.local/share/bash-completion/completions/keelbox
  keelbox completions fish > ~/.config/fish/completions/keelbox.fish")]
    Completions { shell: clap_complete::Shell },
}

fn main() {
    keelbox_node::process::enable_scripts();
    let cli = parse().inspect_err(failure::report_usage).unwrap_or_else(|error| error.exit());
    if let Command::Run(args) = &cli.command {
        let run = keelbox_run::prepare(args);
        keelbox_node::process::main(|| Ok(run()))
    }
    keelbox_node::process::main(|| {
        run(cli).and_then(|status| output::all_was_said().map(|()| status)).inspect_err(failure::report)
    })
}

fn commands() -> clap::Command {
    json_flag::add_to(Cli::command())
}

fn parse() -> Result<Cli, clap::Error> {
    let matches = commands().try_get_matches()?;
    let cli = Cli::from_arg_matches(&matches).map_err(|error| error.format(&mut commands()))?;
    if json_flag::is_given(&matches) {
        output::gather_text();
    }
    Ok(cli)
}

fn run(cli: Cli) -> Result<ExitCode> {
    match cli.command {
        Command::Bench(args) => return keelbox_bench::run(*args),
        Command::Hostile(args) => return keelbox_hostile::run(args),
        Command::Run(_) => unreachable!("it starts before the process is set up"),
        Command::Connect(args) => args.run(keelbox_node::process::stop_requested)?,
        Command::Exec(args) => return Ok(args.run()),
        Command::Restart(args) => return Ok(args.run()),
        Command::Volume(command) => command.run()?.iter().for_each(|line| output::say!("{line}")),
        Command::Records(command) => records::run(&command)?,
        Command::Demo => keelbox_hostile::demo::run()?,
        Command::Operate(command) => return operate::run(&cli.fleet, command),
        Command::Api(command) => api::run(&cli.fleet, command)?,
        Command::Dev(args) => dev::run(&args)?,
        Command::Delay(args) => dev::delays::run(&args)?,
        Command::Init(args) => init::run(args)?,
        Command::Enclave(args) => keelbox_node::enclave::run(args)?,
        Command::Ledger(replica::Invocation::Order(command)) => {
            return operate::ledger::run(&cli.fleet, command);
        }
        Command::Ledger(replica::Invocation::Replica(args)) => {
            allocator::keep_freed_memory()?;
            replica::run(*args)?
        }
        Command::FormatLedger(files) => replica::format(&files)?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut commands(), "keelbox", &mut script);
            output::say!("{}", String::from_utf8(script)?);
        }
    }
    Ok(ExitCode::SUCCESS)
}

#[test]
fn the_flags_agree_with_each_other() {
    commands().debug_assert();
}

#[test]
fn bench_keeps_its_own_default_timeout() {
    use clap::{Args, FromArgMatches};
    let Command::Bench(args) = Cli::parse_from(["keelbox", "bench"]).command else { unreachable!() };
    let alone = keelbox_bench::Args::augment_args(clap::Command::new("bench")).get_matches_from(["bench"]);
    assert_eq!(args.timeout, keelbox_bench::Args::from_arg_matches(&alone).unwrap().timeout);
}
