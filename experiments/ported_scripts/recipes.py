"""Training code in the style of well-known code bases. Run this file under `spareline run`.

    recipes.py RECIPE OUT

`compare.py` does that, and trains the same recipe with plain PyTorch.
"""

import copy
import sys
import time
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
import torch.nn.functional as F
from torch import nn
from torch.optim import lr_scheduler
from torch.utils.checkpoint import checkpoint
from torch.utils.data import DataLoader, Dataset, IterableDataset, get_worker_info

import spareline

STEPS, BATCH, WIDTH = 45, 8, 256


class Vectors(Dataset):
    def __len__(self):
        return 200

    def __getitem__(self, index):
        vector = torch.randn(WIDTH, generator=torch.Generator().manual_seed(index))
        return vector + 0.1 * torch.randn(WIDTH), index % 10


class Recipe:
    """The model is large enough for several buckets, so gradients leave during the pass."""

    ranks, clip_norm, workers = 1, None, 0

    def __init__(self):
        torch.manual_seed(0)
        self.state = {}
        self.model = self.build()
        self.optimizers = self.build_optimizers()

    def build(self):
        return nn.Sequential(*(nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.GELU()) for _ in range(6)))

    def build_optimizers(self):
        return [torch.optim.SGD(self.model.parameters(), 0.1, momentum=0.9, weight_decay=1e-3)]

    def source(self):
        return DataLoader(Vectors(), BATCH, shuffle=True, num_workers=self.workers)

    def backward(self, x, y, step):
        F.cross_entropy(self.model(x), y).backward()

    def after_backward(self):
        """Under DistributedDataParallel, this code sees the averaged gradient."""

    def after_step(self, step):
        """This code follows `optimizer.step()`, and the port leaves it in the loop."""

    on_step = None

    def result(self):
        tensors = self.model.state_dict()
        if hasattr(self, "ema"):
            tensors |= self.ema.state_dict(prefix="ema.")
        return {k: v.full_tensor() if hasattr(v, "full_tensor") else v for k, v in tensors.items()}


class Vision(Recipe):
    """BatchNorm, channels last, mixup from numpy, an EMA, and a warm-up before a cosine."""

    workers = 1

    def build(self):
        layers = [nn.Unflatten(1, (4, 8, 8))]
        for inputs in (4, 96, 96, 96, 96):
            layers += [nn.Conv2d(inputs, 96, 3), nn.BatchNorm2d(96), nn.ReLU(), nn.ZeroPad2d(1)]
        model = nn.Sequential(*layers, nn.Flatten(), nn.Dropout(0.2), nn.Linear(96 * 64, 10))
        self.ema = self.state["ema"] = copy.deepcopy(model).eval()
        return model.to(memory_format=torch.channels_last)

    def build_optimizers(self):
        optimizer = torch.optim.SGD(self.model.parameters(), 0.01, momentum=0.9, nesterov=True)
        parts = lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingLR(optimizer, STEPS)
        self.state["scheduler"] = lr_scheduler.SequentialLR(optimizer, parts, [5])
        return [optimizer]

    def backward(self, x, y, step):
        share, y = float(np.random.beta(0.8, 0.8)), F.one_hot(y, 10).float()
        F.cross_entropy(self.model(x.lerp(x.flip(0), share)), y.lerp(y.flip(0), share)).backward()

    def on_step(self, step):
        pairs = zip(self.ema.state_dict().values(), self.model.state_dict().values(), strict=True)
        for average, value in pairs:
            average.copy_(0.9 * average + 0.1 * value)


