"""Bugs of the torchtitan integration. Run it from the project's root, with the project's venv on PATH.

cases.py [NAME...]    exits 1 if a bug shows, 0 if none does, and 2 if a case could not be set up
cases.py --list
"""

import sys
import tempfile
from pathlib import Path

sys.dont_write_bytecode = True
from lab import Job, NotSetUp
from safetensors.torch import load_file

RATE, STEPS, SCHEDULE = "optim.optimizer.optimizers.0.lr", "training.steps", "optim.lr_scheduler"
CASES = {}


def case(function):
    """The function returns whether the bug shows, and what it saw."""
    CASES[function.__name__.replace("_", "-")] = function
    return function


def is_refused(job: Job, status, before: int = 0) -> bool:
    """A refusal with a hint, before any further step."""
    text = job.output()
    is_named = "BadInputError" in text or "refused" in text
    return status not in (0, 3, None) and job.step() <= before and is_named


def short(rates: dict) -> list:
    return [float(f"{rates[step]:.2g}") for step in sorted(rates)]


def last_error(job: Job) -> str:
    errors = [line for line in job.output().splitlines() if line.startswith("error:")]
    return errors[-1][:170] if errors else "no error"


@case
def hf_export_mixes_two_models(folder):
    """Which share is mixed in depends on the order in which the file system lists the files."""

    def read(output):
        files = (output / "checkpoint/export/step-12").glob("*.safetensors")
        return {k: v.clone() for file in files for k, v in load_file(file).items()}

    in_hf, output = {"checkpointer.last_save_in_hf": True}, folder / "outputs"
    with Job(folder / "a", layout="fsdp+tp", groups=1, output=str(output), set=in_hf) as first:
        first.start().finish()
    old = read(output)
    with Job(
        folder / "b", layout="fsdp", groups=1, output=str(output), set=in_hf | {RATE: 2e-3}
    ) as second:
        status = second.start("--from-store", first.dir / "store", "--weights-only").wait()
        if is_refused(second, status):
            return False, "the second run is refused"
        second.finish()
    now = read(output)
    stale = sum(int((now[k] == old[k]).sum()) for k in old) / sum(
        map(lambda t: t.numel(), old.values())
    )
    if stale == 1:
        return False, "the first run's export is untouched"
    return (
        True,
        f"exit 0; the first run's export is gone, and {stale:.0%} of the new one's weights are the first run's",
    )


@case
def from_store_keeps_the_old_schedule(folder):
    with Job(folder / "a") as first, Job(folder / "b", set={STEPS: 16}) as second:
        first.start().finish()
        status = second.start("--from-store", first.dir / "store", "--weights-only").wait()
        if is_refused(second, status):
            return False, "refused"
        rates = short(second.finish().rates())
    return 0 in rates, f"exit 0; 16 steps had the rates {rates}"


@case
def from_store_repeats_the_samples(folder):
    def read(job):
        return {(each["step"], *each["at"]): each["data"] for each in job.passes()}

    fixed = {f"{SCHEDULE}.total_steps": 40}
    with (
        Job(folder / "a", set=fixed) as first,
        Job(folder / "b", set=fixed | {STEPS: 24}) as second,
    ):
        first.start().finish()
        status = second.start("--from-store", first.dir / "store", "--seed", 5).wait()
        if is_refused(second, status):
            return False, "refused"
        old, new = read(first), read(second.finish())
    same = sum(batch in old.values() for key, batch in new.items() if key[0] > 12)
    return (
        same > 0,
        f"exit 0; with another --seed, {same} of {len(new)} batches are the first run's",
    )


def resume_after_a_blackout(folder, change, *flags):
    with Job(folder / "a", wait_at=9, set={STEPS: 20}) as job:
        job.start("--checkpoint-every", 5)
        job.until(lambda: (job.out / "waiting").exists() and job.events("checkpoint"))
        job.black_out()
        (job.out / "go").touch()
        before = job.step()
        status = job.start(*flags, set={STEPS: 20} | change).wait()
        if not flags and is_refused(job, status, before):
            return False, "refused"
        return status != 0, f"exit {status} at step {job.step()}; {last_error(job)}"


@case
def new_rate_after_a_blackout_halts(folder):
    if resume_after_a_blackout(folder / "control", {})[0]:
        raise NotSetUp("the run does not resume with unchanged settings")
    return resume_after_a_blackout(folder, {RATE: 5e-4}, "--new-settings")


@case
def more_steps_after_a_blackout_halt(folder):
    return resume_after_a_blackout(folder, {STEPS: 30})


@case
def another_schedule_is_not_noticed(folder):
    fixed = {f"{SCHEDULE}.total_steps": 24}
    with Job(folder / "a", set=fixed) as job:
        job.start().finish()
        status = job.start(set=fixed | {STEPS: 16, f"{SCHEDULE}.min_lr_factor": 1.0}).wait()
        if is_refused(job, status, 12):
            return False, "refused"
        rates = short(job.finish().rates())
    return True, f"exit 0 without --new-settings, and steps 13 to 16 had the rates {rates}"


