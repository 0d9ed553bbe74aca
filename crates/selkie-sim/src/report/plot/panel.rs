//! One chart with a title, a legend and lines. Stacked panels share the position of their x axis.

use std::ops::Range;

use anyhow::Result;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

use super::{Area, FONT, RED, TEXT_COLOR, WIDTH};

pub(super) const PANEL_HEIGHT: u32 = 290;
/// The pixels to the left and to the right of the x axis.
pub(super) const MARGINS: (u32, u32) = (64, 24);
const HEADER_HEIGHT: u32 = 44;
const X_LABEL_HEIGHT: u32 = 46;
const LEGEND_ENTRY_WIDTH: i32 = 150;

/// A line. It has a gap wherever a value is `None`.
pub(super) struct Series {
    pub name: &'static str,
    pub color: RGBColor,
    pub points: Vec<(f64, Option<f64>)>,
}

pub(super) struct Panel<'a> {
    pub title: &'a str,
    pub x_title: &'a str,
    pub x_range: Range<f64>,
    /// Ranges of x with a tinted background.
    pub highlights: &'a [Range<f64>],
    pub has_markers: bool,
    pub series: Vec<Series>,
}

impl Panel<'_> {
    /// Draws the panel with a y axis from zero.
    pub fn draw_linear(&self, area: &Area) -> Result<()> {
        let y_range = 0.0..1.1 * self.list_values().fold(1.0, f64::max);
        self.draw_chart(area, y_range.clone(), y_range)
    }

    /// Draws the panel with a logarithmic y axis. Values below 1 appear as 1.
    pub fn draw_logarithmic(&self, area: &Area) -> Result<()> {
        let max = self.list_values().fold(1.0, f64::max);
        let ticks = list_logarithmic_ticks(self.list_values().fold(max, f64::min), max);
        let y_range = ticks[0]..ticks[ticks.len() - 1];
        self.draw_chart(area, y_range.clone().log_scale().with_key_points(ticks), y_range)
    }

    fn list_values(&self) -> impl Iterator<Item = f64> {
        self.series.iter().flat_map(|series| &series.points).filter_map(|point| point.1)
    }

    fn draw_chart<Y>(&self, area: &Area, y_axis: Y, y_range: Range<f64>) -> Result<()>
    where
        Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
    {
        self.draw_header(area)?;
        let mut chart = ChartBuilder::on(area)
            .margin_top(HEADER_HEIGHT)
            .margin_right(MARGINS.1)
            .y_label_area_size(MARGINS.0)
            .x_label_area_size(X_LABEL_HEIGHT)
            .build_cartesian_2d(self.x_range.clone(), y_axis)?;
        let format_number = |value: &f64| ((value * 100.0).round() / 100.0).to_string();
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(BLACK.mix(0.08))
            .y_labels(8)
            .x_label_formatter(&format_number)
            .y_label_formatter(&format_number)
            .label_style(FONT.with_color(TEXT_COLOR))
            .x_desc(self.x_title)
            .draw()?;
        let build_highlight = |span: &Range<f64>| {
            Rectangle::new([(span.start, y_range.start), (span.end, y_range.end)], RED.mix(0.1).filled())
        };
        chart.draw_series(self.highlights.iter().map(build_highlight))?;
        for Series { color, points, .. } in &self.series {
            for segment in points.split(|point| point.1.is_none()).filter(|segment| !segment.is_empty()) {
                let marker_size = if self.has_markers || segment.len() == 1 { 3 } else { 0 };
                let points = segment.iter().filter_map(|(x, y)| Some((*x, y.as_ref()?.max(y_range.start))));
                chart.draw_series(LineSeries::new(points, color.filled().stroke_width(2)).point_size(marker_size))?;
            }
        }
        Ok(())
    }

    /// The legend is beside the title, where it covers no data.
    fn draw_header(&self, area: &Area) -> Result<()> {
        let (y, anchor) = (HEADER_HEIGHT as i32 / 2, Pos::new(HPos::Left, VPos::Center));
        let title_style = (FONT.0, FONT.1, FontStyle::Bold).into_font().color(&TEXT_COLOR).pos(anchor);
        area.draw_text(self.title, &title_style, (MARGINS.0 as i32, y))?;
        let label_style = FONT.into_font().color(&TEXT_COLOR).pos(anchor);
        for (position, series) in (1..).zip(self.series.iter().rev()) {
            let x = (WIDTH - MARGINS.1) as i32 - position * LEGEND_ENTRY_WIDTH;
            area.draw(&PathElement::new([(x, y), (x + 18, y)], series.color.stroke_width(3)))?;
            area.draw_text(series.name, &label_style, (x + 24, y))?;
        }
        Ok(())
    }
}

/// Returns the part of 1, 2, 5, 10, 20, ... that encloses `min..=max`, or of 1, 10, 100, ... for a wide range.
fn list_logarithmic_ticks(min: f64, max: f64) -> Vec<f64> {
    let factors: &[f64] = if max > 1e3 * min.max(1.0) { &[1.0] } else { &[1.0, 2.0, 5.0] };
    let decades = (0..20).map(|exponent| 10_f64.powi(exponent));
    let ticks: Vec<_> = decades.flat_map(|decade| factors.iter().map(move |factor| decade * factor)).collect();
    let first = ticks.partition_point(|tick| *tick <= min).saturating_sub(1);
    ticks[first..=ticks.partition_point(|tick| *tick <= max)].to_vec()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logarithmic_ticks_enclose_the_values() {
        assert_eq!(list_logarithmic_ticks(240.0, 1_300.0), [200.0, 500.0, 1_000.0, 2_000.0]);
        assert_eq!(list_logarithmic_ticks(0.0, 1.0), [1.0, 2.0]);
        assert_eq!(list_logarithmic_ticks(2.0, 9_000.0), [1.0, 10.0, 100.0, 1_000.0, 10_000.0]);
    }
}
