//! Admits and dismisses hosts, opens their sessions, and calls groups to their rendezvous.

use std::collections::BTreeMap;

use spareline_protocol::{
    Down, Ending, Hello, Holding, HostId, Incarnation, LogId, NeedsGroup, Notice, Now, Rank,
    Refusal, RefusalKind, Timeouts,
};

use super::scripts;
use crate::{
    leader::{Action, Leader, LinkId, Presence, Session, hosts::sessions::PendingJoin},
    run_state::{Entry, Role, RunState},
};

const JOINS_PER_ENTRY_MAX: usize = 2048;
/// Bounds the memory that hellos can take. No real cluster comes near it.
const HELLOS_MAX: usize = 1 << 22;

impl Leader {
    pub(crate) fn on_hello(
        &mut self,
        now: Now,
        run_state: &RunState,
        link: LinkId,
        hello: Box<Hello>,
    ) {
        let incarnation = hello.identity.peer.incarnation;
        if let Err(refusal) = run_state.check_hello(&hello) {
            return self.tell_at(link, incarnation, Notice::Refused(refusal));
        }
        if self.hellos.len() >= HELLOS_MAX {
            return;
        }
        self.hellos.insert((link, incarnation));
        if let Some(host) = run_state.assignments().by_incarnation(incarnation) {
            let is_dismissed = run_state.assignments().host(host).role == Role::Dismissed;
            if run_state.has_outdated_script(host) && !is_dismissed {
                return self.tell_at(link, incarnation, Notice::Refused(scripts::outdated()));
            }
            self.welcome(now, run_state, host, link, *hello);
        } else if hello.model.is_none() {
            self.tell_at(link, incarnation, Notice::Refused(forgotten(&hello)));
        } else if let Some(waiting) = self.pending_joins.get_mut(&incarnation) {
            if hello.session >= waiting.hello.session {
                (waiting.link, waiting.hello) = (link, hello);
            }
        } else {
            self.pending_joins
                .insert(incarnation, PendingJoin { link, hello, since: now, began_after: None });
        }
    }

    /// A connection has closed: the link itself, or that of one host behind a relay's link.
    pub(crate) fn on_closed(
        &mut self,
        run_state: &RunState,
        link: LinkId,
        only: Option<Incarnation>,
    ) {
        let (first, last) = only.map_or((Incarnation(0), Incarnation(u64::MAX)), |one| (one, one));
        let (now, heartbeat_timeout) = (self.now(), self.sessions.timing.heartbeat_timeout);
        let mut is_urgent = false;
        for (_, sender) in self.hellos.extract_if((link, first)..=(link, last), |_| true) {
            if self.pending_joins.get(&sender).is_some_and(|join| join.link == link) {
                self.pending_joins.remove(&sender);
            }
            let session =
                run_state.assignments().by_incarnation(sender).map(|host| &mut self.sessions[host]);
            if let Some(session) = session.filter(|session| session.link == Some(link)) {
                session.link = None;
                // A relay's death says nothing about the hosts behind it, which will connect
                // directly. Nor does a close after a silence, which is TCP giving up on a
                // partition.
                let was_heard = session.silent_for(now) < heartbeat_timeout;
                session.closed = was_heard && (only.is_some() || !session.relayed);
                is_urgent |= session.closed;
            }
        }
        if is_urgent {
            self.wake_now();
        }
    }

    /// Records that a host without a session has closed its connection, as when it died together
    /// with the previous leader. A new leader could otherwise not tell it from a host that is cut
    /// off.
    pub(crate) fn on_hung_up(&mut self, run_state: &RunState, name: &str) {
        // With relays, a host also closes its connection when it moves behind one.
        let host = run_state.assignments().named(name).filter(|_| !run_state.spec().uses_relays());
        if let Some(host) = host.filter(|&host| self.sessions[host].number == 0) {
            self.sessions[host].closed = true;
        }
    }

    /// Whether hosts are still arriving at the start of a run. Those that wait to be admitted hear
    /// no leader, and a change of leader would not help them.
    pub(crate) fn is_receiving(&self, run_state: &RunState) -> bool {
        run_state.is_starting_up() && self.recovery.has_arrivals(self.now())
    }

