//! Ties a coordinator's folder to its place and to its store.
//!
//! A copy of a folder has the same run id and the same log as the original. If it trained on with
//! the same store, its retention would delete the original's checkpoints, and its manifests would
//! veto the original's log. So each folder records where it is. One that finds itself elsewhere
//! serves only if it was merely renamed, or is given a copy of the store too.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};
use spareline_node::write_atomically;
use spareline_protocol::{Refusal, RunId};
use spareline_store::{Store, is_same_store};
use tokio::time::timeout;

const FILE: &str = "place.json";
const LOOK_MAX: Duration = Duration::from_secs(60);

/// The contents of the file.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Place {
    /// The folder's canonical path.
    folder: PathBuf,
    /// A rename keeps the folder's inode, and a copy gets another. It is 0 if it is not known.
    inode: u64,
    /// A number that copies share, and other runs do not. It is 0 if it is not known.
    lineage: u64,
    /// The machine on which it was last used, if that is known.
    machine: Option<String>,
    /// The store that the folder uses.
    store: Option<String>,
    /// The stores that it has left, which its log may still name.
    former_stores: BTreeSet<String>,
    /// The folders that this one was copied from, each with its store.
    originals: BTreeMap<PathBuf, String>,
}

/// Refuses a folder that would use another's store, and a new location that lacks the run. Returns
/// the stores that the run has left, each with the one that it has now.
///
/// `labelled` is the run of the folder's log, if it has one, with the store that the log names.
pub(crate) async fn settle(
    folder: &Path,
    configured: Option<&str>,
    labelled: Option<(RunId, Option<String>)>,
) -> Result<BTreeMap<String, String>, Refusal> {
    let saved = read(folder)?;
    let mut place = saved.clone().unwrap_or_else(|| Place::new(folder));
    let (run, logged_store) = labelled.unzip();
    if place.lineage == 0 {
        // A folder that has a log may have copies already, which must come to the same number.
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        place.lineage = run.map_or(now, |it| it.0);
    }
    let logged_store = logged_store.flatten();
    let before = place.store.clone().or(logged_store.clone());
    let store = configured.map(str::to_owned).or(before.clone());
    place.arrive(folder, before.as_deref(), store.as_deref())?;
    // The hosts save where the log says, so going on would confirm saves that this store lacks.
    match (before, configured) {
        (Some(before), Some(wanted)) if before != wanted => {
            find(run, wanted).await.map_err(|why| lacks_the_run(&before, wanted, &why))?;
            for original in place.originals.keys() {
                if let Some(its) = store_of(original).filter(|its| *its == before)
                    && !has_own_store((original, &its), (folder, wanted))
                    && find(run, &its).await.is_err()
                {
                    return Err(may_be_moved(folder, original, &its, wanted));
                }
            }
            place.former_stores.extend(logged_store.into_iter().chain([before]));
        }
        (None, Some(wanted)) if run.is_some() => {
            return Err(Refusal::new(
                format!("the run began without a store, and would save nothing in {wanted}"),
                "remove `store`, and keep the weights with `spareline checkpoint export`",
            ));
        }
        _ => {}
    }
    place.former_stores.retain(|it| Some(it) != store.as_ref());
    place.store = store;
    // A coordinator must start on a full disk. Its next start comes to the same result.
    if saved.as_ref() != Some(&place)
        && let Err(error) = place.write(folder)
    {
        tracing::warn!("cannot write {}: {error}", folder.join(FILE).display());
    }
    // A store that is not configured may be out of date, but is better than an original's.
    let is_configured = place.store.as_deref() == configured;
    let left = place.former_stores.into_iter();
    let left = left.filter(|it| is_configured || place.originals.values().any(|its| its == it));
    Ok(left.filter_map(|it| Some((it, place.store.clone()?))).collect())
}

