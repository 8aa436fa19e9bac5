//! The passes of [`exchange`], which run without the GIL.

use std::slice;

use pyo3::{exceptions::PyValueError, prelude::*};

use super::memory::Memory;
use crate::exchange::{self, Source};

/// The gradients of one bucket. A buffer for each would cost more than reading a small one does.
#[pyclass(frozen, module = "spareline._native")]
pub struct Sources {
    /// The offset in the bucket, the address and the size in bytes.
    places: Vec<(usize, usize, usize)>,
    _owner: Py<PyAny>,
}

#[pymethods]
impl Sources {
    /// `owner` must keep the memory at those addresses alive.
    #[new]
    fn new(
        offsets: Vec<usize>,
        addresses: Vec<usize>,
        sizes_bytes: Vec<usize>,
        owner: Py<PyAny>,
    ) -> PyResult<Self> {
        let all = offsets.into_iter().zip(addresses).zip(sizes_bytes);
        let places: Vec<_> = all.map(|((offset, at), size)| (offset, at, size)).collect();
        if places.iter().any(|&(_, address, size)| address == 0 && size > 0) {
            return Err(PyValueError::new_err("a gradient's memory has been freed"));
        }
        Ok(Self { places, _owner: owner })
    }

    /// Gives the hash, the checksums, the sum and that of the magnitudes.
    fn pack(
        &self,
        py: Python<'_>,
        mut portion: Memory,
        start: usize,
        block_bytes: usize,
    ) -> PyResult<(u64, Vec<u64>, f64, f64)> {
        let portion = portion.writable()?;
        let it = py.detach(|| exchange::pack(portion, start, &self.read(), block_bytes));
        Ok((it.hash, it.checksums, it.sum, it.magnitudes))
    }
}

impl Sources {
    fn read(&self) -> Vec<Source<'_>> {
        let bytes = |address, size| match size {
            0 => &[][..],
            // SAFETY: `_owner` keeps the memory alive. If the loop writes to it meanwhile, only the
            // values that are copied are wrong, and their hash shows that.
            _ => unsafe { slice::from_raw_parts(address as *const u8, size) },
        };
        self.places.iter().map(|&(offset, address, size)| (offset, bytes(address, size))).collect()
    }
}

/// A hash of each gradient in these buckets, then the squared norm and the sum of all elements.
#[pyfunction]
pub fn fingerprints(
    py: Python<'_>,
    buckets: Vec<Py<Sources>>,
    portion_bytes: usize,
    measures: bool,
) -> (Vec<i64>, f64, f64) {
    let sources: Vec<_> = buckets.iter().flat_map(|it| it.get().read()).collect();
    let (hashes, summary) = py.detach(|| exchange::fingerprints(&sources, portion_bytes, measures));
    (hashes.into_iter().map(u64::cast_signed).collect(), summary.norm_squared, summary.sum)
}

/// A hash of the memory at each address, which `owner` must keep alive.
#[pyfunction]
pub fn hash_each(
    py: Python<'_>,
    addresses: Vec<usize>,
    sizes_bytes: Vec<usize>,
    owner: Py<PyAny>,
) -> PyResult<Vec<i64>> {
    let count = addresses.len();
    let sources = Sources::new((0..count).collect(), addresses, sizes_bytes, owner)?;
    let hashes = py.detach(|| exchange::hash_each(&sources.read(), count));
    Ok(hashes.into_iter().map(u64::cast_signed).collect())
}

/// Gives the blocks' checksums, and the mean's checksum and sum.
#[pyfunction]
pub fn average_blocks(
    py: Python<'_>,
    mut blocks: Memory,
    count: usize,
) -> PyResult<(Vec<u64>, u64, f64)> {
    let blocks = blocks.writable()?;
    let it = py.detach(|| exchange::average(blocks, count));
    Ok((it.checksums, it.mean_checksum, it.mean_sum))
}

/// `checksums` has a word for each of the `lengths`, which count elements.
#[pyfunction]
pub fn note_blocks(
    py: Python<'_>,
    mut checksums: Memory,
    blocks: Memory,
    lengths: Vec<usize>,
    element_bytes: usize,
) -> PyResult<()> {
    let (checksums, sizes) = (checksums.writable()?, lengths.iter().map(|it| it * element_bytes));
    py.detach(|| exchange::note_blocks(checksums, blocks.as_ref(), sizes))
        .ok_or_else(|| PyValueError::new_err("a block reaches beyond the end"))
}

/// Gives the checksums, the sum and the squares.
#[pyfunction]
pub fn finish_portion(
    py: Python<'_>,
    mut portion: Memory,
    divisor: usize,
    block_bytes: usize,
    summed: (usize, usize),
    measured: Vec<(usize, usize)>,
) -> PyResult<(Vec<u64>, f64, f64)> {
    let (portion, summed) = (portion.writable()?, summed.0..summed.1);
    let measured: Vec<_> = measured.into_iter().map(|(start, stop)| start..stop).collect();
    let it = py.detach(|| exchange::finish(portion, divisor, block_bytes, &summed, &measured));
    Ok((it.checksums, it.sum, it.squares))
}
