//! The results for one batch, from this try at the step and from those that the log keeps.

use spareline_protocol::HostId;

use super::{
    compare::{GroupResult, MARGIN},
    results::{Batch, StepResults},
    sampling::is_new,
};
use crate::{leader::View, run_state::Opinion};

impl Opinion {
    pub(super) fn result(&self) -> GroupResult {
        GroupResult::new(self.by, self.ranks.clone())
    }

    pub(super) fn error(&self, right: &Self) -> f64 {
        self.result().error(&right.result())
    }

    /// Its hosts whose ranks are about as far from `right` as the worst.
    pub(super) fn hosts_against(&self, right: &Self) -> Vec<HostId> {
        let (own, right) = (self.result(), right.result());
        let worst = own.errors(&right).fold(0.0, f64::max);
        let ranks = self.hosts.iter().zip(own.errors(&right));
        ranks.filter(|&(_, error)| error >= worst / MARGIN).map(|(&host, _)| host).collect()
    }
}

/// The finite results of this try, the batch's own first.
pub fn opinions(view: View, batch: &Batch) -> Vec<Opinion> {
    let finite = batch.results.iter().filter(|it| it.norm().is_some());
    finite.map(|it| opinion(view, batch, it)).collect()
}

pub fn opinion(view: View, batch: &Batch, result: &GroupResult) -> Opinion {
    Opinion {
        part: batch.part,
        by: result.by,
        hosts: view.members(result.by).collect(),
        ranks: result.ranks.clone(),
        is_new: is_new(view, result.by),
    }
}

/// The results of earlier tries.
pub fn earlier<'a>(view: View<'a>, batch: &'a Batch) -> impl Iterator<Item = &'a Opinion> {
    view.run_state.reviews().opinions.iter().filter(|it| it.part == batch.part)
}

/// The finite results of all tries.
fn results(view: View, batch: &Batch) -> Vec<GroupResult> {
    opinions(view, batch).iter().chain(earlier(view, batch)).map(Opinion::result).collect()
}

/// Whether this is an outlier, although some try has got an ordinary gradient from its batch.
pub fn is_refuted(view: View, step: &StepResults, batch: &Batch, result: &GroupResult) -> bool {
    !step.limits.is_plausible(result)
        && results(view, batch).iter().any(|it| step.limits.differ_grossly(result, it))
}

/// The least tolerance with which all results for the batch would agree.
pub fn widest(view: View, batch: &Batch) -> f64 {
    let results = results(view, batch);
    results.iter().flat_map(|a| results.iter().map(|b| a.error(b))).fold(0.0, f64::max)
}
