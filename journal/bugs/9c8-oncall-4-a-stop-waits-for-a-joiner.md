# A stop waits for a lone group's joiner

Ids: 9c8-oncall-4. It was found by the independent test of [another fix](9c8-K50-no-group-joins-a-lone-one.md).

**How it showed.** On a narrow link in the simulator, a stop waited for a step that the lone group held back for minutes.

**Cause.** That wait may double five times, and only a SIGTERM to the host itself shortened it.

**Fix.** The round says whether a hold or a stop waits for its step. The wait then has its first length.

**Tests.** `a_hold_or_a_stop_does_not_wait_longer_for_a_group_that_joins_on_a_narrow_link`.

**Cost.** One more field in each round's message.
