//! Runs the code that shows a run to its operators. A panic in it fails the seed.

use std::time::Duration;

use spareline_coordinator_core::{machine::Effect, run_state::Change};
use spareline_monitor::{
    metrics,
    status::{
        ArrivalProfiles, Detail, Status,
        builder::{KnownCoordinator, StatusBuilder},
    },
};

use crate::{state::node::Node, time::secs, world::World};

const SCRAPE_EVERY: Duration = secs(15);

impl World {
    /// The timeline gets every change, and the status is built after each unusual one. The metrics
    /// are costly to render, and are read as often as Prometheus would.
    pub(crate) fn monitor(&mut self, node: Node, effects: &[Effect]) {
        let (now, me) = (self.reading(node), node.0 - self.hosts.len());
        let coordinator = &mut self.coordinators[me];
        let Some(machine) = &coordinator.machine else { return };
        let (timeline, mut is_unusual) = (&mut coordinator.timeline, false);
        for effect in effects {
            if let Effect::Changed { log_id, unix_ms, change } = effect
                && let Some(run_state) = machine.run_state()
            {
                timeline.observe(run_state, log_id.term, *unix_ms as f64 / 1000.0, change);
                is_unusual |= !matches!(
                    change,
                    Change::Committed { .. } | Change::Replayed { .. } | Change::Catalog(_)
                );
            }
        }
        let is_scraped = now >= coordinator.scrape_at;
        if !is_unusual && !is_scraped {
            return;
        }
        let detail = if is_scraped { Detail::Overview(None) } else { Detail::Hosts };
        let (status, unix_s) = self.status_of(node, detail).expect("it is up");
        if is_scraped {
            let coordinator = &mut self.coordinators[me];
            metrics::render(&status, &coordinator.timeline.snapshot(unix_s, status.evaluated_s));
            coordinator.scrape_at = now + SCRAPE_EVERY;
        }
    }

    /// What `spareline status` would get from the leader.
    pub fn status(&self) -> Option<Status> {
        Some(self.status_of(self.leader()?, Detail::Hosts)?.0)
    }

    /// What `spareline profile` would get from the leader for a launch or a recovery.
    pub fn arrivals(&self) -> Option<ArrivalProfiles> {
        Some(self.status_of(self.leader()?, Detail::Arrivals(u32::MAX))?.0.arrivals)
    }

    /// A coordinator's status, and the wall clock that it is for.
    fn status_of(&self, node: Node, detail: Detail) -> Option<(Status, f64)> {
        let me = node.0 - self.hosts.len();
        let (machine, timeline) =
            (self.coordinators[me].machine.as_ref()?, &self.coordinators[me].timeline);
        let peer = |nth| KnownCoordinator {
            name: format!("c{nth}"),
            address: String::new(),
            is_connected: true,
        };
        // This wall clock is a second past the last entry.
        let unix_s = timeline.snapshot(0.0, 0.0).now_t + 1.0;
        let builder = StatusBuilder {
            spec: &self.shape.spec,
            me,
            peers: (0..self.coordinators.len()).map(peer).collect(),
            coordinator: Ok((machine, self.reading(node))),
            current: machine.leader().is_some(),
            earlier_run: None,
            timeline,
            unix_s,
        };
        Some((builder.status(detail), unix_s))
    }
}
