"""The size of the whole run, for a script whose torch.distributed sees only its own group.

A script needs that size long before its host has joined the run, to scale a learning rate or to
plan a schedule. So the answer comes from the launcher, and is compared with the run's own later.
"""

from typing import TYPE_CHECKING

import torch.distributed as dist
from torch.utils.data import DataLoader, DistributedSampler

from spareline.errors import refusal
from spareline.heuristics import Check
from spareline.host.connection import setting
from spareline.parallel import replica_group

if TYPE_CHECKING:
    from spareline.parallel.topology import DataParallel

#: Each data-parallel size that the script has been told.
_told: set[int] = set()


def data_parallel_size(data_parallel: "DataParallel | None" = None) -> int:
    """How many different batches go into a step. Use it wherever DDP's script has its world size.

    It counts all groups that the run began with, and no spares, so faults and resizes leave it
    alone. For a sharded model, call it after `init_process_group`.

    Args:
        data_parallel: For a sharded model, the ranks of a group that get different batches, as for
            `Run`. By default all of them do.
    """
    if (groups := known_groups()) is None:
        raise refusal(
            "SPARELINE_GROUPS is not set, so the run's data-parallel size is not known yet",
            "start the script with `spareline run`, or set it to the run's number of groups",
        )
    if data_parallel is None:
        ranks = 1 if (group := replica_group.current()) is None else group.size
    else:
        ranks = data_parallel[1] if isinstance(data_parallel, tuple) else data_parallel.size()
    _told.add(groups * ranks)
    return groups * ranks


def has_told_size() -> bool:
    return bool(_told)


def known_groups() -> int | None:
    """The number of groups that the run began with, if a launcher or the run has given it."""
    if (group := replica_group.current()) is not None:
        return group.slot.groups
    groups = setting("GROUPS")
    return int(groups) if groups is not None and groups.isdigit() else None


def check_told_size(groups: int, ranks: int) -> None:
    """Refuses a script that has planned for another number of batches in a step than it gets."""
    if wrong := _told - {groups * ranks}:
        raise refusal(
            f"the script has planned for a data-parallel size of {min(wrong)}, but the run has "
            f"{groups} groups, each of which takes {ranks} different batches",
            "set SPARELINE_GROUPS to the number of groups that the run began with"
            if groups != known_groups()
            else "call spareline.data_parallel_size() after spareline.init_process_group(), and "
            'give it and Run(data_parallel=...) the same ranks, such as mesh["dp"]',
        )


def check_process_group() -> None:
    if dist.is_initialized() and dist.get_world_size() > 1 and replica_group.current() is None:
        Check.PROCESS_GROUP.refuse(
            f"torch.distributed's default process group has {dist.get_world_size()} ranks, but "
            "Spareline did not create it: its collectives would wait for spares and for lost hosts",
            "start the script with Spareline's launcher and not with torchrun; for a sharded "
            "model, call spareline.init_process_group() in place of PyTorch's own",
        )


def sampler_of_group(source: object) -> "DistributedSampler[object] | None":
    """The loader's sampler, if it divides the data among the ranks of one group."""
    sampler = getattr(source, "sampler", None)
    if not isinstance(sampler, DistributedSampler):
        return None
    return None if sampler.num_replicas in _told and known_groups() != 1 else sampler


def check_sampler(source: object, ranks: int, steps: int | None, epochs: int | None) -> None:
    """Spareline deals out the samples itself, but `len(loader)` follows the script's sampler."""
    groups = known_groups()
    if groups is None or not isinstance(source, DataLoader):
        return
    sampler = source.sampler
    if isinstance(sampler, DistributedSampler) and sampler.num_replicas != groups * ranks:
        counts_epochs = epochs is not None or (steps and len(source) and steps % len(source) == 0)
        (Check.SAMPLER.refuse if counts_epochs else Check.SAMPLER.warn)(
            f"the DistributedSampler has num_replicas={sampler.num_replicas}, but the run has "
            f"{groups * ranks} data-parallel ranks, so len(loader) is not the length of an epoch",
            "pass num_replicas=spareline.data_parallel_size() and rank=0, and use that size in "
            "place of the world size wherever the script computes a batch size or a learning rate",
        )
