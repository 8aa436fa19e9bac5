"""A streaming dataset's `skip(n)` holds out other samples than its `take(n)` has.

Promise: HUGGINGFACE.md, "Change one line of your script". The plain trainer reads a stream in one
process, so `train = data.skip(n)` never has a sample of `validation = data.take(n)`.
Cause: `_split_hugging_face` in data/stream.py splits by files, and each shard then skips only its
share of n, in its own files. So training has most of the validation set, and loses other samples.
Variants: `--plain` shows the plain trainer under DDP. The control has one file.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import HF, plain, spareline, verdict

SCRIPT = (
    HF
    + """
import datasets
rows = [[index] * 4 for index in range(32)]
whole = datasets.Dataset.from_dict({"input_ids": rows, "labels": rows})
data = whole.to_iterable_dataset(num_shards=1 if CONTROL else 2)

class Noting(Trainer):
    def training_step(self, model, inputs, *args):
        if not (SPARELINE and self.run.is_warmup_pass):
            say("trained", ids=inputs["input_ids"][:, 0].tolist())
        return super().training_step(model, inputs, *args)

Noting(llama(), arguments(max_steps=3), train_dataset=data.skip(8)).train()
"""
)

job = (plain if "--plain" in sys.argv else spareline)("run", SCRIPT).succeeds()
trained = {index for it in job.said("trained") for index in it["ids"]}
leaked, lost = sorted(trained & set(range(8))), sorted(set(range(8, 32)) - trained)
verdict([f"it trained on the held-out {leaked}, and never on {lost}"] if leaked or lost else [])
