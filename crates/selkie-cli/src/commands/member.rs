//! `selkie register`, `status`, `withdraw` and `refund`: the life cycle of a membership.

use std::time::Duration;

use anyhow::{Context, Result};
use selkie_client::{Client, Error, Membership, Status};
use serde_json::json;

use super::proxy_variables::check_proxy_variables;
use crate::home::{Home, SetupArguments};
use crate::output::{Output, escape_controls, format_time, print_notice, start_spinner};

/// After this long, `status` reports what the home last saw.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(5);
const WITHDRAWAL_POLL_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct RegisterArguments {
    #[command(flatten)]
    setup: SetupArguments,
    /// The invitation code or other credential that the network's issuer requires
    #[arg(long, env = "SELKIE_CREDENTIAL", hide_env_values = true)]
    credential: Option<String>,
}

#[derive(clap::Args)]
pub struct WithdrawArguments {
    /// Wait until no relay accepts this member's messages any more
    #[arg(long)]
    wait: bool,
}

pub async fn register_member(arguments: RegisterArguments, home: &Home, output: Output) -> Result<()> {
    let client = home.create_client(arguments.setup)?;
    check_proxy_variables(&client)?;
    let spinner = start_spinner("Registering");
    client.register(arguments.credential.as_deref()).await?;
    drop(spinner);
    Ok(output.print_result("registered", json!({ "membership": client.get_status()?.membership.name() }))?)
}

pub async fn print_status(home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    let spinner = start_spinner("Checking the membership");
    let staleness = match tokio::time::timeout(REFRESH_TIMEOUT, client.refresh_membership()).await {
        Ok(Ok(_)) => String::new(),
        Ok(Err(error)) => format!(" (as last seen: {})", escape_controls(&error.to_string())),
        Err(_) => " (as last seen: the network did not answer)".into(),
    };
    drop(spinner);
    let Status {
        membership,
        mut quota,
        pending_count,
        unread_count,
        channel_count,
        expired_epoch_count,
        unknown_epoch_count,
        lost_epoch_count,
        ..
    } = client.get_status()?;
    if membership != Membership::Active {
        quota.remaining = 0;
    }
    let resets_in_s = quota.resets_in.as_millis().div_ceil(1000);
    let held_count = client.count_held_messages()?;
    let held = match held_count {
        0 => String::new(),
        _ => format!("\nheld        {held_count} unconfirmed, sent once this home is active again"),
    };
    let text = format!(
        "membership  {}{staleness}\n\
         quota       {} of {} left in epoch {}; resets in {resets_in_s} s\n\
         channels    {channel_count}\n\
         unread      {unread_count}\n\
         expired     {expired_epoch_count} unread epochs\n\
         unknown     {unknown_epoch_count} epochs that may lack messages\n\
         lost        {lost_epoch_count} epochs that relays cannot recover\n\
         pending     {pending_count}{held}",
        describe_membership(membership),
        quota.remaining,
        quota.limit,
        quota.epoch,
    );
    let json = json!({
        "membership": membership.name(),
        "refund_time_ms": get_refund_time_ms(membership),
        "is_current": staleness.is_empty(),
        "epoch": quota.epoch.0,
        "quota_limit": quota.limit,
        "quota_remaining": quota.remaining,
        "quota_resets_in_s": resets_in_s,
        "channel_count": channel_count,
        "unread_count": unread_count,
        "expired_epoch_count": expired_epoch_count,
        "unknown_epoch_count": unknown_epoch_count,
        "lost_epoch_count": lost_epoch_count,
        "pending_count": pending_count,
        "held_count": held_count,
    });
    Ok(output.print_result(text, json)?)
}

pub async fn withdraw_member(arguments: WithdrawArguments, home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    warn_of_queued_messages(count_queued_messages(&client)?, "cannot leave once the withdrawal has taken effect");
    let spinner = start_spinner("Withdrawing");
    let context = "the withdrawal is unconfirmed and will not be retried; once `selkie status` is current, it shows \
                   whether the withdrawal has started";
    let mut membership = client.withdraw().await.context(context)?;
    while arguments.wait && membership == Membership::Leaving {
        spinner.set_message("Waiting for the last epoch that accepts this member to close");
        tokio::time::sleep(WITHDRAWAL_POLL_INTERVAL).await;
        membership =
            client.refresh_membership().await.context("the withdrawal has started, but its progress is unknown")?;
    }
    drop(spinner);
    let json = json!({ "membership": membership.name(), "refund_time_ms": get_refund_time_ms(membership) });
    Ok(output.print_result(describe_membership(membership), json)?)
}

pub async fn claim_refund(home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    check_proxy_variables(&client)?;
    let spinner = start_spinner("Claiming the refund");
    client.claim_refund().await.context("no refund")?;
    drop(spinner);
    let json = json!({ "membership": client.get_status()?.membership.name() });
    Ok(output.print_result("registered a new identity with the refunded stake", json)?)
}

/// Says on standard error that the home's queued messages, if it has any, have `consequence`.
pub fn warn_of_queued_messages(queued_count: u64, consequence: &str) {
    if queued_count > 0 {
        print_notice(format_args!("{queued_count} queued message(s) {consequence}"));
    }
}

pub fn count_queued_messages(client: &Client) -> Result<u64> {
    Ok(client.get_status()?.pending_count + client.count_held_messages()?)
}

/// Adds what the user can do to an error about the membership's state.
pub fn explain_membership(error: Error) -> anyhow::Error {
    match error {
        Error::Membership(membership) => anyhow::anyhow!("the membership is {}", describe_membership(membership)),
        error => error.into(),
    }
}

pub fn describe_membership(membership: Membership) -> String {
    match membership {
        Membership::Leaving => {
            "leaving: the member has withdrawn, and relays stop accepting it within about two epochs".into()
        }
        Membership::Removed { refund_time } => {
            format!("removed: `selkie refund` works from {}", format_time(refund_time))
        }
        Membership::Refunded => "refunded: `selkie refund` spends the stake on a new identity".into(),
        Membership::Slashed => "slashed: the member exceeded its limit and has lost its stake".into(),
        Membership::Unlisted => {
            "unlisted: the registry has no record of this member; `selkie register` adds it again".into()
        }
        Membership::Unregistered | Membership::Active => membership.to_string(),
    }
}

fn get_refund_time_ms(membership: Membership) -> Option<u64> {
    if let Membership::Removed { refund_time } = membership { Some(refund_time.0) } else { None }
}
