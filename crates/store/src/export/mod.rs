//! Joining the shards of a checkpoint into plain safetensors files.

mod drafts;
mod files;
mod readers;
mod tensor;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io,
    path::Path,
};

use anyhow::{Context, ensure};
use rayon::prelude::*;
pub use safetensors::Dtype;
use safetensors::SafeTensors;
use serde::Deserialize;

use self::{
    files::Files,
    readers::Readers,
    tensor::{FLOATS, Tensor},
};
use crate::{Piece, pieces};

const OPTIMIZER: &str = "optimizer.";
const OF_OPTIMIZER: &str = "spareline.optimizer[";
const PRIVATE: &str = "spareline.";
/// A JSON object with what is no tensor. A large one is itself a tensor, which the second key names.
const VALUES_KEYS: [&str; 2] = ["spareline.values", "spareline.values_tensor"];
/// It describes the script, and is no state.
const SETUP: &str = "spareline.setup.record";
const NOTES_KEY: &str = "spareline.notes";
const MODEL_KEY: &str = "spareline.export";
/// Where an export has all [`Model::names`].
const NAMES_KEY: &str = "state_dict_names";

/// What a shard says about the script's model. Those of earlier versions say nothing.
#[derive(Default, Deserialize)]
struct Model {
    /// The names in the `state_dict` of each tensor that has several there, or another.
    names: BTreeMap<String, Vec<String>>,
    parameters: BTreeSet<String>,
    lacking: BTreeSet<String>,
    #[serde(default)]
    converted: BTreeSet<String>,
}

/// Which tensors an export includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    /// What a plain model loads.
    Model,
    /// The optimizer's state too.
    Everything,
}

/// What an export writes.
#[derive(Clone, Copy, Debug)]
pub struct ExportOptions {
    /// Which tensors.
    pub contents: Contents,
    /// The type of the parameters: F32, BF16 or F16. All other tensors keep theirs.
    pub dtype: Option<Dtype>,
    /// Makes the export a folder of files with an index. No tensor is split between two.
    pub file_bytes_max: Option<u64>,
}

/// An export under way. It holds no tensor in memory, however large the model is.
pub struct Export {
    options: ExportOptions,
    files: Files,
    tensors: BTreeMap<String, Tensor>,
    /// The entries that are no tensors, each as JSON. They go into the file's metadata.
    values: BTreeMap<String, String>,
    names: BTreeMap<String, Vec<String>>,
    readers: Readers,
    /// Those of all ranks' optimizers, each as JSON. The stages of a pipeline have different ones.
    param_groups: BTreeSet<String>,
    omissions: Omissions,
}

/// What the export cannot have, by name.
#[derive(Debug, Default)]
pub struct Omissions {
    /// Parameters of which the ranks hold different copies. The export has the first.
    pub parameters: BTreeSet<String>,
    /// The same for the rest, which may well differ by rank, as a batch norm's statistics do.
    pub others: BTreeSet<String>,
    /// What a module's `get_extra_state` gave, if that is no tensor and only the model is exported.
    pub extra_state: BTreeSet<String>,
    /// The entries of the model's `state_dict` that no checkpoint has, such as packed weights.
    pub unsaved: BTreeSet<String>,
    /// The entries for which the `state_dict` gives another tensor than the model computes with.
    pub converted: BTreeSet<String>,
}

