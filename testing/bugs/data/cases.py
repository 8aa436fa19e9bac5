#!/usr/bin/env python3
"""Reproductions of bugs in the data, the trainers, the launchers and a job's end.

    cases.py [NAME...]     Run from the project's root, with its venv on PATH. No name runs all.
    cases.py --list

It exits 1 if a defect shows, 0 if none does, and 2 if a case could not be set up.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True

from lab import Lab, NotSetUp, free_port
from slurm import Slurm

CASES = {}


def case(function):
    """A case returns what it saw if the defect shows, and otherwise `None`."""
    CASES[function.__name__.replace("_", "-")] = function
    return function


def need(condition: object, what: str, lab: Lab) -> None:
    if not condition:
        raise NotSetUp(f"{what}: {lab.tail()}")


def hold_after(lab: Lab, step: int) -> None:
    lab.until("the hold was taken", lambda: lab.command("hold", "--after", step).returncode == 0)
    lab.until("the run was held", lambda: lab.status()["state"] == "held")


def saved_weight(lab: Lab, folder: str = "model") -> float | None:
    from safetensors.numpy import load_file

    file = lab.out / folder / "model.safetensors"
    return load_file(file)["weight"].item() if file.exists() else None


@case
def killed_while_saving(lab: Lab):
    """The main process is killed in the code after the loop."""
    status = lab.run("--groups 2", lab.script("plain", steps=20, save="killed"))
    need((lab.out / "fault").exists(), "no process began to save", lab)
    if status == 0 and lab.result() is None:
        return f"exit 0, and the model file is torn: {(lab.out / 'result.json').read_text()!r}"


@case
def second_try_saves_nothing(lab: Lab):
    """The final save fails. The same command is run again, as the launcher's hint says."""
    need(lab.run("--groups 2", lab.script("plain", steps=20, save="raises")), "it exited 0", lab)
    if lab.run("--groups 2", lab.script("plain", steps=20)) == 0 and lab.result() is None:
        return "the second run exits 0, and the code after the loop has never finished"


@case
def hf_second_try_saves_nothing(lab: Lab):
    """The Trainer's final save fails, and the same command is run again."""
    need(lab.run("--groups 2", lab.script("hf", save="raises")), "it exited 0", lab)
    if lab.run("--groups 2", lab.script("hf")) == 0 and saved_weight(lab) is None:
        return "the second run exits 0, and output_dir has no model"


@case
def hf_rewind_keeps_old_model(lab: Lab):
    """A finished run is rewound, and trains to the same last step on other batches."""
    script = lab.script("hf", later_push=[60, 2.0])
    flags = "--groups 2 --min-groups 2 --checkpoint-every 10 --keep-last 9"
    need(lab.run(flags, script) == 0 and saved_weight(lab) == 30, "the first run failed", lab)
    status = lab.run("--rewind-to 10", script)
    final = lab.export()["weight"].item()
    need(status != 0 or final == 50, f"the rewound run ended with the weight {final}", lab)
    if status == 0 and saved_weight(lab) != final:
        return f"exit 0; the run's weight is {final}, and output_dir has the abandoned {saved_weight(lab)}"


@case
def stopped_stream_counts_as_finished(lab: Lab):
    """`spareline stop` long before the end of `epochs=1`. A map-style dataset is the control."""
    for name, data in [
        ("a map-style dataset", {"samples": 10**6}),
        ("a stream", {"stream": 10**6}),
    ]:
        lab.dir = lab.out / name.split()[1]
        job = lab.start("--groups 2", lab.script("plain", epochs=1, **data))
        lab.reach(20)
        lab.must("stop")
        lab.wait(job)
        if result := lab.result():
            return f"with {name}, the code after the loop saved step {result['step']} of 500000"


@case
def broken_host_kills_the_final_save(lab: Lab):
    """One host of three cannot start, which the run tolerates until its end."""
    script = lab.script("plain", steps=100, broken_device="2", save_s=8)
    lab.begin_cluster("groups=2")
    status = lab.wait(lab.launch("a", 3, script))
    need(lab.status()["step"] == 100, "the run did not finish", lab)
    if lab.result() is None:
        return f"all 100 steps ran, and the launcher killed the saving process (exit {status})"


