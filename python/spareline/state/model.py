"""What a model consists of, in one order and by name, and the facts that hosts must share."""

from collections.abc import Collection, Sequence

import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from spareline.encoding.tree import check_savable
from spareline.errors import refusal
from spareline.layout import is_sharded, region_of, whole_shape
from spareline.pytorch import torch_compat
from spareline.state import digest
from spareline.state.optimizers import named_wrapped

_PART = "_model_part_"
_EXCLUDED = "_spareline_excluded"
_HOMES = "spareline_homes"
_TRAINABLE = {torch.float32, torch.bfloat16, torch.float16}

#: A module, and the name of one of its attributes.
Place = tuple[nn.Module, str]


def join_parts(parts: Sequence[nn.Module]) -> nn.Module:
    """One module for several, such as the pipeline stages of one rank. Their names are kept."""
    return nn.ModuleDict({f"{_PART}{index}": part for index, part in enumerate(parts)})


class Inventory:
    """The one search of a model, by which the exchange, the checkpoints and the checks all go.

    A tensor has its name in the `state_dict`. The order is the model's own, since a backward pass
    follows that. Sums have no names, so the leader admits only hosts that have the same order.
    """

    def __init__(self, model: nn.Module, optimizers: Sequence[Optimizer] = ()) -> None:
        self.model = model
        self.parts = sum(name.startswith(_PART) for name, _ in model.named_children()) or 1
        #: Every module that has state, with the prefix of its names. A wrapper has its module's.
        self.modules = [it for it in _prefixed_modules(model) if not is_excluded(it[1])]
        #: Every parameter once: a tied one goes by its first name.
        self.parameters: dict[str, nn.Parameter] = {}
        #: Where the persistent buffers are. A forward pass may replace the tensors themselves.
        self.buffers: dict[str, Place] = {}
        #: The persistent buffers that are `None`.
        self.empty_buffers: dict[str, Place] = {}
        #: The tensors that no `state_dict` has: the other buffers, and plain attributes.
        self.unsaved: dict[str, Place] = {}
        #: The other buffers that are `None`.
        self.empty_caches: dict[str, Place] = {}
        #: The optimizers and those that they wrap, by the prefix of their attributes' names.
        self.optimizers: dict[str, Optimizer] = {}
        for path, parameter in model.named_parameters():
            _check_parameter(name := plain_name(path), parameter)
            _check_same(name, self.parameters.setdefault(name, parameter), parameter)
        for prefix, module in self.modules:
            self._add_tensors(prefix, module)
        for index, optimizer in enumerate(optimizers):
            self.optimizers |= named_wrapped(optimizer, f"optimizer[{index}].")

    def _add_tensors(self, prefix: str, module: nn.Module) -> None:
        unsaved = torch_compat.non_persistent_buffers(module)
        for key, buffer in torch_compat.own_buffers(module).items():
            if buffer is None:
                places = self.empty_caches if key in unsaved else self.empty_buffers
                places[prefix + key] = module, key
            elif key not in unsaved:
                check_savable(buffer, name := plain_name(prefix + key))
                _check_same(name, getattr(*self.buffers.get(name, (module, key))), buffer)
                self.buffers[name] = vars(module).get(_HOMES, {}).get(key, (module, key))
        for key in [*sorted(unsaved), *vars(module)]:
            if issubclass(type(getattr(module, key, None)), Tensor):
                self.unsaved[prefix + key] = module, key


def _prefixed_modules(model: nn.Module) -> list[tuple[str, nn.Module]]:
    """If several parts have a module of one name, all but the last keep their part's name in it."""
    paths = dict(model.named_modules())
    if any(isinstance(each, nn.parallel.DistributedDataParallel) for each in paths.values()):
        raise refusal(
            "the model is wrapped in DistributedDataParallel",
            "pass the plain model, since Spareline averages the gradients between groups itself; "
            "with accelerate, use accelerator.prepare_model(model, evaluation_mode=True)",
        )
    parts = {path: path.partition(".")[0] for path in paths if path.startswith(_PART)}
    last_parts = {plain_name(path): part for path, part in parts.items()}
    found = []
    for path, module in paths.items():
        prefix = f"{name}." if (name := plain_name(path)) else ""
        is_shadowed = path in parts and parts[path] != last_parts[name]
        found.append((f"{parts[path]}.{prefix}" if is_shadowed else prefix, module))
    return found


def _check_same(name: str, first: Tensor, second: Tensor) -> None:
    if first is not second:
        raise refusal(
            f"two of the model's parts have a tensor named `{name}`",
            "give each layer its name in the whole model, or pass an nn.ModuleList",
        )


def _check_parameter(name: str, parameter: nn.Parameter) -> None:
    if nn.parameter.is_lazy(parameter):
        raise refusal(f"`{name}` has no shape yet", "run one forward pass before the run starts")
    check_savable(parameter, name)
    if parameter.requires_grad and parameter.dtype not in _TRAINABLE:
        raise refusal(
            f"`{name}` is {parameter.dtype}, but gradients travel as float32",
            "train in float32, bfloat16 or float16",
        )


def is_optimizers(name: str, names: Collection[str]) -> bool:
    """Whether `name` is `optimizer.PARAMETER.KEY`, and not a submodule's that is named so."""
    first, *words = name.split(".")
    owners = (".".join(words[:count]) for count in range(1, len(words)))
    return first == "optimizer" and any(owner in names for owner in owners)


def check_names(names: Collection[str]) -> None:
    """A checkpoint has the model's tensors and all others under one set of names."""
    for name in names:
        if name.startswith("spareline.") or is_optimizers(name, names):
            raise refusal(
                f"a checkpoint could not tell the model's `{name}` from the rest of the state",
                f"give the submodule `{name.partition('.')[0]}` another name",
            )


def stand_for(place: Place, home: Place) -> None:
    """The buffer at `place` only gives its name to that at `home`, which a pass may replace."""
    vars(place[0]).setdefault(_HOMES, {})[place[1]] = home


def is_excluded(module: nn.Module) -> bool:
    return bool(vars(module).get(_EXCLUDED))


def exclude_from_state(module: nn.Module) -> None:
    """Lets each host keep its own buffers and attributes in this module and its submodules.

    Use it for a part of the model that training does not depend on, such as a torchmetrics metric.
    Its parameters, if it has any, remain part of the state. Call it before building the `Run`.

    For a module outside the model, it says that each host may have its own weights there.
    """
    for each in module.modules():
        vars(each)[_EXCLUDED] = True


def facts(model: nn.Module) -> list[tuple[str, str]]:
    """Each tensor with its type, shape and initial value."""
    found = Inventory(model)
    buffers = {name: getattr(*place) for name, place in found.buffers.items()}
    return [(name, _describe(name, t)) for name, t in (found.parameters | buffers).items()]


def _describe(name: str, tensor: Tensor) -> str:
    words = [f"{str(tensor.dtype).removeprefix('torch.')}{list(whole_shape(tensor))}"]
    if isinstance(tensor, nn.Parameter) and not tensor.requires_grad:
        words.insert(0, "frozen")
    if is_sharded(tensor):
        words.append(f"with the part {region_of(tensor, name)}")
    if not tensor.is_meta:
        words.append(f"with initial digest {digest.of_tensors({name: tensor}):016x}")
    return " ".join(words)


def plain_name(path: str) -> str:
    """Without the words that wrappers and `join_parts` add."""
    return ".".join(word for word in path.split(".") if not _is_wrapper(word))


def _is_wrapper(word: str) -> bool:
    return word in torch_compat.WRAPPER_NAMES or word.startswith(_PART)
