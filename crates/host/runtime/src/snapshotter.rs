//! How the host gets copies of the trainer's state.

use spareline_protocol::Chunk;
use spareline_store::snapshot::{Label, Sink};

/// Copies chunks of the trainer's state, for peers that resync and for checkpoints.
pub trait Snapshotter: Send + Sync + 'static {
    /// Writes a chunk with [`spareline_store::snapshot::write_tensors`].
    ///
    /// The host calls this on a thread of its own, one call at a time. A task that changes the
    /// state never overlaps with a call, because the host holds that task back until it returns.
    fn snapshot(&self, chunk: Chunk, sink: &mut dyn Sink) -> anyhow::Result<Label>;
}
