//! SVG plots of reports.

mod load;
mod panel;
mod timeline;

use anyhow::Result;
pub use load::plot_load;
use plotters::coord::Shift;
use plotters::prelude::*;
pub use timeline::plot_timeline;

const WIDTH: u32 = 960;
const FONT: (&str, u32) = ("sans-serif", 16);
const TEXT_COLOR: RGBColor = RGBColor(40, 44, 52);
// These differ for readers with any common color vision deficiency.
const BLUE: RGBColor = RGBColor(0, 114, 178);
const GREEN: RGBColor = RGBColor(0, 158, 115);
const PURPLE: RGBColor = RGBColor(170, 90, 160);
const RED: RGBColor = RGBColor(213, 94, 0);
const GRAY: RGBColor = RGBColor(150, 150, 150);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

/// Returns the SVG document of `height` pixels that `draw` fills.
fn render_svg(height: u32, draw: impl FnOnce(&Area) -> Result<()>) -> Result<String> {
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, (WIDTH, height)).into_drawing_area();
        area.fill(&WHITE)?;
        draw(&area)?;
        area.present()?;
    }
    Ok(svg)
}
