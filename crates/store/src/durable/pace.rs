//! Holding one transfer to its part of the cluster's budget.

use std::time::Duration;

use spareline_net::Network;
use tokio::time::{Instant, sleep_until};

/// The rate of one transfer, counted from when this was made.
pub struct Pace {
    began: Instant,
    /// 0: no limit.
    bytes_per_s: u64,
    link: Option<Network>,
}

impl Pace {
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

    /// Waits until this range of the transfer may go.
    ///
    /// Bytes are paid for before they move. Paid for afterwards, the first part of every transfer
    /// would reach the store in the same instant, which is the storm that the budget is against.
    pub(super) async fn admit(&self, range: &std::ops::Range<u64>) {
        if let Some(link) = &self.link {
            link.admit_bulk((range.end - range.start) as usize).await;
        }
        if self.bytes_per_s > 0 {
            let due_s = (range.end as f64 / self.bytes_per_s as f64).min(u32::MAX.into());
            sleep_until(self.began + Duration::from_secs_f64(due_s)).await;
        }
    }
}