@case
def closed_pipe(lab: Lab):
    """`spareline run ... 2>&1 | tee log`, and Ctrl-C, which also ends tee."""
    pipe = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    job = lab.start("--groups 2 --checkpoint-every 0", lab.script("plain", steps=10**6), **pipe)
    lab.reach(20)
    job.stdout.close()
    job.send_signal(signal.SIGINT)
    status = lab.wait(job)
    export = lab.command("checkpoint", "export", lab.out / "x", "--store", lab.dir / "store")
    if export.returncode != 0:
        return f"exit {status}, and the store has no checkpoint"


@case
def copied_folder_shares_the_store(lab: Lab):
    """A stopped run's folder is copied, and the copy is trained on."""
    flags = "--groups 2 --checkpoint-every 10"
    need(lab.run(flags, lab.script("plain", steps=20)) == 0, "the first run failed", lab)
    original, before = lab.dir, lab.export()["weight"]
    lab.dir = Path(shutil.copytree(original, lab.out / "copy"))
    if lab.run("", lab.script("plain", steps=100, slope=-1)) != 0:
        return None
    kept = lab.command(
        "checkpoint", "export", lab.out / "x", "--store", original / "store", "--step", 20
    )
    seen = ["the original's final checkpoint is deleted from its store"] * (kept.returncode != 0)
    if (lab.export(original / "store")["weight"] != before).any():
        seen.append("its store exports the copy's weights")
    if (lab.export()["weight"] == before).all():
        seen.append("the copy's store exports the weights from before the copy")
    return "exit 0; " + "; ".join(seen) if seen else None


@case
def slurm_resume_that_cannot_start(lab: Lab):
    """A job is stopped by its time limit. In the next job, the script fails at an import."""
    slurm = Slurm(lab)
    job = slurm.submit(lab.script("plain", steps=10**6))
    lab.reach(20)
    job.send_signal(signal.SIGUSR1)
    need(slurm.wait(job) == 0, "the first job failed", lab)
    if slurm.wait(slurm.submit(lab.script("plain", steps=10**6, typo=True))) == 0:
        return "the job exits 0, though every host died of ModuleNotFoundError and no step ran"


@case
def slurm_failed_final_save(lab: Lab):
    """The code after the loop raises, and its launcher exits 1."""
    slurm = Slurm(lab)
    status = slurm.wait(slurm.submit(lab.script("plain", steps=20, save="raises")))
    logs = "".join(file.read_text() for file in lab.dir.glob("logs/*.log"))
    need("No space left" in logs, "no process began to save", lab)
    if status == 0:
        return "the job exits 0, and there is no model"


@case
def slurm_stop_without_the_store(lab: Lab):
    """The store's volume goes away, and then the time limit stops the job."""
    slurm = Slurm(lab)
    job = slurm.submit(lab.script("plain", steps=10**6))
    lab.reach(20)
    (lab.out / "store").rename(lab.out / "unmounted")
    job.send_signal(signal.SIGUSR1)
    status = slurm.wait(job)
    if status == 0 and not list(lab.out.glob("store/**/*manifest*")):
        logs = "".join(file.read_text() for file in lab.dir.glob("logs/n?.log"))
        said = [line for line in logs.splitlines() if "the run stopped, but" in line]
        return f"the job exits 0 with nothing in the store; its launchers said {said[:1]}"


BEST = {
    "eval_strategy": "steps",
    "save_strategy": "steps",
    "eval_steps": 5,
    "save_steps": 5,
    "load_best_model_at_end": True,
    "save_total_limit": 2,
}


@case
def hf_rewind_overwrites_the_best_model(lab: Lab):
    """After a rewind, checkpoint-20 is written again, with a worse model than the recorded best."""
    arguments = BEST | {"max_steps": 40, "save_total_limit": None}
    script = lab.script("hf", best=20, arguments=arguments, later_push=[50, 1.9])
    job = lab.start("--groups 2 --min-groups 2 --checkpoint-every 10 --keep-last 9", script)
    hold_after(lab, 25)
    lab.must("rewind", "--to", 10, "--wait")
    lab.must("resume")
    status, weight = lab.wait(job), saved_weight(lab)
    need(status == 0 and weight is not None, "the run failed", lab)
    result = lab.result()
    # Step 15 has the weight 19.5 after the rewind, and the abandoned step 20 had 20.
    if abs(weight - 20) > 0.6:
        loss = (weight - 20) ** 2
        return f"exit 0; the final model's loss is {loss:.0f}, and best_metric says {result['best_metric']}"


