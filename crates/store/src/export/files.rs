//! The safetensors files of an export, which lie in a temporary folder until all are complete.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use safetensors::tensor::{Metadata, TensorInfo};
use serde_json::json;
use tempfile::TempPath;

use super::{drafts::Drafts, tensor::Tensor};

/// A header is known only at the end. If it fits into this gap, the data is written only once.
const HEADER_BYTES: u64 = 1 << 20;
/// A smaller file is copied, which closes the gap.
const LARGE_BYTES: u64 = 16 * HEADER_BYTES;

pub(super) struct Files {
    path: PathBuf,
    folder: Drafts,
    file_bytes_max: Option<u64>,
    /// Where each file ends so far.
    ends: Vec<u64>,
}

impl Files {
    pub fn begin(path: &Path, file_bytes_max: Option<u64>) -> io::Result<Self> {
        if path.symlink_metadata().is_ok() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let path = std::path::absolute(path)?;
        let folder = Drafts::create_in(folder_of(&path))?;
        Ok(Self { path, folder, file_bytes_max, ends: vec![HEADER_BYTES] })
    }

    /// Makes room for a tensor, and returns its file and its offset.
    pub fn allot(&mut self, size_bytes: u64) -> Option<(usize, u64)> {
        let used = self.ends.last()? - HEADER_BYTES;
        if used > 0 && self.file_bytes_max.is_some_and(|max| used.saturating_add(size_bytes) > max)
        {
            self.ends.push(HEADER_BYTES);
        }
        let (file, offset) = (self.ends.len() - 1, *self.ends.last()?);
        self.ends[file] = offset.checked_add(size_bytes)?;
        Some((file, offset))
    }

    pub fn open(&self, file: usize) -> io::Result<File> {
        File::options().read(true).write(true).create(true).truncate(false).open(self.draft(file))
    }

    /// Every file gets the `metadata`, and the first one the `values` too.
    pub fn finish(
        self,
        tensors: &BTreeMap<String, Tensor>,
        values: &BTreeMap<String, String>,
        metadata: &HashMap<String, String>,
    ) -> anyhow::Result<()> {
        let count = self.ends.len();
        let name_of = |file: usize| format!("model-{:05}-of-{count:05}.safetensors", file + 1);
        let mut by_file = vec![Vec::new(); count];
        tensors.iter().for_each(|named| by_file[named.1.file].push(named));
        let done = self.folder.path().join("done");
        fs::create_dir(&done)?;
        by_file.into_par_iter().enumerate().try_for_each(|(file, tensors)| {
            let entries = values.iter().filter(|_| file == 0).chain(metadata);
            let metadata = entries.map(|(key, value)| (key.clone(), value.clone())).collect();
            self.complete(file, tensors, metadata, &done.join(name_of(file)))
        })?;
        if self.file_bytes_max.is_some() {
            let total: usize = tensors.values().map(|it| it.size_bytes).sum();
            let map: BTreeMap<_, _> =
                tensors.iter().map(|(name, it)| (name, name_of(it.file))).collect();
            let index = json!({"metadata": {"total_size": total}, "weight_map": map});
            let mut file = File::create(done.join("model.safetensors.index.json"))?;
            file.write_all(&serde_json::to_vec_pretty(&index)?)?;
            file.sync_all()?;
            File::open(&done)?.sync_all()?;
            fs::rename(done, &self.path)?;
        } else {
            TempPath::try_from_path(done.join(name_of(0)))?.persist_noclobber(&self.path)?;
        }
        spareline_node::durable::sync_folder(folder_of(&self.path))?;
        Ok(spareline_node::durable::sync_path(folder_of(&self.path))?)
    }

    fn draft(&self, file: usize) -> PathBuf {
        self.folder.path().join(file.to_string())
    }

    fn complete(
        &self,
        file: usize,
        mut tensors: Vec<(&String, &Tensor)>,
        metadata: HashMap<String, String>,
        path: &Path,
    ) -> anyhow::Result<()> {
        tensors.sort_by_key(|(_, it)| (it.offset, it.size_bytes));
        // A reader which maps the file must find each tensor aligned, and the format has no gaps.
        let is_aligned =
            tensors.iter().all(|(_, it)| it.offset % (it.dtype.bitsize() as u64 / 8) == 0);
        if !is_aligned {
            tensors.sort_by_key(|(_, it)| Reverse(it.dtype.bitsize()));
        }
        let (draft, header) = (self.open(file)?, header(&tensors, metadata)?);
        let header_bytes = size_of::<u64>() + header.len().next_multiple_of(8);
        if is_aligned && header_bytes as u64 <= HEADER_BYTES && self.ends[file] >= LARGE_BYTES {
            draft.write_all_at(&framed(&header, HEADER_BYTES as usize), 0)?;
            draft.sync_all()?;
            return Ok(fs::rename(self.draft(file), path)?);
        }
        let mut copy = File::create(path)?;
        copy.write_all(&framed(&header, header_bytes))?;
        for (_, tensor) in tensors {
            (&draft).seek(SeekFrom::Start(tensor.offset))?;
            io::copy(&mut (&draft).take(tensor.size_bytes as u64), &mut copy)?;
        }
        fs::remove_file(self.draft(file))?;
        copy.sync_all().context("cannot sync it")
    }
}

fn header(
    tensors: &[(&String, &Tensor)],
    metadata: HashMap<String, String>,
) -> anyhow::Result<Vec<u8>> {
    let (mut infos, mut offset) = (Vec::new(), 0);
    for &(name, Tensor { dtype, shape, size_bytes, filled, .. }) in tensors {
        let covered = filled.get(&0).copied().unwrap_or(0);
        ensure!(covered == *size_bytes, "no shard has byte {covered} of `{name}`");
        let data_offsets = (offset, offset + size_bytes);
        infos
            .push((name.clone(), TensorInfo { dtype: *dtype, shape: shape.clone(), data_offsets }));
        offset += size_bytes;
    }
    let header = serde_json::to_vec(&Metadata::new(Some(metadata), infos)?)?;
    ensure!(header.len() < 100_000_000, "safetensors could not read a header of this size");
    Ok(header)
}

/// The header behind its length, with spaces up to this size.
fn framed(header: &[u8], size_bytes: usize) -> Vec<u8> {
    let mut bytes = [&((size_bytes - size_of::<u64>()) as u64).to_le_bytes(), header].concat();
    bytes.resize(size_bytes, b' ');
    bytes
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
