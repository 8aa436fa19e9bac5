"""All checks of a script, as the loop sees them.

    warmup             before the host joins. It may ask for passes.
    before_step        the host has been given a batch to compute
    before_pass        the body is about to get a batch
    after_pass         the body has called `run.step`
    after_gradient     the gradient is ready. It may ask for a pass.
    before_answer      the host is about to be told a digest
    before_exchange    the other groups are known
    after_step         `run.step` returns, with or without a commit
    after_body         the body has ended
    close              the pass is dropped, or the loop ends

Any of them may raise. Once this host trains, a refusal of what the body has done halts the run.
"""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING

import torch.distributed as dist
from torch import Tensor, nn

from spareline._native import BadInputError, Done, Roster, Task
from spareline.checks.body import LoopChecks
from spareline.checks.probes import Probes
from spareline.checks.requests import Batch, PassRequest
from spareline.checks.stray_writes import StrayWrites, restart_if_flipped
from spareline.checks.untouched import check_untouched
from spareline.checks.warmup import WarmupChecks
from spareline.checks.warmup_comparison import WarmupComparison
from spareline.gradients.averaging import Gradients
from spareline.gradients.result import PassResult
from spareline.heuristics import Check
from spareline.state.known import KnownState

if TYPE_CHECKING:
    from spareline.parallel.replica_group import ReplicaGroup


