//! Results on standard output, as text or JSON, and progress on standard error.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish};
use nix::fcntl::{FcntlArg, OFlag, fcntl};
use selkie_protocol::{Epoch, Timestamp};

const SPINNER_INTERVAL: Duration = Duration::from_millis(100);

static IS_STDOUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// Runs before Rust's runtime, which replaces a closed standard output with `/dev/null`.
#[expect(unsafe_code, reason = "no safe interface runs code before the runtime starts")]
#[used]
#[cfg_attr(target_vendor = "apple", unsafe(link_section = "__DATA,__mod_init_func"))]
#[cfg_attr(not(target_vendor = "apple"), unsafe(link_section = ".init_array"))]
static DETECT_CLOSED_STDOUT: extern "C" fn() = {
    extern "C" fn detect_closed_stdout() {
        // A descriptor that is open only for reading counts as closed, because `Stdout` takes EBADF for success.
        let flags = fcntl(io::stdout(), FcntlArg::F_GETFL).map(OFlag::from_bits_retain);
        let is_writable = flags.is_ok_and(|flags| flags.intersects(OFlag::O_WRONLY | OFlag::O_RDWR));
        IS_STDOUT_CLOSED.store(!is_writable, Ordering::Relaxed);
    }
    detect_closed_stdout
};

/// Standard output has failed.
#[derive(Debug, thiserror::Error)]
#[error("cannot print the result, but any change has taken effect: {0}")]
pub struct OutputError(io::Error);

/// How a command prints its result.
#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `json` on one line if `--json` was given, and `text` otherwise.
    pub fn print_result(self, text: impl Display, json: serde_json::Value) -> io::Result<()> {
        if self.is_json { print_line(format_json(&json)) } else { print_line(text) }
    }
}

/// `serde_json` escapes only the controls below U+0020. The others occur only in strings, and have one UTF-16 unit.
fn format_json(json: &serde_json::Value) -> String {
    let mut line = String::new();
    for character in json.to_string().chars() {
        if is_unsafe_control(character) {
            line += &format!("\\u{:04x}", u32::from(character));
        } else {
            line.push(character);
        }
    }
    line
}

/// Writes `text` and a line break to standard output.
pub fn print_line(text: impl Display) -> io::Result<()> {
    let result = match IS_STDOUT_CLOSED.load(Ordering::Relaxed) {
        true => Err(io::ErrorKind::BrokenPipe.into()),
        false => writeln!(io::stdout(), "{text}"),
    };
    result.map_err(|error| io::Error::new(error.kind(), OutputError(error)))
}

/// Writes `text` and a line break to standard error. A failure changes neither the command nor its exit status.
pub fn print_notice(text: impl Display) {
    _ = writeln!(io::stderr(), "{text}");
}

/// Shows a spinner with `message` until the returned value is dropped, if standard error is a terminal.
pub fn start_spinner(message: impl Into<Cow<'static, str>>) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message).with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(SPINNER_INTERVAL);
    spinner
}

/// Formats `time` as RFC 3339 in UTC.
pub fn format_time(time: Timestamp) -> impl Display {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + time.duration_since(Timestamp(0)))
}

/// Names `epoch` and its start time.
pub fn describe_epoch(epoch: Epoch) -> String {
    format!("epoch {epoch} ({})", format_time(epoch.start_time()))
}

/// Aligns `rows` under `header`, without borders.
pub fn render_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Includes the bidirectional controls, and the line and paragraph separators.
fn is_unsafe_control(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Escapes the characters of untrusted `text` that would move a terminal's cursor or reorder a line.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if is_unsafe_control(character) {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_escaped_and_other_text_is_unchanged() {
        assert_eq!(escape_controls("a\x1b[2J\r\nb\u{9b}\u{202e}"), r"a\u{1b}[2J\r\nb\u{9b}\u{202e}");
        assert_eq!(escape_controls("\u{2028}\u{200f}\u{61c}"), r"\u{2028}\u{200f}\u{61c}");
        assert_eq!(escape_controls("héllo \"世界\" \\ 🦭"), "héllo \"世界\" \\ 🦭");
    }

    #[test]
    fn json_has_no_raw_control_character_and_keeps_its_values() {
        let json = serde_json::json!({ "text": "é\\\u{1b}\u{7f}\u{85}\u{9b}\u{2028}\u{202e}" });
        let line = format_json(&json);
        assert_eq!(line, r#"{"text":"é\\\u001b\u007f\u0085\u009b\u2028\u202e"}"#);
        assert_eq!(serde_json::from_str::<serde_json::Value>(&line).unwrap(), json);
    }
}
