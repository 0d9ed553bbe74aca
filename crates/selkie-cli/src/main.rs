//! The `selkie` program. Each group of commands is one module of [`commands`].

// The printing macros panic if the write fails.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod commands;
mod exit_code;
mod home;
mod output;
mod shutdown;
mod signals;
mod terminal;
mod timeout;

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::error::ErrorKind;
use clap::{CommandFactory, Parser, Subcommand};
use tracing_subscriber::EnvFilter;

use crate::commands::{
    attachment, ceremony, channel, chat, contact, demo, devnet, gateway, history, identity, issuer, keys, listen,
    member, message, network, push, relay, roster, settings, verify,
};
use crate::home::Home;
use crate::output::Output;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Anonymous, rate-limited messaging over a network of volunteer relays.
#[derive(Parser)]
#[command(name = "selkie", version, after_help = exit_code::HELP)]
struct Cli {
    /// The directory with this member's identity, channels and messages [default: ~/.selkie]
    #[arg(long, global = true, env = "SELKIE_HOME", value_name = "DIR", help_heading = "Global options")]
    home: Option<PathBuf>,
    /// A file with 32 random bytes or 64 hexadecimal digits, which encrypt the home and its backups from now on
    #[arg(long, global = true, env = "SELKIE_HOME_KEY_FILE", value_name = "FILE", help_heading = "Global options")]
    home_key: Option<PathBuf>,
    /// Print each result as one line of JSON
    #[arg(long, global = true, help_heading = "Global options")]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a temporary network, chat on it with real proofs, and slash a spammer
    Demo,
    /// Run a local test network until SIGINT or SIGTERM
    Devnet(devnet::Arguments),
    /// Become a member of a network
    Register(member::RegisterArguments),
    /// Create, join, rotate and leave channels
    #[command(subcommand)]
    Channel(channel::Command),
    /// Invite, accept, list and block contacts, for direct chats
    #[command(subcommand)]
    Contact(contact::Command),
    /// Send a message or a file, and wait until the network has accepted it
    Send(message::SendArguments),
    /// Stop a queued message or file, unless it has left this home
    Cancel(message::CancelArguments),
    /// Print the last messages of a channel or contact in their order, with their ids and states
    History(history::Arguments),
    /// Print the unread messages of a channel or contact, then new ones as they arrive
    Listen(listen::Arguments),
    /// Save a file that a channel or contact has sent
    Download(attachment::DownloadArguments),
    /// Chat on a channel or with a contact in the terminal
    Chat(chat::Arguments),
    /// Erase one message from this home
    Delete(history::DeleteArguments),
    /// Show or change the proxy and how long the history is kept
    Settings(settings::Arguments),
    /// Be woken through a push service, and mute chats
    #[command(subcommand)]
    Push(push::Command),
    /// Show the membership, the quota and the message counts
    Status,
    /// Give up the membership, or show how far the withdrawal has come
    Withdraw(member::WithdrawArguments),
    /// Spend a withdrawn stake on a new identity, after the unbonding period
    Refund,
    /// Write the keys, channels and messages to FILE. To restore it, copy it into a home as client.sqlite
    Backup {
        /// The file to write, outside any home. It holds the member's secret, which only --home-key encrypts
        file: PathBuf,
    },
    /// Add another device of this member, by an export and an import
    #[command(subcommand)]
    Identity(identity::Command),
    /// Run a relay, or set one up
    Relay(relay::Arguments),
    /// Run the push gateway of an app's vendor, or set one up
    Gateway(gateway::Arguments),
    /// Create and inspect a network
    #[command(subcommand)]
    Network(network::Command),
    /// Admit and remove relays and gateways, and replace registry replicas
    Roster(roster::Arguments),
    /// Delegate, revoke and rotate the operator's keys and the issuer's
    #[command(subcommand)]
    Keys(keys::Command),
    /// Run the service that hands out stake, or make invitation codes for it
    #[command(subcommand)]
    Issuer(issuer::Command),
    /// Make a network's proof keys in a multi-party setup with snarkjs
    #[command(subcommand)]
    Ceremony(ceremony::Command),
    /// Check a snarkjs proof with the verifier that relays use
    Verify(verify::Arguments),
}

