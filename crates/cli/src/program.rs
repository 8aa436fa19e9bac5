//! Finding the executable that starts nodes.

/// The executable that runs this command, for starting nodes.
///
/// Under the Python package this process is the interpreter, so the package's launcher passes its
/// own path in `SPARELINE_PROGRAM`.
pub fn program() -> anyhow::Result<std::path::PathBuf> {
    let named = std::env::var_os("SPARELINE_PROGRAM").map(Into::into);
    Ok(named.map_or_else(std::env::current_exe, Ok)?)
}
