//! Network partitions for drills, which run without root and so cannot drop real packets.
//!
//! When packets are dropped, a TCP stream stalls: nothing arrives, not even a close, and the stream
//! continues where it stopped once the network heals. This module imitates that.

use spareline_node::{Hooks, Switches};

/// Blocks one connection while the drill has cut this node off from its peer.
#[derive(Clone, Default)]
pub(crate) struct PartitionFilter {
    pub hooks: Hooks,
    /// The peer's name. While it is unknown and empty, only a cut from all nodes applies.
    pub peer: String,
}

impl PartitionFilter {
    pub async fn until_can_send(&self) {
        self.until(Switches::can_send).await;
    }

    pub async fn until_can_receive(&self) {
        self.until(Switches::can_receive).await;
    }

    async fn until(&self, passes: fn(&Switches, &str) -> bool) {
        if self.hooks.is_on() && !passes(&self.hooks.switches(), &self.peer) {
            // This cannot fail, since `self.hooks` keeps the sender alive.
            let _ = self.hooks.watch().wait_for(|switches| passes(switches, &self.peer)).await;
        }
    }

    /// Drops a socket once the peer is reachable, because closing it sends a packet.
    pub fn drop_when_healed(&self, socket: impl Send + 'static) {
        if !self.hooks.switches().can_send(&self.peer)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let filter = self.clone();
            runtime.spawn(async move {
                filter.until_can_send().await;
                drop(socket);
            });
        }
    }
}
