"""torchtitan, with its own Llama of two or six layers. It does not evaluate."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "examples" / "titan"))
import on_cpu  # noqa: F401

# isort: split
import recipes
import torch.distributed as dist
from torchtitan.config.parallelism import ParallelismConfig
from torchtitan.trainer import Trainer

import record

LAYERS, TOKENS = {"small": (2, 768), "large": (6, 512)}[record.SIZE]
MICROBATCHES, PROCESSES = 2, 2

config = recipes.llama(ParallelismConfig(data_parallel_replicate_degree=PROCESSES), LAYERS)
config.dump_folder = str(record.OUT / "trainer")
config.training.steps = config.optim.lr_scheduler.total_steps = record.STEPS
config.training.num_tokens_per_microbatch_per_dp_rank = TOKENS
config.training.num_tokens_per_train_step = PROCESSES * MICROBATCHES * TOKENS
config.optim.max_norm = 0.1

if record.IS_PLAIN:

    class Plain(Trainer):
        def train_step(self, microbatches) -> None:
            record.note_pass(self.engine.num_completed_steps + 1)
            super().train_step(microbatches)

    trainer = Plain(config)
else:
    from spareline.integrations.torchtitan import SparelineTrainer, with_spareline

    class Ours(SparelineTrainer):
        def compute_step(self, data) -> None:
            record.note_pass(self.run.current_step, is_warmup=self.run.is_warmup_pass)
            super().compute_step(data)

    trainer = Ours(with_spareline(config))
(model,) = trainer.engine.model_parts
first = record.sample(model)
trainer.train()
change = record.sample(model) - first
if dist.get_rank() == 0 if record.IS_PLAIN else trainer.run.is_main:
    record.save_change(change)
