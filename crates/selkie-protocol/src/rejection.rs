//! Typed refusals and their retry classes.

use std::borrow::Cow;

use crate::wire::{self, RejectionCode};

/// A remote relay's `detail` is cut to this many characters.
const MAX_DETAIL_CHARS: usize = 300;

/// What a client should do after a rejection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetryClass {
    /// Send the same request later or to another relay.
    Same,
    /// Send it with a new proof, or after a new admission.
    Changed,
    /// The request cannot succeed.
    Never,
}

/// Why a request or a wire value was refused. `detail` holds public values only.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {detail}", code.name())]
pub struct Rejection {
    /// The cause.
    pub code: RejectionCode,
    /// Names the parameter and its values.
    pub detail: Cow<'static, str>,
}

impl Rejection {
    /// A rejection with any code.
    pub fn new(code: RejectionCode, detail: impl Into<Cow<'static, str>>) -> Self {
        Self { code, detail: detail.into() }
    }

    /// A rejection of bytes that do not follow the protocol.
    pub fn malformed(detail: impl Into<Cow<'static, str>>) -> Self {
        Self::new(RejectionCode::Malformed, detail)
    }
}

impl RejectionCode {
    /// The code in snake case, as in reports and metrics.
    pub fn name(self) -> String {
        self.as_str_name().trim_start_matches("REJECTION_CODE_").to_lowercase()
    }

    /// Whether to retry. The schema groups the codes by number; an unknown code is retryable.
    pub fn retry_class(self) -> RetryClass {
        match self as i32 {
            ..20 => RetryClass::Same,
            20..40 => RetryClass::Changed,
            40.. => RetryClass::Never,
        }
    }
}

/// Unwraps the required wire field `name`.
pub fn require_field<T>(name: &str, field: Option<T>) -> Result<T, Rejection> {
    field.ok_or_else(|| Rejection::malformed(format!("{name} is missing")))
}

impl From<Rejection> for wire::Refusal {
    fn from(rejection: Rejection) -> Self {
        Self { code: rejection.code.into(), detail: rejection.detail.into_owned() }
    }
}

impl From<wire::Refusal> for Rejection {
    /// Drops everything but printable ASCII from the remote text, which may reach a terminal or a log.
    fn from(refusal: wire::Refusal) -> Self {
        let printable = refusal.detail.chars().filter(|character| matches!(character, ' '..='~'));
        Self::new(refusal.code(), printable.take(MAX_DETAIL_CHARS).collect::<String>())
    }
}

impl From<prost::DecodeError> for Rejection {
    fn from(error: prost::DecodeError) -> Self {
        Self::malformed(error.to_string())
    }
}

impl From<selkie_rln::DecodeError> for Rejection {
    fn from(error: selkie_rln::DecodeError) -> Self {
        Self::malformed(error.to_string())
    }
}
