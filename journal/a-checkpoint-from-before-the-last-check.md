# A checkpoint from before the last check

## The problem

One of three workers scaled its gradient by 1.5 from step 121 on. A sample caught it after step 748, and the runbook said to rewind.
Only checkpoints 600 and 700 were left: retention covers 200 steps by default, and samples are 500 to 2,000 steps apart.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Keep enough checkpoints for 2,000 steps | 20 of 6 TB in place of 2 | Rejected |
| Sample every 200 steps | 0.5 to 2% of the run's time, against 0.2% | Rejected |
| Keep one for each worker's last check | Up to one for each group | Rejected. Samples check all groups in one step, so these are nearly always the same. |
| Keep the newest from before the oldest last check | One more checkpoint | Chosen |

The catalog learns that step when a check closes, which is the only time that it advances. A catch pins the checkpoint, because the faulty worker then loses its slot, and the step would advance at once.

## Before the first sample

No checkpoint is known to be clean then. An early first sample would give one, but costs every short run an extra pass. So the run keeps its oldest checkpoint, which has the fewest unchecked steps, and may still hold errors.
Checkpoints before step 100 are left out, so that a short trial run keeps only `keep_last_checkpoints`. That number is a judgement, and is the default interval between checkpoints.

A group that is out for long holds the step back, so the checkpoint may be older than another group's catch would need.
