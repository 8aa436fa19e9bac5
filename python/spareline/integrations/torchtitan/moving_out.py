"""Makes torchtitan's own checkpoint, or a Hugging Face model, from a run's export.

Both run in a process of their own, without GPUs, so training goes on meanwhile.
"""

import multiprocessing
import os
import shutil
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from copy import deepcopy
from pathlib import Path
from typing import Any

from torch import Tensor
from torchtitan.components.optim.utils import _flatten_state_nested
from torchtitan.config import apply_overrides
from torchtitan.trainer import Trainer

from spareline.data.batch import BatchId
from spareline.data.continuation import EarlierData
from spareline.data.stream_source import StreamSource
from spareline.errors import refusal
from spareline.export.exported import Exported, new_folder
from spareline.export.formats import FILE_BYTES_MAX, write_dcp, write_safetensors
from spareline.integrations.torchtitan.data import GroupLoaders
from spareline.integrations.torchtitan.export import OWNER
from spareline.integrations.torchtitan.moving_in import whole_model
from spareline.integrations.torchtitan.phases import loaders_of
from spareline.integrations.torchtitan.source_places import plain_state, repeats_in_plain

_WEIGHTS = (".safetensors", ".safetensors.index.json", ".bin", ".bin.index.json", ".pth", ".pt")

#: What a process of the pool reads.
_reading: tuple[Trainer.Config, EarlierData]


def write_checkpoint(
    recipe: Trainer.Config, export: str | Path, folder: str | Path, *, accept_repeats: int = 0
) -> None:
    """Writes the full checkpoint from which plain torchtitan resumes with this recipe.

    torchtitan keeps a state for each rank's loader. So every shard goes on exactly where it was,
    even if faults have left the shards at different places. A map-style mixture whose weights have
    changed cannot, and is refused if it would repeat more than `accept_repeats` documents.
    """
    recipe, exported = _with_overrides(recipe), Exported(export)
    updates, data = exported.progress()
    schedule, progress = (exported.entry(it, "torchtitan") for it in ("lr_scheduler", "progress"))
    exported.check_model(_shapes(whole_model(recipe.model).state_dict()))
    fixed = next(it.reading.shards for it in data.points if it.reading)
    shards = fixed or len(data.next_batches) * len(data.points)
    # torchtitan keeps one rank's count, and logs the sum over the ranks.
    tokens = progress["tokens_seen"] // (shards * recipe.parallelism.context_parallel_degree)
    with new_folder(folder) as draft:
        state = {
            "optimizer": _optimizer_state(exported),
            "lr_scheduler": schedule,
            "train_state": {"step": updates, "ntokens_seen": tokens},
            "dataloader": _loader_states(recipe, data, accept_repeats),
        }
        write_dcp(state | exported.model(with_tied=True) | exported.extra_states(), draft)
        (draft / OWNER).write_text(exported.run_id)


def write_hugging_face(
    recipe: Trainer.Config,
    export: str | Path,
    folder: str | Path,
    file_bytes_max: int = FILE_BYTES_MAX,
) -> None:
    """Converts the weights by torchtitan's adapter, and adds the files of `hf_assets_path`."""
    recipe, exported = _with_overrides(recipe), Exported(export)
    model, assets = whole_model(recipe.model), Path(recipe.hf_assets_path)
    exported.check_model(_shapes(model.state_dict()))
    if (adapter := getattr(model, "state_dict_adapter_cls", None)) is None:
        raise refusal(
            f"torchtitan has no Hugging Face names for a {type(model).__name__}",
            "give the model a state_dict_adapter_cls, or keep torchtitan's with `convert hf`",
        )
    if not (assets / "config.json").is_file():
        raise refusal(
            f"hf_assets_path is {assets}, which has no config.json for transformers",
            "put the model's config.json there, beside the tokenizer",
        )
    weights = adapter(recipe.model, None).to_hf(exported.model(with_tied=True))
    with new_folder(folder) as draft:
        for file in assets.iterdir():
            if file.is_file() and not file.name.endswith(_WEIGHTS):
                shutil.copyfile(file, draft / file.name)
        write_safetensors(weights, draft, file_bytes_max)


