"""Kimi K2's QK-clip, by the largest attention logits of all replica groups.

torchtitan's hook reduces them over all ranks, and then scales the heads' weights. Here they travel
with the gradient, and the same function runs at the commit.
"""

import sys
from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any

import torch
from torchtitan.training_engine import TrainingEngine

from spareline import Maximum

HOOK = "register_qk_clip_hook"
_KIMI = "torchtitan.models.kimi_k2_7.qk_clip"
_ALONE = SimpleNamespace(size=lambda: 1)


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

    def clear(self) -> None:
        """A pass that was cut short has left its logits behind."""
        for layer in self._layers:
            layer.max_attention_logits_H.clear()

    def take_stats(self) -> dict[str, Maximum]:
        largest = [torch.stack(it.max_attention_logits_H).amax(0) for it in self._layers]
        self.clear()
        return {f"{self._name}/{nth}": Maximum(it) for nth, it in enumerate(largest)}

    def clip(self, stats: Mapping[str, Any]) -> None:
        """Runs at each commit."""
        for nth, layer in enumerate(self._layers):
            layer.max_attention_logits_H[:] = [stats[f"{self._name}/{nth}"]]
        if self._layers:
            self._kimi.qk_clip(self._parts, reduction_mesh=_ALONE)
            self.clear()
