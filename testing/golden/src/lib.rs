//! Golden-byte tests: an encoding may change only together with its version.
//!
//! Messages and log entries are encoded with postcard, which does not describe itself. Two releases
//! that disagree about a field would misread each other without an error.
//!
//! Nobody writes samples by hand. They are drawn from each type's `Deserialize`, so a new field or
//! variant is covered at once. A golden file has the bytes of one sample and the hash of many. It
//! also lists the fields and variants, because swapping two of the same type changes their meaning
//! and not the samples' bytes. Renaming one changes nothing, and passes.

mod samples;

use std::{collections::BTreeSet, fmt::Write, fs, path::Path};

use serde::{Serialize, de::DeserializeOwned};

use crate::samples::Samples;

/// Enough to reach every variant of an enum that is nested four deep.
const SAMPLES: usize = 20_000;
const BYTES_SHOWN_MAX: usize = 40;

/// The encoding of some types, and the constant that must rise when it changes.
pub struct Golden {
    constant: &'static str,
    version: u32,
    bytes: String,
    shapes: BTreeSet<String>,
}

impl Golden {
    pub fn new(constant: &'static str, version: u32) -> Self {
        Self { constant, version, bytes: String::new(), shapes: BTreeSet::new() }
    }

    /// Adds a type, with everything that it contains.
    #[must_use]
    pub fn with<T: Serialize + DeserializeOwned>(mut self, label: &str) -> Self {
        let (mut samples, mut hasher, mut first) =
            (Samples::default(), blake3::Hasher::new(), None);
        for _ in 0..SAMPLES {
            let value = T::deserialize(&mut samples);
            let value = value.unwrap_or_else(|error| panic!("cannot draw a {label}: {error}"));
            let bytes = postcard::to_stdvec(&value).expect("what postcard reads, it can write");
            hasher.update(&bytes);
            first.get_or_insert(bytes);
        }
        let shown = first.iter().flatten().take(BYTES_SHOWN_MAX);
        let shown: String = shown.map(|byte| format!("{byte:02x}")).collect();
        let _ = writeln!(
            self.bytes,
            "{label}: all {} first {shown}",
            &hasher.finalize().to_hex()[..16]
        );
        self.shapes
            .extend(samples.shapes.iter().map(|(name, of)| format!("{name}: {}", of.join(" "))));
        self
    }

    /// Compares with the file, which `make golden` rewrites. Its path starts at the crate's folder.
    #[track_caller]
    pub fn check(self, path: &str) {
        if let Err(complaint) =
            self.compare(Path::new(path), std::env::var_os("UPDATE_GOLDEN").is_some())
        {
            panic!("\n{path}: {complaint}\n");
        }
    }

    fn compare(&self, path: &Path, may_update: bool) -> Result<(), String> {
        let Self { constant, version, .. } = self;
        let recorded = fs::read_to_string(path).unwrap_or_default();
        let heading = format!("{constant} {version}");
        let (is_this_version, has_changed) = match recorded.split("\n\n").collect::<Vec<_>>()[..] {
            [its_heading, bytes, shapes] if its_heading == heading => {
                (true, bytes != self.bytes.trim_end() || self.has_reordered(shapes))
            }
            _ => (false, true),
        };
        if is_this_version && has_changed {
            return Err(format!(
                "the encoding has changed, but {constant} is still {version}.\n\
                 Raise {constant} to {}, then run `make golden`.",
                version + 1
            ));
        }
        if may_update {
            let shapes: String = self.shapes.iter().map(|shape| format!("{shape}\n")).collect();
            let text = format!("{heading}\n\n{}\n{shapes}", self.bytes);
            let written = path.parent().map_or(Ok(()), fs::create_dir_all);
            return written.and_then(|()| fs::write(path, text)).map_err(|error| error.to_string());
        }
        if is_this_version {
            Ok(())
        } else {
            Err(format!("this is not of {heading}. Run `make golden`."))
        }
    }

    /// Whether some recorded type now has the same names in another order.
    fn has_reordered(&self, recorded: &str) -> bool {
        let words = |shape: &str| shape.split(' ').map(str::to_owned).collect::<BTreeSet<_>>();
        let mut gone = recorded.lines().filter(|&shape| !self.shapes.contains(shape));
        gone.any(|old| self.shapes.iter().any(|new| words(new) == words(old)))
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    /// A message `Vote` with these fields, deep inside other types, in this version.
    macro_rules! golden {
        ($version:literal, $($field:ident: $type:ty),*) => {{
            #[derive(Serialize, Deserialize)]
            struct Vote { $($field: $type),* }
            #[derive(Serialize, Deserialize)]
            enum Message { Ping, Votes(Option<Vec<Vote>>) }
            Golden::new("VERSION", $version).with::<Message>("message")
        }};
    }

    #[test]
    fn only_a_new_version_may_change_the_encoding() {
        let temp = tempfile::tempdir().unwrap();
        let path = &temp.path().join("golden.txt");
        golden!(1, generation: u64, step: u64).compare(path, true).unwrap();
        golden!(1, generation: u64, renamed: u64).compare(path, false).unwrap();

        let added = golden!(1, generation: u64, step: u64, loss: f32);
        let narrowed = golden!(1, generation: u64, step: u32);
        let swapped = golden!(1, step: u64, generation: u64);
        for changed in [added, narrowed, swapped] {
            assert!(changed.compare(path, true).unwrap_err().contains("Raise VERSION to 2"));
        }

        let raised = golden!(2, step: u64, generation: u64);
        assert!(raised.compare(path, false).unwrap_err().contains("make golden"));
        raised.compare(path, true).unwrap();
        raised.compare(path, false).unwrap();
    }
}
