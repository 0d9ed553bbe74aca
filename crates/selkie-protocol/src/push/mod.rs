//! Wake-ups for suspended phones.
//!
//! A device registers with a *gateway* and gets *handles*, which it shares in its chats. A sender attaches one *token* for
//! each handle to its message. Stores pass the tokens to *forwarders*, and those to every gateway in the directory. The
//! gateway that can open a token sends the device a *push*, whose *hints* tell the device which chats to read.

mod device;
mod gateway;
mod hint;
mod plaintext;
#[cfg(test)]
mod tests;
mod token;
mod web_push;

pub use device::{DeviceId, DeviceSecret, MAX_HANDLE_INTERVAL, MAX_HANDLES, PushKey};
pub use gateway::{GatewayId, GatewayInfo, GatewaySection, MAX_GATEWAYS, check_gateways};
pub use hint::{Hint, HintKey};
pub use plaintext::{CODE_BYTES, MAX_PUSH_WAKES, PUSH_BYTES, Push, PushCursor, Wake, WakeList};
pub use token::{
    Handle, MAX_BATCH_TOKENS, MAX_TOKENS, PushAddress, TOKEN_BYTES, TOKEN_COUNTS, TOKEN_LIFETIME, Token, TokenContent,
    Tokens, decode_token_batch,
};
pub use web_push::encrypt_web_push;
