//! What `spareline launch` does beside keeping its hosts running.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::MetadataExt,
    path::Path,
};

use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::eventually,
};

/// A file to which every write blocks, until the result is read.
fn stalled_file(path: &Path) -> File {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR).unwrap();
    let mut pipe = File::from(open(path, OFlags::RDWR | OFlags::NONBLOCK, Mode::empty()).unwrap());
    while pipe.write(b"\n").is_ok() {}
    pipe
}

#[test]
fn training_goes_on_while_the_file_system_of_the_record_is_stalled() {
    let mut cluster = Cluster::new();
    let device = |path: &Path| path.metadata().unwrap().dev();
    let mut others = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(Path::new).into_iter();
    let other = others.find(|it| device(it) != device(cluster.dir.path())).unwrap();
    let record = tempfile::tempdir_in(other).unwrap();
    let files =
        ["logs/m-0.log", "history/m-0.jsonl"].map(|it| stalled_file(&record.path().join(it)));

    cluster.start(&COORDINATORS);
    cluster.run("init");
    cluster.launch("m", &["--hosts", "3", "--record", record.path().to_str().unwrap()]);
    cluster.until_whole();

    let mut bytes = [Vec::new(), Vec::new()];
    eventually("the record has caught up", || {
        files.iter().zip(&mut bytes).for_each(|(mut file, bytes)| _ = file.read_to_end(bytes));
        let [log, history] = bytes.each_ref().map(|it| String::from_utf8_lossy(it));
        (log.contains("joined the run") && history.contains(r#""event":"applied""#)).then_some(())
    });
}

#[test]
fn a_group_that_spans_machines_gets_the_variables_that_torchrun_would_set() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("[run]", "[run]\nhosts_per_group = 6"))
        .unwrap();
    cluster.start(&COORDINATORS);
    cluster.run("init");
    // The first process learns that it is rank 5, and asks to be started again.
    let script = r#"echo $RANK $GROUP_RANK $GROUP_WORLD_SIZE $LOCAL_WORLD_SIZE >> seen-$LOCAL_RANK
        [ $RANK = 5 ] || { echo '{"rank":5}' >> "$SPARELINE_REPORTS"; exit 75; }"#;
    fs::write(cluster.path("host.sh"), script).unwrap();
    cluster.run("launch --machine m --dir m --hosts 2 --python /bin/sh host.sh");
    assert_eq!(fs::read_to_string(cluster.path("seen-1")).unwrap(), "1 0 3 2\n5 2 3 2\n");
}
