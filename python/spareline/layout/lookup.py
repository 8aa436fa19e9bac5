"""Which layout a tensor has."""

import sys

from torch import Tensor

from spareline.layout.dtensor import DTensorLayout
from spareline.layout.form import DECLARED, Layout
from spareline.layout.one_process import WholeLayout
from spareline.layout.ranges import Region

_WHOLE, _DTENSOR = WholeLayout(), DTensorLayout()


def layout_of(tensor: Tensor) -> Layout:
    # Importing DTensor takes a second, and nobody has one without having imported it.
    module = sys.modules.get("torch.distributed.tensor")
    is_dtensor = module is not None and isinstance(tensor, module.DTensor)
    return getattr(tensor, DECLARED, _DTENSOR if is_dtensor else _WHOLE)


def is_sharded(tensor: Tensor) -> bool:
    """Whether it is laid out over several ranks, even if each of them holds all of it."""
    return layout_of(tensor) is not _WHOLE


def whole_shape(tensor: Tensor) -> tuple[int, ...]:
    return layout_of(tensor).shape(tensor)


def region_of(tensor: Tensor, name: str) -> Region:
    return layout_of(tensor).region(tensor, name)
