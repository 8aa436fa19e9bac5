#!/usr/bin/env python3
"""Reproductions of bugs in storage. Run from the project's root, with its venv on PATH.

    cases.py [NAME...]    no name: all of them
    cases.py --list

Exits 1 if a bug shows, 2 if a case could not be set up, and 0 otherwise. VERBOSE=1 shows every
command, and KEEP=1 keeps the temporary folders.
"""

import json
import re
import shutil
import subprocess
import sys
import time
import traceback

sys.dont_write_bytecode = True

from lab import HERE, PROGRAM, Cluster, Lab, SetupError, need, wait
from safetensors import safe_open

CASES = {}


def case(function):
    """A case returns whether the bug shows, and what it saw."""
    CASES[function.__name__.replace("_", "-")] = function
    return function


def done(result):
    need(result[0] == 0, f"exit {result[0]}: {result[1][-400:]}")
    return result[1]


def export(lab, *where):
    """The exit status, the file's metadata and its tensors."""
    path = lab.dir / f"export-{len(lab.started)}.safetensors"
    status, _ = lab.cli("checkpoint", "export", path, *where)
    if status != 0:
        return status, {}, {}
    with safe_open(path, "np") as file:
        names = file.keys()
        return 0, file.metadata(), {name: file.get_tensor(name) for name in names}


def distance(a, b):
    """The largest difference between two models' weights, whatever their submodule is called."""
    a, b = ({name.split(".", 1)[1]: tensor for name, tensor in each.items()} for each in (a, b))
    return max(float(abs(a[name] - b[name]).max()) for name in a)


def hold(cluster):
    """Holds the run, with its last step in every tier and no job left."""
    cluster.must("hold", "--wait")
    step = int(cluster.must("checkpoint", "save", *(["--durable"] if cluster.store else [])))
    time.sleep(3)
    return step


def faulty_disk(lab, mode, under, sync_ms=0):
    """The variables that preload disk.c, and the file whose existence turns the fault on."""
    shim, flag = lab.dir / "disk.so", lab.dir / "fault"
    built = subprocess.run(["cc", "-shared", "-fPIC", "-w", "-o", shim, HERE / "disk.c", "-ldl"])
    need(built.returncode == 0, "cannot compile disk.c")
    env = {
        "LD_PRELOAD": shim,
        "DISK_MODE": mode,
        "DISK_UNDER": under,
        "DISK_FLAG": flag,
        "DISK_SYNC_MS": sync_ms,
    }
    return {name: str(value) for name, value in env.items()}, flag


def rewound(lab):
    """A stopped run that was rewound, its target, and its latest record in the store."""
    cluster = Cluster(lab, extra="keep_last_checkpoints = 9")
    cluster.up(30)
    cluster.must("stop", "--wait")
    wait(lambda: all(cluster.processes[host].poll() is not None for host in cluster.hosts), 20)
    cluster.must("rewind", "--to", 10)
    need(
        export(lab, "--store", cluster.store)[1].get("spareline.step") == "10", "the control failed"
    )
    records = list(cluster.store.glob("*/term-*run.json"))
    need(records, "found no record of the rewind")
    return cluster, max(records, key=lambda path: path.stat().st_mtime)


def after_blackout(lab, kind):
    return lab.run(
        lab.dir / kind, "--checkpoint-every=10", file="stateful.py", script=[kind, "--die-at=28"]
    )


def pins_lost_with_a_machine(lab, name, domain):
    """The pinned steps of a run on two machines, and those that the loss of one machine's disk destroys."""
    cluster = Cluster(
        lab,
        name=name,
        groups=2,
        ranks=4,
        store=None,
        parameters=800_000,
        extra="pin_checkpoint_every_steps = 10",
    )
    cluster.begin()
    machine = {host: f"m{host[1]}" for host in cluster.hosts}

    def start(hosts):
        for host in hosts:
            cluster.start(
                host,
                flags=[
                    "--domain",
                    domain or machine[host],
                    "--machine",
                    machine[host],
                    "--machine-hosts=4",
                ],
            )

    start(cluster.hosts)
    cluster.reach(60)
    pinned = [each["step"] for each in cluster.listed() if each["pinned"]]

    def unreadable():
        return [
            step
            for step in pinned
            if export(lab, "--config", cluster.config, "--step", step)[0] != 0
        ]

    need(
        len(pinned) > 3 and not unreadable(),
        "the pinned checkpoints cannot be read before the fault",
    )
    lost = [host for host in cluster.hosts if machine[host] == "m0"]
    cluster.kill(*lost)
    for host in lost:
        shutil.rmtree(cluster.folder(host))
    start(lost)
    cluster.reach(cluster.step() + 20)
    gone = unreadable()
    cluster.kill(*cluster.processes)
    return pinned, gone


