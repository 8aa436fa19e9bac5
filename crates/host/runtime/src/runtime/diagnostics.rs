//! Takes a host's [`Diagnostics`] to its log, to the leader and to operators.

use std::{io, sync::Arc, time::Duration};

use rustix::process::{Signal, getpid, kill_process};
use spareline_host_core::Event;
use spareline_net::Connection;
use spareline_protocol::Diagnosis;
use tokio::{sync::mpsc::UnboundedSender, task::spawn_blocking, time::timeout};

use super::context::Local;
use crate::Diagnostics;

/// The log's disk may be what the host hangs on.
async fn log(text: String) {
    _ = timeout(Duration::from_secs(2), spawn_blocking(move || eprintln!("{text}"))).await;
}

impl Diagnostics {
    pub(super) fn versions(&self) -> Option<Event> {
        self.versions.clone().map(|it| Event::Diagnosis(Diagnosis::Versions(it)))
    }

    /// Logs the stacks of a host that was evicted for being late, and tells the leader where it is.
    pub(super) fn show_stacks(self: &Arc<Self>, local: UnboundedSender<Local>) {
        let this = self.clone();
        tokio::spawn(async move {
            let stacks = this.stacks().await?;
            log(format!(
                "spareline: this host was late, and is evicted. Its threads:\n{}",
                stacks.all
            ))
            .await;
            local.send(Local::Event(Event::Diagnosis(Diagnosis::Frames(stacks.frames)))).ok()
        });
    }

    /// Logs the stacks of a host that hangs, and kills its process.
    pub(super) fn abort(self: &Arc<Self>) {
        let this = self.clone();
        tokio::spawn(async move {
            let stacks = this.stacks().await.map(|it| it.all).unwrap_or_default();
            log(format!("{stacks}spareline: the training script hangs, so its process is killed"))
                .await;
            // An exit would run handlers, which may wait for whatever the trainer waits for.
            kill_process(getpid(), Signal::KILL)
        });
    }

    pub(super) async fn serve(self: Arc<Self>, mut connection: Connection) -> io::Result<()> {
        connection.writer.send(&self.stacks().await.map(|it| it.all)).await
    }
}
