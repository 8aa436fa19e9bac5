//! An exhaustive check of the gate, on a model of Raft whose disks go back.
//!
//! The model decides with the gate's own [`AnswerCounts`]. The steps around that decision are
//! written out again in `replica.rs`, so that every order of them can be tried, and so that each
//! safeguard can be taken away. The checks below find a loss without any one of them.
//!
//! `cargo test --release -p spareline-consensus model -- --ignored --nocapture` tries larger
//! bounds.

mod replica;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::state::{Action, Disk, State};

const SAFE: &str = "no commit is lost, and no term has two leaders";
const RECOVERS: &str = "the replicas pass the gate and elect a leader";

/// How restarted replicas decide.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    Counting,
    /// The first design. A majority is enough if the hosts know of nothing newer, and here the
    /// hosts have been wiped or cut off.
    TrustHosts,
    /// Counts one absent replica too few.
    OffByOne,
    /// Accepts an answer that was sent to an earlier process of the asker.
    WithoutLives,
    WithoutFreshTerm,
    WithoutSpentVote,
    WithoutFloor,
    /// Forgets at a restart that the disk was being refilled.
    WithoutIncompleteFlag,
    /// Keeps the answers so far when another replica restarts.
    WithoutNewSurvey,
}

/// What a restart may do to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Faults {
    /// It comes back old or empty, while no more than `bad_disks_max` are bad.
    WithinBound,
    /// It comes back as it was when the run began, within the same bound. This is the worst that
    /// can happen to it, and leaving out the rest makes the search much smaller.
    Oldest,
    /// It comes back empty, however many are.
    AnyEmpty,
}

#[derive(Clone, Debug)]
struct Gate {
    rule: Rule,
    replicas: u32,
    bad_disks_max: u32,
    faults: Faults,
    restarts: u8,
    /// Besides the one that the first leader has won.
    elections: u8,
    /// Where in a block the gate's random term may fall.
    offsets: &'static [u8],
    /// Whether any replica can learn any other's term at any time, and not only from the messages
    /// that the model has.
    spreads_terms: bool,
    /// The search starts after these actions.
    opening: Vec<Action>,
}

impl Model for Gate {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let step = |state, &action| self.apply(state, action).expect("the opening is possible");
        vec![self.opening.iter().fold(State::first(self.replicas), step).canonical(self.restarts)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let next = self.apply(*state, action).filter(|next| next != state)?;
        Some(next.canonical(self.restarts))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, state: &State| state.is_safe()),
            Property::sometimes(RECOVERS, |_, state: &State| state.has_recovered()),
        ]
    }
}

impl Gate {
    fn new(replicas: u32, restarts: u8, elections: u8) -> Self {
        Self {
            rule: Rule::Counting,
            replicas,
            bad_disks_max: 1,
            faults: Faults::WithinBound,
            restarts,
            elections,
            offsets: &[0],
            spreads_terms: false,
            opening: Vec::new(),
        }
    }

    fn thorough(self) -> Self {
        Self { offsets: &[0, 4], spreads_terms: true, ..self }
    }

    fn search(&self) -> impl Checker<Self> + use<> {
        let checker = self.clone().checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        let Self { rule, replicas, bad_disks_max, faults, restarts, elections, .. } = self;
        println!(
            "{rule:?}, {replicas} replicas, {bad_disks_max} bad ({faults:?}), {restarts} restarts, \
             {elections} elections: {} states",
            checker.unique_state_count()
        );
        checker
    }

    #[track_caller]
    fn assert_safe(&self) {
        self.search().assert_properties();
    }

    #[track_caller]
    fn assert_unsafe_with(&self, rule: Rule) {
        let loss = Self { rule, ..self.clone() }.search().discovery(SAFE);
        assert!(loss.is_some(), "nothing goes wrong with {rule:?}");
    }
}

#[test]
fn three_replicas_lose_nothing_with_one_bad_disk() {
    Gate::new(3, 2, 2).thorough().assert_safe();
    Gate::new(3, 3, 1).assert_safe();
}

