"""A model for scripts whose optimizer updates other tensors than their passes read."""

from collections.abc import Callable, Iterable

import torch
from torch import Tensor, nn

from spareline.errors import refusal
from spareline.layout import Part
from spareline.state.model import Place, exclude_from_state, is_excluded, stand_for

DERIVED = "spareline.derived."


class MasterWeights(nn.Module):
    """The tensors that this rank's optimizer updates. Pass it to `Run` in place of the model.

    Use it for float32 masters of bfloat16 weights, for ZeRO's flat ranges, and for gradients that
    accumulate outside `grad`. Only these tensors are saved, compared and copied to a new host. The
    weights that the passes read are a cache of them.

    Neither callback may communicate, since a rank also updates and resyncs alone. Gather the
    weights at the top of each step, and again before an evaluation.

    Args:
        derived: The modules that hold that cache.
        on_change: Fills this rank's part of the cache. It is called after each update, each load,
            and `on_abort`.
        on_abort: Called on all ranks of a group before their first pass after a fault. It drops
            what a broken pass may have left, such as the handles of its collectives.
    """

    def __init__(
        self,
        *derived: nn.Module,
        on_change: Callable[[], object] = lambda: None,
        on_abort: Callable[[], object] = lambda: None,
    ) -> None:
        super().__init__()
        self._link = link = MasterLink(on_change, on_abort)
        link.derived = derived
        named = ((root, path, it) for root in derived for path, it in root.named_modules())
        link.modules = [(root, path, it) for root, path, it in named if not is_excluded(it)]
        self._homes: dict[int, Place] = {
            id(buffer): (module, key)
            for *_, module in reversed(link.modules)
            for key, buffer in module.named_buffers(recurse=False)
        }
        for module in derived:
            exclude_from_state(module)

    def add(
        self, name: str, values: Tensor, gradient: Tensor | None, part: Part | None = None
    ) -> nn.Parameter:
        """Returns the parameter for the optimizer. Add them in the order of the forward pass.

        Args:
            name: The tensor's name in the whole model, under which it is saved and exported.
            values: The parameter shares their memory.
            gradient: The memory that has its gradient at `run.step`, averaged inside the group.
                The script zeroes it at the top of each step. `None` for a frozen weight.
            part: Where the values lie in the whole tensor, unless they are all of it.
        """
        if gradient is not None and gradient.shape != values.shape:
            raise refusal(
                f"`{name}` has the shape {list(values.shape)}, but its gradient has "
                f"{list(gradient.shape)}",
                "pass the view of the gradient that has the same elements",
            )
        parameter = nn.Parameter(values.detach(), requires_grad=gradient is not None)
        module, attribute = self._place(name, parameter, part)
        module.register_parameter(attribute, parameter)
        if gradient is not None:
            self._link.gradients[parameter] = gradient.detach()
        return parameter

    def add_buffer(self, name: str, buffer: Tensor, part: Part | None = None) -> None:
        """Makes a buffer of a derived module part of the state."""
        module, attribute = self._place(name, buffer, part)
        module.register_buffer(attribute, buffer)
        if (home := self._homes.get(id(buffer))) and getattr(*home) is buffer:
            stand_for((module, attribute), home)

    def gradients_ready(self, parameters: Iterable[Tensor]) -> None:
        """Lets these gradients leave for the other groups while the backward pass goes on.

        Call it once the current stream has waited for their reduction. A gradient that changes
        afterwards is sent again, so a wrong call costs only time.
        """
        self._link.attach(parameters := list(parameters))
        self._link.on_ready(parameters)

    def _place(self, name: str, tensor: Tensor, part: Part | None) -> tuple[nn.Module, str]:
        *path, attribute = name.split(".")
        module: object = self
        for word in path:
            if isinstance(module, nn.Module) and not hasattr(module, word):
                module.add_module(word, nn.Module())
            module = getattr(module, word, None)
        if not isinstance(module, nn.Module) or hasattr(module, attribute):
            raise refusal(
                f"the name `{name}` is taken", "add each tensor once, under its name in the model"
            )
        if part is not None:
            part.declare(tensor)
        return module, attribute


class MasterLink:
    """The run's side of a `MasterWeights`. For any other model it does nothing."""

    def __init__(self, on_change: Callable[[], object], on_abort: Callable[[], object]) -> None:
        self._on_change, self._on_abort = on_change, on_abort
        #: The modules that the script calls.
        self.derived: tuple[nn.Module, ...] = ()
        #: All modules in those, each with its root and its path.
        self.modules: list[tuple[nn.Module, str, nn.Module]] = []
        #: Called before each pass, also after one that an exception has ended.
        self.on_pass: Callable[[], object] = lambda: None
        self.gradients: dict[Tensor, Tensor] = {}
        #: Tells the exchange.
        self.on_ready: Callable[[list[Tensor]], object] = lambda _: None

    @classmethod
    def of(cls, model: nn.Module) -> "MasterLink":
        if isinstance(model, MasterWeights):
            return model._link
        if any(isinstance(module, MasterWeights) for module in model.modules()):
            raise refusal(
                "a MasterWeights is only a part of the model",
                "add all of this rank's tensors to one, and pass that to the Run",
            )
        return cls(lambda: None, lambda: None)

    def prefixed_modules(self) -> dict[str, nn.Module]:
        """By the prefix under which an update's changes to their attributes are saved."""
        found: dict[str, nn.Module] = {}
        for root, path, module in self.modules:
            prefix = f"{DERIVED}{path}." if path else DERIVED
            found[f"{prefix}[{self.derived.index(root)}]." if prefix in found else prefix] = module
        return found

    def attach(self, parameters: Iterable[Tensor] | None = None) -> None:
        """Makes the declared gradients the `grad` of these parameters, or of all."""
        for parameter in self.gradients if parameters is None else parameters:
            parameter.grad = self.gradients[parameter].to(parameter.dtype)

    def changed(self) -> None:
        with torch.no_grad():
            self._on_change()

    def aborted(self) -> None:
        self._on_abort()
        self.changed()  # An aborted all-gather leaves garbage in the rank's own part too.
