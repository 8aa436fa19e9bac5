"""A model's tensors under the names of its `state_dict`, and the facts that hosts must share."""

from collections.abc import Collection, Iterator, Sequence

import torch
from torch import Tensor, nn

from spareline import torch_compat
from spareline.errors import refusal
from spareline.layout import is_sharded, region_of, whole_shape
from spareline.state import digest
from spareline.tree import check_savable

_PART = "_model_part_"
_EXCLUDED = "_spareline_excluded"
_TRAINABLE = {torch.float32, torch.bfloat16, torch.float16}

#: A module, and the name of one of its attributes.
Place = tuple[nn.Module, str]


def join_parts(parts: Sequence[nn.Module]) -> nn.Module:
    """One module for several, such as the pipeline stages of one rank. Their names are kept."""
    model = nn.ModuleDict({f"{_PART}{index}": part for index, part in enumerate(parts)})
    seen: dict[str, Tensor] = {}
    for path, tensor in [*model.named_parameters(), *model.named_buffers()]:
        is_saved = path.rpartition(".")[2] not in _unsaved(model, path)
        if is_saved and seen.setdefault(_plain(path), tensor) is not tensor:
            raise refusal(
                f"two of the model's parts have a tensor named `{_plain(path)}`",
                "give each layer its name in the whole model, or pass an nn.ModuleList",
            )
    return model


def _unsaved(model: nn.Module, path: str) -> set[str]:
    return torch_compat.non_persistent_buffers(model.get_submodule(path.rpartition(".")[0]))


def parameters(model: nn.Module) -> dict[str, nn.Parameter]:
    """Every parameter once: a tied one goes by its first name."""
    if any(isinstance(each, nn.parallel.DistributedDataParallel) for each in model.modules()):
        raise refusal(
            "the model is wrapped in DistributedDataParallel",
            "pass the plain model, since Spareline averages the gradients between groups itself; "
            "with accelerate, use accelerator.prepare_model(model, evaluation_mode=True)",
        )
    found = {_plain(name): parameter for name, parameter in model.named_parameters()}
    for name, parameter in found.items():
        if nn.parameter.is_lazy(parameter):
            raise refusal(
                f"`{name}` has no shape yet", "run one forward pass before the run starts"
            )
        check_savable(parameter, name)
        if parameter.requires_grad and parameter.dtype not in _TRAINABLE:
            raise refusal(
                f"`{name}` is {parameter.dtype}, but gradients travel as float32",
                "train in float32, bfloat16 or float16",
            )
    return found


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


def modules(model: nn.Module) -> Iterator[tuple[str, nn.Module]]:
    """Every module that has state, with the prefix of its entries in the `state_dict`."""
    for path, module in model.named_modules():
        if not is_excluded(module):
            name = _plain(path)
            yield (f"{name}." if name else ""), module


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


def buffer_places(model: nn.Module) -> dict[str, Place]:
    """Where the persistent buffers are. A forward pass may replace the tensors themselves."""
    places = {}
    for prefix, module in modules(model):
        for attribute, buffer in module.named_buffers(recurse=False, remove_duplicate=False):
            if attribute not in torch_compat.non_persistent_buffers(module):
                check_savable(buffer, prefix + attribute)
                places[prefix + attribute] = (module, attribute)
    return places


def facts(model: nn.Module) -> list[tuple[str, str]]:
    """Each tensor with its type, shape and initial value."""
    buffers = {name: getattr(*place) for name, place in buffer_places(model).items()}
    return [(name, _describe(name, t)) for name, t in (parameters(model) | buffers).items()]


def _describe(name: str, tensor: Tensor) -> str:
    words = [f"{str(tensor.dtype).removeprefix('torch.')}{list(whole_shape(tensor))}"]
    if isinstance(tensor, nn.Parameter) and not tensor.requires_grad:
        words.insert(0, "frozen")
    if is_sharded(tensor):
        words.append(f"with the part {region_of(tensor, name)}")
    if not tensor.is_meta:
        words.append(f"with initial digest {digest.of_tensors({name: tensor}):016x}")
    return " ".join(words)


def _plain(path: str) -> str:
    return ".".join(word for word in path.split(".") if not _is_wrapper(word))


def _is_wrapper(word: str) -> bool:
    return word in torch_compat.WRAPPER_NAMES or word.startswith(_PART)
