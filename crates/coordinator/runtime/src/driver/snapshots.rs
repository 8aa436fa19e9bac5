//! The thread that encodes the snapshots of the run state, and writes them to the disk.

use std::thread;

use spareline_coordinator_core::machine::{Applied, Snapshotter};
use tokio::{runtime::Handle, sync::mpsc};

use crate::{
    disk::SnapshotWriter,
    inbox::{Inbox, Input},
};

const SNAPSHOT_EVERY_ENTRIES: u64 = 4096;

/// The thread ends when this is dropped.
pub struct Snapshots(mpsc::Sender<Applied>);

impl Snapshots {
    pub fn start(writer: SnapshotWriter, inbox: Inbox) -> Self {
        let (sender, mut receiver) = mpsc::channel(SNAPSHOT_EVERY_ENTRIES as usize);
        let (mut snapshotter, driver) =
            (Snapshotter::new(SNAPSHOT_EVERY_ENTRIES), Handle::current());
        thread::spawn(move || {
            while let Some(applied) = receiver.blocking_recv() {
                let Some((log_id, data)) = snapshotter.follow(applied) else { continue };
                // After an error the driver writes all of it, and so meets that error itself.
                let _ = writer.write_ahead(log_id, &data);
                // The driver may be waiting for this thread, which must then not wait for the driver.
                let inbox = inbox.clone();
                driver.spawn(async move { inbox.send(Input::Snapshot(log_id, data)).await.ok() });
            }
        });
        Self(sender)
    }

    pub async fn follow(&self, applied: Applied) {
        self.0.send(applied).await.expect("the thread applies only what the driver has");
    }
}
