//! Rewinding, resizing and pinning, with real processes.

use std::{fs, path::PathBuf, thread, time::Duration};

use rustix::process::Signal;
use spareline_protocol::Step;

use crate::{
    cluster::{COORDINATORS, Cluster},
    command::eventually,
};

#[test]
fn a_run_that_was_rewound_and_resized_equals_the_replay_of_its_log() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let config = config
        .replace("checkpoint_every_steps = 20", "checkpoint_every_steps = 0\nstore = 'store'");
    fs::write(cluster.path("run.toml"), &config).unwrap();
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2", "h3"]);
    cluster.run("init");
    let [good, bad] = [(); 2].map(|()| {
        cluster.until_whole();
        cluster.run("checkpoint save --durable").trim().to_owned()
    });
    cluster.run(&format!("checkpoint pin {good}"));
    assert!(cluster.refusal("rewind --to 99999").contains("no checkpoint of step 99999"));
    assert!(cluster.refusal("resize --groups 1").contains("min_groups is 2"));
    assert!(cluster.refusal("resize --groups 1000000").contains("has hosts for 4 groups"));
    assert!(cluster.refusal("resume --new-settings").contains("only after the run has stopped"));
    assert_eq!(cluster.until_whole().plan_events, []);

    // While the run is held, the store's newest checkpoint has the abandoned weights.
    cluster.run("hold --wait");
    cluster.run(&format!("rewind --to {good} --wait"));
    let is_marked = |line: &str| line.contains(&format!(" {bad} ")) && line.contains("abandoned");
    assert!(cluster.run("checkpoint list --store store").lines().any(is_marked));
    let exported = cluster.try_run("checkpoint export out --store store").stderr;
    assert!(String::from_utf8_lossy(&exported).contains(&format!("step {good}")));

    assert_eq!(cluster.run("checkpoint save --durable").trim(), good);
    cluster.run("resume --wait");
    cluster.run("resize --groups 4 --wait");
    cluster.until_whole();
    cluster.run("resize --groups 2 --wait");
    cluster.until("two hosts are spares", |it| it.current && it.host_counts.spare == 2);
    cluster.until_whole();
    eventually("the metrics say so", || {
        let leader = cluster.until("there is a leader", |status| status.current).leader?;
        let (_, metrics) = cluster.get(&leader, "/metrics")?;
        metrics.contains("spareline_resizes_total{run=\"test\"} 2").then_some(())
    });

    cluster.kill(&COORDINATORS);
    fs::write(cluster.path("run.toml"), config.replace("min_groups = 2", "min_groups = 1"))
        .unwrap();
    cluster.start(&COORDINATORS);
    cluster.until("min_groups is lower", |status| status.current && status.min_groups == 1);
    cluster.run("resize --groups 1 --wait");
    cluster.until_whole();
    assert!(cluster.run("log").contains(&format!("rewinds to the state of step {good}")));
    cluster.audit();
}

#[test]
fn a_default_min_groups_that_follows_a_resize_is_no_other_configuration() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("min_groups = 2\n", "")).unwrap();
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    cluster.run("init");
    for (groups, min_groups) in [(1, 1), (3, 2)] {
        cluster.until_whole();
        cluster.run(&format!("resize --groups {groups} --wait"));
        let status = cluster.until("it follows", |it| it.current && it.min_groups == min_groups);
        assert!(!status.warnings.concat().contains("another [run] table"), "{:?}", status.warnings);
    }
    cluster.audit();
}

#[test]
fn a_coordinator_that_was_replaced_after_a_resize_can_restart() {
    let mut cluster = Cluster::new();
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2", "h3"]);
    cluster.run("init");
    cluster.until_whole();
    cluster.run("resize --groups 4 --wait");
    let step = cluster.until_whole().step;

    cluster.kill(&["c2"]);
    fs::remove_dir_all(cluster.path("c2")).unwrap();
    cluster.start(&["c2"]);
    eventually("the replacement has caught up", || {
        cluster.get("c2", "/readyz").filter(|(code, _)| *code == 200)
    });
    let step = cluster.until("training goes on", |status| status.step.0 > step.0 + 5).step;

    cluster.kill(&COORDINATORS);
    cluster.start(&COORDINATORS);
    cluster.until("training resumes", |status| status.current && status.step.0 > step.0 + 5);
    assert_eq!(cluster.until_whole().groups, 4);
    cluster.audit();
}