@case
def copied_folder(lab):
    """storage-1: training on in a copy of a run's folder deletes the original's checkpoints."""
    a, b = lab.dir / "a", lab.dir / "b"
    done(lab.run(a, "--checkpoint-every=10", script=["--steps=20"]))
    before = lab.steps_in(a / "store")
    shutil.copytree(a, b, symlinks=True)
    status, _ = lab.run(b, "--new-settings", script=["--steps=120", "--lr=0.1"])
    after, exported = lab.steps_in(a / "store"), export(lab, "--store", a / "store")[1]
    resumed, _ = lab.run(a, script=["--steps=25"], seconds=40)
    return after != before or resumed != 0, (
        f"the copy's run exited {status}; the original's store had steps {before} and has {after}; its "
        f"export is of step {exported.get('spareline.step')}; resuming it exits {resumed} (124: it hangs)"
    )


@case
def copied_cluster(lab):
    """storage-1: the same by hand, although the copy's file names a store of its own."""
    original = Cluster(lab, store="store-a")
    original.up(20)
    original.must("stop", "--wait")
    original.terminate(*original.processes)
    before = lab.steps_in(original.store)
    shutil.copytree(original.store, lab.dir / "store-b")
    copy = Cluster(lab, store="store-b")  # The nodes' folders stand for their copies.
    copy.start(*copy.coordinators, *copy.hosts)
    wait(lambda: copy.newest("store") >= 70, 20)
    after = lab.steps_in(original.store)
    return after != before, f"the original's store had steps {before}, and has {after}"


@case
def moved_folder(lab):
    """storage-1: a run whose folder was renamed trains on, and never reaches its store again."""
    a, b = lab.dir / "a", lab.dir / "b"
    done(lab.run(a, "--set", "timeouts.final_save_s=5", script=["--steps=10"]))
    a.rename(b)
    status, text = lab.run(b, script=["--steps=30"])
    steps, has_trained = lab.steps_in(b / "store"), "step 30/30" in text
    return (
        has_trained and 30 not in steps,
        f"trained to step 30: {has_trained}; exit {status}; its store has {steps}",
    )


@case
def one_machine(lab):
    """storage-2: in one failure domain, both copies of a shard go to one machine."""
    need(
        not pins_lost_with_a_machine(lab, "control", None)[1],
        "the control, with a domain for each machine, failed",
    )
    pinned, gone = pins_lost_with_a_machine(lab, "run", "leaf0")
    return bool(gone), (
        f"one of two machines lost its disk; of the pinned checkpoints {pinned}, {gone} cannot be read "
        "(control: none)"
    )


@case
def emptied_store(lab):
    """storage-3: the runbook's remedy for an emptied store leaves it empty, and says that it is saved."""
    cluster = Cluster(lab, extra="[run.timeouts]\nfinal_save_s = 10")
    cluster.up(20)
    step = hold(cluster)
    shutil.rmtree(cluster.store)
    cluster.store.mkdir()
    forget = ["checkpoint", "forget-store", "--yes"]
    save = ["checkpoint", "save", "--durable", "--timeout-s=10"]
    statuses = [
        cluster.cli(*command)[0] for command in (forget, save, forget, save, ["stop", "--wait"])
    ]
    steps = lab.steps_in(cluster.store)
    return step not in steps and 0 in statuses[3:], (
        f"forget-store, save --durable, both again and stop --wait exit {statuses}; the store has {steps}"
    )


