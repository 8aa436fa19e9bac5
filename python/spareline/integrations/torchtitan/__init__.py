"""Runs torchtitan's trainer and recipes under Spareline. See docs/TORCHTITAN.md."""

from spareline.integrations.torchtitan.trainer import SparelineTrainer, main, with_spareline

__all__ = ["SparelineTrainer", "main", "with_spareline"]
