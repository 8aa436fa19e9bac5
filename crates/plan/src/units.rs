//! Units of time, in seconds.

pub(crate) const HOUR_S: f64 = 3600.0;

pub(crate) const DAY_S: f64 = 24.0 * HOUR_S;
