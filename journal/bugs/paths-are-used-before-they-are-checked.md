# Paths are used before they are checked

Ids: security-a12, folders-d1, folders-d2.

**How it showed.** Another user had prepared the Slurm script's `RUN_DIR` below a public folder. Bash took the file `initialized` for arithmetic, and ran the command in it as the job's owner (security-a12).
A node obeyed another user's `--config`, which names the store, and a host uploaded its shards to a store that another user had made again after it was removed (folders-d1).
A check passed a path that was missing, so another user could put it there between the check and the read (folders-d2, found by reading).

**Cause.** Each earlier fix checked the paths of its own case, and nobody had listed them all.

**Fix.** Every path is now in this table. The functions are in `node/src/ownership.rs`, and all follow a path by one rule.

| Path | Check |
|---|---|
| A node's data folder, and that of `spareline run`, with all files in them | `private_folder`; `read_checked` for what is read before that |
| Folders of shards and sums that are made again; a host's notes in Python | `remake_folder`; `host_file` |
| A launcher's `--dir`, with Lightning's lock and the nameless copy of the initial state | `own_folder` |
| The folder on `PYTHONPATH` | `pinned_folder`, which now also closes the very folder that it has opened |
| A launcher's `logs` and `history`, with reports and the script's record | `own_folder`, `check_not_public`; `claim_file` for stdout and stderr before each start |
| A node's `--history` | `check_path`, `make_folder`, `claim_file` |
| Credentials; `--config` of a coordinator, a host or a launcher | `read_checked`, which judges the file that it has opened |
| The store | `check_path` when a run begins; `existing_path` when a host opens it, and before and after each upload makes its file |
| `RUN_DIR`, with `run.toml`, `initialized`, `env`, `credentials`, `logs`, `history` and `coordinators` | `check_shared_folder`, through the hidden command `spareline check-path`; the script then makes nothing that everyone may write to |
| `--dir` of `drill` and `demo`; that of `bench` | `remake_folder`; `existing_path` |
| Temporary folders of drills and benchmarks | Random names, made exclusively |
| The torchtitan example's tokenizer in `/tmp` | Mode 0700, and its owner |
| The script, the interpreter, a trainer's output folder, `--from-store`, and the files of `status`, `checkpoint`, `audit`, `plan` and `spareline.convert` | None. The user names them, and they may be a colleague's. SECURITY.md says so |

`write_atomically` no longer writes through a link, and `initialized` must be 1, 3 or 5. The Kubernetes manifests name only a pod's own volumes.

**Tests.** `test_a_job_uses_nothing_that_another_user_has_prepared`, `test_no_node_obeys_a_folder_of_another_user`, `test_a_launcher_refuses_logs_to_which_everyone_can_add`, `test_a_host_keeps_no_note_in_a_folder_of_another_user`,
`nobody_opens_a_store_that_another_user_has_made_again`, `a_file_is_judged_as_it_was_opened`, `a_file_is_not_written_through_a_link`, `an_open_folder_is_not_pinned_as_it_is`.

**Cost.** Below a public folder such as `/scratch`, a node refuses a colleague's `run.toml`, as it did their credentials. Each upload to a folder takes a few more `stat` calls.

**Attack.** A second reader found that the first form of the Slurm script's check passed a folder that was away for a moment, and a public `logs`. Both are mended.
With two users who are not root, the planted command ran and the shards reached the stranger's store before the fix, and neither did after it. The Slurm script trained in a colleague's project folder of mode 2775, at the first start and again, in a home folder under umask 000, below a sticky public folder, and in a volume of mode 0777. No NFS mount was tried.

Another second reader then attacked the whole fix, and **broke it**: see [a folder of mode 0777 passes for a volume](a-folder-of-mode-0777-passes-for-a-volume.md), which also closes the two windows that this fix had left.
These setups worked with users who are not root, before that change and after it: the Slurm script in a closed home under umask 000, in a project folder under umask 002, and below a sticky public folder, where a stranger could then read no shard and write to nothing;
`--config` from a pipe and from a process substitution; `--history /dev/stdout`; and a coordinator of uid 65532 with imitations of the kubelet's ConfigMap and Secret links, on volumes of mode 0777, 2775 and 3777.
The README's `demo` and `run` passed under umask 000, as root. An S3 store and a store that is away for a while were only read: the first has no path to check, and the second fails one job and is checked anew for the next. No real Kubernetes was tried.
