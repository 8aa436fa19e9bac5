//! A manifest in the store is either refused, or means the same when it is written again.

#![no_main]

use spareline_store::manifest::{decode, encode};

libfuzzer_sys::fuzz_target!(|fields: &[u8]| {
    let _ = decode(fields);
    // Only a manifest with the right checksum reaches the other checks.
    let checksum = format!(r#"{{"checksum":"{}","#, blake3::hash(fields));
    if let Ok(manifest) = decode(&[checksum.as_bytes(), fields].concat()) {
        assert_eq!(decode(&encode(&manifest)), Ok(manifest));
    }
});
