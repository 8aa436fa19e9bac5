//! Three SVG charts over one time axis: who was in each step, step gaps, and checkpoint age.

use std::fmt::{self, Display, Formatter};

use super::{
    findings::Report,
    format::{Escaped, seconds},
};
use crate::timeline::{TimedCommit, Timeline};

const WIDTH: f64 = 1060.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 14.0;
const AXIS_HEIGHT: f64 = 24.0;
/// Room above the rows of groups, for the numbers of incidents.
const BADGES_HEIGHT: f64 = 26.0;
const BADGE_WIDTH: f64 = 19.0;
const LABEL_HEIGHT: f64 = 13.0;
const PLOT_TOP: f64 = 8.0;
const PLOT_BOTTOM: f64 = 118.0;

pub struct Charts<'a> {
    report: &'a Report,
    timeline: &'a Timeline,
}

impl Display for Charts<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let legend =
            [("in", "in the step"), ("out", "left out"), ("stall", "stalled"), ("hit", "fault")];
        heading(f, "Groups in each step", &legend)?;
        self.groups(f)?;
        heading(f, "Time between commits", &[("in", "gap"), ("ideal", "ideal step")])?;
        self.gaps(f)?;
        heading(f, "Checkpoint age, in steps", &[("in", "on disks"), ("store", "in the store")])?;
        self.ages(f)
    }
}

fn heading(f: &mut Formatter, title: &str, legend: &[(&str, &str)]) -> fmt::Result {
    write!(f, "<div class=chart><h2>{title}</h2>")?;
    legend
        .iter()
        .try_for_each(|(class, name)| write!(f, "<small><i class={class}></i>{name}</small>"))?;
    writeln!(f, "</div>")
}

