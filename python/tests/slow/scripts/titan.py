"""A torchtitan recipe with options, for plain torchtitan and for Spareline.

script.py OUT OPTIONS_AS_JSON [--plain]      Run it from the project's root.
"""

import json
import os
import signal
import sys
import time
from dataclasses import dataclass, replace
from functools import reduce
from importlib import import_module
from pathlib import Path

sys.path.insert(0, str(Path.cwd() / "python" / "tests"))
import titan_script  # It imports on_cpu first.

# isort: split
import recipes
import torch
from torchtitan.components import data
from torchtitan.components.data.text_datasets import TextProcessor
from torchtitan.components.loss import IGNORE_INDEX
from torchtitan.observability.logging import init_logger

import spareline

OUT, OPTIONS = Path(sys.argv[1]), json.loads(sys.argv[2])
titan_script.GROUPS = OPTIONS.get("groups", 2)


class Rare(TextProcessor):
    """Treats the documents that begin with one word differently."""

    @dataclass(kw_only=True, slots=True)
    class Config(TextProcessor.Config):
        pass

    def __call__(self, sample, rng):
        sequence = super().__call__(sample, rng)
        labels = sequence.labels.copy()
        if OPTIONS["rare"] == "mostly-masked":
            if labels[0] % 4:
                labels[:] = IGNORE_INDEX
        elif sample["text"].startswith(f"{OPTIONS.get('word', 'w7')} "):
            if OPTIONS["rare"] == "raises":
                raise ValueError("a malformed record")
            labels[:2] = IGNORE_INDEX
        return replace(sequence, labels=labels)


def other_model(parallelism, layers, **options):
    family, _, flavor = OPTIONS["model"].partition(":")
    module = import_module(f"torchtitan.models.{family}")
    extra = {} if family == "deepseek_v4" else {"attn_backend": "flex"}
    model = module.build_model_config(
        flavor or "debugmodel", seq_len=recipes.CONTEXT, parallelism=parallelism, **extra
    )
    model.layers = model.layers[: OPTIONS.get("layers", layers)]
    config = recipes.llama(parallelism)
    config.model = model
    config.loss.loss_fn.global_vocab_size = model.vocab_size
    return config


def recipe(folder: Path):
    recipes.other = other_model
    model = OPTIONS.get("model", "llama")
    model = model if model in ("llama", "deepseek") else "other"
    features = OPTIONS.get("features", "").split()
    config = titan_script.recipe(folder, model, OPTIONS.get("layout", "none"), features)
    if "layers" in OPTIONS and model != "other":
        config.model = getattr(recipes, model)(config.parallelism, OPTIONS["layers"]).model
    config.optim.lr_scheduler.total_steps = None  # torchtitan's default: training.steps
    documents = recipes.documents("train")
    if "rare" in OPTIONS:
        documents = replace(documents, processor=Rare.Config())
    if "streaming" in features:
        files = {"data_files": str(recipes.assets() / "train.jsonl")}
        source = data.HuggingFaceStreamingSource.Config(
            path="json", split="train", load_dataset_kwargs=files
        )
        documents = replace(documents, source=source)
        config.dataloader.streaming_shuffle_buffer_size = 50
    if "rare" in OPTIONS or "streaming" in features or "first-fit" in features:
        packing = (
            "FirstFitPackingConfig" if "first-fit" in features else "ConcatThenSplitPackingConfig"
        )
        config.dataloader.dataset = getattr(data, packing)(dataset=documents)
    if "other-data" in features:
        spareline.skip_checks("new-samples")
    if "lora" in features:
        from torchtitan.config.transform import LoRATransform, apply_transforms

        config = apply_transforms(config, [LoRATransform()])
    if "other-checkpointer" in features:
        from torchtitan.components.checkpointer import torch_checkpointing

        config.checkpointer = torch_checkpointing.TorchCheckpointingManager.Config()
    if "no-aux-loss" in features:
        for layer in config.model.layers:
            layer.feed_forward.router.aux_loss = None
    edits = OPTIONS.get("edited", {}) if (OUT / "fault").exists() else {}
    for setting, value in (OPTIONS.get("set", {}) | edits).items():
        *path, name = setting.split(".")

        def step(it, key):
            return it[int(key)] if key.isdigit() else getattr(it, key)

        setattr(reduce(step, path, config), name, value)
    return config


