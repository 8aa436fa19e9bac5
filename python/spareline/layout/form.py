"""What the rest of the package may ask about a tensor's parts."""

import re
from abc import ABC, abstractmethod

import torch
from torch import Tensor

from spareline.errors import refusal
from spareline.layout.ranges import Region
from spareline.pytorch import torch_compat

#: The attribute of a tensor that has its declared layout.
DECLARED = "spareline_layout"


class Layout(ABC):
    """How a tensor of this rank's lies in a whole one. The methods take a tensor that has it.

    The defaults are right for a plain tensor that is a part of a larger one.
    """

    @abstractmethod
    def shape(self, tensor: Tensor) -> tuple[int, ...]:
        """That of the whole tensor."""

    @abstractmethod
    def region(self, tensor: Tensor, name: str) -> Region:
        """Where the local values lie in the whole. The `name` is for a refusal."""

    def declare(self, tensor: Tensor) -> None:
        """Gives this layout to one tensor object. Its views and copies do not inherit it."""
        vars(tensor)[DECLARED] = self

    def adopt(self, like: Tensor, other: Tensor) -> bool:
        """Gives the layout of `like` to a copy of it, or to an optimizer's state for it.

        Returns `False` if `other` is neither cut in the same way nor one number.
        """
        if other.shape == like.shape:
            self.declare(other)
        return other.shape == like.shape or other.dim() == 0

    def wrap(self, like: Tensor, piece: Tensor) -> Tensor:
        """A tensor with the layout of `like`, whose local values are `piece` itself."""
        self.declare(piece)
        return piece

    def as_plain(self, tensor: Tensor) -> Tensor:
        """The value that PyTorch's operators take it for. This may be a collective."""
        return tensor

    def can_read_gradient(self, parameter: Tensor) -> bool:
        """Whether the local values of `grad`, if there is one, may be read during the pass.

        A sparse gradient cannot be read while it grows. A partial one is yet to be reduced, and the
        result of a functional collective to be waited for.
        """
        gradient = parameter.grad
        return gradient is None or (
            gradient.layout == torch.strided and not torch_compat.has_own_dispatch(gradient)
        )

    def reduce_gradient(self, parameter: Tensor) -> None:
        """Finishes a gradient that is still a partial sum, as an optimizer would on reading it."""
        if hasattr(parameter.grad, "placements"):
            raise refusal(
                f"a plain parameter of shape {list(parameter.shape)} has a DTensor as its gradient",
                "make the parameter a DTensor too, with distribute_tensor",
            )

    def groups_named(self, tensor: Tensor, pattern: re.Pattern[str]) -> set[str]:
        """The names of its process groups, for those parallel dimensions that match."""
        return set()

    def end_setup(self, parameter: Tensor) -> None:  # noqa: B027
        """Does now what would communicate in the first pass only, and so hang a new rank."""