/// Refuses what a coordinator in this folder would refuse as the use of another folder's store, as
/// far as its file shows that. It changes nothing.
pub fn check_place(folder: &Path, store: Option<&str>) -> Result<(), Refusal> {
    let (Ok(folder), Some(mut place)) = (folder.canonicalize(), read(folder)?) else {
        return Ok(());
    };
    let before = place.store.clone();
    place.arrive(&folder, before.as_deref(), store)
}

/// The store that an original has now, if its folder can be read from here.
fn store_of(original: &Path) -> Option<String> {
    read(original).ok().flatten().filter(|it| it.folder == original)?.store
}

/// The deepest folder that holds both, and the store's path within it.
fn split<'a>(folder: &'a Path, store: &'a str) -> Option<(&'a Path, &'a Path)> {
    folder.ancestors().find_map(|it| Some((it, Path::new(store).strip_prefix(it).ok()?)))
}

/// How a store has come along with its folder.
#[derive(PartialEq)]
enum Carried {
    Inside,
    AsLink,
}

/// `None` unless the store has the place beside the folder that the former one had.
fn carried(former: (&Path, &str), (folder, store): (&Path, &str)) -> Option<Carried> {
    let (old, new) = (split(former.0, former.1)?, split(folder, store)?);
    let is_inside = Path::new(store).canonicalize().ok()?.starts_with(new.0);
    let how = if is_inside { Carried::Inside } else { Carried::AsLink };
    (old.0 != new.0 && old.1 == new.1).then_some(how)
}

/// Whether the store is inside the copy of a run's folder, and not merely beside it.
fn has_own_store(former: (&Path, &str), (folder, store): (&Path, &str)) -> bool {
    carried(former, (folder, store)) == Some(Carried::Inside)
        && split(folder, store).is_some_and(|(around, _)| around.join("run.toml").is_file())
}

fn inode_of(folder: &Path) -> u64 {
    fs::metadata(folder).map_or(0, |it| it.ino())
}

/// Machines may have the same name, or the same ID if they were made from one image.
fn this_machine() -> String {
    let id = fs::read_to_string("/etc/machine-id").unwrap_or_default();
    // The ID is to be kept secret.
    let tag = &blake3::hash(id.as_bytes()).to_hex()[..8];
    format!("{} ({tag})", rustix::system::uname().nodename().to_string_lossy())
}

/// Whether the store is on the folder's file system. If that is shared, no other machine has a second
/// folder at this path, and if it is not, no other machine has this store.
fn is_beside(store: &str, folder: &Path) -> bool {
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    device(Path::new(store.strip_prefix("file://").unwrap_or(store))) == device(folder)
}

/// Whether every machine sees the same inode numbers on a file system of this type.
fn keeps_inodes(kind: u32) -> bool {
    // FUSE, 9P, CIFS and SMB2 may make them up anew in each mount.
    ![0x6573_5546, 0x0102_1997, 0xff53_4d42, 0xfe53_4d42].contains(&kind)
}

/// Records that a coordinator's folder was last used at `former`, unless it has a record of its
/// own. Those of the first release have none.
pub fn assume_former_place(folder: &Path, former: &Path) -> io::Result<()> {
    if folder.is_dir() && !folder.join(FILE).exists() {
        Place::new(&former.canonicalize().unwrap_or(former.into())).write(folder)?;
    }
    Ok(())
}

impl Place {
    fn new(folder: &Path) -> Self {
        Self { folder: folder.into(), ..Self::default() }
    }

    /// Whether the recorded path has this folder or a copy, and not nothing or a new run's.
    fn is_still_there(&self) -> bool {
        let is_other = |it: Place| ![0, self.lineage].contains(&it.lineage) && self.lineage != 0;
        self.folder.join(FILE).exists() && !read(&self.folder).ok().flatten().is_some_and(is_other)
    }

