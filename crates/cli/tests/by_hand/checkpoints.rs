//! Stopping, resuming, exporting and starting anew from the store, with real processes.

use std::{
    fs::{self, File},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use serde_json::Value;
use spareline_node::local::Port;
use tempfile::tempdir;

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::{eventually, output, spareline},
};

const PARAMETERS: usize = 100_003;

/// Two groups that are both needed, so that every step has the same sum in every run.
struct Run {
    dir: PathBuf,
    hosts: Vec<Child>,
    coordinator: Child,
    _port: Port,
}

impl Run {
    fn start(dir: &Path, ranks: usize, coordinator_flags: &str, host_flags: &str) -> Self {
        fs::create_dir_all(dir).unwrap();
        let port = Port::reserve().unwrap();
        let address = port.address();
        let config = format!(
            "[run]\ngroups = 2\nmin_groups = 2\nhosts_per_group = {ranks}\n\
             parameters = {PARAMETERS}\nstore = 'store'\ncheckpoint_every_steps = 0\n\
             [coordinators]\nc0 = '{address}'"
        );
        fs::write(dir.join("run.toml"), config).unwrap();
        let node = |command: &str, name: &str, flags: &str| {
            let shared = format!("--config run.toml --name {name} --dir {name}");
            let mut node = spareline(dir, &format!("{command} {shared} {flags}"));
            node.stderr(File::create(dir.join(format!("{name}.log"))).unwrap()).spawn().unwrap()
        };
        let host_flags = format!("--compute-ms 5 {host_flags}");
        let hosts = (0..2 * ranks).map(|nth| node("host", &format!("h{nth}"), &host_flags));
        let coordinator_flags = format!("--history history.jsonl {coordinator_flags}");
        let is_new = !dir.join("c0").exists();
        let coordinator = node("coordinator", "c0", &coordinator_flags);
        let mut run = Self { dir: dir.to_owned(), hosts: Vec::new(), coordinator, _port: port };
        // Hosts that are much older than a stopped run's coordinator are taken for the last job's.
        let log = || fs::read_to_string(dir.join("c0.log")).unwrap();
        eventually("the coordinator listens", || log().contains("is listening").then_some(()));
        run.hosts.extend(hosts);
        if is_new {
            output(dir, "init --config run.toml", 0);
        }
        run
    }

    fn steps_of(&self, event: &str) -> Vec<u64> {
        let history = fs::read_to_string(self.dir.join("history.jsonl")).unwrap_or_default();
        let lines = history.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines
            .filter(|line| line["event"] == event)
            .filter_map(|line| line["step"].as_u64())
            .collect()
    }

    fn finish(mut self) -> Self {
        for host in &mut self.hosts {
            assert!(eventually("the hosts exit", || host.try_wait().unwrap()).success());
        }
        self
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        for node in self.hosts.iter_mut().chain([&mut self.coordinator]) {
            let _ = node.kill();
            let _ = node.wait();
        }
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.dir.join("c0.log")).unwrap_or_default());
        }
    }
}

/// The bytes of the exported tensors, which leaves out the header with the run's id.
fn export(dir: &Path, flags: &str) -> Vec<u8> {
    output(dir, &format!("checkpoint export out.safetensors {flags}"), 0);
    let bytes = fs::read(dir.join("out.safetensors")).unwrap();
    fs::remove_file(dir.join("out.safetensors")).unwrap();
    bytes[8 + u64::from_le_bytes(bytes[..8].try_into().unwrap()) as usize..].to_vec()
}

