//! How the scripted hosts reach the leader: by themselves, or behind the real logic of a lead.

use std::{sync::Arc, time::Duration};

use spareline_coordinator_core::machine::{Event, LinkId};
use spareline_host_core::BallotBox;
use spareline_leader_load::{News, Script, Timer, Turn, mix};
use spareline_protocol::*;

use crate::{
    link::{Host, Link, index_of},
    world::{Ev, RUN, World, ms},
};

/// As in the runtime's `connection_limit`.
const TURN_LASTS: Duration = Duration::from_secs(4);

impl World {
    pub fn incarnation(&self, h: u32) -> Incarnation {
        Incarnation(mix(u64::from(h) + 1, self.hosts[h as usize].life.into()) << 20 | u64::from(h))
    }

    pub fn start_host(&mut self, h: u32) {
        let old = std::mem::take(&mut self.hosts[h as usize]);
        let (life, script) = (old.life + 1, old.script.restarted());
        self.hosts[h as usize] =
            Host { life, is_up: true, is_arriving: true, script, ..Host::default() };
        self.arriving += 1;
        self.after(TURN_LASTS, Ev::TurnOver(h));
        self.choose_route(h);
    }

    pub fn kill_host(&mut self, h: u32) {
        let (me, host) = (self.incarnation(h), &mut self.hosts[h as usize]);
        host.is_up = false;
        self.arriving -= u32::from(std::mem::take(&mut host.is_arriving));
        let (route, own) = (host.route.take(), host.own_link.take());
        if let Some(link) = route.filter(|&it| self.links[it].is_open && route != own) {
            self.links[link].members.retain(|&it| it != h);
            self.links[link].section.on_gone(me);
            self.post(link, Up::Gone(me));
        }
        own.into_iter().for_each(|link| self.close(link));
    }

    fn close(&mut self, link: usize) {
        for member in std::mem::take(&mut self.links[link]).members {
            if self.hosts[member as usize].route == Some(link) {
                self.hosts[member as usize].route = None;
                self.after(ms(2), Ev::Route(member));
            }
        }
        for c in 0..self.nodes.len() {
            self.give(c, Event::LinkClosed(LinkId(link as u64)));
        }
    }

    pub fn choose_route(&mut self, h: u32) {
        let host = &self.hosts[h as usize];
        if !host.is_up {
            return;
        }
        let relay = host.relay.map(|it| &self.hosts[it as usize]).filter(|it| it.is_up);
        let via = relay.and_then(|it| it.own_link.filter(|_| it.route == it.own_link));
        if relay.is_some() && via.is_none() {
            self.after(ms(100), Ev::Route(h));
        }
        let link = via.or(self.hosts[h as usize].own_link).unwrap_or_else(|| {
            self.links.push(Link { is_open: true, ..Link::default() });
            let link = self.links.len() - 1;
            self.open_links.push(link);
            self.hosts[h as usize].own_link = Some(link);
            for c in 0..self.nodes.len() {
                self.give(c, Event::Up(LinkId(link as u64), Up::LastSeen(self.last_seen(h))));
            }
            link
        });
        let old = self.hosts[h as usize].route.replace(link);
        if old != Some(link) {
            old.into_iter().for_each(|it| self.links[it].members.retain(|&it| it != h));
            self.links[link].members.push(h);
            self.hello(h);
        }
    }

    fn last_seen(&self, h: u32) -> LastSeen {
        self.hosts[h as usize].script.last_seen(
            format!("node{:05}-{}", h / 8, h % 8),
            RUN,
            self.term,
        )
    }

    pub fn hello(&mut self, h: u32) {
        let (host, last_seen) = (&self.hosts[h as usize], self.last_seen(h));
        let (size, per_domain) = (self.args.domain_slots(), self.args.domain_hosts());
        let (domain, nth, per_group) = (h / per_domain, h % per_domain, self.args.ranks / size);
        let slot = Slot {
            group: GroupId(domain / per_group),
            rank: Rank(domain % per_group * size + nth),
        };
        let ip = (0x0a00_0000 + h / 8).to_be_bytes();
        let address = (ip, 40_000 + (h % 8) as u16).into();
        let identity = Identity {
            name: last_seen.name.clone(),
            domain: format!("rack{domain:04}"),
            machine: format!("node{:05}", h / (per_domain - size)),
            zone: String::new(),
            machine_hosts: per_domain - size,
            run_name: None,
            peer: Peer { incarnation: self.incarnation(h), address, trainer_port: 45_000 },
            placement_hint: if nth < size {
                PlacementHint::Slot(slot)
            } else {
                PlacementHint::Spare
            },
            last_step: None,
        };
        let relayed = host.route != host.own_link;
        self.run(h, |script, turn| script.hello(turn, identity, last_seen, relayed));
    }

    /// Lets a live host act, and carries out what it does.
    pub fn run(&mut self, h: u32, act: impl FnOnce(&mut Script, &mut Turn)) {
        let (host, mut turn) = (&mut self.hosts[h as usize], std::mem::take(&mut self.turn));
        turn.now = self.now;
        if host.is_up {
            act(&mut host.script, &mut turn);
        }
        turn.requests.drain(..).for_each(|it| self.send(h, it));
        turn.timers.drain(..).for_each(|(delay, it)| self.after(delay, Ev::Timer(h, it)));
        self.turn = turn;
    }

