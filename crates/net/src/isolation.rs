//! Network partitions for drills, which have no root to drop real packets with.
//!
//! To a program on TCP, vanishing packets look like a stream that stalls: nothing arrives, not
//! even a close, and on healing it goes on where it stopped. So that is what happens here.

use spareline_node::{Hooks, Switches};

/// One connection, as the drill's switches see it.
#[derive(Clone, Default)]
pub(crate) struct PartitionFilter {
    pub hooks: Hooks,
    /// Empty for a peer whose name is not known yet. Only a cut from everyone covers it.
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

    /// Closing a socket sends a packet, so that too has to wait for the healing.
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
