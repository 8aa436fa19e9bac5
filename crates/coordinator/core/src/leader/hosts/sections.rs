//! Which hosts the leader hears only through the reports of their leads.
//!
//! The session of such a *covered* host is true in all but its passes and its clocks. So a poll reads
//! only the *speakers*: the hosts that are not covered, and the samples that stand for those that are.
//! A run without leads has only speakers.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{GroupId, HostId, Now, Rank, Slot};

use super::{host_set::HostSet, sessions::LinkId};
use crate::run_state::RunState;

const SAMPLES_MAX: usize = 16;

#[derive(Debug, Default)]
pub(super) struct Section {
    pub link: Option<LinkId>,
    pub reported_at: Now,
    /// Its lead had heard each covered host since then.
    pub heard_since: Now,
    /// When its lead was last told to pass everything on.
    pub watched_at: Option<Now>,
    pub covered: BTreeSet<HostId>,
    /// The covered hosts that speak until the next report.
    samples: Vec<HostId>,
}

#[derive(Debug, Default)]
pub(super) struct Sections {
    sections: Vec<Section>,
    /// These three hold indices into `sections`.
    by_link: BTreeMap<LinkId, u32>,
    by_host: Vec<Option<u32>>,
    unused: Vec<u32>,
    speakers: HostSet,
    /// By group, a version of it and the ranks whose hosts speak.
    speaking_ranks: Vec<(Option<u64>, BTreeSet<Rank>)>,
}

impl Sections {
    /// The section that covers the host.
    pub fn of(&self, host: HostId) -> Option<&Section> {
        Some(&self.sections[(*self.by_host.get(host.index())?)? as usize])
    }

    pub fn iter(&self) -> impl Iterator<Item = &Section> {
        self.sections.iter()
    }

    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        self.by_link.keys().copied()
    }

    pub fn speakers(&self) -> impl Iterator<Item = HostId> {
        self.speakers.iter()
    }

    pub fn speaker_count(&self) -> usize {
        self.speakers.count()
    }

    pub fn speaks(&self, host: HostId) -> bool {
        self.speakers.contains(host)
    }

    pub fn speaking_ranks(&self, group: GroupId) -> impl Iterator<Item = Rank> + use<'_> {
        self.speaking_ranks.get(group.index()).into_iter().flat_map(|it| it.1.iter().copied())
    }

    fn index(&mut self, link: LinkId) -> u32 {
        *self.by_link.entry(link).or_insert_with(|| {
            self.unused.pop().unwrap_or_else(|| {
                self.sections.push(Section::default());
                self.sections.len() as u32 - 1
            })
        })
    }

    pub fn at(&mut self, link: LinkId) -> &mut Section {
        let index = self.index(link);
        &mut self.sections[index as usize]
    }

    /// Call this once no host has the link any more.
    pub fn forget(&mut self, link: LinkId) {
        if let Some(index) = self.by_link.remove(&link) {
            self.sections[index as usize] = Section::default();
            self.unused.push(index);
        }
    }

    pub fn cover(&mut self, run_state: &RunState, link: LinkId, host: HostId) {
        self.by_host[host.index()] = Some(self.index(link));
        let section = self.at(link);
        section.link = Some(link);
        section.covered.insert(host);
        self.set_speaking(run_state, host, false);
    }

    /// Returns when the host's lead last spoke for it, if it was covered.
    pub fn release(&mut self, run_state: &RunState, host: HostId) -> Option<Now> {
        let index = self.by_host.get_mut(host.index())?.take()? as usize;
        self.sections[index].covered.remove(&host);
        self.set_speaking(run_state, host, true);
        Some(self.sections[index].reported_at)
    }

    /// Like [`Self::add_sample`], unless many of its section have news too. All hosts of a run may, and the
    /// lead's next report has their extremes.
    pub fn add_rare_sample(&mut self, run_state: &RunState, host: HostId) {
        if self.of(host).is_some_and(|it| it.samples.len() < SAMPLES_MAX) {
            self.add_sample(run_state, host);
        }
    }

    /// Has a covered host speak until its section's next report.
    pub fn add_sample(&mut self, run_state: &RunState, host: HostId) {
        if !self.speaks(host)
            && let Some(&Some(index)) = self.by_host.get(host.index())
        {
            self.sections[index as usize].samples.push(host);
            self.set_speaking(run_state, host, true);
        }
    }

    pub fn drop_samples(&mut self, run_state: &RunState, link: LinkId) {
        let index = self.index(link);
        while let Some(host) = self.sections[index as usize].samples.pop() {
            if self.by_host[host.index()] == Some(index) {
                self.set_speaking(run_state, host, false);
            }
        }
    }

    fn set_speaking(&mut self, run_state: &RunState, host: HostId, speaks: bool) {
        self.speakers.set(host, speaks);
        if let Some(Slot { group, rank }) = run_state.assignments().host(host).slot()
            && let Some((_, ranks)) = self.speaking_ranks.get_mut(group.index())
        {
            if speaks {
                ranks.insert(rank)
            } else {
                ranks.remove(&rank)
            };
        }
    }

    /// Takes in the hosts that have joined, and the groups that have changed.
    pub fn follow_assignments(&mut self, run_state: &RunState) {
        let assignments = run_state.assignments();
        let (known, count) = (self.by_host.len(), assignments.hosts().len());
        self.by_host.resize(count, None);
        (known..count).for_each(|it| self.speakers.set(HostId(it as u32), true));
        self.speaking_ranks.resize(run_state.spec().groups as usize, Default::default());
        for (group, known) in run_state.spec().group_ids().zip(&mut self.speaking_ranks) {
            let (version, members) = (assignments.group_version(group), assignments.members(group));
            if known.0 != Some(version) {
                let speaks = |rank: &Rank| {
                    members[rank.index()].is_some_and(|it| self.speakers.contains(it))
                };
                *known = (Some(version), run_state.spec().ranks().filter(speaks).collect());
            }
        }
    }

    /// Whether the lists agree with each other, and with the links that the hosts have.
    pub fn fits(&self, run_state: &RunState, link: impl Fn(HostId) -> Option<LinkId>) -> bool {
        run_state.assignments().hosts().all(|(host, record)| {
            let is_listed = match self.by_host[host.index()] {
                Some(index) => {
                    link(host).and_then(|it| self.by_link.get(&it)) == Some(&index)
                        && self.sections[index as usize].covered.contains(&host)
                }
                None => self.speaks(host),
            };
            let in_group = |it: Slot| self.speaking_ranks[it.group.index()].1.contains(&it.rank);
            is_listed && record.slot().is_none_or(|it| in_group(it) == self.speaks(host))
        })
    }
}
