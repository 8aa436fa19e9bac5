"""Data that a Lightning script splits by `global_rank` and `world_size` is refused, or crashes.

Promise: LIGHTNING.md, "Change two lines of your script", and "`trainer.world_size` covers one group".
Cause: `SparelineStrategy._show_rank` makes `global_rank` 1 in all processes but the main one, while
`world_size` is 1.
Variants: `sampler` (the default), `node` and `slice`. The control passes rank 0.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "trainers"))
from trainers_lab import LIGHTNING, spareline, verdict

SCRIPT = (
    LIGHTNING
    + """
from torch.utils.data import DistributedSampler, IterableDataset
rows = list(loader(64).dataset)

class Rows(IterableDataset):
    def __init__(self, rank, size):
        self.rank, self.size = rank, size
    def __iter__(self):
        return iter(rows[self.rank :: self.size])

class Split(Net):
    def train_dataloader(self):
        rank, size = 0 if CONTROL else self.trainer.global_rank, self.trainer.world_size
        if "slice" in sys.argv:
            return DataLoader(Rows(rank, size), batch_size=4)
        if "node" in sys.argv:
            from datasets import Dataset, distributed
            table = Dataset.from_list([{"x": x, "y": y} for x, y in rows]).to_iterable_dataset(4)
            own = distributed.split_dataset_by_node(table.with_format("torch"), rank, size)
            return DataLoader(own, batch_size=4)
        return DataLoader(rows, batch_size=4, sampler=DistributedSampler(rows, size, rank))
    def loss(self, batch):
        return super().loss(list(batch.values()) if isinstance(batch, dict) else batch)

make_trainer(max_steps=6).fit(Split())
"""
)

job = spareline("run", SCRIPT, "--min-groups=2", args=sys.argv[1:])
status = job.wait(90)
errors = [it for it in job.output.splitlines() if "Error" in it or it.startswith("error")]
verdict([f"the job ended with {status}: {errors[:3]}"] if status != 0 else [])