    /// Notes that the folder, which had the store `before`, is now here. Refuses an original's `store`.
    fn arrive(
        &mut self,
        folder: &Path,
        before: Option<&str>,
        store: Option<&str>,
    ) -> Result<(), Refusal> {
        let inode = inode_of(folder);
        // A folder that was moved may have left a link behind.
        let is_linked = self.folder.canonicalize().is_ok_and(|former| former == folder);
        let is_renamed = is_linked || self.inode == inode && !self.is_still_there();
        if let Some(before) = before.filter(|_| self.folder != folder && !is_renamed) {
            // Without the original, nothing shows that its link has led to another store.
            if let Some(store) = store
                && !self.is_still_there()
                && carried((&self.folder, before), (folder, store)) == Some(Carried::AsLink)
            {
                return Err(shares_a_store(folder, &self.folder, store));
            }
            self.originals.insert(self.folder.clone(), before.into());
        }
        // A volume keeps the inode from one machine to the next, as do most shared file systems.
        let here = this_machine();
        let on = |machine: &str| PathBuf::from(format!("{machine}:{}", folder.display()));
        if let Some(before) = before.filter(|_| self.folder == folder && self.inode != inode)
            && let Some(machine) = self.machine.as_deref().filter(|&it| it != here)
            && !is_beside(before, folder)
            && rustix::fs::statfs(folder).ok().is_none_or(|it| keeps_inodes(it.f_type as u32))
        {
            self.originals.insert(on(machine), before.into());
        }
        self.originals.retain(|original, _| original != folder && *original != on(&here));
        (self.folder, self.inode, self.machine) = (folder.into(), inode, Some(here));
        let Some(store) = store else { return Ok(()) };
        let shared = self.originals.iter().find(|(original, its)| {
            let uses_now = || store_of(original).is_some_and(|its| is_same_store(&its, store));
            is_same_store(its, store) || before != Some(store) && uses_now()
        });
        shared.map_or(Ok(()), |(original, _)| Err(shares_a_store(folder, original, store)))
    }

    fn write(&self, folder: &Path) -> io::Result<()> {
        write_atomically(&folder.join(FILE), &serde_json::to_vec_pretty(self)?)
    }
}

/// A damaged file counts as missing, because a coordinator with a damaged disk must start.
fn read(folder: &Path) -> Result<Option<Place>, Refusal> {
    let path = folder.join(FILE);
    match fs::read(&path) {
        Ok(json) => Ok(serde_json::from_slice(&json).ok()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Refusal::unavailable(
            format!("cannot read {}: {error}", path.display()),
            "repair the disk, or give this coordinator an empty folder",
        )),
    }
}

/// Fails unless the store has the run. A folder without a log has nothing to look for.
async fn find(run: Option<RunId>, location: &str) -> Result<(), String> {
    let Some(run) = run else { return Ok(()) };
    let store = Store::open(location).map_err(|why| why.cause)?;
    let runs = timeout(LOOK_MAX, store.runs()).await.map_err(|_| "it does not answer")?;
    let has_run = runs.map_err(|error| error.to_string())?.contains(&run);
    has_run.then_some(()).ok_or("it does not have this run".into())
}

fn shares_a_store(folder: &Path, original: &Path, store: &str) -> Refusal {
    let (folder, original) = (folder.display(), original.display());
    Refusal::new(
        format!(
            "{folder} is a copy of {original}, and would delete that run's checkpoints in {store}"
        ),
        format!(
            "copy the store too, and give the copy's location as the store; or, if the original \
             will never run again, remove {FILE} from each coordinator's folder"
        ),
    )
}

fn may_be_moved(folder: &Path, original: &Path, its: &str, wanted: &str) -> Refusal {
    let (folder, original) = (folder.display(), original.display());
    Refusal::new(
        format!(
            "{folder} is a copy of {original}, whose store is no longer found in {its}. So {wanted} \
             may be that store, and this copy would delete its checkpoints"
        ),
        format!(
            "start the original first, with its store's present location; or, if it will never run \
             again or {wanted} is a copy, remove {FILE} from each of this run's coordinators' folders"
        ),
    )
}

