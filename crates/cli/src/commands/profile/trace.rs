//! A profile's steps in Chrome's trace event format.
//!
//! It has one track for the steps, and one each for when half, 90% and the last of the workers had finished
//! each phase. So its size does not grow with the workers.

use serde_json::{Value, json};
use spareline_coordinator::status::{Reached, StepProfile};
use spareline_protocol::Milestone;

type Track = (&'static str, fn(&Reached) -> f64);

const TRACKS: [Track; 3] = [
    ("half of the workers", |it| it.half_s),
    ("90% of the workers", |it| it.p90_s),
    ("the last worker", |it| it.last_s),
];

pub fn of(steps: &[StepProfile]) -> Value {
    let names = ["steps"].into_iter().chain(TRACKS.map(|it| it.0));
    let mut events = Vec::from_iter((1..).zip(names).map(|(track, name)| {
        json!({"ph": "M", "name": "thread_name", "pid": 1, "tid": track, "args": {"name": name}})
    }));
    for StepProfile { step, began_s, times, last } in steps {
        // Spans on one track must not overlap, and a worker's clock may run past the leader's.
        let micros = |seconds: f64| (1e6 * (began_s + seconds.min(times.step_s))).round() as u64;
        let span = |track: u32, name: &str, from_s, until_s| {
            let (from, until) = (micros(from_s), micros(until_s));
            json!({"ph": "X", "name": name, "pid": 1, "tid": track, "ts": from, "dur": until - from})
        };
        let mut whole = span(1, &format!("step {step}"), 0.0, times.step_s);
        whole["args"] = json!({"last": last});
        events.push(whole);
        for (track, (_, time_of)) in (2..).zip(TRACKS) {
            let mut from_s = 0.0;
            for row in times.milestones.iter().filter(|it| it.milestone != Milestone::Synced) {
                let until_s = time_of(row).max(from_s);
                events.push(span(track, row.milestone.label(), from_s, until_s));
                from_s = until_s;
            }
        }
    }
    json!({"traceEvents": events})
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_spans_of_a_track_follow_each_other_and_end_with_their_step() {
        let row =
            |name, s: f64| json!({"milestone": name, "half_s": s, "p90_s": s, "last_s": 2.0 * s});
        let milestones = [row("computed", 0.25), row("synced", 0.3), row("committed", 0.6)];
        let step =
            json!({"step": 7, "began_s": 2, "times": {"step_s": 1, "milestones": milestones}});
        let trace = of(&[serde_json::from_value(step).unwrap()]);
        let events = trace["traceEvents"].as_array().unwrap().iter();
        let last = events.filter(|it| it["tid"] == 4 && it["ph"] == "X");
        assert_eq!(
            Value::from_iter(last.map(|it| json!([it["name"], it["ts"], it["dur"]]))),
            json!([["pass", 2_000_000, 500_000], ["commit heard", 2_500_000, 500_000]])
        );
    }
}
