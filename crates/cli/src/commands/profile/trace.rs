//! A profile in Chrome's trace event format.
//!
//! It has one track for the steps, and one each for when half, 90% and the last of the workers had finished
//! each phase. So its size does not grow with the workers.

use serde_json::{Value, json};
use spareline_coordinator::status::{ArrivalProfile, StepProfile};
use spareline_protocol::Milestone;

const TRACKS: [&str; 4] = ["steps", "half of the workers", "90% of the workers", "the last worker"];

pub fn of(steps: &[StepProfile]) -> Value {
    trace(steps.iter().flat_map(|StepProfile { step, began_s, times, last }| {
        let rows = times.milestones.iter().filter(|it| it.milestone != Milestone::Synced);
        let rows = rows.map(|it| (it.milestone.label(), [it.half_s, it.p90_s, it.last_s]));
        spans(&format!("step {step}"), (*began_s, times.step_s), json!(last), rows.collect())
    }))
}

pub fn of_arrival(it: &ArrivalProfile) -> Value {
    let rows = it.stages.iter().map(|it| (&it.label[..], [it.half_s, it.p90_s, it.last_s]));
    trace(spans(
        &format!("up to step {}", it.step),
        (0.0, it.took_s),
        json!(it.last),
        rows.collect(),
    ))
}

fn trace(spans: impl IntoIterator<Item = Value>) -> Value {
    let names = (1..).zip(TRACKS).map(|(track, name)| {
        json!({"ph": "M", "name": "thread_name", "pid": 1, "tid": track, "args": {"name": name}})
    });
    json!({"traceEvents": Vec::from_iter(names.chain(spans))})
}

/// One for the whole, and on each other track one for each row.
fn spans(
    name: &str,
    (began_s, took_s): (f64, f64),
    last: Value,
    rows: Vec<(&str, [f64; 3])>,
) -> Vec<Value> {
    // Spans on one track must not overlap, and a worker's clock may run past the leader's.
    let micros = |seconds: f64| (1e6 * (began_s + seconds.min(took_s))).round() as u64;
    let span = |track: usize, name: &str, from_s, until_s| {
        let (from, until) = (micros(from_s), micros(until_s));
        json!({"ph": "X", "name": name, "pid": 1, "tid": track, "ts": from, "dur": until - from})
    };
    let mut spans = vec![span(1, name, 0.0, took_s)];
    spans[0]["args"] = json!({"last": last});
    for column in 0..3 {
        let mut from_s = 0.0;
        for (label, times) in &rows {
            let until_s = times[column].max(from_s);
            spans.push(span(2 + column, label, from_s, until_s));
            from_s = until_s;
        }
    }
    spans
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
