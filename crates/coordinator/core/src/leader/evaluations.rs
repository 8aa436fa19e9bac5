//! Deals out the parts of [a shared evaluation](spareline_protocol::EvaluationRequest), and adds them up.
//!
//! A part may be computed twice, but only its first result counts. So a part is dealt again on a mere
//! suspicion, and a new leader needs nothing from the old one.
//!
//! A result that [stands out](odd_shares) is computed by further groups, until two agree.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use spareline_protocol::{
    EvaluationAnswer, EvaluationId, EvaluationRequest, Figures, HostId, Incarnation, Notice, Now,
    RestoreId,
};

use super::{View, context::Context, odd_shares};

/// The earlier ones are for groups that were left behind in them.
const KEPT_MAX: usize = 16;
/// A part may itself be what ends its processes, and must not keep the run at its step for ever.
const LOSSES_MAX: u32 = 3;
/// With one faulty machine, two of these agree.
const OPINIONS_MAX: usize = 3;
/// A result is compared with those of so many other parts.
const NEIGHBOURS_MAX: usize = 15;

#[derive(Default)]
pub(super) struct Evaluations(VecDeque<Evaluation>);

struct Evaluation {
    id: EvaluationId,
    restore: RestoreId,
    parts: Vec<Part>,
    /// By part, the results that have counted, with their hosts.
    results: Vec<Vec<(HostId, Figures)>>,
    /// The hosts that have nothing to do, and since when.
    idle: BTreeMap<HostId, Now>,
    is_given_up: bool,
}

#[derive(Clone)]
enum Part {
    Open,
    Taken {
        by: Incarnation,
        group_version: Option<u64>,
        losses: u32,
    },
    /// It has a new result, which is judged once all parts have one.
    Computed,
    Done(Figures),
}

impl Evaluations {
    /// Nothing is given up in a step after which the script `has_raised`. That passes, or halts the run.
    pub fn on_request(
        &mut self,
        cx: &mut Context,
        host: HostId,
        request: EvaluationRequest,
        has_raised: bool,
    ) {
        let id = request.id;
        let (answer, audience) = self.answer(cx.view(), host, request, has_raised);
        for host in audience {
            cx.tell(host, Notice::Evaluation(id, answer.clone()));
        }
    }

    fn answer(
        &mut self,
        view: View,
        host: HostId,
        EvaluationRequest { id, finished }: EvaluationRequest,
        has_raised: bool,
    ) -> (EvaluationAnswer, Vec<HostId>) {
        let restore = view.run_state.restore();
        let is_current = id.step == view.run_state.position();
        if is_current && self.0.iter().all(|it| it.id != id) {
            self.0.truncate(KEPT_MAX - 1);
            let (parts, idle) = (vec![Part::Open; id.parts.into()], BTreeMap::new());
            let results = vec![Vec::new(); parts.len()];
            self.0.push_front(Evaluation { id, restore, parts, results, idle, is_given_up: false });
        }
        let Some(evaluation) = self.0.iter_mut().find(|it| it.id == id) else {
            return (EvaluationAnswer::Over, vec![host]);
        };
        if evaluation.is_given_up {
            return (EvaluationAnswer::GivenUp, vec![host]);
        }
        // Another script may evaluate the same weights after a restore. The losses still count.
        if std::mem::replace(&mut evaluation.restore, restore) != restore {
            let done = evaluation
                .parts
                .iter_mut()
                .filter(|it| matches!(it, Part::Computed | Part::Done(_)));
            done.for_each(|it| *it = Part::Open);
            evaluation.results.iter_mut().for_each(Vec::clear);
            evaluation.idle.clear();
        }
        if let Some((part, figures)) = finished {
            evaluation.note_result(part.into(), host, figures);
        }
        evaluation.idle.entry(host).or_insert(view.now);
        evaluation.judge(view, host, is_current);
        if let Some(total) = evaluation.total() {
            let waiting = std::mem::take(&mut evaluation.idle);
            return (EvaluationAnswer::Total(total), waiting.into_keys().collect());
        }
        let answer = is_current.then(|| evaluation.deal(view, host, has_raised));
        (answer.unwrap_or(EvaluationAnswer::Over), vec![host])
    }
}

