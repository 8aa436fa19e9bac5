"""Lightning with FSDP2: the default ModelCheckpoint halts the run if the optimizer has no state. No fault.

Promise: D109, D112. docs/LIGHTNING.md, ModelCheckpoint works as usual, also with SparelineModelParallelStrategy.
Trigger: a fully_shard model, torch.optim.SGD without momentum, and the Trainer's defaults.
    --control: SGD with momentum.
Expected: the run finishes, as with ModelParallelStrategy.
Got: at the end of the first epoch it halts with "the loop called optimizer.step()". The script has no such call.
"""

import trainers_lab as lab

SCRIPT = (
    lab.LIGHTNING
    + """
from torch.distributed.fsdp import fully_shard

def strategy():
    if SPARELINE:
        from spareline.integrations.lightning import SparelineModelParallelStrategy
        return {"strategy": SparelineModelParallelStrategy()}
    return {"strategy": L.pytorch.strategies.ModelParallelStrategy(2, 1), "devices": 2}

class Model(Net):
    def configure_model(self):
        for layer in self.body, self.head:
            fully_shard(layer, mesh=self.device_mesh["data_parallel"])
    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), lr=0.01, momentum=0.9 * CONTROL)

make_trainer(max_epochs=2, callbacks=[Pace()], logger=False).fit(Model(), loader(160))
say("final")
"""
)

plain, ours = lab.plain("plain", SCRIPT), lab.spareline("ours", SCRIPT, "--hosts-per-group", "2")
plain.final()
why = ours.halt_or_success()
lab.verdict([f"after step {ours.said('step')[-1]['step']}: {why}"] if why else [])
