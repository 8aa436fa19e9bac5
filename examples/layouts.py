"""A small transformer in several parallel layouts. This is plain PyTorch, without Spareline."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.device_mesh import DeviceMesh, init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, Schedule1F1B
from torch.distributed.tensor import Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.nn import functional

try:
    from torch.distributed.functional_collectives import all_gather_single, all_to_all_single
except ImportError:  # PyTorch 2.11 has them only in private.
    from torch.distributed._functional_collectives import all_gather_tensor as all_gather_single
    from torch.distributed._functional_collectives import all_to_all_single

LAYOUTS = ("fsdp", "fsdp+tp", "fsdp+pp", "fsdp+ep", "fsdp+cp")
CONTEXT, WIDTH, HEAD_WIDTH, LAYERS, EXPERTS = 32, 32, 8, 2, 4
# Not a multiple of four, so that the ranks' shards are uneven.
HIDDEN = 70


class Attention(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.query, self.key, self.value, self.output = (nn.Linear(WIDTH, WIDTH) for _ in range(4))
        #: With context parallelism, the ranks that hold the rest of each sequence.
        self.context_mesh: DeviceMesh | None = None

    def forward(self, x: Tensor) -> Tensor:
        query, key, value, first = self.query(x), self.key(x), self.value(x), 0
        if (mesh := self.context_mesh) is not None:
            key, value = (all_gather_single(t, 1, mesh) for t in (key, value))
            first = mesh.get_local_rank() * x.shape[1]
        heads = (t.unflatten(-1, (-1, HEAD_WIDTH)).transpose(1, 2) for t in (query, key, value))
        mask = torch.ones(x.shape[1], key.shape[1], dtype=torch.bool, device=x.device).tril(first)
        attended = functional.scaled_dot_product_attention(*heads, attn_mask=mask)
        return self.output(attended.transpose(1, 2).flatten(2))


class MLP(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.up, self.down = nn.Linear(WIDTH, HIDDEN), nn.Linear(HIDDEN, WIDTH)

    def forward(self, x: Tensor) -> Tensor:
        return self.down(functional.gelu(self.up(x)))


class Experts(nn.Module):
    """Each rank of `mesh` holds some of the experts, and is sent their tokens."""

    def __init__(self, mesh: DeviceMesh) -> None:
        super().__init__()
        self.mesh = mesh
        up, down = torch.randn(EXPERTS, WIDTH, HIDDEN), torch.randn(EXPERTS, HIDDEN, WIDTH)
        self.up = nn.Parameter(distribute_tensor(0.1 * up, mesh, [Shard(0)]))
        self.down = nn.Parameter(distribute_tensor(0.1 * down, mesh, [Shard(0)]))

    def forward(self, tokens: Tensor, counts: Tensor) -> Tensor:
        """`tokens` are sorted by expert, and `counts` says how many each expert has."""
        arriving = torch.empty_like(counts)
        dist.all_to_all_single(arriving, counts, group=self.mesh.get_group())
        sent, received = (t.view(self.mesh.size(), -1).sum(1).tolist() for t in (counts, arriving))
        tokens = all_to_all_single(tokens, received, sent, self.mesh)
        up, down = self.up.to_local(), self.down.to_local()
        outputs = [
            functional.gelu(piece @ up[index % len(up)]) @ down[index % len(up)]
            for index, piece in enumerate(tokens.split(arriving.tolist()))
        ]
        return all_to_all_single(torch.cat(outputs), sent, received, self.mesh)


class MixtureOfExperts(nn.Module):
    def __init__(self, mesh: DeviceMesh) -> None:
        super().__init__()
        self.router, self.experts = nn.Linear(WIDTH, EXPERTS), Experts(mesh)

    def forward(self, x: Tensor) -> Tensor:
        tokens = x.flatten(0, 1)
        weights, choices = self.router(tokens).softmax(-1).max(-1)
        order = choices.argsort(stable=True)
        outputs = self.experts(tokens[order], functional.one_hot(choices, EXPERTS).sum(0))
        return (outputs[order.argsort()] * weights[:, None]).view_as(x)


class Block(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.attention_norm, self.attention = nn.LayerNorm(WIDTH), Attention()
        self.mlp_norm, self.mlp = nn.LayerNorm(WIDTH), MLP()

    def forward(self, x: Tensor) -> Tensor:
        x = x + self.attention(self.attention_norm(x))
        return x + functional.dropout(self.mlp(self.mlp_norm(x)), 0.05, self.training)


class Transformer(nn.Module):
    """A pipeline stage deletes the layers that it lacks, so that the rest keep their names."""

    def __init__(self) -> None:
        super().__init__()
        self.tokens: nn.Module | None = nn.Embedding(256, WIDTH)
        self.blocks = nn.ModuleDict({str(index): Block() for index in range(LAYERS)})
        self.head: nn.Module | None = nn.Linear(WIDTH, 256)

    def forward(self, x: Tensor) -> Tensor:
        x = x if self.tokens is None else self.tokens(x)
        for block in self.blocks.values():
            x = block(x)
        return x if self.head is None else self.head(x)


@dataclass
class ModelPart:
    """This rank's part of the model."""

    model: Transformer
    #: Gives the loss, on the ranks that compute one.
    forward_backward: Callable[[Tensor, Tensor], Tensor | None]
    #: The ranks that get different batches, if they are not those that FSDP2 shards over.
    data_parallel: DeviceMesh | None = None


