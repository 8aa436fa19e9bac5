"""The floats that are summed with the gradient: the metrics, and then a stream's resume points."""

import torch
from torch import Tensor

from spareline.encoding.tensors import to_device
from spareline.training.metrics import Metrics, MetricsFormat


class Floats:
    """The warm-up fixes how many there are."""

    def __init__(self, device: torch.device) -> None:
        self._device = device
        self.metrics = MetricsFormat(Metrics(), device)
        self.of_stream = 0
        #: The statistic that the coordinators count as tokens.
        self.tokens_in = "tokens"

    @property
    def stream_offset(self) -> int:
        """How many come before the stream's. If there are any, the first is a divisor."""
        return max(self.metrics.floats, min(1, self.of_stream))

    def with_stream(self, metrics: Tensor | None, for_stream: Tensor | None) -> Tensor:
        offset = self.stream_offset
        floats = torch.zeros(offset + self.of_stream, dtype=torch.float32, device=self._device)
        floats[:offset] = 1 if metrics is None else metrics
        if for_stream is not None:
            floats[offset:] = to_device(for_stream, self._device)
        return floats
