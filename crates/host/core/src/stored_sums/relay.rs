//! Passes on the blocks of stored sums that this host is loading to its neighbours in the `trees`.
//!
//! A request waits here until its blocks have come. Meanwhile the neighbour hears at each heartbeat that
//! they still may. So if a host fails, only its own neighbours turn to the disks, and not all behind them.

use std::collections::{BTreeMap, BTreeSet};

use spareline_protocol::{Peer, PeerMessage, Step, StoredBlock, SumFile};

use super::{download::WINDOW_BLOCKS, loader::Loader};
use crate::io::Effect;

#[derive(Debug, Default)]
pub struct Relay {
    /// The blocks that each neighbour is owed. It may have heard of a round before this host has.
    wanted: BTreeMap<SumFile, Vec<(Peer, BTreeSet<u32>)>>,
}

impl Relay {
    pub fn begin_round(&mut self, step: Step) {
        self.wanted.retain(|file, _| file.step >= step);
    }

    pub fn on_request(
        &mut self,
        loader: &Loader,
        (peer, file, blocks): (Peer, SumFile, Vec<u32>),
        out: &mut Vec<Effect>,
    ) {
        let wanted = self.wanted.entry(file).or_default();
        let mut owed = wanted.extract_if(.., |it| it.0 == peer).next().unwrap_or((peer, [].into()));
        owed.1.extend(blocks.into_iter().take(WINDOW_BLOCKS));
        wanted.push(owed);
        self.pass_on(loader, file, out);
    }

    /// Sends what has come of this file.
    pub fn pass_on(&mut self, loader: &Loader, file: SumFile, out: &mut Vec<Effect>) {
        let Some((wanted, download)) = self.wanted.get_mut(&file).zip(loader.download_of(file))
        else {
            return;
        };
        wanted.retain_mut(|(peer, owed)| {
            owed.retain(|&number| {
                let block = download.block(number);
                out.extend(block.map(|it| send(*peer, file, it.clone())));
                block.is_none()
            });
            !owed.is_empty()
        });
    }

    /// Tells each neighbour which of its requests are still open, and refuses those that have no hope.
    pub fn on_heartbeat(&mut self, loader: &Loader, out: &mut Vec<Effect>) {
        let mut open = BTreeMap::new();
        self.wanted.retain(|&file, wanted| {
            let Some(is_expected) = loader.expects(file) else { return true };
            for &(peer, _) in wanted.iter() {
                match is_expected {
                    true => open.entry(peer.incarnation).or_insert((peer, Vec::new())).1.push(file),
                    false => out.push(Effect::message(peer, PeerMessage::NoStoredBlocks(file))),
                }
            }
            is_expected && !wanted.is_empty()
        });
        let later = |(peer, files)| Effect::message(peer, PeerMessage::StoredBlocksLater(files));
        out.extend(open.into_values().map(later));
    }
}

pub fn send(peer: Peer, file: SumFile, it: StoredBlock) -> Effect {
    let message = PeerMessage::StoredBlock { file, block: it.block, checksum: it.checksum };
    Effect::ToPeer { peer, message, payload: it.bytes }
}