#[test]
fn a_hold_cancels_a_rewind_that_waits_for_its_target() {
    let (cluster, hosts) = (Cluster::training_without_deadlines(), ["h0", "h1", "h2"]);
    let targets = [(); 2].map(|()| {
        cluster.run("hold --wait");
        let step: u64 = cluster.run("checkpoint save").trim().parse().unwrap();
        cluster.run(&format!("checkpoint pin {step}"));
        cluster.run("resume");
        cluster.until("it has trained on", |status| status.step.0 > step);
        step
    });
    hosts.iter().for_each(|host| cluster.signal(host, Signal::STOP));
    let start = |step| cluster.command(&format!("rewind --to {step}")).spawn().unwrap();
    let mut rewinds = targets.map(start);
    eventually("one is refused because the other waits", || {
        rewinds.iter_mut().find_map(|it| it.try_wait().unwrap())
    });
    cluster.run("hold");
    hosts.iter().for_each(|host| cluster.signal(host, Signal::CONT));
    assert_eq!(rewinds.map(|mut it| it.wait().unwrap().success()), [false; 2]);
    assert_eq!(cluster.until("there is a leader", |status| status.current).plan_events, []);
}

#[test]
fn a_rewind_to_a_checkpoint_that_cannot_be_read_is_refused_and_deletes_nothing() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    let config = config.replace("every_steps = 20", "every_steps = 5\nstore = 'store'");
    fs::write(cluster.path("run.toml"), config).unwrap();
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    cluster.run("init");
    cluster.until_whole();
    cluster.run("hold --wait");
    let step: u64 = cluster.run("checkpoint save --durable").trim().parse().unwrap();
    cluster.run(&format!("checkpoint pin {step}"));
    cluster.run("resume");
    cluster.until("newer checkpoints replace it on the disks", |status| status.step.0 > step + 15);
    let files = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let run = cluster.until_whole().run_id.unwrap();
    eventually("it is only in the store", || {
        let mut shards = ["h0", "h1", "h2"]
            .into_iter()
            .flat_map(|host| files(cluster.path(&format!("{host}/shards/{run}"))));
        shards.all(|it| !it.to_string_lossy().contains(&format!("step-{step}."))).then_some(())
    });
    let shard = files(cluster.path(&format!("store/{run}/step-{step:012}"))).max().unwrap();
    let bytes = fs::read(&shard).unwrap();
    fs::write(&shard, vec![0; bytes.len()]).unwrap();

    let rewind = format!("rewind --to {step}");
    assert!(cluster.refusal(&rewind).contains("so the run stays as it is"));
    assert_eq!(cluster.until_whole().plan_events, []);
    eventually("the checkpoint is labelled", || {
        cluster.run("checkpoint list").contains("(pinned) (a read from the store").then_some(())
    });
    cluster.run("stop --wait");
    assert!(cluster.refusal(&rewind).contains("has the wrong checksum"));

    fs::write(&shard, bytes).unwrap();
    let hosts = ["h0", "h1", "h2"];
    hosts.iter().for_each(|host| _ = cluster.exit_code(host));
    cluster.run("resume");
    cluster.start(&hosts);
    cluster.until_whole();
    cluster.run(&rewind);
    assert_eq!(cluster.until_whole().plan_events.len(), 1);
    cluster.audit();
}

#[test]
fn only_a_job_that_starts_again_as_a_whole_changes_the_last_step() {
    let (mut cluster, hosts) = (Cluster::new(), ["h0", "h1", "h2"]);
    cluster.start(&COORDINATORS);
    hosts.iter().for_each(|name| cluster.start_with(name, "--steps 100000"));
    cluster.run("init");
    cluster.until_whole();
    for steps in [2, 200_000] {
        cluster.start_with("h3", &format!("--steps {steps}"));
        assert_eq!(cluster.exit_code("h3"), Some(2));
        assert!(cluster.log_of("h3").contains(&format!("ends after {steps} steps")));
    }
    assert_eq!(cluster.until_whole().last_step, Some(Step(100_000)));

    cluster.kill(&hosts);
    hosts.iter().for_each(|name| cluster.start_with(name, "--steps 50000"));
    cluster.until("the new last step holds", |status| status.last_step == Some(Step(50_000)));
    cluster.until_whole();
}

