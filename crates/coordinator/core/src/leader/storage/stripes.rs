//! The stripes of one round's sum that hosts have reported. Commits and polls read only its totals.

use spareline_protocol::{HostId, Rank, StoredLane, SumFile};

/// What hosts have reported of one stripe.
#[derive(Clone, Copy, Debug)]
pub(super) struct Copies {
    checksum: u32,
    first_holder: HostId,
    pub has_second: bool,
    /// Whether a host of the stripe's own lane has reported it, and not only a keeper.
    pub is_confirmed: bool,
}

#[derive(Debug)]
pub(super) struct Stripes {
    /// By rank, the total of its confirmed stripes, and each of its stripes.
    lanes: Vec<(StoredLane, Vec<Option<Copies>>)>,
    whole_lanes: usize,
    /// How many stripes have one copy.
    singles: usize,
    /// Two hosts have cut a lane's sum differently, or written different bytes for one stripe, so neither
    /// can be trusted.
    pub has_conflict: bool,
}

impl Stripes {
    pub fn new(ranks: u32) -> Self {
        let lanes = vec![(StoredLane { stripes: 0, checksum: 0 }, Vec::new()); ranks as usize];
        Self { lanes, whole_lanes: 0, singles: 0, has_conflict: false }
    }

    pub fn note(&mut self, host: HostId, file: SumFile, checksum: u32, is_of_lane: bool) {
        let Some((total, stripes)) = self.lanes.get_mut(file.rank.index()) else { return };
        if stripes.is_empty() {
            stripes.resize(file.stripe.of as usize, None);
        }
        self.has_conflict |= stripes.len() != file.stripe.of as usize;
        let Some(stripe) = stripes.get_mut(file.stripe.index as usize) else { return };
        self.singles += usize::from(stripe.is_none());
        let first = Copies { checksum, first_holder: host, has_second: false, is_confirmed: false };
        let copies = stripe.get_or_insert(first);
        self.has_conflict |= copies.checksum != checksum;
        if copies.first_holder != host && !std::mem::replace(&mut copies.has_second, true) {
            self.singles -= 1;
        }
        if is_of_lane && !std::mem::replace(&mut copies.is_confirmed, true) {
            (total.stripes, total.checksum) =
                (total.stripes + 1, total.checksum.wrapping_add(checksum));
            self.whole_lanes += usize::from(total.stripes as usize == stripes.len());
        }
    }

    pub fn get(&self, file: SumFile) -> Option<Copies> {
        *self.lanes.get(file.rank.index())?.1.get(file.stripe.index as usize)?
    }

    /// Whether every stripe has been written.
    pub fn is_whole(&self) -> bool {
        self.whole_lanes == self.lanes.len() && !self.has_conflict
    }

    /// How many lanes have a copy of each stripe.
    pub fn whole_lanes(&self) -> usize {
        self.whole_lanes
    }

    pub fn is_lane_whole(&self, rank: Rank) -> bool {
        let lane = self.lanes.get(rank.index());
        lane.is_some_and(|(total, all)| !all.is_empty() && total.stripes as usize == all.len())
    }

    pub fn has_single_copy(&self) -> bool {
        self.singles > 0
    }

    /// One entry for each rank, if every stripe has been written.
    pub fn lanes(&self) -> Option<Vec<StoredLane>> {
        self.is_whole().then(|| self.lanes.iter().map(|it| it.0).collect())
    }
}