class NanoGpt(Recipe):
    """Tied weights, accumulation, autocast, compiled blocks, and a rate that is set by hand."""

    clip_norm = 1.0

    def build(self):
        blocks = [nn.TransformerEncoderLayer(128, 4, 512, batch_first=True) for _ in range(2)]
        blocks = [torch.compile(block, backend="aot_eager") for block in blocks]
        model = nn.Sequential(nn.Embedding(600, 128), *blocks, nn.Linear(128, 600, bias=False))
        model[0].weight = model[-1].weight
        return model

    def build_optimizers(self):
        return [torch.optim.AdamW(self.model.parameters(), 1e-3, fused=True)]

    def backward(self, x, y, step):
        for tokens in (x[:, :9].abs() * 100).long().clamp(max=599).chunk(4):
            with torch.autocast("cpu", torch.bfloat16):
                logits = self.model(tokens[:, :-1])
            (F.cross_entropy(logits.float().flatten(0, 1), tokens[:, 1:].flatten()) / 4).backward()

    def on_step(self, step):
        self.optimizers[0].param_groups[0]["lr"] = 1e-3 * (1 - step / STEPS)


class Gan(Recipe):
    """Two optimizers, spectral norm, a gradient penalty, and a generator step in every third."""

    def build(self):
        critic = super().build()
        nn.utils.parametrizations.spectral_norm(critic[0][0])
        return nn.ModuleList([super().build(), critic])

    def build_optimizers(self):
        return [torch.optim.Adam(part.parameters(), 1e-4) for part in self.model]

    def backward(self, x, y, step):
        generator, critic = self.model
        fake = generator(torch.randn_like(x))
        if step % 3 == 0:
            (-critic(fake).mean()).backward()
            critic.zero_grad()
        between = x.lerp(fake.detach(), torch.rand(len(x), 1)).requires_grad_()
        (slope,) = torch.autograd.grad(critic(between).sum(), between, create_graph=True)
        critic(fake.detach()).mean().backward()
        (10 * (slope.norm(dim=1) - 1).square().mean() - critic(x).mean()).backward()


class Branches(Recipe):
    """Skipped and repeated layers, both kinds of checkpointing, hooks, and bfloat16 weights."""

    def build(self):
        model = super().build().bfloat16()
        model[1][0].weight.register_hook(lambda gradient: gradient.clamp(-0.01, 0.01))
        model[2][0].weight.register_post_accumulate_grad_hook(lambda p: (p.grad.mul_(0.5), None)[1])
        return model

    def backward(self, x, y, step):
        x = x.bfloat16().requires_grad_()
        for index in torch.randint(6, (4,)).tolist():
            x = x + checkpoint(self.model[index], x, use_reentrant=index % 2 == 0)
        F.cross_entropy(x.float(), y).backward()


class LinearEdits(Recipe):
    """Edits that hide from version counters. They come and go, so early buckets are often wrong."""

    def backward(self, x, y, step):
        super().backward(x, y, step)
        self.step = step

    def after_backward(self):
        weights = [block[0].weight for block in self.model]
        time.sleep(0.05)  # The guesses are reduced and written to disk meanwhile.
        weight = weights[self.step % 6]
        match self.step % 5:
            case 0:
                weight.grad.data[::2] = 0
            case 1:
                weight.grad.numpy()[3, 5] *= -1
            case 2:
                torch._foreach_mul_([each.grad.data for each in weights[:2]], 0.5)
            case 3:
                weight.grad = weight.grad.T
            case 4:
                weight.grad = None


class ClipByHand(Recipe):
    """Each tensor's norm is clipped, as in self-supervised vision code."""

    def after_backward(self):
        for parameter in self.model.parameters():
            if (factor := 0.05 / (parameter.grad.data.norm() + 1e-6)) < 1:
                parameter.grad.data.mul_(factor)


class ClipInAHook(ClipByHand):
    """The remedy that the refusal names."""

    def __init__(self):
        super().__init__()
        self.optimizers[0].register_step_pre_hook(lambda *_: ClipByHand.after_backward(self))

    def after_backward(self):
        pass


class Noise(Recipe):
    def after_backward(self):
        for parameter in self.model.parameters():
            parameter.grad.data.add_(torch.randn_like(parameter), alpha=0.01)


class FreezeInTheLoop(Recipe):
    """A fine-tuning schedule that freezes a layer and its statistics once, at a given step."""

    def build(self):
        return super().build().insert(1, nn.BatchNorm1d(WIDTH))

    def backward(self, x, y, step):
        if step == 4:
            self.model[:2].requires_grad_(False).eval()
        super().backward(x, y, step)


