//! Somebody sets the machines' wall clocks while the run trains.

use std::fs;

use spareline_coordinator::status::State;

use crate::cluster::{COORDINATORS, Cluster};

/// Adds the size of the file `offset`, less a day, to the wall clock.
const SHIM: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/stat.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *now) {
    int (*real)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, now);
    struct stat offset;
    if (id == CLOCK_REALTIME && stat("offset", &offset) == 0) now->tv_sec += offset.st_size - 86400;
    return result;
}
"#;
const DAY_S: u64 = 86_400;

#[test]
fn the_age_of_the_last_commit_does_not_follow_the_wall_clock() {
    let mut cluster = Cluster::new();
    cluster.preload(SHIM);
    cluster.start(&COORDINATORS);
    cluster.run("init");
    cluster.start(&["h0", "h1", "h2"]);
    cluster.until_whole();

    let offset = fs::File::create(cluster.path("offset.new")).unwrap();
    offset.set_len(2 * DAY_S).unwrap();
    fs::rename(cluster.path("offset.new"), cluster.path("offset")).unwrap();
    assert!(cluster.until_whole().since_commit_s.unwrap() < DAY_S as f64 / 2.0);

    offset.set_len(0).unwrap();
    cluster.kill(&["h0", "h1"]);
    cluster.until("the stall shows", |status| {
        status.state == State::Paused && status.since_commit_s.is_some_and(|age| age > 1.0)
    });
}
