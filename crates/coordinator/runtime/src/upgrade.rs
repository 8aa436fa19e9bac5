//! Carries a run that has ended over to a release whose log has another format.
//!
//! The log's encoding is compact and does not describe itself, and another release might apply its
//! entries differently. So a coordinator that exits after the end of its run also writes the result
//! of the whole log, with the names of all fields. The next start removes that file before it writes
//! to the log. While the file exists, it is therefore as new as the log.

use std::{fs, io, path::Path};

use ciborium::Value;
use serde::{Deserialize, Serialize};
use spareline_consensus::{Image, Write};
use spareline_coordinator_core::machine::{Coordinator, ReplicatedState};
use spareline_node::{Hooks, write_atomically};
use spareline_protocol::{Refusal, RunId, RunSpec};

use crate::disk::{self, Disk, OpenError, RunLabel, SavedLog};

/// The BLAKE3 of the rest of the file, and then a [`StoppedRun`] as CBOR.
const FILE: &str = "stopped.cbor";
const SCRATCH_FOLDER: &str = "upgrade";

#[derive(Serialize, Deserialize)]
struct StoppedRun<State> {
    label: RunLabel,
    /// Its snapshot has no data, and neither have its entries.
    image: Image,
    state: State,
}

/// Writes the file, if the run has ended. Call this after the coordinator's last write.
pub fn prepare(folder: &Path, coordinator: &Coordinator, names: &[String]) -> io::Result<()> {
    let Some(run_state) = coordinator.run_state().filter(|it| it.ending().is_some()) else {
        return Ok(());
    };
    let image = coordinator.replica().compacted_image();
    if image.entries.iter().any(|entry| !entry.data.is_empty()) {
        return Err(io::Error::other("its last entries are not known to have committed"));
    }
    let (run, spec) = (run_state.run(), run_state.spec().clone());
    let label = RunLabel { run, spec, coordinators: names.to_vec() };
    let mut body = Vec::new();
    ciborium::into_writer(&StoppedRun { label, image, state: coordinator.state() }, &mut body)
        .map_err(io::Error::other)?;
    write_atomically(&folder.join(FILE), &[blake3::hash(&body).as_bytes(), &body[..]].concat())
}

/// Opens the log. One that is missing, damaged or of another format is first rebuilt from the file.
pub fn open(folder: &Path, hooks: &Hooks) -> Result<(Disk, SavedLog), OpenError> {
    let path = folder.join(FILE);
    if path.try_exists()? {
        // The file may be the run's only log, so it goes only once the other is known to be sound.
        match Disk::open(folder, hooks).map(|(_, saved)| saved.label) {
            Ok(Some(_)) => {}
            // Both are damaged, so the disk counts as empty, and the others supply the log.
            Ok(None) if checked(&fs::read(&path)?).is_none() => {}
            Ok(None) | Err(OpenError::OtherFormat(_)) => {
                rebuild(folder, read(&path)?, hooks)?;
                tracing::info!("rebuilt the log from {}", path.display());
            }
            Err(error) => return Err(error),
        }
        fs::remove_file(path)?;
    }
    // This syncs the folder, and so the removal.
    Disk::open(folder, hooks)
}

/// Refuses a coordinator's folder that this release cannot take over. It changes nothing, so the release
/// that wrote the folder can still open it.
pub fn check_upgrade(folder: &Path) -> Result<(), Refusal> {
    disk::check_format(folder).or_else(|refusal| match read(&folder.join(FILE)) {
        Ok(_) => Ok(()),
        Err(OpenError::OtherFormat(why)) => Err(why),
        Err(OpenError::Disk(_)) => Err(refusal),
    })
}

/// The result of the whole log, if the folder has a sound file.
pub fn stopped_state(folder: &Path) -> Option<(RunId, ReplicatedState)> {
    read(&folder.join(FILE)).ok().map(|it| (it.label.run, it.state.upgraded()))
}

fn read(path: &Path) -> Result<StoppedRun<ReplicatedState>, OpenError> {
    let refuse = |why: String| {
        let hint = "start the release that wrote it, and end it with SIGTERM to write it again";
        OpenError::OtherFormat(Refusal::new(format!("cannot use {}: {why}", path.display()), hint))
    };
    let file = fs::read(path)?;
    let body = checked(&file).ok_or_else(|| refuse("its checksum is wrong".into()))?;
    let mut run: Value = ciborium::from_reader(body).map_err(|error| refuse(error.to_string()))?;
    drop_former_keys(&mut run);
    run.deserialized().map_err(|error| refuse(error.to_string()))
}

