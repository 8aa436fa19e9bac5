# Under Slurm, one node or one file system stops the job

Ids: 9c8-K55, which is open. It was a known issue. These options were only reasoned about: none was built or run on Slurm, and no test shows the bug.

| Part | Option | What stands against it |
|---|---|---|
| The batch script's node | The script submits its own `afternotok` job. | That job also starts after `scancel --signal KILL`, and the script cannot repeat the options that `sbatch` was given. |
| The same | A small dependent job calls `scontrol requeue` if the first has lost that node. | It keeps the options, and is the one to try. But it must get a node before Slurm forgets the first job, which is five minutes by default. |
| A stall of the shared file system | Keep the coordinators' logs on their nodes' disks. | The next job may get none of those nodes, and would have lost committed steps. |
| A coordinator's node | Start it again on another node, from its shared folder. | The old process may only be cut off, and two that vote under one name break Raft. Only the file system's lock would keep them apart. |

[The remedies](../keeping-a-machine-out.md) remain a dependent job of the operator's own, and a requeue.
