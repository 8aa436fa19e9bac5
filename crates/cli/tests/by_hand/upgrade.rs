//! A stopped run goes on under a release that cannot read its log.

use std::fs;

use redb::{Database, TableDefinition};
use rustix::process::Signal;

use crate::cluster::{COORDINATORS, Cluster};

const HOSTS: [&str; 3] = ["h0", "h1", "h2"];

/// Marks the coordinator's log as that of an early release.
fn make_foreign(cluster: &Cluster, name: &str) {
    let database = Database::open(cluster.path(&format!("{name}/log.redb"))).unwrap();
    let transaction = database.begin_write().unwrap();
    let format = TableDefinition::<(), &[u8]>::new("format");
    transaction.open_table(format).unwrap().insert((), &[1][..]).unwrap();
    transaction.commit().unwrap();
}

/// A run whose nodes have all exited after a clean stop, and its step log.
fn stopped_run() -> (Cluster, String) {
    let mut cluster = Cluster::training();
    cluster.run("stop --wait");
    assert_eq!(HOSTS.map(|host| cluster.exit_code(host)), [Some(0); 3]);
    let log = cluster.run("log --json");
    COORDINATORS.iter().for_each(|name| cluster.signal(name, Signal::TERM));
    assert_eq!(COORDINATORS.map(|name| cluster.exit_code(name)), [Some(0); 3]);
    (cluster, log)
}

#[test]
fn a_stopped_run_is_upgraded_with_its_whole_log_and_a_running_one_is_refused() {
    let (mut cluster, log) = stopped_run();
    for name in COORDINATORS {
        make_foreign(&cluster, name);
    }

    let path = cluster.path("c0/stopped.cbor");
    let sound = fs::read(&path).unwrap();
    fs::write(&path, &sound[..sound.len() - 1]).unwrap();
    assert!(cluster.refusal("coordinator --name c0 --dir c0").contains("checksum is wrong"));
    fs::write(&path, sound).unwrap();

    cluster.start(&COORDINATORS);
    cluster.start(&HOSTS);
    cluster.until_whole();
    assert!(cluster.run("log --json").starts_with(&log));
    cluster.audit();

    cluster.signal("c0", Signal::TERM);
    assert_eq!(cluster.exit_code("c0"), Some(0));
    make_foreign(&cluster, "c0");
    assert!(cluster.refusal("coordinator --name c0 --dir c0").contains("has format 1"));
}

#[test]
fn a_stopped_run_whose_logs_are_all_damaged_goes_on_from_its_other_copy() {
    let (mut cluster, log) = stopped_run();
    for name in COORDINATORS {
        fs::write(cluster.path(&format!("{name}/log.redb")), [7; 8192]).unwrap();
    }
    fs::write(cluster.path("c2/stopped.cbor"), [7; 8192]).unwrap();

    cluster.start(&COORDINATORS);
    cluster.start(&HOSTS);
    cluster.until_whole();
    assert!(cluster.run("log --json").starts_with(&log));
    cluster.audit();
}
