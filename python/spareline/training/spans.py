"""Names Spareline's work inside `run.step` in the traces of PyTorch's profiler."""

from contextlib import AbstractContextManager, nullcontext

from torch.profiler import record_function

from spareline.pytorch.torch_compat import is_profiling


def span(name: str) -> AbstractContextManager[object]:
    """Dispatch modes would see a span as an operator, so there is none without a profiler."""
    return record_function(f"spareline.{name}") if is_profiling() else nullcontext()
