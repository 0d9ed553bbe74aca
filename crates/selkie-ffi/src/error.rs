//! The client's errors, grouped by what an app does about them.

use selkie_client::{CodeError, Error};

/// Why a call failed. The message names the cause. It holds no key or text, but can name a chat or a path.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum SelkieError {
    /// This epoch's 20 messages are used.
    #[error(transparent)]
    QuotaExhausted(Error),
    /// The network or the issuer is unreachable or busy. The same call can succeed later.
    #[error(transparent)]
    Unavailable(Error),
    /// The member is unregistered, withdrawn or slashed.
    #[error(transparent)]
    Membership(Error),
    /// An argument is invalid, or the network refuses the request for good.
    #[error(transparent)]
    Invalid(Error),
    /// The home directory, the network file or the proving key is unusable, or the client must be created again.
    #[error(transparent)]
    Storage(Error),
    /// The network uses a protocol version that this release lacks. Ask the user to update the app.
    #[error(transparent)]
    UpgradeRequired(Error),
    /// The home is encrypted, and the key is missing or another one. The home stays intact.
    #[error(transparent)]
    WrongKey(Error),
}

impl From<Error> for SelkieError {
    fn from(error: Error) -> Self {
        match error {
            Error::QuotaExhausted { .. } => Self::QuotaExhausted(error),
            _ if error.is_retryable() => Self::Unavailable(error),
            Error::UpgradeRequired(_) => Self::UpgradeRequired(error),
            Error::MissingHomeKey | Error::WrongHomeKey => Self::WrongKey(error),
            Error::Membership(_) => Self::Membership(error),
            Error::NoHome(_)
            | Error::HomeReplaced
            | Error::HomeDamaged(_)
            | Error::BackupRefused { .. }
            | Error::File { .. }
            | Error::DownloadFailed(_)
            | Error::UploadFailed(_)
            | Error::Database(_)
            | Error::UnsupportedStoreVersion { .. }
            | Error::Network(_)
            | Error::DriverStopped
            | Error::ProvingKey { .. } => Self::Storage(error),
            _ => Self::Invalid(error),
        }
    }
}

impl From<CodeError> for SelkieError {
    fn from(error: CodeError) -> Self {
        Error::from(error).into()
    }
}
