//! What the sum store's thread does on the disk: it lists, writes, checks and removes the files.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::OpenOptionsExt,
    path::PathBuf,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use spareline_node::{Event, History, Hooks};
use spareline_protocol::{Chunk, ReadFailure, Step, SumDiskEvent, SumDiskTask, SumFile};

use super::{
    name::{file_name, parse_name},
    queue::Queued,
};
use crate::{
    sum_file::{self, OpenFile, Slots},
    sum_ring::{self, Ring},
    sum_scrub::{Scrub, Watched},
    sum_space::{Request, Space, folder_bytes},
};

const READ_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// While no step is written, a host with spare files measures its disk this often.
const IDLE_CHECK_GAP: Duration = Duration::from_secs(1);
const CHECKS_MAX: usize = 10;

/// What a sum store needs to start.
pub struct Config {
    /// The folder of the files. It is made when the first file is.
    pub folder: PathBuf,
    /// The folder of the host's checkpoint shards.
    pub shard_folder: PathBuf,
    /// Where stored stripes are recorded.
    pub history: History,
    /// A drill's faults.
    pub hooks: Hooks,
}

pub(super) struct Disk {
    config: Config,
    pub(super) on_event: Arc<dyn Fn(SumDiskEvent) + Send + Sync>,
    pub(super) scrub: Arc<Scrub>,
    pub(super) is_listed: bool,
    /// Every file in the folder, with its size.
    sizes: BTreeMap<SumFile, u64>,
    /// The total of those sizes.
    stored_bytes: u64,
    space: Space,
    ring: Ring,
    pub(super) last_request: Option<Request>,
    /// That of the file that was finished last.
    serial: u64,
    open: BTreeMap<SumFile, OpenFile>,
    /// A full disk fails in every step, and the log needs to say so only once.
    last_error: Option<io::ErrorKind>,
}

impl Disk {
    pub(super) fn new(
        config: Config,
        on_event: impl Fn(SumDiskEvent) + Send + Sync + 'static,
    ) -> Self {
        let on_event = Arc::new(on_event);
        let report = on_event.clone();
        Self {
            ring: Ring::new(config.folder.clone()),
            last_request: None,
            serial: 0,
            is_listed: config.folder.try_exists().is_ok_and(|exists| !exists),
            config,
            on_event,
            scrub: Scrub::new(move |event| report(event)),
            sizes: BTreeMap::new(),
            stored_bytes: 0,
            space: Space::default(),
            open: BTreeMap::new(),
            last_error: None,
        }
    }

    fn path(&self, file: SumFile) -> PathBuf {
        self.config.folder.join(file_name(file))
    }

    /// Reports the files of earlier processes, once. A part of them would pass for all, and the leader
    /// would take the others for lost.
    pub(super) fn list(&mut self) -> io::Result<()> {
        if self.is_listed {
            return Ok(());
        }
        let entries = match fs::read_dir(&self.config.folder) {
            Err(error) if !is_unknown(&error) => None,
            entries => Some(entries?),
        };
        let mut sizes = BTreeMap::new();
        for entry in entries.into_iter().flatten() {
            let entry = entry?;
            if let Some(file) = entry.file_name().to_str().and_then(parse_name) {
                sizes.insert(file, entry.metadata().map_or(0, |it| it.len()));
            } else {
                Ring::remove_if_left_over(&entry);
            }
        }
        (self.stored_bytes, self.sizes, self.is_listed) = (sizes.values().sum(), sizes, true);
        let files = self.finished_files();
        self.announce(SumDiskEvent::Listed(files.clone()), &files, None);
        Ok(())
    }

    /// A file that a crash has cut short must not count as a copy, or a drain could take the other.
    fn finished_files(&mut self) -> Vec<SumFile> {
        let with_serial = |&file: &SumFile| match sum_file::serial(&self.path(file), file) {
            Ok(serial) => Some((file, serial)),
            Err(error) => is_unknown(&error).then_some((file, 0)),
        };
        let mut files = BTreeMap::from_iter(self.sizes.keys().filter_map(with_serial));
        // The disk may have kept the index of the file that it was syncing, but not all of its blocks.
        if let Some((&latest, &serial @ 1..)) = files.iter().max_by_key(|it| it.1) {
            self.serial = serial;
            if self.verify(latest).is_err_and(|it| !is_unknown(&it)) {
                files.remove(&latest);
                self.remove(latest);
            }
        }
        files.into_keys().collect()
    }