#[test]
fn five_replicas_lose_nothing_with_one_bad_disk() {
    Gate::new(5, 1, 2).assert_safe();
}

#[test]
fn five_replicas_lose_nothing_with_two_bad_disks() {
    Gate { bad_disks_max: 2, faults: Faults::Oldest, ..Gate::new(5, 2, 1) }.assert_safe();
}

#[test]
fn two_and_four_replicas_lose_nothing() {
    Gate::new(2, 3, 2).assert_safe();
    Gate { bad_disks_max: 2, faults: Faults::Oldest, ..Gate::new(4, 2, 1) }.assert_safe();
}

#[test]
fn trusting_a_majority_and_the_hosts_loses_a_commit() {
    Gate::new(3, 1, 1).assert_unsafe_with(Rule::TrustHosts);
    Gate::new(5, 1, 1).assert_unsafe_with(Rule::TrustHosts);
}

#[test]
fn the_count_has_no_slack() {
    Gate::new(3, 1, 1).assert_unsafe_with(Rule::OffByOne);
    Gate::new(5, 1, 1).assert_unsafe_with(Rule::OffByOne);
}

#[test]
fn the_count_alone_is_not_enough() {
    Gate::new(3, 1, 1).assert_unsafe_with(Rule::WithoutLives);
    Gate::new(3, 1, 1).assert_unsafe_with(Rule::WithoutFloor);
    Gate::new(5, 1, 1).assert_unsafe_with(Rule::WithoutFreshTerm);
    Gate::new(5, 1, 2).assert_unsafe_with(Rule::WithoutSpentVote);
}

#[test]
fn empty_disks_lose_nothing_because_they_stay_marked_through_a_restart() {
    let gate = Gate { faults: Faults::AnyEmpty, ..Gate::new(3, 3, 1) };
    gate.assert_safe();
    gate.assert_unsafe_with(Rule::WithoutIncompleteFlag);
}

/// This loss takes too many steps to reach from the start, so the search begins halfway. Replicas
/// 0, 1 and 2 have committed an entry, and 1 and 2 have forgotten it. Replica 1 has all answers but
/// that of 0, and 2 has caught up since it answered. So the disk of 0 may go bad next.
#[test]
fn answers_from_before_and_after_a_restart_must_not_be_added_up() {
    let ask = |asker, others: [usize; 3]| others.map(move |peer| Action::Answer { asker, peer });
    let mut opening = Vec::from([1, 2].map(|node| Action::Append { campaign: 0, node }));
    opening.push(Action::Restart { node: 1, disk: Disk::Old { entries: 0 } });
    opening.extend(ask(1, [0, 3, 4]));
    opening.push(Action::Advance { node: 1, offset: 0 });
    opening.push(Action::Restart { node: 2, disk: Disk::Old { entries: 0 } });
    // The first answer of a new process only begins a new query round.
    opening.push(Action::Answer { asker: 1, peer: 2 });
    opening.extend(ask(1, [3, 4, 2]));
    for _ in 0..2 {
        opening.extend(ask(2, [0, 3, 4]));
        opening.push(Action::Advance { node: 2, offset: 0 });
    }
    opening.push(Action::Campaign { node: 0 });
    opening.extend([3, 4].map(|node| Action::Vote { candidate: 0, node }));
    opening.push(Action::Append { campaign: 1, node: 2 });
    let gate = Gate { bad_disks_max: 2, faults: Faults::Oldest, opening, ..Gate::new(5, 3, 2) };
    gate.assert_safe();
    gate.assert_unsafe_with(Rule::WithoutNewSurvey);
}

#[test]
#[ignore = "takes many minutes and gigabytes"]
fn larger_bounds() {
    Gate::new(3, 3, 2).thorough().assert_safe();
    Gate::new(3, 4, 1).thorough().assert_safe();
    Gate { bad_disks_max: 2, ..Gate::new(4, 2, 2) }.assert_safe();
    Gate::new(5, 1, 2).thorough().assert_safe();
    Gate::new(5, 2, 1).assert_safe();
    Gate { bad_disks_max: 2, ..Gate::new(5, 2, 1) }.assert_safe();
}