fn lacks_the_run(before: &str, wanted: &str, why: &str) -> Refusal {
    Refusal::new(
        format!("the run's store was {before}, and cannot move to {wanted}: {why}"),
        format!(
            "start again once that store answers and has the contents of {before}, copied under \
             `umask 077` unless others are to read them; or give the store's present location"
        ),
    )
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    const RUN: RunId = RunId(7);

    /// A folder `a` whose run began with the store `s`. The stores `s` and `t` have that run.
    struct Rig(TempDir);

    impl Rig {
        async fn new() -> Self {
            let rig = Self(TempDir::new().unwrap());
            for folder in ["a".into(), "empty".into(), format!("s/{RUN}"), format!("t/{RUN}")] {
                fs::create_dir_all(rig.path(&folder)).unwrap();
            }
            assert_eq!(rig.start("a", "s").await, Ok(0));
            rig
        }

        fn path(&self, name: &str) -> PathBuf {
            self.0.path().canonicalize().unwrap().join(name)
        }

        fn copy(&self, from: &str, to: &str) {
            fs::create_dir(self.path(to)).unwrap();
            fs::copy(self.path(from).join(FILE), self.path(to).join(FILE)).unwrap();
        }

        /// The number of stores that the run has left.
        async fn start(&self, folder: &str, store: &str) -> Result<usize, String> {
            let location = |name| self.path(name).display().to_string();
            let store = (!store.is_empty()).then(|| location(store));
            let labelled = Some((RUN, Some(location("s"))));
            let settled = settle(&self.path(folder), store.as_deref(), labelled).await;
            settled.map(|former| former.len()).map_err(|why| why.cause)
        }
    }

    #[tokio::test]
    async fn no_copy_gets_the_store_of_a_folder_that_it_descends_from() {
        let rig = Rig::new().await;
        std::os::unix::fs::symlink(rig.path("s"), rig.path("link")).unwrap();
        rig.copy("a", "b");
        for store in ["s", "s/", "link", "t/../s", ""] {
            assert!(rig.start("b", store).await.unwrap_err().contains("is a copy of"), "{store}");
        }
        for store in ["empty", "missing"] {
            assert!(rig.start("b", store).await.unwrap_err().contains("cannot move"), "{store}");
        }
        assert_eq!(rig.start("b", "t").await, Ok(1));
        // Its log may still name the original's store, if nobody was elected meanwhile.
        for store in ["t", ""] {
            assert_eq!(rig.start("b", store).await, Ok(1), "{store}");
        }
        rig.copy("b", "c");
        for (folder, store) in [("b", "s"), ("c", "s"), ("c", "t")] {
            assert!(rig.start(folder, store).await.unwrap_err().contains("is a copy of"));
        }
        assert_eq!(rig.start("a", "s").await, Ok(0));
    }

    #[tokio::test]
    async fn a_copy_does_not_follow_its_original_to_a_moved_store() {
        let rig = Rig::new().await;
        rig.copy("a", "b");
        assert_eq!(rig.start("a", "t").await, Ok(1));
        assert!(rig.start("b", "t").await.unwrap_err().contains("is a copy of"));
    }

    #[tokio::test]
    async fn a_copy_does_not_get_a_moved_store_before_its_original_has_started() {
        let rig = Rig::new().await;
        rig.copy("a", "b");
        fs::rename(rig.path("s"), rig.path("moved")).unwrap();
        assert!(rig.start("b", "moved").await.unwrap_err().contains("is a copy of"));
        assert_eq!(rig.start("a", "moved").await, Ok(1));
        assert_eq!(rig.start("b", "t").await, Ok(1));
    }

    #[tokio::test]
    async fn a_copy_with_its_store_inside_needs_nothing_of_its_original() {
        let rig = Rig::new().await;
        for folder in ["run/c0".into(), format!("run/store/{RUN}"), "copy".into()] {
            fs::create_dir_all(rig.path(&folder)).unwrap();
        }
        rig.start("run/c0", "run/store").await.unwrap();
        rig.copy("run/c0", "copy/c0");
        fs::write(rig.path("copy/run.toml"), "").unwrap();
        fs::rename(rig.path("run/store"), rig.path("moved")).unwrap();
        std::os::unix::fs::symlink(rig.path("moved"), rig.path("copy/store")).unwrap();
        assert!(rig.start("copy/c0", "copy/store").await.unwrap_err().contains("is a copy of"));
        fs::remove_file(rig.path("copy/store")).unwrap();
        fs::create_dir_all(rig.path(&format!("copy/store/{RUN}"))).unwrap();
        fs::rename(rig.path("copy/run.toml"), rig.path("copy/c0/run.toml")).unwrap();
        assert!(rig.start("copy/c0", "copy/store").await.is_err(), "it is only beside the run");
        fs::write(rig.path("copy/run.toml"), "").unwrap();
        rig.start("copy/c0", "copy/store").await.unwrap();
    }

    #[tokio::test]
    async fn a_store_that_the_run_would_not_use_is_refused() {
        let rig = Rig::new().await;
        assert!(rig.start("a", "late").await.unwrap_err().contains("cannot move"));
        fs::rename(rig.path("t"), rig.path("late")).unwrap();
        assert_eq!(rig.start("a", "late").await, Ok(1));

        let added = settle(&rig.path("empty"), Some("s3://bucket"), Some((RUN, None))).await;
        assert!(added.unwrap_err().cause.contains("began without a store"));
    }

    #[tokio::test]
    async fn a_renamed_folder_keeps_its_store_and_any_other_takes_an_operators_word() {
        let rig = Rig::new().await;
        rig.copy("a", "copy");
        fs::rename(rig.path("a"), rig.path("renamed")).unwrap();
        assert_eq!(rig.start("renamed", "s").await, Ok(0));
        assert!(rig.start("copy", "s").await.is_err());
        fs::remove_file(rig.path("copy").join(FILE)).unwrap();
        assert_eq!(rig.start("copy", "s").await, Ok(0));
    }

    #[tokio::test]
    async fn a_renamed_folder_is_no_copy_of_a_new_run_at_its_old_path() {
        let rig = Rig::new().await;
        fs::rename(rig.path("a"), rig.path("renamed")).unwrap();
        rig.copy("renamed", "a");
        assert_eq!(rig.start("a", "s").await, Ok(0));
        assert!(rig.start("renamed", "s").await.is_err(), "a copy has taken its place");
        fs::remove_file(rig.path("a").join(FILE)).unwrap();
        settle(&rig.path("a"), rig.path("s").to_str(), None).await.unwrap();
        assert_eq!(rig.start("renamed", "s").await, Ok(0));
    }

    #[tokio::test]
    async fn a_backup_of_an_earlier_release_is_no_new_run() {
        let rig = Rig::new().await;
        Place { lineage: 0, ..read(&rig.path("a")).unwrap().unwrap() }
            .write(&rig.path("a"))
            .unwrap();
        rig.copy("a", "backup");
        assert_eq!(rig.start("a", "s").await, Ok(0));
        fs::rename(rig.path("a"), rig.path("aside")).unwrap();
        rig.copy("backup", "a");
        assert_eq!(rig.start("a", "s").await, Ok(0));
        assert!(rig.start("aside", "s").await.unwrap_err().contains("is a copy of"));
    }

    #[tokio::test]
    async fn a_copy_of_a_renamed_folder_does_not_get_the_store_that_both_link_to() {
        let rig = Rig::new().await;
        let link = |from, to| std::os::unix::fs::symlink(rig.path(to), rig.path(from)).unwrap();
        let start = async |run: &str, store: &str| rig.start(&format!("{run}/c0"), store).await;
        for folder in ["run/c0", "copy", "fork"] {
            fs::create_dir_all(rig.path(folder)).unwrap();
        }
        link("run/store", "s");
        start("run", "run/store").await.unwrap();
        for (folder, store, to) in [("copy/c0", "copy/store", "s"), ("fork/c0", "fork/store", "t")]
        {
            rig.copy("run/c0", folder);
            link(store, to);
        }
        start("fork", "fork/store").await.unwrap();
        fs::rename(rig.path("run"), rig.path("renamed")).unwrap();
        assert!(start("copy", "copy/store").await.unwrap_err().contains("is a copy of"));
        start("renamed", "renamed/store").await.unwrap();
        start("fork", "fork/store").await.unwrap();
    }

    #[tokio::test]
    async fn a_folder_that_has_left_a_link_behind_is_no_copy() {
        let rig = Rig::new().await;
        fs::rename(rig.path("a"), rig.path("renamed")).unwrap();
        // A move to another file system gives it another inode.
        rig.copy("renamed", "moved");
        for name in ["renamed", "moved"] {
            std::os::unix::fs::symlink(rig.path(name), rig.path("a")).unwrap();
            assert_eq!(rig.start(name, "s").await, Ok(0), "{name}");
            fs::remove_file(rig.path("a")).unwrap();
            assert_eq!(rig.start(name, "s").await, Ok(0), "{name}");
        }
    }

    #[tokio::test]
    async fn a_copy_at_the_same_path_on_another_machine_gets_no_store_that_both_reach() {
        let rig = Rig::new().await;
        let (folder, own) = (rig.path("a"), rig.path("s").display().to_string());
        let shared = "s3://bucket/runs";
        let arrives = async |store: &str, machine: &str, inode: u64, wanted: &str| {
            let file = serde_json::json!({
                "folder": folder, "inode": inode, "machine": machine, "store": store,
            });
            fs::write(folder.join(FILE), file.to_string()).unwrap();
            settle(&folder, Some(wanted), Some((RUN, Some(store.into())))).await.is_ok()
        };
        let inode = inode_of(&folder);
        assert!(!arrives(shared, "other", inode + 1, shared).await, "a copy");
        assert!(arrives(shared, "other", inode, shared).await, "a volume that has moved");
        assert!(arrives(shared, &this_machine(), inode + 1, shared).await, "a backup");
        assert!(arrives(&own, "other", inode + 1, &own).await, "a copy with its store");
        assert!(arrives(shared, "other", inode + 1, &own).await, "a copy with a new store");
        assert!(check_place(&folder, Some(shared)).is_err(), "and with the old one again");
    }

    #[test]
    #[should_panic(expected = "9c8-K10")]
    fn a_clone_of_a_disk_does_not_get_the_originals_store() {
        let (folder, store) = (TempDir::new().unwrap(), Some("s3://bucket/runs"));
        let (inode, machine) = (inode_of(folder.path()), Some("other".into()));
        let mut clone = Place { inode, machine, ..Place::new(folder.path()) };
        assert!(clone.arrive(folder.path(), store, store).is_err(), "9c8-K10");
    }

    #[test]
    fn only_a_file_system_that_keeps_inodes_can_show_a_copy() {
        let (ext4, nfs, lustre, fuse) = (0xef53, 0x6969, 0x0bd0_0bd0, 0x6573_5546);
        assert_eq!([ext4, nfs, lustre, fuse].map(keeps_inodes), [true, true, true, false]);
    }

    #[tokio::test]
    async fn a_backup_serves_in_the_place_that_it_was_taken_from() {
        let rig = Rig::new().await;
        rig.copy("a", "backup");
        fs::remove_dir_all(rig.path("a")).unwrap();
        rig.copy("backup", "a");
        assert_eq!(rig.start("a", "s").await, Ok(0));
    }
}
