//! The few lines of a report that a terminal shows.

use std::fmt;

use super::{CutOffDeliveries, Percentiles, PhaseFigures, RelayLoad, Report, WakeUpFigures};
use crate::check::{CheckCounts, CheckStatus};

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max, count, .. } = self;
        write!(formatter, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ms ({count} samples)")
    }
}

impl fmt::Display for PhaseFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered_per_s, accepted_per_s, deferred_share, accept_ms, refusal_ms, answer_ms, .. } = self;
        write!(formatter, "{offered_per_s:.0} offered/s, {accepted_per_s:.0} accepted/s, ")?;
        write!(formatter, "{:.2}% deferred, p99 {} ms to acceptance", 100.0 * deferred_share, accept_ms.p99)?;
        let Some(Percentiles { p99, .. }) = refusal_ms.get_measured() else { return Ok(()) };
        write!(formatter, ", {p99} to refusal, {} to either", answer_ms.p99)
    }
}

impl fmt::Display for RelayLoad {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.2} CPU ms and {:.1} KB per message; median {:.1} Mbit/s; at most {:.1} Mbit/s and {:.0}% of a core",
            self.relay_cpu_ms_per_message,
            self.relay_bytes_per_message / 1e3,
            self.relay_median_mbit_s,
            self.relay_max_mbit_s,
            self.relay_max_cpu_percent,
        )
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
        if resources.not_offered > 0 {
            writeln!(
                formatter,
                "{:<24}{} more were not offered, because no phone had quota",
                "", resources.not_offered
            )?;
        }
        if traffic.phases.len() > 1 {
            for phase in &traffic.phases {
                writeln!(formatter, "{:<24}{phase}", format!("  from {} s", phase.at_s))?;
                writeln!(formatter, "{:<24}{}", "    delivery", phase.delivery_ms)?;
                writeln!(formatter, "{:<24}{}", "    relays", phase.load)?;
            }
            writeln!(formatter, "{:<24}{:.0} accepted/s", "  best 10 s", traffic.best_accepted_per_s)?;
        }
        for (name, percentiles) in self.list_latencies() {
            writeln!(formatter, "{name:<24}{percentiles}")?;
        }
        for (size, percentiles) in &self.attachments.attachment_ms {
            writeln!(formatter, "{:<24}{percentiles}", format!("file of {size} B"))?;
        }
        write!(formatter, "{}", traffic.generators)?;
        if traffic.delivery_ms.count > 0 {
            let (second, p99) = (traffic.worst_second, traffic.worst_second_p99_ms);
            writeln!(formatter, "{:<24}delivery p99 {p99} ms in second {second}", "worst second")?;
        }
        write!(formatter, "{}", traffic.recovery)?;
        if let CutOffDeliveries { due: due @ 1.., within_2_s } = traffic.cut_off_deliveries {
            writeln!(formatter, "{:<24}{within_2_s} of {due} within 2 s", "cut-off deliveries")?;
        }
        writeln!(formatter, "{:<24}{}", "relays", resources.load)?;
        let (cpu_s, rss_mb) = (resources.relay_cpu_s, resources.relay_max_rss_mb);
        writeln!(formatter, "{:<24}{cpu_s:.1} CPU s in all; at most {rss_mb:.0} MB each", "")?;
        write!(formatter, "{}", resources.utilization)?;
        for (number, footprint) in (1..).zip(&resources.retention_periods) {
            let [disk_mb, rss_mb] = [footprint.disk_bytes, footprint.rss_bytes].map(|bytes| bytes as f64 / 1e6);
            let name = format!("  retention period {number}");
            writeln!(formatter, "{name:<24}at most {disk_mb:.1} MB of disk and {rss_mb:.0} MB of memory")?;
        }
        writeln!(
            formatter,
            "{:<24}{} real, {} simulated",
            "proofs", resources.real_proofs, resources.simulated_proofs
        )?;
        for (name, byte_counts, unit) in [
            ("tree data", self.tree_bytes_per_epoch, "phone and epoch"),
            ("returns", self.return_bytes, "return"),
            ("wake-ups", self.wake_ups.wake_bytes, "push"),
        ] {
            if let Some(Percentiles { p50, p99, max, .. }) = byte_counts.get_measured() {
                writeln!(formatter, "{name:<24}p50 {p50}, p99 {p99}, max {max} bytes per {unit}")?;
            }
        }
        if let WakeUpFigures { woken_phones: woken_count @ 1.., returned_phones, .. } = self.wake_ups {
            writeln!(formatter, "{:<24}{returned_phones} of {woken_count} woken phones", "final returns")?;
        }
        let CheckCounts { missing_deliveries, lost_deliveries, late_deliveries, .. } = self.counts;
        if missing_deliveries > 0 {
            let (name, awaited_count) = ("missing deliveries", missing_deliveries - lost_deliveries - late_deliveries);
            writeln!(
                formatter,
                "{name:<24}{lost_deliveries} lost, {late_deliveries} late, {awaited_count} still awaited"
            )?;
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
        writeln!(formatter, "{:<24}{}", "links by proxy", self.privacy.proxy_links)?;
        let (repeated_count, count) = (self.privacy.repeated_subscriptions, self.privacy.subscriptions);
        writeln!(formatter, "{:<24}{repeated_count} of {count} had the epoch before", "fanouts and witnesses")?;
        writeln!(formatter, "{:<24}{}", "residual leaks", self.privacy.residual_leaks)?;
        writeln!(formatter, "{:<24}{}", "  with a single writer", self.privacy.single_writer_residual_leaks)?;
        self.violations.iter().try_for_each(|violation| writeln!(formatter, "violation: {}", violation.detail))
    }
}
