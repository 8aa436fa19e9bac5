# A stranger prepares PyTorch's compile cache

Ids: sec-f14.

**How it showed.** A second user compiled a function into `/tmp/torchinductor_OWNER`, and added a command to the generated module.
The owner then trained `examples/gpt.py`, with one more line that compiled the same function, under the Slurm script and a umask of 022.
The command ran as the owner, with no warning. Neither user was root.

**Cause.** PyTorch names its cache after the user, puts it in the temporary folder, and does not look at its owner. That is so without Spareline too.
The launchers check only their own folders, and leave `TMPDIR` as it is. So the outcome is that of [security-3](another-user-prepares-a-hosts-folder.md), by a path that no document named.
In a trace of the unchanged example, which does not compile, PyTorch made that folder and opened nothing in it.

**Fix.** When `tempfile` chooses its folder, the launchers' `sitecustomize` makes that cache in it with mode 0700, which takes its name. If it is another user's or open to all, the process gets a new private `TMPDIR`.
A refusal would have let a stranger stop a run. `TORCHINDUCTOR_CACHE_DIR` alone would leave the precompiled headers in `/tmp`.

**Tests.** `test_no_host_gets_a_compile_cache_that_a_stranger_has_made`. To be fast, it follows PyTorch's rule for the folder's name and compiles nothing.
As an expected failure it had asked the host's shell for the folder, and it now asks Python, as PyTorch does.

**Cost.** On a node with such a folder, each new process compiles anew, and leaves its temporary folder behind.

**Attack.** A second reader repeated the first attack on CPUs, with two users who were not root and a real `torch.compile`. It failed under `spareline run` and under the Slurm script, with stand-ins for Slurm's commands.
Without a launcher, the same cache ran the stranger's command. With a script that only follows PyTorch's rule for the name, a stranger's symlink, file or pipe failed too,
as did a differing `LOGNAME` or `USER` and a user without a passwd entry. A read-only or full `TMPDIR` stopped no script.
**A neighbouring attack succeeded against the check at the start of a process.** The stranger filled the disk, so that Python chose another temporary folder for the check, and then emptied it.
Python chose again, and the stranger's command ran as the owner under `spareline run`, with no warning. Filling the disk after the check, or a script that sets `TMPDIR` to a shared folder, also led to a stranger's cache.
The check now runs whenever `tempfile` chooses its folder, through a private function of that module. That withstood all three, the first with a real `torch.compile`, and the test fails without it. By a third reader's reading, `gettempdir()` now raises if the cache cannot be made, and the check is skipped if a `.pth` file has called it before the `sitecustomize`.
The owner's own symlink is followed, and their own folder is used even if its group may write to it. Triton's cache was only read about in the source: it lies in PyTorch's cache or in the home folder.
The changed test is as strict as the expected failure: both of its cases fail without the fix.