#[test]
fn a_stopped_run_resumes_as_if_it_had_never_stopped() {
    let [stopped, straight] = [(); 2].map(|()| tempdir().unwrap());
    let dir = stopped.path();
    let run = Run::start(dir, 2, "", "");
    eventually("a step commits", || run.steps_of("committed").pop());
    let saved = output(dir, "checkpoint save --config run.toml --durable", 0);
    let listed = output(dir, "checkpoint list --config run.toml", 0);
    assert!(listed.contains(&format!(" {} ", saved.trim())) && listed.contains("disks, store"));
    let verified = output(dir, "checkpoint verify --config run.toml", 0);
    assert!(verified.contains("sound on the disks and in the store"), "{verified}");
    let live = export(dir, "--config run.toml");
    assert!(live.len() == 4 * PARAMETERS && live == export(dir, "--store store"));

    output(dir, "stop --config run.toml --wait", 0);
    let run = run.finish();
    let last = *run.steps_of("committed").last().unwrap();
    assert_eq!(run.steps_of("durable").last(), Some(&last));
    drop(run);

    let to_the_end = format!("--steps {}", last + 7);
    let run = Run::start(dir, 2, "", &to_the_end).finish();
    assert_eq!(run.steps_of("restore"), [last]);
    Run::start(straight.path(), 1, "", &to_the_end).finish();
    let everything = "--store store --optimizer";
    assert!(export(dir, everything) == export(straight.path(), everything));
}

#[test]
fn a_new_run_starts_from_the_store_alone_with_other_ranks() {
    let temp = tempdir().unwrap();
    let [parent, wide, narrow] = ["parent", "wide", "narrow"].map(|name| temp.path().join(name));
    Run::start(&parent, 2, "", "--steps 5").finish();
    Run::start(&wide, 3, "--from-store ../parent/store", "--steps 10").finish();
    Run::start(&narrow, 1, "--from-store ../parent/store", "--steps 10").finish();

    let everything = "--store store --optimizer";
    assert!(export(&wide, everything) == export(&narrow, everything));
    assert!(export(&wide, everything) != export(&parent, everything));
    let list =
        |dir| output(dir, "checkpoint list --store store --json", 0).parse::<Value>().unwrap();
    assert_eq!(list(&wide)[0]["origin"]["run"], list(&parent)[0]["run"]);

    // The same command line goes on working once the parent's store is gone.
    fs::remove_dir_all(&parent).unwrap();
    Run::start(&wide, 3, "--from-store ../parent/store", "--steps 13").finish();
    assert_eq!(newest(&wide), [8, 13]);
}

/// The step and the updates of the newest checkpoint.
fn newest(dir: &Path) -> [u64; 2] {
    let list = output(dir, "checkpoint list --store store --json", 0).parse::<Value>().unwrap();
    ["step", "updates"].map(|key| list.as_array().unwrap().last().unwrap()[key].as_u64().unwrap())
}

#[test]
fn updates_count_on_through_a_chain_of_runs_unless_one_takes_only_the_weights() {
    let temp = tempdir().unwrap();
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|name| temp.path().join(name));
    Run::start(&a, 1, "", "--steps 2").finish();
    Run::start(&b, 1, "--from-store ../a/store", "--steps 5").finish();
    Run::start(&c, 1, "--from-store ../b/store", "--steps 6").finish();
    Run::start(&d, 1, "--from-store ../c/store --weights-only", "--steps 4").finish();
    assert_eq!([&b, &c, &d].map(|dir| newest(dir)), [[3, 5], [1, 6], [4, 4]]);

    let start = "coordinator --config run.toml --name c0 --dir c0 --from-store";
    assert!(output(&d, &format!("{start} ../c/store"), 2).contains(", with --weights-only"));
    let refusal = output(&c, &format!("{start} ../b/store --weights-only"), 2);
    assert!(refusal.contains(", without --weights-only"));
}

#[test]
fn damage_and_bad_input_are_named() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    Run::start(dir, 1, "", "--steps 3").finish();
    assert!(output(dir, "checkpoint list --config run.toml", 0).contains("only its store"));
    for (arguments, complaint) in [
        ("list", "nowhere to look"),
        ("list --store missing", "cannot use missing as the store"),
        ("export run.toml --store store", "cannot write run.toml"),
        ("export out --store store --step 2", "no complete checkpoint of step 2"),
        ("verify --store store --run other", "no complete checkpoint"),
    ] {
        let said = output(dir, &format!("checkpoint {arguments}"), 2);
        assert!(said.contains(complaint) && said.contains("hint: "), "{said}");
    }

    let last_in = |dir: PathBuf| fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).max();
    let shard = last_in(dir.join("store")).and_then(last_in).and_then(last_in).unwrap();
    let mut bytes = fs::read(&shard).unwrap();
    bytes[5000] ^= 1;
    fs::write(shard, bytes).unwrap();
    assert!(output(dir, "checkpoint verify --store store", 1).contains("wrong checksum"));
    assert!(output(dir, "checkpoint export out --store store", 1).contains("wrong checksum"));
    assert!(!dir.join("out").exists());
}

