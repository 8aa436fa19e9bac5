"""Which part of which tensor a rank holds. No other module asks how a tensor is sharded.

- `form` has `Layout`, the questions that each way of sharding must answer.
- `one_process` answers them for a whole tensor, `dtensor` for a DTensor, and `part` for a plain
  tensor that the script has declared.
- `lookup` finds a tensor's layout: the one that was declared for it, or else that of its type.
- `ranges` describes a part, and finds what two parts share.

**A tensor's own `shape` need not be that of the whole**, nor its type show that it is a part. So
whatever is saved, or compared between ranks, takes shapes and ranges from the layout.

Replicas are not declared. They are the ranks that hold the same ranges under the same name, which
`parallel/topology.py` finds by comparing what the layouts say.
"""

from spareline.layout.form import Layout
from spareline.layout.lookup import is_sharded, layout_of, region_of, whole_shape
from spareline.layout.part import Part
from spareline.layout.ranges import Region, whole

# The elements that this process holds. Each step asks this of every tensor, so it takes no lookup.
from spareline.pytorch.torch_compat import detached_local_tensor as local
from spareline.pytorch.torch_compat import local_tensor as local_piece
from spareline.pytorch.torch_compat import local_tensors as local_pieces

__all__ = [
    "Layout",
    "Part",
    "Region",
    "is_sharded",
    "layout_of",
    "local",
    "local_piece",
    "local_pieces",
    "region_of",
    "whole",
    "whole_shape",
]
