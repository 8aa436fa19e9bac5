//! A model of the thread that writes and reads a host's stored sums.

use std::time::Duration;

use spareline_host_core::Event;
use spareline_protocol::{ReadFailure, StoredBlock, SumDiskEvent, SumDiskTask, SumFile};

use crate::{
    model::mix,
    runtime::buffer::WORDS_BYTES_MAX,
    state::{
        event::{BackgroundWork, Local},
        fault::Fault,
        node::Node,
        sum_disk::{SumFileContent, TrimmedBlock},
    },
    world::World,
};

/// It leaves out most of the ballast, which is the same in every sum.
pub(super) fn checksum(file: SumFile, block: u32, bytes: &[u8]) -> u32 {
    let tag = mix(mix(file.step.0) ^ file.generation.0) ^ u64::from(block);
    let words = bytes[..bytes.len().min(WORDS_BYTES_MAX)].as_chunks().0.iter();
    words.fold(mix(tag), |hash, &word| mix(hash ^ u64::from(u32::from_le_bytes(word)))) as u32
}

fn trim(bytes: &[u8], checksum: u32) -> TrimmedBlock {
    let words = &bytes[..bytes.len().min(WORDS_BYTES_MAX)];
    let end = words.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    TrimmedBlock { start: words[..end].to_vec(), size_bytes: bytes.len(), checksum }
}

fn pad(block: u32, trimmed: &TrimmedBlock) -> StoredBlock {
    let mut bytes = vec![0; trimmed.size_bytes];
    bytes[..trimmed.start.len()].copy_from_slice(&trimmed.start);
    StoredBlock { block, checksum: trimmed.checksum, bytes: bytes.into() }
}

impl World {
    pub(super) fn start_sum_store(&mut self, node: Node) {
        self.hosts[node.0].unreported_sums.clear();
        let files = self.hosts[node.0].disk.sums.files.iter();
        let files = files.filter(|(_, it)| it.is_finished).map(|(&file, _)| file).collect();
        let background_work =
            BackgroundWork::Event(Box::new(Event::SumDisk(SumDiskEvent::Listed(files))));
        self.after_sum_disk(node, self.shape.sum_sync_time, background_work);
    }

    pub(super) fn queue_sum_task(&mut self, node: Node, task: SumDiskTask) {
        if let SumDiskTask::Create { file, own_blocks, .. } = &task
            && !own_blocks.is_empty()
        {
            let own = &mut self.hosts[node.0].own_sums;
            own.retain(|it| (it.step, it.generation) == (file.step, file.generation));
            own.push(*file);
        }
        // A trainer with its own exchange offers blocks early, and they may be wrong.
        if let SumDiskTask::Create { file, own_blocks, .. } = &task
            && let Some((block, _)) = own_blocks.first().filter(|_| self.shape.own_exchange)
        {
            let guess = Event::EarlyBlock(*file, *block, "a wrong guess".into());
            self.after(
                self.shape.compute_time,
                node,
                Local::Host(BackgroundWork::Event(Box::new(guess))),
            );
        }
        let sync_time = self.shape.sum_sync_time;
        if let SumDiskTask::Remove(file) = task {
            self.end_sync(node, file);
        }
        let host = &self.hosts[node.0];
        let is_idle = host.sum_tasks_queued == 0 && host.sum_disk_busy_until < self.now;
        match task {
            SumDiskTask::Finish(file) => {
                // No vote of this host's waits for a copy that it keeps for another.
                if self.hosts[node.0].own_sums.contains(&file) {
                    self.hosts[node.0].unsynced_sums.push((file, self.now));
                }
                self.after_sum_disk(node, sync_time / 8, BackgroundWork::SumTask(Box::new(task)));
                self.after_sum_disk(node, sync_time, BackgroundWork::SumSynced(file));
            }
            SumDiskTask::Read { .. } | SumDiskTask::Check(_) => {
                self.after_sum_disk(node, sync_time / 64, BackgroundWork::SumTask(Box::new(task)));
            }
            // These take no time, so an idle disk needs no event for them.
            _ if is_idle => self.perform_sum_task(node, task),
            _ => self.after_sum_disk(node, Duration::ZERO, BackgroundWork::SumTask(Box::new(task))),
        }
    }

    /// The host's present process gets nothing done on its sums for this long.
    pub fn hang_sum_disk(&mut self, node: Node, lasting: Duration) {
        self.hosts[node.0].sum_disk_busy_until = self.now + lasting;
    }

    /// The host's disk takes this many times as long for its sums, and the rest of the host is as fast as ever.
    pub fn slow_sum_disk(&mut self, node: Node, factor: u32) {
        self.hosts[node.0].sum_disk_slowdown = Some(factor);
        self.checker.troubled_at = Some(self.now);
    }

    /// Runs the errand once the disk has done all earlier work, and has then worked for `takes`.
    fn after_sum_disk(&mut self, node: Node, takes: Duration, background_work: BackgroundWork) {
        let factor = self.hosts[node.0].sum_disk_slowdown.unwrap_or(1);
        let takes = takes * self.slowdown(node) * factor + Duration::from_nanos(1);
        let host = &mut self.hosts[node.0];
        host.sum_disk_busy_until = host.sum_disk_busy_until.max(self.now) + takes;
        host.sum_tasks_queued += u32::from(matches!(background_work, BackgroundWork::SumTask(_)));
        let delay = host.sum_disk_busy_until - self.now;
        self.after(delay, node, Local::Host(background_work));
    }

