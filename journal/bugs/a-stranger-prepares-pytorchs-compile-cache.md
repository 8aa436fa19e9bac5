# A stranger prepares PyTorch's compile cache

Ids: sec-f14.

**How it showed.** A second user compiled a function into `/tmp/torchinductor_OWNER`, and added a command to the generated module.
The owner then trained `examples/gpt.py`, with one more line that compiled the same function, under the Slurm script and a umask of 022.
The command ran as the owner, with no warning. Neither user was root.

**Cause.** PyTorch names its cache after the user, puts it in the temporary folder, and does not look at its owner. That is so without Spareline too.
The launchers check only their own folders, and leave `TMPDIR` as it is. So the outcome is that of [security-3](another-user-prepares-a-hosts-folder.md), by a path that no document named.
In a trace of the unchanged example, which does not compile, PyTorch made that folder and opened nothing in it.

**Fix.** The launchers' `sitecustomize` makes that folder with mode 0700, which takes its name. If it is another user's or open to all, the process gets a new private `TMPDIR`.
A refusal would have let a stranger stop a run. `TORCHINDUCTOR_CACHE_DIR` alone would leave the precompiled headers in `/tmp`.

**Tests.** `test_no_host_gets_a_compile_cache_that_a_stranger_has_made`. To be fast, it follows PyTorch's rule for the folder's name and compiles nothing.
As an expected failure it had asked the host's shell for the folder, and it now asks Python, as PyTorch does.

**Cost.** On a node with such a folder, each new process compiles anew, and leaves its temporary folder behind.

**Attack.** It was shown on CPUs under the Slurm script, with stand-ins for Slurm's commands. The hosts of `spareline run` use the same folder, but the attack was not repeated there.
