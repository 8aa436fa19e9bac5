"""Makes a lone group do the arithmetic of a whole lane, so that one GPU can show what that costs.

A lone group skips the exchange's checksums and additions. After `install`, Spareline's own code
does them for each portion, from its own hooks and on its own stream. Nothing is sent, so each
portion keeps this group's gradient, and the weights stay right. NCCL's own work is missing.
"""

from weakref import WeakKeyDictionary

from spareline._native import Allotment
from spareline.gradients.reduction import BackendAllReduce, OrderedExchange, Reduction


class SilentLane:
    rank, is_on_stream, has_only_all_to_all = 0, True, False

    def __init__(self, size: int) -> None:
        self.size = size

    def all_to_all(self, *_: object) -> None:
        pass

    def all_reduce(self, *_: object) -> None:
        pass


def install(groups: int = 48) -> None:
    """Call this before the first step. It follows the run's `reduction`."""
    send = Reduction.send
    shadows: WeakKeyDictionary[Reduction, Reduction] = WeakKeyDictionary()

    def send_as_many(lone: Reduction, index: int, offers: list, *, is_guess: bool) -> None:
        assert lone._workers == [0], "this is for a run of one group"
        if lone not in shadows:
            shadows[lone] = _shadow_of(lone, groups)
        send(shadows[lone], index, offers, is_guess=is_guess)

    Reduction.send = send_as_many


def _shadow_of(lone: Reduction, groups: int) -> Reduction:
    """It fills the lone group's buffer, and leaves there what that one's report needs."""
    kind = BackendAllReduce if isinstance(lone, BackendAllReduce) else OrderedExchange
    allotment = Allotment(groups, range(groups))
    shadow = kind(lone._settings, SilentLane(groups), allotment, lone._on_portion)
    own = lone._passes
    passes = shadow._open_passes = type(own)(lone._settings, own.flat, 0, allotment)
    own.hashes, own.squares = passes.hashes, passes.squares
    shadow._sent, shadow.progress, shadow.norms = lone._sent, lone.progress, lone.norms
    return shadow
