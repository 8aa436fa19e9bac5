//! Stands in for a coordinator's runtime, and charges it the time that its work really takes.

use std::{
    collections::HashMap,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use spareline_coordinator_core::{
    machine::{Effect, Event, LinkId},
    run_state::Change,
};
use spareline_leader_load::News;
use spareline_net::Frame;
use spareline_protocol::*;

use crate::{
    link::index_of,
    meter::LIVE_BYTES,
    world::{Ev, Input, World},
};

const HOP: Duration = Duration::from_micros(250);
const SYNC: Duration = Duration::from_millis(1);
/// These two are the runtime's.
const INBOX_MAX: usize = 4096;
const DRAIN_MAX: Duration = Duration::from_millis(50);

pub fn cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn kind_of(down: &Down) -> &'static str {
    if let Down::Assignments(_) = down {
        return "Assignment";
    }
    let (Down::To(_, notice) | Down::All(notice) | Down::Welcomes(_, notice)) = down else {
        return "other";
    };
    kind_of_notice(notice)
}

fn kind_of_notice(notice: &Notice) -> &'static str {
    match notice {
        Notice::Welcome { .. } => "Welcome",
        Notice::Assignment(_) => "Assignment",
        Notice::Lane(_) | Notice::LaneChange(_) => "Lane",
        Notice::Advance { .. } | Notice::Committed(_) => "Advance",
        Notice::CheckpointCommand(CheckpointCommand::Load { .. }) => "Load",
        Notice::CheckpointCommand(_) => "Checkpoint",
        Notice::SumSources(_) => "SumSources",
        _ => "other",
    }
}

impl World {
    fn enqueue(&mut self, c: usize, input: Input) {
        let node = &mut self.nodes[c];
        if node.coordinator.is_some() {
            // A peer has a connection of its own, so it waits only for one turn of the others.
            let is_peer =
                matches!(&input, Input::Event(it) if matches!(**it, Event::FromReplica(..)));
            let ahead = if is_peer { INBOX_MAX + self.open_links.len() } else { usize::MAX };
            node.inbox.insert(ahead.min(node.inbox.len()), input);
            self.serve_by(c, self.now);
        }
    }

    pub fn serve_by(&mut self, c: usize, at: Now) {
        let at = at.max(self.nodes[c].free_at).max(self.now);
        if at < self.nodes[c].serve_at {
            self.nodes[c].serve_at = at;
            self.at(at, Ev::Serve(c));
        }
    }

    pub fn give(&mut self, c: usize, event: Event) {
        self.enqueue(c, Input::Event(event.into()));
    }

    pub fn post(&mut self, link: usize, up: Up) {
        if let Some(c) = self.leader {
            let bytes = postcard::to_stdvec(&up).expect("it encodes");
            self.enqueue(c, Input::Encoded(LinkId(link as u64), bytes));
        }
    }

    /// One turn of the driver's loop.
    pub fn serve(&mut self, c: usize) {
        let (now, node) = (self.now, &mut self.nodes[c]);
        let Some(coordinator) = node.coordinator.as_ref().filter(|_| node.serve_at == now) else {
            return;
        };
        node.serve_at = Now::MAX;
        let (left, began) = node.drain.get_or_insert((0, now));
        if *left == 0 && now < *began + DRAIN_MAX {
            *left = node.inbox.len().min(INBOX_MAX);
        }
        if *left > 0 && !coordinator.has_last_vote() {
            *left -= 1;
            let input = node.inbox.pop_front().expect("it was counted");
            self.handle(c, input);
            return self.serve_by(c, now);
        }
        node.drain = None;
        if coordinator.wake_at() <= now || coordinator.has_last_vote() {
            self.handle(c, Input::Event(Event::Wake.into()));
        }
        let node = &self.nodes[c];
        let wake_at = node.coordinator.as_ref().expect("it runs").wake_at();
        self.serve_by(c, if node.inbox.is_empty() { wake_at } else { now });
    }

