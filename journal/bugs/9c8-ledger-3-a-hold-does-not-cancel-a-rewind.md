# `hold` does not cancel a rewind that is still waiting

Ids: 9c8-ledger-3. Found by the independent test of the core.

**How it showed.** A rewind waited for its target to download, and the operator cancelled it with `hold`, as the runbook says. It was logged all the same, once even after a `resume` and 80 more steps.

**Cause.** The leader refused it as overtaken, and the client gave it anew, as it does with any command.

**Fix.** A rewind counts as given at the status from which its command set out, and is never given anew.

**Test.** `a_hold_cancels_a_rewind_that_waits_for_its_target`.

**Cost.** A rewind that races with another operator's command must be typed again.
