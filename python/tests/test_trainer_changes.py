"""One training under each trainer goes through faults and changes of plan, one after another."""

from collections.abc import Callable, Iterator
from contextlib import closing
from copy import deepcopy
from dataclasses import dataclass, field
from pathlib import Path
from signal import SIGKILL

import lightning.pytorch as pl
import pytest
import torch
import transformers
from safetensors.torch import load_file
from torch.utils.data import DataLoader

import changing_script as script
import huggingface_script
import lightning_script
import trainer_faults
from cluster import Cluster, lines

pytestmark = pytest.mark.filterwarnings("ignore:::lightning")
GROUPS, RATE, LENGTH = 2, 3e-3, 10_000


@dataclass
class Plain:
    """The plain trainer in one process, on the samples that a step log names."""

    out: Path
    batches: list[list[int]]
    length: int
    #: The rate is halved for the steps after this one.
    halves_after: int | None = None
    origin: "Plain | None" = None
    weights: dict[int, dict] = field(default_factory=dict)

    def before_step(self, done: int, model, optimizer, scheduler) -> None:
        if done == 0 and self.origin:
            model.load_state_dict(self.origin.weights[len(self.origin.batches)])
        if done == self.halves_after:
            scheduler.base_lrs = [it / 2 for it in scheduler.base_lrs]
            for group in optimizer.param_groups:
                group["lr"] /= 2

    def after_step(self, step: int, model) -> bool:
        """Returns whether it was the last."""
        self.weights[step] = deepcopy(dict(model.state_dict()))
        return step == len(self.batches)


def follow_huggingface(plain: Plain) -> None:
    class Following(script.noting_trainer(transformers, plain.out)):
        def get_train_dataloader(self):
            return DataLoader(self.train_dataset, batch_sampler=plain.batches)

    class Follow(transformers.TrainerCallback):
        def on_step_begin(self, args, state, control, model, optimizer, lr_scheduler, **_):
            plain.before_step(state.global_step, model, optimizer, lr_scheduler)

        def on_step_end(self, args, state, control, model, **_):
            control.should_training_stop = plain.after_step(state.global_step, model)

    options = {"trainer": Following, "gradient_accumulation_steps": 1, "max_steps": plain.length}
    huggingface_script.build(transformers, plain.out, [Follow()], **options).train()


def follow_lightning(plain: Plain) -> None:
    class Follow(pl.Callback):
        def on_train_batch_start(self, trainer, model, *_):
            scheduler = trainer.lr_scheduler_configs[0].scheduler
            plain.before_step(trainer.global_step, model, trainer.optimizers[0], scheduler)

        def on_train_batch_end(self, trainer, model, *_):
            step = trainer.global_step
            trainer.should_stop = plain.after_step(step, model)

    options = {"accumulate_grad_batches": 1, "max_steps": plain.length, "max_epochs": -1}
    trainer = lightning_script.build("auto", plain.out, [Follow()], **options)
    loader = DataLoader(lightning_script.points(), batch_sampler=plain.batches)
    lightning_script.fit(trainer, script.noting_module(plain.out, RATE), loader)


def saved_by_huggingface(folder: Path, last: int) -> Iterator[tuple[int, dict]]:
    yield last, load_file(folder / "model.safetensors")
    for each in folder.glob("checkpoint-*"):
        yield int(each.name.split("-")[1]), load_file(each / "model.safetensors")


def saved_by_lightning(folder: Path, last: int) -> Iterator[tuple[int, dict]]:
    yield last, dict(torch.load(folder / "final.ckpt")["state_dict"])
    for each in map(torch.load, folder.glob("lightning_logs/*/checkpoints/*.ckpt")):
        yield each["global_step"], dict(each["state_dict"])


def samples_and_rates(out: Path) -> set[tuple]:
    return set(map(tuple, lines(out / "noted.jsonl")))


@pytest.mark.parametrize(
    ("kind", "data", "follow", "saved"),
    [
        ("huggingface", huggingface_script, follow_huggingface, saved_by_huggingface),
        ("lightning", lightning_script, follow_lightning, saved_by_lightning),
    ],
    ids=["huggingface", "lightning"],
)
def test_a_kill_a_blackout_a_rewind_new_settings_and_a_start_from_the_store(
    cluster: Cluster, tmp_path_factory, kind: str, data, follow: Callable, saved: Callable
):
    def batches(run: Cluster, seed: int = 0) -> list:
        size = data.BATCH_SIZE * data.ACCUMULATION
        return trainer_faults.global_batches(run, size, data.SAMPLES, GROUPS, seed=seed)

    def compare(run: Cluster, plain: Plain) -> None:
        plain.out.mkdir()
        follow(plain)
        # The run also notes passes that did not count. The weights show that they did not.
        assert not samples_and_rates(plain.out) - samples_and_rates(run.out)
        models = list(saved(run.out / "model", len(plain.batches)))
        assert len(models) > 1
        for step, weights in models:
            torch.testing.assert_close(weights, plain.weights[step], atol=1e-5, rtol=0)
        exported = run.export()
        expected = {name: plain.weights[len(plain.batches)][name] for name in exported}
        torch.testing.assert_close(exported, expected, atol=1e-5, rtol=0)

    options = f"--groups {GROUPS} --coordinators 1 --checkpoint-every 0"
    command = [script.__file__, kind, cluster.out]
    cluster.launch(f"{options} --spares 1", *command, str(RATE), str(LENGTH))
    cluster.train(groups=GROUPS, steps=6)
    cluster.send(SIGKILL, cluster.holder(0))
    cluster.until("a spare had resynced", lambda: cluster.events("resynced"))
    cluster.train(groups=GROUPS, steps=6)
    target = cluster.command("checkpoint", "save").strip()
    cluster.train(groups=GROUPS, steps=6)
    cluster.black_out()

    options += " --spares 0"
    cluster.launch(options, *command, str(RATE), str(LENGTH))
    cluster.train(groups=GROUPS, steps=12)
    cluster.command("rewind", "--to", target, "--wait")
    cluster.train(groups=GROUPS, steps=3)
    cluster.command("stop", "--wait")
    cluster.finish()
    halves_after = len(batches(cluster))

    cluster.launch(f"{options} --new-settings", *command, str(RATE / 2), str(LENGTH))
    cluster.train(groups=GROUPS, steps=6)
    trainer_faults.finish(cluster, groups=GROUPS)
    compare(cluster, first := Plain(cluster.out / "plain", batches(cluster), LENGTH, halves_after))

    with closing(Cluster(tmp_path_factory.mktemp("new"))) as new:
        options += f" --seed 1 --from-store {cluster.dir / 'store'} --weights-only"
        new.launch(options, script.__file__, kind, new.out, str(RATE), "12")
        new.finish()
        compare(new, Plain(new.out / "plain", batches(new, seed=1), 12, origin=first))
