//! `selkie-sim render` and `selkie-sim plot-load`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use selkie_sim::report::{Report, plot_load, plot_timeline, render_html};

/// The forms of a report that are for people.
#[derive(clap::Args)]
pub struct RenderOptions {
    /// Write the report as a self-contained HTML page to this file
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Write the plot of latency and acceptance over time to this SVG file
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
}

impl RenderOptions {
    pub fn list_paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.html.iter().chain(&self.svg)
    }

    pub fn write_files(&self, report: &Report) -> Result<()> {
        if let Some(path) = &self.html {
            fs_err::write(path, render_html(report)?)?;
        }
        if let Some(path) = &self.svg {
            fs_err::write(path, plot_timeline(report)?)?;
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The JSON report of `run` or `merge`
    report: PathBuf,
    #[command(flatten)]
    options: RenderOptions,
}

#[derive(clap::Args)]
pub struct PlotLoadArguments {
    /// The JSON reports of runs at different loads
    #[arg(required = true, value_name = "REPORT")]
    reports: Vec<PathBuf>,
    /// Write the plot to this SVG file
    #[arg(long, value_name = "FILE")]
    svg: PathBuf,
}

pub fn render_report(Arguments { report, options }: Arguments) -> Result<()> {
    let report = load_report(&report)?;
    options.write_files(&report)?;
    print!("{report}");
    Ok(())
}

pub fn write_load_plot(PlotLoadArguments { reports, svg }: PlotLoadArguments) -> Result<()> {
    let reports: Vec<_> = reports.iter().map(|path| load_report(path)).collect::<Result<_>>()?;
    Ok(fs_err::write(svg, plot_load(&reports)?)?)
}

fn load_report(path: &Path) -> Result<Report> {
    Report::parse(&fs_err::read_to_string(path)?).with_context(|| format!("{} is not a valid report", path.display()))
}
