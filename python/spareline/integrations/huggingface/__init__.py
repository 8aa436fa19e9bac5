"""Import `Trainer` and `TrainingArguments` from here in place of the ones in `transformers`."""

from spareline.integrations.huggingface.arguments import TrainingArguments
from spareline.integrations.huggingface.trainer import Trainer

__all__ = ["Trainer", "TrainingArguments"]
