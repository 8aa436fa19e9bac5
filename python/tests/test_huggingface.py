"""Spareline's Hugging Face `Trainer` must give what the plain one gives on the same samples."""

import dataclasses
import json
import re
from pathlib import Path
from signal import SIGKILL
from types import SimpleNamespace

import datasets
import pytest
import torch
import transformers
from safetensors.torch import load_file
from torch.utils.data import DataLoader
from transformers.trainer_utils import get_last_checkpoint

import huggingface_script as script
import spareline
import trainer_faults
from cluster import Cluster, lines
from spareline.integrations import at_commit, huggingface

COMPARED = ("loss", "grad_norm", "learning_rate", "eval_loss", "num_input_tokens_seen")


@pytest.fixture
def stub(monkeypatch, tmp_path):
    yield trainer_faults.use_stub(monkeypatch, tmp_path)
    if torch.distributed.is_initialized():
        torch.distributed.destroy_process_group()


def curves(history: list[dict], keys=COMPARED) -> dict:
    return {(line["step"], key): line[key] for line in history for key in keys if key in line}


def follow(cluster: Cluster, groups: int, ranks: int = 1) -> transformers.Trainer:
    """The plain trainer in one process, with each step's samples as one batch."""
    size = script.BATCH_SIZE * script.ACCUMULATION
    batches = trainer_faults.global_batches(cluster, size, script.SAMPLES, groups, ranks)

    class Following(transformers.Trainer):
        def get_train_dataloader(self):
            return DataLoader(self.train_dataset, batch_sampler=batches)

    class Stop(transformers.TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_training_stop = state.global_step == len(batches)

    options = {"trainer": Following, "gradient_accumulation_steps": 1, "max_steps": 10_000}
    # In an evaluation, the ranks of a group divide by the tokens of all their batches.
    options["per_device_eval_batch_size"] = script.BATCH_SIZE * ranks
    plain = script.build(transformers, cluster.out / "plain", [Stop()], **options)
    plain.train()
    return plain


def check_against(plain: transformers.Trainer, cluster: Cluster) -> dict:
    weights = load_file(cluster.out / "model/model.safetensors")
    torch.testing.assert_close(weights, dict(plain.model.state_dict()), atol=1e-5, rtol=0)
    expected = curves(plain.state.log_history)
    history = json.loads((cluster.out / "model/trainer_state.json").read_text())["log_history"]
    logged = lines(cluster.out / "logs.jsonl")
    assert len({line["host"] for line in logged}) > 1
    for found in curves(history), curves(logged):
        # A process that is killed may take the log of one step with it. The next loss covers both.
        lost = {step for step, _ in expected.keys() - found.keys()}
        assert len(lost) <= 2
        wider = {(step + 2, "loss") for step in lost}
        same = [key for key in found if key not in wider]
        assert {k: found[k] for k in same} == pytest.approx({k: expected[k] for k in same}, 1e-4)
    return weights


def test_a_kill_and_a_blackout(cluster: Cluster):
    options, command = "--groups 3 --spares 1 --checkpoint-every 20", [script.__file__, cluster.out]
    trainer_faults.kill_and_black_out(cluster, options, command, groups=3)
    weights = check_against(follow(cluster, groups=3), cluster)
    trainer_faults.assert_replicas_equal(cluster, weights, count=3)


@pytest.mark.parametrize("go_back", [trainer_faults.rewind, trainer_faults.roll_back])
def test_a_rewind_or_a_rollback(cluster: Cluster, go_back):
    (cluster.out / "died").touch()
    go_back(cluster, [script.__file__, cluster.out])
    expected = dict((plain := follow(cluster, groups=2)).model.state_dict())
    weights = load_file(cluster.out / "model/model.safetensors")
    torch.testing.assert_close(weights, expected, atol=1e-5, rtol=0)
    history = json.loads((cluster.out / "model/trainer_state.json").read_text())["log_history"]
    assert curves(history) == pytest.approx(curves(plain.state.log_history), 1e-4)


def test_fsdp2_through_a_kill(cluster: Cluster):
    script.build_model().save_pretrained(cluster.out / "pretrained")
    options = "--groups 2 --hosts-per-group 2 --spares 1"
    cluster.launch(options, script.__file__, cluster.out, cluster.out / "pretrained")
    cluster.train(groups=2, steps=8)
    cluster.send(SIGKILL, cluster.holder(0, rank=0))
    cluster.until("a spare had resynced", lambda: cluster.events("resynced"))
    cluster.train(groups=2, steps=8)
    trainer_faults.finish(cluster, groups=2)
    check_against(follow(cluster, groups=2, ranks=2), cluster)


class Average(transformers.TrainerCallback):
    """Keeps state, and changes the weights."""

    def __init__(self) -> None:
        self.state = {"head": torch.zeros(32, 16)}

    @at_commit
    def on_step_end(self, args, state, control, model, **_):
        self.state["head"].lerp_(model.lm_head.weight.detach(), 0.1)

    @at_commit
    def on_epoch_end(self, args, state, control, model, **_):
        model.lm_head.weight.data.lerp_(self.state["head"], 0.5)

    def on_pre_optimizer_step(self, args, state, control, model, **_):
        model.model.norm.weight.grad *= state.global_step % 2

    def state_dict(self) -> dict:
        return self.state

    def load_state_dict(self, state: dict) -> None:
        self.state = state


class Freeze(transformers.TrainerCallback):
    """Acts in one epoch only, which a host that joins later has missed."""

    def on_epoch_begin(self, args, state, control, model, **_):
        if state.epoch == 1:
            model.model.embed_tokens.requires_grad_(False)


@pytest.mark.parametrize(
    ("callbacks", "changes", "tolerance"),
    [
        (lambda: [Average(), Freeze()], {"eval_strategy": "no", "eval_on_start": True}, 1e-4),
        (
            lambda: [transformers.EarlyStoppingCallback(6, early_stopping_threshold=1)],
            {"load_best_model_at_end": True, "num_train_epochs": 9, "max_grad_norm": 0},
            1e-4,
        ),
        (
            lambda: [],
            {"bf16": True, "activation_checkpointing": True, "label_smoothing_factor": 0.1}
            | {"eval_strategy": "epoch", "save_strategy": "epoch", "disable_tqdm": False},
            2e-2,
        ),
    ],
    ids=["callbacks", "early stopping", "bf16"],
)
def test_a_new_host_carries_on_like_the_plain_trainer(
    stub, monkeypatch, tmp_path, callbacks, changes: dict, tolerance: float
):
    changes = changes | {"train_sampling_strategy": "sequential"}
    plain = script.build(transformers, tmp_path / "plain", callbacks(), **changes)
    expected = plain.train()
    with trainer_faults.stopping_after(monkeypatch, stub, 27):
        script.build(huggingface, tmp_path / "ours", callbacks(), **changes).train()
    ours = script.build(huggingface, tmp_path / "ours", callbacks(), **changes)
    result = ours.train()

    assert result.global_step == expected.global_step == stub.step
    keys = (*COMPARED, "epoch", "total_flos", "train_loss")
    found = curves(ours.state.log_history, keys)
    assert found == pytest.approx(curves(plain.state.log_history, keys), tolerance)
    assert ours.state.best_global_step == plain.state.best_global_step
    weights = ours.model.state_dict(), plain.model.state_dict()
    torch.testing.assert_close(*weights, atol=tolerance, rtol=0)
    saved = [sorted(p.name for p in (tmp_path / d).glob("checkpoint-*")) for d in ("ours", "plain")]
    assert saved[0] == saved[1]


def test_a_loss_that_was_logged_just_before_a_kill_is_not_counted_again(
    stub, monkeypatch, tmp_path
):
    left_on_disk = {}

    class Killed(transformers.TrainerCallback):
        def on_log(self, args, state, control, **_):
            if state.global_step == 12:
                left_on_disk.update({it: it.read_bytes() for it in tmp_path.glob("ours/*.records")})

    def train(library, name: str, *callbacks) -> dict:
        changes = {"max_steps": 14, "train_sampling_strategy": "sequential"}
        trainer = script.build(library, tmp_path / name, callbacks, **changes)
        trainer.train()
        return curves(trainer.state.log_history)

    with trainer_faults.stopping_after(monkeypatch, stub, 12):
        train(huggingface, "ours", Killed())
    for file, content in left_on_disk.items():
        file.write_bytes(content)
    assert train(huggingface, "ours") == pytest.approx(train(transformers, "plain"), 1e-4)


def test_the_last_checkpoint_is_ignored_only_if_the_run_wrote_it(stub, monkeypatch, tmp_path):
    def train(library, name: str):
        trainer = script.build(library, tmp_path / name, max_steps=30)
        trainer.train(resume_from_checkpoint=get_last_checkpoint(tmp_path / name))

    with trainer_faults.stopping_after(monkeypatch, stub, 27):
        train(huggingface, "ours")
    assert get_last_checkpoint(tmp_path / "ours")
    train(huggingface, "ours")
    assert stub.step == 30
    train(transformers, "plain")
    with pytest.raises(spareline.BadInputError, match="resume_from_checkpoint"):
        train(huggingface, "plain")


def test_a_run_from_the_weights_has_a_whole_schedule_and_its_own_totals(
    stub, monkeypatch, tmp_path
):
    def train(name: str) -> dict:
        trainer = script.build(huggingface, tmp_path / name, max_steps=6)
        trainer.train()
        return curves(trainer.state.log_history)

    first = train("first")
    trainer_faults.start_from_store(monkeypatch, stub, takes="weights")
    for (step, key), value in train("second").items():
        if key != "grad_norm":
            assert value == pytest.approx(first[step, key], 0.1 if "loss" in key else 0)


@pytest.mark.parametrize("kind", ["linear", "cosine"])
def test_a_replay_has_the_schedule_that_its_steps_had(stub, monkeypatch, tmp_path, kind: str):
    def build(library, name: str, **changes):
        return script.build(library, tmp_path / name, logging_steps=1, **changes)

    old, new = {"max_steps": 8}, {"max_steps": 10, "lr_scheduler_type": kind}
    with trainer_faults.stopping_after(monkeypatch, stub, 4):
        (first := build(huggingface, "ours", **old)).train()
    trainer_faults.change_settings(monkeypatch, first.run, after=6)
    trainers = [build(transformers, "old", **old), build(transformers, "new", **new)]
    rates = []
    for trainer in [*trainers, build(huggingface, "ours", **new)]:
        trainer.train()
        rates.append(list(curves(trainer.state.log_history, ["learning_rate"]).values()))
    assert rates[2] == rates[0][:6] + rates[1][6:]


class Ours(huggingface.Trainer, transformers.Seq2SeqTrainer):
    pass


class Arguments(huggingface.TrainingArguments, transformers.Seq2SeqTrainingArguments):
    pass


def test_a_stream_under_a_subclass_of_the_trainer(stub, monkeypatch, tmp_path):
    def train(trainer: type, arguments: type, name: str) -> transformers.Trainer:
        library = SimpleNamespace(Trainer=trainer, TrainingArguments=arguments)
        built = script.build(library, tmp_path / name, max_steps=30)
        built.train_dataset = datasets.Dataset.from_list(
            [script.Tokens()[index] for index in range(script.SAMPLES)]
        ).to_iterable_dataset()
        built.train()
        return built

    plain = train(transformers.Seq2SeqTrainer, transformers.Seq2SeqTrainingArguments, "plain")
    with trainer_faults.stopping_after(monkeypatch, stub, 17):
        train(Ours, Arguments, "ours")
    found = curves(train(Ours, Arguments, "ours").state.log_history)
    assert found == pytest.approx(curves(plain.state.log_history), 1e-4)


class Clamp(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, model, **_):
        model.lm_head.weight.data.clamp_(-0.01, 0.01)


class Unfreeze(transformers.TrainerCallback):
    def on_step_begin(self, args, state, control, model, **_):
        model.lm_head.requires_grad_(state.global_step < 4)


class Shadow(transformers.TrainerCallback):
    def on_step_end(self, args, state, control, model, **_):
        self.shadow = {name: value.clone() for name, value in model.state_dict().items()}


@pytest.mark.parametrize(
    ("callbacks", "changes", "message"),
    [
        ([Clamp], {}, "on_step_end changed"),
        ([Unfreeze], {}, "on_step_begin changed `lm_head.weight.requires_grad`"),
        ([Shadow], {}, "Shadow.shadow seems to keep a copy"),
        ([], {"auto_find_batch_size": True}, "auto_find_batch_size"),
        ([], {"train_sampling_strategy": "group_by_length"}, "group_by_length"),
        ([], {"lr_scheduler_type": "reduce_lr_on_plateau"}, "reduce_lr_on_plateau"),
    ],
)
def test_what_would_differ_is_refused(stub, tmp_path, callbacks, changes, message: str):
    with pytest.raises(spareline.BadInputError, match=re.escape(message)):
        script.build(huggingface, tmp_path, callbacks, **changes).train()


@pytest.mark.parametrize("hook", ["on_step_end", "on_epoch_begin"])
def test_a_variable_of_a_callback_must_reach_a_new_host(stub, monkeypatch, tmp_path, hook: str):
    def train(library, name: str) -> dict:
        weights = [1.0]

        class Weighted(library.Trainer):
            def compute_loss(self, *args, **options):
                return super().compute_loss(*args, **options) * weights[0]

        def switch(args, state, control, **_):
            if state.global_step == 12:
                weights[0] = 0.1

        setattr(callback := transformers.TrainerCallback(), hook, switch)
        changes = {"eval_strategy": "no", "train_sampling_strategy": "sequential"}
        built = script.build(library, tmp_path / name, [callback], trainer=Weighted, **changes)
        built.train()
        return built.model.state_dict()

    if hook == "on_step_end":
        with pytest.raises(spareline.BadInputError, match="the variable `weights`"):
            train(huggingface, "ours")
    else:  # A new host runs this hook for the epochs that it has missed.
        with trainer_faults.stopping_after(monkeypatch, stub, 27):
            train(huggingface, "ours")
        weights = train(huggingface, "ours"), train(transformers, "plain")
        torch.testing.assert_close(*weights, atol=1e-4, rtol=0)


def test_the_guide_decides_on_every_argument():
    guide = (Path(__file__).parents[2] / "docs/HUGGINGFACE.md").read_text()
    patterns = [each.replace("*", ".*") for each in re.findall(r"`(\*?\w+\*?)[`=]", guide)]
    names = [field.name for field in dataclasses.fields(transformers.TrainingArguments)]
    assert [name for name in names if not any(re.fullmatch(p, name) for p in patterns)] == []
