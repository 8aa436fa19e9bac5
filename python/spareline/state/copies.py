"""The copies that a script has made of its initial weights, before another run's replace those.

Float32 masters, an EMA and a teacher are such copies. They get what they would have had if the
script had loaded the weights itself. Equal values alone do not show a copy: a bias and a moment may
both begin as zeros. So a whole set of tensors must match, by their names or by their order.
"""

import gc
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline import _native
from spareline.encoding import tree
from spareline.encoding.tensors import storage_address
from spareline.heuristics import Check, unless_unreadable
from spareline.layout import Region, is_sharded, local, region_of, whole, whole_shape
from spareline.state import optimizer_entries
from spareline.state.model import is_excluded, plain_name
from spareline.state.state import State

# Most tensors of one shape already differ in so many elements.
_FIRST_ELEMENTS = 16


class Reach(NamedTuple):
    """What the loop, its hooks and the evaluations refer to."""

    #: By their identities.
    objects: Mapping[int, object] = {}
    is_complete: bool = False


class Copies:
    """Build it before the model's tensors are replaced, and call `refill` afterwards."""

    def __init__(self, state: State, optimizers: Sequence[Optimizer], reach: Reach) -> None:
        self._state, self._reach = state, reach
        self._sources: dict[str, Tensor] = state.parameters | state.buffers.committed
        self._endings = defaultdict(list)
        for name in self._sources:
            for module, ending in _cuts(name):
                self._endings[ending].append((module, name))
        names = {id(each): name for name, each in state.parameters.items()}
        stepped = [[p for group in it.param_groups for p in group["params"]] for it in optimizers]
        orders = [
            [name for name in self._sources if name not in state.buffers.memories],
            list(state.parameters),
            [name for name in state.parameters if name not in state.frozen],
            *([names[id(p)] for p in each] for each in stepped),
        ]
        self._orders = [each for each in orders if each]
        self._entries = {
            entry: self._match(content.tensors)
            for entry, content in state.extras.read().items()
            if entry not in state.extras.of_model
        }
        held = {id(it): it for it in state.extras.held_tensors()}.values()
        self._flat = [(it, k) for each in held for k, it in self._unflattened(each).items()]
        self._of_optimizers = [it for each in optimizers for it in self._in(each, names)]
        self._unsaved = [
            (name, tensor, sources)
            for name, whole_tensor in self._unsaved_tensors()
            for tensor in self._unflattened(whole_tensor).values() or [whole_tensor]
            if (sources := self._equals(tensor)) and _varies(tensor)
        ]

    def refill(self) -> None:
        extras, sources = self._state.extras, self._sources
        for copy, source in [*self._flat, *self._of_optimizers]:
            local(copy).detach().copy_(local(sources[source]).detach().reshape(local(copy).shape))
        for entry, content in extras.read([k for k, v in self._entries.items() if v]).items():
            for path, source in self._entries[entry].items():
                copy = content.tensors[path] = torch.empty_like(content.tensors[path])
                local(copy).copy_(local(sources[source]).detach().reshape(local(copy).shape))
            extras.load(entry, content, self._state.device)
        for name, tensor, earlier in self._unsaved:
            if not any(_holds(tensor, sources[each]) for each in earlier):
                _refuse(name, "it is not saved")

    def _in(self, optimizer: Optimizer, names: Mapping[int, str]) -> Iterator[tuple[Tensor, str]]:
        """A key holds copies if it does for some parameter whose elements differ."""
        by_key = defaultdict(list)
        for parameter, held in optimizer.state.items():
            name, tensors = names[id(parameter)], dict[str, Tensor]()
            tree.encode(optimizer_entries.opened(held, parameter, name), "", tensors)
            for key, tensor in tensors.items():
                if _is_copy(tensor, parameter):
                    by_key[optimizer_entries.without_part(key)].append((tensor, name))
        for found in by_key.values():
            if any(_varies(tensor) for tensor, _ in found):
                yield from found

    def _unflattened(self, tensor: Tensor) -> dict[str, Tensor]:
        """Its views by their names in the model, if it is as from `parameters_to_vector`."""
        for order in self._orders if type(tensor) is Tensor and tensor.dim() == 1 else ():
            sizes = [local(self._sources[name]).numel() for name in order]
            if len(order) > 1 and sum(sizes) == len(tensor) and _varies(tensor):
                views = dict(zip(order, tensor.detach().split(sizes), strict=True))
                if all(_is_copy(it, self._sources[name]) for name, it in views.items()):
                    return views
        return {}

    def _match(self, tensors: Mapping[str, Tensor]) -> dict[str, str]:
        """The name in the model for the path of each copy in an entry of the state."""
        varying = {path for path, tensor in tensors.items() if _varies(tensor)}
        families = [*self._by_name(tensors), *self._by_order(tensors)]
        # Layers may begin alike, so the largest set that has a tensor decides.
        sizes: dict[str, int] = {}
        found: dict[str, set[str]] = defaultdict(set)
        for family in sorted(families, key=len, reverse=True):
            for path, name in () if varying.isdisjoint(family) else family.items():
                if sizes.setdefault(path, len(family)) == len(family):
                    found[path].add(name)
        found |= {k: set(v) for k in varying - found.keys() if (v := self._equals(tensors[k]))}
        lone = {path.rpartition(".")[0] for path in found.keys() - sizes.keys()}
        matched = {}
        for path, tensor in tensors.items():
            first, *others = found.get(path) or [""]
            if first and not others and _is_copy(tensor, self._sources[first]):
                matched[path] = first
            elif first or (path.rpartition(".")[0] in lone and self._equals(tensor)):
                _refuse(path.removeprefix("spareline."), "not of just one tensor of this rank")
        return matched

    def _by_name(self, tensors: Mapping[str, Tensor]) -> Iterable[dict[str, str]]:
        """Those whose paths are their names in the model, with one prefix in place of another."""
        families: dict[tuple[str, str], dict[str, str]] = defaultdict(dict)
        for path, tensor in tensors.items():
            for prefix, ending in _cuts(plain_name(path)):
                for module, name in self._endings.get(ending, ()):
                    if _is_copy(tensor, self._sources[name]):
                        families[prefix, module][path] = name
        return families.values()

    def _by_order(self, tensors: Mapping[str, Tensor]) -> Iterator[dict[str, str]]:
        """Those that follow each other as all tensors of the model or of an optimizer do."""
        paths, starts = list(tensors), defaultdict(list)
        for start, tensor in enumerate(tensors.values()):
            starts[local(tensor).numel()].append(start)
        for order in self._orders:
            for start in starts[local(self._sources[order[0]]).numel()]:
                family = dict(zip(paths[start : start + len(order)], order, strict=False))
                pairs = ((tensors[path], self._sources[name]) for path, name in family.items())
                if len(family) == len(order) and all(_is_copy(*pair) for pair in pairs):
                    yield family

    def _equals(self, tensor: Tensor) -> list[str]:
        with unless_unreadable:
            return [name for name, source in self._sources.items() if _holds(tensor, source)]
        return []

    def _unsaved_tensors(self) -> list[tuple[str, Tensor]]:
        """A host that loads a later checkpoint would build them anew."""
        state = self._state
        found = [(name, getattr(*place, None)) for name, place in state.inventory.unsaved.items()]
        attributes = {id(it) for _, it in found}
        # Each pass derives one that has a history anew, as `weight_norm` does.
        found = [it for it in found if getattr(it[1], "grad_fn", None) is None]
        for key, each in self._reach.objects.items():
            if (
                issubclass(type(each), Tensor)
                and type(each) is not nn.Parameter
                and key not in attributes
            ):
                found.append(("a tensor that the loop uses", each))
        gc.collect()
        inside = set(map(id, state.inventory.model.modules()))
        for outermost in _outermost_modules():
            with unless_unreadable:
                if not self._is_template(outermost):
                    for name, module in outermost.named_modules(prefix=type(outermost).__name__):
                        if id(module) not in inside and not is_excluded(module):
                            found += module.named_parameters(name, recurse=False)
        buffers = (getattr(*place) for place in state.buffers.places.values())
        held = [*self._sources.values(), *buffers, *state.extras.held_tensors()]
        saved = {0, *map(storage_address, held)}  # One at 0 has no memory.
        unsaved = []
        for name, tensor in found:
            with unless_unreadable:
                if isinstance(tensor, Tensor) and storage_address(tensor) not in saved:
                    unsaved.append((name, tensor))
        return unsaved

    def _is_template(self, module: nn.Module) -> bool:
        """Such as the layer that `nn.TransformerEncoder` has cloned, and that nothing calls."""
        model, *parts = self._state.inventory.model.modules()
        ours, whole_models = (
            {plain_name(k) for k, _ in it.named_parameters()} for it in (module, model)
        )
        is_part = ours != whole_models and any(isinstance(it, type(module)) for it in parts)
        is_reached = any(id(it) in self._reach.objects for it in module.modules())
        return bool(ours) and is_part and self._reach.is_complete and not is_reached