class Observer:
    def __init__(
        self,
        model: nn.Module,
        known: KnownState,
        gradients: Gradients,
        group: "ReplicaGroup | None",
        *,
        saved: Sequence[object],
        on_step: object,
        restore: Callable[[], None],
        taking_long: Callable[[], AbstractContextManager[None]],
    ) -> None:
        """`saved` has the optimizers and the entries of the state, and `restore` undoes a warm-up.

        The other groups wait for this one inside `taking_long`.
        """
        self._known, self._group, self._taking_long = known, group, taking_long
        self._gradients = gradients
        gather = (lambda ours: [ours]) if group is None else group.gather
        self._probes = probes = Probes(known.state, gather)
        self._body = body = LoopChecks(model, known.state, saved, probes, gradients, on_step)
        self._stray_writes = StrayWrites(known.state, probes.crosscheck)
        self.warmup = WarmupChecks(model, known, body, probes, restore)
        #: It is made once, in this host's first exchange.
        self._comparison: WarmupComparison | None = None
        #: The latest task with a batch, and whether its first pass is the one in progress.
        self._task: Task.Compute | None = None
        self._may_repeat = self._may_count_down = False
        if gradients.inspection.can_mark:
            probes.edits.marks.inspection = gradients.inspection
        gradients.on_backward = self._after_accumulation
        gradients.graphed.after_capture = probes.edits.after_capture
        gradients.graphed.before_replay = probes.edits.before_replay
        if group is not None:
            group.router.before_sum = probes.edits.begin_sum
            group.router.are_gradients = probes.edits.are_gradients

        # What the script and its trainer declare.
        self.watch_loop, self.watch_hooks = body.watch_loop, body.watch_hooks
        self.on_every_host, self.halting = body.on_every_host, body.halting
        self.linear_edits = probes.edits.declared_by_script

        # What the checks know of the script.
        self.as_in_first_pass, self.may_switch_once = body.as_in_first_pass, body.may_switch_once
        self.check_rows = body.check_rows
        self.watch_evaluation, self.reach = body.watch_evaluation, body.reach

    def after_joining(self, store: dist.Store, *, has_usual_warmup_batch: bool) -> None:
        """Ends the warm-up. `store` is this host's own."""
        probes, are_on = self._probes, Check.HIDDEN_STATE.is_on and Check.SAME_ON_ALL_HOSTS.is_on
        if has_usual_warmup_batch and len(probes.first) and are_on:
            self._comparison = WarmupComparison(probes.crosscheck, store, probes.first)

    def before_step(self, task: Task.Compute, last_step: int | None) -> None:
        self._may_repeat, self._task = task is not self._task, task
        self._body.before_step(task.step - task.unused_steps, last_step)

    def before_pass(self, step: int, *, is_warmup: bool, has_joined: bool) -> list[bool] | None:
        """Returns the modes with which the pass begins, if it has read them."""
        gradients, may_skip = self._gradients, self._may_repeat and not is_warmup
        self._may_count_down = may_skip
        bucket_bytes = 4 * gradients.bucketing.bucket_floats
        self._probes.edits.marks.begin(gradients.microbatches, bucket_bytes, may_skip=may_skip)
        stands_for = step if has_joined else None
        return self._body.begin_body(None if is_warmup else step, stands_for=stands_for)

    def _after_accumulation(self, parameter: Tensor) -> None:
        edits, needs_all = self._probes.edits, self._body.switches.note_backward()
        edits.note_accumulated(parameter)
        if self._may_count_down and not needs_all:
            edits.marks.count_down(self._gradients.countdown, edits.in_hooks)
        self._may_count_down = False

    def after_pass(self, step: int) -> None:
        with self.halting():
            self._body.end_body(step)

    def may_ask_again(self) -> Tensor | bool:
        """Whether `after_gradient` may ask for a pass. This does not wait for the device."""
        return self._probes.edits.may_have_doubts()

    def after_gradient(self, result: PassResult) -> PassRequest | None:
        """Call it inside `halting`. It may raise `GroupBroken`, which makes the pass void.

        A pass whose gradient may have been damaged after `backward` is repeated once.
        """
        check_untouched(self._known, result.digest, result.changed_extras)
        if result.summary is None:
            return None
        self._known.state.constants.check()
        has_doubts = self._probes.edits.has_doubts(may_repeat=self._may_repeat)
        # A NaN cannot commit, and a second pass would hide its machine's fault from the leader.
        is_finite = result.is_finite
        if self._group is not None and result.flags:
            are_all_alike, has_doubts = self._group.compare([int(is_finite)], has_doubts)
            is_finite &= are_all_alike
        return PassRequest(Batch.AGAIN) if has_doubts and is_finite else None

    @property
    def may_be_noisy(self) -> bool:
        """Whether this host may get two gradients from one batch, without being at fault."""
        return self._probes.may_be_noisy

    @property
    def extras_may_differ(self) -> bool:
        """Whether a repeated warm-up pass has given another loss, other statistics or buffers."""
        return self._probes.extras_may_differ

    @property
    def have_extras_repeated(self) -> bool:
        """Whether the warm-up has shown that the loss and the buffers follow from the batch."""
        return self._probes.have_extras_repeated

    def before_answer(self, done: Done, step: int) -> None:
        """The host would blame the machine for any digest but that of the latest commit."""
        if isinstance(done, Done.Computed | Done.Digest) and self._known.digest is not None:
            self._stray_writes.check(self._known.digest, done.digest, step)

    def before_exchange(self, roster: Roster, *, is_first_step: bool) -> None:
        self._probes.crosscheck.roster = roster
        if self._comparison is not None and len(self._probes.crosscheck.peers) > 1:
            comparison, self._comparison = self._comparison, None
            comparison.run(is_first_step=is_first_step)

    def after_step(self, modes: list[bool], *, is_warmup: bool, has_committed: bool) -> None:
        if has_committed:
            self._body.after_commit(self._taking_long)
        self._body.after_step(modes, is_warmup=is_warmup)

    def after_body(self, undo: Callable[[], None]) -> None:
        """Call it inside `halting`. `undo` takes back the modes of a pass that is thrown away."""
        self._body.before_next_batch(undo)

    def expects(self, error: BaseException) -> bool:
        """Hands an error of the body's to the probe that has provoked it, if there is one."""
        errors = self._probes.provoked_errors
        if errors is None or not isinstance(error, Exception):
            return False
        errors.append(error)
        return True

    def after_failed_update(self, error: Exception) -> None:
        if isinstance(error, BadInputError):
            restart_if_flipped(self._known.state, self._probes.crosscheck)

    def close(self) -> None:
        """Removes the hooks of the pass in progress."""
        self._body.close()
