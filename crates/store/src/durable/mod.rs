//! The durable tier.
//!
//! ```text
//! RUN/run.json                               written by `spareline init`
//! RUN/step-000000000015/r0.0-of-6.CHECKSUM.safetensors
//! RUN/step-000000000015/manifest.json        written last, removed first
//! ```

mod manifest;
mod open;
mod pace;
mod runs;
mod store;

pub use self::{
    pace::Pace,
    runs::{RunIndex, StoredRun},
    store::{Store, StoreError},
};
