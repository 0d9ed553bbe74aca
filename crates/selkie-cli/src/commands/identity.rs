//! `selkie identity`: backups of a member's keys, and further devices.

use std::io::{self, IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::sys::termios::{LocalFlags, SetArg, SpecialCharacterIndices, tcgetattr, tcsetattr};
use selkie_client::{Client, DeviceLink, Error};
use serde_json::json;

use super::member::{count_queued_messages, warn_of_queued_messages};
use crate::home::{Home, SetupArguments};
use crate::output::{Output, print_notice};
use crate::terminal::{TerminalGuard, wait_until_foreground};

/// An identity code with a million read marks has about 45 MiB.
const MAX_CODE_BYTES: u64 = 128 << 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the identity and its channels as one code. Whoever has it is a device of this member, and cannot be revoked
    Export {
        /// Write the code to this file, encrypted, and print only its key, which fits a QR code
        #[arg(long, value_name = "FILE")]
        file: Option<PathBuf>,
    },
    /// Read such a code from standard input, and make this home another device of the member
    Import {
        #[command(flatten)]
        setup: SetupArguments,
        /// The file from `identity export --file`. Standard input then has its key
        #[arg(long, value_name = "FILE")]
        file: Option<PathBuf>,
    },
}

pub fn run_command(command: Command, home: &Home, output: Output) -> Result<()> {
    match command {
        Command::Export { file } => {
            let directory = home.get_directory()?;
            let (code, queued_count) = if Client::is_home_read_only(directory) {
                Client::export_read_only_home_with(directory, home.load_key()?.as_ref())?
            } else {
                match export_writable_home(home) {
                    Err(error) if error.downcast_ref().is_some_and(|error| has_readable_keys(directory, error)) => {
                        Client::export_read_only_home_with(directory, home.load_key()?.as_ref()).map_err(|_| error)?
                    }
                    result => result?,
                }
            };
            warn_of_queued_messages(queued_count, "are not in the code, and leave only from this home");
            let Some(path) = file else { return Ok(output.print_result(&code, json!({ "identity": code }))?) };
            let DeviceLink { key, file } = DeviceLink::from_code(&code);
            fs_err::write(path, file)?;
            output.print_result(&key, json!({ "key": key }))?;
        }
        Command::Import { setup, file } => {
            let read_file = |path: PathBuf| fs_err::File::open(path).and_then(read_bounded).context("--file");
            let file = file.map(read_file).transpose()?;
            wait_until_foreground();
            home.install_signal_guard()?;
            let code = read_code().context("cannot read the identity code from standard input")?;
            let code = match file {
                Some(file) => DeviceLink { key: code, file }.to_code()?,
                None => code,
            };
            let client = home.create_client(setup)?;
            let previous_channels = client.list_channels()?;
            client.import_identity(&code)?;
            let channels = client.list_channels()?;
            if !previous_channels.is_empty() {
                report_channel_changes(&previous_channels, &channels);
            }
            let json = json!({ "channels": channels });
            output.print_result(format_args!("imported the identity and {} channel(s)", channels.len()), json)?;
        }
    }
    Ok(())
}

fn read_bounded(reader: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if reader.take(MAX_CODE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_CODE_BYTES {
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, format!("the input has over {MAX_CODE_BYTES} bytes")));
    }
    Ok(bytes)
}

/// Reads standard input to its end. A terminal in canonical mode would truncate the code, on Linux to 4,095 bytes.
fn read_code() -> io::Result<String> {
    use SpecialCharacterIndices::{VEOF, VERASE, VKILL, VMIN};
    if !io::stdin().is_terminal() {
        return selkie_protocol::decode_text(&read_bounded(io::stdin())?);
    }
    let original = tcgetattr(io::stdin())?;
    let [end_key, erase_key, kill_key] = [VEOF, VERASE, VKILL].map(|index| original.control_chars[index as usize]);
    let mut unbuffered = original.clone();
    unbuffered.local_flags.remove(LocalFlags::ICANON | LocalFlags::ECHO);
    unbuffered.control_chars[VMIN as usize] = 1;
    let _guard = TerminalGuard::enable_mode(move |is_enabled| {
        Ok(tcsetattr(io::stdin(), SetArg::TCSANOW, if is_enabled { &unbuffered } else { &original })?)
    })?;
    print_notice("Paste the identity code, which is not displayed, and press Ctrl-D");
    let mut code = Vec::new();
    for byte in io::stdin().lock().bytes() {
        match byte? {
            // Linux has stored an `end_key` from before the change of mode as 0.
            byte if byte == end_key || byte == 0 => break,
            byte if byte == erase_key => _ = code.pop(),
            byte if byte == kill_key => code.clear(),
            byte => code.push(byte),
        }
    }
    Ok(String::from_utf8_lossy(&code).into())
}

/// Compares the channel names from before and after an import, which keeps their order and removes none.
fn report_channel_changes(previous_names: &[String], names: &[String]) {
    for (index, name) in names.iter().enumerate() {
        match previous_names.get(index) {
            Some(previous) if previous == name => {}
            Some(previous) => print_notice(format_args!("This home's channel {previous:?} is now named {name:?}")),
            None => print_notice(format_args!("The code has added a channel under the name {name:?}")),
        }
    }
}

pub fn write_backup(file: &Path, home: &Home, output: Output) -> Result<()> {
    home.open_client()?.write_backup(file)?;
    Ok(output.print_result(format_args!("wrote {}", file.display()), json!({ "file": file.to_string_lossy() }))?)
}

/// Whether the home in `directory` may have readable keys although its opening has failed with `error`. An import fails
/// on a full disk, and for a damaged backup.
fn has_readable_keys(directory: &Path, error: &Error) -> bool {
    match error {
        Error::Database(_) | Error::File { .. } => true,
        // Otherwise the backup can be another member's.
        Error::BackupRefused { .. } => matches!(selkie_client::find_database(directory), Ok(None)),
        _ => false,
    }
}

/// Returns the identity code and the number of queued messages.
fn export_writable_home(home: &Home) -> Result<(String, u64)> {
    let client = home.open_client()?;
    Ok((client.export_identity()?, count_queued_messages(&client)?))
}