@case
def hf_two_processes_save(lab: Lab):
    """After saving, the script copies output_dir, as push_to_hub reads it."""
    status = lab.run("--groups 3", lab.script("hf", save="publishes", arguments={}))
    savers = (lab.out / "savers").read_text().split()
    if len(savers) > 1:
        return (
            f"exit {status}; {len(savers)} processes ran the code after train(), at the same time"
        )


@case
def hf_from_store_keeps_the_old_schedule(lab: Lab):
    """A new run takes over a finished one's weights, with a linear schedule over other steps."""
    linear = {"lr_scheduler_type": "linear"}
    need(
        lab.run("--groups 2", lab.script("hf", arguments=linear)) == 0, "the first run failed", lab
    )
    before, store, lab.dir = saved_weight(lab), lab.dir / "store", lab.out / "second"
    script = lab.script("hf", folder="second-model", arguments=linear | {"max_steps": 20})
    status = lab.run(f"--groups 2 --seed 1 --from-store {store} --weights-only", script)
    if status == 0 and saved_weight(lab, "second-model") == before:
        log = [it for it in lab.result()["log"] if "loss" in it]
        rates = {it["learning_rate"] for it in log}
        return f"exit 0; 20 steps at the rates {rates} changed nothing; the first loss of 985 is logged as {log[0]['loss']:.0f}"


@case
def lightning_from_store_freezes_the_average(lab: Lab):
    """A new run takes over a run with EMAWeightAveraging, and trains 20 more steps."""
    need(lab.run("--groups 2", lab.script("lightning", ema=1)) == 0, "the first run failed", lab)
    before, store, lab.dir = lab.result()["weight"], lab.dir / "store", lab.out / "second"
    script = lab.script("lightning", ema=1, folder="second-model", arguments={"max_steps": 20})
    status = lab.run(f"--groups 2 --seed 1 --from-store {store} --weights-only", script)
    if status == 0 and lab.result()["weight"] < before + 15:
        return f"exit 0; the final weight is {lab.result()['weight']:.1f}, as it was {before:.1f} before 20 steps of +1"


@case
def lightning_kill_leaves_a_deleted_best(lab: Lab):
    """The main process is killed after a validation whose best checkpoint replaced the earlier."""
    options = {"best": 19, "arguments": {"max_steps": 50, "val_check_interval": 5}}
    script = lab.script("lightning", faults=[["on_train_epoch_end", 20, "SIGKILL"]], **options)
    status = lab.run("--groups 2", script)
    need((lab.out / "fault0").exists() and lab.result(), "the run failed", lab)
    if not Path(best := lab.result()["best"]).exists():
        return f"exit {status}; best_model_path is {Path(best).name}, which does not exist"


@case
def frozen_main_at_the_last_step(lab: Lab):
    """The main process freezes for good after the last commit, and is evicted."""
    job = lab.start("--groups 3", lab.script("hf", faults=[["on_step_end", 30, "SIGSTOP"]]))
    lab.until("the run had stopped", lambda: lab.status()["state"] == "stopped")
    try:
        job.wait(60)
    except subprocess.TimeoutExpired:
        return f"60 s after the run has stopped, the job is still there, and the model is {saved_weight(lab)}"


@case
def late_host_undoes_a_stop(lab: Lab):
    """One machine's host is still starting, as after a crash, when `stop --wait` succeeds."""
    lab.begin_cluster("groups=2")
    (gate := lab.out / "slow-start-c-0").touch()
    launchers = [lab.launch(name, 1, lab.script("plain", steps=10**6)) for name in "abc"]
    lab.reach(20)
    lab.must("stop", "--wait")
    step = lab.status()["step"]
    gate.unlink()
    try:
        launchers[2].wait(45)
    except subprocess.TimeoutExpired:
        status = lab.status()
        return f"stopped at step {step}; 45 s later: {status['state']}, {status['summary']}"


