"""Calls the script's `on_step`, and keeps a SIGTERM from leaving the state half updated."""

import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from traceback import walk_tb

from spareline._native import SparelineError, has_caught_sigterm
from spareline.data.microbatches import _pause_generators
from spareline.errors import GroupBroken, RunExit
from spareline.host import signals
from spareline.layout import local
from spareline.pytorch import torch_compat
from spareline.state.attributes import differences
from spareline.state.digest import of_tensors
from spareline.state.shard import Content
from spareline.state.state import State
from spareline.training.small_state import SmallState


class StepHook:
    def __init__(self, state: State) -> None:
        self._state = state
        #: Whether it may call collectives, so that one rank cannot call it again by itself.
        self.is_collective = False
        #: Called when this rank has left the hook, or with collectives, when all ranks have.
        self.on_left: Callable[[], None] = lambda: None
        #: Whether the latest call has asked for the main group, and so may have had work for that.
        self.has_asked = False
        #: The thread that is in the hook.
        self._thread: threading.Thread | None = None
        #: What it has raised after a SIGTERM. The loop raises that once the update is over.
        self.put_off: BaseException | None = None
        #: The parts of the state that any call has changed.
        self._ever_changed: set[str] = set()

    def call(self, on_step: Callable[[], object]) -> None:
        state = self._state
        extras, attributes = state.extras.read(), state.attributes.read()
        versions, of_buffers = state.versions(), self._buffer_versions()
        self.has_asked, self._thread, complete = False, threading.current_thread(), None

        def changed() -> set[str]:
            written = set(state.written_since(versions))
            written.update(name for name, _ in self._buffer_versions().items() - of_buffers.items())
            entries = _changed_entries(extras, state.extras.read(), written)
            return {*written, *entries, *differences(attributes, state.attributes.read())}

        try:
            with self._putting_off_exits():
                # This comes last, because the script's handler may run at any point before it.
                complete = self._prepare_to_complete(on_step)
                on_step()
        except (SparelineError, GroupBroken, RunExit):
            raise
        except BaseException as error:
            # A state that lacks a part of `on_step` must not be saved. No count shows a write
            # through `.data`, so an average is taken to change in every step.
            usual = self._ever_changed | {name for name, it in extras.items() if it.is_large}
            if not has_caught_sigterm():
                raise
            if not (_was_last_line(error) or usual <= changed() or (complete and complete())):
                raise
            self.put_off = self.put_off or error
        finally:
            self._thread = None
        if not self.is_collective:
            self.on_left()
        self._ever_changed |= changed()

    def _prepare_to_complete(self, on_step: Callable[[], object]) -> Callable[[], bool] | None:
        """After a SIGTERM, it may raise on a flag that the script's handler has set.

        The result calls it again without that flag, if the state can be put back as it is now.
        """
        if self.is_collective or not signals.flags:
            return None
        start, digest, resume = SmallState.of(self._state), self._digest(), _pause_generators()

        def complete() -> bool:
            with suppress(Exception, SystemExit, KeyboardInterrupt):
                start.put_into(self._state)
                if self._digest() == digest:
                    resume()
                    with signals.flags.hidden():
                        on_step()
                    return True
            return False

        return complete

    def _digest(self) -> tuple[int, str]:
        """Of the live state, which `State.digest` knows only once the update is over."""
        state, live = self._state, Content(dict(self._state.tensors))
        for extra in state.extras.read().values():
            live.update(extra)
        buffers = {f"live {k}": getattr(*place) for k, place in state.buffers.places.items()}
        live.tensors |= {k: it for k, it in buffers.items() if it is not None}
        return of_tensors(live.tensors), repr((live.values, state.attributes.read()))

    def note_question(self) -> bool:
        """The script asks for the main group. Returns whether that is the hook's first question."""
        is_first = self._thread is threading.current_thread() and not self.has_asked
        self.has_asked |= is_first
        return is_first

    def _buffer_versions(self) -> dict[str, int]:
        live = {k: getattr(*place) for k, place in self._state.buffers.places.items()}
        live = {k: it for k, it in live.items() if it is not None and not it.is_inference()}
        counts = torch_compat.count_all_writes(live.values())
        return dict(zip(live, counts, strict=True))

    @contextmanager
    def _putting_off_exits(self) -> Iterator[None]:
        """After a SIGTERM, `sys.exit` returns, so that the rest of the update takes place."""
        exit_now = sys.exit

        def exit_later(status: str | int | None = None, /) -> None:
            is_ours = self._thread is threading.current_thread()
            if not (is_ours and has_caught_sigterm()) or sys.exception() is not None:
                exit_now(status)
            self.put_off = self.put_off or SystemExit(status)

        vars(sys)["exit"] = exit_later
        try:
            yield
        finally:
            sys.exit = exit_now


def _changed_entries(
    before: Mapping[str, Content], after: Mapping[str, Content], written: set[str]
) -> Iterator[str]:
    for name, now in after.items():
        then = before[name]
        is_other = not now.is_large and (now.values, _places(now)) != (then.values, _places(then))
        if is_other or not written.isdisjoint(now.tensors):
            yield name
        for path, node in now.values.items():
            if isinstance(node, dict) and isinstance(old := then.values[path], dict):
                items, earlier = node.get("dict", {}).items(), old.get("dict", {})
                yield from (f"{path}.{k}" for k, v in items if earlier.get(k) != v)


def _places(content: Content) -> list[int]:
    return [local(it).data_ptr() for it in content.tensors.values()]


def _was_last_line(error: BaseException) -> bool:
    """Whether no function between `on_step` and the `raise` had a line left."""
    return all(
        line >= max(each or 0 for *_, each in frame.f_code.co_lines())
        for frame, line in walk_tb(error.__traceback__)
        if frame.f_code is not StepHook.call.__code__
    )