    /// How many hosts to admit now. When thousands arrive at once, those already admitted must
    /// first get their slots and move behind their relays. Otherwise their heartbeats would leave
    /// the leader no time to assign anyone.
    fn room(&self, now: Now, run_state: &RunState) -> usize {
        if self.pending_joins.is_empty()
            || !(run_state.is_starting_up() && run_state.spec().uses_relays())
        {
            return JOINS_PER_ENTRY_MAX;
        }
        let is_connecting =
            |session: &&Session| !session.relayed && now < session.since + Timeouts::RELAY_WAIT_MAX;
        let connecting = self.sessions.all.iter().filter(is_connecting).count();
        if connecting * 2 < JOINS_PER_ENTRY_MAX { JOINS_PER_ENTRY_MAX } else { 0 }
    }

    /// The entry that admits the waiting hosts, if there are any.
    pub(crate) fn admit(&mut self, now: Now, run_state: &RunState) -> Option<Entry> {
        let mut model = run_state.model().cloned();
        let (mut hosts, mut refused, mut stale) = (Vec::new(), Vec::new(), Vec::new());
        let (mut names, mut last_step) = (BTreeMap::new(), None);
        let view = self.sessions.view(now, run_state);
        let room = self.room(now, run_state);
        let mut waiting = Vec::from_iter(self.pending_joins.values().filter(|_| room > 0));
        waiting.retain(|join| scripts::is_logged(run_state, join));
        // A host may get no slot before the rest of its machine has been admitted.
        if waiting.len() > room {
            waiting.select_nth_unstable_by_key(room, |it| &it.hello.identity.machine);
            waiting.truncate(room);
        }
        for PendingJoin { hello, since, .. } in waiting {
            let (identity, Some(own)) = (&hello.identity, &hello.model) else { continue };
            let same_name = run_state.assignments().named(&identity.name);
            if let Some(difference) = own.difference(model.get_or_insert_with(|| own.clone())) {
                let hint = "give every host the same model and initial state: in PyTorch, call \
                            torch.manual_seed with one seed before building the model";
                refused.push((identity.peer.incarnation, Refusal::new(difference, hint)));
            } else if same_name.is_some_and(|host| view.is_alive(host)) {
                if now > *since + Timeouts::DUPLICATE_NAME {
                    refused.push((identity.peer.incarnation, name_taken(hello)));
                }
            } else if let Some(why) =
                identity.last_step.and_then(|it| view.check_last_step(it).err())
            {
                refused.extend(why.map(|why| (identity.peer.incarnation, why)));
            } else if identity.last_step.is_some_and(|own| *last_step.get_or_insert(own) != own) {
                // It is checked again once the hosts that disagree with it have joined.
            } else if let Some(chosen_since) = names.get(&identity.name) {
                // Two waiting processes have this name. The older one is dropped, because it has
                // probably lost power and would otherwise displace its successor later.
                stale.extend((since < chosen_since).then_some(identity.peer.incarnation));
            } else {
                names.insert(&identity.name, *since);
                hosts.push(identity.clone());
            }
        }
        stale.iter().for_each(|it| drop(self.pending_joins.remove(it)));
        for (incarnation, refusal) in refused {
            self.reject_join(incarnation, Notice::Refused(refusal));
        }
        let model = model.filter(|_| run_state.model().is_none());
        (!hosts.is_empty()).then_some(Entry::Join { hosts, model })
    }

    /// Records that the job of a host that waits to join was started after this entry.
    pub(crate) fn on_new_job(&mut self, host: Incarnation, began_after: LogId) {
        if let Some(join) = self.pending_joins.get_mut(&host) {
            join.began_after = Some(began_after);
        }
    }

    /// Lets a new job train if the one before it was killed before it could finish its stop.
    pub(crate) fn take_back_stop(&self, now: Now, run_state: &RunState) -> Option<Entry> {
        let asked_by = run_state.ended_by().filter(|_| run_state.is_job_ending())?;
        let view = self.sessions.view(now, run_state);
        let is_leaving = |(host, _)| view.is_alive(host) && view.is_leaving(host);
        let is_new = self.pending_joins.values().any(|join| join.began_after == Some(asked_by));
        (is_new && !run_state.assignments().hosts().any(is_leaving)).then_some(Entry::NewJob)
    }

