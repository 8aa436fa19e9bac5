# The promises, settled

An audit at commit 9c8651d9 found 36 places where the documents contradicted the code or each other (C), and 23 where they promised less than the project had set out to (W).
This page says what became of each. It comes from reading, and no test was run for it.

*Fixed*: the code has changed. *Reworded*: only the documents have. *Restored*: the stronger promise holds again. *Open*: the code still falls short.

## Contradictions

| Id | What it was | Now | Fix, attempt or proof |
|---|---|---|---|
| C1 | Work after a step was dropped in silence after two handovers | Open, narrowed | It can still be lost, but [the job then fails and names the step](9c8-K7-a-late-owner-never-wakes.md). |
| C2 | No page named the limit of 10,000 stored gradients | Reworded | [The limit stays](9c8-data-12-a-long-replay-lacks-samples.md). |
| C3 | "Run five" coordinators, but `spareline run` starts three | Reworded | Five are for a cluster. |
| C4 | A small Slurm job gets fewer than five for good | Open | The manual now says so. No attempt yet. |
| C5 | `min_groups` is 1 by default, although 2 is advised | Open | The key's description has the advice. [Why a cut-off group can still train alone](a-cut-off-group-outlasts-a-late-one.md). |
| C6 | `groups` has two defaults | Reworded | Both are given. |
| C7 | `relays` does nothing for groups of one worker | Reworded | The manual says so. |
| C8 | A sample could be 200,000 steps away | Fixed | [At most 2,000](checks-that-were-given-up-for-speed.md), unless a stream seeks slowly. |
| C9 | The chart's `notice_s` is not its grace period | Fixed | [It is by default](9c8-C9-a-drain-wastes-the-grace-period.md). |
| C10 | `helm uninstall` saves to a store that the default chart lacks | Reworded | The manual says to set one. |
| C11 | "No known bug gives a wrong result" | Reworded | The claim is gone, and [those bugs are listed](../../docs/KNOWN-ISSUES.md). |
| C12 | A shared failure skipped sound batches | Fixed | [A skip needs other batches that work](trouble-in-every-group-costs-sound-batches.md). W19 has the rest. |
| C13 | Timeouts were said to cost only throughput | Reworded | Some also time a skip or a rollback. [A long batch is now trained](a-long-batch-is-skipped.md). |
| C14 | A stream's outage halted the run | Fixed | [It waits](an-outage-of-a-stream-halts-the-run.md). A restart of all workers in an outage is another bug, and open. |
| C15 | One faulty machine halted a replay | Fixed, with limits | [Another one recomputes the batch](one-faulty-machine-halts-a-replay.md). |
| C16 | Does an exception in every pass skip or halt? | Fixed | [It skips nothing](trouble-in-every-group-costs-sound-batches.md), and halts. |
| C17 | "Waiting is always safe", but a rollback comes by itself | Reworded | The runbook names it, and [`hold`](../rolling-back.md). |
| C18 | A majority of the coordinators does not always resume | Open | [Proof that no rule is safe](a-bare-majority-does-not-resume.md). The pages now agree. |
| C19 | A full kill could roll back the last step | Fixed | [A commit waits for its gradient's sync](9c8-K1-a-power-cut-gives-up-a-committed-step.md). |
| C20 | The code after the loop also ran at a stop | Reworded | That is the end of an endless run. SIGTERM no longer runs it. |
| C21 | Three answers to who runs that code | Reworded | The workers that have the final weights, or a trainer's main group. |
| C22 | One main process, but two may be at work | Reworded | [Proof](faulty-arithmetic-that-stays.md#code-after-a-step-runs-twice-at-once-k98). |
| C23 | A late main group's work was lost | Fixed | [It is handed over](9c8-K7-a-late-owner-never-wakes.md). C1 has the rest. |
| C24 | Some writes to `grad` were not refused | Open, narrowed | [Five more kinds are](five-ways-to-clip-a-groups-gradient.md). Some clipping that the warm-up does not reach is missed. |
| C25 | Three kinds of object in a batch are not copied | Reworded | [Why](../a-private-batch.md). `batch-writes` only warns. |
| C26 | A new batch size can be missed | Open | [The cause](a-changed-first-batch-keeps-hosts-out.md). No attempt yet. |
| C27 | A balanced run can depend on faults | Open, narrowed | [Exact kernels find a small term](9c8-K26-a-small-term-for-each-pass.md). Noisy kernels and buffers stay. |
| C28 | A wrong sign commits | Open, narrowed | [A sample catches it](9c8-K16-a-check-misses-a-wrong-sign.md). Between samples: [a failed attempt and a proof](faulty-arithmetic-that-stays.md). |
| C29 | SIGTERM can redo an exchange, and a drain costs a group a step | Open | [A bound for the drain](9c8-K60-passes-that-leave-no-room.md). No attempt yet for [steps of over 24 s](../returns-beside-the-pass.md). |
| C30 | Workers that start first can exit | Open | [Only if the new leader had not noted the stop](9c8-K57-workers-that-start-first.md). |
| C31 | SIGTERM gives up a needed disk after ten seconds | Fixed | [It follows `notice_s`](9c8-C31-a-sigterm-gives-up-a-disk-too-soon.md). |
| C32 | Where a checkpoint's two copies are | Reworded | [A lone worker now saves through the store](9c8-K70-a-run-trains-on-without-a-checkpoint.md). |
| C33 | `--from-store` refuses the changes that it was advised for | Reworded | The advice names the flag and the check. |
| C34 | The guarantee left out `stored_sums = "off"` | Reworded | It names that value. |
| C35 | Untested versions were listed as working | Reworded | They are marked as untested. |
| C36 | A row of the table of checks had three cells | Reworded | It has two. |

## Weakened promises

| Id | What it was | Now | Fix, attempt or proof |
|---|---|---|---|
| W1 | Step numbers are reused if too many disks go back | Open, narrowed | [The store shows all but 5 s](9c8-K10-a-clone-deletes-the-originals-checkpoints.md). [Proof for the rest](faulty-arithmetic-that-stays.md#more-old-disks-than-tolerated-k9). |
| W2 | A replay holds only if the script follows rules | Open | [Proof](faulty-arithmetic-that-stays.md#state-that-a-new-process-lacks-k23). |
| W3 | A subtly wrong gradient commits | Open, narrowed | [More samples and an exact exchange](checks-that-were-given-up-for-speed.md). [Attempts and proofs](faulty-arithmetic-that-stays.md). |
| W4 | A power cut gave up committed steps | Restored by default | [The last step](9c8-K1-a-power-cut-gives-up-a-committed-step.md), and [full disks](9c8-K2-steps-commit-without-a-sum.md). [A lone group that loses its machine](9c8-core-3-durable-steps-are-lost-with-one-domain.md) on a narrow link is open. |
| W5 | A pause can end in a rollback | Open, narrowed | [Holders get 15 minutes](some-holders-got-two-minutes-to-boot.md). |
| W6 | A bare majority does not resume | Open | [Proof](a-bare-majority-does-not-resume.md). |
| W7 | Two copies may share a machine or a rank | Open, narrowed | [No save or stop confirms a fragile checkpoint](9c8-record-3-a-save-and-a-stop-confirm-one-copy.md). A cluster of one machine has no second. |
| W8 | A restore takes the newest checkpoint that it can read | Open, by design | [It waits as long as the longer replay would take](../choosing-a-restore.md). |
| W9 | Checkpoints had no deadline | Restored in part | [Saves have one](9c8-K70-a-run-trains-on-without-a-checkpoint.md). Uploads, and a worker with no peer or store, are open. |
| W10 | One failure can cost over 30 s | Open | [Lower bounds](9c8-K60-passes-that-leave-no-room.md), and [a failed attempt for slow links](a-return-over-a-slow-link-is-late.md). |
| W11 | A trainer's hang held all groups for 30 minutes | Restored in part | [A hung save is left behind](9c8-K44-a-hung-save-holds-all-groups.md). Its repeat, the last step and two other cases are open. |
| W12 | One crashing batch caused a restore | Restored in part | [It is withheld](a-stand-ins-crash-counts-against-its-own-batch.md). [SIGKILL](a-killed-batch-loops-a-constant-run.md) can still cost one. |
| W13 | A spare may never rejoin | Open, narrowed | [Slow links are fixed](9c8-K50-no-group-joins-a-lone-one.md). [A cut-off group](a-cut-off-group-outlasts-a-late-one.md) and a fatal batch without a spare stay. |
| W14 | Some faults cost hours | Open, narrowed | [Elections no longer prolong the wait for workers](9c8-K54-a-new-leader-begins-the-wait-anew.md), and see C14 and C15. [Some halts stay](../limits-that-stay.md). |
| W15 | The run waits for steps that it could train again | Open, by design | [It recomputes first, and waits only if the bits differ](../rolling-back.md). The wait for an absent store stays. |
| W16 | An old disk was only promised not to vote | Open | [A save ignores an unconfirmed status](a-save-believes-a-stale-coordinator.md). No attempt yet for a running machine that is set back. |
| W17 | An export can have abandoned weights | Open, narrowed | [`rewind` fails until the store knows](9c8-K25-a-rewind-exits-0-before-the-store-knows.md). |
| W18 | Work after a step can run twice or be lost | Open, narrowed | [A loss fails the job](9c8-K7-a-late-owner-never-wakes.md). [Proof for twice](faulty-arithmetic-that-stays.md#code-after-a-step-runs-twice-at-once-k98). [An evaluation gets three tries](../sharing-an-evaluation.md), and meters still begin anew. |
| W19 | Faults left samples untrained, and change the weights | Restored in part | [Epochs are made up](a-fault-leaves-the-last-samples-untrained.md). Rare skips of sound batches are open. The default batch is still elastic. |
| W20 | Rot, a clone or a SIGTERM could lose confirmed data | Restored in part | [Rot is found](9c8-K11-the-scrub-reads-the-page-cache.md). [A resting run's clone](9c8-K10-a-clone-deletes-the-originals-checkpoints.md) is open. |
| W21 | A resync can stall the other groups | Open | [The transfer on GPUs is by design](../rejoining-in-one-round.md). No attempt yet to predict a slow one. |
| W22 | The full scale is only projected | Open | [Scripted workers have run it](../the-real-shape.md). No attempt yet on two GPUs or a cloud's store. |
| W23 | A Slurm job fails with its batch node | Open | [A requeue failed, and a dependent job is the remedy](../keeping-a-machine-out.md). No attempt yet for the shared file system. |
