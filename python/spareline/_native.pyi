from collections.abc import Callable, Sequence
from ipaddress import IPv4Address, IPv6Address
from os import PathLike
from pathlib import Path
from typing import Any, Literal, TypeAlias, final

import numpy as np
from numpy.typing import NDArray
from typing_extensions import Buffer

_Memory: TypeAlias = Buffer | NDArray[np.uint8]

class SparelineError(Exception): ...
class BadInputError(SparelineError): ...
class RunHaltedError(SparelineError): ...
class UnavailableError(SparelineError): ...
class InternalError(SparelineError): ...

def main(args: Sequence[str]) -> int: ...
def fingerprints(
    buckets: Sequence[Sources], portion_bytes: int, measures: bool
) -> tuple[list[int], float, float]: ...
def hash_each(addresses: Sequence[int], sizes_bytes: Sequence[int], owner: object) -> list[int]: ...
def note_blocks(
    checksums: _Memory, blocks: _Memory, lengths: Sequence[int], element_bytes: int
) -> None: ...
def average_blocks(blocks: _Memory, count: int) -> tuple[list[int], int, float]: ...
def finish_portion(
    portion: _Memory,
    divisor: int,
    block_bytes: int,
    summed: tuple[int, int],
    measured: Sequence[tuple[int, int]],
) -> tuple[list[int], float, float]: ...
def instances(objects: list[Any], bases: Sequence[type]) -> list[Any]: ...
def hash_identities(tables: list[dict[Any, Any]], is_deep: bool) -> bytes: ...
def read_shard(file: Bytes) -> tuple[list[tuple[str, str, list[int], Bytes]], dict[str, str]]: ...
def sync_tree(path: Path) -> None: ...
def read_note(store: str, name: str) -> bytes | None: ...
def write_note(store: str, name: str, content: bytes) -> None: ...
def reserve_variable(name: str) -> None: ...
def catch_sigterm(pipe: int, is_callable: bool) -> None: ...
def release_sigterm() -> None: ...
def has_caught_sigterm() -> bool: ...
def write_output(descriptor: int, text: bytes) -> int: ...
def finish_output() -> None: ...
def take_sigterm_only_from_parent() -> None: ...
def terminate_handler() -> int: ...
def addresses_of(interfaces: Sequence[str]) -> list[IPv4Address | IPv6Address]: ...
def stranger_at(addresses: bytes, users: list[int]) -> str | None: ...
def own_folder(path: PathLike[str]) -> Path: ...

@final
class Sources:
    def __new__(
        cls,
        offsets: Sequence[int],
        addresses: Sequence[int],
        sizes_bytes: Sequence[int],
        owner: object,
    ) -> Sources: ...
    def pack(
        self, portion: _Memory, start: int, block_bytes: int
    ) -> tuple[int, list[int], float, float]: ...

@final
class Rendezvous:
    def __new__(cls, credentials: str | None, is_insecure: bool) -> Rendezvous: ...
    def serve(self, listener: int) -> object: ...
    def tunnel(self, ip: str, port: int) -> Tunnel: ...

@final
class Tunnel:
    @property
    def port(self) -> int: ...
    @property
    def quiet_s(self) -> float: ...
    def cut(self) -> None: ...

@final
class Bytes:
    def __new__(cls, memory: _Memory) -> Bytes: ...
    def __buffer__(self, flags: int, /) -> memoryview: ...

@final
class Words:
    def __new__(cls, runs: Sequence[tuple[int, int, _Memory]]) -> Words: ...
    def digest(self) -> int: ...

@final
class Sweep:
    def __new__(cls, batches: Sequence[tuple[Words, Words]], torch_threads: int) -> Sweep: ...
    def reach(self, batch: int) -> None: ...
    def end(self) -> tuple[int, int, int]: ...

@final
class Adam:
    def __new__(
        cls, parameters: Sequence[Sequence[tuple[int, _Memory]]], mkl: Sequence[int] | None
    ) -> Adam: ...
    def step(
        self, group: object, gradients: Sequence[int | None], factor: float, torch_threads: int
    ) -> list[int]: ...

