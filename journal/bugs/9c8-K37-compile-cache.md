# Workers without a launcher use another user's compile cache

Ids: 9c8-K37. A known issue, staged by the independent test of the guards.

**How it showed.** The workers trained with a `torchinductor_$USER` that belonged to `nobody`.

**Cause.** Only the launcher's `sitecustomize` checked it.

**Fix.** `import spareline` makes the same check, and takes back a choice that PyTorch has made already. The process locks the folder, which systemd's cleaner respects.

**Rejected.** A cache in the worker's own folder would be cold for each worker and run, and would not move the precompiled headers.

**Test.** `test_a_host_without_a_launcher_leaves_a_compile_cache_that_is_open_to_all`. The lock was not tried against systemd.

**Cost.** A descriptor or two.

**Still open.** Another cleaner can remove the folder during a job.
