"""Kimi K2's QK-clip, by the largest attention logits of all replica groups.

torchtitan's hook reduces them over all ranks, and then scales the heads' weights. Here they travel
with the gradient, and the same function runs at the commit.
"""

import sys
from collections.abc import Mapping
from contextlib import ExitStack
from types import SimpleNamespace
from typing import Any

import torch
from torch import Tensor
from torchtitan.training_engine import TrainingEngine

from spareline import Maximum
from spareline.integrations.hooks import replaced

HOOK = "register_qk_clip_hook"
_KIMI = "torchtitan.models.kimi_k2_7.qk_clip"
_ALONE = SimpleNamespace(size=lambda: 1)


class _Largest:
    """Stands in for a layer's list of logits, to which a CUDA graph's replay would not append."""

    def __init__(self) -> None:
        self.values: Tensor | None = None

    def append(self, logits: Tensor) -> None:
        if self.values is None:
            self.values = torch.full_like(logits, -torch.inf)
        self.values.copy_(self.values.maximum(logits))

    def clear(self) -> None:
        if self.values is not None:
            self.values.fill_(-torch.inf)


class QkClip:
    """Does nothing for a model without it."""

    def __init__(self, engine: TrainingEngine, hooks: set[str], stage: int) -> None:
        self._parts, self._name = engine.model_parts, f"max_logits/{stage}"
        # A model that has the hook has imported this.
        self._kimi: Any = sys.modules[_KIMI] if HOOK in hooks else None
        self._layers: list[Any] = []
        if self._kimi is not None:
            kind = self._kimi.QKClipFlexInnerAttention
            self._layers += (m for it in self._parts for m in it.modules() if isinstance(m, kind))
        for layer in self._layers:
            layer.max_attention_logits_H = _Largest()

    def clear(self) -> None:
        """Call it before each pass."""
        for layer in self._layers:
            layer.max_attention_logits_H.clear()

    def take_stats(self) -> dict[str, Maximum]:
        largest = (it.max_attention_logits_H.values.clone() for it in self._layers)
        return {f"{self._name}/{nth}": Maximum(it) for nth, it in enumerate(largest)}

    def clip(self, stats: Mapping[str, Any]) -> None:
        """Runs at each commit."""
        with ExitStack() as lists:
            for nth, layer in enumerate(self._layers):
                logits = [stats[f"{self._name}/{nth}"]]
                lists.enter_context(replaced(layer, "max_attention_logits_H", logits))
            if self._layers:
                self._kimi.qk_clip(self._parts, reduction_mesh=_ALONE)
