//! Where a host got its first state from. Its launcher needs to know, and it outlasts the process.

use std::{fs::File, io::Write, path::Path};

const FILE: &str = "first-state";
const FROM_PEER: &[u8] = b"peer\n";

/// Notes in a host's folder that it has got a state, unless it has had one before.
pub fn note(folder: &Path, is_from_peer: bool) -> std::io::Result<()> {
    File::create_new(folder.join(FILE))?.write_all(if is_from_peer {
        FROM_PEER
    } else {
        b"own\n"
    })?;
    crate::durable::sync_tree(&folder.join(FILE))
}

/// Whether the host got it from a peer, and not at the start of a run or in a restore.
pub fn is_from_peer(folder: &Path) -> bool {
    crate::read_checked(&folder.join(FILE)).is_ok_and(|it| it == FROM_PEER)
}