    /// Reopens a run that has ended if a waiting host may do that, or else sends them the ending.
    pub(crate) fn reopen(&mut self, run_state: &RunState, ending: &Ending) -> Option<Entry> {
        let mut joins = self.pending_joins.values();
        if joins.any(|join| run_state.is_reopened_by(&join.hello, join.began_after)) {
            return Some(Entry::Reopen);
        }
        while let Some((&incarnation, _)) = self.pending_joins.first_key_value() {
            self.reject_join(incarnation, Notice::End(ending.clone(), None));
        }
        None
    }

    pub(crate) fn on_joined(&mut self, now: Now, run_state: &RunState, host: HostId) {
        let mut session = Session::awaited(now);
        self.unlogged_settings.remove(&host);
        self.built.forget(host);
        if let Some(former) = self.sessions.all.get_mut(host.index()) {
            session.quarantine = former.quarantine;
            *former = session;
        } else {
            self.sessions.all.push(session);
        }
        self.recovery.note_arrival(now);
        let incarnation = run_state.assignments().host(host).peer.incarnation;
        if let Some(PendingJoin { link, hello, .. }) = self.pending_joins.remove(&incarnation) {
            self.welcome(now, run_state, host, link, *hello);
        }
    }

    fn welcome(
        &mut self,
        now: Now,
        run_state: &RunState,
        host: HostId,
        link: LinkId,
        hello: Hello,
    ) {
        let session = &mut self.sessions[host];
        if hello.session < session.number {
            return;
        }
        self.built.note(run_state, host, hello.report.built);
        let record = run_state.assignments().host(host);
        let assigned = record.slot().zip(run_state.group_version_of(host));
        let known = assigned.filter(|_| assigned == hello.assigned);
        *session = Session {
            link: Some(link),
            number: hello.session,
            relayed: hello.relayed,
            last_step: hello.identity.last_step,
            has_seen_state: session.has_seen_state || hello.report.shows_state(),
            report: hello.report,
            quarantine: session.quarantine,
            assigned_at: session.assigned_at,
            told_assignment: known.map(|(_, version)| (record.role, version)),
            told_lane: hello.lane_version,
            ..Session::awaited(now)
        };
        self.checkpoint_manager.on_welcome(host);
        let (run, spec, log_id) =
            (run_state.run(), Box::new(run_state.spec().clone()), run_state.log_id());
        let versions = run_state.settings_versions();
        let settings = if hello.model.is_some() && versions.len() > 1 {
            versions.to_vec()
        } else {
            Vec::new()
        };
        self.tell(
            run_state,
            host,
            Notice::Welcome {
                session: hello.session,
                run,
                spec,
                settings,
                log_id,
                has_distinct_seeds: run_state.has_distinct_seeds(),
                first_batch_size: run_state.model().and_then(|it| it.first_batch_size()),
            },
        );
        self.notify_changes(run_state, host);
        let records = run_state.records_since(hello.heard);
        self.tell(
            run_state,
            host,
            Notice::Advance {
                log_id,
                records,
                first_rank: Rank(0),
                round: run_state.round().into(),
            },
        );
        self.discard_if_outvoted(run_state, host);
        self.notify_if_dismissed(run_state, host);
    }

    /// Tells the groups that will get no transfer to resync in chunks. That is always safe, so it need
    /// not be in the log.
    pub(crate) fn start_resyncs(&mut self, now: Now, run_state: &RunState) {
        let view = self.sessions.view(now, run_state);
        let groups = view.absent_groups().filter(|&it| self.transfers.must_resync(view, it));
        let is_due = |&host: &HostId| {
            view.awaits_transfer(host) && (view.has_met(host) || view.resyncs_before_meeting())
        };
        let hosts = groups.flat_map(|it| view.members(it)).filter(is_due);
        for host in Vec::from_iter(hosts) {
            let group_version = run_state.group_version_of(host).unwrap_or_default();
            if self.sessions[host].told_resync.replace(group_version) != Some(group_version) {
                self.tell(run_state, host, Notice::Resync { group_version });
            }
        }
    }

