"""How the ranks of a group divide the data and the model, as far as Spareline must know."""

import re
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import accumulate
from math import dist as distance
from math import hypot, prod
from types import FrameType
from typing import Any, NamedTuple, TypeAlias

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.utils.data import DistributedSampler

from spareline.encoding.tensors import spread, storage_of
from spareline.errors import refusal
from spareline.heuristics import Check, unless_unreadable
from spareline.layout import Part, Region, layout_of, local, region_of, whole_shape
from spareline.parallel.process_group import STATISTICS_MAX, Call, Flow, subgroup_of
from spareline.pytorch import torch_compat
from spareline.pytorch.torch_compat import FsdpGroup, fsdp_groups, fsdp_modules, fsdp_phases
from spareline.state import digest

#: The data-parallel dimensions of the script's mesh, their process group, or `(rank, size)`.
DataParallel: TypeAlias = DeviceMesh | dist.ProcessGroup | tuple[int, int]

_CONTEXT_PARALLEL = re.compile(r"(^|_)(cp|context|ring|ulysses|seq|sequence)($|_)")
_DATA_PARALLEL = re.compile(r"dp|data|replicate|shard")
_EXPERT_PARALLEL = re.compile(r"(^|_)(ep|experts?)($|_)")
#: By how much of its norm a gradient may differ between replicas, whose kernels round differently.
_ROUNDING = 0.01
#: A gradient below this share of the rank's whole may be nothing but rounding, as a key's bias is.
_NEGLIGIBLE = 1e-3
_SKETCH_SUMS = 13
_SAMPLED_VALUES = 16
_PARTS_SHOWN = 8
_FSDP = f"{torch.__path__[0]}/distributed/fsdp/"
_NAME_THE_LAYERS = "if the ranks hold different layers, give each layer its name in the whole model"
_DECLARE = "if it is sharded, make it a DTensor or declare its spareline.Part"
_SAY_WHICH = (
    'pass Run(data_parallel=mesh["dp"]), with the mesh dimensions along which batches differ'
)


class DataRank(NamedTuple):
    """Which of a group's `size` different batches a rank gets."""

    rank: int
    size: int


def data_rank(
    model: nn.Module, sampler: DistributedSampler[Any] | None, given: DataParallel | None
) -> DataRank:
    """By what the script said, else by its DistributedSampler, else by the mesh of FSDP2.

    With none of these all ranks get the same batch, as they would in plain PyTorch.
    """
    if given is not None:
        return rank_among(given)
    fsdp, inferred = _widest_fsdp_group(model), fsdp_rank(model)
    if sampler is not None:
        if fsdp is not None and sampler.num_replicas > inferred.size:
            raise refusal(
                f"the DistributedSampler gives {sampler.num_replicas} ranks different batches, but "
                f"FSDP2 averages the gradients of only {inferred.size}",
                f"give the sampler num_replicas=spareline.data_parallel_size(), or {_SAY_WHICH}",
            )
        return DataRank(sampler.rank, sampler.num_replicas)
    if fsdp is not None and inferred.size > 1:
        _refuse_context_parallel(fsdp.mesh)
    return inferred


def rank_among(given: DataParallel) -> DataRank:
    if isinstance(given, DeviceMesh):
        ranks = given.mesh.flatten().tolist()
        return DataRank(ranks.index(dist.get_rank()), len(ranks))
    if isinstance(given, dist.ProcessGroup):
        return DataRank(given.rank(), given.size())
    return DataRank(*given)