@case
def other_run(lab):
    """storage-4: commands with one run's file act on another run that now has its addresses."""
    old = Cluster(lab, name="old", store="old-store")
    old.up(20)
    old.must("stop", "--wait")
    old.terminate("c0")
    run = lab.listed("--store", old.store)[0]["run"]
    new = Cluster(
        lab,
        name="new",
        store="new-store",
        ports=old.ports,
        extra="seed = 5\npin_checkpoint_every_steps = 10",
    )
    new.up(20)
    status, metadata, _ = export(lab, "--config", old.config)
    is_wrong = status == 0 and metadata["spareline.run"] != run
    unpinned = old.cli("checkpoint", "unpin", 10)[0]
    new.reach(new.step() + 30)
    is_gone = 10 not in lab.steps_in(new.store)
    return is_wrong or is_gone, (
        f"with old.toml, export exits {status} and has the other run's weights: {is_wrong}; "
        f"unpin exits {unpinned}, and the other run's pinned checkpoint is deleted: {is_gone}"
    )


@case
def large_values(lab):
    """storage-5: a checkpoint with 51 MB of bytes in `state` is confirmed, and cannot be read."""
    a = lab.dir / "a"
    status, _ = lab.run(
        a, "--checkpoint-every=0", file="stateful.py", script=["large", "--steps=4"]
    )
    if status != 0:
        return False, f"the run did not say that it had saved (exit {status})"
    verified, exported = (
        lab.cli("checkpoint", "verify", "--store", a / "store")[0],
        export(lab, "--store", a / "store")[0],
    )
    resumed, text = lab.run(a, file="stateful.py", script=["large", "--steps=5"], seconds=80)
    return exported != 0 or resumed != 0, (
        f"the run exits 0, verify {verified}, export {exported} and a resume {resumed}; "
        f"`header too large`: {'header too large' in text}"
    )


@case
def renamed_tensors(lab):
    """storage-6: --from-store into a model with other names trains from random weights."""
    a = lab.dir / "a"
    done(lab.run(a, script=["--steps=60"]))
    trained, found = export(lab, "--store", a / "store")[2], {}
    for name in ("net", "backbone"):
        status, _ = lab.run(
            lab.dir / name,
            "--from-store",
            a / "store",
            "--weights-only",
            script=["--steps=1", "--lr=0", f"--attribute={name}"],
        )
        found[name] = (
            status,
            distance(trained, export(lab, "--store", lab.dir / name / "store")[2])
            if status == 0
            else None,
        )
    need(found["net"] == (0, 0), f"the control with the same names gave {found['net']}")
    status, off = found["backbone"]
    return (
        bool(off),
        f"exit {status}; with a rate of 0, the weights differ from the checkpoint's by {off or 0:.3f} (control: 0)",
    )


@case
def ranks_state(lab):
    """storage-7: --from-store gives every rank the last rank's `state`, even in the same layout."""
    shape = ["--groups=1", "--hosts-per-group=2"]
    status, text = lab.run(
        lab.dir / "a", *shape, file="sharded.py", script=["--steps=10", "--out", lab.dir / "a"]
    )
    need(status == 0, text[-400:])
    status, _ = lab.run(
        lab.dir / "b",
        *shape,
        "--from-store",
        lab.dir / "a/store",
        file="sharded.py",
        script=["--steps=11", "--out", lab.dir / "b"],
    )
    if status != 0:
        return False, f"the new run was refused (exit {status})"

    def read(run, step, key):
        return [json.loads((lab.dir / f"{run}.{r}.json").read_text())[step][key] for r in (0, 1)]

    saved, taken = read("a", "10", "after"), read("b", "11", "before")
    origins = [saved.index(each) if each in saved else None for each in taken]
    return origins != [
        0,
        1,
    ], f"exit 0; ranks 0 and 1 start with the average that ranks {origins} had saved"


@case
def ignored_origin(lab):
    """storage-8: `spareline run --from-store` is ignored if an earlier attempt has made the folder."""
    a, b = lab.dir / "a", lab.dir / "b"
    done(lab.run(a, "--checkpoint-every=30", script=["--steps=60"]))
    wanted = export(lab, "--store", a / "store", "--step=30")[2]
    flags = ["--from-store", a / "store", "--weights-only"]
    need(lab.run(b, *flags, script=["--no-such-flag"])[0] != 0, "the script should fail")
    status, _ = lab.run(b, *flags, "--from-step=30", script=["--steps=1", "--lr=0"])
    if status != 0:
        return False, f"refused (exit {status})"
    step = lab.listed("--store", b / "store")[0]["origin"]["step"]
    off = distance(wanted, export(lab, "--store", b / "store")[2])
    return (
        off > 0,
        f"--from-step 30 exits 0, and the run began from step {step}; its weights differ by {off:.3f}",
    )


