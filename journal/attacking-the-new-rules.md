# Attacking the new rules

2027-01-01

**Problem.** The rules of [only retention deletes](only-retention-deletes.md) and [check, then commit](check-then-commit.md) were
tested by those who wrote them, and several wrong answers had been listed as known issues. Somebody who had written none of them
read each rule, and looked for a state that it had not been written for.

## What broke

| Counterexample | Cause | Rule now |
|---|---|---|
| After a divergence, `export` from the store gave the old weights. | The store's record had only rewinds. | The record has each divergence, with its log entry. |
| With a damaged record, `export` gave abandoned weights. | An unreadable record counted as an empty one. | The command asks for a step. |
| A second `rewind` to the same step exited 0 and did nothing. | A repeat is recognized by the count of earlier rewinds, and the command took that count from a coordinator that was behind. | It asks only a leader. |
| A run that had ended took a rewind to a checkpoint that was gone. One that was resumed without hosts did not even warn. | The leader and the command had different ideas of "ended". | If no host runs, the command reads every shard or refuses. |
| After `stop` and `resume`, a drain gave away the last copy of a shard. A run that ended without a save gave away its sums. | The end of a run dismisses every host, which looked like a finished drain. | The drain of a dismissed host asks what needs its disk, as any other does. |
| `drain --wait` never ended if the host restarted. | A restart cancels a drain. | The command repeats it. |
| A drain took the last copy of a sum that the second newest checkpoint needs. | Only the newest was considered. | See below. |
| A group that died late in the check of its batch cost a third pass. | Its eviction ended the check, which restarted the checkers. | A check goes on for as long as its checker does. |
| Holders that were a few seconds late let a replay compute the last step again, to other weights than hosts had applied. | A first replay hardly waited, because a digest checks its result. The last step has none. | With `stored_sums = "sync"` every step waits two minutes for absent hosts. Otherwise the last step waits ten seconds: two minutes made the death of a lone group cost that long, and failed a test. |
| Two versions of the settings were logged out of order. | A version was replaced only by one for the same step. | A version replaces all that no update has used. |
| An upload that failed now and then halted the run. | Two equal gaps counted as a schedule. | Only the shortest gap so far does. |

Most of these need the real commands, which the simulator does not run.

A clean stop sometimes warned that no host could save. The commit that pauses a run leaves no participants, and no host has reported
that step yet. The first host to report then wrote its whole slice alone. A paused run now saves once the step's digests are logged.

## Choices

These were reasoned, and only the chosen one was built.

| Marking diverged checkpoints in the store | Verdict |
|---|---|
| List their steps in the record | The list changes with every expiry, and a step may be saved again afterwards. |
| Rewrite their manifests | Files would no longer be immutable. |
| **Record the step and the log entry of the divergence** | Chosen. A manifest names its entry already, so one that is older and not before that step has the old weights. |

| Sums from before the newest checkpoint, in a drain | Verdict |
|---|---|
| Always wait for two saves | Every drain would cost two checkpoints, and none could end while the run is held. |
| Copy them | After a few steps they are larger than a checkpoint. |
| **Wait for a second save only if the host has a last copy** | Chosen. One host of a pair goes after one save, as before. |

Our first version counted the sums of a drained host that had come back with an empty disk, until it listed that disk. The simulator's
checker, which now demands these sums too, showed that in 6 of 6,000 seeds.

| A rewind without hosts | Verdict |
|---|---|
| Keep it pending in the log until hosts have read the target | `export` would give the abandoned weights meanwhile, and a refusal would come days after the command. |
| Always refuse it unless the store has the target | A run without a store whose update keeps failing would have no way back. |
| **Refuse it unless the command can read the target, or the operator passes `--unverified`** | Chosen. |

A run that stops at the very step of a diverged checkpoint still cannot save. Replacing that checkpoint would delete confirmed weights, and
training one step further is not possible after a script's last step. It exits 1, and now says why.

## What held

The cases of the earlier review were run again on real processes, and none lost a file, a pin or a step. With steps of 16 s, a hang and a bad
batch in one step now leave 34 s between two commits, where they left 48 s.

We also read every line that this work had removed from a test or a checker. One test of kills had come to accept a torn shard beside
the sound one, and demands again that there is none.
