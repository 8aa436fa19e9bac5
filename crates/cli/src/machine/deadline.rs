//! How long a launcher that has had a signal waits for the run's stop.
//!
//! Each leader gives a stop its time anew. The launcher has seen the signal, and outlasts them all.

use std::{
    mem::replace,
    time::{Duration, Instant},
};

use anyhow::bail;
use spareline_coordinator::status::Status;

/// There is none while the run trains on, because hosts may then be waiting for their replacements.
#[derive(Default)]
pub struct StopDeadline {
    at: Option<Instant>,
    /// The leader's term, and its count of saved shards.
    saved: (u64, usize),
}

impl StopDeadline {
    /// Call this with each status after the signal. A save that is getting on is not cut short.
    pub fn check(&mut self, now: Instant, status: &Status) -> anyhow::Result<()> {
        let after = |seconds| now + Duration::from_secs_f64(seconds);
        match status.stopping {
            _ if !status.current => {}
            None => self.at = None,
            Some(stop) => {
                let (term, shards) = replace(&mut self.saved, (status.term, stop.saved_shards));
                let at = self.at.get_or_insert(after(stop.limit_s));
                // A new leader counts again what the last one has saved.
                if term == status.term && shards < stop.saved_shards {
                    *at = after(stop.standstill_s).max(*at);
                }
            }
        }
        if self.at.is_some_and(|deadline| now > deadline) {
            bail!(
                "the run has not stopped in time, so its last step may not be saved: {}\n\n\
                 hint: no committed step is lost while the hosts' folders are kept; start the job again",
                status.summary
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use spareline_coordinator::status::Stopping;

    use super::*;

    /// After how many seconds the launcher gives up, if it sees these statuses ten seconds apart.
    fn gives_up_after(seen: impl Fn(u64) -> Status) -> Option<u64> {
        let (mut deadline, began) = (StopDeadline::default(), Instant::now());
        let mut times = (0..1000).step_by(10);
        times.find(|&at| deadline.check(began + Duration::from_secs(at), &seen(at)).is_err())
    }

    fn stopping(saved_shards: u64) -> Status {
        let stopping = Some(Stopping {
            limit_s: 255.0,
            standstill_s: 120.0,
            saved_shards: saved_shards as usize,
        });
        Status { current: true, stopping, ..Status::default() }
    }

    #[test]
    fn a_stop_ends_in_time_with_any_leader_or_none() {
        assert_eq!(gives_up_after(|at| Status { term: at, ..stopping(at) }), Some(260));
        assert_eq!(gives_up_after(|at| Status { current: at < 50, ..stopping(0) }), Some(260));
    }

    #[test]
    fn a_save_that_is_getting_on_is_not_cut_short() {
        assert_eq!(gives_up_after(|at| stopping(at.min(500))), Some(630));
    }

    #[test]
    fn a_hand_over_in_a_run_that_goes_on_has_no_deadline() {
        let stop_is_taken_back =
            |at| Status { stopping: stopping(0).stopping.filter(|_| at < 50), ..stopping(0) };
        assert_eq!(gives_up_after(stop_is_taken_back), None);
    }
}
