"""A tensor that one process holds all of. Other ranks may have replicas."""

from torch import Tensor

from spareline.layout.form import Layout
from spareline.layout.ranges import Region, whole


class WholeLayout(Layout):
    def shape(self, tensor: Tensor) -> tuple[int, ...]:
        return tensor.shape

    def region(self, tensor: Tensor, name: str) -> Region:
        return Region(whole(tensor.shape))

    def adopt(self, like: Tensor, other: Tensor) -> bool:
        """State of any shape can be saved beside a whole parameter."""
        return True

    def wrap(self, like: Tensor, piece: Tensor) -> Tensor:
        return piece
