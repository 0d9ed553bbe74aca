//! Parsing of the TOML files that a user names.

use serde::de::{DeserializeOwned, Error as _};

/// Key files, identity codes and invite codes all start with this.
const SECRET_PREFIX: &str = "selkie-";

/// Parses `text` as TOML. An error quotes the offending line, unless `text` is a secret that was passed by mistake.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, toml::de::Error> {
    if text.trim_start().starts_with(SECRET_PREFIX) {
        return Err(toml::de::Error::custom("the file holds a secret key or code, expected TOML"));
    }
    toml::from_str(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_quotes_the_line_unless_it_is_a_secret() {
        let get_message = |text| parse_toml::<toml::Table>(text).unwrap_err().to_string();
        assert!(get_message("name = 0707").contains("name = 0707"));
        for secret in ["selkie-key-v1:0707\n", "\nselkie-identity1-0707"] {
            let message = get_message(secret);
            assert!(message.contains("secret key or code") && !message.contains("0707"), "{message}");
        }
    }
}