class Traffic:
    """What this rank sends in the first pass, which shows how the ranks divide their work."""

    def __init__(self, model: nn.Module) -> None:
        self._model, self._fsdp = model, fsdp_modules(model)
        #: The names of the subgroups over which many floats were sent.
        self._senders: set[str] = set()
        #: Those in which this was certainly not FSDP2's doing.
        self._of_script: set[str] = set()
        #: Those that others than FSDP2 have used in any module's forward pass, and in autograd.
        self._of_modules: set[str] = set()
        self._of_backward: set[str] = set()
        self._sends: set[tuple[int, tuple[int, ...]]] = set()
        self._collectives: set[tuple[tuple[int, ...], int]] = set()
        #: The sets of ranks that have reduced something like a statistic.
        self._reducers: set[tuple[int, ...]] = set()

    def observe(self, call: Call) -> None:
        floats, ranks = [t for t in call.inputs() if t.is_floating_point()], call.subgroup.ranks
        if call.flow is Flow.SEND:
            self._sends |= {(ranks[call.args[1]], tuple(each.shape)) for each in floats}
        elif floats:
            sizes = [each.numel() for each in floats]
            self._collectives |= {(ranks, size) for size in (*sizes, sum(sizes))}
        if call.flow is Flow.REDUCE and any(map(self._may_be_statistic, call.inputs())):
            self._reducers.add(ranks)
        is_all_to_all = "alltoall" in call.method.replace("_", "")
        if any(is_all_to_all or each.numel() > STATISTICS_MAX for each in floats):
            self._senders.add(call.subgroup.name)
            # In a forward pass FSDP2 itself only gathers parameters, and does that in place.
            is_in_forward = not call.gathers_in_place and "FORWARD" in fsdp_phases(self._fsdp)
            if is_in_forward or is_all_to_all or call.flow is Flow.SEND:
                self._of_script.add(call.subgroup.name)
            elif (caller := _caller()) != "fsdp" and torch_compat.is_in_backward():
                self._of_backward.add(call.subgroup.name)
            elif caller == "module":
                self._of_modules.add(call.subgroup.name)

    def _may_be_statistic(self, tensor: torch.Tensor) -> bool:
        if tensor.is_floating_point() and tensor.numel() > STATISTICS_MAX:
            return False
        gradients = (it.grad for it in self._model.parameters() if it.grad is not None)
        return not any(storage_of(it) is storage_of(tensor) for it in gradients)

    def describe(self) -> Any:
        """Each send's peer and shape, and each collective's ranks and numbers of floats."""
        return {
            "sends": list(self._sends),
            "collectives": list(self._collectives),
            "reducers": list(self._reducers),
        }

    def check_own_batches(self) -> None:
        """Ranks that exchange activations may share their batch, although FSDP2 shards over them.

        Nothing in the traffic tells context parallelism from expert parallelism, in which they do
        not. Only the name that the script gave the mesh dimension does.
        """
        if (fsdp := _widest_fsdp_group(self._model)) is None:
            return
        meshes = {mesh for group in fsdp_groups(self._model) for mesh in group.meshes}
        sharded_over = set(fsdp.mesh.mesh.flatten().tolist())
        of_fsdp = [set(dist.get_process_group_ranks(g)) for m in meshes for g in m.get_all_groups()]
        # FSDP2 may wrap only the layers. What is exchanged between them comes back as a gradient.
        of_script = self._of_script | (self._of_modules & self._of_backward)
        of_experts = _groups_of_experts(self._model)
        for group in torch_compat.process_groups():
            if (subgroup := subgroup_of(group)) and subgroup.name in self._senders:
                ranks, name = set(subgroup.ranks), group.group_desc
                if ranks in [sharded_over, *of_fsdp]:
                    is_explained = subgroup.name not in of_script
                else:
                    is_explained = bool(_DATA_PARALLEL.search(name))
                is_explained |= (
                    bool(_EXPERT_PARALLEL.search(name)) or group.group_name in of_experts
                )
                if len(ranks) > 1 and ranks <= sharded_over and not is_explained:
                    Check.CONTEXT_PARALLEL.refuse(
                        f"ranks {sorted(ranks)} exchange activations, as for context parallelism "
                        "or for experts, and Spareline cannot tell whether they share a batch",
                        f"{_SAY_WHICH}, or Run(data_parallel=(rank, size))",
                    )


def _caller() -> str | None:
    """Which is nearer on the stack: FSDP2's own code, or the call of a module."""
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_code.co_filename.startswith(_FSDP):
            return "fsdp"
        if frame.f_code is nn.Module.__call__.__code__:
            return "module"
        frame = frame.f_back
    return None


def _groups_of_experts(model: nn.Module) -> set[str]:
    """A mesh dimension that spans all ranks has the default group, which lacks its name."""
    return {it for p in model.parameters() for it in layout_of(p).groups_named(p, _EXPERT_PARALLEL)}


def fsdp_rank(model: nn.Module) -> DataRank:
    """This rank among those whose gradients FSDP2 averages."""
    widest = _widest_fsdp_group(model)
    return DataRank(0, 1) if widest is None else DataRank(widest.rank, widest.size)