class EmaInTheLoop(Recipe):
    """The port has left the EMA where it was, and has not put it in `state`."""

    def build(self):
        self.ema = copy.deepcopy(model := super().build())
        return model

    def after_step(self, step):
        for average, value in zip(self.ema.parameters(), self.model.parameters(), strict=True):
            average.data.lerp_(value.data, 0.02)


class Streaming(Recipe):
    class Files(IterableDataset):
        def __iter__(self):
            worker = get_worker_info()
            for index in range(worker.id, 2000, worker.num_workers):
                yield torch.randn(WIDTH, generator=torch.Generator().manual_seed(index)), index % 10

    def source(self):
        return DataLoader(self.Files(), BATCH, num_workers=2)


class Contrastive(Recipe):
    """FSDP2 in mixed precision, accumulation without sync, and negatives from the whole group."""

    ranks = 2

    def build(self):
        from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard

        model = super().build().extend(super().build())
        policy = MixedPrecisionPolicy(torch.bfloat16, torch.float32)
        for module in [*model, model]:
            fully_shard(module, mp_policy=policy)
        return model

    def backward(self, x, y, step):
        from torch.distributed.nn import all_gather

        for index, piece in enumerate(x.chunk(2)):
            self.model.set_requires_gradient_sync(index == 1)
            left, right = self.model(torch.cat([piece, piece.roll(1, 1)])).float().chunk(2)
            targets = torch.arange(len(left)) + len(left) * dist.get_rank()
            F.cross_entropy(left @ torch.cat(all_gather(right)).T, targets).backward()


class Pretrained(Recipe):
    """Rank 0 hands out the weights, and each rank also uses a process group of its own."""

    ranks = 2

    def build(self):
        from torch.distributed.checkpoint.state_dict import StateDictOptions, set_model_state_dict
        from torch.distributed.fsdp import fully_shard

        weights = super().build().state_dict()
        model = fully_shard(super().build())
        options = StateDictOptions(full_state_dict=True, broadcast_from_rank0=True)
        set_model_state_dict(model, weights if dist.get_rank() == 0 else {}, options=options)
        self.alone = [dist.new_group([rank]) for rank in range(2)][dist.get_rank()]
        return model

    def backward(self, x, y, step):
        dist.all_reduce(x, group=self.alone)
        super().backward(x, y, step)


class UnnamedContextParallel(Recipe):
    """Pairs of ranks share a batch and split its features. FSDP2 shards over all four."""

    ranks, data_ranks = 4, 2

    def build(self):
        from torch.distributed.fsdp import fully_shard

        self.context = dist.init_device_mesh("cpu", (2, 2)).get_group(1)
        return fully_shard(super().build())

    def backward(self, x, y, step):
        halves = [torch.empty(BATCH, WIDTH // 2) for _ in range(2)]
        dist.all_gather(halves, x.chunk(2, 1)[self.context.rank()].contiguous(), self.context)
        super().backward(torch.cat(halves, 1), y, step)


class DeclaredContextParallel(UnnamedContextParallel):
    """The remedy that the refusal names."""

    @property
    def data_parallel(self):
        return dist.get_rank() // 2, 2


def main(name: str, out: Path) -> None:
    kind = globals()[name]
    if kind.ranks > 1:
        spareline.init_process_group()
    recipe = kind()
    run = spareline.Run(
        recipe.model,
        recipe.optimizers,
        state=recipe.state,
        clip_norm=recipe.clip_norm,
        data_parallel=getattr(recipe, "data_parallel", None),
        on_step=recipe.on_step and (lambda commit: recipe.on_step(commit.step)),
    )
    for x, y in run.batches(recipe.source(), steps=STEPS):
        time.sleep(0.2)  # This leaves time for the faults.
        recipe.backward(x, y, run.current_step)
        recipe.after_backward()
        if commit := run.step():
            recipe.after_step(commit.step)
    result = recipe.result()
    if run.is_main:
        torch.save(result, out / "spareline.pt")


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]))
