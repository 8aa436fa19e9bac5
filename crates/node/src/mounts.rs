//! Keeps a node from beginning with an empty folder on a mount point whose volume is not there yet.
//!
//! Such a node would report that its disk has lost everything. A restore would then roll steps back
//! at once, whereas it waits for a node that is absent.

use std::{
    fs,
    path::{self, Path, PathBuf},
};

use spareline_protocol::Refusal;

/// Refuses a new or empty folder that `/etc/fstab` puts on a volume which is not mounted.
pub fn check_mounted(folder: &Path) -> Result<(), Refusal> {
    let tables = ["/etc/fstab", "/proc/self/mounts"].map(fs::read_to_string);
    let [Ok(planned), Ok(mounted)] = tables else { return Ok(()) };
    check(folder, &planned, &mounted)
}

fn check(folder: &Path, planned: &str, mounted: &str) -> Result<(), Refusal> {
    // This also mounts a volume that is mounted on demand.
    if fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_some()) {
        return Ok(());
    }
    let Some(resolved) = resolve(folder) else { return Ok(()) };
    let depth = |point: &PathBuf| point.components().count();
    let planned = mount_points(planned).filter_map(|it| resolve(&it));
    let planned = planned.filter(|it| resolved.starts_with(it) && depth(it) > 1).max_by_key(depth);
    let mounted = mount_points(mounted).filter(|it| resolved.starts_with(it)).map(|it| depth(&it));
    match planned {
        Some(point) if Some(depth(&point)) > mounted.max() => Err(Refusal::new(
            format!(
                "{} is on the volume {} of /etc/fstab, which is not mounted",
                folder.display(),
                point.display()
            ),
            "mount it first, as with systemd's RequiresMountsFor; if that volume is gone for good, \
             remove its line or mark it `noauto`",
        )),
        _ => Ok(()),
    }
}

/// The second column of a table in the format of `fstab`, without the lines that are `noauto`.
fn mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    table.lines().filter(|line| !line.trim_start().starts_with('#')).filter_map(|line| {
        let mut columns = line.split_whitespace();
        let (point, options) = (columns.nth(1)?, columns.nth(1).unwrap_or_default());
        let is_wanted = point.starts_with('/') && options.split(',').all(|it| it != "noauto");
        is_wanted.then(|| point.replace("\\040", " ").into())
    })
}

/// The path without links, as far as it exists.
fn resolve(path: &Path) -> Option<PathBuf> {
    let path = path::absolute(path).ok()?;
    path.ancestors().find_map(|it| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_empty_folder_on_a_volume_that_is_still_missing_is_refused() {
        let temp = tempfile::tempdir().unwrap();
        let root = temp.path().canonicalize().unwrap();
        fs::create_dir(root.join("a disk")).unwrap();
        std::os::unix::fs::symlink("a disk", root.join("link")).unwrap();
        let line =
            |at: &str, options| format!("UUID=1 {}/{at} ext4 {options} 0 2\n", root.display());
        let (folder, volume) = (root.join("link/run/h0"), line("a\\040disk", "nofail"));
        let is_refused = |planned: &str, mounted: &str| {
            check(&folder, planned, &format!("/dev/root / ext4 rw 0 0\n{mounted}")).is_err()
        };
        assert!(
            is_refused(&volume, "") && is_refused(&line("link/", "defaults"), &line("b", "rw"))
        );
        assert!(!is_refused(&volume, &volume));
        assert!(!is_refused(&volume, &line("a\\040disk/run", "rw")));
        for other in [format!("#{volume}"), line("link", "ro,noauto"), line("a", "defaults")] {
            assert!(!is_refused(&other, ""), "{other}");
        }
        fs::create_dir_all(&folder).unwrap();
        assert!(is_refused(&volume, ""));
        fs::write(folder.join("spareline.lock"), "").unwrap();
        assert!(!is_refused(&volume, ""));
    }
}