impl Export {
    /// Begins an export. Nothing appears at `path` before [`Self::finish`], and an existing file is
    /// never replaced.
    pub fn begin(path: &Path, options: ExportOptions) -> io::Result<Self> {
        assert!(options.dtype.is_none_or(|it| FLOATS.contains(&it)), "only floats are converted");
        let files = Files::begin(path, options.file_bytes_max)?;
        let (tensors, values, names, readers, param_groups, omissions) = Default::default();
        Ok(Self { options, files, tensors, values, names, readers, param_groups, omissions })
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
        let model = metadata.get(MODEL_KEY).map(|it| serde_json::from_str(it)).transpose()?;
        let model: Model = model.unwrap_or_default();
        let names: BTreeSet<_> = pieces.iter().map(|piece| piece.name.as_str()).collect();
        // A model may have a submodule named `optimizer`. But a shard of PyTorch's has a parameter's
        // state beside the parameter, as `optimizer.PARAMETER.KEY`.
        let is_optimizers = |name: &str| {
            name.strip_prefix(OPTIMIZER).is_some_and(|path| {
                let mut owners = path.match_indices('.').map(|(at, _)| &path[..at]);
                values.is_none() || owners.any(|owner| names.contains(owner))
            })
        };
        let is_everything = self.options.contents == Contents::Everything;
        let mut wanted = Vec::new();
        for piece in &pieces {
            let state = format!("{OPTIMIZER}{}", piece.name);
            let is_parameter = model.parameters.contains(&piece.name)
                || values.as_ref().is_some_and(|values| values.contains_key(&state));
            let extra_state = extra_state_of_module(&piece.name);
            let is_private = piece.name.starts_with(PRIVATE) && extra_state.is_none();
            if is_everything || is_parameter || !(is_private || is_optimizers(&piece.name)) {
                let renamed = model.names.get(&piece.name).and_then(|names| names.first());
                let name = extra_state.unwrap_or(renamed.unwrap_or(&piece.name));
                // The simulated workload's shards have no values, and no buffers.
                let is_weight = is_parameter || values.is_none() && !is_optimizers(name);
                let dtype =
                    self.options.dtype.filter(|_| is_weight && FLOATS.contains(&piece.dtype));
                let tensor = self.take(name, piece, dtype.unwrap_or(piece.dtype));
                wanted.push((
                    name,
                    piece,
                    is_parameter,
                    tensor.with_context(|| cannot_export(name))?,
                ));
            }
        }
        let agreements = wanted.par_iter_mut().map(|(name, piece, _, tensor)| {
            tensor.write(piece, &self.files.open(tensor.file)?).with_context(|| cannot_export(name))
        });
        let agreements: Vec<bool> = agreements.collect::<anyhow::Result<_>>()?;
        for ((name, _, is_parameter, tensor), agrees) in wanted.into_iter().zip(agreements) {
            self.tensors.insert(name.into(), tensor);
            if !agrees {
                let Omissions { parameters, others, .. } = &mut self.omissions;
                if is_parameter { parameters } else { others }.insert(name.into());
            }
        }
        for (name, value) in values.iter().flatten().filter(|(name, _)| *name != SETUP) {
            if is_everything && name.starts_with(OF_OPTIMIZER) && name.ends_with("].param_groups") {
                self.param_groups.insert((*value).into());
            }
            if !is_everything {
                let lost = extra_state_of_module(name).filter(|_| !names.contains(name.as_str()));
                self.omissions.extra_state.extend(lost.map(Into::into));
            } else if metadata.contains_key(VALUES_KEYS[0])
                && self.values.entry(name.clone()).or_insert_with(|| (*value).into()) != value
            {
                self.omissions.others.insert(name.clone());
            }
        }
        if let Some(setup) = values.as_ref().and_then(|it| it.get(SETUP)).filter(|_| is_everything)
        {
            let notes = members(metadata.get(NOTES_KEY).map_or("{}", String::as_str))?;
            self.readers.add(&notes, &members(setup)?, &names);
        }
        self.names.extend(model.names);
        self.omissions.unsaved.extend(model.lacking);
        self.omissions.converted.extend(model.converted);
        Ok(())
    }

    /// What the shards so far have had, and the file will lack.
    pub fn omissions(&self) -> &Omissions {
        &self.omissions
    }

    /// Takes out the piece's tensor, so that a thread can fill it.
    fn take(&mut self, name: &str, piece: &Piece, dtype: Dtype) -> anyhow::Result<Tensor> {
        if let Some(tensor) = self.tensors.remove(name) {
            ensure!(
                (tensor.dtype, &tensor.shape) == (dtype, &piece.shape),
                "the shards disagree on its type or shape"
            );
            return Ok(tensor);
        }
        let size_bytes =
            piece.shape.iter().copied().try_fold(dtype.bitsize() / 8, usize::checked_mul);
        let size_bytes = size_bytes.context("it is too large")?;
        let (file, offset) = self.files.allot(size_bytes as u64).context("it is too large")?;
        Ok(Tensor {
            dtype,
            shape: piece.shape.clone(),
            file,
            offset,
            size_bytes,
            filled: BTreeMap::new(),
        })
    }

    /// Completes the files, and returns how many tensors they have.
    pub fn finish(mut self, metadata: &HashMap<String, String>) -> anyhow::Result<usize> {
        for key in metadata.keys() {
            if let Some(entry) = self.values.remove(key) {
                self.values.insert(key.replacen(PRIVATE, "spareline.state.", 1), entry);
            }
        }
        if !self.names.is_empty() {
            self.values.insert(NAMES_KEY.into(), serde_json::to_string(&self.names)?);
        }
        let lists = [
            ("data_readers", self.readers.list()),
            ("param_groups", Vec::from_iter(self.param_groups)),
        ];
        for (key, items) in lists.into_iter().filter(|(_, items)| !items.is_empty()) {
            self.values.insert(key.into(), format!("[{}]", items.join(",")));
        }
        self.files.finish(&self.tensors, &self.values, metadata)?;
        Ok(self.tensors.len())
    }
}

fn cannot_export(name: &str) -> String {
    format!("cannot export `{name}`")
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
