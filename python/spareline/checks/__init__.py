"""Refuses scripts that would run without an error here, but train differently from plain PyTorch.

- `observer` is what the loop sees. It hands each event to the checks that need it.
- `requests` says which extra passes a check may ask for.
- `warmup`, `probes`, `world_probes` and `doubling` test the body in passes that are thrown away.
  `verdicts` and `repeat` run those passes once for the whole job, and again for other `inputs`.
- `body`, `gradient_edits`, `stray_writes` and `unsaved_tensors` watch the passes that train.
  `gradient_access` tells which gradients the script holds.
- `unsaved_variables` watches the script's variables. `syntax`, `scopes`, `variables`, `flows`,
  `order`, `stops`, `first_batch` and `saved_values` read the source for it.

A check steers the loop only by raising, or by returning a `PassRequest`. It knows nothing of
`training`. The checks are frozen: fix their bugs, but add no guesses about ever rarer scripts.
"""