@case
def bad_sample_in_the_warmup_batch(lab: Lab):
    """One damaged sample in a map-style dataset. The control has it further on."""
    flags = "--groups 2 --min-groups 2"
    control = lab.run(flags, lab.script("plain", steps=30, shuffle=False, unreadable=[100]))
    need(control == 0, "the control failed", lab)
    lab.dir = lab.out / "second"
    if status := lab.run(flags, lab.script("plain", steps=30, shuffle=False, unreadable=[3])):
        return f"sample 100 is skipped, but with sample 3 the run cannot start (exit {status})"


@case
def skipped_batch_hides_a_step(lab: Lab):
    """No process fails. Three samples are damaged, and their batches are skipped."""
    script = lab.script("plain", steps=40, shuffle=False, unreadable=[105, 300, 545])
    need(lab.run("--groups 2", script) == 0, "the run failed", lab)
    logged = set(map(int, (lab.out / "logged").read_text().split()))
    if missing := sorted(set(range(1, 41)) - logged):
        return f"`commit and run.is_main` was true in no process for the steps {missing}"


@case
def hf_skipped_batch_loses_an_evaluation(lab: Lab):
    """Group 1's batch for step 15 is damaged. That step is due to be evaluated and saved."""
    script = lab.script("hf", best=15, arguments=BEST, unreadable=[29])
    need(lab.run("--groups 2", script) == 0, "the run failed", lab)
    evaluated = [it["step"] for it in lab.result()["log"] if "eval_loss" in it]
    if 15 not in evaluated:
        return (
            f"exit 0; it evaluated {evaluated}, and the final model is of step {saved_weight(lab)}"
        )


@case
def hf_early_stop_is_for_ever(lab: Lab):
    """A callback stops the run at step 12. The run is started again without that callback."""
    flags = "--groups 2 --min-groups 2"
    need(lab.run(flags, lab.script("hf", stop_at=12)) == 0, "the first run failed", lab)
    status = lab.run(flags, lab.script("hf"))
    if status == 0 and len(lab.steps()) != 30:
        return f"exit 0 after step {len(lab.steps())} of 30, though nothing asked for a stop"


@case
def empty_shard_finishes_the_run(lab: Lab):
    """Two files for three groups. Without `epochs`, which is the control, that is refused."""
    need(
        lab.run("--groups 3", lab.script("plain", stream=900, files=2)), "the control exited 0", lab
    )
    lab.dir = lab.out / "second"
    if lab.run("--groups 3", lab.script("plain", stream=900, files=2, epochs=3)) == 0:
        return (
            f"with epochs=3 it exits 0 after {len(lab.steps())} steps: {lab.tail().split('|')[-1]}"
        )


@case
def history_decides_who_is_killed(lab: Lab):
    """The hosts' histories are removed to free space. The final save takes 6 s."""
    script = lab.script("plain", steps=100, save_s=6)
    need(lab.run("--groups 2", script) == 0 and lab.result(), "the control failed", lab)
    (lab.out / "result.json").unlink()
    lab.dir = lab.out / "second"
    job = lab.start("--groups 2", script)
    lab.reach(10)
    for file in lab.dir.glob("history/h*.jsonl"):
        file.unlink()
    status = lab.wait(job)
    if lab.result() is None:
        return f"exit {status}; the launcher killed the main process in its save, and said nothing"


@case
def lightning_zombie_overwrites_the_best(lab: Lab):
    """The main process is paused while it saves best.ckpt, and wakes after a better one is saved."""
    import torch

    options = {"best": 30, "checkpoint": {"filename": "best"}, "arguments": {"max_steps": 150}}
    job = lab.start(
        "--groups 2", lab.script("lightning", faults=[["saving", 20, "SIGSTOP"]], **options)
    )
    lab.reach(55)
    os.kill(int((lab.out / "fault0").read_text()), signal.SIGCONT)
    need(lab.wait(job) == 0 and lab.result(), "the run failed", lab)
    step = torch.load(lab.result()["best"], weights_only=False)["global_step"]
    if step != 30:
        return f"exit 0; best_model_path holds step {step}, and the best was step 30"


