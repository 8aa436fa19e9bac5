//! What the leader tells a host.

use spareline_protocol::{
    Duty, Ending, Mark, Notice, Now, Request, Round, Seat, StepRecord, TroubleKind,
};

use super::{
    Blocks, Effect, Host, Job, Record, State,
    sums::{Settled, Sums},
};

impl Host {
    pub(super) fn on_notice(&mut self, now: Now, notice: Notice) {
        match notice {
            Notice::Welcome { run, spec, mark, .. } => {
                if self.spec.is_none() {
                    (self.run, self.spec) = (Some(run), Some((*spec).clone()));
                    self.out.push(Effect::Joined(run, spec));
                }
                // Only an operator's word takes a leader with a shorter log this far.
                self.mark = mark;
                let vote = self.vote.map(|(_, vote)| Request::Vote(vote));
                let inventory = self.inventory.clone().map(Box::new).map(Request::Inventory);
                for request in vote.into_iter().chain(inventory) {
                    self.uplink.send(request, &mut self.out);
                }
                self.reported.holding = None;
            }
            Notice::Refused(refusal) => self.ending = Some(Ending::Failed(refusal)),
            Notice::End(ending) => self.ending = Some(ending),
            Notice::Seat(seat) => self.on_seat(seat),
            Notice::Captain(captain) => self.uplink.set_captain(captain),
            Notice::Lane(lane) => {
                let former = std::mem::replace(&mut self.lane, lane);
                let has_left = |peer: &_| {
                    former.rank == self.lane.rank && !self.lane.peers.contains(&Some(*peer))
                };
                self.lenders = former.peers.iter().flatten().copied().filter(has_left).collect();
            }
            Notice::Lenders(lenders) => self.lenders = lenders,
            Notice::Advance { mark, records, round } => self.on_advance(now, mark, records, round),
            Notice::Warm { crew_version } => self.rallied = Some(crew_version),
            Notice::Discard { step, digest } => {
                if matches!(self.state, State::Whole { step: s, digest: d } if (s, d) == (step, digest))
                {
                    self.drop_state_keeping_sums("it lost the digest vote");
                }
            }
            Notice::Duty(Duty::Save(id)) => self.donor.on_save(id),
            Notice::Duty(Duty::Load { restore, sources }) => {
                self.directions = Some((restore, sources))
            }
            Notice::Duty(Duty::Chore(chore)) => self.out.push(Effect::Chore(chore)),
            Notice::Unheard => {}
        }
    }

    fn on_seat(&mut self, seat: Option<Seat>) {
        let crew_version = seat.as_ref().map(|seat| seat.crew_version);
        self.trouble.take_if(|trouble| Some(trouble.crew_version) != crew_version);
        self.uplink.set_crew(seat.as_ref().map_or(&[], |seat| &seat.crew));
        self.seat = seat;

        // A spare keeps its state, which may yet be the one that its lane needs.
        let (Some(seat), Some((held, _))) = (&self.seat, &mut self.prepared) else { return };
        let slot = seat.slot;
        if slot.rank != held.rank {
            self.drop_state("it was given another rank");
            self.prepared = None;
        } else if std::mem::replace(held, slot) != slot {
            self.has_moved = matches!(self.state, State::Whole { .. });
            self.record_move();
        }
    }

    /// A step that the host voted for is applied in its former slot, so the move must come after.
    pub(super) fn record_move(&mut self) {
        let (true, &State::Whole { step, digest }, Some((slot, _))) =
            (self.has_moved, &self.state, self.prepared)
        else {
            return;
        };
        let is_voted = self.sums.get(step.next()).is_some_and(|next| next.voted_as.is_some());
        if !is_voted && self.vote.is_none() {
            self.has_moved = false;
            self.record(Record::Resynced { step, slot, digest, bytes: 0 });
        }
    }

    fn on_advance(&mut self, now: Now, mark: Mark, records: Vec<StepRecord>, round: Round) {
        self.mark = mark;
        let sync = self.seat.as_ref().is_some_and(|seat| seat.slot.rank.0 == 0);
        self.out.push(Effect::Remember { mark, sync });
        if round.restore != self.round.restore {
            self.drop_state("the run fell back to a checkpoint");
        }
        // A live copy has turned up, and the restore that the leader expected is off.
        self.directions
            .take_if(|(restore, _)| *restore > round.restore && !round.roster.is_empty());
        let old = std::mem::replace(&mut self.round, round);
        if (old.epoch, old.step) == (self.round.epoch, self.round.step) {
            return;
        }

        let mut heard = old.step.previous();
        for record in records {
            if record.step == heard.next() && record.restore == old.restore {
                heard = record.step;
                self.on_settled(record);
            }
        }
        // The stream has moved on without settling the staged sum, so that sum is void.
        if self.exchange.take().is_some() {
            self.out.push(Effect::Abandon);
        }
        self.vote = None;
        self.trouble.take_if(|trouble| {
            matches!(trouble.kind, TroubleKind::Unreachable { .. } | TroubleKind::Overflow)
        });
        self.review_state(now, heard == self.round.step.previous());

        let fenced = old.roster.without(&self.round.roster);
        for peer in fenced
            .iter()
            .filter_map(|group| *self.lane.peers.get(group.index())?)
            .collect::<Vec<_>>()
        {
            if !self.round.roster.is_empty() {
                self.on_peer_lost(peer.incarnation);
            }
        }
        self.open_exchange();
        self.early_bytes = 0;
        for (peer, message, payload) in std::mem::take(&mut self.early) {
            self.sort_frame(now, peer, message, payload);
        }
    }

    /// The rule behind the first promise: a sum is applied only once the log has its step.
    fn on_settled(&mut self, record: StepRecord) {
        let is_staged = |&mut (_, vote): &mut (_, spareline_protocol::Vote)| {
            (vote.epoch, vote.step) == (record.epoch, record.step)
        };
        let staged = self
            .vote
            .take_if(is_staged)
            .and_then(|(slot, _)| Some((slot, self.exchange.take()?.sum()?)));
        if staged.is_none() && self.seat.is_none() {
            return self.drop_state("it is a spare, and the run has moved on");
        }
        let is_tracking =
            matches!(self.state, State::Whole { .. } | State::Joining(_) | State::Seeded);
        if let (true, Some(at), Some(layout), Some(spec)) =
            (is_tracking, self.state_id(record.step), self.layout(), &self.spec)
        {
            let cut = Blocks::new(layout, record.roster.len(), spec.link_mbit)
                .staggered(at.rank, spec.hosts_per_group);
            self.sums.push(Settled::new(record, at, cut, staged));
        }
    }

    /// Drops a state that can no longer catch up.
    fn review_state(&mut self, now: Now, has_every_record: bool) {
        let head = self.round.step.previous();
        let backlog_max = self.layout().map_or(0, Sums::backlog_max);
        let is_applying = self.running.as_ref().is_some_and(|it| matches!(it.job, Job::Apply(_)));
        let is_lost = match &mut self.state {
            State::Nothing => false,
            State::Seeded | State::Loading(_) => !self.round.loading,
            State::Whole { step, .. } => !has_every_record || head.0 > step.0 + backlog_max,
            State::Joining(resync) => {
                if !is_applying {
                    resync.reconsider(head);
                }
                if head.0 >= resync.step.0 + backlog_max {
                    resync.press_on();
                }
                !has_every_record || !resync.is_blank() && head.0 > resync.step.0 + backlog_max
            }
        };
        if is_lost {
            self.sums.shun_debtors(now);
            self.drop_state("it fell too far behind");
        }
    }
}
