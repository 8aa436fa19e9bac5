"""torchtitan recipes that are small enough for a laptop. Nothing here knows of Spareline."""

import json
import os
import random
import tempfile
from functools import cache
from pathlib import Path

from tokenizers import Tokenizer, models, pre_tokenizers
from torchtitan.components.data import (
    ConcatThenSplitPackingConfig,
    GrainDataLoader,
    IndexedJsonlSource,
    SingleDatasetConfig,
)
from torchtitan.components.data.text_datasets import TextProcessor
from torchtitan.components.loss import ChunkedLossWrapper, CrossEntropyLoss
from torchtitan.components.optim import AdamW, LRSchedulersContainer, Optim, OptimizersContainer
from torchtitan.config import DebugConfig, TrainingConfig
from torchtitan.config.parallelism import ParallelismConfig
from torchtitan.models import deepseek_v3, gpt_oss, llama3, qwen3
from torchtitan.observability.metrics import MetricsProcessor
from torchtitan.trainer import Trainer

CONTEXT = 32
WORDS = 200


def llama(parallelism: ParallelismConfig | None = None, layers: int = 2) -> Trainer.Config:
    return _recipe(llama3, parallelism or ParallelismConfig(), layers)


def deepseek(parallelism: ParallelismConfig | None = None, layers: int = 2, **options):
    return _recipe(deepseek_v3, parallelism or ParallelismConfig(), layers, **options)


def qwen3_moe(parallelism: ParallelismConfig | None = None, layers: int = 2) -> Trainer.Config:
    return _recipe(qwen3, parallelism or ParallelismConfig(), layers, "debugmodel_moe")


def oss(parallelism: ParallelismConfig | None = None, layers: int = 2) -> Trainer.Config:
    return _recipe(gpt_oss, parallelism or ParallelismConfig(), layers)


def documents(name: str) -> SingleDatasetConfig:
    source = IndexedJsonlSource.Config(patterns=(str(assets() / f"{name}.jsonl"),))
    return SingleDatasetConfig(source=source, processor=TextProcessor.Config())


def _recipe(family, parallelism: ParallelismConfig, layers: int, flavor="debugmodel", **options):
    model = family.build_model_config(
        flavor, seq_len=CONTEXT, attn_backend="flex", parallelism=parallelism, **options
    )
    model.layers = model.layers[:layers]
    return Trainer.Config(
        model=model,
        parallelism=parallelism,
        hf_assets_path=str(assets()),
        loss=ChunkedLossWrapper.Config(
            loss_fn=CrossEntropyLoss.Config(global_vocab_size=model.vocab_size), num_chunks=2
        ),
        dataloader=GrainDataLoader.Config(
            dataset=ConcatThenSplitPackingConfig(dataset=documents("train"))
        ),
        optim=Optim.Config(
            optimizer=OptimizersContainer.Config(optimizers=[AdamW.Config(pattern=".*", lr=1e-3)]),
            lr_scheduler=LRSchedulersContainer.Config(warmup_steps=5),
        ),
        training=TrainingConfig(
            num_tokens_per_microbatch_per_dp_rank=2 * CONTEXT,
            max_context_length=CONTEXT,
            mixed_precision_param="float32",
            disable_cuda_graphs=True,
            steps=200,
        ),
        metrics=MetricsProcessor.Config(log_freq=10),
        # On CPUs the shards of a parameter would otherwise all start with the same numbers.
        debug=DebugConfig(seed=0, distinct_seed_mesh_axes=["pp", "dp_shard"]),
    )


@cache
def assets() -> Path:
    """A tokenizer, and documents in which each word mostly follows from the one before it."""
    folder = Path(tempfile.gettempdir()) / f"titan-example-{os.getuid()}"
    folder.mkdir(mode=0o700, exist_ok=True)
    if folder.lstat().st_uid != os.getuid():
        raise PermissionError(f"{folder} belongs to another user; set TMPDIR to another folder")
    words = ["<s>", "</s>", *(f"w{number}" for number in range(WORDS))]
    tokenizer = Tokenizer(models.WordLevel({word: i for i, word in enumerate(words)}, "</s>"))
    tokenizer.pre_tokenizer = pre_tokenizers.WhitespaceSplit()
    tokenizer.add_special_tokens(words[:2])
    files = {
        "tokenizer.json": tokenizer.to_str(),
        "tokenizer_config.json": json.dumps({"bos_token": "<s>", "eos_token": "</s>"}),
        "train.jsonl": _corpus(seed=0, size=2000),
        "validation.jsonl": _corpus(seed=1, size=200),
    }
    for name, text in files.items():
        # Many processes do this at once, and none must read a half-written file.
        draft = folder / f"{name}.{os.getpid()}"
        draft.write_text(text)
        draft.replace(folder / name)
    return folder


def _corpus(seed: int, size: int) -> str:
    rng, lines = random.Random(seed), []
    for _ in range(size):
        numbers = [rng.randrange(WORDS)]
        for _ in range(rng.randrange(3, CONTEXT - 4)):
            numbers.append((numbers[-1] * 7 + rng.randrange(2)) % WORDS)
        lines.append(json.dumps({"text": " ".join(f"w{number}" for number in numbers)}))
    return "\n".join(lines) + "\n"
