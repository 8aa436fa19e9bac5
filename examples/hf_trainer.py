"""Trains a small Llama with the Hugging Face Trainer. Only one import differs from a plain script.

spareline run --groups 3 --spares 1 --dir runs/llama examples/hf_trainer.py --output runs/llama-hf
"""

import argparse

from torch.utils.data import Subset
from transformers import EarlyStoppingCallback, LlamaConfig, LlamaForCausalLM, set_seed

from model import Text
from spareline.integrations.huggingface import Trainer, TrainingArguments

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--output", required=True, help="for the trainer's checkpoints and the model")
parser.add_argument("--epochs", type=float, default=2)
parser.add_argument("--device", default="cpu", choices=["cpu", "cuda"])
options = parser.parse_args()


class Passages(Text):
    def __getitem__(self, index: int) -> dict:
        tokens, _ = super().__getitem__(index)
        return {"input_ids": tokens, "labels": tokens}


args = TrainingArguments(
    options.output,
    num_train_epochs=options.epochs,
    per_device_train_batch_size=8,
    gradient_accumulation_steps=2,
    learning_rate=3e-3,
    warmup_steps=20,
    logging_steps=10,
    eval_strategy="steps",
    eval_steps=50,
    save_steps=50,
    load_best_model_at_end=True,
    full_determinism=True,  # After a restore, the replayed steps must come out the same.
    use_cpu=options.device == "cpu",
)
set_seed(0)  # Every host builds the same initial model.
sizes = {"hidden_size": 64, "intermediate_size": 192, "num_attention_heads": 2}
model = LlamaForCausalLM(LlamaConfig(vocab_size=256, num_hidden_layers=2, **sizes))
text = Passages(context=64)

trainer = Trainer(
    model,
    args,
    train_dataset=Subset(text, range(128, len(text))),
    eval_dataset=Subset(text, range(128)),
    callbacks=[EarlyStoppingCallback(early_stopping_patience=3)],
)
trainer.train()
trainer.save_model()
