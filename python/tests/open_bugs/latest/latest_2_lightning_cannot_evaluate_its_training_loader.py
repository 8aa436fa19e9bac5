"""`trainer.validate(model, trainer.train_dataloader)` raises, or for a stream evaluates nothing.

Promise: LIGHTNING.md, "Change two lines of your script".
Cause: `TrainingData` in integrations/batches.py has no `batch_sampler`, and is empty for all of
Lightning's loops. Variants: `--plain` uses DDP. The control passes the script's own loader.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import LIGHTNING, plain, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
class Points(torch.utils.data.IterableDataset):
    def __iter__(self):
        return iter(loader(32).dataset)

trainer, model, data = make_trainer(max_steps=2), Net(), DataLoader(Points(), 4)
trainer.fit(model, data)
say("final", results=trainer.validate(model, data if CONTROL else trainer.train_dataloader))
"""
)

results = (plain if "--plain" in sys.argv else spareline)("run", SCRIPT).final()["results"]
verdict([] if results and results[0] else [f"validate has returned {results}"])
