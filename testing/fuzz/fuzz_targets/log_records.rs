//! Decoding an entry or a snapshot of the log neither panics nor exhausts memory.

#![no_main]

use spareline_coordinator_core::machine::{ReplicatedState, StampedEntry};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = postcard::from_bytes::<StampedEntry>(bytes);
    let _ = postcard::from_bytes::<ReplicatedState>(bytes);
});
