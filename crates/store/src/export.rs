//! Joining the shards of a checkpoint into one plain safetensors file.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    fs::{File, Permissions},
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use safetensors::{
    Dtype, SafeTensors,
    tensor::{Metadata, TensorInfo},
};
use tempfile::Builder;

use crate::{Piece, pieces};

const OPTIMIZER: &str = "optimizer.";
const PRIVATE: &str = "spareline.";
/// A JSON object with what is no tensor. A large one is itself a tensor, which the second key names.
const VALUES_KEYS: [&str; 2] = ["spareline.values", "spareline.values_tensor"];
/// It describes the script, and is no state.
const SETUP: &str = "spareline.setup.record";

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
    /// The entries that are no tensors, each as JSON. They go into the file's metadata.
    values: BTreeMap<String, String>,
    omissions: Omissions,
}

/// What the shards have and the export cannot have, by name.
#[derive(Debug, Default)]
pub struct Omissions {
    /// Parameters of which the ranks hold different copies. The export has the first.
    pub parameters: BTreeSet<String>,
    /// The same for the rest, which may well differ by rank, as a batch norm's statistics do.
    pub others: BTreeSet<String>,
    /// What a module's `get_extra_state` gave, if that is no tensor and only the model is exported.
    pub extra_state: BTreeSet<String>,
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
    /// The parts of `range` that have arrived.
    fn filled_in(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let before_end = self.filled.range(..range.end).rev();
        let touching = before_end.take_while(move |(_, to)| **to > range.start);
        touching.map(move |(&from, &to)| from.max(range.start)..to.min(range.end))
    }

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
        let (tensors, values, omissions) = Default::default();
        Ok(Self { path, contents, scratch, scratch_bytes: 0, tensors, values, omissions })
    }

    /// Adds the pieces of one shard. If several shards have the same piece, the first is used.
    pub fn add(&mut self, shard: &[u8]) -> anyhow::Result<()> {
        let pieces = pieces(shard)?;
        let metadata = SafeTensors::read_metadata(shard)?.1.metadata().clone().unwrap_or_default();
        let values = match VALUES_KEYS.map(|key| metadata.get(key)) {
            [Some(values), _] => Some(members(values)?),
            [None, Some(name)] => {
                let piece = pieces.iter().find(|piece| piece.name == *name);
                Some(members(str::from_utf8(piece.context("it lacks its values")?.data)?)?)
            }
            [None, None] => None,
        };
        let names: BTreeSet<_> = pieces.iter().map(|piece| piece.name.as_str()).collect();
        // A model may have a submodule named `optimizer`. But a shard of PyTorch's has a parameter's
        // state beside the parameter, as `optimizer.PARAMETER.KEY`.
        let is_optimizers = |name: &str| {
            name.strip_prefix(OPTIMIZER).is_some_and(|path| {
                let mut owners = path.match_indices('.').map(|(at, _)| &path[..at]);
                values.is_none() || owners.any(|owner| names.contains(owner))
            })
        };
        let is_everything = self.contents == Contents::Everything;
        for piece in &pieces {
            let state = format!("{OPTIMIZER}{}", piece.name);
            let is_trained = values.as_ref().is_some_and(|values| values.contains_key(&state));
            let extra_state = extra_state_of_module(&piece.name);
            let is_private = piece.name.starts_with(PRIVATE) && extra_state.is_none();
            if is_everything || is_trained || !(is_private || is_optimizers(&piece.name)) {
                let name = extra_state.unwrap_or(&piece.name);
                if !self.place(name, piece).with_context(|| format!("cannot export `{name}`"))? {
                    let Omissions { parameters, others, .. } = &mut self.omissions;
                    if is_trained { parameters } else { others }.insert(name.into());
                }
            }
        }
        for (name, value) in values.iter().flatten().filter(|(name, _)| *name != SETUP) {
            if !is_everything {
                let lost = extra_state_of_module(name).filter(|_| !names.contains(name.as_str()));
                self.omissions.extra_state.extend(lost.map(Into::into));
            } else if metadata.contains_key(VALUES_KEYS[0])
                && self.values.entry(name.clone()).or_insert_with(|| (*value).into()) != value
            {
                self.omissions.others.insert(name.clone());
            }
        }
        Ok(())
    }

    /// What the shards so far have had, and the file will lack.
    pub fn omissions(&self) -> &Omissions {
        &self.omissions
    }

    /// Returns whether the piece agrees with those that came before it.
    fn place(&mut self, name: &str, piece: &Piece) -> anyhow::Result<bool> {
        let size_bytes = piece.whole_bytes().context("it is too large")?;
        let scratch_offset = self.scratch_bytes;
        let scratch_end =
            scratch_offset.checked_add(size_bytes as u64).context("it is too large")?;
        let tensor = self.tensors.entry(name.into()).or_insert_with(|| {
            self.scratch_bytes = scratch_end;
            let (dtype, shape, filled) = (piece.dtype, piece.shape.clone(), BTreeMap::new());
            Tensor { dtype, shape, scratch_offset, size_bytes, filled }
        });
        ensure!(
            (tensor.dtype, &tensor.shape) == (piece.dtype, &piece.shape),
            "the shards disagree on its type or shape"
        );
        let (mut rest, mut agrees) = (piece.data, true);
        for range in piece.byte_ranges() {
            let data = rest.split_off(..range.len()).context("the piece is too short")?;
            for part in tensor.filled_in(range.clone()) {
                let mut earlier = vec![0; part.len()];
                self.scratch
                    .read_exact_at(&mut earlier, tensor.scratch_offset + part.start as u64)?;
                agrees &= data[part.start - range.start..].starts_with(&earlier);
            }
            if tensor.fill(range.clone()) {
                self.scratch.write_all_at(data, tensor.scratch_offset + range.start as u64)?;
            }
        }
        Ok(agrees)
    }

    /// Writes the file, and returns how many tensors it has.
    pub fn finish(self, metadata: HashMap<String, String>) -> anyhow::Result<usize> {
        let mut tensors: Vec<_> = self.tensors.into_iter().collect();
        // Widest elements first, so that a reader which maps the file finds each tensor aligned.
        tensors.sort_by_key(|(_, tensor)| Reverse(tensor.dtype.bitsize()));
        let header = header(&tensors, self.values.into_iter().chain(metadata).collect())?;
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

/// The name that a module's extra state has in the model's `state_dict`.
fn extra_state_of_module(name: &str) -> Option<&str> {
    name.strip_prefix(PRIVATE).filter(|_| name.ends_with("._extra_state"))
}

/// Splits a JSON object. A parser would reject the `NaN` that Python writes, and round integers.
fn members(object: &str) -> anyhow::Result<BTreeMap<String, &str>> {
    let mut found = BTreeMap::new();
    let (mut depth, mut start, mut key) = (0, 0, None);
    let (mut is_in_string, mut is_escaped) = (false, false);
    for (at, byte) in object.bytes().enumerate() {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            _ if is_in_string => {}
            b'{' if depth == 0 => (depth, start) = (1, at + 1),
            b':' if depth == 1 => {
                (key, start) = (Some(serde_json::from_str(&object[start..at])?), at + 1);
            }
            b',' | b'}' if depth == 1 => {
                found.extend(key.take().map(|key| (key, object[start..at].trim())));
                start = at + 1;
            }
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
    }
    Ok(found)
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
    ensure!(header.len() < 100_000_000, "safetensors could not read a header of this size");
    header.resize(header.len().next_multiple_of(8), b' ');
    Ok(header)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}
