"""A callback goes on working in the process that becomes the main one."""

import math
import time
from collections import defaultdict, deque
from contextlib import contextmanager
from unittest.mock import MagicMock

import numpy as np
import pytest
import torch
import transformers

import huggingface_script
from spareline import BadInputError
from spareline.integrations import huggingface
from spareline.integrations.lightning.loop import Loop
from spareline.integrations.lightning.start_hooks import from_rank_zero
from spareline.integrations.start import Start
from spareline.integrations.step_ends import StepEnds
from spareline.training.link import Link
from test_trainer_hooks import Hooks, train  # noqa: F401
from test_trainer_records import stub  # noqa: F401
from trainer_faults import stopping_after

# ruff: noqa: F811
pytestmark = pytest.mark.filterwarnings("ignore:::lightning", "ignore:Detected call of")


def test_a_repeated_step_counts_once_in_what_is_changed_in_place(stub, train):
    class Meter:
        count = 0

    class Counting(Hooks):
        def __init__(self):
            self.sums = {"plain": 0, "tensor": torch.zeros(()), "array": np.zeros(())}
            self.steps, self.window, self.meter = deque(), [], Meter()

        def on_step_end(self, *_, **__):
            for key in self.sums:
                self.sums[key] += 1
            self.meter.count += 1
            self.steps.append(1)
            self.window.append(1)
            counts = {*map(int, self.sums.values()), self.meter.count, len(self.steps)}
            seen.append((counts, len(self.window)))
            if len(self.window) == 3:
                self.window.clear()

        on_train_batch_end = on_step_end

    seen, stub.not_main_in = [], {2, 6}
    train(Counting)
    assert (len(seen), seen[-1]) == (14, ({12}, 3))


def test_a_sharded_group_without_the_pass_repeats_no_hook_that_reads_metrics():
    class Printing:
        def on_train_batch_end(self, trainer, *_):
            print(trainer.callback_metrics["loss"])

    class Saving:
        def on_train_batch_end(self, trainer, *_):
            trainer.save_checkpoint("path")

    loop = MagicMock(_step_ends=StepEnds([Printing(), Saving()], "on_train_batch_end"))
    loop._trainer.strategy.reduce_boolean_decision, loop._trainer.callback_metrics = bool, {}
    loop.run.adapter.is_sharded = True
    Loop._end_batch_again(loop)
    loop._trainer.save_checkpoint.assert_called_once()


class Opening(transformers.TrainerCallback):
    is_open = False

    def on_log(self, args, state, control, logs, **_):
        if state.is_world_process_zero and not self.is_open:
            self.is_open = True
            print("the log is opened")


class Collecting(transformers.TrainerCallback):
    def __init__(self):
        self.curves = defaultdict(lambda: defaultdict(list))

    def on_log(self, args, state, control, logs, **_):
        for key in logs:
            self.curves["steps"][key].append(state.global_step)


@pytest.mark.parametrize("kind", [Opening, Collecting])
def test_on_log_works_after_anothers_first_evaluation(stub, monkeypatch, tmp_path, capsys, kind):
    options = {"max_steps": 4, "eval_on_start": True, "logging_steps": 1}
    with stopping_after(monkeypatch, stub, 2):
        huggingface_script.build(huggingface, tmp_path, [kind()], **options).train()
    huggingface_script.build(huggingface, tmp_path, [callback := kind()], **options).train()
    if kind is Opening:
        assert capsys.readouterr().out.count("the log is opened") == 2
    else:
        assert callback.curves["steps"]["loss"] == [3, 4]


def test_a_broadcast_takes_any_object_that_all_processes_have(stub, monkeypatch, tmp_path):
    def broadcast(value: object) -> object:
        (start := Start()).elect(str(tmp_path))
        return from_rank_zero(start, "setup", value, torch.device("cpu"))

    assert broadcast([tmp_path]) == [tmp_path]
    monkeypatch.setenv("SPARELINE_SLOT", "spare")
    assert broadcast([tmp_path]) == [tmp_path]
    with pytest.raises(BadInputError, match="cannot be passed on"):
        broadcast(None)


class SavesAtEpochStart(Hooks):
    def __init__(self, save):
        self.save = save

    def on_train_epoch_start(self, trainer, model):
        if trainer.is_global_zero:
            self.save(trainer.current_epoch, model.weight.item())
        trainer.save_checkpoint(f"{trainer.default_root_dir}/start.ckpt")

    def on_epoch_begin(self, args, state, control, model, **_):
        if state.is_world_process_zero:
            self.save(round(state.epoch), model.weight.item())


def test_a_step_is_owed_until_the_next_epoch_has_begun(stub, train):
    reported = []
    note = reported.append
    train(lambda: SavesAtEpochStart(lambda *_: note(stub.followed_up)))
    assert (reported, stub.followed_up) == ([0, 2, 5, 8], 12)


@pytest.mark.parametrize("is_new_process", [False, True])
def test_a_group_that_is_given_that_step_begins_the_epoch_as_the_main_one(
    stub, train, is_new_process: bool
):
    saved, stub.not_main_in = [], set() if is_new_process else {6}
    note = saved.append
    train(lambda: SavesAtEpochStart(lambda *it: note(it)), *[6] * is_new_process)
    assert saved == [(0, 0), (1, 3), (2, 6), (3, 9)]


def test_a_main_process_that_was_left_behind_takes_the_records_back(stub, train, tmp_path):
    class LeftBehind(Hooks):
        def begin(self, model, epoch, loss):
            for claim in [*tmp_path.glob("out/*/claim-*")] * (epoch == 1):
                claim.rename(claim.with_name("claim-4-0"))  # Another group has been given step 3.

    train(LeftBehind)
    assert any(tmp_path.glob("out/*/step-6-6"))


def test_a_slow_hook_at_an_epochs_start_is_waited_for(stub, train, monkeypatch):
    @contextmanager
    def in_user_code(_, seconds: float = math.inf):
        declared.append(seconds)
        yield
        declared.pop()

    class Slow(Hooks):
        def begin(self, model, epoch, loss):
            note((epoch, max(declared, default=0)))
            time.sleep(2.1 * (epoch == 1))

    declared, seen, stub.not_main_in, stub.is_owed = [], [], {9}, False
    note = seen.append
    monkeypatch.setattr(Link, "in_user_code", in_user_code)
    train(Slow)
    seconds = dict(seen)
    assert seconds[1] >= 2 and all(2.1 < seconds[it] < math.inf for it in (2, 3))