/// A part that waits for a service is silent in every group, and ends at about the same time.
fn patience(view: View) -> Duration {
    view.timeouts().late_max / 4
}

/// An eviction changes the version. The end of the run takes it away, and stops no script.
fn unless_lost(view: View, taker: Incarnation, version: Option<u64>) -> Option<HostId> {
    view.run_state.assignments().by_incarnation(taker).filter(|&taker| {
        view.is_alive(taker)
            && view.run_state.group_version_of(taker).is_none_or(|it| Some(it) == version)
    })
}

impl Evaluation {
    fn has_computed(&self, part: usize, host: HostId) -> bool {
        self.results[part].iter().any(|it| it.0 == host)
    }

    fn note_result(&mut self, part: usize, host: HostId, figures: Figures) {
        if matches!(self.parts.get(part), Some(Part::Open | Part::Taken { .. }))
            && !self.has_computed(part, host)
        {
            self.parts[part] = Part::Computed;
            self.results[part].push((host, figures));
        }
    }

    /// Accepts each result, or opens its part again. A second opinion is not waited for if no group
    /// can give it: the others may be out, or may never enter this evaluation.
    fn judge(&mut self, view: View, asker: HostId, is_current: bool) {
        if self.results.iter().any(Vec::is_empty) {
            return;
        }
        let (count, has_waited) = (self.parts.len(), self.has_waited(view, asker));
        for part in 0..count {
            let is_new = matches!(self.parts[part], Part::Computed);
            let is_stuck = match self.parts[part] {
                Part::Done(_) => continue,
                // Groups that are at work will ask again.
                Part::Open => self.parts.iter().all(|it| !matches!(it, Part::Taken { .. })),
                _ => self.is_free(view, asker, part),
            };
            let is_over = !is_current || is_stuck && has_waited && self.has_computed(part, asker);
            if !(is_new || is_over) {
                continue;
            }
            let of = |part: usize| self.results[part % count].iter().map(|it| &it.1);
            let own = Vec::from_iter(of(part));
            let others = Vec::from_iter((part + 1..part + count).take(NEIGHBOURS_MAX).flat_map(of));
            let has_other_group = || {
                let is_other = |group| view.members(group).all(|it| !self.has_computed(part, it));
                view.run_state.participants().iter().any(is_other)
            };
            let wants_more = !is_over
                && own.len() < OPINIONS_MAX
                && (own.len() > 1 || odd_shares::is_odd(own[0], &others))
                && has_other_group();
            // The results that are still to come may show which of these is wrong.
            let is_early = || {
                own.len() > 1
                    && !is_over
                    && self.parts.iter().any(|it| matches!(it, Part::Open | Part::Taken { .. }))
            };
            self.parts[part] = match odd_shares::confirmed(&own) {
                Some(result) => Part::Done(result.clone()),
                None if wants_more => Part::Open,
                None if is_early() => continue,
                None => Part::Done(odd_shares::likeliest(&own, &others).clone()),
            };
        }
    }

    fn has_waited(&self, view: View, host: HostId) -> bool {
        view.now >= self.idle[&host] + patience(view)
    }

    fn is_free(&self, view: View, asker: HostId, part: usize) -> bool {
        let is_silent = |taker| {
            self.has_waited(view, asker)
                && view.session(taker).report.activity.elapsed >= patience(view)
        };
        match self.parts[part] {
            Part::Open => true,
            Part::Taken { by, group_version, .. } => {
                unless_lost(view, by, group_version).is_none_or(is_silent)
            }
            Part::Computed | Part::Done(_) => false,
        }
    }