    /// Reports that the disk has these files, and has them watched from then on.
    fn announce(&self, event: SumDiskEvent, files: &[SumFile], sound_at: Option<Instant>) {
        let files =
            Vec::from_iter(files.iter().map(|&it| (it, Watched::new(self.path(it), sound_at))));
        (self.on_event)(event);
        self.scrub.watch(files);
    }

    /// Waits for the next task, and meanwhile repeats a listing that has failed, or does chores.
    pub(super) fn next_task(&mut self, queue: &mpsc::Receiver<Arc<Queued>>) -> Option<Arc<Queued>> {
        while self.list().is_err() {
            match queue.recv_timeout(READ_AGAIN_AFTER) {
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                queued => return queued.ok(),
            }
        }
        loop {
            match queue.try_recv() {
                Err(mpsc::TryRecvError::Empty) if self.do_a_chore() => {}
                Err(mpsc::TryRecvError::Empty) if self.ring.size_bytes() == 0 => {
                    return queue.recv().ok();
                }
                // A held run makes no file, and its save may need the space of the spares.
                Err(mpsc::TryRecvError::Empty) => match queue.recv_timeout(IDLE_CHECK_GAP) {
                    Err(mpsc::RecvTimeoutError::Timeout) => {
                        _ = self.last_request.map(|it| self.free_spares_unless_roomy(it));
                    }
                    queued => return queued.ok(),
                },
                queued => return queued.ok(),
            }
        }
    }

    pub(super) fn perform(&mut self, log_index: u64, task: SumDiskTask) {
        match task {
            SumDiskTask::Create {
                file,
                block_count,
                block_bytes_max,
                checkpoint_bytes,
                is_vital,
                ..
            } => {
                let created =
                    self.create(file, block_count, block_bytes_max, checkpoint_bytes, is_vital);
                self.check(file, created);
            }
            SumDiskTask::Write { file, block, bytes } => {
                if let Some(open) = self.open.get_mut(&file) {
                    open.write(block, bytes);
                }
            }
            SumDiskTask::WriteIfAbsent { file, block, bytes } => {
                if let Some(open) = self.open.get_mut(&file) {
                    open.write_if_absent(block, bytes);
                }
            }
            SumDiskTask::WriteIfIdle { file, block, bytes } => {
                if let Some(open) = self.open.get_mut(&file) {
                    open.put_off(block, bytes);
                }
            }
            SumDiskTask::Finish(file) => {
                let finished = self.finish(log_index, file);
                self.check(file, finished);
            }
            SumDiskTask::Check(file) => match self.verify_patiently(file) {
                Ok(checksum) => self.on_synced(log_index, file, checksum),
                Err(error) if is_unknown(&error) => self.report_failure(file, &error),
                Err(error) => self.check(file, Err(error)),
            },
            SumDiskTask::Remove(file) => self.remove(file),
            SumDiskTask::Retire(step) => self.retire(step),
            SumDiskTask::Read { file, block_bytes_max, blocks, reader } => {
                let path = self.path(file);
                let blocks = sum_file::read_blocks(&path, file, block_bytes_max, &blocks);
                let blocks = blocks.inspect_err(|error| {
                    tracing::warn!(path = %path.display(), %error, "cannot read a stored sum");
                });
                let blocks = blocks.map_err(|error| ReadFailure::from(&error));
                (self.on_event)(SumDiskEvent::Read { file, reader, blocks });
            }
        }
    }

    fn check(&mut self, file: SumFile, outcome: io::Result<()>) {
        let Err(error) = outcome else { return };
        self.remove(file);
        self.report_failure(file, &error);
    }

    fn report_failure(&mut self, file: SumFile, error: &io::Error) {
        if self.last_error.replace(error.kind()) != Some(error.kind()) {
            tracing::warn!(step = %file.step, %error, "cannot store the gradient sum");
        }
        (self.on_event)(SumDiskEvent::Failed { file, why: error.to_string() });
    }

