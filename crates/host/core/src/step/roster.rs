//! Tells a trainer that exchanges gradients itself who takes part in the current round.
//!
//! The trainer hears this whatever task it is working on. So it can connect to its peers and send
//! buckets during the backward pass, and can abort that as soon as the leader has evicted a peer.

use std::ops::Range;

use spareline_protocol::{Generation, Slot, Step};

use crate::{io::Effect, task::Roster, view::ClusterView};

/// The generation and the step, then the next generation and whether there is a transfer.
type RoundVersion = (Generation, Step, Generation, bool);

#[derive(Debug, Default)]
pub struct RosterAnnouncer {
    /// All that the latest roster depends on: its round, the lane's version, the host's slot, and
    /// whether the host had an attempt.
    announced: Option<(RoundVersion, u64, Option<Slot>, bool)>,
}

impl RosterAnnouncer {
    pub fn update(
        &mut self,
        view: &ClusterView,
        has_attempt: bool,
        stripe: impl FnOnce() -> Option<Vec<Range<usize>>>,
        out: &mut Vec<Effect>,
    ) {
        let (round, lane) = (&view.round, view.lane());
        let round = (round.generation, round.step, round.next_generation, round.transfer.is_some());
        let current = Some((round, lane.version, view.slot(), has_attempt));
        if std::mem::replace(&mut self.announced, current) != current {
            let stripe = if view.round.has_standbys { None } else { stripe() };
            out.push(Effect::Roster(Box::new(Roster { stripe, ..roster(view, has_attempt) })));
        }
    }
}

pub fn roster(view: &ClusterView, has_attempt: bool) -> Roster {
    Roster {
        round: view.round.clone(),
        lane: view.lane().peers.clone(),
        own_group: view.active_slot().filter(|_| has_attempt).map(|slot| slot.group),
        stripe: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SLOT, view};

    #[test]
    fn a_roster_is_announced_once_and_withdrawn_with_its_attempt() {
        let (mut announcer, view) = (RosterAnnouncer::default(), view(&[0, 1], 5));
        let announced = [true, true, false].map(|has_attempt| {
            let mut out = Vec::new();
            announcer.update(&view, has_attempt, || None, &mut out);
            let Some(Effect::Roster(roster)) = out.pop() else { return None };
            Some(roster.own_group)
        });
        assert_eq!(announced, [Some(Some(SLOT.group)), None, Some(None)]);
    }
}