@final
class Sum:
    count: int
    is_partial: bool
    def __new__(cls, blocks: Sequence[Bytes], count: int, is_partial: bool = False) -> Sum: ...
    def copy_into(self, target: _Memory, start: int) -> None: ...
    def is_view_of(self, whole: Bytes) -> bool: ...

@final
class Snapshot:
    bytes: Bytes
    start: int
    stop: int
    digest: int

@final
class View:
    def __new__(
        cls,
        tensors: Sequence[tuple[tuple[str, str, list[int], _Memory], tuple[int, int] | None]],
        metadata: dict[str, str],
        metadata_digest: int,
        start: int,
        stop: int,
    ) -> View: ...
    def snapshot(self) -> Snapshot: ...

@final
class Peer:
    ip: str
    trainer_port: int
    incarnation: int
    def __new__(cls, ip: str, trainer_port: int, incarnation: int = 0) -> Peer: ...

@final
class GroupMembers:
    group: int
    version: int
    peers: list[Peer]
    def __new__(cls, group: int, version: int, peers: Sequence[Peer]) -> GroupMembers: ...

@final
class Assignment:
    rank: int
    is_member: bool
    version: int
    peers: list[Peer]

@final
class BuiltModel:
    def __new__(
        cls, rank_parameters: int, last_step: int | None, builds_alone: bool, updates_alone: bool
    ) -> BuiltModel: ...

_Members: TypeAlias = tuple[list[Peer], int]

_Order: TypeAlias = list[int | _Order]

@final
class Stage:
    held: tuple[int, int]
    added: tuple[int, int]
    width: int
    turns: list[tuple[list[int], list[int]]]
    order: _Order
    shared: list[int]
    gathered: list[int]

@final
class Allotment:
    hosts: int
    is_staged: bool
    workers: list[int]
    def __new__(
        cls,
        hosts: int,
        workers: Sequence[int],
        zones: Sequence[str] | None = None,
        gradient_zones: Sequence[str] | None = None,
    ) -> Allotment: ...
    def stages(self, rank: int, floats: int) -> list[Stage]: ...
    def relays(self, rank: int, lengths: Sequence[int]) -> list[Stage]: ...
    def partners(self, rank: int) -> list[int]: ...
    def partners_through_a_loss(self, rank: int) -> list[int]: ...
    def floats_max(self, room_floats: int) -> int: ...

@final
class Roster:
    round: tuple[int, int, int]
    participants: _Members | None
    lane: _Members | None
    workers: list[int]
    allotment: Allotment
    own_groups: list[int]
    computed_by: dict[int, Peer]
    is_ordered: bool
    connected_in: int
    next_generation: int
    receivers: dict[int, int]
    is_transfer_due: bool
    next_allotment: Allotment | None
    stripe: list[int] | None
    def __new__(
        cls,
        round: tuple[int, int, int],
        participants: _Members | None,
        lane: _Members | None,
        workers: Sequence[int],
        own_groups: Sequence[int],
        is_ordered: bool = True,
        connected_in: int | None = None,
        stripe: Sequence[int] | None = None,
        allotment: Allotment | None = None,
    ) -> Roster: ...

@final
class Origin:
    def __new__(cls, json: str) -> Origin: ...
    @property
    def takes(self) -> Literal["everything", "weights", "state"]: ...
    @property
    def updates(self) -> int: ...
    @property
    def run(self) -> str: ...
    @property
    def step(self) -> int: ...
    def read(self, each: Callable[[Bytes], None]) -> tuple[int, list[int], list[list[int]]]: ...

