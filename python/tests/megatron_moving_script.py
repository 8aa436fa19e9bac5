"""Plain Megatron on the example's data: `megatron_moving_script.py OUT_FILE [Megatron's options]`.

It resumes from `--load`, saves to `--save` at the end, and writes its last weights to OUT_FILE.
"""

import sys

import megatron_torch_adam  # noqa: F401

# isort: split
import torch
import torch.distributed as dist
from megatron.core import parallel_state
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.utils import unwrap_model
from megatron.training.checkpointing import save_checkpoint
from megatron.training.global_vars import get_train_state
from pretrain_setup import set_up
from recipe import MICROBATCH_SIZE, microbatches, schedule_arguments

out = sys.argv.pop(1)
args, chunks, optimizer, scheduler = set_up()
group, state, size = (
    parallel_state.get_data_parallel_group(),
    get_train_state(),
    args.global_batch_size,
)
count = size // (group.size() * MICROBATCH_SIZE)
while state.iteration < (args.exit_interval or args.train_iters):
    for chunk in chunks:
        chunk.zero_grad_buffer()
    optimizer.zero_grad()
    tokens = microbatches(state.consumed_train_samples // size, group.rank(), count)
    get_forward_backward_func()(
        model=chunks, forward_only=False, **schedule_arguments(tokens, chunks)
    )
    optimizer.step()
    scheduler.step(size)
    state.iteration += 1
    state.consumed_train_samples += size
for chunk in chunks if args.use_distributed_optimizer else ():
    chunk.start_param_sync(force_sync=True)
if args.save:
    save_checkpoint(state.iteration, chunks, optimizer, scheduler, 0)
if dist.get_rank() == 0:
    torch.save(
        {k: it.detach().float().cpu() for k, it in unwrap_model(chunks[0]).named_parameters()}, out
    )
