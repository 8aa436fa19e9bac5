//! The cost of the control plane against the number of hosts.

use std::path::Path;

use anyhow::Result;
use plotters::{coord::Shift, prelude::*};

use super::steady::Steady;
use crate::figures::quantile;

const INK: RGBColor = RGBColor(0x1f, 0x5f, 0xa8);
const PALE_INK: RGBColor = RGBColor(0x9d, 0xbb, 0xdd);

/// A label, a colour, and what to plot.
type Series<'a> = (&'a str, RGBColor, &'a dyn Fn(&Steady) -> f64);

pub(super) fn draw(path: &Path, points: &[Steady]) -> Result<()> {
    let canvas = SVGBackend::new(path, (1020, 300)).into_drawing_area();
    canvas.fill(&WHITE)?;
    let panels = canvas.split_evenly((1, 3));
    let latency_ms = |share| move |point: &Steady| quantile(&point.latencies_s, share) * 1e3;
    let latencies: [Series; 2] =
        [("p99", INK, &latency_ms(0.99)), ("median", PALE_INK, &latency_ms(0.5))];
    panel(&panels[0], "Last vote to last host told (ms)", points, &latencies)?;
    let cpu: Series = ("mean", INK, &|point| point.leader_cores * 100.0);
    panel(&panels[1], "The leader's CPU (% of a core)", points, &[cpu])?;
    let memory: Series = ("peak", INK, &|point| point.leader_peak_mb);
    panel(&panels[2], "The leader's memory (MB)", points, &[memory])?;
    Ok(canvas.present()?)
}

fn panel(
    area: &DrawingArea<SVGBackend, Shift>,
    title: &str,
    points: &[Steady],
    series: &[Series],
) -> Result<()> {
    let hosts_max = points.iter().map(|point| f64::from(point.hosts)).fold(0.0, f64::max);
    let top = series.iter().flat_map(|(.., value)| points.iter().map(value)).fold(1.0, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 17))
        .margin(12)
        .x_label_area_size(38)
        .y_label_area_size(36)
        .build_cartesian_2d((100.0..hosts_max * 1.3).log_scale(), 0.0..top * 1.15)?;
    let whole = |value: &f64| format!("{value:.0}");
    let mut mesh = chart.configure_mesh();
    mesh.x_desc("hosts").x_labels(4).y_labels(6).light_line_style(TRANSPARENT);
    mesh.label_style(("sans-serif", 14));
    mesh.x_label_formatter(&whole).y_label_formatter(&whole).draw()?;
    for &(label, colour, value) in series {
        let line = points.iter().map(|point| (f64::from(point.hosts), value(point)));
        let style = colour.filled().stroke_width(2);
        chart
            .draw_series(LineSeries::new(line, style).point_size(3))?
            .label(label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
    }
    let mut legend = chart.configure_series_labels();
    Ok(legend.position(SeriesLabelPosition::UpperLeft).label_font(("sans-serif", 14)).draw()?)
}
