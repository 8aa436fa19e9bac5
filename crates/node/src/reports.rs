//! Reports to the launcher from a host's Rust code. Python's `launcher.py` writes the others.

use std::{
    env,
    ffi::OsString,
    fs::{File, read_link},
    io::Write,
};

/// Appends `{"name": value}` to the file that the launcher follows, if one has started this process.
pub fn report_to_launcher(name: &str, value: impl Into<serde_json::Value>) {
    let open = |path| File::options().create(true).append(true).open(path).ok();
    let is_ours = |path: &OsString| {
        read_link(path).is_ok_and(|it| it.to_string_lossy().starts_with("/memfd:spareline-reports"))
    };
    let in_memory = env::var_os("SPARELINE_REPORTS_IN_MEMORY").filter(is_ours);
    if let Some(mut file) = in_memory.or_else(|| env::var_os("SPARELINE_REPORTS")).and_then(open) {
        let value = value.into();
        let _ = file.write_all(format!("{{\"{name}\":{value}}}\n").as_bytes());
    }
}