@case
def remembered_origin(lab):
    """storage-8: a coordinator that is restarted with another --from-step before `init` keeps the first."""
    old = Cluster(lab)
    old.up(20)
    old.must("stop", "--wait")
    steps = lab.steps_in(old.store)
    new = Cluster(lab, name="new", store="new-store")
    new.start("c0", flags=["--from-store", old.store])
    need(wait(new.status, 20), "the coordinator does not answer")
    new.terminate("c0")
    new.start("c0", flags=["--from-store", old.store, "--from-step", steps[-2]])
    time.sleep(2)
    if new.processes["c0"].poll() is not None:
        return False, "the coordinator refused the other step"
    new.must("init")
    new.start(*new.hosts)
    new.reach(1)
    step = lab.listed("--store", new.store)[0]["origin"]["step"]
    return step != steps[-2], f"with --from-step {steps[-2]}, the run began from step {step}"


@case
def forgotten_origin(lab):
    """storage-8: if one coordinator lacks --from-store, the run may begin from random weights."""
    old = Cluster(lab)
    old.up(20)
    old.must("stop", "--wait")
    for attempt in range(1, 13):
        new = Cluster(lab, name=f"new{attempt}", store=f"store{attempt}", coordinators=3)
        new.start("c0", "c1", flags=["--from-store", old.store])
        new.start("c2")
        if new.cli("init", "--timeout-s=15")[0] != 0:
            return False, "`init` refused"
        new.start(*new.hosts)
        new.reach(1)
        if lab.listed("--store", new.store)[0]["origin"] is None:
            return (
                True,
                f"in attempt {attempt}, the run trains without its origin; warnings: {new.status()['warnings']}",
            )
        new.kill(*new.processes)
    return False, "12 runs began from the checkpoint"


@case
def verify_unread(lab):
    """storage-9: `verify` exits 0 for checkpoints that only a store had which no longer exists."""
    cluster = Cluster(lab, extra="pin_checkpoint_every_steps = 10")
    cluster.up(40)
    hold(cluster)
    need(cluster.cli("checkpoint", "verify")[0] == 0, "the control failed")
    shutil.rmtree(cluster.store)
    status, text = cluster.cli("checkpoint", "verify", "--step=10")
    return status == 0, f"exit {status}: {text.splitlines()[0]}"


@case
def verify_replaced(lab):
    """storage-9: `verify` passes a damaged checkpoint that leaves the disks while it runs."""
    cluster = Cluster(lab, extra="pin_checkpoint_every_steps = 10")
    cluster.up(20)
    hold(cluster)
    shard = next(cluster.store.glob(f"*/step-{20:012}/*.safetensors"))
    shard.write_bytes(shard.read_bytes()[:-1] + b"?")
    verify = ["checkpoint", "verify", "--step=20", "--config", cluster.config]
    need(lab.cli(*verify)[0] == 1, "the control failed")
    # For this command alone, the store is slow enough for the run to save two more checkpoints.
    env, flag = faulty_disk(lab, "hung", cluster.store)
    flag.touch()
    slow = lab.spawn("verify", PROGRAM, *verify, env=env)
    time.sleep(1)
    cluster.must("resume")
    cluster.reach(50)
    flag.unlink()
    status, text = slow.wait(30), lab.log("verify").strip()
    need(20 in lab.steps_in(cluster.store), "the pinned checkpoint has left the store")
    return status == 0, f"pinned and damaged; exit {status} (control: 1): {text.splitlines()[0]}"