@case
def lightning_dataset_hook_has_no_effect(lab: Lab):
    """on_train_epoch_start changes the dataset, as a curriculum does. Nothing fails."""
    options = {"curriculum": True, "loader": {"num_workers": 1}}
    plain = lab.script("lightning", plain="auto", samples=10, **options)
    need(lab.wait(lab.spawn(sys.executable, *plain)) == 0, "plain Lightning failed", lab)
    expected = lab.result()["weight"]
    status = lab.run("--groups 2 --min-groups 2", lab.script("lightning", **options))
    if status == 0 and lab.result()["weight"] != expected:
        return f"exit 0 with the weight {lab.result()['weight']}; plain Lightning gets {expected}"


@case
def lightning_drop_last_loses_a_step(lab: Lab):
    """63 samples, batches of 8 with drop_last, and two ranks, against Lightning's own DDP."""
    options = {"samples": 63, "loader": {"batch_size": 8, "drop_last": True}}
    epochs = {"max_steps": -1, "max_epochs": 5}
    plain = lab.script("lightning", plain="ddp", arguments=epochs | {"devices": 2}, **options)
    env = {"MASTER_PORT": str(free_port()), "GLOO_SOCKET_IFNAME": "lo"}
    need(lab.wait(lab.spawn(sys.executable, *plain, env=env)) == 0, "plain Lightning failed", lab)
    expected = lab.result()["steps"]
    status = lab.run("--groups 2", lab.script("lightning", arguments=epochs, **options))
    if status == 0 and lab.result()["steps"] != expected:
        return f"five epochs have {lab.result()['steps']} steps, and {expected} under DDP"


@case
def coordinator_restart_reopens_a_finished_run(lab: Lab):
    """After run.stop(), hosts keep restarting, as pods do. The coordinators are restarted in turn."""
    coordinators = lab.begin_cluster("groups=2", count=3)
    script = lab.script("plain", steps=200, stop_at=10)
    for _ in range(2):
        need(lab.wait(lab.launch("a", 2, script)) == 0, "the hosts failed", lab)
        need(lab.status()["step"] == 10, "the run did not stay finished", lab)
    for number, coordinator in enumerate(coordinators):
        coordinator.terminate()
        lab.wait(coordinator)
        lab.coordinator(f"c{number}")
        time.sleep(4)
    lab.wait(lab.launch("a", 2, script))
    if (step := lab.status()["step"]) != 10:
        return (
            f"the run that had finished at step 10 trained on to {step}, and saved over its model"
        )


@case
def stream_with_a_bad_sample(lab: Lab):
    """One sample of a stream always raises. The run may halt, but must lose no sound batch."""
    script = lab.script("plain", steps=400, stream=10**6, unreadable=[121])
    status = lab.run("--groups 2", script)
    lines = [line for it in lab.dir.glob("history/c*") for line in it.read_text().splitlines()]
    events = [json.loads(line) for line in lines if line.endswith("}")]
    need(any(it["event"] == "committed" for it in events), "no step has committed", lab)
    skipped = {(it["group"], it["batch"]) for it in events if it["event"] == "skipped"}
    if (status, len(skipped)) not in [(0, 1), (3, 0)]:
        return f"exit {status} after step {len(lab.steps())}, with {len(skipped)} batches skipped"
    if status and "keeps raising" not in lab.output():
        return f"the run halted for another reason: {lab.tail()}"


@case
def lightning_new_host_lacks_the_metric(lab: Lab):
    """EarlyStopping, with max_steps inside an epoch. The run is stopped and resumed in that epoch."""
    options = {"patience": 9, "best": 99, "samples": 40, "arguments": {"max_steps": 35}}
    flags = "--groups 2 --min-groups 2"
    need(lab.run(flags, lab.script("lightning", **options)) == 0, "the control failed", lab)
    (lab.out / "result.json").unlink()
    lab.dir, script = lab.out / "second", lab.script("lightning", folder="second-model", **options)
    job = lab.start(flags, script)
    hold_after(lab, 25)
    lab.must("stop")
    lab.wait(job)
    status = lab.run(f"{flags} --resume", script)  # The hold outlasts the stop.
    if crashes := lab.output().count("exit status: 1"):
        said = [line for line in lab.output().splitlines() if "Error: " in line][-1][:90]
        return f"{crashes} of 2 hosts crashed, and the job exits {status}: {said}"


@case
def bug_in_the_last_evaluation(lab: Lab):
    """The only evaluation is at the last step, and raises."""
    status = lab.run("--groups 2", lab.script("plain", steps=20, bad_evaluation=20))
    need("a bug in the evaluation" in lab.output(), "nothing raised", lab)
    if status == 0:
        return f"exit 0, and the code after the loop has run: {lab.result() is not None}"


