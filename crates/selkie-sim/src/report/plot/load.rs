//! Latency and acceptance against the offered load, with one point for each report.

use anyhow::Result;

use super::panel::{PANEL_HEIGHT, Panel, Series};
use super::{BLUE, GRAY, GREEN, RED, render_svg};
use crate::report::{Report, TrafficFigures};

const X_TITLE: &str = "Offered messages per second";

/// Returns the plot of `reports`, which may be in any order, as an SVG document.
pub fn plot_load(reports: &[Report]) -> Result<String> {
    let get_load = |report: &Report| report.traffic.offered as f64 / report.workload.duration_s;
    let mut runs: Vec<_> = reports.iter().map(|report| (get_load(report), &report.traffic)).collect();
    runs.sort_by(|left, right| left.0.total_cmp(&right.0));
    let build_series = |name, color, get_value: fn(f64, &TrafficFigures) -> Option<f64>| Series {
        name,
        color,
        points: runs.iter().map(|(load, traffic)| (*load, get_value(*load, traffic))).collect(),
    };
    let max_x = 1.05 * runs.iter().map(|run| run.0).fold(1.0, f64::max);
    let build_panel = |title, series| Panel {
        title,
        x_title: X_TITLE,
        x_range: 0.0..max_x,
        highlights: &[],
        has_markers: true,
        series,
    };
    let latencies = vec![
        build_series("delivery p99", RED, |_, traffic| traffic.delivery_ms.get_measured().map(|ms| ms.p99 as f64)),
        build_series("delivery p50", BLUE, |_, traffic| traffic.delivery_ms.get_measured().map(|ms| ms.p50 as f64)),
    ];
    let rates = vec![
        build_series("offered", GRAY, |load, _| Some(load)),
        build_series("accepted", GREEN, |_, traffic| Some(traffic.accepted_per_s)),
    ];
    render_svg(2 * PANEL_HEIGHT, |area| {
        let (upper_area, lower_area) = area.split_vertically(PANEL_HEIGHT);
        build_panel("Latency (ms)", latencies).draw_logarithmic(&upper_area)?;
        build_panel("Messages per second", rates).draw_linear(&lower_area)
    })
}