class Task:
    class Prepare(Task):
        rank: int
        ranks: int
        groups: int
        seed: int
        origin: Origin | None
        earlier_settings: list[tuple[int, list[tuple[str, str]]]]
        first_batches_of_settings: list[int]
        load_batch_s: float
        user_code_s: float
        notice_s: float
        is_ordered: bool
        has_distinct_seeds: bool
        first_batch_size: str | None
        optional_settings: list[str] | None
        start_step: int | None
        is_balanced: bool
        is_constant: bool
        run: int

    class Seed(Task): ...

    class Install(Task):
        __match_args__ = ("shards",)
        shards: list[Bytes]

    class Digest(Task): ...

    class Rendezvous(Task):
        __match_args__ = ("members",)
        members: GroupMembers

    class Compute(Task):
        step: int
        group: int
        batch: int
        dealt: tuple[int, int] | None
        unused_steps: int
        is_check: bool
        is_compared: bool
        control: int | None
        stream_resizes: list[list[int]]
        pieces: list[tuple[tuple[int, int, tuple[int, int] | None], tuple[int, int, int]]]
        members: GroupMembers

    class Repeat(Task):
        def __init__(self, step: int, unused_steps: int, members: GroupMembers) -> None: ...
        step: int
        unused_steps: int
        members: GroupMembers

    class Exchange(Task):
        __match_args__ = ("roster",)
        roster: Roster

    class Gather(Task):
        __match_args__ = ("roster", "share")
        roster: Roster
        share: SumShare

    class Connect(Task):
        __match_args__ = ("roster",)
        roster: Roster

    class Send(Task):
        __match_args__ = ("roster", "total")
        roster: Roster
        total: Bytes

    class Receive(Task):
        __match_args__ = ("roster",)
        roster: Roster

    class Apply(Task):
        step: int
        total: Sum
        norm_squared: float
        whole: bool
        is_participant: bool
        is_first_participant: bool
        unused_steps: int
        batches: int
        samples: int

    class End(Task):
        step: int | None
        is_finished: bool
        has_final_state: bool
        final_updates: int | None
        is_main_group: bool
        is_owed: bool
        is_preempted: bool

class Done:
    class Prepared(Done):
        def __init__(
            self,
            summed_bytes: int,
            carried_bytes: int,
            state_bytes: int,
            chunks_max: int,
            update_may_span_chunks: bool,
            wants_transfer: bool,
            start_step: int,
            built: BuiltModel | None,
        ) -> None: ...

    class Changed(Done): ...

    class Continued(Done):
        missed: list[int]
        def __init__(self, missed: list[int]) -> None: ...

    class Digest(Done):
        digest: int
        def __init__(self, digest: int) -> None: ...

    class Rendezvous(Done): ...

    class Computed(Done):
        digest: int
        def __init__(
            self,
            summary: tuple[float, float, int, int, tuple[float, float] | None, bool, bool],
            digest: int,
            loss: float | None,
            stop_asked_in: int | None,
            samples: int = 0,
            divisor: float = 1.0,
            is_last_batch: bool = False,
            tokens: int = 0,
        ) -> None: ...

    class Raised(Done): ...
    class SourceDown(Done): ...

    class Exchanged(Done):
        total: Bytes
        def __init__(
            self,
            total: Bytes,
            norm_squared: float,
            is_partial: bool,
            slow_peer: tuple[int, float] | None,
        ) -> None: ...

    class Deferred(Done): ...
    class Repeated(Done): ...
    class Overflowed(Done): ...

    class Unreachable(Done):
        def __init__(self, incarnations: Sequence[int]) -> None: ...

    class Gathered(Done):
        def __init__(self, total: Bytes) -> None: ...

    class Connected(Done): ...
    class Sent(Done): ...

    class Received(Done):
        def __init__(self, digest: int, expected: int, state_bytes: int, total: Bytes) -> None: ...

    class Applied(Done):
        def __init__(self, before: int, after: int) -> None: ...

    class OutOfStep(Done): ...
    class Failed(Done): ...

@final
class SumShare:
    def blocks(self) -> list[tuple[int, Bytes]]: ...
    def is_sum(self, total: Bytes) -> bool: ...

