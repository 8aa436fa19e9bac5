"""Makes the replay of a graph that holds a backward pass look like that backward pass.

Such a graph writes each gradient to the memory that it had in the capture, and a plain script keeps
that as `grad` for good. Here every pass begins without gradients. So a replay makes that memory
`grad` again, and then calls the hooks that autograd called in the capture.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial

from torch import Tensor

from spareline.errors import refusal
from spareline.layout import local, local_pieces
from spareline.pytorch import cuda_graphs, torch_compat
from spareline.pytorch.cuda_graphs import Capture, graphs
from spareline.pytorch.torch_compat import gradient_of
from spareline.state.buffers import Buffers


class GraphedGradients:
    def __init__(
        self, parameters: Sequence[Tensor], buffers: Buffers, note_ready: Callable[..., None]
    ) -> None:
        """`note_ready` calls autograd's hook for each of the parameters that it is given."""
        self._parameters, self._buffers, self._note_ready = parameters, buffers, note_ready
        #: The parameters that the capture in progress has reached, once for each accumulation.
        self._reached: list[Tensor] = []
        #: The parameters whose gradient has been written by a replay in this pass.
        self._replayed: set[Tensor] = set()
        #: These get a graph's parameters. The first is called while it still counts as capturing.
        self.after_capture: Callable[[list[Tensor]], object] = lambda _: None
        self.before_replay: Callable[[list[Tensor]], object] = lambda _: None
        cuda_graphs.watch()
        graphs.watchers.append(self._begin_capture)

    def begin_pass(self) -> None:
        self._replayed.clear()

    def note_captured(self, parameter: Tensor) -> None:
        """Autograd has added to its gradient on a stream that is capturing."""
        if graphs.capture is None or not graphs.may_capture:
            raise refusal(
                "a CUDA graph is capturing the accumulation into `grad`, which the warm-up's "
                "checks have yet to see",
                cuda_graphs.WAIT_FOR_CHECKS,
            )
        self._reached.append(parameter)

    def close(self) -> None:
        if self._begin_capture in graphs.watchers:
            graphs.watchers.remove(self._begin_capture)

    def _begin_capture(self, capture: Capture) -> None:
        self._reached = []
        # Autograd adds to a gradient that is there, and otherwise makes one.
        added_to = {each for each in self._parameters if gradient_of(each) is not None}
        capture.at_end.append(partial(self._end_capture, capture, added_to, self._addresses()))

    def _end_capture(self, capture: Capture, added_to: set[Tensor], before: dict[str, int]) -> None:
        if not self._reached:
            return
        for name in (name for name, now in self._addresses().items() if now != before[name]):
            raise refusal(
                f"a CUDA graph has captured an assignment to the buffer `{name}`, which its "
                "replays would not repeat",
                "write to the buffer in place",
            )
        self.after_capture(self._reached)
        memory = {it: kept for it in self._reached if (kept := gradient_of(it)) is not None}
        capture.around_replay[self] = partial(self._replaying, self._reached, memory, added_to)

    @contextmanager
    def _replaying(
        self, reached: list[Tensor], memory: dict[Tensor, Tensor], added_to: set[Tensor]
    ) -> Iterator[None]:
        self.before_replay(list(memory))
        fresh = []
        for parameter, kept in memory.items():
            so_far = gradient_of(parameter)
            if parameter in added_to:
                if so_far is None:
                    fresh.append(kept)
                elif so_far is not kept:
                    local(kept).copy_(local(so_far))
            elif so_far is not None and (so_far is not kept or parameter in self._replayed):
                raise refusal(
                    "a CUDA graph would overwrite a gradient that this step has computed, because "
                    "`grad` was None when it was captured",
                    "to add up micro-batches, set each `p.grad = torch.zeros_like(p)` just before "
                    "the capture",
                )
            parameter.grad = kept
        if fresh:
            torch_compat.foreach_zero_(local_pieces(fresh))
        yield
        self._replayed.update(memory)
        self._note_ready(reached)

    def _addresses(self) -> dict[str, int]:
        places = self._buffers.places.items()
        return {name: local(getattr(*place)).data_ptr() for name, place in places}
