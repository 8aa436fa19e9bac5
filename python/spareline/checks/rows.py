"""Refuses a statistic that training reads, if its rows go by `batch_id.group` where that misleads.

That field chooses the samples, so it keeps the layout that the run began with. Several batches of a
step share it after a resize to more groups, and in a step that makes up missed batches. After a
resize to fewer, a queue would get holes. A statistic that only feeds logs is left alone.
"""

import ast
from collections.abc import Callable, Iterable, Iterator, Mapping

from torch import Tensor

from spareline.data.batch import BatchId
from spareline.heuristics import Check

Stats = Mapping[str, Tensor | float | int]
_FIELD = "batch_id.group"


class Rows:
    def __init__(self, source: Iterable[ast.AST], is_trained_on: Callable[[str], bool]) -> None:
        nodes, self._is_trained_on = list(source), is_trained_on
        attributes = {it.attr for it in nodes if isinstance(it, ast.Attribute)}
        # A script that knows of `batch_group` means the shards.
        is_meant = {"batch_id", "group"} <= attributes and "batch_group" not in attributes
        nodes = nodes if is_meant and Check.SHARED_ROWS.is_on else []
        assigned = [pair for node in nodes for pair in _named_values(node)]
        groups = {target for target, value in assigned if value.endswith(_FIELD)}
        indexed = ((it, _row_of(it)) for it in nodes if isinstance(it, ast.Subscript))
        by_group = [it for it, row in indexed if row in groups or row.endswith(_FIELD)]
        #: The tensors in which the script fills a row by that field.
        self._tensors = {_tensor_of(it) for it in by_group if isinstance(it.ctx, ast.Store)}
        #: Whether it also has something for each shard, which such a statistic may update.
        self._looks_up = any(_tensor_of(it) not in self._tensors for it in by_group)
        #: The statistics that the source shows to be such tensors.
        self._known = {target: value for target, value in assigned if value in self._tensors}

    def check(self, stats: Stats, batch_id: BatchId, own_row: int) -> None:
        groups = batch_id.resized_groups or batch_id.groups
        is_made_up = own_row >= groups
        if not (self._tensors and (batch_id.resized_groups or is_made_up)):
            return
        are_all_known = self._tensors <= set(map(self._known.get, stats))
        for name in stats.keys() & self._known if are_all_known else stats:
            rows = stats[name]
            if not (isinstance(rows, Tensor) and self._is_trained_on(name)):
                continue
            if _filled_rows(rows) != [batch_id.group] or len(rows) < batch_id.groups:
                continue
            is_queue = name in self._known and not self._looks_up and len(rows) > batch_id.groups
            if groups > batch_id.groups or is_made_up or (is_queue and own_row != batch_id.group):
                Check.SHARED_ROWS.refuse(
                    f"the statistic {name!r} has this batch in the row run.batch_id.group, which "
                    "batches of one step share after a resize, or while missed ones are made up",
                    "use run.batch_group as the row, in a tensor that has one for each batch",
                )


def _tensor_of(node: ast.Subscript) -> str:
    return ast.unparse(node.value.target if isinstance(node.value, ast.NamedExpr) else node.value)


def _row_of(node: ast.Subscript) -> str:
    return ast.unparse(node.slice).lstrip("(").partition(",")[0]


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