@case
def export_older(lab):
    """storage-10: if the newest manifest cannot be read, `export` writes an older checkpoint and exits 0."""
    cluster = Cluster(lab)
    cluster.up(20)
    cluster.must("stop", "--wait")
    newest = lab.steps_in(cluster.store)[-1]
    manifest = next(cluster.store.glob(f"*/step-{newest:012}/manifest.json"))
    manifest.write_bytes(manifest.read_bytes()[:-5])
    status, metadata, _ = export(lab, "--store", cluster.store)
    return (
        status == 0,
        f"the run stopped at step {newest}; export exits {status} with step {metadata.get('spareline.step')}",
    )


@case
def record_bit(lab):
    """storage-11: one flipped bit in the run's record makes `export` give abandoned weights."""
    cluster, record = rewound(lab)
    cluster.terminate("c0")
    sound = record.read_bytes()
    need(b'"to":10' in sound, f"the record has another form: {sound}")
    record.write_bytes(sound.replace(b'"to":10', b'"to":30'))
    status, metadata, _ = export(lab, "--store", cluster.store)
    verified, step = (
        lab.cli("checkpoint", "verify", "--store", cluster.store)[0],
        metadata.get("spareline.step"),
    )
    return (
        status == 0 and step != "10",
        f"rewound to step 10; export exits {status} with step {step}; verify exits {verified}",
    )


@case
def record_wedge(lab):
    """storage-11: one flipped bit in the run's record stops a sound run for good."""
    cluster, record = rewound(lab)
    cluster.start(*cluster.hosts)
    cluster.reach(cluster.step() + 10)
    sound = record.read_bytes()
    # The first digit of the term in which a clear bit can be set.
    digit = re.search(rb'"term":\d*?([02468])', sound)
    need(digit, f"the record has another form: {sound}")
    record.write_bytes(sound[: digit.start(1)] + bytes([digit[1][0] | 1]) + sound[digit.end(1) :])
    time.sleep(10)
    step = cluster.step()
    trains = wait(lambda: cluster.step() > step + 3, 30)
    status = cluster.status()
    return not trains, f"{status.get('state')}: {status.get('summary')}"


@case
def private_prefix(lab):
    """storage-12: `export` leaves out the weights of a submodule that is called `optimizer`."""
    status, _ = lab.run(lab.dir / "a", script=["--steps=3", "--attribute=optimizer"])
    if status != 0:
        return False, f"the script was refused (exit {status})"
    status, _, tensors = export(lab, "--store", lab.dir / "a/store")
    return status == 0 and len(
        tensors
    ) != 4, f"export exits {status} with {len(tensors)} of the model's 4 tensors"


@case
def optimizer_numbers(lab):
    """storage-12: `export --optimizer` leaves out the optimizer's entries that are no tensors."""
    done(lab.run(lab.dir / "a", file="stateful.py", script=["contiguous", "--steps=3"]))
    status, metadata, tensors = export(lab, "--store", lab.dir / "a/store", "--optimizer")
    need(
        status != 0 or "optimizer.0.weight.variance" in tensors,
        "the export lacks the optimizer's tensors",
    )
    has_step = "optimizer.0.weight.step" in tensors or any(
        "optimizer.0.weight" in text for text in metadata.values()
    )
    return (
        status == 0 and not has_step,
        f"export exits {status}; it has the optimizer's count of steps: {has_step}",
    )


@case
def late_manifest(lab):
    """storage-13: a write that arrives late lists a deleted checkpoint as complete again."""
    cluster = Cluster(lab, every=20, extra="[run.timeouts]\nshard_transfer_s = 1")
    cluster.begin()
    run = next(cluster.store.iterdir())
    env, flag = faulty_disk(lab, "hung", run / f"step-{20:012}/manifest.json#")
    flag.touch()
    # The first host to join writes the manifests.
    cluster.start(cluster.hosts[0], env=env)
    need(wait(lambda: cluster.step() > 0, 30), "no step has committed")
    cluster.start(*cluster.hosts[1:])
    cluster.reach(100)
    hold(cluster)
    need(20 not in lab.steps_in(cluster.store), "step 20 was not retired")
    flag.unlink()
    time.sleep(2)
    cluster.must("stop", "--wait")
    steps, status = (
        lab.steps_in(cluster.store),
        lab.cli("checkpoint", "verify", "--store", cluster.store)[0],
    )
    return (
        status != 0,
        f"after a clean stop, the store lists {steps} as complete, and verify exits {status}",
    )