#[test]
fn the_store_knows_of_a_rewind_without_hosts_and_vetoes_a_log_that_lacks_it() {
    let (mut cluster, hosts) = (Cluster::new(), ["h0", "h1", "h2"]);
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("steps = 20", "steps = 0\nstore = 'store'"))
        .unwrap();
    cluster.start(&[&COORDINATORS[..], &hosts].concat());
    cluster.run("init");
    cluster.until_whole();
    let good = cluster.run("checkpoint save --durable").trim().to_owned();
    cluster.until_whole();
    cluster.run("stop --wait");
    hosts.iter().for_each(|name| _ = cluster.exit_code(name));
    let copy_logs = |cluster: &mut Cluster, from: &str, to: &str| {
        cluster.kill(&COORDINATORS);
        cluster.copy_logs(&COORDINATORS, from, to);
        cluster.start(&COORDINATORS);
    };
    copy_logs(&mut cluster, "log.redb", "old");
    cluster.until("a leader is back", |status| status.current);

    cluster.run(&format!("rewind --to {good}"));
    let exported = cluster.try_run("checkpoint export out --store store").stderr;
    assert!(String::from_utf8_lossy(&exported).contains(&format!("step {good} ")));

    copy_logs(&mut cluster, "old", "log.redb");
    cluster.until("the store vetoes", |status| status.summary.contains("the store"));
    eventually("the loss is accepted", || {
        cluster.try_run("accept-loss --yes").status.success().then_some(())
    });
    eventually("the store has forgotten the rewind too", || {
        (!cluster.run("checkpoint list --store store").contains("abandoned")).then_some(())
    });
}

#[test]
fn export_does_not_guess_which_checkpoints_are_abandoned() {
    let mut cluster = Cluster::new();
    let config = fs::read_to_string(cluster.path("run.toml")).unwrap();
    fs::write(cluster.path("run.toml"), config.replace("steps = 20", "steps = 0\nstore = 'store'"))
        .unwrap();
    cluster.start(&["c0", "c1", "c2", "h0", "h1", "h2"]);
    cluster.run("init");
    let run = cluster.until_whole().run_id.unwrap();
    let good = cluster.run("checkpoint save --durable").trim().to_owned();
    cluster.until_whole();
    cluster.run("stop --wait");
    cluster.run(&format!("rewind --to {good}"));
    cluster.kill(&COORDINATORS);

    let files = fs::read_dir(cluster.path(&format!("store/{run}"))).unwrap();
    let files = files.map(|file| file.unwrap().path());
    let revised = files.filter(|file| file.to_string_lossy().ends_with(".run.json"));
    revised.for_each(|file| fs::write(file, "{").unwrap());
    assert!(cluster.refusal("checkpoint export out --store store").contains("run.json"));
    cluster.run(&format!("checkpoint export out --store store --step {good}"));
}

#[test]
fn a_rewind_that_nobody_can_verify_needs_the_operators_word() {
    let (mut cluster, hosts) = (Cluster::training(), ["h0", "h1", "h2"]);
    cluster.run("stop --wait");
    hosts.iter().for_each(|name| _ = cluster.exit_code(name));
    let step = cluster.until("it has stopped", |status| status.current).step;
    let rewind = format!("rewind --to {step}");
    assert!(cluster.refusal(&rewind).contains("cannot be read without a host"));
    cluster.run("resume");
    assert!(cluster.refusal(&rewind).contains("cannot be read without a host"));
    assert_eq!(cluster.until("it answers", |status| status.current).plan_events, []);

    cluster.run(&format!("{rewind} --unverified"));
    cluster.start(&hosts);
    assert_eq!(cluster.until_whole().plan_events.len(), 1);
}

#[test]
fn a_second_rewind_is_not_dropped_on_the_word_of_a_coordinator_that_missed_the_first() {
    let mut cluster = Cluster::training();
    cluster.run("hold --wait");
    let rewind = format!("rewind --to {}", cluster.run("checkpoint save").trim());
    cluster.kill(&["c2"]);
    cluster.until("there is a leader", |status| status.current);
    cluster.run(&format!("{rewind} --wait"));
    cluster.kill(&["c0", "c1"]);
    cluster.start(&["c2"]);
    cluster.until("c2 answers", |_| true);

    let mut second = cluster.command(&rewind).spawn().unwrap();
    thread::sleep(Duration::from_millis(300));
    cluster.start(&["c0", "c1"]);
    let has_succeeded = second.wait().unwrap().success();
    let events = cluster.until("a leader is back", |status| status.current).plan_events;
    assert!(!has_succeeded || events.len() == 2, "{events:?}");
}
