"""Loads a run's export into plain Megatron, which can then save its own checkpoint or train on."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from megatron.core.utils import unwrap_model
from torch import Tensor, nn

from spareline.data.continuation import EarlierData
from spareline.data.stream_source import reads_a_stream
from spareline.errors import refusal
from spareline.export.exported import Exported
from spareline.integrations.megatron import pretrain
from spareline.integrations.megatron.config import chained_in
from spareline.integrations.megatron.places import Place, places_in
from spareline.integrations.megatron.weights import masters_in
from spareline.parallel.as_json import gather_as_json


def load_export(
    export: str | Path,
    model: nn.Module | Sequence[nn.Module],
    optimizer: Any,
    scheduler: Any = None,
    *,
    accept_repeats: int = 0,
    samples_in: Callable[[int], int] | None = None,
) -> tuple[int, int]:
    """Call it on all ranks of a plain Megatron job, whose parallel sizes may be any.

    It fills the weights, the optimizer and the scheduler. In a `pretrain()` script it also sets the
    training state, so that `save_checkpoint` can follow at once.

    Args:
        export: The file from `spareline checkpoint export --optimizer`.
        accept_repeats: How many samples Megatron may train on a second time. It has one count of
            samples, so it goes on with the first batch that any group has not had.
        samples_in: How many samples lie before the global batch of this number. By default each
            has Megatron's `global_batch_size`.

    Returns:
        The iteration, and the number of consumed samples.
    """
    exported = Exported(export)
    updates, data = exported.progress()
    samples = _consumed_samples(data, samples_in, accept_repeats)
    chunks = [model] if isinstance(model, nn.Module) else list(model)
    places = {k: it for chunk in chunks for k, it in places_in(unwrap_model(chunk)).items()}
    own = {it.name: list(it.shape) for it in places.values()}
    shapes = gather_as_json(own, dist.group.WORLD, next(iter(places)).device)
    exported.check_model({name: shape for each in shapes for name, shape in each.items()})
    schedule = None if scheduler is None else exported.entry("megatron_scheduler", "Megatron")
    weights, states = exported.model(with_tied=True), exported.optimizer_states()
    if rounded := [it for it in states if weights[it].dtype != torch.float32]:
        raise refusal(f"{export} lacks the float32 master of `{rounded[0]}`", "leave out --dtype")

    with torch.no_grad():
        for tensor, place in places.items():
            tensor.copy_(_own_part(weights[place.name], place))
    # Transformer Engine's Adam counts its steps in the groups.
    counts = [{"step": it["step"]} for it in exported.param_groups() if "step" in it]
    for each in (it for it in chained_in(optimizer) if it.optimizer is not None):
        for weight, master, flat in masters_in(each):
            place = places[weight]
            master.detach().copy_(_own_part(weights[place.name], place, flat))
            each.optimizer.state[master] = {
                key: _own_entry(value, place, flat, master.device)
                for key, value in states.get(place.name, {}).items()
            }
        for group in each.optimizer.param_groups if counts else ():
            group.update(max(counts, key=lambda it: int(it["step"])))
    if scheduler is not None:
        scheduler.num_steps = 0  # Its load adds to this.
        scheduler.load_state_dict(schedule)
    pretrain.set_progress(updates, samples)
    return updates, samples


def _consumed_samples(
    data: EarlierData, samples_in: Callable[[int], int] | None, accept_repeats: int
) -> int:
    is_resized_stream = data.used_batches and reads_a_stream(data.facts)
    if data.has_gaps or is_resized_stream or any(it.redealings for it in data.points):
        raise refusal(
            "the run has dealt its samples out anew, in a resize or with --from-store, so no count "
            "of samples says which are left",
            "export only the weights, and begin plain Megatron on other data",
        )
    if data.facts.get("shuffle") == "True":
        raise refusal(
            "the run's loader has shuffle=True, and Megatron would not go on in that order",
            "export only the weights, and begin plain Megatron on other data",
        )
    if any(it.reading and it.reading.shards for it in data.points):
        raise refusal(
            "the run's stream has fixed shards, each at a place of its own",
            "export only the weights, and begin plain Megatron on other data",
        )
    has_ramp = any(it.reading and isinstance(it.reading.microbatches, list) for it in data.points)
    if samples_in is None:
        if has_ramp or data.points[0].origin(0) or (size := pretrain.global_batch_size()) is None:
            raise refusal(
                "the run has counted batches, and their sizes are not known here",
                "pass samples_in, such as `lambda batches: batches * global_batch_size`",
            )
        samples_in = size.__mul__
    reached = [samples_in(it) for it in data.next_in_shards()]
    repeats = sum(it - min(reached) for it in reached) // len(reached)
    if repeats > accept_repeats:
        raise refusal(
            f"faults have left the groups at different places in the data, between sample "
            f"{min(reached)} and {max(reached)}, so Megatron would repeat {repeats} samples",
            f"to accept that, pass accept_repeats={repeats}; a run with global_batch = "
            '"constant" keeps its groups at one place',
        )
    return min(reached)


def _own_part(whole: Tensor, place: Place, flat: range | None = None) -> Tensor:
    for dimension, spans in place.indices.items():
        whole = torch.cat([whole.narrow(dimension, it.start, len(it)) for it in spans], dimension)
    return whole if flat is None else whole.flatten()[flat.start : flat.stop]


def _own_entry(value: Any, place: Place, flat: range | None, device: torch.device) -> Any:
    if not isinstance(value, Tensor):
        return value
    return _own_part(value, place, flat).to(device, copy=True) if value.dim() else value.clone()