/// Saves a checkpoint in the store, and then leaves an empty folder in the store's place.
fn save_and_unmount(run: &Run) -> u64 {
    eventually("a step commits", || run.steps_of("committed").pop());
    let saved = output(&run.dir, "checkpoint save --config run.toml --durable", 0);
    fs::rename(run.dir.join("store"), run.dir.join("unmounted")).unwrap();
    fs::create_dir(run.dir.join("store")).unwrap();
    saved.trim().parse().unwrap()
}

fn until_status_says(dir: &Path, what: &str) {
    let status = || spareline(dir, "status --config run.toml --json").output().unwrap().stdout;
    eventually(what, || String::from_utf8_lossy(&status()).contains(what).then_some(()));
}

#[test]
fn a_restore_waits_for_a_store_that_is_mounted_late() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    let saved = save_and_unmount(&Run::start(dir, 1, "", ""));
    ["h0", "h1"].iter().for_each(|host| fs::remove_dir_all(dir.join(host)).unwrap());
    let run = Run::start(dir, 1, "", "");
    until_status_says(dir, "waiting for the store");
    assert!(fs::read_to_string(dir.join("c0.log")).unwrap().contains("the store is failing"));
    // This fails if anything was written to the bare mount point.
    fs::rename(dir.join("unmounted"), dir.join("store")).unwrap();
    assert_eq!(eventually("a restore", || run.steps_of("restore").pop()), saved);
}

#[test]
fn an_empty_store_takes_no_checkpoint_until_an_operator_gives_the_old_ones_up() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    let run = Run::start(dir, 1, "", "");
    let saved = save_and_unmount(&run);
    eventually("a later step", || run.steps_of("committed").pop().filter(|&step| step > saved));
    output(dir, "checkpoint save --config run.toml", 0);
    until_status_says(dir, "is it mounted?");
    output(dir, "checkpoint save --config run.toml --durable --timeout-s 1", 1);
    assert_eq!(fs::read_dir(dir.join("store")).unwrap().count(), 0);

    output(dir, "checkpoint forget-store --config run.toml", 2);
    output(dir, "checkpoint forget-store --config run.toml --yes", 0);
    output(dir, "checkpoint save --config run.toml --durable", 0);
    output(dir, "checkpoint verify --store store", 0);
    let refusal = output(dir, "checkpoint forget-store --config run.toml --yes", 2);
    assert!(refusal.contains("has not seen the store fail"), "{refusal}");
}

#[test]
fn a_stop_fails_if_the_last_step_is_not_in_the_store() {
    let temp = tempdir().unwrap();
    let mut run = Run::start(temp.path(), 1, "", "");
    let saved = save_and_unmount(&run);
    eventually("a later step", || run.steps_of("committed").pop().filter(|&step| step > saved));
    // With hosts alive, the stop would keep trying for two minutes.
    run.hosts.iter_mut().for_each(|host| host.kill().unwrap());
    let said = output(&run.dir, "stop --config run.toml --now --wait", 1);
    assert!(said.contains(&format!("the newest checkpoint there is of step {saved}")), "{said}");
}

#[test]
fn a_changed_manifest_fails_a_live_verify_and_a_start_from_the_store() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    let run = Run::start(dir, 1, "", "");
    eventually("a step commits", || run.steps_of("committed").pop());
    output(dir, "checkpoint save --config run.toml --durable", 0);
    let last_in =
        |dir: PathBuf| fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).max().unwrap();
    let manifest = last_in(last_in(dir.join("store"))).join("manifest.json");
    let text = fs::read_to_string(&manifest).unwrap();
    fs::write(&manifest, text.replace("\"seed\":0", "\"seed\":1")).unwrap();
    let start = "coordinator --config run.toml --name c0 --dir new --from-store store";
    assert!(output(dir, start, 2).contains("checksum is wrong"));
    // This comes last, because the run repairs what it finds.
    assert!(output(dir, "checkpoint verify --config run.toml", 1).contains("checksum is wrong"));
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

