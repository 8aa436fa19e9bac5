"""A small Llama under the Hugging Face Trainer, on samples with very uneven numbers of labels."""

import json
import sys
from pathlib import Path

import torch
import transformers
from torch.utils.data import Dataset

import spareline
import trainer_faults
from spareline.host.connection import host_name
from spareline.integrations import huggingface

SAMPLES, BATCH_SIZE, ACCUMULATION = 48, 2, 2


class Tokens(Dataset):
    def __init__(self, samples: int = SAMPLES, offset: int = 0) -> None:
        self.samples, self.offset = samples, offset

    def __len__(self) -> int:
        return self.samples

    def __getitem__(self, index: int) -> dict:
        generator = torch.Generator().manual_seed(self.offset + index)
        tokens = torch.randint(32, (12,), generator=generator)
        return {"input_ids": tokens, "labels": tokens.where(torch.arange(12) > index % 11, -100)}


def build_model() -> transformers.LlamaForCausalLM:
    torch.manual_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 24, "num_attention_heads": 2}
    return transformers.LlamaForCausalLM(
        transformers.LlamaConfig(vocab_size=32, num_hidden_layers=1, **sizes)
    )


def build(library, out: Path, callbacks=(), *, model=None, trainer=None, **changes):
    """`library` is `transformers` or Spareline's integration."""
    options = {
        "per_device_train_batch_size": BATCH_SIZE,
        "per_device_eval_batch_size": BATCH_SIZE,
        "gradient_accumulation_steps": ACCUMULATION,
        "learning_rate": 3e-3,
        # A gradient that is zero but for rounding must not become a whole step.
        "adam_epsilon": 1e-4,
        "warmup_steps": 3,
        "max_grad_norm": 0.5,
        "logging_steps": 2,
        "eval_strategy": "steps",
        "eval_steps": 5,
        "save_steps": 5,
        "save_total_limit": 2,
        "metric_for_best_model": "loss",
        "include_num_input_tokens_seen": "all",
        "use_cpu": True,
        "dataloader_pin_memory": False,
        "disable_tqdm": True,
    }
    return (trainer or library.Trainer)(
        model or build_model(),
        library.TrainingArguments(str(out), **options | changes),
        train_dataset=Tokens(),
        eval_dataset=Tokens(8, offset=1000),
        callbacks=list(callbacks),
    )


class StepRecorder(transformers.TrainerCallback):
    """Logs as a user's callback would: to a file that only the main process opens."""

    def __init__(self, out: Path) -> None:
        self.out = out

    def on_train_begin(self, args, state, control, **_):
        if state.is_world_process_zero:
            self.file = open(self.out / "logs.jsonl", "a", buffering=1)  # noqa: SIM115

    def on_log(self, args, state, control, logs, **_):
        if state.is_world_process_zero:
            line = logs | {"step": state.global_step, "host": host_name()}
            self.file.write(json.dumps(line) + "\n")

    def on_step_end(self, args, state, control, **_):
        finish = [trainer_faults.should_finish(self.out)]
        torch.distributed.broadcast_object_list(finish)
        control.should_training_stop |= finish[0]


def main(out: Path, pretrained: str | None = None) -> None:
    model, changes = None, {"max_steps": 10_000}
    if pretrained:
        spareline.init_process_group("gloo")
        sharded = transformers.distributed.DistributedConfig(fsdp_size=2)
        model = transformers.LlamaForCausalLM.from_pretrained(
            pretrained, distributed_config=sharded
        )
        changes["save_only_model"] = True
    trainer = build(huggingface, out / "model", [StepRecorder(out)], model=model, **changes)
    if pretrained:
        trainer.train()
    else:
        with trainer_faults.saving_replica(out, trainer.model):
            trainer.train()
        trainer_faults.save_replica(out, trainer.model)
        trainer_faults.die_once(out)
    trainer.save_model()
    trainer.save_state()


if __name__ == "__main__":
    main(Path(sys.argv[1]), *sys.argv[2:])
