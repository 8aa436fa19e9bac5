//! What the model's replicas do: Raft's elections and appends, and the steps of `replica::rejoin`.
//!
//! Vetoes, pre-votes and the checks against a replica's own commits are left out. They only forbid
//! actions, so the model shows that the gate is safe without them.

use super::{
    Faults, Gate, Rule,
    state::{Action, Campaign, Disk, GateState, Node, QueryRound, Set, State, Term},
};
use crate::gate::{AnswerCounts, DiskState, majority};

impl Gate {
    /// Lists the actions to try. [`Gate::apply`] rejects those that are not possible.
    pub fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.elections == self.elections && state.is_decided() {
            return;
        }
        let nodes = state.nodes();
        // Of two equal nodes, which sorting has put side by side, only one needs to act.
        for node in (0..nodes.len()).filter(|&node| node == 0 || nodes[node] != nodes[node - 1]) {
            let others = (0..nodes.len()).filter(|&other| other != node);
            if state.restarts < self.restarts {
                let old = (0..=nodes[node].log.count_ones()).map(|entries| Disk::Old { entries });
                let disks = match self.faults {
                    Faults::WithinBound => old.chain([Disk::Kept, Disk::Empty]).collect(),
                    Faults::Oldest => vec![Disk::Old { entries: 0 }],
                    Faults::AnyEmpty => vec![Disk::Kept, Disk::Empty],
                };
                actions.extend(disks.into_iter().map(|disk| Action::Restart { node, disk }));
            }
            let ahead = others
                .clone()
                .filter(|&from| nodes[from].term > nodes[node].term && self.spreads_terms);
            actions.extend(ahead.map(|from| Action::HearTerm { from, node }));
            if let GateState::Closed(_) = nodes[node].gate {
                actions.extend(self.offsets.iter().map(|&offset| Action::Advance { node, offset }));
                actions.extend(others.clone().map(|peer| Action::Answer { asker: node, peer }));
                if self.rule == Rule::WithoutLives {
                    actions.extend(others.map(|peer| Action::StaleAnswer { asker: node, peer }));
                }
                continue;
            }
            if state.elections < self.elections {
                actions.push(Action::Campaign { node });
            }
            let candidates = others.filter(|&other| nodes[other].campaign.is_some());
            actions.extend(candidates.map(|candidate| Action::Vote { candidate, node }));
            actions.extend((0..=state.elections).map(|campaign| Action::Append { campaign, node }));
        }
    }

    pub fn apply(&self, mut state: State, action: Action) -> Option<State> {
        match action {
            Action::Campaign { node } => self.campaign(&mut state, node)?,
            Action::Vote { candidate, node } => self.vote(&mut state, candidate, node)?,
            Action::Append { campaign, node } => self.append(&mut state, campaign, node)?,
            Action::HearTerm { from, node } => {
                let term = state.nodes()[from].term;
                hear_term(&mut state, node, term);
            }
            Action::Restart { node, disk } => self.restart(&mut state, node, disk)?,
            Action::Answer { asker, peer } => self.answer(&mut state, asker, peer)?,
            Action::StaleAnswer { asker, peer } => {
                count_answer(&mut state, asker, peer, DiskState::Verified, Term::default())?;
            }
            Action::Advance { node, offset } => self.advance(&mut state, node, offset)?,
        }
        Some(state)
    }

    fn campaign(&self, state: &mut State, index: usize) -> Option<()> {
        let Node { term, gate: GateState::Trusted, .. } = state.nodes()[index] else {
            return None;
        };
        state.elections += 1;
        let (number, term) = (state.elections, Term { offset: term.offset + 1, ..term });
        state.campaigns[usize::from(number)] = Campaign { term, ..Campaign::default() };
        let node = &mut state.nodes_mut()[index];
        (node.term, node.has_voted, node.campaign) = (term, true, Some(number));
        node.voted_for |= 1 << number;
        Some(())
    }

    fn vote(&self, state: &mut State, candidate: usize, index: usize) -> Option<()> {
        let Node { term, log, campaign, .. } = state.nodes()[candidate];
        let number = campaign.filter(|&it| state.campaigns[usize::from(it)].log == 0)?;
        hear_term(state, index, term);
        let node = state.nodes()[index];
        let floor = match node.gate {
            GateState::CatchingUp { floor } => floor,
            _ => state.last_term(node.log),
        };
        if node.term > term || node.has_voted || state.last_term(log) < floor {
            return None;
        }
        let node = &mut state.nodes_mut()[index];
        node.has_voted = true;
        node.voted_for |= 1 << number;
        if self.is_majority(state, |node| node.voted_for, number) {
            let leader = &mut state.nodes_mut()[candidate];
            leader.log |= 1 << number;
            leader.acknowledged |= 1 << number;
            state.campaigns[usize::from(number)].log = log | 1 << number;
        }
        Some(())
    }

    fn append(&self, state: &mut State, number: u8, index: usize) -> Option<()> {
        let Campaign { term, log, .. } = state.campaigns[usize::from(number)];
        if log == 0 || state.nodes()[index].term > term {
            return None;
        }
        hear_term(state, index, term);
        let node = &mut state.nodes_mut()[index];
        node.campaign = node.campaign.filter(|&own| own == number);
        node.log = log;
        node.acknowledged |= 1 << number;
        check_floor(state, index);
        let is_leading = state.nodes().iter().any(|node| node.campaign == Some(number));
        if is_leading && self.is_majority(state, |node| node.acknowledged, number) {
            state.campaigns[usize::from(number)].is_committed = true;
        }
        Some(())
    }

    fn is_majority(&self, state: &State, sent: fn(&Node) -> Set, campaign: u8) -> bool {
        let senders = state.nodes().iter().filter(|node| sent(node) & 1 << campaign != 0);
        senders.count() as u32 >= majority(self.replicas)
    }

    fn restart(&self, state: &mut State, index: usize, disk: Disk) -> Option<()> {
        let mut node = state.nodes()[index];
        match disk {
            Disk::Kept if self.rule == Rule::WithoutIncompleteFlag => node.is_incomplete = false,
            Disk::Kept => {}
            Disk::Empty => (node.log, node.is_incomplete) = (0, true),
            Disk::Old { entries } => {
                while node.log.count_ones() > entries {
                    let (last, _) = state.entries(node.log).max_by_key(|(_, it)| it.term)?;
                    node.log &= !(1 << last);
                }
                node.is_incomplete = false;
            }
        }
        if disk != Disk::Kept {
            (node.term, node.has_voted, node.is_bad) = (state.last_term(node.log), false, true);
        }
        (node.gate, node.campaign) = (GateState::Trusted, None);
        state.nodes_mut()[index] = node;

        let open = state.nodes().iter().filter_map(query_round_of).fold(0, |all, it| all | it.name);
        let name = 1 << Set::trailing_ones(open);
        state.nodes_mut()[index].gate =
            GateState::Closed(QueryRound { name, ..QueryRound::default() });
        begin_query_round(state, index);
        if self.rule != Rule::WithoutNewSurvey {
            state.nodes_mut()[index].is_new_to = open;
        }
        state.nodes_mut().iter_mut().for_each(|node| node.is_new_to &= !name);
        state.restarts += 1;
        let bad = state.nodes().iter().filter(|node| node.is_bad).count() as u32;
        (self.faults == Faults::AnyEmpty || bad <= self.bad_disks_max).then_some(())
    }

    fn answer(&self, state: &mut State, asker: usize, index: usize) -> Option<()> {
        let (QueryRound { name, .. }, asked_in) =
            (query_round_of(&state.nodes()[asker])?, state.nodes()[asker].term);
        // The question may be from any time since the asker entered this block.
        hear_term(state, index, Term { offset: 0, ..asked_in });
        let peer = state.nodes()[index];
        hear_term(state, asker, peer.term);
        if peer.is_new_to & name != 0 {
            state.nodes_mut()[index].is_new_to &= !name;
            begin_query_round(state, asker);
        } else if peer.term.block == asked_in.block {
            let last = state.last_term(peer.log);
            // A second answer would be no worse than the first.
            _ = count_answer(state, asker, index, disk_state(&peer), last);
        }
        Some(())
    }

    fn advance(&self, state: &mut State, index: usize, offset: u8) -> Option<()> {
        let node = state.nodes()[index];
        let query_round = query_round_of(&node)?;
        let answer_counts = query_round.answer_counts.with(disk_state(&node));
        if !self.is_enough(answer_counts, &node) {
            return None;
        }
        let needs_fresh_term = !query_round.is_confirming
            && !answer_counts.can_keep_term(self.replicas)
            && self.rule != Rule::WithoutFreshTerm;
        if needs_fresh_term {
            let confirming = GateState::Closed(QueryRound { is_confirming: true, ..query_round });
            state.nodes_mut()[index].gate = confirming;
            hear_term(state, index, Term { block: node.term.block + 1, offset });
            return Some(());
        }
        let floor =
            if self.rule == Rule::WithoutFloor { Term::default() } else { query_round.best_log };
        let node = &mut state.nodes_mut()[index];
        node.has_voted |= self.rule != Rule::WithoutSpentVote;
        node.gate = GateState::CatchingUp { floor };
        check_floor(state, index);
        Some(())
    }

    fn is_enough(&self, answer_counts: AnswerCounts, asker: &Node) -> bool {
        match self.rule {
            Rule::TrustHosts => answer_counts.has_majority(self.replicas) && !asker.is_incomplete,
            Rule::OffByOne if answer_counts.absent(self.replicas) > 0 => {
                answer_counts.with(DiskState::Verified).is_enough(self.replicas, self.bad_disks_max)
            }
            _ => answer_counts.is_enough(self.replicas, self.bad_disks_max),
        }
    }
}

