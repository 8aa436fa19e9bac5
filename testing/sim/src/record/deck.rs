//! The checker's own account of which batch each group uses next.

use std::{collections::BTreeSet, rc::Rc};

use spareline_protocol::{DealtBatch, GroupId, Part};

#[derive(Clone, Default)]
pub struct Deck {
    initial_groups: u32,
    /// Whether the groups beyond those get no batches.
    counts_epochs: bool,
    /// By group, how many of its batches were used or skipped.
    counts: Vec<u64>,
    /// How many batches the steps so far would have had without faults and resizes.
    pub due: u64,
    deal: Option<Rc<Deal>>,
    /// The positions that no group may use, even if a rollback brings them up again.
    spent: Rc<BTreeSet<u64>>,
}

/// After a resize, the positions that are not taken go to the groups in turn.
struct Deal {
    groups: u32,
    /// How many of them get batches.
    takers: u32,
    taken: BTreeSet<u64>,
    first_counts: Vec<u64>,
}

impl Deck {
    pub fn new(groups: u32, counts_epochs: bool) -> Self {
        let counts = vec![0; groups as usize];
        Self { initial_groups: groups, counts_epochs, counts, ..Self::default() }
    }

    pub fn groups(&self) -> u32 {
        self.deal.as_ref().map_or(self.initial_groups, |it| it.groups)
    }

    /// The groups that get batches.
    pub fn takers(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.deal.as_ref().map_or(self.initial_groups, |it| it.takers)).map(GroupId)
    }

    /// Each group's next batch, unless the run has been resized.
    pub fn counts(&self) -> Option<&[u64]> {
        self.deal.is_none().then_some(&self.counts)
    }

    /// The batch that the group uses after this many others from now on.
    pub fn part(&self, group: GroupId, ahead: usize) -> Part {
        let parts = (self.counts[group.index()]..).map(|batch| self.nth(group, batch));
        let mut usable = parts.filter(|&it| !self.spent.contains(&self.position(it)));
        usable.nth(ahead).expect("the data has no end")
    }

    /// Where a batch is in the data.
    pub fn position(&self, part: Part) -> u64 {
        let plain = part.batch * u64::from(self.initial_groups) + u64::from(part.group.0);
        part.dealt.map_or(plain, |it| it.position)
    }

    pub fn nth(&self, group: GroupId, batch: u64) -> Part {
        let dealt = self.deal.as_ref().and_then(|deal| {
            let turns = (batch - deal.first_counts[group.index()]) as usize;
            let mut free = (0..).filter(|position| !deal.taken.contains(position));
            let position = free.nth(turns * deal.takers as usize + group.index())?;
            Some(DealtBatch { position, groups: deal.takers })
        });
        Part { group, batch, dealt, pieces: 0 }
    }

    /// A step begins, so every group moves past the spent batches in front of it.
    pub fn begin_step(&mut self) {
        for group in self.takers() {
            self.counts[group.index()] = self.part(group, 0).batch;
        }
    }

    pub fn take(&mut self, group: GroupId) -> Part {
        let part = self.part(group, 0);
        self.counts[group.index()] = part.batch + 1;
        part
    }

    /// Hosts know a batch that is made up only by its position.
    pub fn make_up(&mut self, group: GroupId, name: GroupId) -> Part {
        let part = self.take(group);
        let dealt = Some(DealtBatch { position: self.position(part), groups: 0 });
        Part { group: name, dealt, ..part }
    }

    pub fn spend(&mut self, positions: impl IntoIterator<Item = u64>) {
        Rc::make_mut(&mut self.spent).extend(positions);
    }

    pub fn resize(&mut self, groups: u32) {
        let mut taken = self.deal.as_ref().map(|it| it.taken.clone()).unwrap_or_default();
        for group in self.takers() {
            let first = self.deal.as_ref().map_or(0, |it| it.first_counts[group.index()]);
            let batches = first..self.counts[group.index()];
            taken.extend(batches.map(|batch| self.position(self.nth(group, batch))));
        }
        self.counts.resize(self.counts.len().max(groups as usize), 0);
        let takers = if self.counts_epochs { groups.min(self.initial_groups) } else { groups };
        self.deal =
            Some(Rc::new(Deal { groups, takers, taken, first_counts: self.counts.clone() }));
    }

    /// Goes back to an earlier deck. What is spent stays so, and the number of groups stays too.
    pub fn roll_back(&mut self, earlier: &Self) {
        let later = std::mem::replace(self, earlier.clone());
        let is_dealt_anew =
            later.deal.as_ref().map(Rc::as_ptr) != self.deal.as_ref().map(Rc::as_ptr);
        if is_dealt_anew {
            self.resize(later.groups());
        }
        self.spent = later.spent;
    }
}
