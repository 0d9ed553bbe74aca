//! A report as one HTML file, without scripts or external resources.

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::{Report, plot_timeline};
use crate::check::CheckStatus;
use crate::history::TimeMs;
use crate::workload::Workload;

/// A fault's row names this many relays at most.
const MAX_LISTED_RELAYS: usize = 12;

/// Returns the HTML page of `report`.
pub fn render_html(report: &Report) -> Result<String> {
    let Workload { name, network, members, duration_s, seed, .. } = &report.workload;
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (name) " · selkie-sim" }
                style { (PreEscaped(include_str!("html.css"))) }
            }
            body {
                h1 { (name) }
                p.note {
                    (network.relays) " relays, " (members.registered) " members, " (members.online) " phones online, "
                    (duration_s) " s, seed " (seed) ". Proofs: " (report.resources.real_proofs) " real, "
                    (report.resources.simulated_proofs) " simulated."
                }
                (render_verdict(report))
                (render_headline(report))
                section {
                    h2 { "Timeline" }
                    p.note { "Honest messages only. Latency includes retries. Tinted spans are temporary faults." }
                    // The plotting library escapes the text that it draws.
                    (PreEscaped(plot_timeline(report)?))
                }
                (render_checks(report))
                (render_latencies(report))
                (render_faults(report))
                (render_attacks(report))
                (render_totals(report))
                details { summary { "Workload, after scaling" } pre { (toml::to_string(&report.workload)?) } }
            }
        }
    };
    Ok(page.into_string())
}

fn render_verdict(Report { checks, violations, .. }: &Report) -> Markup {
    let count_checks = |status| checks.iter().filter(|check| check.status == status).count();
    html! {
        p.verdict.(if violations.is_empty() { "kept" } else { "violated" }) {
            @if violations.is_empty() { "No violation. " }
            "Checks: " (count_checks(CheckStatus::Violated)) " violated, " (count_checks(CheckStatus::Kept)) " kept, "
            (count_checks(CheckStatus::NotTested)) " not tested."
        }
        @if !violations.is_empty() {
            ul { @for violation in violations { li { b { (violation.promise) } ": " (violation.detail) } } }
        }
    }
}

fn render_headline(Report { traffic, resources, .. }: &Report) -> Markup {
    let delivery_ms = traffic.delivery_ms.get_measured();
    // Rounding down keeps 100% for runs in which every message was accepted.
    let format_share =
        |count: u64| (count * 10_000).checked_div(traffic.offered).map(|share| format!("{}%", share as f64 / 100.0));
    let figures = [
        ("Delivery p50", delivery_ms.map(|ms| format!("{} ms", ms.p50))),
        ("Delivery p99", delivery_ms.map(|ms| format!("{} ms", ms.p99))),
        ("Accepted", format_share(traffic.accepted)),
        ("Within 2 s", format_share(traffic.accepted_within_2_s)),
        ("Accepted per s", Some(format!("{:.1}", traffic.accepted_per_s))),
        ("Max relay CPU", Some(format!("{:.0}%", resources.load.relay_max_cpu_percent))),
    ];
    html! { dl { @for (name, value) in figures { div { dt { (name) } dd { (value.as_deref().unwrap_or("none")) } } } } }
}

/// Returns a section with a table, or nothing without `rows`. `numeric_columns` are aligned to the right.
fn render_table<const N: usize>(
    title: &str,
    headers: [&str; N],
    numeric_columns: std::ops::Range<usize>,
    rows: impl IntoIterator<Item = [Markup; N]>,
) -> Markup {
    let mut rows = rows.into_iter().peekable();
    html! {
        @if rows.peek().is_some() {
            section {
                h2 { (title) }
                table {
                    tr { @for (column, header) in headers.iter().enumerate() {
                        th.number[numeric_columns.contains(&column)] { (header) }
                    } }
                    @for row in rows {
                        tr { @for (column, cell) in row.iter().enumerate() {
                            td.number[numeric_columns.contains(&column)] { (cell) }
                        } }
                    }
                }
            }
        }
    }
}

/// Escapes each value as the text of one cell.
macro_rules! cells {
    ($($value:expr),+ $(,)?) => { [$(html! { ($value) }),+] };
}

fn render_checks(report: &Report) -> Markup {
    let rows = report.checks.iter().map(|check| {
        let status = match check.status {
            CheckStatus::NotTested => html! { span.not-tested { "not tested" } },
            CheckStatus::Kept => html! { span.kept { "kept" } },
            CheckStatus::Violated => html! { span.violated { "violated" } },
        };
        cells![check.name, check.promise, status, check.judged, check.violated]
    });
    render_table("Checks", ["Check", "Promise", "Result", "Cases judged", "Violations"], 3..5, rows)
}

fn render_latencies(report: &Report) -> Markup {
    let rows = report.list_latencies().map(|(name, ms)| cells![name, ms.p50, ms.p99, ms.p999, ms.max, ms.count]);
    render_table("Latency (ms)", ["Measure", "p50", "p99", "p99.9", "max", "Samples"], 1..6, rows)
}

fn render_faults(report: &Report) -> Markup {
    let format_time = |time_ms: TimeMs| format!("{:.1}", time_ms as f64 / 1e3);
    let rows = report.faults.iter().map(|fault| {
        let relays = match fault.relays.len() {
            ..=MAX_LISTED_RELAYS => Vec::from_iter(fault.relays.iter().map(ToString::to_string)).join(", "),
            relay_count => format!("{relay_count} in all"),
        };
        let end = fault.end_ms.map_or("never".into(), format_time);
        cells![fault.action.to_string(), format_time(fault.start_ms), end, relays]
    });
    render_table("Faults", ["Action", "Start (s)", "End (s)", "Relays"], 1..3, rows)
}

fn render_attacks(report: &Report) -> Markup {
    let rows = report.attacks.iter().filter_map(|totals| {
        let kind = report.workload.attacks.get(totals.index as usize)?.kind.to_string();
        Some(cells![kind, totals.source_count, totals.attempt_count, format_counts(&totals.results)])
    });
    render_table("Attacks", ["Kind", "Sources", "Attempts", "Results"], 1..3, rows)
}

fn render_totals(report @ Report { traffic, resources, .. }: &Report) -> Markup {
    let rows = [
        cells!["Offered", traffic.offered],
        cells!["Accepted", traffic.accepted],
        cells!["Rejected", format_counts(&traffic.rejected)],
        cells!["Unresolved", traffic.unresolved],
        cells!["Deliveries", traffic.deliveries],
        cells!["Fewest copies of an accepted message", report.min_replicas],
        cells!["Fewest providers of an accepted message", report.min_providers],
        cells!["Offenders removed", format!("{} of {}", report.counts.offenders_removed, report.counts.offenders)],
        cells!["Proofs verified", resources.verifications],
        cells!["CPU time of all relays", format!("{:.1} s", resources.relay_cpu_s)],
        cells!["Most memory of one relay", format!("{:.0} MB", resources.relay_max_rss_mb)],
        cells!["Most traffic from one relay", format!("{:.1} Mbit/s", resources.load.relay_max_mbit_s)],
    ];
    render_table("Totals", ["Figure", "Value"], 1..2, rows)
}

fn format_counts(counts: &std::collections::BTreeMap<String, u64>) -> String {
    let parts: Vec<_> = counts.iter().map(|(name, count)| format!("{count}\u{a0}{name}")).collect();
    if parts.is_empty() { "0".into() } else { parts.join(", ") }
}
