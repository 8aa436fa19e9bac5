# Histories, logs and a file system that stalls

2027-01-08

**The problem.** The Slurm script gave the shared folder to `spareline launch --record`. With only that folder frozen for 40 s, all three hosts
were `down`, at most one step committed where 330 were due, and the run began a restore. A host writes its history on the thread that sends its
heartbeats. The history also grew by 0.3 KB a step without end, which is 5 TB for 27,648 hosts and 725,000 steps.

## Options

1. **A bounded queue and a writing thread in each node.** An event would no longer be in the file before the vote that depends on it, which
   the audit needs after a SIGKILL. Waiting a few milliseconds for the write, and giving up only then, breaks that on a loaded machine and adds two
   wake-ups to each step. Neither helps the logs: a host's stderr was a file in the same folder, so any `print` would have stalled the step.
2. **Pipes to the launcher.** A host would then wait for a launcher that waits for the file system.
3. **Hosts write under `--dir`, and the launcher copies.** One mechanism for histories and logs, and the history's rule stays. We built this.

With the folder frozen in the same way, 319 steps committed in 38 s, and nobody was evicted.
The launcher copies only if the two folders are on different file systems, since a stall of one file system reaches the host's shards anyway.
The copy trails by up to a second. If the machine dies, that end stays on its disk, and its next launcher copies it.

## The bound

Rotating would keep the newest events. But only the audit reads a history, and it replays from the beginning. So a full history ends with
`truncated`, and the audit refuses it instead of reporting promises as broken. A launcher's default is 16 MiB, about 50,000 steps; other nodes get 1 GiB.

The launcher used to read a host's history, to learn whether it had joined late. With histories off, such a host could have halted the run alone.
That fact is now a file of its own in the host's folder.

## What is left

Under Slurm the coordinators' logs are on the shared file system, because the next job may get other nodes. No step commits while it stalls.
A log on local disks would have to be copied out at every commit to keep what was confirmed, which is the same wait.
