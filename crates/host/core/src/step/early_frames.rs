//! Frames from peers that heard of a round before this host did.

use bytes::Bytes;
use spareline_protocol::{Peer, PeerMessage};

use crate::task::Layout;

/// Early frames amount to one large gradient, or to a small gradient from every group. The buffer
/// has room for two gradients and this much more.
const SLACK_BYTES: usize = 20 << 20;
/// What a frame is charged in addition to its payload.
const FRAME_BYTES: usize = 256;

pub type Frame = (Peer, PeerMessage, Bytes);

#[derive(Debug, Default)]
pub struct EarlyFrames {
    frames: Vec<Frame>,
    bytes: usize,
}

impl EarlyFrames {
    /// Keeps a frame until the next round, or drops it if the buffer is full.
    pub fn keep(&mut self, layout: &Layout, peer: Peer, message: PeerMessage, payload: Bytes) {
        let bytes = self.bytes + payload.len() + FRAME_BYTES;
        if bytes <= 2 * layout.gradient_bytes() + SLACK_BYTES {
            self.bytes = bytes;
            self.frames.push((peer, message, payload));
        }
    }

    pub fn take(&mut self) -> Vec<Frame> {
        std::mem::take(self).frames
    }
}
