//! The few lines of a report that a terminal shows.

use std::fmt;

use super::{Percentiles, PhaseFigures, Report};
use crate::check::{CheckCounts, CheckStatus};

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max, count } = self;
        write!(formatter, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ms ({count} samples)")
    }
}

impl fmt::Display for PhaseFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_per_s, accepted_per_s, accept_ms, refusal_ms, answer_ms, .. } = self;
        write!(formatter, "{offered_per_s:.0} offered/s, {accepted_per_s:.0} accepted/s, ")?;
        write!(formatter, "p99 {} ms to acceptance", accept_ms.p99)?;
        let Some(Percentiles { count, p99, .. }) = refusal_ms.get_measured() else { return Ok(()) };
        write!(formatter, ", {p99} to refusal ({count} messages), {} to either", answer_ms.p99)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { traffic, resources, .. } = self;
        writeln!(
            formatter,
            "{:<24}{} offered, {} accepted ({:.3}%), {} rejected, {} unresolved, {:.1} accepted/s",
            "messages",
            traffic.offered,
            traffic.accepted,
            100.0 * traffic.accepted as f64 / traffic.offered.max(1) as f64,
            traffic.rejected.values().sum::<u64>(),
            traffic.unresolved,
            traffic.accepted_per_s,
        )?;
        if traffic.phases.len() > 1 {
            for phase in &traffic.phases {
                writeln!(formatter, "{:<24}{phase}", format!("  from {} s", phase.at_s))?;
            }
            writeln!(formatter, "{:<24}{:.0} accepted/s", "  best 10 s", traffic.best_accepted_per_s)?;
        }
        for (name, percentiles) in self.list_latencies() {
            writeln!(formatter, "{name:<24}{percentiles}")?;
        }
        writeln!(
            formatter,
            "{:<24}{:.1} CPU s in all; at most {:.0}% of a core, {:.0} MB and {:.1} Mbit/s each",
            "relays",
            resources.relay_cpu_s,
            resources.relay_max_cpu_percent,
            resources.relay_max_rss_mb,
            resources.relay_max_mbit_s,
        )?;
        writeln!(
            formatter,
            "{:<24}{} real, {} simulated",
            "proofs", resources.real_proofs, resources.simulated_proofs
        )?;
        if let Some(Percentiles { p50, p99, max, .. }) = self.tree_bytes_per_epoch.get_measured() {
            writeln!(formatter, "{:<24}p50 {p50}, p99 {p99}, max {max} bytes per phone and epoch", "tree data")?;
        }
        let CheckCounts { missing_deliveries, lost_deliveries, .. } = self.counts;
        if missing_deliveries > 0 {
            let late_count = missing_deliveries - lost_deliveries;
            writeln!(formatter, "{:<24}{lost_deliveries} lost, {late_count} still awaited", "missing deliveries")?;
        }
        if self.counts.open_obligations > 0 {
            writeln!(
                formatter,
                "{:<24}{} deadlines lie after the end of the run",
                "not judged", self.counts.open_obligations
            )?;
        }
        for check in &self.checks {
            match check.status {
                CheckStatus::NotTested => writeln!(formatter, "{:<24}not tested", check.name),
                CheckStatus::Kept => writeln!(formatter, "{:<24}kept in {} cases", check.name, check.judged),
                CheckStatus::Violated => {
                    writeln!(formatter, "{:<24}VIOLATED {} times in {} cases", check.name, check.violated, check.judged)
                }
            }?;
        }
        writeln!(formatter, "{:<24}{}", "residual leaks", self.privacy.residual_leaks)?;
        writeln!(formatter, "{:<24}{}", "  with a single writer", self.privacy.single_writer_residual_leaks)?;
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "violation: {}", violation.detail))
    }
}
