//! Deals out the parts of [a shared evaluation](spareline_protocol::EvaluationRequest), and adds them up.
//!
//! A part may be computed twice, but only its first result counts. So a part is dealt again on a mere
//! suspicion, and a new leader needs nothing from the old one.

use std::collections::{BTreeMap, VecDeque};

use spareline_protocol::{
    EvaluationAnswer, EvaluationId, EvaluationRequest, Figures, HostId, Incarnation, Notice, Now,
    RestoreId,
};

use super::{View, context::Context};

/// The earlier ones are for groups that were left behind in them.
const KEPT_MAX: usize = 16;
/// A part may itself be what ends its processes, and must not keep the run at its step for ever.
const LOSSES_MAX: u32 = 3;

#[derive(Default)]
pub(super) struct Evaluations(VecDeque<Evaluation>);

struct Evaluation {
    id: EvaluationId,
    restore: RestoreId,
    parts: Vec<Part>,
    /// The hosts that have nothing to do, and since when.
    idle: BTreeMap<HostId, Now>,
    is_given_up: bool,
}

#[derive(Clone)]
enum Part {
    Open,
    Taken { by: Incarnation, group_version: Option<u64>, losses: u32 },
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
            self.0.push_front(Evaluation { id, restore, parts, idle, is_given_up: false });
        }
        let Some(evaluation) = self.0.iter_mut().find(|it| it.id == id) else {
            return (EvaluationAnswer::Over, vec![host]);
        };
        if evaluation.is_given_up {
            return (EvaluationAnswer::GivenUp, vec![host]);
        }
        // Another script may evaluate the same weights after a restore. The losses still count.
        if std::mem::replace(&mut evaluation.restore, restore) != restore {
            let done = evaluation.parts.iter_mut().filter(|it| matches!(it, Part::Done(_)));
            done.for_each(|it| *it = Part::Open);
            evaluation.idle.clear();
        }
        if let Some((part, figures)) = finished
            && let Some(part) = evaluation.parts.get_mut(usize::from(part))
            && !matches!(part, Part::Done(_))
        {
            *part = Part::Done(figures);
        }
        evaluation.idle.entry(host).or_insert(view.now);
        if let Some(total) = evaluation.total() {
            let waiting = std::mem::take(&mut evaluation.idle);
            return (EvaluationAnswer::Total(total), waiting.into_keys().collect());
        }
        let answer = is_current.then(|| evaluation.deal(view, host, has_raised));
        (answer.unwrap_or(EvaluationAnswer::Over), vec![host])
    }
}

impl Evaluation {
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
        let assignments = view.run_state.assignments();
        let asker = assignments.host(host).peer.incarnation;
        // A part that waits for a service is silent in every group, and ends at about the same time.
        let patience = view.timeouts().late_max / 4;
        let has_waited = view.now >= self.idle[&host] + patience;
        // An eviction changes the version. The end of the run takes it away, and stops no script.
        let unless_lost = |by, version| {
            assignments.by_incarnation(by).filter(|&taker| {
                view.is_alive(taker)
                    && view.run_state.group_version_of(taker).is_none_or(|it| Some(it) == version)
            })
        };
        let is_silent =
            |taker| has_waited && view.session(taker).report.activity.elapsed >= patience;
        // The asker may not have heard the last answer.
        let is_own = |part: &Part| matches!(*part, Part::Taken { by, .. } if by == asker);
        let is_free = |part: &Part| match *part {
            Part::Open => true,
            Part::Taken { by, group_version, .. } => {
                unless_lost(by, group_version).is_none_or(is_silent)
            }
            Part::Done(_) => false,
        };
        let own = self.parts.iter().position(is_own);
        let Some(part) = own.or_else(|| self.parts.iter().position(is_free)) else {
            return EvaluationAnswer::Wait;
        };
        let losses = match self.parts[part] {
            Part::Taken { by, group_version, losses } => {
                losses + u32::from(unless_lost(by, group_version).is_none())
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
        assert_eq!(it.ask(2, Some((2, 100.0))), Wait);
        let all = ["g0r0", "g1r0", "g2r0"].map(|slot| it.0.host(slot)).to_vec();
        assert_eq!(it.ask_about(ID, 1, Some((1, 10.0))), (Total(loss(111.0)), all));
    }

    #[test]
    fn the_part_of_a_lost_group_is_dealt_again_and_counts_once() {
        let losses: [fn(&mut Cluster); 3] =
            [|it| it.silent("g1r0", 60_000), |it| it.evict(&[1], None), |it| it.restart(3)];
        for lose in losses {
            let mut it = Dealer::new();
            lose(&mut it.0);
            assert_eq!(it.ask(0, Some((0, 1.0))), Take(1));
            assert_eq!(it.ask(0, Some((1, 10.0))), Wait);
            assert_eq!(it.ask(4, Some((1, 20.0))), Wait);
            assert_eq!(it.ask(2, Some((2, 100.0))), Total(loss(111.0)));
        }
    }

    #[test]
    fn a_part_that_has_cost_three_groups_is_dealt_no_more() {
        let mut it = Dealer::new();
        for (lost, next, answer) in [(1, 3, Take(1)), (3, 4, Take(1)), (4, 5, GivenUp)] {
            it.0.silent(&format!("g{lost}r0"), 60_000);
            assert_eq!(it.ask(next, None), answer);
        }
        assert_eq!(it.ask(2, Some((2, 100.0))), GivenUp);
        assert_eq!(it.ask(4, Some((1, 10.0))), GivenUp);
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
        it.ask_about(EvaluationId { weights: Digest(8), ..ID }, 3, Some((1, 20.0)));
        assert_eq!(it.ask(2, Some((2, 100.0))), Wait);
    }

    #[test]
    fn a_group_that_was_left_behind_gets_the_total_but_no_more_work() {
        let mut it = Dealer::new();
        it.0.commit();
        assert_eq!(it.ask(1, Some((1, 10.0))), Over);
        assert_eq!(it.ask(2, Some((2, 100.0))), Total(loss(111.0)));
    }
}
