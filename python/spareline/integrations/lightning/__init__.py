"""Pass `strategy=SparelineStrategy()` to the `Trainer` of `lightning.pytorch`."""

from spareline.integrations.lightning.strategy import (
    SparelineModelParallelStrategy,
    SparelineStrategy,
)

__all__ = ["SparelineModelParallelStrategy", "SparelineStrategy"]
