"""Finds the broken path of a lane or a group whose NCCL communicator does not work, while TCP does.

A collective cannot say whom it waits for, and the hosts' pings cross another network. So the hosts
play a round-robin tournament: in each round they pair off, and each pair exchanges a message. They
share the results over Gloo, and so all come to the same conclusion.

- In the first rounds each pair has a communicator of its own. That finds a host which reaches
  nobody, even if it would keep a larger communicator from starting.
- The other rounds are a *sweep*. They share one communicator, and a host waits only for its
  partner. A dead path stops it, and the earliest round in which a host stands still names the path.

So the number of starts and of deadlines that a probe costs does not grow with the number of hosts.
"""

import logging
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from itertools import count
from typing import NamedTuple, Protocol

import torch

from spareline import timeouts
from spareline._native import Peer
from spareline.gradients import witness
from spareline.gradients.lane import Lane
from spareline.gradients.paths import Paths
from spareline.gradients.stream import SideStream
from spareline.parallel.backends import Backends
from spareline.parallel.communicator import PeerLostError

# Each host has two partners in these, even if one round is its bye.
_FIRST_ROUNDS = 3
# Each round with a broken path costs a deadline. Two can show a host that has several.
_FAILED_ROUNDS_MAX = 2

#: Two ranks, the lower one first.
Pair = tuple[int, int]
#: Pairs that have no rank in common.
Round = list[Pair]

_log = logging.getLogger(__name__)


class Hosts(Protocol):
    """A lane, or the ranks of a group."""

    @property
    def name(self) -> str: ...
    @property
    def peers(self) -> Sequence[Peer]: ...
    @property
    def rank(self) -> int: ...
    @property
    def size(self) -> int: ...


class Findings(NamedTuple):
    #: What this host must tell the leader. Only the hosts with the most broken paths do.
    unreachable: list[Peer]
    #: Whether the probe has run, and found either every path working or none.
    is_inconclusive: bool = False
    #: Whether this host's own GPU has stopped, which to its partners looks like a broken path.
    has_hung: bool = False


class _HungError(Exception):
    def __init__(self, ranks: set[int]) -> None:
        self.ranks = ranks


