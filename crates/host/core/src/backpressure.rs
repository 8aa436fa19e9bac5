//! The one case in which a participant waits for a standby.
//!
//! With two or more groups, every step moves a gradient over every link, so a step takes longer
//! than a standby needs to fetch its sum. A single group has no exchange. If it computes faster
//! than its link sends, standbys fall further behind with every step, and no group can ever rejoin.
//!
//! So a standby tells the only participant when it lags, and the participant then delays its vote.
//! The signal expires unless it is repeated, and it is repeated only while data reaches the
//! standby. A standby that dies, stalls or is cut off therefore costs one short wait.
//!
//! Each wait has a limit, which doubles whenever it was too short for a single sum.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use spareline_protocol::{Incarnation, Now, Peer, PeerMessage, Round, Step};

use super::{io::Effect, view::ClusterView};

const STEPS_KEPT: usize = 9;
/// A standby's sum shares the link with its chunks of the state, and with checkpoints.
const EXCHANGES_WAITED: u32 = 3;
const DOUBLINGS_MAX: u32 = 5;

#[derive(Debug, Default)]
pub struct Backpressure {
    /// While this host lags: when it last received a part of a frame, or else when it began to lag.
    progressed_at: Option<Now>,
    /// The step for which this host neither asks for a wait nor grants one any more.
    given_up_in: Option<Step>,
    /// The participant that has been told that this host lags.
    signalled: Option<Peer>,
    /// The standbys that lag behind this host, when each last said so, and how far its sums reached.
    lagging: BTreeMap<Incarnation, (Now, Step)>,
    /// For those that lagged when a wait last ran out: that reach, and how often their waits have doubled.
    outwaited: BTreeMap<Incarnation, (Step, u32)>,
    /// How long the exchange of the round in flight has taken.
    round_exchange: Duration,
    /// The longest exchange of the step in flight, so far.
    exchange: Duration,
    /// The same for the latest steps of several groups.
    exchanges: VecDeque<Duration>,
}

impl Backpressure {
    pub fn delays_vote(&self, view: &ClusterView) -> bool {
        !self.lagging.is_empty()
            && view.has_one_participant()
            && self.given_up_in != Some(view.round.step)
    }

    pub fn count_as_exchange(&mut self, time: Duration) {
        self.round_exchange += time;
        self.exchange = self.exchange.max(self.round_exchange);
    }

    pub fn on_new_round(&mut self, former: &Round, next: &Round) {
        self.round_exchange = Duration::ZERO;
        if former.step == next.step {
            return;
        }
        let took = std::mem::take(&mut self.exchange);
        if former.participants.len() > 1 && !former.sum.is_load() && former.step.next() == next.step
        {
            self.exchanges.truncate(STEPS_KEPT - 1);
            self.exchanges.push_front(took);
            self.outwaited.clear();
        }
    }

    /// Ends the wait after `late_max`, unless exchanges or earlier waits have shown that the links need
    /// longer for a sum. A host that `is_leaving` has no time to find that out, and nor has a hold or a stop.
    pub fn expire(&mut self, view: &ClusterView, waited: Duration, is_leaving: bool) {
        let mut times = Vec::from_iter(self.exchanges.iter().copied());
        times.sort_unstable();
        let exchange = times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let earlier = self.lagging.keys().filter_map(|it| self.outwaited.get(it));
        // A missing group is worth a late step. The replacement in a run of one group is not.
        let may_grow =
            !is_leaving && !view.round.is_awaited && view.spec().is_some_and(|it| it.groups > 1);
        let doublings = earlier.map(|it| it.1).max().filter(|_| may_grow).unwrap_or(0);
        let late_max = view.timeouts().late_max;
        if waited <= (late_max * (1 << doublings)).max(exchange * EXCHANGES_WAITED) {
            return;
        }
        if self.delays_vote(view) {
            let outwaited = self.lagging.iter().map(|(&standby, &(_, reach))| {
                let doublings =
                    self.outwaited.get(&standby).map(|it| it.1 + u32::from(it.0 == reach));
                (standby, (reach, doublings.unwrap_or(0).min(DOUBLINGS_MAX)))
            });
            self.outwaited = outwaited.collect();
        }
        self.give_up(view);
    }

    pub fn on_data_received(&mut self, now: Now) {
        self.progressed_at = self.progressed_at.and(Some(now));
    }

    /// Lets the step in flight go on. A standby does so when its trainer has failed, and a
    /// participant when it has waited too long. Otherwise one step could be held back without end.
    pub fn give_up(&mut self, view: &ClusterView) {
        self.given_up_in = Some(view.round.step);
    }