@case
def export_mode(lab):
    """storage-14: `export` makes the weights readable by everyone, whatever the umask is."""
    cluster = Cluster(lab)
    cluster.up(10)
    cluster.must("stop", "--wait")
    done(
        lab.call(
            "sh",
            "-c",
            'umask 077; exec "$@"',
            "sh",
            PROGRAM,
            "checkpoint",
            "export",
            "model.safetensors",
            "--store",
            cluster.store,
        )
    )
    mode = (lab.dir / "model.safetensors").stat().st_mode & 0o777
    return mode & 0o077 != 0, f"with a umask of 077, the file has the mode {mode:o}"


@case
def slow_store(lab):
    """storage-15: a slow store gets the hosts that upload to it evicted, and pauses the run."""
    seen = {}
    # A shard of under 1 MiB is uploaded in one piece, which is the control.
    for name, parameters in (("control", 100_000), ("run", 1_000_000)):
        cluster = Cluster(
            lab,
            name=name,
            groups=3,
            every=30,
            parameters=parameters,
            store=f"{name}-store",
            extra="min_groups = 3",
        )
        env, flag = faulty_disk(lab, "slow", cluster.store, sync_ms=20_000)
        cluster.up(30, env=env)
        before, longest, end = cluster.status(), 0, time.time() + (15 if name == "control" else 50)
        flag.touch()
        while time.time() < end:
            status = cluster.status()
            longest = max(longest, status.get("since_commit_s") or 0)
            time.sleep(0.5)
        flag.unlink()
        seen[name] = longest, status["generation"] - before["generation"]
        cluster.kill(*cluster.processes)
    need(seen["control"][0] < 5, f"the control stalled: {seen['control']}")
    return seen["run"][0] > 10, (
        f"with 20 s for an fsync in the store, no step commits for {seen['run'][0]:.0f} s "
        f"(control: {seen['control'][0]:.1f} s)"
    )


@case
def sluggish_store(lab):
    """storage-15: a store that takes 1 s for an fsync gets healthy hosts evicted at most checkpoints."""
    cluster = Cluster(lab, groups=3, every=40, parameters=1_000_000)
    env, flag = faulty_disk(lab, "slow", cluster.store, sync_ms=1000)
    cluster.up(40, env=env)

    def evictions():
        return cluster.must("log").count("no heartbeat")

    before = evictions()
    time.sleep(15)
    control = evictions() - before
    flag.touch()
    time.sleep(30)
    count = evictions() - before - control
    return (
        count >= 3 + 2 * control,
        f"{count} evictions for `no heartbeat` in 30 s (control: {control} in 15 s)",
    )


@case
def hung_store(lab):
    """storage-16: a store whose mount hangs stops the saves to the disks, and restores from them."""
    # The default of 60 s only makes the same thing take longer.
    cluster = Cluster(lab, ranks=2, extra="[run.timeouts]\nshard_transfer_s = 1")
    env, flag = faulty_disk(lab, "hung", cluster.store)
    cluster.up(20, env=env)
    flag.touch()

    def age():
        return cluster.step() - cluster.newest("disks")

    wait(lambda: age() > 150, 50)
    behind, lane = age(), [host for host in cluster.hosts if host.endswith("1")]
    cluster.kill(*lane)
    step = cluster.step()
    cluster.start(*lane, env=env)
    has_restored = wait(lambda: cluster.step() > step + 3, 40)
    summary = cluster.status().get("summary")
    flag.unlink()
    need(
        wait(lambda: cluster.step() > step + 3, 60), "the run does not go on once the store is back"
    )
    return behind > 150 or not has_restored, (
        f"the disks' newest checkpoint is {behind} steps old, with a save due every 10; a restore from the disks "
        f"ends within 40 s: {has_restored} ({summary}); it goes on once the store answers"
    )


@case
def strides(lab):
    """storage-17: optimizer state comes back with other strides, so a restore halts the run."""
    done(after_blackout(lab, "contiguous"))
    status, text = after_blackout(lab, "rotated")
    return (
        "step 27/" in text and status != 0,
        f"exit {status} (control: 0): {text.splitlines()[-3 if status else -1]}",
    )