class PathProbe:
    """Creating it says that this host's collective is stuck. It can run once all hosts' are."""

    def __init__(
        self,
        hosts: Hosts,
        backends: Backends,
        device: torch.device,
        stream: SideStream,
        patience: int,
    ) -> None:
        self._hosts, self._backends, self._patience = hosts, backends, patience
        self._paths, self._sweeps = Paths(device, stream), count()
        #: The communicator for the next sweep.
        self._shared: Lane | None = None
        gloo, cpu = Backends.named("gloo"), torch.device("cpu")
        self._everyone = Lane(f"{hosts.name}/probe", hosts.peers, hosts.rank, gloo, cpu)

    @property
    def has_everyone(self) -> bool:
        return self._everyone.is_connected

    @property
    def is_testing(self) -> bool:
        return self._paths.is_busy

    def run(
        self, get_witness: Callable[[], Peer | None], neighbours: Collection[int] = ()
    ) -> Findings:
        """The paths to `neighbours` are tried first, and the rest only if those work."""
        try:
            return self._play(get_witness, neighbours) if self.has_everyone else Findings([])
        except PeerLostError:
            return Findings([])
        except _HungError as hung:
            return Findings([], has_hung=self._hosts.rank in hung.ranks)
        finally:
            # The leader acts on the findings only once the hosts have stopped making progress.
            self._paths.close()

    def abort(self) -> None:
        """Any thread may call this."""
        self._everyone.abort("the probe has ended")
        self._paths.close()

    def _play(
        self, get_witness: Callable[[], Peer | None], neighbours: Collection[int]
    ) -> Findings:
        size, rank = self._hosts.size, self._hosts.rank
        self._paths.patience = max(self._gather(self._patience))
        is_near = self._gather_rows([each in neighbours for each in range(size)])
        near = {(a, b) for a, b in all_pairs(size) if is_near[a][b] and is_near[b][a]}
        stages = (
            in_rounds(p for p in all_pairs(size) if (p in near) == it) for it in (True, False)
        )
        broken: list[Pair] = []
        has_any_worked, failed_rounds = size == 2, 0
        for rounds in stages:
            for tried, failed in self._results(rounds):
                broken += failed
                has_any_worked |= len(failed) < len(tried)
                failed_rounds += bool(failed)
                if failed_rounds >= (_FAILED_ROUNDS_MAX if has_any_worked else _FIRST_ROUNDS):
                    break
            # One round gives no host a second path.
            if broken and len(rounds) > 1:
                break
        _log.warning("%s has these broken paths: %s", self._hosts.name, sorted(broken))
        # If no pair has worked, the deadline is more likely too short than every path broken.
        if not (broken and has_any_worked):
            return Findings([], is_inconclusive=True)
        ours = [self._hosts.peers[a + b - rank] for a, b in broken if rank in (a, b)]
        if size == 2:
            self._wait_for_aborts()
            if (third := get_witness()) is not None and witness.cannot_reach(third, self._paths):
                ours.append(third)
        return Findings(ours if len(ours) == max(self._gather(len(ours))) else [])

    def _results(self, rounds: list[Round]) -> Iterator[tuple[Round, Round]]:
        """Plays the rounds. Yields the pairs that each has tried, and those that have failed."""
        first, rest = rounds[:_FIRST_ROUNDS], rounds[_FIRST_ROUNDS:]
        pairs = [self._open_pair(each) for each in first]
        if rest and self._shared is None:
            self._shared = self._open_shared()
        for round, pair in zip(first, pairs, strict=True):
            tried, failed = self._play_apart(round, pair)
            yield tried, failed
            if rest and len(tried) < len(round):
                rest.append([each for each in round if each not in tried])
        while rest and (shared := self._take_shared()) is not None:
            passed, failed = self._sweep(shared, rest)
            yield from ((each, []) for each in rest[:passed])
            if failed:
                yield rest[passed], failed
            rest = rest[passed + 1 :]
        # Without a shared communicator the pairs go on apart. Each pair's name serves only once.
        for each in (it for it in rest if it in rounds[_FIRST_ROUNDS:]):
            yield self._play_apart(each, self._open_pair(each))

    def _take_shared(self) -> Lane | None:
        """A dead path spoils the communicator, so this starts the next one at once."""
        shared = self._shared
        assert shared is not None
        has_started = self._paths.starts(shared, timeouts.NCCL_CONNECT_S)
        if self._share(not (has_started and shared.is_on_stream)):
            shared.abort("it cannot be used")
            return None
        self._shared = self._open_shared()
        return shared

    def _play_apart(self, round: Round, pair: Lane | None) -> tuple[Round, Round]:
        self._wait_for_aborts()
        failed = self._share(pair is not None and not self._paths.works(pair))
        # Hosts that have not even met over TCP have learned nothing about their path.
        absent = self._share(pair is not None and not pair.has_met)
        # Only now has the other end surely finished with it.
        if pair is not None:
            pair.abort("its round has ended")
        tried = [each for each in round if absent.isdisjoint(each)]
        return tried, [each for each in tried if not failed.isdisjoint(each)]

    def _sweep(self, shared: Lane, rounds: list[Round]) -> tuple[int, Round]:
        """Returns how many rounds all hosts have passed, and the pairs that failed in the next."""
        self._wait_for_aborts()
        sweep = self._paths.sweep(shared, [self._partner(each) for each in rounds])
        # A host may have stood still only because its partner had more rounds to play before.
        earlier, passed = None, self._gather(sweep.wait_for_standstill())
        while passed != earlier:
            earlier, passed = passed, self._gather(sweep.wait_for_standstill())
        shared.abort("its sweep has ended")
        sweep.has_ended.wait(timeouts.ABORT_S)
        least = min(passed)
        stopped_in = rounds[least] if least < len(rounds) else []
        return least, [(a, b) for a, b in stopped_in if least in (passed[a], passed[b])]

    def _partner(self, round: Round) -> int | None:
        rank = self._hosts.rank
        return next((a + b - rank for a, b in round if rank in (a, b)), None)

    def _open_pair(self, round: Round) -> Lane | None:
        if (partner := self._partner(round)) is None:
            return None
        hosts, ranks = self._hosts, sorted([self._hosts.rank, partner])
        name, peers = f"{hosts.name}/probe/{ranks}", [hosts.peers[each] for each in ranks]
        return self._paths.open(name, peers, ranks.index(hosts.rank), self._backends)

    def _open_shared(self) -> Lane:
        hosts = self._hosts
        name = f"{hosts.name}/probe/sweep/{next(self._sweeps)}"
        # The Gloo lane's client of the store is idle, so that store needs no new ones.
        user = self._everyone.own_store_user
        return self._paths.open(name, hosts.peers, hosts.rank, self._backends, user)

    def _wait_for_aborts(self) -> None:
        hung = self._share(not self._paths.aborts_end())
        if hung and len(hung) < self._hosts.size:
            raise _HungError(hung)

    def _share(self, has_failed: bool) -> set[int]:
        """Returns the ranks that have passed `True`."""
        return {rank for rank, flag in enumerate(self._gather(has_failed)) if flag}

    def _gather(self, value: int) -> list[int]:
        return [row[0] for row in self._gather_rows([value])]

    def _gather_rows(self, ours: Sequence[int]) -> list[list[int]]:
        """Waits for all hosts, and returns what each has passed."""
        rows = torch.zeros(self._hosts.size, len(ours), dtype=torch.int32, device="cpu")
        rows[self._hosts.rank] = torch.tensor(ours, dtype=torch.int32, device="cpu")
        self._everyone.wait(self._everyone.all_reduce(rows))
        return rows.tolist()


def all_pairs(size: int) -> Iterator[Pair]:
    """In the order of a round-robin tournament, so that they fill the fewest rounds."""
    circle = size - 1 + size % 2
    for nth in range(circle):
        if circle < size:
            yield nth, circle
        for distance in range(1, circle // 2 + 1):
            a, b = (nth + distance) % circle, (nth - distance) % circle
            yield min(a, b), max(a, b)


def in_rounds(pairs: Iterable[Pair]) -> list[Round]:
    """Puts each pair into the first round in which both of its ranks are free."""
    rounds: list[Round] = []
    #: By rank, a bit for each round in which it has a partner.
    taken: Counter[int] = Counter()
    for a, b in pairs:
        busy = taken[a] | taken[b]
        first_free = ~busy & (busy + 1)
        taken[a], taken[b] = taken[a] | first_free, taken[b] | first_free
        if first_free.bit_length() > len(rounds):
            rounds.append([])
        rounds[first_free.bit_length() - 1].append((a, b))
    return rounds
