# Upgrading a stopped run

2027-01-01

**The problem.** The log's format went from version 1 to 15 in one round, and a coordinator refuses a log of another version. Its hint was to
start a new run from the store. That keeps the weights, but counts steps and data from the start again, so it is no way to take a fix in the fourth week of a run.

| Option | Verdict |
|---|---|
| Encode the whole log with the names of its fields | Not built. Coordinators compact at different entries. If a release applied an old entry differently, they would come to different states. |
| A converter for each pair of formats | Not built. Every release would keep every earlier type. |
| A command that exports a stopped coordinator's folder | Not built. The commit index on disk may be behind, so it could not tell which entries count. |
| **The coordinator writes its state when it exits** | Chosen. |

A coordinator that gets SIGTERM after its run has ended writes the result of its whole log as CBOR, with its Raft state. The next start removes that file
before it writes anything, so the file is never older than the log. It is used only if the log is missing or has another format. The run keeps its id,
its terms and its log indexes, so the hosts' and the store's evidence of commits still fits, and the rejoin gate works as after any restart.

**Two things were in the way.** `spareline run` ended its coordinators with SIGKILL, so they wrote nothing. And a leader handed over even when its run had
ended, which costs up to two seconds when all three exit together, and lets a successor append entries that nobody commits.

**What holds it.** One test stamps three real logs with an old version, resumes the run and audits it. Another rebuilds a file that was kept
from each release, and fails when a field is added without a default. No release has been upgraded from yet, since this is the first.
