//! How much of a disk the stored sums may take.
//!
//! Checkpoints and other programs need the disk too, so a host's sums leave as much as they take,
//! besides the room for the shards of all hosts on that disk. Many hosts on one disk would still leave
//! almost nothing together, so they also stop at a floor that is the same for all of them.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

/// A large disk that is nearly full of other data should still take sums.
const FLOOR_BYTES_MAX: u64 = 4 << 30;
const CHECKPOINTS_RESERVED: u64 = 4;
/// Once the hosts have all started, those on the disk are counted again after this many files.
const FILES_PER_COUNT: u64 = 256;

/// A file that is to be made. See [`spareline_protocol::SumDiskTask::Create`].
#[derive(Clone, Copy)]
pub struct Request {
    pub size_bytes: u64,
    pub checkpoint_bytes: u64,
    pub is_vital: bool,
}

#[derive(Default)]
pub struct Space {
    /// By this host's sums.
    pub used_bytes: u64,
    free_bytes: u64,
    /// The most that was free but for those sums, since there last were none.
    room_bytes: u64,
    /// How many other hosts of the run use this disk. Each is taken to need as much as this one.
    neighbours: u64,
    files: u64,
}

impl Space {
    /// The room must not shrink as other hosts' sums fill the same disk. But a host that has no sum
    /// left to free goes by what is free now, or no step might ever commit again.
    pub fn note_free(&mut self, free_bytes: u64) {
        let former_bytes = if self.used_bytes == 0 { 0 } else { self.room_bytes };
        self.room_bytes = former_bytes.max(free_bytes.saturating_add(self.used_bytes));
        self.free_bytes = free_bytes;
    }

    /// Call this before each file. `folder` is that of this host's sums.
    pub fn note_neighbours(&mut self, folder: &Path) {
        self.files += 1;
        if self.files.is_power_of_two() || self.files.is_multiple_of(FILES_PER_COUNT) {
            self.neighbours = hosts_on_disk(folder).unwrap_or(1).saturating_sub(1);
        }
    }

    /// `shard_bytes` gives how much of their room this host's checkpoints have taken already.
    pub fn takes(&self, request: Request, shard_bytes: impl FnOnce() -> u64) -> bool {
        let Request { size_bytes, checkpoint_bytes, is_vital } = request;
        let Some(left) = self.free_bytes.checked_sub(size_bytes) else { return false };
        if self.is_roomy(request) {
            return true;
        }
        let for_all = |bytes| self.for_all(bytes);
        let checkpoint_bytes = for_all(checkpoint_bytes);
        // The neighbours make their files for this step at the same time.
        let next_save = checkpoint_bytes.saturating_add(for_all(size_bytes) - size_bytes);
        let slack = self.slack_bytes(size_bytes);
        let whole_reserve = checkpoint_bytes.saturating_mul(CHECKPOINTS_RESERVED);
        let shard_bytes = for_all(shard_bytes());
        let reserve = whole_reserve.saturating_sub(shard_bytes).max(next_save);
        // A refusal makes the run save and free its sums. So a vital file leaves only the room that
        // this could bring back, or the run would wait for ever.
        match left.saturating_add(for_all(self.used_bytes)) {
            at_best if !is_vital || at_best >= reserve.saturating_add(slack) => {
                self.leaves(size_bytes, reserve)
            }
            // A shard is whole tensors, so a host may get more than its share of a checkpoint.
            at_best if at_best >= next_save => match self.used_bytes {
                0 => left >= next_save,
                used_bytes => left >= used_bytes.max(next_save.saturating_add(next_save / 2)),
            },
            // A third checkpoint is being written, and needs the rest of its room.
            _ if shard_bytes > checkpoint_bytes.saturating_mul(2) => self.used_bytes == 0,
            _ => left >= self.used_bytes,
        }
    }

    /// Whether the file fits even if no checkpoint has taken any of its room yet.
    pub fn is_roomy(&self, request: Request) -> bool {
        let reserve = self.for_all(request.checkpoint_bytes).saturating_mul(CHECKPOINTS_RESERVED);
        self.leaves(request.size_bytes, reserve)
    }

    fn leaves(&self, size_bytes: u64, reserve: u64) -> bool {
        let needed = reserve.saturating_add(self.slack_bytes(size_bytes) + self.used_bytes);
        self.free_bytes.checked_sub(size_bytes).is_some_and(|left| left >= needed)
    }

    fn slack_bytes(&self, size_bytes: u64) -> u64 {
        (self.room_bytes / 4).min(FLOOR_BYTES_MAX) + size_bytes
    }

    fn for_all(&self, bytes: u64) -> u64 {
        bytes.saturating_mul(self.neighbours + 1)
    }
}

