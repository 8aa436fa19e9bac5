//! Shares the checks of the warm-up out among the processes of a job, and keeps their
//! [verdicts](spareline_protocol::Verdicts) for as long as that job lives.
//!
//! No key can describe all that a script reads, and between two jobs anything may have been changed. So
//! verdicts are not logged, and go with the last live host. To forget one only costs a process some passes.

use std::{collections::VecDeque, ops::Range, time::Duration};

use spareline_protocol::{Digest, Now, VerdictAnswer, VerdictRequest};

/// With two, one slow or dying machine holds up nobody.
const TAKERS_MAX: usize = 2;
/// A second taker must begin within this part of its offer. A later one would only delay its own group.
const LATE_PART: u32 = 8;
/// A whole group shares each verdict, and a script usually has fewer than six.
const VERDICTS_MAX: usize = 256;
/// The verdict of a group of 4,096 ranks fits.
const TEXT_BYTES_MAX: usize = 2048;

#[derive(Default)]
pub(super) struct SharedChecks {
    /// Oldest first.
    verdicts: VecDeque<(Digest, String)>,
    /// Each check that a process has been told to run, and the time in which it counts as doing so.
    taken: Vec<(Digest, Range<Now>)>,
    has_live_hosts: bool,
}

impl SharedChecks {
    pub fn note_hosts(&mut self, has_live_hosts: bool) {
        if std::mem::replace(&mut self.has_live_hosts, has_live_hosts) && !has_live_hosts {
            *self = Self::default();
        }
    }

    pub fn answer(&mut self, now: Now, it: VerdictRequest) -> VerdictAnswer {
        for (key, text) in it.passed.into_iter().take(VERDICTS_MAX) {
            if self.get(key).is_none() && text.len() <= TEXT_BYTES_MAX {
                self.verdicts.drain(..(self.verdicts.len() + 1).saturating_sub(VERDICTS_MAX));
                self.verdicts.push_back((key, text));
            }
        }
        let (mut known, mut missing) = (Vec::new(), Vec::new());
        for key in it.wanted.into_iter().take(VERDICTS_MAX) {
            match self.get(key) {
                Some(text) => known.push((key, text.to_owned())),
                None => missing.push(key),
            }
        }
        let take = it.offer.and_then(|time| self.hand_out(now, &missing, time));
        VerdictAnswer { known, take }
    }

    fn get(&self, key: Digest) -> Option<&str> {
        self.verdicts.iter().find(|it| it.0 == key).map(|it| it.1.as_str())
    }

    fn hand_out(&mut self, now: Now, missing: &[Digest], time: Duration) -> Option<Digest> {
        self.taken.retain(|it| now < it.1.end);
        let takers = |key| self.taken.iter().filter(move |it| it.0 == key).map(|it| it.1.start);
        let is_open = |&key: &Digest| {
            takers(key).count() < TAKERS_MAX
                && takers(key).all(|began| now.saturating_sub(began) <= time / LATE_PART)
        };
        let key = missing.iter().copied().filter(is_open).min_by_key(|&it| takers(it).count())?;
        if self.taken.len() < VERDICTS_MAX {
            self.taken.push((key, now..now.saturating_add(time)));
        }
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn passed(key: u64, text: &str) -> VerdictRequest {
        let (passed, wanted) = (vec![(Digest(key), text.into())], vec![Digest(key)]);
        VerdictRequest { passed, wanted, ..Default::default() }
    }

    #[test]
    fn each_missing_check_goes_to_two_processes_until_their_time_is_up() {
        let mut checks = SharedChecks::default();
        checks.answer(Now::ZERO, passed(2, ""));
        let mut take = |now| {
            let wanted = [1, 2, 3].map(Digest).to_vec();
            let request = VerdictRequest { wanted, offer: Some(SECOND), ..Default::default() };
            checks.answer(now, request).take.map(|it| it.0)
        };
        assert_eq!([Now::ZERO; 5].map(&mut take), [Some(1), Some(3), Some(1), Some(3), None]);
        assert_eq!([SECOND; 2].map(&mut take), [Some(1), Some(3)]);
        assert_eq!(take(SECOND * 3 / 2), None);
    }

    #[test]
    fn the_first_verdict_stands_and_the_table_stays_small_if_every_host_has_its_own() {
        let mut checks = SharedChecks::default();
        for host in 0..1000 {
            checks.answer(Now::ZERO, passed(host, "first"));
            let again = checks.answer(Now::ZERO, passed(host, "second"));
            assert_eq!(again.known, [(Digest(host), "first".into())]);
        }
        assert_eq!(checks.verdicts.len(), VERDICTS_MAX);
    }

    #[test]
    fn a_verdict_waits_for_the_first_host_and_goes_with_the_last() {
        let mut checks = SharedChecks::default();
        checks.answer(Now::ZERO, passed(1, ""));
        let is_kept = [false, true, true, false].map(|has_live_hosts| {
            checks.note_hosts(has_live_hosts);
            checks.get(Digest(1)).is_some()
        });
        assert_eq!(is_kept, [true, true, true, false]);
    }
}
