//! Holding one transfer to its part of the cluster's budget.

use std::time::Duration;

use spareline_net::Network;
use tokio::time::{Instant, sleep_until};

/// The rate of one transfer, counted from when this was made.
pub struct RateLimit {
    began: Instant,
    /// 0: no limit.
    bytes_per_s: u64,
    link: Option<Network>,
}

impl RateLimit {
    pub fn unlimited() -> Self {
        Self::at(0)
    }

    pub fn at(bytes_per_s: u64) -> Self {
        Self { began: Instant::now(), bytes_per_s, link: None }
    }

    /// Also counts the bytes against this host's link, where they yield to gradients.
    #[must_use]
    pub fn over(self, network: Network) -> Self {
        Self { link: Some(network), ..self }
    }

    /// Waits until this range of the transfer may go: until the bytes before it are paid for.
    ///
    /// Paying first would leave the store idle while all transfers wait, and then hit it with all
    /// of them at once. The checkpoint manager opens few enough that their first parts are a small burst.
    pub(super) async fn admit(&self, range: &std::ops::Range<u64>) {
        if let Some(link) = &self.link {
            link.admit_bulk((range.end - range.start) as usize).await;
        }
        self.wait_for_bytes(range.start).await;
    }

    /// A transfer ends with this, since its part of the budget then goes to the next.
    pub(super) async fn wait_for_bytes(&self, bytes: u64) {
        if self.bytes_per_s > 0 {
            let due_s = (bytes as f64 / self.bytes_per_s as f64).min(u32::MAX.into());
            sleep_until(self.began + Duration::from_secs_f64(due_s)).await;
        }
    }
}