def _with_overrides(recipe: Trainer.Config) -> Trainer.Config:
    recipe = deepcopy(recipe)
    if recipe.override.imports:
        apply_overrides(recipe.override, recipe)
    return recipe


def _shapes(state: dict[str, Any]) -> dict[str, list[int]]:
    return {name: list(it.shape) for name, it in state.items() if isinstance(it, Tensor)}


def _optimizer_state(exported: Exported) -> dict[str, Any]:
    """As `OptimizersContainer.state_dict` has it."""
    flat: dict[str, Any] = {}
    for name, entries in exported.optimizer_states().items():
        _flatten_state_nested(entries, f"state.{name}", flat)
    for name in (it for it in flat if "spareline_" in it):
        raise refusal(
            f"the optimizer's `{name}` is quantized or belongs to one rank's part of a parameter",
            "convert only the weights, with `convert dcp`",
        )
    for group in exported.param_groups():
        values = {k: it for k, it in group.items() if k not in ("param_names", "capturable")}
        values["lr"] = float(values["lr"])
        for name in group["param_names"]:
            flat |= {f"param_groups.{name}.{key}": it for key, it in values.items()}
    return flat


def _loader_states(
    recipe: Trainer.Config, data: EarlierData, accept_repeats: int
) -> dict[str, Any]:
    """Each shard is read from its latest resume point, some steps before the checkpoint."""
    shards = range(data.last_deal()[0].groups * len(data.points))
    workers = min(len(shards), len(os.sched_getaffinity(0)))
    # A recipe may hold functions, which only a fork can hand over.
    context = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(workers, context, _begin_reading, (recipe, data)) as pool:
        states = [it for of_rank in pool.map(_states_of_rank, shards) for it in of_rank]
    if (repeats := sum(map(repeats_in_plain, states))) > accept_repeats:
        raise refusal(
            "the weights of a mixture have changed, and torchtitan keeps no place in each of its "
            f"sources, so it would repeat {repeats} documents and pass over as many",
            f"to accept that, pass --accept-repeats {repeats}, or accept_repeats={repeats}",
        )
    return {key: it for state in states for key, it in plain_state(state).items()}


def _begin_reading(recipe: Trainer.Config, data: EarlierData) -> None:
    global _reading
    _reading = recipe, data


def _states_of_rank(shard: int) -> list[dict[str, Any]]:
    recipe, data = _reading
    group, rank = divmod(shard, ranks := len(data.points))
    points, (deal, used) = data.points[rank], data.last_deal()
    assert points.reading is not None
    loaders = GroupLoaders.around(recipe.dataloader).build(
        dp_rank=rank,
        dp_world_size=ranks,
        tokenizer=recipe.tokenizer.build(tokenizer_path=recipe.hf_assets_path),
        max_context_length=recipe.training.max_context_length,
        num_tokens_per_microbatch=recipe.training.num_tokens_per_microbatch_per_dp_rank,
    )
    stream = loaders.stream(None, phases=loaders_of(recipe))
    source = StreamSource(stream, points).as_read_by(points)
    if not source.has_facts(data.facts, points.reading):
        raise refusal(
            "the recipe's data loader begins with another batch than the run's did",
            "use the run's recipe, with its data",
        )
    batch = source.next_of(BatchId(0, 0, rank, 1, ranks, data.seed), deal, group, used[group])
    number = batch.batch + (0 if batch.in_stream else points.first_batch(group))
    with closing(source):
        readers = source.readers_at(batch)
        if stream.mixtures is None or stream.own_phases.at(number) > 1:
            return [each.state() for each in readers]
        # torchtitan goes on with the recipe's weights, to which this shard may not have come yet.
        return [loaders.taking_over(each.state(), each.shard) for each in readers]