    pub fn on_signal(&mut self, now: Now, from: Incarnation, lags_at: Option<Step>) {
        if let Some(reach) = lags_at {
            self.lagging.insert(from, (now, reach));
        } else {
            self.forget(from);
        }
    }

    pub fn forget(&mut self, peer: Incarnation) {
        self.lagging.remove(&peer);
    }

    /// Expires old signals, and sends this host's own if it has changed or if `repeat` is set.
    pub fn update(
        &mut self,
        now: Now,
        view: &ClusterView,
        lags_at: Option<Step>,
        lifetime: Duration,
        repeat: bool,
        out: &mut Vec<Effect>,
    ) {
        self.lagging.retain(|_, (signalled_at, _)| now < *signalled_at + lifetime);

        let is_standby = !view.is_spare() && !view.is_participant();
        let is_lagging = lags_at.is_some() && self.given_up_in != Some(view.round.step);
        let is_outpaced = is_lagging && is_standby && view.has_one_participant();
        let ahead = if is_outpaced { view.participants().next() } else { None };
        self.progressed_at = ahead.map(|_| self.progressed_at.unwrap_or(now));
        let current = ahead.filter(|_| self.progressed_at.is_some_and(|at| now < at + lifetime));
        let former = std::mem::replace(&mut self.signalled, current);
        if let Some(peer) = former.filter(|_| former != current) {
            out.push(Effect::message(peer, PeerMessage::Lagging(None)));
        }
        if let Some(peer) = current.filter(|_| repeat || former != current) {
            out.push(Effect::message(peer, PeerMessage::Lagging(lags_at)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{ms, peer, round, sent, view};

    /// The signals that a standby behind a single group sends at a heartbeat.
    fn signals(backpressure: &mut Backpressure, now: u64, is_lagging: bool) -> Vec<bool> {
        let mut out = Vec::new();
        backpressure.update(
            ms(now),
            &view(&[1], 5),
            is_lagging.then_some(Step(3)),
            ms(350),
            true,
            &mut out,
        );
        sent(&mut out)
            .iter()
            .map(|(_, message)| *message == PeerMessage::Lagging(Some(Step(3))))
            .collect()
    }

    #[test]
    fn a_standby_asks_the_participant_to_wait_only_while_data_flows() {
        let mut standby = Backpressure::default();
        assert_eq!(signals(&mut standby, 0, true), [true]);
        standby.on_data_received(ms(300));
        assert_eq!(signals(&mut standby, 600, true), [true]);
        assert_eq!(signals(&mut standby, 700, true), [false]);
        assert!(signals(&mut standby, 800, true).is_empty());
        standby.on_data_received(ms(850));
        assert_eq!(signals(&mut standby, 900, true), [true]);
        assert_eq!(signals(&mut standby, 950, false), [false]);
    }

    #[test]
    fn a_standby_whose_trainer_has_failed_lets_the_step_go_on() {
        let mut standby = Backpressure::default();
        assert_eq!(signals(&mut standby, 0, true), [true]);
        standby.give_up(&view(&[1], 5));
        standby.on_data_received(ms(100));
        assert_eq!(signals(&mut standby, 100, true), [false]);
    }

    /// The first step compiles for five minutes, and is the only one of two groups.
    #[test]
    fn a_long_step_with_a_quick_exchange_does_not_lengthen_the_wait_for_a_standby() {
        let (mut participant, view) = (Backpressure::default(), view(&[0], 2));
        participant.count_as_exchange(ms(1000));
        participant.on_new_round(&round(&[0, 1], 1), &view.round);
        participant.on_signal(ms(322_000), peer(1).incarnation, Some(Step(0)));
        participant.expire(&view, ms(21_000), false);
        assert!(!participant.delays_vote(&view));
    }

    #[test]
    fn a_wait_grows_only_after_one_that_brought_no_whole_sum() {
        for (gain, is_leaving, waits) in [(0, false, true), (1, false, false), (0, true, false)] {
            let mut participant = Backpressure::default();
            for step in 5..8 {
                participant.on_signal(ms(0), peer(1).incarnation, Some(Step((step - 2) * gain)));
                participant.expire(&view(&[0], step), ms(21_000), is_leaving);
            }
            assert_eq!(participant.delays_vote(&view(&[0], 7)), waits);
        }
    }

    #[test]
    fn a_standby_that_falls_silent_is_not_waited_for() {
        let (mut participant, view) = (Backpressure::default(), view(&[0], 5));
        participant.on_signal(ms(0), peer(1).incarnation, Some(Step(3)));
        let delays_vote = |now| {
            participant.update(ms(now), &view, None, ms(350), true, &mut Vec::new());
            participant.delays_vote(&view)
        };
        assert_eq!([300, 400].map(delays_vote), [true, false]);
    }
}
