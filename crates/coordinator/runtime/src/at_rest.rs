//! Reads a run's status and steps from its coordinators' folders, while no coordinator runs.
//!
//! Nothing here changes a folder or takes its lock.

use std::{
    fs,
    path::{Path, PathBuf},
};

use spareline_coordinator_core::{machine::ReplicatedState, run_state::RunState};
use spareline_node::History;
use spareline_protocol::Refusal;

use crate::{
    admin::messages::{Span, spans},
    contain::contain,
    disk,
    recorder::Recorder,
    saved_totals::SavedTotals,
    status::{Status, builder::status_at_rest},
    upgrade,
};

/// `spareline run` keeps a coordinator in `nodes/NAME`, and a Slurm job in `coordinators/NAME`.
const DEPTH_MAX: usize = 2;

/// What a run's log says, as far as it is known to have committed.
pub struct RunAtRest {
    /// The status, with every host.
    pub status: Status,
    /// The committed steps.
    pub spans: Vec<Span>,
}

impl RunAtRest {
    /// Reads the newest log among the coordinators in or below this folder.
    pub fn read(folder: &Path) -> Result<Self, Refusal> {
        let (mut runs, mut trouble) = (Vec::new(), None);
        for folder in coordinators_in(folder, DEPTH_MAX) {
            match contain("reading of the log", || Self::of_coordinator(&folder)).flatten() {
                Ok(run) => runs.push(run),
                Err(refusal) => trouble = Some(refusal),
            }
        }
        if runs.iter().any(|it| it.status.run_id != runs[0].status.run_id) {
            let cause = format!("{} has the coordinators of several runs", folder.display());
            return Err(Refusal::new(cause, "give --dir the folder of one of them"));
        }
        // A coordinator that joined later has watched less of the run.
        let watched_ms = |it: &Self| (it.status.totals.watched_s * 1e3) as u64;
        let newest =
            runs.into_iter().max_by_key(|it| (it.status.term, it.status.index, watched_ms(it)));
        let mut run = newest.ok_or_else(|| {
            trouble.clone().unwrap_or_else(|| {
                let cause = format!("there is no coordinator's log in {}", folder.display());
                Refusal::new(cause, "give --dir the folder of a run, or of one of its coordinators")
            })
        })?;
        run.status.warnings.extend(trouble.map(|it| format!("{}; it may be newer", it.cause)));
        Ok(run)
    }

    fn of_coordinator(folder: &Path) -> Result<Self, Refusal> {
        let unreadable = || {
            let cause = format!("cannot read a run from {}", folder.join(disk::FILE).display());
            Refusal::new(cause, "check its permissions, or give --dir another coordinator's folder")
        };
        let mut recorder = Recorder::new(History::open(None).expect("it opens no file"));
        let state = match upgrade::stopped_state(folder) {
            Some((run, state)) => {
                recorder.begin(u64::MAX, SavedTotals::read(folder, run));
                state
            }
            None => {
                disk::check_format(folder)?;
                let log = disk::peek_log(folder).ok_or_else(unreadable)?;
                let run = log.label.ok_or_else(unreadable)?.run;
                recorder.begin(u64::MAX, SavedTotals::read(folder, run));
                ReplicatedState::committed_in(&log.image, |run_state, log_id, unix_ms, change| {
                    recorder.record(run_state, log_id, unix_ms, change)
                })
            }
        };
        let run_state: &RunState = state.run_state().ok_or_else(unreadable)?;
        let name = folder.canonicalize().ok().and_then(|it| Some(it.file_name()?.to_str()?.into()));
        let status = status_at_rest(name.unwrap_or_default(), run_state, &recorder.timeline);
        Ok(Self { status, spans: spans(run_state) })
    }
}

fn coordinators_in(folder: &Path, depth: usize) -> Vec<PathBuf> {
    if folder.join(disk::FILE).exists() {
        return vec![folder.into()];
    }
    let inside = fs::read_dir(folder).into_iter().flatten().flatten().take_while(|_| depth > 0);
    let mut found = Vec::from_iter(inside.flat_map(|it| coordinators_in(&it.path(), depth - 1)));
    found.sort();
    found
}