@case
def a_restarted_host_has_another_schedule(folder):
    fault = {"kind": "SIGKILL", "step": 7, "at": [1, 0]}
    edited = {f"{SCHEDULE}.decay_type": "cosine"}
    with Job(folder / "a", set={STEPS: 45}, fault=fault, edited=edited) as job:
        status = job.start("--checkpoint-every", 5).wait()
        blamed = job.output().count("its state was corrupt")
        if not blamed and "BadInputError: `the schedule of" not in job.output():
            raise NotSetUp("the restarted host was neither blamed nor refused for its schedule")
        return (
            blamed > 0,
            f"exit {status} at step {job.step()}; its state was called corrupt {blamed} times",
        )


@case
def new_settings_move_an_inherited_schedule_back(folder):
    fixed = {f"{SCHEDULE}.total_steps": 40}
    with (
        Job(folder / "a", set=fixed) as first,
        Job(folder / "b", set=fixed | {STEPS: 14}) as second,
    ):
        first.start().finish()
        before = second.start("--from-store", first.dir / "store").finish().rates()
        second.start("--new-settings", set=fixed | {STEPS: 18, RATE: 5e-4}).finish()
        after = second.rates()
    expected = 5e-4 * (1 - (16 - 6) / 35)
    return (
        abs(after[16] / expected - 1) > 0.01,
        f"rates {short(before)}, then {short(after)}; that of step 16 should be {expected:.2g}",
    )


@case
def another_layout_restarts_the_schedule(folder):
    options = {"groups": 1, "layers": 4, "set": {f"{SCHEDULE}.total_steps": 40}}
    with Job(folder / "a", layout="fsdp", **options) as first:
        before = first.start().finish().rates()
    # With another data-parallel size, the data cannot go on.
    options["set"] = options["set"] | {"dataloader.seed": 1, STEPS: 24}
    with Job(folder / "b", layout="pp", features="interleaved other-data", **options) as second:
        status = second.start("--from-store", first.dir / "store").wait()
        if is_refused(second, status):
            return False, "refused"
        after = second.finish().rates()
    return abs(
        after[13] / before[12] - 1
    ) > 0.1, f"the rate was {before[12]:.2g}, and goes on with {short(after)[:6]}"


@case
def an_engine_of_its_own_is_ignored(folder):
    with Job(folder / "a", custom="engine") as job:
        if is_refused(job, job.start().wait()):
            return False, "refused"
        worst = job.finish().against_plain()["weights"]
    return worst > 1e-3, f"exit 0; the weights differ from plain torchtitan's by {worst}"


@case
def should_continue_training_is_ignored(folder):
    with Job(folder / "a", custom="budget") as job:
        if is_refused(job, job.start().wait()):
            return False, "refused"
        steps = job.finish().step()
    return steps > 7, f"exit 0 after {steps} steps, where plain torchtitan stops after 6"


@case
def exclude_from_loading_is_ignored(folder):
    fixed = {f"{SCHEDULE}.total_steps": 24}
    with Job(folder / "a", set=fixed) as job:
        job.start().finish()
        excluded = {"checkpointer.exclude_from_loading": ["optimizer", "lr_scheduler"]}
        status = job.start(set=fixed | {STEPS: 16} | excluded).wait()
        if is_refused(job, status, 12):
            return False, "refused"
        rates = short(job.finish().rates())
    return rates[
        0
    ] != 2e-4, f"exit 0; the rates are {rates}, where a fresh schedule has [0.0002, 0.0004, ...]"


@case
def a_kill_in_the_last_validation_loses_the_export(folder):
    fault = {"kind": "SIGKILL", "step": 12, "at": [0, 1], "in_validation": True, "after": 5}
    with Job(folder / "a", layout="fsdp", features="validate", fault=fault) as job:
        export = job.out / "spareline/checkpoint/export/step-12/.metadata"
        first = job.start().wait()
        if not (job.out / "fault").exists():
            raise NotSetUp("the last step was not validated")
        if export.exists():
            return first != 0, f"exit {first}, with an export"
        second = job.start().wait()
        is_there = export.exists()
    return (
        first == 0 or not is_there,
        f"exit {first} without an export; the same command again: exit {second}, export: {is_there}",
    )


@case
def refusal_in_the_middle_of_a_run(folder):
    with Job(folder / "a", model="deepseek", rare="masked", set={STEPS: 40}) as job:
        status = job.start().wait()
        return status != 0 and job.step() > 0, f"exit {status} after step {job.step()} of 40"


@case
def the_other_checkpointer_crashes(folder):
    with Job(folder / "a", features="other-checkpointer") as job:
        status = job.start().wait()
        errors = [line for line in job.output().splitlines() if "AttributeError" in line]
        return status != 0 and not is_refused(job, status), f"exit {status}; {errors[:1]}"


def main(names) -> int:
    if names == ["--list"]:
        print("\n".join(CASES))
        return 0
    statuses = {0}
    for name in names or CASES:
        with tempfile.TemporaryDirectory(prefix="titan-") as folder:
            try:
                shows, seen = CASES[name](Path(folder))
            except NotSetUp as error:
                print(f"{name}: NOT SET UP: {error}", flush=True)
                statuses.add(2)
                continue
        print(f"{name}: {'BUG' if shows else 'ok'}: {seen}", flush=True)
        statuses.add(int(shows))
    return 1 if 1 in statuses else max(statuses)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
