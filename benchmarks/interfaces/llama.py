"""The model and the data of all interfaces but torchtitan, which has its own."""

import torch
from torch import Tensor
from torch.utils.data import Dataset
from transformers import LlamaConfig, LlamaForCausalLM

from record import SIZE, STEPS

#: 2 million parameters in 39 tensors, and 49 million in 219.
WIDTH, LAYERS, WORDS, BATCH = {"small": (192, 4, 1024, 16), "large": (384, 24, 8192, 2)}[SIZE]
CONTEXT, MICROBATCHES, PROCESSES = 64, 2, 2
CLIP_NORM = 0.1


class Passages(Dataset):
    def __init__(self, count: int) -> None:
        generator = torch.Generator().manual_seed(count)
        self.tokens = (torch.rand(count, CONTEXT, generator=generator) ** 4 * WORDS).long()

    def __len__(self) -> int:
        return len(self.tokens)

    def __getitem__(self, index: int) -> dict[str, Tensor]:
        return {"input_ids": self.tokens[index], "labels": self.tokens[index]}


TRAINING = Passages(STEPS * PROCESSES * MICROBATCHES * BATCH)
VALIDATION = Passages(PROCESSES * BATCH)


def build_model() -> LlamaForCausalLM:
    torch.manual_seed(0)
    config = LlamaConfig(
        vocab_size=WORDS,
        hidden_size=WIDTH,
        intermediate_size=WIDTH * 8 // 3,
        num_hidden_layers=LAYERS,
        num_attention_heads=WIDTH // 64,
        use_cache=False,
    )
    return LlamaForCausalLM(config)


def build_optimizer(model: torch.nn.Module):
    optimizer = torch.optim.AdamW(model.parameters(), 3e-4, fused=True)
    return optimizer, torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, STEPS)