    /// Calls each group to its rendezvous once all of its hosts are ready for it. A host cannot
    /// decide this by itself, because it hears of a new assignment before it hears that its group
    /// was evicted.
    pub(crate) fn start_rendezvous(&mut self, now: Now, run_state: &RunState) {
        for group in run_state.spec().group_ids() {
            let (view, members) =
                (self.sessions.view(now, run_state), run_state.assignments().members(group));
            // A standby that follows a single participant is current only for an instant, so one
            // step behind is near enough.
            let is_near = |held: Holding| held.reach.next() >= run_state.position();
            let meets_first = |host| {
                view.needs_group(host) == NeedsGroup::ToUpdate
                    || view.awaits_transfer(host) && !view.resyncs_before_meeting()
            };
            let is_there = |host| {
                view.is_alive(host)
                    && (meets_first(host) || view.assigned_holding(host).is_some_and(is_near))
            };
            let group_version = run_state.assignments().group_version(group);
            // A host that an earlier leader has called to the rendezvous is waiting for the rest.
            if run_state.participants().contains(group)
                || view.is_every_rank(group, is_there)
                || view.members(group).any(|host| view.is_in_rendezvous(host))
            {
                for &host in members.iter().flatten() {
                    if self.sessions[host].told_rendezvous.replace(group_version)
                        != Some(group_version)
                    {
                        self.tell(run_state, host, Notice::Rendezvous { group_version });
                    }
                }
            }
        }
    }

    /// Tells the silent hosts that they are not heard, if there are many, because the fault may
    /// then be the leader's. Hosts that receive this complain to the followers, and the leader
    /// hands over.
    pub(crate) fn notify_unheard(&mut self, now: Now, run_state: &RunState) {
        let view = self.sessions.view(now, run_state);
        let hosts = run_state.assignments().hosts().map(|(host, _)| host);
        let silent: Vec<_> =
            hosts.filter(|&host| view.presence(host) == Presence::Silent).collect();
        if silent.len() * 4 > self.sessions.all.len() {
            silent.into_iter().for_each(|host| self.tell(run_state, host, Notice::Unheard));
        }
    }

    pub(crate) fn notify_if_dismissed(&mut self, run_state: &RunState, host: HostId) {
        let record = run_state.assignments().host(host);
        if record.role == Role::Dismissed {
            let was_drained = record.draining || self.sessions[host].report.leaving;
            let ending =
                run_state.last_ending().filter(|_| !was_drained || run_state.ending().is_some());
            let final_state = ending.and(run_state.final_state()).cloned();
            let end = Notice::End(ending.cloned().unwrap_or(Ending::Drained), final_state);
            self.tell(run_state, host, end);
        }
    }

    pub(crate) fn reject_join(&mut self, incarnation: Incarnation, notice: Notice) {
        if let Some(join) = self.pending_joins.remove(&incarnation) {
            self.tell_at(join.link, incarnation, notice);
        }
    }

    pub(crate) fn tell(&mut self, run_state: &RunState, host: HostId, notice: Notice) {
        if let Some(link) = self.sessions[host].link {
            self.tell_at(link, run_state.assignments().host(host).peer.incarnation, notice);
        }
    }

    fn tell_at(&mut self, link: LinkId, incarnation: Incarnation, notice: Notice) {
        self.actions.push(Action::Send(link, Down::To(incarnation, notice)));
    }
}

fn name_taken(hello: &Hello) -> Refusal {
    Refusal::new(
        format!("another process is in the run as `{}`", hello.identity.name),
        "give each host a name of its own",
    )
}

/// The refusal for a process that was admitted once, and that the run state no longer knows.
fn forgotten(hello: &Hello) -> Refusal {
    Refusal::new(
        format!("this process is no longer in the run as `{}`", hello.identity.name),
        "if another host has that name, give each a name of its own; else start this one again",
    )
    .of_kind(RefusalKind::Replaced)
}
