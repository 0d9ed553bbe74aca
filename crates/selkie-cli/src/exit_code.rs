//! The exit status for each kind of error.

use std::io;
use std::process::ExitCode;

use selkie_client::{Error, MessageUid};

use crate::output::{OutputError, print_notice};
use crate::timeout::TimedOut;

const FAILED: u8 = 1;
const QUOTA_EXHAUSTED: u8 = 3;
const TIMED_OUT: u8 = 4;
const UNAVAILABLE: u8 = 5;
const MAY_BE_DELIVERED: u8 = 6;
const OUTPUT_FAILED: u8 = 7;
/// What a shell reports for a process that SIGPIPE has ended.
const BROKEN_PIPE: u8 = 141;

pub const HELP: &str = "\
Exit status:
  0  success
  1  failure
  2  invalid arguments
  3  no quota left (send --no-wait)
  4  --timeout passed
  5  the network or the issuer is unavailable; the same command can succeed later
  6  the message is still queued or may have been delivered; do not send it again
  7  the command took effect, but its result could not be printed";

/// The context of a failure after which a message can still reach its subscribers.
#[derive(Debug, thiserror::Error)]
pub enum MayBeDelivered {
    #[error("message {0} is still queued, and leaves with the next `send`, `listen` or `chat`")]
    Queued(MessageUid),
    #[error("message {0} may have been delivered, but this home can no longer ask")]
    Unconfirmed(MessageUid),
    #[error("message {0} has left this home, and may have been delivered")]
    HasLeft(MessageUid),
}

/// A push has announced more than `push handle` could fetch.
#[derive(Debug, thiserror::Error)]
#[error("more messages may be waiting, which the next push, `listen` or `chat` fetches")]
pub struct IncompletePush;

/// Prints `error` with its causes, and returns its exit status.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    let io_error = error.downcast_ref::<io::Error>();
    if io_error.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
        return BROKEN_PIPE.into();
    }
    print_notice(format_args!("error: {error:#}"));
    ExitCode::from(match error.downcast_ref() {
        _ if error.is::<TimedOut>() => TIMED_OUT,
        _ if error.is::<IncompletePush>() => UNAVAILABLE,
        _ if error.is::<MayBeDelivered>() => MAY_BE_DELIVERED,
        _ if io_error.and_then(io::Error::get_ref).is_some_and(|cause| cause.is::<OutputError>()) => OUTPUT_FAILED,
        Some(Error::QuotaExhausted { .. }) => QUOTA_EXHAUSTED,
        Some(error) if error.is_retryable() => UNAVAILABLE,
        _ => FAILED,
    })
}