    pub fn on_timer(&mut self, h: u32, timer: Timer) {
        if let Timer::Storage(task) = &timer
            && let StorageTask::Jobs { jobs, .. } = &**task
        {
            for (_, job) in jobs {
                self.uploads += u32::from(matches!(job, Job::Upload { .. }));
                self.downloads += u32::from(matches!(job, Job::Download { .. }));
            }
        }
        self.run(h, |script, turn| script.on_timer(turn, timer));
    }

    fn send(&mut self, h: u32, request: Request) {
        let (me, host) = (self.incarnation(h), &self.hosts[h as usize]);
        let Some(link) = host.route else { return };
        let request = match host.route == host.own_link {
            true => Some(request),
            false => self.links[link].section.filter(self.now, me, request),
        };
        let Some(request) = request else { return };
        // As in a real lead, a sync that no vote will take along lingers only briefly.
        let is_late_sum = matches!(request, Request::Sums(SumReport::Written { .. }))
            && self.links[link]
                .ballot_box
                .as_ref()
                .is_some_and(|it| it.1.has_voted_in(&host.script.round));
        let is_urgent = is_late_sum
            || matches!(request, Request::Hello(_) | Request::Sums(SumReport::Inventory { .. }));
        let vote = if let Request::Vote(vote) = request { Some(vote) } else { None };
        self.links[link].batch.push((me, request));
        if is_urgent && !std::mem::replace(&mut self.links[link].flush_is_due, true) {
            self.after(ms(1), Ev::Flush(link));
        }
        if let Some(vote) = vote {
            self.voted_at = self.now;
            self.collect(link, h, vote);
        }
    }

    pub fn flush(&mut self, link: usize) {
        self.links[link].flush_is_due = false;
        self.count_votes(link);
        let batch = std::mem::take(&mut self.links[link].batch);
        if !batch.is_empty() {
            self.post(link, Up::Requests(self.links[link].section.pack(batch)));
        }
        if let Some(report) = self.links[link].section.poll(self.now, ms(250)) {
            self.post(link, Up::Section(report));
        }
    }

    pub fn hear_all(&mut self, link: usize, log_id: LogId, round: &Arc<Round>) {
        for h in self.links[link].members.clone() {
            self.hear(h, link, News::Advance(log_id, round.clone()));
        }
    }

    pub fn hear(&mut self, h: u32, link: usize, news: News) {
        if self.hosts[h as usize].route != Some(link) {
            return;
        }
        if let News::Relay(relay) = news
            && self.hosts[h as usize].script.is_open()
        {
            self.hosts[h as usize].relay = relay.map(index_of);
            // A relay stays, and no longer counts as one of the arrivals.
            if let Some(relay) = relay {
                let it = &mut self.hosts[index_of(relay) as usize].is_arriving;
                self.arriving -= u32::from(std::mem::take(it));
            }
            self.after(ms(2), Ev::Route(h));
        }
        self.run(h, |script, turn| script.hear(turn, news));
        let host = &mut self.hosts[h as usize];
        if let Some(own) = host.own_link.take_if(|own| *own != link && host.script.is_open()) {
            self.arriving -= u32::from(std::mem::take(&mut host.is_arriving));
            self.close(own);
        }
    }

    /// Moves the vote that has just joined the link's batch into its lead's real ballot box.
    fn collect(&mut self, link: usize, h: u32, vote: Vote) -> Option<()> {
        let state = self.nodes.iter().filter_map(|it| it.coordinator.as_ref()?.run_state());
        let state = state.max_by_key(|it| it.log_id())?;
        let (host, size) = (&self.hosts[h as usize].script, state.spec().ranks_per_relay());
        let first = Slot { rank: Rank(host.slot?.rank.0 / size * size), ..host.slot? };
        let (key, assignments) = ((first, host.group_version), state.assignments());
        let mut ballot_box = match self.links[link].ballot_box.take() {
            Some((known, it)) if known == key => it,
            _ => {
                let ranks = assignments.members(first.group)[first.rank.index()..].iter();
                let hosts = ranks.take(size as usize).flatten();
                let hosts = hosts.map(|&it| assignments.host(it).peer.incarnation);
                BallotBox::new(first, key.1, hosts)
            }
        };
        let (me, members) = (self.incarnation(h), self.links[link].members.iter());
        if ballot_box.take(self.now, (me, vote), members.map(|&it| self.incarnation(it))) {
            self.links[link].batch.pop();
        }
        self.links[link].ballot_box = Some((key, ballot_box));
        self.count_votes(link).map(|()| self.flush(link))
    }

    /// Adds to the link's batch what its ballot box has to send, if that has anything.
    fn count_votes(&mut self, link: usize) -> Option<()> {
        let lead = *self.links[link].members.first()?;
        let (me, round) = (self.incarnation(lead), &self.hosts[lead as usize].script.round);
        let votes = self.links[link].ballot_box.as_mut()?.1.poll(self.now, me, round);
        (!votes.is_empty()).then(|| self.links[link].batch.extend(votes))
    }
}
