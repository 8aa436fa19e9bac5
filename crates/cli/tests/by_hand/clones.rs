//! Two logs of one run that reach the same store, and that nothing on their disks tells apart.

use std::{fs, process::Command};

use spareline_coordinator::status::State;

use crate::{cluster::Cluster, command::eventually};

fn with_store(store: &str) -> Cluster {
    let cluster = Cluster::new();
    let config = format!(
        "[run]\nname = 'test'\ngroups = 2\nparameters = 1000\ncheckpoint_every_steps = 0\n\
         store = '{store}'\n[coordinators]\nc0 = '{}:7400'\n",
        cluster.ip
    );
    fs::write(cluster.path("run.toml"), config).unwrap();
    cluster
}

/// The clone is also what the only coordinator's old disk would be, if no host were left to object.
#[test]
fn a_clone_is_stopped_by_commits_that_no_checkpoint_shows() {
    let store = tempfile::tempdir().unwrap();
    let [mut original, mut clone] = [(); 2].map(|()| with_store(store.path().to_str().unwrap()));
    original.start(&["c0", "h0", "h1"]);
    original.run("init");
    let run = original.until_whole().run_id.unwrap();
    original.run("checkpoint save --durable");
    original.kill(&["c0"]);
    let copy = Command::new("cp").arg("-a").arg(original.path("c0")).arg(clone.path("c0")).status();
    assert!(copy.unwrap().success());
    // A clone of a whole disk would be in the place that this file names.
    fs::remove_file(clone.path("c0/place.json")).unwrap();

    let names = || fs::read_dir(store.path().join(&run)).unwrap().map(|it| it.unwrap().path());
    let before = Vec::from_iter(names());
    original.start(&["c0"]);
    eventually("the store shows that the original has gone on", || {
        names().find(|it| !before.contains(it) && it.to_string_lossy().contains("/committed-"))
    });

    clone.start(&["c0", "h0", "h1"]);
    let vetoed = clone.until("the store objects", |it| it.summary.contains("was committed"));
    assert_eq!(vetoed.state, State::Paused);
    original.until_whole();
    original.run("checkpoint save --durable");
}