    pub(super) fn on_sum_task_due(&mut self, node: Node, task: SumDiskTask) {
        self.hosts[node.0].sum_tasks_queued -= 1;
        self.perform_sum_task(node, task);
    }

    pub(super) fn on_sum_synced(&mut self, node: Node, file: SumFile) {
        self.end_sync(node, file);
        if let Some(content) = self.hosts[node.0].disk.sums.files.get_mut(&file) {
            content.is_synced = true;
            self.checker.synced_sums.insert(file);
            let checksums = std::mem::take(&mut content.checksums).into_values();
            let checksum = checksums.fold(0, u32::wrapping_add);
            self.tell_host(node, Event::SumDisk(SumDiskEvent::Written { file, checksum }));
        }
    }

    fn end_sync(&mut self, node: Node, file: SumFile) {
        if self.overdue_sums(node).any(|it| it == file) {
            let steps = [file.step, self.committed().next()];
            self.checker.failed_sums.extend(steps.map(|step| (step, file)));
        }
        self.hosts[node.0].unsynced_sums.retain(|(other, _)| *other != file);
    }

    fn perform_sum_task(&mut self, node: Node, task: SumDiskTask) {
        let can_read = !self.has(|fault| *fault == Fault::ReadErrors(node));
        let count = self.hosts[node.0].disk.sums.files.len();
        let is_full = self.is_disk_full(node)
            || matches!(task, SumDiskTask::Create { .. })
                && self.shape.sum_files_max.is_some_and(|max| count >= max);
        let files = &mut self.hosts[node.0].disk.sums.files;
        let event = match task {
            SumDiskTask::Create { file, .. } | SumDiskTask::Finish(file) if is_full => {
                files.remove(&file);
                SumDiskEvent::Failed { file, why: "the disk is full".into() }
            }
            SumDiskTask::Create { file, block_count, .. } => {
                let content =
                    SumFileContent { block_count: block_count as usize, ..Default::default() };
                return drop(files.insert(file, content));
            }
            SumDiskTask::WriteIfAbsent { file, block, .. }
            | SumDiskTask::WriteIfIdle { file, block, .. }
                if files.get(&file).is_some_and(|it| it.blocks.contains_key(&block)) =>
            {
                return;
            }
            SumDiskTask::Write { file, block, bytes }
            | SumDiskTask::WriteIfAbsent { file, block, bytes }
            | SumDiskTask::WriteIfIdle { file, block, bytes } => {
                let stored = trim(&bytes, checksum(file, block, &bytes));
                let Some(content) = files.get_mut(&file) else { return };
                content.checksums.insert(block, stored.checksum);
                return drop(content.blocks.insert(block, stored));
            }
            SumDiskTask::Finish(file) => {
                let Some(content) = files.get_mut(&file) else { return };
                content.is_finished = true;
                content.is_whole = content.blocks.len() == content.block_count;
                self.checker.sum_copies.insert((file, node));
                return;
            }
            SumDiskTask::Check(file) => match files.get_mut(&file).filter(|it| it.is_whole) {
                Some(content) => {
                    content.is_synced = true;
                    let checksums = content.blocks.values().map(|it| it.checksum);
                    SumDiskEvent::Written { file, checksum: checksums.fold(0, u32::wrapping_add) }
                }
                None => {
                    files.remove(&file);
                    SumDiskEvent::Failed { file, why: "a block is damaged".into() }
                }
            },
            SumDiskTask::Remove(file) => {
                files.remove(&file);
                return self.check_sum_removals(node, vec![file]);
            }
            SumDiskTask::Retire(step) => {
                let retired = files.extract_if(.., |file, _| file.step <= step);
                let retired = retired.map(|(file, _)| file).collect();
                return self.check_sum_removals(node, retired);
            }
            SumDiskTask::Read { file, blocks, reader, .. } => {
                let read = |&block: &u32| Some(pad(block, files.get(&file)?.blocks.get(&block)?));
                let blocks = blocks.iter().map(|it| read(it).ok_or(ReadFailure::Damaged));
                let blocks = if can_read { blocks.collect() } else { Err(ReadFailure::Unknown) };
                SumDiskEvent::Read { file, reader, blocks }
            }
        };
        if let SumDiskEvent::Failed { file, .. } = event {
            self.checker.failed_sums.insert((file.step, file));
            self.end_sync(node, file);
        }
        let background_work = BackgroundWork::Event(Box::new(Event::SumDisk(event)));
        self.after(Duration::ZERO, node, Local::Host(background_work));
    }

    /// Damages one block of one of the host's stored sums.
    pub(super) fn rot_sum(&mut self, node: Node) {
        let files = &mut self.hosts[node.0].disk.sums.files;
        let nth = (self.rng.any() as usize).checked_rem(files.len()).unwrap_or(0);
        if let Some(content) = files.values_mut().rev().nth(nth) {
            content.is_whole &= content.blocks.pop_first().is_none();
        }
    }
}