@final
class Options:
    def __new__(
        cls,
        *,
        coordinators: Sequence[str],
        name: str,
        domain: str,
        zone: str,
        machine: str,
        machine_hosts: str | None,
        dir: PathLike[str],
        run: str | None,
        slot: str | None,
        listen: str | None,
        advertise: str | None,
        history: str | None,
        credentials: str | None,
        insecure_network: bool,
        versions: str | None,
    ) -> Options: ...
    def ask_for_verdicts(
        self,
        passed: dict[int, str],
        wanted: Sequence[int],
        offer_s: float | None,
        hold_s: float,
        timeout_s: float,
    ) -> tuple[dict[int, str], int | None] | None: ...
    def listen_ip(self) -> str: ...

@final
class Host:
    def __new__(
        cls,
        options: Options,
        parameters: int,
        facts: Sequence[tuple[str, str]],
        last_step: int | None,
        trainer_port: int,
        job: tuple[float, Sequence[tuple[str, int]], Sequence[int]],
    ) -> Host: ...
    def next_task(self, on_idle: Callable[[], object] | None = None) -> Task: ...
    def next_roster(self) -> Roster | None: ...
    def offer_sum(self, round: tuple[int, int, int], offset: int, bucket: _Memory) -> None: ...
    def assignment(self) -> Assignment | None: ...
    def witness(self) -> Peer | None: ...
    def has_ended(self) -> bool: ...
    def answer(self, done: Done) -> None: ...
    def cancelled(self) -> bool: ...
    def after_each_snapshot(self, on_end: Callable[[int | None], object]) -> None: ...
    def serve_snapshots(self, get_view: Callable[[int, int], View]) -> None: ...
    def count_collective(self) -> None: ...
    def begin_wait(self) -> None: ...
    def end_wait(self) -> None: ...
    def set_waiting_for_lane(self, is_waiting: bool) -> None: ...
    def set_held_up(self, seconds: float) -> None: ...
    def begin_checks(self) -> None: ...
    def limit_checks(self, seconds: float) -> None: ...
    def set_connect_time(self, seconds: float) -> None: ...
    def note_script_progress(self, quiet_s: float) -> None: ...
    def excuse_script(self, longest_s: float) -> None: ...
    def note_work(self, lasting_s: int) -> None: ...
    def set_script_phase(self, phase: Literal["user_code", "load_batch"] | None) -> None: ...
    def report_settings(
        self,
        rank: int,
        values: Sequence[tuple[str, str]],
        fixed_data_source: str | None,
        sum_bytes: int,
        optimizer_state: Sequence[tuple[str, Sequence[str]]],
        inventory: tuple[int, list[dict[str, int]], int | None],
        samples: list[int],
        counts_epochs: bool,
        stream_shards: tuple[int | None, int] | None,
    ) -> None: ...
    def ask_to_finish(self, step: int) -> bool: ...
    def await_sum(self, ticket: int) -> bool: ...
    def ask_about_evaluation(
        self, id: tuple[int, int, int], finished: tuple[int, dict[str, list[float]]] | None
    ) -> int | dict[str, list[float]] | Literal["wait", "over", "given up"] | None: ...
    def report_script(self, takes_from_late_owner: bool, has_hook: bool) -> None: ...
    def await_turn(self, step: int) -> bool: ...
    def is_hook_finished(self, step: int) -> bool: ...
    def report_hook(self, step: int, is_main: bool) -> None: ...
    def report_lost_hook(self, step: int) -> None: ...
    def report_follow_up(self, step: int, is_urgent: bool) -> None: ...
    def report_failed_update(self, step: int, why: str) -> None: ...
    def announce_restart(self) -> None: ...
    def start_over(self, reason: str) -> None: ...
    def want_ties(self) -> None: ...
    def make_ties(self, incarnations: list[int]) -> None: ...
    def break_ties(self) -> None: ...
    def leave_on_sigterm(self, pipe: int, reports: str | None) -> None: ...
    def close(self) -> None: ...
