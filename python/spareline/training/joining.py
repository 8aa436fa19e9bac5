"""How a rank of a sharded model joins the run, before its script builds the model."""

import os
import time
from datetime import timedelta
from functools import partial
from typing import NamedTuple

import torch
import torch.distributed as dist

from spareline import timeouts
from spareline._native import Task
from spareline.errors import ExitReason, RestartRequired, RunExit, refusal
from spareline.gradients import ports, witness
from spareline.host.connection import Connection
from spareline.parallel import objects, replica_group
from spareline.parallel.backends import Backends
from spareline.parallel.kinds import ProcessGroups, choice_of, chosen_kind, kind_in
from spareline.parallel.native_group import NativeGroup, default_gpu
from spareline.process import launcher
from spareline.process.environment import set_variables
from spareline.pytorch import torch_compat
from spareline.training.rendezvous_watch import SetupWatch


class RunShape(NamedTuple):
    """What every host of a run knows once it has a rank."""

    #: How many replica groups the run has at full strength.
    groups: int
    #: How many hosts each of them has.
    ranks: int
    #: The run's `--seed`.
    seed: int


def init_process_group(
    backend: str | None = None,
    *,
    timeout: timedelta | None = None,
    device_id: torch.device | int | None = None,
    process_groups: ProcessGroups | None = None,
) -> RunShape:
    """Takes the place of `torch.distributed.init_process_group` for a sharded model.

    It joins the run and waits for a slot. Afterwards the world of torch.distributed is this host's
    replica group. A spare waits here until it is needed, so do all that needs no rank before it.

    Args:
        backend: As for PyTorch. By default, NCCL for CUDA tensors and Gloo for CPU tensors.
        timeout: Only a timeout above 30 minutes has an effect: the leader decides who is late.
        device_id: This process's GPU. By default it is that of the first CUDA tensor that a
            collective gets, or else the model's. Native groups take the current GPU if the script
            has used one, and else that of `LOCAL_RANK`.
        process_groups: With "proxy", the other ranks keep their processes when one is lost. With
            "native", the script gets PyTorch's own process groups, and all processes of a broken
            group start again. By default it is `SPARELINE_PROCESS_GROUPS`, or else "native" for
            a script that has imported Megatron, or that passes `device_id` in a run of three
            groups or more whose global batch is not constant. Any other gets "proxy".

    Returns:
        The size and the seed of the run, as for dividing a global batch among the groups.

    Raises:
        RunExit: The run ended while this host was a spare.
    """
    if dist.is_initialized() or replica_group.current() is not None:
        raise refusal(
            "torch.distributed is already initialized",
            "call spareline.init_process_group() once, in place of PyTorch's own",
        )
    kind = chosen_kind(process_groups)
    device = torch.device("cuda", device_id) if isinstance(device_id, int) else device_id
    if device is not None and device.type == "cuda":
        torch.cuda.set_device(device)
    else:
        device = None
    backend = backend or ("cpu:gloo,cuda:nccl" if torch.cuda.is_available() else "gloo")
    # The launcher's `sitecustomize` keeps track. Without it, any script may have read the rank.
    is_rank_unread = getattr(os.environ, "spareline_rank_is_unread", False)
    torch_compat.check_sharding()
    torch_compat.keep_dtensor_rng_on_own_gpu()
    uses_nccl = Backends.named(backend).uses_nccl
    if uses_nccl and kind is NativeGroup:
        torch.cuda.set_device(device := device or default_gpu())
    if uses_nccl and device is not None:
        # On a GPU that is still hung this never returns, so the host's slot goes to a spare.
        torch.ones(1, device=device).item()
    choice = choice_of(kind, names_gpu=uses_nccl and device is not None)
    connection = Connection(0, [], None, choice)
    # A spare waits here, so this is where it can be a witness.
    ports.serve(connection, torch.device("cpu"))
    if uses_nccl and torch.cuda.is_initialized():
        gpu = torch.device("cuda", torch.cuda.current_device())
        witness.serve(connection, gpu)
        ports.serve(connection, gpu)
    slot = connection.host.next_task()
    if not isinstance(slot, Task.Prepare):
        connection.close()
        is_released = getattr(slot, "step", None) is None
        if is_released:
            launcher.report("released")
        raise RunExit(ExitReason.RELEASED if is_released else ExitReason.NO_FINAL_WEIGHTS)
    _take_rank(connection, slot, is_rank_unread)
    group = kind_in(slot, choice)(connection, slot, Backends.named(backend, timeout), device)
    replica_group.join(group)
    group.setup.watch = partial(SetupWatch, group)
    objects.authenticate(group)
    group.init_default_group(backend, timeout)
    return RunShape(slot.groups, slot.ranks, slot.seed)


def _take_rank(connection: Connection, slot: Task.Prepare, is_rank_unread: bool) -> None:
    """Puts the rank in the environment, unless the script may have acted on another already."""
    true = {"RANK": str(slot.rank), "WORLD_SIZE": str(slot.ranks)}
    wrong = [name for name, value in true.items() if os.environ.get(name, value) != value]
    launcher.report({"rank": slot.rank})
    if wrong and not launcher.is_present():
        raise refusal(
            f"{wrong[0]} is {os.environ[wrong[0]]}, but it is {true[wrong[0]]} for this host's "
            "place in its group, and the script may have read it already",
            "start each machine's processes with `spareline launch`, in place of torchrun",
        )
    if wrong and not is_rank_unread:
        connection.host.announce_restart()
        time.sleep(timeouts.ANNOUNCEMENT_S)
        raise RestartRequired(
            f"it is now rank {slot.rank}, and has read RANK={os.environ['RANK']} before "
            "spareline.init_process_group(); read it afterwards to keep spares warm"
        )
    set_variables(**true, ROLE_RANK=true["RANK"])
    if launcher.is_present():
        local_ranks = int(os.environ.get("LOCAL_WORLD_SIZE", slot.ranks))
        set_variables(GROUP_RANK=str(slot.rank // local_ranks))