fn query_round_of(node: &Node) -> Option<QueryRound> {
    if let GateState::Closed(query_round) = node.gate { Some(query_round) } else { None }
}

fn disk_state(node: &Node) -> DiskState {
    match node.gate {
        _ if node.is_incomplete => DiskState::Incomplete,
        GateState::Trusted => DiskState::Verified,
        _ => DiskState::Unverified,
    }
}

fn hear_term(state: &mut State, index: usize, term: Term) {
    let node = &mut state.nodes_mut()[index];
    let before = node.term;
    if term > before {
        (node.term, node.has_voted, node.campaign) = (term, false, None);
    }
    if term.block > before.block {
        begin_query_round(state, index);
    }
}

fn begin_query_round(state: &mut State, index: usize) {
    let GateState::Closed(query_round) = &mut state.nodes_mut()[index].gate else { return };
    (query_round.answer_counts, query_round.best_log) = Default::default();
    let name = query_round.name;
    state.nodes_mut().iter_mut().for_each(|node| node.answered &= !name);
}

fn count_answer(
    state: &mut State,
    asker: usize,
    peer: usize,
    disk: DiskState,
    last: Term,
) -> Option<()> {
    let mut query_round = query_round_of(&state.nodes()[asker])?;
    if state.nodes()[peer].answered & query_round.name != 0 {
        return None;
    }
    state.nodes_mut()[peer].answered |= query_round.name;
    (query_round.answer_counts, query_round.best_log) =
        (query_round.answer_counts.with(disk), query_round.best_log.max(last));
    state.nodes_mut()[asker].gate = GateState::Closed(query_round);
    Some(())
}

fn check_floor(state: &mut State, index: usize) {
    let last = state.last_term(state.nodes()[index].log);
    let node = &mut state.nodes_mut()[index];
    if matches!(node.gate, GateState::CatchingUp { floor } if last >= floor) {
        (node.gate, node.is_incomplete, node.is_bad) = (GateState::Trusted, false, false);
    }
}
