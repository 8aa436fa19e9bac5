"""Whether a script gets proxies or native process groups."""

import sys
from typing import Literal, get_args

from spareline.errors import refusal
from spareline.host.connection import setting
from spareline.parallel import replica_group
from spareline.parallel.native_group import NativeGroup
from spareline.parallel.replica_group import ReplicaGroup
from spareline.pytorch import torch_compat

ProcessGroups = Literal["proxy", "native"]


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


def _default_kind() -> ProcessGroups:
    """Megatron's settings come later than its process groups, and most large ones need these."""
    has_megatron = "megatron.core" in sys.modules
    return "native" if has_megatron and torch_compat.HAS_NATIVE_GROUPS else "proxy"


def kind_of_group(wanted: str | None) -> type[ReplicaGroup]:
    process_groups = wanted or setting("PROCESS_GROUPS") or _default_kind()
    if process_groups not in get_args(ProcessGroups):
        raise refusal(
            f"process_groups, or else SPARELINE_PROCESS_GROUPS, is {process_groups!r}",
            f"choose one of {get_args(ProcessGroups)}",
        )
    if process_groups == "proxy":
        return ReplicaGroup
    torch_compat.check_native_groups()
    return NativeGroup