fn newest_in_store(dir: &Path) -> u64 {
    let list = output(dir, "checkpoint list --store store --json", 0).parse::<Value>().unwrap();
    list.as_array().unwrap().last().unwrap()["step"].as_u64().unwrap()
}

#[test]
fn a_copied_run_and_a_moved_one_each_use_their_own_store() {
    let temp = tempdir().unwrap();
    let [original, copy, moved] = ["original", "copy", "moved"].map(|name| temp.path().join(name));
    Run::start(&original, 1, "", "--steps 3").finish();
    copy_folder(&original, &copy);
    let start = "coordinator --config run.toml --name c0 --dir c0 --store ../original/store";
    assert!(output(&copy, start, 2).contains("is a copy of"));

    Run::start(&copy, 1, "", "--steps 9").finish();
    assert_eq!([&original, &copy].map(|dir| newest_in_store(dir)), [3, 9]);
    fs::rename(&original, &moved).unwrap();
    Run::start(&moved, 1, "", "--steps 5").finish();
    assert_eq!([&moved, &copy].map(|dir| newest_in_store(dir)), [5, 9]);
    // Without its record, a copy still leaves the store that its log names, which is not the first.
    copy_folder(&moved, &temp.path().join("bare"));
    fs::remove_file(temp.path().join("bare/c0/place.json")).unwrap();
    Run::start(&temp.path().join("bare"), 1, "", "--steps 7").finish();
    assert_eq!([&moved, &temp.path().join("bare")].map(|dir| newest_in_store(dir)), [5, 7]);
    // The file's relative store is beside the file, wherever a command is run.
    output(temp.path(), "checkpoint export out --config moved/run.toml --step 5", 0);
}

/// A held run whose step is in the store, and that step's folder there.
fn held_and_saved(dir: &Path) -> (Run, PathBuf) {
    let run = Run::start(dir, 1, "--set timeouts.final_save_s=20", "");
    eventually("a step commits", || run.steps_of("committed").pop());
    output(dir, "hold --config run.toml --wait", 0);
    let step = output(dir, "checkpoint save --config run.toml --durable", 0);
    let of_run = fs::read_dir(dir.join("store")).unwrap().next().unwrap().unwrap().path();
    (run, of_run.join(format!("step-{:0>12}", step.trim())))
}

#[test]
fn a_held_run_notices_what_its_store_has_lost() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    let (_run, saved) = held_and_saved(dir);
    fs::remove_dir_all(dir.join("store")).unwrap();
    fs::create_dir(dir.join("store")).unwrap();
    output(dir, "checkpoint forget-store --config run.toml --yes", 0);
    output(dir, "checkpoint save --config run.toml --durable", 0);
    output(dir, "checkpoint verify --store store", 0);

    fs::write(saved.join("manifest.json"), "{").unwrap();
    output(dir, "checkpoint save --config run.toml --durable", 0);
    output(dir, "checkpoint verify --store store", 0);

    let shard = fs::read_dir(&saved).unwrap().map(|it| it.unwrap().path()).max().unwrap();
    fs::remove_file(shard).unwrap();
    output(dir, "stop --config run.toml --wait", 0);
    output(dir, "checkpoint verify --store store", 0);
}

#[test]
fn a_stop_sweeps_a_manifest_whose_write_was_delayed() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    let (run, saved) = held_and_saved(dir);
    let manifest = fs::read(saved.join("manifest.json")).unwrap();
    for _ in 0..2 {
        let step = run.steps_of("committed").pop();
        output(dir, "resume --config run.toml", 0);
        eventually("a later step", || (run.steps_of("committed").pop() > step).then_some(()));
        output(dir, "hold --config run.toml --wait", 0);
        output(dir, "checkpoint save --config run.toml --durable", 0);
    }
    eventually("the last sweep is over", || (!saved.exists()).then_some(()));
    fs::create_dir(&saved).unwrap();
    fs::write(saved.join("manifest.json"), manifest).unwrap();
    output(dir, "stop --config run.toml --wait", 0);
    assert!(!saved.exists());
}

