//! `selkie settings`.

use std::time::Duration;

use anyhow::{Result, ensure};
use selkie_client::Socks5Proxy;
use serde_json::json;

use crate::home::Home;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// Send every connection of this home through a SOCKS5 proxy: socks5://[USER:PASSWORD@]HOST:PORT
    #[arg(long, value_name = "URL")]
    proxy: Option<Socks5Proxy>,
    /// Connect directly again
    #[arg(long, conflicts_with = "proxy")]
    no_proxy: bool,
    /// Delete read and settled messages at this age, such as 12h or 7d. Older ones are deleted at once
    #[arg(long, value_name = "DURATION", value_parser = parse_retention)]
    keep_history: Option<Duration>,
    /// Never delete them
    #[arg(long, conflicts_with = "keep_history")]
    keep_all_history: bool,
}

pub fn update_settings(arguments: Arguments, home: &Home, output: Output) -> Result<()> {
    let client = home.open_suspended_client(false)?;
    if arguments.proxy.is_some() || arguments.no_proxy {
        client.set_proxy(arguments.proxy.as_ref())?;
    }
    if arguments.keep_history.is_some() || arguments.keep_all_history {
        client.set_history_retention(arguments.keep_history)?;
    }
    let (proxy, retention) = (client.get_proxy()?.map(|proxy| proxy.to_string()), client.get_history_retention()?);
    let text = format!(
        "proxy    {}\nhistory  {}",
        proxy.as_deref().unwrap_or("none"),
        retention.map_or("unlimited".into(), format_retention)
    );
    let json = json!({ "proxy": proxy, "history_retention_s": retention.map(|retention| retention.as_secs()) });
    Ok(output.print_result(text, json)?)
}

/// A user who means months by `6m` would lose all but six minutes of the history.
fn parse_retention(text: &str) -> Result<Duration> {
    let units =
        Vec::from_iter(text.split(|character: char| !character.is_alphabetic()).filter(|unit| !unit.is_empty()));
    ensure!(units != ["m"], "the unit `m` is ambiguous: write `min` or `months`");
    Ok(humantime::parse_duration(text)?)
}

/// humantime would print 37 days as a month and a remainder.
fn format_retention(retention: Duration) -> String {
    match retention.as_secs() {
        seconds @ 1.. if seconds % 86_400 == 0 => format!("{}d", seconds / 86_400),
        _ => humantime::format_duration(retention).to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retention_in_minutes_needs_an_unambiguous_unit() {
        assert!(parse_retention("6m").unwrap_err().to_string().contains("ambiguous"));
        let seconds = ["6min", "1h30m", "1month"].map(|text| parse_retention(text).unwrap().as_secs());
        assert_eq!(seconds, [360, 5400, 2_630_016]);
    }
}
