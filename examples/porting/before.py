"""A DDP script with most of what makes a port difficult. after.py is the same under Spareline.

torchrun --standalone --nproc-per-node 3 examples/porting/before.py
"""

import torch
import torch.distributed as dist
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader, DistributedSampler

from common import ACCUMULATION, Distillation, clip_and_freeze, parser, set_rate, two_views

args = parser.parse_args()
dist.init_process_group("gloo")
world_size = dist.get_world_size()

dataset = two_views()
sampler = DistributedSampler(dataset, shuffle=not args.no_shuffle)
loader = DataLoader(dataset, args.batch_size, sampler=sampler)
steps_in_epoch = len(loader) // ACCUMULATION
steps = args.epochs * steps_in_epoch
peak_rate = args.batch_size * ACCUMULATION * world_size / 256

torch.manual_seed(0)
model = Distillation()
wrapped = DistributedDataParallel(model)
optimizer = torch.optim.SGD(model.student.parameters(), momentum=0.9)

for epoch in range(args.epochs):
    sampler.set_epoch(epoch)
    output_sum, samples = 0, 0
    for index, (first, second) in enumerate(loader, 1):
        loss, outputs = wrapped(first, second)
        (loss / ACCUMULATION).backward()
        output_sum, samples = output_sum + outputs, samples + len(first)
        if index % ACCUMULATION:
            continue
        set_rate(optimizer, peak_rate, (epoch * steps_in_epoch + index // ACCUMULATION - 1) / steps)
        clip_and_freeze(model.student, epoch)
        optimizer.step()
        optimizer.zero_grad()
        dist.all_reduce(output_sum)
        model.follow(output_sum / (samples * world_size))
        output_sum, samples = 0, 0
    if dist.get_rank() == 0:
        print(f"epoch {epoch}: loss {loss.item():.4f}")

if dist.get_rank() == 0 and args.output:
    torch.save(model.state_dict(), args.output)
dist.destroy_process_group()
