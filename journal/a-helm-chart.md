# A Helm chart, and a keeper beside it

**Problem.** The fixed manifests trained on real pods, but were hard to live with. With one node dead, the disruption budget refused every drain, and the
StatefulSets never replaced that node's pods. After `spareline stop` the hosts crash-looped and kept their resources. No pod could give a command.
A new image could not be applied, because the Job that began the run was immutable and must not be deleted. A replaced Secret paused the run.

**The hosts' workload.** We built only the last option. The others were judged from Kubernetes' documented behaviour, and not measured.

| Option | Gains | Why not |
|---|---|---|
| A Deployment | Replaces a dead node's pods | No volume follows a pod, so shards and stored sums go with it. It never completes. |
| An indexed Job | Also completes, and frees the GPUs | The same loss of volumes. A launcher that hands over exits with 0, which can complete its index for good. Telling a halt from a crash takes a failure policy, and with one a dead node's pods are not replaced. |
| A StatefulSet, and a keeper | Keeps names and volumes | Chosen. It costs a script, and the right to delete pods in the namespace. |

**What each part gains.**

- `minAvailable` in both budgets lets a drain pass a dead node, with or without the keeper.
- The keeper deletes a pod by force only after its grace period, when a live kubelet would have killed it. Deleting sooner could cut a hand-over short.
- Our first idea was to remove the hosts whenever the status says `stopped`. That is wrong twice: a pre-empted run is stopped and needs new hosts, and the code
  after the loop runs in a stopped run. So the keeper waits until every launcher has exited twice. That repeats none of the rules for what a restart resumes.
- The chart renders no `replicas` for the hosts. With two writers of that field, a server-side apply would report a conflict.
- A `post-install` hook could begin the run, but tools that only render a chart run such hooks at every sync. A Job that is rendered only at the install
  comes back with a rollback. An annotation that the chart does not render survives both.
- A rolling update to another protocol version cannot finish, so outdated pods of an ended run go together. The new keeper cannot ask the old
  coordinators, so the old one leaves a note that the run has ended. New credentials have the same effect, so the test on real pods changes those.

**The test cluster.** Building an image took a base system and an image builder. An empty image, with the machine's `/usr` and the checkout mounted, needs
neither, and the run trains under a minute after the start. A node is killed and not only cut off: its volumes are plain folders, and a coordinator that
lived on would keep its lock on them.