    fn handle(&mut self, c: usize, input: Input) {
        let (cpu_before, began, memory) = (cpu_time(), Instant::now(), LIVE_BYTES.load(Relaxed));
        let event = match input {
            Input::Event(event) => *event,
            Input::Encoded(link, bytes) => {
                self.meter.batches += 1;
                self.meter.bytes_in += bytes.len() as u64 + 16;
                Event::Up(link, postcard::from_bytes(&bytes).expect("it decodes"))
            }
        };
        let kind = match &event {
            Event::Wake => "wake",
            Event::Up(_, Up::Section(_)) => "sections",
            Event::FromReplica(..) => "apply",
            Event::Up(_, Up::Requests(requests)) => {
                self.meter.requests += requests.len() as u64;
                "requests"
            }
            _ => "other",
        };
        let coordinator = self.nodes[c].coordinator.as_mut().expect("it runs");
        let effects = coordinator.handle(self.now, event);
        // Time in which another process had the core does not count.
        let (took, cpu_between) = (began.elapsed(), cpu_time());
        let (decided, leads) = (took.min(cpu_between - cpu_before), coordinator.leader().is_some());
        let sent_before = self.meter.bytes_out();
        let held = LIVE_BYTES.load(Relaxed) - memory;
        let (mut encoded, mut synced) = (Duration::ZERO, Duration::ZERO);
        let (mut heard, mut bursts) = (Vec::new(), HashMap::<u64, u64>::new());
        let (mut has_committed, mut later) = (false, Vec::new());
        for effect in effects {
            let at = self.now + HOP + synced + (decided + encoded) * u32::from(!self.is_free);
            let mut send = |down: &Down, links: usize| {
                let began = Instant::now();
                let bytes = Frame::new(down).size_bytes() as u64;
                encoded += began.elapsed();
                let out = self.meter.out.entry(kind_of(down)).or_default();
                *out = (out.0 + links as u64, out.1 + bytes * links as u64);
                bytes
            };
            match effect {
                Effect::Persist(write) => {
                    synced += SYNC;
                    for entry in write.entries.iter().filter(|_| leads) {
                        self.meter.entries += 1;
                        self.meter.log_bytes += entry.data.len() as u64;
                        self.meter.largest_entry =
                            self.meter.largest_entry.max(entry.data.len() as u64);
                    }
                }
                Effect::ToReplica(to, message) => {
                    self.at(at, Ev::Input(to, Event::FromReplica(c, message).into()));
                }
                Effect::Down(link, down) => {
                    *bursts.entry(link.0).or_default() += send(&down, 1);
                    self.links[link.0 as usize].obey(self.now, &down);
                    let section = &mut self.links[link.0 as usize].section;

                    for (host, notice) in down.into_notices() {
                        section.on_notice(self.now, host, &notice);
                        heard.extend(
                            News::of(notice).map(|it| (index_of(host), link.0 as usize, it)),
                        );
                    }
                }
                Effect::Each(links, notice) => {
                    let began = Instant::now();
                    let heads = links.iter().map(|(_, hosts)| Down::head_of_each(hosts));
                    let frames = Frame::with_tail(heads, &notice);
                    encoded += began.elapsed();
                    let out = self.meter.out.entry(kind_of_notice(&notice)).or_default();
                    let news = News::of(notice);
                    for ((LinkId(link), hosts), frame) in links.into_iter().zip(frames) {
                        *out = (out.0 + 1, out.1 + frame.size_bytes() as u64);
                        *bursts.entry(link).or_default() += frame.size_bytes() as u64;
                        let to = |host| Some((index_of(host), link as usize, news.clone()?));
                        heard.extend(hosts.into_iter().filter_map(to));
                    }
                }
                Effect::Broadcast(down) => {
                    send(&down, self.open_links.len());
                    self.open_links.iter().for_each(|&link| self.links[link].obey(self.now, &down));
                    if let Down::NewLeader { term, .. } = down {
                        later.push(Ev::NewLeader(c, term));
                    }
                }
                Effect::Multicast(messages) => {
                    for (down, links) in messages {
                        send(&down, links.len());
                        let state =
                            self.nodes[c].coordinator.as_ref().and_then(|it| it.run_state());
                        let (log_id, round) = match down {
                            Down::All(Notice::Advance { log_id, round, .. }) => (log_id, *round),
                            Down::All(Notice::Committed(it)) => {
                                (it.log_id, state.expect("it leads").round())
                            }
                            Down::Assignments(shared) => {
                                for (host, slot, _) in shared.hosts {
                                    let (h, news) = (
                                        index_of(host),
                                        News::Assigned(Some((slot, shared.group_version))),
                                    );
                                    let is_reached = |&it: &usize| {
                                        links.binary_search(&LinkId(it as u64)).is_ok()
                                    };
                                    heard.extend(
                                        self.hosts[h as usize]
                                            .route
                                            .filter(is_reached)
                                            .map(|link| (h, link, news)),
                                    );
                                }
                                continue;
                            }
                            _ => continue,
                        };
                        later.push(Ev::Heard(c, std::mem::take(&mut heard)));
                        let links = links.iter().map(|it| it.0 as usize).collect();
                        later.push(Ev::Announced(c, links, log_id, round.into()));
                    }
                }
                Effect::Changed { change, .. } if leads => match change {
                    Change::Committed { .. } | Change::Replayed { .. } => has_committed = true,
                    Change::Fault { fault, .. } => {
                        let state =
                            self.nodes[c].coordinator.as_ref().and_then(|it| it.run_state());
                        let process = state
                            .expect("it leads")
                            .assignments()
                            .host(fault.host)
                            .peer
                            .incarnation;
                        let h = index_of(process);
                        let is_healthy =
                            self.hosts[h as usize].is_up && self.incarnation(h) == process;
                        self.meter.healthy_blamed += u32::from(is_healthy);
                    }
                    _ => {}
                },
                _ => {}
            }
        }
        let encoded = encoded.min(cpu_time() - cpu_between);
        let done = self.now + synced + (decided + encoded) * u32::from(!self.is_free);
        self.nodes[c].free_at = done;
        later.extend((!heard.is_empty()).then_some(Ev::Heard(c, heard)));
        let bits = (self.meter.bytes_out() - sent_before) * 8;
        let sent_by = done.max(self.nodes[c].sent_by) + Duration::from_nanos(bits / self.args.gbit);
        self.nodes[c].sent_by = sent_by;
        later.into_iter().for_each(|ev| self.at(sent_by + HOP, ev));
        if leads {
            if self.args.verbose && decided + encoded > DRAIN_MAX {
                eprintln!("{:.2?}: one {kind} took {:.0?}", self.now, decided + encoded);
            }
            let meter = &mut self.meter;
            *meter.cpu.entry(kind).or_default() += decided;
            *meter.cpu.entry("encode").or_default() += encoded;
            meter.longest = meter.longest.max((decided + encoded, kind));
            meter.link_burst = bursts.into_values().fold(meter.link_burst, u64::max);
            meter.memory_burst = meter.memory_burst.max(held);
            if has_committed {
                meter.commit_latencies.push(done.saturating_sub(self.voted_at));
                let gap = done - self.committed_at.replace(done).unwrap_or(done);
                meter.longest_step = meter.longest_step.max(gap);
            }
        }
    }
}