def lost_samples(lab: Lab, share: float) -> list[int]:
    lab.dir = lab.out / f"share-{share}"
    script = lab.script("stream", kind="concatenated", steps=330)
    job = lab.start(f"--groups 2 --set checks.sample_share={share}", script)
    lab.reach(20)
    os.kill(pid := lab.pids()["h1"], signal.SIGSTOP)
    lab.reach(150)
    os.kill(pid, signal.SIGCONT)
    need(lab.wait(job) == 0, "the run failed", lab)
    # Group g reads the samples g, g + 2 and so on, in order.
    counts, lost = lab.result(), []
    for group in (0, 1):
        last = max(index for index in range(group, len(counts), 2) if counts[index])
        lost += [index for index in range(group, last, 2) if counts[index] != 1]
    return lost


@case
def check_corrupts_a_hugging_face_stream(lab: Lab):
    """concatenate_datasets, and a group that is paused for a while. The control has no checks."""
    need(not lost_samples(lab, 0), "the control lost samples", lab)
    if lost := lost_samples(lab, 0.002):
        return f"exit 0, and {len(lost)} samples from {lost[0]} to {lost[-1]} never trained"


def samples_read_by_a_new_host(lab: Lab, share: float) -> int:
    lab.dir = lab.out / f"share-{share}"
    job = lab.start(
        f"--groups 2 --set checks.sample_share={share}",
        lab.script("stream", kind="mapped", steps=1400),
    )
    lab.reach(400)
    os.kill(lab.pids()["h1"], signal.SIGKILL)
    time.sleep(1)
    (reads := lab.out / "reads").unlink()
    own = lambda: [line for line in reads.read_text().splitlines() if line.startswith("1 ")]  # noqa: E731
    first = lab.until("group 1 was back", lambda: reads.exists() and own())[0]
    job.kill()
    return int(first.split()[2])


@case
def check_spoils_the_resume_points(lab: Lab):
    """A mapped Hugging Face stream, and a kill at step 400. The control has no checks."""
    control = samples_read_by_a_new_host(lab, 0)
    need(control < 500, f"the control read {control} samples", lab)
    if (count := samples_read_by_a_new_host(lab, 0.01)) > 1000:
        return (
            f"the new host read {count} samples, the whole epoch so far; without checks {control}"
        )


def is_saved_after_sigterm(lab: Lab, workers: int) -> tuple[bool, list]:
    lab.dir = lab.out / f"workers-{workers}"
    shutil.rmtree(lab.out / "store", ignore_errors=True)
    lab.begin_cluster("groups=2", "checkpoint_every_steps=0")
    script = lab.script("plain", steps=10**6, update_s=0.6, workers=workers)
    launchers = [lab.launch(name, 1, script) for name in "ab"]
    lab.reach(3)
    for launcher in launchers:
        lab.signal_all(launcher, signal.SIGTERM)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline and any(it.poll() is None for it in launchers):
        time.sleep(0.1)
    status = lab.status()
    lab.close()
    return status["checkpoints"]["store"]["step"] == status["step"], [it.poll() for it in launchers]


@case
def preemption_with_loader_workers(lab: Lab):
    """SIGTERM for every process of both machines, as Slurm and systemd send it, inside run.step."""
    need(is_saved_after_sigterm(lab, 0)[0], "the control without workers did not save", lab)
    is_saved, statuses = is_saved_after_sigterm(lab, 2)
    if not is_saved:
        return f"the hosts crash and nothing is saved; the launchers exit {statuses}"


@case
def two_batches_share_a_seed(lab: Lab):
    """A batch function that draws from the global generator, for 8 groups and 100,000 steps."""
    import numpy
    import torch

    from spareline import BatchId
    from spareline.data.loader import BatchFunction

    load = BatchFunction(lambda _: torch.randint(10**12, (4,)))
    ids = (BatchId(group, batch, 0, 8, 1, 0) for batch in range(100_000) for group in range(8))
    batches = numpy.array([load(it).tolist() for it in ids])
    if repeats := len(batches) - len(numpy.unique(batches, axis=0)):
        return f"{repeats} of 800,000 batches are exact copies of another"


