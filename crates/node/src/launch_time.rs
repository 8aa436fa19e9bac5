//! How a launcher tells its hosts when it started. A host that it restarts belongs to the same job,
//! and must not pass for a new one.

use std::{env, time::Duration};

use rustix::time::{ClockId, clock_gettime};

/// A reading of the machine's monotonic clock, in milliseconds.
const VARIABLE: &str = "SPARELINE_LAUNCHED_AT";

fn machine_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// The variable, and its value, for the hosts of a launcher that starts now.
pub fn launch_time() -> (&'static str, String) {
    (VARIABLE, machine_clock().as_millis().to_string())
}

/// How long ago this process's launcher started, if it has one.
pub fn launcher_age() -> Option<Duration> {
    let at = Duration::from_millis(env::var(VARIABLE).ok()?.parse().ok()?);
    Some(machine_clock().saturating_sub(at))
}