def parallelize(layout: str, device: str) -> ModelPart:
    model = Transformer().to(device)
    if layout == "fsdp":
        return _shard(model, init_device_mesh(device, (dist.get_world_size(),)))
    second = layout.removeprefix("fsdp+")
    mesh = init_device_mesh(device, (dist.get_world_size() // 2, 2), mesh_dim_names=("dp", second))
    return {"tp": _tensor, "pp": _pipeline, "ep": _expert, "cp": _context}[second](model, mesh)


def build_optimizers(model: nn.Module, kind: str, lr: float) -> list[torch.optim.Optimizer]:
    matrices, others = [], []
    for name, parameter in model.named_parameters():
        is_for_muon = kind == "muon" and name.startswith("blocks") and parameter.dim() == 2
        (matrices if is_for_muon else others).append(parameter)
    # The parameters are on several meshes, which one fused kernel could not mix.
    adamw = torch.optim.AdamW(others, lr=lr, foreach=False)
    return [adamw, torch.optim.Muon(matrices, lr=4 * lr)] if matrices else [adamw]


def _loss(logits: Tensor, targets: Tensor) -> Tensor:
    return functional.cross_entropy(logits.flatten(0, 1), targets.flatten())


def _forward_backward(model: Transformer, inputs: Tensor, targets: Tensor) -> Tensor:
    loss = _loss(model(inputs), targets)
    loss.backward()
    return loss


def _shard(model: Transformer, mesh: DeviceMesh) -> ModelPart:
    for module in [*model.blocks.values(), model]:
        fully_shard(module, mesh=mesh)
    return ModelPart(model, partial(_forward_backward, model))


def _tensor(model: Transformer, mesh: DeviceMesh) -> ModelPart:
    columns = ("attention.query", "attention.key", "attention.value", "mlp.up")
    plan = {name: ColwiseParallel() for name in columns}
    plan |= {"attention.output": RowwiseParallel(), "mlp.down": RowwiseParallel()}
    for block in model.blocks.values():
        parallelize_module(block, mesh["tp"], plan)
    return _shard(model, mesh["dp"])


def _pipeline(model: Transformer, mesh: DeviceMesh) -> ModelPart:
    index = mesh["pp"].get_local_rank()
    del model.blocks[str(1 - index)]
    setattr(model, "head" if index == 0 else "tokens", None)
    _shard(model, mesh["dp"])
    device = next(model.parameters()).device
    stage = PipelineStage(model, index, 2, device, group=mesh["pp"].get_group())
    # The loss is scaled instead of the gradients, which can then leave before the pass has ended.
    schedule = Schedule1F1B(stage, 2, loss_fn=lambda *pair: _loss(*pair) / 2, scale_grads=False)

    def forward_backward(inputs: Tensor, targets: Tensor) -> Tensor | None:
        if index == 0:
            schedule.step(inputs)
            return None
        losses: list[Tensor] = []
        schedule.step(target=targets, losses=losses)
        return torch.stack(losses).sum()

    return ModelPart(model, forward_backward)


def _expert(model: Transformer, mesh: DeviceMesh) -> ModelPart:
    for block in model.blocks.values():
        block.mlp = MixtureOfExperts(mesh["ep"]).to(mesh.device_type)
        # An expert's gradient has the tokens of all ranks, so it is divided by their number.
        experts = fully_shard(block.mlp.experts, mesh=mesh["dp"])
        experts.set_gradient_divide_factor(mesh.size())
        experts.set_force_sum_reduction_for_comms(True)
    return _shard(model, mesh._flatten("dense"))


def _context(model: Transformer, mesh: DeviceMesh) -> ModelPart:
    for block in model.blocks.values():
        block.attention.context_mesh = mesh["cp"]
    _shard(model, mesh._flatten("dp_cp"))

    def forward_backward(*batch: Tensor) -> Tensor:
        inputs, targets = (tensor.chunk(2, dim=1)[mesh["cp"].get_local_rank()] for tensor in batch)
        return _forward_backward(model, inputs, targets)

    return ModelPart(model, forward_backward, data_parallel=mesh["dp"])
