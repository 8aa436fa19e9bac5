//! How a launcher tells its hosts when it started. A host that it restarts belongs to the same job,
//! and must not pass for a new one. It also tells each process when that started.

use std::{env, time::Duration};

use rustix::time::{ClockId, clock_gettime};

/// A reading of the machine's monotonic clock, in milliseconds.
const VARIABLE: &str = "SPARELINE_LAUNCHED_AT";
/// The same for one process. A successor adds the time for which it has waited.
const STARTED_AT: &str = "SPARELINE_STARTED_AT";
/// Set by a job script that has announced its job. That job began before its launchers did.
const ANNOUNCED: &str = "SPARELINE_ANNOUNCED";
/// Older than any ending that the announcement has not undone.
const ANNOUNCED_AGE: Duration = Duration::from_secs(10 * 365 * 86_400);

fn machine_clock() -> Duration {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

/// The variable, and its value, for the hosts of a launcher that starts now.
pub fn launch_time() -> (&'static str, String) {
    (VARIABLE, machine_clock().as_millis().to_string())
}

/// How long ago this process's launcher started, if it has one.
pub fn launcher_age() -> Option<Duration> {
    if env::var_os(ANNOUNCED).is_some() {
        return Some(ANNOUNCED_AGE);
    }
    time_since(VARIABLE)
}

/// The variable, and its value, for a process that starts now.
pub fn start_time() -> (&'static str, String) {
    (STARTED_AT, launch_time().1)
}

/// How long ago a launcher started this process, or the wrapper around it.
pub fn process_age() -> Option<Duration> {
    time_since(STARTED_AT)
}

fn time_since(variable: &str) -> Option<Duration> {
    let at = Duration::from_millis(env::var(variable).ok()?.parse().ok()?);
    Some(machine_clock().saturating_sub(at))
}