#[test]
fn no_command_passes_over_what_it_cannot_read() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    let (run, older) = held_and_saved(dir);
    let step = newest_in_store(dir);
    output(dir, &format!("checkpoint pin {step} --config run.toml"), 0);
    let listed = output(dir, "checkpoint list --store store --json", 0).parse::<Value>().unwrap();
    assert_eq!(listed[0]["pinned"], Value::Null);

    fs::rename(dir.join("store"), dir.join("unmounted")).unwrap();
    assert!(output(dir, "checkpoint verify --config run.toml", 1).contains("cannot use"));
    fs::rename(dir.join("unmounted"), dir.join("store")).unwrap();

    output(dir, "resume --config run.toml", 0);
    eventually("a later step", || run.steps_of("committed").pop().filter(|&it| it > step));
    output(dir, "stop --config run.toml --wait", 0);
    let newest = older.with_file_name(format!("step-{:012}", newest_in_store(dir)));
    fs::write(newest.join("manifest.json"), "{").unwrap();
    assert!(output(dir, "checkpoint export out --store store", 2).contains("cannot be read"));
    output(dir, "checkpoint list --store store", 1);
    output(dir, &format!("checkpoint export out --store store --step {step}"), 0);
}

#[test]
fn flags_that_ask_for_another_origin_are_refused() {
    let temp = tempdir().unwrap();
    let [parent, child] = ["parent", "child"].map(|name| temp.path().join(name));
    Run::start(&parent, 1, "", "--steps 2").finish();
    Run::start(&parent, 1, "", "--steps 4").finish();
    Run::start(&child, 1, "--from-store ../parent/store", "--steps 5").finish();
    let start = "coordinator --config run.toml --name c0 --dir c0 --from-store";
    for flags in ["../parent/store --from-step 2", "../parent/store --from-run other", "store"] {
        assert!(output(&child, &format!("{start} {flags}"), 2).contains("starts from step 4"));
    }
    assert!(output(&parent, &format!("{start} ../child/store"), 2).contains("did not start from"));

    let mut cluster = Cluster::new();
    cluster.start_with("c0", &format!("--from-store {}", parent.join("store").display()));
    cluster.start(&["c1", "c2"]);
    assert!(cluster.refusal("init").contains("c1 has no --from-store"));

    let (mut cluster, store) = (Cluster::new(), parent.join("store"));
    for (name, flag) in COORDINATORS.into_iter().zip(["", "--weights-only", ""]) {
        cluster.start_with(name, &format!("--from-store {} {flag}", store.display()));
    }
    assert!(cluster.refusal("init").contains("c1 would take only the weights"));
}

#[test]
fn flags_that_no_longer_name_the_step_ask_for_the_newest() {
    let temp = tempdir().unwrap();
    let [parent, child] = ["parent", "child"].map(|name| temp.path().join(name));
    Run::start(&parent, 1, "", "--steps 2").finish();
    Run::start(&parent, 1, "", "--steps 4").finish();
    Run::start(&child, 1, "--from-store ../parent/store --from-step 2", "--steps 3").finish();
    let start = "coordinator --config run.toml --name c0 --dir c0 --from-store ../parent/store";
    // A coordinator that accepted the flags would otherwise run for ever.
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let start = format!("{start} --listen {}", taken.local_addr().unwrap());
    assert!(output(&child, &start, 2).contains("starts from step 2"));
}

#[test]
fn a_coordinator_keeps_the_origin_that_init_has_found_before_any_log_has_it() {
    let parent = tempdir().unwrap();
    Run::start(parent.path(), 1, "", "--steps 2").finish();
    let from = format!("--from-store {}", parent.path().join("store").display());
    let mut cluster = Cluster::new();
    COORDINATORS.iter().for_each(|name| cluster.start_with(name, &from));
    // Nobody is elected, because `init` gets no further than c0.
    cluster.until("they wait", |status| status.has_no_log);
    eventually("c1 has its folder", || cluster.path("c1/origin.json").exists().then_some(()));
    fs::create_dir(cluster.path("c1/begun.json")).unwrap();
    eventually("c0 has the run's id", || {
        cluster.try_run("init --timeout-s 1");
        cluster.log_of("c0").contains("an operator begins").then_some(())
    });
    cluster.kill(&["c0"]);
    cluster.start(&["c0"]);
    fs::remove_dir(cluster.path("c1/begun.json")).unwrap();
    // This compares the coordinators' origins.
    cluster.run("init");
}

