# The checkers excused what a user would call a fault

Ids: none. These excuses had been added after failures, and were wider than their reasons.

| Excuse | Now |
|---|---|
| A leader that had just started could restore beside a live copy. | Gone, with [its bug](a-restore-beside-a-live-copy.md). |
| An election excused a replay past a checkpoint for 4 s and the time to fetch it. | One second and that time. |
| A host that was sent away excused the blame of any host. | Only its own. |
| One bad batch or arithmetic fault excused every later halt for bad data. | The step in flight must have a bad batch, or the fault must have lasted into that step or the one before. |
| In CI, the audit from outside only printed a needless restore, a group that never returns, checkpoints that have stopped and a drain that costs a step. | It fails for each. A busy machine gets twice the time for the second and third, and the last is judged only if no host was evicted. |

The excuses for a late unpin, a lost `run.stop()`, a rewind beside a host that is forced out and a checkpoint with one copy had already gone with their bugs.

**Tests.** 8,000 new seeds passed. On an overloaded machine, none of the audit's 244 cases had one of its four findings.

**Cost.** None.

**Attack.** None yet.