    fn total(&self) -> Option<Figures> {
        let results = self.parts.iter().map(|part| match part {
            Part::Done(figures) => Some(figures),
            _ => None,
        });
        let mut total = Figures::new();
        for (name, row) in results.collect::<Option<Vec<_>>>()?.into_iter().flatten() {
            let sums = total.entry(name.clone()).or_insert_with(|| vec![0.0; row.len()]);
            sums.iter_mut().zip(row).for_each(|(sum, value)| *sum += value);
        }
        Some(total)
    }

    fn deal(&mut self, view: View, host: HostId, has_raised: bool) -> EvaluationAnswer {
        let asker = view.run_state.assignments().host(host).peer.incarnation;
        // The asker may not have heard the last answer.
        let is_own = |part: &Part| matches!(*part, Part::Taken { by, .. } if by == asker);
        let may_take = |&it: &usize| !self.has_computed(it, host) && self.is_free(view, host, it);
        let own = self.parts.iter().position(is_own);
        let Some(part) = own.or_else(|| (0..self.parts.len()).find(may_take)) else {
            return EvaluationAnswer::Wait;
        };
        let losses = match self.parts[part] {
            Part::Taken { by, group_version, losses } => {
                losses + u32::from(unless_lost(view, by, group_version).is_none())
            }
            _ => 0,
        };
        if losses >= LOSSES_MAX && !has_raised {
            self.is_given_up = true;
            return EvaluationAnswer::GivenUp;
        }
        let group_version = view.run_state.group_version_of(host);
        self.parts[part] = Part::Taken { by: asker, group_version, losses };
        self.idle.remove(&host);
        EvaluationAnswer::Take(part as u16)
    }
}

#[cfg(test)]
mod tests {
    use spareline_protocol::{
        Digest,
        EvaluationAnswer::{GivenUp, Over, Take, Total, Wait},
        HostPhase, Step,
    };

    use super::*;
    use crate::leader::testing::{Cluster, NOW, ms};

    const ID: EvaluationId = EvaluationId { step: Step(1), weights: Digest(7), parts: 3 };

    struct Dealer(Cluster, Evaluations);

    impl Dealer {
        /// Each of the first three groups has a part, and the first has finished its own.
        fn new() -> Self {
            let mut it = Self(Cluster::new(), Evaluations::default());
            (0..3).for_each(|group| assert_eq!(it.ask(group, None), Take(group)));
            assert_eq!(it.ask(0, Some((0, 1.0))), Wait);
            it
        }

        fn ask(&mut self, group: u16, finished: Option<(u16, f64)>) -> EvaluationAnswer {
            self.ask_about(ID, group, finished).0
        }

        fn ask_about(
            &mut self,
            id: EvaluationId,
            group: u16,
            finished: Option<(u16, f64)>,
        ) -> (EvaluationAnswer, Vec<HostId>) {
            let finished = finished.map(|(part, value)| (part, loss(value)));
            let view = self.0.leader.view(NOW, &self.0.run_state);
            let host = self.0.host(&format!("g{group}r0"));
            self.1.answer(view, host, EvaluationRequest { id, finished }, false)
        }
    }

    fn loss(value: f64) -> Figures {
        Figures::from([("loss".into(), vec![value])])
    }

    #[test]
    fn the_last_result_brings_the_total_to_all_who_wait() {
        let mut it = Dealer::new();
        assert_eq!(it.ask(1, None), Take(1));
        assert_eq!(it.ask(2, Some((2, 4.0))), Wait);
        let all = ["g0r0", "g1r0", "g2r0"].map(|slot| it.0.host(slot)).to_vec();
        assert_eq!(it.ask_about(ID, 1, Some((1, 2.0))), (Total(loss(7.0)), all));
    }

    #[test]
    fn the_part_of_a_lost_group_is_dealt_again_and_counts_once() {
        let losses: [fn(&mut Cluster); 3] =
            [|it| it.silent("g1r0", 60_000), |it| it.evict(&[1], None), |it| it.restart(3)];
        for lose in losses {
            let mut it = Dealer::new();
            lose(&mut it.0);
            assert_eq!(it.ask(0, Some((0, 1.0))), Take(1));
            assert_eq!(it.ask(0, Some((1, 2.0))), Wait);
            assert_eq!(it.ask(4, Some((1, 3.0))), Wait);
            assert_eq!(it.ask(2, Some((2, 4.0))), Total(loss(7.0)));
        }
    }

