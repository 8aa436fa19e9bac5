//! What is inside a shard: pieces of the model's tensors, each saying where it belongs.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use safetensors::{Dtype, SafeTensors};
use serde::Deserialize;

/// The metadata key under which a shard has `{"NAME": {"shape": [..], "offset": N}}`.
pub const PIECES_KEY: &str = "spareline.pieces";

/// A run of consecutive elements of one tensor, in row-major order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece<'a> {
    pub name: String,
    pub dtype: Dtype,
    /// Of the whole tensor.
    pub shape: Vec<usize>,
    /// The index of the piece's first element in the whole tensor.
    pub offset: usize,
    pub data: &'a [u8],
}

#[derive(Deserialize)]
struct Place {
    shape: Vec<usize>,
    offset: usize,
}

impl Piece<'_> {
    pub fn element_bytes(&self) -> usize {
        self.dtype.bitsize() / 8
    }

    /// The size of the whole tensor, or `None` if no machine could hold it.
    pub fn whole_bytes(&self) -> Option<usize> {
        self.shape.iter().try_fold(self.element_bytes(), |bytes, &side| bytes.checked_mul(side))
    }
}

/// The pieces in a shard, by name. A tensor that the metadata does not list is whole.
pub fn pieces(shard: &[u8]) -> anyhow::Result<Vec<Piece<'_>>> {
    let (header_bytes, header) =
        SafeTensors::read_metadata(shard).context("the shard is not a safetensors file")?;
    let data = &shard[size_of::<u64>() + header_bytes..];
    let places = header.metadata().as_ref().and_then(|metadata| metadata.get(PIECES_KEY));
    let mut places: BTreeMap<String, Place> = serde_json::from_str(places.map_or("{}", |s| s))
        .with_context(|| format!("the shard's `{PIECES_KEY}` is malformed"))?;
    let tensors: BTreeMap<_, _> = header.tensors().into_iter().collect();
    let mut pieces = Vec::new();
    for (name, tensor) in tensors {
        let whole = || Place { shape: tensor.shape.clone(), offset: 0 };
        let Place { shape, offset } = places.remove(&name).unwrap_or_else(whole);
        let data = data.get(tensor.data_offsets.0..tensor.data_offsets.1);
        let data = data.with_context(|| format!("`{name}` lies outside the shard"))?;
        ensure!(tensor.dtype.bitsize() % 8 == 0, "the elements of `{name}` are not whole bytes");
        let piece = Piece { name, dtype: tensor.dtype, shape, offset, data };
        let start = offset.checked_mul(piece.element_bytes());
        let end = start.and_then(|start| start.checked_add(data.len()));
        ensure!(
            end.is_some() && end <= piece.whole_bytes(),
            "the piece of `{}` at {offset} does not fit its shape {:?}",
            piece.name,
            piece.shape
        );
        pieces.push(piece);
    }
    Ok(pieces)
}
