//! Whether the object store has been answering, and when to try it again.

use std::{collections::BTreeMap, time::Duration};

use spareline_protocol::{HostId, MachineId, Now, Outcome, Timeouts};

use super::ClusterView;

pub const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A machine that is avoided gets no request, so only time can show that its mount works again.
const STALL_REMEMBERED_FOR: Duration = Duration::from_secs(300);

/// The recent failures of requests to the store.
#[derive(Default)]
pub struct StoreHealth {
    pub trouble: Option<String>,
    pub retry_at: Now,
    /// Rotates the host that makes the next attempt, in case only some hosts cannot reach the
    /// store.
    pub failure_count: usize,
    failed_at: BTreeMap<HostId, Now>,
    /// When each machine last got no answer to a request that another host did get through.
    stalled_at: BTreeMap<MachineId, Now>,
}

impl StoreHealth {
    pub fn note(&mut self, now: Now, host: HostId, outcome: &Outcome) {
        match outcome {
            Outcome::Done => self.trouble = None,
            Outcome::Occupied => {}
            Outcome::Damaged(_) => self.avoid(now, host),
            Outcome::Missing(why) | Outcome::StoreFailed(why) | Outcome::Failed(why) => {
                self.trouble = Some(why.clone());
                self.retry_at = now + RETRY_AFTER;
                self.failure_count += 1;
                self.failed_at.insert(host, now);
            }
        }
    }

    /// The fault may be the host's, so another one reads the object next.
    pub fn avoid(&mut self, now: Now, host: HostId) {
        self.failed_at.insert(host, now);
    }

    pub fn has_failed_lately(&self, now: Now, host: HostId) -> bool {
        self.failed_at.get(&host).is_some_and(|&at| now < at + Timeouts::HOST_AVOIDED_FOR)
    }

    pub fn note_stall(&mut self, now: Now, cluster: &ClusterView, host: HostId) {
        self.stalled_at.insert(cluster.hosts.get(host).machine, now);
    }

    /// Whether the mount of the host's machine may hang, so that other machines should use the store.
    pub fn has_stalled(&self, now: Now, cluster: &ClusterView, host: HostId) -> bool {
        let stalled_at = || self.stalled_at.get(&cluster.hosts.get(host).machine);
        !self.stalled_at.is_empty()
            && stalled_at().is_some_and(|&at| now < at + STALL_REMEMBERED_FOR)
    }

    pub fn may_try(&self, now: Now) -> bool {
        now >= self.retry_at
    }
}