    #[test]
    fn a_result_that_stands_out_counts_only_if_another_group_confirms_it() {
        for odd in [f64::NAN, f64::INFINITY, 0.0, 1000.0] {
            for (is_faulty, calls_max) in [(true, 7), (false, 6)] {
                let result = |group, part| match is_faulty {
                    true if group == 1 => odd,
                    false if part == 1 => odd,
                    _ => 1.0,
                };
                let (mut it, mut calls) = (Dealer::new(), 3);
                let mut taken = [None, Some(1), Some(2)];
                let total = (0..30).map(|turn| turn % 3).find_map(|group| {
                    let own = &mut taken[usize::from(group)];
                    match it.ask(group, own.map(|part| (part, result(group, part)))) {
                        Take(part) => (*own, calls) = (Some(part), calls + 1),
                        Total(total) => return Some(total["loss"][0].to_string()),
                        _ => {}
                    }
                    None
                });
                assert_eq!(total, Some((2.0 + result(0, 1)).to_string()));
                assert!(calls <= calls_max + 2 * u32::from(odd == 0.0), "{calls} for {odd}");
            }
        }
    }

    #[test]
    fn a_second_opinion_that_nobody_asks_for_is_not_waited_for() {
        let (mut it, id) = (Dealer::new(), EvaluationId { parts: 1, ..ID });
        let finished = Some((0, f64::INFINITY));
        assert_eq!(it.ask_about(id, 0, finished).0, Wait);
        it.1.0[0].idle.values_mut().for_each(|since| *since -= ms(5000));
        assert_eq!(it.ask_about(id, 0, finished).0, Total(loss(f64::INFINITY)));
    }

    #[test]
    fn a_part_that_has_cost_three_groups_is_dealt_no_more() {
        let mut it = Dealer::new();
        for (lost, next, answer) in [(1, 3, Take(1)), (3, 4, Take(1)), (4, 5, GivenUp)] {
            it.0.silent(&format!("g{lost}r0"), 60_000);
            assert_eq!(it.ask(next, None), answer);
        }
        assert_eq!(it.ask(2, Some((2, 4.0))), GivenUp);
        assert_eq!(it.ask(4, Some((1, 2.0))), GivenUp);
    }

    #[test]
    fn a_part_that_raises_is_dealt_until_the_run_halts() {
        let Dealer(mut cluster, mut evaluations) = Dealer::new();
        for (lost, next) in [("g1r0", "g3r0"), ("g3r0", "g4r0"), ("g4r0", "g5r0")] {
            cluster.silent(lost, 60_000);
            let view = cluster.leader.view(NOW, &cluster.run_state);
            let request = EvaluationRequest { id: ID, finished: None };
            assert_eq!(evaluations.answer(view, cluster.host(next), request, true).0, Take(1));
        }
    }

    #[test]
    fn a_silent_part_goes_to_a_group_that_has_waited() {
        let mut it = Dealer::new();
        it.0.doing("g2r0", HostPhase::UserCode, 9000);
        assert_eq!(it.ask(0, None), Wait);
        it.1.0[0].idle.values_mut().for_each(|since| *since -= ms(5000));
        assert_eq!(it.ask(0, None), Take(2));
    }

    #[test]
    fn a_result_from_other_weights_does_not_count() {
        let mut it = Dealer::new();
        it.ask_about(EvaluationId { weights: Digest(8), ..ID }, 3, Some((1, 3.0)));
        assert_eq!(it.ask(2, Some((2, 4.0))), Wait);
    }

    #[test]
    fn a_group_that_was_left_behind_gets_the_total_but_no_more_work() {
        let mut it = Dealer::new();
        it.0.commit();
        assert_eq!(it.ask(1, Some((1, 2.0))), Over);
        assert_eq!(it.ask(2, Some((2, 4.0))), Total(loss(7.0)));
    }
}
