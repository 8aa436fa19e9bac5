"""Gives each batch its own row in a statistic whose rows go by `batch_id.group`.

That field chooses the samples, so it keeps the layout that the run began with, and after a resize
several batches of a step share it. A tensor with more rows than that layout has groups is meant to
have one for each batch. Any other may be meant for the sums of those shards, and is refused.
"""

import ast
from collections.abc import Iterable, Iterator, Mapping

import torch
from torch import Tensor

from spareline.data.batch import BatchId
from spareline.heuristics import Check

Stats = Mapping[str, Tensor | float | int]


class Rows:
    def __init__(self, source: Iterable[ast.AST]) -> None:
        nodes = list(source)
        attributes = {it.attr for it in nodes if isinstance(it, ast.Attribute)}
        # A script that knows of `batch_group` means the shards.
        is_meant = {"batch_id", "group"} <= attributes and "batch_group" not in attributes
        assigned = [pair for node in nodes if is_meant for pair in _named_values(node)]
        groups = {target for target, value in assigned if value.endswith("batch_id.group")}
        places = (target.rstrip("]").partition("[") for target, _ in assigned)
        indexed = ((tensor, index.partition(",")[0]) for tensor, _, index in places)
        by_group = (it for it, row in indexed if row in groups or row.endswith("batch_id.group"))
        tensors = {it.lstrip("(").partition(" := ")[0] for it in by_group}
        #: Whether the script fills a row by that field at all.
        self._are_by_group = bool(tensors) and Check.SHARED_ROWS.is_on
        #: The statistics that the source shows to be such tensors.
        self._known = {target for target, value in assigned if value in tensors}

    def apart(self, stats: Stats, batch_id: BatchId, own_row: int) -> Stats:
        if not (self._are_by_group and (groups := batch_id.resized_groups)):
            return stats
        moved = dict(stats)
        for name, rows in stats.items():
            if not (isinstance(rows, Tensor) and _filled_rows(rows) == [batch_id.group]):
                continue
            if name in self._known and len(rows) > max(batch_id.groups, groups - 1):
                moved[name] = own = torch.zeros_like(rows)
                own[own_row : own_row + 1] = rows[batch_id.group].detach()
            elif groups > batch_id.groups:
                Check.SHARED_ROWS.refuse(
                    f"the statistic {name!r} has this batch in the row run.batch_id.group, which "
                    "several batches of a step share since the run was resized",
                    "use run.batch_group as the row, in a tensor that has one for each group",
                )
        return moved


def _named_values(node: ast.AST) -> Iterator[tuple[str, str]]:
    """The text of each place, key or keyword that gets a value here, and that of the value."""
    match node:
        case ast.Assign([target], value) | ast.AugAssign(target, _, value):
            yield ast.unparse(target), ast.unparse(value)
        case ast.keyword(str(name), value):
            yield name, ast.unparse(value)
        case ast.Dict(keys, values):
            pairs = zip(keys, values, strict=True)
            yield from ((str(k.value), ast.unparse(v)) for k, v in pairs if type(k) is ast.Constant)


def _filled_rows(rows: Tensor) -> list[int]:
    if type(rows) is not Tensor or not (rows.dim() and rows.numel()):
        return []
    return list(rows.reshape(len(rows), -1).any(1).nonzero().flatten().tolist())