    pub(super) fn create(
        &mut self,
        name: SumFile,
        block_count: u32,
        block_bytes_max: u32,
        checkpoint_bytes: u64,
        is_vital: bool,
    ) -> io::Result<()> {
        self.config.hooks.check_disk()?;
        self.list()?;
        self.make_folder()?;
        self.remove(name);
        let slots = Slots::new(block_count, block_bytes_max);
        let request = Request { size_bytes: slots.file_bytes(), checkpoint_bytes, is_vital };
        self.space.note_neighbours(&self.config.folder);
        self.last_request = Some(request);
        let is_roomy = self.free_spares_unless_roomy(request)?;
        if !self.space.takes(request, || folder_bytes(&self.config.shard_folder)) {
            let why = "they would leave too little disk space for checkpoints";
            return Err(io::Error::new(io::ErrorKind::StorageFull, why));
        }
        // Another user may have put a folder at this path, with a file or a link under this name.
        let _ = fs::remove_file(self.path(name));
        let path = self.path(name);
        let reused = is_roomy.then(|| self.ring.reuse(request.size_bytes, &path));
        let file = match reused.flatten() {
            Some(file) => file,
            None => File::options().write(true).create_new(true).mode(0o600).open(path)?,
        };
        self.sizes.insert(name, request.size_bytes);
        self.stored_bytes += request.size_bytes;
        self.open.insert(name, OpenFile::new(file, name, slots)?);
        Ok(())
    }

    /// Returns whether the disk is roomy.
    fn free_spares_unless_roomy(&mut self, request: Request) -> io::Result<bool> {
        self.measure_space()?;
        let is_roomy = self.space.is_roomy(request);
        if !is_roomy && self.ring.clear() {
            self.measure_space()?;
        }
        Ok(is_roomy)
    }

    fn measure_space(&mut self) -> io::Result<()> {
        let space = rustix::fs::statvfs(&self.config.folder)?;
        self.space.used_bytes = self.stored_bytes + self.ring.size_bytes();
        self.space.note_free(space.f_bavail.saturating_mul(space.f_frsize));
        Ok(())
    }

    fn make_folder(&self) -> io::Result<()> {
        let folder = &self.config.folder;
        if !folder.exists() {
            spareline_node::remake_folder(folder)?;
        }
        spareline_node::durable::sync_path(folder)
    }

    /// Returns false if no open file has one.
    fn do_a_chore(&mut self) -> bool {
        let chores = self.open.iter_mut().filter_map(|(&name, it)| Some((it.chore()?, name, it)));
        let Some((chore, name, open)) = chores.min_by_key(|it| it.0) else { return false };
        let done = open.do_chore(chore, &self.config.folder);
        self.check(name, done);
        true
    }

    fn finish(&mut self, log_index: u64, file: SumFile) -> io::Result<()> {
        let Some(open) = self.open.remove(&file) else { return Ok(()) };
        self.config.hooks.check_disk()?;
        self.serial += 1;
        let checksum = open.finish(self.serial, &self.config.folder)?;
        self.on_synced(log_index, file, checksum);
        Ok(())
    }

    /// Syncs a file that has every block that it was finished with, and returns their checksum.
    fn verify(&self, name: SumFile) -> io::Result<u32> {
        let file = File::open(self.path(name))?;
        let total = sum_file::verify(&file, name)?;
        file.sync_data()?;
        File::open(&self.config.folder)?.sync_all()?;
        Ok(total)
    }

    /// The host offers none of its sums during a check, so one bad file gets only a few tries.
    fn verify_patiently(&self, name: SumFile) -> io::Result<u32> {
        for _ in 1..CHECKS_MAX {
            match self.verify(name) {
                Err(error) if is_unknown(&error) => std::thread::sleep(READ_AGAIN_AFTER),
                outcome => return outcome,
            }
        }
        self.verify(name)
    }

    fn on_synced(&mut self, log_index: u64, file: SumFile, checksum: u32) {
        self.last_error = None;
        let SumFile { step, rank, stripe: Chunk { index: stripe, of: stripes }, .. } = file;
        let event = Event::StoredSum { step, rank, stripe, stripes, path: &self.path(file) };
        self.config.history.record(log_index, event);
        self.announce(SumDiskEvent::Written { file, checksum }, &[file], Some(Instant::now()));
    }

    pub(super) fn retire(&mut self, step: Step) {
        let mut retired = Vec::new();
        while let Some(&file) = self.sizes.keys().next().filter(|it| it.step <= step) {
            retired.extend(self.forget(file).map(|size_bytes| (self.path(file), size_bytes)));
        }
        self.ring.take_retired(retired);
    }

    fn remove(&mut self, file: SumFile) {
        if self.forget(file).is_some() {
            sum_ring::remove(&self.path(file));
        }
    }

    /// Returns the file's size, if there is such a file.
    fn forget(&mut self, file: SumFile) -> Option<u64> {
        self.open.remove(&file);
        self.scrub.forget(file);
        self.sizes.remove(&file).inspect(|size_bytes| self.stored_bytes -= size_bytes)
    }
}

fn is_unknown(error: &io::Error) -> bool {
    ReadFailure::from(error) == ReadFailure::Unknown
}
