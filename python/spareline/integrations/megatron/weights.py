"""The run's state is the optimizer's float32 masters. Megatron's own weights are a cache of them.

So an update needs no collective, and a rank keeps its state when another of its group is lost.
"""

from collections.abc import Iterator, Sequence
from typing import Any

from megatron.core.optimizer.distrib_optimizer import DistributedOptimizer
from megatron.core.utils import unwrap_model
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline.errors import refusal
from spareline.integrations.megatron.places import Place, places_in, whole_path
from spareline.pytorch import torch_compat
from spareline.state.masters import MasterLink, MasterWeights

#: They say how a matrix is split, so another value gives another update.
_READ_BY_MUON = {"expert_tp", "is_qkv", "partition_dim", "qkv_split_shapes"}


class Weights:
    def __init__(self, chunks: Sequence[Any], optimizers: Sequence[Any]) -> None:
        self._chunks = chunks
        self.bucket_groups = [
            group for it in chunks for group in it.bucket_groups + it.expert_parallel_bucket_groups
        ]
        self.masters = MasterWeights(*chunks, on_change=self._cast, on_abort=self._reset)
        self.link = link = MasterLink.of(self.masters)
        link.modules = [(root, whole_path(root, path), it) for root, path, it in link.modules]
        #: The parameter of the run's for each weight of which this rank updates a part.
        self.master_of: dict[Tensor, nn.Parameter] = {}
        self._targets: list[Tensor] = []
        self._sources: list[Tensor] = []
        optimizers = [each for each in optimizers if each.optimizer is not None]
        self.optimizers: list[Optimizer] = [each.optimizer for each in optimizers]
        held = {weight: (old, flat) for it in optimizers for weight, old, flat in masters_in(it)}
        for chunk in chunks:
            for tensor, place in places_in(unwrap_model(chunk)).items():
                if tensor in held:
                    self.master_of[tensor] = self._add(tensor, place, *held[tensor])
                elif not isinstance(tensor, nn.Parameter):
                    self.masters.add_buffer(place.name, tensor, place.part())
                elif not tensor.requires_grad:
                    self.masters.add(place.name, tensor, None, place.part())
        if len(held) != len(self.master_of):
            raise refusal(
                "the optimizer has parameters that the model lacks",
                "pass all of this rank's model chunks, as to get_megatron_optimizer",
            )
        new = {old: self.master_of[weight] for weight, (old, _) in held.items()}
        for optimizer in self.optimizers:
            for group in optimizer.param_groups:
                group["params"] = [new[old] for old in group["params"]]
            for old in list(optimizer.state):
                optimizer.state[new[old]] = optimizer.state.pop(old)

    def gather(self, *, may_overlap: bool) -> None:
        """Fetches the other ranks' parts. With overlap, Megatron's forward hooks do that."""
        for chunk in self._chunks:
            is_hooked = may_overlap and chunk.remove_forward_pre_hook_handles
            if chunk.ddp_config.use_distributed_optimizer and not is_hooked:
                chunk.start_param_sync(force_sync=True)
        for group in self.bucket_groups:
            group.param_gather_dispatched = not may_overlap

    def gradient_writes(self) -> list[int]:
        """Each `main_grad` is a view of its bucket, and so shares that count."""
        buckets = (bucket for group in self.bucket_groups for bucket in group.buckets)
        return [torch_compat.count_writes(bucket.grad_data) for bucket in buckets]

    def _add(self, weight: Any, place: Place, values: Tensor, flat: range | None) -> nn.Parameter:
        own, gradient, attributes = weight.detach(), weight.main_grad, vars(values)
        if flat is not None:
            own, gradient = (each.view(-1)[flat.start : flat.stop] for each in (own, gradient))
            if values.data_ptr() == own.data_ptr():
                # A float32 master lies in the all-gather's output, which an abort would ruin.
                values = values.detach().clone()
        if values.data_ptr() != own.data_ptr():
            self._targets.append(own)
            self._sources.append(values.detach())
        master = self.masters.add(place.name, values, gradient, place.part(flat))
        vars(master).update({name: attributes[name] for name in attributes.keys() & _READ_BY_MUON})
        return master

    def _cast(self) -> None:
        if self._targets:
            torch_compat.foreach_copy_(self._targets, self._sources)

    def _reset(self) -> None:
        """Makes the buckets as a new rank's are, so that all launch their collectives alike."""
        for group in self.bucket_groups:
            group.grad_reduce_handle = group.param_gather_handle = None
            group.is_first_batch, group.per_param_grad_ready_counts = True, {}
        if (timers := self._chunks[0].config.timers) is not None:
            for timer in timers._timers.values():
                timer.reset()


def masters_in(optimizer: Any) -> Iterator[tuple[Tensor, Tensor, range | None]]:
    """Each weight that it updates, with its master, and the range of it that the master has."""
    if isinstance(optimizer, DistributedOptimizer):
        weights = optimizer.model_float16_groups + optimizer.model_fp32_groups
        masters = optimizer.shard_fp32_from_float16_groups + optimizer.shard_fp32_groups
        for group in zip(weights, masters, strict=True):
            for weight, master in zip(*group, strict=True):
                span = optimizer._get_model_param_range_map(weight)["param"]
                yield weight, master, range(span.start, span.end)
    else:
        groups = getattr(optimizer, "float16_groups", [])
        weight_of = {weight.main_param: weight for group in groups for weight in group}
        for master in optimizer.get_parameters():
            yield weight_of.get(master, master), master, None
