//! What a run must not do without need, though no promise names it.

use std::{collections::BTreeSet, time::Duration};

use spareline_coordinator_core::ledger::{Cause, Fault};
use spareline_protocol::{Ending, GroupSet, Mark, RefusalKind};

use crate::{
    record::{
        Expect,
        verdict::{Breach, Rule},
    },
    state::process::Node,
    time::secs,
    world::World,
};

impl World {
    /// How long after a fault its consequences may still be coming to light.
    pub(crate) fn settling_time(&self) -> Duration {
        secs(7) + self.shape.step_time() * 8
    }

    pub(super) fn judge_blame(&mut self, by: Node, Fault { host, cause, .. }: Fault) {
        self.judge.counts.fences += 1;
        let name = self.host_name(by, host);
        self.judge.last_mentioned = self.named(&name);
        let is_quiet = self.faults.is_empty()
            && self.judge.troubled_at.is_none_or(|at| self.now > at + self.settling_time());
        // A flipped bit can lie low in a spare for any length of time.
        let is_latent = cause == Cause::Corrupt
            && self.named(&name).is_some_and(|node| self.hosts[node.0].trainer.was_flipped);
        if is_quiet && !is_latent || self.judge.expect == Expect::NoLoss {
            self.breach(Rule::NeedlessBlame, format!("{name} is blamed without a fault: {cause}"));
        }
    }

    /// An epoch that begins other than with a commit makes hosts redo a round.
    pub(super) fn judge_roster(&mut self, mark: Mark, left: &GroupSet) {
        if self.judge.expect == Expect::NoLoss
            && (mark != self.judge.settled_by || !left.is_empty())
        {
            self.breach(Rule::Drain, format!("a round is redone or lacks a group: {left:?}"));
        }
    }

    pub(crate) fn judge_ending(&mut self, node: Node, ending: &Ending) {
        self.trace_story(|world| format!("{} ends: {ending:?}", world.name(node)));
        let Ending::Failed(refusal) = ending else { return };
        let is_excused = match refusal.kind {
            RefusalKind::NonFinite => {
                self.judge.has_seen_nans && self.judge.expect == Expect::Anything
            }
            RefusalKind::OtherRun => self.hosts[node.0].is_stray,
            RefusalKind::LogBehind | RefusalKind::Replaced => self.judge.log.was_over_budget(),
            _ => false,
        };
        if !is_excused {
            self.breach(Rule::NeedlessBlame, format!("a host is sent away: {}", refusal.cause));
        }
    }

    /// To be called when the cluster has recovered.
    pub(crate) fn judge_bounds(&mut self) -> Result<(), Breach> {
        let catalog = self.ledger().map_or(0, |ledger| ledger.catalog().iter().count());
        let logs = self.coordinators.iter().map(|coordinator| coordinator.disk.entries.len());
        let steps_on_disk = self.hosts.iter().map(|host| {
            BTreeSet::from_iter(host.disk.keeper.shards.keys().map(|id| id.step)).len()
        });
        let sizes = [
            ("checkpoints in the catalog", catalog, 10),
            ("steps on one disk", steps_on_disk.max().unwrap_or(0), 16),
            (
                "entries in a log",
                logs.max().unwrap_or(0),
                self.shape.snapshot_every_entries as usize + 200,
            ),
        ];
        for (what, size, most) in sizes {
            if size > most {
                self.breach(Rule::Bounds, format!("there are {size} {what}"));
            }
        }
        self.verdict()
    }
}
