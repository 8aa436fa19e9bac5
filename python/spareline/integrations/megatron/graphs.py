"""Megatron's three kinds of CUDA graphs, which are captured at the end of the warm-up.

Megatron's own loop would make the one of the whole schedule, and those of Transformer Engine.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any
from unittest.mock import patch

import torch
from megatron.core.full_cuda_graph import FullCudaGraphWrapper, copy_tensors_in_struct
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.tensor_parallel import random
from megatron.core.transformer.cuda_graphs import CudaGraphManager, TECudaGraphHelper
from megatron.core.transformer.module import MegatronModule

from spareline.errors import refusal

_SHAPE = "num_microbatches", "seq_length", "micro_batch_size"


class Graphs:
    def __init__(self, chunks: Sequence[Any], may_capture: Callable[[], bool]) -> None:
        self._chunks, self._may_capture = chunks, may_capture
        config = chunks[0].config
        self.kind: str = config.cuda_graph_impl
        #: The arguments of the pass that has captured, and whether that has begun.
        self._shape: list[object] = []
        self._is_captured = self._is_due = False
        self._whole: Any = None
        if self.kind == "full_iteration":
            FullCudaGraphWrapper.reset_cuda_graph()
            pool = config.cuda_graph_use_single_mempool
            self._whole = FullCudaGraphWrapper(get_forward_backward_func(), -1, pool)

    def before_training_pass(self, arguments: Mapping[str, Any]) -> None:
        """Call it before the gradients are zeroed, since a capture may leave garbage in them."""
        shape = [arguments.get(name) for name in _SHAPE]
        self._is_due = self.kind != "none" and not self._is_captured and self._may_capture()
        if self._is_due:
            self._is_captured, self._shape = True, shape
            if self.kind == "transformer_engine":
                self._capture_layers(arguments["seq_length"], arguments["micro_batch_size"])
        elif self._whole is not None and self._is_captured and shape != self._shape:
            raise refusal(
                f"the schedule's {', '.join(_SHAPE)} are {shape}, but its CUDA graph was captured "
                f"with {self._shape}",
                'keep them the same in every pass, or set cuda_graph_impl to "local"',
            )

    def run_schedule(self, *, forward_only: bool, **arguments: Any) -> Any:
        arguments |= {"model": self._chunks, "forward_only": forward_only}
        if (whole := self._whole) is not None and not forward_only:
            whole.cuda_graph_warmup_steps = whole.curr_iter("training") if self._is_due else -1
            # The next replay overwrites the graph's own results.
            return copy_tensors_in_struct(whole(**arguments))
        schedule = get_forward_backward_func()
        if self.kind != "local" or self._is_captured:
            return schedule(**arguments)
        # The first schedule that reaches a layer's manager captures when it ends.
        with patch.object(CudaGraphManager, "__call__", _without_graph):
            return schedule(**arguments)

    def _capture_layers(self, length: int, size: int) -> None:
        helper = TECudaGraphHelper(list(self._chunks), self._chunks[0].config, length, size)
        hooked = [it for it in self._chunks if it.remove_forward_pre_hook_handles]
        for chunk in hooked:
            chunk.disable_forward_pre_hook(param_sync=False)
        helper.create_cudagraphs()
        for chunk in hooked:
            chunk.enable_forward_pre_hook()
        if hooked:
            helper.cuda_graph_set_manual_hooks()


def keep_rates_on_gpu(optimizers: Sequence[torch.optim.Optimizer]) -> None:
    """For `optimizer_cuda_graph`. Transformer Engine's Adam does this itself, and PyTorch's not."""
    for group in (group for each in optimizers for group in each.param_groups):
        if group.get("capturable") and not isinstance(group["lr"], torch.Tensor):
            group["lr"] = torch.tensor(float(group["lr"]), device="cuda")


def seed_generators(seed: int) -> None:
    """Megatron makes new generators for a seed, but a graph draws from those of its capture."""
    tracker = random.get_cuda_rng_tracker()
    earlier = tracker.get_states()
    random.model_parallel_cuda_manual_seed(seed)
    states = tracker.get_states()
    for name, new in states.items():
        if isinstance(old := earlier.get(name), torch.Generator):
            states[name] = old.set_state(new.get_state())
    tracker.set_states(states)


def _without_graph(manager: Any, module: Any, args: Any, kwargs: Any, **_: object) -> Any:
    return (manager.func or super(MegatronModule, module).__call__)(*args, **kwargs)
