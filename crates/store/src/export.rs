//! Joining the shards of a checkpoint into one plain safetensors file.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    fs::{File, Permissions},
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use safetensors::{
    Dtype,
    tensor::{Metadata, TensorInfo},
};
use tempfile::Builder;

use crate::{Piece, pieces};

const PRIVATE_PREFIXES: [&str; 2] = ["optimizer.", "spareline."];

/// Which tensors an export includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    /// What a plain model loads.
    Model,
    /// The optimizer's state too.
    Everything,
}

/// An export under way. It holds one shard in memory at a time, however large the model is.
pub struct Export {
    path: PathBuf,
    contents: Contents,
    /// Holds the tensors' bytes in the order in which they first appeared, because the header is
    /// known only at the end.
    scratch: File,
    scratch_bytes: u64,
    tensors: BTreeMap<String, Tensor>,
}

struct Tensor {
    dtype: Dtype,
    shape: Vec<usize>,
    scratch_offset: u64,
    size_bytes: usize,
    /// The byte ranges that have arrived, from start to end. No two of them touch.
    filled: BTreeMap<usize, usize>,
}

impl Tensor {
    /// Notes that these bytes have arrived, and returns whether any of them are new.
    fn fill(&mut self, Range { mut start, mut end }: Range<usize>) -> bool {
        while let Some((&from, &to)) = self.filled.range(..=end).next_back()
            && to >= start
        {
            if from <= start && to >= end {
                return false;
            }
            self.filled.remove(&from);
            (start, end) = (start.min(from), end.max(to));
        }
        self.filled.insert(start, end);
        true
    }
}

impl Export {
    /// Begins an export. Nothing appears at `path` before [`Self::finish`], and an existing file is
    /// never replaced.
    pub fn begin(path: &Path, contents: Contents) -> io::Result<Self> {
        if path.symlink_metadata().is_ok() {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        let path = std::path::absolute(path)?;
        let scratch = tempfile::tempfile_in(folder_of(&path))?;
        Ok(Self { path, contents, scratch, scratch_bytes: 0, tensors: BTreeMap::new() })
    }

    /// Adds the pieces of one shard. If several shards have the same piece, the first is used.
    pub fn add(&mut self, shard: &[u8]) -> anyhow::Result<()> {
        for piece in pieces(shard)? {
            let private = PRIVATE_PREFIXES.iter().any(|prefix| piece.name.starts_with(prefix));
            if !private || self.contents == Contents::Everything {
                self.place(&piece).with_context(|| format!("cannot export `{}`", piece.name))?;
            }
        }
        Ok(())
    }

    fn place(&mut self, piece: &Piece) -> anyhow::Result<()> {
        let size_bytes = piece.whole_bytes().context("it is too large")?;
        let scratch_offset = self.scratch_bytes;
        let scratch_end =
            scratch_offset.checked_add(size_bytes as u64).context("it is too large")?;
        let tensor = self.tensors.entry(piece.name.clone()).or_insert_with(|| {
            self.scratch_bytes = scratch_end;
            let (dtype, shape, filled) = (piece.dtype, piece.shape.clone(), BTreeMap::new());
            Tensor { dtype, shape, scratch_offset, size_bytes, filled }
        });
        ensure!(
            (tensor.dtype, &tensor.shape) == (piece.dtype, &piece.shape),
            "the shards disagree on its type or shape"
        );
        let mut rest = piece.data;
        for range in piece.byte_ranges() {
            let data = rest.split_off(..range.len()).context("the piece is too short")?;
            if tensor.fill(range.clone()) {
                self.scratch.write_all_at(data, tensor.scratch_offset + range.start as u64)?;
            }
        }
        Ok(())
    }

    /// Writes the file, and returns how many tensors it has.
    pub fn finish(self, metadata: HashMap<String, String>) -> anyhow::Result<usize> {
        let mut tensors: Vec<_> = self.tensors.into_iter().collect();
        // Widest elements first, so that a reader which maps the file finds each tensor aligned.
        tensors.sort_by_key(|(_, tensor)| Reverse(tensor.dtype.bitsize()));
        let header = header(&tensors, metadata)?;
        // The umask decides who may read it, as for any file that a user asks for.
        let mut file = Builder::new()
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder_of(&self.path))?;
        file.write_all(&(header.len() as u64).to_le_bytes())?;
        file.write_all(&header)?;
        for (_, tensor) in &tensors {
            (&self.scratch).seek(SeekFrom::Start(tensor.scratch_offset))?;
            io::copy(&mut (&self.scratch).take(tensor.size_bytes as u64), file.as_file_mut())?;
        }
        file.as_file().sync_all()?;
        file.persist_noclobber(&self.path)?;
        File::open(folder_of(&self.path))?.sync_all()?;
        Ok(tensors.len())
    }
}

fn header(
    tensors: &[(String, Tensor)],
    metadata: HashMap<String, String>,
) -> anyhow::Result<Vec<u8>> {
    let (mut infos, mut offset) = (Vec::new(), 0);
    for (name, Tensor { dtype, shape, size_bytes, filled, .. }) in tensors {
        let covered = filled.get(&0).copied().unwrap_or(0);
        ensure!(covered == *size_bytes, "no shard has byte {covered} of `{name}`");
        let data_offsets = (offset, offset + size_bytes);
        infos
            .push((name.clone(), TensorInfo { dtype: *dtype, shape: shape.clone(), data_offsets }));
        offset += size_bytes;
    }
    let mut header = serde_json::to_vec(&Metadata::new(Some(metadata), infos)?)?;
    header.resize(header.len().next_multiple_of(8), b' ');
    Ok(header)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
