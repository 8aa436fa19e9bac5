//! Lists one folder of a store, and leaves out nothing that may be there.
//!
//! The listing of `LocalFileSystem` will not do. It drops each entry whose `lstat` fails, and fails as a
//! whole on one name that is not UTF-8.

use std::{fs, io, os::unix::fs::MetadataExt};

use object_store::{ObjectStore, path::Path};

/// What a name in a folder stands for.
pub(super) enum Listed {
    Folder,
    File {
        size_bytes: u64,
        /// In nanoseconds on the store's clock.
        written_at: i128,
        /// The same for any change. Unlike `written_at`, a tool that restores a file cannot set it back.
        changed_at: i128,
    },
    /// The name is there, and a look at it has given this error.
    Unknown(io::Error),
}

/// The entries of a bucket's folder whose names `parse` knows.
pub(super) async fn list_bucket<T>(
    objects: &dyn ObjectStore,
    folder: &Path,
    parse: fn(&str) -> Option<T>,
) -> object_store::Result<Vec<(T, Listed)>> {
    let listing = objects.list_with_delimiter(Some(folder)).await?;
    let folders = listing.common_prefixes.into_iter().map(|path| (path, Listed::Folder));
    let files = listing.objects.into_iter().map(|it| {
        let at = nanoseconds(
            it.last_modified.timestamp(),
            it.last_modified.timestamp_subsec_nanos().into(),
        );
        (it.location, Listed::File { size_bytes: it.size, written_at: at, changed_at: at })
    });
    let all = folders.chain(files);
    Ok(all.filter_map(|(path, it)| Some((parse(path.filename()?)?, it))).collect())
}

/// The same in a file system. A folder that does not exist has none.
pub(super) fn list_local<T>(
    folder: &std::path::Path,
    parse: fn(&str) -> Option<T>,
) -> io::Result<Vec<(T, Listed)>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut found = Vec::new();
    for entry in entries {
        let entry = entry?;
        let Some(name) = entry.file_name().to_str().and_then(parse) else { continue };
        let listed = match entry.path().metadata() {
            Ok(it) if it.is_dir() => Listed::Folder,
            Ok(it) => Listed::File {
                size_bytes: it.len(),
                written_at: nanoseconds(it.mtime(), it.mtime_nsec()),
                changed_at: nanoseconds(it.ctime(), it.ctime_nsec()),
            },
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            Err(error) => Listed::Unknown(error),
        };
        found.push((name, listed));
    }
    Ok(found)
}

fn nanoseconds(seconds: i64, rest: i64) -> i128 {
    i128::from(seconds) * 1_000_000_000 + i128::from(rest)
}
