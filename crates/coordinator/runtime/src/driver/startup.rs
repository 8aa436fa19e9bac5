//! What a coordinator has learned of earlier runs while it waits to serve.

use spareline_protocol::{LastSeen, Refusal, RunId, RunSpec, Up};
use spareline_store::StoredRun;
use tokio::time::Instant;

use crate::store_watch::{StoreWatch, already_stored};

#[derive(Default)]
pub struct Startup {
    pub store: Option<StoreWatch>,
    /// What the store had of this run when it was last read.
    pub stored: Vec<StoredRun>,
    /// The first host that named a run as its own.
    pub host_of_a_run: Option<(String, RunId)>,
    pub wait_checked_at: Option<Instant>,
    pub wait_logged: String,
}

impl Startup {
    pub fn note_host(&mut self, up: &Up) {
        if let Up::LastSeen(LastSeen { name, run: Some(run), .. }) = up {
            self.host_of_a_run.get_or_insert_with(|| (name.clone(), *run));
        }
    }

    /// The evidence that this run has begun before although the disks are empty, and what to do
    /// about it.
    pub fn earlier_run(&self, spec: &RunSpec) -> Option<Refusal> {
        if let Some(run) = self.stored.first() {
            return Some(already_stored(spec, run));
        }
        let (host, run) = self.host_of_a_run.as_ref()?;
        Some(Refusal::new(
            format!("host {host} has taken part in run {run}"),
            "to resume that run, give the coordinators their folders back; to give it up, empty \
             the hosts' folders and run `spareline init`",
        ))
    }
}
