# A late or repeated command undoes a later one

Ids: promises-2, promises-3, CONTROL-3, known-1.

**How it showed.** An `unpin` was held up in the network, or lost its reply and was sent again. A later `pin` exited 0, the copy arrived, and
retention deleted the checkpoint. `hold`, `resume`, `stop` and `resize` could be undone in the same way.

**Cause.** Only a rewind said what its sender had seen. The leader obeyed any other command whenever it arrived.

**Fix.** Every copy of a command carries the end of the log from the first confirmed status that its client read. The log records each command with its answer,
also one that is refused or changes nothing, and the run state keeps the last 4,096. A copy gets the answer of an equal command that was logged since, and
changes nothing. It is refused if a command about the same thing was obeyed since, and so is a `resume` if the run has ended since. A client that still waits then gives it anew, which is
safe because no earlier copy can take effect any more. Commands need no random identity: two equal ones that overlap count as one, so any number of them get through
at once. The rewind's count of earlier rewinds is gone. `accept-loss` is not covered, because it is given when there is no log to order it in.

**Tests.** `a_late_or_repeated_command_does_not_undo_a_later_one` and `a_command_that_was_refused_does_not_take_effect_later` in the simulator, and `run_state/tests/commands.rs`.
In every seed the simulator now delivers stray copies of answered commands and of their opposites, and a sabotage test shows that it notices them. Its checker no longer
accepts either order of a pin and an unpin that wait together.

**Cost.** The protocol and the log's format change. A refusal takes a log entry. A command that races with a contrary one takes another round trip.

**Attack.** Every passing refusal was traced, and no other is logged. A command that is given anew cannot take effect twice, since an equal command is looked for first. It can undo one that was confirmed while its client still waited, as
either order is then right. That was wrong for a launcher's announcement, which [took back a stop](a-starting-job-takes-back-a-stop.md). A late rewind still took effect after a confirmed `hold` or `stop`, and a late `forget-store` after a pin (commands-a2).
Both are now refused, and `a_late_command_does_not_discard_what_a_later_one_has_kept` failed before. The assertions about repeated rewinds are back, in `a_rewind_is_made_once_and_not_after_another_that_its_sender_had_not_seen`.
The changed order in `refusals.rs` has the same three answers, of which one now waits for its log entry. `accept-loss` was only read, and is still not fenced.

`accept-loss` has since been [fenced too](a-late-accept-loss-accepts-a-later-loss.md).
