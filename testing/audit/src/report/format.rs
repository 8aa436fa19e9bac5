//! How figures and findings are worded, the same in the terminal and on the page.

use std::fmt::{self, Display, Formatter};

use crate::{checks::Verdict, figures::Expectation, incidents::Eviction};

/// Text from the record, which must not be able to inject markup.
pub struct Escaped<'a>(pub &'a str);

impl Display for Escaped<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        f.write_str(&self.0.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;"))
    }
}

/// A duration with about three significant digits.
pub(super) fn seconds(seconds: f64) -> String {
    match seconds.abs() {
        ..0.9995 => format!("{:.0} ms", seconds * 1e3),
        ..9.995 => format!("{seconds:.2} s"),
        ..99.95 => format!("{seconds:.1} s"),
        _ => format!("{seconds:.0} s"),
    }
}

/// A figure that may not apply.
pub(super) fn or_dash<T>(figure: Option<T>, show: impl FnOnce(T) -> String) -> String {
    figure.map_or_else(|| "–".to_owned(), show)
}

pub(super) fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

pub(super) fn median_and_worst(spread: Option<crate::incidents::Spread>) -> String {
    or_dash(spread, |spread| format!("{} / {}", seconds(spread.median), seconds(spread.worst)))
}

impl Verdict {
    pub(super) fn word(self) -> &'static str {
        match self {
            Verdict::Held => "held",
            Verdict::Broken => "broken",
            Verdict::Unchecked => "unchecked",
        }
    }
}

impl Expectation {
    pub(super) fn sentence(&self) -> String {
        let Expectation { name, relation, expected, actual, .. } = self;
        format!("{name} is {}, expected {relation} {expected}", (actual * 1e4).round() / 1e4)
    }
}

impl Eviction {
    pub(super) fn sentence(&self) -> String {
        let Eviction { at_s, step, group, diagnosis } = self;
        let why = diagnosis.as_ref().map(|why| format!(" ({why})")).unwrap_or_default();
        format!(
            "g{group} was evicted at {at_s:.1} s, before step {step}, with no recorded fault{why}"
        )
    }
}