fn main() -> ExitCode {
    selkie_registry::exit_on_panic();
    let cli = parse_arguments();
    start_logging(match cli.command {
        Command::Relay(_) | Command::Gateway(_) | Command::Issuer(_) => "warn,selkie=info,openraft=off",
        // Log lines would overwrite the screen.
        Command::Chat(_) => "off",
        // A restore replays the registry's log, whose warnings are about the past.
        Command::Network(network::Command::Restore(_)) => "warn,selkie_registry::state=off",
        _ => "warn",
    });
    match run_to_completion(cli) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit_code::report_error(&error),
    }
}

/// `send CHANNEL -h` is a usage error, because the exit status 0 of the help would say that the text `-h` was accepted.
fn parse_arguments() -> Cli {
    let result = Cli::try_parse().and_then(|cli| match &cli.command {
        Command::Send(arguments) => arguments.check_text().map(|()| cli),
        _ => Ok(cli),
    });
    result.unwrap_or_else(|error| {
        let has_channel = || {
            let command = Cli::command().ignore_errors(true).disable_help_flag(true);
            command.try_get_matches().is_ok_and(|matches| {
                matches.subcommand_matches("send").is_some_and(|arguments| arguments.contains_id("name"))
            })
        };
        if error.kind() == ErrorKind::DisplayHelp && has_channel() {
            let text = "nothing was sent: put `--` before a text that is an option, or run `selkie send --help`\n";
            clap::Error::raw(ErrorKind::ArgumentConflict, text).exit();
        }
        error.exit()
    })
}

/// `SELKIE_LOG` overrides `default_filter`.
fn start_logging(default_filter: &str) {
    let filter = EnvFilter::try_from_env("SELKIE_LOG").unwrap_or_else(|_| default_filter.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        // Reporting a failed write would write to standard error again, and panic.
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal())
        .init();
}

fn run_to_completion(cli: Cli) -> Result<()> {
    let runtime = selkie_relay::build_runtime()?;
    let result = runtime.block_on(run_command(cli));
    // A proof that is being prepared in the background is of no use any more.
    runtime.shutdown_background();
    result
}

async fn run_command(cli: Cli) -> Result<()> {
    let (home, output) = (&Home::new(cli.home, cli.home_key), Output { is_json: cli.json });
    match cli.command {
        Command::Demo => demo::run_demo().await,
        Command::Devnet(arguments) => devnet::run_devnet(arguments).await,
        Command::Register(arguments) => member::register_member(arguments, home, output).await,
        Command::Channel(command) => channel::run_command(command, home, output).await,
        Command::Contact(command) => contact::run_command(command, home, output).await,
        Command::Send(arguments) => message::send_message(arguments, home, output).await,
        Command::Cancel(arguments) => message::cancel_message(arguments, home, output),
        Command::History(arguments) => history::print_history(arguments, home, output),
        Command::Download(arguments) => attachment::download_file(arguments, home, output).await,
        Command::Listen(arguments) => listen::print_messages(arguments, home, output).await,
        Command::Chat(arguments) => {
            terminal::wait_until_foreground();
            chat::run_chat(arguments, home).await
        }
        Command::Delete(arguments) => history::delete_message(arguments, home, output),
        Command::Settings(arguments) => settings::update_settings(arguments, home, output),
        Command::Push(command) => push::run_command(command, home, output).await,
        Command::Status => member::print_status(home, output).await,
        Command::Withdraw(arguments) => member::withdraw_member(arguments, home, output).await,
        Command::Refund => member::claim_refund(home, output).await,
        Command::Backup { file } => identity::write_backup(&file, home, output),
        Command::Identity(command) => identity::run_command(command, home, output),
        Command::Relay(arguments) => relay::run_command(arguments, output).await,
        Command::Gateway(arguments) => gateway::run_command(arguments, output).await,
        Command::Network(command) => network::run_command(command, home, output).await,
        Command::Roster(arguments) => roster::run_command(arguments, output).await,
        Command::Keys(command) => keys::run_command(command, output).await,
        Command::Issuer(command) => issuer::run_command(command, output).await,
        Command::Ceremony(command) => ceremony::run_command(command, output),
        Command::Verify(arguments) => verify::run_command(&arguments, output),
    }
}
