//! The store's mount hangs on the operator's machine, while the run trains.

use std::fs;

use crate::cluster::Cluster;

/// Whoever opens the store waits until an alarm ends the process.
const SHIM: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    int (*real)(int, const char *, int, unsigned, void *) = dlsym(RTLD_NEXT, "statx");
    if (path && strstr(path, "hung-mount")) for (alarm(15);;) pause();
    return real(folder, path, flags, mask, found);
}
"#;

#[test]
fn list_and_export_of_a_live_run_do_without_a_store_that_hangs() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let store = format!("[run]\nstore = '{}'", cluster.path("hung-mount").display());
    fs::write(cluster.path("run.toml"), config.replace("[run]", &store)).unwrap();
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    cluster.run("init");
    cluster.until_whole();
    cluster.run("hold --wait");
    cluster.run("checkpoint save --durable");

    cluster.preload(SHIM);
    assert!(cluster.run("checkpoint list").contains("disks, store"));
    cluster.run("checkpoint export model.safetensors");
}
