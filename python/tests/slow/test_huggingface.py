"""Hugging Face's Trainer saves the right model, through faults, rewinds and restarts."""

from safetensors.numpy import load_file

from cluster import Lab, wait

from . import jobs
from .jobs import BOTH, TWO, finish, hold_after, result, run, start, stored_weight, succeed

REWINDABLE = f"{BOTH} --checkpoint-every 10 --keep-last 9"
BEST = {
    "eval_strategy": "steps",
    "save_strategy": "steps",
    "eval_steps": 5,
    "save_steps": 5,
    "load_best_model_at_end": True,
    "save_total_limit": 2,
}


def script(lab: Lab, **options: object) -> list:
    return jobs.script(lab, "hf_climber", **options)


def saved_weight(lab: Lab, folder: str = "model") -> float:
    return load_file(lab.dir / folder / "model.safetensors")["weight"].item()


def test_the_same_command_saves_the_model_after_a_save_that_failed(lab: Lab):
    assert run(lab, TWO, script(lab, save="raises")) != 0
    succeed(lab, TWO, script(lab))
    assert saved_weight(lab) == 30


def test_a_finished_run_that_is_rewound_replaces_its_model(lab: Lab):
    words = script(lab, later_push=[60, 2.0])
    succeed(lab, REWINDABLE, words)
    assert saved_weight(lab) == 30
    cluster = succeed(lab, "--rewind-to 10", words)
    assert saved_weight(lab) == stored_weight(lab, cluster.dir / "store").item() == 50


def test_a_rewind_does_not_pass_a_worse_model_off_as_the_best(lab: Lab):
    arguments = BEST | {"max_steps": 40, "save_total_limit": None}
    words = script(lab, best=20, arguments=arguments, later_push=[50, 1.9])
    cluster = start(lab, REWINDABLE, words)
    hold_after(lab, cluster, 25)
    cluster.command("rewind", "--to", "10", "--wait")
    cluster.command("resume")
    assert finish(cluster) == 0, cluster.output()
    # Step 15 has the weight 19.5 after the rewind, and the abandoned step 20 had 20.
    assert abs(saved_weight(lab) - 20) <= 0.6


def test_one_process_runs_the_code_after_train(lab: Lab):
    run(lab, "--groups 3", script(lab, save="publishes"))
    assert len((lab.dir / "savers").read_text().split()) == 1


def test_a_run_from_anothers_weights_has_its_own_schedule(lab: Lab):
    linear = {"lr_scheduler_type": "linear"}
    store = succeed(lab, TWO, script(lab, arguments=linear)).dir / "store"
    words = script(lab, folder="second-model", arguments=linear | {"max_steps": 20})
    succeed(lab, f"{TWO} --seed 1 --from-store {store} --weights-only", words, "second")
    assert saved_weight(lab, "second-model") != saved_weight(lab)


def test_a_main_process_that_freezes_at_the_last_step_does_not_keep_the_job(lab: Lab):
    cluster = start(lab, "--groups 3", script(lab, faults=[["on_step_end", 30, "SIGSTOP"]]))
    jobs.reach(cluster, 30)

    def has_ended() -> bool:
        return cluster.launcher.poll() is not None

    assert wait(lambda: has_ended() or cluster.status().get("state") == "stopped", jobs.PATIENCE_S)
    assert wait(has_ended, 60), cluster.output()


def test_a_skipped_batch_loses_no_evaluation(lab: Lab):
    """Group 1's batch for step 15 is damaged. That step is due to be evaluated and saved."""
    succeed(lab, TWO, script(lab, best=15, arguments=BEST, unreadable=[29]))
    assert 15 in [it["step"] for it in result(lab)["log"] if "eval_loss" in it]


def test_a_run_that_a_callback_has_stopped_trains_on_without_that_callback(lab: Lab):
    succeed(lab, BOTH, script(lab, stop_at=12))
    cluster = start(lab, BOTH, script(lab))
    assert finish(cluster) != 0 or len(cluster.log()) == 30


def test_a_kill_after_a_new_best_has_replaced_the_earlier_leaves_one_of_them(lab: Lab):
    # The losses after 5, 10, 15, 20, 25 and 30 steps are 4, 9, 0, 9, 36 and 81.
    options = {"best": 7, "arguments": BEST, "later_push": [20, -0.6]}
    control = script(
        lab, folder="control-model", faults=[["on_step_end", 17, "SIGKILL"]], **options
    )
    succeed(lab, BOTH, control, "control")
    assert abs(saved_weight(lab, "control-model") - 7) < 0.01
    (lab.dir / "fault0").unlink()
    succeed(lab, BOTH, script(lab, faults=[["on_save", 15, "SIGKILL"]], **options))
    assert (lab.dir / "fault0").exists()
    assert (saved_weight(lab) - 7) ** 2 <= 4.01
