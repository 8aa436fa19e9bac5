"""before.py, ported as docs/PORTING.md says.

spareline run --groups 3 --spares 1 --dir runs/ported examples/porting/after.py
"""

import torch
from torch.utils.data import DataLoader, DistributedSampler

import spareline
from common import ACCUMULATION, Distillation, clip_and_freeze, parser, set_rate, two_views

args = parser.parse_args()
world_size = spareline.data_parallel_size()

dataset = two_views()
sampler = DistributedSampler(dataset, world_size, rank=0, shuffle=not args.no_shuffle)
# One batch now has all the micro-batches of a step.
loader = DataLoader(dataset, args.batch_size * ACCUMULATION, sampler=sampler)
steps_in_epoch = len(loader)
steps = args.epochs * steps_in_epoch
peak_rate = args.batch_size * ACCUMULATION * world_size / 256

torch.manual_seed(0)
model = Distillation()
optimizer = torch.optim.SGD(model.student.parameters(), momentum=0.9)


def before_update(*_: object) -> None:
    """Runs on every host, and sees the averaged gradient."""
    done = run.current_step - 1
    set_rate(optimizer, peak_rate, done / steps)
    clip_and_freeze(model.student, epoch=done // steps_in_epoch)


def after_update(commit: spareline.Commit) -> None:
    """Runs on every host. The statistics are sums over all groups that took part."""
    model.follow(commit.stats["output_sum"] / commit.stats["samples"])


def train_step(batch: list[torch.Tensor]) -> None:
    """Only computes a gradient, so it can be thrown away or repeated."""
    mean_loss, output_sum = 0, 0
    for first, second in zip(*(view.chunk(ACCUMULATION) for view in batch), strict=True):
        loss, outputs = model(first, second)
        (loss / ACCUMULATION).backward()
        mean_loss, output_sum = mean_loss + loss.detach() / ACCUMULATION, output_sum + outputs
    commit = run.step(mean_loss, stats={"output_sum": output_sum, "samples": len(batch[0])})
    if commit and run.is_main and commit.step % steps_in_epoch == 0:
        print(f"epoch {commit.step // steps_in_epoch - 1}: loss {commit.loss:.4f}")


optimizer.register_step_pre_hook(before_update)
run = spareline.Run(model, optimizer, on_step=after_update)
run.train(train_step, loader, epochs=args.epochs)

if run.is_main and args.output:
    torch.save(model.state_dict(), args.output)
