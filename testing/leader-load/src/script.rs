//! Scripted hosts. They send what real ones send, keep no lists of peers, and never time out.

use std::{rc::Rc, time::Duration};

use spareline_coordinator_core::machine::{Event, LinkId};
use spareline_protocol::*;

use crate::{
    host::{Host, Link, News},
    world::{Ev, RUN, World, ms},
};

/// As in the runtime's `connection_limit`.
const TURN_LASTS: Duration = Duration::from_secs(4);
const STATE_BYTES: u64 = 6_000_000_000_000;

fn mix(a: u64, b: u64) -> u64 {
    (a.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ b).rotate_left(29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

fn digest(rank: Rank, step: Step) -> Digest {
    Digest(mix(u64::from(rank.0) + 1, step.0))
}

impl World {
    pub fn incarnation(&self, h: u32) -> Incarnation {
        Incarnation(mix(u64::from(h) + 1, self.hosts[h as usize].life.into()) << 20 | u64::from(h))
    }

    pub fn start_host(&mut self, h: u32) {
        let old = std::mem::take(&mut self.hosts[h as usize]);
        let disk = Inventory { shards: old.disk.shards, ..Inventory::default() };
        let (life, sums) = (old.life + 1, old.sums);
        self.hosts[h as usize] =
            Host { life, is_up: true, is_arriving: true, disk, sums, ..Host::default() };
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
        let host = &self.hosts[h as usize];
        let (name, run) = (format!("node{:05}-{}", h / 8, h % 8), host.was_welcomed.then_some(RUN));
        LastSeen { name, run, log_id: host.log_id, term: self.term }
    }

    pub fn hello(&mut self, h: u32) {
        let host = &mut self.hosts[h as usize];
        (host.is_open, host.session) = (false, host.session + 1);
        let (host, last_seen) = (&self.hosts[h as usize], self.last_seen(h));
        let (size, per_domain) = (self.args.domain_slots(), self.args.domain_hosts());
        let (domain, nth, per_group) = (h / per_domain, h % per_domain, self.args.ranks / size);
        let slot = Slot {
            group: GroupId(domain / per_group),
            rank: Rank(domain % per_group * size + nth),
        };
        let ip = (0x0a00_0000 + h / 8).to_be_bytes();
        let address = (ip, 40_000 + (h % 8) as u16).into();
        let hello = Hello {
            identity: Identity {
                name: last_seen.name.clone(),
                domain: format!("rack{domain:04}"),
                machine: format!("node{:05}", h / (per_domain - size)),
                machine_hosts: per_domain - size,
                run_name: None,
                peer: Peer { incarnation: self.incarnation(h), address, trainer_port: 45_000 },
                placement_hint: if nth < size {
                    PlacementHint::Slot(slot)
                } else {
                    PlacementHint::Spare
                },
                last_step: None,
            },
            last_seen,
            model: (!host.was_welcomed)
                .then(|| Model { parameters: 400_000_000_000, facts: vec![] }),
            session: host.session,
            relayed: host.route != host.own_link,
            heard: (host.round.restore, Step(host.round.step.0.saturating_sub(1))),
            lane_version: host.lane_version,
            assigned: host.slot.map(|slot| (slot, host.group_version)),
            report: self.report(h),
            job: None,
        };
        self.send(h, Request::Hello(hello.into()), true);
    }

    fn works(&self, h: u32) -> bool {
        let host = &self.hosts[h as usize];
        host.slot.is_some_and(|it| host.round.participants.contains(it.group))
    }

    fn activity(&self, h: u32) -> Activity {
        let host = &self.hosts[h as usize];
        let (phase, waits_for) = match (self.works(h), host.computed == Some(host.round.step)) {
            (true, false) => (HostPhase::Compute, None),
            (true, true) => (HostPhase::Idle, Some(Blocker::Leader)),
            (false, _)
                if self.args.warm_up_ms > 0 && host.slot.is_some() && host.holds.is_none() =>
            {
                (HostPhase::Init, None)
            }
            (false, _) => (HostPhase::Idle, None),
        };
        let (elapsed, mut times) = (self.now.saturating_sub(host.began), PhaseTimes::default());
        if host.computed.is_some() {
            times.record(HostPhase::Compute, ms(self.args.compute_ms));
        }
        let (group_version, collectives) = (host.group_version, (elapsed.as_millis() / 20) as u32);
        Activity {
            phase,
            waits_for,
            elapsed,
            times,
            group_version,
            collectives,
            ..Activity::default()
        }
    }

    fn summary(slot: Slot) -> Summary {
        let hash = mix(slot.group.0.into(), slot.rank.0.into());
        Summary { norm_squared: 1.0, sum: 0.5, hash, ..Summary::default() }
    }

    fn report(&self, h: u32) -> Report {
        let host = &self.hosts[h as usize];
        let holding = host.slot.zip(host.holds).map(|(Slot { rank, .. }, step)| Holding {
            rank,
            step,
            digest: digest(rank, step),
            reach: host.computed.unwrap_or(step).max(step),
            is_applied: true,
        });
        let done = host.slot.filter(|_| host.computed == Some(host.round.step));
        let passes = done.filter(|_| !host.round.sum.is_load()).map(|slot| Passes {
            id: PassId { step: host.round.step, retry: 0, group_version: host.group_version },
            own: vec![(slot.group, PassOutcome::Finite(Self::summary(slot)))],
            ..Passes::default()
        });
        let (restore, ready_for, computed) = (host.round.restore, host.ready_for, host.computed);
        let activity = self.activity(h);
        Report { restore, holding, ready_for, computed, passes, activity, ..Report::default() }
    }

    pub fn heartbeat(&mut self, h: u32) {
        let host = &mut self.hosts[h as usize];
        if host.is_open {
            let request = match std::mem::replace(&mut host.has_sent_report, true) {
                true => Request::Heartbeat(self.activity(h).progress()),
                false => Request::Report(self.report(h).into()),
            };
            self.send(h, request, false);
        }
    }

    fn send(&mut self, h: u32, request: Request, is_urgent: bool) {
        let (me, host) = (self.incarnation(h), &self.hosts[h as usize]);
        let may_send = host.is_up && (host.is_open || matches!(request, Request::Hello(_)));
        let Some(link) = host.route.filter(|_| may_send) else { return };
        let request = match host.route == host.own_link {
            true => Some(request),
            false => self.links[link].section.filter(self.now, me, request),
        };
        self.links[link].batch.extend(request.map(|it| (me, it)));
        if is_urgent && !std::mem::replace(&mut self.links[link].flush_is_due, true) {
            self.after(ms(1), Ev::Flush(link));
        }
    }

    pub fn flush(&mut self, link: usize) {
        self.links[link].flush_is_due = false;
        let batch = std::mem::take(&mut self.links[link].batch);
        if !batch.is_empty() {
            self.post(link, Up::Requests(batch));
        }
        if let Some(report) = self.links[link].section.poll(self.now, ms(250)) {
            self.post(link, Up::Section(report));
        }
    }

    pub fn hear_all(&mut self, link: usize, log_id: LogId, round: &Rc<Round>) {
        for h in self.links[link].members.clone() {
            self.hear(h, link, News::Advance(log_id, round.clone()));
        }
    }

    pub fn hear(&mut self, h: u32, link: usize, news: News) {
        let (now, host) = (self.now, &mut self.hosts[h as usize]);
        if host.route != Some(link) || !(host.is_open || matches!(news, News::Welcome(_))) {
            return;
        }
        match news {
            News::Welcome(session) if session == host.session => {
                (host.is_open, host.was_welcomed, host.has_sent_report) = (true, true, false);
                if let Some(own) = host.own_link.take_if(|own| *own != link) {
                    self.arriving -= u32::from(std::mem::take(&mut host.is_arriving));
                    self.close(own);
                }
                self.send_inventory(h);
                self.send_sums(h);
                if self.hosts[h as usize].voted_in.take().is_some() {
                    self.after(ms(1), Ev::Vote(h, self.hosts[h as usize].round.step));
                }
            }
            News::Welcome(_) => {}
            News::Assigned(assigned) => {
                if assigned.map(|it| it.0.rank) != host.slot.map(|it| it.rank) {
                    (host.holds, host.began) = (None, now);
                    if assigned.is_some() {
                        self.after(ms(500 + self.args.warm_up_ms), Ev::Resynced(h));
                    }
                }
                let host = &mut self.hosts[h as usize];
                (host.slot, host.group_version) =
                    (assigned.map(|it| it.0), assigned.map_or(0, |it| it.1));
                host.has_sent_report = false;
            }
            News::Lane(version) => host.lane_version = version,
            News::Relay(relay) => {
                host.relay = relay;
                // A relay stays, and no longer counts as one of the arrivals.
                if let Some(relay) = relay {
                    let it = &mut self.hosts[relay as usize].is_arriving;
                    self.arriving -= u32::from(std::mem::take(it));
                }
                self.after(ms(2), Ev::Route(h));
            }
            News::Rendezvous(version) => {
                (host.ready_for, host.has_sent_report) = (Some(version), false)
            }
            News::Advance(log_id, round) => {
                let worked = self.works(h);
                let host = &mut self.hosts[h as usize];
                let old = std::mem::replace(&mut host.round, round.clone());
                host.log_id = log_id;
                if (old.restore, old.step, old.generation)
                    == (round.restore, round.step, round.generation)
                {
                    return;
                }
                (host.has_sent_report, host.voted_in) = (false, None);
                host.holds = host.holds.map(|_| round.step.previous());
                if old.restore != round.restore {
                    (host.holds, host.computed) = (None, None);
                    self.after(ms(500), Ev::Resynced(h));
                    self.send_sums(h);
                }
                let (works, host) = (self.works(h), &mut self.hosts[h as usize]);
                if !works {
                    host.computed.take_if(|it| *it == round.step);
                } else if old.step != round.step || !worked {
                    host.began = now;
                    let jitter = (mix(u64::from(h) + 1, round.step.0) >> 54) as f64 / 1024.0 * 0.05;
                    let compute = if round.sum.is_load() { 200 } else { self.args.compute_ms };
                    self.after(ms(compute).mul_f64(1.0 + jitter), Ev::Vote(h, round.step));
                } else if host.computed == Some(round.step) {
                    self.after(ms(100), Ev::Vote(h, round.step));
                }
            }
            News::Save(id) => self.after(ms(300), Ev::Saved(h, id)),
            News::Load(restore, step) => {
                host.loaded = Some((restore, step));
                self.after(ms(500), Ev::Resynced(h));
            }
            News::Storage(task) => self.after(ms(100), Ev::Storage(h, task)),
        }
    }

    pub fn resynced(&mut self, h: u32) {
        let host = &mut self.hosts[h as usize];
        let (round, step) = (&host.round, Step(host.round.step.0.saturating_sub(1)));
        let has_source = match round.loading {
            true => step.0 == 0 || host.loaded == Some((round.restore, step)),
            false => !round.participants.is_empty(),
        };
        if host.slot.is_some() && host.holds.is_none() {
            match has_source {
                true => (host.holds, host.has_sent_report) = (Some(step), false),
                false if host.is_up && !round.loading && !self.is_restoring => {
                    self.after(ms(500), Ev::Resynced(h))
                }
                false => {}
            }
        }
    }

    pub fn vote(&mut self, h: u32, step: Step) {
        let host = &self.hosts[h as usize];
        let (round, Some(slot)) = (host.round.clone(), host.slot) else { return };
        let generation = round.generation;
        if !self.works(h) || round.step != step || host.voted_in == Some(generation) || !host.is_up
        {
            return;
        }
        let host = &mut self.hosts[h as usize];
        (host.computed, host.voted_in, host.has_sent_report) =
            (Some(step), Some(generation), false);
        let absent = (0..slot.group.0).filter(|&it| !round.participants.contains(GroupId(it)));
        let has_all = round.participants.len() == self.args.groups as usize;
        let place = slot.group.0 - if has_all { 0 } else { absent.count() as u32 };
        let stripe = Chunk { index: place / 2, of: round.participants.len() as u32 / 2 };
        if round.sum.is_stored() && stripe.index < stripe.of {
            // One host of each pair also keeps the stripe of the rank before it.
            let before = Rank((slot.rank.0 + self.args.ranks - 1) % self.args.ranks);
            for rank in [slot.rank, before].into_iter().take(1 + place as usize % 2) {
                let (file, sums) =
                    (SumFile { step, generation, rank, stripe }, &mut self.hosts[h as usize].sums);
                match sums.iter_mut().find(|it| it.first == SumFile { step: it.first.step, ..file })
                {
                    Some(span) => span.last = step,
                    None => sums.push(SumSpan { first: file, last: step }),
                }
                self.send(
                    h,
                    Request::Sums(SumReport::Written { file, checksum: 0x8765_4321 }),
                    false,
                );
            }
        }
        let vote = Vote {
            generation,
            step,
            digest: digest(slot.rank, step.previous()),
            norm_squared: 1.0,
            summary: (!round.sum.is_load()).then(|| Self::summary(slot)),
            loss: Some(2.0),
            took: ms(self.args.compute_ms),
            excused: Duration::ZERO,
            blocked: Duration::ZERO,
            waited: None,
            stop_asked_in: None,
            has_transferred: false,
            is_sum_partial: false,
        };
        self.send(h, Request::Vote(vote), false);
        self.voted_at = self.now;
        if let Some(link) = self.hosts[h as usize].route.filter(|_| self.hosts[h as usize].is_open)
        {
            self.collect(link, h, vote, &round);
        }
    }

    /// Moves the vote that has just joined the link's batch into its lead's real ballot box.
    fn collect(&mut self, link: usize, h: u32, vote: Vote, round: &Round) -> Option<()> {
        let state = self.nodes.iter().filter_map(|it| it.coordinator.as_ref()?.run_state());
        let state = state.max_by_key(|it| it.log_id())?;
        let (host, size) = (&self.hosts[h as usize], state.spec().ranks_per_relay());
        let first = Slot { rank: Rank(host.slot?.rank.0 / size * size), ..host.slot? };
        let (key, assignments) = ((first, host.group_version), state.assignments());
        let mut ballot_box = match self.links[link].ballot_box.take() {
            Some((known, it)) if known == key => it,
            _ => {
                let ranks = assignments.members(first.group)[first.rank.index()..].iter();
                let hosts = ranks.take(size as usize).flatten();
                let hosts = hosts.map(|&it| assignments.host(it).peer.incarnation);
                spareline_host_core::BallotBox::new(first, key.1, hosts)
            }
        };
        let (me, members) = (self.incarnation(h), self.links[link].members.iter());
        if ballot_box.take(self.now, (me, vote), members.map(|&it| self.incarnation(it))) {
            self.links[link].batch.pop();
        }
        let votes = ballot_box.poll(self.now, me, round);
        self.links[link].ballot_box = Some((key, ballot_box));
        (!votes.is_empty()).then(|| {
            self.links[link].batch.extend(votes);
            self.flush(link)
        })
    }

    fn send_inventory(&mut self, h: u32) {
        self.send(h, Request::Inventory(self.hosts[h as usize].disk.clone().into()), false);
    }

    fn send_sums(&mut self, h: u32) {
        let host = &self.hosts[h as usize];
        let report = SumReport::Inventory { restore: host.round.restore, spans: host.sums.clone() };
        self.send(h, Request::Sums(report), true);
    }

    pub fn saved(&mut self, h: u32, id: ShardId) {
        let noise = Digest(mix(1, id.chunk.index.into()));
        // The digests of a rank's shards add up to that of its state.
        let others = (1..id.chunk.of).map(|it| mix(1, it.into())).fold(0, u64::wrapping_add);
        let first = || Digest(digest(id.rank, id.step).0.wrapping_sub(others));
        let size_bytes = STATE_BYTES / u64::from(self.args.ranks * id.chunk.of);
        let (start, digest) =
            (size_bytes / 15 * u64::from(h), if id.chunk.index == 0 { first() } else { noise });
        let shard = Shard {
            id,
            start,
            stop: start + size_bytes / 15,
            size_bytes,
            digest,
            checksum: [7; 32],
        };
        let disk = &mut self.hosts[h as usize].disk;
        disk.saved.push(shard);
        disk.shards.push(shard);
        self.send_inventory(h);
    }

    /// Every job succeeds at once, so that only the leader limits a save, an upload or a download.
    pub fn storage(&mut self, h: u32, task: StorageTask) {
        let disk = &mut self.hosts[h as usize].disk;
        match task {
            StorageTask::Jobs { jobs, .. } if jobs.is_empty() && disk.jobs.is_empty() => return,
            StorageTask::Jobs { jobs, .. } => {
                disk.jobs = jobs.iter().map(|&(id, _)| (id, Some(Outcome::Done))).collect();
                for (_, job) in jobs {
                    match job {
                        Job::Copy(Source { shard, .. }) | Job::Download { shard, .. } => {
                            disk.shards.extend((!disk.shards.contains(&shard)).then_some(shard));
                            self.downloads += u32::from(matches!(job, Job::Download { .. }));
                        }
                        Job::Upload { .. } => self.uploads += 1,
                        Job::Publish { manifest, .. } => {
                            let bytes = serde_json::to_vec(&manifest).expect("it encodes").len();
                            println!(
                                "    a manifest of {} shards, about {bytes} bytes",
                                manifest.shards.len()
                            );
                        }
                        _ => {}
                    }
                }
            }
            StorageTask::Remove(shards) | StorageTask::SetAside(shards) => {
                disk.shards.retain(|it| !shards.contains(it));
                disk.saved.retain(|it| !shards.contains(it));
            }
            StorageTask::FreeMemory | StorageTask::SendInventory => {}
        }
        self.send_inventory(h);
    }
}
