"""Runs torchtitan's trainer and recipes under Spareline. See docs/TORCHTITAN.md."""

from spareline.integrations.torchtitan.moving_out import write_checkpoint, write_hugging_face
from spareline.integrations.torchtitan.phases import DataPhase
from spareline.integrations.torchtitan.trainer import SparelineTrainer, main, with_spareline

__all__ = [
    "DataPhase",
    "SparelineTrainer",
    "main",
    "with_spareline",
    "write_checkpoint",
    "write_hugging_face",
]
