//! Reads the final state of a run that is held: the step log, and the parameters after its last
//! step.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use safetensors::{Dtype, SafeTensors, tensor::TensorView};
use spareline_coordinator::admin::{self, Span};
use spareline_net::{Network, Purpose};
use spareline_protocol::{Chunk, Inspected, Peer, Rank, Step};
use tokio::time::timeout;

use crate::record::Record;

/// A host copies a chunk in order to send it, so chunks are small enough not to raise its peak
/// memory.
const CHUNK_PARAMETERS_MAX: u64 = 1 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);

pub fn write_steps(record: &Record, log: &[Span]) -> anyhow::Result<()> {
    let mut lines = Vec::new();
    admin::write_steps(log, &mut lines)?;
    record.replace("steps.jsonl", &lines)
}

/// The model's parameters after one step, gathered rank by rank.
pub struct Parameters {
    pub step: Step,
    /// Little-endian f32.
    bytes: Vec<u8>,
    is_gathered: Vec<bool>,
}

impl Parameters {
    pub fn new(step: Step, count: u64, ranks: u32) -> Self {
        Self { step, bytes: vec![0; count as usize * 4], is_gathered: vec![false; ranks as usize] }
    }

    pub fn missing(&self) -> Vec<Rank> {
        (0..).zip(&self.is_gathered).filter(|(_, is)| !**is).map(|(rank, _)| Rank(rank)).collect()
    }

    /// Reads a rank's slice from one host, which must hold it at our step.
    pub async fn gather(
        &mut self,
        network: &Network,
        rank: Rank,
        host: Peer,
    ) -> anyhow::Result<()> {
        let (count, ranks) = (self.bytes.len() as u64 / 4, self.is_gathered.len() as u64);
        let (start, stop) =
            (count * u64::from(rank.0) / ranks, count * u64::from(rank.0 + 1) / ranks);
        let of = (stop - start).div_ceil(CHUNK_PARAMETERS_MAX) as u32;
        let address = host.address.to_string();
        let mut connection =
            timeout(CHUNK_TIMEOUT, network.dial(&address, Purpose::Inspect)).await??;
        let mut next = start;
        for index in 0..of {
            connection.writer.send(&Chunk { index, of }).await?;
            let answer = connection.reader.recv_with_payload::<Option<Inspected>>();
            let (Some(chunk), file) = timeout(CHUNK_TIMEOUT, answer).await?? else {
                bail!("it holds no whole slice");
            };
            ensure!((chunk.rank, chunk.step) == (rank, self.step), "it is at step {}", chunk.step);
            let tensors = SafeTensors::deserialize(&file)?;
            let tensor = tensors.tensor("parameters")?;
            let is_next = chunk.start == next && (next..=stop).contains(&chunk.stop);
            let place = next as usize * 4..chunk.stop as usize * 4;
            ensure!(
                is_next && place.len() == tensor.data().len(),
                "its chunks do not fit together"
            );
            self.bytes[place].copy_from_slice(tensor.data());
            next = chunk.stop;
        }
        ensure!(next == stop, "its chunks do not cover its slice");
        self.is_gathered[rank.index()] = true;
        Ok(())
    }

    pub fn write(&self, record: &Record) -> anyhow::Result<()> {
        let tensor = TensorView::new(Dtype::F32, vec![self.bytes.len() / 4], &self.bytes)?;
        let metadata = [("step".to_owned(), self.step.to_string())].into();
        let file = safetensors::serialize([("parameters", tensor)], Some(metadata));
        record.replace("final.safetensors", &file.context("cannot encode the parameters")?)
    }
}
