"""What a torchtitan job configures is honoured, or else refused before it trains."""

import pytest
from safetensors.numpy import load_file

from cluster import Lab

from .titan import Titan

RATE, STEPS, SCHEDULE = "optim.optimizer.optimizers.0.lr", "training.steps", "optim.lr_scheduler"
OF_24, OF_40 = ({f"{SCHEDULE}.total_steps": steps} for steps in (24, 40))


def finished(lab: Lab, **options) -> Titan:
    job = Titan(lab, **options).begin()
    job.finish()
    return job


def from_store(job: Titan) -> str:
    return f"--from-store {job.dir / 'store'}"


def test_an_export_for_hugging_face_does_not_mix_two_models(lab: Lab):
    def export() -> dict[str, bytes]:
        files = (lab.dir / "outputs/checkpoint/export/step-12").glob("*.safetensors")
        return {name: it.tobytes() for file in files for name, it in load_file(file).items()}

    in_hf = {"checkpointer.last_save_in_hf": True}
    options = {"groups": 1, "output": str(lab.dir / "outputs")}
    first = finished(lab, layout="fsdp+tp", set=in_hf, **options)
    old = export()
    second = Titan(lab, "b", layout="fsdp", set=in_hf | {RATE: 2e-3}, **options)
    second.begin(f"{from_store(first)} --weights-only").is_refused()
    assert old and export() == old


def test_a_run_that_takes_only_the_weights_does_not_keep_the_old_schedule(lab: Lab):
    job = Titan(lab, "b", set={STEPS: 16}).begin(f"{from_store(finished(lab))} --weights-only")
    assert job.is_refused() or min(job.rates().values()) > 0


def test_a_run_from_the_store_repeats_no_samples(lab: Lab):
    first, second = finished(lab, set=OF_40), Titan(lab, "b", set=OF_40 | {STEPS: 24})
    if not second.begin(f"{from_store(first)} --seed 5").is_refused():
        old = [each["data"] for each in first.passes()]
        new = [each["data"] for each in second.passes() if each["step"] > 12]
        assert new and not any(batch in old for batch in new)


@pytest.mark.parametrize(
    ("change", "flags"),
    [({}, ""), ({RATE: 5e-4}, "--new-settings"), ({STEPS: 30}, "")],
    ids=["unchanged", "new-rate", "more-steps"],
)
def test_a_resume_after_a_blackout_does_not_halt(lab: Lab, change: dict, flags: str):
    job = Titan(lab, wait_at=9, set={STEPS: 20}).begin("--checkpoint-every 5")
    job.until("step 9", lambda: (job.out / "waiting").exists() and job.events("checkpoint", "c*"))
    job.black_out()
    (job.out / "go").touch()
    before = job.step()
    assert not job.begin(flags, set={STEPS: 20} | change).is_refused(before) or STEPS in change


def test_another_schedule_is_refused_without_new_settings(lab: Lab):
    changed = OF_24 | {STEPS: 16, f"{SCHEDULE}.min_lr_factor": 1.0}
    assert finished(lab, set=OF_24).begin(set=changed).is_refused(12)


def test_a_restarted_host_with_another_schedule_is_refused_and_not_called_corrupt(lab: Lab):
    fault, edited = (
        {"kind": "SIGKILL", "step": 7, "at": [1, 0]},
        {f"{SCHEDULE}.decay_type": "cosine"},
    )
    job = Titan(lab, set={STEPS: 45}, fault=fault, edited=edited).begin("--checkpoint-every 5")
    lab.end_run(job.launcher, 200)
    assert "BadInputError: `the schedule of" in job.output()
    assert "its state was corrupt" not in job.output()


def test_new_settings_do_not_move_an_inherited_schedule_back(lab: Lab):
    job = Titan(lab, "b", set=OF_40 | {STEPS: 14})
    job.begin(from_store(finished(lab, set=OF_40))).finish()
    job.begin("--new-settings", set=OF_40 | {STEPS: 18, RATE: 5e-4}).finish()
    assert job.rates()[16] == pytest.approx(5e-4 * (1 - (16 - 6) / 35), rel=0.01)


def test_another_layout_does_not_restart_the_schedule(lab: Lab):
    first = finished(lab, layout="fsdp", groups=1, layers=4, set=OF_40)
    second = Titan(lab, "b", layout="pp", groups=1, layers=4, features="interleaved other-data")
    # With another data-parallel size, the data cannot go on.
    second.begin(from_store(first), set=OF_40 | {"dataloader.seed": 1, STEPS: 24})
    assert second.is_refused() or second.rates()[13] == pytest.approx(first.rates()[12], rel=0.1)


def test_an_engine_of_the_scripts_own_is_not_ignored(lab: Lab):
    job = Titan(lab, custom="engine").begin()
    assert job.is_refused() or job.error_against_plain() <= 1e-3


def test_should_continue_training_is_not_ignored(lab: Lab):
    job = Titan(lab, custom="budget").begin()
    assert job.is_refused() or job.step() <= 7


def test_exclude_from_loading_is_not_ignored(lab: Lab):
    excluded = {"checkpointer.exclude_from_loading": ["optimizer", "lr_scheduler"]}
    job = finished(lab, set=OF_24).begin(set=OF_24 | {STEPS: 16} | excluded)
    assert job.is_refused(12) or min(job.rates().items())[1] == pytest.approx(2e-4, rel=0.025)


def test_a_kill_in_the_last_validation_does_not_lose_the_export(lab: Lab):
    fault = {"kind": "SIGKILL", "step": 12, "at": [0, 1], "in_validation": True, "after": 5}
    job = Titan(lab, layout="fsdp", features="validate", fault=fault).begin()
    export = job.out / "spareline/checkpoint/export/step-12/.metadata"
    status = lab.end_run(job.launcher, 200)
    assert (job.out / "fault").exists() and export.exists() == (status == 0), job.output()
    if status:
        lab.end_run(job.begin().launcher, 200)
    assert export.exists()


def test_a_rare_batch_brings_no_refusal_in_the_middle_of_a_run(lab: Lab):
    job = Titan(lab, model="deepseek", rare="masked", set={STEPS: 40}).begin()
    assert job.is_refused() or job.step() == 40


def test_the_other_checkpointer_does_not_crash(lab: Lab):
    job = Titan(lab, features="other-checkpointer").begin()
    assert job.is_refused() or job.step() == 12