@case
def hf_kill_leaves_a_deleted_best(lab: Lab):
    """The main process is killed in on_save, after a new best has replaced the earlier one."""
    # The losses after 5, 10, 15, 20, 25 and 30 steps are 4, 9, 0, 9, 36 and 81.
    options = {"best": 7, "arguments": BEST, "later_push": [20, -0.6]}
    flags = "--groups 2 --min-groups 2"
    control = lab.script("hf", folder="control", faults=[["on_step_end", 17, "SIGKILL"]], **options)
    need(lab.run(flags, control) == 0, "the control failed", lab)
    need(abs(saved_weight(lab, "control") - 7) < 0.01, "the control lost its best model", lab)
    (lab.out / "fault0").unlink()
    lab.dir = lab.out / "second"
    status = lab.run(flags, lab.script("hf", faults=[["on_save", 15, "SIGKILL"]], **options))
    need((lab.out / "fault0").exists(), "no process was killed", lab)
    if status == 0 and (loss := (saved_weight(lab) - 7) ** 2) > 4.01:
        best = Path(lab.result()["best"])
        return f"exit 0; the final model's loss is {loss:.0f}, not 0; {best.name} is 'best', exists: {best.exists()}"


@case
def check_evicts_healthy_hosts(lab: Lab):
    """No fault. A stream without a state takes longer to read again than load_batch_s allows."""
    flags = "--groups 2 --set timeouts.load_batch_s=1 --set checks.sample_share=0.01"
    lab.start(flags, lab.script("plain", stream=10**6, steps=10**6, load_s=0.1, step_s=0))
    lab.reach(230)
    if evicted := [line.strip() for line in lab.must("log").splitlines() if "evicted" in line]:
        return evicted[0]


@case
def wrapped_script_outlives_its_launcher(lab: Lab):
    """`spareline launch --no-python bash train.sh`, and a SIGKILL for the launcher."""
    lab.begin_cluster("groups=2")
    (wrapper := lab.out / "train.sh").write_text(f'"{sys.executable}" "$@"\necho done\n')
    launcher = lab.launch(
        "a", 2, ["--no-python", "bash", wrapper, *lab.script("plain", steps=10**6)]
    )
    lab.reach(20)
    launcher.kill()
    time.sleep(10)
    if left := lab.survivors(launcher):
        return f"10 s later {len(left)} processes are left: {lab.status()['summary']}"


@case
def sys_exit_in_the_loop(lab: Lab):
    """The main process calls sys.exit(0) after step 20, in a run that needs both of its groups."""
    job = lab.start("--groups 2 --min-groups 2", lab.script("plain", steps=100, exit_at=20))
    lab.until("step 20", lambda: job.poll() is not None or lab.status()["step"] >= 20)
    try:
        job.wait(45)
    except subprocess.TimeoutExpired:
        return f"45 s later the job is still there: {lab.status()['summary']}"


@case
def sys_exit_under_launch(lab: Lab):
    """The only host of `spareline launch` calls sys.exit(0) after step 20 of 100."""
    lab.begin_cluster("groups=1")
    status = lab.wait(lab.launch("a", 1, lab.script("plain", steps=100, exit_at=20)))
    if status == 0 and lab.status()["state"] != "stopped":
        return f"the launcher exits 0, and the run is {lab.status()['summary']}"


def main() -> int:
    names = sys.argv[1:]
    if names == ["--list"]:
        for name, function in CASES.items():
            print(f"{name:44} {function.__doc__}")
        return 0
    if unknown := [name for name in names if name not in CASES]:
        print(f"there is no case {unknown[0]}")
        return 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    shows = is_broken = False
    for name in names or CASES:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            lab, began = Lab(Path(folder)), time.monotonic()
            try:
                seen = CASES[name](lab)
                line, shows = f"BUG: {seen}" if seen else "ok", shows or bool(seen)
            except (NotSetUp, OSError, subprocess.TimeoutExpired) as error:
                line, is_broken = f"NOT SET UP: {error}", True
            finally:
                lab.close()
            print(f"{name}: {line} ({time.monotonic() - began:.0f} s)", flush=True)
    return 1 if shows else 2 if is_broken else 0


if __name__ == "__main__":
    sys.exit(main())
