"""A hook that goes through the trainer's training loader gets no batch.

Promise: TRAINERS.md, "A hook ... is refused", and otherwise it works as without Spareline.
Cause: `TrainingData.__iter__` in integrations/batches.py is empty for every caller. So `update_bn`
resets the statistics and computes none, and `next(iter(train_dataloader))` raises.
Variants: `hf` peeks at a batch in a Hugging Face callback. `--plain` uses the plain trainer. The
control goes through the script's own loader.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import HF, LIGHTNING, plain, spareline, verdict

UPDATES_NORMS = (
    LIGHTNING
    + """
class Normed(Net):
    def __init__(self):
        super().__init__()
        self.body = torch.nn.Sequential(self.body, torch.nn.BatchNorm1d(8))
    def on_train_end(self):
        batches = data if CONTROL else self.trainer.train_dataloader
        torch.optim.swa_utils.update_bn(batches, self.body)

data, model = loader(32), Normed()
make_trainer(max_epochs=1).fit(model, data)
say("final", batches=model.body[1].num_batches_tracked)
"""
)
PEEKS = (
    HF
    + """
class Peek(TrainerCallback):
    def on_train_begin(self, *_, train_dataloader, **__):
        self.batches = sum(1 for _ in (trainer.get_eval_dataloader() if CONTROL else train_dataloader))

peek = Peek()
trainer = Trainer(llama(), arguments(max_steps=2), None, Text(32), Text(32), callbacks=[peek])
trainer.train()
say("final", batches=peek.batches)
"""
)

start = plain if "--plain" in sys.argv else spareline
final = start("run", PEEKS if "hf" in sys.argv else UPDATES_NORMS).final()
verdict([] if final["batches"] else ["the hook got no batch, and the job reported success"])
