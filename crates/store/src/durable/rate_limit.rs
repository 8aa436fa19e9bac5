//! Limits one transfer to its part of the cluster's bandwidth to the store.

use std::time::Duration;

use spareline_net::Network;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep_until},
};

use crate::blocking::run_on;

/// The rate limit of one transfer. Time counts from when this value was created.
pub struct RateLimit {
    began: Instant,
    /// 0: no limit.
    bytes_per_s: u64,
    link: Option<(Network, Handle)>,
}

impl RateLimit {
    /// No limit.
    pub fn unlimited() -> Self {
        Self::at(0)
    }

    /// A limit of `bytes_per_s`, or none if that is 0.
    pub fn at(bytes_per_s: u64) -> Self {
        Self { began: Instant::now(), bytes_per_s, link: None }
    }

    /// Also counts the bytes against this host's link, where they yield to gradients. The wait for the
    /// link runs on the host's `runtime`, so that a store which hangs cannot keep the link's turn.
    #[must_use]
    pub fn over(self, network: Network, runtime: Handle) -> Self {
        Self { link: Some((network, runtime)), ..self }
    }

    /// The most bytes that may move in a second.
    pub(super) fn bytes_per_s_max(&self) -> u64 {
        if self.bytes_per_s == 0 { u64::MAX } else { self.bytes_per_s }
    }

    /// Waits until this range may be sent, which is when the limit has allowed all bytes before it.
    ///
    /// Waiting for the range itself would leave the store idle while all transfers wait, and then
    /// hit it with all of them at once. The checkpoint manager starts so few that their first parts
    /// are only a small burst.
    pub(super) async fn admit(&self, range: &std::ops::Range<u64>) {
        if let Some((link, runtime)) = self.link.clone() {
            let bytes = (range.end - range.start) as usize;
            run_on(&runtime, async move { link.admit_upload(bytes).await }).await;
        }
        self.wait_for_bytes(range.start).await;
    }

    /// Waits until the limit has allowed `bytes` in total. A transfer calls this before it ends,
    /// because the next transfer then takes over its bandwidth.
    pub(super) async fn wait_for_bytes(&self, bytes: u64) {
        if self.bytes_per_s > 0 {
            let due_s = (bytes as f64 / self.bytes_per_s as f64).min(u32::MAX.into());
            sleep_until(self.began + Duration::from_secs_f64(due_s)).await;
        }
    }
}