impl<'a> Charts<'a> {
    pub fn new(report: &'a Report) -> Charts<'a> {
        Charts { report, timeline: &report.timeline }
    }

    fn x(&self, t: f64) -> f64 {
        let share = (t - self.timeline.start_t) / self.timeline.duration_s();
        LEFT + (RIGHT - LEFT) * share.clamp(0.0, 1.0)
    }

    /// Opens a chart and draws its time axis below `bottom`.
    fn open(&self, f: &mut Formatter, bottom: f64) -> fmt::Result {
        write!(f, "<svg role=img viewBox='0 0 {WIDTH} {}'>", bottom + AXIS_HEIGHT)?;
        for at_s in ticks(self.timeline.duration_s(), 10.0) {
            let (x, y) = (self.x(self.timeline.start_t + at_s), bottom + 17.0);
            write!(f, "<path class=grid d='M{x:.1} {bottom}v4'/>")?;
            write!(f, "<text class=mid x={x:.1} y={y}>{at_s} s</text>")?;
        }
        Ok(())
    }

    fn band(
        &self,
        f: &mut Formatter,
        class: &str,
        span: (f64, f64),
        y: f64,
        height: f64,
    ) -> fmt::Result {
        let x = self.x(span.0);
        let width = (self.x(span.1) - x).max(1.5);
        write!(f, "<path class={class} d='M{x:.1} {y:.1}h{width:.1}v{height:.1}H{x:.1}z'/>")
    }

    fn groups(&self, f: &mut Formatter) -> fmt::Result {
        let (timeline, groups) = (self.timeline, self.report.run.groups);
        let row = (380.0 / f64::from(groups)).min(22.0);
        let bar = row - (row / 6.0).min(2.0);
        let bottom = BADGES_HEIGHT + row * f64::from(groups);
        self.open(f, bottom)?;
        let label_every = (LABEL_HEIGHT / row).ceil() as u32;
        for group in 0..groups {
            let y = BADGES_HEIGHT + row * f64::from(group);
            if group % label_every == 0 {
                let (x, y) = (LEFT - 8.0, y + bar / 2.0 + 4.0);
                write!(f, "<text class=end x={x} y={y:.1}>g{group}</text>")?;
            }
            // A step is drawn over the time that led up to its commit.
            let lists = |commit: &TimedCommit| commit.groups.binary_search(&group).is_ok();
            let mut from_t = timeline.start_t;
            for stretch in timeline.commits.chunk_by(|a, b| lists(a) == lists(b)) {
                let (class, to_t) =
                    (if lists(&stretch[0]) { "in" } else { "out" }, stretch[stretch.len() - 1].t);
                self.band(f, class, (from_t, to_t), y, bar)?;
                from_t = to_t;
            }
        }
        for gap in
            (0..timeline.commits.len()).filter(|&gap| timeline.stall_s(gap) > timeline.median_gap_s)
        {
            let (from_t, to_t) = timeline.span(gap);
            let span = (from_t + timeline.median_gap_s, to_t);
            self.band(f, "stall", span, BADGES_HEIGHT, bottom - BADGES_HEIGHT)?;
        }
        self.faults(f, row, bar, bottom)?;
        writeln!(f, "</svg>")
    }

    fn faults(&self, f: &mut Formatter, row: f64, bar: f64, bottom: f64) -> fmt::Result {
        let mut last_badge_x = f64::MIN;
        for (number, incident) in (1..).zip(&self.report.incidents) {
            let x = self.x(self.timeline.start_t + incident.at_s);
            let (kind, lost) = (Escaped(&incident.kind), seconds(incident.lost_s));
            write!(f, "<g><title>{number}. {kind}: {lost} lost</title>")?;
            write!(f, "<path class=fault d='M{x:.1} 20V{bottom}'/>")?;
            // A badge that would overlap the previous one is shifted a little, or else left out.
            let badge_x = x.max(last_badge_x + BADGE_WIDTH);
            if badge_x - x <= BADGE_WIDTH && badge_x <= RIGHT {
                write!(f, "<path class=fault d='M{x:.1} 20L{badge_x:.1} 10'/>")?;
                write!(f, "<circle class=badge cx={badge_x:.1} cy=10 r='9'/>")?;
                write!(f, "<text class='mid badged' x={badge_x:.1} y=13.5>{number}</text>")?;
                last_badge_x = badge_x;
            }
            for &group in &incident.groups {
                let (y, radius) = (
                    BADGES_HEIGHT + row * f64::from(group) + bar / 2.0,
                    (row / 2.0).clamp(2.0, 5.0),
                );
                write!(f, "<circle class=hit cx={x:.1} cy={y:.1} r='{radius:.1}'/>")?;
            }
            write!(f, "</g>")?;
        }
        Ok(())
    }

    fn gaps(&self, f: &mut Formatter) -> fmt::Result {
        let spans = (0..self.timeline.commits.len()).map(|gap| self.timeline.span(gap));
        let gaps: Vec<_> =
            spans.map(|(from_t, to_t)| (to_t, to_t - from_t)).filter(|it| it.1 > 0.0).collect();
        let ideal_s = self.report.figures.ideal_step_s;
        let top = gaps.iter().map(|(_, gap_s)| *gap_s).chain(ideal_s).fold(0.0, f64::max) * 1.1;
        self.open_plot(f, top, " s")?;
        self.stairs(f, "series", &gaps, top)?;
        if let Some(ideal_s) = ideal_s {
            write!(f, "<path class=ideal d='M{LEFT} {:.1}H{RIGHT}'/>", y(ideal_s, top))?;
        }
        writeln!(f, "</svg>")
    }

    fn ages(&self, f: &mut Formatter) -> fmt::Result {
        let worst = self.report.figures.checkpoint_age;
        let top = (worst.disks.max(worst.store.unwrap_or(0)) as f64 * 1.1).max(4.0);
        let series = |age: fn(&TimedCommit) -> u64| -> Vec<_> {
            let commits = self.timeline.commits.iter().enumerate();
            commits.map(|(gap, commit)| (self.timeline.span(gap).1, age(commit) as f64)).collect()
        };
        self.open_plot(f, top, "")?;
        if worst.store.is_some() {
            self.stairs(f, "store", &series(|commit| commit.store_age), top)?;
        }
        self.stairs(f, "series", &series(|commit| commit.disk_age), top)?;
        writeln!(f, "</svg>")
    }

    fn open_plot(&self, f: &mut Formatter, top: f64, unit: &str) -> fmt::Result {
        self.open(f, PLOT_BOTTOM)?;
        for value in ticks(top, 4.0) {
            let (x, y) = (LEFT - 8.0, y(value, top));
            write!(f, "<path class=grid d='M{LEFT} {y:.1}H{RIGHT}'/>")?;
            write!(f, "<text class=end x={x} y={:.1}>{value}{unit}</text>", y + 4.0)?;
        }
        Ok(())
    }

    /// Draws each value up to its time. Points that share a pixel give their largest value, so
    /// that a long run makes a small page and loses no spike.
    fn stairs(
        &self,
        f: &mut Formatter,
        class: &str,
        points: &[(f64, f64)],
        top: f64,
    ) -> fmt::Result {
        write!(f, "<path class={class} d='M{LEFT} {PLOT_BOTTOM}")?;
        for pixel in points.chunk_by(|a, b| self.x(a.0).round() == self.x(b.0).round()) {
            let value = pixel.iter().map(|(_, value)| *value).fold(0.0, f64::max);
            write!(f, "V{:.1}H{:.0}", y(value, top), self.x(pixel[0].0))?;
        }
        write!(f, "V{PLOT_BOTTOM}'/>")
    }
}

fn y(value: f64, top: f64) -> f64 {
    PLOT_BOTTOM - (PLOT_BOTTOM - PLOT_TOP) * value / top
}

/// Round values from 0 to `top`, in at most `intervals` intervals.
fn ticks(top: f64, intervals: f64) -> impl Iterator<Item = f64> {
    let power = 10f64.powf((top / intervals).log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * power);
    let step = steps.into_iter().find(|step| step * intervals >= top).unwrap_or(10.0 * power);
    let ticks = (0..=intervals as u32).map(move |n| (f64::from(n) * step * 1e6).round() / 1e6);
    ticks.filter(move |&tick| tick <= top)
}