def _outermost_modules() -> list[nn.Module]:
    modules, children = _native.instances(gc.get_objects(), [nn.Module]), set[int]()
    for module in modules:
        with unless_unreadable:
            children.update(map(id, module.children()))
    return [it for it in modules if id(it) not in children]


def _cuts(name: str) -> list[tuple[str, str]]:
    words = name.split(".")
    return [(".".join(words[:count]), ".".join(words[count:])) for count in range(len(words))]


def _is_copy(copy: Tensor, source: Tensor) -> bool:
    """Either may have been rounded to its type from the other."""
    first, second = local(copy), local(source)
    if first.numel() != second.numel() or first.is_floating_point() != second.is_floating_point():
        return False
    first, second = first.detach().flatten(), second.detach().flatten()
    pairs = (first[:_FIRST_ELEMENTS], second[:_FIRST_ELEMENTS]), (first, second)
    return all(a.to(b).equal(b) or b.to(a).equal(a) for a, b in pairs)


def _holds(copy: Tensor, source: Tensor) -> bool:
    """Also true of a copy of the whole of a tensor that is sharded."""
    if is_sharded(source) and not is_sharded(copy) and copy.shape == whole_shape(source):
        part = torch.empty_like(local(source), dtype=copy.dtype)
        region_of(source, "").copy(part, Region(whole(tuple(copy.shape))), copy.detach())
        copy = part
    return local(source).numel() > 0 and _is_copy(copy, source)


def _varies(tensor: Tensor) -> bool:
    """Whether it is unlikely to equal another by chance, as a constant or a round number may."""
    values = local(tensor).detach().flatten()
    if values.is_floating_point() and len(values) == 1:
        return not values.equal(values.new_tensor([round(values.item(), 3)]))
    return values.is_floating_point() and bool((values != values[:1]).any())


def _refuse(name: str, but: str) -> None:
    Check.FROM_STORE.refuse(
        f"`{name}` is a copy of initial weights that --weights-only replaces, but {but}",
        "put a copy of the whole model into Run(state=...), or load an export in the script before "
        "it makes the copy; pass a module that is to stay as it is to spareline.exclude_from_state",
    )
