//! Shares the checks of the warm-up out among the processes that start together, and logs their
//! [verdicts](spareline_protocol::Verdicts).

use std::{ops::Range, time::Duration};

use spareline_protocol::{Digest, Now, VerdictAnswer, VerdictRequest};

use crate::run_state::{Entry, RunState, VerdictTable};

/// With two, one slow or dying machine holds up nobody.
const TAKERS_MAX: usize = 2;
/// A second taker must begin within this part of its offer. A later one would only delay its own group.
const LATE_PART: u32 = 8;
/// A script that differs on every host brings new verdicts with each, which then share an entry.
const ENTRY_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct SharedChecks {
    unlogged: VerdictTable,
    /// Each check that a process has been told to run, and the time in which it counts as doing so.
    taken: Vec<(Digest, Range<Now>)>,
    next_entry: Now,
}

impl SharedChecks {
    pub fn answer(&mut self, now: Now, logged: &VerdictTable, it: VerdictRequest) -> VerdictAnswer {
        for (key, text) in it.passed.into_iter().take(VerdictTable::LEN_MAX) {
            if logged.get(key).is_none() {
                self.unlogged.add(key, text);
            }
        }
        let (mut known, mut missing) = (Vec::new(), Vec::new());
        for key in it.wanted.into_iter().take(VerdictTable::LEN_MAX) {
            match logged.get(key).or(self.unlogged.get(key)) {
                Some(text) => known.push((key, text.to_owned())),
                None => missing.push(key),
            }
        }
        let take = it.offer.and_then(|time| self.hand_out(now, &missing, time));
        VerdictAnswer { known, take }
    }

    fn hand_out(&mut self, now: Now, missing: &[Digest], time: Duration) -> Option<Digest> {
        self.taken.retain(|it| now < it.1.end);
        let takers = |key| self.taken.iter().filter(move |it| it.0 == key).map(|it| it.1.start);
        let is_open = |&key: &Digest| {
            takers(key).count() < TAKERS_MAX
                && takers(key).all(|began| now.saturating_sub(began) <= time / LATE_PART)
        };
        let key = missing.iter().copied().filter(is_open).min_by_key(|&it| takers(it).count())?;
        if self.taken.len() < VerdictTable::LEN_MAX {
            self.taken.push((key, now..now.saturating_add(time)));
        }
        Some(key)
    }

    pub fn propose(&mut self, now: Now, run_state: &RunState) -> Option<Entry> {
        if now < self.next_entry {
            return None;
        }
        // They stay until they have been applied, so that no request falls between the two tables.
        self.unlogged.subtract(run_state.verdicts());
        let verdicts = Some(self.unlogged.to_vec()).filter(|it| !it.is_empty())?;
        self.next_entry = now + ENTRY_GAP;
        Some(Entry::Verdicts(verdicts))
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{LogId, RunId, RunSpec};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn passed(key: u64, text: &str) -> VerdictRequest {
        let (passed, wanted) = (vec![(Digest(key), text.into())], vec![Digest(key)]);
        VerdictRequest { passed, wanted, offer: None }
    }

    #[test]
    fn each_missing_check_goes_to_two_processes_until_their_time_is_up() {
        let (mut checks, logged) = (SharedChecks::default(), VerdictTable::default());
        checks.answer(Now::ZERO, &logged, passed(2, ""));
        let mut take = |now| {
            let wanted = [1, 2, 3].map(Digest).to_vec();
            let request = VerdictRequest { passed: vec![], wanted, offer: Some(SECOND) };
            checks.answer(now, &logged, request).take.map(|it| it.0)
        };
        assert_eq!([Now::ZERO; 5].map(&mut take), [Some(1), Some(3), Some(1), Some(3), None]);
        assert_eq!([SECOND; 2].map(&mut take), [Some(1), Some(3)]);
        assert_eq!(take(SECOND * 3 / 2), None);
    }

    #[test]
    fn the_first_verdict_stands_and_the_log_stays_small_if_every_host_has_its_own() {
        let mut run_state = RunState::new(RunId(1), RunSpec::default(), LogId::default());
        let (mut checks, mut entries) = (SharedChecks::default(), 0);
        for host in 0..24_576 {
            let now = SECOND * host / 4096;
            checks.answer(now, run_state.verdicts(), passed(host.into(), "first"));
            if let Some(entry) = checks.propose(now, &run_state) {
                entries += 1;
                run_state.apply(LogId { term: 1, index: entries }, entry);
            }
            let again = checks.answer(now, run_state.verdicts(), passed(host.into(), "second"));
            assert_eq!(again.known, [(Digest(host.into()), "first".into())]);
        }
        assert_eq!((entries, run_state.verdicts().to_vec().len()), (6, VerdictTable::LEN_MAX));
    }
}