/// How many hosts keep this run's sums on the disk of `folder`, which is `HOST/sums/RUN`. A launcher puts
/// its hosts' folders side by side, and each may be a disk of its own.
fn hosts_on_disk(folder: &Path) -> Option<u64> {
    let host = folder.parent()?.parent()?;
    let (inside, disk) = (folder.strip_prefix(host).ok()?, folder.metadata().ok()?.dev());
    let hosts = fs::read_dir(host.parent()?).ok()?.map_while(Result::ok);
    let sums = hosts.filter_map(|it| it.path().join(inside).metadata().ok());
    Some(sums.filter(|it| it.dev() == disk).count() as u64)
}

/// The size of the files in a folder, as far as it can be read.
pub fn folder_bytes(folder: &Path) -> u64 {
    let entries = fs::read_dir(folder).into_iter().flatten().map_while(Result::ok);
    entries.filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;
    const FILE: Request = Request { size_bytes: MB, checkpoint_bytes: 0, is_vital: false };

    /// What is left of `free_bytes` once these hosts on one disk have taken as many files as they will.
    fn left_by(hosts: usize, mut free_bytes: u64, request: Request, shard_bytes: u64) -> u64 {
        let (room_bytes, mut used) = (free_bytes, vec![0; hosts]);
        let neighbours = hosts as u64 - 1;
        for host in (0..hosts).cycle() {
            let space =
                Space { used_bytes: used[host], free_bytes, room_bytes, neighbours, files: 0 };
            if !space.takes(request, || shard_bytes) {
                break;
            }
            used[host] += request.size_bytes;
            free_bytes -= request.size_bytes;
        }
        free_bytes
    }

    #[test]
    fn any_number_of_hosts_leave_a_quarter_of_a_small_disk_free() {
        for hosts in [1, 8, 1000] {
            assert!((2 << 30..6 << 30).contains(&left_by(hosts, 8 << 30, FILE, 0)), "{hosts}");
        }
    }

    #[test]
    fn a_disk_that_other_data_has_nearly_filled_takes_sums_once_the_old_ones_are_freed() {
        let takes_file = |room_bytes, used_bytes| {
            let mut space = Space { room_bytes, used_bytes, ..Space::default() };
            space.note_free(90 * MB);
            space.takes(FILE, || 0)
        };
        assert!(takes_file(0, 0) && takes_file(0, MB));
        assert!(!takes_file(100 << 30, MB) && takes_file(100 << 30, 0));
    }

    #[test]
    fn sums_leave_room_for_four_checkpoints_in_all_and_always_for_the_next() {
        let request = Request { checkpoint_bytes: 100 * MB, ..FILE };
        let left = [0, 2, 3, 9].map(|saved| left_by(1, 800 * MB, request, saved * 100 * MB) / MB);
        assert_eq!(left, [700, 600, 550, 550]);
    }

    #[test]
    fn a_vital_sum_is_taken_whenever_it_fits_but_older_ones_make_way_for_a_checkpoint() {
        let request = Request { checkpoint_bytes: 100 * MB, is_vital: true, ..FILE };
        for free in 1..1000 {
            let left = left_by(1, free * MB, request, 0) / MB;
            assert!(left < free && (free <= 100 || left >= 100), "{left} of {free}");
        }
        assert_eq!(left_by(1, 800 * MB, request, 0), 700 * MB);
    }

    #[test]
    fn hosts_on_one_disk_leave_room_for_the_next_checkpoint_of_them_all() {
        const GB: u64 = 1 << 30;
        for (is_vital, checkpoints) in [(false, 2), (false, 8), (true, 2), (true, 8)] {
            let request = Request { size_bytes: GB / 4, checkpoint_bytes: 7 * GB, is_vital };
            let left = left_by(8, checkpoints * 56 * GB, request, 14 * GB);
            assert!(left >= 56 * GB, "{} GB for {checkpoints} checkpoints", left / GB);
        }
    }

    #[test]
    fn a_save_that_is_under_way_keeps_its_room() {
        let request = Request { checkpoint_bytes: 100 * MB, is_vital: true, ..FILE };
        assert_eq!(left_by(1, 90 * MB, request, 220 * MB), 89 * MB);
    }

    #[test]
    fn only_the_hosts_of_this_run_count_as_neighbours() {
        let machine = tempfile::tempdir().unwrap();
        for folder in ["a/sums/1", "b/sums/1", "c/sums/2", "logs"] {
            fs::create_dir_all(machine.path().join(folder)).unwrap();
        }
        assert_eq!(hosts_on_disk(&machine.path().join("a/sums/1")), Some(2));
    }
}
