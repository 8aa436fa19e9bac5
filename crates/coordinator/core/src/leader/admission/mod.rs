//! Which processes may join the run, and their sessions. All must have the same model, script, settings
//! and last step.

mod last_step;
mod pending;
mod rush;
mod scripts;
mod settings;
mod welcome;

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{
    Ending, Hello, HostId, Incarnation, LogId, Notice, Rank, Refusal, RefusalKind, Settings,
    Timeouts,
};

pub(super) use self::settings::check_new_settings;
use self::{
    pending::{PendingJoin, PendingJoins, reject},
    rush::Rush,
    settings::UnloggedSettings,
    welcome::Welcomes,
};
use super::{LinkId, View, context::Context};
use crate::run_state::{Change, Entry, Role};

const JOINS_PER_ENTRY_MAX: usize = 2048;
/// Bounds the memory that hellos can take. No real cluster comes near it.
const HELLOS_MAX: usize = 1 << 22;

#[derive(Default)]
pub(super) struct Admission {
    pending_joins: PendingJoins,
    /// The processes that have said hello on each link, so that a closing link needs no scan of all
    /// hosts.
    hellos: BTreeSet<(LinkId, Incarnation)>,
    settings: UnloggedSettings,
    pub rush: Rush,
    has_joined: bool,
    welcomes: Welcomes,
}

impl Admission {
    /// What must be in the log before a step is computed with what hosts have said of their scripts.
    /// Hosts of a sharded model join before they have a model, and describe it later.
    pub fn log_descriptions(&mut self, cx: &mut Context) -> Option<Entry> {
        last_step::log_last_step(cx)
            .or_else(|| self.settings.log(cx))
            .or_else(|| settings::log_start_step(cx.view()))
            .or_else(|| settings::log_missed_earlier(cx.view()))
    }

    /// The entry that admits the waiting hosts, or one that must come before that.
    pub fn propose(&mut self, cx: &mut Context) -> Option<Entry> {
        self.take_back_stop(cx)
            .or_else(|| scripts::log_script(cx, &mut self.pending_joins))
            .or_else(|| self.admit(cx))
    }

    /// Whether any host has joined since the last call.
    pub fn take_joined(&mut self) -> bool {
        std::mem::take(&mut self.has_joined)
    }

    /// Lets a new job train if the one before it was killed before it could finish its stop.
    fn take_back_stop(&self, cx: &Context) -> Option<Entry> {
        let run_state = cx.run_state;
        let asked_by = run_state.ended_by().filter(|_| run_state.is_job_ending())?;
        let view = cx.view();
        let is_leaving = |(host, _)| view.is_alive(host) && view.is_leaving(host);
        let is_new = self.pending_joins.values().any(|join| join.began_after == Some(asked_by));
        (is_new && !run_state.assignments().hosts().any(is_leaving)).then_some(Entry::NewJob)
    }

