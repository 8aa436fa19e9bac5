//! A run's progress over time, in bounded memory.

use std::collections::VecDeque;

use serde::Serialize;

const POINTS_MAX: usize = 600;
const SPACING_MIN_S: f64 = 1.0;

/// The totals at one commit. They are cumulative, so dropping a point loses only detail.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Point {
    /// In Unix seconds.
    pub t: f64,
    /// The batches committed so far.
    pub batches: u64,
    /// The fraction of the time until then that was not lost.
    pub goodput: f64,
    /// The loss of that commit's step.
    pub loss: Option<f32>,
}

/// The latest points, and sparser ones of the whole run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Series {
    recent: VecDeque<Point>,
    /// Points from the first commit on. Their spacing grows with the length of the run.
    whole: Vec<Point>,
}

impl Series {
    /// A `notable` point, such as either end of a stall, is kept however close it is to the last.
    pub fn push(&mut self, point: Point, notable: bool) {
        let since = |other: Option<&Point>| other.map_or(f64::MAX, |other| point.t - other.t);
        let since_recent = since(self.recent.back());
        if since_recent >= SPACING_MIN_S || (notable && since_recent > 0.0) {
            if self.recent.len() == POINTS_MAX {
                self.recent.pop_front();
            }
            self.recent.push_back(point);
        }

        let span_s = self.whole.first().map_or(0.0, |first| point.t - first.t);
        if since(self.whole.last()) >= SPACING_MIN_S.max(span_s / POINTS_MAX as f64) {
            if self.whole.len() == POINTS_MAX {
                self.thin(2.0 * span_s / POINTS_MAX as f64);
            }
            self.whole.push(point);
        }
    }

    fn thin(&mut self, spacing_s: f64) {
        self.whole.dedup_by(|later, kept| later.t - kept.t < spacing_s);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn six_weeks_fit_and_still_begin_at_the_beginning() {
        let mut series = Series::default();
        for step in 0..700_000 {
            series.push(
                Point { t: 5.0 * step as f64, batches: step, goodput: 1.0, loss: None },
                false,
            );
        }
        assert_eq!(series.recent.len(), POINTS_MAX);
        assert!((POINTS_MAX / 4..=POINTS_MAX).contains(&series.whole.len()));
        assert_eq!(series.whole[0].t, 0.0);
    }
}