def once(name: str) -> bool:
    try:
        (OUT / name).touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def note(name: str, value: object) -> None:
    with open(OUT / f"{name}.jsonl", "a") as file:
        file.write(json.dumps(value) + "\n")


def customize(trainer: type) -> None:
    """Does what a subclass of torchtitan's trainer or engine would do."""
    if OPTIONS.get("custom") == "engine":

        class Clamping(trainer.engine_cls):
            @torch.no_grad()
            def optim_step(self):
                norm = super().optim_step()
                for parameter in self.optim.parameters:
                    parameter.clamp_(-0.5, 0.5)
                return norm

        trainer.engine_cls = Clamping
    if OPTIONS.get("custom") == "budget":
        trainer.should_continue_training = lambda self: self.engine.num_completed_steps < 6


def skip_batches(after: int, count: int) -> None:
    """Makes plain torchtitan leave out the batches of abandoned steps."""
    generate = titan_script.Trainer.microbatch_generator
    titan_script.Trainer.microbatch_generator = lambda self, loader: (
        each for n, each in enumerate(generate(self, loader)) if not after <= n < after + count
    )


def run_with_spareline(config) -> None:
    from spareline.integrations.torchtitan import SparelineTrainer, with_spareline

    class Watched(SparelineTrainer):
        groups, calls = titan_script.GROUPS, 0

        def __init__(self, config) -> None:
            super().__init__(config)
            if "fault" in OPTIONS:
                last = list(self.engine.model_parts[-1].layers.values())[-1]
                last.register_forward_hook(self.fault)

        def fault(self, layer, *_) -> None:
            """Happens once, after the last layer of one forward pass."""
            fault, run = OPTIONS["fault"], self.run
            if run.is_warmup_pass or run.current_step != fault["step"]:
                return
            if layer.training == ("in_validation" in fault):
                return
            self.calls += 1
            place = [run.group, torch.distributed.get_rank()]
            if place == fault["at"] and self.calls >= fault.get("call", 1) and once("fault"):
                time.sleep(fault.get("after", 0))
                if fault["kind"] == "raise":
                    raise torch.OutOfMemoryError("out of memory, once")
                if fault["kind"] == "sleep":
                    time.sleep(fault["seconds"])
                else:
                    (OUT / "fault").write_text(str(os.getpid()))
                    os.kill(os.getpid(), getattr(signal, fault["kind"]))

        def compute_step(self, batches) -> None:
            run = self.run
            if not run.is_warmup_pass:
                if self.groups < titan_script.GROUPS:
                    time.sleep(OPTIONS.get("pace", 1.5))  # Lets a lost group return in time.
                if run.current_step == OPTIONS.get("wait_at") and not (OUT / "go").exists():
                    (OUT / "waiting").touch()
                    time.sleep(2)
                rate = next(iter(self.engine.optim.optimizers)).param_groups[0]["lr"]
                tokens = batches[0].input[:8].tolist()
                place = [run.batch_id.group, run.batch_id.rank]
                note("passes", {"step": run.current_step, "lr": rate, "at": place, "data": tokens})
            super().compute_step(batches)

        def on_step(self, commit) -> None:
            super().on_step(commit)
            self.groups = commit.groups

    customize(Watched)
    per_group = "per-group" in OPTIONS.get("features", "")
    Watched(with_spareline(config, normalize_losses_per_group=per_group)).train()


if __name__ == "__main__":
    init_logger()
    if "bfloat16" not in OPTIONS.get("features", ""):
        torch.Tensor.bfloat16 = torch.Tensor.float  # As in the project's own tests.
    if "--plain" in sys.argv:
        customize(titan_script.Trainer)
        skip_batches(*OPTIONS.get("skip", [0, 0]))
        titan_script.run_plain(recipe(OUT / "plain"), json.loads((OUT / "log.json").read_text()))
    else:
        run_with_spareline(recipe(Path(OPTIONS.get("output", OUT / "spareline"))))
