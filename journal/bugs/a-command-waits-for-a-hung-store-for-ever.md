# A command waits for a hung store for ever

It was a known issue.

**How it showed.** `checkpoint verify`, and `list`, `export` and `--from-store` on the store alone, never ended while its mount hung.

**Cause.** Only a bucket's client had timeouts. One limit for the whole command would have failed a large checkpoint on a slow mount.

**Fix.** A store counts its requests. A command gives up once a folder has had no new one for a minute, and all later reads of that command fail at once.

**Test.** `only_silence_ends_the_wait_for_a_folder`, on a paused clock. The commands were tried by hand, with a pipe in the place of a manifest.

**Cost.** A mount that takes over a minute for one read, as one that recalls files from tape may, fails the command.
