//! The exit status for each kind of error.

use std::io;
use std::process::ExitCode;

use selkie_client::Error;

use crate::timeout::TimedOut;

const FAILED: u8 = 1;
const QUOTA_EXHAUSTED: u8 = 3;
const TIMED_OUT: u8 = 4;
const UNAVAILABLE: u8 = 5;
/// What a shell reports for a process that SIGPIPE has ended.
const BROKEN_PIPE: u8 = 141;

pub const HELP: &str = "\
Exit status:
  0  success
  1  failure
  2  invalid arguments
  3  no quota left (send --no-wait)
  4  --timeout passed
  5  the network or the issuer is unavailable; the same command can succeed later";

/// Prints `error` with its causes, and returns its exit status.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return BROKEN_PIPE.into();
    }
    eprintln!("error: {error:#}");
    ExitCode::from(match error.downcast_ref() {
        Some(Error::QuotaExhausted { .. }) => QUOTA_EXHAUSTED,
        Some(error) if error.is_retryable() => UNAVAILABLE,
        _ if error.is::<TimedOut>() => TIMED_OUT,
        _ => FAILED,
    })
}
