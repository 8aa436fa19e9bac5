"""Whether a script gets proxies or native process groups.

`journal/the-default-process-groups.md` has the figures behind the default.
"""

import sys
from enum import IntEnum
from typing import Literal, get_args

from spareline._native import Task
from spareline.errors import refusal
from spareline.host.connection import setting
from spareline.parallel import replica_group
from spareline.parallel.native_group import NativeGroup
from spareline.parallel.replica_group import ReplicaGroup
from spareline.process import launcher
from spareline.pytorch import torch_compat

ProcessGroups = Literal["proxy", "native"]

# While one of so many groups starts over, a fault in another still leaves a copy of the state.
_NATIVE_GROUPS_MIN = 3


class Choice(IntEnum):
    """The log has these numbers."""

    PROXY = 0
    NATIVE = 1
    BY_THE_RUN = 2


def native_groups_for(feature: str) -> ProcessGroups:
    """For a trainer whose recipe has this feature, which no proxy can serve."""
    group = replica_group.current()
    if (group is None and setting("PROCESS_GROUPS") != "proxy") or isinstance(group, NativeGroup):
        return "native"
    raise refusal(
        f"{feature} needs native process groups, because it keeps a communicator or the memory of "
        "other ranks",
        'leave SPARELINE_PROCESS_GROUPS unset, or pass process_groups="native" to '
        "spareline.init_process_group()",
    )


def chosen_kind(wanted: str | None) -> type[ReplicaGroup] | None:
    """`None` if the choice is left to `kind_in`."""
    process_groups = wanted or setting("PROCESS_GROUPS")
    if not process_groups:
        # Megatron's settings come later than its process groups, and most large ones need these.
        has_megatron = "megatron.core" in sys.modules
        return NativeGroup if has_megatron and torch_compat.HAS_NATIVE_GROUPS else None
    if process_groups not in get_args(ProcessGroups):
        raise refusal(
            f"process_groups, or else SPARELINE_PROCESS_GROUPS, is {process_groups!r}",
            f"choose one of {get_args(ProcessGroups)}",
        )
    if process_groups == "proxy":
        return ReplicaGroup
    torch_compat.check_native_groups()
    return NativeGroup


def choice_of(chosen: type[ReplicaGroup] | None, *, names_gpu: bool) -> Choice:
    """All that this process adds to the decision. The leader admits only hosts that agree on it."""
    if chosen is not None:
        return Choice.NATIVE if chosen is NativeGroup else Choice.PROXY
    is_possible = names_gpu and torch_compat.HAS_NATIVE_GROUPS and launcher.is_present()
    return Choice.BY_THE_RUN if is_possible else Choice.PROXY


def kind_in(slot: Task.Prepare, choice: Choice) -> type[ReplicaGroup]:
    """Native groups make a GPU's step quicker, and keep a broken group out for longer.

    All hosts must choose alike, so this goes only by settings that a run keeps for good.
    """
    # With a constant batch, each step takes two passes while a group is out.
    is_absence_cheap = slot.groups >= _NATIVE_GROUPS_MIN and not slot.is_constant
    pays = choice is Choice.BY_THE_RUN and is_absence_cheap and slot.ranks > 1
    return NativeGroup if pays or choice is Choice.NATIVE else ReplicaGroup