@dataclass(frozen=True)
class Topology:
    """What a rank learns by comparing its part of the model with the other ranks'."""

    #: The parameters of which a lower rank holds the same elements. A norm counts them there.
    replicas: list[str]
    #: How many elements the lower ranks hold, which is where this rank's begin in a checkpoint.
    first_index: int
    #: Ranks with the same batch draw the same random numbers if and only if this is the same.
    rng_stream: int
    #: The parameters that only other ranks have, as in a pipeline.
    elsewhere: Sequence[str] = ()
    #: The buffers and the entries of the state that only other ranks have, by their saved names.
    saved_elsewhere: Sequence[str] = ()
    #: Which part of its batch's tokens this rank has, where FSDP2's mesh does not show that.
    context_rank: int = 0

    @staticmethod
    def describe(
        parameters: Mapping[str, nn.Parameter], data: DataRank, seed: int, traffic: Any = None
    ) -> Any:
        """One rank's input to `of_rank`, as JSON. `seed` is the one that the script had set."""
        held = {
            name: [list(whole_shape(p)), region_of(p, name), digest.of_tensors({"": p})]
            for name, p in parameters.items()
        }
        with_gradient = {name: p.grad for name, p in parameters.items() if p.grad is not None}
        return {
            "parameters": held,
            "declared": [name for name, p in parameters.items() if isinstance(layout_of(p), Part)],
            "random": [name for name in with_gradient if _looks_random(parameters[name])],
            "gradients": {name: digest.of_tensors({"": g}) for name, g in with_gradient.items()},
            "sketches": {name: _sketch(gradient) for name, gradient in with_gradient.items()},
            "data": data,
            "seed": seed,
            **(traffic or {"sends": [], "collectives": [], "reducers": []}),
        }

    @classmethod
    def of_rank(cls, rank: int, ranks: Sequence[Any]) -> "Topology":
        _check_data_ranks([DataRank(*each["data"]) for each in ranks])
        ours = ranks[rank]
        floor = _NEGLIGIBLE * hypot(*(sketch[0] for sketch in ours["sketches"].values()))
        for name in ours["declared"]:
            _check_parts(name, ours, ranks)
        for name in ours["gradients"]:
            _check_averaged(name, ours, ranks)
            _check_replicas(name, rank, ranks, floor)
        sizes = (sum(_count(held) for held in each["parameters"].values()) for each in ranks)
        seeds = [each["seed"] for each in ranks if each["data"] == ours["data"]]
        tied = _tied_to_lower_ranks(rank, ranks)
        return cls(
            [
                it
                for it in ours["parameters"]
                if _first_holder(it, rank, ranks) < rank or it in tied
            ],
            list(accumulate(sizes, initial=0))[rank],
            list(dict.fromkeys(seeds)).index(ours["seed"]),
            sorted({name for it in ranks for name in it["parameters"]} - ours["parameters"].keys()),
        )


def _count(held: Any) -> int:
    return prod(Region(*held[1]).shape)


def _check_parts(name: str, ours: Any, ranks: Sequence[Any]) -> None:
    """A checkpoint would lack an element that is in no part, and a norm count one in two twice."""
    shape, own, _ = ours["parameters"][name]
    held = [each["parameters"][name] for each in ranks if name in each["parameters"]]
    regions, own = {Region.from_json(*each[1]) for each in held}, Region.from_json(*own)
    is_complete = sum(prod(each.shape) for each in regions) == prod(shape)
    if not is_complete or any(map(own.shares_elements, regions - {own})):
        raise refusal(
            f"the parts of `{name}` overlap, or leave out some of its shape {shape}: "
            + ", ".join(sorted(map(str, regions))[:_PARTS_SHOWN]),
            "declare each element in one Part, which several ranks may hold",
        )


def _first_holder(name: str, rank: int, ranks: Sequence[Any]) -> int:
    shape, ranges, values = ours = ranks[rank]["parameters"][name]
    for other in range(rank):
        theirs = ranks[other]["parameters"].get(name)
        if theirs is None or not _count(ours) or (theirs[0] == shape and theirs[1] != ranges):
            continue
        if theirs != [shape, ranges, values]:
            raise refusal(
                f"ranks {other} and {rank} hold different tensors as the same part of `{name}`, "
                "so a checkpoint could keep only one of them",
                f"{_DECLARE}; {_NAME_THE_LAYERS}; if it is replicated, seed the ranks alike",
            )
        return other
    return rank


def _tied_to_lower_ranks(rank: int, ranks: Sequence[Any]) -> set[str]:
    """The parameters that a lower stage has under another name, as an embedding is also the head.

    Equal values and gradients are not enough, since the biases of blocks that begin as the identity
    have both. The two ranks must also have exchanged a tensor of exactly that size. If the values
    are random, as those biases are not, it may be a larger one.
    """

    def contents(of: Any, without: Any) -> dict[str, str]:
        names = (it for it in of["gradients"] if it not in without["parameters"])
        return {
            it: str([of["parameters"][it], of["gradients"][it]])
            for it in names
            if of["sketches"][it][0]
        }

    ours, tied = ranks[rank], set[str]()
    for other, theirs in enumerate(ranks[:rank]):
        if theirs["data"] != ours["data"]:
            continue
        sizes = {size for members, size in ours["collectives"] if other in members}
        sent = {tuple(shape) for peer, shape in ours["sends"] if peer == other}
        known = set(contents(theirs, ours).values())
        alike = {
            k: ours["parameters"][k] for k, it in contents(ours, theirs).items() if it in known
        }
        are_joined = sum(map(_count, alike.values())) in sizes
        for name, held in alike.items():
            is_within = name in ours["random"] and _count(held) <= max(sizes, default=0)
            if are_joined or is_within or _count(held) in sizes or Region(*held[1]).shape in sent:
                tied.add(name)
    return tied


