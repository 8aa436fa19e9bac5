# Another user makes a folder again that was cleaned away

Ids: security-a8.

**How it showed.** A launcher's `--dir` lay below a sticky public folder and its logs elsewhere, as under the Slurm script. The folder was removed during the run, as an epilog or a cleaner
of `/var/tmp` may do. Another user made it again, and the next host to restart imported that user's `sitecustomize`.

**Cause.** The [earlier fix](another-user-swaps-a-hosts-folder.md) took a sticky parent for safe, and put the folder's plain name on `PYTHONPATH`. Before a start it checked only the log's path.

**Fix.** The launcher names the folder by its descriptor wherever others may write to a parent. That also covers the Python processes that a running host starts.

**Tests.** `a_pinned_folder_cannot_be_made_again`.

**Cost.** Below `/tmp` or `/var/tmp`, a host in a PID namespace of its own no longer finds the launcher's `sitecustomize`, and must import `spareline` before it makes a process group.

**Attack.** The module no longer runs in the case above. A second reader saw the test fail without the fix, and found no way around the descriptor by reading.
In [a rootless container](a-rootless-container-takes-a-stranger-for-root.md) the check of owners before it could be passed, which is fixed.