    /// The entry that admits the waiting hosts, if there are any.
    fn admit(&mut self, cx: &mut Context) -> Option<Entry> {
        let Context { now, run_state, .. } = *cx;
        let mut model = run_state.model().cloned();
        let (mut hosts, mut refused, mut stale) = (Vec::new(), Vec::new(), Vec::new());
        let (mut names, mut last_step) = (BTreeMap::new(), None);
        let view = cx.view();
        let mut waiting = Vec::from_iter(self.pending_joins.values());
        waiting.retain(|join| scripts::is_logged(run_state, join));
        // A host may get no slot before the rest of its machine has been admitted.
        if waiting.len() > JOINS_PER_ENTRY_MAX {
            waiting
                .select_nth_unstable_by_key(JOINS_PER_ENTRY_MAX, |it| &it.hello.identity.machine);
            waiting.truncate(JOINS_PER_ENTRY_MAX);
        }
        for PendingJoin { hello, since, .. } in waiting {
            let (identity, Some(own)) = (&hello.identity, &hello.model) else { continue };
            let same_name = run_state.assignments().named(&identity.name);
            if let Some(difference) = own.difference(model.get_or_insert_with(|| own.clone())) {
                let hint = "give every host the same model and initial state: in PyTorch, call \
                            torch.manual_seed with one seed before building the model";
                refused.push((identity.peer.incarnation, Refusal::new(difference, hint)));
            } else if same_name.is_some_and(|host| view.is_heard(host)) {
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
            reject(cx, &mut self.pending_joins, incarnation, Notice::Refused(refusal));
        }
        let model = model.filter(|_| run_state.model().is_none());
        (!hosts.is_empty()).then_some(Entry::Join { hosts, model })
    }

    /// Reopens a run that has ended if a waiting host may do that, or else sends them the ending.
    pub fn reopen(&mut self, cx: &mut Context, ending: &Ending) -> Option<Entry> {
        let mut joins = self.pending_joins.values();
        if joins.any(|join| cx.run_state.is_reopened_by(&join.hello, join.began_after)) {
            return Some(Entry::Reopen);
        }
        while let Some((&incarnation, _)) = self.pending_joins.first_key_value() {
            reject(cx, &mut self.pending_joins, incarnation, Notice::End(ending.clone(), None));
        }
        None
    }

    pub fn on_hello(&mut self, cx: &mut Context, link: LinkId, hello: Box<Hello>) {
        let Context { now, run_state, .. } = *cx;
        let incarnation = hello.identity.peer.incarnation;
        if let Err(refusal) = run_state.check_hello(&hello) {
            return cx.tell_at(link, incarnation, Notice::Refused(refusal));
        }
        if self.hellos.len() >= HELLOS_MAX {
            return;
        }
        self.hellos.insert((link, incarnation));
        if let Some(host) = run_state.assignments().by_incarnation(incarnation) {
            let is_dismissed = run_state.assignments().host(host).role == Role::Dismissed;
            if run_state.has_outdated_script(host) && !is_dismissed {
                return cx.tell_at(link, incarnation, Notice::Refused(scripts::outdated()));
            }
            self.welcomes.open(cx, host, link, *hello);
        } else if hello.model.is_none() {
            cx.tell_at(link, incarnation, Notice::Refused(forgotten(&hello)));
        } else if let Some(waiting) = self.pending_joins.get_mut(&incarnation) {
            if hello.session >= waiting.hello.session {
                (waiting.link, waiting.hello) = (link, hello);
            }
        } else {
            self.pending_joins
                .insert(incarnation, PendingJoin { link, hello, since: now, began_after: None });
            self.rush.note_waiting(cx.view(), self.pending_joins.len());
            if self.rush.is_on(cx.view()) {
                cx.clock.wake_now();
            }
        }
    }

    /// Answers the hellos that this event has brought, or whose hosts it has admitted.
    pub fn welcome(&mut self, cx: &mut Context) {
        self.welcomes.send(cx, self.rush.is_on(cx.view()));
    }

    /// Records that the job of a host that waits to join was started after this entry.
    pub fn on_new_job(&mut self, host: Incarnation, began_after: LogId) {
        if let Some(join) = self.pending_joins.get_mut(&host) {
            join.began_after = Some(began_after);
        }
    }

    pub fn on_settings(&mut self, cx: &mut Context, host: HostId, rank: Rank, settings: Settings) {
        // A host that has been sent home may have the settings of an earlier version.
        if !cx.view().is_dismissed(host) {
            self.settings.note(cx, host, rank, settings);
        }
    }

    /// A connection has closed: the link itself, or that of one host behind a relay's link.
    pub fn on_closed(&mut self, cx: &mut Context, link: LinkId, only: Option<Incarnation>) {
        let (first, last) = only.map_or((Incarnation(0), Incarnation(u64::MAX)), |one| (one, one));
        for (_, sender) in self.hellos.extract_if((link, first)..=(link, last), |_| true) {
            if self.pending_joins.get(&sender).is_some_and(|join| join.link == link) {
                self.pending_joins.remove(&sender);
            }
            let host = cx.run_state.assignments().by_incarnation(sender);
            let Some(host) = host.filter(|&it| cx.hosts[it].link == Some(link)) else { continue };
            // A relay's death says nothing about the hosts behind it, which will connect directly. Nor
            // does a close after a silence, which is TCP giving up on a partition.
            let was_heard = cx.view().silent_for(host) < cx.hosts.timing.heartbeat_timeout;
            let is_dead = was_heard && (only.is_some() || !cx.hosts[host].relayed);
            cx.hosts.disconnect(cx.run_state, host, is_dead);
            if is_dead {
                cx.clock.wake_now();
            }
        }
    }

    pub fn on_change(&mut self, cx: &mut Context, change: &Change) {
        let assignments = cx.run_state.assignments();
        match *change {
            Change::Joined(host) => {
                self.has_joined = true;
                self.settings.forget(host);
                cx.hosts.begin_process(cx.now, cx.run_state, host);
                if let Some(join) =
                    self.pending_joins.remove(&assignments.host(host).peer.incarnation)
                {
                    self.welcomes.open(cx, host, join.link, *join.hello);
                }
            }
            Change::ScriptEdited => {
                assignments.hosts().for_each(|(host, _)| scripts::drop_if_outdated(cx, host))
            }
            Change::Ended(_) => self.settings = UnloggedSettings::default(),
            _ => {}
        }
    }

    /// Each rule that must hold between any two events, and whether it does.
    pub fn rules(&self, view: View) -> impl IntoIterator<Item = (bool, &'static str)> {
        let assignments = view.run_state.assignments();
        let connected = assignments
            .hosts()
            .filter_map(|(host, it)| Some((view.session(host).link?, it.peer.incarnation)));
        let mut hellos =
            connected.chain(self.pending_joins.iter().map(|(&it, waiting)| (waiting.link, it)));
        let is_new = |&it| assignments.by_incarnation(it).is_none();
        [
            (
                hellos.all(|it| self.hellos.contains(&it)),
                "every connected process is listed under its link",
            ),
            (self.pending_joins.keys().all(is_new), "no host joins twice"),
        ]
    }
}

/// Records that a host without a session has closed its connection, as when it died together with the
/// previous leader. A new leader could otherwise not tell it from a host that is cut off.
pub(super) fn on_hung_up(cx: &mut Context, name: &str) {
    // With relays, a host also closes its connection when it moves behind one.
    let host =
        cx.run_state.assignments().named(name).filter(|_| !cx.run_state.spec().uses_relays());
    if let Some(host) = host.filter(|&host| cx.hosts[host].number == 0) {
        cx.hosts.disconnect(cx.run_state, host, true);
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
