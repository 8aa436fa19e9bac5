# A pre-emption waits for a hung disk

Id: 9c8-closing-core-1. The independent test of the core found it.

**How it showed.** One of three workers had a disk that had hung for nine steps. After SIGTERM to every process, the job exited 1 after 131 s without its last step.

**Cause.** A save avoids workers that are quarantined or leaving. When all were leaving, it took all.

**Fix.** It gives up its wishes one at a time, the mildest first. A second copy prefers a worker that leaves to one whose disk hangs.

**Test.** `a_stop_avoids_a_hung_disk_although_every_host_is_leaving`.

**Cost, and what stays.** Nothing. A hang that the leader does not know of yet still costs a minute.
