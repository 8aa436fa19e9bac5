//! The durable tier.
//!
//! ```text
//! RUN/run.json                               written by `spareline init`
//! RUN/term-7-index-90.run.json               a later version, as after a rewind
//! RUN/committed-term-7-index-95              the log has come this far; it holds the step
//! RUN/step-000000000015/r0.0-of-6.CHECKSUM.safetensors
//! RUN/step-000000000015/manifest.json        written last, removed first
//! trainer-notes/RUN/NAME                     left by one trainer for the others
//! ```

mod bucket;
mod clients;
mod confirm;
mod key_file;
mod listing;
pub mod manifest;
mod marks;
mod notes;
mod odd_keys;
mod open;
mod pulse;
mod rate_limit;
mod runs;
mod silence;
mod store;
mod torn_uploads;
mod umask;

pub use self::{
    open::{absolute_store, check_lasting_keys, check_location, is_same_store},
    rate_limit::RateLimit,
    runs::{RunIndex, StoredRun},
    store::{Store, StoreError},
};
