//! Latency and acceptance in each second of a run, above the workload's faults and attacks.

use std::ops::Range;

use anyhow::Result;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use super::panel::{MARGINS, PANEL_HEIGHT, Panel, Series};
use super::{Area, BLUE, FONT, GRAY, GREEN, PURPLE, RED, TEXT_COLOR, render_svg};
use crate::report::{Report, TimelineEntry};
use crate::workload::{Fault, Workload};

const LANE_HEIGHT: u32 = 26;

/// The faults or attacks that have one description.
struct Lane {
    label: String,
    color: RGBColor,
    spans_s: Vec<Range<f64>>,
}

/// Returns the timeline of `report` as an SVG document.
pub fn plot_timeline(report: &Report) -> Result<String> {
    let Workload { duration_s, faults, .. } = &report.workload;
    let build_series = |name, color, get_value: fn(&TimelineEntry) -> Option<f64>| {
        let get_point = |entry: &TimelineEntry| (duration_s.min(entry.second as f64 + 0.5), get_value(entry));
        Series { name, color, points: report.traffic.timeline.iter().map(get_point).collect() }
    };
    let temporary_faults = faults.iter().filter(|fault| fault.for_s.is_some());
    let highlights = &Vec::from_iter(temporary_faults.map(|fault| get_fault_span(fault, *duration_s)));
    let build_panel = |title, x_title, series| Panel {
        title,
        x_title,
        x_range: 0.0..*duration_s,
        highlights,
        has_markers: false,
        series,
    };
    let latencies = vec![
        build_series("acceptance p99", GREEN, |entry| entry.accept_ms.get_measured().map(|ms| ms.p99 as f64)),
        build_series("delivery p99", RED, |entry| entry.delivery_ms.get_measured().map(|ms| ms.p99 as f64)),
        build_series("delivery p50", BLUE, |entry| entry.delivery_ms.get_measured().map(|ms| ms.p50 as f64)),
    ];
    let rates = vec![
        build_series("offered", GRAY, |entry| Some(entry.offered as f64)),
        build_series("accepted", GREEN, |entry| Some(entry.completed as f64)),
        build_series("never accepted", RED, |entry| Some(entry.offered as f64 - entry.accepted as f64)),
    ];
    let lanes = collect_lanes(&report.workload);
    render_svg(2 * PANEL_HEIGHT + LANE_HEIGHT * lanes.len() as u32 + 8, |area| {
        let areas = area.split_by_breakpoints::<u32, u32, _, _>([], [PANEL_HEIGHT, 2 * PANEL_HEIGHT]);
        build_panel("Latency (ms)", "Scheduled send time (s)", latencies).draw_logarithmic(&areas[0])?;
        build_panel("Messages per second", "Time (s)", rates).draw_linear(&areas[1])?;
        draw_lanes(&areas[2], &lanes, *duration_s)
    })
}

fn get_fault_span(fault: &Fault, duration_s: f64) -> Range<f64> {
    fault.at_s..fault.for_s.map_or(duration_s, |for_s| duration_s.min(fault.at_s + for_s))
}

fn collect_lanes(Workload { faults, attacks, duration_s, .. }: &Workload) -> Vec<Lane> {
    let faults = faults.iter().map(|fault| (fault.to_string(), RED, get_fault_span(fault, *duration_s)));
    let attacks = attacks.iter().map(|attack| (attack.to_string(), PURPLE, attack.at_s..attack.get_end_s(*duration_s)));
    let mut lanes = Vec::<Lane>::new();
    for (label, color, span_s) in faults.chain(attacks) {
        match lanes.iter_mut().find(|lane| lane.label == label) {
            Some(lane) => lane.spans_s.push(span_s),
            None => lanes.push(Lane { label, color, spans_s: vec![span_s] }),
        }
    }
    lanes
}

fn draw_lanes(area: &Area, lanes: &[Lane], duration_s: f64) -> Result<()> {
    let area = area.margin(0, 8, MARGINS.0, MARGINS.1);
    let mut chart = ChartBuilder::on(&area).build_cartesian_2d(0.0..duration_s, lanes.len().max(1) as f64..0.0)?;
    for (row, Lane { label, color, spans_s }) in lanes.iter().enumerate() {
        let row = row as f64;
        let build_bar = |span: &Range<f64>| [(span.start, row + 0.7), (span.end, row + 0.88)];
        chart.draw_series([Rectangle::new(build_bar(&(0.0..duration_s)), BLACK.mix(0.05).filled())])?;
        chart.draw_series(spans_s.iter().map(|span| Rectangle::new(build_bar(span), color.filled())))?;
        // The outline keeps a fault without duration visible.
        chart.draw_series(spans_s.iter().map(|span| Rectangle::new(build_bar(span), color)))?;
        // The label extends toward the side with more room.
        let (x, side) = match &spans_s[0] {
            span if span.start < duration_s / 2.0 => (span.start, HPos::Left),
            span => (span.end, HPos::Right),
        };
        let style = FONT.into_font().color(&TEXT_COLOR).pos(Pos::new(side, VPos::Center));
        chart.draw_series([Text::new(label.clone(), (x, row + 0.34), style)])?;
    }
    Ok(())
}