#[test]
fn a_copy_made_of_hard_links_leaves_the_originals_log_alone() {
    let temp = tempdir().unwrap();
    let [original, copy] = ["original", "copy"].map(|name| temp.path().join(name));
    Run::start(&original, 1, "", "--steps 3").finish();
    assert!(Command::new("cp").arg("-al").args([&original, &copy]).status().unwrap().success());
    Run::start(&copy, 1, "", "--steps 9").finish();
    Run::start(&original, 1, "", "--steps 5").finish();
    assert_eq!([&original, &copy].map(|dir| newest_in_store(dir)), [5, 9]);
}

#[test]
fn without_a_live_host_the_command_itself_looks_at_the_store() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    let (mut run, saved) = held_and_saved(dir);
    run.hosts.iter_mut().for_each(|host| host.kill().unwrap());
    eventually("the hosts are down", || {
        let status = spareline(dir, "status --config run.toml --hosts --json").output().unwrap();
        let status: Value = serde_json::from_slice(&status.stdout).ok()?;
        status["hosts"].as_array()?.iter().all(|it| it["condition"] == "down").then_some(())
    });
    fs::rename(&saved, dir.join("lost")).unwrap();
    for command in ["checkpoint save --durable", "stop --wait"] {
        let said = output(dir, &format!("{command} --config run.toml"), 1);
        assert!(said.contains("does not find it there"), "{said}");
    }
    fs::rename(dir.join("lost"), &saved).unwrap();
    fs::rename(dir.join("store"), dir.join("lost")).unwrap();
    for command in ["checkpoint save --durable", "stop --wait"] {
        let said = output(dir, &format!("{command} --config run.toml"), 1);
        assert!(said.contains("neither a host nor this command"), "{said}");
    }
    fs::rename(dir.join("lost"), dir.join("store")).unwrap();
    output(dir, "stop --config run.toml --wait", 0);
}

#[test]
fn a_checkpoint_that_leaves_the_disks_during_a_verify_is_still_judged_in_the_store() {
    let temp = tempdir().unwrap();
    let dir = temp.path();
    let (run, saved) = held_and_saved(dir);
    let step = newest_in_store(dir);
    output(dir, &format!("checkpoint pin {step} --config run.toml"), 0);
    // The command reads a copy of the store, whose manifest is a pipe that holds it up.
    let view = dir.join("view");
    fs::create_dir(&view).unwrap();
    fs::copy(dir.join("run.toml"), view.join("run.toml")).unwrap();
    copy_folder(&dir.join("store"), &view.join("store"));
    let manifest = view.join(saved.strip_prefix(dir).unwrap()).join("manifest.json");
    fs::remove_file(&manifest).unwrap();
    assert!(Command::new("mkfifo").arg(&manifest).status().unwrap().success());
    let mut verify = spareline(&view, "checkpoint verify --config run.toml");
    let mut verify = verify.stdout(Stdio::null()).spawn().unwrap();

    eventually("it leaves the disks", || {
        let step = run.steps_of("committed").pop();
        output(dir, "resume --config run.toml", 0);
        eventually("a later step", || (run.steps_of("committed").pop() > step).then_some(()));
        output(dir, "hold --config run.toml --wait", 0);
        output(dir, "checkpoint save --config run.toml --durable", 0);
        let listed = output(dir, "checkpoint list --config run.toml --json", 0);
        (listed.parse::<Value>().unwrap()[0]["tiers"][0] == "store").then_some(())
    });
    let _writer = File::options().read(true).write(true).open(&manifest).unwrap();
    assert_eq!(verify.wait().unwrap().code(), Some(1));
}