@case
def numpy_scalars(lab):
    """storage-17: a numpy.float32 in `state` comes back as a float, so a restore halts the run."""
    done(after_blackout(lab, "float"))
    status, text = after_blackout(lab, "numpy")
    return (
        "step 27/" in text and status != 0,
        f"exit {status} (control: 0): {text.splitlines()[-3 if status else -1]}",
    )


@case
def network_folder(lab):
    """storage-18: a PyTorch host refuses its own new folder on NFS or FUSE."""
    env, flag = faulty_disk(lab, "nfs", lab.dir / "a")
    flag.touch()
    lab.env |= env
    done(lab.run(lab.dir / "control", script=["--steps=3"]))
    status, text = lab.run(lab.dir / "a", script=["--steps=3"])
    return (
        status != 0,
        f"exit {status} (control: 0); `not a Spareline node's`: {'not a Spareline node' in text}",
    )


@case
def full_disk(lab):
    """storage-19: PyTorch hosts cannot start, and so cannot restore, on full disks."""
    a = lab.dir / "a"
    done(lab.run(a, "--set", "timeouts.final_save_s=3", script=["--steps=10"]))
    env, flag = faulty_disk(lab, "full", a / "nodes/h")
    flag.touch()
    lab.env |= env
    status, text = lab.run(a, script=["--steps=20"], seconds=90)
    return (
        "step 20/20" not in text,
        f"exit {status}; trained on: {'step 20/20' in text}; ENOSPC: {'Errno 28' in text}",
    )


@case
def other_optimizer(lab):
    """storage-20: --from-store, which is the remedy for another optimizer, halts after its first commit."""
    done(lab.run(lab.dir / "a", script=["--steps=10", "--optimizer=sgd"]))
    status, text = lab.run(
        lab.dir / "b",
        "--from-store",
        lab.dir / "a/store",
        "--weights-only",
        script=["--steps=10", "--optimizer=adamw"],
    )
    return (
        status != 0 and "step 1/" in text,
        f"exit {status}: {text.splitlines()[-3 if status else -1]}",
    )


@case
def pin_then_stop(lab):
    """storage-21: `stop --wait` exits 0 while a pinned checkpoint is only on the hosts' disks."""
    cluster = Cluster(lab, parameters=400_000, every=5, step_ms=50, extra="store_mbit = 4")
    cluster.up(5)
    time.sleep(3)  # An upload takes 10 s, so the store skips the checkpoints of this time.
    hold(cluster)
    steps = [each["step"] for each in cluster.listed() if each["tiers"] == ["disks"]]
    need(steps, "the store has every checkpoint")
    cluster.must("checkpoint", "pin", steps[-1])
    status, _ = cluster.cli("stop", "--wait")
    time.sleep(10)
    stored = lab.steps_in(cluster.store)
    return status == 0 and steps[
        -1
    ] not in stored, f"pinned {steps[-1]}; stop --wait exits {status}; the store has {stored}"


@case
def relative_store(lab):
    """storage-22: with a relative --store, a script that changes its directory saves nothing there."""
    status, text = lab.run(
        lab.dir / "a",
        "--store=checkpoints",
        "--set",
        "timeouts.final_save_s=5",
        script=["--steps=10", "--chdir", lab.dir / "a"],
    )
    steps = lab.steps_in(lab.dir / "checkpoints")
    return "step 10/10" in text and 10 not in steps, f"exit {status}; the store has {steps}"


def main(names):
    if names == ["--list"]:
        for name, function in CASES.items():
            print(f"{name:20} {function.__doc__}")
        return 0
    if unknown := set(names) - set(CASES):
        print(f"there is no case {', '.join(sorted(unknown))}")
        return 2
    verdicts = set()
    for name in names or CASES:
        try:
            with Lab() as lab:
                shows, text = CASES[name](lab)
            verdict = "BUG" if shows else "ok"
        except SetupError as error:
            verdict, text = "NOT SET UP", error
        except Exception:
            verdict, text = "NOT SET UP", traceback.format_exc(limit=-2)
        verdicts.add(verdict)
        print(f"{name}: {verdict}: {text}", flush=True)
    return 1 if "BUG" in verdicts else 2 if "NOT SET UP" in verdicts else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
