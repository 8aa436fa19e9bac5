use std::error::Error;

use plotters::prelude::*;

use super::{CAVEAT, Table, extent};
use crate::{Outcome, Projection, units::DAY_S};

/// One for each policy. They stay apart for colour-blind readers.
const COLOURS: [RGBColor; 3] = [RGBColor(0, 114, 178), RGBColor(230, 159, 0), RGBColor(90, 90, 90)];

const STYLE: &str = "body{font:15px/1.5 system-ui,sans-serif;max-width:900px;margin:2em auto;\
    padding:0 1em;color:#222}table{border-collapse:collapse;width:100%}td,th{padding:.2em .6em;\
    text-align:right;border-bottom:1px solid #ddd}td:first-child,.facts td{text-align:left}\
    tr:nth-child(2) td{font-weight:600}.facts tr td{font-weight:400}svg{max-width:100%;height:auto}";

impl Projection {
    /// A page that needs no other file.
    pub fn to_html(&self) -> String {
        let name = escape(&self.plan.name);
        let facts =
            self.headlines().map(|(label, text)| format!("<tr><td>{label}<td>{text}")).concat();
        let warnings: String =
            self.warnings.iter().map(|it| format!("<p><strong>Warning:</strong> {it}")).collect();
        let tables = self.tables().map(|table| self.html_table(&table)).concat();
        let inputs: String =
            self.input_rows().map(|row| format!("<tr><td>{}", row.join("<td>"))).collect();
        let plots = [
            self.figure("Goodput, in percent", 100.0, |o| &o.spareline.goodput_over_time),
            self.figure("The same for the best rival", 100.0, |o| &o.swap.goodput_over_time),
            self.figure("Idle spares", 1.0, |o| &o.spares_over_time),
        ];
        format!(
            "<!doctype html><html lang=en><meta charset=utf-8><title>Projection for {name}</title>\
             <style>{STYLE}</style><h1>Projection for {name}</h1><p>{}.<p><em>{CAVEAT}</em>\
             <table class=facts>{facts}</table>{warnings}{tables}{}<h2>Inputs</h2>\
             <table class=facts>{inputs}</table><h2>The plan</h2><pre>{}</pre></html>\n",
            self.setting(),
            plots.concat(),
            escape(&self.plan.to_toml()),
        )
    }

    fn html_table(&self, Table { title, rows }: &Table) -> String {
        let heads = self.outcomes.iter().map(|o| format!("<th>{}", o.policy.describe()));
        let rows =
            rows.iter().map(|(label, row)| format!("<tr><td>{label}<td>{}", row.join("<td>")));
        let (heads, rows): (String, String) = (heads.collect(), rows.collect());
        format!("<h2>{title}</h2><table><tr><th>{heads}{rows}</table>")
    }

    fn figure(&self, title: &str, unit: f64, series: fn(&Outcome) -> &[f64]) -> String {
        let mut svg = String::new();
        self.draw(&mut svg, unit, series).expect("drawing into a string cannot fail");
        format!("<h2>{title}</h2>{svg}")
    }

    fn draw(
        &self,
        svg: &mut String,
        unit: f64,
        series: fn(&Outcome) -> &[f64],
    ) -> Result<(), Box<dyn Error>> {
        let days = self.plan.days;
        let (span, axis) = if days < 1.0 { (days * DAY_S, "seconds") } else { (days, "days") };
        let (low, high) = extent(self.outcomes.iter().flat_map(series));
        // The room below the lines is for the legend.
        let room = ((high - low) * unit).max(1.0);
        let area = SVGBackend::with_string(svg, (900, 300)).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(8)
            .x_label_area_size(36)
            .y_label_area_size(52)
            .build_cartesian_2d(0.0..span, low * unit - 0.4 * room..high * unit + 0.03 * room)?;
        chart.configure_mesh().max_light_lines(0).x_desc(axis).draw()?;
        for (outcome, colour) in self.outcomes.iter().zip(COLOURS) {
            let (values, pen) = (series(outcome), colour.stroke_width(2));
            let x = |part: usize| (part as f64 + 0.5) / values.len() as f64 * span;
            let points = values.iter().enumerate().map(|(part, value)| (x(part), value * unit));
            chart
                .draw_series(LineSeries::new(points, pen))?
                .label(outcome.policy.describe())
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 20, y)], pen));
        }
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::LowerLeft).background_style(WHITE).draw()?;
        Ok(area.present()?)
    }
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;")
}