/// A spec refuses keys that it does not know.
fn drop_former_keys(value: &mut Value) {
    if let Value::Map(fields) = value {
        fields
            .retain(|(key, _)| key.as_text().is_none_or(|it| !RunSpec::FORMER_KEYS.contains(&it)));
        fields.iter_mut().for_each(|(_, field)| drop_former_keys(field));
    }
}

fn checked(file: &[u8]) -> Option<&[u8]> {
    let (checksum, body) = file.split_first_chunk()?;
    (blake3::hash(body) == *checksum).then_some(body)
}

/// The new log takes the old one's place only when it is complete and durable.
fn rebuild(
    folder: &Path,
    run: StoppedRun<ReplicatedState>,
    hooks: &Hooks,
) -> Result<(), OpenError> {
    let StoppedRun { label, image: Image { state, mut snapshot, entries }, state: applied } = run;
    snapshot.data = postcard::to_stdvec(&applied.upgraded()).expect("the run state always encodes");
    let (scratch, log) = (folder.join(SCRATCH_FOLDER), folder.join(disk::FILE));
    if scratch.try_exists()? {
        fs::remove_dir_all(&scratch)?;
    }
    fs::create_dir(&scratch)?;
    let (mut disk, _) = Disk::open(&scratch, hooks)?;
    disk.persist(Write { state, snapshot: Some(snapshot), entries, ..Write::default() })?;
    disk.label(&label)?;
    drop(disk);
    spareline_node::durable::rename(&log, &disk::unused_name(folder, "upgraded"))?;
    spareline_node::durable::rename(&scratch.join(disk::FILE), &log)?;
    Ok(fs::remove_dir(scratch)?)
}

#[cfg(test)]
mod tests {
    use spareline_coordinator_core::run_state::Entry;
    use spareline_protocol::{HostId, LogId, PlanChange, Step};

    use super::*;

    /// Each release adds a file there, and none is ever changed. If this fails, give the new field a
    /// `#[serde(default)]`, or the renamed one a `#[serde(alias)]`.
    #[test]
    fn the_stopped_run_of_every_release_can_be_rebuilt() {
        for release in fs::read_dir("golden/stopped").unwrap() {
            let folder = tempfile::tempdir().unwrap();
            fs::copy(release.unwrap().path(), folder.path().join(FILE)).unwrap();
            let (_, SavedLog { image, label }) = open(folder.path(), &Hooks::default()).unwrap();
            assert!(label.is_some() && image.snapshot.log_id.index > 0);
            postcard::from_bytes::<ReplicatedState>(&image.snapshot.data).unwrap();
            assert!(!folder.path().join(FILE).exists());
        }
    }

    #[test]
    fn a_run_of_the_first_release_keeps_the_seeds_that_its_replays_need() {
        let folder = tempfile::tempdir().unwrap();
        fs::copy("golden/stopped/0.1.0.cbor", folder.path().join(FILE)).unwrap();
        let (_, SavedLog { image, .. }) = open(folder.path(), &Hooks::default()).unwrap();
        let state = postcard::from_bytes::<ReplicatedState>(&image.snapshot.data).unwrap();
        assert!(!state.run_state().unwrap().has_distinct_seeds());
    }

    #[test]
    fn no_rollback_passes_the_stop_of_the_first_release_or_forgets_its_hosts() {
        let folder = tempfile::tempdir().unwrap();
        fs::copy("golden/stopped/0.1.0.cbor", folder.path().join(FILE)).unwrap();
        let (_, SavedLog { image, .. }) = open(folder.path(), &Hooks::default()).unwrap();
        let state = postcard::from_bytes::<ReplicatedState>(&image.snapshot.data).unwrap();
        let mut run = state.run_state().unwrap().clone();
        assert!(run.may_have_worked_in(HostId(0), run.committed()));

        let steps = Vec::from_iter(run.catalog().iter().map(|it| it.step));
        let unpin = steps.into_iter().map(|it| Entry::Plan(PlanChange::Unpin(it)));
        for entry in
            unpin.chain([Entry::ForgetStore, Entry::Resume, Entry::Restore { step: Step(0) }])
        {
            run.apply(LogId { index: run.log_id().index + 1, ..run.log_id() }, entry);
        }
        assert!(run.rollback_bound().unwrap().contains("confirmed"));
    }
}
