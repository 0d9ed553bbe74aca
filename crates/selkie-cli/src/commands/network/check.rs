//! `selkie network status --check`: whether it is safe to take one more relay down.
//!
//! A group of stores works, and keeps every accepted message, with two of its relays gone. One volunteer may therefore
//! be absent already. A running relay that is not ready or has a repair backlog is recovering, and is waited for.

use anyhow::{Result, ensure};

use super::status::RelayReport;

/// Fails with every reason not to take a relay down. The relay `ignored_name` counts as unreachable.
pub(super) fn check_relays(relays: &[RelayReport], ignored_name: Option<&str>) -> Result<()> {
    if let Some(name) = ignored_name {
        ensure!(relays.iter().any(|relay| relay.name == name), "--ignore: no relay is named {name:?}");
    }
    let (mut reasons, mut absent_names) = (Vec::new(), Vec::new());
    if !relays.iter().any(|relay| relay.replica.as_deref() == Some("leader")) {
        reasons.push("the registry has no leader".into());
    }
    for RelayReport { name, roster, replica, state, repair_backlog_epochs, .. } in relays {
        let is_absent = ["unreachable", "incompatible"].contains(state) || ignored_name == Some(name);
        match (replica.as_deref(), repair_backlog_epochs) {
            (Some(_), _) if is_absent => reasons.push(format!("replica {name} is absent")),
            (Some(phase), _) if !["leader", "running"].contains(&phase) => {
                reasons.push(format!("replica {name} is {phase}"))
            }
            _ if *roster == "joining" => {}
            _ if is_absent => absent_names.push(name.as_str()),
            _ if *state != "ready" => reasons.push(format!("{name} is not ready")),
            (_, Some(epoch_count @ 1..)) => reasons.push(format!("{name} has {epoch_count} epoch(s) to repair")),
            _ => {}
        }
    }
    if absent_names.len() > 1 {
        reasons.push(format!("too many relays are absent: {}", absent_names.join(", ")));
    }
    ensure!(reasons.is_empty(), "it is not safe to take a relay down: {}", reasons.join("; "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks `relay_count` healthy relays named by their index, of which 0 leads and 1 to 4 follow, after `edit`.
    fn list_reasons(relay_count: usize, ignored_name: Option<&str>, edit: fn(&mut [RelayReport])) -> String {
        let make_relay = |index: usize| {
            let mut relay = RelayReport::default();
            (relay.name, relay.roster, relay.state) = (index.to_string(), "active", "ready");
            relay.replica = (index < 5).then(|| if index == 0 { "leader" } else { "running" }.into());
            relay.repair_backlog_epochs = Some(0);
            relay
        };
        let mut relays: Vec<_> = (0..relay_count).map(make_relay).collect();
        edit(&mut relays);
        let error = check_relays(&relays, ignored_name).err().map(|error| error.to_string()).unwrap_or_default();
        error.trim_start_matches("it is not safe to take a relay down: ").into()
    }

    #[test]
    fn one_volunteer_may_be_absent() {
        assert_eq!(list_reasons(9, None, |_| {}), "");
        assert_eq!(list_reasons(6, None, |relays| relays[5].state = "unreachable"), "");
        let stop_two =
            |relays: &mut [RelayReport]| relays[7..].iter_mut().for_each(|relay| relay.state = "unreachable");
        assert_eq!(list_reasons(9, None, stop_two), "too many relays are absent: 7, 8");
    }

    #[test]
    fn recovering_relay_fails_the_check_unless_it_is_joining() {
        assert_eq!(
            list_reasons(9, None, |relays| relays[8].repair_backlog_epochs = Some(3)),
            "8 has 3 epoch(s) to repair"
        );
        assert_eq!(list_reasons(9, None, |relays| relays[8].state = "not_ready"), "8 is not ready");
        assert_eq!(list_reasons(9, None, |relays| (relays[8].roster, relays[8].state) = ("joining", "not_ready")), "");
    }

    #[test]
    fn every_replica_must_be_healthy() {
        assert_eq!(list_reasons(9, None, |relays| relays[1].state = "unreachable"), "replica 1 is absent");
        assert_eq!(
            list_reasons(9, None, |relays| relays[1].replica = Some("recovering".into())),
            "replica 1 is recovering"
        );
        assert_eq!(
            list_reasons(9, None, |relays| relays[0].replica = Some("running".into())),
            "the registry has no leader"
        );
    }

    #[test]
    fn ignored_relay_uses_up_the_one_absence() {
        assert_eq!(list_reasons(9, Some("8"), |relays| relays[8].repair_backlog_epochs = Some(u64::MAX)), "");
        assert_eq!(
            list_reasons(9, Some("8"), |relays| relays[7].state = "unreachable"),
            "too many relays are absent: 7, 8"
        );
        assert_eq!(list_reasons(9, Some("x"), |_| {}), "--ignore: no relay is named \"x\"");
    }
}
