//! `selkie settings`.

use std::time::Duration;

use anyhow::Result;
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
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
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

/// humantime would print 37 days as a month and a remainder.
fn format_retention(retention: Duration) -> String {
    match retention.as_secs() {
        seconds @ 1.. if seconds % 86_400 == 0 => format!("{}d", seconds / 86_400),
        _ => humantime::format_duration(retention).to_string(),
    }
}