def _looks_random(parameter: nn.Parameter) -> bool:
    """Constants and identity matrices have at most two values."""
    with unless_unreadable:
        return len(set(spread(local(parameter).detach(), _SAMPLED_VALUES).tolist())) > 2
    return False


def _check_averaged(name: str, ours: Any, ranks: Sequence[Any]) -> None:
    """Replicas with different batches drift apart unless the script averages their gradients."""
    held = ours["parameters"][name]
    others = [
        each["gradients"].get(name)
        for each in ranks
        if each["data"] != ours["data"] and each["parameters"].get(name) == held
    ]
    if others and _count(held) and ours["gradients"][name] not in others:
        raise refusal(
            f"several ranks of one group hold `{name}` and get different batches, but their "
            "gradients are not averaged: Spareline averages only between groups",
            "shard it with fully_shard, all-reduce its gradient before run.step(), or run with "
            "one host in each group",
        )


def _check_replicas(name: str, rank: int, ranks: Sequence[Any], floor: float) -> None:
    """Equal names and values make no replicas: layers that are built after one seed have both."""
    ours = ranks[rank]
    held, sketch = ours["parameters"][name], ours["sketches"][name]
    for other, theirs in enumerate(ranks):
        is_alike = theirs["data"] == ours["data"] and theirs["parameters"].get(name) == held
        if other == rank or not is_alike or not _count(held):
            continue
        difference = distance(sketch, theirs["sketches"].get(name, [0] * len(sketch)))
        if difference > _ROUNDING * max(hypot(*sketch), floor):
            how = "their gradients for it differ"
        elif _are_untied_stages(held, ours, other):
            how = "they are stages of a pipeline that do not add up its gradients"
        else:
            continue
        Check.REPLICAS.refuse(
            f"ranks {rank} and {other} both hold `{name}`, but {how}, so their copies would drift "
            "apart and a checkpoint could keep only one",
            f"{_NAME_THE_LAYERS}; {_DECLARE}; if it is replicated or tied, all-reduce its "
            "gradient before run.step()",
        )


def _are_untied_stages(held: Any, ours: Any, other: int) -> bool:
    """Stages can have equal first gradients too, as when each block begins as the identity."""
    sent = [tuple(shape) for peer, shape in ours["sends"] if peer == other]
    is_summed = any(other in ranks and size >= _count(held) for ranks, size in ours["collectives"])
    return bool(sent) and not is_summed and Region(*held[1]).shape not in sent


def _sketch(gradient: torch.Tensor) -> list[float]:
    """The norm and a few sums. Two sketches are about as far apart as their gradients."""
    piece = local(torch_compat.awaited(gradient))
    flat = (piece.to_dense() if piece.is_sparse else piece).flatten().float()
    padded = nn.functional.pad(flat, (0, -len(flat) % _SKETCH_SUMS))
    return torch.cat([flat.norm()[None], padded.view(-1, _SKETCH_SUMS).sum(0)]).tolist()


def _check_data_ranks(ranks: Sequence[DataRank]) -> None:
    size = ranks[0].size
    if set(ranks) != {DataRank(rank, size) for rank in range(size)}:
        raise refusal(
            f"the ranks' data-parallel (rank, size) are {[tuple(each) for each in ranks]}, so "
            "some samples would never be used",
            _SAY_WHICH,
        )


def _widest_fsdp_group(model: nn.Module) -> FsdpGroup | None:
    """Experts are sharded over fewer ranks than the rest of the model."""
    return max(fsdp_groups(model), key=lambda group: group.size, default=None)


def _refuse_context_parallel(mesh: DeviceMesh) -> None:
    """FSDP2 usually shards over the context-parallel ranks too, which must get the same batch."""
    root = torch_compat.root_mesh(mesh)
    names = root.mesh_dim_names or ()
    for name, size in zip(names, root.shape, strict=False):
        is_flattened = not set(mesh.mesh_dim_names or ()) <= set(names)
        is_used = is_flattened or name in (mesh.mesh_dim_names or ())
        if size > 1 and is_used and _CONTEXT_PARALLEL.search(name):
            Check.CONTEXT_PARALLEL.refuse(
                f"FSDP2 may shard over the mesh dimension {name!r}, whose ranks seem to share a "
                "batch for context parallelism",
                _SAY_WHICH,
            )
